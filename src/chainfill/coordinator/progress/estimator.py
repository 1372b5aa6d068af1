"""The rate, the saved share and the remaining time of a backfill. No I/O and no clock.

Work is the fewest calls that a block range needs under the provider's caps. The remaining time is the work
left over the rate at which it has fallen, so overheads that apply to all blocks cancel. See
journal/remaining-time.md.
"""

from collections import deque
from collections.abc import Collection
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.coordinator.progress.density import DensityProfile
from chainfill.coordinator.scheduling.scheduler import Lease
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import BlockSet, get_end_block, get_start_block
from chainfill.metastore.manifest import RecordKind
from chainfill.model.config.model import MAX_BLOCK, Source
from chainfill.protocol import Task, TaskStatus

MIN_WINDOW_SECONDS = 10.0
MAX_WINDOW_SECONDS = 300.0
WINDOW_SHARE = 0.5
"""Of the time since the backfill began."""
MIN_MEASURED_CALLS = 0.5
MIN_MEASURED_SHARE = 0.001
"""Progress below both of these, such as a rounding error during a stall, gives no estimate."""

_Ranges = NDArray[np.int64]
"""One row of first and last block for each range."""
_Stages = list[dict[RecordKind, _Ranges]]
"""The blocks that have yet to pass each of several equally costly stages."""


class CallLimits(NamedTuple):
    max_range: int | None
    max_results: float


class Estimate(NamedTuple):
    saved_fraction: float | None = None
    seconds_left: float | None = None


class RateMeter:
    def __init__(self) -> None:
        self.total = 0
        self._samples: deque[tuple[float, int]] = deque()

    def measure_rate(self, now: float) -> float:
        """Return the recent growth of `total` per second."""
        self._samples.append((now, self.total))
        while len(self._samples) > 2 and now - self._samples[1][0] >= MIN_WINDOW_SECONDS:
            self._samples.popleft()
        start_time, start_total = self._samples[0]
        return (self.total - start_total) / max(now - start_time, 1.0)


class BackfillEstimator:
    """Follows the newest definition, from a moment at which the backfill end block is known."""

    def __init__(self, state: ChainState) -> None:
        self._state = state
        self.definition = state.definitions[-1]
        self._first_block = min(source.start_block for source in self.definition.sources)
        self.profiles = {kind: DensityProfile(self._first_block, self.last_block) for kind in RecordKind}
        self._history: deque[tuple[float, _Stages]] = deque()
        self._start_time = 0.0
        for kind, profile in self.profiles.items():
            # Sources that are nearly complete say nothing about the work of one that was just added.
            source = min(self.definition.sources, key=lambda item: state.coverage.get_prefix_end(kind, item))
            for record in state.get_records(kind, 0, self.last_block):
                if source.fingerprint in record.sources:
                    profile.add_rows(record.first_block, record.last_block, record.row_count)

    @property
    def last_block(self) -> int:
        return min(self._state.backfill_end_block or 0, self.definition.end_block or MAX_BLOCK)

    def record_status(self, task: Task, previous: TaskStatus, status: TaskStatus) -> None:
        if status.next_block > previous.next_block and self._is_counted(task):
            row_count = status.row_count - previous.row_count
            self.profiles[_get_kind(task)].add_rows(previous.next_block, status.next_block - 1, row_count)

    def estimate_progress(self, now: float, leases: Collection[Lease], limits: CallLimits) -> Estimate:
        unsaved = {kind: self._find_unsaved_blocks(kind) for kind in RecordKind}
        has_costs = limits.max_range or not self.profiles[RecordKind.EVENTS].is_empty
        if not (has_costs and any(unsaved[RecordKind.EVENTS])):
            self._history.clear()
            return Estimate()
        unsaved_work = self._count_work([_to_arrays(unsaved)], limits)
        all_blocks = BlockSet([(self._first_block, self.last_block)])
        total_work = self._count_work([_to_arrays(dict.fromkeys(RecordKind, all_blocks))], limits)
        # A range that is scanned but not proven takes about as many calls again.
        stages = []
        for is_scan in False, True:
            for lease in leases:
                task, status = lease.task, lease.status
                last_block = max(status.next_block - 1, status.scanned_block if is_scan else -1)
                if self._is_counted(task) and last_block >= task.first_block:
                    for kind in [_get_kind(task), *[RecordKind.CHILDREN] * bool(task.child_mask)]:
                        unsaved[kind].remove(task.first_block, min(last_block, task.last_block))
            stages.append(_to_arrays(unsaved))
        return Estimate(1 - unsaved_work / total_work, self._estimate_seconds(now, stages, limits))

    def _estimate_seconds(self, now: float, unfetched: _Stages, limits: CallLimits) -> float | None:
        if not self._history:
            self._start_time = now
        self._history.append((now, unfetched))
        # Under a range cap the cost of a block hardly varies, so older progress is as informative.
        share = 1 if limits.max_range else WINDOW_SHARE
        window = min(max(MIN_WINDOW_SECONDS, share * (now - self._start_time)), MAX_WINDOW_SECONDS)
        while now - self._history[0][0] > window:
            self._history.popleft()
        # Both ends are valued by today's profile, so a new sample is not mistaken for progress.
        start_time, earlier = self._history[0]
        work_left = self._count_work(unfetched, limits)
        work_done = self._count_work(earlier, limits) - work_left
        is_measured = work_done > min(MIN_MEASURED_CALLS, MIN_MEASURED_SHARE * work_left)
        return (now - start_time) * work_left / work_done if is_measured else None

    def _count_work(self, stages: _Stages, limits: CallLimits) -> float:
        total = 0.0
        for kind, profile in self.profiles.items():
            # Without discovery tasks, the tasks for events find the children too.
            if kind is RecordKind.EVENTS or not profile.is_empty:
                edges = np.append(profile.edges[:-1], max(profile.edges[-1], self.last_block + 1))
                min_cost = 1 / (limits.max_range or edges[-1] - edges[0])
                costs = np.maximum(min_cost, profile.estimate_densities() / limits.max_results)
                cumulative = np.append(0, np.cumsum(costs * np.diff(edges)))
                ranges = np.concatenate([stage[kind] for stage in stages])
                total += np.diff(np.interp(np.add(ranges, [0, 1]), edges, cumulative)).sum().item()
        return total

    def _find_unsaved_blocks(self, kind: RecordKind) -> BlockSet:
        def list_gaps(source: Source) -> list[tuple[int, int]]:
            blocks = self._state.coverage.get_blocks(kind, source.fingerprint)
            return blocks.list_gaps(
                get_start_block(kind, source), min(self.last_block, get_end_block(kind, source))
            )

        sources = (item for item in self.definition.sources if kind is RecordKind.EVENTS or item.factories)
        return BlockSet({gap for source in sources for gap in list_gaps(source)})

    def _is_counted(self, task: Task) -> bool:
        return not task.replaces and task.definition_version == self.definition.version


def _get_kind(task: Task) -> RecordKind:
    return RecordKind.EVENTS if task.event_mask else RecordKind.CHILDREN


def _to_arrays(blocks: dict[RecordKind, BlockSet]) -> dict[RecordKind, _Ranges]:
    return {kind: np.array(list(ranges), np.int64).reshape(-1, 2) for kind, ranges in blocks.items()}
