"""Packs 32-byte ABI words into a header byte and the bytes that are not padding.

    0nnnnttt   zeros, the byte t, then n bytes
    100nnnnn   zeros, then n + 1 bytes
    101nnnnn   0xFF bytes, then n + 1 bytes
    110nnnnn   n + 1 bytes, then zeros
    111nnnnn   n + 1 bytes that end the data and are less than a word
    11111111   a 3-byte reference to a word in the dictionary

`output`, `source` and `word` are addresses. Both directions copy 32 bytes whatever the size, which
avoids a mispredicted branch, so they read and overwrite up to 32 bytes past their input and output.
"""

from chainfill.runtime.jit import subroutine
from chainfill.runtime.memory import (
    WORD_SIZE,
    copy_bytes,
    count_trailing_zeros,
    fill_bytes,
    find_non_ff_bytes,
    find_nonzero_bytes,
    get_bit_length,
    load8,
    store8,
)

LEADING_ZEROS = 0x80
LEADING_FF = 0xA0
TRAILING_ZEROS = 0xC0
PARTIAL_WORD = 0xE0
REFERENCE = 0xFF
REFERENCE_SIZE = 3


@subroutine
def get_packed_size(header: int) -> int:
    if header < LEADING_ZEROS:
        return 1 + (header >> 3)
    return 1 + REFERENCE_SIZE if header == REFERENCE else 2 + (header & 31)


@subroutine
def pack_word(output: int, word: int) -> int:
    """Return the address after the packed word."""
    last_byte = 1 << WORD_SIZE - 1
    if load8(word) == 0:
        start = count_trailing_zeros(find_nonzero_bytes(word) | last_byte)
        first_byte = load8(word + start)
        is_small = (first_byte < 8) & (start >= 16)
        start += is_small
        size = WORD_SIZE - start
        header = size << 3 | first_byte * is_small if size < 16 else LEADING_ZEROS | size - 1
    elif load8(word) == 0xFF:
        start = count_trailing_zeros(find_non_ff_bytes(word) | last_byte)
        size = WORD_SIZE - start
        header = LEADING_FF | size - 1
    else:
        start, size = 0, get_bit_length(find_nonzero_bytes(word))
        header = TRAILING_ZEROS | size - 1
    copy_bytes(store8(output, header), word + start, WORD_SIZE)
    return output + 1 + size


@subroutine
def unpack_word(output: int, source: int) -> int:
    """Write 32 bytes, of which a partial word uses the first. Returns the address after the value."""
    header = load8(source)
    size = get_packed_size(header) - 1
    fill_bytes(output, 0xFF if header & 0xE0 == LEADING_FF else 0, WORD_SIZE)
    if header >= TRAILING_ZEROS:
        copy_bytes(output, source + 1, size)
        return output + (size if header >= PARTIAL_WORD else WORD_SIZE)
    if header < LEADING_ZEROS:
        store8(output + WORD_SIZE - 1 - size, header & 7)
    copy_bytes(output + WORD_SIZE - size, source + 1, WORD_SIZE)
    return output + WORD_SIZE
