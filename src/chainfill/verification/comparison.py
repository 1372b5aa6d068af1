"""Compares two reads of the same blocks, as multisets of transaction hash and content.

Positions are compared separately, since honest routes differ in them, and so are timestamps, since a route
may lack them. On some chains block hashes differ too.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.model.logs.columns import BLOCK_NUMBER, BLOCK_TIMESTAMP
from chainfill.model.logs.content import hash_rows
from chainfill.model.logs.gather import get_column_address, get_row_count
from chainfill.runtime.jit import kernel
from chainfill.runtime.memory import get_address, load64

_POSITION_MULTIPLIER = np.int64(0x5851F42D4C957F2D)


class LogHashes(NamedTuple):
    """One row for each log."""

    block_number: NDArray[np.int64]
    value: NDArray[np.int64]
    position: NDArray[np.int64 | np.uint32]
    """`transactionIndex` and `logIndex` in one number, or 0 if they are not to be compared."""

    @staticmethod
    def concatenate(parts: Sequence["LogHashes"]) -> "LogHashes":
        if not (parts := [item for item in parts if len(item.value)]):
            return LogHashes(*np.empty((3, 0), np.int64))
        return parts[0] if len(parts) == 1 else LogHashes(*map(np.concatenate, zip(*parts, strict=True)))

    def slice_blocks(self, first_block: int, last_block: int) -> "LogHashes":
        """The rows must be in block order."""
        rows = slice(*self.block_number.searchsorted((first_block, last_block + 1)))
        return LogHashes(self.block_number[rows], self.value[rows], self.position[rows])


class PartitionedHashes(NamedTuple):
    parts: Sequence[LogHashes]
    """Each is in block order."""

    def slice_blocks(self, first_block: int, last_block: int) -> LogHashes:
        """Return the rows of one part after another."""
        return LogHashes.concatenate([item.slice_blocks(first_block, last_block) for item in self.parts])


class BlockTimestamps:
    """The known timestamps of stored logs. It holds 16 bytes for each block that has one."""

    def __init__(self) -> None:
        self._parts: list[NDArray[np.int64]] = []
        self._pairs = np.empty((2, 0), np.int64)
        """Of the earlier parts, in block order."""

    def add_logs(self, logs: LogBatch) -> None:
        self._parts.append(_list_timestamps(logs))

    def list_unconfirmed(self, logs: LogBatch) -> list[tuple[int, int]]:
        """Return the block and the stored timestamp where one of the sorted `logs` has none."""
        if not len(blocks := logs.block_number[logs.block_timestamp == 0]):
            return []
        self._merge_parts()
        pairs = self._pairs[:, slice(*self._pairs[0].searchsorted((blocks[0], blocks[-1] + 1)))]
        return sorted(set(zip(*pairs[:, np.isin(pairs[0], blocks)].tolist(), strict=True)))

    def _merge_parts(self) -> None:
        if self._parts:
            pairs, self._parts = np.concatenate([self._pairs, *self._parts], axis=1), []
            self._pairs = pairs.take(pairs[0].argsort(kind="stable"), axis=1)

    def find_differing_blocks(self, logs: LogBatch) -> list[int]:
        """Return the blocks in which one of the sorted `logs` has another known timestamp."""
        self._merge_parts()
        blocks, timestamps = _list_timestamps(logs)
        if not len(blocks):
            return []
        start, stop = self._pairs[0].searchsorted((blocks[0], blocks[-1] + 1))
        stored_blocks, stored_timestamps = self._pairs[:, start:stop]
        differs = np.zeros(stop - start, np.bool_)
        for rows in blocks.searchsorted(stored_blocks), blocks.searchsorted(stored_blocks, "right") - 1:
            differs |= (blocks[rows] == stored_blocks) & (timestamps[rows] != stored_timestamps)
        return sorted(set(stored_blocks[differs].tolist()))


def _list_timestamps(logs: LogBatch) -> NDArray[np.int64]:
    """Return a row of block numbers and one of timestamps, without unknown and repeated ones."""
    pairs = np.empty((2, len(logs)), np.int64)
    return pairs[:, : _copy_distinct_timestamps(logs.descriptor, pairs)].copy()


@kernel
def _copy_distinct_timestamps(descriptor: bytes, output: NDArray[np.int64]) -> int:
    logs, count, previous = get_address(descriptor), 0, (-1, 0)
    blocks, timestamps = get_column_address(logs, BLOCK_NUMBER), get_column_address(logs, BLOCK_TIMESTAMP)
    for row in range(get_row_count(logs)):
        pair = load64(blocks + 8 * row), load64(timestamps + 8 * row)
        output[0, count], output[1, count] = pair
        count += (pair[1] != 0) & ((pair[0] != previous[0]) | (pair[1] != previous[1]))
        previous = pair
    return count


class BlockDifferences(NamedTuple):
    """Ascending block numbers. A block with an altered log is in both lists."""

    lacking_blocks: list[int]
    """The fetched logs lack a stored one."""
    extra_blocks: list[int]
    """The fetched logs have one that is not stored."""


def hash_logs(
    logs: LogBatch,
    seed: int = 0,
    includes_block_hash: bool = False,
    includes_position: bool = False,
    rows: NDArray[np.int64] | None = None,
) -> LogHashes:
    """The result does not keep `logs` alive. Equal logs match only under the same `seed`, in one process."""
    rows = np.arange(len(logs)) if rows is None else rows
    return LogHashes(*hash_rows(logs, rows, seed, includes_block_hash, includes_position))


def compare_hashes(stored: LogHashes, fetched: LogHashes) -> BlockDifferences:
    if np.array_equal(stored.value, fetched.value):
        return BlockDifferences([], [])
    values, stored_count = np.concatenate([stored.value, fetched.value]), len(stored.value)
    _, rows, groups = np.unique(values, return_index=True, return_inverse=True)
    balances = np.bincount(groups, np.where(np.arange(len(values)) < stored_count, -1, 1))
    blocks = np.concatenate([stored.block_number, fetched.block_number])[rows]
    return BlockDifferences(
        np.unique(blocks[balances < 0]).tolist(), np.unique(blocks[balances > 0]).tolist()
    )


def find_renumbered_blocks(stored: LogHashes, fetched: LogHashes) -> list[int]:
    """Return the ascending blocks that have the same logs in both, but not at the same positions."""
    if np.array_equal(stored.value, fetched.value) and np.array_equal(stored.position, fetched.position):
        return []
    numbered = (
        item._replace(value=item.value + item.position * _POSITION_MULTIPLIER) for item in (stored, fetched)
    )
    return sorted(set(compare_hashes(*numbered).extra_blocks).difference(*compare_hashes(stored, fetched)))


def find_differing_blocks(stored: LogBatch, fetched: LogBatch) -> BlockDifferences:
    return compare_hashes(hash_logs(stored), hash_logs(fetched))


def has_other_timestamp(logs: LogBatch, timestamp: int) -> bool:
    """0 stands for an unknown one."""
    return bool(timestamp and ((logs.block_timestamp != 0) & (logs.block_timestamp != timestamp)).any())


def have_same_logs(first: LogBatch, second: LogBatch) -> bool:
    return len(first) == len(second) and not any(find_differing_blocks(first, second))
