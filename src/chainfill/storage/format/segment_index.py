"""A segment's index: which row groups have each key.

A posting is an int64: a key, then the number of a row group in `GROUP_BITS` bits. The stored form is the
distinct keys as deltas, then one bit-packed code per posting: the row group, and a bit that marks a new key.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.runtime.jit import kernel, subroutine
from chainfill.runtime.memory import count_set_bits, fill_bytes, get_address, load64
from chainfill.storage.format.encodings import (
    MINIBLOCK_LENGTH,
    pack_bits,
    read_deltas,
    unpack_value,
    write_deltas,
)
from chainfill.storage.format.index_keys import INDEX_SHARD_COUNT, INDEX_SHARD_SHIFT, Clause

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


@subroutine
def _find_key_codes(
    codes: int, code_count: int, bit_width: int, index: int, key_index: int, target: int
) -> int:
    """Return the index of the first code of the distinct key `target`. That of `key_index` is `index`."""
    step, mask = 56 // bit_width, 0
    for offset in range(step):
        mask |= 1 << offset * bit_width
    while index + step <= code_count:
        key_count = count_set_bits(load64(codes + (index * bit_width >> 3)) >> (index * bit_width & 7) & mask)
        if key_index + key_count > target:
            break
        index, key_index = index + step, key_index + key_count
    while index < code_count and key_index + (unpack_value(codes, index, bit_width) & 1) <= target:
        index, key_index = index + 1, key_index + (unpack_value(codes, index, bit_width) & 1)
    return index


@kernel
def _select_postings(
    codes: NDArray[np.uint8],
    code_count: int,
    bit_width: int,
    keys: NDArray[np.int64],
    key_ranges: NDArray[np.int64],
    postings: Postings,
) -> int:
    """Decode the postings of ascending (start, stop) ranges of the distinct `keys`. Return their count."""
    count = index = key_index = 0
    for number in range(len(key_ranges)):
        start, stop = key_ranges[number, 0], key_ranges[number, 1]
        index, key_index = (
            _find_key_codes(get_address(codes), code_count, bit_width, index, key_index, start),
            start,
        )
        while index < code_count:
            code = unpack_value(get_address(codes), index, bit_width)
            if key_index + (code & 1) > stop:
                break
            key_index += code & 1
            postings[count] = keys[key_index - 1] << GROUP_BITS | code >> 1
            count, index = count + 1, index + 1
    return count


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
        return SegmentIndex._encode_postings(postings, count, len(key_lists))

    @staticmethod
    def _encode_postings(postings: Postings, count: int, row_group_count: int) -> "SegmentIndex":
        """`postings` has `count` sorted ones, and then room for two miniblocks."""
        output, bit_width = np.empty(8 * len(postings), np.uint8), row_group_count.bit_length() + 1
        size, count = _write_postings(postings, count, bit_width, np.empty_like(postings), output)
        return SegmentIndex(output[:size].tobytes(), row_group_count, count)

    def probe(self, clauses: Sequence[Clause]) -> bytes:
        """Return what `mark_row_groups` would, at a fraction of the cost of `decode_postings`."""
        keys, codes = self._decode_keys()
        bitmap = np.ones(self.row_group_count, np.uint8)
        for clause in clauses:
            bounds = np.stack([keys.searchsorted(clause.keys), keys.searchsorted(clause.keys, "right")], 1)
            postings, count = self._select_keys(keys, codes, bounds)
            clause_bitmap = np.zeros_like(bitmap)
            clause_bitmap[postings[:count] & GROUP_MASK] = 1
            bitmap &= clause_bitmap
            if not bitmap.any():
                break
        return bitmap.tobytes()

    def select_shards(self, shards: bytes) -> "SegmentIndex":
        """`shards` has a byte per shard, which is 1 if its keys are kept."""
        return (
            self._replace(data=bytes(self.data))
            if 0 not in shards
            else IndexSlicer(self).select_shards(shards)
        )

    def _decode_keys(self) -> tuple[NDArray[np.int64], NDArray[np.uint8]]:
        """Return the distinct keys, and the packed codes."""
        data, keys = (
            np.frombuffer(self.data, np.uint8),
            np.empty(self.key_count + 2 * MINIBLOCK_LENGTH, np.int64),
        )
        count, code_offset = _read_keys(data, keys)
        return keys[:count], data[code_offset:]

    def _select_keys(
        self, keys: NDArray[np.int64], codes: NDArray[np.uint8], bounds: NDArray[np.int64]
    ) -> tuple[Postings, int]:
        postings, bit_width = (
            np.empty(self.key_count + 2 * MINIBLOCK_LENGTH, np.int64),
            self.row_group_count.bit_length() + 1,
        )
        bounds = bounds[bounds[:, 0] < bounds[:, 1]]
        return postings, _select_postings(codes, self.key_count, bit_width, keys, bounds, postings)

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


class IndexSlicer:
    """Holds the decoded keys of an index, which are most of the cost of one slice."""

    def __init__(self, index: SegmentIndex) -> None:
        keys, self._codes = index._decode_keys()
        starts = keys.searchsorted(np.arange(INDEX_SHARD_COUNT + 1) << INDEX_SHARD_SHIFT)
        self._index, self._keys, self._bounds = index, keys.copy(), np.stack([starts[:-1], starts[1:]], 1)
        self.nbytes = len(index.data) + keys.nbytes

    def select_shards(self, shards: bytes) -> SegmentIndex:
        index, bounds = self._index, self._bounds[np.frombuffer(shards, np.bool_)]
        postings, count = index._select_keys(self._keys, self._codes, bounds)
        return index._encode_postings(postings[: count + 2 * MINIBLOCK_LENGTH], count, index.row_group_count)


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
