"""Compares two reads of the same blocks, as multisets of transaction hash and content.

Positions are compared separately, since honest routes differ in them, and so are timestamps, since a route
may lack them. On some chains block hashes differ too.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.model.logs.content import HASH_MULTIPLIER, hash_rows


class LogHashes(NamedTuple):
    """One row for each log."""

    block_number: NDArray[np.int64]
    value: NDArray[np.int64]
    position: NDArray[np.int64]
    """`transactionIndex` and `logIndex` in one number, or 0 if they are not to be compared."""

    @staticmethod
    def merge(parts: Sequence["LogHashes"]) -> "LogHashes":
        """Return the rows of all `parts`, in block order."""
        merged = LogHashes(*map(np.concatenate, zip(np.empty((3, 0), np.int64), *parts, strict=True)))
        blocks = merged.block_number
        return merged.take(blocks.argsort(kind="stable")) if (blocks[1:] < blocks[:-1]).any() else merged

    def take(self, rows: NDArray[np.bool_] | NDArray[np.int64] | slice) -> "LogHashes":
        return LogHashes(*(column[rows] for column in self))

    def slice_blocks(self, first_block: int, last_block: int) -> "LogHashes":
        """The rows must be in block order."""
        return self.take(slice(*self.block_number.searchsorted((first_block, last_block + 1))))


class BlockTimestamps:
    """The known timestamps of stored logs. It holds 16 bytes for each block that has one."""

    def __init__(self) -> None:
        self._parts: list[NDArray[np.int64]] = []

    def add_logs(self, logs: LogBatch) -> None:
        self._parts.append(_list_timestamps(logs))

    def find_differing_blocks(self, logs: LogBatch) -> list[int]:
        """Return the blocks in which one of the sorted `logs` has another known timestamp."""
        if len(self._parts) != 1:
            self._parts = [np.concatenate([np.empty((2, 0), np.int64), *self._parts], axis=1)]
        blocks, timestamps = _list_timestamps(logs)
        if not len(blocks):
            return []
        [stored] = self._parts
        stored = stored[:, (stored[0] >= blocks[0]) & (stored[0] <= blocks[-1])]
        differs = np.zeros(stored.shape[1], np.bool_)
        for rows in blocks.searchsorted(stored[0]), blocks.searchsorted(stored[0], "right") - 1:
            differs |= (blocks[rows] == stored[0]) & (timestamps[rows] != stored[1])
        numbers: list[int] = np.unique(stored[0, differs]).tolist()
        return numbers


def _list_timestamps(logs: LogBatch) -> NDArray[np.int64]:
    """Return a row of block numbers and one of timestamps, without unknown and repeated ones."""
    pairs = np.stack([logs.block_number, logs.block_timestamp])
    return pairs[:, (pairs[1] != 0) & np.diff(pairs, prepend=-1).any(axis=0)]


class BlockDifferences(NamedTuple):
    """Ascending block numbers. A block with an altered log is in both lists."""

    lacking_blocks: list[int]
    """The fetched logs lack a stored one."""
    extra_blocks: list[int]
    """The fetched logs have one that is not stored."""


def hash_logs(
    logs: LogBatch, seed: int = 0, includes_block_hash: bool = False, includes_position: bool = False
) -> LogHashes:
    """The result does not keep `logs` alive. Equal logs match only under the same `seed`."""
    values = hash_rows(logs, seed, includes_block_hash)
    positions = logs.transaction_index.astype(np.int64) << 32 | logs.log_index
    return LogHashes(logs.block_number.copy(), values, positions * includes_position)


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
        item._replace(value=item.value + item.position * HASH_MULTIPLIER) for item in (stored, fetched)
    )
    return sorted(set(compare_hashes(*numbered).extra_blocks).difference(*compare_hashes(stored, fetched)))


def find_differing_blocks(stored: LogBatch, fetched: LogBatch) -> BlockDifferences:
    return compare_hashes(hash_logs(stored), hash_logs(fetched))


def has_other_timestamp(logs: LogBatch, timestamp: int) -> bool:
    """0 stands for an unknown one."""
    return bool(timestamp and ((logs.block_timestamp != 0) & (logs.block_timestamp != timestamp)).any())


def have_same_logs(first: LogBatch, second: LogBatch) -> bool:
    return len(first) == len(second) and not any(find_differing_blocks(first, second))
