"""Keeps the calls of every second within a configured limit. No I/O and no clock."""

import math
import sys
from collections import deque

CALL_JITTER_SECONDS = 0.015
BATCH_JITTER_SECONDS = 0.1
"""A request that is delayed on its way arrives in a later second, and a batch does so with many calls."""
WINDOW_SECONDS = 1 + CALL_JITTER_SECONDS


class CallWindow:
    def __init__(self, max_rate: float | None) -> None:
        self.has_limit = max_rate is not None
        self.call_limit = sys.maxsize if max_rate is None else math.floor(max_rate)
        self.reserved_count = 0
        """The calls of each second that other processes may make."""
        self._grants: deque[tuple[float, int]] = deque()
        """The time at which each leaves the window, and its calls."""
        self._call_count = 0

    @property
    def max_call_count(self) -> int:
        return max(1, self.call_limit - self.reserved_count)

    def get_ready_time(self, call_count: int) -> float:
        """Return when the window has room for `call_count` calls, which must be at most `max_call_count`."""
        ready_time, excess_count = -math.inf, self._call_count + call_count - self.max_call_count
        for end_time, granted_count in self._grants:
            if excess_count <= 0:
                break
            ready_time, excess_count = max(ready_time, end_time), excess_count - granted_count
        return ready_time

    def add_calls(self, call_count: int, now: float) -> None:
        if not self.has_limit:
            return
        while self._grants and self._grants[0][0] <= now:
            self._call_count -= self._grants.popleft()[1]
        jitter_seconds = BATCH_JITTER_SECONDS if call_count > 1 else CALL_JITTER_SECONDS
        self._grants.append((now + 1 + jitter_seconds, call_count))
        self._call_count += call_count
