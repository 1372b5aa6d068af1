"""Chooses when a stream repeats a request that has no response yet. No I/O and no clock.

An *overdue* request may be too large, so the next one is narrower and gets more time. An *early* hedge
draws no such conclusion. It is used where calls are plentiful, and where requests often hang by chance.
"""

from chainfill.ingest.sources.get_logs.batch import Batch
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.runtime.hedging import RandomHangs

MAX_HEDGE_GROWTH = 8
MAX_EARLY_HEDGE_COUNT = 6
"""In a row. A batch hangs if any of its calls does, which may be most of the time."""


class HedgeDelays:
    def __init__(self) -> None:
        self.overdue_count = 0
        """Since the last response."""
        self._early_count = 0
        self._is_early = False

    def choose_delay(
        self, limits: EndpointLimits, hangs: RandomHangs, batch: Batch, is_only_attempt: bool
    ) -> float:
        early_delay = delay = limits.hedge_delay * min(1 << self.overdue_count, MAX_HEDGE_GROWTH)
        if is_only_attempt and batch.is_forward and limits.early_hedge_delay:
            early_delay = limits.early_hedge_delay
        # The blocks of a batch with checks have been answered before, so its size is hardly the cause.
        is_cheap = bool(batch.checks) and not limits.has_rate_limit
        if (is_cheap or hangs.are_frequent) and self._early_count < MAX_EARLY_HEDGE_COUNT:
            early_delay = min(early_delay, hangs.hedge_delay)
        self._is_early = early_delay < delay
        return min(early_delay, delay)

    def record_hedge(self) -> bool:
        """Return whether the request is overdue."""
        self._early_count += self._is_early
        self.overdue_count += not self._is_early
        return not self._is_early

    def record_response(self, latency: float, hangs: RandomHangs) -> None:
        """After a second overdue request the query is narrower, so its response shows no chance."""
        hangs.record_response(
            latency, self._early_count + self.overdue_count if self.overdue_count < 2 else 0
        )
        self.overdue_count = self._early_count = 0
