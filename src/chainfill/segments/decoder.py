"""Selects rows of an encoded row group and decodes only those."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numba import literal_unroll
from numpy.typing import NDArray

from chainfill.jit import kernel
from chainfill.logs import MAX_TOPIC_COUNT, LogBatch
from chainfill.logs.batch import ROW_COLUMNS
from chainfill.segments import layout
from chainfill.segments.dictionary import DictionaryPages
from chainfill.segments.encodings import read_deltas, unpack_value
from chainfill.segments.keys import ADDRESS_SIZE, Clause, contains_key, get_page_number, hash_value
from chainfill.segments.layout import DIRECTORY_ENTRY_SIZE, DIRECTORY_SIZE, SCRATCH_SLOT_SIZE
from chainfill.segments.memory import (
    WORD_SIZE,
    copy_bytes,
    count_set_bits,
    count_trailing_zeros,
    fill_bytes,
    find_nonzero_bytes,
    get_address,
    get_bit_length,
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
from chainfill.segments.words import REFERENCE, REFERENCE_SIZE, get_packed_size, unpack_word

ALL_SOURCES = -1

# An encoded clause is an array of uint32s, at these byte offsets.
_COLUMN_MASK = 0
_KEY_COUNT = 4
_PAGE_BITMAP = 8
_KEYS = _PAGE_BITMAP + layout.PAGE_COUNT // 8


@subroutine
def _get_field(directory: int, column: int, field: int) -> int:
    return load32(directory + DIRECTORY_ENTRY_SIZE * column + field)


@subroutine
def _get_bit(bitmap: int, row: int) -> int:
    return load8(bitmap + (row >> 3)) >> (row & 7) & 1


@subroutine
def _get_code_width(directory: int, column: int) -> int:
    return get_bit_length(max(_get_field(directory, column, layout.DICTIONARY_LENGTH) - 1, 1))


@subroutine
def _index_bitmap(bitmap: int, row_count: int, ranks: int) -> None:
    """Store the number of set bits before each 64-bit word."""
    rank = 0
    for index in range(row_count + 63 >> 6):
        store64(ranks + 8 * index, rank)
        rank += count_set_bits(load64(bitmap + 8 * index))


@subroutine
def _get_value_index(bitmap: int, ranks: int, row: int) -> int:
    """Return the index of the last value at or before `row` in an optional column."""
    offset = 8 * (row >> 6)
    return load64(ranks + offset) + count_set_bits(load64(bitmap + offset) << 63 - (row & 63)) - 1


@subroutine
def _find_value_row(bitmap: int, ranks: int, row_count: int, index: int, row: int) -> int:
    """Return the row of the value `index` of an optional column. It is not before `row`."""
    word = row >> 6
    while 64 * (word + 1) < row_count and load64(ranks + 8 * word + 8) <= index:
        word += 1
    bits = load64(bitmap + 8 * word)
    for _ in range(index - load64(ranks + 8 * word)):
        bits ^= 1 << count_trailing_zeros(bits)
    return 64 * word + count_trailing_zeros(bits)


@subroutine
def _count_rows_through(group: int, directory: int, block_number: int, work: int) -> int:
    row_count = load32(directory + layout.ROW_COUNT_FIELD)
    bitmap = group + _get_field(directory, layout.BLOCK_NUMBER, layout.BITMAP_OFFSET)
    read_deltas(group + _get_field(directory, layout.BLOCK_NUMBER, layout.VALUES_OFFSET), work, row_count)
    index = -1
    for row in range(row_count):
        index += _get_bit(bitmap, row)
        if load64(work + 8 * index) > block_number:
            return row
    return row_count


@subroutine
def _locate_data(group: int, directory: int, row_count: int, bounds: int) -> None:
    """Store the addresses at which the packed data of the first `row_count` rows start and end."""
    source = group + _get_field(directory, layout.PACKED_DATA, layout.VALUES_OFFSET)
    _, value = read_deltas(source, bounds + 8, row_count)
    store64(bounds, value)
    for row in range(1, row_count + 1):
        value += load64(bounds + 8 * row)
        store64(bounds + 8 * row, value)


@subroutine
def _read_word(output: int, reference: int, pages: int, starts: int) -> bool:
    """Unpack the word of the reference at the address `reference`, unless its page has not been read."""
    start = load32(starts + 4 * load8(reference))
    if start:
        unpack_word(output, pages + start + load16(reference + 1))
    return start != 0


@subroutine
def _has_key(clause: int, column: int, word: int) -> bool:
    key = hash_value(column, word + WORD_SIZE - ADDRESS_SIZE)
    return contains_key(clause + _KEYS, load32(clause + _KEY_COUNT), key)


@subroutine
def _test_reference(clause: int, column: int, reference: int, pages: int, starts: int, word: int) -> bool:
    """The pages of the clause's keys must have been read."""
    if not _get_bit(clause + _PAGE_BITMAP, load8(reference)):
        return False
    return _read_word(word, reference, pages, starts) and _has_key(clause, column, word)


