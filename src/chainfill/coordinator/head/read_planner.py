"""Which blocks are read together, how many reads overlap, and on which endpoint. No I/O and no clock."""

import math
from typing import NamedTuple

from chainfill.coordinator.head.follower import HeadFollower, get_end_block
from chainfill.metastore.manifest import BlockId
from chainfill.model.config.model import ChainDefinition

INITIAL_READ_BLOCKS = 32
MIN_READ_BLOCKS = 16
"""However slow a read is, it has this many, or a `call_budget`: each costs calls besides its blocks'."""
MAX_READ_BLOCKS = 512
MAX_READ_LOGS = 50_000
MAX_READ_GROWTH = 8
READ_SECONDS = 1.0
"""A read is committed whole or not at all, so it has to be short."""
WINDOW_READ_COUNT = 2
"""The unsaved blocks of a definition's reads are at most so many times those of a full read."""
RETRY_SECONDS = 0.2
MAX_RETRY_SECONDS = 1.0
MAX_BACKOFF_SECONDS = 60.0


class Read(NamedTuple):
    blocks: list[BlockId]
    endpoint_index: int
    is_retry: bool = False
    """A read has failed lately. The headers are requested again, since they may have caused that."""


class ReadPlanner:
    def __init__(self, follower: HeadFollower) -> None:
        self.block_count = INITIAL_READ_BLOCKS
        self._follower = follower
        self._failures: dict[int, tuple[int, float]] = {}
        """By endpoint index, the count of consecutive failures and the time of the last."""

    def plan_read(
        self, definition: ChainDefinition, first_block: int, unsaved_count: int, now: float
    ) -> Read | None:
        follower = self._follower
        last_block = min(follower.get_appendable_block(is_checked=False), get_end_block(definition))
        ranks = []
        for head, branch in follower.choice.line:
            count, failure_time = self._failures.get(head.source.endpoint_index, (0, -math.inf))
            is_due = now - failure_time >= min(RETRY_SECONDS * count, MAX_RETRY_SECONDS)
            if branch.number >= first_block and is_due and not head.is_assumed:
                # The blocks of an endpoint whose reads fail are left to another one that has them.
                is_resting = now - failure_time < min(2 ** min(count, 16), MAX_BACKOFF_SECONDS)
                rank = (
                    is_resting or head.source.is_silent,
                    count * is_resting,
                    -branch.number,
                    head.first_time,
                )
                ranks.append((*rank, head.source.endpoint_index))
        if not ranks:
            return None
        _, _, negated_head_block, _, endpoint_index = min(ranks)
        numbers = range(first_block, min(last_block, -negated_head_block) + 1)[: self.block_count]
        if not numbers or unsaved_count + len(numbers) > WINDOW_READ_COUNT * self.block_count:
            return None
        blocks = [BlockId(number, follower.get_hash(number) or b"") for number in numbers]
        is_retry = any(now - time < MAX_BACKOFF_SECONDS for _, time in self._failures.values())
        return Read(blocks, endpoint_index, is_retry)

    def record_success(self, read: Read, log_count: int, seconds: float) -> None:
        """`seconds` is the part of the duration that fewer blocks would shorten."""
        count, source = len(read.blocks), self._follower.sources[read.endpoint_index]
        self.block_count = int(
            min(
                MAX_READ_BLOCKS,
                max(self.block_count, MAX_READ_GROWTH * count),
                max(1, count * MAX_READ_LOGS / max(1, log_count)),
                max(min(MIN_READ_BLOCKS, source.call_budget), count * READ_SECONDS / max(1e-3, seconds)),
            )
        )
        self._failures.pop(read.endpoint_index, None)
        self._set_failure_time(read.endpoint_index, math.inf)

    def record_failure(self, read: Read, now: float) -> None:
        self.block_count = max(1, len(read.blocks) // MAX_READ_GROWTH)
        count, _ = self._failures.get(read.endpoint_index, (0, now))
        self._failures[read.endpoint_index] = count + 1, now
        if not count:
            self._set_failure_time(read.endpoint_index, now)

    def _set_failure_time(self, endpoint_index: int, failure_time: float) -> None:
        for source in self._follower.sources:
            if source.endpoint_index == endpoint_index:
                source.log_failure_time = failure_time
