"""Finds the runs of blocks without logs that their neighbours make least plausible. No I/O and no clock."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

NEIGHBOUR_COUNT = 256
MIN_SURPRISE = 5.0
MAX_GAP_COUNT = 64


class ImplausibleGap(NamedTuple):
    surprise: float
    """The negative logarithm of its probability, if each block had logs as often as its neighbours."""
    first_block: int
    last_block: int


def find_implausible_gaps(
    log_blocks: NDArray[np.int64], first_block: int, last_block: int
) -> list[ImplausibleGap]:
    """`log_blocks` has the block of each stored log from `first_block` through `last_block`."""
    bounds = np.concatenate([[first_block - 1], np.unique(log_blocks), [last_block + 1]])
    lengths, indexes = np.diff(bounds) - 1, np.arange(len(bounds) - 1)
    starts = np.maximum(indexes - NEIGHBOUR_COUNT, 0)
    stops = np.minimum(indexes + NEIGHBOUR_COUNT + 1, len(lengths))
    empty_counts = bounds[stops] - bounds[starts] - (stops - starts) - lengths
    # One more empty block keeps the estimate from few neighbours modest.
    surprises = -lengths * np.log((empty_counts + 1) / (empty_counts + stops - starts))
    return [
        ImplausibleGap(float(surprises[index]), int(bounds[index]) + 1, int(bounds[index + 1]) - 1)
        for index in np.argsort(-surprises)[:MAX_GAP_COUNT]
        if surprises[index] >= MIN_SURPRISE
    ]
