"""Suspends the comparison of head blocks with their receipts on an endpoint that cannot keep up with it.

See journal/bug-receipt-check-stops-the-head.md.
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
        self._slow_time = math.inf
        """Since when all checks have been slow."""
        self._resume_time = -math.inf
        self._suspension_seconds = 0.0

    @property
    def is_suspended(self) -> bool:
        return time.monotonic() < self._resume_time

    async def run_check(self, headers: Sequence[BlockHeader], check: Awaitable[Result]) -> Result | None:
        """Return the result of `check`, or None if checks are suspended before it ends."""
        deadline = time.monotonic() + self._compute_budget(headers)
        task = asyncio.ensure_future(check)
        try:
            while not (await asyncio.wait([task], timeout=0.1))[0]:
                if time.monotonic() > deadline:
                    self._record_slow_check(deadline)
                if self.is_suspended:
                    return None
            if time.monotonic() <= deadline or isinstance(task.exception(), RpcError):
                self._slow_time = math.inf  # A refusal is never a reason to stop checking.
            return task.result()
        finally:
            task.cancel()

    def _compute_budget(self, headers: Sequence[BlockHeader]) -> float:
        first = self._first_header = self._first_header or headers[0]
        block_seconds = (headers[-1].timestamp - first.timestamp) / (headers[-1].number - first.number or 1)
        return max(MIN_BUDGET_SECONDS, BLOCK_TIME_SHARE * block_seconds * len(headers))

    def _record_slow_check(self, deadline: float) -> None:
        now, self._slow_time = time.monotonic(), min(self._slow_time, deadline)
        is_trial = now < self._resume_time + TRIAL_SECONDS
        if not self.is_suspended and (is_trial or now > self._slow_time + OVERLOAD_SECONDS):
            seconds = 2 * self._suspension_seconds if is_trial else MIN_SUSPENSION_SECONDS
            self._suspension_seconds = min(seconds, MAX_SUSPENSION_SECONDS)
            self._resume_time = now + self._suspension_seconds
        if self.is_suspended:
            self._slow_time = math.inf
