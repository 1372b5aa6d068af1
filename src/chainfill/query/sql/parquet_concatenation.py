"""Joins Parquet files of one schema without decoding them.

pyarrow encodes a file on one core, and it can merge the metadata of several files but not move their
row groups. So the file offsets in each footer, which is in Thrift's compact protocol, are shifted here.
"""

import io
from collections.abc import Iterable
from pathlib import Path
from typing import IO

import pyarrow as pa
import pyarrow.parquet

from chainfill.segments.parquet import MAGIC, encode_varint

_TRUE, _FALSE, _I16, _I32, _I64, _BINARY, _LIST, _STRUCT = 1, 2, 4, 5, 6, 8, 9, 12
_OFFSET_FIELDS = {(4, 5), (4, 1, 2), (4, 1, 3, 9), (4, 1, 3, 10), (4, 1, 3, 11)}
"""Field ids from FileMetaData down, in parquet.thrift: the `file_offset` of RowGroup and ColumnChunk, and
the page offsets of ColumnMetaData."""


class _FooterShifter:
    def __init__(self, footer: bytes, shift: int) -> None:
        self._source = io.BytesIO(footer)
        self._shift = shift
        self.output = bytearray()

    def _read_varint(self) -> int:
        value = bit_count = 0
        while (byte := self._source.read(1)[0]) & 0x80:
            value |= (byte & 0x7F) << bit_count
            bit_count += 7
        return value | byte << bit_count

    def _copy_varint(self) -> int:
        self.output += encode_varint(value := self._read_varint())
        return value

    def _copy_byte(self) -> int:
        self.output.append(byte := self._source.read(1)[0])
        return byte

    def copy_value(self, value_type: int, path: tuple[int, ...]) -> None:
        if value_type == _STRUCT:
            field_id = 0
            while header := self._copy_byte():
                field_id = field_id + (header >> 4) if header >> 4 else self._copy_varint() >> 1
                if header & 15 not in (_TRUE, _FALSE):
                    self.copy_value(header & 15, (*path, field_id))
        elif value_type == _LIST:
            header = self._copy_byte()
            for _ in range(self._copy_varint() if header >> 4 == 15 else header >> 4):
                self.copy_value(header & 15, path)
        elif value_type == _BINARY:
            size = self._copy_varint()
            self.output += self._source.read(size)
        elif value_type in (_I16, _I32, _I64):
            # Integers are zigzag-encoded, which doubles them. An offset of 0 means none.
            value = self._read_varint()
            self.output += encode_varint(
                value + 2 * self._shift if value and path in _OFFSET_FIELDS else value
            )
        elif value_type < _I16:
            self._copy_byte()
        else:
            raise ValueError(f"Parquet footer field {path} has the unexpected Thrift type {value_type}")


def concatenate_parquet(paths: Iterable[Path], output: IO[bytes]) -> None:
    """`paths` is not empty, and its files have no page index or Bloom filter. `output` is empty."""
    output.write(MAGIC)
    merged = None
    for path in paths:
        with pa.memory_map(str(path)) as source:
            content = source.read_buffer()
        footer_start = len(content) - 8 - int.from_bytes(content[-8:-4].to_pybytes(), "little")
        shifter = _FooterShifter(content[footer_start:-8].to_pybytes(), output.tell() - len(MAGIC))
        shifter.copy_value(_STRUCT, ())
        output.write(content[len(MAGIC) : footer_start])
        footer = MAGIC + shifter.output + len(shifter.output).to_bytes(4, "little") + MAGIC
        metadata = pyarrow.parquet.read_metadata(pa.BufferReader(footer))
        if merged is None:
            merged = metadata
        else:
            merged.append_row_groups(metadata)
    assert merged is not None
    merged.write_metadata_file(sink := pa.BufferOutputStream())
    output.write(sink.getvalue()[len(MAGIC) :])
