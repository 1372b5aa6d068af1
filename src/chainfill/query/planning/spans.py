"""Spans: consecutive records of a partition, and the index probe that covers all their row groups.

A span numbers its row groups from 0. A probe returns one byte per row group, which is 1 for a candidate.
"""

import asyncio
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from chainfill.metastore.manifest import Blob, ManifestEntry
from chainfill.query.planning.index_runs import CorruptRunError, Run, RunLocation, RunProber
from chainfill.storage.cache.lru import LruCache
from chainfill.storage.index.keys import Clause
from chainfill.storage.index.segment_index import Postings, mark_row_groups
from chainfill.storage.reader import SegmentReader

MAX_UNMERGED_SEGMENTS = 128
MAX_INLINE_RECORDS = 64
INLINE_RECORDS_PER_TIME_SLICE = 16
PROBES_PER_TIME_SLICE = 256
MIN_CACHED_MATCHES = 4096
"""The bitmaps of keys in this many row groups are cached: those of sources, events and busy pools."""
CLAUSE_CACHE_BYTES = 2 << 20

Candidate = tuple[ManifestEntry, bytes | None]
"""A record and the bitmap of its candidate row groups, unless its own index has to be probed."""


def get_logs(record: ManifestEntry) -> Blob:
    assert record.logs is not None
    return record.logs


class Span:
    """Segments that are in no run."""

    def __init__(self, first_block: int) -> None:
        self.records: list[ManifestEntry] = []
        self.first_block = self.last_block = first_block
        self.locations: list[RunLocation] = []
        self._first_blocks: list[int] = []
        self._last_blocks: list[int] = []
        self._group_bounds = [0]
        """Record i has the row groups from `_group_bounds[i]` up to `_group_bounds[i + 1]`."""

    @property
    def parts(self) -> Sequence["Span"]:
        """The spans that are probed for its records. Their block ranges may overlap."""
        return (self,)

    def choose_cached(self, old_spans: Mapping[int, "Span"]) -> "Span":
        """Return the equal one of `old_spans`, which are by first block, or else this span."""
        old_span = old_spans.get(self.first_block, self)
        return old_span if old_span.records == self.records and old_span.locations == self.locations else self

    def find_records(self, first_block: int, last_block: int) -> range:
        return range(
            bisect_left(self._last_blocks, first_block), bisect_right(self._first_blocks, last_block)
        )

    def can_append(self) -> bool:
        return len(self.records) < MAX_UNMERGED_SEGMENTS

    def append(self, record: ManifestEntry, location: RunLocation | None) -> None:
        self.records.append(record)
        self._first_blocks.append(record.first_block)
        self._last_blocks.append(record.last_block)
        self.last_block = record.last_block
        if location is not None:
            self.locations.append(location)
            self._group_bounds.append(self._group_bounds[-1] + location.row_group_count)

    async def probe(self, reader: SegmentReader, clauses: Sequence[Clause]) -> bytearray | None:
        """Mark the row groups that have a key of every clause. None if each record must be probed."""
        return None

    def iterate_candidates(
        self, row_group_bitmap: bytearray, indexes: range, descending: bool
    ) -> Iterator[Candidate]:
        """Yield those of the records at `indexes` that have a marked row group."""
        bounds = self._group_bounds
        start, stop = bounds[indexes.start], bounds[indexes.stop]
        find_mark = row_group_bitmap.rfind if descending else row_group_bitmap.find
        while (group := find_mark(1, start, stop)) >= 0:
            index = bisect_right(bounds, group) - 1
            yield self.records[index], bytes(row_group_bitmap[bounds[index] : bounds[index + 1]])
            start, stop = (start, bounds[index]) if descending else (bounds[index + 1], stop)


class InlineSpan(Span):
    """Records whose logs are not segments. Their keys are held in memory."""

    _postings: Postings | None = None

    def can_append(self) -> bool:
        return len(self.records) < MAX_INLINE_RECORDS

    async def probe(self, reader: SegmentReader, clauses: Sequence[Clause]) -> bytearray:
        return mark_row_groups(await self.read_postings(reader), self._group_bounds[-1], clauses)

    async def read_postings(self, reader: SegmentReader) -> Postings:
        if self._postings is None:
            parts, bounds = [], [0]
            for count, record in enumerate(self.records, 1):
                postings, group_count = await reader.read_postings(get_logs(record))
                parts.append(postings + bounds[-1])
                bounds.append(bounds[-1] + group_count)
                if count % INLINE_RECORDS_PER_TIME_SLICE == 0:
                    await asyncio.sleep(0)
            self._group_bounds, self._postings = bounds, np.sort(np.concatenate(parts))
        return self._postings


class MergedSpan(Span):
    """Segments that are in runs. Those interleave where a backfill committed out of order."""

    def can_append(self) -> bool:
        return True

    @cached_property
    def parts(self) -> Sequence[Span]:
        """One for each run, so that a lookup reads its bucket once."""
        parts: dict[Run, Span] = {}
        for record, location in zip(self.records, self.locations, strict=True):
            if location.run not in parts:
                parts[location.run] = RunSpan(record.first_block)
            parts[location.run].append(record, location)
        return list(parts.values())

    def keep_parts(self, old_parts: Mapping[int, Span]) -> None:
        """Take the unchanged parts from `old_parts`. Losing all caches at a new run stalls a server."""
        self.parts = [part.choose_cached(old_parts) for part in self.parts]


class RunSpan(Span):
    """Segments that are in one run."""

    def __init__(self, first_block: int) -> None:
        super().__init__(first_block)
        self._common_clauses: LruCache[NDArray[np.uint8]] = LruCache(CLAUSE_CACHE_BYTES)
        """Packed bitmaps, by keys."""

    @cached_property
    def _prober(self) -> RunProber:
        return RunProber(self.locations)

    async def probe(self, reader: SegmentReader, clauses: Sequence[Clause]) -> bytearray | None:
        try:
            row_group_bitmap = await self._probe_clause(clauses[0])
            for clause in clauses[1:]:
                if 1 not in row_group_bitmap:
                    break
                array = np.frombuffer(row_group_bitmap, np.uint8)
                array &= np.frombuffer(await self._probe_clause(clause), np.uint8)
        except CorruptRunError:
            return None
        return row_group_bitmap

    async def _probe_clause(self, clause: Clause) -> bytearray:
        keys, cache_key = clause.keys, clause.keys.tobytes()
        if (bits := self._common_clauses.get(cache_key)) is not None:
            return bytearray(np.unpackbits(bits, count=self._group_bounds[-1]).data)
        row_group_bitmap, match_count = bytearray(self._group_bounds[-1]), 0
        step = PROBES_PER_TIME_SLICE
        for start in range(0, len(keys), step):
            if start:
                await asyncio.sleep(0)
            match_count += self._prober.mark_row_groups(keys[start : start + step], row_group_bitmap)
        if match_count >= MIN_CACHED_MATCHES:
            bits = np.packbits(np.frombuffer(row_group_bitmap, np.uint8))
            self._common_clauses.put(cache_key, bits, bits.nbytes + len(cache_key))
        return row_group_bitmap
