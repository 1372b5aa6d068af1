"""A compressed, checksummed byte format for a fixed list of NumPy columns.

Layout, little-endian: a 4-byte tag that names the content and its version, the XXH3-64 of all that
follows, the uncompressed size, then one zstd frame. The frame holds each column's length as an int64,
then the columns, each padded to a multiple of 8 bytes.
"""

import struct
from collections.abc import Sequence
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from chainfill.runtime.errors import ChainfillError

ColumnType = tuple[type[np.generic], tuple[int, ...]]
"""The dtype and the shape of one row."""

_HEADER = struct.Struct("<4sQ")
_SIZE = struct.Struct("<Q")


class CorruptColumnsError(ChainfillError):
    """Serialized columns are damaged, or have another content tag or version."""


def serialize_columns(
    tag: bytes, column_types: Sequence[ColumnType], columns: Sequence[NDArray[Any]]
) -> bytes:
    import pyarrow  # Deferred: processes that only read the config never need it.

    parts: list[Any] = [np.array([len(column) for column in columns], np.int64)]
    for column, (dtype, _) in zip(columns, column_types, strict=True):
        values = np.ascontiguousarray(column, dtype)
        parts += [values, bytes(-values.nbytes % 8)]
    payload = b"".join(parts)
    body = b"".join([_SIZE.pack(len(payload)), pyarrow.Codec("zstd", 1).compress(payload)])
    return _HEADER.pack(tag, xxhash.xxh3_64_intdigest(body)) + body


def deserialize_columns(
    tag: bytes, column_types: Sequence[ColumnType], data: bytes | bytearray | memoryview
) -> list[NDArray[Any]]:
    """Return writable columns that do not refer to `data`."""
    import pyarrow

    if len(data) < _HEADER.size + _SIZE.size:
        raise CorruptColumnsError(f"{len(data)} bytes are too few for columns with tag {tag!r}")
    actual_tag, checksum = _HEADER.unpack_from(data)
    if actual_tag != tag:
        raise CorruptColumnsError(f"expected columns with tag {tag!r}, found tag {actual_tag!r}")
    body = memoryview(data)[_HEADER.size :]
    if xxhash.xxh3_64_intdigest(body) != checksum:
        raise CorruptColumnsError(f"checksum mismatch in {len(data)} bytes of columns with tag {tag!r}")
    payload = np.frombuffer(
        pyarrow.Codec("zstd").decompress(body[_SIZE.size :], *_SIZE.unpack_from(body)), np.uint8
    )

    offset = 8 * len(column_types)
    columns = []
    for length, (dtype, row_shape) in zip(payload[:offset].view(np.int64), column_types, strict=True):
        column = np.ndarray((length, *row_shape), dtype, payload, offset)
        columns.append(column)
        offset += column.nbytes + -column.nbytes % 8
    return columns
