"""The findings that a worker repeats to a chain's next leader. No I/O and no clock."""

from collections import deque

from chainfill.rpc.endpoints.permits import CallReport

SAVE_SECONDS = 5.0
"""A leader that is heard this long after a report has saved it, or else would have lost its term."""


class UnsavedFindings:
    def __init__(self) -> None:
        self._reports: deque[tuple[float, CallReport]] = deque()
        """With the time at which each was last sent."""

    def add_report(self, report: CallReport, now: float) -> None:
        """Keep the part of `report` that decides which blocks are fetched again, and how."""
        # Each leader probes the history anew.
        admission = None if report.is_probe else report.admission
        findings = CallReport(
            report.chain,
            report.endpoint_index,
            served_ranges=report.served_ranges,
            has_unrequested_logs=report.has_unrequested_logs,
            omission_count=report.omission_count,
            truncation_count=report.truncation_count,
            is_block_truncation=report.is_block_truncation,
            unconfirmed_blocks=report.unconfirmed_blocks,
            has_mixed_numbering=report.has_mixed_numbering,
            admission=admission if admission and admission.finding else None,
            read_blocks=report.read_blocks,
            contradiction=report.contradiction,
        )
        if findings != CallReport(report.chain, report.endpoint_index):
            self._reports.append((now, findings))

    def discard_saved(self, leader_time: float) -> None:
        """`leader_time` is that of the leader's last message."""
        while self._reports and self._reports[0][0] < leader_time - SAVE_SECONDS:
            self._reports.popleft()

    def repeat_reports(self, now: float) -> list[CallReport]:
        self._reports = deque((now, report) for _, report in self._reports)
        return [report for _, report in self._reports]
