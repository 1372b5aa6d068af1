"""Learns the size limits of one endpoint from accepted and refused queries. No I/O and no clock.

Every cap is a hypothesis. Now and then one permit carries a larger value, and a success refutes it.
"""

from collections import Counter

from msgspec import Struct

from chainfill.rpc.endpoints.permits import CallReport, EndpointLimits, Outcome, QueryShape

DEFAULTS = EndpointLimits()
MAX_RESULTS = 40_000
"""Bounds the memory of one response on endpoints without a result cap."""
RESULT_TRIAL_FACTORS = (2.0, 1.4, 1.2)
MAX_TRIAL_INTERVAL = 64
STATED_RANGE_TRIAL_INTERVAL = 1_000
INFERRED_LIMIT_LIFETIME = 300.0
MAX_REMEMBERED_FAILURES = 1_024
_ROUND_NUMBERS = sorted(
    {factor * 10**power for factor in (1, 2, 3, 5) for power in range(10)}
    | {25, 250, 800, 1_024, 2_048, 2_500}
)


class CapValues(Struct):
    """The part of the knowledge that survives a failover."""

    accepted_range: int = 0
    refused_range: int | None = None
    stated_range: int | None = None
    range_signature: int = 0
    max_log_count: int = 0
    has_result_cap: bool = False
    stated_results: int | None = None
    uncapped_range: int = 0
    accepted_address_count: int = 0
    max_addresses: int = DEFAULTS.max_addresses
    accepted_batch_size: int = 1
    max_batch_size: int = DEFAULTS.max_batch_size
    has_accepted_topic_scan: bool = False
    requires_address: bool = False
    supports_receipts: bool = True


