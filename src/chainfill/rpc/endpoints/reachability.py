"""Which nodes a chain's endpoints ignore or refuse while they answer others. No I/O and no clock."""

from dataclasses import dataclass, field

from chainfill.rpc.endpoints.permits import ExchangeReport, Outcome
from chainfill.rpc.endpoints.rate_limiter import MAX_RETRY_AFTER

LEADER_PROCESS = ""
"""Stands for the leader's own calls, as a node's name does for those of its workers."""
SUSPICION_SECONDS = 2.0
CUT_OFF_SECONDS = 8.0
MAX_RESPONSE_GAP = 7.0
"""A longer time without a response to any node may have been an outage of the provider."""
MIN_NODE_PAUSE = 1.0


@dataclass
class _Outage:
    start_time: float
    failure_time: float
    """Of the last failure."""
    peer_times: tuple[float, float] | None = None
    """Of the first and the last response of the other nodes' current run of responses."""


@dataclass
class _Refusals:
    """All calls of one node since `start_time` were refused for their rate."""

    start_time: float
    first_resume_time: float
    """When the first Retry-After ended."""
    last_time: float = 0.0
    resume_time: float = 0.0
    endpoint_indexes: set[int] = field(default_factory=set)
    peer_times: dict[str, tuple[float, float]] = field(default_factory=dict)
    """By node, the first and the last response from those endpoints since its own last refusal."""

    @property
    def is_lasting(self) -> bool:
        return self.last_time - self.start_time >= CUT_OFF_SECONDS


class Reachability:
    """Of one chain."""

    def __init__(self) -> None:
        self._outages: dict[str, _Outage] = {}
        """By node."""
        self._refusals: dict[str, _Refusals] = {}
        """By node."""
        self._cut_off_nodes: set[str] = set()
        self.response_times: dict[str, float] = {}
        """By node, when any endpoint last answered one of its large requests, such as a probe."""

    def record_report(self, node: str, report: ExchangeReport, now: float) -> None:
        is_cancelled = report.outcome is Outcome.CANCELLED
        if not report.call_count or (is_cancelled and report.latency < SUSPICION_SECONDS):
            return
        if not (is_cancelled or report.lacks_large_request) and report.failed_count < report.call_count:
            self.response_times[node] = now
        if report.refused_count:
            self._record_refusal(node, report, now)
        else:
            self._record_outcome(node, report, now)
        for name, refusals in self._refusals.items():
            if refusals.is_lasting and any(
                min(refusals.resume_time, last_time) - first_time >= CUT_OFF_SECONDS
                for first_time, last_time in refusals.peer_times.values()
            ):
                self._cut_off_nodes.add(name)

    def _record_refusal(self, node: str, report: ExchangeReport, now: float) -> None:
        for refusals in self._refusals.values():
            refusals.peer_times.pop(node, None)
        if report.refused_count < report.call_count:
            self._refusals.pop(node, None)
            self._cut_off_nodes.discard(node)
            return
        resume_time = now + min(max(report.retry_after, MIN_NODE_PAUSE), MAX_RETRY_AFTER)
        refusals = self._refusals.setdefault(node, _Refusals(now, resume_time))
        refusals.last_time, refusals.resume_time = now, resume_time
        refusals.endpoint_indexes.add(report.endpoint_index)

    def _record_outcome(self, node: str, report: ExchangeReport, now: float) -> None:
        if report.outcome is Outcome.CANCELLED or report.failed_count >= report.call_count:
            self._outages.setdefault(node, _Outage(now, now)).failure_time = now
        else:
            self._outages.pop(node, None)
            self._refusals.pop(node, None)
            self._cut_off_nodes.discard(node)
            for refusals in self._refusals.values():
                is_later = now - report.latency >= refusals.first_resume_time
                if is_later and report.endpoint_index in refusals.endpoint_indexes:
                    refusals.peer_times[node] = refusals.peer_times.get(node, (now, now))[0], now
            for outage in self._outages.values():
                first_time, last_time = outage.peer_times or (now, now)
                outage.peer_times = (first_time if now - last_time < MAX_RESPONSE_GAP else now), now
        for name, outage in self._outages.items():
            # The overlap rules out the start and the end of an outage of the provider.
            first_time, last_time = outage.peer_times or (now, now)
            if min(outage.failure_time, last_time) - first_time >= CUT_OFF_SECONDS:
                self._cut_off_nodes.add(name)

    def is_suspect(self, node: str, now: float) -> bool:
        is_refused = node in self._refusals and self._refusals[node].is_lasting
        return is_refused or (
            node in self._outages and now - self._outages[node].start_time >= SUSPICION_SECONDS
        )

    def list_suspect_nodes(self, now: float) -> list[str]:
        """They include those that are cut off."""
        return [node for node in self._outages.keys() | self._refusals.keys() if self.is_suspect(node, now)]

    def has_own_limit(self, node: str) -> bool:
        """Tell whether only `node` is refused, so that its refusals say nothing about the shared rate."""
        refusals = self._refusals.get(node)
        return (
            refusals is not None
            and refusals.is_lasting
            and (bool(refusals.peer_times) or self.is_cut_off(node))
        )

    def get_pause_seconds(self, node: str, now: float) -> float:
        """Return how long a Retry-After that applies only to `node` still lasts."""
        return max(0.0, self._refusals[node].resume_time - now) if self.has_own_limit(node) else 0.0

    def is_cut_off(self, node: str) -> bool:
        """It stays so until one of its calls is answered."""
        return node in self._cut_off_nodes
