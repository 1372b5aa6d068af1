"""The rows per block along a chain, interpolated between the ranges in which they were counted."""

import numpy as np
from numpy.typing import NDArray

BUCKET_COUNT = 2048


class DensityProfile:
    def __init__(self, first_block: int, last_block: int) -> None:
        """Blocks above `last_block` count as the last bucket."""
        self.edges = np.linspace(first_block, max(first_block, last_block) + 1, BUCKET_COUNT + 1)
        self._row_counts = np.zeros(BUCKET_COUNT)
        self._block_counts = np.zeros(BUCKET_COUNT)

    @property
    def is_empty(self) -> bool:
        return not self._block_counts.any()

    def add_rows(self, first_block: int, last_block: int, row_count: int) -> None:
        start, stop = self._find_bucket(first_block), self._find_bucket(last_block + 0.999) + 1
        self._row_counts[start:stop] += row_count / (stop - start)
        self._block_counts[start:stop] += (last_block + 1 - first_block) / (stop - start)

    def estimate_densities(self) -> NDArray[np.float64]:
        """Return the rows per block of each bucket."""
        if not len(known := self._block_counts.nonzero()[0]):
            return np.zeros(BUCKET_COUNT)
        return np.interp(np.arange(BUCKET_COUNT), known, self._row_counts[known] / self._block_counts[known])

    def find_widest_gap(self) -> range:
        """Return the longest run of blocks in which nothing was counted."""
        bounds = np.array([-1, *self._block_counts.nonzero()[0], BUCKET_COUNT])
        index = int(np.diff(bounds).argmax())
        return range(int(np.ceil(self.edges[bounds[index] + 1])), int(self.edges[bounds[index + 1]]))

    def _find_bucket(self, block_number: float) -> int:
        first_block, stop_block = self.edges.item(0), self.edges.item(-1)
        index = int((block_number - first_block) / (stop_block - first_block) * BUCKET_COUNT)
        return min(max(index, 0), BUCKET_COUNT - 1)
