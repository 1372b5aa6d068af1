"""Suspends the comparison of head blocks with their receipts on an endpoint that cannot keep up with it.

That applies only to blocks that a later log covers. See journal/bug-receipt-check-stops-the-head.md.
"""

import asyncio
import math
import time
from collections.abc import Awaitable, Sequence
from typing import TypeVar

from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader

MIN_BUDGET_SECONDS = 1.25
BLOCK_TIME_SHARE = 0.25
"""A check is slow if it delays its blocks by more than both of these."""
MIN_FAST_STEP_BLOCKS = 4
MIN_FAST_BUDGET_SECONDS = 0.3
"""Replaces `MIN_BUDGET_SECONDS` in a step of that many blocks, where each delay lengthens the next step."""
MIN_LONG_STEP_BLOCKS = 16
STEP_TIME_SHARE = 0.5
"""A longer step is also slow if its logs and receipts together take this share of its blocks' time."""
OVERLOAD_SECONDS = 10.0
"""Checks are suspended once all have been slow for this long."""
MIN_SUSPENSION_SECONDS = 30.0
MAX_SUSPENSION_SECONDS = 600.0
TRIAL_SECONDS = 60.0
"""For this long after a suspension, one slow check starts the next."""

Result = TypeVar("Result")


class CheckBudget:
    def __init__(self) -> None:
        self._first_header: BlockHeader | None = None
        self._first_head: tuple[int, float] | None = None
        """Its number, and when it was seen."""
        self._head_interval = math.inf
        """The mean seconds between blocks as observed. A chain's timestamps may run faster than the clock."""
        self._slow_time = math.inf
        """Since when all checks have been slow."""
        self._resume_time = -math.inf
        self._suspension_seconds = 0.0

    @property
    def is_suspended(self) -> bool:
        return time.monotonic() < self._resume_time

    def record_head(self, number: int) -> None:
        now = time.monotonic()
        first_number, first_time = self._first_head = self._first_head or (number, now)
        if number >= first_number + MIN_LONG_STEP_BLOCKS:
            self._head_interval = (now - first_time) / (number - first_number)

    async def run_check(
        self, headers: Sequence[BlockHeader], check: Awaitable[Result], start_time: float
    ) -> Result | None:
        """Return the result of `check`, or None if checks are suspended before it ends."""
        deadline = self._compute_deadline(headers, start_time)
        task = asyncio.ensure_future(check)
        try:
            while not (await asyncio.wait([task], timeout=0.1))[0]:
                if time.monotonic() > deadline:
                    self._record_slow_check(deadline)
                if self.is_suspended:
                    return None
            if time.monotonic() <= deadline or isinstance(task.exception(), RpcError):
                self._slow_time = math.inf  # A refusal is never a reason to stop checking.
            else:
                self._record_slow_check(deadline)
            return task.result()
        finally:
            task.cancel()

    def _compute_deadline(self, headers: Sequence[BlockHeader], start_time: float) -> float:
        """`start_time` is that of the request for the logs."""
        first = self._first_header = self._first_header or headers[0]
        block_seconds = (headers[-1].timestamp - first.timestamp) / (headers[-1].number - first.number or 1)
        step_seconds = min(block_seconds, self._head_interval) * len(headers)
        min_seconds = MIN_BUDGET_SECONDS if len(headers) < MIN_FAST_STEP_BLOCKS else MIN_FAST_BUDGET_SECONDS
        deadline = time.monotonic() + max(min_seconds, BLOCK_TIME_SHARE * step_seconds)
        is_long = len(headers) >= MIN_LONG_STEP_BLOCKS and step_seconds > 0
        return min(deadline, start_time + STEP_TIME_SHARE * step_seconds) if is_long else deadline

    def _record_slow_check(self, deadline: float) -> None:
        now, self._slow_time = time.monotonic(), min(self._slow_time, deadline)
        is_trial = now < self._resume_time + TRIAL_SECONDS
        if not self.is_suspended and (is_trial or now > self._slow_time + OVERLOAD_SECONDS):
            seconds = 2 * self._suspension_seconds if is_trial else MIN_SUSPENSION_SECONDS
            self._suspension_seconds = min(seconds, MAX_SUSPENSION_SECONDS)
            self._resume_time = now + self._suspension_seconds
        if self.is_suspended:
            self._slow_time = math.inf
