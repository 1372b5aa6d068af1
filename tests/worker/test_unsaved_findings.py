"""A worker repeats to the next leader the findings that the last one may not have saved."""

from chainfill.rpc.endpoints.observations import Omission
from chainfill.rpc.endpoints.permits import ExchangeReport, ObservationReport
from chainfill.worker.unsaved_findings import SAVE_SECONDS, UnsavedFindings


def test_only_findings_that_may_be_unsaved_are_repeated():
    findings = UnsavedFindings()
    findings.add_report(ObservationReport("a", 0, (Omission(),)), 0)
    findings.add_report(ExchangeReport("a", 0, 7, call_count=1, served_ranges=((1, 2),)), 2)
    findings.add_report(ExchangeReport("a", 0, 8, call_count=1), 2)
    findings.discard_saved(SAVE_SECONDS + 1)
    assert findings.repeat_reports(100) == [ExchangeReport("a", 0, served_ranges=((1, 2),))]
    findings.discard_saved(101)
    assert len(findings.repeat_reports(101)) == 1
