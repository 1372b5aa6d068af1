"""Scans one layer: records with the same sources, which therefore never overlap."""

import asyncio
import time
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from dataclasses import replace
from itertools import groupby
from operator import attrgetter, itemgetter

import numpy as np

from chainfill.config.model import ChainDefinition
from chainfill.logs import LogBatch
from chainfill.metadata.records import Record
from chainfill.query.candidates import CandidateStream
from chainfill.query.catalog import LayerCatalog, find_overlap
from chainfill.query.filters import EventFilter, build_timestamp_error, filter_logs
from chainfill.query.merged_index import MergedIndex
from chainfill.query.positions import Position, ScanRange, count_rows_through, get_block_end, get_block_start
from chainfill.query.spans import Candidate, get_logs
from chainfill.segments.blob_store import gather_or_cancel
from chainfill.segments.decoder import RowDecoder
from chainfill.segments.keys import Clause
from chainfill.segments.layout import ROW_GROUP_ROWS, RowGroup
from chainfill.segments.reader import Segment, SegmentReader
from chainfill.segments.row_reader import RowReader

MAX_BATCH_DATA_BYTES = 16 << 20
MAX_PREFETCHED_ROW_GROUPS = 64
TIME_SLICE = 0.002
"""Seconds of decoding after which a scan yields to the event loop."""
READ_COST = 256
"""Work is counted in decoded rows. Reading a row group, or one segment's index, counts as this many."""

NO_LOGS = LogBatch.empty()

_get_first_timestamp = attrgetter("first_timestamp")


class SourceMap:
    """Translates the source masks of a layer's rows to the bit order of a definition."""

    def __init__(self, fingerprints: Sequence[str], definition: ChainDefinition) -> None:
        self._pairs = [
            (fingerprints.index(part.fingerprint), index)
            for index, source in enumerate(definition.sources)
            for part in definition.list_parts(source)
            if part.fingerprint in fingerprints
        ]
        self.source_mask = sum({1 << index for _, index in self._pairs})
        """The sources of the definition that the layer covers."""
        self.layer_mask = sum({1 << bit for bit, _ in self._pairs})
        self.undivided_mask = sum(
            1 << index for _, index in self._pairs if len(definition.sources[index].part_indexes) <= 1
        )
        """Those of `source_mask` that no other layer has rows of in this layer's blocks."""

    def get_layer_mask(self, source_mask: int) -> int:
        return sum({1 << bit for bit, index in self._pairs if source_mask >> index & 1})

    def translate(self, logs: LogBatch) -> LogBatch:
        masks = logs.source_mask & np.uint64(self.layer_mask)
        if any(bit != index for bit, index in self._pairs):
            masks = np.zeros_like(masks)
            for bit, index in self._pairs:
                masks |= (logs.source_mask >> np.uint64(bit) & np.uint64(1)) << np.uint64(index)
        return replace(logs, source_mask=masks)


def _narrow_by_time(
    catalog: LayerCatalog, event_filter: EventFilter, first_block: int, last_block: int
) -> tuple[int, int]:
    """Return the blocks of the records that can have rows within the filter's time bounds."""
    if overlap := find_overlap(catalog.untimed_records, first_block, last_block):
        raise build_timestamp_error(max(first_block, catalog.untimed_records[overlap[0]].first_block))
    # Only first timestamps are ordered: a clipped record keeps the last one of its abandoned rows.
    records = catalog.records
    if overlap := find_overlap(records, first_block, last_block):
        start, stop = overlap.start, overlap.stop
        if event_filter.from_time is not None:
            index = bisect_left(records, event_filter.from_time, start, stop, key=_get_first_timestamp)
            first_block = max(first_block, records[max(index - 1, start)].first_block)
        if event_filter.to_time is not None:
            index = bisect_right(records, event_filter.to_time, start, stop, key=_get_first_timestamp)
            last_block = min(last_block, records[index].first_block - 1) if index < stop else last_block
    return first_block, last_block


