"""JSON-RPC quantities and byte strings, in every spelling that has only one meaning."""

import re
from typing import Any

from chainfill.model.logs.block_timestamps import MAX_TIMESTAMP

MAX_LOG_TIMESTAMP = 1 << 33
"""The year 2242. A higher `blockTimestamp` is in another unit or base, so the header has to decide."""

_HEX_QUANTITY = re.compile(r"(-?)0[xX](-?)([0-9a-fA-F]*)")
_DECIMAL_QUANTITY = re.compile(r"-?(0|[1-9][0-9]{0,19})")
_HEX_BYTES = re.compile(r"(?:0[xX])?([0-9a-fA-F]*)")
_MAX_EXACT_FLOAT = 2**53


def parse_integer(value: Any) -> int:
    """A string without `0x` is decimal, as in Ethereum's own tools. Raises `ValueError`."""
    if type(value) is int or (type(value) is float and value.is_integer() and abs(value) < _MAX_EXACT_FLOAT):
        return int(value)
    if isinstance(value, str):
        if match := _HEX_QUANTITY.fullmatch(value):
            return int(f"{match[1]}{match[2]}0{match[3]}", 16)
        if _DECIMAL_QUANTITY.fullmatch(value):
            return int(value)
    raise ValueError("a quantity is no integer")


def parse_quantity(value: Any) -> int:
    """Raises `ValueError`."""
    if not 0 <= (quantity := parse_integer(value)) < 1 << 63:
        raise ValueError("a quantity is out of range")
    return quantity


def normalize_timestamp(timestamp: int) -> int:
    """Return a header's time in seconds. Some chains count milliseconds or nanoseconds."""
    while timestamp > MAX_TIMESTAMP:
        timestamp //= 1000
    return timestamp


def parse_bytes(value: Any, size: int | None = None) -> bytes:
    """A short value is not padded, since either end may be missing. Raises `ValueError`."""
    if not (isinstance(value, str) and (match := _HEX_BYTES.fullmatch(value))):
        raise ValueError("a value is no hex string")
    decoded = bytes.fromhex(match[1])
    if size not in (None, len(decoded)):
        raise ValueError(f"a value has {len(decoded)} bytes instead of {size}")
    return decoded
