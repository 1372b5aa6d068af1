"""The rate, the saved share and the remaining time of a backfill. No I/O and no clock.

Work is the fewest calls that a block range needs under the provider's caps, for its fetch and for its
required level. The remaining time is the work left over the rate at which it has fallen, so overheads that
apply to all blocks cancel. The follower's catch-up comes after that. See journal/remaining-time.md.
"""

import math
from collections import deque
from collections.abc import Collection
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.coordinator.progress.density import DensityProfile
from chainfill.coordinator.scheduling.scheduler import Lease
from chainfill.metastore.assurance import LEVEL_MARKS
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import BlockSet, Coverage, get_end_block, get_start_block
from chainfill.metastore.manifest import RecordKind
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import MAX_BLOCK, Source
from chainfill.protocol import Task, TaskStatus

MIN_WINDOW_SECONDS = 10.0
MAX_WINDOW_SECONDS = 300.0
WINDOW_SHARE = 0.5
"""Of the time since the backfill began."""
MIN_MEASURED_CALLS = 0.5
MIN_MEASURED_SHARE = 0.001
"""Progress below both of these, such as a rounding error during a stall, gives no estimate."""
PROOF_CALLS_PER_BLOCK = 2.0
HEADER_CALLS_PER_BLOCK, LOG_CALLS_PER_BLOCK = 1.0, 1.5
"""Of the follower, with its polls. It reads logs only for a block that may have events."""
MIN_CATCH_UP_SHARE = 0.2
"""Of the rate, that new blocks are assumed to leave."""
MIN_OWN_PACE_SHARE = 0.1
"""A verification that has done less than this share of the work is still waiting for the fetch."""
OVERESTIMATED_PACE = 0.5
"""A `saved_fraction` that has proved too high rises at this pace until the estimate has reached it."""
MAX_GAP_SHARE = 0.2
"""While a larger share of the chain has no sample in a row, the density is assumed to grow linearly."""
MAX_NEW_WORK_SHARE = 0.01
"""More new work between two estimates is a loss of saved work, which lowers `saved_fraction`."""

_Ranges = NDArray[np.int64]
"""One row of first and last block for each range."""


class _Backlog(NamedTuple):
    stages: list[dict[RecordKind, _Ranges]]
    """The blocks that have yet to pass each of the equally costly stages of their fetch."""
    unverified: _Ranges


class CallLimits(NamedTuple):
    max_range: int | None
    max_results: float
    endpoint_count: int = 1
    """Each one rechecks all blocks."""
    calls_per_second: float = math.inf
    has_rate_limit: bool = False


class Estimate(NamedTuple):
    saved_fraction: float | None = None
    seconds_left: float | None = None


