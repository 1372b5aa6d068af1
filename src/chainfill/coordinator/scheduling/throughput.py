"""The throughput of a backfill and its remaining time. No I/O and no clock.

Blocks differ 1,000-fold in their events, while the rate of calls is steady. So the work left is counted in
calls, at the density that each task has last measured. See journal/remaining-time.md.
"""

from collections import deque
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import BlockSet
from chainfill.model.config.model import MAX_BLOCK
from chainfill.protocol import TaskStatus

WINDOW_SECONDS = 10.0


class Rates(NamedTuple):
    events_per_second: float
    calls_per_second: float


class ThroughputMeter:
    def __init__(self) -> None:
        self._samples: deque[tuple[float, int, int]] = deque()

    def measure_rates(self, now: float, event_count: int, call_count: int) -> Rates:
        """The counts are running totals."""
        self._samples.append((now, event_count, call_count))
        while now - self._samples[0][0] > WINDOW_SECONDS:
            self._samples.popleft()
        start_time, first_event_count, first_call_count = self._samples[0]
        seconds = max(now - start_time, 1e-3)
        return Rates((event_count - first_event_count) / seconds, (call_count - first_call_count) / seconds)


def estimate_remaining_calls(state: ChainState, tasks: Iterable[tuple[int, TaskStatus]]) -> float:
    """`tasks` has the first block and the status of each task for events. Return 0 without a measurement."""
    measured = sorted(
        (status.next_block, status.calls_per_block, first_block)
        for first_block, status in tasks
        if status.calls_per_block
    )
    if not measured or state.backfill_end_block is None:
        return 0.0
    definition = state.definitions[-1]
    last_block = min(state.backfill_end_block, definition.end_block or MAX_BLOCK)
    fetched = state.coverage.find_missing_blocks(definition).list_gaps(0, last_block)
    fetched += [(first_block, next_block - 1) for next_block, _, first_block in measured]
    first_blocks, last_blocks = (
        np.array(BlockSet(fetched).list_gaps(0, last_block), np.int64).reshape(-1, 2).T
    )
    blocks, densities, _ = np.array(measured).T
    return float((last_blocks + 1 - first_blocks) @ np.interp(first_blocks, blocks, densities))
