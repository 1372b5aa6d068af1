"""Parquet's varints, bit packing and deltas.

All arguments named `output`, `source` or `values` are addresses; `values` holds int64s. Writers
return the address after their output and may overwrite the 8 bytes that follow it. Readers may read
8 bytes past their input.
"""

from chainfill.runtime.jit import subroutine
from chainfill.runtime.memory import (
    copy_bytes,
    fill_bytes,
    get_bit_length,
    load8,
    load64,
    shift_right,
    store8,
    store64,
)

DELTA_BLOCK_LENGTH = 128
MINIBLOCK_LENGTH = 32
MINIBLOCK_COUNT = DELTA_BLOCK_LENGTH // MINIBLOCK_LENGTH


@subroutine
def write_varint(output: int, value: int) -> int:
    while shift_right(value, 7):
        output = store8(output, value | 0x80)
        value = shift_right(value, 7)
    return store8(output, value)


@subroutine
def read_varint(source: int) -> tuple[int, int]:
    """Return the value and the address after it."""
    value = 0
    shift = 0
    while load8(source) & 0x80:
        value |= (load8(source) & 0x7F) << shift
        shift += 7
        source += 1
    return value | load8(source) << shift, source + 1


@subroutine
def write_signed_varint(output: int, value: int) -> int:
    return write_varint(output, value << 1 ^ value >> 63)


@subroutine
def read_signed_varint(source: int) -> tuple[int, int]:
    value, source = read_varint(source)
    return shift_right(value, 1) ^ -(value & 1), source


@subroutine
def pack_bits(output: int, values: int, count: int, bit_width: int) -> int:
    """`count` is a multiple of 8. `bit_width` is 64 or at most 56, so that one load reads a value."""
    if bit_width == 64:
        return copy_bytes(output, values, 8 * count)
    bits = 0
    bit_count = 0
    for index in range(count):
        bits |= load64(values + 8 * index) << bit_count
        bit_count += bit_width
        store64(output, bits)
        output += bit_count >> 3
        bits >>= bit_count & 56
        bit_count &= 7
    return output


@subroutine
def unpack_value(source: int, index: int, bit_width: int) -> int:
    """`bit_width` is below 57."""
    position = index * bit_width
    return load64(source + (position >> 3)) >> (position & 7) & (1 << bit_width) - 1


@subroutine
def write_deltas(output: int, values: int, count: int) -> int:
    """Write DELTA_BINARY_PACKED. This overwrites `values`, and up to 32 elements after them."""
    output = write_varint(output, DELTA_BLOCK_LENGTH)
    output = write_varint(store8(output, MINIBLOCK_COUNT), count)
    output = write_signed_varint(output, load64(values) if count else 0)
    for start in range(0, count - 1, DELTA_BLOCK_LENGTH):
        block = values + 8 * start
        length = min(DELTA_BLOCK_LENGTH, count - 1 - start)
        minimum = load64(block + 8) - load64(block)
        for index in range(length):
            delta = load64(block + 8 * index + 8) - load64(block + 8 * index)
            store64(block + 8 * index, delta)
            minimum = min(minimum, delta)
        for index in range(length, length + -length % MINIBLOCK_LENGTH):
            store64(block + 8 * index, minimum)
        bit_widths = write_signed_varint(output, minimum)
        output = fill_bytes(bit_widths, 0, MINIBLOCK_COUNT)
        for miniblock_index in range((length + MINIBLOCK_LENGTH - 1) // MINIBLOCK_LENGTH):
            miniblock = block + 8 * MINIBLOCK_LENGTH * miniblock_index
            union = 0
            for index in range(MINIBLOCK_LENGTH):
                value = load64(miniblock + 8 * index) - minimum
                store64(miniblock + 8 * index, value)
                union |= value
            bit_width = 64 if shift_right(union, 56) else get_bit_length(union)
            store8(bit_widths + miniblock_index, bit_width)
            output = pack_bits(output, miniblock, MINIBLOCK_LENGTH, bit_width)
    return output


@subroutine
def read_deltas(source: int, values: int, limit: int) -> tuple[int, int]:
    """Decode at least the first `limit` values of `write_deltas`, and at most 32 past the last one.

    Returns the number of encoded values and the address after them.
    """
    count, source = read_varint(source + 3)
    value, source = read_signed_varint(source)
    values = store64(values, value)
    index = 1
    while index < count:
        minimum, bit_widths = read_signed_varint(source)
        source = bit_widths + MINIBLOCK_COUNT
        for miniblock_index in range(MINIBLOCK_COUNT):
            bit_width = load8(bit_widths + miniblock_index)
            if index < min(limit, count):
                mask = (1 << bit_width) - 1 if bit_width < 64 else -1
                for offset in range(MINIBLOCK_LENGTH):
                    position = offset * bit_width
                    value += minimum + (load64(source + (position >> 3)) >> (position & 7) & mask)
                    values = store64(values, value)
            source += bit_width * (MINIBLOCK_LENGTH // 8)
            index += MINIBLOCK_LENGTH
    return count, source
