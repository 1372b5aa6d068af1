"""Tells a backfill that cannot save from one that is only slow. No I/O and no clock."""

STALL_SECONDS = 15.0
FAILURE_MEMORY_SECONDS = 90.0
"""Longer than the timeouts of the stores, so that a stall lasts from one failure to the next."""


class _FailureSeries:
    def __init__(self) -> None:
        self._reason: str | None = None
        self._first_time = self._last_time = self._reset_time = float("-inf")

    def record_failure(self, reason: str, now: float, duration: float) -> None:
        if now - self._last_time > FAILURE_MEMORY_SECONDS:
            self._first_time = max(self._reset_time, now - duration)
        self._reason, self._last_time = reason, now

    def reset(self, now: float) -> None:
        self._last_time, self._reset_time = float("-inf"), now

    def get_stall_reason(self, now: float) -> str | None:
        is_current = now - self._last_time <= FAILURE_MEMORY_SECONDS
        return self._reason if is_current and self._last_time - self._first_time >= STALL_SECONDS else None


class StallDetector:
    """A backfill is stalled once its fetches, or its saves, have only failed for `STALL_SECONDS`."""

    def __init__(self) -> None:
        self._fetches, self._saves = _FailureSeries(), _FailureSeries()

    def record_failure(self, reason: str, now: float, duration: float = 0.0, is_fetch: bool = True) -> None:
        """`duration` is how long the failed operation took."""
        (self._fetches if is_fetch else self._saves).record_failure(reason, now, duration)

    def record_fetch(self, now: float) -> None:
        """A task has fetched further blocks, which shows nothing about the storage."""
        self._fetches.reset(now)

    def reset(self, now: float) -> None:
        """A record was saved, or there is nothing to save."""
        self._fetches.reset(now)
        self._saves.reset(now)

    def get_stall_reason(self, now: float) -> str | None:
        return self._saves.get_stall_reason(now) or self._fetches.get_stall_reason(now)
