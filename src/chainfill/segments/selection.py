"""Selects the rows of an encoded row group by block, source and clause, without decoding them."""

import struct
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from chainfill.jit import kernel
from chainfill.logs.memory import (
    WORD_SIZE,
    count_trailing_zeros,
    fill_bytes,
    find_nonzero_bytes,
    get_address,
    load8,
    load32,
    load64,
    store8,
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
from chainfill.segments.encodings import read_deltas, unpack_value
from chainfill.segments.keys import ADDRESS_SIZE, Clause, contains_key, get_page_number, hash_value
from chainfill.segments.layout import DIRECTORY_SIZE, SCRATCH_SLOT_SIZE
from chainfill.segments.words import REFERENCE, REFERENCE_SIZE, get_packed_size

ALL_SOURCES = -1
_LOW_BITS = 0x0101010101010101

# An encoded clause has uint32s and one byte per page, at these offsets.
_COLUMN_MASK = 0
_KEY_COUNT = 4
_PAGE_FLAGS = 8
_KEYS = _PAGE_FLAGS + layout.PAGE_COUNT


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
    bitmap = group + get_field(directory, layout.BLOCK_NUMBER, layout.BITMAP_OFFSET)
    read_deltas(group + get_field(directory, layout.BLOCK_NUMBER, layout.VALUES_OFFSET), work, row_count)
    index = -1
    for row in range(row_count):
        index += get_bit(bitmap, row)
        if load64(work + 8 * index) > block_number:
            return row
    return row_count


@subroutine
def _has_key(clause: int, column: int, word: int) -> bool:
    key = hash_value(column, word + WORD_SIZE - ADDRESS_SIZE)
    return contains_key(clause + _KEYS, load32(clause + _KEY_COUNT), key)


@subroutine
def _test_eight_codes(codes: int, bit_width: int, flags: int) -> int:
    """Return the flag of each code as a bit. A code has at most 12 bits, so one load holds four."""
    halves = load64(codes), load64(codes + (bit_width >> 1)) >> 4 * (bit_width & 1)
    mask, matches = (1 << bit_width) - 1, 0
    for index in range(4):
        matches |= load8(flags + (halves[0] >> index * bit_width & mask)) << index
        matches |= load8(flags + (halves[1] >> index * bit_width & mask)) << index + 4
    return matches


@subroutine
def _has_page(clause: int, reference: int) -> bool:
    return load8(clause + _PAGE_FLAGS + load8(reference)) != 0


@subroutine
def _test_reference(clause: int, column: int, reference: int, pages: int, starts: int, word: int) -> bool:
    """The pages of the clause's keys must have been read."""
    return read_word(word, reference, pages, starts) and _has_key(clause, column, word)


@subroutine
def _mark_rows(
    group: int, directory: int, column: int, clause: int, pages: int, starts: int, marks: int, work: int
) -> None:
    """Set bit 1 of the mark of each row whose value in `column` has a key of the clause."""
    row_count = load32(directory + layout.ROW_COUNT_FIELD)
    bitmap_offset = get_field(directory, column, layout.BITMAP_OFFSET)
    values = group + get_field(directory, column, layout.VALUES_OFFSET)
    word, work = work, work + 2 * WORD_SIZE
    if column == layout.TRANSACTION_HASH:
        is_match = False
        for row in range(row_count):
            if get_bit(group + bitmap_offset, row):
                is_match = _has_key(clause, column, values)
                values += WORD_SIZE
            store8(marks + row, load8(marks + row) | is_match << 1)
    elif column == layout.PACKED_DATA:
        locate_data(group, directory, row_count, work)
        for row in range(row_count):
            source, stop = load64(work + 8 * row), load64(work + 8 * row + 8)
            while source < stop:
                header = load8(source)
                may_match = header == REFERENCE and _has_page(clause, source + 1)
                if may_match and _test_reference(clause, column, source + 1, pages, starts, word):
                    store8(marks + row, load8(marks + row) | 2)
                source += get_packed_size(header)
    else:
        references = group + get_field(directory, column, layout.DICTIONARY_OFFSET)
        length = get_field(directory, column, layout.DICTIONARY_LENGTH)
        fill_bytes(work, 0, length)
        first_match = row_count
        for code in range(length):
            reference = references + REFERENCE_SIZE * code
            if _has_page(clause, reference) and _test_reference(
                clause, column, reference, pages, starts, word
            ):
                store8(work + code, 1)
                first_match = min(first_match, code)
        if first_match == row_count:
            return
        bit_width = get_code_width(directory, column)
        bitmap, ranks = group + bitmap_offset, work + SCRATCH_SLOT_SIZE
        value_count, row = row_count, 0
        if bitmap_offset:
            index_bitmap(bitmap, row_count, ranks)
            value_count = get_value_index(bitmap, ranks, row_count - 1) + 1
        # Codes are numbered in the order of their first rows, so none occurs before its own index.
        for start in range(first_match & -8, value_count, 8):
            matches = _test_eight_codes(values + (start >> 3) * bit_width, bit_width, work)
            matches &= (1 << min(8, value_count - start)) - 1
            while matches:
                index = start + count_trailing_zeros(matches)
                row = _find_value_row(bitmap, ranks, row_count, index, row) if bitmap_offset else index
                store8(marks + row, load8(marks + row) | 2)
                matches &= matches - 1


@kernel
def select_rows(
    encoded: bytes,
    first_block: int,
    last_block: int,
    source_mask: int,
    descending: bool,
    clauses: bytes,
    page_data: bytes,
    page_starts: NDArray[np.uint32],
    slots: NDArray[np.uint8],
) -> tuple[int, int]:
    """Leave the selected rows in the first slot. A negative block is no bound.

    Returns their number, and the size of the data of all rows.
    """
    group = get_address(encoded)
    directory = group + len(encoded) - DIRECTORY_SIZE
    rows = get_address(slots)
    marks, work = rows + SCRATCH_SLOT_SIZE, rows + 2 * SCRATCH_SLOT_SIZE
    row_count = load32(directory + layout.ROW_COUNT_FIELD)
    start = _count_rows_through(group, directory, first_block - 1, work) if first_block >= 0 else 0
    stop = _count_rows_through(group, directory, last_block, work) if last_block >= 0 else row_count

    fill_bytes(marks, 1, row_count)
    clause = get_address(clauses)
    clauses_stop = clause + len(clauses)
    pages, starts = get_address(page_data), get_address(page_starts)
    while clause < clauses_stop:
        for column in range(layout.COLUMN_COUNT):
            if load32(clause + _COLUMN_MASK) >> column & 1:
                _mark_rows(group, directory, column, clause, pages, starts, marks, work)
        for mark in range(marks, marks + row_count, 8):
            store64(mark, load64(mark) & load64(mark) >> 1 & _LOW_BITS)
        clause += _KEYS + 4 * load32(clause + _KEY_COUNT)

    masks = group + get_field(directory, layout.SOURCE_MASK, layout.DICTIONARY_OFFSET)
    mask_codes = group + get_field(directory, layout.SOURCE_MASK, layout.VALUES_OFFSET)
    bit_width = get_code_width(directory, layout.SOURCE_MASK)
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
    return count, load32(directory + layout.DATA_SIZE_FIELD)


def encode_clauses(clauses: Sequence[Clause]) -> tuple[bytes, list[int]]:
    """Return the clauses as `select_rows` takes them, and the dictionary pages that it needs for them."""
    parts: list[bytes | bytearray] = []
    page_numbers: set[int] = set()
    for clause in clauses:
        page_flags = bytearray(layout.PAGE_COUNT)
        if clause.column_mask != 1 << layout.TRANSACTION_HASH:
            for number in map(get_page_number, clause.keys.tolist()):
                page_flags[number] = 1
                page_numbers.add(number)
        parts += [struct.pack("<II", clause.column_mask, len(clause.keys)), page_flags, clause.keys.tobytes()]
    return b"".join(parts), list(page_numbers)
