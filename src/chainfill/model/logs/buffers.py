"""The memory behind a `LogBatch`."""

import ctypes
import struct
from collections.abc import Sequence
from functools import cache, cached_property
from types import ModuleType
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs.columns import (
    BLOCK_NUMBER,
    COLUMN_TYPES,
    DATA,
    DATA_OFFSETS,
    FIRST_ROW,
    ROW_BYTES,
    SOURCE_MASK,
    STRIDES,
    TOPIC_LINKS,
)

_ADDRESSES = struct.Struct(f"{FIRST_ROW}q")
_CACHE_LINE_SIZE = 64
# The widest column comes first, so that no topic or hash spans two cache lines.
_ORDER = sorted(range(len(STRIDES)), key=lambda column: -STRIDES[column])
_PRECEDING_BYTES = [
    sum(STRIDES[other] for other in _ORDER[: _ORDER.index(column)]) for column in range(len(STRIDES))
]
_LAYOUTS = [
    (np.dtype(dtype), shape, STRIDES[index] or 1) for index, (dtype, shape) in enumerate(COLUMN_TYPES)
]

_BLOCK_NUMBER_BYTES, _DATA_OFFSET_BYTES = _PRECEDING_BYTES[BLOCK_NUMBER], _PRECEDING_BYTES[DATA_OFFSETS]

pack_row_range = struct.Struct("2q").pack


@cache
def import_kernels() -> ModuleType:
    """Deferred: importing Numba would slow every process that only reads the config."""
    from chainfill.model.logs import gather

    return gather


def get_buffer_address(array: NDArray[Any]) -> int:
    """`array` is contiguous, writable and not empty. `array.ctypes.data` takes several times as long."""
    return ctypes.addressof(ctypes.c_char.from_buffer(array))  # type: ignore[arg-type]


def join_fields(values: Sequence[int]) -> int:
    """Return an integer with 64 bits for each column, so that one operation computes all addresses."""
    return sum(value << 64 * column for column, value in enumerate(values))


def encode_addresses(fields: int) -> bytes:
    return fields.to_bytes(_ADDRESSES.size, "little")


_COLUMN_ONES, _COLUMN_STARTS = join_fields([1] * len(STRIDES)), join_fields(_PRECEDING_BYTES)


def pad_row_count(row_count: int) -> int:
    """Leave room for the last data offset, and align every column."""
    return row_count + 8 & -8


def view_column(memory: NDArray[Any], offset: int, column: int, start: int, stop: int) -> NDArray[Any]:
    """Return the rows `[start:stop]` of the column that starts at byte `offset` of `memory`."""
    dtype, shape, size = _LAYOUTS[column]
    return np.ndarray((stop - start, *shape), dtype, memory, offset + start * size)


class Columns(Protocol):
    block_numbers: Any
    data_offsets: Any
    """Sequences of integers, by row."""

    @property
    def addresses(self) -> bytes:
        """The start of a descriptor. It is valid while this object lives."""

    def get_column(self, column: int, start: int, stop: int) -> NDArray[Any]:
        """Return a view of the rows `[start:stop]`, or of those bytes of `DATA`."""


class ColumnArrays:
    """Columns that are separate arrays."""

    def __init__(self, arrays: Sequence[NDArray[Any]]) -> None:
        self._arrays = arrays
        self.block_numbers, self.data_offsets = arrays[BLOCK_NUMBER], arrays[DATA_OFFSETS]

    @cached_property
    def addresses(self) -> bytes:
        arrays = tuple(map(np.ascontiguousarray, self._arrays))
        # Of two threads, both use the copies that stay referenced.
        arrays = self.__dict__.setdefault("_contiguous_arrays", arrays)
        addresses = np.zeros(FIRST_ROW, np.int64)
        if not import_kernels().describe_arrays(addresses, arrays):
            raise ValueError(f"the columns of a batch of {len(arrays[0])} rows have inconsistent sizes")
        return addresses.tobytes()

    def get_column(self, column: int, start: int, stop: int) -> NDArray[Any]:
        return self._arrays[column][start:stop]


