"""Tracks how far the logs of one filter are proven complete. No I/O and no clock.

A faulty provider returns a contiguous part of the true result: a prefix, a suffix or nothing. So:

- A response proves the *span* from its first log to its last. Spans that share a log join.
- About the rest of its range a response only *claims* that there are no logs. A claim that may come from
  a hidden cap, or whose batch failed a check, counts for nothing. The others are *votes*.
- A gap needs the endpoint's `required_answers` votes, and checks between them (`gap_checks`).
  A log after the gap in a vote replaces the upper checks, and a log before it the lower checks.
- A log inside a claim refutes it, and counts against the endpoint.

See journal/completeness-witnesses.md.
"""

from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from chainfill.ingest.sources.get_logs.gap_checks import (
    Check,
    CheckInterval,
    count_missing_checks,
    get_accepted_risk,
)
from chainfill.ingest.sources.get_logs.range_response import (
    RangeResponse,
    find_inner_rows,
    is_arbitrary_subset,
    may_be_truncated,
    may_lack_start,
)
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.omission_stats import MIN_ANSWERS
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.validation import MIN_HIDDEN_CAP

ABSTENTION_REFUTATION_COUNT = 16
MAX_CLAIM_COUNT = 1_024

_BLOCK_SHIFT = 65
"""A position orders the start of a block before its logs, and its logs by transaction index and log index."""


class DetectedOmission(NamedTuple):
    endpoint_index: int
    truncation_count: int | None
    """None if the response was too small to be truncated."""
    is_prefix: bool


@dataclass(frozen=True, slots=True)
class EmptyInterval:
    """That no log lies strictly between `start` and `end`."""

    start: int
    end: int
    is_cap_suspected: bool
    is_tail: bool
    """No log of the response, other than a possibly stray one, follows the claim."""
    answer: RangeResponse
    """Without its logs."""
    log_count: int
    lowest_log_block: int | None
    checks: Mapping[Check, CheckInterval]
    is_before_known_history: bool

    @property
    def is_vote(self) -> bool:
        """A cap that begins at any time cuts every repetition of a larger response alike."""
        return not self.is_cap_suspected and self.log_count < MIN_HIDDEN_CAP


