"""Reads the rows that `metadata.event_count` can't count from the records.

A row is a duplicate if it also matches a part that a larger layer covers in its block. So only the smaller
layer is read, and only if the parts share a contract and an event.
"""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator
from itertools import islice
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.event_count import EventLayer, list_event_layers, list_part_pairs
from chainfill.metastore.manifest import CountEvents, DuplicateRange, ManifestEntry, ObjectBlob
from chainfill.metastore.snapshot import Snapshot, slice_layer
from chainfill.model.config.model import Source
from chainfill.model.logs import LogBatch
from chainfill.model.matching import ChildSet, Matcher
from chainfill.storage import BlobStore
from chainfill.storage.child_index import ChildIndex

RECORDS_PER_STEP = 16
"""For each layer. Bounds the reads that a failover or a merge makes useless."""
MAX_UNFINALIZED_BLOCKS_PER_STEP = 8192
"""Each may have a `DuplicateRange`, and a step has to fit in a log entry while finality stalls."""


class _Comparison(NamedTuple):
    record: ManifestEntry
    row_mask: int
    overlaps: list[tuple[int, int, int]]
    """The part mask, first block and last block of each run of records in a larger layer."""


def _list_contracts(matcher: Matcher, source: Source, last_block: int) -> NDArray[np.uint8]:
    declared = np.frombuffer(b"".join(source.addresses), np.uint8).reshape(-1, 20)
    children = matcher.child_sets.get(source.fingerprint, ChildSet())
    return np.concatenate([declared, children.get_addresses(last_block)])


def _share_contracts(matcher: Matcher, first: Source, second: Source, last_block: int) -> bool:
    if first.matches_any_address or second.matches_any_address:
        return True
    smaller, larger = sorted(
        (_list_contracts(matcher, item, last_block) for item in (first, second)), key=len
    )
    contract_set = ChildSet()
    contract_set.add(smaller, np.zeros(len(smaller), np.int64))
    return bool((contract_set.get_creation_blocks(larger) >= 0).any())


def _build_comparison(record: ManifestEntry, row_mask: int, larger_layers: list[EventLayer]) -> _Comparison:
    overlaps = []
    for layer in larger_layers:
        blocks = BlockSet()
        for other in slice_layer(layer.records, record.first_block, record.last_block):
            blocks.add(other.first_block, other.last_block)
        overlaps += [(layer.part_mask, *block_range) for block_range in blocks]
    return _Comparison(record, row_mask, overlaps)


class EventCounter:
    """Counts in one snapshot. The result is void if a rollback has cut below its last block meanwhile."""

    def __init__(self, blobs: BlobStore, children: ChildIndex, snapshot: Snapshot) -> None:
        assert snapshot.watermark is not None
        self._blobs = blobs
        self._children = children
        self._snapshot = snapshot
        self._watermark = snapshot.watermark
        self._parts = snapshot.definition.parts
        self._matcher = children.create_matcher(self._parts)
        self._layers = list_event_layers(snapshot)

    async def count_events(self, first_block: int) -> CountEvents:
        """Count one step from `first_block` toward the watermark. Raises `ObjectStoreError`."""
        last_block, comparisons = await self._plan_step(first_block)
        duplicate_counts: Counter[tuple[int, int]] = Counter()
        for comparison in comparisons:
            duplicate_counts += await self._count_duplicates(comparison, first_block, last_block)
        row_count = self._snapshot.count_events(self._parts.sources, last_block)
        for layer in self._layers:
            for record in layer.list_straddling_records(last_block):
                async for _, is_row in self._read_rows(record, layer.row_mask, 0, last_block):
                    row_count += int(is_row.sum())
        duplicates = tuple(DuplicateRange(*key, count) for key, count in sorted(duplicate_counts.items()))
        return CountEvents(self._snapshot.definition.version, first_block, last_block, row_count, duplicates)

    async def _plan_step(self, first_block: int) -> tuple[int, list[_Comparison]]:
        """Return the step's last block and the records that may have duplicates."""
        unfinalized_start = max(first_block, self._snapshot.finalized_block or 0)
        last_block = min(self._watermark, unfinalized_start + MAX_UNFINALIZED_BLOCKS_PER_STEP)
        comparisons = []
        for index, layer in enumerate(self._layers):
            larger_layers = [
                other for other in self._layers[index + 1 :] if list_part_pairs(self._parts, layer, other)
            ]
            # Inline records are read sooner than all children are compared, which matters at the head.
            if any(
                isinstance(item.logs, ObjectBlob) for item in layer.iterate_records(first_block, last_block)
            ):
                larger_layers = [other for other in larger_layers if await self._can_share_logs(layer, other)]
            candidates = (
                _build_comparison(record, layer.row_mask, larger_layers)
                for record in layer.iterate_records(first_block, last_block)
            )
            selected = list(islice((item for item in candidates if item.overlaps), RECORDS_PER_STEP + 1))
            if len(selected) > RECORDS_PER_STEP:
                last_block = selected[-2].record.last_block
            comparisons += selected
        return last_block, [item for item in comparisons if item.record.first_block <= last_block]

    async def _can_share_logs(self, first: EventLayer, second: EventLayer) -> bool:
        for pair in list_part_pairs(self._parts, first, second):
            await self._load_children()
            if _share_contracts(self._matcher, *pair, self._watermark):
                return True
        return False

    async def _load_children(self) -> None:
        """They stay loaded only until the next await, since the head indexer truncates the same sets."""
        children = self._children
        while children.branch_epoch <= self._snapshot.branch_epoch:
            await asyncio.sleep(0)
            await children.synchronize(self._snapshot)
            if children.coverage.get_frontier(self._parts, -1) >= self._watermark:
                return

    async def _count_duplicates(
        self, comparison: _Comparison, first_block: int, last_block: int
    ) -> Counter[tuple[int, int]]:
        """Count by block range. Each unfinalized block is a range, so that a reorg needs no new count."""
        finalized_block = min(last_block, self._snapshot.finalized_block or 0)
        counts: Counter[tuple[int, int]] = Counter()
        record, row_mask, overlaps = comparison
        async for logs, is_row in self._read_rows(record, row_mask, first_block, last_block):
            await self._load_children()
            is_duplicate = np.zeros(len(logs), np.bool_)
            for part_mask, start_block, end_block in overlaps:
                is_in_range = (logs.block_number >= start_block) & (logs.block_number <= end_block)
                is_duplicate |= is_in_range & (self._matcher.match(logs, part_mask) != 0)
            blocks = logs.block_number[is_row & is_duplicate]
            counts[first_block, finalized_block] += int((blocks <= finalized_block).sum())
            counts.update((block, block) for block in blocks[blocks > finalized_block].tolist())
        return counts

    async def _read_rows(
        self, record: ManifestEntry, row_mask: int, first_block: int, last_block: int
    ) -> AsyncIterator[tuple[LogBatch, NDArray[np.bool_]]]:
        """Yield the logs of `record` in the range, and which of them have a bit of `row_mask`."""
        assert record.logs is not None
        first_block, last_block = max(first_block, record.first_block), min(last_block, record.last_block)
        async for batch in self._blobs.read_logs(record.logs):
            logs = batch.slice_blocks(first_block, last_block)
            yield logs, logs.source_mask & np.uint64(row_mask) != 0
