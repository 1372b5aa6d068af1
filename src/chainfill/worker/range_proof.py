"""Tracks how far the logs of one filter are proven complete. No I/O and no clock.

A faulty provider returns a contiguous part of the true result: a prefix, a suffix or nothing. So:

- A response proves the *span* from its first log to its last. Spans that share a log join.
- About the rest of its range a response only *claims* that there are no logs. A claim that may come from
  a hidden cap counts for nothing. The others are votes, and the endpoint's record decides how many it takes.
- A log inside a claim refutes it, and counts against the endpoint.

See journal/completeness-witnesses.md.
"""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, replace
from enum import Enum
from typing import NamedTuple

from chainfill.logs import LogBatch
from chainfill.rpc.endpoint_trust import MAX_ANSWERS, MIN_ANSWERS
from chainfill.rpc.permits import EndpointLimits
from chainfill.rpc.validation import MAX_STRAY_LOG_COUNT, is_possibly_truncated, is_suspicious_count

SPARSE_LOG_COUNT = 8
"""With fewer logs in a response, resuming at its last log would waste over 12% of the calls."""
MAX_INSIGNIFICANT_LOG_COUNT = 5
LAG_HORIZON = 20_000
"""Blocks this close to the slowest known backend's head may be missing on another."""
MIN_HEAD_SAMPLE_COUNT = 24
ANSWERS_WITH_UNKNOWN_LAG = 6
ANSWERS_WITHIN_LAG = 32
ABSTENTION_REFUTATION_COUNT = 16

_BLOCK_SHIFT = 65
"""A position orders the start of a block before its logs, and its logs by transaction index and log index."""


class Answer(NamedTuple):
    logs: LogBatch
    """Sorted, unique and within the request."""
    first_block: int
    last_block: int
    endpoint_index: int
    raw_log_count: int = 0
    is_sequential: bool = True
    has_header: bool = False
    """The same batch returned the header of the last block."""
    is_fallback: bool = False
    """No other healthy endpoint was left to ask."""
    lacks_header: bool = False
    """The same batch showed that a backend does not have the last block."""
    has_only_witnesses: bool = False
    """All of `logs` are from other contracts or events, which were added to the filter."""


class Refutation(NamedTuple):
    endpoint_index: int
    truncation_count: int | None
    """None if the response was too small to be truncated."""
    is_prefix: bool


class _Kind(Enum):
    SUSPECT = 0
    VOTE = 1
    SUFFICIENT = 2
    """Enough by itself from an endpoint with a long record and no omission."""


@dataclass(frozen=True, slots=True)
class _Claim:
    """That no log lies strictly between `start` and `end`."""

    start: int
    end: int
    kind: _Kind
    answer: Answer
    """Without its logs."""
    log_count: int
    is_tail: bool
    is_before_known_history: bool = False


