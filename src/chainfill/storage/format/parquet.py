"""Parquet's framing in Thrift's compact protocol: page headers and the file metadata.

A field starts with one byte: the difference from the previous field id, then the type (5 for i32,
6 for i64, 8 for binary, 9 for a list, C for a struct). A struct ends with 00.
"""

import struct
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.runtime.jit import kernel, subroutine
from chainfill.runtime.memory import get_address, load64, store8, store16, store32
from chainfill.storage.format.encodings import write_varint
from chainfill.storage.format.layout import MAX_ROW_GROUP_ROWS, SEGMENT_FORMAT_VERSION, scratch
from chainfill.storage.format.words import REFERENCE_SIZE

MAGIC = b"PAR1"

INT64 = 2
BYTE_ARRAY = 6
FIXED_LEN_BYTE_ARRAY = 7

PLAIN = 0
RLE = 3
DELTA_BINARY_PACKED = 5
DELTA_LENGTH_BYTE_ARRAY = 6
RLE_DICTIONARY = 8

DATA_PAGE_HEADER_SIZE = 27
DICTIONARY_PAGE_HEADER_SIZE = 23

_FINAL_BYTES = [bytes([value]) for value in range(0x80)]
_CONTINUED_BYTES = [bytes([value | 0x80]) for value in range(0x80)]


class Column(NamedTuple):
    name: str
    physical_type: int
    encoding: int
    is_optional: bool
    type_length: int = 0


COLUMNS = (
    Column("block_number", INT64, DELTA_BINARY_PACKED, True),
    Column("block_timestamp", INT64, DELTA_BINARY_PACKED, True),
    Column("block_hash", FIXED_LEN_BYTE_ARRAY, PLAIN, True, 32),
    Column("transaction_index", INT64, DELTA_BINARY_PACKED, True),
    Column("transaction_hash", FIXED_LEN_BYTE_ARRAY, PLAIN, True, 32),
    Column("log_index", INT64, DELTA_BINARY_PACKED, False),
    Column("source_mask", INT64, RLE_DICTIONARY, False),
    Column("address", FIXED_LEN_BYTE_ARRAY, RLE_DICTIONARY, False, REFERENCE_SIZE),
    *(
        Column(f"topic{index}", FIXED_LEN_BYTE_ARRAY, RLE_DICTIONARY, True, REFERENCE_SIZE)
        for index in range(4)
    ),
    Column("packed_data", BYTE_ARRAY, DELTA_LENGTH_BYTE_ARRAY, False),
    Column("dictionary", BYTE_ARRAY, PLAIN, True),
)


@subroutine
def _write_padded_field(output: int, value: int, size: int) -> int:
    """Write the next i32 field in `size` bytes, so that a header's size is known before its page's."""
    output = store8(output, 0x15)
    for index in range(size - 1):
        output = store8(output, value << 1 >> 7 * index | 0x80)
    return store8(output, value << 1 >> 7 * (size - 1))


@subroutine
def write_page_header(output: int, stop: int, value_count: int, encoding: int, is_dictionary: bool) -> None:
    """Write the header at `output` of the uncompressed page that follows it and ends at `stop`."""
    size = stop - output - (DICTIONARY_PAGE_HEADER_SIZE if is_dictionary else DATA_PAGE_HEADER_SIZE)
    output = _write_padded_field(output, 2 if is_dictionary else 0, 1)
    output = _write_padded_field(_write_padded_field(output, size, 5), size, 5)
    output = store8(output, 0x4C if is_dictionary else 0x2C)
    output = _write_padded_field(_write_padded_field(output, value_count, 3), encoding, 1)
    if not is_dictionary:
        output = store32(output, 0x06150615)  # Both kinds of levels are RLE.
    store16(output, 0)


def encode_varint(value: int) -> bytes:
    output = b""
    while value > 0x7F:
        output += _CONTINUED_BYTES[value & 0x7F]
        value >>= 7
    return output + _FINAL_BYTES[value]


def _encode_integer(value: int) -> bytes:
    return encode_varint(value << 1)


def _encode_binary(value: bytes) -> bytes:
    return encode_varint(len(value)) + value


def _encode_list(element_type: int, elements: Sequence[bytes]) -> bytes:
    header = bytes([min(len(elements), 15) << 4 | element_type])
    return b"".join([header, encode_varint(len(elements)) if len(elements) >= 15 else b"", *elements])


