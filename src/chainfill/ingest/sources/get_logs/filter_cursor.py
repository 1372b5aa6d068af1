"""Decides which calls the logs of one filter need next. No I/O and no clock.

1. *Forward* queries cover new blocks. Each starts at the last known log where that is cheap, so that its
   response joins the proof.
2. What they leave unproven is a gap. Under a range cap the forward queries go on for a *window*, so that
   its gaps share their checks.
3. A gap is *bridged* by a query from the log before it to the log after it. If there is none that fits, it is
   confirmed by repeated queries with few logs.
4. A block with too many logs for either is read by its hash and from its receipts.

See journal/fetch-cursor.md.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from itertools import islice
from typing import NamedTuple

import numpy as np

from chainfill.ingest.sources.get_logs.batch import Batch, CheckResult, CheckTarget
from chainfill.ingest.sources.get_logs.gap_checks import (
    Check,
    choose_confirmation_count,
    count_required_checks,
    get_accepted_risk,
)
from chainfill.ingest.sources.get_logs.log_buffer import Insertion, LogBuffer
from chainfill.ingest.sources.get_logs.range_proof import EmptyInterval, Gap, RangeProof
from chainfill.ingest.sources.get_logs.range_response import (
    MIN_PADDED_BLOCKS,
    RangeQuery,
    RangeResponse,
    needs_padding,
)
from chainfill.ingest.sources.get_logs.range_sizer import FAILURES_BEFORE_SHRINKING, RangeSizer
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.audit_findings import ReferenceLog
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome
from chainfill.rpc.failures import Failure
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.rpc.validation import MIN_HIDDEN_CAP

PADDING_INTERVAL_BLOCKS = 256
"""Narrower ranges of an endpoint without known faults are padded only once in this many blocks."""
MARGIN_GROWTH = 6
MAX_MARGIN_ATTEMPTS = 3
"""The blocks of a margin that shows no log may be the very cause of an empty response."""
MAX_WINDOW_QUERIES = 320
MIN_SHARING_QUERIES = 12
"""With this many queries to repeat, the checks go ahead of them and not into each of their batches."""
PROBED_GAP_SPACINGS = 3
MAX_BATCH_QUERIES = 32
MAX_READ_GAP_BLOCKS = 3
"""Reading these by their hash takes fewer calls than confirming them."""
MAX_TARGET_ERRORS = 3
MAX_TARGET_ERRORS_AFTER_RESPONSE = 16
"""In a row. Random errors must not replace a reference log that shows a fault."""


class TaskBounds(NamedTuple):
    lowest_block: int
    """No query reaches below it, since that history is not audited and may be pruned."""
    get_last_block: Callable[[], int]
    head_block: int
    get_max_bytes: Callable[[], int]
    """Of a window."""


class _GapQuery(NamedTuple):
    query: RangeQuery | None
    """None for a block that must be read whole."""
    is_bridge: bool = False


class FilterCursor:
    def __init__(
        self,
        first_block: int,
        bounds: TaskBounds,
        sizer: RangeSizer,
        endpoint_count: int,
        limits: Mapping[int, EndpointLimits],
    ) -> None:
        self.buffer = LogBuffer()
        self.proof = RangeProof(first_block, self.buffer, endpoint_count, limits)
        self.has_missed_block = False
        """A backend lacked a block of the last batch."""
        self.skipped_block = -1
        """The highest number for which a header check has found that the chain has no block."""
        self._bounds = bounds
        self._sizer = sizer
        self._limits = limits
        self._first_block = self.forward_block = first_block
        """The first block that no forward query has covered."""
        self._oversized_blocks: set[int] = set()
        """No range with one of these blocks gets a response that is known to be whole."""
        self._window_count = 0
        """The forward queries since there was last no gap below them."""
        self._unanchored_count = 0
        """The last forward queries in a row that have repeated no log."""
        self._anchored_count = 0
        self._repeated_count = 0
        """The queries of the window that confirm a gap and have yet to be repeated."""
        self._checked_count = 0
        """The batches of the window that had only checks, and passed them."""
        self._attempt_count = 0
        """The batches for the gap at the frontier."""
        self._has_retreated = False
        """The forward queries have started again at the frontier, which has not moved since."""
        self._gap_block_limit = MAX_BLOCK
        self._reference_log: ReferenceLog | None = None
        """The last log below the frontier, which outlasts a rolling pruning window."""
        self._error_counts: Counter[CheckTarget] = Counter()

    @property
    def has_read_ahead(self) -> bool:
        return self._window_count > 2

    def count_calls(self, limits: EndpointLimits) -> int:
        """Return the calls to request a permit for."""
        if self._is_moving_forward(limits):
            return self._count_forward_queries(limits)
        batch = self.plan_batch(limits, MAX_BATCH_QUERIES)
        return 1 if batch is None else len(batch.queries) + len(batch.checks)

    def plan_batch(self, limits: EndpointLimits, call_count: int) -> Batch | None:
        """Return None if the block at the frontier must be read whole."""
        if not self._is_moving_forward(limits):
            return self._plan_gap_batch(limits, call_count)
        queries = [self._choose_forward_query(limits)]
        while len(queries) < min(call_count, self._count_forward_queries(limits)):
            first_block, block_count = queries[-1].last_block + 1, queries[-1].block_count
            if block_count != limits.max_range or first_block + block_count > self._bounds.get_last_block():
                break
            queries.append(self._clip_query(first_block, first_block + block_count - 1, first_block, limits))
        return Batch(queries, [], is_forward=True)

    def record_checks(self, batch: Batch, results: Sequence[CheckResult], is_rate_limited: bool) -> None:
        """The other checks of `batch` drew an error or no response, perhaps because of their own blocks."""
        self.proof.start_batch([(result.check, result.block_number, result.has_passed) for result in results])
        self.has_missed_block = any(not (result.has_passed or result.has_log_array) for result in results)
        self._attempt_count += bool(batch.queries) and not (batch.is_forward or is_rate_limited)
        self._checked_count += not batch.queries and sum(result.has_passed for result in results) == len(
            batch.checks
        )
        if not is_rate_limited:
            self._error_counts.update({target for _, target in batch.checks})
        for result in results:
            self._error_counts[result.target] = MAX_TARGET_ERRORS - MAX_TARGET_ERRORS_AFTER_RESPONSE

    def record_response(
        self, batch: Batch, response: RangeResponse, logs: LogBatch, endpoint_index: int, is_fallback: bool
    ) -> tuple[Insertion, list[EmptyInterval]]:
        """Return what is new about `logs`, and the claims that prove wrong. Raises `InvalidResponseError`."""
        query, blocks, start_block = response.query, response.blocks, self.proof.next_block
        known_block = self.buffer.find_last_block(query.last_block)
        known_block = None if known_block is None or known_block < query.first_block else known_block
        insertion = self.buffer.add_logs(logs)
        summary, refuted = self.proof.add_response(
            response, known_block, insertion.new_count > 0, endpoint_index, is_fallback, batch.is_forward
        )
        limits, has_progressed = self._limits[endpoint_index], self.proof.next_block > start_block
        is_refuted = any(claim.response is summary for claim in refuted)
        is_unusable = response.is_arbitrary_subset(limits) or (is_refuted and not summary.is_confirmation)

        if batch.is_forward and not (is_refuted and summary.is_confirmation):
            self._sizer.record_response(query, blocks, summary.may_be_truncated)
            self._window_count += 1
            self._unanchored_count = self._unanchored_count + 1 if known_block is None else 0
            self._anchored_count = 0 if known_block is None else self._anchored_count + 1
            # What follows a possible cut needs another query, unless that was this one.
            is_covered = summary.is_confirmation or query.last_block == blocks[-1]
            self.forward_block = max(
                self.forward_block, query.last_block + 1 if is_covered else blocks.item(-1) + 1
            )
        self._sizer.failure_count = 0
        if not (summary.is_confirmation or has_progressed) and query.first_block <= start_block:
            # The same query would be cut in the same way.
            new_count = query.last_block + 1 - start_block
            if is_unusable and blocks[len(blocks) // 4] == blocks[-len(blocks) // 4]:
                self._oversized_blocks.add(blocks.item(len(blocks) // 2))
            elif not insertion.new_count and (blocks[0] == blocks[-1] or not is_unusable or new_count <= 2):
                self._oversized_blocks.add(blocks.item(0))
            if is_unusable:
                self.forward_block, self._window_count, self._has_retreated = start_block, 0, True
                self._sizer.limit_block_count(new_count // 2)
        self._record_progress(start_block)
        return insertion, refuted

    def record_failure(self, batch: Batch, failure: Failure) -> bool:
        """Return whether the failure of the first query is about its size."""
        query = batch.queries[0]
        first_new_block = max(
            query.first_block, self.forward_block if batch.is_forward else self.proof.next_block
        )
        is_too_large = self._sizer.record_failure(failure, query, first_new_block, batch.is_forward)
        self.has_missed_block |= failure.outcome is Outcome.UNKNOWN_BLOCK
        if not batch.is_forward and (is_too_large or self._sizer.failure_count >= FAILURES_BEFORE_SHRINKING):
            hint = failure.suggested_range or (0, 0)
            has_hint = hint[0] == query.first_block <= hint[1] < query.last_block
            self._gap_block_limit = hint[1] + 1 - hint[0] if has_hint else max(1, query.block_count // 2)
            self._attempt_count -= is_too_large
        if is_too_large and failure.outcome is not Outcome.RANGE_TOO_WIDE:
            self.record_refusal(query, failure)
            if query.last_block <= first_new_block:
                # The query can't be narrower, so the repeated block or the new one must be left out.
                anchor_block = self.buffer.find_last_block(query.last_block - 1)
                is_repeated = anchor_block is not None and anchor_block >= query.first_block
                self._oversized_blocks.add(anchor_block if anchor_block and is_repeated else query.last_block)
        elif self._sizer.failure_count > 1 and self._window_count:
            self._window_count = MAX_WINDOW_QUERIES  # The blocks below a failing range must not wait for it.
        return is_too_large

    def record_refusal(self, query: RangeQuery, failure: Failure) -> None:
        """Where right responses are refused for their size, only wrong ones would be left to confirm."""
        hint = failure.suggested_range or (0, 0)
        has_hint = hint[0] == query.first_block <= hint[1] < query.last_block
        self.proof.discard_confirmations(query._replace(first_block=hint[1] + 1) if has_hint else query)

    def record_overdue_batch(self, batch: Batch, overdue_count: int) -> None:
        self.record_checks(batch, (), is_rate_limited=False)
        if overdue_count > 1 and batch.queries:
            self._gap_block_limit = max(1, batch.queries[0].block_count // 2)
            self._sizer.limit_block_count(self._gap_block_limit)
            self.close_window()
            self._unanchored_count = 0

    def exclude_blocks(self, block_numbers: set[int]) -> None:
        """Leave these blocks out of all ranges, and read them whole."""
        self._oversized_blocks |= block_numbers
        self._sizer.failure_count = 0

    def close_window(self) -> None:
        self._window_count = self._window_count and MAX_WINDOW_QUERIES

    def record_blocks(self, last_block: int, logs: LogBatch) -> Insertion:
        """`logs` are all from the frontier through `last_block`. Raises `InvalidResponseError`."""
        start_block, insertion = self.proof.next_block, self.buffer.add_logs(logs)
        self.proof.accept_blocks(last_block)
        self._record_progress(start_block)
        if self._sizer.failure_count:
            # A count that stays high would send every later block here before the refusal is understood.
            self._sizer.failure_count = 0
            self._sizer.limit_block_count(MIN_PADDED_BLOCKS)
        return insertion

    def take_logs(self, first_block: int, last_block: int) -> LogBatch:
        """Return proven logs, and free all but those that a later query may repeat."""
        logs = self.buffer.get_logs(first_block, last_block)
        if logs:
            self._reference_log = build_reference_log(logs, len(logs) - 1)
            self.buffer.drop_blocks(self._reference_log.block_number - 2)
            self._oversized_blocks = {block for block in self._oversized_blocks if block >= first_block - 1}
        return logs

    def _record_progress(self, start_block: int) -> None:
        if (next_block := self.proof.next_block) == start_block:
            return
        self.forward_block = max(self.forward_block, next_block)
        self._attempt_count, self._repeated_count = 0, max(0, self._repeated_count - 1)
        self._error_counts.clear()
        self._has_retreated = False
        self._gap_block_limit = min(4 * self._gap_block_limit, MAX_BLOCK)
        if next_block >= self.forward_block or next_block == self.buffer.find_last_block(MAX_BLOCK):
            self._window_count = self._repeated_count = 0

    def _is_moving_forward(self, limits: EndpointLimits) -> bool:
        block = self.forward_block
        if block > min(self._bounds.get_last_block(), limits.max_block or MAX_BLOCK) or any(
            self.proof.next_block <= oversized <= block for oversized in self._oversized_blocks
        ):
            return False
        if not self._window_count or self._has_retreated:
            return not self._window_count
        if limits.max_range is None or limits.has_omitted_logs:
            # Only the log after the gap is worth waiting for.
            gap = next(self.proof.iterate_gaps(block))
            return not gap.ends_at_log and block - gap.first_block < (limits.max_range or math.inf)
        if (
            self._window_count >= MAX_WINDOW_QUERIES
            or self.buffer.log_count * self._sizer.bytes_per_log > self._bounds.get_max_bytes()
        ):
            return False
        # A gap that needs no checks gains nothing from waiting.
        query, is_bridge = next(
            self._iterate_gap_queries(limits, block - 1), _GapQuery(RangeQuery(block, block))
        )
        return not (self._repeated_count or is_bridge or query is None)

    def _count_forward_queries(self, limits: EndpointLimits) -> int:
        """Batches grow gradually, since one that reaches dense blocks leaves a gap after each query."""
        is_capped = limits.max_range is not None and not limits.has_omitted_logs
        return min(1 + self._unanchored_count // 4, MAX_BATCH_QUERIES) if is_capped else 1

    def _choose_forward_query(self, limits: EndpointLimits) -> RangeQuery:
        block, max_range = self.forward_block, limits.max_range or MAX_BLOCK
        anchor_block = self.buffer.find_last_block(block - (block > self.proof.next_block))
        if limits.has_sent_unrequested_logs and anchor_block == block - 1:
            # The logs of the last query's last block may have been added to it.
            anchor_block = self.buffer.find_last_block(block - 2) or anchor_block
        repeated_count = 0 if anchor_block is None else self.buffer.count_logs(anchor_block, anchor_block)
        block_count = self._sizer.get_block_count(block, repeated_count, limits)
        first_block = block
        if anchor_block is not None and 2 * (block - anchor_block) <= max_range:
            width = min(block + block_count - anchor_block, max_range)
            first_block = anchor_block - self._choose_padding(anchor_block, width, limits)
        elif anchor_block is None and block == self.proof.next_block:
            first_block -= min(
                self._sizer.get_margin() + 1, block_count // (2 if block_count == max_range else 8)
            )
        last_block = min(block + block_count, first_block + max_range) - 1
        last_block = min(
            last_block, self._extend_task_end(limits, max(self._sizer.get_margin(), block - first_block))
        )
        query = self._clip_query(first_block, max(block, last_block), block, limits)
        return query._replace(is_padded=anchor_block is not None and query.first_block == anchor_block - 1)

    def _choose_padding(self, anchor_block: int, block_count: int, limits: EndpointLimits) -> int:
        """Return 1 if a range should start below its anchor, whose logs then can't be added ones."""
        is_free = limits.max_range is None and not self.buffer.count_logs(anchor_block - 1, anchor_block - 1)
        is_due = needs_padding(limits) or anchor_block % PADDING_INTERVAL_BLOCKS < block_count
        return int(is_free or (is_due and block_count >= MIN_PADDED_BLOCKS - 1))

    def _extend_task_end(self, limits: EndpointLimits, margin: int) -> int:
        task_end = self._bounds.get_last_block()
        ceiling = min(
            self._bounds.head_block, limits.lowest_head if task_end < limits.lowest_head else MAX_BLOCK
        )
        return task_end if self.has_missed_block else max(task_end, min(task_end + margin, ceiling))

    def _clip_query(
        self, first_block: int, last_block: int, kept_block: int, limits: EndpointLimits
    ) -> RangeQuery:
        first_block = min(kept_block, max(first_block, self._bounds.lowest_block, limits.history_start))
        last_block = min(last_block, max(kept_block, limits.max_block or MAX_BLOCK))
        for block in self._oversized_blocks:
            if first_block <= block < kept_block:
                first_block = block + 1
            elif kept_block < block <= last_block:
                last_block = block - 1
        blocks = limits.audit.workaround.clip_range(range(first_block, last_block + 1), kept_block)
        return RangeQuery(blocks[0], blocks[-1])

    def _plan_gap_batch(self, limits: EndpointLimits, call_count: int) -> Batch | None:
        last_block = min(max(self.forward_block - 1, self.proof.next_block), self._bounds.get_last_block())
        planned = self._iterate_gap_queries(limits, last_block)
        entries = list(islice(planned, MAX_BATCH_QUERIES) if self._repeated_count else planned)
        if (first_query := entries[0].query) is None:
            return None
        if entries[0].is_bridge and self._attempt_count < MAX_MARGIN_ATTEMPTS and not self._repeated_count:
            return Batch([first_query], [])
        if not self._repeated_count:
            repeated = [query for query, is_bridge in entries if query is not None and not is_bridge]
            # Checks count only after a gap's first confirmation.
            unconfirmed = [
                query for query in repeated if not all(map(self.proof.is_confirmed_once, query[:2]))
            ]
            if unconfirmed and self._attempt_count * call_count < len(repeated) > 1:
                return Batch(unconfirmed[:call_count], [])
            self._repeated_count, self._checked_count = len(repeated), 0

        is_shared = self._repeated_count >= MIN_SHARING_QUERIES and self._is_clean(last_block, limits)
        # One fault can hit every gap of a window, so a window gets the most checks, and a repair if needed.
        confirmation_count = (
            limits.required_confirmations
            if is_shared
            else choose_confirmation_count(max(1, self._repeated_count), limits)
        )
        counts = {check: self.proof.count_missing_checks(check, confirmation_count) for check in Check}
        if is_shared and self._checked_count < count_required_checks(
            confirmation_count, get_accepted_risk(limits)
        ):
            targets = self._choose_targets(max(last_block, self.forward_block - 1), limits)
            if self._checked_count < self._anchored_count - 1:
                del targets[Check.UPPER]  # The responses above the last gap have repeated known logs.
            return Batch([], list(targets.items()))
        # Any response may show a log that makes further checks unnecessary.
        batch_count = max(1, confirmation_count - self.proof.confirmation_count)
        max_count = max(1, (call_count - 1) // len(Check))
        counts = {check: min(math.ceil(count / batch_count), max_count) for check, count in counts.items()}
        query_count = 1 if self.has_missed_block else max(1, call_count - sum(counts.values()))
        # Only the first query's failure changes the plan, so none that guesses beyond the task may follow it.
        later = [
            query for query, _ in entries[1:] if query is not None and query.last_block < self.forward_block
        ]
        # A faulty endpoint needs many repetitions, which must not repeat large responses.
        queries = [
            first_query,
            *(
                query
                for query in later
                if not limits.has_omitted_logs or self.buffer.count_logs(*query[:2]) < MIN_HIDDEN_CAP
            ),
        ][:query_count]
        targets = self._choose_targets(max(query.last_block for query in queries), limits)
        checks = [(check, targets[check]) for check in Check for _ in range(counts[check])]
        return Batch(queries, checks)

    def _is_clean(self, last_block: int, limits: EndpointLimits) -> bool:
        """Whether checks count without a confirmation in their batch."""
        has_errors = max(self._error_counts.values(), default=0) >= MAX_TARGET_ERRORS
        return last_block <= limits.lowest_head and not (
            limits.has_omitted_logs or has_errors or self.proof.has_failed_check
        )

    def _probe_gap(self, gap: Gap, query: RangeQuery) -> Iterator[_GapQuery]:
        """Repeating a query repeats a fault of its start or width, so one query starts inside a long gap."""
        last_block = min(gap.last_block - gap.ends_at_log, query.last_block)
        first_block = (gap.first_block + 3 * last_block) // 4
        is_long = first_block - gap.first_block > max(
            MIN_PADDED_BLOCKS, PROBED_GAP_SPACINGS * self._sizer.log_spacing
        )
        if is_long and not self.proof.has_query_from(
            range((gap.first_block + last_block) // 2, first_block + 1)
        ):
            yield _GapQuery(RangeQuery(first_block, last_block))

    def _iterate_gap_queries(self, limits: EndpointLimits, last_block: int) -> Iterator[_GapQuery]:
        """Yield queries that cover all gaps through `last_block`, in order."""
        max_count = min(self._gap_block_limit, limits.max_range or MAX_BLOCK)
        attempt_count = self._attempt_count
        covered_position = -1
        for gap in self.proof.iterate_gaps(last_block):
            if 2 * gap.last_block + 2 - gap.ends_at_log <= covered_position:
                continue
            block = max(gap.first_block, covered_position // 2)
            if block == gap.first_block and (
                query := self._bridge_gap(gap, max_count, attempt_count, limits)
            ):
                yield _GapQuery(query, is_bridge=True)
                covered_position = 2 * (self.buffer.find_last_block(query.last_block) or 0) + 1
                block = gap.last_block + 1
            while block <= gap.last_block:
                query = self._clip_query(
                    block, min(block + max_count - 1, max(last_block, gap.last_block)), block, limits
                )
                blocks = self.buffer.list_blocks(block, query.last_block)
                if len(blocks) >= MIN_HIDDEN_CAP:
                    query = RangeQuery(block, blocks.item(MIN_HIDDEN_CAP - 1) - 1)
                is_short = gap.last_block - gap.first_block < MAX_READ_GAP_BLOCKS and any(
                    gap.first_block - 1 <= oversized <= gap.last_block + 1
                    for oversized in self._oversized_blocks
                )
                is_short |= (
                    limits.has_omitted_logs
                    and MAX_READ_GAP_BLOCKS * (gap.last_block + 1 - gap.first_block)
                    <= limits.required_confirmations
                    and gap.ends_at_log
                )
                is_read = block in self._oversized_blocks or query.last_block < block or is_short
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
        anchor_block = self.buffer.find_last_block(gap.first_block - (not gap.starts_at_log))
        padding = int(needs_padding(limits) or gap.last_block - (anchor_block or 0) + 1 < max_count)
        first_block = gap.first_block if anchor_block is None else anchor_block - padding
        # The log after the gap must not be in the last block, whose logs an endpoint may add after a cut.
        is_end_padded = limits.has_sent_unrequested_logs or (
            needs_padding(limits) and gap.last_block < limits.lowest_head
        )
        last_block = gap.last_block + (gap.ends_at_log and is_end_padded)
        free_block_count = max_count - (last_block - first_block + 1)
        margin = max(self._sizer.get_margin(), last_block - first_block) * MARGIN_GROWTH ** (
            attempt_count + 1
        )
        is_guess = anchor_block is None or not gap.ends_at_log
        if free_block_count < 0 or (
            is_guess
            and (attempt_count >= MAX_MARGIN_ATTEMPTS or free_block_count < (limits.max_range or 0) // 4)
        ):
            return None
        if anchor_block is None:
            first_block -= min(margin, free_block_count // (2 - gap.ends_at_log))
        if not gap.ends_at_log:
            is_task_end = gap.last_block == self._bounds.get_last_block()
            last_block = (
                min(self._extend_task_end(limits, margin), first_block + max_count - 1) if is_task_end else 0
            )
        elif limits.max_range and not attempt_count:
            # It may bridge further gaps.
            blocks = self.buffer.list_blocks(first_block, first_block + max_count - 1)
            last_block = int(np.max(blocks[: 4 * MIN_HIDDEN_CAP][:-1], initial=last_block))
        query = self._clip_query(first_block, max(last_block, gap.first_block), gap.first_block, limits)
        has_lower_end = query.first_block <= (
            gap.first_block - 1 if anchor_block is None else anchor_block - padding
        )
        has_upper_end = query.last_block >= gap.last_block + (not gap.ends_at_log)
        log_count = self.buffer.count_logs(*query[:2])
        is_futile = (
            log_count > limits.max_results
            or gap.first_block in self._oversized_blocks
            or (
                log_count >= MIN_HIDDEN_CAP
                and attempt_count > MAX_MARGIN_ATTEMPTS + limits.required_confirmations
            )
        )
        return query if has_lower_end and has_upper_end and not is_futile else None

    def _choose_targets(self, last_block: int, limits: EndpointLimits) -> dict[Check, CheckTarget]:
        header_block = max(last_block, self.skipped_block + 1)

        def choose_target(lowest_block: int, *logs: ReferenceLog | None) -> CheckTarget:
            for log in filter(None, logs):
                if log.block_number >= lowest_block and self._error_counts[log] < MAX_TARGET_ERRORS:
                    return log
            return header_block

        # A backend that lags by a known distance still serves the blocks below its head.
        highest = limits.highest_reference_log
        highest = highest if highest and highest.block_number <= limits.lowest_head else None
        return {
            Check.UPPER: choose_target(header_block, highest),
            Check.LOWER: choose_target(
                limits.history_start, self._reference_log, limits.lowest_reference_log, highest
            ),
        }
