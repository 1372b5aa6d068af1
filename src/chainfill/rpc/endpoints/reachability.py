"""Which nodes get no response from a chain's endpoints while others do. No I/O and no clock."""

from dataclasses import dataclass

from chainfill.rpc.endpoints.permits import CallReport, Outcome

LEADER_PROCESS = ""
"""Stands for the leader's own calls, as a node's name does for those of its workers."""
SUSPICION_SECONDS = 2.0
CUT_OFF_SECONDS = 8.0
MAX_RESPONSE_GAP = 7.0
"""A longer time without a response to any node may have been an outage of the provider."""


@dataclass
class _Outage:
    start_time: float
    failure_time: float
    """Of the last failure."""
    peer_times: tuple[float, float] | None = None
    """Of the first and the last response of the other nodes' current run of responses."""


class Reachability:
    """Of one chain."""

    def __init__(self) -> None:
        self._outages: dict[str, _Outage] = {}
        """By node."""
        self._cut_off_nodes: set[str] = set()

    def record_report(self, node: str, report: CallReport, now: float) -> None:
        is_cancelled = report.outcome is Outcome.CANCELLED
        if (
            not report.call_count
            or report.refused_count
            or (is_cancelled and report.latency < SUSPICION_SECONDS)
        ):
            return
        if is_cancelled or report.failed_count >= report.call_count:
            self._outages.setdefault(node, _Outage(now, now)).failure_time = now
        else:
            self._outages.pop(node, None)
            self._cut_off_nodes.discard(node)
            for outage in self._outages.values():
                first_time, last_time = outage.peer_times or (now, now)
                outage.peer_times = (first_time if now - last_time < MAX_RESPONSE_GAP else now), now
        for name, outage in self._outages.items():
            # The overlap rules out the start and the end of an outage of the provider.
            first_time, last_time = outage.peer_times or (now, now)
            if min(outage.failure_time, last_time) - first_time >= CUT_OFF_SECONDS:
                self._cut_off_nodes.add(name)

    def is_suspect(self, node: str, now: float) -> bool:
        return node in self._outages and now - self._outages[node].start_time >= SUSPICION_SECONDS

    def is_cut_off(self, node: str) -> bool:
        """It stays so until one of its calls is answered."""
        return node in self._cut_off_nodes
