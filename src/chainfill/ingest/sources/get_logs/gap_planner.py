"""Decides which calls prove the gaps that forward queries have left. No I/O and no clock."""

import itertools
import math
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import islice
from typing import NamedTuple

import numpy as np

from chainfill.ingest.sources.get_logs.batch import Batch, CheckResult, CheckTarget
from chainfill.ingest.sources.get_logs.gap_checks import (
    Check,
    count_required_checks,
    get_accepted_risk,
)
from chainfill.ingest.sources.get_logs.log_buffer import LogBuffer
from chainfill.ingest.sources.get_logs.query_bounds import QueryBounds
from chainfill.ingest.sources.get_logs.range_proof import Gap, RangeProof
from chainfill.ingest.sources.get_logs.range_response import (
    MIN_PADDED_BLOCKS,
    RangeQuery,
)
from chainfill.ingest.sources.get_logs.range_sizer import RangeSizer
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.endpoints.omission_stats import MIN_CONFIRMATIONS, MIN_CONFIRMATIONS_AFTER_OMISSION
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.failures import Failure
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.rpc.validation import MIN_HIDDEN_CAP

MARGIN_GROWTH = 6
MAX_MARGIN_ATTEMPTS = 3
"""The blocks of a margin that shows no log may be the very cause of an empty response."""
MAX_EXTRA_CONFIRMATIONS = 12
SPACING_LOG_COUNT = 32
PROBED_GAP_SPACINGS = 3
MAX_BATCH_QUERIES = 32
MAX_READ_GAP_BLOCKS = 3
"""Reading these by their hash takes fewer calls than confirming them."""
ATTEMPTS_PER_READ = 16
"""A failed read is tried again after this many batches, since no range may be able to prove its block."""
MAX_TARGET_ERRORS = 3
MAX_TARGET_ERRORS_AFTER_RESPONSE = 16
"""In a row. Random errors must not replace a reference log that shows a fault."""


class _GapQuery(NamedTuple):
    query: RangeQuery | None
    """None for a block that must be read whole."""
    is_bridge: bool = False


