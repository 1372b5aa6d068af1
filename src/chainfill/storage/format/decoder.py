"""Reads, verifies, selects and decodes the rows of a segment in one kernel call.

Positions are (block, transaction index, log index). Here they are negated in a descending scan, so that
they always rise.
"""

import mmap
import threading
from collections.abc import Sequence
from functools import reduce
from itertools import accumulate
from operator import or_
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch
from chainfill.model.logs.buffers import encode_addresses, get_buffer_address, join_fields, view_column
from chainfill.model.logs.columns import BLOCK_NUMBER, DATA, ROW_COLUMNS, ROW_SIZES
from chainfill.runtime.jit import kernel, subroutine
from chainfill.runtime.memory import WORD_SIZE, fill_bytes, get_address, load32, load64, store64
from chainfill.storage.format import layout, page_reader, row_groups
from chainfill.storage.format.column_access import get_field, get_value_index, index_bitmap, locate_data
from chainfill.storage.format.column_decoder import (
    count_topics,
    read_data,
    read_masks,
    read_plain_column,
    read_words,
)
from chainfill.storage.format.index_keys import Clause
from chainfill.storage.format.layout import AFTER_LAST, SCRATCH_SLOT_SIZE, Footer
from chainfill.storage.format.layout import ROW_GROUP_FIELDS as FIELDS
from chainfill.storage.format.selection import ALL_SOURCES, encode_clauses, select_rows

RowPosition = tuple[int, int, int]

MAX_INTEGER = (1 << 63) - 1

# Why `RowDecoder.add_rows` returned.
FINISHED = 0
PAUSED = 1
NEEDS_ROW_GROUP = 2
NEEDS_DICTIONARY = 3
NEEDS_NEXT_DICTIONARY = 4
_NEEDS_DATA_CAPACITY = 5

MAX_SPARSE_ROWS = 256
"""More rows of one row group need most of its chunks and of the dictionary's pages."""
_INITIAL_DATA_BYTES = 512 << 10
GROUP_BUFFER_SIZE = 2 * layout.MAX_ROW_GROUP_DATA_BYTES
GROUP_BUFFER = layout.SCRATCH_SLOT_COUNT * SCRATCH_SLOT_SIZE
PAGES = GROUP_BUFFER + GROUP_BUFFER_SIZE + 2 * WORD_SIZE
FOOTER_HEADER_SIZE, ENTRY_SIZE = layout.FOOTER_HEADER.size, layout.ROW_GROUP_ENTRY.size

# A batch is one buffer: the data offsets, then these columns. Its capacity is a multiple of 8 rows.
_OUTPUT_NAMES = (
    *("block_number", "block_timestamp", "block_hash", "transaction_index", "transaction_hash"),
    *("log_index", "source_mask", "address", "topics", "topic_count"),
)
_TOPIC_COUNTS = _OUTPUT_NAMES.index("topic_count")
_OUTPUT_SIZES = np.array([ROW_SIZES[list(ROW_COLUMNS).index(name)] for name in _OUTPUT_NAMES])
_OUTPUT_STARTS = np.array(list(accumulate(_OUTPUT_SIZES, initial=8)))
_OUTPUT_ROW_SIZE = int(_OUTPUT_STARTS[-1])
_COLUMN_STARTS = [*(int(_OUTPUT_STARTS[_OUTPUT_NAMES.index(name)]) for name in ROW_COLUMNS), 0]
"""Per row of capacity, in the order of the fields of `LogBatch` and without the data."""
_START_FIELDS, _ONE_FIELDS = join_fields(_COLUMN_STARTS), join_fields([1] * len(_COLUMN_STARTS))


class _Workspace(threading.local):
    def __init__(self) -> None:
        self.buffer: NDArray[np.uint8] = np.frombuffer(
            mmap.mmap(-1, PAGES + page_reader.STATE_SIZE, mmap.MAP_PRIVATE), np.uint8
        )


thread_workspace = _Workspace()
"""Scratch slots, a row group and the page reader. Only the pages that are used become resident."""


