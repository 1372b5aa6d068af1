"""Predicts the earliest time at which an endpoint may show its next block. No I/O and no clock.

It uses the arrivals that polls have seen. Block timestamps say nothing about an endpoint's delay or jitter.
"""

import math
import statistics
from collections import deque

LIVE_POLL_SECONDS = 0.6
"""While a block is due. With three round trips and a commit, it is visible within a second."""
SAMPLE_COUNT = 32


class BlockTimer:
    def __init__(self) -> None:
        self.idle_seconds = 0.0
        """After a block, no other is expected for this long."""
        self._head_block: int | None = None
        self._poll_time = self._arrival_time = -math.inf
        self._intervals: deque[float] = deque(maxlen=SAMPLE_COUNT)

    @property
    def due_time(self) -> float:
        return self._arrival_time + self.idle_seconds

    @property
    def block_seconds(self) -> float:
        return sum(self._intervals) / len(self._intervals) if len(self._intervals) > 1 else math.inf

    @property
    def is_slow(self) -> bool:
        return self.idle_seconds > LIVE_POLL_SECONDS

    def record_head(self, head_block: int, poll_time: float) -> None:
        if self._head_block is not None and head_block > self._head_block:
            # After a longer gap between polls, the block is taken to have come at its start.
            arrival_time = min(poll_time, self._poll_time + 2 * LIVE_POLL_SECONDS)
            if arrival_time < poll_time and self._poll_time >= self.due_time:
                arrival_time = -math.inf  # The polls were paused, so the gap says nothing about the chain.
            elif self._arrival_time > -math.inf:
                self._add_interval((arrival_time - self._arrival_time) / (head_block - self._head_block))
            self._arrival_time = arrival_time
        self._head_block, self._poll_time = max(head_block, self._head_block or 0), poll_time

    def _add_interval(self, seconds: float) -> None:
        self._intervals.append(seconds)
        shortest = min(self._intervals)
        # The fewer the samples and the more they vary, the further the next may fall below the shortest.
        spread = max(statistics.median(self._intervals) - shortest, LIVE_POLL_SECONDS)
        margin = spread + shortest / (2 * len(self._intervals) ** 2)
        self.idle_seconds = max(0.0, shortest - margin)
