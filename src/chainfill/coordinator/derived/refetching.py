"""Fetches the stored blocks of one timeline again, as far as the endpoints still serve them."""

import time
from collections.abc import Callable

from chainfill.coordinator.derived.runner import TimelineRunner, wait_before_retry
from chainfill.metastore.coverage import BlockSet
from chainfill.model.config.model import MAX_BLOCK

RETRY_TIMEOUT_SECONDS = 10.0
"""For the first failing block. The bisection tries each block once, since fetchers retry too."""
MAX_SHRINKING_STEPS = 8
"""After this many failures, `StepSizer` chooses a single block."""


class RefetchJob:
    """The endpoints usually lack a prefix of the blocks, so a bisection finds those after a failing one."""

    def __init__(self, runner: TimelineRunner, find_blocks: Callable[[], BlockSet], is_damaged: bool) -> None:
        """`find_blocks` returns the blocks to replace. A reorg or a config change may remove some."""
        self.error = ""
        """Of the first block that has failed."""
        self._runner = runner
        self._find_blocks = find_blocks
        self._is_damaged = is_damaged
        self._remaining = find_blocks()

    async def run(self) -> list[tuple[int, int]]:
        """Return the block ranges that keep their stored rows."""
        if (failed_block := await self._refetch_prefix(0, MAX_BLOCK, RETRY_TIMEOUT_SECONDS)) is None:
            return []
        end_block = max((last for _, last in self._remaining), default=0)
        while failed_block < end_block:
            middle_block = (failed_block + end_block + 1) // 2
            if (block := await self._refetch_prefix(middle_block, end_block, 0.0)) is None:
                end_block = middle_block - 1
            else:
                failed_block = block
        return self._list_remaining(0, MAX_BLOCK)

    def _list_remaining(self, first_block: int, last_block: int) -> list[tuple[int, int]]:
        current = self._find_blocks()
        ranges = self._remaining.list_overlaps(first_block, last_block)
        return [blocks for item in ranges for blocks in current.list_overlaps(*item)]

    async def _refetch_prefix(self, first_block: int, last_block: int, retry_timeout: float) -> int | None:
        """Return the first block of the range that fails for `retry_timeout` seconds, or None."""
        failure_count, deadline = 0, 0.0
        while ranges := self._list_remaining(first_block, last_block):
            if (result := await self._runner.refetch_step(ranges[0], self._is_damaged)) is None:
                continue
            if result.error is None:
                self._remaining.remove(ranges[0][0], result.last_block)
                failure_count = 0
                continue
            if not failure_count:
                deadline = time.monotonic() + retry_timeout
            failure_count += 1
            if result.first_log_block == result.last_log_block or failure_count > MAX_SHRINKING_STEPS:
                if time.monotonic() >= deadline:
                    self.error = self.error or result.error
                    return result.first_log_block
                await wait_before_retry(failure_count)
        return None
