"""All that the pool knows about one endpoint of one chain. No I/O and no clock."""

import math
from collections import Counter
from collections.abc import Sequence

from chainfill.model.chain_profile import ChainProfile
from chainfill.model.config.model import MAX_BLOCK, Endpoint
from chainfill.rpc.endpoints.check_budget import CheckBudget
from chainfill.rpc.endpoints.findings import Admission, AdmissionReport, Finding, Workaround, get_lowest_limit
from chainfill.rpc.endpoints.limits import EndpointCaps
from chainfill.rpc.endpoints.observations import (
    AddressRequired,
    ChainIdCheck,
    Observation,
    ObservedContradiction,
    ProbedLimit,
    ProbeNeeded,
    ReceiptsRefused,
    Truncation,
)
from chainfill.rpc.endpoints.omission_stats import EndpointOmissionStats
from chainfill.rpc.endpoints.permits import (
    CallCount,
    CallPurpose,
    EndpointLimits,
    EndpointStatus,
    ExchangeReport,
    Outcome,
    PermitRequest,
)
from chainfill.rpc.endpoints.rate_limiter import Grant, RateLimiter

UNHEALTHY_FAILURE_COUNT = 4
MAX_BACKOFF_ALONE = 1.0
MAX_BACKOFF = 8.0
MIN_HEDGE_DELAY = 1.0
MIN_EARLY_HEDGE_DELAY = 0.25
EARLY_HEDGE_FACTOR = 5
"""Times the mean latency. The end of a fast backfill usually waits for one of the rare slow responses."""
MIN_EARLY_HEDGE_QUERY_COUNT = 1_000
LATENCY_WEIGHT = 0.01
INITIAL_SLOW_LATENCY = 2.0
MIN_SLOW_CALL_LATENCY = 0.6
HEDGE_QUANTILE = 0.97
MAX_AWAITED_PAUSE = 5.0
"""An endpoint that asks for a longer pause is unhealthy until it ends, if the chain has another."""
HISTORY_PROBE_INTERVAL = 15.0
MAX_AWAITED_ADMISSION_SECONDS = 10.0
"""After this long, a request that prefers the endpoint goes to an admitted one instead."""
FINDING_LIFETIME = 600.0
"""A finding is tested again after this long, or after `HISTORY_PROBE_INTERVAL` if it holds the chain up."""
CALLS_PER_RETEST = 1_000
"""A workaround that makes queries more costly holds the chain up once the endpoint has had this many."""
IDLE_SECONDS = 0.01
"""Beyond its own share of the rate, the head gets the calls that the backfill leaves unused for this long."""

_HEALTH_FAILURES = frozenset(
    {
        Outcome.QUOTA_EXCEEDED,
        Outcome.UNAVAILABLE,
        Outcome.TIMEOUT,
        Outcome.UNSUPPORTED_METHOD,
        Outcome.UNKNOWN_ERROR,
        Outcome.RATE_LIMITED,
    }
)


