"""Decides which calls the logs of one filter need next. No I/O and no clock.

1. *Forward* queries cover new blocks. Each starts at the last known log where that is cheap, so that its
   response joins the proof. If its count may equal a hidden cap, a narrower query follows (`cap_check`).
2. What they leave unproven is a gap. Under a range cap the forward queries go on for a *window*, so that
   its gaps share their checks.
3. A gap is *bridged* by a query from the log before it to the log after it. If there is none that fits, it is
   confirmed by repeated queries with few logs.
4. A block with too many logs for either is read by its hash and from its receipts.
5. Confirmed blocks below a log are complete once one response has held both (`gap_anchors`).

See journal/fetch-cursor.md.
"""

import math
from collections import deque
from collections.abc import Mapping, Sequence

from chainfill.ingest.sources.get_logs.batch import Batch, CheckResult
from chainfill.ingest.sources.get_logs.cap_check import CapCheck
from chainfill.ingest.sources.get_logs.gap_anchors import GapAnchors
from chainfill.ingest.sources.get_logs.gap_planner import MAX_BATCH_QUERIES, GapPlanner
from chainfill.ingest.sources.get_logs.log_buffer import Insertion, LogBuffer
from chainfill.ingest.sources.get_logs.query_bounds import QueryBounds
from chainfill.ingest.sources.get_logs.range_proof import EmptyInterval, RangeProof, ResponseSummary
from chainfill.ingest.sources.get_logs.range_response import (
    MIN_PADDED_BLOCKS,
    RangeQuery,
    RangeResponse,
)
from chainfill.ingest.sources.get_logs.range_sizer import FAILURES_BEFORE_SHRINKING, RangeSizer
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.limits import is_round_count
from chainfill.rpc.endpoints.permits import EndpointLimits, Outcome
from chainfill.rpc.failures import Failure
from chainfill.rpc.validation import MIN_HIDDEN_CAP

WINDOW_QUERIES, MAX_EXTRA_WINDOW_QUERIES = 128, 384
"""More would share their checks better, but delay the commits, and a worker that dies loses all of them."""
MIN_CORROBORATED_BLOCKS = 8
"""A range of this width still has new blocks after `CapCheck` has narrowed it twice."""


