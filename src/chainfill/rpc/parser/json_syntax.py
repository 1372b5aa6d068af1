"""JSON syntax for the log parser.

Each function takes the position of a token in `text` and returns the position after it. A failure is a
negative position that encodes its reason and byte offset. Loads at a negative position give 0, which is
no valid token, so a failure passes unchanged through every later call and ends every loop.
"""

import numpy as np
from numpy.typing import NDArray

from chainfill.rpc.parser.vectors import (
    VECTOR_SIZE,
    Span,
    count_plain_bytes,
    decode_20_bytes,
    decode_32_bytes,
    decode_hex_number,
    load_byte,
    load_word,
    store_byte,
)
from chainfill.runtime.jit import inline_subroutine, prevent_inlining, subroutine

MAX_DEPTH = 64
"""The most arrays and objects that may enclose a value: one bit each in an int64."""

# Reasons for a failure.
INVALID_SYNTAX, TOO_DEEP, INVALID_VALUE, REPEATED_KEY, TOO_MANY_REPLIES = range(5)
REASON_SHIFT = 40
_FAILURE_BIT = -1 << 63

QUOTE, BACKSLASH, COMMA, COLON, SPACE = b'"\\,: '
OPEN_ARRAY, CLOSE_ARRAY, OPEN_OBJECT, CLOSE_OBJECT = b"[]{}"
_ZERO, _NINE, _MINUS, _PLUS, _POINT, _LETTER_E, _LETTER_U, _LETTER_X = b"09-+.eux"
_LOWER_CASE_BIT = 0x20
_WHITESPACE_BITS = sum(1 << character for character in b" \t\r\n")
_HEX_PREFIX = int.from_bytes(b'"0x', "little")
_MAX_INT64 = 2**63 - 1

NULL, TRUE, FALSE = (int.from_bytes(literal, "little") for literal in (b"null", b"true", b"false"))

_END_OF_STRING = 128
_OTHER_CHARACTER = 129
"""Any character outside ASCII."""

_ESCAPES = np.zeros(256, np.int8)
_ESCAPES[list(b'"\\/bfnrt')] = list(b'"\\/\b\f\n\r\t')
_HEX_DIGITS = np.full(256, -1, np.int8)
_HEX_DIGITS[list(b"0123456789abcdefABCDEF")] = [*range(16), *range(10, 16)]

KEY_NAMES = (
    "address",
    "topics",
    "data",
    "blockHash",
    "transactionHash",
    "blockNumber",
    "blockTimestamp",
    "transactionIndex",
    "logIndex",
    "removed",
    "logs",
    "result",
    "type",
    "status",
    "cumulativeGasUsed",
    "depositNonce",
    "depositReceiptVersion",
    "baseFee",
    "root",
    "logsBloom",
)
(
    ADDRESS,
    TOPICS,
    DATA,
    BLOCK_HASH,
    TRANSACTION_HASH,
    BLOCK_NUMBER,
    BLOCK_TIMESTAMP,
    TRANSACTION_INDEX,
    LOG_INDEX,
    REMOVED,
    LOGS,
    RESULT,
    TYPE,
    STATUS,
    CUMULATIVE_GAS_USED,
    DEPOSIT_NONCE,
    DEPOSIT_RECEIPT_VERSION,
    BASE_FEE,
    ROOT,
    LOGS_BLOOM,
) = (1 << index for index in range(len(KEY_NAMES)))
UNKNOWN_KEY = 0
END_OF_OBJECT = -1


def _build_key_table() -> NDArray[np.int32]:
    """Map a character's index and value to the bits of the keys that have that character there."""
    table = np.zeros((max(map(len, KEY_NAMES)) + 1, _OTHER_CHARACTER + 1), np.int32)
    for key_index, name in enumerate(KEY_NAMES):
        for index, character in enumerate([*name.encode(), _END_OF_STRING]):
            table[index, character] |= 1 << key_index
    return table


_KEY_TABLE = _build_key_table()


@inline_subroutine
def encode_failure(position: int, reason: int) -> int:
    """Return the failure for `reason`, unless `position` is a failure already."""
    return position if position < 0 else _FAILURE_BIT | reason << REASON_SHIFT | position


@inline_subroutine
def skip_whitespace(text: Span, position: int) -> int:
    while load_byte(text, position) <= SPACE and _WHITESPACE_BITS >> load_byte(text, position) & 1:
        position += 1
    return position


@inline_subroutine
def skip_byte(text: Span, position: int, expected: int) -> int:
    return position + 1 if load_byte(text, position) == expected else encode_failure(position, INVALID_SYNTAX)


@subroutine
def skip_literal(text: Span, position: int, literal: int) -> int:
    prevent_inlining()
    while literal:
        position = skip_byte(text, position, literal & 0xFF)
        literal >>= 8
    return position


@inline_subroutine
def is_literal(text: Span, position: int, literal: int) -> bool:
    """Test the first byte only, which no other value shares."""
    return load_byte(text, position) == literal & 0xFF


