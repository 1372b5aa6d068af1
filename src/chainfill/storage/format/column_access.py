"""Subroutines that locate values in an encoded row group. `group` and `directory` are addresses."""

from chainfill.runtime.jit import subroutine
from chainfill.runtime.memory import count_set_bits, get_bit_length, load8, load32, load64, store64
from chainfill.storage.format import layout
from chainfill.storage.format.encodings import read_deltas
from chainfill.storage.format.layout import DIRECTORY_ENTRY_SIZE


@subroutine
def get_field(directory: int, column: int, field: int) -> int:
    return load32(directory + DIRECTORY_ENTRY_SIZE * column + field)


@subroutine
def get_bit(bitmap: int, row: int) -> int:
    return load8(bitmap + (row >> 3)) >> (row & 7) & 1


@subroutine
def get_code_width(directory: int, column: int) -> int:
    return get_bit_length(max(get_field(directory, column, layout.DICTIONARY_LENGTH) - 1, 1))


@subroutine
def index_bitmap(bitmap: int, row_count: int, ranks: int) -> None:
    """Store the number of set bits before each 64-bit word."""
    rank = 0
    for index in range(row_count + 63 >> 6):
        store64(ranks + 8 * index, rank)
        rank += count_set_bits(load64(bitmap + 8 * index))


@subroutine
def get_value_index(bitmap: int, ranks: int, row: int) -> int:
    """Return the index of the last value at or before `row` in an optional column."""
    offset = 8 * (row >> 6)
    return load64(ranks + offset) + count_set_bits(load64(bitmap + offset) << 63 - (row & 63)) - 1


@subroutine
def locate_data(group: int, directory: int, row_count: int, bounds: int) -> None:
    """Store the addresses at which the packed data of the first `row_count` rows start and end."""
    source = group + get_field(directory, layout.PACKED_DATA, layout.VALUES_OFFSET)
    _, value = read_deltas(source, bounds + 8, row_count)
    store64(bounds, value)
    for row in range(1, row_count + 1):
        value += load64(bounds + 8 * row)
        store64(bounds + 8 * row, value)
