"""Chooses, lazily and in a scan's order, the segments of a partition that each round of reads covers."""

import math
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from chainfill.query.planning.candidate_sources import InlineCandidates, SegmentCandidates
from chainfill.query.positions import Position, ScanRange
from chainfill.query.segments.catalog import PartitionCatalog
from chainfill.query.segments.segment_reads import SegmentRead, estimate_rows_per_group
from chainfill.query.segments.spans import Candidate, get_logs
from chainfill.query.shard_index.lookups import PartitionSearcher
from chainfill.storage.format.index_keys import Clause
from chainfill.storage.reader import SegmentReader

ROWS_PER_OCCURRENCE = 1.2
"""The first estimate for an indexed key. A transaction often has several logs with it."""
MAX_ROUND_GROWTH = 128
MAX_ROUND_SEGMENTS = 4096


class _Density:
    """Selected rows per unit of weight, in the last few rounds."""

    def __init__(self, initial_density: float) -> None:
        self._row_count, self._weight = 1.0, 1 / initial_density

    def get_weight(self, row_target: int) -> float:
        """Return the weight that should yield `row_target` rows."""
        return min(
            row_target * self._weight / self._row_count, max(row_target, MAX_ROUND_GROWTH * self._weight)
        )

    def record_round(self, row_count: int, weight: float) -> None:
        if weight:
            self._row_count, self._weight = max(1, self._row_count / 2 + row_count), self._weight / 2 + weight


class _PlannedRead(NamedTuple):
    candidate: Candidate
    read: SegmentRead
    weight: float
    """With a bitmap, the expected occurrences of the keys. Without one, the stored rows."""


class CandidateStream:
    """A round covers the segments that should fill one batch, so that their holders read concurrently."""

    def __init__(
        self,
        reader: SegmentReader,
        catalog: PartitionCatalog,
        searcher: PartitionSearcher,
        clauses: Sequence[Clause],
        scan_range: ScanRange,
    ) -> None:
        self._range = scan_range
        self._inline = InlineCandidates(reader, catalog.inline_spans, clauses, scan_range)
        self._segments = SegmentCandidates(searcher, catalog.segments, clauses, scan_range)
        self._lookahead: deque[Candidate] = deque()
        self._round: list[_PlannedRead] = []
        self._densities = _Density(ROWS_PER_OCCURRENCE), _Density(1)
        """Of the candidates with a bitmap, and of those without."""

    def is_exhausted(self) -> bool:
        return not self._lookahead and self._inline.rank == self._segments.rank == math.inf

    async def plan_round(self, row_target: int, max_group_count: int) -> list[SegmentRead]:
        """The result is empty only if no candidate is left."""
        if self._round:
            # Two standard deviations more, since each further round adds to the slowest lookups.
            row_target += 2 * math.isqrt(2 * row_target)
        target_weights = [density.get_weight(row_target) for density in self._densities]
        planned = self._round = []
        share = 0.0
        while share < 1 and max_group_count > 0 and len(planned) < MAX_ROUND_SEGMENTS:
            candidate = (
                self._lookahead.popleft() if self._lookahead else await self._find_candidate(row_target)
            )
            if candidate is None:
                break
            record, bitmap = candidate
            first_block = max(record.first_block, self._range.first_block)
            last_block = min(record.last_block, self._range.last_block)
            weight = (last_block - first_block + 1) / (record.last_block - record.first_block + 1)
            if bitmap is None:
                weight *= max(1, record.row_count)
            else:
                max_group_count -= (group_count := bitmap.count(1))
                weight *= group_count * estimate_rows_per_group(bitmap)
            read = SegmentRead(get_logs(record), first_block, last_block, bitmap)
            planned.append(_PlannedRead(candidate, read, weight))
            share += weight / target_weights[bitmap is None]
        return [item.read for item in planned]

    def finish_round(self, position: Position | None, row_count: int) -> None:
        """The round has selected `row_count` rows. What follows `position` goes into the next one."""
        self._range = scan_range = self._range._replace(after=position).narrow_blocks()
        weights, unfinished = [0.0, 0.0], []
        for candidate, read, weight in self._round:
            overlap = min(read.last_block, scan_range.last_block) - max(
                read.first_block, scan_range.first_block
            )
            if position is not None and overlap >= 0:
                unfinished.append(candidate)
                weight *= 1 - overlap / (read.last_block - read.first_block + 1)
            weights[read.row_group_bitmap is None] += weight
        self._lookahead.extendleft(reversed(unfinished))
        for density, weight in zip(self._densities, weights, strict=True):
            density.record_round(row_count, weight)

    async def _find_candidate(self, row_target: int) -> Candidate | None:
        """An index is searched only once its records are the next ones."""
        while True:
            source = self._inline if self._inline.rank < self._segments.rank else self._segments
            if source.rank == math.inf:
                return None
            if candidate := source.take_candidate():
                return candidate
            await source.search_index(row_target)