@subroutine
def _mark_rows(
    group: int, directory: int, column: int, clause: int, pages: int, starts: int, marks: int, work: int
) -> None:
    """Set bit 1 of the mark of each row whose value in `column` has a key of the clause."""
    row_count = load32(directory + layout.ROW_COUNT_FIELD)
    bitmap_offset = _get_field(directory, column, layout.BITMAP_OFFSET)
    values = group + _get_field(directory, column, layout.VALUES_OFFSET)
    word, work = work, work + 2 * WORD_SIZE
    if column == layout.TRANSACTION_HASH:
        is_match = False
        for row in range(row_count):
            if _get_bit(group + bitmap_offset, row):
                is_match = _has_key(clause, column, values)
                values += WORD_SIZE
            store8(marks + row, load8(marks + row) | is_match << 1)
    elif column == layout.PACKED_DATA:
        _locate_data(group, directory, row_count, work)
        for row in range(row_count):
            source, stop = load64(work + 8 * row), load64(work + 8 * row + 8)
            while source < stop:
                header = load8(source)
                if header == REFERENCE and _test_reference(clause, column, source + 1, pages, starts, word):
                    store8(marks + row, load8(marks + row) | 2)
                source += get_packed_size(header)
    else:
        references = group + _get_field(directory, column, layout.DICTIONARY_OFFSET)
        first_match = row_count
        for code in range(_get_field(directory, column, layout.DICTIONARY_LENGTH) - 1, -1, -1):
            is_match = _test_reference(
                clause, column, references + REFERENCE_SIZE * code, pages, starts, word
            )
            store8(work + code, is_match)
            first_match = code if is_match else first_match
        bit_width = _get_code_width(directory, column)
        bitmap, ranks = group + bitmap_offset, work + SCRATCH_SLOT_SIZE
        value_count, row = row_count, 0
        if bitmap_offset and first_match < row_count:
            _index_bitmap(bitmap, row_count, ranks)
            value_count = _get_value_index(bitmap, ranks, row_count - 1) + 1
        # Codes are numbered in the order of their first rows, so none occurs before its own index.
        for index in range(first_match, value_count):
            if load8(work + unpack_value(values, index, bit_width)):
                row = _find_value_row(bitmap, ranks, row_count, index, row) if bitmap_offset else index
                store8(marks + row, load8(marks + row) | 2)


@kernel
def _select_rows(
    encoded: NDArray[np.uint8],
    first_block: int,
    last_block: int,
    source_mask: int,
    descending: bool,
    clauses: NDArray[np.uint32],
    page_data: NDArray[np.uint8],
    page_starts: NDArray[np.uint32],
    slots: NDArray[np.uint8],
) -> int:
    """Leave the selected rows in the first slot and return their number. A negative block is no bound."""
    group = get_address(encoded.ctypes.data)
    directory = group + len(encoded) - DIRECTORY_SIZE
    rows = get_address(slots.ctypes.data)
    marks, work = rows + SCRATCH_SLOT_SIZE, rows + 2 * SCRATCH_SLOT_SIZE
    row_count = load32(directory + layout.ROW_COUNT_FIELD)
    start = _count_rows_through(group, directory, first_block - 1, work) if first_block >= 0 else 0
    stop = _count_rows_through(group, directory, last_block, work) if last_block >= 0 else row_count

    fill_bytes(marks, 1, row_count)
    clause = get_address(clauses.ctypes.data)
    clauses_stop = clause + 4 * len(clauses)
    pages, starts = get_address(page_data.ctypes.data), get_address(page_starts.ctypes.data)
    while clause < clauses_stop:
        for column in range(layout.COLUMN_COUNT):
            if load32(clause + _COLUMN_MASK) >> column & 1:
                _mark_rows(group, directory, column, clause, pages, starts, marks, work)
        for row in range(row_count):
            store8(marks + row, load8(marks + row) == 3)
        clause += _KEYS + 4 * load32(clause + _KEY_COUNT)

    masks = group + _get_field(directory, layout.SOURCE_MASK, layout.DICTIONARY_OFFSET)
    mask_codes = group + _get_field(directory, layout.SOURCE_MASK, layout.VALUES_OFFSET)
    bit_width = _get_code_width(directory, layout.SOURCE_MASK)
    count = 0
    for first_row in range(start, stop, WORD_SIZE):
        bits = find_nonzero_bytes(marks + first_row) & (1 << min(WORD_SIZE, stop - first_row)) - 1
        while bits:
            row = first_row + count_trailing_zeros(bits)
            bits &= bits - 1
            store64(rows + 8 * count, row)
            mask = load64(masks + 8 * unpack_value(mask_codes, row, bit_width))
            count += (mask & source_mask != 0) | (source_mask == ALL_SOURCES)
    for index in range(count >> 1 if descending else 0):
        left, right = rows + 8 * index, rows + 8 * (count - 1 - index)
        row = load64(left)
        store64(left, load64(right))
        store64(right, row)
    return count