class EndpointState:
    def __init__(self, endpoint: Endpoint, limiter: RateLimiter) -> None:
        self.endpoint = endpoint
        self.limiter = limiter
        self.caps = EndpointCaps()
        self.trust = EndpointOmissionStats()
        self._check_budget = CheckBudget()
        self.profile: ChainProfile | None = None
        self.call_counts: Counter[tuple[str, CallPurpose]] = Counter()
        self.has_alternative = self.has_untimed_peer = False
        self.failed_grant_time = -math.inf
        """Of the latest request whose failure has counted against its health."""
        self.exclusion_reason: str | None = None
        self.mismatch: str | None = None
        """How it has contradicted the stored branch. The next leader's network guard starts from this."""
        self.wrong_chain_reason: str | None = None
        self.has_history_probe = False
        """One has ended in this term."""
        self._finding_times: dict[Finding, float] = {}
        """When each was last found or tested in this term."""
        self._retest_call_count = 0
        """`_call_count` when a finding was last found or tested."""
        self.admission_start_time = math.inf
        """Of the first probe of the history since the last one that has ended."""
        self.is_paused = False
        self.probe_id = 0
        self.probe_time = -math.inf
        """When the last probe started or ended."""
        self.next_probe_time = -math.inf
        self.needs_history_probe = False
        self.in_flight_count = 0
        self.last_error: str | None = None
        self.last_success_time = -math.inf
        self._omission_time = self._log_success_time = -math.inf
        self._log_refusal_time = math.inf
        """Of the first refusal of `eth_getLogs` since its last success."""
        self._failure_count = 0
        self._has_failed_query = self._has_hanging_logs = False
        self._retry_time = -math.inf
        self._mean_query_latency = 0.0
        self._query_count = 0
        self._slow_query_latency = INITIAL_SLOW_LATENCY
        self._slow_call_latency = MIN_SLOW_CALL_LATENCY
        """Of the calls other than range queries, which are all that a live chain sends."""
        self._call_count = 0
        self._refused_count = 0
        self._error_count = 0

    @property
    def is_healthy(self) -> bool:
        is_failing = self._failure_count >= UNHEALTHY_FAILURE_COUNT
        return not (is_failing or self.is_paused) and self.wrong_chain_reason is None

    @property
    def admission(self) -> Admission:
        return self.trust.admission.current

    @property
    def history_finding(self) -> Finding | None:
        if not self.admission.findings:
            return None
        block = self.endpoint.history_start_block
        return self.trust.admission.get_history_finding(block if isinstance(block, int) else MAX_BLOCK)

    @property
    def history_start(self) -> int:
        return finding.history_start if (finding := self.history_finding) else 0

    def is_admitted(self, first_block: int) -> bool:
        admitted_from = self.admission.admitted_from
        is_current = self.has_history_probe and self.admission.contradiction is None
        return is_current and admitted_from is not None and admitted_from <= first_block

    def is_admission_overdue(self, first_block: int, now: float) -> bool:
        is_slow = now - self.admission_start_time > MAX_AWAITED_ADMISSION_SECONDS
        return is_slow and not self.is_admitted(first_block)

    def list_due_findings(self, is_needed: bool, now: float) -> tuple[Finding, ...]:
        """`is_needed` tells that a request waits for blocks that no endpoint can serve."""
        due = []
        for finding in self.admission.findings:
            workaround = finding.workaround or Workaround()
            # An intermittent fault may pass a test by chance, and would then have all blocks fetched again.
            is_costly = (
                (workaround.max_range is not None or workaround.changes_filter)
                and not finding.is_intermittent
                and self._call_count >= self._retest_call_count + CALLS_PER_RETEST
            )
            is_urgent = workaround.reads_blocks or is_costly or (is_needed and finding.history_start > 0)
            lifetime = HISTORY_PROBE_INTERVAL if is_urgent else FINDING_LIFETIME
            if now - self._finding_times.setdefault(finding, now - HISTORY_PROBE_INTERVAL) >= lifetime:
                due.append(finding)
        return tuple(due)

    def renew_findings(self, findings: Sequence[Finding], now: float) -> None:
        if findings:
            self._retest_call_count = self._call_count
        self._finding_times = {
            item: time for item, time in self._finding_times.items() if item in self.admission.findings
        } | dict.fromkeys(findings, now)

    @property
    def requires_address(self) -> bool:
        return self.caps.values.requires_address or self.admission.workaround.requires_address

    def update_pause(self, now: float) -> None:
        max_seconds = 0.0 if self.is_paused else MAX_AWAITED_PAUSE
        self.is_paused = self.has_alternative and self.limiter.get_pause_seconds(now) > max_seconds

    def get_rate_weight(self, method: str) -> float:
        """Return what a call costs in the unit of `limiter`. A configured limit is one of requests."""
        return 1.0 if self.limiter.window.has_limit else self.endpoint.get_weight(method)

    def get_mean_rate_weight(self, report: ExchangeReport) -> float:
        counts = report.method_counts
        weight = sum(self.get_rate_weight(method) * count for method, count in counts.items())
        return weight / sum(counts.values()) if counts else 1.0

    def limit_call_count(self, request: PermitRequest) -> int:
        """A batch must fit the provider's burst allowance."""
        burst_count = max(2, int(self.limiter.rate / 4 / self.get_rate_weight(request.method)))
        max_count = min(self.caps.values.max_batch_size, self.limiter.window.max_call_count)
        return min(request.call_count, max_count, burst_count)

    def get_ready_time(self, is_head: bool, is_pinned: bool) -> float:
        ready_time = min(
            self.limiter.get_ready_time(is_head), self.limiter.get_ready_time(False) + IDLE_SECONDS
        )
        if is_pinned:
            return ready_time - self.limiter.get_probe_lead()
        return ready_time if self.is_healthy else max(ready_time, self._retry_time)

    def get_backoff(self) -> float:
        exponent = min(self._failure_count - UNHEALTHY_FAILURE_COUNT, 16)
        return min(0.1 * 2.0**exponent, MAX_BACKOFF if self.has_alternative else MAX_BACKOFF_ALONE)

    def grant(
        self, call_count: int, is_head: bool, is_pinned: bool, now: float, call_weight: float = 1.0
    ) -> Grant:
        self.in_flight_count += 1
        self.caps.expire_limits(now)
        if not is_pinned and not self.is_healthy:
            self._retry_time = now + self.get_backoff()
        is_head = is_head and now >= self.limiter.get_ready_time(True)
        return self.limiter.take(call_count, is_head, now, call_weight)

    def get_limits(self, query_caps: tuple[int | None, int] | None = None) -> EndpointLimits:
        values, trust = self.caps.values, self.trust
        max_range, max_results = query_caps or (self.caps.get_range_cap(), self.caps.get_result_cap())
        workaround = self.admission.workaround
        return EndpointLimits(
            max_range=get_lowest_limit(max_range, workaround.max_range),
            max_results=min(max_results, workaround.hidden_cap or max_results),
            uncapped_range=values.uncapped_range,
            max_addresses=min(values.max_addresses, workaround.max_addresses or values.max_addresses),
            max_topics=min(values.max_topics, workaround.max_topics or values.max_topics),
            max_batch_size=values.max_batch_size,
            requires_address=self.requires_address,
            supports_receipts=values.supports_receipts,
            range_errors=self.caps.list_range_errors(),
            accepted_batch_size=values.accepted_batch_size,
            hedge_delay=max(MIN_HEDGE_DELAY, 1.5 * max(self._slow_query_latency, self._slow_call_latency)),
            early_hedge_delay=self._get_early_hedge_delay(),
            has_rate_limit=self.limiter.has_limit,
            required_confirmations=trust.get_required_confirmations(),
            has_omitted_logs=trust.omission_count > 0,
            has_sent_unrequested_logs=trust.has_sent_unrequested_logs,
            lowest_reference_log=trust.lowest_reference_log,
            highest_reference_log=trust.highest_reference_log,
            max_log_count=values.max_log_count,
            is_new=trust.is_new,
            truncation_count=workaround.hidden_cap or trust.get_truncation_count(values.max_log_count),
            history_start=self.history_start,
            lowest_log_block=trust.lowest_log_block,
            lowest_head=trust.lowest_head,
            has_mixed_numbering=trust.has_mixed_numbering,
            has_untimed_peer=self.has_untimed_peer,
            admission=self.admission,
            check_allowance=self._check_budget.get_allowance(),
            profile=self.profile,
        )

    def describe(self) -> EndpointStatus:
        return EndpointStatus(
            label=self.endpoint.label,
            is_healthy=self.is_healthy and self.exclusion_reason is None,
            last_error=self.exclusion_reason or self.wrong_chain_reason or self.last_error,
            requests_per_second=round(self.limiter.rate, 2),
            call_count=self._call_count,
            refused_count=self._refused_count,
            error_count=self._error_count,
            omission_count=self.trust.omission_count,
            audit_call_count=sum(
                count for (_, purpose), count in self.call_counts.items() if purpose is CallPurpose.ADMISSION
            ),
            head_block=self.trust.head_block,
            limits=self.get_limits(),
            calls=[
                CallCount(method, purpose, count, round(count * self.endpoint.get_weight(method), 3))
                for (method, purpose), count in sorted(self.call_counts.items())
            ],
        )

    def record_observation(self, observation: Observation, now: float) -> None:
        self.trust.record_observation(observation, now)
        match observation:
            case ProbeNeeded():
                self.needs_history_probe = True
            case ObservedContradiction(contradiction):
                self.last_error = contradiction.reason
                if self.trust.admission.record_contradiction(contradiction):
                    self._omission_time = now
            case AdmissionReport():
                self._record_admission(observation, now)
            case Truncation(log_count, is_disruptive=True, has_single_block=False):
                self.caps.limit_results(log_count, now)
            case AddressRequired():
                self.caps.require_address(now)
            case ProbedLimit(error_signature=signature, guessed_outcome=outcome):
                if outcome is Outcome.RATE_LIMITED and not self.caps.is_size_error(signature):
                    self.limiter.discard_estimate()
                self.caps.apply_probed_limit(observation, now)
            case ReceiptsRefused(signature) if not self.caps.is_transient(signature):
                self.caps.disable_receipts(now)
            case ChainIdCheck(mismatch):
                self.wrong_chain_reason = mismatch

    def _record_admission(self, admission: AdmissionReport, now: float) -> None:
        self._check_budget.record_report(admission, now)
        if self.profile is not None and self.profile.has_logs_outside_root:
            self.trust.admission.record_head_blocks(admission.finding, self.trust.head_block or 0)
        if self.trust.admission.record_report(admission):
            self._omission_time = now
        if admission.finding is not None:
            self.last_error = admission.finding.reason
            self.renew_findings([admission.finding], now)
        if admission.history is not None:
            self.has_history_probe, self.needs_history_probe = True, False
            self.admission_start_time = math.inf

    def record_responses(self, report: ExchangeReport, now: float) -> None:
        """Record what `report` shows even if its permit has expired."""
        self.trust.record_responses(report, now)
        self.needs_history_probe |= report.needs_probe

    def record_exchange(self, report: ExchangeReport, grant: Grant, now: float) -> None:
        outcome = report.outcome
        self._call_count += report.call_count
        if report.query is not None:
            self._check_budget.record_fetch(report.call_count)
        for blocks in report.served_ranges:
            self.trust.admission.record_query(blocks, grant.time < self._omission_time)
        if (
            outcome is Outcome.CANCELLED
            and report.failed_count
            and self.caps.is_transient(report.error_signature)
        ):
            outcome = Outcome.UNKNOWN_ERROR  # Other methods draw this error too, so it may be a rate limit.
        # A caller that expects failures reports even a timeout as a success.
        has_timed_out = report.has_log_call and report.has_timed_out and self.has_alternative
        if outcome is Outcome.CANCELLED or (outcome is Outcome.SUCCESS and has_timed_out):
            if has_timed_out or (report.call_count and report.latency > self.get_limits().hedge_delay):
                self.last_error = f"no response within {report.latency:.0f} s"
                self._record_failure(report, grant, now, is_unanswered=True)
            return

        if outcome is Outcome.SUCCESS:
            self.caps.record_success(report, may_omit_logs=self.trust.omission_count > 0)
            self._record_success(report, now)
        else:
            self._error_count += 1
            self.last_error = report.error
            self.caps.record_failure(report, now)
            self.needs_history_probe |= outcome is Outcome.PRUNED
            if report.served_ranges and outcome in (Outcome.PRUNED, Outcome.UNKNOWN_BLOCK):
                # Where a balancer splits batches, hardly any avoids all backends that lack a block.
                self._reset_failures(now)
            elif outcome in _HEALTH_FAILURES:
                self._record_failure(report, grant, now, is_unanswered=outcome is Outcome.TIMEOUT)

        refused_count, call_weight = report.refused_count, self.get_mean_rate_weight(report)
        if outcome is Outcome.UNKNOWN_ERROR and self.caps.is_transient(report.error_signature):
            # It may be a rate limit in words that no pattern matches. If not, the limiter discounts it.
            refused_count = max(refused_count, report.failed_count)
        if outcome not in (Outcome.UNAVAILABLE, Outcome.TIMEOUT, Outcome.QUOTA_EXCEEDED):
            self.limiter.record_success(grant, max(0, report.call_count - refused_count) * call_weight)
        if refused_count:
            self._refused_count += refused_count
            self.limiter.record_refusal(grant, refused_count * call_weight, report.retry_after, now)

    def record_probe_failure(self, error: str) -> None:
        self.last_error = error
        self._failure_count += 1
        self._has_failed_query = True

    def _get_early_hedge_delay(self) -> float | None:
        if self.limiter.has_limit or self._query_count < MIN_EARLY_HEDGE_QUERY_COUNT:
            return None
        return max(MIN_EARLY_HEDGE_DELAY, EARLY_HEDGE_FACTOR * self._mean_query_latency)

    def _record_success(self, report: ExchangeReport, now: float) -> None:
        if report.query is not None:
            self._query_count += 1
            self._mean_query_latency += (report.latency - self._mean_query_latency) * LATENCY_WEIGHT
            self._slow_query_latency = _update_quantile(self._slow_query_latency, report.latency)
        else:
            estimate = _update_quantile(self._slow_call_latency, report.latency)
            self._slow_call_latency = max(estimate, MIN_SLOW_CALL_LATENCY)
        # An endpoint may serve headers and fail every `eth_getLogs` call.
        has_logs = report.query is not None or (report.has_log_call and not report.failed_count)
        if has_logs:
            self._log_success_time, self._has_hanging_logs, self._log_refusal_time = now, False, math.inf
        if report.query is not None or not (self._has_failed_query or self._has_hanging_logs):
            self._reset_failures(now)

    def _reset_failures(self, now: float) -> None:
        self.last_success_time = now
        self._failure_count = 0
        self._has_failed_query = False

    def _record_failure(self, report: ExchangeReport, grant: Grant, now: float, is_unanswered: bool) -> None:
        # A success during the request shows that the trouble lies with the range, not the endpoint.
        # Polls of the head succeed during any long wait, so there it has to be a success of `eth_getLogs`.
        is_refused = report.outcome is Outcome.RATE_LIMITED
        if is_refused and report.has_log_call:
            self._log_refusal_time = min(self._log_refusal_time, now)
        # A spent quota may refuse only `eth_getLogs`, whereas a rate limit lets some of them pass.
        is_unanswered |= is_refused and now - self._log_refusal_time >= MAX_BACKOFF
        is_hanging = is_unanswered and report.has_log_call and self.has_alternative
        if grant.time < (self._log_success_time if is_hanging else self.last_success_time):
            return
        self._has_hanging_logs |= is_hanging
        if is_refused and not is_hanging and now - self.last_success_time < MAX_BACKOFF:
            return
        has_never_answered = report.outcome is Outcome.TIMEOUT and self.trust.head_block is None
        is_conclusive = has_never_answered or report.outcome is Outcome.QUOTA_EXCEEDED
        self._failure_count += UNHEALTHY_FAILURE_COUNT if is_conclusive else 1
        self._has_failed_query |= report.query is not None
        self.failed_grant_time = max(self.failed_grant_time, grant.time)
        if not self.is_healthy:
            self._retry_time = now + self.get_backoff()


def _update_quantile(estimate: float, latency: float) -> float:
    """A stochastic estimate of `HEDGE_QUANTILE`: up in large steps, down in small ones."""
    return estimate * math.exp(0.3 * (HEDGE_QUANTILE if latency > estimate else HEDGE_QUANTILE - 1))