@inline_subroutine
def find_element(text: Span, position: int, is_first: bool) -> tuple[int, bool]:
    """From after `[` or an element, return (start of the next one, True) or (end of the array, False)."""
    position = skip_whitespace(text, position)
    if load_byte(text, position) == CLOSE_ARRAY:
        return position + 1, False
    if not is_first:
        position = skip_whitespace(text, skip_byte(text, position, COMMA))
    return position, position >= 0


@subroutine
def _read_character(text: Span, position: int) -> tuple[int, int]:
    """Read one possibly escaped character inside a string. A failure reads as the string's end."""
    prevent_inlining()
    character = load_byte(text, position)
    if character < SPACE:
        return encode_failure(position, INVALID_SYNTAX), _END_OF_STRING
    if character == QUOTE:
        return position + 1, _END_OF_STRING
    if character == BACKSLASH:
        position += 1
        character = _ESCAPES[load_byte(text, position)]
        if load_byte(text, position) == _LETTER_U:
            end = position + 4
            while position < end:
                position += 1
                digit = _HEX_DIGITS[load_byte(text, position)]
                if digit < 0:
                    return encode_failure(position, INVALID_SYNTAX), _END_OF_STRING
                character = character << 4 | digit
        elif not character:
            return encode_failure(position, INVALID_SYNTAX), _END_OF_STRING
    return position + 1, character if character < _END_OF_STRING else _OTHER_CHARACTER


@subroutine
def _skip_string_end(text: Span, position: int) -> int:
    prevent_inlining()
    character = 0
    while character != _END_OF_STRING:
        position, character = _read_character(text, position + count_plain_bytes(text, position))
    return position


@subroutine
def find_member(text: Span, position: int, is_first: bool) -> tuple[int, int]:
    """From after `{` or a value, return (start of the next value, its key) or (end, END_OF_OBJECT)."""
    prevent_inlining()
    position = skip_whitespace(text, position)
    if load_byte(text, position) == CLOSE_OBJECT:
        return position + 1, END_OF_OBJECT
    if not is_first:
        position = skip_whitespace(text, skip_byte(text, position, COMMA))
    position = skip_byte(text, position, QUOTE)
    key, index, character = -1, 0, 0
    while key and character != _END_OF_STRING:
        position, character = _read_character(text, position)
        key &= _KEY_TABLE[index, character]
        index += 1
    if character != _END_OF_STRING:
        position = _skip_string_end(text, position)
    position = skip_whitespace(text, skip_byte(text, skip_whitespace(text, position), COLON))
    return position, key if position >= 0 else END_OF_OBJECT


@subroutine
def _skip_digits(text: Span, position: int) -> int:
    prevent_inlining()
    start = position
    while _ZERO <= load_byte(text, position) <= _NINE:
        position += 1
    return position if position > start else encode_failure(position, INVALID_SYNTAX)


@subroutine
def _skip_number(text: Span, position: int) -> int:
    prevent_inlining()
    position += load_byte(text, position) == _MINUS
    position = position + 1 if load_byte(text, position) == _ZERO else _skip_digits(text, position)
    if load_byte(text, position) == _POINT:
        position = _skip_digits(text, position + 1)
    if load_byte(text, position) | _LOWER_CASE_BIT == _LETTER_E:
        sign = load_byte(text, position + 1)
        position = _skip_digits(text, position + 1 + ((sign == _PLUS) | (sign == _MINUS)))
    return position


@subroutine
def skip_value(text: Span, position: int, outer_depth: int) -> int:
    """Validate any value inside `outer_depth` arrays and objects. Strings are not checked for UTF-8."""
    prevent_inlining()
    depth = 0
    is_object_bits = 0  # A stack: the lowest bit is for the innermost open container.
    while position >= 0:
        first_byte = load_byte(text, position)
        is_first = (first_byte == OPEN_ARRAY) | (first_byte == OPEN_OBJECT)
        if is_first:
            if outer_depth + depth >= MAX_DEPTH:
                return encode_failure(position, TOO_DEEP)
            depth += 1
            is_object_bits = is_object_bits << 1 | (first_byte == OPEN_OBJECT)
            position += 1
        elif first_byte == QUOTE:
            position = _skip_string_end(text, position + 1)
        elif first_byte == NULL & 0xFF:
            position = skip_literal(text, position, NULL)
        elif first_byte == TRUE & 0xFF:
            position = skip_literal(text, position, TRUE)
        elif first_byte == FALSE & 0xFF:
            position = skip_literal(text, position, FALSE)
        else:
            position = _skip_number(text, position)

        while depth:
            if is_object_bits & 1:
                position, key = find_member(text, position, is_first)
                has_value = key != END_OF_OBJECT
            else:
                position, has_value = find_element(text, position, is_first)
            if has_value:
                break
            depth -= 1
            is_object_bits >>= 1
            is_first = False
        if not depth:
            break
    return position


