"""Limits the random samples that admission takes of one endpoint. No I/O and no clock.

See journal/admission-budget.md.
"""

import math

from chainfill.rpc.endpoints.findings import AdmissionReport, CheckAllowance

INITIAL_CREDIT = 288.0
"""In units of one `eth_getLogs` call."""
CHECK_SHARE = 0.01
"""Each call of a range query adds this much credit."""
CLAIM_SECONDS = 10.0
"""After this long another task gets the claim, since its holder may have died."""


class CheckBudget:
    def __init__(self) -> None:
        self._credit = INITIAL_CREDIT
        self._claim = 0
        self._claim_time = -math.inf

    def get_allowance(self) -> CheckAllowance:
        return CheckAllowance(self._credit > 0, self._claim)

    def record_fetch(self, call_count: int) -> None:
        self._credit += CHECK_SHARE * call_count

    def record_report(self, report: AdmissionReport, now: float) -> None:
        self._credit -= report.check_weight
        if report.released_claim == self._claim:
            self._claim = 0
        if report.claim and (not self._claim or now - self._claim_time > CLAIM_SECONDS):
            self._claim, self._claim_time = report.claim, now