class SegmentBytes(NamedTuple):
    """Where the decoder finds a segment. Bytes in memory must have been verified."""

    descriptor: int
    """A file with any parts of the segment at their offsets, or -1."""
    content: bytes
    """Whole row groups, followed by at least 32 bytes."""
    content_offset: int
    dictionary_index: int
    dictionary: bytes
    """All of it, or empty."""


@subroutine
def _get_position(block: int, indexes: int, sign: int) -> RowPosition:
    return sign * load64(block), sign * load32(indexes), sign * load32(indexes + 4)


@subroutine
def _reverse_rows(rows: int, count: int) -> None:
    for index in range(count >> 1):
        left, right = rows + 8 * index, rows + 8 * (count - 1 - index)
        row = load64(left)
        store64(left, load64(right))
        store64(right, row)


@subroutine
def trim_rows(
    group: int,
    directory: int,
    rows: int,
    count: int,
    after: RowPosition,
    end: RowPosition,
    sign: int,
    work: int,
) -> tuple[int, int]:
    """Return the address and the number of the listed rows that follow `after`, up to `end`."""
    blocks, transactions, logs = work, work + SCRATCH_SLOT_SIZE, work + 2 * SCRATCH_SLOT_SIZE
    for column, output in (
        (layout.BLOCK_NUMBER, blocks),
        (layout.TRANSACTION_INDEX, transactions),
        (layout.LOG_INDEX, logs),
    ):
        read_plain_column(group, directory, column, rows, count, output, 8, work + 3 * SCRATCH_SLOT_SIZE)
    start = stop = 0
    for offset in range(0, 8 * count, 8):
        position = (
            sign * load64(blocks + offset),
            sign * load64(transactions + offset),
            sign * load64(logs + offset),
        )
        start += position <= after
        stop += position <= end
    return rows + 8 * start, stop - start


@subroutine
def find_row_chunks(
    group: int, entry: int, rows: int, count: int, bounds: int, ranks: int
) -> tuple[int, int]:
    """Return the chunks of hashes and of data that hold the listed rows."""
    if count > MAX_SPARSE_ROWS:
        return row_groups.ALL_CHUNKS, row_groups.ALL_CHUNKS
    directory = row_groups.get_directory(group, entry)
    bitmap = group + get_field(directory, layout.TRANSACTION_HASH, layout.BITMAP_OFFSET)
    hashes = get_field(directory, layout.TRANSACTION_HASH, layout.VALUES_OFFSET)
    index_bitmap(bitmap, load32(directory + layout.ROW_COUNT_FIELD), ranks)
    data = group + load32(entry + FIELDS.core_stop)
    data_size = group + load32(entry + FIELDS.size) - data
    hash_chunks = data_chunks = 0
    for position in range(count):
        row = load64(rows + 8 * position)
        start = hashes + WORD_SIZE * get_value_index(bitmap, ranks, row)
        hash_chunks |= row_groups.find_chunks(directory - group, start, start + WORD_SIZE)
        start, stop = load64(bounds + 8 * row) - data, load64(bounds + 8 * row + 8) - data
        data_chunks |= row_groups.find_chunks(data_size, start, stop)
    return hash_chunks, data_chunks


@subroutine
def _locate_output(columns: int, capacity: int, column: int, row: int) -> int:
    return int(columns + _OUTPUT_STARTS[column] * capacity + _OUTPUT_SIZES[column] * row)


