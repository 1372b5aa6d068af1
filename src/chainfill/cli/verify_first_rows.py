"""Tells `chainfill verify` which rows a `first_event` table lacks, from the rows of all earlier blocks."""

from collections.abc import Collection, Iterable

import numpy as np
from numpy.typing import NDArray

MIN_READ_BLOCK_COUNT = 100_000
MAX_READ_COUNT = 64
"""For one gap between compared blocks. Each read is parsed whole."""

RowKey = tuple[str, ...]
"""The address, the block and the arguments."""


class FirstRows:
    """Keeps 8 bytes for each row."""

    def __init__(self) -> None:
        self._next_block = 0
        self._runs: list[NDArray[np.int64]] = []
        """The sorted hashes of the calls below `_next_block`, the longest run first."""

    def list_unread_ranges(self, first_block: int) -> list[tuple[int, int]]:
        """Return the blocks whose rows `add_keys` needs before those from `first_block` on are compared."""
        step = max(MIN_READ_BLOCK_COUNT, (first_block - self._next_block) // MAX_READ_COUNT + 1)
        starts = range(self._next_block, first_block, step)
        return [(start, min(start + step, first_block) - 1) for start in starts]

    def add_keys(self, keys: Iterable[RowKey], last_block: int) -> None:
        run = np.fromiter(map(_hash_call, keys), np.int64)
        while self._runs and len(self._runs[-1]) <= 2 * len(run):
            run = np.concatenate([self._runs.pop(), run])
        if len(run):
            self._runs.append(np.sort(run))
        self._next_block = last_block + 1

    def select_missing_keys(
        self, keys: Iterable[RowKey], stored_keys: Collection[RowKey], last_block: int
    ) -> list[RowKey]:
        """Return, once for each call, those of the events' `keys` that no row precedes.

        `stored_keys` are the rows of the compared blocks, which end at `last_block`.
        """
        first_keys: dict[int, RowKey] = {}
        for key in sorted([*keys, *stored_keys], key=lambda item: int(item[1])):
            first_keys.setdefault(_hash_call(key), key)
        hashes = np.fromiter(first_keys, np.int64)
        for run in self._runs:
            hashes = hashes[run[run.searchsorted(hashes).clip(max=len(run) - 1)] != hashes]
        new_keys = [first_keys[item] for item in hashes.tolist()]
        self.add_keys(new_keys, last_block)
        return [key for key in new_keys if key not in stored_keys]


def _hash_call(key: RowKey) -> int:
    return hash((key[0], *key[2:]))
