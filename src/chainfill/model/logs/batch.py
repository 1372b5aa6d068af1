"""`LogBatch`: logs as NumPy columns."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache
from operator import attrgetter
from typing import TYPE_CHECKING, Any, ClassVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from chainfill.model.logs.buffers import (
    ColumnArrays,
    ColumnBuffer,
    Columns,
    MaskedColumns,
    MergedColumns,
    gather_rows,
    import_kernels,
    pack_row_range,
    pad_row_count,
)
from chainfill.model.logs.columns import COLUMN_NAMES, COLUMN_TYPES, DATA, DATA_OFFSETS, ROW_BYTES
from chainfill.model.logs.serialization import (
    deserialize_columns,
    serialize_columns,
)
from chainfill.runtime.errors import ChainfillError

if TYPE_CHECKING:
    import pyarrow as pa

_FORMAT_TAG = b"CFL1"
MIN_LAZY_ROW_COUNT = 3072
"""The copy of a smaller batch fits in the CPU's cache."""
_get_fields = attrgetter(*COLUMN_NAMES)

PackedLogs = tuple[int, bytes]
"""The row count and the content of a `ColumnBuffer`."""


class ConflictingLogsError(ChainfillError):
    """Two different logs have the same block number, transaction index and log index."""


@dataclass(frozen=True, eq=False)
class LogBatch:
    """C-contiguous columns with one row per log. Derived batches may share memory with their origin.

    A derived batch is only a range of rows in `Columns`. It creates the array of a column on first use.
    """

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

    transactions: ClassVar["pa.Table | None"] = None
    """Set only on the result of `with_transactions`, and on its slices and concatenations."""

    if TYPE_CHECKING:

        @property
        def _rows(self) -> tuple[Columns, int, int]:
            """The columns, the first row and the end of the rows. It is no field, so `replace` omits it."""

    def __post_init__(self) -> None:
        self.__dict__["_rows"] = ColumnArrays(_get_fields(self)), 0, len(self.block_number)

    @staticmethod
    def view_rows(columns: Columns, start: int, stop: int) -> "LogBatch":
        logs = object.__new__(LogBatch)
        logs.__dict__["_rows"] = columns, start, stop
        return logs

    def __len__(self) -> int:
        _, start, stop = self._rows
        return stop - start

    def __eq__(self, other: object) -> bool:
        return (
            isinstance(other, LogBatch)
            and len(self) == len(other)
            and import_kernels().are_rows_equal(self.descriptor + other.descriptor)
        )

    def __reduce__(self) -> tuple[Any, ...]:
        return LogBatch, _get_fields(self)

    @property
    def descriptor(self) -> bytes:
        """The rows as an argument of a kernel. It is valid while this batch lives."""
        columns, start, stop = self._rows
        return columns.addresses + pack_row_range(start, stop - start)

    @property
    def data_size(self) -> int:
        columns, start, stop = self._rows
        return int(columns.data_offsets[stop] - columns.data_offsets[start])

    @property
    def nbytes(self) -> int:
        _, start, stop = self._rows
        return (stop - start) * ROW_BYTES + 8 + self.data_size

    @staticmethod
    @cache
    def empty() -> "LogBatch":
        return LogBatch.view_rows(ColumnBuffer(0, 0), 0, 0)

    @staticmethod
    def concatenate(batches: Sequence["LogBatch"]) -> "LogBatch":
        batches = list(filter(None, batches))
        if len(batches) <= 1:
            return batches[0] if batches else LogBatch.empty()
        logs = _copy_batches(batches)
        if batches[0].transactions is None:
            return logs
        import pyarrow

        return logs.with_transactions(pyarrow.concat_tables([batch.transactions for batch in batches]))

    def with_transactions(self, transactions: "pa.Table") -> "LogBatch":
        """Return a view that also has a row of transaction fields for each log."""
        logs = LogBatch.view_rows(*self._rows)
        logs.__dict__["transactions"] = transactions
        return logs

    def get_data(self, row: int) -> bytes:
        return self.data[self.data_offsets[row] : self.data_offsets[row + 1]].tobytes()

    def get_topics(self, row: int) -> list[bytes]:
        return [topic.tobytes() for topic in self.topics[row, : self.topic_count[row]]]

    def take(self, indexes: ArrayLike) -> "LogBatch":
        """Copy the rows at `indexes`, or those where a boolean `indexes` is true."""
        rows = np.asarray(indexes)
        rows = rows.nonzero()[0] if rows.dtype == bool else rows.astype(np.int64)
        columns, start, stop = self._rows
        if not len(rows):
            return LogBatch.empty()
        if isinstance(columns, MergedColumns):
            return LogBatch.view_rows(columns.gather_indexes(start, stop, rows), 0, len(rows))
        descriptor = self.descriptor
        if (data_size := import_kernels().locate_rows(descriptor, rows)) < 0:
            raise IndexError(f"an index is out of range for {len(self)} rows")
        return LogBatch.view_rows(gather_rows(descriptor, rows, data_size), 0, len(rows))

    def materialize(self) -> "LogBatch":
        """Copy the rows if they are still in the batches that they were merged from."""
        columns, start, stop = self._rows
        if isinstance(columns, MergedColumns):
            return LogBatch.view_rows(columns.gather_range(start, stop), 0, stop - start)
        return self

    def copy(self) -> "LogBatch":
        """Return a batch that does not keep the memory of this one's origin alive."""
        return _copy_batches([self])

    def slice(self, start: int, stop: int) -> "LogBatch":
        """Return a view of the rows `[start:stop]`."""
        rows = range(*self._rows[1:])[start:stop]
        logs = self._view_range(rows.start, rows.stop)
        if self.transactions is None or logs is self:
            return logs
        return logs.with_transactions(self.transactions.slice(rows.start, len(rows)))

    def slice_blocks(self, first_block: int, last_block: int) -> "LogBatch":
        """Return a view of the rows from `first_block` through `last_block`. The batch must be sorted."""
        columns, start, stop = self._rows
        blocks = columns.block_numbers
        if start < stop and blocks[start] < first_block:
            start = bisect_left(blocks, int(first_block), start, stop)
        if start < stop and blocks[stop - 1] > last_block:
            stop = bisect_right(blocks, int(last_block), start, stop)
        return self._view_range(start, stop)

    def with_source_mask(self, source_mask: NDArray[np.uint64]) -> "LogBatch":
        """Return a view with another `source_mask`."""
        columns, start, stop = self._rows
        if len(source_mask) != stop - start:
            raise ValueError(f"source_mask has {len(source_mask)} rows, but the batch has {stop - start}")
        if start == stop:
            return self
        return LogBatch.view_rows(MaskedColumns(columns, start, source_mask), start, stop)

    def select(self, source_mask: NDArray[np.uint64]) -> "LogBatch":
        """Return the rows where `source_mask` is non-zero, with that mask."""
        masked, rows = self.with_source_mask(source_mask), source_mask.astype(bool).nonzero()[0]
        return masked if len(rows) == len(source_mask) else masked.take(rows)

    def sort_unique(self) -> "LogBatch":
        """Sort by (block, transaction index, log index) and merge the copies of each log.

        A merged row has the union of the masks, and the timestamp of whichever copy knows it.
        Raises `ConflictingLogsError` if rows with one key differ in a hash, address, topic or data.
        """
        return LogBatch.merge([self])

    @staticmethod
    def merge(batches: Sequence["LogBatch"], drops_unmatched: bool = False) -> "LogBatch":
        """Return `concatenate(batches).sort_unique()`, copying each row once.

        `drops_unmatched` leaves out the rows whose `source_mask` is 0. Such a result is about to be stored,
        so a large one refers to `batches` until it is materialized, which can be done in slices.
        """
        if not (batches := list(filter(None, batches))):
            return LogBatch.empty()
        kernels, sources = import_kernels(), b"".join([batch.descriptor for batch in batches])
        if len(batches) == 1 and kernels.is_strictly_sorted(sources, drops_unmatched):
            return batches[0]
        length = sum(map(len, batches)) + 1
        work, index = np.empty((7, length), np.int64), np.empty((3, length), np.int64)
        row_count, copy_count = kernels.sort_rows(sources, drops_unmatched, work, index)
        logs = LogBatch.view_rows(MergedColumns(batches, sources, index, row_count), 0, row_count)
        if copy_count or not drops_unmatched or row_count < MIN_LAZY_ROW_COUNT:
            logs = logs.materialize()
        if copy_count:
            row, column = kernels.merge_copies(sources, work, copy_count, logs.descriptor)
            if row >= 0:
                raise ConflictingLogsError(
                    f"two logs with block_number {logs.block_number[row]}, transaction_index "
                    f"{logs.transaction_index[row]} and log_index {logs.log_index[row]} "
                    f"differ in {COLUMN_NAMES[column]}"
                )
        return logs

    def to_bytes(self) -> bytes:
        return serialize_columns(_FORMAT_TAG, COLUMN_TYPES, self._get_columns())

    @staticmethod
    def from_bytes(data: bytes | bytearray | memoryview) -> "LogBatch":
        """Invert `to_bytes`. Raises `CorruptColumnsError`."""
        return LogBatch(*deserialize_columns(_FORMAT_TAG, COLUMN_TYPES, data))

    def pack(self) -> PackedLogs:
        """`to_bytes` without compression or a checksum, for a TLS connection to the same release."""
        if not self:
            return 0, b""
        columns = ColumnBuffer(len(self), self.data_size)
        columns.clear()
        import_kernels().concatenate_rows(self.descriptor, columns.addresses)
        return len(self), bytes(columns.content)

    @staticmethod
    def unpack(row_count: int, content: bytes) -> "LogBatch":
        """Invert `pack`."""
        if not row_count:
            return LogBatch.empty()
        columns = ColumnBuffer(row_count, len(content) - pad_row_count(row_count) * ROW_BYTES)
        columns.content[:] = content
        return LogBatch.view_rows(columns, 0, row_count)

    def _view_range(self, start: int, stop: int) -> "LogBatch":
        columns, own_start, own_stop = self._rows
        if start == own_start and stop == own_stop:
            return self
        return LogBatch.view_rows(columns, start, stop) if start < stop else LogBatch.empty()

    def _get_columns(self) -> list[NDArray[Any]]:
        return [*_get_fields(self)[:DATA], self.data[: self.data_offsets[-1]]]


class _LazyColumn:
    """A non-data descriptor, so the array that it stores in the instance replaces it."""

    def __init__(self, column: int) -> None:
        self._column = column

    def __get__(self, logs: LogBatch | None, owner: type) -> Any:
        if logs is None:
            return self
        (columns, start, stop), column = logs._rows, self._column
        if column < DATA_OFFSETS:
            array = columns.get_column(column, start, stop)
        elif column == DATA:
            array = columns.get_column(column, columns.data_offsets[start], columns.data_offsets[stop])
        else:
            array = columns.get_column(column, start, stop + 1)
            if first_offset := columns.data_offsets[start]:
                array = array - first_offset
        logs.__dict__[COLUMN_NAMES[column]] = array
        return array


for _column, _name in enumerate(COLUMN_NAMES):
    setattr(LogBatch, _name, _LazyColumn(_column))


def _copy_batches(batches: Sequence[LogBatch]) -> LogBatch:
    columns = ColumnBuffer(sum(map(len, batches)), sum([batch.data_size for batch in batches]))
    import_kernels().concatenate_rows(b"".join([batch.descriptor for batch in batches]), columns.addresses)
    return LogBatch.view_rows(columns, 0, columns.row_capacity)