class RangeProof:
    def __init__(self, first_block: int, endpoint_count: int) -> None:
        self._frontier = _get_block_start(first_block)
        """All logs up to this position are known."""
        self._endpoint_count = endpoint_count
        self._spans: list[tuple[int, int]] = []
        self._claims: list[_Claim] = []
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
    def vote_count(self) -> int:
        return len(self._get_open_claims())

    @property
    def voter_mask(self) -> int:
        """The endpoints that claim that the gap at the frontier is empty, or that evidently can't tell."""
        voters = {claim.answer.endpoint_index for claim in self._get_open_claims()}
        return sum(1 << index for index in voters | self._get_abstainers())

    @property
    def needs_other_endpoint(self) -> bool:
        """Whether all votes come from endpoints that may be pruned at the frontier."""
        claims = self._get_open_claims()
        is_known = any(not claim.is_before_known_history or claim.answer.is_fallback for claim in claims)
        return bool(claims) and not is_known and self.voter_mask.bit_count() < self._endpoint_count

    def needs_header(self, last_block: int, limits: EndpointLimits) -> bool:
        """Whether a vote on the gap at the frontier would be of no use without a header."""
        claims = self._get_open_claims()
        return bool(claims) and (
            is_near_head(last_block, limits) or not any(claim.answer.has_header for claim in claims)
        )

    def add_answer(
        self, answer: Answer, limits_by_endpoint: Mapping[int, EndpointLimits]
    ) -> list[Refutation]:
        logs = answer.logs
        limits = limits_by_endpoint[answer.endpoint_index]
        self._claims += [
            claim for claim in _build_claims(answer, limits) if not (claim.is_tail and answer.lacks_header)
        ]
        if len(logs):
            first, last = _get_position(logs, 0), _get_position(logs, -1)
            is_contiguous = not _is_arbitrary_subset(answer, limits)
            self._spans += [(first, last)] if is_contiguous else [(first, first), (last, last)]
        refutations = self._remove_refuted_claims()
        self._refutation_counts.update(refutation.endpoint_index for refutation in refutations)
        self._advance(limits_by_endpoint)
        return refutations

    def accept_block(self, block_number: int, limits_by_endpoint: Mapping[int, EndpointLimits]) -> None:
        """Record that the block at the frontier was fetched whole in another way."""
        if block_number == self.next_block:
            self._frontier = _get_block_start(block_number + 1)
            self._advance(limits_by_endpoint)

    def _get_abstainers(self) -> set[int]:
        return {
            index for index, count in self._refutation_counts.items() if count >= ABSTENTION_REFUTATION_COUNT
        }

    def _get_open_claims(self) -> list[_Claim]:
        return [
            claim
            for claim in self._claims
            if claim.start <= self._frontier < claim.end and claim.kind is not _Kind.SUSPECT
        ]

    def _remove_refuted_claims(self) -> list[Refutation]:
        positions = [position for span in self._spans for position in span]
        refutations: dict[int, Refutation] = {}
        kept = []
        for claim in self._claims:
            if any(claim.start < position < claim.end for position in positions):
                truncation_count = claim.log_count if claim.kind is _Kind.SUSPECT else None
                is_prefix = claim.is_tail and claim.answer.is_sequential
                refutations[id(claim.answer)] = Refutation(
                    claim.answer.endpoint_index, truncation_count, is_prefix
                )
            else:
                kept.append(claim)
        self._claims = kept
        return list(refutations.values())

    def _advance(self, limits_by_endpoint: Mapping[int, EndpointLimits]) -> None:
        while True:
            span_ends = [end for start, end in self._spans if start <= self._frontier]
            frontier = max(self._frontier, *span_ends, self._count_votes(limits_by_endpoint))
            if frontier == self._frontier:
                break
            self._frontier = frontier
            self._refutation_counts.clear()
        anchors = [(end, end) for _, end in self._spans if end <= frontier]
        self._spans = list({span for span in self._spans if span[1] > frontier}) + sorted(anchors)[-1:]
        self._claims = [claim for claim in self._claims if claim.end > frontier][-4 * MAX_ANSWERS :]

    def _count_votes(self, limits_by_endpoint: Mapping[int, EndpointLimits]) -> int:
        """Return the furthest position up to which the claims at the frontier suffice."""
        weight = 0.0
        voters = self._get_abstainers()
        has_witness = has_history = False
        for claim in sorted(self._get_open_claims(), key=lambda claim: -claim.end):
            answer = claim.answer
            limits = limits_by_endpoint[answer.endpoint_index]
            if self.next_block < limits.history_start:
                continue
            is_sufficient = claim.kind is _Kind.SUFFICIENT and limits.required_answers == MIN_ANSWERS
            weight += 1.0 if is_sufficient else _get_vote_weight(claim, limits)
            voters.add(answer.endpoint_index)
            # A log after the gap shows as well as a header that the backend has the blocks.
            has_witness |= is_sufficient or answer.has_header or not claim.is_tail
            # An endpoint that has shown no older log may be pruned here, so every endpoint must agree.
            has_history |= not claim.is_before_known_history or answer.is_fallback
            if weight > 0.999 and has_witness and (has_history or len(voters) == self._endpoint_count):
                return claim.end
        return 0


def is_near_head(block_number: int, limits: EndpointLimits) -> bool:
    return block_number > limits.lowest_head - LAG_HORIZON


