"""Selects the rows of an encoded row group by source and clause, without decoding them."""

import struct
from collections.abc import Sequence

from chainfill.runtime.jit import subroutine
from chainfill.runtime.memory import (
    WORD_SIZE,
    count_trailing_zeros,
    fill_bytes,
    find_nonzero_bytes,
    load8,
    load32,
    load64,
    store8,
    store64,
)
from chainfill.storage.format import layout
from chainfill.storage.format.column_access import (
    get_bit,
    get_code_width,
    get_field,
    get_value_index,
    index_bitmap,
    locate_data,
)
from chainfill.storage.format.encodings import unpack_value
from chainfill.storage.format.index_keys import (
    ADDRESS_SIZE,
    Clause,
    contains_key,
    get_page_number,
    hash_value,
)
from chainfill.storage.format.layout import SCRATCH_SLOT_SIZE
from chainfill.storage.format.page_reader import read_word
from chainfill.storage.format.words import REFERENCE, REFERENCE_SIZE, get_packed_size

ALL_SOURCES = -1
_PLAIN_COLUMNS = 1 << layout.TRANSACTION_HASH | 1 << layout.PACKED_DATA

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
def _test_reference(clause: int, column: int, reference: int, pages: int, word: int) -> bool:
    read_word(word, reference, pages)
    return _has_key(clause, column, word)


@subroutine
def _search_codes(
    group: int, directory: int, column: int, clause: int, pages: int, row_bitmap: int, work: int
) -> None:
    """Mark each row whose value in the dictionary-encoded `column` has a key of the clause."""
    row_count = load32(directory + layout.ROW_COUNT_FIELD)
    references = group + get_field(directory, column, layout.DICTIONARY_OFFSET)
    length = get_field(directory, column, layout.DICTIONARY_LENGTH)
    word, flags, ranks = work, work + 2 * WORD_SIZE, work + SCRATCH_SLOT_SIZE
    fill_bytes(flags, 0, length)
    first_match = row_count
    for code in range(length):
        reference = references + REFERENCE_SIZE * code
        if _has_page(clause, reference) and _test_reference(clause, column, reference, pages, word):
            store8(flags + code, 1)
            first_match = min(first_match, code)
    if first_match == row_count:
        return
    codes, bit_width = (
        group + get_field(directory, column, layout.VALUES_OFFSET),
        get_code_width(directory, column),
    )
    bitmap_offset = get_field(directory, column, layout.BITMAP_OFFSET)
    bitmap, value_count, row = group + bitmap_offset, row_count, 0
    if bitmap_offset:
        index_bitmap(bitmap, row_count, ranks)
        value_count = get_value_index(bitmap, ranks, row_count - 1) + 1
    # Codes are numbered in the order of their first rows, so none occurs before its own index.
    for start in range(first_match & -8, value_count, 8):
        matches = _test_eight_codes(codes + (start >> 3) * bit_width, bit_width, flags)
        while matches:
            index = start + count_trailing_zeros(matches)
            if index < value_count:
                row = _find_value_row(bitmap, ranks, row_count, index, row) if bitmap_offset else index
                store8(row_bitmap + row, 1)
            matches &= matches - 1


@subroutine
def _test_data(source: int, stop: int, clause: int, pages: int, word: int) -> bool:
    while source < stop:
        may_match = load8(source) == REFERENCE and _has_page(clause, source + 1)
        if may_match and _test_reference(clause, layout.PACKED_DATA, source + 1, pages, word):
            return True
        source += get_packed_size(load8(source))
    return False


