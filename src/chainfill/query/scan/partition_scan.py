"""Scans one partition: records with the same sources, which therefore never overlap."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

import numpy as np

from chainfill.metastore.manifest import ManifestEntry
from chainfill.model.logs import LogBatch
from chainfill.query.filters import EventFilter
from chainfill.query.planning.candidates import CandidateStream
from chainfill.query.planning.catalog import PartitionCatalog
from chainfill.query.planning.merged_index import MergedIndex
from chainfill.query.planning.spans import Candidate, get_logs
from chainfill.query.positions import Position, ScanRange, count_rows_through, get_block_end, get_block_start
from chainfill.query.scan.row_filter import filter_logs
from chainfill.query.scan.source_map import SourceMap
from chainfill.storage.blob_store import gather_or_cancel
from chainfill.storage.format.decoder import RowDecoder
from chainfill.storage.format.layout import ROW_GROUP_ROWS
from chainfill.storage.index.keys import Clause
from chainfill.storage.reader import Segment, SegmentReader
from chainfill.storage.row_reader import read_rows

MAX_BATCH_DATA_BYTES = 16 << 20
MAX_PREFETCHED_ROW_GROUPS = 64
TIME_SLICE = 0.002
"""Seconds of decoding after which a scan yields to the event loop."""
ROW_GROUPS_PER_CALL = 64
READ_COST = 256
"""Work is counted in decoded rows. Reading a row group, or one segment's index, counts as this many."""

NO_LOGS = LogBatch.empty()

TimestampFiller = Callable[[LogBatch], Awaitable[LogBatch]]


