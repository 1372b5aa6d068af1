"""The dictionary that a segment's row groups share: each address and topic is stored once.

A value's hash selects one of 256 pages, so a lookup reads the one page that can hold its value. A
reference is 3 bytes: the page number, then the offset of the packed word in that page.
"""

import numpy as np
from numpy.typing import NDArray

from chainfill.runtime.jit import kernel, subroutine
from chainfill.runtime.memory import (
    WORD_SIZE,
    compare_words,
    copy_bytes,
    get_address,
    load32,
    prefetch,
    store32,
)
from chainfill.storage.format.index_keys import ADDRESS_SIZE, get_page_number, hash_bytes, hash_value
from chainfill.storage.format.layout import PAGE_COUNT, scratch
from chainfill.storage.format.words import pack_word

MAX_PAGE_OFFSET = 0xFFFF
MAX_ENTRY_COUNT = 160_000
"""Bounds a writer's memory and the size of a download. A segment that needs more starts another."""

_SLOT_BITS = 18
_SLOT_MASK = (1 << _SLOT_BITS) - 1
_ENTRY_SIZE = WORD_SIZE + 4
"""A word and its reference."""

# A builder's state is one array of uint32s, at these byte offsets.
_ENTRY_COUNT = 0
_ENTRY_CAPACITY = 4
_PAGE_SIZES = 8
_SLOTS = _PAGE_SIZES + 4 * PAGE_COUNT
"""An open-addressing table of an entry's number plus 1, under 14 more bits of its hash."""
_ENTRIES = _SLOTS + (4 << _SLOT_BITS)


@subroutine
def _find_slot(slots: int, entries: int, word: int, value_hash: int) -> int:
    """Return the address of the slot that has `word`, or of the empty one where it belongs."""
    index = value_hash & _SLOT_MASK
    while load32(slots + 4 * index) != 0:
        content = load32(slots + 4 * index)
        if content ^ value_hash <= _SLOT_MASK and not compare_words(
            entries + _ENTRY_SIZE * (content & _SLOT_MASK), word
        ):
            break
        index = index + 1 & _SLOT_MASK
    return slots + 4 * index


@subroutine
def find_references(state: int, words: int, count: int, references: int, work: int) -> bool:
    """Store a uint32 reference for each of the `count` words, adding the new ones to the builder.

    Returns False if the dictionary is full. `work` needs 64 bytes.
    """
    slots, entries = state + _SLOTS, state + _ENTRIES - _ENTRY_SIZE
    # The table is larger than the CPU's cache, so the first two passes start its reads early.
    for index in range(count):
        value_hash = hash_bytes(words + WORD_SIZE * index, WORD_SIZE)
        store32(references + 4 * index, value_hash)
        prefetch(slots + 4 * (value_hash & _SLOT_MASK))
    for index in range(count):
        slot = load32(references + 4 * index) & _SLOT_MASK
        prefetch(entries + _ENTRY_SIZE * (load32(slots + 4 * slot) & _SLOT_MASK) + WORD_SIZE // 2)
    for index in range(count):
        word, value_hash = words + WORD_SIZE * index, load32(references + 4 * index)
        slot = _find_slot(slots, entries, word, value_hash)
        entry = entries + _ENTRY_SIZE * (load32(slot) & _SLOT_MASK)
        if entry == entries:
            page = get_page_number(hash_value(0, word + WORD_SIZE - ADDRESS_SIZE))
            offset, number = load32(state + _PAGE_SIZES + 4 * page), load32(state + _ENTRY_COUNT) + 1
            if offset > MAX_PAGE_OFFSET or number > load32(state + _ENTRY_CAPACITY):
                return False
            entry = entries + _ENTRY_SIZE * number
            store32(copy_bytes(entry, word, WORD_SIZE), offset << 8 | page)
            store32(state + _PAGE_SIZES + 4 * page, offset + pack_word(work, word) - work)
            store32(state + _ENTRY_COUNT, number)
            store32(slot, value_hash & ~_SLOT_MASK | number)
        store32(references + 4 * index, load32(entry + WORD_SIZE))
    return True


@kernel
def _write_pages(state: NDArray[np.uint32], output: NDArray[np.uint32], slots: NDArray[np.uint8]) -> None:
    """`output` already starts with the offsets of the pages."""
    entries, word = get_address(state) + _ENTRIES, get_address(slots)
    packed = word + 2 * WORD_SIZE
    for entry in range(entries, entries + _ENTRY_SIZE * state[_ENTRY_COUNT // 4], _ENTRY_SIZE):
        reference = load32(entry + WORD_SIZE)
        copy_bytes(word, entry, WORD_SIZE)
        target = get_address(output) + output[reference & 0xFF] + (reference >> 8)
        copy_bytes(target, packed, pack_word(packed, word) - packed)


class DictionaryBuilder:
    def __init__(self) -> None:
        self.state: NDArray[np.uint32] = np.zeros(_ENTRIES // 4, np.uint32)
        self._resize(MAX_ENTRY_COUNT // 16)

    def grow(self) -> bool:
        """Raise the capacity after `find_references` failed. Returns False at the dictionary's limits."""
        capacity = int(self.state[_ENTRY_CAPACITY // 4])
        if self.state[_ENTRY_COUNT // 4] < capacity or capacity == MAX_ENTRY_COUNT:
            return False
        self._resize(min(3 * capacity, MAX_ENTRY_COUNT))
        return True

    def encode(self) -> tuple[bytes, list[int]]:
        """Return the dictionary, which ends with padding, and the page offsets with which it starts."""
        page_sizes = self.state[_PAGE_SIZES // 4 : _SLOTS // 4]
        offsets = np.cumsum([4 * (PAGE_COUNT + 1), *page_sizes.tolist()])
        output = np.zeros((offsets[-1] + WORD_SIZE) // 4 + 1, np.uint32)
        output[: len(offsets)] = offsets
        _write_pages(self.state, output, scratch.slots)
        return output.view(np.uint8)[: offsets[-1] + WORD_SIZE].tobytes(), offsets.tolist()

    def _resize(self, capacity: int) -> None:
        state = np.empty((_ENTRIES + _ENTRY_SIZE * capacity) // 4, np.uint32)
        state[: len(self.state)] = self.state
        state[_ENTRY_CAPACITY // 4] = capacity
        self.state = state