class RangeProof:
    def __init__(
        self, first_block: int, endpoint_count: int, limits_by_endpoint: Mapping[int, EndpointLimits]
    ) -> None:
        """The caller keeps `limits_by_endpoint` up to date."""
        self._frontier = _get_block_start(first_block)
        """All logs up to this position are known."""
        self._endpoint_count = endpoint_count
        self._limits = limits_by_endpoint
        self._spans: list[tuple[int, int]] = []
        self._claims: list[EmptyInterval] = []
        """In the order of their arrival."""
        self._checks = dict.fromkeys(Check, CheckInterval())
        """Of the current batch."""
        self._refutation_counts: Counter[int] = Counter()
        """By endpoint, since the frontier last moved."""

    @property
    def next_block(self) -> int:
        """The first block that is not complete."""
        return self._frontier >> _BLOCK_SHIFT

    @property
    def anchor_block(self) -> int | None:
        """The block of the last known log at or before the frontier."""
        ends = [end for _, end in self._spans if end <= self._frontier]
        return max(ends) >> _BLOCK_SHIFT if ends else None

    @property
    def next_log_block(self) -> int | None:
        """The block of the first known log after the frontier."""
        starts = [start for start, _ in self._spans if start > self._frontier]
        return min(starts) >> _BLOCK_SHIFT if starts else None

    @property
    def last_claimed_block(self) -> int:
        return max((claim.end for claim in self._claims), default=self._frontier) - 1 >> _BLOCK_SHIFT

    @property
    def vote_count(self) -> int:
        return len(self._list_votes())

    @property
    def voter_mask(self) -> int:
        """The endpoints that claim that the gap at the frontier is empty, or that evidently can't tell."""
        return sum(1 << index for index in self._collect_voters(self._list_votes()))

    @property
    def needs_other_endpoint(self) -> bool:
        """Whether all votes come from endpoints that may be pruned at the frontier."""
        votes = self._list_votes()
        return bool(votes) and not self._has_history(votes)

    def count_missing_checks(self, check: Check, vote_count: int) -> int:
        """Return the checks that the gap at the frontier lacks, if it gets at least `vote_count` votes."""
        votes = self._list_votes()
        return self._count_missing_checks(check, votes, max(1, vote_count - len(votes))) if votes else 1

    def start_batch(self, outcomes: Sequence[tuple[Check, bool]]) -> None:
        """Record which checks have passed in the batch of the answers that follow."""
        self._checks = {
            check: interval.build_next([has_passed for kind, has_passed in outcomes if kind is check])
            for check, interval in self._checks.items()
        }

    def add_answer(self, answer: RangeResponse) -> list[DetectedOmission]:
        logs, limits = answer.logs, self._limits[answer.endpoint_index]
        inner = find_inner_rows(answer)
        runs = [rows for rows in (range(inner.start), inner, range(inner.stop, len(logs))) if rows]
        spans = [(_get_position(logs, rows[0]), _get_position(logs, rows[-1])) for rows in runs]
        self._claims += [
            claim
            for claim in self._build_claims(answer, spans, runs.index(inner) if inner else None)
            if all(self._replaces_check(claim, check) for check in Check if self._checks[check].has_failed)
        ]
        if spans and is_arbitrary_subset(answer, limits):
            spans = [(position, position) for span in spans for position in span]
        self._spans += spans
        refutations = self._remove_refuted_claims()
        self._refutation_counts.update(refutation.endpoint_index for refutation in refutations)
        # After an omission the other votes may be as wrong, and only the next permit's limits will say so.
        self._advance(
            accepts_votes=all(refutation.truncation_count is not None for refutation in refutations)
        )
        return refutations

    def discard_votes(self, first_block: int, last_block: int) -> None:
        """Where right answers are refused for their size, only wrong ones would be left to vote."""
        start, end = _get_block_start(first_block), _get_block_start(last_block + 1)
        self._claims = [
            claim for claim in self._claims if not (claim.is_vote and start < claim.end and claim.start < end)
        ]

    def accept_blocks(self, first_block: int, last_block: int) -> None:
        """Record that blocks at the frontier were fetched whole in another way."""
        if first_block == self.next_block:
            self._frontier = _get_block_start(last_block + 1)
            self._advance()

    def _build_claims(
        self, answer: RangeResponse, spans: list[tuple[int, int]], inner_index: int | None
    ) -> list[EmptyInterval]:
        """Return the claims around `spans`. Only the span at `inner_index` certainly has no stray logs."""
        limits, log_count = self._limits[answer.endpoint_index], len(answer.logs)
        starts = [_get_block_start(answer.first_block), *(end for _, end in spans)]
        ends = [*(start for start, _ in spans), _get_block_start(answer.last_block + 1)]
        is_before_history = limits.lowest_log_block is None or answer.first_block < limits.lowest_log_block
        lowest_block = None if inner_index is None else spans[inner_index][0] >> _BLOCK_SHIFT
        origin = answer._replace(logs=_NO_LOGS), log_count, lowest_block, self._checks
        claims = []
        for index, (start, end) in enumerate(zip(starts, ends, strict=True)):
            is_tail = inner_index is None or index > inner_index
            may_be_cut = may_be_truncated if is_tail else may_lack_start
            is_cap_suspected = log_count > 0 and may_be_cut(answer, limits)
            claims.append(
                EmptyInterval(
                    start, end, is_cap_suspected, is_tail, *origin, is_before_history and index == 0
                )
            )
        return claims

    def _list_votes(self) -> list[EmptyInterval]:
        return [
            claim for claim in self._claims if claim.start <= self._frontier < claim.end and claim.is_vote
        ]

    def _collect_voters(self, votes: list[EmptyInterval]) -> set[int]:
        counts = self._refutation_counts
        abstainers = {index for index in counts if counts[index] >= ABSTENTION_REFUTATION_COUNT}
        return abstainers | {vote.answer.endpoint_index for vote in votes}

    def _has_history(self, votes: list[EmptyInterval]) -> bool:
        """An endpoint that has shown no older log may be pruned here, so then every endpoint must agree."""
        is_known = any(not vote.is_before_known_history or vote.answer.is_fallback for vote in votes)
        return is_known or len(self._collect_voters(votes)) == self._endpoint_count

    def _replaces_check(self, claim: EmptyInterval, check: Check) -> bool:
        """Whether the logs of the claim's own response show what `check` would."""
        if check is Check.UPPER:
            return not claim.is_tail
        canary = self._limits[claim.answer.endpoint_index].lowest_reference_log
        retained_block = max(self.next_block, canary.block_number if canary else 0)
        return claim.lowest_log_block is not None and claim.lowest_log_block <= retained_block

    def _count_missing_checks(
        self, check: Check, votes: list[EmptyInterval], future_vote_count: int = 0
    ) -> int:
        limits = [self._limits[index] for index in {vote.answer.endpoint_index for vote in votes}]
        if any(self._replaces_check(vote, check) for vote in votes):
            return 0
        if check is Check.LOWER and not any(entry.lowest_reference_log for entry in limits):
            return 0
        intervals = [vote.checks[check] for vote in votes]
        intervals += [self._checks[check].build_next()] * future_vote_count
        last_block = min(vote.end for vote in votes) - 1 >> _BLOCK_SHIFT
        is_within_lag = check is Check.UPPER and any(last_block > entry.lowest_head for entry in limits)
        risk = get_accepted_risk(any(entry.has_omitted_logs for entry in limits))
        return count_missing_checks(intervals, risk, is_within_lag)

    def _remove_refuted_claims(self) -> list[DetectedOmission]:
        positions = sorted(position for span in self._spans for position in span)
        refutations: dict[int, DetectedOmission] = {}
        kept = []
        for claim in self._claims:
            if bisect_right(positions, claim.start) < bisect_left(positions, claim.end):
                truncation_count = claim.log_count if claim.is_cap_suspected else None
                is_prefix = claim.is_tail and claim.answer.is_sequential
                refutations[id(claim.answer)] = DetectedOmission(
                    claim.answer.endpoint_index, truncation_count, is_prefix
                )
            else:
                kept.append(claim)
        self._claims = kept
        return list(refutations.values())

    def _advance(self, accepts_votes: bool = True) -> None:
        while True:
            frontier = max([self._frontier, *(end for start, end in self._spans if start <= self._frontier)])
            if frontier == self._frontier and accepts_votes:
                frontier = self._find_voted_end()
            if frontier == self._frontier:
                break
            self._frontier = frontier
            self._refutation_counts.clear()
        anchors = [(end, end) for _, end in self._spans if end <= frontier]
        self._spans = list({span for span in self._spans if span[1] > frontier}) + sorted(anchors)[-1:]
        self._claims = [claim for claim in self._claims if claim.end > frontier][-MAX_CLAIM_COUNT:]

    def _find_voted_end(self) -> int:
        """Return the nearest end of the votes at the frontier if they suffice, else the frontier."""
        votes = [
            vote
            for vote in self._list_votes()
            if self.next_block >= self._limits[vote.answer.endpoint_index].history_start
        ]
        is_sufficient = (
            sum(map(self._get_vote_weight, votes)) > 0.999
            and self._has_history(votes)
            and not any(self._count_missing_checks(check, votes) for check in Check)
        )
        return min(vote.end for vote in votes) if is_sufficient else self._frontier

    def _get_vote_weight(self, vote: EmptyInterval) -> float:
        limits = self._limits[vote.answer.endpoint_index]
        # With a log after the gap, the response is neither a random `[]` nor from a backend that lags.
        return 1 / (limits.required_answers if vote.is_tail or limits.has_omitted_logs else MIN_ANSWERS)


def _get_block_start(block_number: int) -> int:
    return block_number << _BLOCK_SHIFT


def _get_position(logs: LogBatch, row: int) -> int:
    offset = int(logs.transaction_index[row]) << 32 | int(logs.log_index[row])
    return _get_block_start(int(logs.block_number[row])) + offset + 1


_NO_LOGS = LogBatch.empty()
