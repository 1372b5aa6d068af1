"""Narrow forms of ABI words: 128-bit integers, and ids in place of addresses.

Each conversion marks the rows that have no such form in `is_wide`.
"""

import secrets

import numpy as np
from numpy.typing import NDArray

from chainfill.model.abi.decoder import Bytes
from chainfill.model.abi.types import WORD_SIZE
from chainfill.runtime.jit import inline_subroutine, kernel
from chainfill.runtime.memory import (
    copy_bytes,
    get_address,
    load32,
    load64,
    load_big_endian,
    multiply_wrapping,
    prefetch,
    shift_right,
    store32,
)

ADDRESS_SIZE = 20
MAX_ADDRESS_COUNT = 1 << 20
_ENTRY_SIZE = ADDRESS_SIZE + 4
"""An entry of the hash table is an address and its id plus 1."""
_MIN_TABLE_BITS = 14
_PREFETCH_ROWS = 16


def narrow_integers(
    words: Bytes, is_signed: bool, max_bits: int, is_wide: NDArray[np.bool_]
) -> NDArray[np.int64]:
    """Return the low and the high half of each. A value fits within ±2**`max_bits`, from 64 to 127."""
    halves = np.empty((len(words), 2), np.int64)
    _narrow_integers(words, is_signed, max_bits, halves, is_wide)
    return halves


@kernel
def _narrow_integers(
    words: Bytes, is_signed: bool, max_bits: int, halves: NDArray[np.int64], is_wide: NDArray[np.bool_]
) -> None:
    for row in range(len(words)):
        word = get_address(words) + WORD_SIZE * row
        high = load_big_endian(word + 16)
        sign = high >> 63 if is_signed else 0
        halves[row, 0], halves[row, 1] = load_big_endian(word + 24), high
        is_wide[row] |= (load64(word) ^ sign) | (load64(word + 8) ^ sign) | (
            high >> max_bits - 64 ^ sign
        ) != 0


class AddressIds:
    """Numbers addresses from 0, in the order in which they appear, up to `MAX_ADDRESS_COUNT`."""

    def __init__(self) -> None:
        # Anyone can choose the addresses in a log, but not so that they collide under these.
        self._factors = tuple(secrets.randbits(63) | 1 for _ in range(3))
        self._table = np.zeros((1 << _MIN_TABLE_BITS, _ENTRY_SIZE), np.uint8)
        self._words = np.empty((MAX_ADDRESS_COUNT, WORD_SIZE), np.uint8)
        self._count = self._taken_count = 0

    def assign_ids(self, words: Bytes, is_wide: NDArray[np.bool_]) -> NDArray[np.uint32]:
        ids, row = np.empty(len(words), np.uint32), 0
        while True:
            row, self._count = _assign_ids(
                words, row, self._factors, self._table, self._words, self._count, ids, is_wide
            )
            if row == len(words):
                return ids
            self._table = np.zeros((2 * len(self._table), _ENTRY_SIZE), np.uint8)
            known = self._words[: self._count]
            unused = np.empty(len(known), np.uint32), np.zeros(len(known), np.bool_)
            _assign_ids(known.copy(), 0, self._factors, self._table, self._words, 0, *unused)

    def take_new_words(self) -> Bytes:
        """Return those of the addresses that have got an id since the last call."""
        start, self._taken_count = self._taken_count, self._count
        return self._words[start : self._count]


@inline_subroutine
def _hash_address(address: int, factors: tuple[int, ...], mask: int) -> int:
    first = multiply_wrapping(load64(address), factors[0])
    second = multiply_wrapping(load64(address + 8) ^ shift_right(first, 29), factors[1])
    third = multiply_wrapping(load64(address + 12) ^ shift_right(second, 29), factors[2])
    return shift_right(first ^ second ^ third, 40) & mask


@kernel
def _assign_ids(
    words: Bytes,
    first_row: int,
    factors: tuple[int, ...],
    table: Bytes,
    known_words: Bytes,
    count: int,
    ids: NDArray[np.uint32],
    is_wide: NDArray[np.bool_],
) -> tuple[int, int]:
    """Return the row at which `table` became half full, or else the end, and the number of ids."""
    entries, mask = get_address(table), len(table) - 1
    for row in range(first_row, len(words)):
        address = get_address(words) + WORD_SIZE * (row + 1) - ADDRESS_SIZE
        if row + _PREFETCH_ROWS < len(words):
            prefetch(
                entries + _ENTRY_SIZE * _hash_address(address + WORD_SIZE * _PREFETCH_ROWS, factors, mask)
            )
        index = _hash_address(address, factors, mask)
        entry = entries + _ENTRY_SIZE * index
        while load32(entry + ADDRESS_SIZE) and (
            (load64(entry) ^ load64(address))
            | (load64(entry + 8) ^ load64(address + 8))
            | (load64(entry + 12) ^ load64(address + 12))
        ):
            index = index + 1 & mask
            entry = entries + _ENTRY_SIZE * index
        if not load32(entry + ADDRESS_SIZE):
            if count == len(known_words):
                is_wide[row] = True
                continue
            if 2 * count >= len(table):
                return row, count
            copy_bytes(
                get_address(known_words) + WORD_SIZE * count, address + ADDRESS_SIZE - WORD_SIZE, WORD_SIZE
            )
            count += 1
            store32(copy_bytes(entry, address, ADDRESS_SIZE), count)
        ids[row] = load32(entry + ADDRESS_SIZE) - 1
    return len(words), count


def warm_up_narrow_words() -> None:
    words, is_wide = np.zeros((1, WORD_SIZE), np.uint8), np.zeros(1, np.bool_)
    narrow_integers(words, True, 64, is_wide)
    AddressIds().assign_ids(words, is_wide)