class PartitionScan:
    def __init__(
        self,
        reader: SegmentReader,
        index: MergedIndex,
        catalog: PartitionCatalog,
        sources: SourceMap,
        event_filter: EventFilter,
        scan_range: ScanRange,
        fill_timestamps: TimestampFiller,
    ) -> None:
        self._fill_timestamps = fill_timestamps
        self._reader = reader
        self._sources = sources
        self._filter = event_filter
        self._descending = scan_range.descending
        blocks = scan_range.first_block, scan_range.last_block
        self._first_block, self._last_block = blocks

        stored_mask = sources.get_stored_mask(event_filter.source_mask)
        clauses = event_filter.clauses
        if stored_mask != sources.stored_mask and (event_filter.event_tests is None or len(clauses) < 2):
            clauses = (*clauses, Clause.from_source_mask(stored_mask))
        self._candidates = CandidateStream(reader, index, catalog.spans, clauses, blocks, self._descending)
        after, times = (
            scan_range.after[:3] if scan_range.after else None,
            (event_filter.from_time, event_filter.to_time),
        )
        self._decoder = RowDecoder(event_filter.clauses, stored_mask, self._descending, after, times)
        self._candidate: Candidate | None = None
        self._prefetched: dict[tuple[str, int], bytes] = {}
        self._probed_segment_count = 0

        self.logs = NO_LOGS
        """Matching rows that were not taken yet, in the scan's order, with the definition's source bits."""
        self.progress: Position | None = None
        """All matching rows up to here have been read. None once all in the range have."""
        if (span := self._candidates.first_span) and self._first_block <= self._last_block:
            self.progress = (
                get_block_end(span.last_block) if self._descending else get_block_start(span.first_block)
            )

    @property
    def cost(self) -> int:
        decoder = self._decoder
        return READ_COST * (self._probed_segment_count + decoder.total_group_count) + decoder.total_row_count

    def take_rows(self, position: Position | None) -> LogBatch:
        """Remove and return the rows up to `position`, or all of them."""
        logs = self.logs
        if position is None or position == self.progress:
            self.logs = NO_LOGS
            return logs
        count = count_rows_through(logs, position, self._descending)
        self.logs = logs.slice(count, len(logs))
        return logs.slice(0, count)

    async def advance(self, row_target: int, cost_limit: int) -> None:
        """Decode up to `row_target` rows and keep those that match. Stop at `cost_limit`, after some work."""
        decoder = self._decoder
        decoder.start_batch(row_target, MAX_BATCH_DATA_BYTES)
        position = await self._decode_rows(max(cost_limit, self.cost + 1))
        if position is None or self._descending:
            self.progress = position if position and position > get_block_start(self._first_block) else None
        else:
            self.progress = position if position < get_block_end(self._last_block) else None
        if decoder.row_count:
            logs = self._sources.translate(decoder.take_batch())
            logs = await self._fill_timestamps(logs) if self._filter.needs_timestamps else logs
            logs = filter_logs(logs, self._filter)
            self.logs = logs if self.logs is NO_LOGS else LogBatch.concatenate([self.logs, logs])

    async def _decode_rows(self, cost_limit: int) -> Position | None:
        """Return the position up to which all rows have been decoded, or None if no candidate is left."""
        reader, decoder, candidates = self._reader, self._decoder, self._candidates
        slice_end = time.monotonic() + TIME_SLICE
        while True:
            if time.monotonic() > slice_end:
                await asyncio.sleep(0)
                slice_end = time.monotonic() + TIME_SLICE
            if candidate := self._candidate or candidates.pop():
                record, row_group_bitmap = candidate
                segment = reader.open_local_segment(get_logs(record)) or await self._fetch_segment(candidate)
                group_count = max(1, min((cost_limit - self.cost) // READ_COST, ROW_GROUPS_PER_CALL))
                blocks, fetch = self._get_blocks(record), partial(self._fetch_row_group, candidate)
                is_finished = await read_rows(
                    reader, decoder, segment, row_group_bitmap, blocks, group_count, fetch
                )
                self._candidate = None if is_finished else candidate
                if decoder.is_full or self.cost >= cost_limit:
                    return Position(*decoder.position)
            elif candidates.is_fully_probed:
                return None
            elif self.cost >= cost_limit and (last_record := candidates.last_probed_record):
                return (
                    get_block_start(last_record.first_block)
                    if self._descending
                    else get_block_end(last_record.last_block)
                )
            else:
                self._probed_segment_count += await candidates.probe()

    def _get_blocks(self, record: ManifestEntry) -> tuple[int, int]:
        return max(self._first_block, record.first_block), min(self._last_block, record.last_block)

    async def _fetch_segment(self, candidate: Candidate) -> Segment:
        """Download its footer, together with those of the next candidates."""
        upcoming = self._candidates.peek(
            self._count_prefetched_row_groups(candidate) // candidate[1].count(1)
        )
        records = [record for record, _ in (candidate, *upcoming)]
        return (await gather_or_cancel(self._reader.open_segment(get_logs(record)) for record in records))[0]

    def _count_prefetched_row_groups(self, candidate: Candidate) -> int:
        """Estimate how many row groups the rest of the batch needs."""
        decoder, row_group_bitmap = self._decoder, candidate[1]
        if decoder.total_group_count:
            rows_per_group = max(1, decoder.total_row_count / decoder.total_group_count)
        elif self._filter.clauses:
            # The mean of a Poisson distribution, without its zeros, that marks this share of the row groups.
            share = row_group_bitmap.count(1) / (len(row_group_bitmap) + 1)
            rows_per_group = -math.log(1 - share) / share
        else:
            rows_per_group = ROW_GROUP_ROWS
        count = max(
            (decoder.max_row_count - decoder.row_count) / rows_per_group, decoder.total_group_count / 2
        )
        return min(int(count) + 1, MAX_PREFETCHED_ROW_GROUPS)

    async def _fetch_row_group(self, candidate: Candidate, index: int) -> bytes:
        """Download it, together with as many of the next ones as the batch should need."""
        key = candidate[0].id, index
        if key not in self._prefetched:
            self._prefetched = {}
            missing_count = self._count_prefetched_row_groups(candidate)
            downloads = []
            for record, row_group_bitmap in (candidate, *self._candidates.peek(missing_count - 1)):
                indexes = (
                    np.frombuffer(row_group_bitmap, np.uint8)
                    .nonzero()[0]
                    .tolist()[:: -1 if self._descending else 1]
                )
                indexes = indexes[indexes.index(index) if record is candidate[0] else 0 :][:missing_count]
                missing_count -= len(indexes)
                if indexes:
                    downloads.append(self._download_row_groups(record, indexes))
            await gather_or_cancel(downloads)
        return self._prefetched[key]

    async def _download_row_groups(self, record: ManifestEntry, indexes: Sequence[int]) -> None:
        segment, blocks = await self._reader.open_segment(get_logs(record)), self._get_blocks(record)
        groups = {index: segment.footer.get_row_group(index) for index in indexes}
        groups = {
            index: group
            for index, group in groups.items()
            if group.last_block >= blocks[0] and group.first_block <= blocks[1]
        }
        parts = await self._reader.prefetch_row_groups(segment, list(groups.values()))
        self._prefetched.update(((record.id, index), part) for index, part in zip(groups, parts, strict=True))
