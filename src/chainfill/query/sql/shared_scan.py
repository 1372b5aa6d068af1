"""Reads several tables in one pass over a group's segments, as the frames of `narrow_frames`.

Whatever the word decoder cannot read takes the general scan, and has the table's own types.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncGenerator, Iterator, Sequence
from contextlib import aclosing
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from chainfill.model.abi.narrow_words import AddressIds
from chainfill.model.logs import LogBatch
from chainfill.query.filters import EventFilter
from chainfill.query.positions import ScanRange
from chainfill.query.readers.frames import Buffer, view_buffer
from chainfill.query.readers.tasks import ScanGroup, ScanTask
from chainfill.query.scan.scanner import BATCH_ROWS, Scanner
from chainfill.query.scan.timestamps import count_timed_rows, create_missing_error
from chainfill.query.segments.segment_reads import RowQuery, SegmentRead, read_segments
from chainfill.query.sql.messages import NarrowInput
from chainfill.query.sql.narrow_frames import ADDRESS_SCHEMA, ADDRESS_TAG, TAG, get_tag
from chainfill.query.sql.narrow_rows import NarrowRows, build_address_column
from chainfill.query.sql.table_encoder import TableEncoder, encode_scans
from chainfill.query.sql.tables import EventTable
from chainfill.storage.format import layout, word_decoder
from chainfill.storage.format.decoder import MAX_INTEGER
from chainfill.storage.reader import Segment, is_segment

_UNPREPARED_COLUMNS = 1 << layout.TRANSACTION_HASH | 1 << layout.PACKED_DATA
"""The word decoder selects rows before it has read these."""


class SharedInput(NamedTuple):
    table: EventTable
    request: NarrowInput
    event_filter: EventFilter


class _Input:
    def __init__(self, index: int, item: SharedInput, task: ScanTask, may_narrow: bool) -> None:
        self.index = index
        self.filter = replace(item.event_filter, definition=task.snapshot.definition)
        self.task = task._replace(
            event_filter=self.filter, encoder=TableEncoder(item.table, item.request.columns)
        )
        self.rows = NarrowRows(item.table, item.request)
        self.may_narrow = (
            may_narrow
            and self.rows.is_supported
            and (task.snapshot.definition.block_timestamps or not self.filter.needs_timestamps)
        )
        # The fragment tests every row, so a clause is only a shortcut.
        self.clauses = [item for item in self.filter.clauses if not item.column_mask & _UNPREPARED_COLUMNS]
        self.output = self.rows.create_output(self.clauses)
        self.plain_ranges: list[ScanRange] = []
        self.source_mask = 0
        """Of the current segment."""


class SharedScan:
    def __init__(
        self, scanner: Scanner, group: ScanGroup, inputs: Sequence[SharedInput], may_narrow: bool
    ) -> None:
        self._scanner = scanner
        self._group = group
        self._snapshot = group.task.snapshot
        self._inputs = [_Input(index, item, group.task, may_narrow) for index, item in enumerate(inputs)]
        self._ids = AddressIds()

    async def read_frames(self) -> AsyncGenerator[Buffer]:
        for scan_range in self._group.ranges:
            for (segment, blocks), inputs in (await self._start_segments(scan_range)).items():
                async with aclosing(self._read_segment(segment, blocks, inputs)) as frames:
                    async for frame in frames:
                        yield frame
        for item in self._inputs:
            for frame in await self._encode_output(item):
                yield frame
        for item in self._inputs:
            scans = list(map(item.task.narrow_range, item.plain_ranges))
            async with aclosing(encode_scans(self._scanner, scans)) as buffers:
                async for buffer in buffers:
                    yield TAG.pack(get_tag(item.index, is_narrow=False))
                    yield buffer

    async def _start_segments(
        self, scan_range: ScanRange
    ) -> dict[tuple[Segment, tuple[int, int]], list[_Input]]:
        """No record starts or ends within `scan_range`, so a partition has at most one segment in it."""
        reader, segments = self._scanner.reader, defaultdict(list)
        for item in self._inputs:
            plan = item.may_narrow and await self._scanner.plan_reads(self._snapshot, item.filter, scan_range)
            if plan and not plan.reads:
                continue
            if (
                plan
                and len(plan.reads) == 1
                and is_segment((read := plan.reads[0]).blob)
                and (segment := reader.open_local_segment(read.blob))
            ):
                bitmap = read.row_group_bitmap or await reader.probe_index(read.blob, item.filter.clauses)
                if 1 in bitmap:
                    item.source_mask, group_count = plan.source_mask, segment.footer.row_group_count
                    item.output.start_segment(
                        bitmap[:group_count].ljust(group_count, b"\0"), plan.source_mask
                    )
                    segments[segment, (read.first_block, read.last_block)].append(item)
            else:
                item.plain_ranges.append(scan_range)
        return segments

    async def _read_segment(
        self, segment: Segment, blocks: tuple[int, int], inputs: list[_Input]
    ) -> AsyncGenerator[Buffer]:
        reader, outputs = self._scanner.reader, [item.output for item in inputs]
        # A lookup of a few keys needs only some pages of the dictionary.
        is_dense = any(len(item.clauses) < 2 for item in inputs)
        index: int | None = 0
        loaded_index, dictionary = -1, b""
        while index is not None:
            if is_dense and index != loaded_index:
                (dictionary,) = await reader.read_parts(segment, [segment.footer.get_dictionary(index)])
                loaded_index = index
            descriptor = reader.blobs.open_local_file(segment.blob)
            index = word_decoder.decode_words(segment.footer, descriptor, index, dictionary, blocks, outputs)
            for item in inputs:
                if item.output.row_count >= word_decoder.BATCH_ROWS:
                    for frame in await self._encode_output(item):
                        yield frame
            await asyncio.sleep(0)
        for item in inputs:
            if 1 in (bitmap := (item.output.states == word_decoder.REJECTED).tobytes()):
                async for logs in self._read_row_groups(item, SegmentRead(segment.blob, *blocks, bitmap)):
                    for buffer in item.task.encoder.encode_logs(logs, item.task.finalized_block):
                        yield TAG.pack(get_tag(item.index, is_narrow=False))
                        yield buffer

    async def _read_row_groups(self, item: _Input, read: SegmentRead) -> AsyncGenerator[LogBatch]:
        clauses = [(clause.column_mask, bytearray(clause.keys.data)) for clause in item.filter.clauses]
        after, skipped_columns = None, item.filter.skipped_columns
        while True:
            query = RowQuery(
                clauses,
                item.source_mask,
                False,
                after,
                (None, None),
                BATCH_ROWS,
                MAX_INTEGER,
                None,
                skipped_columns,
            )
            result = await read_segments(self._scanner.reader, query, [read])
            yield await self._add_timestamps(item, result.logs)
            if (after := result.position) is None:
                return

    async def _add_timestamps(self, item: _Input, logs: LogBatch) -> LogBatch:
        if item.filter.needs_timestamps:
            logs = await self._scanner.add_timestamps(self._snapshot, logs)
            if count_timed_rows(logs) < len(logs):
                raise create_missing_error(self._snapshot, item.filter, logs)
        return logs

    async def _encode_output(self, item: _Input) -> Iterator[Buffer]:
        if not item.output.row_count:
            return iter(())
        columns = item.output.take_columns()
        logs = await self._add_timestamps(item, item.rows.view_logs(columns))
        narrow, wide = item.rows.build_batches(columns, logs, self._ids, item.task.finalized_block)
        words = self._ids.take_new_words()
        addresses = pa.record_batch([build_address_column(words, np.arange(len(words)))], ADDRESS_SCHEMA)
        batches = {
            ADDRESS_TAG: addresses,
            get_tag(item.index, True): narrow,
            get_tag(item.index, False): wide,
        }
        return (
            frame
            for tag, batch in batches.items()
            if batch is not None and len(batch)
            for frame in (TAG.pack(tag), view_buffer(batch.serialize()))
        )
