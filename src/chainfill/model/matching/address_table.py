"""A hash table from 20-byte addresses to int64 values, as arrays that Numba kernels can read.

Entries are dense, in insertion order. `slots` is a linear-probing index over them that is at most half
full. A slot is 0 when empty. Otherwise its low bits are the entry index plus 1 and its high bits are
bits of the hash, so a probe rarely reads an entry with another address.

Anyone can deploy contracts at addresses with a chosen prefix or suffix, so the hash covers all 20 bytes
and is keyed with random numbers. No result depends on the key.
"""

import secrets
import struct
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs.buffers import get_buffer_address
from chainfill.runtime.jit import inline_subroutine, kernel, subroutine
from chainfill.runtime.memory import (
    get_address,
    load32,
    load64,
    multiply_wrapping,
    prefetch,
    shift_right,
    store64,
)

ABSENT = -1
_WORD_COUNT = 5
_MIN_CAPACITY = 16
_CHUNK_SIZE = 128
_HUGE_PAGE_SIZE = 2 << 20
_MAX_SPARSE_SLOT_COUNT = 1 << 17
"""A small table has more slots per entry, since each collision is a mispredicted branch."""
_MULTIPLIER = 0x9E3779B97F4A7C15 - (1 << 64)
_DESCRIPTOR = struct.Struct("5q")
TABLE_DESCRIPTOR_SIZE = _DESCRIPTOR.size

TableView = tuple[int, int, int, int, int]
"""The addresses of the arrays of an `AddressTable`, and its slot count minus 1."""

AddressWords = NDArray[np.uint32]
"""Addresses as rows of five 32-bit words."""


class AddressTable(NamedTuple):
    hash_key: NDArray[np.uint64]
    slots: NDArray[np.uint32]
    addresses: AddressWords
    values: NDArray[np.int64]


def create_table(min_capacity: int) -> AddressTable:
    capacity = 1 << (max(min_capacity, _MIN_CAPACITY) - 1).bit_length()
    return _allocate_table(capacity, max(2 * capacity, min(16 * capacity, _MAX_SPARSE_SLOT_COUNT)))


def build_fixed_table(address: NDArray[np.uint8], values: NDArray[np.int64]) -> AddressTable:
    """Return a table that cannot grow, in less than half the memory. A task may have dozens."""
    capacity = max(len(address), _MIN_CAPACITY)
    table = _allocate_table(capacity, 4 << (capacity - 1).bit_length())
    insert_minimum(table, 0, view_words(address), values)
    return table


def _allocate_table(capacity: int, slot_count: int) -> AddressTable:
    # One aligned allocation lets a large table use huge pages, which saves a TLB miss per probe.
    size = 28 * capacity + 4 * slot_count
    alignment = _HUGE_PAGE_SIZE if size > _HUGE_PAGE_SIZE else 8
    memory = np.zeros(size + alignment, np.uint8)
    memory = memory[-get_buffer_address(memory) % alignment :]
    return AddressTable(
        hash_key=np.frombuffer(secrets.token_bytes(8 * _WORD_COUNT), np.uint64) | np.uint64(1),
        slots=memory[28 * capacity : size].view(np.uint32),
        addresses=memory[8 * capacity : 28 * capacity].view(np.uint32).reshape(capacity, _WORD_COUNT),
        values=memory[: 8 * capacity].view(np.int64),
    )


def describe_table(table: AddressTable) -> bytes:
    """Return the `TableView` as an argument of a kernel. It is valid while `table` lives."""
    arrays: list[NDArray[Any]] = [table.hash_key, table.slots, table.addresses, table.values]
    return _DESCRIPTOR.pack(*map(get_buffer_address, arrays), len(table.slots) - 1)


def view_words(address: NDArray[np.uint8]) -> AddressWords:
    # A read-only array would compile a second specialization of each kernel.
    words = np.ascontiguousarray(address, np.uint8).view(np.uint32).reshape(len(address), _WORD_COUNT)
    return words if words.flags.writeable else words.copy()


@inline_subroutine
def read_table(descriptor: int) -> TableView:
    return (
        load64(descriptor),
        load64(descriptor + 8),
        load64(descriptor + 16),
        load64(descriptor + 24),
        load64(descriptor + 32),
    )


@inline_subroutine
def _view_table(table: AddressTable) -> TableView:
    key, slots = get_address(table.hash_key), get_address(table.slots)
    return key, slots, get_address(table.addresses), get_address(table.values), len(table.slots) - 1


@inline_subroutine
def hash_address(table: TableView, address: int) -> int:
    """Return 63 bits: the low ones select the slot, and bits 31 and up fill the slot's high bits."""
    total = 0
    for word in range(_WORD_COUNT):
        total += multiply_wrapping(load64(table[0] + 8 * word), load32(address + 4 * word)) >> 3
    # The sum is linear in the address, which would put consecutive addresses in regular patterns.
    total = multiply_wrapping(total ^ shift_right(total, 32), _MULTIPLIER)
    return shift_right(total ^ shift_right(total, 32), 1)


