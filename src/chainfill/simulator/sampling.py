"""Pseudo-random subsets that depend only on a seed, so that every node and every request agrees."""

import zlib

import numpy as np
from numpy.typing import NDArray

from chainfill.simulator.primitives import derive_key, kernel

SAMPLE_UNIT = 1 << 32


@kernel
def _compare_keys(seed: int, keys: NDArray[np.int64], threshold: int) -> NDArray[np.bool_]:
    mask = np.empty(len(keys), np.bool_)
    for index in range(len(keys)):
        mask[index] = derive_key(seed, keys[index]) & (SAMPLE_UNIT - 1) < threshold
    return mask


def sample_keys(seed: int, label: str, keys: NDArray[np.int64], share: float) -> NDArray[np.bool_]:
    """Which of `keys` are in a sample of `share` of all keys. Each `label` has its own sample."""
    return _compare_keys(seed ^ zlib.crc32(label.encode()), np.array(keys), int(share * SAMPLE_UNIT))


def is_sampled(seed: int, label: str, key: int, share: float) -> bool:
    return share > 0 and bool(sample_keys(seed, label, np.array([key]), share)[0])
