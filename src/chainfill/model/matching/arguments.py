"""Conditions on the topics after the first, which hold an event's indexed arguments."""

from collections.abc import Iterable
from functools import lru_cache
from itertools import zip_longest

import numpy as np
from numpy.typing import NDArray

from chainfill.model.abi.model import ArgumentFilter
from chainfill.model.logs import LogBatch

_WORD_WEIGHTS = np.array([0x9E3779B97F4A7C15, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 1], np.uint64)


def match_arguments(logs: LogBatch, rows: NDArray[np.int64], arguments: ArgumentFilter) -> NDArray[np.int64]:
    """Return those of `rows` that satisfy `arguments`."""
    rows = rows[logs.topic_count[rows] > len(arguments)]
    for position, values in enumerate(arguments, 1):
        if values and len(rows):
            topics, (words, hashes) = logs.topics[rows, position], _pack_values(values)
            is_candidate = np.isin(topics.view(np.uint64) @ _WORD_WEIGHTS, hashes)
            rows = rows[is_candidate][np.isin(topics[is_candidate].view("V32").ravel(), words)]
    return rows


def unite_arguments(filters: Iterable[ArgumentFilter]) -> ArgumentFilter:
    """Return the narrowest filter that every log satisfies that satisfies one of `filters`."""
    return trim_arguments(
        tuple(sorted(set().union(*lists))) if all(lists) else ()
        for lists in zip_longest(*filters, fillvalue=())
    )


def trim_arguments(lists: Iterable[tuple[bytes, ...]]) -> ArgumentFilter:
    """Drop the last positions without a condition, since a node requires a topic at each listed one."""
    arguments = tuple(lists)
    while arguments and not arguments[-1]:
        arguments = arguments[:-1]
    return arguments


@lru_cache(maxsize=256)
def _pack_values(values: tuple[bytes, ...]) -> tuple[NDArray[np.void], NDArray[np.uint64]]:
    words = np.frombuffer(b"".join(values), np.uint64).reshape(-1, 4)
    return words.view("V32").ravel(), words @ _WORD_WEIGHTS
