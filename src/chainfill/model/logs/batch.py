"""`LogBatch`: logs as NumPy columns."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cache
from itertools import accumulate
from operator import attrgetter
from types import ModuleType
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from chainfill.model.logs.serialization import (
    ColumnType,
    deserialize_columns,
    pack_columns,
    serialize_columns,
    unpack_columns,
)
from chainfill.runtime.errors import ChainfillError

MAX_TOPIC_COUNT = 4

ROW_COLUMNS: dict[str, ColumnType] = {
    "block_number": (np.int64, ()),
    "block_timestamp": (np.int64, ()),
    "transaction_index": (np.uint32, ()),
    "log_index": (np.uint32, ()),
    "block_hash": (np.uint8, (32,)),
    "transaction_hash": (np.uint8, (32,)),
    "address": (np.uint8, (20,)),
    "topic_count": (np.uint8, ()),
    "topics": (np.uint8, (MAX_TOPIC_COUNT, 32)),
    "source_mask": (np.uint64, ()),
}
"""The columns that have one fixed-size value per log, in the order of the fields of `LogBatch`."""
ROW_SIZES = tuple(np.dtype(dtype).itemsize * math.prod(shape) for dtype, shape in ROW_COLUMNS.values())

_ROW_BYTES = sum(ROW_SIZES) + 8
_FORMAT_TAG = b"CFL1"
_COLUMN_TYPES: list[ColumnType] = [*ROW_COLUMNS.values(), (np.int64, ()), (np.uint8, ())]
_get_row_columns = attrgetter(*ROW_COLUMNS)


class ConflictingLogsError(ChainfillError):
    """Two different logs have the same block number, transaction index and log index."""


# Not frozen, which would triple the cost of each of the dozens of batches that a response leads to.
@dataclass(slots=True, eq=False)
class LogBatch:
    """C-contiguous columns with one row per log. Derived batches may share memory with their origin."""

    block_number: NDArray[np.int64]
    block_timestamp: NDArray[np.int64]
    """0 where unknown."""
    transaction_index: NDArray[np.uint32]
    log_index: NDArray[np.uint32]
    block_hash: NDArray[np.uint8]
    transaction_hash: NDArray[np.uint8]
    address: NDArray[np.uint8]
    topic_count: NDArray[np.uint8]
    topics: NDArray[np.uint8]
    """Shape (rows, 4, 32). Unused topics are zero."""
    source_mask: NDArray[np.uint64]
    """One bit per source that the log matches; 0 until matched."""
    data_offsets: NDArray[np.int64]
    """Row i has `data[data_offsets[i]:data_offsets[i + 1]]`. The first offset is 0."""
    data: NDArray[np.uint8]

    def __len__(self) -> int:
        return len(self.block_number)

    def __eq__(self, other: object) -> bool:
        return (
            isinstance(other, LogBatch)
            and len(self) == len(other)
            and all(
                left.tobytes() == right.tobytes()
                for left, right in zip(self._get_columns(), other._get_columns(), strict=True)
            )
        )

    @property
    def nbytes(self) -> int:
        return len(self) * _ROW_BYTES + 8 + self.data_offsets.item(-1)

    @staticmethod
    @cache
    def empty() -> "LogBatch":
        return LogBatch(*_allocate_columns(np.zeros(1, np.int64)))

    @staticmethod
    def concatenate(batches: Sequence["LogBatch"]) -> "LogBatch":
        batches = [batch for batch in batches if len(batch)]
        if len(batches) <= 1:
            return batches[0] if batches else LogBatch.empty()
        columns = [*map(np.concatenate, zip(*map(_get_row_columns, batches), strict=True))]
        data_lengths = np.concatenate([np.diff(batch.data_offsets) for batch in batches])
        data = np.concatenate([batch.data[: batch.data_offsets[-1]] for batch in batches])
        columns += [_compute_offsets(data_lengths), data]
        return LogBatch(*columns)

    def get_data(self, row: int) -> bytes:
        return self.data[self.data_offsets[row] : self.data_offsets[row + 1]].tobytes()

    def get_topics(self, row: int) -> list[bytes]:
        return [topic.tobytes() for topic in self.topics[row, : self.topic_count[row]]]

    def take(self, indexes: ArrayLike) -> "LogBatch":
        """Copy the rows at `indexes`, or those where a boolean `indexes` is true."""
        rows = np.asarray(indexes)
        return _BatchTable([self]).take(rows.nonzero()[0] if rows.dtype == bool else rows)

    def copy(self) -> "LogBatch":
        """Return a batch that does not keep the memory of this one's origin alive."""
        return LogBatch(*[column.copy() for column in self._get_columns()])

    def slice(self, start: int, stop: int) -> "LogBatch":
        """Return a view of the rows `[start:stop]`."""
        start, stop, _ = slice(start, stop).indices(row_count := len(self.block_number))
        if stop - start == row_count:
            return self
        if stop <= start:
            return LogBatch.empty()
        rows, offsets = slice(start, stop), self.data_offsets[start : stop + 1]
        data_start = offsets.item(0)
        return LogBatch(
            self.block_number[rows],
            self.block_timestamp[rows],
            self.transaction_index[rows],
            self.log_index[rows],
            self.block_hash[rows],
            self.transaction_hash[rows],
            self.address[rows],
            self.topic_count[rows],
            self.topics[rows],
            self.source_mask[rows],
            offsets - data_start if data_start else offsets,
            self.data[data_start : offsets.item(-1)],
        )

    def slice_blocks(self, first_block: int, last_block: int) -> "LogBatch":
        """Return a view of the rows from `first_block` through `last_block`. The batch must be sorted."""
        blocks = self.block_number
        if not len(blocks):
            return self
        start = 0 if first_block <= blocks.item(0) else int(blocks.searchsorted(first_block, "left"))
        stop = len(blocks) if last_block >= blocks.item(-1) else int(blocks.searchsorted(last_block, "right"))
        return self.slice(start, stop)

    def select(self, source_mask: NDArray[np.uint64]) -> "LogBatch":
        """Return the rows where `source_mask` is non-zero, with that mask."""
        masked = replace(self, source_mask=source_mask)
        is_selected = source_mask != 0
        return masked if is_selected.all() else masked.take(is_selected)

    def sort_unique(self) -> "LogBatch":
        """Sort by (block, transaction index, log index) and merge the copies of each log.

        A merged row has the union of the masks, and the timestamp of whichever copy knows it.
        Raises `ConflictingLogsError` if rows with one key differ in a hash, address, topic or data.
        """
        return LogBatch.merge([self])

    @staticmethod
    def merge(batches: Sequence["LogBatch"], drops_unmatched: bool = False) -> "LogBatch":
        """Return `concatenate(batches).sort_unique()`, copying each row once.

        `drops_unmatched` leaves out the rows whose `source_mask` is 0.
        """
        batches = [batch for batch in batches if len(batch)] or [LogBatch.empty()]
        if len(batches) == 1 and batches[0]._is_strictly_sorted():
            return batches[0].select(batches[0].source_mask) if drops_unmatched else batches[0]
        return _BatchTable(batches).merge(drops_unmatched)

    def to_bytes(self) -> bytes:
        return serialize_columns(_FORMAT_TAG, _COLUMN_TYPES, self._get_columns())

    @staticmethod
    def from_bytes(data: bytes | bytearray | memoryview) -> "LogBatch":
        """Invert `to_bytes`. Raises `CorruptColumnsError`."""
        return LogBatch(*deserialize_columns(_FORMAT_TAG, _COLUMN_TYPES, data))

    def pack(self) -> bytearray:
        """`to_bytes` without compression or a checksum, for a TLS connection."""
        return pack_columns(_COLUMN_TYPES, self._get_columns())

    @staticmethod
    def unpack(data: bytearray) -> "LogBatch":
        """Invert `pack`. The result is a view of `data`."""
        return LogBatch(*unpack_columns(_COLUMN_TYPES, data))

    def _is_strictly_sorted(self) -> bool:
        keys = self.block_number, self.transaction_index, self.log_index
        return len(self) < 2 or _import_kernels().is_strictly_sorted(*keys)

    def _get_columns(self) -> list[NDArray[Any]]:
        return [*_get_row_columns(self), self.data_offsets, self.data[: self.data_offsets[-1]]]


