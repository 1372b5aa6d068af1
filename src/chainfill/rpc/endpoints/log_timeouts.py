"""Tells that no endpoint of a chain answers `eth_getLogs`. No I/O and no clock.

The callers cannot: each waits for a long timeout, and then moves on to another probe or check.
"""

import math

from chainfill.rpc.endpoints.permits import STALL_SECONDS, ExchangeReport, Outcome

MEMORY_SECONDS = 150.0
"""Longer than the timeout of a query."""
MAX_PENDING_SECONDS = 30.0
"""A query that is pending for longer counts before its timeout."""


class LogTimeouts:
    """The timeouts and the pending queries since the last answered query."""

    def __init__(self) -> None:
        self._first_time = self._last_time = -math.inf
        self._label = ""
        self._pending: dict[int, tuple[float, str]] = {}
        """The time of the grant and the endpoint's label by permit id, oldest first."""

    def record_grant(self, permit_id: int, label: str, now: float) -> None:
        while self._pending and now - next(iter(self._pending.values()))[0] > MEMORY_SECONDS:
            del self._pending[next(iter(self._pending))]  # Its worker has died.
        self._pending[permit_id] = now, label

    def record_report(self, report: ExchangeReport, label: str, now: float) -> None:
        grant_time, _ = self._pending.pop(report.permit_id, (now, label))
        if not report.has_log_call:
            return
        if (
            report.outcome is Outcome.SUCCESS
            and not report.has_timed_out
            and report.failed_count < report.call_count
        ):
            self._last_time = -math.inf
            self._pending.clear()
        elif report.has_timed_out:
            if now - self._last_time > MEMORY_SECONDS:
                self._first_time = grant_time if now - grant_time >= MAX_PENDING_SECONDS else now
            self._last_time, self._label = now, label

    def get_stall_reason(self, now: float) -> str | None:
        labels = [
            label
            for time, label in self._pending.values()
            if MAX_PENDING_SECONDS <= now - time <= MEMORY_SECONDS
        ]
        if now - self._last_time <= MEMORY_SECONDS and self._last_time - self._first_time >= STALL_SECONDS:
            labels.insert(0, self._label)
        return f"{labels[0]} does not answer eth_getLogs: the requests time out" if labels else None
