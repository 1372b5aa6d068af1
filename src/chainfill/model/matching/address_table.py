"""A hash table from 20-byte addresses to int64 values, as arrays that Numba kernels can read.

Entries are dense, in insertion order. `slots` is a linear-probing index over them that is at most half
full. A slot is 0 when empty. Otherwise its low bits are the entry index plus 1 and its high bits are
bits of the hash, so a probe rarely reads an entry with another address.

Anyone can deploy contracts at addresses with a chosen prefix or suffix, so the hash covers all 20 bytes
and is keyed with random numbers. No result depends on the key.
"""

import secrets
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.runtime.jit import inline_subroutine, kernel
from chainfill.runtime.memory import prefetch_row

ABSENT = -1
_WORD_COUNT = 5
_MIN_CAPACITY = 16
_CHUNK_SIZE = 128
_HUGE_PAGE_SIZE = 2 << 20

AddressWords = NDArray[np.uint32]
"""Addresses as rows of five 32-bit words."""


class AddressTable(NamedTuple):
    hash_key: NDArray[np.uint64]
    slots: NDArray[np.uint32]
    addresses: AddressWords
    values: NDArray[np.int64]


def create_table(min_capacity: int) -> AddressTable:
    capacity = 1 << (max(min_capacity, _MIN_CAPACITY) - 1).bit_length()
    # One aligned allocation lets a large table use huge pages, which saves a TLB miss per probe.
    alignment = _HUGE_PAGE_SIZE if 36 * capacity > _HUGE_PAGE_SIZE else 8
    memory = np.zeros(36 * capacity + alignment, np.uint8)
    memory = memory[-memory.ctypes.data % alignment :]
    return AddressTable(
        hash_key=np.array([secrets.randbits(64) | 1 for _ in range(_WORD_COUNT)], np.uint64),
        slots=memory[: 8 * capacity].view(np.uint32),
        addresses=memory[16 * capacity : 36 * capacity].view(np.uint32).reshape(capacity, _WORD_COUNT),
        values=memory[8 * capacity : 16 * capacity].view(np.int64),
    )


def view_words(address: NDArray[np.uint8]) -> AddressWords:
    # A read-only array would compile a second specialization of each kernel.
    words = np.ascontiguousarray(address, np.uint8).view(np.uint32).reshape(len(address), _WORD_COUNT)
    return words if words.flags.writeable else words.copy()


@inline_subroutine
def hash_address(table: AddressTable, addresses: AddressWords, row: int) -> int:
    """Return 63 bits: the low ones select the slot, and bits 31 and up fill the slot's high bits."""
    total = np.uint64(0)
    for word in range(_WORD_COUNT):
        total += table.hash_key[word] * np.uint64(addresses[row, word])
    # The sum is linear in the address, which would put consecutive addresses in regular patterns.
    total = (total ^ total >> np.uint64(32)) * np.uint64(0x9E3779B97F4A7C15)
    return np.int64((total ^ total >> np.uint64(32)) >> np.uint64(1))  # type: ignore[return-value]


@inline_subroutine
def _find_slot(table: AddressTable, addresses: AddressWords, row: int, address_hash: int) -> int:
    """Return the index of the slot that holds `addresses[row]`, or of the empty one where it belongs."""
    mask = len(table.slots) - 1
    index = address_hash & mask
    while table.slots[index]:
        if table.slots[index] ^ address_hash >> 31 <= mask:
            entry = (table.slots[index] & mask) - 1
            difference = 0
            for word in range(_WORD_COUNT):
                difference |= table.addresses[entry, word] ^ addresses[row, word]
            if not difference:
                break
        index = index + 1 & mask
    return index


@inline_subroutine
def _get_entry(table: AddressTable, slot_index: int) -> int:
    return (table.slots[slot_index] & len(table.slots) - 1) - 1  # type: ignore[no-any-return]


@inline_subroutine
def _set_entry(table: AddressTable, slot_index: int, address_hash: int, entry: int) -> None:
    table.slots[slot_index] = address_hash >> 31 & -len(table.slots) | entry + 1


@kernel
def find_values(
    table: AddressTable,
    addresses: AddressWords,
    rows: NDArray[np.int64],
    default: int,
    values: NDArray[np.int64],
) -> None:
    """Set `values[i]` to the value of `addresses[rows[i]]`, or to `default`."""
    mask = len(table.slots) - 1
    # Each pass over a chunk prefetches what the next reads, so that the cache misses overlap.
    for start in range(0, len(rows), _CHUNK_SIZE):
        chunk = range(start, min(start + _CHUNK_SIZE, len(rows)))
        for index in chunk:
            values[index] = hash_address(table, addresses, rows[index])
            prefetch_row(table.slots, values[index] & mask)
        for index in chunk:
            entry = _get_entry(table, values[index] & mask)
            prefetch_row(table.addresses, entry)
            prefetch_row(table.values, entry)
        for index in chunk:
            entry = _get_entry(table, _find_slot(table, addresses, rows[index], values[index]))
            values[index] = default if entry == ABSENT else table.values[entry]


@kernel
def insert_minimum(
    table: AddressTable, entry_count: int, addresses: AddressWords, values: NDArray[np.int64]
) -> int:
    """Insert each address or lower its value, and return the entry count. All must fit in the table."""
    for row in range(len(addresses)):
        address_hash = hash_address(table, addresses, row)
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
        empty_index = _find_slot(table, table.addresses, entry, hash_address(table, table.addresses, entry))
        index = empty_index + 1 & mask
        while table.slots[index]:
            first_index = hash_address(table, table.addresses, _get_entry(table, index)) & mask
            if index - first_index & mask >= index - empty_index & mask:
                table.slots[empty_index] = table.slots[index]
                empty_index = index
            index = index + 1 & mask
        table.slots[empty_index] = 0

        # The last entry takes the index of the removed one.
        entry_count -= 1
        if entry < entry_count:
            address_hash = hash_address(table, table.addresses, entry_count)
            _set_entry(
                table, _find_slot(table, table.addresses, entry_count, address_hash), address_hash, entry
            )
            for word in range(_WORD_COUNT):
                table.addresses[entry, word] = table.addresses[entry_count, word]
            table.values[entry] = table.values[entry_count]
    return entry_count
