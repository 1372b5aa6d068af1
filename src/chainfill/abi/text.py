"""Compiled writers of hex, decimal and JSON text.

Each takes `output` and a position, and returns the next position. It may overwrite up to
`OUTPUT_SLACK` bytes beyond that.
"""

import numpy as np

from chainfill.abi import program as layout
from chainfill.abi.decoder import Bytes, Integers, measure_character
from chainfill.abi.memory import load_int64, store_int64, swap_bytes
from chainfill.abi.types import WORD_SIZE
from chainfill.logs.intrinsics import inline_subroutine, subroutine

OUTPUT_SLACK = 128
MAX_WORD_TEXT_SIZE = 88
"""A quoted ufixed256x80, and a comma."""

QUOTE, COMMA, BACKSLASH, MINUS, POINT, ZERO = b'",\\-.0'
_OPEN_BRACE, _CLOSE_BRACE, _OPEN_BRACKET, _CLOSE_BRACKET = b"{}[]"
_HEX_PREFIX, _TRUE, _FALSE, _ESCAPE, _REPLACEMENT, _ZEROS = (
    int.from_bytes(text, "little") for text in (b"0x", b"true", b"false", b"\\u", "\ufffd".encode(), b"0" * 8)
)
_DIGIT_GROUP = 10**8
_SCRATCH_SIZE = 96
"""Digits are produced last first, so they are written backwards from here and then moved."""


@inline_subroutine
def write_byte(output: Bytes, position: int, value: int) -> int:
    store_int64(output, position, value)
    return position + 1


@subroutine
def write_text(output: Bytes, position: int, text: Bytes, start: int, stop: int) -> int:
    """Copy `text[start:stop]`. `text` must be readable 7 bytes beyond `stop`."""
    for offset in range(0, stop - start, 8):
        store_int64(output, position + offset, load_int64(text, start + offset))
    return position + stop - start


@inline_subroutine
def _format_hex(quartet: int) -> int:
    """Return the 8 hex digits of the 4 low bytes of `quartet`, all in memory order."""
    spread = quartet & 0xFFFFFFFF
    spread = (spread | spread << 16) & 0x0000FFFF0000FFFF
    spread = (spread | spread << 8) & 0x00FF00FF00FF00FF
    nibbles = (spread >> 4 | spread << 8) & 0x0F0F0F0F0F0F0F0F
    letters = (nibbles + 0x0606060606060606) >> 4 & 0x0101010101010101
    return nibbles + _ZEROS + letters * 39


@subroutine
def write_hex(output: Bytes, position: int, source: Bytes, start: int, stop: int) -> int:
    store_int64(output, position, _HEX_PREFIX)
    position += 2
    whole_size = (stop - start) & ~7
    for offset in range(0, whole_size, 8):
        octet = load_int64(source, start + offset)
        store_int64(output, position + 2 * offset, _format_hex(octet))
        store_int64(output, position + 2 * offset + 8, _format_hex(octet >> 32))
    for offset in range(whole_size, stop - start):
        store_int64(output, position + 2 * offset, _format_hex(int(source[start + offset])))
    return position + 2 * (stop - start)


@inline_subroutine
def _format_digits(value: int) -> int:
    """Return the 8 decimal digits of `value` in memory order. Each product divides all lanes at once."""
    high = value * 109951163 >> 40
    lanes = high | (value - high * 10000) << 32
    high = lanes * 10486 >> 20 & 0x0000007F0000007F
    lanes = high | (lanes - high * 100) << 16
    high = lanes * 103 >> 10 & 0x000F000F000F000F
    return (high | (lanes - high * 10) << 8) + _ZEROS


