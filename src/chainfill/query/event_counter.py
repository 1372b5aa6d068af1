"""The exact number of events at or below the watermark.

The records' row counts give it, except in two cases that follow a config change: a record straddles the
watermark, or two layers hold the same log. A row is a copy if it also matches a part that a larger layer
covers in its block. So only the smaller layer is read, and only if the parts share a contract and an event.
"""

import asyncio
import contextlib
import random
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from chainfill.config.model import ChainDefinition, Source
from chainfill.matching import ChildSet, Matcher
from chainfill.metadata.coverage import BlockSet, select_sources
from chainfill.metadata.records import Record, RecordKind
from chainfill.metadata.snapshot import Snapshot, slice_layer
from chainfill.query.child_index import ChildIndex
from chainfill.query.layer_scan import SourceMap
from chainfill.segments import BlobStore


class EventCount(NamedTuple):
    event_count: int
    duplicate_count: int
    """Rows at or below the watermark that are copies of another record's rows."""


class _Correction(NamedTuple):
    straddling_count: int
    """Rows at or below the watermark in a record that ends above it."""
    duplicate_count: int


class _Layer(NamedTuple):
    records: tuple[Record, ...]
    row_mask: int
    part_mask: int
    """The same parts as `row_mask`, in the bit order of the definition's parts."""


class _Overlap(NamedTuple):
    part_mask: int
    first_block: int
    last_block: int


class _LayerComparison(NamedTuple):
    """All that decides one layer's correction. New blocks leave it equal, unless they are in the layer."""

    parts: ChainDefinition
    last_block: int
    layer: _Layer
    larger_layers: list[_Layer]


class _RecordComparison(NamedTuple):
    record: Record
    row_mask: int
    last_block: int
    overlaps: list[_Overlap]


def _share_events(first: Source, second: Source) -> bool:
    return any(
        left.anonymous or right.anonymous or left.topic0 == right.topic0
        for left in first.events
        for right in second.events
    )


def _list_contracts(matcher: Matcher, source: Source, last_block: int) -> NDArray[np.uint8]:
    declared = np.frombuffer(b"".join(source.addresses), np.uint8).reshape(-1, 20)
    children = matcher.child_sets.get(source.fingerprint, ChildSet())
    return np.concatenate([declared, children.get_addresses(last_block)])


def _share_contracts(matcher: Matcher, first: Source, second: Source, last_block: int) -> bool:
    if first.matches_any_address or second.matches_any_address:
        return True
    contracts, contract_set = _list_contracts(matcher, first, last_block), ChildSet()
    contract_set.add(contracts, np.zeros(len(contracts), np.int64))
    return bool((contract_set.get_creation_blocks(_list_contracts(matcher, second, last_block)) >= 0).any())


def _list_layer_comparisons(snapshot: Snapshot, watermark: int) -> Iterator[_LayerComparison]:
    parts = snapshot.definition.parts
    keys = (key for key in snapshot.layers if key[0] is RecordKind.EVENTS)
    layers: list[_Layer] = []
    for key in sorted(keys, key=lambda key: (-sum(snapshot.row_counts[key].values()), key)):
        records, sources = snapshot.layers[key], SourceMap(key[1], parts)
        last_block = min(watermark, records[-1].last_block)
        # Layers that have a part in common never cover the same block.
        larger_layers = [
            other
            for other in layers
            if not other.part_mask & sources.source_mask
            and slice_layer(other.records, records[0].first_block, last_block)
        ]
        layers.append(_Layer(records, sources.layer_mask, sources.source_mask))
        if larger_layers or any(
            item.last_block > watermark for item in slice_layer(records, watermark, watermark)
        ):
            yield _LayerComparison(parts, last_block, layers[-1], larger_layers)


def _list_record_comparisons(comparison: _LayerComparison, matcher: Matcher) -> Iterator[_RecordComparison]:
    parts, layer = comparison.parts, comparison.layer
    sharing_layers = [
        other
        for other in comparison.larger_layers
        if any(
            _share_events(first, second) and _share_contracts(matcher, first, second, comparison.last_block)
            for first in select_sources(parts, layer.part_mask)
            for second in select_sources(parts, other.part_mask)
        )
    ]
    for record in slice_layer(
        layer.records, 0 if sharing_layers else comparison.last_block, comparison.last_block
    ):
        last_block = min(record.last_block, comparison.last_block)
        overlaps = []
        for other in sharing_layers:
            blocks = BlockSet()
            for item in slice_layer(other.records, record.first_block, last_block):
                blocks.add(max(item.first_block, record.first_block), min(item.last_block, last_block))
            overlaps += [_Overlap(other.part_mask, *block_range) for block_range in blocks]
        if record.logs is not None and (overlaps or record.last_block > last_block):
            yield _RecordComparison(record, layer.row_mask, last_block, overlaps)