@subroutine
def _read_columns(
    group: int,
    directory: int,
    rows: int,
    count: int,
    columns: int,
    capacity: int,
    start: int,
    skipped_columns: int,
    pages: int,
    work: int,
) -> None:
    """Decode all but the data of the listed rows into the batch at `columns`, from its row `start`."""
    topics = _locate_output(columns, capacity, layout.TOPIC0, start)
    topic_counts = _locate_output(columns, capacity, _TOPIC_COUNTS, start)
    fill_bytes(topics, 0, count * MAX_TOPIC_COUNT * WORD_SIZE)
    fill_bytes(topic_counts, 0, count)
    for column in range(layout.PACKED_DATA):
        output = topics + WORD_SIZE * (column - layout.TOPIC0)
        if column < layout.TOPIC0:
            output = _locate_output(columns, capacity, column, start)
        if skipped_columns >> column & 1:
            if column >= layout.TOPIC0:
                count_topics(group, directory, column, rows, count, topic_counts)
            else:
                fill_bytes(output, 0, count * _OUTPUT_SIZES[column])  # A merge compares two copies of a log.
        elif column < layout.SOURCE_MASK:
            read_plain_column(group, directory, column, rows, count, output, _OUTPUT_SIZES[column], work)
        elif column == layout.SOURCE_MASK:
            read_masks(group, directory, rows, count, output)
        else:
            read_words(group, directory, column, rows, count, output, topic_counts, pages, work)


@kernel
def _decode_segment(
    footer: bytes,
    dictionary_entry: int,
    descriptor: int,
    content: bytes,
    content_offset: int,
    dictionary_index: int,
    dictionary: bytes,
    row_group_bitmap: bytes,
    after: RowPosition,
    end: RowPosition,
    clauses: bytes,
    query: tuple[int, int, int, int, int, int],
    limits: tuple[int, int, int],
    batch: NDArray[np.uint8],
    data: NDArray[np.uint8],
    workspace: NDArray[np.uint8],
) -> tuple[int, int, RowPosition, int, int, int, int]:
    """Return the status and its row group, the new `after`, the batch's row count and data size, and the
    numbers of row groups and of pages that were read."""
    sign, source_mask, tested_columns, from_time, to_time, skipped_columns = query
    needs_hashes = ~skipped_columns >> layout.TRANSACTION_HASH & 1
    needs_data = ~skipped_columns >> layout.PACKED_DATA & 1
    tested_hash_chunks = row_groups.ALL_CHUNKS * (tested_columns >> layout.TRANSACTION_HASH & 1)
    tested_data_chunks = row_groups.ALL_CHUNKS * (tested_columns >> layout.PACKED_DATA & 1)
    row_count, max_row_count, max_group_count = limits
    columns, capacity = get_address(batch), len(batch) // _OUTPUT_ROW_SIZE
    slots = get_address(workspace)
    bounds, work, pages = slots + SCRATCH_SLOT_SIZE, slots + 2 * SCRATCH_SLOT_SIZE, slots + PAGES
    dictionary_content = get_address(dictionary) if len(dictionary) else 0
    page_reader.open_pages(pages, descriptor, get_address(footer) + dictionary_entry, dictionary_content)
    store64(columns, 0)
    status, index, group_count = FINISHED, 0, 0
    for step in range(len(row_group_bitmap)):
        index = step if sign > 0 else len(row_group_bitmap) - 1 - step
        if not row_group_bitmap[index]:
            continue
        entry = get_address(footer) + FOOTER_HEADER_SIZE + ENTRY_SIZE * index
        first = _get_position(entry + FIELDS.first_block, entry + FIELDS.first_transaction_index, sign)
        last = _get_position(entry + FIELDS.last_block, entry + FIELDS.last_transaction_index, sign)
        first, last = (first, last) if sign > 0 else (last, first)
        if first > end:
            break
        is_early = 0 < load64(entry + FIELDS.last_timestamp) < from_time
        if last <= after or is_early or load64(entry + FIELDS.first_timestamp) > to_time:
            continue
        if row_count == max_row_count or group_count == max_group_count:
            status = PAUSED
            break
        if load32(entry + FIELDS.dictionary_index) != dictionary_index:
            status = NEEDS_NEXT_DICTIONARY
            break

        status = NEEDS_ROW_GROUP
        offset, size = load64(entry + FIELDS.offset) - content_offset, load32(entry + FIELDS.size)
        is_in_memory = 0 <= offset <= len(content) - size - WORD_SIZE
        group = get_address(content) + offset if is_in_memory else slots + GROUP_BUFFER
        if not is_in_memory and not (
            size <= GROUP_BUFFER_SIZE
            and row_groups.read_core(descriptor, entry, group)
            and row_groups.read_hash_chunks(descriptor, entry, group, tested_hash_chunks)
            and row_groups.read_data_chunks(descriptor, entry, group, tested_data_chunks)
        ):
            break
        directory, rows, clause = row_groups.get_directory(group, entry), slots, get_address(clauses)
        count = select_rows(group, directory, clause, clause + len(clauses), source_mask, pages, rows, work)
        _reverse_rows(rows, count if sign < 0 else 0)
        if count and (first <= after or last > end):
            rows, count = trim_rows(group, directory, rows, count, after, end, sign, work)
        is_cut = count > max_row_count - row_count
        count = min(count, max_row_count - row_count)
        if count > MAX_SPARSE_ROWS and not dictionary_content:
            status = NEEDS_DICTIONARY
            break

        if count:
            offsets = columns + 8 * row_count
            if load64(offsets) + load32(directory + layout.DATA_SIZE_FIELD) + 2 * WORD_SIZE > len(data):
                status = _NEEDS_DATA_CAPACITY
                break
            locate_data(group, directory, max(load64(rows), load64(rows + 8 * count - 8)) + 1, bounds)
            hash_chunks, data_chunks = find_row_chunks(group, entry, rows, count, bounds, work)
            hash_chunks, data_chunks = hash_chunks * needs_hashes, data_chunks * needs_data
            if not is_in_memory and not (
                row_groups.read_hash_chunks(descriptor, entry, group, hash_chunks & ~tested_hash_chunks)
                and row_groups.read_data_chunks(descriptor, entry, group, data_chunks & ~tested_data_chunks)
            ):
                break
            if needs_data:
                read_data(bounds, rows, count, offsets, get_address(data), pages)
            else:
                fill_bytes(offsets + 8, 0, 8 * count)
            _read_columns(
                group, directory, rows, count, columns, capacity, row_count, skipped_columns, pages, work
            )
        # A missing page also voids the selection.
        if load64(pages + page_reader.HAS_FAILED):
            status = NEEDS_DICTIONARY
            break
        row_count += count
        group_count += 1
        if is_cut:
            status = PAUSED
            after = (
                sign * load64(_locate_output(columns, capacity, layout.BLOCK_NUMBER, row_count - 1)),
                sign * load32(_locate_output(columns, capacity, layout.TRANSACTION_INDEX, row_count - 1)),
                sign * load32(_locate_output(columns, capacity, layout.LOG_INDEX, row_count - 1)),
            )
            break
        status, after = FINISHED, last
    after = end if status == FINISHED else after
    data_size, page_count = load64(columns + 8 * row_count), load64(pages + page_reader.READ_COUNT)
    return status, index, after, row_count, data_size, group_count, page_count