class ColumnBuffer:
    """Uninitialized columns in one allocation. A view of one column keeps all of them in memory."""

    __slots__ = (
        "_length",
        "_memory",
        "_padding",
        "addresses",
        "block_numbers",
        "data_capacity",
        "data_offsets",
        "nbytes",
        "row_capacity",
    )

    def __init__(self, row_capacity: int, data_capacity: int, has_topic_links: bool = False) -> None:
        self.row_capacity, self.data_capacity = row_capacity, data_capacity
        length = pad_row_count(row_capacity)
        size = length * ROW_BYTES + data_capacity
        self.nbytes = size + 4 * length * has_topic_links + _CACHE_LINE_SIZE
        self._memory = memory = np.empty(self.nbytes + 7 >> 3, np.int64)
        address = get_buffer_address(memory)
        padding = -address % _CACHE_LINE_SIZE
        self._padding, self._length = padding, length
        links = address + padding + size if has_topic_links else 0
        self.addresses = encode_addresses(
            (address + padding) * _COLUMN_ONES + length * _COLUMN_STARTS + (links << 64 * TOPIC_LINKS)
        )
        words = memory.data
        self.block_numbers = words[padding + length * _BLOCK_NUMBER_BYTES >> 3 :]
        self.data_offsets = words[padding + length * _DATA_OFFSET_BYTES >> 3 :]
        self.data_offsets[0] = 0

    @property
    def content(self) -> memoryview:
        return self._memory.data.cast("B")[self._padding :][: self.nbytes - _CACHE_LINE_SIZE]

    def clear(self) -> None:
        self._memory.fill(0)

    def get_column(self, column: int, start: int, stop: int) -> NDArray[Any]:
        return view_column(
            self._memory, self._padding + self._length * _PRECEDING_BYTES[column], column, start, stop
        )


class MaskedColumns:
    """`columns` with `source_mask` in place of their own, from `first_row` on."""

    __slots__ = ("_columns", "_first_row", "_source_mask", "block_numbers", "data_offsets")

    def __init__(self, columns: Columns, first_row: int, source_mask: NDArray[np.uint64]) -> None:
        self._columns, self._first_row = columns, first_row
        is_usable = source_mask.flags.carray and source_mask.dtype is _LAYOUTS[SOURCE_MASK][0]
        self._source_mask = source_mask if is_usable else source_mask.astype(np.uint64)
        self.block_numbers, self.data_offsets = columns.block_numbers, columns.data_offsets

    @property
    def addresses(self) -> bytes:
        addresses = bytearray(self._columns.addresses)
        address = get_buffer_address(self._source_mask) - 8 * self._first_row
        struct.pack_into("q", addresses, 8 * SOURCE_MASK, address)
        return bytes(addresses)

    def get_column(self, column: int, start: int, stop: int) -> NDArray[Any]:
        if column == SOURCE_MASK:
            return self._source_mask[start - self._first_row : stop - self._first_row]
        return self._columns.get_column(column, start, stop)


class MergedColumns:
    """Rows that are still in the batches that they were merged from. Each use copies what it reads.

    A reader that takes a few thousand rows at a time finds their copy in the CPU's cache.
    """

    def __init__(self, batches: object, sources: bytes, index: NDArray[np.int64], row_count: int) -> None:
        """`sources` has the descriptors of `batches`, and `index` is from `sort_rows`."""
        self._batches, self._sources = batches, sources
        self._locations = index[0, :row_count]
        self.block_numbers, self.data_offsets = index[1], index[2]

    @cached_property
    def addresses(self) -> bytes:
        columns: ColumnBuffer = self.__dict__.setdefault("_copy", self.gather_range(0, len(self._locations)))
        return columns.addresses

    def get_column(self, column: int, start: int, stop: int) -> NDArray[Any]:
        if column in (BLOCK_NUMBER, DATA_OFFSETS):
            array: NDArray[Any] = self.data_offsets if column == DATA_OFFSETS else self.block_numbers
            return array[start:stop]
        if column == DATA:
            return self.gather_range(0, len(self._locations)).get_column(column, start, stop)
        dtype, shape, _ = _LAYOUTS[column]
        array = np.empty((stop - start, *shape), dtype)
        import_kernels().copy_column(
            self._sources, self._locations[start:stop], column, get_buffer_address(array)
        )
        return array

    def gather_range(self, start: int, stop: int) -> ColumnBuffer:
        data_size = self.data_offsets.item(stop) - self.data_offsets.item(start)
        return gather_rows(self._sources, self._locations[start:stop], data_size)

    def gather_indexes(self, start: int, stop: int, indexes: NDArray[np.int64]) -> ColumnBuffer:
        """Raises `IndexError`."""
        locations = self._locations[start:stop][indexes]
        return gather_rows(
            self._sources, locations, import_kernels().sum_data_sizes(self._sources, locations)
        )


def gather_rows(sources: bytes, locations: NDArray[np.int64], data_size: int) -> ColumnBuffer:
    columns = ColumnBuffer(len(locations), data_size)
    import_kernels().copy_rows(sources, locations, columns.addresses)
    return columns
