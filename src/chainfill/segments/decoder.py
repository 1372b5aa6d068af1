"""Selects rows of an encoded row group and decodes only those."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from chainfill.jit import kernel
from chainfill.logs import MAX_TOPIC_COUNT, LogBatch
from chainfill.logs.batch import ROW_COLUMNS
from chainfill.segments import layout
from chainfill.segments.encodings import read_deltas, unpack_value, unpack_words
from chainfill.segments.keys import ADDRESS_SIZE, Clause, contains_key, hash_data_word, hash_value
from chainfill.segments.layout import DIRECTORY_ENTRY_SIZE, DIRECTORY_SIZE, SCRATCH_SLOT_SIZE
from chainfill.segments.memory import (
    WORD_SIZE,
    copy_bytes,
    count_set_bits,
    fill_bytes,
    get_address,
    get_bit_length,
    load8,
    load32,
    load64,
    store8,
    store32,
    store64,
    subroutine,
)

ALL_SOURCES = -1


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
def _mark_data_rows(group: int, directory: int, keys: int, key_count: int, marks: int, work: int) -> None:
    row_count = load32(directory + layout.ROW_COUNT_FIELD)
    word, bounds = work, work + 2 * WORD_SIZE
    _locate_data(group, directory, row_count, bounds)
    for row in range(row_count):
        source, stop = load64(bounds + 8 * row), load64(bounds + 8 * row + 8)
        while source < stop:
            size = 1 + (load8(source) & 0x3F)
            # With fewer bytes, the first bytes of the address would be padding.
            if size > 1 + WORD_SIZE - ADDRESS_SIZE:
                unpack_words(word, source, size)
                if contains_key(keys, key_count, hash_data_word(word)):
                    store8(marks + row, load8(marks + row) | 2)
            source += size


@subroutine
def _mark_key_rows(
    group: int, directory: int, column: int, keys: int, key_count: int, marks: int, work: int
) -> None:
    """Set bit 1 of the mark of each row whose value in `column` has one of the keys."""
    row_count = load32(directory + layout.ROW_COUNT_FIELD)
    bitmap_offset = _get_field(directory, column, layout.BITMAP_OFFSET)
    values = group + _get_field(directory, column, layout.VALUES_OFFSET)
    if column == layout.TRANSACTION_HASH:
        is_match = False
        for row in range(row_count):
            if _get_bit(group + bitmap_offset, row):
                is_match = contains_key(keys, key_count, hash_value(column, values, WORD_SIZE))
                values += WORD_SIZE
            store8(marks + row, load8(marks + row) | is_match << 1)
        return

    value = group + _get_field(directory, column, layout.DICTIONARY_OFFSET)
    has_match = False
    for code in range(_get_field(directory, column, layout.DICTIONARY_LENGTH)):
        size = ADDRESS_SIZE
        if column >= layout.TOPIC0:
            size, value = load32(value), value + 4
        is_match = contains_key(keys, key_count, hash_value(column, value, size))
        store8(work + code, is_match << 1)
        has_match |= is_match
        value += size
    if has_match:
        bit_width = _get_code_width(directory, column)
        index = 0
        for row in range(row_count):
            is_present = _get_bit(group + bitmap_offset, row) if bitmap_offset else 1
            mark = load8(work + unpack_value(values, index, bit_width)) & is_present << 1
            store8(marks + row, load8(marks + row) | mark)
            index += is_present


@kernel
def _select_rows(
    encoded: NDArray[np.uint8],
    first_block: int,
    last_block: int,
    source_mask: int,
    descending: bool,
    clauses: NDArray[np.uint32],
    slots: NDArray[np.uint8],
) -> int:
    """Leave the selected rows in the first scratch slot and return their number.

    `clauses` holds a column mask, a key count and the keys for each clause. A negative block is no bound.
    """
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
    while clause < clauses_stop:
        key_count = load32(clause + 4)
        for column in range(layout.PACKED_DATA):
            if load32(clause) >> column & 1:
                _mark_key_rows(group, directory, column, clause + 8, key_count, marks, work)
        if load32(clause) >> layout.PACKED_DATA & 1:
            _mark_data_rows(group, directory, clause + 8, key_count, marks, work)
        for row in range(row_count):
            store8(marks + row, load8(marks + row) == 3)
        clause += 8 + 4 * key_count

    masks = group + _get_field(directory, layout.SOURCE_MASK, layout.DICTIONARY_OFFSET)
    mask_codes = group + _get_field(directory, layout.SOURCE_MASK, layout.VALUES_OFFSET)
    bit_width = _get_code_width(directory, layout.SOURCE_MASK)
    count = 0
    for index in range(stop - start):
        row = stop - 1 - index if descending else start + index
        if load8(marks + row):
            store64(rows + 8 * count, row)
            mask = load64(masks + 8 * unpack_value(mask_codes, row, bit_width))
            count += (mask & source_mask != 0) | (source_mask == ALL_SOURCES)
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
def _read_fixed_dictionary_column(
    group: int, directory: int, column: int, rows: int, count: int, output: int
) -> None:
    dictionary = group + _get_field(directory, column, layout.DICTIONARY_OFFSET)
    codes = group + _get_field(directory, column, layout.VALUES_OFFSET)
    bit_width = _get_code_width(directory, column)
    for position in range(count):
        code = unpack_value(codes, load64(rows + 8 * position), bit_width)
        if column == layout.ADDRESS:
            output = copy_bytes(output, dictionary + 20 * code, 20)
        else:
            output = store64(output, load64(dictionary + 8 * code))


@subroutine
def _read_topics(
    group: int, directory: int, rows: int, count: int, topics: int, topic_counts: int, work: int
) -> None:
    ranks, entries = work, work + SCRATCH_SLOT_SIZE
    fill_bytes(topics, 0, count * MAX_TOPIC_COUNT * WORD_SIZE)
    fill_bytes(topic_counts, 0, count)
    for topic_index in range(MAX_TOPIC_COUNT):
        column = layout.TOPIC0 + topic_index
        if _get_field(directory, column, layout.DICTIONARY_LENGTH) == 0:
            return
        bitmap = group + _get_field(directory, column, layout.BITMAP_OFFSET)
        codes = group + _get_field(directory, column, layout.VALUES_OFFSET)
        bit_width = _get_code_width(directory, column)
        _index_bitmap(bitmap, load32(directory + layout.ROW_COUNT_FIELD), ranks)
        # Entries vary in size, so they are located in sequence, as far as the rows need.
        next_entry = group + _get_field(directory, column, layout.DICTIONARY_OFFSET)
        entry_count = 0
        for position in range(count):
            row = load64(rows + 8 * position)
            if _get_bit(bitmap, row):
                code = unpack_value(codes, _get_value_index(bitmap, ranks, row), bit_width)
                while entry_count <= code:
                    store64(entries + 8 * entry_count, next_entry)
                    next_entry += 4 + load32(next_entry)
                    entry_count += 1
                entry = load64(entries + 8 * code)
                topic_stop = topics + WORD_SIZE * (MAX_TOPIC_COUNT * position + topic_index + 1)
                copy_bytes(topic_stop - load32(entry), entry + 4, load32(entry))
                store8(topic_counts + position, topic_index + 1)


@subroutine
def _read_data(group: int, directory: int, rows: int, count: int, offsets: int, data: int, work: int) -> None:
    _locate_data(group, directory, max(load64(rows), load64(rows + 8 * count - 8)) + 1, work)
    output = data + load64(offsets)
    for position in range(count):
        bounds = work + 8 * load64(rows + 8 * position)
        output = unpack_words(output, load64(bounds), load64(bounds + 8) - load64(bounds))
        store64(offsets + 8 * position + 8, output - data)


_PLAIN_SIZES = np.array([8, 8, 32, 4, 32, 4])


@kernel
def _decode_rows(
    encoded: NDArray[np.uint8], count: int, slots: NDArray[np.uint8], outputs: NDArray[np.int64], start: int
) -> None:
    """Decode the `count` rows that `_select_rows` left into the columns of `_OUTPUT_NAMES`, from `start`."""
    group = get_address(encoded.ctypes.data)
    directory = group + len(encoded) - DIRECTORY_SIZE
    rows = get_address(slots.ctypes.data)
    work = rows + SCRATCH_SLOT_SIZE
    for column in range(len(_PLAIN_SIZES)):
        size = _PLAIN_SIZES[column]
        _read_plain_column(group, directory, column, rows, count, outputs[column] + size * start, size, work)
    _read_fixed_dictionary_column(group, directory, layout.SOURCE_MASK, rows, count, outputs[6] + 8 * start)
    _read_fixed_dictionary_column(group, directory, layout.ADDRESS, rows, count, outputs[7] + 20 * start)
    topics = outputs[8] + MAX_TOPIC_COUNT * WORD_SIZE * start
    _read_topics(group, directory, rows, count, topics, outputs[9] + start, work)
    _read_data(group, directory, rows, count, outputs[10] + 8 * start, outputs[11], work)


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
        parts = [part for clause in clauses for part in ((clause.column_mask, len(clause.keys)), clause.keys)]
        self._clauses = np.concatenate([(), *parts], dtype=np.uint32, casting="unsafe")
        self._source_mask = source_mask - (1 << 64) if source_mask >= 1 << 63 else source_mask
        self._descending = descending
        self.row_count = 0
        self.data_size = 0
        self._row_capacity = 0
        self._batches: list[LogBatch] = []
        self._buffered_row_count = 0

    def add_row_group(
        self, encoded: bytes, expected_rows: int, first_block: int = -1, last_block: int = -1
    ) -> int:
        """Decode the selected rows within the block bounds (-1 for none) and return their number.

        `encoded` must have a verified checksum. `expected_rows` estimates the rows still to come
        before `take_batch`, and sizes the buffers.
        """
        group = np.frombuffer(encoded, np.uint8)
        slots = layout.scratch.slots
        count = _select_rows(
            group, first_block, last_block, self._source_mask, self._descending, self._clauses, slots
        )
        if count:
            start = self._buffered_row_count
            field = len(encoded) - DIRECTORY_SIZE + layout.DATA_SIZE_FIELD
            data_size = int.from_bytes(encoded[field : field + 4], "little")
            if start + count > self._row_capacity or self._offsets[start] + data_size > len(self._data):
                self._allocate(count + expected_rows, data_size)
                start = 0
            _decode_rows(group, count, slots, self._outputs, start)
            self._buffered_row_count += count
            self.row_count += count
            self.data_size += int(self._offsets[start + count] - self._offsets[start])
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
        self._outputs = np.array([array.ctypes.data for array in arrays], np.int64)

    def _flush(self) -> None:
        if count := self._buffered_row_count:
            columns = {name: column[:count] for name, column in self._columns.items()}
            offsets = self._offsets[: count + 1]
            self._batches.append(LogBatch(**columns, data_offsets=offsets, data=self._data[: offsets[-1]]))  # type: ignore[arg-type]
        self._row_capacity = self._buffered_row_count = 0
