"""Estimates the logs per block of a group of filters from the responses of some. No I/O and no clock."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

SAMPLES_PER_RESPONSE = 192
MAX_RESPONSE_COUNT = 16
RECENT_SHARE = 0.7
"""One filter extrapolates from this share of its last response. More filters look further ahead and back."""


class _Response(NamedTuple):
    next_block: int
    first_block: int
    share: float
    sample_blocks: NDArray[np.int64]
    logs_per_sample: float


class DensityProfile:
    """Counts are those of the whole group. A filter is expected to return a fixed share of them."""

    def __init__(self, first_block: int, density: float | None, filter_count: int) -> None:
        self.first_block = self.next_block = first_block
        """Responses cover the blocks from `first_block` up to, but not including, `next_block`."""
        self.density = density
        """The logs per block that are expected from `next_block` on."""
        self._filter_count = filter_count
        self._responses: list[_Response] = []
        self._blocks = np.array([first_block], np.float64)
        self._totals = np.zeros(1)
        """The logs below each of `_blocks`."""

    @property
    def is_empty(self) -> bool:
        return not self._responses

    def reaches_block(self, block_number: int) -> bool:
        return not self.is_empty and self.first_block <= block_number <= self.next_block

    def count_logs(self, first_block: int, next_block: int) -> float:
        """Estimate the logs in the covered part of a half-open range."""
        lower, upper = np.interp((first_block, next_block), self._blocks, self._totals)
        return max(0.0, float(upper - lower))

    def count_blocks(self, first_block: int, log_count: float) -> float:
        """Invert `count_logs`."""
        total = np.interp(first_block, self._blocks, self._totals) + log_count
        return float(np.interp(total, self._totals, self._blocks)) - first_block

    def add_response(
        self, blocks: NDArray[np.int64], first_block: int, last_block: int, share: float
    ) -> None:
        """`blocks` has the sorted block numbers of a filter with `share` of the logs, and is not empty."""
        stride = len(blocks) // SAMPLES_PER_RESPONSE + 1
        samples = blocks[stride // 2 :: stride].copy()
        self._responses.append(
            _Response(last_block + 1, first_block, share, samples, len(blocks) / len(samples))
        )
        self._responses.sort(key=lambda response: -response.next_block)
        del self._responses[min(MAX_RESPONSE_COUNT, 2 * self._filter_count - 1) :]
        self._build_totals()
        recent_count = RECENT_SHARE * math.sqrt(self._filter_count) * len(blocks)
        recent_block = int(np.interp(self._totals[-1] - recent_count, self._totals, self._blocks))
        self.density = self.count_logs(recent_block, self.next_block) / (self.next_block - recent_block)

    def _build_totals(self) -> None:
        """Scale the logs of each block by the shares of the responses that cover it."""
        next_blocks, first_blocks, shares, samples, logs_per_sample = zip(*self._responses, strict=True)
        self.first_block, self.next_block = min(first_blocks), next_blocks[0]
        blocks = np.concatenate(samples)
        order = blocks.argsort(kind="stable")
        blocks, counts = blocks[order], np.repeat(logs_per_sample, list(map(len, samples)))[order]
        bounds = np.array(first_blocks + next_blocks)
        order = bounds.argsort()
        covered_shares = np.array([*shares, *(-share for share in shares)])[order].cumsum()
        totals = (counts / covered_shares[bounds[order].searchsorted(blocks, "right") - 1]).cumsum()
        is_block_end = np.append(blocks[1:] != blocks[:-1], True)
        self._blocks = np.append(float(self.first_block), blocks[is_block_end] + 1)
        self._totals = np.append(0.0, totals[is_block_end])