def may_be_truncated(answer: Answer, limits: EndpointLimits) -> bool:
    counts = (len(answer.logs), answer.raw_log_count)
    return any(is_possibly_truncated(count, limits) for count in counts) or _is_arbitrary_subset(
        answer, limits
    )


def _get_vote_weight(claim: _Claim, limits: EndpointLimits) -> float:
    answer_count = limits.required_answers
    if not claim.is_tail and not limits.has_omitted_logs:
        # The response has logs, so it is neither a random `[]` nor from a backend that lags.
        answer_count = MIN_ANSWERS
    last_block = (claim.end >> _BLOCK_SHIFT) - 1
    if claim.is_tail and is_near_head(last_block, limits):
        if not claim.answer.has_header:
            return 0.0
        # A batch may be split among backends, so its header proves nothing by itself.
        if last_block > limits.lowest_head:
            answer_count = max(answer_count, ANSWERS_WITHIN_LAG)
        elif limits.head_sample_count < MIN_HEAD_SAMPLE_COUNT:
            answer_count = max(answer_count, ANSWERS_WITH_UNKNOWN_LAG)
    return 1 / answer_count


def _build_claims(answer: Answer, limits: EndpointLimits) -> list[_Claim]:
    logs, log_count = answer.logs, len(answer.logs)
    start, end = _get_block_start(answer.first_block), _get_block_start(answer.last_block + 1)
    is_before_history = limits.lowest_log_block is None or answer.first_block < limits.lowest_log_block
    summary = answer._replace(logs=_NO_LOGS)
    whole = _Claim(start, end, _Kind.VOTE, summary, log_count, True, is_before_history)
    if not log_count:
        return [whole]

    if _is_arbitrary_subset(answer, limits):
        head_kind = tail_kind = _Kind.SUSPECT
    elif may_be_truncated(answer, limits):
        is_below_suffix_cap = (
            log_count < 0.75 * limits.max_anchored_log_count and limits.truncation_count is None
        )
        head_kind, tail_kind = _Kind.SUFFICIENT if is_below_suffix_cap else _Kind.SUSPECT, _Kind.SUSPECT
    else:
        head_kind = _Kind.SUFFICIENT
        tail_kind = _Kind.SUFFICIENT if _is_tail_credible(answer, limits) else _Kind.VOTE
    return [
        replace(whole, end=_get_position(logs, 0), kind=head_kind, is_tail=False),
        replace(whole, start=_get_position(logs, -1), kind=tail_kind, is_before_known_history=False),
    ]


def _is_tail_credible(answer: Answer, limits: EndpointLimits) -> bool:
    """Under a range cap, a sparse response that ends where its density suggests is not asked again."""
    log_count, last_log_block = len(answer.logs), int(answer.logs.block_number[-1])
    if limits.truncation_count is not None or answer.has_only_witnesses:
        return False
    if limits.max_range is None or log_count >= SPARSE_LOG_COUNT or is_near_head(answer.last_block, limits):
        return False
    density = log_count / (last_log_block - answer.first_block + 1)
    return density * (answer.last_block - last_log_block) <= MAX_INSIGNIFICANT_LOG_COUNT


def _is_arbitrary_subset(answer: Answer, limits: EndpointLimits) -> bool:
    """A response that is not sequential and was cut proves no span."""
    if answer.is_sequential:
        return False
    log_count = len(answer.logs)
    margin = max(0.02, MAX_STRAY_LOG_COUNT / max(limits.max_log_count, 1))
    if limits.truncation_count is not None and log_count >= limits.truncation_count - MAX_STRAY_LOG_COUNT > 0:
        return True
    return is_possibly_truncated(log_count, limits, margin) or is_suspicious_count(
        answer.raw_log_count, limits
    )


def _get_block_start(block_number: int) -> int:
    return block_number << _BLOCK_SHIFT


def _get_position(logs: LogBatch, row: int) -> int:
    offset = int(logs.transaction_index[row]) << 32 | int(logs.log_index[row])
    return _get_block_start(int(logs.block_number[row])) + offset + 1


_NO_LOGS = LogBatch.empty()