class GapPlanner:
    def __init__(
        self, first_block: int, bounds: QueryBounds, sizer: RangeSizer, buffer: LogBuffer, proof: RangeProof
    ) -> None:
        self._first_block = first_block
        self._bounds = bounds
        self._sizer = sizer
        self._buffer = buffer
        self._proof = proof
        self._checked_count = 0
        """The batches for the gap at the frontier that had only checks, and passed them."""
        self._attempt_count = 0
        """The batches for the gap at the frontier."""
        self.block_limit = self._max_margin = MAX_BLOCK
        self.prefers_reads = True
        """Short gaps and oversized blocks are read by hash, unless a read was the last to fail."""
        self._forward_block = self._checked_block = first_block
        """The end of the window at the last plan, and at the last upper check."""
        self._reference_log: ReferenceLog | None = None
        """The last log below the frontier, which outlasts a rolling pruning window."""
        self._proven_blocks = np.empty(0, np.int64)
        """Of the last logs below the frontier."""
        self._error_counts: Counter[CheckTarget] = Counter()

    def record_checks(self, batch: Batch, results: Sequence[CheckResult], is_rate_limited: bool) -> None:
        self._attempt_count += bool(batch.queries) and not (batch.is_forward or is_rate_limited)
        self._checked_count += not batch.queries and sum(result.has_passed for result in results) == len(
            batch.checks
        )
        self.prefers_reads |= bool(batch.queries) and self._attempt_count % ATTEMPTS_PER_READ == 0
        if not is_rate_limited:
            self._error_counts.update({target for _, target in batch.checks})
        for result in results:
            if result.check is Check.UPPER:
                self._checked_block = self._forward_block
            self._error_counts[result.target] = MAX_TARGET_ERRORS - MAX_TARGET_ERRORS_AFTER_RESPONSE

    def record_failure(self, query: RangeQuery, failure: Failure, is_too_large: bool) -> None:
        last_block, task_end = query.get_suggested_end(failure), self._bounds.task.get_last_block()
        margin = max(self._first_block - query.first_block, query.last_block - task_end)
        if is_too_large and margin > MIN_PADDED_BLOCKS and self._attempt_count <= MAX_MARGIN_ATTEMPTS:
            # The blocks beyond the task may be the cause, and not the gap.
            self._max_margin = last_block - task_end if last_block and last_block > task_end else margin // 2
            return
        self.block_limit = (
            max(1, query.block_count // 2) if last_block is None else last_block + 1 - query.first_block
        )
        self._attempt_count -= is_too_large
        self.prefers_reads = True

    def record_progress(self) -> None:
        self._attempt_count = self._checked_count = 0
        self._error_counts.clear()
        self._max_margin = MAX_BLOCK
        self.prefers_reads = True
        self.block_limit = min(4 * self.block_limit, MAX_BLOCK)

    def record_proven_logs(self, logs: LogBatch) -> None:
        self._reference_log = build_reference_log(logs, len(logs) - 1)
        blocks = logs.block_number[-SPACING_LOG_COUNT:]
        self._proven_blocks = np.concatenate((self._proven_blocks, blocks))[-SPACING_LOG_COUNT:]

    def can_wait(self, forward_block: int, limits: EndpointLimits) -> bool:
        """Whether the gap at the frontier needs checks, which it can share with later gaps."""
        entry = next(self._iterate_gap_queries(limits, forward_block - 1), None)
        return entry is None or not (entry.is_bridge or entry.query is None)

    def plan_batch(self, forward_block: int, limits: EndpointLimits, call_count: int) -> Batch | None:
        """Return None if the block at the frontier must be read whole."""
        proof, self._forward_block = self._proof, forward_block
        last_block = min(max(forward_block - 1, proof.next_block), self._bounds.task.get_last_block())
        first, *later = islice(self._iterate_gap_queries(limits, last_block), MAX_BATCH_QUERIES)
        if first.query is None:
            return None
        if first.is_bridge and self._attempt_count < MAX_MARGIN_ATTEMPTS:
            return Batch([first.query], [])

        blocks = RangeQuery(proof.next_block, min(first.query.last_block, last_block))
        confirmation_count = self._choose_confirmation_count(blocks, later, limits)
        counts = proof.count_missing_checks(blocks, confirmation_count)
        is_shared = confirmation_count == limits.required_confirmations and self._is_clean(last_block, limits)
        max_check_count = count_required_checks(confirmation_count, get_accepted_risk(limits))
        # Without an upper check between its confirmations, `HashLinks` needs a header for each response.
        is_link_due = not self._checked_count and len(later) > 1 and self._checked_block <= blocks.last_block
        if is_shared and (max(counts.values()) > 1 or is_link_due) and self._checked_count < max_check_count:
            # Checks in batches of their own count for every gap that has had its first confirmation.
            targets = self._choose_targets(max(last_block, forward_block - 1), limits)
            counts[Check.UPPER] += is_link_due
            return Batch([], [(check, targets[check]) for check in Check if counts[check]])

        # Any response may show a log that makes further checks unnecessary.
        batch_count = max(1, confirmation_count - proof.confirmation_count)
        max_count = max(1, (call_count - 1) // (len(Check) - (not counts[Check.INDEX])))
        counts = {check: min(math.ceil(count / batch_count), max_count) for check, count in counts.items()}
        query_count = 1 if self._bounds.has_missed_block else call_count - sum(counts.values())
        queries = [first.query]
        for entry in later:
            if len(queries) >= query_count or (is_shared and self._lacks_checks(entry, limits, counts)):
                break
            # Only the first query's failure changes the plan, so none that guesses beyond the task follows.
            if (query := entry.query) is None or query.last_block >= forward_block:
                continue
            # A faulty endpoint needs many repetitions, which must not repeat large responses.
            if not limits.has_omitted_logs or self._buffer.count_logs(*query[:2]) < MIN_HIDDEN_CAP:
                queries.append(query)
        targets = self._choose_targets(max(query.last_block for query in queries), limits)
        return Batch(queries, [(check, targets[check]) for check in Check for _ in range(counts[check])])

    def plan_look_ahead(self, query: RangeQuery, limits: EndpointLimits) -> Batch:
        target = self._choose_targets(query.last_block, limits)[Check.UPPER]
        return Batch([query], [(Check.UPPER, target)], is_look_ahead=True)

    def count_look_aheads(self, query: RangeQuery, limits: EndpointLimits) -> int:
        """Return how many empty responses show that `query` has no log."""
        if self._is_clean(query.last_block, limits):
            return MIN_CONFIRMATIONS
        return max(MIN_CONFIRMATIONS_AFTER_OMISSION, limits.required_confirmations)

    def _choose_confirmation_count(
        self, query: RangeQuery, later: list[_GapQuery], limits: EndpointLimits
    ) -> int:
        """More confirmations need fewer checks, but only the checks are shared with the `later` gaps."""

        def count_checks(confirmation_count: int) -> int:
            return sum(self._proof.count_missing_checks(query, confirmation_count).values())

        min_count = limits.required_confirmations
        gap_count = 1 + sum(entry.query is not None and not entry.is_bridge for entry in later)
        max_count = min_count + min(count_checks(min_count) // gap_count, MAX_EXTRA_CONFIRMATIONS)
        sent_count = min(self._proof.confirmation_count, self._attempt_count + 1)
        return min(
            range(min_count, max_count + 1),
            key=lambda count: max(1, count - sent_count) * gap_count + count_checks(count),
        )

    def _lacks_checks(self, entry: _GapQuery, limits: EndpointLimits, added_counts: dict[Check, int]) -> bool:
        if entry.query is None or entry.is_bridge:
            return False
        counts = self._proof.count_missing_checks(entry.query, limits.required_confirmations)
        return any(counts[check] > added_counts[check] for check in Check)

    def _is_clean(self, last_block: int, limits: EndpointLimits) -> bool:
        """Whether checks count without a confirmation in their batch."""
        has_errors = max(self._error_counts.values(), default=0) >= MAX_TARGET_ERRORS
        return last_block <= limits.lowest_head and not (
            limits.has_omitted_logs or has_errors or self._proof.has_failed_check
        )

    def _probe_gap(self, gap: Gap, query: RangeQuery) -> Iterator[_GapQuery]:
        """Repeating a query repeats a fault of its start or width, so one query starts inside a long gap."""
        last_block = min(gap.last_block - gap.ends_at_log, query.last_block)
        first_block = (gap.first_block + 3 * last_block) // 4
        if (
            first_block - gap.first_block > MIN_PADDED_BLOCKS
            and first_block - gap.first_block > PROBED_GAP_SPACINGS * self._measure_spacing(gap, query)
            and not self._proof.has_query_from(range((gap.first_block + last_block) // 2, first_block + 1))
        ):
            yield _GapQuery(RangeQuery(first_block, last_block))

    def _measure_spacing(self, gap: Gap, query: RangeQuery) -> float:
        """Return the mean distance between the last blocks with logs before `gap`."""
        blocks = self._buffer.list_blocks(gap.first_block - 4 * query.block_count, gap.first_block)
        blocks = np.unique(np.concatenate((self._proven_blocks, blocks))[-SPACING_LOG_COUNT:])
        return (
            float(blocks[-1] - blocks[0]) / (len(blocks) - 1) if len(blocks) > 1 else self._sizer.log_spacing
        )

    def _iterate_gap_queries(self, limits: EndpointLimits, last_block: int) -> Iterator[_GapQuery]:
        """Yield queries that cover all gaps through `last_block`, in order."""
        max_count = min(self.block_limit, limits.max_range or MAX_BLOCK)
        attempt_count = self._attempt_count
        covered_position = -1
        for gap in self._proof.iterate_gaps(last_block):
            if 2 * gap.last_block + 2 - gap.ends_at_log <= covered_position:
                continue
            is_last_log = (
                gap.starts_at_log and gap.first_block == last_block < self._bounds.task.get_last_block()
            )
            if is_last_log and covered_position >= 0:
                return  # The next forward query repeats it.
            block = max(gap.first_block, covered_position // 2)
            if block == gap.first_block and (
                query := self._bridge_gap(gap, max_count, attempt_count, limits)
            ):
                yield _GapQuery(query, is_bridge=True)
                covered_position = 2 * (self._buffer.find_last_block(query.last_block) or 0) + 1
                block = gap.last_block + 1
            while block <= gap.last_block:
                end_block = min(block + max_count - 1, max(last_block, gap.last_block))
                if gap.ends_at_log and max_count == limits.max_range and block + max_count <= gap.last_block:
                    # The gap's last query then has the full width, and saves its anchor query.
                    end_block = min(end_block, gap.last_block - max_count)
                query = self._bounds.clip_query(block, end_block, block, limits)
                blocks = self._buffer.list_blocks(block, query.last_block)
                if len(blocks) >= MIN_HIDDEN_CAP:
                    query = RangeQuery(block, blocks.item(MIN_HIDDEN_CAP - 1) - 1)
                is_short = gap.last_block - gap.first_block < MAX_READ_GAP_BLOCKS and any(
                    gap.first_block - 1 <= oversized <= gap.last_block + 1
                    for oversized in self._bounds.oversized_blocks
                )
                is_short |= (
                    limits.has_omitted_logs
                    and MAX_READ_GAP_BLOCKS * (gap.last_block + 1 - gap.first_block)
                    <= limits.required_confirmations
                    and gap.ends_at_log
                )
                is_read = query.last_block < block or (
                    self.prefers_reads and (is_short or block in self._bounds.oversized_blocks)
                )
                if (
                    block == gap.first_block
                    and not is_read
                    and (gap.starts_at_log or block == self._first_block)
                ):
                    yield from self._probe_gap(gap, query)
                yield _GapQuery(None if is_read else query)
                block = block + 1 if is_read else query.last_block + 1
                covered_position, max_count = 2 * block, min(2 * max_count, limits.max_range or MAX_BLOCK)
            attempt_count = 0

    def _bridge_gap(
        self, gap: Gap, max_count: int, attempt_count: int, limits: EndpointLimits
    ) -> RangeQuery | None:
        """Return a query with a log on both sides of `gap`. Beyond the task's ends that is a guess."""
        anchor_block = self._buffer.find_last_block(gap.first_block - (not gap.starts_at_log))
        first_block = gap.first_block if anchor_block is None else anchor_block - 1
        # The log after the gap must not be in the last block, whose logs an endpoint may add after a cut.
        is_end_padded = limits.has_sent_unrequested_logs or gap.last_block < limits.lowest_head
        last_block = gap.last_block + (gap.ends_at_log and is_end_padded)
        free_block_count = max_count - (last_block - first_block + 1)
        margin = max(self._sizer.get_margin(), last_block - first_block) * MARGIN_GROWTH ** (
            attempt_count + 1
        )
        margin = min(margin, self._max_margin)
        if anchor_block is None and gap.first_block > self._first_block:
            return None  # The guesses have failed for the gap's first part.
        is_guess = anchor_block is None or not gap.ends_at_log
        if free_block_count < 0 or (
            is_guess
            and (attempt_count >= MAX_MARGIN_ATTEMPTS or free_block_count < (limits.max_range or 0) // 4)
        ):
            return None
        if anchor_block is None:
            first_block -= min(margin, free_block_count // (2 - gap.ends_at_log))
        if not gap.ends_at_log:
            is_task_end = gap.last_block == self._bounds.task.get_last_block()
            last_block = (
                min(self._bounds.extend_task_end(limits, margin), first_block + max_count - 1)
                if is_task_end
                else 0
            )
        elif limits.max_range and not attempt_count:
            # It may bridge further gaps, but stays below the counts that are suspect.
            blocks = self._buffer.list_blocks(first_block, first_block + max_count - 1)
            last_block = int(np.max(blocks[: 2 * MIN_HIDDEN_CAP][:-1], initial=last_block))
        query = self._bounds.clip_query(
            first_block, max(last_block, gap.first_block), gap.first_block, limits
        )
        has_lower_end = query.first_block <= (
            gap.first_block - 1 if anchor_block is None else anchor_block - 1
        )
        has_upper_end = query.last_block >= gap.last_block + (not gap.ends_at_log)
        log_count = self._buffer.count_logs(*query[:2])
        is_futile = (
            log_count > limits.max_results
            or gap.first_block in self._bounds.oversized_blocks
            or (
                log_count >= MIN_HIDDEN_CAP
                and attempt_count > MAX_MARGIN_ATTEMPTS + limits.required_confirmations
            )
        )
        return query if has_lower_end and has_upper_end and not is_futile else None

    def _choose_targets(self, last_block: int, limits: EndpointLimits) -> dict[Check, CheckTarget]:
        header_block = next(
            block for block in itertools.count(last_block) if block not in self._bounds.skipped_blocks
        )

        def choose_target(lowest_block: int, *logs: ReferenceLog | None) -> CheckTarget:
            for log in filter(None, logs):
                if log.block_number >= lowest_block and self._error_counts[log] < MAX_TARGET_ERRORS:
                    return log
            return header_block

        # A backend that lags by a known distance still serves the blocks below its head.
        highest = limits.highest_reference_log
        highest = highest if highest and highest.block_number <= limits.lowest_head else None
        # The header may be pruned. Then only a log can pass, even if some backends lack it.
        later_logs = filter(None, (self._bounds.indexed_log, limits.highest_reference_log))
        upper = min(
            [
                choose_target(header_block, highest),
                *(log for log in later_logs if log.block_number >= header_block),
            ],
            key=lambda target: max(0, self._error_counts[target]) // MAX_TARGET_ERRORS,
        )
        return {
            Check.UPPER: upper,
            Check.LOWER: choose_target(
                limits.history_start, self._reference_log, limits.lowest_reference_log, highest
            ),
            Check.INDEX: choose_target(0, self._bounds.indexed_log),
        }
