"""The messages between a caller and the endpoint pool. Every provider request needs a permit."""

from enum import StrEnum
from typing import Protocol

from msgspec import Struct, field

from chainfill.model.chain_profile import ChainProfile
from chainfill.model.config.method_weights import LOGS_METHOD
from chainfill.rpc.endpoints.findings import Admission, AdmissionReport, CheckAllowance, Finding, ReferenceLog
from chainfill.rpc.endpoints.observations import AbandonedLog, Observation, is_fault_evidence
from chainfill.rpc.endpoints.outcomes import Outcome as Outcome

HEAD_PRIORITY = -1
STALL_SECONDS = 5.0
"""A range that makes no progress for this long is named in the chain's stall reason."""


class CallPurpose(StrEnum):
    BACKFILL = "backfill"
    DISCOVERY = "discovery"
    HEAD = "head"
    TIMESTAMPS = "timestamps"
    ADMISSION = "admission"
    RECHECK = "recheck"
    PROOF = "proof"
    REPAIR = "repair"
    CALLS = "calls"
    TRANSACTIONS = "transactions"


class PermitRequest(Struct, omit_defaults=True):
    chain: str
    priority: int
    """Lower first: `HEAD_PRIORITY`, or the first block that a backfill request needs."""
    call_count: int = 1
    endpoint_index: int | None = None
    """Only this endpoint, whatever its health."""
    avoided_endpoints: int = 0
    """Bit mask of endpoints to use only when no other is healthy."""
    last_block: int = 0
    is_log_query: bool = False
    is_topic_scan: bool = False
    prefetch_count: int = 0
    """How many more such requests the caller expects to make soon."""
    is_discovery: bool = False
    is_admission: bool = False
    """A refusal would discard the caller's earlier calls."""
    purpose: CallPurpose | None = None
    is_background: bool = False
    """It is granted only while no other request waits for the endpoint."""
    allowed_endpoints: int = 0
    """Bit mask of the endpoints among which the pool chooses, or 0 for all."""
    method: str = LOGS_METHOD
    """The calls are paced by its weight. The report corrects the charge for those of other methods."""
    is_for_pending_config: bool = False
    """It yields to the active config's requests, but only for a few grants in a row."""

    def get_purpose(self) -> CallPurpose:
        if self.purpose is not None:
            return self.purpose
        if self.priority == HEAD_PRIORITY:
            return CallPurpose.HEAD
        return CallPurpose.DISCOVERY if self.is_discovery else CallPurpose.BACKFILL


class EndpointLimits(Struct, frozen=True, omit_defaults=True):
    """What has been learned about one endpoint."""

    max_range: int | None = None
    max_results: int = 10_000
    uncapped_range: int = 0
    """Ranges of at most this many blocks are exempt from `max_results`."""
    max_addresses: int = 5_600
    """The default fits a 256 KB request body."""
    max_topics: int = 1_000
    """Alternatives in one topic position."""
    max_batch_size: int = 100
    requires_address: bool = False
    supports_receipts: bool = True
    range_errors: tuple[tuple[int, int], ...] = ()
    """(error signature, block count): on a wider range, that error is known to mean `RANGE_TOO_WIDE`."""
    accepted_batch_size: int = 1
    hedge_delay: float = 3.0
    early_hedge_delay: float | None = None
    """Set where calls are plentiful. A range query is repeated after it, without counting as overdue."""
    has_rate_limit: bool = False

    required_confirmations: int = 20
    """Agreeing responses that prove a range empty when no response has logs on both sides of it."""
    is_new: bool = True
    """Too few of its responses have had logs to rule out a fault that it has always had."""
    has_omitted_logs: bool = False
    has_sent_unrequested_logs: bool = False
    lowest_reference_log: ReferenceLog | None = None
    """The lowest known log."""
    highest_reference_log: ReferenceLog | None = None
    """A log near the block that was finalized during the last probe."""
    max_log_count: int = 0
    """The most logs seen in one response. No hidden cap lies far below it."""
    truncation_count: int | None = None
    """The log count of the last response that proved to be truncated."""
    max_block: int | None = None
    """Set if the endpoint may serve the blocks of a request only up to this one."""
    history_start: int = 0
    """Logs below this block are pruned."""
    lowest_log_block: int | None = None
    lowest_head: int = 0
    """The head of the slowest backend recently seen behind the URL."""
    has_mixed_numbering: bool = False
    """Responses about this chain have given one log different indexes."""
    has_untimed_peer: bool = False
    """Another endpoint's logs have no timestamps, so its recheck cannot confirm those of this one."""
    admission: Admission = field(default=Admission(), name="audit")
    check_allowance: CheckAllowance = CheckAllowance()
    profile: ChainProfile | None = None
    """Of the chain, so the same for all of its endpoints. None until one has been reported."""

    @property
    def lowest_block(self) -> int:
        """Lower blocks are pruned or have not been examined, so no query may reach them."""
        return max(self.history_start, self.admission.admitted_from or 0)


