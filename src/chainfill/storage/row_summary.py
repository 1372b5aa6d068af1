"""What a record states about its rows: their counts, the bounds of their timestamps and their digest."""

from collections import Counter

import numpy as np
import xxhash
from numpy.typing import NDArray

from chainfill.metastore.manifest import RowCount
from chainfill.model.logs import LogBatch
from chainfill.model.logs.columns import BLOCK_TIMESTAMP, DATA, DATA_OFFSETS, SOURCE_MASK, STRIDES
from chainfill.model.logs.gather import get_column_address, get_row_count
from chainfill.model.matching import Children
from chainfill.runtime.jit import kernel
from chainfill.runtime.memory import (
    count_set_bits,
    count_trailing_zeros,
    get_address,
    load64,
    store64,
    swap_bytes,
)
from chainfill.storage.format.file_reads import HASH_STATE_SIZE, finish_hash, reset_hash, update_hash

_STRIDES = np.array(STRIDES)
_COLUMN_COUNT = len(STRIDES)
_CHUNK_ROWS = 1024
_OTHER_MASKS = 64


@kernel
def _count_masks(logs: bytes, counts: NDArray[np.int64]) -> bool:
    """Add each source's rows to `counts[0]`, unless a row has none or several. `counts[1]` is scratch."""
    masks = get_column_address(get_address(logs), SOURCE_MASK)
    counts[1] = 0
    for row in range(get_row_count(get_address(logs))):
        mask = load64(masks + 8 * row)
        counts[1, count_trailing_zeros(mask) if count_set_bits(mask) == 1 else _OTHER_MASKS] += 1
    if counts[1, _OTHER_MASKS]:
        return False
    for bit in range(_OTHER_MASKS):
        counts[0, bit] += counts[1, bit]
    return True


class RowCounter:
    def __init__(self, has_block_counts: bool) -> None:
        self._has_block_counts = has_block_counts
        self._counts: Counter[tuple[int, int]] = Counter()
        self._source_counts = np.zeros((2, _OTHER_MASKS + 1), np.int64)

    def add_rows(self, logs: LogBatch) -> None:
        if self._has_block_counts:
            self._counts.update(zip(logs.block_number.tolist(), logs.source_mask.tolist(), strict=True))
        elif not _count_masks(logs.descriptor, self._source_counts):
            masks, counts = np.unique(logs.source_mask, return_counts=True)
            for mask, count in zip(masks.tolist(), counts.tolist(), strict=True):
                self._counts[0, mask] += count

    def list_counts(self, last_block: int) -> tuple[RowCount, ...]:
        counts = Counter(
            {(0, 1 << bit): count for bit, count in enumerate(self._source_counts[0].tolist()) if count}
        )
        return tuple(
            RowCount(block if self._has_block_counts else last_block, mask, count)
            for (block, mask), count in (self._counts + counts).items()
        )


@kernel
def find_timestamp_bounds(logs: bytes) -> tuple[int, int]:
    """`logs` is the descriptor of a batch that is not empty."""
    timestamps = get_column_address(get_address(logs), BLOCK_TIMESTAMP)
    lowest = highest = load64(timestamps)
    for row in range(get_row_count(get_address(logs))):
        lowest, highest = (
            min(lowest, load64(timestamps + 8 * row)),
            max(highest, load64(timestamps + 8 * row)),
        )
    return lowest, highest


@kernel
def _hash_columns(logs: bytes, is_first: bool, memory: NDArray[np.uint8], digests: NDArray[np.int64]) -> None:
    """Extend the hash state of each column in `memory`, and store its digest so far, big-endian."""
    descriptor, states = get_address(logs), get_address(memory) + 63 & -64
    row_count, lengths = get_row_count(descriptor), states + HASH_STATE_SIZE * _COLUMN_COUNT
    for column in range(_COLUMN_COUNT * is_first):
        reset_hash(states + HASH_STATE_SIZE * column)
    for column in range(DATA_OFFSETS):
        size = _STRIDES[column] * row_count
        update_hash(states + HASH_STATE_SIZE * column, get_column_address(descriptor, column), size)
    offsets = get_column_address(descriptor, DATA_OFFSETS)
    for start in range(offsets, offsets + 8 * row_count, 8 * _CHUNK_ROWS):
        size = min(8 * _CHUNK_ROWS, offsets + 8 * row_count - start)
        for offset in range(0, size, 8):
            store64(lengths + offset, load64(start + offset + 8) - load64(start + offset))
        update_hash(states + HASH_STATE_SIZE * DATA_OFFSETS, lengths, size)
    data = get_column_address(descriptor, DATA) + load64(offsets)
    update_hash(states + HASH_STATE_SIZE * DATA, data, load64(offsets + 8 * row_count) - load64(offsets))
    for column in range(_COLUMN_COUNT):
        digests[column] = swap_bytes(finish_hash(states + HASH_STATE_SIZE * column))


class ContentDigest:
    """Hashes each column as its own stream, so the digest does not depend on where batches end."""

    def __init__(self) -> None:
        self._memory = np.zeros(64 + HASH_STATE_SIZE * _COLUMN_COUNT + 8 * _CHUNK_ROWS, np.uint8)
        self._digests = np.empty(_COLUMN_COUNT, np.int64)
        self._is_empty = True

    def add_rows(self, logs: LogBatch) -> None:
        _hash_columns(logs.descriptor, self._is_empty, self._memory, self._digests)
        self._is_empty = False

    def compute_digest(self) -> int:
        return xxhash.xxh3_64_intdigest(b"" if self._is_empty else self._digests.tobytes())


def compute_child_digests(children: Children, source_count: int) -> tuple[int, ...]:
    """Return a digest of each source's announcements, whatever their order and repetition."""
    blocks = children.block_number.astype(">i8").view(np.uint8).reshape(-1, 8)
    rows = np.ascontiguousarray(np.hstack([blocks, children.address])).view("S28").ravel()
    digests = []
    for index in range(source_count):
        # The rows are sorted by block already, so a merge sort takes a third of the time of `np.unique`.
        own_rows = np.sort(rows[children.source_index == index], kind="stable")
        repeats = 1 + np.flatnonzero(own_rows[1:] == own_rows[:-1])
        digests.append(xxhash.xxh3_64_intdigest(np.delete(own_rows, repeats).tobytes()))
    return tuple(digests)