@subroutine
def _read_plain_column(
    group: int, directory: int, column: int, rows: int, count: int, output: int, size: int, work: int
) -> None:
    """Decode a column without a dictionary, in which a null repeats the previous value."""
    ranks, integers = work, work + SCRATCH_SLOT_SIZE
    bitmap_offset = _get_field(directory, column, layout.BITMAP_OFFSET)
    values = group + _get_field(directory, column, layout.VALUES_OFFSET)
    last_index = max(load64(rows), load64(rows + 8 * count - 8))
    if bitmap_offset:
        _index_bitmap(group + bitmap_offset, last_index + 1, ranks)
        last_index = _get_value_index(group + bitmap_offset, ranks, last_index)
    if size != WORD_SIZE:
        read_deltas(values, integers, last_index + 1)
    for position in range(count):
        index = load64(rows + 8 * position)
        if bitmap_offset:
            index = _get_value_index(group + bitmap_offset, ranks, index)
        if size == WORD_SIZE:
            output = copy_bytes(output, values + WORD_SIZE * index, WORD_SIZE)
        elif size == 8:
            output = store64(output, load64(integers + 8 * index))
        else:
            output = store32(output, load64(integers + 8 * index))


@subroutine
def _read_masks(group: int, directory: int, rows: int, count: int, output: int) -> None:
    masks = group + _get_field(directory, layout.SOURCE_MASK, layout.DICTIONARY_OFFSET)
    codes = group + _get_field(directory, layout.SOURCE_MASK, layout.VALUES_OFFSET)
    bit_width = _get_code_width(directory, layout.SOURCE_MASK)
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
    work: int,
) -> None:
    """Decode the addresses, or the topics at one position. `work` starts with a flag per missing page."""
    missing, ranks, words = work, work + layout.PAGE_COUNT, work + SCRATCH_SLOT_SIZE
    bitmap_offset = _get_field(directory, column, layout.BITMAP_OFFSET)
    bitmap = group + bitmap_offset
    references = group + _get_field(directory, column, layout.DICTIONARY_OFFSET)
    codes = group + _get_field(directory, column, layout.VALUES_OFFSET)
    length, bit_width = (
        _get_field(directory, column, layout.DICTIONARY_LENGTH),
        _get_code_width(directory, column),
    )
    if bitmap_offset:
        _index_bitmap(bitmap, load32(directory + layout.ROW_COUNT_FIELD), ranks)
    # Many rows share the unpacking of each distinct word, and few rows unpack only their own.
    is_dense = 4 * count > 3 * load32(directory + layout.ROW_COUNT_FIELD)
    for code in range(length if is_dense else 0):
        reference = references + REFERENCE_SIZE * code
        prefetch(pages + load32(starts + 4 * load8(reference)) + load16(reference + 1))
    for code in range(length if is_dense else 0):
        if not _read_word(words + WORD_SIZE * code, references + REFERENCE_SIZE * code, pages, starts):
            store8(missing + load8(references + REFERENCE_SIZE * code), 1)
    for position in range(count if length else 0):
        index = load64(rows + 8 * position)
        if bitmap_offset:
            if not _get_bit(bitmap, index):
                continue
            index = _get_value_index(bitmap, ranks, index)
        code = unpack_value(codes, index, bit_width)
        word = words + WORD_SIZE * code
        if not is_dense and not _read_word(word, references + REFERENCE_SIZE * code, pages, starts):
            store8(missing + load8(references + REFERENCE_SIZE * code), 1)
        if column == layout.ADDRESS:
            copy_bytes(output + ADDRESS_SIZE * position, word + WORD_SIZE - ADDRESS_SIZE, ADDRESS_SIZE)
        else:
            copy_bytes(output + MAX_TOPIC_COUNT * WORD_SIZE * position, word, WORD_SIZE)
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
    work: int,
) -> None:
    missing, bounds = work, work + SCRATCH_SLOT_SIZE
    _locate_data(group, directory, max(load64(rows), load64(rows + 8 * count - 8)) + 1, bounds)
    output = data + load64(offsets)
    for position in range(count):
        row = load64(rows + 8 * position)
        source, stop = load64(bounds + 8 * row), load64(bounds + 8 * row + 8)
        while source < stop:
            if load8(source) != REFERENCE:
                output = unpack_word(output, source)
            else:
                if not _read_word(output, source + 1, pages, starts):
                    store8(missing + load8(source + 1), 1)
                output += WORD_SIZE
            source += get_packed_size(load8(source))
        store64(offsets + 8 * position + 8, output - data)