@cache
def _import_kernels() -> ModuleType:
    """Deferred: importing Numba would slow every process that only reads the config."""
    from chainfill.model.logs import gather

    return gather


class _BatchTable:
    """The rows of several batches, indexed as if they were concatenated."""

    def __init__(self, batches: Sequence[LogBatch]) -> None:
        self._kernels = _import_kernels()
        # The last row describes the output of `take`.
        self._table = np.empty((len(batches) + 1, self._kernels.TABLE_WIDTH), np.int64)
        self._starts = np.array([0, *accumulate(map(len, batches))], np.int64)
        self._columns = [tuple(map(np.ascontiguousarray, batch._get_columns())) for batch in batches]
        for index, columns in enumerate(self._columns):
            if not self._kernels.describe_columns(self._table, index, columns):
                raise ValueError(f"the columns of a batch of {len(columns[0])} rows have inconsistent sizes")

    def merge(self, drops_unmatched: bool) -> LogBatch:
        kernels, row_count = self._kernels, int(self._starts[-1])
        entries = np.empty((2, row_count, 3), np.int64)
        order = np.empty(row_count + 2, np.int64)
        half, row_count = kernels.sort_rows(self._table[:-1], entries, order, drops_unmatched)
        copies = entries[1 - half]
        unique_count = kernels.drop_copies(entries[half, :row_count], order, copies)
        logs = self.take(order[:unique_count])
        row, column = kernels.merge_copies(self._table, self._starts, copies[: row_count - unique_count])
        if row >= 0:
            column_name = [*ROW_COLUMNS, "data_offsets", "data"][column]
            raise ConflictingLogsError(
                f"two logs with block_number {logs.block_number[row]}, transaction_index "
                f"{logs.transaction_index[row]} and log_index {logs.log_index[row]} differ in {column_name}"
            )
        return logs

    def take(self, indexes: NDArray[Any]) -> LogBatch:
        indexes = np.ascontiguousarray(indexes, np.int64)
        row_count = len(indexes)
        locations, data_offsets = np.empty((row_count, 2), np.int32), np.empty(row_count + 1, np.int64)
        if not self._kernels.locate_rows(self._table, self._starts, indexes, locations, data_offsets):
            raise IndexError(f"an index is out of range for {self._starts[-1]} rows")
        columns = _allocate_columns(data_offsets)
        self._kernels.describe_columns(self._table, -1, columns)
        self._kernels.copy_rows(self._table, locations)
        return LogBatch(*columns)


def _allocate_columns(data_offsets: NDArray[np.int64]) -> tuple[NDArray[Any], ...]:
    """Return the fields of a batch with these `data_offsets`. The others are uninitialized."""
    row_count = len(data_offsets) - 1
    columns = [np.empty((row_count, *shape), dtype) for dtype, shape in ROW_COLUMNS.values()]
    return *columns, data_offsets, np.empty(data_offsets.item(-1), np.uint8)


def _compute_offsets(lengths: NDArray[np.int64]) -> NDArray[np.int64]:
    offsets = np.zeros(len(lengths) + 1, np.int64)
    np.cumsum(lengths, out=offsets[1:])
    return offsets