class EndpointCaps:
    def __init__(self) -> None:
        self.values = CapValues()
        self.size_signatures: tuple[int, ...] = ()
        self._result_signatures: set[int] = set()
        self._unexplained: dict[QueryShape, int] = {}
        self._repeat_counts: Counter[int] = Counter()
        self._transient_counts: Counter[int] = Counter()
        self._inferred_signature = 0
        self._reset_time = 0.0
        self._permit_count = 0
        self._range_trial_interval = 4
        self._result_trial_interval = 4

    def restore(self, values: CapValues, now: float) -> None:
        self.values = values
        self._reset_time = now + INFERRED_LIMIT_LIFETIME

    def get_range_cap(self) -> int | None:
        values = self.values
        if values.refused_range is None:
            return None
        if values.stated_range is not None:
            return max(values.stated_range, values.accepted_range)
        if 16 * values.accepted_range >= values.refused_range:
            return values.accepted_range
        return _round_down(values.refused_range // 4)

    def get_result_cap(self) -> int:
        values = self.values
        if values.stated_results is not None:
            return min(values.stated_results, MAX_RESULTS)
        floor = 100 if values.has_result_cap and values.max_log_count else DEFAULTS.max_results
        return min(max(values.max_log_count, floor), MAX_RESULTS)

    def draw_query_caps(self, now: float) -> tuple[int | None, int]:
        """Return `max_range` and `max_results` for the next permit, one of them possibly a trial."""
        self._permit_count += 1
        if self._reset_time and now > self._reset_time:
            self._reset_filter_limits()
        max_range, max_results = self.get_range_cap(), self.get_result_cap()
        if max_range is not None and self._permit_count % self._range_trial_interval == 0:
            max_range = self._choose_range_trial(max_range)
        trial_number, remainder = divmod(self._permit_count, self._result_trial_interval)
        if self.values.stated_results is None and remainder == 1:
            factor = RESULT_TRIAL_FACTORS[trial_number % len(RESULT_TRIAL_FACTORS)]
            max_results = min(int(max_results * factor), MAX_RESULTS)
        return max_range, max_results

    def is_transient(self, signature: int) -> bool:
        """Whether an unrecognized error is independent of the query."""
        return 4 * self._transient_counts[signature] > self._repeat_counts[signature]

    def is_size_error(self, signature: int) -> bool:
        return self._repeat_counts[signature] > 0 and not self.is_transient(signature)

    def record_success(self, report: CallReport) -> None:
        values, query = self.values, report.query
        if report.batch_size > values.accepted_batch_size:
            values.accepted_batch_size = report.batch_size
        if report.log_count > 1.05 * values.max_log_count:
            self._result_trial_interval = 4
        values.max_log_count = max(values.max_log_count, report.log_count)
        if query is None:
            return
        if (signature := self._unexplained.pop(query, None)) is not None:
            self._record_transient(signature)
        values.accepted_address_count = max(values.accepted_address_count, query.address_count)
        values.has_accepted_topic_scan |= query.address_count == 0
        if query.block_count > values.accepted_range:
            values.accepted_range = query.block_count
            if values.stated_range is None:
                self._range_trial_interval = 4
        if values.refused_range is not None and query.block_count >= values.refused_range:
            self._result_signatures.add(values.range_signature)
            values.refused_range = values.stated_range = None

    def record_failure(self, report: CallReport, now: float) -> None:
        query, stated = report.query, report.stated_limit
        if report.failed_count < report.batch_size:
            self.values.accepted_batch_size = max(self.values.accepted_batch_size, report.batch_size)
        if report.outcome is Outcome.BATCH_TOO_LARGE:
            self._limit_batch_size(report.batch_size, stated, now)
        elif query is None:
            if (
                report.outcome is Outcome.UNKNOWN_ERROR
                and report.batch_size <= self.values.accepted_batch_size
            ):
                self._record_transient(report.error_signature)
        elif report.outcome is Outcome.RANGE_TOO_WIDE:
            self._limit_range(query, stated, report.error_signature)
        elif report.outcome is Outcome.TOO_MANY_RESULTS:
            self.limit_results(stated)
            self.values.uncapped_range = report.uncapped_range
        elif report.outcome in (Outcome.TOO_MANY_ADDRESSES, Outcome.ADDRESS_REQUIRED):
            self._limit_filter(query, stated, now)
        elif report.outcome is Outcome.UNKNOWN_ERROR:
            self._explain_error(query, report.error_signature, now)

    def limit_results(self, stated: int | None) -> None:
        self.values.has_result_cap = True
        self._result_trial_interval = min(2 * self._result_trial_interval, MAX_TRIAL_INTERVAL)
        if stated is not None:
            self.values.stated_results = stated

    def limit_addresses(self, address_count: int, now: float) -> None:
        self.values.max_addresses = address_count
        self._reset_time = now + INFERRED_LIMIT_LIFETIME

    def require_address(self, now: float) -> None:
        self.values.requires_address = True
        self._reset_time = now + INFERRED_LIMIT_LIFETIME

    def disable_receipts(self, now: float) -> None:
        self.values.supports_receipts = False
        self._reset_time = now + INFERRED_LIMIT_LIFETIME

    def _choose_range_trial(self, max_range: int) -> int:
        refused = self.values.refused_range or max_range
        if self.values.stated_range is not None or refused <= 1.02 * max_range + 1:
            return 2 * max_range
        candidates = [number for number in _ROUND_NUMBERS if max_range < number < refused]
        return candidates[len(candidates) // 2] if candidates else (max_range + refused) // 2

    def _limit_range(self, query: QueryShape, stated: int | None, signature: int) -> None:
        values = self.values
        if stated is not None and stated <= query.block_count:
            values.stated_range = max(1, min(stated, query.block_count - 1))
            if query.block_count <= values.accepted_range:
                values.accepted_range = values.stated_range
            self._range_trial_interval = STATED_RANGE_TRIAL_INTERVAL
        elif query.block_count <= values.accepted_range or signature in self._result_signatures:
            # A wider range was accepted, so this refusal is about the density.
            self.limit_results(None)
            return
        elif values.stated_range is not None and query.block_count <= values.stated_range:
            values.stated_range = None
            self._range_trial_interval = 4
        elif (
            self._range_trial_interval < MAX_TRIAL_INTERVAL and query.block_count < 4 * values.accepted_range
        ):
            self._range_trial_interval *= 2
        values.refused_range = min(query.block_count, values.refused_range or query.block_count)
        values.range_signature = signature

    def _limit_filter(self, query: QueryShape, stated: int | None, now: float) -> None:
        values = self.values
        self._reset_time = now + INFERRED_LIMIT_LIFETIME
        if query.address_count == 0:
            self.require_address(now)
        elif query.address_count <= values.max_addresses:
            if stated is None or stated > 1.02 * query.address_count + 100:
                limit = _round_down(query.address_count * 9 // 10)
            else:
                # Some providers count the topics too.
                limit = stated if stated < query.address_count else query.address_count * 49 // 50
            values.max_addresses = max(1, limit)

    def _limit_batch_size(self, batch_size: int, stated: int | None, now: float) -> None:
        values = self.values
        self._reset_time = now + INFERRED_LIMIT_LIFETIME
        limit = stated if stated is not None and stated < batch_size else _round_down(batch_size // 2)
        if values.accepted_batch_size < batch_size:
            limit = max(limit, values.accepted_batch_size)
        values.max_batch_size = min(values.max_batch_size, limit)

    def _explain_error(self, query: QueryShape, signature: int, now: float) -> None:
        """An error that the same query draws twice, and that no retry cures, is about the query's size."""
        is_repeat = self._unexplained.get(query) == signature
        if len(self._unexplained) >= MAX_REMEMBERED_FAILURES:
            self._unexplained.clear()
        self._unexplained[query] = signature
        if is_repeat:
            self._repeat_counts[signature] += 1
        if not self.is_size_error(signature):
            return
        values = self.values
        if is_filter_accepted(
            query.address_count, values.accepted_address_count, values.has_accepted_topic_scan
        ):
            if signature not in self.size_signatures:
                self.size_signatures = (*self.size_signatures[-7:], signature)
            self._limit_range(query, None, signature)
        elif query.block_count == 1 and is_repeat:
            self._inferred_signature = signature
            self._limit_filter(query, None, now)

    def _record_transient(self, signature: int) -> None:
        if len(self._transient_counts) + len(self._repeat_counts) > MAX_REMEMBERED_FAILURES:
            self._transient_counts.clear()
            self._repeat_counts.clear()
        self._transient_counts[signature] += 1
        if self.is_transient(signature):
            self.size_signatures = tuple(other for other in self.size_signatures if other != signature)
            if signature == self._inferred_signature:
                self._reset_filter_limits()
            if signature == self.values.range_signature:
                self.values.refused_range = self.values.stated_range = None

    def _reset_filter_limits(self) -> None:
        """Forget the limits that no trial permit checks."""
        self._reset_time = 0.0
        self._inferred_signature = 0
        self.values.max_addresses = DEFAULTS.max_addresses
        self.values.max_batch_size = DEFAULTS.max_batch_size
        self.values.requires_address = False
        self.values.supports_receipts = True


def is_filter_accepted(
    address_count: int, accepted_address_count: int, has_accepted_topic_scan: bool
) -> bool:
    """Whether the endpoint has served a filter of this kind and at least this size."""
    return address_count <= accepted_address_count if address_count else has_accepted_topic_scan


def _round_down(value: int) -> int:
    return max(number for number in _ROUND_NUMBERS if number <= max(value, 1))
