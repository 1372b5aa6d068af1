"""Compiled writers of hex, decimal and JSON text.

Each writes at the address `output` and returns the address after its text. It may overwrite up to
`OUTPUT_SLACK` bytes beyond that.
"""

import numpy as np

from chainfill.model.abi import program as layout
from chainfill.model.abi.decoder import Integers, measure_character
from chainfill.model.abi.types import WORD_SIZE
from chainfill.runtime.jit import inline_subroutine, subroutine
from chainfill.runtime.memory import (
    Address,
    copy_bytes,
    count_trailing_zeros,
    encode_16_bytes,
    load8,
    load64,
    load_big_endian,
    store8,
    store64,
)

OUTPUT_SLACK = 192
MAX_WORD_TEXT_SIZE = 88
"""A quoted fixed256x80, and a comma."""

_QUOTE, _COMMA, _BACKSLASH, _MINUS, _POINT = b'",\\-.'
_OPEN_BRACE, _CLOSE_BRACE, _OPEN_BRACKET, _CLOSE_BRACKET = b"{}[]"
_HEX_PREFIX, _TRUE, _FALSE, _ESCAPE, _REPLACEMENT, _ZEROS = (
    int.from_bytes(text, "little") for text in (b"0x", b"true", b"false", b"\\u", "\ufffd".encode(), b"0" * 8)
)
_DIGIT_GROUP = 10**8
_SCRATCH_SIZE = 128
"""Digits are produced last first, so they are written backwards from here and then moved."""


@inline_subroutine
def _write_byte(output: Address, value: int) -> Address:
    store8(output, value)
    return output + 1


@inline_subroutine
def write_text(output: Address, text: Address, size: int) -> Address:
    """`text` must be readable `TEXT_PADDING` bytes beyond `size`."""
    copy_bytes(output, text, 32)
    for offset in range(32, size, 32):
        copy_bytes(output + offset, text + offset, 32)
    return output + size


@inline_subroutine
def _write_hex_byte(output: Address, value: int) -> Address:
    for nibble in (value >> 4, value & 15):
        output = _write_byte(output, nibble + (87 if nibble > 9 else 48))
    return output


@subroutine
def write_hex(output: Address, source: Address, size: int) -> Address:
    store64(output, _HEX_PREFIX)
    output += 2
    if size < 16:
        for offset in range(size):
            output = _write_hex_byte(output, load8(source + offset))
        return output
    for offset in range(0, size - 16, 16):
        encode_16_bytes(output + 2 * offset, source + offset)
    encode_16_bytes(output + 2 * size - 32, source + size - 16)
    return output + 2 * size


@inline_subroutine
def _split_digits(value: int) -> int:
    """Return the 8 decimal digits of `value`, one per byte. Each product divides all lanes at once."""
    high = value * 109951163 >> 40
    lanes = high | (value - high * 10000) << 32
    high = lanes * 10486 >> 20 & 0x0000007F0000007F
    lanes = high | (lanes - high * 100) << 16
    high = lanes * 103 >> 10 & 0x000F000F000F000F
    return high | (lanes - high * 10) << 8