class FilterCursor:
    def __init__(
        self,
        first_block: int,
        bounds: QueryBounds,
        sizer: RangeSizer,
        endpoint_count: int,
        limits: Mapping[int, EndpointLimits],
    ) -> None:
        self.buffer = LogBuffer()
        self.proof = RangeProof(first_block, self.buffer, endpoint_count, limits)
        self._gaps = GapPlanner(first_block, bounds, sizer, self.buffer, self.proof)
        self._anchors = GapAnchors(bounds, sizer, self.buffer, self.proof)
        self._cap_check = CapCheck(bounds.task.hints)
        self._bounds = bounds
        self._sizer = sizer
        self._limits = limits
        self.forward_block = first_block
        """The first block that no forward query has covered."""
        self._window: deque[int] = deque()
        """The last block of each forward query that is not wholly proven."""
        self._proven_count = 0
        """The forward queries that have left the window."""
        self._is_window_closed = False
        """No forward query follows until the window is proven."""
        self._first_confirmations: deque[RangeQuery] = deque()
        """Of the gaps beside a large forward response, which is no confirmation itself."""
        self._last_forward_query: RangeQuery | None = None
        self._unanchored_count = 0
        """The last forward queries in a row that have repeated no log."""
        self._has_narrowed = False
        """The last forward response was unusable, so a narrower query repeats it."""
        self._has_retreated = False
        """The forward queries have started again at the frontier, which has not moved since."""
        self._have_checks_passed = False
        """All those of the current batch."""

    @property
    def has_read_ahead(self) -> bool:
        return len(self._window) > 2

    def count_calls(self, limits: EndpointLimits) -> int:
        """Return the calls to request a permit for."""
        if batch := self.plan_anchoring(limits, MAX_BATCH_QUERIES):
            return len(batch.queries) + len(batch.checks)
        if self._first_confirmations or self._cap_check.is_due:
            return 1
        if self._is_moving_forward(limits):
            return self._count_forward_queries(limits)
        batch = self.plan_batch(limits, MAX_BATCH_QUERIES)
        return 1 if batch is None else len(batch.queries) + len(batch.checks)

    def plan_batch(self, limits: EndpointLimits, call_count: int) -> Batch | None:
        """Return None if the block at the frontier must be read whole."""
        if batch := self.plan_anchoring(limits, call_count):
            return batch
        query = self._first_confirmations.popleft() if self._first_confirmations else None
        if query is not None and self._is_allowed(query, limits):
            return Batch([query], [])
        if (query := self._cap_check.take_query()) is not None and self._is_allowed(query, limits):
            return Batch([query], [], is_forward=True)
        if not self._is_moving_forward(limits):
            return self._gaps.plan_batch(self.forward_block, limits, call_count)
        queries = [self._choose_forward_query(limits)]
        while len(queries) < min(call_count, self._count_forward_queries(limits)):
            first_block, block_count = queries[-1].last_block + 1, queries[-1].block_count
            if (
                block_count != limits.max_range
                or first_block + block_count > self._bounds.task.get_last_block()
            ):
                break
            queries.append(
                self._bounds.clip_query(first_block, first_block + block_count - 1, first_block, limits)
            )
        return Batch(queries, [], is_forward=True)

    def plan_anchoring(self, limits: EndpointLimits, call_count: int) -> Batch | None:
        """Return None unless blocks below the frontier need a query."""
        if queries := self._anchors.plan_anchor_queries(limits, self._gaps.block_limit):
            return Batch(queries[:call_count], [], is_anchoring=True)
        query = self._anchors.plan_look_ahead(limits, self._gaps.block_limit)
        return None if query is None else self._gaps.plan_look_ahead(query, limits)

    def reopen_unanchored_blocks(self) -> None:
        """They are read again, since no anchor query can be sent."""
        self.proof.reopen_unanchored_blocks()
        self._restart_forward_queries()

    def record_checks(self, batch: Batch, results: Sequence[CheckResult], is_rate_limited: bool) -> None:
        """The other checks of `batch` drew an error or no response, perhaps because of their own blocks."""
        self.proof.start_batch([(result.check, result.block_number, result.has_passed) for result in results])
        self._bounds.has_missed_block = any(
            not (result.has_passed or result.has_log_array) for result in results
        )
        self._have_checks_passed = sum(result.has_passed for result in results) == len(batch.checks)
        self._gaps.record_checks(batch, results, is_rate_limited)

    def record_response(
        self, batch: Batch, response: RangeResponse, logs: LogBatch, endpoint_index: int, is_fallback: bool
    ) -> tuple[Insertion, list[EmptyInterval], bool]:
        """Raises `InvalidResponseError`.

        Return what is new about `logs`, the claims that prove wrong, and whether the proof has trusted a
        response that a hidden cap could have cut.
        """
        query, blocks, start_block = response.query, response.blocks, self.proof.next_block
        known_block = self.buffer.find_last_block(query.last_block)
        known_block = None if known_block is None or known_block < query.first_block else known_block
        insertion = self.buffer.add_logs(logs)
        if logs:
            self._sizer.bytes_per_log = logs.nbytes / len(logs)
        limits = self._limits[endpoint_index]
        if self._cap_check.is_corroborated(response, self.buffer.count_logs(*query[:2]), limits):
            response = response._replace(is_corroborated=True)
        summary, refuted = self.proof.add_response(
            response, known_block, insertion.new_count > 0, endpoint_index, is_fallback, batch.is_forward
        )
        if self.proof.next_block < start_block:
            self._restart_forward_queries()
            return insertion, refuted, False
        if batch.is_anchoring or batch.is_look_ahead:
            self._record_anchoring_response(batch, response, limits)
            self._record_progress(start_block)
            return insertion, refuted, False
        has_progressed = self.proof.next_block > start_block
        is_refuted = any(claim.response is summary for claim in refuted)
        is_unusable = response.is_arbitrary_subset(limits) or (is_refuted and not summary.is_confirmation)
        is_suspect = batch.is_forward and is_unusable and response.is_sequential and not is_refuted
        if is_suspect and self._cap_check.record_suspect(response, self.forward_block):
            self._record_progress(start_block)
            return insertion, refuted, False

        if batch.is_forward and is_unusable and self._window and query.first_block > start_block:
            # As a gap in the window, its many logs would be confirmed a few at a time.
            self._sizer.limit_block_count(query.block_count // 2)
            if self._has_narrowed:
                self.close_window()
            self._has_narrowed = True
        elif batch.is_forward and not (is_refuted and summary.is_confirmation):
            self._record_forward_response(summary, logs, known_block is not None)
        self._sizer.failure_count = 0
        if not (summary.is_confirmation or has_progressed) and query.first_block <= start_block:
            # The same query would be cut in the same way.
            new_count = query.last_block + 1 - start_block
            if is_unusable and blocks[len(blocks) // 4] == blocks[-len(blocks) // 4]:
                self._bounds.oversized_blocks.add(blocks.item(len(blocks) // 2))
            elif not insertion.new_count and (blocks[0] == blocks[-1] or not is_unusable or new_count <= 2):
                self._bounds.oversized_blocks.add(blocks.item(0))
            if is_unusable and not batch.is_forward:
                # A narrower forward query may find no new log, and leave the same gap.
                self._gaps.block_limit = max(1, query.block_count // 2)
            if is_unusable and (batch.is_forward or not self.has_read_ahead):
                self.forward_block, self._has_retreated = start_block, True
                self._clear_window()
                self._sizer.limit_block_count(new_count // 2)
        self._record_progress(start_block)
        is_trusted = not (response.is_arbitrary_subset(limits) or response.is_corroborated)
        return insertion, refuted, is_trusted and len(blocks) >= MIN_HIDDEN_CAP

    def record_failure(self, batch: Batch, failure: Failure) -> bool:
        """Return whether the failure of the first query is about its size."""
        query = batch.queries[0]
        first_new_block = max(
            query.first_block, self.forward_block if batch.is_forward else self.proof.next_block
        )
        is_too_large = self._sizer.record_failure(failure, query, first_new_block, batch.is_forward)
        self._bounds.has_missed_block |= failure.outcome is Outcome.UNKNOWN_BLOCK
        self._cap_check.record_failure(query, failure)
        if not batch.is_forward and (is_too_large or self._sizer.failure_count >= FAILURES_BEFORE_SHRINKING):
            self._gaps.record_failure(query, failure, is_too_large)
        if is_too_large and failure.outcome is not Outcome.RANGE_TOO_WIDE:
            self.record_refusal(query, failure)
            if query.last_block <= first_new_block:
                # The query can't be narrower, so the repeated block or the new one must be left out.
                anchor_block = self.buffer.find_last_block(query.last_block - 1)
                is_repeated = anchor_block is not None and anchor_block >= query.first_block
                self._bounds.oversized_blocks.add(
                    anchor_block if anchor_block and is_repeated else query.last_block
                )
        elif self._sizer.failure_count > 1:
            self.close_window()  # The blocks below a failing range must not wait for it.
        self._anchors.release_distant_blocks()
        return is_too_large

    def record_refusal(self, query: RangeQuery, failure: Failure) -> None:
        last_block = query.get_suggested_end(failure)
        if last_block is not None and last_block + 1 < self.proof.next_block:
            return  # The blocks below the frontier exceed the cap by themselves.
        self.proof.record_refusal(query if last_block is None else query._replace(first_block=last_block + 1))

    def record_overdue_batch(self, batch: Batch, overdue_count: int) -> None:
        self.record_checks(batch, (), is_rate_limited=False)
        if overdue_count > 1 and batch.queries:
            self._gaps.block_limit = max(1, batch.queries[0].block_count // 2)
            self._sizer.limit_block_count(self._gaps.block_limit)
            self.close_window()
            self._unanchored_count = 0

    def exclude_blocks(self, block_numbers: set[int]) -> None:
        """Leave these blocks out of all ranges, and read them whole."""
        self._bounds.oversized_blocks |= block_numbers
        self._anchors.release_distant_blocks()
        self._gaps.prefers_reads = True
        self._sizer.failure_count = 0

    def record_failed_read(self) -> None:
        self._gaps.prefers_reads = False

    def close_window(self) -> None:
        self._is_window_closed = bool(self._window)

    def record_blocks(self, last_block: int, logs: LogBatch) -> Insertion:
        """`logs` are all from the frontier through `last_block`. Raises `InvalidResponseError`."""
        start_block, insertion = self.proof.next_block, self.buffer.add_logs(logs)
        self.proof.accept_blocks(last_block)
        self._cap_check.record_usable_response()
        self._record_progress(start_block)
        if self._sizer.failure_count:
            # A count that stays high would send every later block here before the refusal is understood.
            self._sizer.failure_count = 0
            self._sizer.limit_block_count(MIN_PADDED_BLOCKS)
        elif is_round_count(len(logs)):
            # If all counts are round, no narrower response is usable, so none would raise the limit.
            self._sizer.raise_block_limit(MIN_CORROBORATED_BLOCKS)
        return insertion

    def take_logs(self, first_block: int, last_block: int) -> LogBatch:
        """Return proven logs, and free all but those that a later query may repeat."""
        logs = self.buffer.get_logs(first_block, last_block)
        if logs:
            self._gaps.record_proven_logs(logs)
            self.buffer.drop_blocks(logs.block_number.item(-1) - 2)
            self._bounds.oversized_blocks = {
                block for block in self._bounds.oversized_blocks if block >= first_block - 1
            }
        return logs

    def _is_allowed(self, query: RangeQuery, limits: EndpointLimits) -> bool:
        return query[:2] == self._bounds.clip_query(*query[:2], query.first_block, limits)[:2]

    def _record_anchoring_response(
        self, batch: Batch, response: RangeResponse, limits: EndpointLimits
    ) -> None:
        self._sizer.failure_count = 0
        if not batch.is_look_ahead:
            self._anchors.record_anchor_response(response)
        elif self._have_checks_passed and not len(response.blocks):
            self._anchors.record_empty_look_ahead(self._gaps.count_look_aheads(response.query, limits))

    def _restart_forward_queries(self) -> None:
        self.forward_block = self.proof.next_block
        self._clear_window()

    def _record_progress(self, start_block: int) -> None:
        self._anchors.release_distant_blocks()
        if (next_block := self.proof.next_block) == start_block:
            return
        self.forward_block = max(self.forward_block, next_block)
        self._has_retreated = False
        self._gaps.record_progress()
        while self._window and self._window[0] < next_block:
            self._window.popleft()
            self._proven_count += 1
        if not self._window or next_block == self.buffer.find_last_block(MAX_BLOCK):
            self._clear_window()

    def _clear_window(self) -> None:
        self._window.clear()
        self._first_confirmations.clear()
        self._is_window_closed = False

    def _record_forward_response(self, summary: ResponseSummary, logs: LogBatch, is_anchored: bool) -> None:
        query, blocks = summary.query, logs.block_number
        self._sizer.record_response(query, logs, summary.may_be_truncated)
        self._cap_check.record_usable_response()
        self._cap_check.record_log_rate(len(blocks) / query.block_count)
        self._has_narrowed = False
        self._unanchored_count = (
            self._unanchored_count + 1 if summary.is_confirmation and not is_anchored else 0
        )
        if max_range := self._limits[summary.endpoint_index].max_range:
            self._plan_first_confirmations(query, logs, is_anchored, max_range)
        # What follows a possible cut needs another query, unless that was this one.
        last_block = query.last_block if summary.is_confirmation else blocks.item(-1)
        is_repeated = query == self._last_forward_query and last_block < self.forward_block
        self._last_forward_query, self.forward_block = query, max(self.forward_block, last_block + 1)
        self._window.append(self.forward_block - 1)
        if is_repeated:
            self.close_window()  # The next forward query would be the same again.

    def _plan_first_confirmations(
        self, query: RangeQuery, logs: LogBatch, is_anchored: bool, max_range: int
    ) -> None:
        """Checks count only after a confirmation, so a gap that lacks one would need its own checks."""
        if is_anchored:
            return
        anchor_block = self.buffer.find_last_block(query.first_block - 1) or self.proof.next_block
        if logs and logs.block_number.item(0) - anchor_block < max_range:
            return  # The gap can be bridged.
        if anchor_block + 1 == self.forward_block < query.first_block:
            # An earlier query of the batch has had many logs.
            is_small = self.buffer.count_logs(anchor_block, anchor_block) < MIN_HIDDEN_CAP
            self._first_confirmations.append(RangeQuery(anchor_block + (not is_small), query.first_block - 1))
        if len(logs) >= MIN_HIDDEN_CAP:
            last_block = logs.block_number.item(MIN_HIDDEN_CAP - 1) - 1
            if query.first_block <= last_block:
                self._first_confirmations.append(RangeQuery(query.first_block, last_block))

    def _is_moving_forward(self, limits: EndpointLimits) -> bool:
        block = self.forward_block
        if block > min(self._bounds.task.get_last_block(), limits.max_block or MAX_BLOCK) or any(
            self.proof.next_block <= oversized <= block for oversized in self._bounds.oversized_blocks
        ):
            return False
        if not self._window or self._has_retreated:
            return not self._window
        if self._is_window_closed:
            return False
        if limits.max_range is None or limits.has_omitted_logs:
            # Only the log after the gap is worth waiting for.
            gap = next(self.proof.iterate_gaps(block))
            return not gap.ends_at_log and block - gap.first_block < (limits.max_range or math.inf)
        # A long first window would prove nothing between two faults that each discard the task.
        extra_count = min(2 * self._proven_count, MAX_EXTRA_WINDOW_QUERIES) if limits.has_rate_limit else 0
        if (
            len(self._window) >= WINDOW_QUERIES + extra_count
            or self.buffer.log_count * self._sizer.bytes_per_log >= self._bounds.task.get_max_bytes(limits)
        ):
            return False
        return self._gaps.can_wait(block, limits)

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
        width = self._cap_check.adjust_block_count(min(block + block_count - first_block, max_range))
        last_block = min(
            first_block + width - 1,
            self._bounds.extend_task_end(limits, max(self._sizer.get_margin(), block - first_block)),
        )
        query = self._bounds.clip_query(first_block, max(block, last_block), block, limits)
        return query._replace(is_padded=anchor_block is not None and query.first_block == anchor_block - 1)

    def _choose_padding(self, anchor_block: int, block_count: int, limits: EndpointLimits) -> int:
        """Return 1 if a range should start below its anchor, whose logs then can't be added ones."""
        is_free = limits.max_range is None and not self.buffer.count_logs(anchor_block - 1, anchor_block - 1)
        return int(is_free or block_count >= MIN_PADDED_BLOCKS - 1)
