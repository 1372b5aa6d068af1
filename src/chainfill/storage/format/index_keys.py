"""Index keys: 32-bit hashes of a column and a value."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.runtime.jit import kernel, subroutine
from chainfill.runtime.memory import WORD_SIZE, get_address, load32, load64, multiply_wrapping, shift_right
from chainfill.storage.format.layout import ADDRESS, SOURCE_MASK, TOPIC0

ADDRESS_SIZE = 20
INDEX_SHARD_SHIFT = 24
INDEX_SHARD_COUNT = 1 << 32 - INDEX_SHARD_SHIFT
"""A key's high byte is its shard, so a value has one shard in all columns."""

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
def get_column_salt(column: int) -> int:
    return column * 0x9E3779 & 0xFFFFFF


@subroutine
def hash_value(column: int, value: int) -> int:
    """Return the key of the 20 bytes at the address `value`. Its high byte does not depend on `column`.

    They are the end of a word, since an address argument ignores the padding before them.
    """
    state = mix_bits(mix_bits(mix_bits(_MULTIPLIER, load64(value)), load64(value + 8)), load32(value + 16))
    return shift_right(multiply_wrapping(state, _MULTIPLIER), 32) ^ get_column_salt(column)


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
def _hash_suffix(value: bytes) -> int:
    return hash_value(0, get_address(value))


_RUN_COLUMNS = 1 << ADDRESS | 0b1110 << TOPIC0


class Clause(NamedTuple):
    """The rows that have any of `keys`. Keys collide, so this is a superset of the rows with the values."""

    column_mask: int
    keys: NDArray[np.uint32]
    """Sorted, unique and not empty."""
    run_key: int | None = None
    """The key under which the key-ordered copies have all of its rows, if there is one."""

    @staticmethod
    def from_values(values: Iterable[tuple[int, bytes]]) -> "Clause":
        """`values` holds (column, value).

        A value of SOURCE_MASK is one byte, the index of a bit. A value of PACKED_DATA is a word
        that `is_indexed_in_data`.
        """
        column_mask, keys, value_keys, is_in_runs = 0, set(), set(), True
        for column, value in values:
            column_mask |= 1 << column
            value = value.rjust(ADDRESS_SIZE, b"\0")[-ADDRESS_SIZE:]
            value_keys.add(value_key := _hash_suffix(value))
            keys.add(value_key ^ get_column_salt(column))
            is_in_runs &= column == ADDRESS or is_indexed_in_data(value)
        is_in_runs &= len(value_keys) == 1 and not column_mask & ~_RUN_COLUMNS
        return Clause(
            column_mask, np.array(sorted(keys), np.uint32), value_keys.pop() if is_in_runs else None
        )

    @staticmethod
    def from_source_mask(mask: int) -> "Clause":
        return Clause.from_values((SOURCE_MASK, bytes([bit])) for bit in range(64) if mask >> bit & 1)
