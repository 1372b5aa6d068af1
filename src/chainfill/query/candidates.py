"""Finds, lazily and in a scan's order, the row groups of a layer that may hold matching rows."""

from collections import deque
from collections.abc import Iterator, Sequence
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from chainfill.metadata.records import Record
from chainfill.query.catalog import MAX_UNMERGED_SEGMENTS, Candidate, Span, find_overlap, get_logs
from chainfill.query.index_runs import CorruptRunError, Run
from chainfill.segments.blob_store import gather_or_cancel
from chainfill.segments.keys import Clause
from chainfill.segments.reader import SegmentReader


class CandidateStream:
    def __init__(
        self,
        reader: SegmentReader,
        spans: Sequence[Span],
        clauses: Sequence[Clause],
        blocks: tuple[int, int],
        descending: bool,
    ) -> None:
        self._reader = reader
        self._clauses = clauses
        self._blocks = blocks
        self._step = -1 if descending else 1
        self._spans = deque(spans[index] for index in find_overlap(spans, *blocks)[:: self._step])
        self._unprobed_records: deque[Record] = deque()
        self._batch_size = 1
        self._candidates: Iterator[Candidate] = iter(())
        self._lookahead: deque[Candidate] = deque()
        self._run_marks: tuple[Run, NDArray[np.bool_]] | None = None
        self.first_span = self._spans[0] if self._spans else None
        self.last_probed_record: Record | None = None

    @property
    def is_fully_probed(self) -> bool:
        return not self._spans and not self._unprobed_records

    def pop(self) -> Candidate | None:
        """Return the next candidate up to `last_probed_record`."""
        return self._lookahead.popleft() if self._lookahead else next(self._candidates, None)

    def peek(self, count: int) -> list[Candidate]:
        self._lookahead.extend(islice(self._candidates, max(0, count - len(self._lookahead))))
        return list(islice(self._lookahead, count))

    async def probe(self) -> int:
        """Extend the stream, which `pop` has exhausted. Returns how many segments were probed one by one."""
        if not self._unprobed_records:
            span = self._spans.popleft()
            indexes = find_overlap(span.records, *self._blocks)
            if not indexes:
                return 0
            if (is_candidate := await self._probe_span(span)) is not None:
                self._candidates = span.iterate_candidates(is_candidate, indexes, self._step)
                self.last_probed_record = span.records[indexes[:: self._step][-1]]
                return 0
            self._unprobed_records.extend(span.records[indexes.start : indexes.stop][:: self._step])

        # Most scans end in their first segment, and a long one gains from concurrent reads.
        count = min(self._batch_size, len(self._unprobed_records))
        self._batch_size = min(4 * self._batch_size, MAX_UNMERGED_SEGMENTS)
        records = [self._unprobed_records.popleft() for _ in range(count)]
        if count == 1:
            results = [await self._probe_record(records[0])]
        else:
            results = await gather_or_cancel(map(self._probe_record, records))
        self._candidates = (
            (record, group) for record, groups in zip(records, results, strict=True) for group in groups
        )
        self.last_probed_record = records[-1]
        return count

    async def _probe_span(self, span: Span) -> NDArray[np.bool_] | None:
        """Mark the candidates among the span's row groups, if one probe can."""
        if not self._clauses:
            return None
        if span.is_inline:
            return await span.probe_inline_records(self._reader, self._clauses)
        if span.run is None or span.run.is_corrupt:
            return None
        if self._run_marks is None or self._run_marks[0] is not span.run:
            try:
                self._run_marks = span.run, await span.run.find_row_groups(self._clauses)
            except CorruptRunError:
                return None
        return self._run_marks[1]

    async def _probe_record(self, record: Record) -> Sequence[int]:
        if not self._clauses:
            segment = await self._reader.open_segment(get_logs(record))
            return range(segment.footer.row_group_count)[:: self._step]
        key_lists = await self._reader.read_keys(get_logs(record))
        groups: list[int] = key_lists.find_row_groups(self._clauses).nonzero()[0].tolist()
        return groups[:: self._step]
