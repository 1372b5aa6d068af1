"""Chooses the ranges and the checks that a filter's proof needs next. No I/O and no clock."""

import math
from collections import Counter
from collections.abc import Callable, Sequence

from chainfill.ingest.sources.get_logs.batch import Batch, CheckResult, CheckTarget
from chainfill.ingest.sources.get_logs.gap_checks import (
    Check,
    choose_vote_count,
    count_required_checks,
    get_accepted_risk,
)
from chainfill.ingest.sources.get_logs.range_proof import RangeProof
from chainfill.ingest.sources.get_logs.range_sizer import RangeSizer
from chainfill.ingest.sources.get_logs.sentinel_events import is_sparse
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.audit_findings import ReferenceLog, Workaround
from chainfill.rpc.endpoints.omission_stats import MIN_ANSWERS
from chainfill.rpc.endpoints.permits import EndpointLimits, QueryShape
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.validation import MIN_HIDDEN_CAP

MAX_OVERLAP_SHARE = 1 / 16
MAX_CAPPED_OVERLAP_SHARE = 1 / 2
"""Of a task's first range under a range cap. A gap without a log before it would cost about ten calls."""
MIN_PADDED_BLOCKS = 4
PADDING_INTERVAL_BLOCKS = 128
"""Narrower ranges of an endpoint without known faults get their padding only once in this many blocks."""
MIN_MARGIN_LIMIT = 64
MARGIN_GROWTH = 4
MAX_MARGIN_ANSWERS = 2
MAX_CANARY_ERRORS = 3
MAX_ERRORS_AFTER_ANSWER = 16
"""In a row. Random errors must not replace a canary that shows a fault."""
MAX_WINDOW_RANGES = 128
"""A longer window would share its checks among more ranges, but the watermark waits for its first votes."""
GAP_COST_RANGES = 8
"""An isolated gap costs as many extra calls as a window of this many ranges."""
MIN_BATCH_RANGES = 4
MAX_BATCH_RANGES = 32