class LayerScan:
    def __init__(
        self,
        reader: SegmentReader,
        index: MergedIndex,
        catalog: LayerCatalog,
        sources: SourceMap,
        event_filter: EventFilter,
        scan_range: ScanRange,
    ) -> None:
        self._reader = reader
        self._sources = sources
        self._filter = event_filter
        self._descending, self._after = scan_range.descending, scan_range.after
        blocks = scan_range.first_block, scan_range.last_block
        if event_filter.has_time_bounds:
            blocks = _narrow_by_time(catalog, event_filter, *blocks)
        self._first_block, self._last_block = blocks

        layer_mask = sources.get_layer_mask(event_filter.source_mask)
        clauses = event_filter.clauses
        if layer_mask != sources.layer_mask and (event_filter.event_tests is None or len(clauses) < 2):
            clauses = (*clauses, Clause.from_source_mask(layer_mask))
        self._candidates = CandidateStream(reader, index, catalog.spans, clauses, blocks, self._descending)
        self._rows = RowReader(reader, RowDecoder(event_filter.clauses, layer_mask, self._descending))
        self._prefetched: dict[tuple[str, int], bytes] = {}
        self._decoded_group_count = 0
        self._decoded_row_count = 0

        self.logs = NO_LOGS
        """Matching rows that were not taken yet, in the scan's order, with the definition's source bits."""
        self.cost = 0
        self.progress: Position | None = None
        """All matching rows up to here have been read. None once all in the range have."""
        if (span := self._candidates.first_span) and self._first_block <= self._last_block:
            self.progress = (
                get_block_end(span.last_block) if self._descending else get_block_start(span.first_block)
            )

    def take_rows(self, position: Position | None) -> LogBatch:
        """Remove and return the rows up to `position`, or all of them."""
        logs = self.logs
        if position is None or position == self.progress:
            self.logs = NO_LOGS
            return logs
        count = count_rows_through(logs, position, self._descending)
        self.logs = logs.slice(count, len(logs))
        return logs.slice(0, count)

    async def advance(self, row_target: int, cost_limit: float) -> None:
        """Decode about `row_target` rows and keep those that match. Stop at `cost_limit`, after some work."""
        decoder, candidates = self._rows.decoder, self._candidates
        initial_cost = self.cost
        last_read: tuple[Record, RowGroup | None] | None = None
        open_record = None
        slice_end = time.monotonic() + TIME_SLICE
        while decoder.row_count < row_target and decoder.data_size < MAX_BATCH_DATA_BYTES:
            if time.monotonic() > slice_end:
                await asyncio.sleep(0)
                slice_end = time.monotonic() + TIME_SLICE
            if candidate := candidates.pop():
                record, index = candidate
                missing_count = row_target - decoder.row_count
                if record is not open_record:
                    open_record, segment = record, await self._open_segment(candidate, missing_count)
                    blocks = self._get_blocks(record)
                group = segment.footer.get_row_group(index)
                if not self._is_in_range(group, blocks):
                    continue
                encoded = await self._read_row_group(candidate, segment, group, missing_count)
                row_count = await self._rows.add_row_group(segment, group, encoded, missing_count, blocks)
                self._decoded_group_count += 1
                self._decoded_row_count += row_count
                self.cost += READ_COST + row_count
                last_read = record, group
                if self.cost >= cost_limit:
                    break
            elif candidates.is_fully_probed:
                last_read = None
                break
            elif self.cost >= cost_limit and self.cost > initial_cost and candidates.last_probed_record:
                last_read = candidates.last_probed_record, None
                break
            else:
                self.cost += READ_COST * await candidates.probe()
        self.progress = self._find_progress(*last_read) if last_read else None

        if decoder.row_count:
            logs = self._sources.translate(await self._rows.take_batch())
            if self._after is not None:
                logs = logs.slice(count_rows_through(logs, self._after, self._descending), len(logs))
            self.logs = LogBatch.concatenate([self.logs, filter_logs(logs, self._filter)])

    def _find_progress(self, record: Record, group: RowGroup | None) -> Position | None:
        """Return the position that follows `group`, or all of `record`."""
        if self._descending:
            position = get_block_start(record.first_block)
            position = max(position, Position(*group.first_position)) if group else position
            return position if position > get_block_start(self._first_block) else None
        position = get_block_end(record.last_block)
        position = min(position, Position(*group.last_position)) if group else position
        return position if position < get_block_end(self._last_block) else None

    def _get_blocks(self, record: Record) -> tuple[int, int]:
        return max(self._first_block, record.first_block), min(self._last_block, record.last_block)

    def _is_in_range(self, group: RowGroup, blocks: tuple[int, int]) -> bool:
        if group.last_block < blocks[0] or group.first_block > blocks[1]:
            return False
        if self._filter.from_time is not None and 0 < group.last_timestamp < self._filter.from_time:
            return False
        if self._filter.to_time is not None and group.first_timestamp > self._filter.to_time:
            return False
        if self._after is None:
            return True
        after = self._after[:3]
        return group.first_position < after if self._descending else group.last_position > after

    async def _open_segment(self, candidate: Candidate, missing_row_count: int) -> Segment:
        blob = get_logs(candidate[0])
        if segment := self._reader.open_local_segment(blob):
            return segment
        await self._prefetch(candidate, missing_row_count)
        return await self._reader.open_segment(blob)

    async def _read_row_group(
        self, candidate: Candidate, segment: Segment, group: RowGroup, missing_row_count: int
    ) -> bytes:
        key = candidate[0].id, candidate[1]
        if key not in self._prefetched:
            if parts := self._reader.read_local_parts(segment, (group,)):
                return parts[0]
            await self._prefetch(candidate, missing_row_count)
        return self._prefetched.pop(key)

    async def _prefetch(self, candidate: Candidate, missing_row_count: int) -> None:
        """Download `candidate`, together with as many of the next ones as the missing rows should need."""
        upcoming = self._candidates.peek(MAX_PREFETCHED_ROW_GROUPS - 1)
        if self._decoded_group_count:
            rows_per_group = max(1, self._decoded_row_count // self._decoded_group_count)
        elif self._filter.clauses:
            # The more of a segment's row groups have a key, the more rows each of them has.
            record_count = len({record.id for record, _ in upcoming})
            rows_per_group = max(1, len(upcoming) // (4 * record_count + 1))
        else:
            rows_per_group = ROW_GROUP_ROWS
        count = max(missing_row_count // rows_per_group, self._decoded_group_count // 2)
        await gather_or_cancel(
            self._download_row_groups(record, [index for _, index in entries])
            for record, entries in groupby([candidate, *upcoming[:count]], itemgetter(0))
        )

    async def _download_row_groups(self, record: Record, indexes: Sequence[int]) -> None:
        segment = await self._reader.open_segment(get_logs(record))
        groups = {
            index: group
            for index in indexes
            if (record.id, index) not in self._prefetched
            and self._is_in_range(group := segment.footer.get_row_group(index), self._get_blocks(record))
        }
        parts = await self._reader.prefetch_row_groups(segment, list(groups.values()))
        self._prefetched.update(((record.id, index), part) for index, part in zip(groups, parts, strict=True))
