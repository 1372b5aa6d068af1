"""The candidates among a partition's inline records, and those among its segments, in a scan's order."""

import math
from collections.abc import Iterator, Sequence
from itertools import chain

from chainfill.query.positions import ScanRange
from chainfill.query.segments.catalog import SegmentList, find_overlap
from chainfill.query.segments.spans import Candidate, InlineSpan
from chainfill.query.shard_index.lookups import PartitionSearcher
from chainfill.storage.format.index_keys import Clause
from chainfill.storage.reader import SegmentReader

EXTRA_SEARCH_GROUPS = 16
SEARCH_GROWTH = 4
MAX_SEARCH_GROUPS = 4096
DENSE_GROUPS_PER_SEGMENT = 32
"""Reading this many row groups costs more than probing their segment's own index."""
DENSE_SKIP_FACTOR = 16
"""After a large and dense result, this many times as many segments are probed on their holders."""


class _CandidateSource:
    def __init__(self, clauses: Sequence[Clause], scan_range: ScanRange) -> None:
        self._clauses = clauses
        self._range = scan_range
        self._step = -1 if scan_range.descending else 1
        self._candidates: Iterator[Candidate] = iter(())
        self._next_candidate: Candidate | None = None
        self.rank = math.inf
        """It rises in the scan's order, and no remaining candidate precedes it. Infinite if none remains."""

    def take_candidate(self) -> Candidate | None:
        """Return None if the index has to be searched first."""
        if (candidate := self._next_candidate) is not None:
            self._set_candidates(self._candidates)
        return candidate

    def _set_candidates(self, candidates: Iterator[Candidate]) -> None:
        self._candidates, self._next_candidate = candidates, next(candidates, None)
        block = self._next_candidate[0].first_block if self._next_candidate else self._get_unsearched_block()
        self.rank = math.inf if block is None else self._step * block

    def _get_unsearched_block(self) -> int | None:
        """Return the first block of the next record or span that no search has covered."""
        raise NotImplementedError


class InlineCandidates(_CandidateSource):
    def __init__(
        self,
        reader: SegmentReader,
        spans: Sequence[InlineSpan],
        clauses: Sequence[Clause],
        scan_range: ScanRange,
    ) -> None:
        super().__init__(clauses, scan_range)
        self._reader, self._spans = reader, spans
        self._indexes = find_overlap(spans, *scan_range[:2])[:: self._step]
        self._set_candidates(self._candidates)

    async def search_index(self, row_target: int) -> None:
        span, self._indexes = self._spans[self._indexes[0]], self._indexes[1:]
        indexes = find_overlap(span.records, *self._range[:2])
        if indexes and self._clauses:
            self._set_candidates(
                await span.find_candidates(self._reader, self._clauses, indexes, self._step < 0)
            )
        else:
            self._set_candidates((span.records[index], None) for index in indexes[:: self._step])

    def _get_unsearched_block(self) -> int | None:
        return self._spans[self._indexes[0]].first_block if self._indexes else None


class SegmentCandidates(_CandidateSource):
    def __init__(
        self,
        searcher: PartitionSearcher,
        segments: SegmentList,
        clauses: Sequence[Clause],
        scan_range: ScanRange,
    ) -> None:
        super().__init__(clauses, scan_range)
        self._searcher, self._segments = searcher, segments
        self._indexes = find_overlap(segments.records, *scan_range[:2])[:: self._step]
        self._group_count = 0
        """That the last search asked for."""
        self._set_candidates(self._candidates)

    async def search_index(self, row_target: int) -> None:
        """The first clause is usually the most selective, so only a scan that goes on searches the others."""
        indexes, records = self._indexes, self._segments.records
        if not self._clauses:
            self._indexes = range(0)
            self._set_candidates((records[index], None) for index in indexes)
            return
        clauses = self._clauses if self._group_count else self._clauses[:1]
        group_count = max(2 * row_target + EXTRA_SEARCH_GROUPS, SEARCH_GROWTH * self._group_count)
        self._group_count = group_count = min(group_count, MAX_SEARCH_GROUPS)
        result = await self._searcher.search(
            self._segments, indexes[:: self._step], self._step < 0, clauses, group_count
        )
        stop = result.stop
        if group_count == MAX_SEARCH_GROUPS:
            marked_count = sum(bitmap.count(1) for bitmap in result.bitmaps.values())
            if marked_count >= DENSE_GROUPS_PER_SEGMENT * (result.stop - result.start):
                stop += DENSE_SKIP_FACTOR * (result.stop - result.start)
        self._indexes = indexes[stop:]
        self._set_candidates(
            chain(
                ((records[index], None) for index in indexes[: result.start]),
                ((records[indexes[position]], bitmap) for position, bitmap in result.bitmaps.items()),
                ((records[index], None) for index in indexes[result.stop : stop]),
            )
        )

    def _get_unsearched_block(self) -> int | None:
        return self._segments.records[self._indexes[0]].first_block if self._indexes else None
