"""The contracts that factories have announced."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs.serialization import ColumnType, deserialize_columns, serialize_columns
from chainfill.model.matching.address_table import (
    create_table,
    describe_table,
    find_values,
    insert_minimum,
    remove_above,
    view_words,
)

_FORMAT_TAG = b"CFC1"
_COLUMN_TYPES: list[ColumnType] = [(np.uint8, (20,)), (np.int64, ()), (np.uint8, ())]


@dataclass(frozen=True, slots=True, eq=False)
class Children:
    """Announcements, one per row. A child that was announced twice has two rows."""

    address: NDArray[np.uint8]
    block_number: NDArray[np.int64]
    source_index: NDArray[np.uint8]

    def __len__(self) -> int:
        return len(self.block_number)

    @staticmethod
    def empty() -> "Children":
        return Children(np.empty((0, 20), np.uint8), np.empty(0, np.int64), np.empty(0, np.uint8))

    @staticmethod
    def concatenate(parts: Sequence["Children"]) -> "Children":
        if not parts:
            return Children.empty()
        return Children(
            np.concatenate([part.address for part in parts]),
            np.concatenate([part.block_number for part in parts]),
            np.concatenate([part.source_index for part in parts]),
        )

    def take(self, indexes: NDArray[np.int64] | NDArray[np.bool_]) -> "Children":
        """Copy the rows at `indexes`, or those where a boolean `indexes` is true."""
        rows = np.arange(len(self))[indexes]
        return Children(self.address[rows], self.block_number[rows], self.source_index[rows])

    def to_bytes(self) -> bytes:
        return serialize_columns(
            _FORMAT_TAG, _COLUMN_TYPES, [self.address, self.block_number, self.source_index]
        )

    @staticmethod
    def from_bytes(data: bytes | bytearray | memoryview) -> "Children":
        """Invert `to_bytes`. Raises `CorruptColumnsError`."""
        return Children(*deserialize_columns(_FORMAT_TAG, _COLUMN_TYPES, data))


class ChildSet:
    """The children of one source, each with its lowest creation block.

    `add` and `truncate` must not run concurrently with any other method.
    """

    def __init__(self) -> None:
        self._table = create_table(0)
        self.descriptor = describe_table(self._table)
        """For kernels. It is valid until the next `add`."""
        self._count = 0
        self._block_limit = -1
        """No creation block is higher."""

    def __len__(self) -> int:
        return self._count

    def add(self, address: NDArray[np.uint8], block_number: NDArray[np.int64]) -> None:
        """Record announcements. Neither their order nor repetition changes the resulting set."""
        if len(address) != len(block_number):
            raise ValueError(f"address has {len(address)} rows, but block_number has {len(block_number)}")
        if not len(address):
            return
        if self._count + len(address) > len(self._table.values):
            table = create_table(self._count + len(address))
            insert_minimum(table, 0, self._table.addresses[: self._count], self._get_blocks())
            self._table, self.descriptor = table, describe_table(table)
        blocks = np.require(block_number, np.int64, ["C", "W"])
        self._count = insert_minimum(self._table, self._count, view_words(address), blocks)
        self._block_limit = max(self._block_limit, int(blocks.max()))

    def truncate(self, last_block: int) -> None:
        """Drop the children that were first announced above `last_block`."""
        if last_block < self._block_limit:
            self._count = remove_above(self._table, self._count, int(last_block))
            self._block_limit = last_block

    def get_creation_blocks(
        self, address: NDArray[np.uint8], rows: NDArray[np.int64] | None = None
    ) -> NDArray[np.int64]:
        """Return the creation block of each address, or of those at `rows`; -1 for one that is no child."""
        rows = np.arange(len(address)) if rows is None else np.ascontiguousarray(rows, np.int64)
        blocks = np.empty(len(rows), np.int64)
        find_values(self.descriptor, view_words(address), rows, blocks)
        return blocks

    def get_addresses(self, last_block: int) -> NDArray[np.uint8]:
        """Return the children created at or below `last_block`."""
        addresses = self._table.addresses[: self._count].view(np.uint8)
        return addresses.compress(self._get_blocks() <= last_block, axis=0)

    def count_children(self, last_block: int) -> int:
        if last_block >= self._block_limit:
            return self._count
        return int(np.count_nonzero(self._get_blocks() <= last_block))

    def _get_blocks(self) -> NDArray[np.int64]:
        return self._table.values[: self._count]
