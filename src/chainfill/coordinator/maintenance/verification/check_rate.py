"""How fast the block check may call one endpoint. No I/O and no clock."""

import math

from msgspec import UNSET, UnsetType

from chainfill.rpc.endpoints.permits import EndpointStatus

CALLS_PER_BLOCK = 2.5
INITIAL_CALL_COUNT = 50_000
INITIAL_RATE = 100.0
"""For the first calls, which finish a short history within minutes."""
SUSTAINED_RATE = 2.0
"""About what following the head costs, so that a long history spends no quota much sooner."""
MAX_RATE_SHARE = 0.25
"""Of the rate that the endpoint has accepted. The check must not draw a pause that would delay the head."""
MIN_FACTOR = 1 / 16
FACTOR_DOUBLING_SECONDS = 600.0


class CheckRate:
    def __init__(self, configured_rate: float | UnsetType) -> None:
        self.is_disabled = configured_rate == 0
        self.is_configured = configured_rate is not UNSET
        self.rate = configured_rate or SUSTAINED_RATE
        self._configured_rate = configured_rate
        self._factor = 1.0
        """It falls with each task after a refusal for the rate."""
        self._refused_count: float = math.inf
        self._update_time = 0.0

    def update_rate(self, status: EndpointStatus, call_count: int, now: float) -> None:
        """`call_count` has the check's calls under all leaders."""
        growth = 2 ** min((now - self._update_time) / FACTOR_DOUBLING_SECONDS, 1)
        is_refused = status.refused_count > self._refused_count
        self._factor = max(self._factor / 2, MIN_FACTOR) if is_refused else min(self._factor * growth, 1)
        self._refused_count, self._update_time = status.refused_count, now
        if (rate := self._configured_rate) is UNSET:
            rate = INITIAL_RATE if call_count < INITIAL_CALL_COUNT else SUSTAINED_RATE
            rate = min(rate, MAX_RATE_SHARE * status.requests_per_second)
        self.rate = self._factor * rate
