"""A segment's index: which row groups have each key.

A posting is an int64: a key, then the number of a row group in `GROUP_BITS` bits. The stored form is the
distinct keys as deltas, then one bit-packed code per posting: the row group, and a bit that marks a new key.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.runtime.jit import kernel
from chainfill.runtime.memory import fill_bytes, get_address
from chainfill.storage.format.encodings import (
    MINIBLOCK_LENGTH,
    pack_bits,
    read_deltas,
    unpack_value,
    write_deltas,
)
from chainfill.storage.index.keys import Clause

GROUP_BITS = 24
GROUP_MASK = (1 << GROUP_BITS) - 1

Postings = NDArray[np.int64]


@kernel
def _build_postings(keys: NDArray[np.uint32], group: int, postings: Postings) -> None:
    for index in range(len(keys)):
        postings[index] = np.int64(keys[index]) << GROUP_BITS | group


@kernel
def _write_postings(
    postings: Postings, count: int, bit_width: int, keys: NDArray[np.int64], output: NDArray[np.uint8]
) -> tuple[int, int]:
    """Return the size and the number of distinct postings. This overwrites `postings` with their codes."""
    code_count = key_count = 0
    previous = -1
    for index in range(count):
        posting = postings[index]
        is_new_key = posting >> GROUP_BITS != previous >> GROUP_BITS
        keys[key_count] = posting >> GROUP_BITS
        postings[code_count] = (posting & GROUP_MASK) << 1 | is_new_key
        key_count += is_new_key
        code_count += posting != previous
        previous = posting
    postings[code_count : code_count + 8] = 0
    stop = write_deltas(get_address(output), get_address(keys), key_count)
    stop = pack_bits(stop, get_address(postings), code_count + 7 & -8, bit_width)
    return fill_bytes(stop, 0, 8) - get_address(output), code_count


@kernel
def _read_postings(
    data: NDArray[np.uint8], bit_width: int, keys: NDArray[np.int64], postings: Postings
) -> None:
    _, codes = read_deltas(get_address(data), get_address(keys), len(postings))
    key_index = -1
    for index in range(len(postings)):
        code = unpack_value(codes, index, bit_width)
        key_index += code & 1
        postings[index] = keys[key_index] << GROUP_BITS | code >> 1


@kernel
def _read_keys(data: NDArray[np.uint8], keys: NDArray[np.int64]) -> tuple[int, int]:
    """Return the number of distinct keys, and the offset of the codes."""
    count, codes = read_deltas(get_address(data), get_address(keys), len(keys))
    return count, codes - get_address(data)


@kernel
def _mark_key_indexes(
    codes: NDArray[np.uint8],
    code_count: int,
    bit_width: int,
    key_indexes: NDArray[np.int64],
    bitmap: NDArray[np.uint8],
) -> None:
    """Set the byte of each row group that has one of the distinct keys at the ascending `key_indexes`."""
    index, key_index = 0, -1
    for target in key_indexes:
        while index < code_count:
            code = unpack_value(get_address(codes), index, bit_width)
            if key_index + (code & 1) > target:
                break
            index, key_index = index + 1, key_index + (code & 1)
            if key_index == target:
                bitmap[code >> 1] = 1


class SegmentIndex(NamedTuple):
    data: bytes | memoryview
    row_group_count: int
    key_count: int
    """Of all row groups together."""

    @staticmethod
    def encode(key_lists: Sequence[NDArray[np.uint32]]) -> "SegmentIndex":
        """`key_lists` has the keys of each row group, in any order."""
        postings = np.empty(sum(map(len, key_lists)) + 2 * MINIBLOCK_LENGTH, np.int64)
        count = 0
        for group, keys in enumerate(key_lists):
            _build_postings(keys, group, postings[count:])
            count += len(keys)
        postings[:count].sort()
        output, bit_width = np.empty(8 * len(postings), np.uint8), len(key_lists).bit_length() + 1
        size, count = _write_postings(postings, count, bit_width, np.empty_like(postings), output)
        return SegmentIndex(output[:size].tobytes(), len(key_lists), count)

    def probe(self, clauses: Sequence[Clause]) -> bytes:
        """Return what `mark_row_groups` would, at a fraction of the cost of `decode_postings`."""
        data, keys = (
            np.frombuffer(self.data, np.uint8),
            np.empty(self.key_count + 2 * MINIBLOCK_LENGTH, np.int64),
        )
        count, code_offset = _read_keys(data, keys)
        bitmap, bit_width = np.ones(self.row_group_count, np.uint8), self.row_group_count.bit_length() + 1
        for clause in clauses:
            indexes, clause_bitmap = keys[:count].searchsorted(clause.keys), np.zeros_like(bitmap)
            indexes = indexes[(indexes < count) & (keys[indexes] == clause.keys)]
            _mark_key_indexes(data[code_offset:], self.key_count, bit_width, indexes, clause_bitmap)
            bitmap &= clause_bitmap
            if not bitmap.any():
                break
        return bitmap.tobytes()

    def decode_postings(self) -> Postings:
        """Return them in ascending order."""
        postings, keys = (
            np.empty(self.key_count, np.int64),
            np.empty(self.key_count + 2 * MINIBLOCK_LENGTH, np.int64),
        )
        _read_postings(
            np.frombuffer(self.data, np.uint8), self.row_group_count.bit_length() + 1, keys, postings
        )
        return postings


@kernel
def _narrow_bitmap(postings: Postings, keys: NDArray[np.uint32], row_group_bitmap: bytearray) -> None:
    for key in keys:
        index = np.searchsorted(postings, np.int64(key) << GROUP_BITS)
        while index < len(postings) and postings[index] >> GROUP_BITS == key:
            row_group_bitmap[postings[index] & GROUP_MASK] |= 2
            index += 1
    for group in range(len(row_group_bitmap)):
        row_group_bitmap[group] = row_group_bitmap[group] == 3


def mark_row_groups(postings: Postings, row_group_count: int, clauses: Sequence[Clause]) -> bytearray:
    """Return a byte per row group, which is 1 if it has a key of every clause."""
    row_group_bitmap = bytearray(b"\1" * row_group_count)
    for clause in clauses:
        _narrow_bitmap(postings, clause.keys, row_group_bitmap)
    return row_group_bitmap