class RateMeter:
    def __init__(self) -> None:
        self.total = 0
        self._samples: deque[tuple[float, int]] = deque()

    def measure_rate(self, now: float, window_seconds: float = MIN_WINDOW_SECONDS) -> float:
        """Return the recent growth of `total` per second."""
        self._samples.append((now, self.total))
        while len(self._samples) > 2 and now - self._samples[1][0] >= window_seconds:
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
        self._history: deque[tuple[float, _Backlog]] = deque()
        self._start_time = 0.0
        self._last_fraction: tuple[float, _Backlog, float] | None = None
        """With the unsaved work and the follower's calls at that time."""
        self._first_head: tuple[float, int] | None = None
        self._catch_up_start: tuple[float, float] | None = None
        """When the fetch ended, and the seconds that were left then."""
        self._seconds_per_call = 0.0
        """As last measured during the fetch."""
        self._max_catch_up_calls = 0.0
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
        unsaved = {kind: self._find_missing_blocks(self._state.coverage, kind) for kind in RecordKind}
        if not limits.max_range and self.profiles[RecordKind.EVENTS].is_empty:
            return Estimate(0.0)
        unverified = _to_array(self._find_unverified_blocks())
        fraction = self._estimate_fraction(_Backlog([_to_arrays(unsaved)], unverified), limits)
        catch_up_seconds = self._estimate_catch_up_seconds(now, limits)
        if any(unsaved[RecordKind.EVENTS]):
            self._catch_up_start = None
        elif not len(unverified) or (limits.has_rate_limit and self._seconds_per_call):
            # The follower now takes most of the rate, which the verification gets back afterwards.
            self._history.clear()
            call_count = sum(self._count_work(_Backlog([_to_arrays(unsaved)], unverified), limits))
            verification_seconds = call_count * self._seconds_per_call
            return Estimate(fraction, self._correct_seconds(now, verification_seconds, catch_up_seconds))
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
        seconds = self._estimate_seconds(now, _Backlog(stages, unverified), limits)
        return Estimate(fraction, None if seconds is None else seconds + catch_up_seconds)

    def _estimate_fraction(self, unsaved: _Backlog, limits: CallLimits) -> float:
        """Denser blocks than expected slow it down, and only a loss of saved work lowers it."""
        blocks = BlockSet([(self._first_block, self.last_block)])
        block_count = max(1, self.last_block + 1 - self._first_block)
        # Without a rate limit the follower's calls are few batches.
        catch_up_calls = self._count_catch_up_calls() * limits.has_rate_limit
        self._max_catch_up_calls = max(self._max_catch_up_calls, catch_up_calls)
        whole = _Backlog([_to_arrays(dict.fromkeys(RecordKind, blocks))], _to_array(blocks))
        total_work = sum(self._count_work(whole, limits)) + self._max_catch_up_calls
        work_left = sum(self._count_work(unsaved, limits)) + catch_up_calls
        fraction = max(0.0, 1 - work_left / total_work) if total_work else 0.0
        if len(self.profiles[RecordKind.EVENTS].find_widest_gap()) > MAX_GAP_SHARE * block_count:
            unsaved_count = int((np.diff(unsaved.stages[0][RecordKind.EVENTS]) + 1).sum())
            fraction = min(fraction, (1 - unsaved_count / block_count) ** 2)
        if self._last_fraction is not None:
            last_fraction, last_unsaved, last_calls = self._last_fraction
            last_work = sum(self._count_work(last_unsaved, limits))
            if work_left - catch_up_calls - last_work <= MAX_NEW_WORK_SHARE * total_work:
                done_share = max(0.0, 1 - work_left / max(last_work + last_calls, MIN_MEASURED_CALLS))
                fraction = max(
                    fraction, last_fraction + OVERESTIMATED_PACE * done_share * (1 - last_fraction)
                )
        self._last_fraction = fraction, unsaved, catch_up_calls
        return fraction

    def _estimate_seconds(self, now: float, backlog: _Backlog, limits: CallLimits) -> float | None:
        if not self._history:
            self._start_time = now
        self._history.append((now, backlog))
        # Under a range cap the cost of a block hardly varies, so older progress is as informative.
        share = 1 if limits.max_range else WINDOW_SHARE
        window = min(max(MIN_WINDOW_SECONDS, share * (now - self._start_time)), MAX_WINDOW_SECONDS)
        while now - self._history[0][0] > window:
            self._history.popleft()
        # Both ends are valued by today's profile, so a new sample is not mistaken for progress.
        start_time, earlier = self._history[0]
        left, earlier_left = self._count_work(backlog, limits), self._count_work(earlier, limits)
        work_left, work_done = sum(left), sum(earlier_left) - sum(left)
        if work_done <= min(MIN_MEASURED_CALLS, MIN_MEASURED_SHARE * work_left):
            return None
        if left[0]:
            self._seconds_per_call = (now - start_time) / work_done
        window_count, verified_work = work_left / work_done, earlier_left[1] - left[1]
        # Under a rate limit the verification gets the fetch's calls later. Otherwise it may stay slower.
        if not limits.has_rate_limit and verified_work > MIN_OWN_PACE_SHARE * work_done:
            window_count = max(window_count, left[1] / verified_work)
        return (now - start_time) * window_count

    def _estimate_catch_up_seconds(self, now: float, limits: CallLimits) -> float:
        if (report := self._state.head_report) is None:
            return 0.0
        first_time, first_head = self._first_head = self._first_head or (now, report.head_block)
        block_rate = max(0, report.head_block - first_head) / max(now - first_time, MIN_WINDOW_SECONDS)
        rate = max(limits.calls_per_second, 0.01)
        spare_rate = max(rate - block_rate * self._count_block_calls(), MIN_CATCH_UP_SHARE * rate)
        return self._count_catch_up_calls() / spare_rate

    def _correct_seconds(self, now: float, verification_seconds: float, catch_up_seconds: float) -> float:
        """Return their sum, times the slowdown since the fetch ended. Headers are fetched in advance."""
        seconds_left = verification_seconds + catch_up_seconds
        start_time, total = self._catch_up_start = self._catch_up_start or (now, seconds_left)
        header_seconds = catch_up_seconds * HEADER_CALLS_PER_BLOCK / self._count_block_calls()
        expected_seconds = max(0.0, total - seconds_left) + min(header_seconds, total)
        return seconds_left * max(1.0, (now - start_time) / max(expected_seconds, MIN_WINDOW_SECONDS))

    def _count_block_calls(self) -> float:
        density = float(self.profiles[RecordKind.EVENTS].estimate_densities()[-1])
        return HEADER_CALLS_PER_BLOCK + LOG_CALLS_PER_BLOCK * min(1.0, density)

    def _count_catch_up_calls(self) -> float:
        report, tip = self._state.head_report, self._state.tip
        if report is None or tip is None:
            return 0.0
        last_block = min(report.head_block, self.definition.end_block or MAX_BLOCK)
        return max(0, last_block - tip.number) * self._count_block_calls()

    def _count_work(self, backlog: _Backlog, limits: CallLimits) -> tuple[float, float]:
        """Return that of the fetch and that of the verification."""
        fetch_work = verification_work = 0.0
        for kind, profile in self.profiles.items():
            # Without discovery tasks, the tasks for events find the children too.
            if kind is RecordKind.EVENTS or not profile.is_empty:
                edges = np.append(profile.edges[:-1], max(profile.edges[-1], self.last_block + 1))
                min_cost = 1 / (limits.max_range or edges[-1] - edges[0])
                costs = np.maximum(min_cost, profile.estimate_densities() / limits.max_results)
                ranges = np.concatenate([stage[kind] for stage in backlog.stages])
                fetch_work += _sum_costs(ranges, edges, costs) / len(backlog.stages)
                if kind is RecordKind.EVENTS:
                    costs = self._get_verification_costs(costs, limits)
                    verification_work = _sum_costs(backlog.unverified, edges, costs)
        return fetch_work, verification_work

    def _get_verification_costs(
        self, fetch_costs: NDArray[np.float64], limits: CallLimits
    ) -> NDArray[np.float64]:
        match self.definition.required_level:
            case AssuranceLevel.RECHECKED:
                return fetch_costs * limits.endpoint_count
            case AssuranceLevel.PROVEN:
                return np.full_like(fetch_costs, PROOF_CALLS_PER_BLOCK)
        return np.zeros_like(fetch_costs)

    def _find_unverified_blocks(self) -> BlockSet:
        if (mark := LEVEL_MARKS.get(self.definition.required_level)) is None:
            return BlockSet()
        return self._find_missing_blocks(self._state.assurance.get_coverage(mark), RecordKind.EVENTS)

    def _find_missing_blocks(self, coverage: Coverage, kind: RecordKind) -> BlockSet:
        def list_gaps(source: Source) -> list[tuple[int, int]]:
            blocks = coverage.get_blocks(kind, source.fingerprint)
            return blocks.list_gaps(
                get_start_block(kind, source), min(self.last_block, get_end_block(kind, source))
            )

        sources = (item for item in self.definition.sources if kind is RecordKind.EVENTS or item.factories)
        return BlockSet({gap for source in sources for gap in list_gaps(source)})

    def _is_counted(self, task: Task) -> bool:
        return not task.replaces and task.definition_version == self.definition.version


def _get_kind(task: Task) -> RecordKind:
    return RecordKind.EVENTS if task.event_mask else RecordKind.CHILDREN


def _sum_costs(ranges: _Ranges, edges: NDArray[np.float64], costs: NDArray[np.float64]) -> float:
    """`costs` has that of one block between each two `edges`."""
    cumulative = np.append(0, np.cumsum(costs * np.diff(edges)))
    return float(np.diff(np.interp(np.add(ranges, [0, 1]), edges, cumulative)).sum())


def _to_array(blocks: BlockSet) -> _Ranges:
    return np.array(list(blocks), np.int64).reshape(-1, 2)


def _to_arrays(blocks: dict[RecordKind, BlockSet]) -> dict[RecordKind, _Ranges]:
    return {kind: _to_array(ranges) for kind, ranges in blocks.items()}