def _add_corrections(corrections: Sequence[_Correction]) -> _Correction:
    return _Correction(
        sum(item.straddling_count for item in corrections), sum(item.duplicate_count for item in corrections)
    )


def _get_file_name(comparison: _RecordComparison, parts: ChainDefinition) -> str:
    overlaps = [
        (sorted(part.fingerprint for part in select_sources(parts, mask)), blocks)
        for mask, *blocks in comparison.overlaps
    ]
    key = comparison.record.id, comparison.row_mask, comparison.last_block, overlaps
    return xxhash.xxh3_128_hexdigest(msgspec.json.encode(key))


class EventCounter:
    def __init__(self, blobs: BlobStore, children: ChildIndex, directory: Path) -> None:
        """The processes of a node share each record's result through `directory`, also across restarts."""
        self._blobs = blobs
        self._children = children
        self._directory = directory
        self._corrections: list[tuple[_LayerComparison, _Correction]] = []

    def get_count(self, snapshot: Snapshot) -> EventCount | None:
        """Return None if `load_counts` has to run first."""
        if snapshot.watermark is None:
            return EventCount(0, 0)
        comparisons = list(_list_layer_comparisons(snapshot, snapshot.watermark))
        corrections = [
            correction for comparison, correction in self._corrections if comparison in comparisons
        ]
        if len(corrections) < len(comparisons):
            return None
        straddling_count, duplicate_count = _add_corrections(corrections)
        row_count = snapshot.count_events(snapshot.definition.parts.sources, snapshot.watermark)
        return EventCount(row_count + straddling_count - duplicate_count, duplicate_count)

    async def load_counts(self, snapshot: Snapshot) -> None:
        """Compute what `get_count` needs, unless a rollback intervenes. Raises `ObjectStoreError`."""
        assert snapshot.watermark is not None
        await self._children.synchronize(snapshot)
        matcher = self._children.create_matcher(snapshot.definition.parts)
        corrections, paths = [], set()
        for layer_comparison in _list_layer_comparisons(snapshot, snapshot.watermark):
            comparisons = list(_list_record_comparisons(layer_comparison, matcher))
            random.shuffle(comparisons)  # Processes that start together read different records.
            results = []
            for comparison in comparisons:
                paths.add(path := self._directory / _get_file_name(comparison, matcher.definition))
                results.append(await self._load_correction(comparison, matcher, path, snapshot.branch_epoch))
                await asyncio.sleep(0)
            corrections.append((layer_comparison, _add_corrections(results)))
        if self._children.branch_epoch == snapshot.branch_epoch:
            self._corrections = corrections
            for path in set(self._directory.glob("*")) - paths:
                path.unlink(missing_ok=True)

    async def _load_correction(
        self, comparison: _RecordComparison, matcher: Matcher, path: Path, branch_epoch: int
    ) -> _Correction:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            return msgspec.json.decode(path.read_bytes(), type=_Correction)
        correction = await self._compute_correction(comparison, matcher)
        if self._children.branch_epoch == branch_epoch:
            with contextlib.suppress(OSError):
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(msgspec.json.encode(correction))
        return correction

    async def _compute_correction(self, comparison: _RecordComparison, matcher: Matcher) -> _Correction:
        record = comparison.record
        assert record.logs is not None
        row_count = duplicate_count = 0
        async for batch in self._blobs.read_logs(record.logs):
            logs = batch.slice_blocks(record.first_block, comparison.last_block)
            is_row = logs.source_mask & np.uint64(comparison.row_mask) != 0
            is_copy = np.zeros(len(logs), np.bool_)
            for part_mask, first_block, last_block in comparison.overlaps:
                is_in_range = (logs.block_number >= first_block) & (logs.block_number <= last_block)
                is_copy |= is_in_range & (matcher.match(logs, part_mask) != 0)
            row_count += int(is_row.sum())
            duplicate_count += int((is_row & is_copy).sum())
        return _Correction(row_count if record.last_block > comparison.last_block else 0, duplicate_count)
