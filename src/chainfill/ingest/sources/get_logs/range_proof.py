"""Tracks how far the logs of one filter are proven complete. No I/O and no clock.

A response whose log count may equal a hidden cap can be any subset of the true result, and proves nothing
(`cap_check`). Otherwise a faulty provider returns a contiguous part of it: a prefix, a suffix or nothing. So:

- A response proves the *span* from its first log to its last. Spans that share a log join. They do so if
  together they have more logs of a block than are known there, which holds in any numbering.
- About the rest of its range a response only *claims* that there are no logs. A claim that may come from
  a hidden cap, or whose batch failed a check, counts for nothing. The others are *confirmations*.
- A gap needs the endpoint's `required_confirmations` confirmations, and checks between them (`gap_checks`).
  A log after the gap in a confirmation replaces the upper checks, and a log before it the lower checks.
  Any response that repeats a known log is a check too. A gap below one of `indexed_logs` needs checks of it.
- Blocks that no response with a later log has covered are *unanchored*. The frontier passes them, but they
  are not complete until `gap_anchors` has released them, and a log in them moves the frontier back.
- A log inside a claim refutes it, and counts against the endpoint.

Position 2b is the start of block b, and 2b + 1 its logs. See journal/completeness-witnesses.md.
"""

from bisect import bisect_left, insort
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import takewhile
from operator import attrgetter
from typing import NamedTuple

from chainfill.ingest.sources.get_logs.gap_checks import (
    Check,
    CheckOutcome,
    count_missing_checks,
    get_accepted_risk,
)
from chainfill.ingest.sources.get_logs.log_buffer import LogBuffer
from chainfill.ingest.sources.get_logs.range_response import RangeQuery, RangeResponse
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.endpoints.omission_stats import MIN_CONFIRMATIONS
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.validation import MIN_HIDDEN_CAP

EXCLUSION_OMISSION_COUNT = 16
"""An endpoint that omits logs this often at one gap need not confirm it."""
MAX_CONFIRMATION_COUNT = 512
CONFIRMATIONS_AFTER_REFUSAL = 6
"""For blocks of a range that was refused for its size, but has shown hardly a log."""

_get_start = attrgetter("start")


@dataclass(eq=False, slots=True)
class ResponseSummary:
    query: RangeQuery
    endpoint_index: int
    batch_number: int
    log_count: int
    may_be_truncated: bool
    is_sequential: bool
    """Its logs count as consecutive, even if it was cut."""
    lowest_log_block: int | None
    """Of the logs that the endpoint can't have added."""
    is_fallback: bool
    """No other healthy endpoint was left to ask."""
    is_forward: bool
    has_single_block: bool

    @property
    def is_confirmation(self) -> bool:
        """A cap that begins at any time cuts every repetition of a larger response alike."""
        return not self.may_be_truncated and self.log_count < MIN_HIDDEN_CAP


class EmptyInterval(NamedTuple):
    """The claim that the blocks from position `start` to `end` have only `log_count` logs."""

    start: int
    end: int
    log_count: int
    is_tail: bool
    """No log of the response, other than a possibly added one, follows it."""
    is_before_known_history: bool
    response: ResponseSummary
    is_span: bool = False
    """It lies between logs of the response. Only its refutation matters."""

    @property
    def is_confirmation(self) -> bool:
        return self.response.is_confirmation and not self.is_span


class Gap(NamedTuple):
    """Blocks that are not wholly proven."""

    first_block: int
    last_block: int
    starts_at_log: bool
    ends_at_log: bool


class _Span(NamedTuple):
    start: int
    start_count: int
    end: int
    end_count: int
    """The counts are those of the response's logs in the first and in the last block."""