@inline_subroutine
def has_equal_addresses(left: int, right: int) -> bool:
    difference = load64(left) ^ load64(right) | load64(left + 8) ^ load64(right + 8)
    return not difference | load32(left + 16) ^ load32(right + 16)


@inline_subroutine
def _probe_slots(table: TableView, address: int, address_hash: int) -> int:
    """Return the index of the slot with the bytes at `address`, or of the empty one where they belong."""
    _, slots, addresses, _, mask = table
    index = address_hash & mask
    while load32(slots + 4 * index) != 0:
        content = load32(slots + 4 * index)
        entry = addresses + 20 * ((content & mask) - 1)
        if content ^ address_hash >> 31 <= mask and has_equal_addresses(entry, address):
            break
        index = index + 1 & mask
    return index


@inline_subroutine
def _hash_row(table: AddressTable, addresses: AddressWords, row: int) -> int:
    return hash_address(_view_table(table), get_address(addresses) + 20 * row)


@inline_subroutine
def _find_slot(table: AddressTable, addresses: AddressWords, row: int, address_hash: int) -> int:
    return _probe_slots(_view_table(table), get_address(addresses) + 20 * row, address_hash)


@inline_subroutine
def _get_entry(table: AddressTable, slot_index: int) -> int:
    return (table.slots[slot_index] & len(table.slots) - 1) - 1  # type: ignore[no-any-return]


@inline_subroutine
def _set_entry(table: AddressTable, slot_index: int, address_hash: int, entry: int) -> None:
    table.slots[slot_index] = address_hash >> 31 & -len(table.slots) | entry + 1


@subroutine
def find_row_values(
    table: TableView, addresses: int, rows: int, count: int, default: int, output: int
) -> None:
    """Store the value of the address in each of the `count` listed rows, or `default`."""
    _, slots, entries, values, mask = table
    # Each pass over a chunk prefetches what the next reads, so that the cache misses overlap.
    for start in range(0, count, _CHUNK_SIZE):
        stop = min(start + _CHUNK_SIZE, count)
        for index in range(start, stop):
            address_hash = hash_address(table, addresses + 20 * load64(rows + 8 * index))
            store64(output + 8 * index, address_hash)
            prefetch(slots + 4 * (address_hash & mask))
        for index in range(start, stop):
            entry = (load32(slots + 4 * (load64(output + 8 * index) & mask)) & mask) - 1
            prefetch(entries + 20 * entry)
            prefetch(values + 8 * entry)
        for index in range(start, stop):
            slot = _probe_slots(table, addresses + 20 * load64(rows + 8 * index), load64(output + 8 * index))
            entry = (load32(slots + 4 * slot) & mask) - 1
            store64(output + 8 * index, default if entry == ABSENT else load64(values + 8 * entry))


@kernel
def find_values(
    table: bytes, addresses: AddressWords, rows: NDArray[np.int64], values: NDArray[np.int64]
) -> None:
    """Set `values[i]` to the value of `addresses[rows[i]]`, or to `ABSENT`. No row is negative."""
    view = read_table(get_address(table))
    find_row_values(view, get_address(addresses), get_address(rows), len(rows), ABSENT, get_address(values))


@kernel
def insert_minimum(
    table: AddressTable, entry_count: int, addresses: AddressWords, values: NDArray[np.int64]
) -> int:
    """Insert each address or lower its value, and return the entry count. All must fit in the table."""
    for row in range(len(addresses)):
        address_hash = _hash_row(table, addresses, row)
        slot_index = _find_slot(table, addresses, row, address_hash)
        entry = _get_entry(table, slot_index)
        if entry == ABSENT:
            for word in range(_WORD_COUNT):
                table.addresses[entry_count, word] = addresses[row, word]
            table.values[entry_count] = values[row]
            _set_entry(table, slot_index, address_hash, entry_count)
            entry_count += 1
        elif values[row] < table.values[entry]:
            table.values[entry] = values[row]
    return entry_count


@kernel
def remove_above(table: AddressTable, entry_count: int, max_value: int) -> int:
    """Remove the entries whose value exceeds `max_value`, and return the entry count."""
    mask = len(table.slots) - 1
    for entry in range(entry_count - 1, -1, -1):
        if table.values[entry] <= max_value:
            continue
        # Move later slots of the probe sequence back, so that no empty slot hides them.
        empty_index = _find_slot(table, table.addresses, entry, _hash_row(table, table.addresses, entry))
        index = empty_index + 1 & mask
        while table.slots[index]:
            first_index = _hash_row(table, table.addresses, _get_entry(table, index)) & mask
            if index - first_index & mask >= index - empty_index & mask:
                table.slots[empty_index] = table.slots[index]
                empty_index = index
            index = index + 1 & mask
        table.slots[empty_index] = 0

        # The last entry takes the index of the removed one.
        entry_count -= 1
        if entry < entry_count:
            address_hash = _hash_row(table, table.addresses, entry_count)
            _set_entry(
                table, _find_slot(table, table.addresses, entry_count, address_hash), address_hash, entry
            )
            for word in range(_WORD_COUNT):
                table.addresses[entry, word] = table.addresses[entry_count, word]
            table.values[entry] = table.values[entry_count]
    return entry_count
