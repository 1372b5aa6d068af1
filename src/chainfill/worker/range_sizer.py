"""Chooses how many blocks to ask for, so that a response comes back nearly full. No I/O and no clock."""

import math

from chainfill.rpc.endpoint_caps import is_filter_accepted
from chainfill.rpc.failures import Failure
from chainfill.rpc.permits import EndpointLimits, Outcome, QueryShape

INITIAL_BLOCK_COUNT = 1_000
INITIAL_FILL = 0.9
MIN_FILL = 0.1
MAX_FILL = 0.97
FILL_INCREASE = 0.003
FILL_DECREASE = 0.93
"""With `FILL_INCREASE`, settles where about one request in twenty is refused."""
MAX_GROWTH = 64
SMOOTHING_LOG_COUNT = 100
WITNESS_LOG_COUNT = 12
FAILURES_BEFORE_SHRINKING = 4


class RangeSizer:
    def __init__(self, density: float | None, fill: float, max_results: int) -> None:
        self.density = density
        """Logs per block."""
        self.fill = fill
        """The share of the result cap to aim at."""
        self._max_results = max_results
        self._log_sum = 0.0
        self._block_sum = 0.0
        self._block_limit = math.inf
        self._limit_growth = math.inf
        self._refusal_count = 0
        self._last_signature: int | None = None

    def get_block_count(self, limits: EndpointLimits) -> int:
        # A range that repeats a known block needs a second one to make progress.
        block_count = max(2.0, self._get_density_limit(limits))
        return max(1, int(min(block_count, self._block_limit, limits.max_range or math.inf)))

    def get_witness_margin(self) -> int:
        """Return how many blocks very probably hold a log."""
        return math.ceil(WITNESS_LOG_COUNT / self.density) + 1 if self.density else INITIAL_BLOCK_COUNT

    def record_response(self, block_count: int, log_count: int, has_progressed: bool) -> None:
        decay = (
            SMOOTHING_LOG_COUNT / (SMOOTHING_LOG_COUNT + 4 * log_count) if self._log_sum > log_count else 0.0
        )
        self._log_sum = 0.5 * decay * self._log_sum + log_count
        self._block_sum = 0.5 * decay * self._block_sum + block_count
        self.density = (self._log_sum + 0.1) / self._block_sum
        if has_progressed:
            self.fill = min(MAX_FILL, self.fill + FILL_INCREASE)
            self._block_limit = min(self._block_limit * self._limit_growth + 1, MAX_GROWTH * self._block_sum)
            self._refusal_count = 0
            self._last_signature = None

    def record_failure(
        self, failure: Failure, query: QueryShape, limits: EndpointLimits, failure_count: int
    ) -> bool:
        """Shrink the next request if that may help. Return whether the failure is about the size."""
        outcome, block_count = failure.outcome, query.block_count
        is_repeat = failure.signature == self._last_signature
        self._last_signature = failure.signature
        if outcome is Outcome.UNKNOWN_ERROR and (
            is_repeat or failure.signature in limits.size_error_signatures
        ):
            self._last_signature = None if block_count > 1 else failure.signature
            if not is_filter_accepted(
                query.address_count, limits.accepted_address_count, limits.has_accepted_topic_scan
            ):
                # One block tells whether the filter or the range is refused.
                self.limit_block_count(1)
                return failure_count >= 2 * FAILURES_BEFORE_SHRINKING
        elif outcome in (Outcome.QUERY_TOO_SLOW, Outcome.TIMEOUT):
            self.limit_block_count(block_count // 2, growth=1.2)
            return outcome is Outcome.QUERY_TOO_SLOW
        elif outcome not in (Outcome.RANGE_TOO_WIDE, Outcome.TOO_MANY_RESULTS):
            # Some gateways answer a query that is too large with a generic error, or drop the connection.
            if outcome is not Outcome.RATE_LIMITED and failure_count >= FAILURES_BEFORE_SHRINKING:
                self.limit_block_count(block_count // 2, growth=2.0)
            return False

        is_first_miss = self._refusal_count == 0 and self._block_sum > 0
        if (
            is_first_miss
            and outcome is not Outcome.RANGE_TOO_WIDE
            and self._is_sized_by_density(query, limits)
        ):
            self.fill = max(MIN_FILL, self.fill * FILL_DECREASE)
        self._refusal_count += 1
        hint = failure.suggested_range
        # Hints may repeat the refused range, or shrink it by one block at a time.
        if hint and hint[0] == query.first_block <= hint[1] < query.last_block and self._refusal_count <= 2:
            self.limit_block_count(hint[1] - hint[0] + 1)
        elif outcome is Outcome.RANGE_TOO_WIDE and 0 < (failure.stated_limit or 0) < block_count:
            self.limit_block_count(failure.stated_limit or 1)
        else:
            self.limit_block_count(int(block_count * (0.7 if is_first_miss else 0.3)))
        return True

    def limit_block_count(self, block_count: int, growth: float = math.inf) -> None:
        """The limit is multiplied by `growth` after each response that makes progress."""
        self._block_limit = max(1, block_count)
        self._limit_growth = growth

    def _get_density_limit(self, limits: EndpointLimits) -> float:
        if self.density is None:
            return INITIAL_BLOCK_COUNT
        return self.fill * min(limits.max_results, self._max_results) / max(self.density, 1e-9)

    def _is_sized_by_density(self, query: QueryShape, limits: EndpointLimits) -> bool:
        return query.block_count >= 0.9 * self._get_density_limit(limits)
