"""The keys of groups, in the format of DuckDB's `create_sort_key`, and filters on them. No I/O.

Each grouping column adds one part: 2 for a null, or else 1 and bytes that sort as the value does.
No part is a prefix of another one of its type.
"""

import math
import re
import struct
from collections.abc import Callable, Mapping, Sequence
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from functools import cache, partial
from itertools import product
from typing import NamedTuple

from chainfill.query.errors import InvalidRequestError
from chainfill.query.views.messages import ViewColumn

END_KEY = b"\xff"
"""Above every key. Appended to a prefix of whole parts, it is above every key with that prefix."""
MAX_PREFIXES = 1000
"""A filter with more combinations of values tests the further columns in a scan."""
MAX_INTEGER_DIGITS = 4000

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_CYCLE_YEARS, _CYCLE_DAYS = 400, 146_097
"""The calendar repeats after that."""
_INFINITY_SIGNS = {"infinity": 1, "-infinity": -1}
_HEX_VALUE = re.compile("0[xX]([0-9a-fA-F]{40}|[0-9a-fA-F]{64})")
_INTEGER_SIZES = {"TINYINT": 1, "SMALLINT": 2, "INTEGER": 4, "BIGINT": 8, "HUGEINT": 16}


class KeyType(NamedTuple):
    encode_text: Callable[[str], bytes]
    """Raises `ValueError` or `ArithmeticError`."""
    pattern: str
    """A regular expression for all results of `encode_text`."""


class KeyFilter(NamedTuple):
    prefixes: list[bytes]
    """Ascending. A key that matches starts with one of them."""
    pattern: str | None = None
    """A regular expression that it also matches."""


ALL_KEYS = KeyFilter([b""])


def _parse_integer(text: str) -> int:
    if not re.fullmatch(rf"-?[0-9]{{1,{MAX_INTEGER_DIGITS}}}", text):
        raise ValueError(text)
    return int(text)


def _encode_integer(size: int, is_signed: bool, parse: Callable[[str], int], text: str) -> bytes:
    return (parse(text) + (is_signed << 8 * size - 1)).to_bytes(size)


def _create_integer_type(
    size: int, is_signed: bool = True, parse: Callable[[str], int] = _parse_integer
) -> KeyType:
    return KeyType(partial(_encode_integer, size, is_signed, parse), f".{{{size}}}")


def _split_year(text: str) -> tuple[str, int]:
    """Return `text` with a year that `datetime` has, and the days to add. A row can have any year."""
    if (match := re.fullmatch(r"([0-9]{4,7})(-[0-9]{2}-[0-9]{2})( \(BC\))?(.*)", text)) is None:
        return text, 0
    cycle_count, year = divmod((1 - int(match[1]) if match[3] else int(match[1])) - 2000, _CYCLE_YEARS)
    return f"{2000 + year}{match[2]}{match[4]}", cycle_count * _CYCLE_DAYS


def _parse_date(text: str) -> int:
    if sign := _INFINITY_SIGNS.get(text):
        return sign * (2**31 - 1)
    text, day_count = _split_year(text)
    return (date.fromisoformat(text) - _EPOCH.date()).days + day_count


def _parse_timestamp(text: str) -> int:
    if text.isdigit():  # It could be Unix seconds as well as a date.
        raise ValueError(text)
    if sign := _INFINITY_SIGNS.get(text):
        return sign * (2**63 - 1)
    text, day_count = _split_year(text)
    value = datetime.fromisoformat(text)
    offset = value.replace(tzinfo=value.tzinfo or UTC) - _EPOCH + timedelta(days=day_count)
    return offset // timedelta(microseconds=1)


def _parse_decimal(scale: int, text: str) -> int:
    if not re.fullmatch(r"-?[0-9]{1,38}(\.[0-9]{1,38})?", text):
        raise ValueError(text)
    numerator, denominator = Decimal(text).as_integer_ratio()
    value, remainder = divmod(numerator * 10**scale, denominator)
    if remainder:
        raise ValueError(text)
    return int(value)


