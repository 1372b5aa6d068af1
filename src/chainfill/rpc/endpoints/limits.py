"""Learns the size limits of one endpoint from accepted and refused queries. No I/O and no clock.

Every cap is a hypothesis. One from the text of an error is a guess, which `limit_search` overrules.
Now and then one permit carries a larger range or result cap, and a success refutes the old one. The others
expire unless they are confirmed again.
"""

from collections import Counter

from msgspec import Struct

from chainfill.rpc.endpoints.observations import ProbedLimit
from chainfill.rpc.endpoints.outcomes import Dimension
from chainfill.rpc.endpoints.permits import EndpointLimits, ExchangeReport, Outcome, QueryShape

DEFAULTS = EndpointLimits()
MAX_RESULTS = 40_000
"""Bounds the memory of one response on endpoints without a result cap."""
RESULT_TRIAL_FACTORS = (2.0, 1.4, 1.2)
MAX_TRIAL_INTERVAL = 64
STATED_RANGE_TRIAL_INTERVAL = 1_000
INFERRED_LIMIT_LIFETIME = 300.0
MAX_REMEMBERED_FAILURES = 1_024
MAX_RANGE_ERRORS = 8
_ROUND_NUMBERS = sorted(
    {factor * 10**power for factor in (1, 2, 3, 5) for power in range(10)}
    | {25, 250, 800, 1_024, 2_048, 2_500}
)
_EXPIRING_FIELDS = {
    Dimension.BATCH_SIZE: "max_batch_size",
    Dimension.ADDRESS_COUNT: "max_addresses",
    Dimension.TOPIC_COUNT: "max_topics",
    Dimension.TOPIC_SCAN: "requires_address",
}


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
    max_topics: int = DEFAULTS.max_topics
    accepted_batch_size: int = 1
    max_batch_size: int = DEFAULTS.max_batch_size
    requires_address: bool = False
    supports_receipts: bool = True