@inline_subroutine
def _divide_unsigned(value: int) -> tuple[int, int]:
    quotient = int(np.int64(np.uint64(value) // np.uint64(_DIGIT_GROUP)))
    return quotient, value - quotient * _DIGIT_GROUP


@inline_subroutine
def _divide_limb(remainder: int, limb: int) -> tuple[int, int]:
    """Divide `remainder * 2**64 + limb` by 10**8."""
    high, remainder = _divide_unsigned(remainder << 32 | limb >> 32 & 0xFFFFFFFF)
    low, remainder = _divide_unsigned(remainder << 32 | limb & 0xFFFFFFFF)
    return high << 32 | low, remainder


@subroutine
def write_integer(output: Address, value: int) -> Address:
    """Write `value`, read as unsigned."""
    high, low = _divide_unsigned(value)
    top, middle = _divide_unsigned(high)
    digits = _split_digits(top if top else middle if middle else low)
    zero_count = count_trailing_zeros(digits | 1 << 56) >> 3
    store64(output, (digits + _ZEROS) >> 8 * zero_count)
    output += 8 - zero_count
    if top:
        store64(output, _split_digits(middle) + _ZEROS)
        output += 8
    if high:
        store64(output, _split_digits(low) + _ZEROS)
        output += 8
    return output


@inline_subroutine
def read_magnitude(word: Address, signed: bool) -> tuple[int, int, int, int, int]:
    """Return the sign, 0 or -1, and the unsigned limbs of the absolute value, most significant first."""
    first, second = load_big_endian(word), load_big_endian(word + 8)
    third, fourth = load_big_endian(word + 16), load_big_endian(word + 24)
    sign = first >> 63 if signed else 0
    first = (first ^ sign) - sign * (second | third | fourth == 0)
    second = (second ^ sign) - sign * (third | fourth == 0)
    third = (third ^ sign) - sign * (fourth == 0)
    return sign, first, second, third, (fourth ^ sign) - sign


@subroutine
def _write_number(output: Address, word: Address, signed: bool) -> Address:
    sign, first, second, third, fourth = read_magnitude(word, signed)
    store8(output, _MINUS)
    output -= sign
    stop = output + _SCRATCH_SIZE
    start = stop
    while first | second | third:
        remainder = 0
        if first | second:
            first, remainder = _divide_unsigned(first)
            second, remainder = _divide_limb(remainder, second)
        third, remainder = _divide_limb(remainder, third)
        fourth, remainder = _divide_limb(remainder, fourth)
        start -= 8
        store64(start, _split_digits(remainder) + _ZEROS)
    output = write_integer(output, fourth)
    while start < stop:
        store64(output, load64(start))
        output, start = output + 8, start + 8
    return output


@subroutine
def _insert_point(start: Address, stop: Address, decimals: int) -> Address:
    """Divide the integer whose text is at `start` by `10**decimals`."""
    start += load8(start) == _MINUS
    size = max(stop - start, decimals + 1)
    for index in range(1, size + 1):
        digit = load8(stop - index) if index <= stop - start else _ZEROS & 0xFF
        store8(start + size - index + (index <= decimals), digit)
    store8(start + size - decimals, _POINT)
    return start + size + 1


@subroutine
def _write_string(output: Address, start: Address, stop: Address, escaped: bool) -> Address:
    """Write valid UTF-8, with JSON escapes if `escaped`. It takes at most 6 bytes per input byte."""
    while start < stop:
        size = measure_character(start, stop)
        if size < 0:
            store64(output, _REPLACEMENT)
            output, start = output + 3, start - size
            continue
        encoded = load8(start)
        code = encoded if size == 1 else encoded & 0xFF >> size + 1
        for offset in range(1, size):
            encoded |= load8(start + offset) << 8 * offset
            code = code << 6 | load8(start + offset) & 0x3F
        start += size
        # Python's splitlines() also ends a line at U+0085, U+2028 and U+2029, which would break NDJSON.
        if escaped and (code < 0x20 or code == 0x85 or 0x2028 <= code <= 0x2029):
            store64(output, _ESCAPE)
            output = _write_hex_byte(_write_hex_byte(output + 2, code >> 8), code & 0xFF)
        else:
            if escaped and code in (_QUOTE, _BACKSLASH):
                output = _write_byte(output, _BACKSLASH)
            store64(output, encoded)
            output += size
    return output


@inline_subroutine
def write_value(
    output: Address, steps: Integers, step: int, word: Address, data: Address, escaped: bool
) -> Address:
    """Write the text of a number, address, bytes or string token, without quotes."""
    kind = steps[step, layout.KIND]
    if kind <= layout.SIGNED:
        stop = _write_number(output, word, kind == layout.SIGNED)
        decimals = steps[step, layout.DECIMALS]
        return _insert_point(output, stop, decimals) if decimals else stop
    if kind == layout.HEX:
        return write_hex(output, word + steps[step, layout.VALUE_START], steps[step, layout.VALUE_SIZE])
    start, size = data + load64(word), load64(word + 8)
    if kind == layout.BYTES:
        return write_hex(output, start, size)
    return _write_string(output, start, start + size, escaped)


@inline_subroutine
def measure_value(steps: Integers, step: int, word: Address) -> int:
    """Return an upper bound on the JSON text of a token, with its key and comma."""
    size: int = MAX_WORD_TEXT_SIZE + steps[step, layout.KEY_SIZE]
    if layout.BYTES <= steps[step, layout.KIND] <= layout.STRING:
        size += 6 * load64(word + 8)
    return size


@inline_subroutine
def write_arguments(
    output: Address,
    steps: Integers,
    keys: Address,
    token_steps: Integers,
    words: Address,
    first_token: int,
    stop_token: int,
    data: Address,
) -> Address:
    """Write the tokens of one log as a JSON object."""
    for token in range(first_token, stop_token):
        step, word = token_steps[token], words + token * WORD_SIZE
        kind = steps[step, layout.KIND]
        output = write_text(output, keys + steps[step, layout.KEY_START], steps[step, layout.KEY_SIZE])
        if kind >= layout.TUPLE_END:
            output -= load8(output - 1) == _COMMA
            output = _write_byte(output, _CLOSE_BRACE if kind == layout.TUPLE_END else _CLOSE_BRACKET)
        elif kind >= layout.TUPLE:
            output = _write_byte(output, _OPEN_BRACE if kind == layout.TUPLE else _OPEN_BRACKET)
            continue
        elif kind == layout.BOOLEAN:
            value = load8(word + WORD_SIZE - 1)
            store64(output, _TRUE if value else _FALSE)
            output += 5 - value
        else:
            output = write_value(_write_byte(output, _QUOTE), steps, step, word, data, True)
            output = _write_byte(output, _QUOTE)
        output = _write_byte(output, _COMMA)
    return output - (first_token < stop_token)
