"""Index keys: 32-bit hashes of a column and a value, and the sorted list of them per row group."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.jit import kernel
from chainfill.logs.memory import (
    WORD_SIZE,
    get_address,
    load32,
    load64,
    multiply_wrapping,
    shift_right,
    subroutine,
)
from chainfill.segments.encodings import MINIBLOCK_LENGTH, read_deltas, write_deltas
from chainfill.segments.layout import MAX_KEYS_PER_ROW_GROUP, SOURCE_MASK

ADDRESS_SIZE = 20

_MULTIPLIER = 0x2545F4914F6CDD1D


@subroutine
def mix_bits(state: int, value: int) -> int:
    product = multiply_wrapping(state ^ value, _MULTIPLIER)
    return product ^ shift_right(product, 32)


@subroutine
def hash_bytes(value: int, size: int) -> int:
    """Return a 32-bit hash of the 8 to 32 bytes at the address `value`, for a table in memory."""
    left = mix_bits(mix_bits(1, load64(value)), load64(value + min(8, size - 8)))
    right = mix_bits(mix_bits(2, load64(value + min(16, size - 8))), load64(value + size - 8))
    return shift_right(multiply_wrapping(left ^ right, _MULTIPLIER), 32)


@subroutine
def hash_value(column: int, value: int) -> int:
    """Return the key of the 20 bytes at the address `value`. Its high byte does not depend on `column`.

    They are the end of a word, since an address argument ignores the padding before them.
    """
    state = mix_bits(mix_bits(mix_bits(_MULTIPLIER, load64(value)), load64(value + 8)), load32(value + 16))
    return shift_right(multiply_wrapping(state, _MULTIPLIER), 32) ^ column * 0x9E3779 & 0xFFFFFF


@subroutine
def get_page_number(key: int) -> int:
    """Return the dictionary page that holds the values with this key."""
    return key >> 24


@subroutine
def may_hold_address(word: int) -> bool:
    """Tell a data word that is indexed from one that looks like an integer."""
    return load32(word + WORD_SIZE - ADDRESS_SIZE) + 1 & 0xFFFFFFFF > 1


def is_indexed_in_data(word: bytes) -> bool:
    """`may_hold_address` for the value of a filter."""
    return word[-ADDRESS_SIZE:][:4] not in (b"\0" * 4, b"\xff" * 4)


@subroutine
def contains_key(keys: int, count: int, key: int) -> bool:
    """Search the `count` sorted uint32s at the address `keys`. `count` is positive."""
    while count > 1:
        half = count >> 1
        keys += 4 * half if load32(keys + 4 * half) <= key else 0
        count -= half
    return load32(keys) == key


@kernel
def _compute_key(column: int, value: NDArray[np.uint8]) -> int:
    return hash_value(column, get_address(value))


class Clause(NamedTuple):
    """The rows that have any of `keys`. Keys collide, so this is a superset of the rows with the values."""

    column_mask: int
    keys: NDArray[np.uint32]
    """Sorted, unique and not empty."""

    @staticmethod
    def from_values(values: Iterable[tuple[int, bytes]]) -> "Clause":
        """`values` holds (column, value).

        A value of SOURCE_MASK is one byte, the index of a bit. A value of PACKED_DATA is a word
        that `is_indexed_in_data`.
        """
        column_mask = 0
        keys = set()
        for column, value in values:
            column_mask |= 1 << column
            value = value.rjust(ADDRESS_SIZE, b"\0")[-ADDRESS_SIZE:]
            keys.add(_compute_key(column, np.frombuffer(value, np.uint8)))
        return Clause(column_mask, np.array(sorted(keys), np.uint32))

    @staticmethod
    def from_source_mask(mask: int) -> "Clause":
        return Clause.from_values((SOURCE_MASK, bytes([bit])) for bit in range(64) if mask >> bit & 1)


class KeyLists(NamedTuple):
    """Row group i has the sorted keys `keys[offsets[i]:offsets[i + 1]]`, which are never empty."""

    keys: NDArray[np.uint32]
    offsets: NDArray[np.int64]

    @property
    def row_group_count(self) -> int:
        return len(self.offsets) - 1

    @staticmethod
    def concatenate(lists: Sequence["KeyLists"]) -> "KeyLists":
        lengths = [np.zeros(1, np.int64), *(entry.offsets[1:] - entry.offsets[:-1] for entry in lists)]
        return KeyLists(np.concatenate([entry.keys for entry in lists]), np.concatenate(lengths).cumsum())

    def find_row_groups(self, clauses: Sequence[Clause]) -> NDArray[np.bool_]:
        """Mark the row groups that have a key of every clause."""
        is_candidate = np.ones(self.row_group_count, np.bool_)
        for clause in clauses:
            _narrow_candidates(self.keys, self.offsets, clause.keys, is_candidate)
        return is_candidate


@kernel
def _narrow_candidates(
    keys: NDArray[np.uint32],
    offsets: NDArray[np.int64],
    clause_keys: NDArray[np.uint32],
    is_candidate: NDArray[np.bool_],
) -> None:
    for group in range(len(is_candidate)):
        if is_candidate[group]:
            group_keys = get_address(keys) + 4 * offsets[group]
            is_candidate[group] = False
            for key in clause_keys:
                if contains_key(group_keys, offsets[group + 1] - offsets[group], key):
                    is_candidate[group] = True
                    break


@kernel
def _write_keys(keys: NDArray[np.uint32], values: NDArray[np.int64], output: NDArray[np.uint8]) -> int:
    for index in range(len(keys)):
        values[index] = keys[index]
    start = get_address(output)
    return write_deltas(start, get_address(values), len(keys)) - start


def encode_keys(sorted_keys: NDArray[np.uint32]) -> bytes:
    values = np.empty(len(sorted_keys) + MINIBLOCK_LENGTH, np.int64)
    output = np.empty(5 * len(values) + 64, np.uint8)
    return output[: _write_keys(sorted_keys, values, output)].tobytes()


@kernel
def _read_keys(
    index: NDArray[np.uint8], values: NDArray[np.int64], keys: NDArray[np.uint32], offsets: NDArray[np.int64]
) -> None:
    source = get_address(index)
    for group in range(len(offsets) - 1):
        count, source = read_deltas(source, get_address(values), MAX_KEYS_PER_ROW_GROUP)
        group_keys = keys[offsets[group] :]
        for position in range(count):
            group_keys[position] = values[position]
        offsets[group + 1] = offsets[group] + count


class SegmentIndex(NamedTuple):
    data: bytes | memoryview
    """The `encode_keys` of each row group, then 8 bytes of padding."""
    row_group_count: int
    key_count: int

    def decode_keys(self) -> KeyLists:
        lists = KeyLists(np.empty(self.key_count, np.uint32), np.zeros(self.row_group_count + 1, np.int64))
        values = np.empty(MAX_KEYS_PER_ROW_GROUP + MINIBLOCK_LENGTH, np.int64)
        _read_keys(np.frombuffer(self.data, np.uint8), values, *lists)
        return lists
