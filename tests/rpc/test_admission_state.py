"""A test admits only what it has examined, under the findings with which it began."""

import copy

import pytest

from chainfill.rpc.endpoints.findings import AdmissionReport, FilterShape, Finding, HistoryReport, Workaround
from chainfill.rpc.endpoints.omission_stats import EndpointOmissionStats

SHAPE = FilterShape(8, 2, 1_000)
FINDING = Finding(7, "it omits a log", workaround=Workaround(drops_topics=True))
RESETS = {
    "none": lambda trust: None,
    "finding": lambda trust: trust.admission.record_report(AdmissionReport(FINDING)),
    "changed URL": lambda trust: trust.admission.revoke_trust(),
    "changed sources": lambda trust: trust.admission.set_sources_checksum(1),
    "restored state": lambda trust: trust.import_state(copy.deepcopy(trust.export_state())),
}


@pytest.mark.parametrize("reset", RESETS)
def test_report_counts_only_if_no_reset_has_happened_during_its_test(reset):
    trust = EndpointOmissionStats()
    report = AdmissionReport(shape=SHAPE, history=HistoryReport(0, 900), epoch=trust.admission.current.epoch)

    RESETS[reset](trust)
    trust.admission.record_report(report)

    admission = trust.admission.current
    assert admission.covers(SHAPE) == (admission.admitted_from == 0) == (reset == "none")