_PLAIN_SIZES = np.array([8, 8, 32, 4, 32, 4])


@kernel
def _decode_rows(
    encoded: NDArray[np.uint8],
    count: int,
    page_data: NDArray[np.uint8],
    page_starts: NDArray[np.uint32],
    slots: NDArray[np.uint8],
    outputs: NDArray[np.int64],
    start: int,
) -> int:
    """Decode the `count` rows that `_select_rows` left into the columns at `outputs`, from row `start`.

    Returns how many dictionary pages must be read first. Their numbers are left in the second slot.
    """
    group = get_address(encoded.ctypes.data)
    directory = group + len(encoded) - DIRECTORY_SIZE
    pages, starts = get_address(page_data.ctypes.data), get_address(page_starts.ctypes.data)
    rows = get_address(slots.ctypes.data)
    work = rows + SCRATCH_SLOT_SIZE
    topics, topic_counts = outputs[8] + MAX_TOPIC_COUNT * WORD_SIZE * start, outputs[9] + start
    fill_bytes(work, 0, layout.PAGE_COUNT)
    fill_bytes(topics, 0, count * MAX_TOPIC_COUNT * WORD_SIZE)
    fill_bytes(topic_counts, 0, count)
    for column in range(layout.ADDRESS, layout.PACKED_DATA):
        output = topics + WORD_SIZE * (column - layout.TOPIC0)
        if column == layout.ADDRESS:
            output = outputs[7] + ADDRESS_SIZE * start
        _read_words(group, directory, column, rows, count, output, topic_counts, pages, starts, work)
    _read_data(group, directory, rows, count, outputs[10] + 8 * start, outputs[11], pages, starts, work)
    missing_count = 0
    for page in range(layout.PAGE_COUNT):
        if load8(work + page):
            store8(work + missing_count, page)
            missing_count += 1
    if missing_count == 0:
        _read_masks(group, directory, rows, count, outputs[6] + 8 * start)
        for column in range(len(_PLAIN_SIZES)):
            size = _PLAIN_SIZES[column]
            _read_plain_column(
                group, directory, column, rows, count, outputs[column] + size * start, size, work
            )
    return missing_count


@kernel
def _list_addresses(arrays: tuple[NDArray[Any], ...]) -> NDArray[np.int64]:
    """Ten times quicker than reading `ctypes.data` in Python."""
    addresses = np.empty(len(arrays), np.int64)
    index = 0
    for array in literal_unroll(arrays):
        addresses[index] = array.ctypes.data
        index += 1  # noqa: SIM113
    return addresses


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
        parts = [np.zeros(0, np.uint32)]
        page_numbers: set[int] = set()
        for clause in clauses:
            is_stored = clause.column_mask != 1 << layout.TRANSACTION_HASH
            numbers = set(map(get_page_number, clause.keys.tolist())) if is_stored else set()
            header = clause.column_mask | len(clause.keys) << 8 * _KEY_COUNT
            header |= sum(1 << number for number in numbers) << 8 * _PAGE_BITMAP
            parts += [np.frombuffer(header.to_bytes(_KEYS, "little"), np.uint32), clause.keys]
            page_numbers |= numbers
        self._clauses = np.concatenate(parts)
        self._clause_pages = list(page_numbers)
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
    ) -> int | None:
        """Decode the selected rows within the block bounds (-1 for none) and return their number.

        Returns None, with nothing decoded, if `pages` needs a download. `encoded` must have a verified
        checksum. `expected_rows` estimates the rows still to come before `take_batch`, and sizes the buffers.
        """
        if not pages.load(self._clause_pages):
            return None
        group = np.frombuffer(encoded, np.uint8)
        slots = layout.scratch.slots
        selection = first_block, last_block, self._source_mask, self.descending, self._clauses
        count = _select_rows(group, *selection, pages.data, pages.starts, slots)
        if count == 0:
            return 0
        start = self._buffered_row_count
        field = len(encoded) - DIRECTORY_SIZE + layout.DATA_SIZE_FIELD
        data_size = int.from_bytes(encoded[field : field + 4], "little") + 2 * WORD_SIZE
        if start + count > self._row_capacity or self._buffered_data_size + data_size > len(self._data):
            self._allocate(count + expected_rows, data_size)
            start = 0
        while missing_count := _decode_rows(
            group, count, pages.data, pages.starts, slots, self._outputs, start
        ):
            if not pages.load(slots[SCRATCH_SLOT_SIZE : SCRATCH_SLOT_SIZE + missing_count].tolist()):
                return None
        self._buffered_row_count += count
        self.row_count += count
        self.data_size -= self._buffered_data_size
        self._buffered_data_size = self._offsets.item(start + count)
        self.data_size += self._buffered_data_size
        return count

    def take_batch(self) -> LogBatch:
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
