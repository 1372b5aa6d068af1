"""Reads the selected rows of some segments of one partition. It runs wherever those segments are."""

import asyncio
import math
import pickle
import time
from collections.abc import Sequence
from dataclasses import replace
from functools import lru_cache, partial
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from chainfill.metastore.manifest import Blob
from chainfill.model.logs import LogBatch
from chainfill.query.filters import EventFilter, remove_addresses
from chainfill.query.positions import get_block_end, get_block_start
from chainfill.query.segments.row_filter import match_logs
from chainfill.query.segments.source_map import SourceMap
from chainfill.storage.blob_store import gather_or_cancel
from chainfill.storage.format.decoder import RowDecoder, RowPosition
from chainfill.storage.format.index_keys import Clause
from chainfill.storage.format.layout import ROW_GROUP_ROWS, SOURCE_MASK
from chainfill.storage.reader import Segment, SegmentReader
from chainfill.storage.row_reader import read_rows

MAX_BATCH_DATA_BYTES = 16 << 20
MAX_PREFETCHED_ROW_GROUPS = 64
MAX_PREFETCHED_INDEXES = 64
TIME_SLICE = 0.001
"""Seconds of decoding after which a read yields to the event loop."""
ROW_GROUPS_PER_CALL = 32
ROWS_PER_CALL = 4096
"""Either takes the decoder about half a time slice."""


class SegmentRead(Struct, frozen=True, array_like=True, gc=False):
    blob: Blob
    first_block: int
    last_block: int
    row_group_bitmap: bytes | None
    """A byte per row group, which is 1 for a candidate. None if the segment's own index has to tell."""


class RowQuery(Struct, frozen=True, array_like=True):
    """The arguments of a `RowDecoder`, and the limits of one read."""

    clauses: list[tuple[int, bytearray]]
    """One on the sources serves only the index, since `source_mask` selects the rows."""
    source_mask: int
    descending: bool
    after: RowPosition | None
    times: tuple[int | None, int | None]
    max_row_count: int
    """Before `row_filter`."""
    max_read_count: int
    """Of row groups and indexes."""
    row_filter: bytes | None = None
    """From `encode_row_filter`."""
    skipped_columns: int = 0
    max_data_bytes: int | None = None
    """Lowers `MAX_BATCH_DATA_BYTES`."""


class ReadResult(NamedTuple):
    logs: LogBatch
    """In the scan's order, with the stored source bits."""
    position: RowPosition | None
    """If a limit has ended the read, `logs` is complete only up to here."""
    decoded_row_count: int
    row_group_count: int
    probe_count: int


def encode_row_filter(event_filter: EventFilter, sources: SourceMap) -> bytes:
    """The time bounds are left out, since a stored row may lack its timestamp."""
    definition = remove_addresses(event_filter.definition)
    row_filter = replace(event_filter, definition=definition, from_time=None, to_time=None, clauses=())
    return pickle.dumps((row_filter, sources))


_decode_row_filter = lru_cache(maxsize=64)(pickle.loads)


async def _apply_row_filter(logs: LogBatch, row_filter: bytes) -> LogBatch:
    event_filter, sources = _decode_row_filter(row_filter)
    translated = sources.translate(replace(logs, source_mask=logs.source_mask.copy()))
    masks = []
    for start in range(0, len(logs), ROWS_PER_CALL):
        await asyncio.sleep(0)
        masks.append(match_logs(translated.slice(start, start + ROWS_PER_CALL), event_filter))
    is_match = np.concatenate(masks) != 0
    return logs if is_match.all() else logs.take(is_match)


def estimate_rows_per_group(row_group_bitmap: bytes) -> float:
    """Return the mean of a Poisson distribution, without its zeros, that marks this share of row groups."""
    share = max(1, row_group_bitmap.count(1)) / (len(row_group_bitmap) + 1)
    return -math.log(1 - share) / share


async def read_segments(reader: SegmentReader, query: RowQuery, reads: Sequence[SegmentRead]) -> ReadResult:
    """`reads` is in the scan's order. The result makes progress, however low the limits are."""
    return await _SegmentScan(reader, query, reads).read_result()


