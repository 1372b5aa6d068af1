"""How fast the block check may call one endpoint. No I/O and no clock.

The default budget is in weighted calls, as providers count them. A configured rate is in calls.
"""

import math

from msgspec import UNSET

from chainfill.model.config.model import Endpoint
from chainfill.rpc.endpoints.permits import EndpointStatus

BLOCK_CALLS = {"eth_getBlockByNumber": 1.0, "eth_getLogs": 1.0, "eth_getBlockReceipts": 0.5}
"""For one block on average, since some blooms exclude the sources."""
INITIAL_WEIGHT = 50_000
INITIAL_RATE = 100.0
"""For the first calls, which finish a short history within minutes."""
SUSTAINED_RATE = 2.0
"""About what following the head costs, so that a long history spends no quota much sooner."""
MAX_RATE_SHARE = 0.25
"""Of the rate that the endpoint has accepted. The check must not draw a pause that would delay the head."""
MIN_FACTOR = 1 / 16
FACTOR_DOUBLING_SECONDS = 600.0


class CheckRate:
    def __init__(self, endpoint: Endpoint) -> None:
        configured_rate = endpoint.block_check_calls_per_second
        self.is_disabled = configured_rate == 0
        self.is_configured = configured_rate is not UNSET
        self.block_weight = sum(count * endpoint.get_weight(method) for method, count in BLOCK_CALLS.items())
        self.block_cost = sum(BLOCK_CALLS.values()) if self.is_configured else self.block_weight
        """In the unit of `rate`."""
        self.rate = configured_rate or SUSTAINED_RATE
        self._configured_rate = configured_rate
        self._factor = 1.0
        """It falls with each task after a refusal for the rate."""
        self._refused_count: float = math.inf
        self._update_time = 0.0

    def update_rate(self, status: EndpointStatus, weight: float, now: float) -> None:
        """`weight` is that of the check's calls under all leaders."""
        growth = 2 ** min((now - self._update_time) / FACTOR_DOUBLING_SECONDS, 1)
        is_refused = status.refused_count > self._refused_count
        self._factor = max(self._factor / 2, MIN_FACTOR) if is_refused else min(self._factor * growth, 1)
        self._refused_count, self._update_time = status.refused_count, now
        if (rate := self._configured_rate) is UNSET:
            rate = INITIAL_RATE if weight < INITIAL_WEIGHT else SUSTAINED_RATE
            rate = min(rate, MAX_RATE_SHARE * status.requests_per_second)
        self.rate = self._factor * rate