class Permit(Struct, omit_defaults=True):
    permit_id: int
    endpoint_index: int
    call_count: int
    """The calls granted, which may be fewer than requested."""
    limits: EndpointLimits
    probe_from_block: int | None = None
    """Set when the holder must first examine the endpoint: chain id, head, and history from this block."""
    checks_head_only: bool = False
    due_findings: tuple[Finding, ...] = ()
    """The probe tests whether they still hold."""
    is_sampled: bool = False
    """The holder compares its response with a sample of the blocks."""
    prefetch_count: int = 0
    """Further permits for one call each, on any blocks. See `PrefetchedPermits`."""
    prefetch_id: int = 0
    """The `permit_id` of all of those."""
    pause_seconds: float = 0.0
    """If positive, no call is allowed: the endpoint has asked for this pause, and another one is ready."""
    is_count_binding: bool = False
    """The rate has a configured limit, so calls beyond `call_count` need further permits."""
    purpose: CallPurpose = CallPurpose.BACKFILL


class QueryShape(Struct, frozen=True, array_like=True):
    first_block: int
    last_block: int
    address_count: int = 0
    filter_checksum: int = 0

    @property
    def block_count(self) -> int:
        return self.last_block - self.first_block + 1


class ExchangeReport(Struct, omit_defaults=True, tag=0):
    """The calls that were made with a permit. With `permit_id` 0 it repeats what they have served."""

    chain: str
    endpoint_index: int
    permit_id: int = 0
    outcome: Outcome = Outcome.SUCCESS
    call_count: int = 0
    method_counts: dict[str, int] = {}
    """`call_count` by method."""
    batch_size: int = 0
    """Calls per HTTP request."""
    has_log_call: bool = False
    lacks_large_request: bool = False
    """None of `LARGE_REQUEST_BYTES` has got a response. A link may lose only those."""
    has_timed_out: bool = False
    failed_count: int = 0
    refused_count: int = 0
    """Calls refused for their rate."""
    latency: float = 0.0
    error: str = ""
    error_signature: int = 0
    retry_after: float = 0.0
    stated_limit: int | None = None
    uncapped_range: int = 0
    query: QueryShape | None = None
    served_ranges: tuple[tuple[int, int], ...] = ()
    """The first and last block of each query whose response was used, even if another call failed."""
    log_count: int = 0
    """Of the largest response."""
    is_empty: bool = False
    has_unrequested_logs: bool = False
    lowest_reference_log: ReferenceLog | None = None
    missing_block: int | None = None
    """A block below the head that a backend did not have."""
    needs_probe: bool = False
    permit_count: int = 1
    """More after `merge_reports`."""


class ProbeReport(Struct, omit_defaults=True, tag=1):
    """The end of the probe that a permit with `probe_from_block` has asked for."""

    chain: str
    endpoint_index: int
    outcome: Outcome = Outcome.SUCCESS
    error: str = ""
    observations: tuple[AdmissionReport, ...] = ()


class ObservationReport(Struct, tag=2):
    """Needs no permit. The pool applies `observations` in order, and grants no permit between them."""

    chain: str
    endpoint_index: int
    observations: tuple[Observation, ...]


CallReport = ExchangeReport | ProbeReport | ObservationReport


def lowers_trust(report: CallReport) -> bool:
    """Tell whether `report` shows that the endpoint's answers prove less than its permits may have said."""
    if isinstance(report, ExchangeReport):
        return report.has_unrequested_logs or report.missing_block is not None
    return any(is_fault_evidence(item) or isinstance(item, AbandonedLog) for item in report.observations)


def build_exchange_report(chain: str, permit: Permit) -> ExchangeReport:
    """Build the report about a permit with which no call has been made yet."""
    return ExchangeReport(chain, permit.endpoint_index, permit.permit_id, Outcome.CANCELLED)


def build_release_report(chain: str, permit: Permit) -> CallReport:
    """Build the report that returns a permit unused."""
    if permit.probe_from_block is not None:
        return ProbeReport(chain, permit.endpoint_index, Outcome.CANCELLED)
    return build_exchange_report(chain, permit)


class PermitSource(Protocol):
    async def acquire(self, request: PermitRequest) -> Permit:
        """Wait for a permit. Cancellable."""

    def report(self, report: CallReport) -> None:
        """Send a report. It may be lost."""


class CallCount(Struct, frozen=True):
    method: str
    purpose: CallPurpose
    count: int
    weight: float
    """Of all these calls, in `eth_getLogs` calls."""


class EndpointStatus(Struct):
    label: str
    is_healthy: bool
    last_error: str | None
    requests_per_second: float
    """The current rate budget. It is a weight, unless the endpoint has `max_requests_per_second`."""
    call_count: int
    refused_count: int
    error_count: int
    omission_count: int
    head_block: int | None
    limits: EndpointLimits
    audit_call_count: int = 0
    """Those of `calls` whose purpose is admission."""
    calls: list[CallCount] = []
    """Since this leader's election."""