class BatchPlanner:
    """Under a range cap, a *window* of sparse ranges gets its first votes, the checks, then second votes."""

    def __init__(
        self,
        log_filter: LogFilter,
        proof: RangeProof,
        sizer: RangeSizer,
        lowest_block: int,
        get_last_block: Callable[[], int],
        head_block: int,
    ) -> None:
        self.log_filter = log_filter
        self.lowest_block = lowest_block
        """No overlap reaches below this block."""
        self.capped_block: int | None = None
        """Its logs alone fill a response, so they prove nothing about the blocks before it."""
        self.has_missed_block = False
        """A backend lacked a block of the last batch."""
        self.skipped_block = -1
        """The highest number for which a header check has found that the chain has no block."""
        self._padded_block = -PADDING_INTERVAL_BLOCKS
        self._error_counts: Counter[CheckTarget] = Counter()
        self._answer_count = 0
        """Since the proof last completed a block."""
        self._has_large_answer = False
        """One of those had too many logs to be a vote."""
        self._proof = proof
        self._sizer = sizer
        self._get_last_block = get_last_block
        self._head_block = head_block
        self._max_margin = max(MIN_MARGIN_LIMIT, 2 * (get_last_block() - proof.next_block))
        self._window = range(0)
        """The first block of each of its ranges."""
        self._voted_count = 0
        """Of the window's ranges."""
        self._steady_count = 0
        """The window's last ranges in a row that are not sparse."""
        self._gap_block = proof.next_block
        """Where the last gap that took votes ended."""
        self._shared_check_count = 0
        """Of each kind, since the window's last first vote."""

    @property
    def is_in_window(self) -> bool:
        return self._proof.next_block < self._window.stop

    def count_calls(self, has_witnesses: bool, limits: EndpointLimits) -> int:
        """Return the calls to request a permit for. Opens a window where that saves checks."""
        if self._answer_count and not has_witnesses and not self.is_in_window:
            self._open_window(limits)
        if ranges := self._list_unvoted_ranges():
            return len(ranges) + len(Check)
        return 1 + sum(self._count_checks(limits).values())

    def plan_batch(
        self, limits: EndpointLimits, call_count: int, canary: ReferenceLog | None, workaround: Workaround
    ) -> Batch:
        """`canary` is the filter's last log below the frontier, which outlasts a rolling pruning window."""
        if self._window.step > (limits.max_range or self._window.step) or limits.audit.workaround.boundaries:
            self.close_window()
        if ranges := self._list_unvoted_ranges()[: max(1, call_count - len(Check))]:
            counts = dict.fromkeys(Check, 1)
        else:
            ranges = [self._choose_range(limits)]
            max_count = max(1, (call_count - 1) // len(Check))
            counts = self._count_checks(limits)
            counts = {check: min(count, max_count) for check, count in counts.items()}
        targets = self._choose_targets(ranges[-1][1], canary, limits)
        log_filter = self.log_filter.apply_workaround(workaround)
        return Batch(
            log_filter,
            [QueryShape(*blocks, log_filter.address_count, log_filter.checksum) for blocks in ranges],
            [(check, target) for check, target in targets.items() for _ in range(counts[check])],
            limits.audit.workaround,
        )

    def record_answers(self, batch: Batch, responses: Sequence[LogBatch]) -> None:
        """`responses` are those of the batch's first queries, up to any that failed."""
        self._answer_count += 1
        self._has_large_answer |= len(responses[0]) >= MIN_HIDDEN_CAP
        check_count = sum(check is Check.UPPER for check, _ in batch.checks)
        self._shared_check_count += check_count
        if batch.queries[0].first_block in self._window[self._voted_count : self._voted_count + 1]:
            self._voted_count += len(responses)
            self._shared_check_count = check_count
            for logs in responses:
                self._steady_count = 0 if is_sparse(logs) else self._steady_count + 1
            if self._steady_count >= MIN_BATCH_RANGES:
                # Requests from log to log join a few ranges at less cost than the window's checks.
                self._window = (
                    self._window[: self._voted_count] if self._voted_count > GAP_COST_RANGES else range(0)
                )

    def record_checks(self, batch: Batch, results: Sequence[CheckResult]) -> None:
        """The other checks of `batch` drew an error or no response, perhaps because of their own blocks."""
        self._error_counts.update({target for _, target in batch.checks})
        for result in results:
            self._error_counts[result.target] = MAX_CANARY_ERRORS - MAX_ERRORS_AFTER_ANSWER

    def record_progress(self) -> None:
        if self._answer_count > MIN_ANSWERS or self.is_in_window:
            self._gap_block = self._proof.next_block
        self._answer_count, self._has_large_answer = 0, False
        self._error_counts.clear()

    def close_window(self) -> None:
        """End the window after the ranges that have their first vote."""
        self._window = self._window[: self._voted_count]

    def _open_window(self, limits: EndpointLimits) -> None:
        first_block = self._proof.last_claimed_block + 1
        block_count = self._sizer.get_block_count(self._proof.next_block, limits)
        is_near_gap = self._proof.next_block - self._gap_block < GAP_COST_RANGES * block_count
        if (
            block_count == limits.max_range
            and is_near_gap
            and self._proof.vote_count
            and self._proof.next_log_block is None
        ):
            end_block = min(first_block + MAX_WINDOW_RANGES * block_count, self._get_last_block() + 1)
            self._window, self._voted_count = range(first_block, end_block, block_count), 0
            self._steady_count = 0

    def _list_unvoted_ranges(self) -> list[tuple[int, int]]:
        # Batches grow gradually, since each is refetched in part if it reaches dense blocks.
        range_count = min(max(self._voted_count, MIN_BATCH_RANGES), MAX_BATCH_RANGES)
        task_end = self._get_last_block()
        return [
            (block, min(block + self._window.step - 1, task_end))
            for block in self._window[self._voted_count : self._voted_count + range_count]
            if block <= task_end
        ]

    def _count_checks(self, limits: EndpointLimits) -> dict[Check, int]:
        if not (self._answer_count or self.is_in_window):
            return dict.fromkeys(Check, 0)
        range_count = max(1, (self._window.stop - self._proof.next_block) // self._window.step)
        risk = get_accepted_risk(limits.has_omitted_logs)
        vote_count = choose_vote_count(range_count, limits.required_answers, risk)
        counts = {check: self._proof.count_missing_checks(check, vote_count) for check in Check}
        if self.is_in_window:
            shared_count = count_required_checks(vote_count, risk) - self._shared_check_count
            counts = {check: max(count, shared_count) for check, count in counts.items()}
        else:  # Any vote may show a log that makes further checks unnecessary.
            batch_count = max(1, vote_count - self._proof.vote_count)
            counts = {check: math.ceil(count / batch_count) for check, count in counts.items()}
        if (
            limits.lowest_reference_log
            and limits.required_answers > MIN_ANSWERS
            and not limits.has_omitted_logs
        ):
            # Canaries add evidence about a new endpoint, which then needs fewer votes.
            counts[Check.LOWER] = max(counts[Check.LOWER], 1, range_count // 8)
        return counts

    def _choose_targets(
        self, last_block: int, own_canary: ReferenceLog | None, limits: EndpointLimits
    ) -> dict[Check, CheckTarget]:
        # Some backends answer `[]` for the whole range if they lack `last_block`.
        header_block = max(last_block, self._proof.last_claimed_block, self.skipped_block + 1)

        def choose_target(lowest_block: int, *canaries: ReferenceLog | None) -> CheckTarget:
            for canary in filter(None, canaries):
                if canary.block_number >= lowest_block and self._error_counts[canary] < MAX_CANARY_ERRORS:
                    return canary
            return header_block

        # A backend that lags by a known distance still serves the blocks below its head.
        recent = limits.highest_reference_log
        recent = recent if recent and recent.block_number <= limits.lowest_head else None
        return {
            Check.UPPER: choose_target(header_block, recent),
            Check.LOWER: choose_target(limits.history_start, own_canary, limits.lowest_reference_log, recent),
        }

    def _choose_range(self, limits: EndpointLimits) -> tuple[int, int]:
        """Where it is cheap, start and end at blocks with logs: they prove what lies between them."""
        first_block, task_end = self._proof.next_block, self._get_last_block()
        block_count = self._sizer.get_block_count(first_block, limits)
        margin = self._get_margin() * (MARGIN_GROWTH if self._answer_count else 1)
        # Stray logs come from a range's first and last block, so the logs that join spans must lie inside.
        is_suspect = (
            limits.has_sent_unrequested_logs
            or limits.truncation_count
            or limits.required_answers > MIN_ANSWERS
        )
        is_due = (
            self._answer_count or first_block + block_count - self._padded_block >= PADDING_INTERVAL_BLOCKS
        )
        if padding := int(bool(is_suspect or is_due) and block_count >= MIN_PADDED_BLOCKS):
            self._padded_block = first_block + block_count
        next_log_block = None
        if self._has_large_answer or not self.is_in_window:
            next_log_block = self._proof.next_log_block
            prefetch_count = first_block + block_count - 1 - (next_log_block or task_end + margin)
            overlap = self._choose_overlap(block_count, prefetch_count - 1 - padding, limits) + padding
            first_block = min(
                first_block,
                max(
                    first_block - overlap,
                    limits.history_start,
                    self.lowest_block,
                ),
            )

        last_block = first_block + block_count - 1
        if next_log_block is not None:
            is_excluded = self._proof.next_block < next_log_block == self.capped_block
            last_block = min(last_block, next_log_block - 1 if is_excluded else next_log_block + 1)
        if last_block > task_end:
            # The blocks of a margin that has shown no log may be the very cause of an empty answer.
            is_margin_useless = self.has_missed_block or self._answer_count >= MAX_MARGIN_ANSWERS
            ceiling = task_end if is_margin_useless else self._head_block
            if task_end < limits.lowest_head:
                ceiling = min(ceiling, limits.lowest_head)
            last_block = max(task_end, min(last_block, task_end + margin, ceiling))
        blocks = limits.audit.workaround.clip_range(
            range(first_block, last_block + 1), self._proof.next_block
        )
        return blocks[0], blocks[-1]

    def _choose_overlap(self, block_count: int, prefetch_count: int, limits: EndpointLimits) -> int:
        """Return the blocks to repeat below the frontier. `prefetch_count` of `block_count` cost nothing."""
        if (anchor_block := self._proof.anchor_block) is not None:
            overlap = self._proof.next_block - anchor_block
            return overlap if overlap <= max(prefetch_count, block_count * MAX_OVERLAP_SHARE) else 0
        if self._sizer.forecast.density is None:
            return 0
        share = MAX_CAPPED_OVERLAP_SHARE if block_count == limits.max_range else MAX_OVERLAP_SHARE
        return min(
            self._get_margin() * max(1, self._proof.vote_count), max(prefetch_count, int(block_count * share))
        )

    def _get_margin(self) -> int:
        return min(self._sizer.get_witness_margin(), self._max_margin)
