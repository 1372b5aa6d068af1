"""A probe admits only the blocks that it has examined."""

import pytest

from chainfill.rpc.endpoints.admission_state import AdmissionState
from chainfill.rpc.endpoints.findings import AdmissionReport, Finding, HistoryReport


@pytest.mark.parametrize(("has_finding", "expected_block"), [(True, 0), (False, None)])
def test_probe_above_pruned_blocks_counts_only_while_their_finding_exists(has_finding, expected_block):
    state = AdmissionState()
    if has_finding:
        state.record_report(AdmissionReport(Finding(499, "it has no header", history_start=500)))

    state.record_report(AdmissionReport(history=HistoryReport(0, 900, history_start=500)))

    assert state.current.admitted_from == expected_block
