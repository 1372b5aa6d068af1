"""Estimates from the sampled windows how many calls the `[calls]` tables need. No I/O."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from chainfill.ingest.calls.requests import find_call_sites
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch

CallKeys = tuple[NDArray[np.void], ...]
"""Of one window, for each of the definition's calls."""


def list_call_keys(definition: ChainDefinition, rows: LogBatch) -> CallKeys:
    """`rows` have their `source_mask`."""
    sources = {
        source.name: (np.uint64(1 << index), source) for index, source in enumerate(definition.sources)
    }
    keys = []
    for call in definition.calls or ():
        bit, source = sources[call.source_name]
        keys.append(find_call_sites(call, source.events, rows.take(rows.source_mask & bit != 0)).keys)
    return tuple(keys)


def estimate_key_count(
    samples: Sequence[NDArray[np.void]], scales: Sequence[float]
) -> tuple[float, float, float]:
    """Return a low, the expected and a high number of distinct keys. Each sample stands for its scale.

    A key of several windows is a frequent one. A key of one window stands for between one and its scale, and
    their geometric mean has the smallest worst-case ratio to the truth.
    """
    _, indexes, counts = np.unique(np.concatenate(samples), return_index=True, return_counts=True)
    weights = np.where(counts == 1, np.repeat(scales, list(map(len, samples)))[indexes], 1.0)
    return float(len(weights)), float(np.sqrt(weights).sum()), float(weights.sum())
