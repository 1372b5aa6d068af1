"""When a follower whose attempts keep failing drops what it has not stored. No I/O and no clock."""

import math

MIN_INTERVAL_SECONDS = 10.0
MAX_INTERVAL_SECONDS = 160.0
"""The interval doubles, since a reset repeats calls and restarts the rules that count failures."""


class ResetSchedule:
    def __init__(self) -> None:
        self._start_time, self._interval = math.inf, MIN_INTERVAL_SECONDS

    def record_progress(self) -> None:
        self._start_time, self._interval = math.inf, MIN_INTERVAL_SECONDS

    def record_failure(self, now: float) -> bool:
        """Return whether a reset is due."""
        self._start_time = min(self._start_time, now)
        if is_due := now - self._start_time >= self._interval:
            self._start_time, self._interval = now, min(2 * self._interval, MAX_INTERVAL_SECONDS)
        return is_due
