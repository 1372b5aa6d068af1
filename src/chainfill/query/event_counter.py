"""The exact number of events at or below the watermark.

The records' row counts give it, except in two cases that follow a config change: a record straddles
the watermark, or records of different sources hold the same log. Those records are read, once each.
"""

import asyncio
from collections.abc import AsyncIterator, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.config.model import Source
from chainfill.metadata.chain_state import Snapshot, slice_layer
from chainfill.metadata.records import Record, RecordKind
from chainfill.query.scan import build_sort_keys
from chainfill.segments import BlobStore


class EventCount(NamedTuple):
    event_count: int
    duplicate_count: int
    """Rows at or below the watermark that are copies of another record's rows."""


class _Rows(NamedTuple):
    """The rows of one record that have a source of `source_mask`, through `last_block`."""

    record: Record
    source_mask: int
    last_block: int

    @property
    def is_empty(self) -> bool:
        return not any(entry.source_mask & self.source_mask for entry in self.record.row_counts)


_Comparison = tuple[_Rows, ...]
"""The rows to count, then the rows of earlier layers that may hold copies of them."""
_CacheKey = tuple[tuple[str, int, int], ...]


def _get_cache_key(comparison: _Comparison) -> _CacheKey:
    return tuple((rows.record.id, rows.source_mask, rows.last_block) for rows in comparison)


def _can_share_logs(first: Source, second: Source) -> bool:
    has_fixed_addresses = not any(item.factories or item.matches_any_address for item in (first, second))
    if has_fixed_addresses and set(first.addresses).isdisjoint(second.addresses):
        return False
    return any(event.anonymous for event in first.events + second.events) or not {
        event.topic0 for event in first.events
    }.isdisjoint(event.topic0 for event in second.events)


def _list_comparisons(snapshot: Snapshot, watermark: int) -> Iterator[_Comparison]:
    sources = {source.fingerprint: source for source in snapshot.definition.parts.sources}
    layers = {key[1]: layer for key, layer in snapshot.layers.items() if key[0] is RecordKind.EVENTS}
    masks = {key: sum(1 << index for index, item in enumerate(key) if item in sources) for key in layers}

    def can_overlap(first: tuple[str, ...], second: tuple[str, ...]) -> bool:
        # Records of one source never overlap.
        return not any(set(first) & set(second)) and any(
            _can_share_logs(sources[left], sources[right])
            for left in sources.keys() & first
            for right in sources.keys() & second
        )

    def select_rows(key: tuple[str, ...], first_block: int, last_block: int) -> list[_Rows]:
        records = slice_layer(layers[key], first_block, last_block)
        selected = (_Rows(record, masks[key], min(record.last_block, last_block)) for record in records)
        return [rows for rows in selected if not rows.is_empty]

    for key in layers:
        earlier_keys = [other for other in layers if other < key and can_overlap(key, other)]
        for rows in select_rows(key, 0 if earlier_keys else watermark, watermark):
            block_range = rows.record.first_block, rows.last_block
            others = [item for other in earlier_keys for item in select_rows(other, *block_range)]
            if others or rows.record.last_block > watermark:
                yield (rows, *others)


class EventCounter:
    def __init__(self, blobs: BlobStore) -> None:
        self._blobs = blobs
        self._counts: dict[_CacheKey, EventCount] = {}
        self._last_result: tuple[Snapshot, EventCount] | None = None

    def get_count(self, snapshot: Snapshot) -> EventCount | None:
        """Return None if `load_counts` has to read records first."""
        if snapshot.watermark is None:
            return EventCount(0, 0)
        if self._last_result is not None and self._last_result[0] is snapshot:
            return self._last_result[1]
        row_count, duplicate_count = (
            snapshot.count_events(snapshot.definition.parts.sources, snapshot.watermark),
            0,
        )
        for comparison in _list_comparisons(snapshot, snapshot.watermark):
            count = self._counts.get(_get_cache_key(comparison))
            if count is None:
                return None
            duplicate_count += count.duplicate_count
            if comparison[0].record.last_block > snapshot.watermark:
                row_count += count.event_count + count.duplicate_count
        self._last_result = snapshot, EventCount(row_count - duplicate_count, duplicate_count)
        return self._last_result[1]

    async def load_counts(self, snapshot: Snapshot) -> None:
        """Read the records that `get_count` needs. Raises `ObjectStoreError`."""
        assert snapshot.watermark is not None
        comparisons = {_get_cache_key(item): item for item in _list_comparisons(snapshot, snapshot.watermark)}
        self._counts = {key: count for key, count in self._counts.items() if key in comparisons}
        for key, comparison in comparisons.items():
            if key not in self._counts:
                self._counts[key] = await self._compare_rows(*comparison)

    async def _compare_rows(self, rows: _Rows, *others: _Rows) -> EventCount:
        keys = np.concatenate([np.empty(0, "S16"), *[batch async for batch in self._read_keys(rows)]])
        if len(keys) == 0:
            return EventCount(0, 0)
        is_duplicate = np.zeros(len(keys), np.bool_)
        for other in others:
            async for other_keys in self._read_keys(other):
                indexes = keys.searchsorted(other_keys).clip(max=len(keys) - 1)
                is_duplicate[indexes[keys[indexes] == other_keys]] = True
        duplicate_count = int(is_duplicate.sum())
        return EventCount(len(keys) - duplicate_count, duplicate_count)

    async def _read_keys(self, rows: _Rows) -> AsyncIterator[NDArray[np.bytes_]]:
        assert rows.record.logs is not None
        async for batch in self._blobs.read_logs(rows.record.logs):
            logs = batch.slice_blocks(rows.record.first_block, rows.last_block)
            yield build_sort_keys(logs)[logs.source_mask & np.uint64(rows.source_mask) != 0]
            await asyncio.sleep(0)