@inline_subroutine
def _divide_limb(remainder: int, limb: int) -> tuple[int, int]:
    """Divide `remainder * 2**64 + limb` by 10**8, where `limb` is read as unsigned."""
    if remainder == 0 and limb == 0:
        return 0, 0
    dividend = remainder << 32 | limb >> 32 & 0xFFFFFFFF
    high = int(np.int64(np.uint64(dividend) // np.uint64(_DIGIT_GROUP)))
    dividend = (dividend - high * _DIGIT_GROUP) << 32 | limb & 0xFFFFFFFF
    low = int(np.int64(np.uint64(dividend) // np.uint64(_DIGIT_GROUP)))
    return high << 32 | low, dividend - low * _DIGIT_GROUP


@subroutine
def _write_magnitude(output: Bytes, position: int, limbs: tuple[int, int, int, int], decimals: int) -> int:
    """Write an unsigned 256-bit integer, most significant limb first, divided by `10**decimals`."""
    first, second, third, fourth = limbs
    stop = position + _SCRATCH_SIZE
    start = stop
    while first | second | third | fourth or stop - start <= decimals:
        first, remainder = _divide_limb(0, first)
        second, remainder = _divide_limb(remainder, second)
        third, remainder = _divide_limb(remainder, third)
        fourth, remainder = _divide_limb(remainder, fourth)
        start -= 8
        store_int64(output, start, _format_digits(remainder))
    while output[start] == ZERO and stop - start > decimals + 1:
        start += 1
    position = write_text(output, position, output, start, stop - decimals)
    if decimals:
        output[position] = POINT
        position = write_text(output, position + 1, output, stop - decimals, stop)
    return position


@inline_subroutine
def write_integer(output: Bytes, position: int, value: int) -> int:
    """Write a non-negative `value`."""
    return _write_magnitude(output, position, (0, 0, 0, value), 0)


@inline_subroutine
def _write_number(output: Bytes, position: int, words: Bytes, word: int, signed: bool, decimals: int) -> int:
    first = swap_bytes(load_int64(words, word))
    second = swap_bytes(load_int64(words, word + 8))
    third = swap_bytes(load_int64(words, word + 16))
    fourth = swap_bytes(load_int64(words, word + 24))
    if signed and first < 0:
        position = write_byte(output, position, MINUS)
        first = ~first + (second | third | fourth == 0)
        second = ~second + (third | fourth == 0)
        third = ~third + (fourth == 0)
        fourth = -fourth
    return _write_magnitude(output, position, (first, second, third, fourth), decimals)


@subroutine
def _write_string(output: Bytes, position: int, data: Bytes, start: int, stop: int, escaped: bool) -> int:
    """Write valid UTF-8, with JSON escapes if `escaped`. It takes at most 6 bytes per input byte."""
    while start < stop:
        size = measure_character(data, start, stop)
        if size < 0:
            store_int64(output, position, _REPLACEMENT)
            position, start = position + 3, start - size
            continue
        encoded = 0
        for offset in range(size):
            encoded |= int(data[start + offset]) << 8 * offset
        start += size
        # Python's splitlines() also ends a line at U+0085, U+2028 and U+2029, which would break NDJSON.
        code = encoded
        if size > 1:
            code = 0x85 if encoded == 0x85C2 else 0x2028 + (encoded >> 16 & 1)
        is_line_break = encoded == 0x85C2 or encoded | 0x010000 == 0xA980E2
        if escaped and (encoded < 0x20 or is_line_break):
            store_int64(output, position, _ESCAPE | _format_hex(code >> 8 | (code & 0xFF) << 8) << 16)
            position += 6
        else:
            if escaped and (encoded == QUOTE or encoded == BACKSLASH):  # noqa: SIM109
                position = write_byte(output, position, BACKSLASH)
            store_int64(output, position, encoded)
            position += size
    return position


@subroutine
def write_value(
    output: Bytes,
    position: int,
    steps: Integers,
    step: int,
    words: Bytes,
    word: int,
    data: Bytes,
    escaped: bool,
) -> int:
    """Write the text of a number, address, bytes or string token, without quotes."""
    kind = steps[step, layout.KIND]
    if kind <= layout.SIGNED:
        return _write_number(
            output, position, words, word, kind == layout.SIGNED, steps[step, layout.DECIMALS]
        )
    if kind == layout.HEX:
        start, stop = steps[step, layout.VALUE_START], steps[step, layout.VALUE_STOP]
        return write_hex(output, position, words, word + start, word + stop)
    start = load_int64(words, word)
    stop = start + load_int64(words, word + 8)
    if kind == layout.BYTES:
        return write_hex(output, position, data, start, stop)
    return _write_string(output, position, data, start, stop, escaped)


@inline_subroutine
def measure_value(steps: Integers, step: int, words: Bytes, word: int) -> int:
    """Return an upper bound on the JSON text of a token, with its key and comma."""
    size: int = MAX_WORD_TEXT_SIZE + steps[step, layout.KEY_STOP] - steps[step, layout.KEY_START]
    if layout.BYTES <= steps[step, layout.KIND] <= layout.STRING:
        size += 6 * load_int64(words, word + 8)
    return size


@subroutine
def write_arguments(
    output: Bytes,
    position: int,
    steps: Integers,
    text: Bytes,
    token_steps: Integers,
    words: Bytes,
    first_token: int,
    stop_token: int,
    data: Bytes,
) -> int:
    """Write the tokens of one log as a JSON object."""
    for token in range(first_token, stop_token):
        step = token_steps[token]
        kind = steps[step, layout.KIND]
        position = write_text(
            output, position, text, steps[step, layout.KEY_START], steps[step, layout.KEY_STOP]
        )
        if kind >= layout.TUPLE_END:
            position -= output[position - 1] == COMMA
            position = write_byte(
                output, position, _CLOSE_BRACE if kind == layout.TUPLE_END else _CLOSE_BRACKET
            )
        elif kind >= layout.TUPLE:
            position = write_byte(output, position, _OPEN_BRACE if kind == layout.TUPLE else _OPEN_BRACKET)
            continue
        elif kind == layout.BOOLEAN:
            is_true = words[token * WORD_SIZE + WORD_SIZE - 1] != 0
            store_int64(output, position, _TRUE if is_true else _FALSE)
            position += 5 - is_true
        else:
            position = write_byte(output, position, QUOTE)
            position = write_value(output, position, steps, step, words, token * WORD_SIZE, data, True)
            position = write_byte(output, position, QUOTE)
        position = write_byte(output, position, COMMA)
    return position - (first_token < stop_token)