@inline_subroutine
def skip_string_or_value(text: Span, position: int, outer_depth: int) -> int:
    """`skip_value`, without a call for a string that has no escape."""
    if load_byte(text, position) == QUOTE:
        end, count = position + 1, VECTOR_SIZE
        while count == VECTOR_SIZE:
            count = count_plain_bytes(text, end)
            end += count
        if load_byte(text, end) == QUOTE:
            return end + 1
    return skip_value(text, position, outer_depth)


@inline_subroutine
def _has_hex_prefix(text: Span, position: int) -> bool:
    return load_word(text, position) & 0xFFFFFF == _HEX_PREFIX


@subroutine
def _skip_hex_prefix(text: Span, position: int) -> int:
    """Skip `"0x` in any spelling."""
    prevent_inlining()
    if load_byte(text, position) != QUOTE:
        return encode_failure(position, INVALID_VALUE)
    position, character = _read_character(text, position + 1)
    if character == _ZERO:
        position, character = _read_character(text, position)
        if character | _LOWER_CASE_BIT == _LETTER_X:
            return position
    return encode_failure(position - (position > 0), INVALID_VALUE)


@subroutine
def _read_hex_end(text: Span, position: int, output: Span, offset: int, limit: int) -> tuple[int, int]:
    """Decode the rest of a hex string into `output[offset:limit]`. Also return the offset reached."""
    prevent_inlining()
    while True:
        position, character = _read_character(text, position)
        if character == _END_OF_STRING:
            return position, offset
        high_digit = _HEX_DIGITS[character]
        position, character = _read_character(text, position)
        if high_digit | _HEX_DIGITS[character] < 0 or offset >= limit:
            return encode_failure(position - (position > 0), INVALID_VALUE), offset
        store_byte(output, offset, high_digit << 4 | _HEX_DIGITS[character])
        offset += 1


@subroutine
def _read_exact_hex(text: Span, position: int, output: Span, offset: int, size: int) -> int:
    prevent_inlining()
    end, end_offset = _read_hex_end(text, _skip_hex_prefix(text, position), output, offset, offset + size)
    return end if end < 0 or end_offset == offset + size else encode_failure(position, INVALID_VALUE)


@inline_subroutine
def read_20_bytes(text: Span, position: int, output: Span, offset: int) -> int:
    is_plain = _has_hex_prefix(text, position) and load_byte(text, position + 43) == QUOTE
    if is_plain and decode_20_bytes(text, position + 3, output, offset):
        return position + 44
    return _read_exact_hex(text, position, output, offset, 20)


@inline_subroutine
def read_32_bytes(text: Span, position: int, output: Span, offset: int) -> int:
    is_plain = _has_hex_prefix(text, position) and load_byte(text, position + 67) == QUOTE
    if is_plain and decode_32_bytes(text, position + 3, output, offset):
        return position + 68
    return _read_exact_hex(text, position, output, offset, 32)


@inline_subroutine
def read_bytes(text: Span, position: int, output: Span, offset: int) -> tuple[int, int]:
    """Decode a hex string of any length to `output[offset:]`. Also return the offset reached."""
    position = position + 3 if _has_hex_prefix(text, position) else _skip_hex_prefix(text, position)
    while load_byte(text, position) != QUOTE:
        if not decode_32_bytes(text, position, output, offset):
            return _read_hex_end(text, position, output, offset, output[1])
        position += 64
        offset += 32
    return position + 1, offset


@subroutine
def _read_quantity_digits(text: Span, position: int) -> tuple[int, int]:
    prevent_inlining()
    value = 0
    if load_byte(text, position) != QUOTE:
        # A fraction, an exponent or a digit after a leading zero fails as the next token.
        while _ZERO <= load_byte(text, position) <= _NINE:
            digit = load_byte(text, position) - _ZERO
            if value > (_MAX_INT64 - digit) // 10:
                return encode_failure(position, INVALID_VALUE), value
            value = value * 10 + digit
            position += 1
            if not value:
                return position, value
        return (position if value else encode_failure(position, INVALID_VALUE)), value

    position, character = _read_character(text, _skip_hex_prefix(text, position))
    while _HEX_DIGITS[character] >= 0 and value <= _MAX_INT64 >> 4:
        value = value << 4 | _HEX_DIGITS[character]
        position, character = _read_character(text, position)
        if character == _END_OF_STRING:
            return position, value
    return encode_failure(position - (position > 0), INVALID_VALUE), value


@inline_subroutine
def read_quantity(text: Span, position: int) -> tuple[int, int]:
    """Read a hex string or a JSON integer. Also return its value, which is negative if it overflowed."""
    digit_count, value = decode_hex_number(text, position + 3)
    end = position + 3 + digit_count
    if _has_hex_prefix(text, position) and digit_count and load_byte(text, end) == QUOTE:
        return end + 1, value
    return _read_quantity_digits(text, position)


@inline_subroutine
def read_boolean(text: Span, position: int) -> tuple[int, bool]:
    if load_word(text, position) & 0xFFFFFFFFFF == FALSE:
        return position + 5, False
    is_true = is_literal(text, position, TRUE)
    return skip_literal(text, position, TRUE if is_true else FALSE), is_true
