"""Builds a segment from sorted logs."""

from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.storage.format import layout, parquet
from chainfill.storage.format.dictionary import DictionaryBuilder
from chainfill.storage.format.encoder import encode_row_group
from chainfill.storage.format.layout import Part, RowGroup, compute_checksum
from chainfill.storage.format.segment_index import SegmentIndex

MIN_ROW_GROUP_ROWS = layout.ROW_GROUP_ROWS * 3 // 4


@dataclass(frozen=True)
class EncodedSegment:
    data: bytes
    row_count: int
    footer_size: int


class SegmentWriter:
    """Encodes row groups as they fill, so it holds about as much memory as the segment's size."""

    def __init__(self) -> None:
        self.row_count = 0
        self._parts = [parquet.MAGIC]
        self._size = len(parquet.MAGIC)
        self._footer_entries: list[bytes] = []
        self._last_position: tuple[int, ...] = ()
        self._parquet_row_groups: list[bytes] = []
        self._key_lists: list[NDArray[np.uint32]] = []
        self._index_size = 0
        self._dictionary: DictionaryBuilder | None = None
        self._dictionary_entries: list[bytes] = []
        self._page_offsets: list[tuple[int, bytes]] = []
        """The row count and the page offsets of each row group that uses `_dictionary`."""
        self._pending: list[LogBatch] = []
        self._pending_row_count = 0
        self._pending_size = 0

    @property
    def nbytes(self) -> int:
        dictionary_size = self._dictionary.state.nbytes if self._dictionary else 0
        return self._size + self._index_size + self._pending_size + dictionary_size

    def append(self, logs: LogBatch) -> None:
        """Add rows that follow all earlier ones. Keeps no reference to `logs`."""
        self.row_count += len(logs)
        start = 0
        if self._pending:
            # A remainder that is too small for a row group would make every later batch wait in a copy too.
            total_count = self._pending_row_count + len(logs)
            group_rows = total_count // max(1, round(total_count / layout.ROW_GROUP_ROWS))
            start = group_rows - self._pending_row_count
            self._buffer_rows(logs, 0, start)
        if len(logs) - start >= MIN_ROW_GROUP_ROWS:
            self._write_rows(logs, start)
        else:
            self._buffer_rows(logs, start, len(logs))

    def finish(self) -> EncodedSegment:
        """Return the segment. The writer must not be used again."""
        self._flush_pending()
        self._write_dictionary()
        self._dictionary = None
        index = SegmentIndex.encode(self._key_lists)
        entries = b"".join([*self._footer_entries, *self._dictionary_entries])
        extension_size = len(index.data) + layout.FOOTER_HEADER.size + len(entries)
        metadata, trailer = parquet.encode_file_metadata(
            self.row_count, self._parquet_row_groups, extension_size
        )
        counts = len(self._footer_entries), len(self._dictionary_entries), index.key_count
        index_part = Part(self._size + len(metadata), len(index.data), compute_checksum(index.data))
        footer = (
            layout.FOOTER_HEADER.pack(layout.SEGMENT_FORMAT_VERSION, *counts, *index_part) + entries + trailer
        )
        data = b"".join([*self._parts, metadata, index.data, footer])
        self._parts, self._key_lists = [], []
        return EncodedSegment(data, self.row_count, len(footer))

    def _buffer_rows(self, logs: LogBatch, start: int, stop: int) -> None:
        if start < stop:
            # A copy, since a view would keep all of `logs` in memory.
            self._pending.append(logs.slice(start, stop).copy())
            self._pending_row_count += stop - start
            self._pending_size += self._pending[-1].nbytes
        if (
            self._pending_row_count >= MIN_ROW_GROUP_ROWS
            or self._pending_size > 2 * layout.MAX_ROW_GROUP_DATA_BYTES
        ):
            self._flush_pending()

    def _flush_pending(self) -> None:
        if self._pending:
            self._write_rows(LogBatch.concatenate(self._pending), 0)
        self._pending, self._pending_row_count, self._pending_size = [], 0, 0

    def _write_rows(self, logs: LogBatch, start: int) -> None:
        """Divide the rows from `start` evenly, which leaves no remainder to copy."""
        row_count = len(logs)
        while start < row_count:
            group_count = max(1, round((row_count - start) / layout.ROW_GROUP_ROWS))
            rows = logs.slice(start, start + (row_count - start) // group_count)
            if rows.data_size > layout.MAX_ROW_GROUP_DATA_BYTES:
                stop = int(rows.data_offsets.searchsorted(layout.MAX_ROW_GROUP_DATA_BYTES, "right")) - 1
                rows = rows.slice(0, max(1, stop))
            start += self._write_row_group(rows)

    def _write_row_group(self, logs: LogBatch) -> int:
        """Return the number of rows written, which is not all of them if they overflow a dictionary."""
        self._dictionary = self._dictionary or DictionaryBuilder()
        while not (
            encoded := encode_row_group(logs, self._size, self._dictionary, len(self._dictionary_entries))
        ):
            if not self._page_offsets:
                logs = logs.slice(0, len(logs) // 2)
            self._write_dictionary()
            self._dictionary = DictionaryBuilder()
        entry, row_count = RowGroup._make(layout.ROW_GROUP_ENTRY.unpack(encoded.footer_entry)), len(logs)
        if self._last_position >= entry.first_position:
            raise ValueError(f"the log at {entry.first_position} does not follow the rows already written")
        self._last_position = entry.last_position
        self._parts.append(encoded.data)
        self._size += entry.size
        self._footer_entries.append(encoded.footer_entry)
        self._page_offsets.append((row_count, encoded.page_offsets))
        self._key_lists.append(encoded.keys)
        self._index_size += encoded.keys.nbytes
        return row_count

    def _write_dictionary(self) -> None:
        """Write the column `dictionary` of the row groups that used it. Its first row has the value."""
        if self._dictionary is None or not self._page_offsets:
            return
        content, offsets = self._dictionary.encode()
        for index, (row_count, pages) in enumerate(self._page_offsets):
            start = self._add_part(
                parquet.encode_sparse_page(row_count, None if index else len(content))
            ).offset
            if index == 0:
                checksums = [
                    compute_checksum(memoryview(content)[slice(*bounds)]) for bounds in pairwise(offsets)
                ]
                page_entries = map(layout.PAGE_ENTRY.pack, offsets, [*checksums, 0])
                self._dictionary_entries.append(
                    b"".join([layout.PART_ENTRY.pack(*self._add_part(content)), *page_entries])
                )
            self._parquet_row_groups.append(parquet.encode_row_group(row_count, pages, (start, self._size)))
        self._page_offsets = []

    def _add_part(self, data: bytes) -> Part:
        self._parts.append(data)
        self._size += len(data)
        return Part(self._size - len(data), len(data), compute_checksum(data))
