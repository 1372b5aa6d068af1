"""The older children of a set, in immutable arrays that processes can share. See journal/shared-children.md.

The children are distinct and ordered by creation block. They are divided into chunks of equal length. An
index has the slots of an `AddressTable` for consecutive chunks, and refers to their entries.
"""

import secrets
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.matching.address_table import (
    ABSENT,
    AddressWords,
    TableView,
    has_equal_addresses,
    hash_address,
    view_words,
)
from chainfill.runtime.jit import inline_subroutine, kernel, subroutine
from chainfill.runtime.memory import get_address, load32, load64, prefetch, store32, store64

ENTRY_BYTES = 28
_BATCH_SIZE = 128
SEALED_WORK_LENGTH = 2 * _BATCH_SIZE
_HASH_KEY_BYTES = 64
_HEADER_LENGTH, _INDEX_LENGTH = 2, 4
"""In a descriptor: the index count and the chunk length's logarithm, then `_read_index`'s fields."""


class Creations(NamedTuple):
    address: NDArray[np.uint8]
    block_number: NDArray[np.int64]

    @staticmethod
    def concatenate(parts: Sequence["Creations"]) -> "Creations":
        return Creations(
            np.concatenate([np.empty((0, 20), np.uint8), *(part.address for part in parts)]),
            np.concatenate([np.empty(0, np.int64), *(part.block_number for part in parts)]),
        )

    @property
    def row_count(self) -> int:
        return len(self.block_number)

    def slice(self, start: int, stop: int | None = None) -> "Creations":
        return Creations(self.address[start:stop], self.block_number[start:stop])

    def take(self, rows: NDArray[np.int64]) -> "Creations":
        return Creations(self.address.take(rows, axis=0), self.block_number.take(rows))

    def select(self, is_selected: NDArray[np.bool_]) -> "Creations":
        return self if is_selected.all() else self.take(is_selected.nonzero()[0])

    def sort_by_block(self) -> "Creations":
        is_sorted = (self.block_number[:-1] <= self.block_number[1:]).all()
        return self if is_sorted else self.take(self.block_number.argsort(kind="stable"))

    def count_through(self, last_block: int) -> int:
        """The rows must be sorted by block."""
        return int(self.block_number.searchsorted(last_block, "right"))