class _DecodedColumns:
    """The buffers of a decoder as the `Columns` of a batch, which creates only the arrays that it uses."""

    __slots__ = ("_batch", "_capacity", "_data", "addresses", "block_numbers", "data_offsets")

    def __init__(self, batch: NDArray[np.uint8], data: NDArray[np.uint8]) -> None:
        self._batch, self._data, self._capacity = batch, data, len(batch) // _OUTPUT_ROW_SIZE
        fields = get_buffer_address(batch) * _ONE_FIELDS + self._capacity * _START_FIELDS
        self.addresses = encode_addresses(fields + (get_buffer_address(data) << 64 * DATA))
        self.data_offsets = batch.data.cast("q")
        self.block_numbers = self.data_offsets[self._capacity * _COLUMN_STARTS[BLOCK_NUMBER] >> 3 :]

    def get_column(self, column: int, start: int, stop: int) -> NDArray[Any]:
        if column == DATA:
            return self._data[start:stop]
        return view_column(self._batch, self._capacity * _COLUMN_STARTS[column], column, start, stop)


class RowDecoder:
    """Collects the selected rows of successive segments into batches."""

    def __init__(
        self,
        clauses: Sequence[Clause] = (),
        source_mask: int = ALL_SOURCES,
        descending: bool = False,
        after: RowPosition | None = None,
        times: tuple[int | None, int | None] = (None, None),
        skipped_columns: int = 0,
    ) -> None:
        """Select the rows that follow `after`, satisfy all `clauses` and have a bit of `source_mask`.

        Row groups outside the inclusive `times` are skipped. Of the columns with a bit in `skipped_columns`,
        the data is empty and the others are zero.
        """
        self._sign = sign = -1 if descending else 1
        self._clauses = encode_clauses(clauses)
        self._query = (
            sign,
            source_mask - (1 << 64) if source_mask > MAX_INTEGER else source_mask,
            reduce(or_, [clause.column_mask for clause in clauses], 0),
            0 if times[0] is None else max(0, min(times[0], MAX_INTEGER)),
            MAX_INTEGER if times[1] is None else max(0, min(times[1], MAX_INTEGER)),
            skipped_columns,
        )
        self._after = self._orient(after) if after else (-MAX_INTEGER, -AFTER_LAST, 0)
        self.row_count = self.data_size = self.max_row_count = 0
        """Of the current batch."""
        self.total_row_count = self.total_group_count = 0

    @property
    def position(self) -> RowPosition:
        """All selected rows up to here have been decoded."""
        return self._orient(self._after)

    @property
    def is_full(self) -> bool:
        return self.row_count == self.max_row_count

    def _orient(self, position: RowPosition) -> RowPosition:
        return position if self._sign > 0 else (-position[0], -position[1], -position[2])

    def start_batch(self, max_row_count: int, max_data_size: int = MAX_INTEGER) -> None:
        """The batch also ends where its data has reached `max_data_size` and would need a larger buffer."""
        self.row_count = self.data_size = 0
        self.max_row_count, self._max_data_size = max_row_count, max_data_size
        self._batch: NDArray[np.uint8] = np.empty((max_row_count + 8 & -8) * _OUTPUT_ROW_SIZE, np.uint8)
        self._data: NDArray[np.uint8] = np.empty(
            min(_INITIAL_DATA_BYTES + 192 * max_row_count, max_data_size), np.uint8
        )

    def add_rows(
        self,
        footer: Footer,
        source: SegmentBytes,
        row_group_bitmap: bytes,
        blocks: tuple[int, int],
        max_group_count: int,
    ) -> tuple[int, int, int]:
        """Continue with the row groups of `row_group_bitmap`, within the inclusive `blocks`.

        Returns the status, the index of the row group that caused it, and the number of pages read.
        """
        start, end = (blocks[0], -1, -1), (blocks[1], AFTER_LAST, AFTER_LAST)
        if self._sign < 0:
            start, end = self._orient(end), self._orient(start)
        self._after = max(self._after, start)
        if self._after >= end:
            return FINISHED, 0, 0
        previous_row_count = self.row_count
        status, index, self._after, self.row_count, self.data_size, group_count, page_count = _decode_segment(
            footer.data,
            footer.locate_dictionary(source.dictionary_index),
            *source,
            row_group_bitmap[: footer.row_group_count],
            self._after,
            end,
            self._clauses,
            self._query,
            (self.row_count, self.max_row_count, max_group_count),
            self._batch,
            self._data,
            thread_workspace.buffer,
        )
        self.total_row_count += self.row_count - previous_row_count
        self.total_group_count += group_count
        if status == _NEEDS_DATA_CAPACITY:
            self._grow_data()
            status = PAUSED
        return status, index, page_count

    def _grow_data(self) -> None:
        if self.data_size >= self._max_data_size:
            self.max_row_count = self.row_count
        else:
            data, self._data = self._data, np.empty(2 * len(self._data), np.uint8)
            self._data[: self.data_size] = data[: self.data_size]

    def take_batch(self) -> LogBatch:
        if self.row_count == 0:
            return LogBatch.empty()
        return LogBatch.view_rows(_DecodedColumns(self._batch, self._data), 0, self.row_count)
