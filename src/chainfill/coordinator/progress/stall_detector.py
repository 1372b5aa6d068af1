"""Tells a backfill that cannot save from one that is only slow. No I/O and no clock."""

STALL_SECONDS = 15.0
FAILURE_MEMORY_SECONDS = 90.0
"""Longer than the timeouts of the stores, so that a stall lasts from one failure to the next."""


class StallDetector:
    """A backfill is stalled once it has only failed, with no record saved, for `STALL_SECONDS`."""

    def __init__(self) -> None:
        self._reason: str | None = None
        self._first_time = self._last_time = self._reset_time = float("-inf")

    def record_failure(self, reason: str, now: float, duration: float = 0.0) -> None:
        """`duration` is how long the failed operation took."""
        if now - self._last_time > FAILURE_MEMORY_SECONDS:
            self._first_time = max(self._reset_time, now - duration)
        self._reason, self._last_time = reason, now

    def reset(self, now: float) -> None:
        """A record was saved, or there is nothing to save."""
        self._last_time, self._reset_time = float("-inf"), now

    def get_stall_reason(self, now: float) -> str | None:
        is_current = now - self._last_time <= FAILURE_MEMORY_SECONDS
        return self._reason if is_current and self._last_time - self._first_time >= STALL_SECONDS else None