def view_creations(memory: NDArray[np.uint8]) -> Creations:
    """The layout of a chunk: all blocks, then all addresses."""
    size = 8 * (len(memory) // ENTRY_BYTES)
    return Creations(memory[size:].reshape(-1, 20), memory[:size].view(np.int64))


class Chunk(NamedTuple):
    key: str
    """A hash of its entries and of all earlier ones."""
    creations: Creations
    """A power of two of them, from `view_creations`."""

    @property
    def last_block(self) -> int:
        return int(self.creations.block_number[-1])


class ChunkIndex(NamedTuple):
    chunks: range
    """After a truncation, the last of them may no longer be in the set."""
    last_key: str
    """Of the last of `chunks`."""
    memory: NDArray[np.uint8]


def get_index_size(chunks: Sequence[Chunk]) -> int:
    return _HASH_KEY_BYTES + (8 << (len(chunks) * chunks[0].creations.row_count - 1).bit_length())


def fill_index(chunks: Sequence[Chunk], earlier: Sequence[ChunkIndex], memory: NDArray[np.uint8]) -> None:
    """`memory` has `get_index_size` zero bytes. One of `earlier` may be a prefix, which is then copied."""
    indexed_count = 0
    memory[:_HASH_KEY_BYTES].view("u8")[:] = np.frombuffer(secrets.token_bytes(_HASH_KEY_BYTES), "u8") | 1
    for index in earlier:
        count = len(index.chunks)
        if (
            count < len(chunks)
            and chunks[count - 1].key == index.last_key
            and len(index.memory) == len(memory)
        ):
            memory[:], indexed_count = index.memory, count
    work, length = np.empty(_BATCH_SIZE, np.int64), chunks[0].creations.row_count
    for number, chunk in enumerate(chunks[indexed_count:], indexed_count):
        _insert_entries(memory, chunk.creations.address.ctypes.data, number * length, length, work)


class SealedChildren:
    def __init__(self, chunks: Sequence[Chunk] = (), indexes: Sequence[ChunkIndex] = ()) -> None:
        """A lookup needs `indexes` that cover all `chunks`."""
        self.chunks = tuple(chunks)
        self.indexes = tuple(index for index in indexes if index.chunks.start < len(chunks))
        self._last_blocks = [chunk.last_block for chunk in chunks]
        self._chunk_length = chunks[0].creations.row_count if chunks else 0
        self.descriptor = 0
        """The address of the argument of `find_sealed_values`, which is valid while this object lives."""
        if chunks:
            self._chunk_addresses = np.array([item.block_number.ctypes.data for _, item in chunks])
            fields = [len(self.indexes), self._chunk_length.bit_length() - 1]
            for numbers, _, memory in self.indexes:
                fields += [
                    memory.ctypes.data,
                    (len(memory) - _HASH_KEY_BYTES) // 4 - 1,
                    self._chunk_addresses.ctypes.data + 8 * numbers.start,
                    (min(numbers.stop, len(chunks)) - numbers.start) * self._chunk_length,
                ]
            self._fields = np.array(fields, np.int64)
            self.descriptor = self._fields.ctypes.data

    def __len__(self) -> int:
        return len(self.chunks) * self._chunk_length

    @property
    def key(self) -> str:
        return self.chunks[-1].key if self.chunks else ""

    @property
    def last_block(self) -> int:
        return self._last_blocks[-1] if self.chunks else -1

    def split(self, last_block: int) -> tuple["SealedChildren", list[Creations]]:
        """Return the chunks that end at or below `last_block`, and the entries of each other one."""
        count = bisect_right(self._last_blocks, last_block)
        removed = [chunk.creations for chunk in self.chunks[count:]]
        return SealedChildren(self.chunks[:count], self.indexes) if removed else self, removed

    def count_children(self, last_block: int) -> int:
        count = bisect_right(self._last_blocks, last_block)
        partial_counts = (chunk.creations.count_through(last_block) for chunk in self.chunks[count:][:1])
        return count * self._chunk_length + sum(partial_counts)

    def list_creations(self, first_block: int, last_block: int) -> list[Creations]:
        start, stop = bisect_left(self._last_blocks, first_block), bisect_right(self._last_blocks, last_block)
        return [
            item.slice(item.count_through(first_block - 1), item.count_through(last_block))
            for _, item in self.chunks[start : stop + 1]
        ]

    def find_chunk_end(self, first_block: int) -> int | None:
        """Return the lowest block at or above `first_block` in which a chunk ends."""
        return next(iter(self._last_blocks[bisect_left(self._last_blocks, first_block) :]), None)

    def fill_creation_blocks(
        self, address: NDArray[np.uint8], rows: NDArray[np.int64], blocks: NDArray[np.int64]
    ) -> None:
        """Where `blocks[i]` is -1 and `address[rows[i]]` is a child, set it to the creation block."""
        if self.chunks:
            work = np.empty(SEALED_WORK_LENGTH, np.int64)
            _find_values(self.descriptor, view_words(address), rows, blocks, work)

    def get_creation_blocks(self, address: NDArray[np.uint8]) -> NDArray[np.int64]:
        blocks = np.full(len(address), ABSENT, np.int64)
        self.fill_creation_blocks(address, np.arange(len(address)), blocks)
        return blocks

    def has_common_child(self, other: "SealedChildren") -> bool:
        smaller, larger = sorted((self, other), key=len)
        return any((larger.get_creation_blocks(item.address) >= 0).any() for _, item in smaller.chunks)


def warm_up_sealed_children() -> None:
    chunks = [Chunk("", view_creations(np.zeros(2 * ENTRY_BYTES, np.uint8)))]
    fill_index(chunks, (), memory := np.zeros(get_index_size(chunks), np.uint8))
    SealedChildren(chunks, [ChunkIndex(range(1), "", memory)]).get_creation_blocks(
        np.zeros((1, 20), np.uint8)
    )


@inline_subroutine
def _view_index(memory: int, mask: int) -> TableView:
    return memory, memory + _HASH_KEY_BYTES, 0, 0, mask


@inline_subroutine
def _read_index(fields: int) -> tuple[TableView, int, int]:
    """Return its slots, the address of the addresses of its chunks, and the number of valid entries."""
    return _view_index(load64(fields), load64(fields + 8)), load64(fields + 16), load64(fields + 24)


@inline_subroutine
def _locate_entry(chunks: int, chunk_bits: int, entry: int) -> tuple[int, int]:
    """Return where the entry's address and its block are."""
    chunk, offset = load64(chunks + 8 * (entry >> chunk_bits)), entry & (1 << chunk_bits) - 1
    return chunk + (8 << chunk_bits) + 20 * offset, chunk + 8 * offset


@inline_subroutine
def _find_candidate(table: TableView, entry_count: int, address_hash: int, slot: int) -> tuple[int, int]:
    """Return the first slot from `slot` on that has the hash's bits and its entry, which may be `ABSENT`."""
    _, slots, _, _, mask = table
    while True:
        content = load32(slots + 4 * (slot & mask))
        if content == 0 or (content ^ address_hash >> 31 <= mask and content & mask <= entry_count):
            return slot & mask, (content & mask) - 1
        slot += 1


@subroutine
def find_sealed_values(
    descriptor: int, addresses: int, rows: int, count: int, output: int, work: int
) -> None:
    """Like `find_row_values`, for the rows whose `output` is `ABSENT`. `descriptor` may be 0."""
    positions, hashes = work, work + 8 * _BATCH_SIZE
    for start in range(0, count if descriptor else 0, _BATCH_SIZE):
        chunk_bits = load64(descriptor + 8)
        for number in range(load64(descriptor)):
            table, chunks, entry_count = _read_index(
                descriptor + 8 * (_HEADER_LENGTH + _INDEX_LENGTH * number)
            )
            size = 0
            for position in range(8 * start, 8 * min(start + _BATCH_SIZE, count), 8):
                store64(positions + size, position)
                size += 8 * (load64(output + position) == ABSENT)
            # Each pass prefetches what the next reads, so that the cache misses overlap.
            for item in range(0, size, 8):
                address_hash = hash_address(table, addresses + 20 * load64(rows + load64(positions + item)))
                store64(hashes + item, address_hash)
                prefetch(table[1] + 4 * (address_hash & table[4]))
            candidate_size = 0
            for item in range(0, size, 8):
                address_hash = load64(hashes + item)
                entry = _find_candidate(table, entry_count, address_hash, address_hash)[1]
                entry_address, value_address = _locate_entry(chunks, chunk_bits, max(entry, 0))
                prefetch(entry_address)
                prefetch(value_address)
                store64(positions + candidate_size, load64(positions + item))
                store64(hashes + candidate_size, address_hash)
                candidate_size += 8 * (entry != ABSENT)
            for item in range(0, candidate_size, 8):
                position, address_hash = load64(positions + item), load64(hashes + item)
                slot, entry = _find_candidate(table, entry_count, address_hash, address_hash)
                while entry != ABSENT:
                    entry_address, value_address = _locate_entry(chunks, chunk_bits, entry)
                    if has_equal_addresses(entry_address, addresses + 20 * load64(rows + position)):
                        store64(output + position, load64(value_address))
                        break
                    slot, entry = _find_candidate(table, entry_count, address_hash, slot + 1)


@kernel
def _find_values(
    descriptor: int,
    addresses: AddressWords,
    rows: NDArray[np.int64],
    values: NDArray[np.int64],
    work: NDArray[np.int64],
) -> None:
    find_sealed_values(
        descriptor,
        get_address(addresses),
        get_address(rows),
        len(rows),
        get_address(values),
        get_address(work),
    )


@kernel
def _insert_entries(
    memory: NDArray[np.uint8], addresses: int, first_entry: int, count: int, hashes: NDArray[np.int64]
) -> None:
    table = _view_index(get_address(memory), (len(memory) - _HASH_KEY_BYTES >> 2) - 1)
    _, slots, _, _, mask = table
    for start in range(0, count, _BATCH_SIZE):
        for item in range(min(_BATCH_SIZE, count - start)):
            hashes[item] = hash_address(table, addresses + 20 * (start + item))
            prefetch(slots + 4 * (hashes[item] & mask))
        for item in range(min(_BATCH_SIZE, count - start)):
            slot = hashes[item] & mask
            while load32(slots + 4 * slot) != 0:
                slot = slot + 1 & mask
            store32(slots + 4 * slot, hashes[item] >> 31 & ~mask | first_entry + start + item + 1)
