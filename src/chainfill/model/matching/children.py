"""The contracts that factories have announced."""

import struct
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
from chainfill.model.matching.sealed_children import Creations, SealedChildren

_NO_SEALED_CHILDREN = SealedChildren()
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

    Each is either in `sealed`, or in a private table, the tail. A method that changes the set must not run
    concurrently with any other.
    """

    def __init__(self, sealed: SealedChildren = _NO_SEALED_CHILDREN) -> None:
        self.sealed = sealed
        self.tail_count = 0
        self._table = create_table(0)
        self._block_limit = -1
        """No creation block in the tail is higher."""
        self._update_descriptor()

    def __len__(self) -> int:
        return len(self.sealed) + self.tail_count

    def add(self, address: NDArray[np.uint8], block_number: NDArray[np.int64]) -> None:
        """Record announcements. Neither their order nor repetition changes the resulting set."""
        if len(address) != len(block_number):
            raise ValueError(f"address has {len(address)} rows, but block_number has {len(block_number)}")
        creations = Creations(address, block_number)
        if self.sealed.chunks and len(address):
            sealed_blocks = self.sealed.get_creation_blocks(address)
            is_earlier = block_number < sealed_blocks
            creations = creations.select(is_earlier | (sealed_blocks < 0))
            if is_earlier.any():
                self.sealed, removed = self.sealed.split(int(sealed_blocks[is_earlier].min()) - 1)
                creations = Creations.concatenate([*removed, creations])
                self._update_descriptor()
        self._add_to_tail(creations)

    def truncate(self, last_block: int) -> None:
        """Drop the children that were first announced above `last_block`."""
        if last_block < self._block_limit:
            self.tail_count = remove_above(self._table, self.tail_count, int(last_block))
            self._block_limit = last_block
        if last_block < self.sealed.last_block:
            self.sealed, removed = self.sealed.split(last_block)
            self._update_descriptor()
            self._add_to_tail(removed[0].slice(0, removed[0].count_through(last_block)))

    def replace_content(self, other: "ChildSet") -> None:
        """Take the content of `other`, which must not be used afterwards."""
        vars(self).update(vars(other))

    def get_creation_blocks(
        self, address: NDArray[np.uint8], rows: NDArray[np.int64] | None = None
    ) -> NDArray[np.int64]:
        """Return the creation block of each address, or of those at `rows`; -1 for one that is no child."""
        rows = np.arange(len(address)) if rows is None else np.ascontiguousarray(rows, np.int64)
        blocks = np.empty(len(rows), np.int64)
        find_values(self.descriptor, view_words(address), rows, blocks)
        self.sealed.fill_creation_blocks(address, rows, blocks)
        return blocks

    def get_tail(self) -> Creations:
        """Return views, valid until the set changes. Only `truncate` changes the order of addition."""
        table, count = self._table, self.tail_count
        return Creations(table.addresses[:count].view(np.uint8), table.values[:count])

    def list_creations(self, first_block: int, last_block: int) -> Creations:
        tail = self.get_tail()
        tail = tail.select((first_block <= tail.block_number) & (tail.block_number <= last_block))
        return Creations.concatenate([*self.sealed.list_creations(first_block, last_block), tail])

    def get_addresses(self, last_block: int) -> NDArray[np.uint8]:
        """Return a copy of the children created at or below `last_block`."""
        tail = self.get_tail()
        addresses = tail.address.compress(tail.block_number <= last_block, axis=0)
        sealed = [item.address for item in self.sealed.list_creations(0, last_block)]
        return np.concatenate([*sealed, addresses]) if sealed else addresses

    def count_children(self, last_block: int) -> int:
        count = self.sealed.count_children(last_block)
        if last_block >= self._block_limit:
            return count + self.tail_count
        return count + int(np.count_nonzero(self.get_tail().block_number <= last_block))

    def _add_to_tail(self, creations: Creations) -> None:
        if not creations.row_count:
            return
        if self.tail_count + creations.row_count > len(self._table.values):
            table, tail = create_table(self.tail_count + creations.row_count), self.get_tail()
            insert_minimum(table, 0, view_words(tail.address), tail.block_number)
            self._table = table
            self._update_descriptor()
        blocks = np.require(creations.block_number, np.int64, ["C", "W"])
        self.tail_count = insert_minimum(self._table, self.tail_count, view_words(creations.address), blocks)
        self._block_limit = max(self._block_limit, int(blocks.max()))

    def _update_descriptor(self) -> None:
        self.descriptor = describe_table(self._table) + struct.pack("q", self.sealed.descriptor)
        """For kernels: of the tail, then of `sealed`. It is valid until the set changes."""
