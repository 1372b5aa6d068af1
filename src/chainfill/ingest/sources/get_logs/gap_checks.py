"""How many checks must pass before the votes on a gap are accepted. No I/O and no clock.

A fault may begin at any time and hit any share p of the calls, so earlier answers prove nothing. But
k votes are all wrong while n checks between them all pass with a probability of p^k (1 - p)^n, which is
small for every p. See journal/sudden-faults.md.
"""

import itertools
import math
from collections.abc import Sequence
from enum import Enum
from functools import cache
from typing import NamedTuple

CLEAN_RISK = 1e-3
"""For one gap, given that a fault has begun unnoticed and has the worst share."""
FAULTY_RISK = 1e-6
"""For one gap, once an endpoint is known to omit logs."""
MAX_EXTRA_VOTES = 12


class Check(Enum):
    UPPER = 0
    """A known log, or else a header, above the gap, which a backend that lags does not have."""
    LOWER = 1
    """A known log below the gap, which a backend that is pruned or answers `[]` does not return."""


class CheckCounts(NamedTuple):
    passed: int = 0
    failed: int = 0


class CheckInterval(NamedTuple):
    """The running totals of one kind of check, before and after the batch of a vote."""

    before: CheckCounts = CheckCounts()
    after: CheckCounts = CheckCounts()

    @property
    def has_passed(self) -> bool:
        return self.after.passed > self.before.passed

    @property
    def has_failed(self) -> bool:
        return self.after.failed > self.before.failed

    def build_next(self, outcomes: Sequence[bool] = ()) -> "CheckInterval":
        """`outcomes` tells which checks of the next batch have passed."""
        passed, failed = self.after
        return CheckInterval(
            self.after, CheckCounts(passed + outcomes.count(True), failed + outcomes.count(False))
        )


def count_missing_checks(votes: Sequence[CheckInterval], risk: float, is_fault_known: bool) -> int:
    """Return how many more checks the batch of the last of `votes` needs. With 0, the votes suffice."""
    passed_count = votes[-1].after.passed - votes[0].before.passed
    failed_count = votes[-1].after.failed - votes[0].before.failed
    # A balancer that keeps each batch on one backend makes a check in the vote's own batch conclusive.
    required_count = 1
    if failed_count or is_fault_known:
        share = 1 if is_fault_known else (failed_count + 1) / (failed_count + passed_count + 2)
        # A batch with a wrong vote and a passed check precedes one with a right vote this often.
        required_count = math.ceil(math.log(FAULTY_RISK) / math.log(share / (1 + share)))
    lacks_checked_vote = sum(vote.has_passed for vote in votes) < required_count
    return max(int(lacks_checked_vote), count_required_checks(len(votes), risk) - passed_count)


def choose_vote_count(gap_count: int, min_vote_count: int, risk: float) -> int:
    """Return the votes for each of `gap_count` gaps with shared checks that take the fewest calls in all."""
    return min(
        range(min_vote_count, min_vote_count + MAX_EXTRA_VOTES),
        key=lambda count: count * gap_count + len(Check) * count_required_checks(count, risk),
    )


def get_accepted_risk(has_omitted_logs: bool) -> float:
    return FAULTY_RISK if has_omitted_logs else CLEAN_RISK


@cache
def count_required_checks(vote_count: int, risk: float) -> int:
    def compute_worst_risk(check_count: int) -> float:
        share = vote_count / (vote_count + check_count)
        return share**vote_count * (1 - share) ** check_count

    return next(count for count in itertools.count(1) if compute_worst_risk(count) <= risk)
