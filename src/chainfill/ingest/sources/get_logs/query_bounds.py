"""The blocks that the queries of one filter may include. No I/O and no clock."""

from collections.abc import Callable
from typing import NamedTuple

from chainfill.ingest.sources.get_logs.cap_check import HintHistory
from chainfill.ingest.sources.get_logs.range_response import RangeQuery
from chainfill.model.config.model import MAX_BLOCK
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.endpoints.permits import EndpointLimits


class TaskBounds(NamedTuple):
    lowest_block: int
    """No query reaches below it, since that history is not examined and may be pruned."""
    get_last_block: Callable[[], int]
    head_block: int
    get_max_bytes: Callable[[EndpointLimits], int]
    """Of a window."""
    is_discovery: bool
    hints: HintHistory


class QueryBounds:
    def __init__(self, task: TaskBounds, skipped_blocks: set[int]) -> None:
        self.task = task
        self.skipped_blocks = skipped_blocks
        """Numbers for which the chain has no block."""
        self.oversized_blocks: set[int] = set()
        """No range with one of these blocks gets a response that is known to be whole."""
        self.has_missed_block = False
        """A backend lacked a block of the last batch."""
        self.indexed_log: ReferenceLog | None = None
        """The target of `Check.INDEX` for the endpoint of the next batch."""

    def extend_task_end(self, limits: EndpointLimits, margin: int) -> int:
        task_end = self.task.get_last_block()
        ceiling = min(
            self.task.head_block, limits.lowest_head if task_end < limits.lowest_head else MAX_BLOCK
        )
        return task_end if self.has_missed_block else max(task_end, min(task_end + margin, ceiling))

    def clip_query(
        self, first_block: int, last_block: int, kept_block: int, limits: EndpointLimits
    ) -> RangeQuery:
        first_block = min(kept_block, max(first_block, self.task.lowest_block, limits.lowest_block))
        last_block = min(last_block, max(kept_block, limits.max_block or MAX_BLOCK))
        for block in self.oversized_blocks:
            if first_block <= block < kept_block:
                first_block = block + 1
            elif kept_block < block <= last_block:
                last_block = block - 1
        blocks = limits.admission.workaround.clip_range(range(first_block, last_block + 1), kept_block)
        return RangeQuery(blocks[0], blocks[-1])