class EndpointCaps:
    def __init__(self) -> None:
        self.values = CapValues()
        self._range_errors: dict[int, ProbedLimit] = {}
        """By error signature, the narrowest range limit that a search has found."""
        self._size_signatures: set[int] = set()
        self._result_signatures: set[int] = set()
        self._unexplained: dict[QueryShape, int] = {}
        self._repeat_counts: Counter[int] = Counter()
        self._transient_counts: Counter[int] = Counter()
        self._expiry_times: dict[str, float] = {}
        """By field of `values`."""
        self._guess_signatures: dict[str, int | None] = {}
        """By field of `values`, the error from whose text it was guessed."""
        self._permit_count = 0
        self._range_trial_interval = 4
        self._result_trial_interval = 4

    def restore(self, values: CapValues, now: float) -> None:
        self.values = values
        for field in (*_EXPIRING_FIELDS.values(), "supports_receipts", "stated_results"):
            self._set_field(field, getattr(values, field), now)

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

    def draw_query_caps(self) -> tuple[int | None, int]:
        """Return `max_range` and `max_results` for the next permit, one of them possibly a trial."""
        self._permit_count += 1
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
        """Whether a search has shown that the size of a request draws this error."""
        return signature in self._size_signatures

    def list_range_errors(self) -> tuple[tuple[int, int], ...]:
        """An error that has no other known meaning refers to the range, however narrow that is."""
        return tuple(
            (signature, limit.size or 1)
            if limit.guessed_outcome is not Outcome.UNKNOWN_ERROR or self.is_transient(signature)
            else (signature, 1)
            for signature, limit in self._range_errors.items()
        )

    def expire_limits(self, now: float) -> None:
        for field in [field for field, expiry_time in self._expiry_times.items() if now > expiry_time]:
            self._reset_field(field)

    def apply_probed_limit(self, limit: ProbedLimit, now: float) -> None:
        """Replace whatever was guessed from the text of the same error."""
        values, signature = self.values, limit.error_signature
        field = _EXPIRING_FIELDS.get(limit.dimension)
        if not self.is_size_error(signature):
            self._size_signatures.add(signature)
            for guessed_field in [
                name for name, other in self._guess_signatures.items() if other == signature
            ]:
                self._reset_field(guessed_field)
            self._reset_range_cap(signature)
        if field is None:
            self._apply_probed_range(limit)
        elif limit.size is None:
            self._reset_field(field)
        elif limit.dimension is Dimension.TOPIC_SCAN:
            self.require_address(now)
        else:
            self._set_field(field, limit.size, now)
            values.accepted_address_count = min(values.accepted_address_count, values.max_addresses)

    def record_success(self, report: ExchangeReport, may_omit_logs: bool = False) -> None:
        """With `may_omit_logs`, a refused query may have passed only because its response was smaller."""
        values, query = self.values, report.query
        if report.batch_size > values.accepted_batch_size:
            values.accepted_batch_size = report.batch_size
        if report.log_count > 1.05 * values.max_log_count:
            self._result_trial_interval = 4
        values.max_log_count = max(values.max_log_count, report.log_count)
        if query is None:
            return
        if (signature := self._unexplained.pop(query, None)) is not None and not may_omit_logs:
            self._record_transient(signature)
        values.accepted_address_count = max(values.accepted_address_count, query.address_count)
        if query.block_count > values.accepted_range:
            values.accepted_range = query.block_count
            if values.stated_range is None:
                self._range_trial_interval = 4
        if values.refused_range is not None and query.block_count >= values.refused_range:
            self._result_signatures.add(values.range_signature)
            values.refused_range = values.stated_range = None

    def record_failure(self, report: ExchangeReport, now: float) -> None:
        query, stated = report.query, report.stated_limit
        if report.failed_count < report.batch_size:
            self.values.accepted_batch_size = max(self.values.accepted_batch_size, report.batch_size)
        if report.outcome is Outcome.BATCH_TOO_LARGE:
            self._limit_batch_size(report.batch_size, stated, report.error_signature, now)
        elif query is None:
            if (
                report.outcome is Outcome.UNKNOWN_ERROR
                and report.batch_size <= self.values.accepted_batch_size
                and not report.has_log_call  # A later query of the batch may have exceeded a cap.
            ):
                self._record_transient(report.error_signature)
        elif report.outcome is Outcome.RANGE_TOO_WIDE:
            self._limit_range(query.block_count, stated, report.error_signature)
        elif report.outcome is Outcome.TOO_MANY_RESULTS:
            self.limit_results(stated, now)
            self.values.uncapped_range = report.uncapped_range
        elif report.outcome is Outcome.ADDRESS_REQUIRED and query.address_count == 0:
            self._set_field("requires_address", True, now, report.error_signature)
        elif report.outcome is Outcome.TOO_MANY_ADDRESSES:
            self._limit_addresses(query.address_count, stated, report.error_signature, now)
        elif report.outcome is Outcome.UNKNOWN_ERROR:
            self._record_unexplained(query, report.error_signature)

    def limit_results(self, stated: int | None, now: float) -> None:
        self._record_result_cap()
        if stated is not None:
            self._set_field("stated_results", stated, now)

    def _record_result_cap(self) -> None:
        self.values.has_result_cap = True
        self._result_trial_interval = min(2 * self._result_trial_interval, MAX_TRIAL_INTERVAL)

    def require_address(self, now: float) -> None:
        self._set_field("requires_address", True, now)

    def disable_receipts(self, now: float) -> None:
        self._set_field("supports_receipts", False, now)

    def _set_field(self, field: str, value: int, now: float, guess_signature: int | None = None) -> None:
        setattr(self.values, field, value)
        self._expiry_times[field] = now + INFERRED_LIMIT_LIFETIME
        self._guess_signatures[field] = guess_signature

    def _reset_field(self, field: str) -> None:
        setattr(self.values, field, getattr(CapValues(), field))
        self._expiry_times.pop(field, None)
        self._guess_signatures.pop(field, None)

    def _reset_range_cap(self, signature: int) -> None:
        if signature == self.values.range_signature:
            self.values.refused_range = self.values.stated_range = None
            self._range_trial_interval = 4

    def _apply_probed_range(self, limit: ProbedLimit) -> None:
        signature = limit.error_signature
        if limit.size is None:
            self._range_errors.pop(signature, None)
            self._reset_range_cap(signature)
        elif signature not in self._range_errors or limit.size < (self._range_errors[signature].size or 0):
            self._range_errors[signature] = limit
            if len(self._range_errors) > MAX_RANGE_ERRORS:
                del self._range_errors[next(iter(self._range_errors))]
            self.values.accepted_range = max(self.values.accepted_range, limit.size)
            self._limit_range(limit.size + 1, None, signature)

    def _choose_range_trial(self, max_range: int) -> int:
        refused = self.values.refused_range or max_range
        if self.values.stated_range is not None or refused <= 1.02 * max_range + 1:
            return 2 * max_range
        candidates = [number for number in _ROUND_NUMBERS if max_range < number < refused]
        return candidates[len(candidates) // 2] if candidates else (max_range + refused) // 2

    def _limit_range(self, block_count: int, stated: int | None, signature: int) -> None:
        values = self.values
        if stated is not None and stated <= block_count:
            values.stated_range = max(1, min(stated, block_count - 1))
            if block_count <= values.accepted_range:
                values.accepted_range = values.stated_range
            self._range_trial_interval = STATED_RANGE_TRIAL_INTERVAL
        elif block_count <= values.accepted_range or signature in self._result_signatures:
            # A wider range was accepted, so this refusal is about the density.
            self._record_result_cap()
            return
        elif values.stated_range is not None and block_count <= values.stated_range:
            values.stated_range = None
            self._range_trial_interval = 4
        elif self._range_trial_interval < MAX_TRIAL_INTERVAL and block_count < 4 * values.accepted_range:
            self._range_trial_interval *= 2
        values.refused_range = min(block_count, values.refused_range or block_count)
        values.range_signature = signature

    def _limit_addresses(self, address_count: int, stated: int | None, signature: int, now: float) -> None:
        values = self.values
        if stated is not None and stated < address_count:
            limit = stated
        elif address_count <= max(1, values.accepted_address_count):
            return  # The text contradicts what the endpoint has done, so only a search can tell.
        elif stated is None or stated > 1.02 * address_count + 100:
            limit = _round_down(address_count * 9 // 10)
        else:
            limit = address_count * 49 // 50  # Some providers count the topics too.
        if address_count <= values.max_addresses:
            self._set_field("max_addresses", max(1, limit), now, signature)

    def _limit_batch_size(self, batch_size: int, stated: int | None, signature: int, now: float) -> None:
        values = self.values
        limit = stated if stated is not None and stated < batch_size else _round_down(batch_size // 2)
        if values.accepted_batch_size < batch_size:
            limit = max(limit, values.accepted_batch_size)
        if limit < min(batch_size, values.max_batch_size):
            self._set_field("max_batch_size", limit, now, signature)

    def _record_unexplained(self, query: QueryShape, signature: int) -> None:
        if self._unexplained.get(query) == signature:
            self._repeat_counts[signature] += 1
        if len(self._unexplained) >= MAX_REMEMBERED_FAILURES:
            self._unexplained.clear()
        self._unexplained[query] = signature

    def _record_transient(self, signature: int) -> None:
        if len(self._transient_counts) + len(self._repeat_counts) > MAX_REMEMBERED_FAILURES:
            self._transient_counts.clear()
            self._repeat_counts.clear()
        self._transient_counts[signature] += 1


def is_round_count(log_count: int) -> bool:
    return log_count >= 50 and (log_count % 50 == 0 or log_count.bit_count() == 1)


def _round_down(value: int) -> int:
    return max(number for number in _ROUND_NUMBERS if number <= max(value, 1))
