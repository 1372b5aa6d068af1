"""Chooses, lazily and in a scan's order, the segments of a partition that each round of reads covers."""

import heapq
import math
from collections import deque
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from chainfill.query.planning.catalog import find_overlap
from chainfill.query.planning.spans import Candidate, Span, get_logs
from chainfill.query.positions import Position, ScanRange
from chainfill.query.scan.segment_reads import SegmentRead, estimate_rows_per_group
from chainfill.storage.index.keys import Clause
from chainfill.storage.reader import SegmentReader

ROWS_PER_OCCURRENCE = 1.2
"""The first estimate for an indexed key. A transaction often has several logs with it."""
MAX_ROUND_GROWTH = 128
MAX_ROUND_SEGMENTS = 16_384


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
        self, reader: SegmentReader, spans: Sequence[Span], clauses: Sequence[Clause], scan_range: ScanRange
    ) -> None:
        self._reader = reader
        self._clauses = clauses
        self._range = scan_range
        self._step = -1 if scan_range.descending else 1
        self._spans = deque(spans[index] for index in find_overlap(spans, *scan_range[:2])[:: self._step])
        self._heap: list[tuple[int, Span | tuple[Candidate, Iterator[Candidate]]]] = []
        """The parts of the current span by their next record: unprobed, or as their remaining candidates."""
        self._lookahead: deque[Candidate] = deque()
        self._round: list[_PlannedRead] = []
        self._densities = _Density(ROWS_PER_OCCURRENCE), _Density(1)
        """Of the candidates with a bitmap, and of those without."""

    def is_exhausted(self) -> bool:
        return not (self._lookahead or self._heap or self._spans)

    async def plan_round(self, row_target: int, max_group_count: int) -> list[SegmentRead]:
        """The result is empty only if no candidate is left."""
        if self._round:
            # Two standard deviations more, since each further round adds to the slowest lookups.
            row_target += 2 * math.isqrt(2 * row_target)
        target_weights = [density.get_weight(row_target) for density in self._densities]
        planned = self._round = []
        share = 0.0
        while share < 1 and max_group_count > 0 and len(planned) < MAX_ROUND_SEGMENTS:
            candidate = self._lookahead.popleft() if self._lookahead else await self._find_candidate()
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

    async def _find_candidate(self) -> Candidate | None:
        """A part is probed only once its first record is the next one."""
        heap, step = self._heap, self._step
        while heap or self._spans:
            if not heap:
                for part in self._spans.popleft().parts:
                    if indexes := part.find_records(*self._range[:2]):
                        heapq.heappush(heap, (step * part.records[indexes[::step][0]].first_block, part))
                continue
            item = heapq.heappop(heap)[1]
            found, candidates = (None, await self._probe_span(item)) if isinstance(item, Span) else item
            if candidate := next(candidates, None):
                heapq.heappush(heap, (step * candidate[0].first_block, (candidate, candidates)))
            if found:
                return found
        return None

    async def _probe_span(self, span: Span) -> Iterator[Candidate]:
        indexes = span.find_records(*self._range[:2])
        if (
            indexes
            and self._clauses
            and (bitmap := await span.probe(self._reader, self._clauses)) is not None
        ):
            return span.iterate_candidates(bitmap, indexes, self._step < 0)
        return ((span.records[index], None) for index in indexes[:: self._step])
