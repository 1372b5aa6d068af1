"""Decodes the selected rows of row groups into batches.

A word whose dictionary page is not at hand is deferred: its output holds the reference for now, and a list
holds the output's address. The pages that several row groups need are then read once, and together.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numba import literal_unroll
from numpy.typing import NDArray

from chainfill.jit import kernel
from chainfill.logs import MAX_TOPIC_COUNT, LogBatch
from chainfill.logs.batch import ROW_COLUMNS
from chainfill.logs.memory import (
    WORD_SIZE,
    copy_bytes,
    fill_bytes,
    get_address,
    load8,
    load16,
    load32,
    load64,
    prefetch,
    store8,
    store32,
    store64,
    subroutine,
)
from chainfill.segments import layout
from chainfill.segments.column_access import (
    get_bit,
    get_code_width,
    get_field,
    get_value_index,
    index_bitmap,
    locate_data,
    read_word,
)
from chainfill.segments.dictionary import DictionaryPages
from chainfill.segments.encodings import read_deltas, unpack_value
from chainfill.segments.keys import ADDRESS_SIZE, Clause
from chainfill.segments.layout import DIRECTORY_SIZE, SCRATCH_SLOT_SIZE
from chainfill.segments.selection import ALL_SOURCES, encode_clauses, select_rows
from chainfill.segments.words import REFERENCE, REFERENCE_SIZE, get_packed_size, unpack_word

MAX_DEFERRED_WORDS = 1024
"""More must be resolved before the next row group. That many need nearly all pages."""
_DEFERRED_CAPACITY = MAX_DEFERRED_WORDS + layout.MAX_KEYS_PER_ROW_GROUP


@subroutine
def _copy_word(output: int, word: int, is_address: bool) -> None:
    if is_address:
        copy_bytes(output, word + WORD_SIZE - ADDRESS_SIZE, ADDRESS_SIZE)
    else:
        copy_bytes(output, word, WORD_SIZE)


@subroutine
def _defer_word(output: int, reference: int, is_address: bool, deferred: int) -> None:
    """`deferred` holds int64s: a count, then twice the address of each output plus its `is_address`."""
    copy_bytes(output, reference, REFERENCE_SIZE)
    store64(deferred, load64(deferred) + 1)
    store64(deferred + 8 * load64(deferred), output << 1 | is_address)


@kernel
def _list_deferred_pages(deferred: NDArray[np.int64], page_numbers: NDArray[np.uint8]) -> int:
    page_numbers[: layout.PAGE_COUNT] = 0
    for index in range(1, deferred[0] + 1):
        page_numbers[load8(deferred[index] >> 1)] = 1
    count = 0
    for page in range(layout.PAGE_COUNT):
        if page_numbers[page]:
            page_numbers[count] = page
            count += 1
    return count


@kernel
def _resolve_words(
    deferred: NDArray[np.int64], page_data: bytes, page_starts: NDArray[np.uint32], slots: NDArray[np.uint8]
) -> bool:
    """Return False if a page is missing."""
    word = get_address(slots)
    for index in range(1, deferred[0] + 1):
        output = deferred[index] >> 1
        if not read_word(word, output, get_address(page_data), get_address(page_starts)):
            return False
        _copy_word(output, word, deferred[index] & 1 != 0)
    deferred[0] = 0
    return True


@subroutine
def _read_plain_column(
    group: int, directory: int, column: int, rows: int, count: int, output: int, size: int, work: int
) -> None:
    """Decode a column without a dictionary, in which a null repeats the previous value."""
    ranks, integers = work, work + SCRATCH_SLOT_SIZE
    bitmap_offset = get_field(directory, column, layout.BITMAP_OFFSET)
    values = group + get_field(directory, column, layout.VALUES_OFFSET)
    last_index = max(load64(rows), load64(rows + 8 * count - 8))
    if bitmap_offset:
        index_bitmap(group + bitmap_offset, last_index + 1, ranks)
        last_index = get_value_index(group + bitmap_offset, ranks, last_index)
    if size != WORD_SIZE:
        read_deltas(values, integers, last_index + 1)
    for position in range(count):
        index = load64(rows + 8 * position)
        if bitmap_offset:
            index = get_value_index(group + bitmap_offset, ranks, index)
        if size == WORD_SIZE:
            output = copy_bytes(output, values + WORD_SIZE * index, WORD_SIZE)
        elif size == 8:
            output = store64(output, load64(integers + 8 * index))
        else:
            output = store32(output, load64(integers + 8 * index))


@subroutine
def _read_masks(group: int, directory: int, rows: int, count: int, output: int) -> None:
    masks = group + get_field(directory, layout.SOURCE_MASK, layout.DICTIONARY_OFFSET)
    codes = group + get_field(directory, layout.SOURCE_MASK, layout.VALUES_OFFSET)
    bit_width = get_code_width(directory, layout.SOURCE_MASK)
    for position in range(count):
        code = unpack_value(codes, load64(rows + 8 * position), bit_width)
        output = store64(output, load64(masks + 8 * code))


@subroutine
def _read_words(
    group: int,
    directory: int,
    column: int,
    rows: int,
    count: int,
    output: int,
    topic_counts: int,
    pages: int,
    starts: int,
    deferred: int,
    is_dense: bool,
    work: int,
) -> None:
    """Decode the addresses, or the topics at one position. `is_dense` unpacks each distinct word once."""
    ranks, words = work, work + SCRATCH_SLOT_SIZE
    bitmap_offset = get_field(directory, column, layout.BITMAP_OFFSET)
    bitmap = group + bitmap_offset
    references = group + get_field(directory, column, layout.DICTIONARY_OFFSET)
    codes = group + get_field(directory, column, layout.VALUES_OFFSET)
    length, bit_width = (
        get_field(directory, column, layout.DICTIONARY_LENGTH),
        get_code_width(directory, column),
    )
    if bitmap_offset:
        index_bitmap(bitmap, load32(directory + layout.ROW_COUNT_FIELD), ranks)
    for code in range(length if is_dense else 0):
        reference = references + REFERENCE_SIZE * code
        prefetch(pages + load32(starts + 4 * load8(reference)) + load16(reference + 1))
    for code in range(length if is_dense else 0):
        read_word(words + WORD_SIZE * code, references + REFERENCE_SIZE * code, pages, starts)
    is_address = column == layout.ADDRESS
    for position in range(count if length else 0):
        index = load64(rows + 8 * position)
        if bitmap_offset:
            if not get_bit(bitmap, index):
                continue
            index = get_value_index(bitmap, ranks, index)
        code = unpack_value(codes, index, bit_width)
        word, reference = words + WORD_SIZE * code * is_dense, references + REFERENCE_SIZE * code
        target = output + (ADDRESS_SIZE if is_address else MAX_TOPIC_COUNT * WORD_SIZE) * position
        if is_dense or read_word(word, reference, pages, starts):
            _copy_word(target, word, is_address)
        else:
            _defer_word(target, reference, is_address, deferred)
        if not is_address:
            store8(topic_counts + position, column - layout.TOPIC0 + 1)


@subroutine
def _read_data(
    group: int,
    directory: int,
    rows: int,
    count: int,
    offsets: int,
    data: int,
    pages: int,
    starts: int,
    deferred: int,
    bounds: int,
) -> None:
    locate_data(group, directory, max(load64(rows), load64(rows + 8 * count - 8)) + 1, bounds)
    output = data + load64(offsets)
    for position in range(count):
        row = load64(rows + 8 * position)
        source, stop = load64(bounds + 8 * row), load64(bounds + 8 * row + 8)
        while source < stop:
            if load8(source) != REFERENCE:
                output = unpack_word(output, source)
            else:
                if not read_word(output, source + 1, pages, starts):
                    _defer_word(output, source + 1, False, deferred)
                output += WORD_SIZE
            source += get_packed_size(load8(source))
        store64(offsets + 8 * position + 8, output - data)


_PLAIN_SIZES = np.array([8, 8, 32, 4, 32, 4])


@kernel
def _decode_rows(
    encoded: bytes,
    count: int,
    page_data: bytes,
    page_starts: NDArray[np.uint32],
    has_all_pages: bool,
    slots: NDArray[np.uint8],
    deferred_words: NDArray[np.int64],
    outputs: NDArray[np.int64],
    start: int,
) -> tuple[int, int]:
    """Decode the `count` rows that `select_rows` left into the columns at `outputs`, from row `start`.

    Returns the size of all data in `outputs`, and the number of deferred words.
    """
    group = get_address(encoded)
    directory = group + len(encoded) - DIRECTORY_SIZE
    pages, starts, deferred = get_address(page_data), get_address(page_starts), get_address(deferred_words)
    rows = get_address(slots)
    work = rows + SCRATCH_SLOT_SIZE
    topics, topic_counts = outputs[8] + MAX_TOPIC_COUNT * WORD_SIZE * start, outputs[9] + start
    fill_bytes(topics, 0, count * MAX_TOPIC_COUNT * WORD_SIZE)
    fill_bytes(topic_counts, 0, count)
    is_dense = has_all_pages and 4 * count > 3 * load32(directory + layout.ROW_COUNT_FIELD)
    for column in range(layout.ADDRESS, layout.PACKED_DATA):
        output = topics + WORD_SIZE * (column - layout.TOPIC0)
        if column == layout.ADDRESS:
            output = outputs[7] + ADDRESS_SIZE * start
        _read_words(
            group,
            directory,
            column,
            rows,
            count,
            output,
            topic_counts,
            pages,
            starts,
            deferred,
            is_dense,
            work,
        )
    offsets = outputs[10] + 8 * start
    _read_data(group, directory, rows, count, offsets, outputs[11], pages, starts, deferred, work)
    _read_masks(group, directory, rows, count, outputs[6] + 8 * start)
    for column in range(len(_PLAIN_SIZES)):
        size = _PLAIN_SIZES[column]
        _read_plain_column(group, directory, column, rows, count, outputs[column] + size * start, size, work)
    return load64(offsets + 8 * count), load64(deferred)


@kernel
def _list_addresses(arrays: tuple[NDArray[Any], ...]) -> NDArray[np.int64]:
    """Ten times quicker than reading `ctypes.data` in Python."""
    addresses = np.empty(len(arrays), np.int64)
    index = 0
    for array in literal_unroll(arrays):
        addresses[index] = array.ctypes.data
        index += 1  # noqa: SIM113
    return addresses


_SPARE_ROWS = 32
_OUTPUT_NAMES = (
    *("block_number", "block_timestamp", "block_hash", "transaction_index", "transaction_hash"),
    *("log_index", "source_mask", "address", "topics", "topic_count"),
)


class RowDecoder:
    """Collects the selected rows of successive row groups into batches."""

    def __init__(
        self, clauses: Sequence[Clause] = (), source_mask: int = ALL_SOURCES, descending: bool = False
    ) -> None:
        """Select the rows that satisfy all `clauses` and have a bit of `source_mask`."""
        self._clauses, self.clause_pages = encode_clauses(clauses)
        self._deferred: NDArray[np.int64] = np.empty(1 + _DEFERRED_CAPACITY, np.int64)
        self._deferred[0] = self.deferred_count = 0
        self._source_mask = source_mask - (1 << 64) if source_mask >= 1 << 63 else source_mask
        self.descending = descending
        self.row_count = 0
        self.data_size = 0
        self._row_capacity = 0
        self._batches: list[LogBatch] = []
        self._buffered_row_count = 0
        self._buffered_data_size = 0

    def add_row_group(
        self,
        encoded: bytes,
        pages: DictionaryPages,
        expected_rows: int,
        first_block: int = -1,
        last_block: int = -1,
    ) -> int:
        """Decode the selected rows within the block bounds (-1 for none) and return their number.

        `encoded` must have a verified checksum, and `pages` must include `clause_pages`. Call `resolve_words`
        before a row group of another dictionary. `expected_rows` estimates the rows still to come before
        `take_batch`, and sizes the buffers.
        """
        assert self.deferred_count <= MAX_DEFERRED_WORDS
        slots = layout.scratch.slots
        selection = first_block, last_block, self._source_mask, self.descending, self._clauses
        count, max_data_size = select_rows(encoded, *selection, pages.data, pages.starts, slots)
        if count == 0:
            return 0
        start, data_start = self._buffered_row_count, self._buffered_data_size
        max_data_size += 2 * WORD_SIZE
        if start + count > self._row_capacity or data_start + max_data_size > len(self._data):
            # The last row group usually exceeds `expected_rows`, and a second buffer would cost a copy.
            self._allocate(2 * count + expected_rows + _SPARE_ROWS, max_data_size)
            start = data_start = 0
        self._buffered_data_size, self.deferred_count = _decode_rows(
            encoded, count, *pages, slots, self._deferred, self._outputs, start
        )
        self._buffered_row_count += count
        self.row_count += count
        self.data_size += self._buffered_data_size - data_start
        return count

    def list_deferred_pages(self) -> list[int]:
        slots = layout.scratch.slots
        page_numbers: list[int] = slots[: _list_deferred_pages(self._deferred, slots)].tolist()
        return page_numbers

    def resolve_words(self, pages: DictionaryPages) -> None:
        if not _resolve_words(self._deferred, pages.data, pages.starts, layout.scratch.slots):
            raise ValueError("pages lacks a page of list_deferred_pages()")
        self.deferred_count = 0

    def take_batch(self) -> LogBatch:
        assert self.deferred_count == 0
        self._flush()
        batches, self._batches = self._batches, []
        self.row_count = self.data_size = 0
        return LogBatch.concatenate(batches)

    def _allocate(self, row_capacity: int, data_size: int) -> None:
        self._flush()
        self._row_capacity = row_capacity
        self._columns = {
            name: np.empty((row_capacity, *ROW_COLUMNS[name][1]), ROW_COLUMNS[name][0])
            for name in _OUTPUT_NAMES
        }
        self._offsets: NDArray[np.int64] = np.empty(row_capacity + 1, np.int64)
        self._offsets[0] = 0
        self._data: NDArray[np.uint8] = np.empty(2 * data_size + 192 * row_capacity, np.uint8)
        arrays = (*self._columns.values(), self._offsets, self._data)
        self._outputs = _list_addresses(arrays)

    def _flush(self) -> None:
        if count := self._buffered_row_count:
            columns = {name: column[:count] for name, column in self._columns.items()}
            offsets = self._offsets[: count + 1]
            self._batches.append(LogBatch(**columns, data_offsets=offsets, data=self._data[: offsets[-1]]))  # type: ignore[arg-type]
        self._row_capacity = self._buffered_row_count = self._buffered_data_size = 0
