"""Chooses how many blocks to ask for, from the forecast and from refusals. No I/O and no clock."""

import math
from collections.abc import Callable

from chainfill.ingest.sources.get_logs.density_forecast import DensityForecast, ForecastErrors
from chainfill.ingest.sources.get_logs.merge_memory import TYPICAL_LOG_BYTES
from chainfill.ingest.sources.get_logs.range_response import RangeQuery
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.limits import MAX_RESULTS
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome
from chainfill.rpc.failures import Failure

INITIAL_BLOCK_COUNT = 1_000
MAX_GROWTH = 64
MARGIN_LOG_COUNT = 10
FAILURES_BEFORE_SHRINKING = 6
MIN_RESPONSES_PER_MISS = 8
"""Refusals that state no limit, and follow each other sooner than this, are no forecast errors."""
CAP_SHARE_DECREASE = 0.85
CAP_SHARE_INCREASE = 1.002


class RangeSizer:
    def __init__(
        self, forecast: DensityForecast, errors: ForecastErrors, get_max_bytes: Callable[[], float]
    ) -> None:
        """`get_max_bytes` returns the memory that the logs of one response may take."""
        self.forecast = forecast
        self.bytes_per_log: float = TYPICAL_LOG_BYTES
        self.failure_count = 0
        """Since the last response, without those for the rate."""
        self._errors = errors
        self._get_max_bytes = get_max_bytes
        self._cap_share = 1.0
        """Below 1 where responses are refused under the endpoint's result cap: they hit a cap on bytes."""
        self._responses_since_miss = math.inf
        self._block_limit = math.inf
        self._limit_growth = math.inf
        self._refusal_count = 0
        self._last_signature: int | None = None
        self._refused_block = -1
        self._refused_count = 0
        """The logs that responses have shown of the last refused range, which ends at `_refused_block`."""
        self.log_spacing = 0.0
        """Within the last response that had several logs."""

    def get_block_count(self, first_block: int, repeated_count: int, limits: EndpointLimits) -> int:
        """Return how many new blocks fit a response beside `repeated_count` known logs."""
        forecast, max_log_count = self.forecast, self._get_max_log_count()
        capacity = self._cap_share * limits.max_results
        capacity = max(capacity - repeated_count, capacity / 4)
        block_count = forecast.choose_block_count(
            first_block, min(capacity, max_log_count), capacity <= max_log_count
        )
        if block_count is not None and block_count < limits.uncapped_range:
            max_block_count = forecast.choose_block_count(first_block, max_log_count, is_cap=False)
            block_count = max(block_count, min(limits.uncapped_range - 2, max_block_count or 0))
        block_count = INITIAL_BLOCK_COUNT if block_count is None else block_count
        remaining_count = self._refused_block + 1 - first_block
        if (
            not self._refusal_count
            and self._refused_count < capacity / 2
            and 0 < remaining_count <= block_count
        ):
            # The rest of the refused range holds over half a response, whatever the forecast is.
            block_count = remaining_count / 2
        return max(1, int(min(block_count, self._block_limit, limits.max_range or math.inf)))

    def get_capacity(self, limits: EndpointLimits) -> float:
        """Return the log count of a full response."""
        return min(self._cap_share * limits.max_results, self._get_max_log_count())

    def is_range_capped(self, limits: EndpointLimits) -> bool:
        """Whether the next range is `max_range` blocks, whatever the other filters' responses show."""
        density = self.forecast.density or 0.0
        return limits.max_range is not None and density * limits.max_range < limits.max_results / 2

    def get_margin(self) -> int:
        """Return how many blocks very probably hold a log."""
        density = self.forecast.density
        return (
            math.ceil(MARGIN_LOG_COUNT * (self.log_spacing or 1 / density))
            if density
            else INITIAL_BLOCK_COUNT // 20
        )

    def record_response(self, query: RangeQuery, logs: LogBatch, may_be_truncated: bool) -> None:
        (first_block, last_block), blocks = query[:2], logs.block_number
        if len(blocks) > 1:
            self.log_spacing = (blocks.item(-1) - blocks.item(0) + 1) / (len(blocks) - 1)
            if may_be_truncated and query.block_count / self.log_spacing > len(blocks) + 2 * MARGIN_LOG_COUNT:
                first_block, last_block = blocks.item(0), blocks.item(-1)  # The rest was probably cut off.
        self._refused_count += len(blocks)
        self.forecast.record_logs(logs, first_block, last_block)
        if self._refusal_count == 0:
            self._responses_since_miss += 1
            self._cap_share = min(1.0, self._cap_share * CAP_SHARE_INCREASE)
        growth_limit = MAX_GROWTH * max(query.block_count, INITIAL_BLOCK_COUNT)
        self._block_limit = min(self._block_limit * self._limit_growth + 1, growth_limit)
        self._refusal_count = 0
        self._last_signature = None

    def record_failure(
        self, failure: Failure, query: RangeQuery, first_new_block: int, is_forward: bool
    ) -> bool:
        """Shrink the next forward query if that may help. Return whether the failure is about the size."""
        block_limit = self._block_limit
        is_too_large = self._apply_failure(failure, query, first_new_block)
        self._block_limit = self._block_limit if is_forward else block_limit
        return is_too_large

    def _apply_failure(self, failure: Failure, query: RangeQuery, first_new_block: int) -> bool:
        outcome, block_count = failure.outcome, query.last_block + 1 - first_new_block
        is_repeat = failure.signature == self._last_signature
        self._last_signature = failure.signature
        self.failure_count += outcome is not Outcome.RATE_LIMITED
        if outcome is Outcome.UNKNOWN_ERROR and is_repeat:
            self._last_signature = None if block_count > 1 else failure.signature
        elif outcome in (Outcome.QUERY_TOO_SLOW, Outcome.TIMEOUT):
            self.limit_block_count(block_count // 2, growth=1.2)
            return outcome is Outcome.QUERY_TOO_SLOW
        elif outcome not in (Outcome.RANGE_TOO_WIDE, Outcome.TOO_MANY_RESULTS):
            # Some gateways answer a query that is too large with a generic error, or drop the connection.
            if self.failure_count >= FAILURES_BEFORE_SHRINKING:
                self.limit_block_count(block_count // 2, growth=4.0)
            return False
        self._shrink_after_refusal(failure, query, first_new_block)
        return True

    def limit_block_count(self, block_count: int, growth: float = math.inf) -> None:
        """The limit is multiplied by `growth` after each response to a forward query."""
        self._block_limit = max(1, block_count)
        self._limit_growth = growth

    def raise_block_limit(self, block_count: int) -> None:
        self._block_limit = max(self._block_limit, block_count)

    def _shrink_after_refusal(self, failure: Failure, query: RangeQuery, first_new_block: int) -> None:
        is_near_miss = self._refusal_count == 0 and self.forecast.has_measured
        if is_near_miss and failure.outcome is not Outcome.RANGE_TOO_WIDE and failure.stated_limit is None:
            if self._responses_since_miss < MIN_RESPONSES_PER_MISS:
                self._cap_share *= CAP_SHARE_DECREASE
            self._responses_since_miss = 0
        self._refusal_count += 1
        # A hint may repeat the refused range, or break another cap, so one that has failed is the last.
        last_block = query.get_suggested_end(failure) if self._refusal_count == 1 else None
        if failure.outcome is Outcome.TOO_MANY_RESULTS:
            self._refused_block, self._refused_count = query.last_block, 0
            self._errors.has_hints = last_block is not None
        if last_block is not None:
            self.limit_block_count(last_block + 1 - first_new_block)
        elif (
            failure.outcome is Outcome.RANGE_TOO_WIDE and 0 < (failure.stated_limit or 0) < query.block_count
        ):
            self.limit_block_count(failure.stated_limit or 1)
            self._refusal_count = 0
        else:
            share = 0.7 if self._refusal_count <= 2 and self.forecast.has_measured else 0.3
            self.limit_block_count(int((query.last_block + 1 - first_new_block) * share))

    def _get_max_log_count(self) -> float:
        return min(self._get_max_bytes() / self.bytes_per_log, MAX_RESULTS)
