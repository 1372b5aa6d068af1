"""The findings that a worker repeats to a chain's next leader. No I/O and no clock."""

from collections import deque

from msgspec.structs import replace

from chainfill.protocol import RejectPortal
from chainfill.rpc.endpoints.observations import ReadBlocks, Truncation, UnconfirmedBlocks, is_fault_evidence
from chainfill.rpc.endpoints.permits import CallReport, ExchangeReport, ObservationReport

SAVE_SECONDS = 5.0
"""A leader that is heard this long after a report has saved it, or else would have said that it cannot."""


class UnsavedFindings:
    def __init__(self) -> None:
        self._reports: deque[tuple[float, CallReport | RejectPortal]] = deque()
        """With the time at which each was last sent."""

    def __len__(self) -> int:
        return len(self._reports)

    def add_report(self, report: CallReport, now: float) -> None:
        if (findings := _extract_findings(report)) is not None:
            self._reports.append((now, findings))

    def add_portal_rejection(self, message: RejectPortal, now: float) -> None:
        self._reports.append((now, message))

    def discard_saved(self, leader_time: float) -> None:
        """`leader_time` is that of the leader's last message."""
        while self._reports and self._reports[0][0] < leader_time - SAVE_SECONDS:
            self._reports.popleft()

    def repeat_reports(self, now: float) -> list[CallReport | RejectPortal]:
        self._reports = deque((now, report) for _, report in self._reports)
        return [report for _, report in self._reports]


def _extract_findings(report: CallReport) -> CallReport | None:
    """Return the part of `report` that decides which blocks are fetched again, and how."""
    match report:
        case ExchangeReport() if report.served_ranges or report.has_unrequested_logs:
            return ExchangeReport(
                report.chain,
                report.endpoint_index,
                served_ranges=report.served_ranges,
                has_unrequested_logs=report.has_unrequested_logs,
            )
        case ObservationReport():
            observations = tuple(
                replace(item, is_disruptive=False) if isinstance(item, Truncation) else item
                for item in report.observations
                if is_fault_evidence(item) or isinstance(item, ReadBlocks | UnconfirmedBlocks)
            )
            return replace(report, observations=observations) if observations else None
    return None  # Also for a probe, since each leader probes the history anew.