class _SegmentScan:
    def __init__(self, reader: SegmentReader, query: RowQuery, reads: Sequence[SegmentRead]) -> None:
        self._reader = reader
        self._query = query
        self._reads = reads
        self._bitmaps = [read.row_group_bitmap for read in reads]
        self._clauses = [Clause(mask, np.frombuffer(keys, np.uint32)) for mask, keys in query.clauses]
        row_clauses = [clause for clause in self._clauses if clause.column_mask != 1 << SOURCE_MASK]
        self._decoder = RowDecoder(
            row_clauses, query.source_mask, query.descending, query.after, query.times, query.skipped_columns
        )
        self._prefetched_groups: dict[tuple[int, int], bytes] = {}
        self._index_prefetch_stop = 0
        self._probe_count = 0

    async def read_result(self) -> ReadResult:
        decoder = self._decoder
        max_data_bytes = min(self._query.max_data_bytes or MAX_BATCH_DATA_BYTES, MAX_BATCH_DATA_BYTES)
        decoder.start_batch(self._query.max_row_count, max_data_bytes)
        position = await self._decode_rows()
        logs = decoder.take_batch()
        if self._query.row_filter is not None and len(logs):
            logs = await _apply_row_filter(logs, self._query.row_filter)
        return ReadResult(
            logs, position, decoder.total_row_count, decoder.total_group_count, self._probe_count
        )

    @property
    def _remaining_read_count(self) -> int:
        return self._query.max_read_count - self._decoder.total_group_count - self._probe_count

    def _count_groups_per_call(self) -> int:
        decoder = self._decoder
        if decoder.max_row_count <= ROWS_PER_CALL:
            return ROW_GROUPS_PER_CALL
        rows_per_group = (decoder.total_row_count + ROW_GROUP_ROWS) / (decoder.total_group_count + 1)
        return min(ROW_GROUPS_PER_CALL, round(ROWS_PER_CALL / rows_per_group))

    async def _decode_rows(self) -> RowPosition | None:
        reader, decoder = self._reader, self._decoder
        index, slice_end = 0, time.monotonic() + TIME_SLICE
        while True:
            if time.monotonic() > slice_end:
                await asyncio.sleep(0)
                slice_end = time.monotonic() + TIME_SLICE
            read, is_finished = self._reads[index], True
            if (bitmap := self._bitmaps[index]) is None:
                bitmap = self._bitmaps[index] = await self._probe_index(index)
            if 1 in bitmap:
                segment = reader.open_local_segment(read.blob) or await self._fetch_segment(index)
                group_count = max(1, min(self._remaining_read_count, self._count_groups_per_call()))
                blocks, fetch = (read.first_block, read.last_block), partial(self._fetch_row_group, index)
                is_finished = await read_rows(reader, decoder, segment, bitmap, blocks, group_count, fetch)
            index += is_finished
            if index == len(self._reads):
                return None
            if decoder.is_full or self._remaining_read_count <= 0:
                descending = self._query.descending
                end = get_block_start(read.first_block) if descending else get_block_end(read.last_block)
                if (position := end[:3] if is_finished else decoder.position) != self._query.after:
                    return position

    async def _probe_index(self, index: int) -> bytes:
        """Most reads end in their first segment, and a long one gains from reading indexes ahead."""
        if self._clauses and index >= self._index_prefetch_stop:
            self._index_prefetch_stop = index + min(4 * self._probe_count + 1, MAX_PREFETCHED_INDEXES)
            downloads = {
                number: self._reader.probe_index(read.blob, self._clauses)
                for number, read in enumerate(self._reads[index : self._index_prefetch_stop], index)
                if read.row_group_bitmap is None and not self._reader.prefetch_local_index(read.blob)
            }
            self._probe_count += len(downloads)
            for number, bitmap in zip(downloads, await gather_or_cancel(downloads.values()), strict=True):
                self._bitmaps[number] = bitmap
        if (downloaded := self._bitmaps[index]) is not None:
            return downloaded
        self._probe_count += 1
        return await self._reader.probe_index(self._reads[index].blob, self._clauses)

    async def _fetch_segment(self, index: int) -> Segment:
        """Download its footer, together with those of the segments that the read should reach."""
        indexes = self._plan_prefetch(index, None)
        return (
            await gather_or_cancel(self._reader.open_segment(self._reads[item].blob) for item in indexes)
        )[0]

    async def _fetch_row_group(self, index: int, group: int) -> bytes:
        """Download it, together with as many of the next ones as the read should need."""
        if (index, group) not in self._prefetched_groups:
            self._prefetched_groups = {}
            plan = self._plan_prefetch(index, group)
            await gather_or_cancel(map(self._download_row_groups, plan, plan.values()))
        return self._prefetched_groups[index, group]

    def _plan_prefetch(self, start: int, first_group: int | None) -> dict[int, list[int]]:
        """Return the next candidate row groups, by the index of their segment."""
        decoder = self._decoder
        if decoder.total_group_count:
            rows_per_group = max(1, decoder.total_row_count / decoder.total_group_count)
        else:
            bitmap = self._bitmaps[start]
            rows_per_group = estimate_rows_per_group(bitmap) if bitmap and self._clauses else ROW_GROUP_ROWS
        estimate = max(
            (decoder.max_row_count - decoder.row_count) / rows_per_group, decoder.total_group_count / 2
        )
        missing_count, plan = min(int(estimate) + 1, MAX_PREFETCHED_ROW_GROUPS), {}
        for index, bitmap in enumerate(self._bitmaps[start:], start):
            if bitmap is None or missing_count == 0:
                break
            groups = (
                np.frombuffer(bitmap, np.uint8).nonzero()[0].tolist()[:: -1 if self._query.descending else 1]
            )
            if index == start and first_group is not None:
                groups = groups[groups.index(first_group) :]
            if groups:
                plan[index] = groups[:missing_count]
                missing_count -= len(plan[index])
        return plan

    async def _download_row_groups(self, index: int, numbers: Sequence[int]) -> None:
        read = self._reads[index]
        segment = await self._reader.open_segment(read.blob)
        groups = {
            (index, number): group
            for number, group in zip(numbers, map(segment.footer.get_row_group, numbers), strict=True)
            if group.last_block >= read.first_block and group.first_block <= read.last_block
        }
        parts = await self._reader.prefetch_row_groups(segment, list(groups.values()))
        self._prefetched_groups.update(zip(groups, parts, strict=True))
