"""Tells that no endpoint of a chain answers `eth_getLogs`. No I/O and no clock.

The callers cannot: each waits for a long timeout, and then moves on to another probe or check.
"""

import math

from chainfill.rpc.endpoints.permits import STALL_SECONDS, CallReport, Outcome

MEMORY_SECONDS = 150.0
"""Longer than the timeout of a query."""


class LogTimeouts:
    """The timeouts since the last answered query."""

    def __init__(self) -> None:
        self._first_time = self._last_time = -math.inf
        self._label = ""

    def record_report(self, report: CallReport, label: str, now: float) -> None:
        if not report.has_log_call:
            return
        if report.has_timed_out:
            if now - self._last_time > MEMORY_SECONDS:
                self._first_time = now
            self._last_time, self._label = now, label
        elif report.outcome is Outcome.SUCCESS and report.failed_count < report.call_count:
            self._last_time = -math.inf

    def get_stall_reason(self, now: float) -> str | None:
        if now - self._last_time > MEMORY_SECONDS or self._last_time - self._first_time < STALL_SECONDS:
            return None
        return f"{self._label} does not answer eth_getLogs: the requests time out"
