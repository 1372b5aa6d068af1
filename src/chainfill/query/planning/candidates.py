"""Finds, lazily and in a scan's order, the row groups of a partition that may hold matching rows."""

from collections import deque
from collections.abc import Iterator, Sequence
from itertools import islice

from chainfill.metastore.manifest import ManifestEntry, ObjectBlob
from chainfill.query.planning.catalog import find_overlap
from chainfill.query.planning.merged_index import MergedIndex
from chainfill.query.planning.spans import MAX_UNMERGED_SEGMENTS, Candidate, MergedSpan, Span, get_logs
from chainfill.storage.blob_store import gather_or_cancel
from chainfill.storage.index.keys import Clause
from chainfill.storage.index.segment_index import mark_row_groups
from chainfill.storage.reader import SegmentReader, is_segment


class CandidateStream:
    def __init__(
        self,
        reader: SegmentReader,
        index: MergedIndex,
        spans: Sequence[Span],
        clauses: Sequence[Clause],
        blocks: tuple[int, int],
        descending: bool,
    ) -> None:
        self._reader = reader
        self._index = index
        self._clauses = clauses
        self._blocks = blocks
        self._step = -1 if descending else 1
        self._spans = deque(spans[index] for index in find_overlap(spans, *blocks)[:: self._step])
        self._unprobed_records: deque[ManifestEntry] = deque()
        self._batch_size = 1
        self._candidates: Iterator[Candidate] = iter(())
        self._lookahead: deque[Candidate] = deque()
        self.first_span = self._spans[0] if self._spans else None
        self.last_probed_record: ManifestEntry | None = None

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
            if (
                self._clauses
                and (row_group_bitmap := await span.probe(self._reader, self._clauses)) is not None
            ):
                self._candidates = span.iterate_candidates(row_group_bitmap, indexes, self._step < 0)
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
            (record, row_group_bitmap)
            for record, row_group_bitmap in zip(records, results, strict=True)
            if 1 in row_group_bitmap
        )
        self.last_probed_record = records[-1]
        return count

    async def _probe_record(self, record: ManifestEntry) -> bytes:
        if not self._clauses:
            segment = await self._reader.open_segment(get_logs(record))
            return b"\1" * segment.footer.row_group_count
        if (
            is_segment(record.logs)
            and (row_group_bitmap := await self._probe_without_download(record, record.logs)) is not None
        ):
            return bytes(row_group_bitmap)
        return bytes(mark_row_groups(*await self._reader.read_postings(get_logs(record)), self._clauses))

    async def _probe_without_download(self, record: ManifestEntry, blob: ObjectBlob) -> bytearray | None:
        """Use a holder of the segment, or what the merge has done since the scan began."""
        index = None
        if blob.checksum not in self._index.locations:
            if (row_group_bitmap := await self._reader.probe_remote_index(blob, self._clauses)) is not None:
                return bytearray(row_group_bitmap)
            index = await self._index.wait_for_index(blob)
        if location := self._index.locations.get(blob.checksum):
            span = MergedSpan(record.first_block)
            span.append(record, location)
            return await span.probe(self._reader, self._clauses)
        return (
            mark_row_groups(index.decode_postings(), index.row_group_count, self._clauses) if index else None
        )