def _encode_schema() -> bytes:
    elements = [b"\x48%b\x15%b\0" % (_encode_binary(b"log"), _encode_integer(len(COLUMNS)))]
    for column in COLUMNS:
        element = b"\x15" + _encode_integer(column.physical_type)
        element += b"\x15" + _encode_integer(column.type_length) + b"\x15" if column.type_length else b"\x25"
        element += _encode_integer(column.is_optional) + b"\x18" + _encode_binary(column.name.encode())
        elements.append(element + b"\0")
    return _encode_list(0xC, elements)


def _encode_chunk_prefix(column: Column) -> bytes:
    """Encode a ColumnChunk up to the value of its ColumnMetaData's `num_values`."""
    encodings = [column.encoding, RLE, *([PLAIN] if column.encoding == RLE_DICTIONARY else [])]
    return b"\x26\0\x1c\x15%b\x19%b\x19%b\x15\0\x16" % (
        _encode_integer(column.physical_type),
        _encode_list(5, [_encode_integer(encoding) for encoding in encodings]),
        _encode_list(8, [_encode_binary(column.name.encode())]),
    )


_CHUNK_PREFIXES = np.frombuffer(b"".join(map(_encode_chunk_prefix, COLUMNS)), np.uint8)
_CHUNK_PREFIX_BOUNDS = np.cumsum([0, *(len(_encode_chunk_prefix(column)) for column in COLUMNS)])


@lru_cache(maxsize=MAX_ROW_GROUP_ROWS)
def encode_sparse_page(row_count: int, value_size: int | None) -> bytes:
    """Encode a page of nulls. With `value_size`, its first row has a value, which the caller appends."""
    null_count = row_count - (value_size is not None)
    levels = (b"" if value_size is None else b"\x02\x01") + (_encode_integer(null_count) + b"\0") * bool(
        null_count
    )
    body = (
        struct.pack("<I", len(levels))
        + levels
        + (b"" if value_size is None else struct.pack("<I", value_size))
    )
    size = _encode_integer(len(body) + (value_size or 0))
    return b"\x15\0\x15%b\x15%b\x2c\x15%b\x15\0\x15\x06\x15\x06\0\0%b" % (
        size,
        size,
        _encode_integer(row_count),
        body,
    )


@subroutine
def _write_field(output: int, header: int, value: int) -> int:
    return write_varint(store8(output, header), value << 1)


@kernel
def _write_row_group(
    row_count: int,
    page_offsets: bytes,
    last_start: int,
    last_stop: int,
    buffer: NDArray[np.uint8],
) -> int:
    column_count = len(page_offsets) // 24 + 1
    output, total_size = store8(store8(get_address(buffer), 0x19), column_count << 4 | 0xC), 0
    for column in range(column_count):
        start, data_page, stop = last_start, last_start, last_stop
        if column < column_count - 1:
            offsets = get_address(page_offsets) + 24 * column
            start, data_page, stop = load64(offsets), load64(offsets + 8), load64(offsets + 16)
        for index in range(_CHUNK_PREFIX_BOUNDS[column], _CHUNK_PREFIX_BOUNDS[column + 1]):
            output = store8(output, _CHUNK_PREFIXES[index])
        output = write_varint(output, row_count << 1)
        output = _write_field(_write_field(output, 0x16, stop - start), 0x16, stop - start)
        output = _write_field(output, 0x26, data_page)
        output = store16(_write_field(output, 0x26, start) if start < data_page else output, 0)
        total_size += stop - start
    return store8(_write_field(_write_field(output, 0x16, total_size), 0x16, row_count), 0) - get_address(
        buffer
    )


def encode_row_group(row_count: int, page_offsets: bytes, last_page: tuple[int, int]) -> bytes:
    """`page_offsets` locates the first page, the data page and the end of all but the last column."""
    return scratch.slots[: _write_row_group(row_count, page_offsets, *last_page, scratch.slots)].tobytes()


def encode_file_metadata(
    row_count: int, row_groups: Sequence[bytes], extension_size: int
) -> tuple[bytes, bytes]:
    """Return the end of the file before and after an extension.

    The extension is binary field 32767 of FileMetaData, which Parquet readers skip.
    """
    metadata = b"\x15\x04\x19%b\x16%b\x19%b\x28%b\x08%b%b" % (
        _encode_schema(),
        _encode_integer(row_count),
        _encode_list(0xC, row_groups),
        _encode_binary(b"chainfill version %d" % SEGMENT_FORMAT_VERSION),
        _encode_integer(32767),
        encode_varint(extension_size),
    )
    return metadata, b"\0" + struct.pack("<I", len(metadata) + extension_size + 1) + MAGIC
