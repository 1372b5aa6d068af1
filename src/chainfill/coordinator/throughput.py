"""The throughput of a backfill and its remaining time. No I/O and no clock.

Blocks differ 1,000-fold in their events. Discovery runs ahead of the data, and factories are busy when their
children are, so each block is weighted by the creations around it. See journal/remaining-time.md.
"""

from collections import deque
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.config.model import MAX_BLOCK
from chainfill.metadata.chain_state import ChainState
from chainfill.metadata.records import RecordKind

THROUGHPUT_WINDOW_SECONDS = 10.0
MAX_ESTIMATE_WINDOW_SECONDS = 120.0
"""The estimate extrapolates the later half of the backfill so far, or this much of it."""
UNIFORM_CREATION_SHARE = 0.1
UNIFORM_CREATION_COUNT = 100
"""Spread over all blocks, since a few creations say nothing, and old children go on emitting."""


class _Sample(NamedTuple):
    time: float
    event_count: int
    missing_ranges: NDArray[np.int64]


class ThroughputMeter:
    def __init__(self, state: ChainState) -> None:
        self.event_count = 0
        """The caller adds the rows of each committed record."""
        self._state = state
        self._samples: deque[_Sample] = deque()
        self._start_time = 0.0

    def add_sample(self, now: float) -> None:
        state = self._state
        ranges = []
        if state.base_block is not None:
            definition = state.definitions[-1]
            missing = state.coverage.find_missing_blocks(definition)
            missing.remove(state.base_block + 1, MAX_BLOCK)
            if definition.end_block is not None:
                missing.remove(definition.end_block + 1, MAX_BLOCK)
            ranges = list(missing)
        if not self._samples or not len(self._samples[-1].missing_ranges):
            self._start_time = now
        self._samples.append(_Sample(now, self.event_count, np.array(ranges, np.int64).reshape(-1, 2)))
        while now - self._samples[0].time > MAX_ESTIMATE_WINDOW_SECONDS:
            self._samples.popleft()

    def get_events_per_second(self) -> float:
        first, last = self._get_window(THROUGHPUT_WINDOW_SECONDS)
        return (last.event_count - first.event_count) / max(last.time - first.time, 1e-3)

    def estimate_seconds_left(self) -> float | None:
        if not len(self._samples[-1].missing_ranges):
            return None
        elapsed_seconds = self._samples[-1].time - self._start_time
        first, last = self._get_window(
            max(elapsed_seconds / 2, min(elapsed_seconds, THROUGHPUT_WINDOW_SECONDS))
        )
        earlier_work, work = (self._weigh_ranges(sample.missing_ranges) for sample in (first, last))
        return (last.time - first.time) * work / (earlier_work - work) if earlier_work > work else None

    def _get_window(self, seconds: float) -> tuple[_Sample, _Sample]:
        last = self._samples[-1]
        return next(sample for sample in self._samples if last.time - sample.time <= seconds), last

    def _weigh_ranges(self, ranges: NDArray[np.int64]) -> float:
        state, definition = self._state, self._state.definitions[-1]
        assert state.base_block is not None
        bounds = ranges + np.array([0, 1])
        creation_count = total_count = 0.0
        if state.coverage.get_frontier(definition, -1) >= self._samples[-1].missing_ranges[-1, 1]:
            for (kind, _), records in state.layers.items():
                if kind is RecordKind.CHILDREN:
                    blocks = [records[0].first_block, *(record.last_block + 1 for record in records)]
                    totals = np.cumsum([0, *(record.row_count for record in records)])
                    creation_count += float(np.diff(np.interp(bounds, blocks, totals)).sum())
                    total_count += int(totals[-1])
        block_count = state.base_block + 1 - min(source.start_block for source in definition.sources)
        uniform_count = UNIFORM_CREATION_COUNT + UNIFORM_CREATION_SHARE * total_count
        return creation_count + uniform_count * int(np.diff(bounds).sum()) / block_count