@subroutine
def _test_rows(
    group: int,
    directory: int,
    column: int,
    clause: int,
    pages: int,
    rows: int,
    count: int,
    row_bitmap: int,
    work: int,
) -> None:
    """Mark those of the listed rows whose value in `column` has a key of the clause."""
    row_count = load32(directory + layout.ROW_COUNT_FIELD)
    bitmap_offset = get_field(directory, column, layout.BITMAP_OFFSET)
    values, bit_width = (
        group + get_field(directory, column, layout.VALUES_OFFSET),
        get_code_width(directory, column),
    )
    references = group + get_field(directory, column, layout.DICTIONARY_OFFSET)
    word, work = work, work + 2 * WORD_SIZE
    if column == layout.PACKED_DATA:
        locate_data(group, directory, row_count, work)
    elif bitmap_offset:
        index_bitmap(group + bitmap_offset, row_count, work)
    for position in range(count):
        row = load64(rows + 8 * position)
        index = get_value_index(group + bitmap_offset, work, row) if bitmap_offset else row
        if column == layout.PACKED_DATA:
            is_match = _test_data(load64(work + 8 * row), load64(work + 8 * row + 8), clause, pages, word)
        elif column == layout.TRANSACTION_HASH:
            is_match = _has_key(clause, column, values + WORD_SIZE * index)
        elif bitmap_offset and not get_bit(group + bitmap_offset, row):
            is_match = False
        else:
            reference = references + REFERENCE_SIZE * unpack_value(values, index, bit_width)
            is_match = _has_page(clause, reference) and _test_reference(
                clause, column, reference, pages, word
            )
        if is_match:
            store8(row_bitmap + row, 1)


@subroutine
def _list_marked_rows(row_bitmap: int, row_count: int, rows: int) -> int:
    count = 0
    for first_row in range(0, row_count, WORD_SIZE):
        bits = find_nonzero_bytes(row_bitmap + first_row)
        while bits:
            store64(rows + 8 * count, first_row + count_trailing_zeros(bits))
            count += 1
            bits &= bits - 1
    return count


@subroutine
def select_sources(group: int, directory: int, source_mask: int, rows: int, count: int) -> int:
    masks = group + get_field(directory, layout.SOURCE_MASK, layout.DICTIONARY_OFFSET)
    codes = group + get_field(directory, layout.SOURCE_MASK, layout.VALUES_OFFSET)
    bit_width = get_code_width(directory, layout.SOURCE_MASK)
    selected_count = 0
    for position in range(count):
        row = load64(rows + 8 * position)
        store64(rows + 8 * selected_count, row)
        selected_count += load64(masks + 8 * unpack_value(codes, row, bit_width)) & source_mask != 0
    return selected_count


@subroutine
def select_rows(
    group: int,
    directory: int,
    clause: int,
    clauses_stop: int,
    source_mask: int,
    pages: int,
    rows: int,
    work: int,
) -> int:
    """List the selected rows at `rows` in ascending order, and return their number."""
    count = row_count = load32(directory + layout.ROW_COUNT_FIELD)
    row_bitmap, work = work, work + SCRATCH_SLOT_SIZE
    # The first clause tests each distinct value once. It usually leaves few rows for the others to test.
    is_search = clause < clauses_stop and load32(clause + _COLUMN_MASK) & _PLAIN_COLUMNS == 0
    for row in range(0 if is_search else row_count):
        store64(rows + 8 * row, row)
    while clause < clauses_stop and count:
        fill_bytes(row_bitmap, 0, row_count + WORD_SIZE)
        for column in range(layout.COLUMN_COUNT):
            if not load32(clause + _COLUMN_MASK) >> column & 1:
                continue
            if count == row_count and not _PLAIN_COLUMNS >> column & 1:
                _search_codes(group, directory, column, clause, pages, row_bitmap, work)
            else:
                _test_rows(group, directory, column, clause, pages, rows, count, row_bitmap, work)
        count = _list_marked_rows(row_bitmap, row_count, rows)
        clause += _KEYS + 4 * load32(clause + _KEY_COUNT)
    return count if source_mask == ALL_SOURCES else select_sources(group, directory, source_mask, rows, count)


def encode_clauses(clauses: Sequence[Clause]) -> bytes:
    """Return the clauses as `select_rows` takes them."""
    parts: list[bytes | bytearray] = []
    # A test of the data walks every word of a row, so it gets only the rows that the other clauses leave.
    for clause in sorted(clauses, key=lambda clause: clause.column_mask >> layout.PACKED_DATA):
        page_flags = bytearray(layout.PAGE_COUNT)
        for number in map(get_page_number, clause.keys.tolist()):
            page_flags[number] = 1
        parts += [struct.pack("<II", clause.column_mask, len(clause.keys)), page_flags, clause.keys.tobytes()]
    return b"".join(parts)