class RangeProof:
    def __init__(
        self, first_block: int, buffer: LogBuffer, endpoint_count: int, limits: Mapping[int, EndpointLimits]
    ) -> None:
        """The caller keeps `buffer` and the `limits` of each endpoint up to date."""
        self.has_weak_gap = False
        """A gap was accepted with few confirmations. The caller resets it."""
        self.indexed_logs: Mapping[int, ReferenceLog] = {}
        """By endpoint, the target of `Check.INDEX`. The caller sets it."""
        self.unanchored_claims: list[EmptyInterval] = []
        """Sorted, below the frontier, and of whole blocks. The caller removes those that it releases."""
        self._frontier = 2 * first_block
        self._frontier_count = 0
        self._buffer = buffer
        self._endpoint_count = endpoint_count
        self._limits = limits
        self._spans: list[_Span] = []
        self._claims: list[EmptyInterval] = []
        """Both are sorted by their start."""
        self._checks: dict[Check, list[CheckOutcome]] = {check: [] for check in Check}
        self._refused_queries: set[RangeQuery] = set()
        self._batch_number = 0
        self._failed_checks: set[Check] = set()
        """Of the current batch."""
        self._omission_counts: Counter[int] = Counter()
        """By endpoint, since the frontier last moved."""

    @property
    def next_block(self) -> int:
        """The block at the frontier."""
        return self._frontier // 2

    @property
    def first_incomplete_block(self) -> int:
        return self.unanchored_claims[0].start // 2 if self.unanchored_claims else self.next_block

    @property
    def anchor_block(self) -> int | None:
        """The block of the last known log at or before the frontier."""
        return self._buffer.find_last_block((self._frontier - 1) // 2)

    @property
    def confirmation_count(self) -> int:
        return len(self._list_confirmations())

    @property
    def confirming_endpoints(self) -> int:
        """The mask of those that claim that the gap at the frontier is empty, or that can't tell."""
        return sum(1 << index for index in self._collect_endpoints(self._list_confirmations()))

    @property
    def needs_other_endpoint(self) -> bool:
        """Whether all confirmations come from endpoints that may be pruned at the frontier."""
        confirmations = self._list_confirmations()
        return bool(confirmations) and not self._has_history(confirmations)

    @property
    def has_failed_check(self) -> bool:
        return not all(outcome.has_passed for outcomes in self._checks.values() for outcome in outcomes)

    def iterate_gaps(self, last_block: int) -> Iterator[Gap]:
        """Yield those that start at or below `last_block`. A gap may end at a log above it."""
        position, count = self._frontier, self._frontier_count
        for span in self._spans:
            if position // 2 > last_block:
                return
            if not self._joins(span, position, count):
                yield Gap(position // 2, span.start // 2, position % 2 == 1, True)
            position, count = max((position, count), (span.end, span.end_count))
        if position // 2 <= last_block:
            yield Gap(position // 2, last_block, position % 2 == 1, False)

    def has_query_from(self, blocks: range) -> bool:
        return any(claim.response.query.first_block in blocks for claim in self._claims)

    def count_missing_checks(self, query: RangeQuery, confirmation_count: int) -> dict[Check, int]:
        """Return the checks that the gaps in `query` lack, with at least this many confirmations."""
        start, end = max(self._frontier, 2 * query.first_block + 1), 2 * query.last_block + 2
        start = self._frontier if query.first_block <= self.next_block else start
        claims = takewhile(lambda claim: claim.start < end, self._claims)
        confirmations = [claim for claim in claims if start < claim.end and claim.is_confirmation]
        counts = dict.fromkeys(Check, 0)
        for position in {
            start,
            *(bound for claim in confirmations for bound in claim[:2] if start < bound < end),
        }:
            if own := [claim for claim in confirmations if claim.start <= position < claim.end]:
                future_count = max(1, confirmation_count - len(own))
                for check in Check:
                    count = self._count_missing_checks(check, own, position // 2, future_count)
                    counts[check] = max(counts[check], count)
        return counts

    def start_batch(self, outcomes: Sequence[tuple[Check, int, bool]]) -> None:
        """Record the kind, the block and the success of the checks that came with the next responses."""
        self._batch_number += 1
        self._failed_checks = {check for check, _, has_passed in outcomes if not has_passed}
        for check, block_number, has_passed in outcomes:
            # The target of a lower check is the lowest one that is known, so it counts for every gap.
            counted_block = block_number if check is Check.UPPER else 0
            self._checks[check].append(CheckOutcome(self._batch_number, counted_block, has_passed))

    def add_response(
        self,
        response: RangeResponse,
        known_block: int | None,
        has_new_logs: bool,
        endpoint_index: int,
        is_fallback: bool,
        is_forward: bool,
    ) -> tuple[ResponseSummary, list[EmptyInterval]]:
        """Return its summary, and a claim of each response that proves to lack logs.

        `known_block` is the highest block of the query that had a known log before.
        """
        limits, blocks, query = self._limits[endpoint_index], response.blocks, response.query
        runs = response.list_runs(self._buffer.count_logs(query.first_block, query.first_block))
        lowest_row = max(runs[1].start, int(blocks.searchsorted(query.first_block + 1)))
        is_arbitrary_subset = response.is_arbitrary_subset(limits)
        summary = ResponseSummary(
            query,
            endpoint_index,
            self._batch_number,
            len(blocks),
            response.may_be_truncated(limits),
            response.is_sequential and not is_arbitrary_subset,
            blocks.item(lowest_row) if lowest_row < runs[1].stop else None,
            is_fallback,
            is_forward,
            len(blocks) > 0 and blocks.item(0) == blocks.item(-1),
        )
        spans = [_build_span(response, rows) for rows in runs if rows]
        refuted = self._remove_refuted_claims(query) if has_new_logs else []
        if has_new_logs and (wrong := next(filter(self._is_refuted, self.unanchored_claims), None)):
            refuted += [wrong] * all(claim.response is not wrong.response for claim in refuted)
            self.reopen_unanchored_blocks()
        own_refuted = self._add_claims(summary, spans, runs)
        refuted += own_refuted[:1]
        if not (is_arbitrary_subset or any(claim.is_span for claim in own_refuted)):
            for span in spans:
                insort(self._spans, span)
        if known_block is not None and not refuted:
            outcome = CheckOutcome(self._batch_number, known_block, has_passed=True)
            self._checks[Check.UPPER].append(outcome)
            if summary.lowest_log_block is not None and summary.lowest_log_block <= known_block:
                self._checks[Check.LOWER].append(outcome._replace(block_number=summary.lowest_log_block))
        self._omission_counts.update(claim.response.endpoint_index for claim in refuted)
        # After an omission the other claims may be as wrong, and only the next permit's limits will say so.
        if query.first_block <= self.next_block:
            self._advance(accepts_gaps=all(claim.response.may_be_truncated for claim in refuted))
        return summary, refuted

    def accept_blocks(self, last_block: int) -> None:
        """Record that the blocks from the frontier on were read whole in another way."""
        self._remove_refuted_claims(RangeQuery(self.next_block, last_block))
        self._frontier, self._frontier_count = 2 * (last_block + 1), 0
        self._advance()

    def reopen_unanchored_blocks(self) -> None:
        """Move the frontier back to the first of them."""
        self._frontier, self._frontier_count = self.unanchored_claims[0].start, 0
        self.unanchored_claims = []

    def record_refusal(self, query: RangeQuery) -> None:
        """Where right responses are refused for their size, only wrong ones would be left to confirm."""
        self._refused_queries.add(query)
        start, end = 2 * query.first_block, 2 * (query.last_block + 1)
        self._claims = [
            claim
            for claim in self._claims
            if not (claim.is_confirmation and start < claim.end and claim.start < end)
        ]

    def discard_tail_claims(self, endpoint_index: int) -> None:
        """The endpoint's log index trails, so the ends of its responses so far show nothing."""
        self._claims = [
            claim
            for claim in self._claims
            if not (claim.is_tail and claim.response.endpoint_index == endpoint_index)
        ]

    def _add_claims(
        self, summary: ResponseSummary, spans: list[_Span], runs: list[range]
    ) -> list[EmptyInterval]:
        """Return those that known logs refute."""
        refuted: list[EmptyInterval] = []
        tail_index = bool(runs[0]) + 1 if runs[1] else 0
        lacks_logs = self._buffer.count_logs(*summary.query[:2]) > summary.log_count
        query, lowest_block = summary.query, self._limits[summary.endpoint_index].lowest_log_block
        starts = [(2 * query.first_block, 0), *((span.end, span.end_count) for span in spans)]
        ends = [*((span.start, span.start_count) for span in spans), (2 * (query.last_block + 1), 0)]
        for index, ((start, start_count), (end, end_count)) in enumerate(zip(starts, ends, strict=True)):
            is_early = index == 0 and (lowest_block is None or query.first_block < lowest_block)
            claim = EmptyInterval(start, end, start_count + end_count, index >= tail_index, is_early, summary)
            if lacks_logs and self._is_refuted(claim):
                refuted.append(claim)
            elif all(self._replaces_check(claim, check, self.next_block) for check in self._failed_checks):
                insort(self._claims, claim, key=_get_start)
        for span, rows in zip(spans, filter(None, runs), strict=True):
            claim = EmptyInterval(
                span.start + 1,
                span.end - 1,
                len(rows) - span.start_count - span.end_count,
                False,
                False,
                summary,
                True,
            )
            if claim.start < claim.end:
                insort(
                    refuted if lacks_logs and self._is_refuted(claim) else self._claims, claim, key=_get_start
                )
        return refuted

    def _remove_refuted_claims(self, query: RangeQuery) -> list[EmptyInterval]:
        start, end = 2 * query.first_block, 2 * query.last_block + 1
        refuted = [
            claim
            for claim in self._claims
            if start < claim.end and claim.start <= end and self._is_refuted(claim)
        ]
        if refuted:
            self._claims = [claim for claim in self._claims if claim not in refuted]
        return list({claim.response: claim for claim in reversed(refuted)}.values())

    def _is_refuted(self, claim: EmptyInterval) -> bool:
        return self._buffer.count_logs(claim.start // 2, (claim.end - 1) // 2) > claim.log_count

    def _list_confirmations(self) -> list[EmptyInterval]:
        claims = takewhile(lambda claim: claim.start <= self._frontier, self._claims)
        return [claim for claim in claims if self._frontier < claim.end and claim.is_confirmation]

    def _collect_endpoints(self, claims: list[EmptyInterval]) -> set[int]:
        excluded = {
            index for index, count in self._omission_counts.items() if count >= EXCLUSION_OMISSION_COUNT
        }
        return excluded | {claim.response.endpoint_index for claim in claims}

    def _has_history(self, claims: list[EmptyInterval]) -> bool:
        """An endpoint that has shown no older log may be pruned here, so then every endpoint must agree."""
        is_known = any(not claim.is_before_known_history or claim.response.is_fallback for claim in claims)
        return is_known or len(self._collect_endpoints(claims)) == self._endpoint_count

    def _replaces_check(self, claim: EmptyInterval, check: Check, gap_block: int) -> bool:
        """Whether the logs of the claim's own response show what `check` would."""
        if check is Check.UPPER:
            return not claim.is_tail
        if check is Check.INDEX:
            log = self.indexed_logs.get(claim.response.endpoint_index)
            position = max(claim.start, 2 * gap_block)
            return not claim.is_tail or log is None or position > 2 * log.block_number
        lowest, block = (
            self._limits[claim.response.endpoint_index].lowest_reference_log,
            claim.response.lowest_log_block,
        )
        return block is not None and block <= max(gap_block, lowest.block_number if lowest else 0)

    def _count_missing_checks(
        self, check: Check, claims: list[EmptyInterval], gap_block: int, future_count: int = 0
    ) -> int:
        limits = [self._limits[index] for index in {claim.response.endpoint_index for claim in claims}]
        if any(self._replaces_check(claim, check, gap_block) for claim in claims):
            return 0
        if check is Check.LOWER and not any(entry.lowest_reference_log for entry in limits):
            return 0
        batch_numbers = [claim.response.batch_number for claim in claims]
        outcomes = self._checks[check]
        stop = len(outcomes) if future_count else bisect_left(outcomes, (max(batch_numbers) + 1,))
        outcomes = outcomes[bisect_left(outcomes, (min(batch_numbers),)) : stop]
        is_within_lag = False
        if check is Check.UPPER:
            # Some backends answer `[]` for the whole range if they lack its last block.
            last_block = min(claim.response.query.last_block for claim in claims)
            outcomes = [
                entry for entry in outcomes if entry.block_number >= last_block or not entry.has_passed
            ]
            is_within_lag = any(last_block > entry.lowest_head for entry in limits)
        else:
            outcomes = [entry for entry in outcomes if entry.block_number <= gap_block]
        risk = min(map(get_accepted_risk, limits))
        return count_missing_checks(batch_numbers, len(claims) + future_count, outcomes, risk, is_within_lag)

    def _joins(self, span: _Span, position: int, count: int) -> bool:
        if span.start != position:
            return span.start < position
        return count + span.start_count > self._buffer.count_logs(position // 2, position // 2)

    def _advance(self, accepts_gaps: bool = True) -> None:
        start = self._frontier
        while True:
            frontier = previous = self._frontier, self._frontier_count
            for span in self._spans:
                if span.start > frontier[0]:
                    break
                if self._joins(span, *frontier):
                    frontier = max(frontier, (span.end, span.end_count))
            if frontier == previous and accepts_gaps and (end := self._find_confirmed_end()):
                self._record_unanchored_blocks(end)
                frontier = end, end % 2 * self._buffer.count_logs(end // 2, end // 2)
            if frontier == previous:
                break
            self._frontier, self._frontier_count = frontier
            self._spans = [span for span in self._spans if span.end > self._frontier]
        if self._frontier > start:
            self._omission_counts.clear()
            self._refused_queries = {
                query for query in self._refused_queries if query.last_block >= self.next_block
            }
        self._claims = [claim for claim in self._claims if claim.end > self._frontier]
        if len(confirmations := self._list_confirmations()) > MAX_CONFIRMATION_COUNT:
            self._claims.remove(confirmations[0])
        oldest = min((claim.response.batch_number for claim in self._claims), default=self._batch_number)
        for outcomes in self._checks.values():
            del outcomes[: bisect_left(outcomes, (oldest,))]

    def _find_confirmed_end(self) -> int | None:
        """Return the nearest end of the confirmations at the frontier, if they suffice."""
        claims = [
            claim
            for claim in self._list_confirmations()
            if self.next_block >= self._limits[claim.response.endpoint_index].history_start
        ]
        is_sufficient = (
            sum(map(self._get_weight, claims)) > 0.999
            and not all(claim.response.is_forward for claim in claims)
            and self._has_history(claims)
            and (len(claims) >= CONFIRMATIONS_AFTER_REFUSAL or not self._contradicts_refusal(claims))
            and not any(self._count_missing_checks(check, claims, self.next_block) for check in Check)
        )
        self.has_weak_gap |= is_sufficient and len(claims) <= MIN_CONFIRMATIONS + 1
        return min(claim.end for claim in claims) if is_sufficient else None

    def _record_unanchored_blocks(self, end: int) -> None:
        """The confirmations suffice from the frontier to the position `end`."""
        claims = takewhile(lambda claim: claim.start <= self._frontier, self._claims)
        claims_here = [claim for claim in claims if self._frontier < claim.end]
        widest = max(claims_here, key=lambda claim: claim.response.query.block_count)
        # No cut lies below the first block of a query.
        first_block = max(
            (self._frontier + 1) // 2, min(item.response.query.first_block for item in claims_here) + 1
        )
        if first_block < end // 2 and all(claim.is_tail for claim in claims_here):
            self.unanchored_claims.append(
                widest._replace(start=2 * first_block, end=end - end % 2, log_count=0)
            )

    def _contradicts_refusal(self, claims: list[EmptyInterval]) -> bool:
        end = min(claim.end for claim in claims)
        return any(
            2 * query.first_block < end and self._buffer.count_logs(*query[:2]) < MIN_HIDDEN_CAP
            for query in self._refused_queries
        )

    def _get_weight(self, claim: EmptyInterval) -> float:
        limits = self._limits[claim.response.endpoint_index]
        # With a log after the gap, the response is neither a random `[]` nor from a backend that lags.
        return 1 / (
            limits.required_confirmations if claim.is_tail or limits.has_omitted_logs else MIN_CONFIRMATIONS
        )


def _build_span(response: RangeResponse, rows: range) -> _Span:
    blocks = response.blocks[rows.start : rows.stop]
    first_block, last_block = blocks.item(0), blocks.item(-1)
    start_count, last_row = blocks.searchsorted((first_block + 1, last_block)).tolist()
    return _Span(2 * first_block + 1, start_count, 2 * last_block + 1, len(blocks) - last_row)
