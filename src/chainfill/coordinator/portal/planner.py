"""Divides a chain's missing blocks between its portal and its endpoints. No I/O and no clock."""

import math
from collections.abc import Iterable, Sequence

from chainfill.coordinator.scheduling.gaps import Gap, SourceCoverage, find_gap, find_lowest_unclaimed
from chainfill.ingest.sources.portal.messages import PortalAccess
from chainfill.metastore.coverage import BlockSet, Coverage
from chainfill.metastore.manifest import RecordKind
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.protocol import Task, TaskStatus

MIN_BLOCK_COUNT = 1_000
"""Fewer are not worth a portal's admission, or a task of their own."""
MIN_STREAM_COUNT, MAX_STREAM_COUNT, STREAMS_PER_WORKER = 4, 12, 2
MIN_SPLIT_SECONDS = 6.0
"""A split costs a request, of which a public portal allows two a second, and some samples."""
HEAD_START_SECONDS = 90.0
DECLINED_SHARE = 0.25
"""Of a failed task's remaining blocks, those that go to the endpoints. The portal may have the others."""
MAX_FAILURE_COUNT = 3
MAX_COMMIT_FAILURE_COUNT = 8
"""A few are no fault of the portal: the last records of the tasks that it has displaced may come first."""


class PortalPlanner:
    def __init__(self) -> None:
        self.blocks = BlockSet()
        """Those that only the portal's tasks fetch."""
        self.access: PortalAccess | None = None
        self._stream_count = MIN_STREAM_COUNT
        self.is_awaited = False
        """The portal is being examined, so a task of the endpoints would soon be cancelled."""
        self.has_changed = False
        """Whether `blocks` has changed since the last `find_displaced_tasks`."""
        self._failure_count = 0
        """Of the tasks, since any has advanced."""
        self._commit_failure_count = 0

    def count_streams(self, worker_count: int) -> int:
        """Return how many tasks should read from the portal at once."""
        self._stream_count = min(MAX_STREAM_COUNT, max(MIN_STREAM_COUNT, STREAMS_PER_WORKER * worker_count))
        return self._stream_count if self.blocks else 0

    def add_blocks(self, access: PortalAccess, ranges: Iterable[tuple[int, int]]) -> None:
        self.access, self.has_changed = access, True
        self._failure_count = self._commit_failure_count = 0
        for first_block, last_block in ranges:
            self.blocks.add(first_block, last_block)

    def clear_blocks(self) -> None:
        self.blocks, self.has_changed = BlockSet(), True

    def record_progress(self) -> None:
        self._failure_count = 0

    def record_failure(self, status: TaskStatus) -> bool:
        """Return whether the endpoints get blocks: those where a stream has failed, or all in an outage."""
        if not (status.is_fetching and status.portal and status.portal.has_failed):
            self._commit_failure_count += 1
            if is_lasting := self._commit_failure_count >= MAX_COMMIT_FAILURE_COUNT:
                self.clear_blocks()
            return is_lasting
        self._failure_count += 1
        if self._failure_count >= MAX_FAILURE_COUNT:
            self.clear_blocks()
        remaining = range(status.next_block, status.last_block + 1)
        declined = remaining[: max(MIN_BLOCK_COUNT, int(DECLINED_SHARE * len(remaining)))]
        self.blocks.remove(declined[0], declined[-1])
        return True

    def exclude_blocks(self, timeline: SourceCoverage) -> SourceCoverage:
        """Return `timeline` as the endpoints' tasks see it."""
        if self.is_awaited:
            return _claim_blocks(timeline, BlockSet([(0, MAX_BLOCK)]))
        return _claim_blocks(timeline, self.blocks) if self.blocks else timeline

    def choose_gap(
        self,
        definition: ChainDefinition,
        timelines: Sequence[SourceCoverage],
        coverage: Coverage,
        last_block: int,
    ) -> Gap | None:
        """Discovery comes first. It is a pass of its own, since the portal filters its few logs remotely."""
        other_blocks = BlockSet(self.blocks.list_gaps(0, MAX_BLOCK))
        block_count = sum(last - first + 1 for first, last in self.blocks)
        for kind, task_count in (
            (RecordKind.CHILDREN, MIN_STREAM_COUNT),
            (RecordKind.EVENTS, self._stream_count),
        ):
            span = max(MIN_BLOCK_COUNT, math.ceil(block_count / task_count))
            own = [_claim_blocks(timeline, other_blocks) for timeline in timelines if timeline.kind is kind]
            if (first_block := find_lowest_unclaimed(own)) <= last_block:
                gap = find_gap(own, first_block, min(last_block, first_block + span - 1))
                if coverage.get_frontier(definition, gap.event_mask) >= gap.last_block:
                    return gap
        return None

    def find_displaced_tasks(self, tasks: Iterable[tuple[Task, TaskStatus]]) -> list[str]:
        """Return the portal's tasks on blocks that it has lost, and the endpoints' on those it has gained."""
        self.has_changed = False
        return [task.id for task, status in tasks if self._is_displaced(task, status)]

    def _is_displaced(self, task: Task, status: TaskStatus) -> bool:
        if not status.is_fetching or task.replaces or task.inputs is not None:
            return False
        if task.portal is None:
            return self.blocks.overlaps(status.next_block, status.last_block)
        return bool(self.blocks.list_gaps(status.next_block, status.last_block))

    @staticmethod
    def choose_split(statuses: Iterable[TaskStatus]) -> str | None:
        """Return the task that would end last, if halving it saves time."""
        seconds = {item.task_id: item.portal.remaining_seconds for item in statuses if item.portal}
        task_id = max(seconds, key=seconds.__getitem__, default=None)
        return task_id if task_id is not None and seconds[task_id] >= MIN_SPLIT_SECONDS else None


def is_near_end(status: TaskStatus) -> bool:
    """Whether the follower should start. The endpoints' rate is free while a portal's task ends."""
    return status.portal is not None and status.portal.remaining_seconds < HEAD_START_SECONDS


def _claim_blocks(timeline: SourceCoverage, blocks: BlockSet) -> SourceCoverage:
    """The memo is shared with the callers that do not see `blocks` as claimed, so it is only read."""
    return timeline._replace(claimed=(*timeline.claimed, timeline.memo, blocks), memo=BlockSet())
