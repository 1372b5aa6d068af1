"""Joins Parquet files of one schema without decoding them.

pyarrow encodes a file on one core, and it can merge the metadata of several files but not move their
row groups. So the file offsets in each footer, which is in Thrift's compact protocol, are shifted here.
"""

import io

from chainfill.storage.format.parquet import MAGIC, encode_varint

_TRUE, _FALSE, _I16, _I32, _I64, _BINARY, _LIST, _STRUCT = 1, 2, 4, 5, 6, 8, 9, 12
_LONG_LIST = 15
"""In place of the length in a list's header byte, if a varint follows with it."""
_OFFSET_FIELDS = {(4, 5), (4, 1, 2), (4, 1, 3, 9), (4, 1, 3, 10), (4, 1, 3, 11)}
"""Field ids from FileMetaData down, in parquet.thrift: the `file_offset` of RowGroup and ColumnChunk, and
the page offsets of ColumnMetaData."""
_ROW_COUNT_FIELD, _ROW_GROUPS_FIELD = (3,), (4,)


class _Footer:
    """A file's metadata, with `shift` added to its offsets."""

    def __init__(self, footer: memoryview, shift: int) -> None:
        self._source = io.BytesIO(footer)
        self._shift = shift
        self._output = bytearray()
        self.row_count = 0
        self.row_groups: list[bytes] = []
        self.constant_parts: list[bytes] = []
        """What precedes the row count, lies between it and the list of row groups, and follows that."""
        self._copy_value(_STRUCT, ())
        self.constant_parts.append(self._take_output())

    def _take_output(self) -> bytes:
        output, self._output = self._output, bytearray()
        return bytes(output)

    def _read_varint(self) -> int:
        value = bit_count = 0
        while (byte := self._source.read(1)[0]) & 0x80:
            value |= (byte & 0x7F) << bit_count
            bit_count += 7
        return value | byte << bit_count

    def _copy_varint(self) -> int:
        self._output += encode_varint(value := self._read_varint())
        return value

    def _copy_byte(self) -> int:
        self._output.append(byte := self._source.read(1)[0])
        return byte

    def _copy_value(self, value_type: int, path: tuple[int, ...]) -> None:
        if value_type == _STRUCT:
            field_id = 0
            while header := self._copy_byte():
                field_id = field_id + (header >> 4) if header >> 4 else self._copy_varint() >> 1
                if header & 15 not in (_TRUE, _FALSE):
                    self._copy_value(header & 15, (*path, field_id))
        elif path == _ROW_COUNT_FIELD:
            self.constant_parts.append(self._take_output())
            self.row_count = self._read_varint() >> 1
        elif path == _ROW_GROUPS_FIELD:
            self.constant_parts.append(self._take_output())
            length = self._source.read(1)[0] >> 4
            for _ in range(self._read_varint() if length == _LONG_LIST else length):
                self._copy_value(_STRUCT, path)
                self.row_groups.append(self._take_output())
        elif value_type == _LIST:
            header = self._copy_byte()
            for _ in range(self._copy_varint() if header >> 4 == _LONG_LIST else header >> 4):
                self._copy_value(header & 15, path)
        elif value_type == _BINARY:
            size = self._copy_varint()
            self._output += self._source.read(size)
        elif value_type in (_I16, _I32, _I64):
            # Integers are zigzag-encoded, which doubles them. An offset of 0 means none.
            value = self._read_varint()
            self._output += encode_varint(
                value + 2 * self._shift if value and path in _OFFSET_FIELDS else value
            )
        elif value_type < _I16:
            self._copy_byte()
        else:
            raise ValueError(f"Parquet footer field {path} has the unexpected Thrift type {value_type}")


class ParquetConcatenation:
    """The output is `MAGIC`, the results of `append_file`, and that of `build_footer`."""

    def __init__(self) -> None:
        self._size = 0
        self._row_count = 0
        self._row_groups: list[bytes] = []
        self._constant_parts: list[bytes] = []

    def append_file(self, content: memoryview) -> memoryview:
        """Return the row groups of a file that has no page index or Bloom filter."""
        footer_start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
        footer = _Footer(content[footer_start:-8], self._size)
        self._size += footer_start - len(MAGIC)
        self._row_count += footer.row_count
        self._row_groups += footer.row_groups
        self._constant_parts = footer.constant_parts
        return content[len(MAGIC) : footer_start]

    def build_footer(self) -> bytes:
        """At least one file must have been appended, for its schema."""
        start, middle, end = self._constant_parts
        length = len(self._row_groups)
        list_header = bytes([min(length, _LONG_LIST) << 4 | _STRUCT])
        list_header += encode_varint(length) if length >= _LONG_LIST else b""
        row_count = encode_varint(2 * self._row_count)
        footer = b"".join([start, row_count, middle, list_header, *self._row_groups, end])
        return footer + len(footer).to_bytes(4, "little") + MAGIC
