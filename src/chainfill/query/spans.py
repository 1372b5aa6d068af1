"""Spans: consecutive records of a layer, and the index probe that covers all their row groups.

A span numbers its row groups from 0. A probe returns one byte per row group, which is 1 for a candidate.
"""

import asyncio
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from chainfill.metadata.records import Blob, Record
from chainfill.query.index_runs import MAX_ROW_GROUPS, CorruptRunError, Run
from chainfill.query.merged_index import RunLocation
from chainfill.segments.keys import Clause, KeyLists
from chainfill.segments.reader import LruCache, SegmentReader

MAX_UNMERGED_SEGMENTS = 16
MAX_INLINE_RECORDS = 64
INLINE_RECORDS_PER_TIME_SLICE = 16
MIN_MERGED_ROW_GROUPS = MAX_ROW_GROUPS // 2
PROBES_PER_TIME_SLICE = 128
MIN_CACHED_ENTRIES = 8192
"""A key whose probe reads this many is in many row groups, like a source, an event or a busy pool."""
CLAUSE_CACHE_BYTES = 2 << 20

Candidate = tuple[Record, int]
"""A record and the index of a row group in its logs."""


def get_logs(record: Record) -> Blob:
    assert record.logs is not None
    return record.logs


class Span:
    """Segments that are in no run."""

    def __init__(self, first_block: int) -> None:
        self.records: list[Record] = []
        self.first_block = self.last_block = first_block
        self.layer_stop = 0
        """The index in the layer after that of the last record."""
        self._group_bounds = [0]
        """Record i has the row groups from `_group_bounds[i]` up to `_group_bounds[i + 1]`."""

    def can_append(self, location: RunLocation | None) -> bool:
        return len(self.records) < MAX_UNMERGED_SEGMENTS

    def append(self, record: Record, layer_index: int, location: RunLocation | None) -> None:
        self.records.append(record)
        self.last_block, self.layer_stop = record.last_block, layer_index + 1

    async def probe(self, reader: SegmentReader, clauses: Sequence[Clause]) -> bytes | None:
        """Mark the row groups that have a key of every clause. None if each record must be probed."""
        return None

    def iterate_candidates(self, marks: bytes, indexes: range, descending: bool) -> Iterator[Candidate]:
        """Yield the marked row groups of the records at `indexes`."""
        bounds = self._group_bounds
        start, stop = bounds[indexes.start], bounds[indexes.stop]
        find_mark = marks.rfind if descending else marks.find
        while (group := find_mark(1, start, stop)) >= 0:
            index = bisect_right(bounds, group) - 1
            yield self.records[index], group - bounds[index]
            start, stop = (start, group) if descending else (group + 1, stop)


class InlineSpan(Span):
    """Records whose logs are not segments. Their keys are held in memory."""

    _key_lists: KeyLists | None = None

    def can_append(self, location: RunLocation | None) -> bool:
        return len(self.records) < MAX_INLINE_RECORDS

    async def probe(self, reader: SegmentReader, clauses: Sequence[Clause]) -> bytes:
        return (await self.read_keys(reader)).find_row_groups(clauses).tobytes()

    async def read_keys(self, reader: SegmentReader) -> KeyLists:
        if self._key_lists is None:
            lists = []
            for count, record in enumerate(self.records, 1):
                lists.append(await reader.read_keys(get_logs(record)))
                if count % INLINE_RECORDS_PER_TIME_SLICE == 0:
                    await asyncio.sleep(0)
            self._group_bounds = list(accumulate((entry.row_group_count for entry in lists), initial=0))
            self._key_lists = KeyLists.concatenate(lists)
        return self._key_lists


class MergedSpan(Span):
    """Segments that are in runs. Those interleave where a backfill committed out of order."""

    def __init__(self, first_block: int) -> None:
        super().__init__(first_block)
        self._locations: list[RunLocation] = []
        self._common_clauses: LruCache[NDArray[np.uint8]] = LruCache(CLAUSE_CACHE_BYTES)
        """Marks as bits, by keys."""

    def can_append(self, location: RunLocation | None) -> bool:
        assert location is not None
        return location.run is self._locations[-1].run or self._group_bounds[-1] < MIN_MERGED_ROW_GROUPS

    def append(self, record: Record, layer_index: int, location: RunLocation | None) -> None:
        assert location is not None
        super().append(record, layer_index, location)
        self._locations.append(location)
        self._group_bounds.append(self._group_bounds[-1] + location.row_group_count)

    @cached_property
    def _renumberings(self) -> dict[Run, NDArray[np.int32]]:
        """For each row group of each run, its number in the span or -1."""
        runs = {location.run for location in self._locations}
        renumberings = {run: np.full(run.row_group_count, -1, np.int32) for run in runs}
        for (run, first_group, count), start in zip(self._locations, self._group_bounds, strict=False):
            renumberings[run][first_group : first_group + count] = np.arange(start, start + count)
        return renumberings

    async def probe(self, reader: SegmentReader, clauses: Sequence[Clause]) -> bytes | None:
        try:
            marks = await self._probe_clause(clauses[0])
            for clause in clauses[1:]:
                if not marks.max(initial=0):
                    break
                marks &= await self._probe_clause(clause)
        except CorruptRunError:
            return None
        return marks.tobytes()

    async def _probe_clause(self, clause: Clause) -> NDArray[np.uint8]:
        keys = tuple(clause.keys.tolist())
        if (bits := self._common_clauses.get(keys)) is not None:
            return np.unpackbits(bits, count=self._group_bounds[-1])
        marks = np.zeros(self._group_bounds[-1], np.uint8)
        entry_count = probe_count = 0
        for run, renumbering in self._renumberings.items():
            for key in keys:
                entry_count += run.mark_row_groups(key, renumbering, marks)
                probe_count += 1
                if probe_count % PROBES_PER_TIME_SLICE == 0:
                    await asyncio.sleep(0)
        if entry_count >= MIN_CACHED_ENTRIES * len(keys):
            bits = np.packbits(marks)
            self._common_clauses.put(keys, bits, bits.nbytes)
        return marks
