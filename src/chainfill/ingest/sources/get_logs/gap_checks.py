"""How many checks must pass before the confirmations of a gap are accepted. No I/O and no clock.

A fault may begin at any time and hit any share p of the calls, so earlier responses prove nothing. But
k confirmations are all wrong while n checks between them all pass with a probability of p^k (1 - p)^n, which
is small for every p. See journal/sudden-faults.md.
"""

import itertools
import math
from collections.abc import Collection, Sequence
from enum import Enum
from functools import cache
from typing import NamedTuple

from chainfill.rpc.endpoints.permits import EndpointLimits

CLEAN_RISK = 1e-3
"""For one gap, given that a fault has begun unnoticed and has the worst share."""
NEW_RISK = 1e-4
FAULTY_RISK = 1e-6


class Check(Enum):
    UPPER = 0
    """A known log, or else a header, above the gap, which a backend that lags does not have."""
    LOWER = 1
    """A known log below the gap, which a backend that is pruned or answers `[]` does not return."""
    INDEX = 2
    """The log that `index_lag` has found, which a backend whose logs trail its headers does not return."""


class CheckOutcome(NamedTuple):
    batch_number: int
    block_number: int
    has_passed: bool


def count_missing_checks(
    batch_numbers: Collection[int],
    confirmation_count: int,
    outcomes: Sequence[CheckOutcome],
    risk: float,
    is_fault_known: bool,
) -> int:
    """`outcomes` are of one kind, and no older than the first of the confirmations' `batch_numbers`."""
    passed = [outcome.batch_number for outcome in outcomes if outcome.has_passed]
    checked_batches, failed_count = set(passed), len(outcomes) - len(passed)
    required_count = count_required_checks(confirmation_count, risk)
    # A balancer may keep a batch on one backend. Its checks then count as one, but vouch for its queries.
    required_batch_count = int(len(checked_batches) < required_count)
    if failed_count or is_fault_known:
        share = 1 if is_fault_known else (failed_count + 1) / (len(outcomes) + 2)
        # A batch with a wrong response and a passed check precedes one with a right response this often.
        required_batch_count = math.ceil(math.log(FAULTY_RISK) / math.log(share / (1 + share)))
    lacks_checked_batch = len(checked_batches.intersection(batch_numbers)) < required_batch_count
    return max(int(lacks_checked_batch), required_count - len(passed))


def get_accepted_risk(limits: EndpointLimits) -> float:
    return FAULTY_RISK if limits.has_omitted_logs else NEW_RISK if limits.is_new else CLEAN_RISK


@cache
def count_required_checks(confirmation_count: int, risk: float) -> int:
    def compute_worst_risk(check_count: int) -> float:
        share = confirmation_count / (confirmation_count + check_count)
        return share**confirmation_count * (1 - share) ** check_count

    return next(count for count in itertools.count(1) if compute_worst_risk(count) <= risk)
