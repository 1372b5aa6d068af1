"""The timestamps of a sparse set of blocks."""

import zlib
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

Integers = NDArray[np.int64]

UNKNOWN_TIMESTAMP = -1
"""Unlike the 0 of a stored row, no header has it."""

MAX_TIMESTAMP = 253_402_300_799
"""The end of the year 9999, in seconds."""


class BlockTimestamps(NamedTuple):
    blocks: Integers = np.empty(0, np.int64)
    """Ascending and unique."""
    timestamps: Integers = np.empty(0, np.int64)

    @staticmethod
    def from_pairs(pairs: Iterable[tuple[int, int]]) -> "BlockTimestamps":
        return BlockTimestamps(*np.array(sorted(pairs), np.int64).reshape(-1, 2).T)

    @staticmethod
    def from_bytes(data: bytes) -> "BlockTimestamps":
        return BlockTimestamps(*np.frombuffer(zlib.decompress(data), "<i8").reshape(2, -1).cumsum(axis=1))

    def to_bytes(self) -> bytes:
        return zlib.compress(np.diff(self, prepend=0).astype("<i8").tobytes(), level=4)

    @property
    def is_ordered(self) -> bool:
        return bool((np.diff(self.timestamps) >= 0).all())

    def merge(self, *others: "BlockTimestamps") -> "BlockTimestamps":
        """A block that occurs more than once keeps its first timestamp."""
        blocks, timestamps = np.concatenate([self, *others], axis=1)
        blocks, indexes = np.unique(blocks, return_index=True)
        return BlockTimestamps(blocks, timestamps[indexes])

    def slice_blocks(self, first_block: int, last_block: int) -> "BlockTimestamps":
        start, stop = self.blocks.searchsorted([first_block, last_block + 1])
        return BlockTimestamps(self.blocks[start:stop], self.timestamps[start:stop])

    def get_timestamps(self, blocks: Integers) -> Integers:
        """Return `UNKNOWN_TIMESTAMP` for each of `blocks` that is not in the set."""
        if not len(self.blocks):
            return np.full(len(blocks), UNKNOWN_TIMESTAMP)
        indexes = self.blocks.searchsorted(blocks).clip(max=len(self.blocks) - 1)
        return np.where(self.blocks[indexes] == blocks, self.timestamps[indexes], UNKNOWN_TIMESTAMP)