def _encode_string(text: str) -> bytes:
    return bytes(byte + 1 for byte in text.encode()) + b"\0"


def _encode_bignum(text: str) -> bytes:
    value = _parse_integer(text)
    size = max(1, (value.bit_length() + 7) // 8)
    content = (size | 1 << 23).to_bytes(3) + abs(value).to_bytes(size)
    if value < 0:
        content = bytes(byte ^ 0xFF for byte in content)
    return content.replace(b"\1", b"\1\1").replace(b"\0", b"\1\0") + b"\0"


def _encode_double(text: str) -> bytes:
    if not math.isfinite(value := float(text)):
        raise ValueError(text)
    bits = int.from_bytes(struct.pack(">d", value + 0.0))
    return (bits ^ (2**64 - 1 if value < 0 else 2**63)).to_bytes(8)


@cache
def find_key_type(sql_type: str) -> KeyType | None:
    """Return None for a type that cannot be a grouping column."""
    if size := _INTEGER_SIZES.get(sql_type.removeprefix("U")):
        return _create_integer_type(size, is_signed=not sql_type.startswith("U"))
    if match := re.fullmatch(r"DECIMAL\((\d+),(\d+)\)", sql_type):
        size = next(size for size, digits in ((2, 4), (4, 9), (8, 18), (16, 38)) if int(match[1]) <= digits)
        return _create_integer_type(size, parse=partial(_parse_decimal, int(match[2])))
    timestamp = _create_integer_type(8, parse=_parse_timestamp)
    return {
        "BOOLEAN": _create_integer_type(1, is_signed=False, parse=("false", "true").index),
        "DATE": _create_integer_type(4, parse=_parse_date),
        "TIMESTAMP": timestamp,
        "TIMESTAMP WITH TIME ZONE": timestamp,
        "DOUBLE": KeyType(_encode_double, ".{8}"),
        "VARCHAR": KeyType(_encode_string, r"[^\x00]*\x00"),
        "BIGNUM": KeyType(_encode_bignum, r"(?:\x01.|[^\x00\x01])*\x00"),
    }.get(sql_type)


def normalize_values(
    columns: Sequence[ViewColumn], values: Mapping[str, Sequence[str]]
) -> dict[str, list[str]]:
    """Change an address or a hash to lower case, where a query would do so."""
    return {
        column.name: [
            text.lower() if not column.keeps_case and _HEX_VALUE.fullmatch(text) else text
            for text in values[column.name]
        ]
        for column in columns
        if column.name in values
    }


def _encode_part(column: ViewColumn, key_type: KeyType, text: str) -> bytes:
    try:
        return b"\1" + key_type.encode_text(text)
    except (ValueError, ArithmeticError):
        raise InvalidRequestError(
            f"{column.name} must be a {column.type} as the rows have it, not {text[:100]!r}."
        ) from None


def build_key_filter(columns: Sequence[ViewColumn], values: Mapping[str, Sequence[str]]) -> KeyFilter:
    """`columns` are the grouping ones. A key matches if it has one of the `values` of each named column."""
    prefixes, patterns, is_prefix, needs_pattern = [b""], [], True, False
    for column in columns:
        key_type = find_key_type(column.type)
        assert key_type is not None
        parts = sorted({_encode_part(column, key_type, text) for text in values.get(column.name, ())})
        is_prefix = is_prefix and 0 < len(parts) * len(prefixes) <= MAX_PREFIXES
        if is_prefix:
            prefixes = [prefix + part for prefix, part in product(prefixes, parts)]
        elif parts:
            needs_pattern = True
            patterns.append("|".join("".join(rf"\x{byte:02x}" for byte in part) for part in parts))
            continue
        patterns.append(rf"\x02|\x01{key_type.pattern}")
    return KeyFilter(
        prefixes, "(?s)^" + "".join(f"(?:{item})" for item in patterns) if needs_pattern else None
    )
