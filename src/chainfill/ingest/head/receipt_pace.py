"""Decides whether an endpoint supplies receipts as fast as the chain grows. No I/O and no clock.

Only the time of unanswered calls counts. An endpoint that answers with `null` or with wrong receipts lags or
is damaged, which is no reason to stop asking. See journal/proving-new-blocks.md.
"""

import math
from collections.abc import Sequence

from chainfill.rpc.headers import BlockHeader

MIN_DELAY_SECONDS = 1.25
BLOCK_TIME_SHARE = 0.25
"""Receipts are late if they delay their blocks by more than both of these."""
PROOF_WAIT_SECONDS = 30.0
"""Replaces `MIN_DELAY_SECONDS` beside other endpoints, whose unproven logs would be served meanwhile."""
MIN_LONG_STEP_BLOCKS = 16
MIN_BACKLOG_SECONDS = 3.0
"""With newer blocks of that much time waiting, they are also late if a long read takes as long as its blocks.
Two reads overlap, so the follower is then less than twice as fast as the chain."""
OVERLOAD_SECONDS = 10.0
"""Receipts are suspended once all have been late for this long."""
MIN_SUSPENSION_SECONDS = 30.0
MAX_SUSPENSION_SECONDS = 600.0
TRIAL_SECONDS = 60.0
"""For this long after a suspension, late receipts start the next at once."""


class ReceiptPace:
    def __init__(self, min_delay_seconds: float = MIN_DELAY_SECONDS) -> None:
        self._min_delay_seconds = min_delay_seconds
        self._first_header: BlockHeader | None = None
        self._first_head: tuple[int, float] | None = None
        """Its number, and when it was seen."""
        self._head_block = 0
        self._head_interval = math.inf
        """The mean seconds between blocks as observed. A chain's timestamps may run faster than the clock."""
        self._late_time = math.inf
        """Since when all receipts have been late."""
        self._resume_time = -math.inf
        self._suspension_seconds = 0.0

    def is_suspended(self, now: float) -> bool:
        return now < self._resume_time

    def record_head(self, number: int, now: float) -> None:
        self._head_block = number
        first_number, first_time = self._first_head = self._first_head or (number, now)
        if number >= first_number + MIN_LONG_STEP_BLOCKS:
            self._head_interval = (now - first_time) / (number - first_number)

    def compute_deadline(self, headers: Sequence[BlockHeader], start_time: float, ready_time: float) -> float:
        """The read of `headers` began at `start_time`, and without receipts would end at `ready_time`."""
        first = self._first_header = self._first_header or headers[0]
        block_seconds = (headers[-1].timestamp - first.timestamp) / (headers[-1].number - first.number or 1)
        block_seconds = min(block_seconds, self._head_interval)
        step_seconds = block_seconds * len(headers)
        deadline = ready_time + max(self._min_delay_seconds, BLOCK_TIME_SHARE * step_seconds)
        is_behind = block_seconds * (self._head_block - headers[-1].number) >= MIN_BACKLOG_SECONDS
        is_long = len(headers) >= MIN_LONG_STEP_BLOCKS
        return min(deadline, start_time + step_seconds) if is_long and is_behind else deadline

    def record_progress(self, deadline: float, is_finished: bool, now: float) -> None:
        """Call while the receipts of a step are pending, and once when they have arrived."""
        if now <= deadline:
            self._late_time = math.inf if is_finished else self._late_time
            return
        self._late_time = min(self._late_time, deadline)
        is_trial = now < self._resume_time + TRIAL_SECONDS
        if not self.is_suspended(now) and (is_trial or now > self._late_time + OVERLOAD_SECONDS):
            seconds = 2 * self._suspension_seconds if is_trial else MIN_SUSPENSION_SECONDS
            self._suspension_seconds = min(seconds, MAX_SUSPENSION_SECONDS)
            self._resume_time = now + self._suspension_seconds
        if self.is_suspended(now):
            self._late_time = math.inf
