"""Cuts one chain's missing finalized blocks into leased tasks. No I/O and no clock.

Rules:

- Tasks go out lowest block first, sized from the call density measured nearby. One that proves far
  longer is split.
- Discovery is a pass of its own where that is nearly free, where address lists save more than it costs,
  or where a scan would return saved events.
  Elsewhere under a block range cap, one task scans for both, and only its commit waits for the frontier.
- Leases only prevent duplicate work. The operations' preconditions keep the records right without them.
"""

from bisect import bisect_left, insort
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from heapq import nlargest
from itertools import takewhile
from operator import itemgetter

import msgspec

from chainfill.coordinator.maintenance.repair.tracker import RepairTarget, RepairTracker
from chainfill.coordinator.portal.planner import PortalPlanner, is_near_end
from chainfill.coordinator.scheduling.copy_planner import CopyPlanner
from chainfill.coordinator.scheduling.gaps import (
    Gap,
    SourceCoverage,
    find_gap,
    find_lowest_unclaimed,
    list_timelines,
)
from chainfill.coordinator.scheduling.task_sizer import (
    MIN_SPLIT_CALLS,
    MeanDensity,
    Measurements,
    TaskSizer,
)
from chainfill.ingest.sources.portal.messages import PortalAccess
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import BlockSet, Coverage, get_gate_mask, select_sources
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.protocol import Task, TaskStatus

MAX_DISCOVERY_SHARE, MAX_RATE_LIMITED_DISCOVERY_SHARE = 0.08, 0.03
"""Discovery is a separate pass where it adds at most this share to the calls."""
MIN_PREMATURE_IDLE_CALLS = 30
"""Under a rate limit, data tasks follow a moving frontier only once this many calls have gone unused."""
CALLS_PER_SPLIT = 32
FREE_SPLIT_COUNT = 8
"""A split costs two or three calls. Beyond the free ones, each must be earned by `CALLS_PER_SPLIT` calls."""
KEPT_TASK_COUNT = 2
MAX_DISCARDED_CALLS = 20
MAX_SPLIT_RATIO = 8
"""No task is split while one with this many times its calls can be."""
MAX_SHARED_FILTER_COUNT = 16
"""A worker has no memory for two tasks with more filters, so the second would only wait."""
STALLED_SPLIT_SECONDS = 10.0
UNMEASURED_TASK_LIMIT = 4
FIRST_DISCOVERY_TASK_COUNT = 3
"""Each is `SPAN_GROWTH` times as long as the previous one. One after another, they took a second each."""
LEASES_PER_SCAN_STEP, SCAN_STEP_SECONDS = 250, 0.04
"""A pass takes about a millisecond for this many."""
RECEIPTS_TASK_SCALE = 64
"""A call for receipts returns far fewer logs than a range query, and a task should fill a segment."""


@dataclass(frozen=True)
class ProviderLimits:
    range_cap: int | None = None
    allows_topic_scans: bool = True
    has_spare_rate: bool = True


@dataclass
class Lease:
    task: Task
    definition: ChainDefinition
    status: TaskStatus
    is_splitting: bool = False
    stall_time: float | None = None
    """When `choose_stalled_tasks` first saw the task at its current block."""
    mean_density: MeanDensity = field(default_factory=MeanDensity)


class Scheduler:
    def __init__(self, state: ChainState, create_id: Callable[[], str]) -> None:
        self.leases: dict[str, Lease] = {}
        self.ungated_leases: dict[str, Lease] = {}
        """Those of `leases` whose logs wait for a frontier."""
        self.repairs = RepairTracker(state)
        self.suspect_block = -1
        """Discovery alone once missed a child here, so the block is scanned for both."""
        self.waiting_bytes = 0
        self.call_count = 0
        self.sizer = TaskSizer()
        self.portal = PortalPlanner()
        self._split_count = 0
        self._has_seen_range_cap = False
        self._state = state
        self._create_id = create_id
        self._copies = CopyPlanner(state, self.repairs.get_first_suspect_block)
        self._leased = Coverage()
        self._lease_starts: dict[RecordKind, list[tuple[int, str]]] = {kind: [] for kind in RecordKind}
        """The sorted (first block, id) of the tasks that fill a gap."""
        self._memo = Coverage()
        self._lowest_unclaimed: tuple[object, int] = (None, -1)
        """A lower bound while no record or lease is removed. A live chain asks for it 40 times a second."""
        self._removal_count = 0
        self._replaced_ids: set[str] = set()
        self._oversized_ids: set[str] = set()

    def has_unleased_blocks(self, definition: ChainDefinition) -> bool:
        last_block, version = (
            self._get_last_block(definition),
            (definition.cache_key, self._state.coverage.removal_count),
        )
        if self._lowest_unclaimed[0] != version or self._lowest_unclaimed[1] <= last_block:
            self._lowest_unclaimed = (
                version,
                find_lowest_unclaimed(self._list_timelines(definition, *RecordKind)),
            )
        return self._lowest_unclaimed[1] <= last_block

    def count_remaining_blocks(self) -> int:
        definition, coverage = self._state.definitions[-1], self._state.coverage
        ends = (coverage.get_prefix_end(RecordKind.EVENTS, source) for source in definition.sources)
        return max(0, self._get_last_block(definition) - min(ends, default=MAX_BLOCK))

    def has_gap_below_leases(self) -> bool:
        """Whether the watermark waits for blocks that no task has, while tasks fetch higher ones."""
        starts = self._lease_starts[RecordKind.EVENTS]
        timelines = self._list_timelines(self._state.definitions[-1], RecordKind.EVENTS)
        return bool(starts) and find_lowest_unclaimed(timelines) < starts[0][0]

    def is_behind_active_config(self, definition: ChainDefinition) -> bool:
        """Whether `definition` is pending beside an active one that the workers still serve."""
        return definition.version != self._list_served_definitions()[0].version

    def needs_active_task(self) -> bool:
        """Whether the active config has unleased blocks and too few tasks, beside a pending config."""
        *active, _ = self._list_served_definitions()
        if not (active and self.has_unleased_blocks(active[0])):
            return False
        leases = (lease for lease in self.leases.values() if lease.definition.version == active[0].version)
        return sum(lease.status.is_fetching and not lease.task.replaces for lease in leases) < KEPT_TASK_COUNT

    def has_work(self) -> bool:
        """Whether anything but a merge waits for the workers."""
        return (
            self.repairs.has_requests
            or not all(lease.task.is_merge for lease in self.leases.values())
            or any(map(self.has_unleased_blocks, self._list_served_definitions()))
        )

    def has_backlog(self, definition: ChainDefinition) -> bool:
        """Whether the backfill is so far from its end that calls for the head would be wasted."""
        return self.has_unleased_blocks(definition) or any(
            self.sizer.is_far_from_end(lease.task, lease.status) and not is_near_end(lease.status)
            for lease in self.leases.values()
            if lease.definition.version == definition.version and not lease.task.replaces
        )

    def get_scan_interval(self) -> float:
        """Return the seconds to leave between two passes over all leases. It is 0 in a small cluster."""
        return len(self.leases) // LEASES_PER_SCAN_STEP * SCAN_STEP_SECONDS

    def is_busy(self, record: ManifestEntry) -> bool:
        return record.id in self._replaced_ids or self.repairs.is_pending(record)

    def lease_task(
        self, limits: ProviderLimits, max_waiting_bytes: int, is_active_only: bool = False
    ) -> Task | None:
        """Lease the most urgent range that can be fetched now."""
        if not is_active_only and (task := self._lease_repair(self.repairs.iterate_targets(is_head=False))):
            return task
        for definition in self._list_served_definitions()[: 1 if is_active_only else None]:
            if task := self._lease_copy(definition):
                return task
            gap = self._choose_gap(definition, limits, max_waiting_bytes)
            if gap is not None:
                measurements = self.sizer.get_measurements(gap.event_mask)
                measurements.longest_span = max(
                    measurements.longest_span, gap.last_block - gap.first_block + 1
                )
                return self._lease(definition, gap)
        return None

    def lease_portal_task(self) -> Task | None:
        for definition in self._list_served_definitions():
            timelines = self._list_uncopied_timelines(definition, *RecordKind)
            last_block = self._get_last_block(definition)
            if gap := self.portal.choose_gap(definition, timelines, self._state.coverage, last_block):
                return self._lease(definition, gap, portal=self.portal.access)
        return None

    def list_portal_leases(self) -> list[Lease]:
        """Return those that still read from the portal."""
        return [lease for lease in self.leases.values() if lease.task.portal and lease.status.is_fetching]

    def lease_children_repair(self) -> Task | None:
        """Lease a repair of children, unless it lies above a running one, which cannot wait for it."""
        records = (lease.task.replaces[0] for lease in self.leases.values() if lease.task.is_repair)
        max_block = min(
            (record.last_block for record in records if record.kind is RecordKind.CHILDREN), default=MAX_BLOCK
        )
        targets = takewhile(
            lambda target: target.record.kind is RecordKind.CHILDREN,
            self.repairs.iterate_targets(is_head=False),
        )
        return self._lease_repair(target for target in targets if target.record.first_block <= max_block)

    def lease_merge(self, records: list[ManifestEntry]) -> Task:
        gap = Gap(records[0].first_block, records[-1].last_block, 0, 0)
        return self._lease(self._state.definitions[-1], gap, tuple(records))

    def adopt_task(self, task: Task) -> bool:
        """Lease a task that a worker kept running while it had no leader, if nobody else has it."""
        state = self._state
        definition = next(
            (entry for entry in self._list_served_definitions() if entry.version == task.definition_version),
            None,
        )
        if (
            definition is None
            or task.id in self.leases
            or task.portal is not None
            or task.fetch_epoch != state.fetch_epoch
            or state.is_abandoned(task.branch_epoch, task.last_block)
        ):
            return False
        if any(record.id in self._replaced_ids for record in task.replaces):
            return False
        if any(
            blocks.overlaps(task.first_block, task.last_block)
            for blocks in _get_sets(self._leased, task, definition)
        ):
            return False
        if task.is_repair and not self.repairs.adopt_attempt(task.id, task.replaces[0], task.repaired_blocks):
            return False
        self._add_lease(task, definition)
        return True

    def has_saved_blocks(self, status: TaskStatus) -> bool:
        """Whether a record has some of the blocks that the task of `status` has yet to fetch."""
        lease = self.leases[status.task_id]
        return status.is_fetching and any(
            blocks.overlaps(status.next_block, status.last_block)
            for blocks in _get_sets(self._state.coverage, lease.task, lease.definition)
        )

    def update_task(self, status: TaskStatus) -> None:
        lease = self.leases[status.task_id]
        if status.last_block < lease.task.last_block:
            self._split_count += lease.is_splitting and not self._is_oversized(lease)
            self._release_blocks(lease, status.last_block + 1)
            lease.task = msgspec.structs.replace(lease.task, last_block=status.last_block)
        self.waiting_bytes += status.waiting_bytes - lease.status.waiting_bytes
        # A refused split is not requested again until the task has moved.
        if status.next_block != lease.status.next_block or status.last_block != lease.status.last_block:
            lease.is_splitting, lease.stall_time = False, None
        if status.scanned_block > lease.status.scanned_block:
            lease.stall_time = None
        if _sends_calls(lease.task):
            # The task's own estimate follows each burst, and would apply it to the empty blocks before it.
            block_count = max(
                0, status.scanned_block - max(lease.status.scanned_block, lease.task.first_block - 1)
            )
            call_count = status.call_count - lease.status.call_count
            lease.mean_density.add(call_count, block_count)
            self.sizer.get_measurements(lease.task.event_mask).mean_density.add(call_count, block_count)
            if lease.status.is_fetching and not status.is_fetching:
                self.sizer.record_end(status)
        lease.status = status
        if status.hint is not None:
            self.sizer.get_measurements(lease.task.event_mask).add(status)
        if self._is_oversized(lease):
            self._oversized_ids.add(status.task_id)

    def release_task(self, task_id: str, is_finished: bool = False) -> None:
        lease = self.leases.pop(task_id)
        self.ungated_leases.pop(task_id, None)
        self.repairs.end_attempt(task_id)
        task = lease.task
        self.waiting_bytes -= lease.status.waiting_bytes
        self._replaced_ids.difference_update(record.id for record in task.replaces)
        self._release_blocks(lease, task.first_block)
        for kind in _get_gap_masks(task):
            starts = self._lease_starts[kind]
            del starts[bisect_left(starts, (task.first_block, task_id))]
        if is_finished and not task.replaces:
            self.sizer.get_measurements(task.event_mask).finished_count += 1

    def find_leases(self, kind: RecordKind, block_number: int) -> list[Lease]:
        """Return the leases that fill a gap of `kind` at `block_number`."""
        starts = takewhile(lambda start: start[0] <= block_number, self._lease_starts[kind])
        leases = (self.leases[task_id] for _, task_id in starts)
        return [lease for lease in leases if block_number <= lease.task.last_block]

    def find_obsolete_tasks(self) -> list[str]:
        """Return the tasks that a rollback, a config change or a cancelled repair has made useless."""
        versions = {definition.version for definition in self._list_served_definitions()}
        return [
            task.id
            for task in (lease.task for lease in self.leases.values())
            if task.definition_version not in versions
            or task.fetch_epoch != self._state.fetch_epoch
            or self._state.is_abandoned(task.branch_epoch, task.last_block)
            or (task.is_repair and not self.repairs.is_pending(task.replaces[0]))
        ]

    def find_copyable_tasks(self) -> list[str]:
        """Return the fetches without progress whose blocks can be copied since a repair has ended.

        The provider may have pruned those blocks.
        """
        if not (self.leases and any(map(self._copies.has_origins, self._state.definitions))):
            return []
        return [
            task_id
            for task_id, lease in self.leases.items()
            if _sends_calls(task := lease.task)
            and not task.replaces
            and lease.status.next_block <= task.first_block
            and self._copies.can_copy_start(
                lease.definition, Gap(task.first_block, task.last_block, task.event_mask, task.child_mask)
            )
        ]

    def find_costly_discovery(self, range_cap: int | None) -> list[str]:
        """Return, once, the discovery tasks that would not have been leased had `range_cap` been known."""
        if range_cap is None or self._has_seen_range_cap:
            return []
        self._has_seen_range_cap = True
        return [
            lease.task.id
            for lease in self.leases.values()
            if lease.task.child_mask
            and not (lease.task.event_mask or lease.task.replaces or lease.task.portal)
            and lease.task.last_block - lease.status.next_block > MIN_SPLIT_CALLS * range_cap
            and self._should_combine(lease.definition, lease.task.first_block, range_cap)
        ]

    def find_excess_tasks(self, range_cap: int | None = None) -> list[str]:
        """Return, once, the tasks that were leased before a rate limit showed and have hardly begun.

        Their blocks then join into fewer tasks, each of which costs calls at both ends.
        """
        starts = self._lease_starts[RecordKind.EVENTS][KEPT_TASK_COUNT:] if self.sizer.is_limit_new else []
        return [
            lease.task.id
            for lease in (self.leases[task_id] for _, task_id in starts)
            if _sends_calls(lease.task)
            and lease.mean_density.call_count < MAX_DISCARDED_CALLS
            and (range_cap is not None or lease.status.next_block == lease.task.first_block)
        ]

    def choose_oversized_tasks(self) -> list[str]:
        """Return the tasks to split because they were sized from a far lower density."""
        leases = [self.leases[task_id] for task_id in self._oversized_ids & self.leases.keys()]
        self._oversized_ids.clear()
        return _start_splits(
            [lease for lease in leases if self._is_oversized(lease) and not lease.is_splitting]
        )

    def choose_splits(
        self, idle_slot_count: int, has_empty_worker: bool, is_forced: bool = False
    ) -> list[str]:
        """Return the longest tasks, whose upper halves idle workers should take."""
        candidates = [
            (self._estimate_remaining_calls(lease), lease)
            for lease in self.leases.values()
            if not lease.is_splitting
            and not lease.task.replaces
            and (has_empty_worker or lease.status.calls_per_task <= MAX_SHARED_FILTER_COUNT)
        ]
        if self.sizer.has_known_limit:
            longest = nlargest(min(idle_slot_count, 1 + len(self.leases) // 4), candidates, key=itemgetter(0))
            return _start_splits(
                [lease for calls, lease in longest if self.sizer.take_idle_calls(lease.status, calls)]
            )
        # The halves of a short task end at once, so they add calls but no concurrency.
        min_calls = 0 if is_forced else max(map(itemgetter(0), candidates), default=0) / MAX_SPLIT_RATIO
        candidates = [
            (calls, lease)
            for calls, lease in candidates
            if calls >= min_calls
            and self.sizer.is_worth_splitting(
                msgspec.structs.replace(lease.status, remaining_calls=calls), is_forced
            )
        ]
        call_count = self.call_count + sum(lease.status.remaining_calls for lease in self.leases.values())
        allowance = FREE_SPLIT_COUNT + int(call_count / CALLS_PER_SPLIT) - self._split_count
        if self.sizer.is_rate_limited:
            # A few streams fill a rate, so each split shows its effect before the next.
            allowance = min(max(1, allowance), 1 + len(self.leases) // 4)
        chosen = nlargest(min(idle_slot_count, allowance), candidates, key=itemgetter(0))
        return _start_splits([lease for _, lease in chosen])

    def choose_stalled_tasks(self, now: float) -> list[str]:
        """Return the stalled tasks of more than a chunk. They can't estimate the blocks that they hold up."""
        task_ids = []
        for lease in self.leases.values():
            block_count = lease.status.last_block - lease.status.next_block + 1
            if block_count <= lease.definition.chunk_size or lease.task.replaces:
                continue
            # While the rate was used up, the task may only have waited for lower ones.
            if lease.stall_time is None or self.sizer.is_spare_rate_transient:
                lease.stall_time = now
            elif now - lease.stall_time >= STALLED_SPLIT_SECONDS:
                lease.stall_time = now
                task_ids.append(lease.task.id)
        return task_ids

    def _list_served_definitions(self) -> list[ChainDefinition]:
        """An active definition that has never been live is not worth finishing beside its successor."""
        state = self._state
        # A rollback clears the confirmation of a live chain.
        return state.definitions if state.confirmation or state.rollbacks else state.definitions[-1:]

    def _choose_gap(
        self, definition: ChainDefinition, limits: ProviderLimits, max_waiting_bytes: int
    ) -> Gap | None:
        if definition.required_level is AssuranceLevel.PROVEN:
            # Receipts are a scan of all logs, one block at a time.
            limits, self.sizer.task_scale = (
                ProviderLimits(1, True, limits.has_spare_rate),
                RECEIPTS_TASK_SCALE,
            )
        last_block = self._get_last_block(definition)
        data = self._find_data_gap(definition, last_block, limits)
        timelines = self._list_fetched_timelines(definition, RecordKind.CHILDREN)
        if not limits.allows_topic_scans:
            # Without topic scans a nested factory can only be asked for by address, so its level waits.
            timelines = [timeline for timeline in timelines if self._is_gate_open(definition, timeline)]
        first_block = find_lowest_unclaimed(timelines)
        if first_block > last_block:
            return data
        if limits.allows_topic_scans and self._should_combine(definition, first_block, limits.range_cap):
            if (
                data is not None
                or not self._can_start(self.sizer.data)
                or self._is_window_full(first_block, max_waiting_bytes)
            ):
                return data
            timelines = self._list_fetched_timelines(definition, *RecordKind)
            end = self._choose_end(self.sizer.data, definition, first_block)
            return find_gap(timelines, first_block, end)
        # Under a range cap the cost of discovery is known, so it runs whenever data tasks wait for it.
        is_discovery_due = self._can_start(self.sizer.discovery) if limits.range_cap is None else data is None
        if not is_discovery_due:
            return data
        end = self._choose_end(self.sizer.discovery, definition, first_block)
        if first_block < self.suspect_block:
            end = min(end, self.suspect_block - 1)
        return find_gap(timelines, first_block, end)

    def _find_data_gap(
        self, definition: ChainDefinition, last_block: int, limits: ProviderLimits
    ) -> Gap | None:
        timelines = self._list_fetched_timelines(definition, RecordKind.EVENTS)
        first_block = find_lowest_unclaimed(timelines)
        if first_block > last_block or not self._can_start(self.sizer.data):
            return None
        end = self._choose_end(self.sizer.data, definition, first_block)
        gap = find_gap(timelines, first_block, end)
        has_spare_rate = limits.has_spare_rate and (
            not self.sizer.has_known_limit or self.sizer.idle_calls >= MIN_PREMATURE_IDLE_CALLS
        )
        frontier = self._state.coverage.get_frontier(definition, gap.event_mask)
        # While the rate is in use, a task that a moving frontier cuts short would only add partial responses.
        is_premature = not has_spare_rate and frontier < gap.last_block and self._is_discovering(frontier + 1)
        if frontier < first_block or is_premature:
            return None
        return gap._replace(last_block=min(gap.last_block, frontier))

    def _is_discovering(self, block_number: int) -> bool:
        tasks = (lease.task for lease in self.leases.values())
        return any(
            task.child_mask and not task.event_mask and task.first_block <= block_number <= task.last_block
            for task in tasks
        )

    def _get_gate_frontier(self, definition: ChainDefinition, kind: RecordKind, source_mask: int) -> int:
        return self._state.coverage.get_frontier(definition, get_gate_mask(definition, kind, source_mask))

    def _is_gate_open(self, definition: ChainDefinition, timeline: SourceCoverage) -> bool:
        frontier = self._get_gate_frontier(definition, RecordKind.CHILDREN, timeline.source_bit)
        return frontier >= self._get_last_block(definition)

    def _should_combine(self, definition: ChainDefinition, first_block: int, range_cap: int | None) -> bool:
        if first_block == self.suspect_block or definition.required_level is AssuranceLevel.PROVEN:
            return True
        if range_cap is None or self._has_stored_part(definition, first_block):
            return False
        nearest = self.sizer.data.find_nearest(first_block)
        if nearest is None:
            return True
        max_calls_per_block = MAX_DISCOVERY_SHARE * nearest.calls_per_block
        if self.sizer.has_known_limit:
            max_calls_per_block = MAX_RATE_LIMITED_DISCOVERY_SHARE * self.sizer.data.mean_density.get_value()
        return 1 / range_cap > max(max_calls_per_block, nearest.discovery_gain)

    def _has_stored_part(self, definition: ChainDefinition, block_number: int) -> bool:
        """Whether a scan for a new child source, or a new part of one, would also return saved events."""
        part_counts = Counter(source.name for source in definition.sources if source.factories)
        topics: dict[bool, set[bytes | None]] = {False: set(), True: set()}
        for source in (item for item in definition.sources if item.factories):
            first_block = max(block_number, source.start_block)
            blocks = self._state.coverage.get_blocks(RecordKind.EVENTS, source.fingerprint)
            is_saved = blocks.overlaps(first_block, first_block)
            if is_saved and part_counts[source.name] > 1:
                return True
            topics[is_saved].update(event.topic0 for event in source.events)
        return not topics[True].isdisjoint(topics[False])

    def _is_window_full(self, first_block: int, max_waiting_bytes: int) -> bool:
        """The lowest range is always allowed, since it is the one that the others wait for."""
        if self.waiting_bytes < max_waiting_bytes:
            return False
        return any(lease.task.first_block < first_block for lease in self.ungated_leases.values())

    def _can_start(self, measurements: Measurements) -> bool:
        """Hold back until the first answers show the density and the caps."""
        is_data = measurements is self.sizer.data
        is_measured = (
            measurements.find_nearest(0) is not None if is_data else measurements.finished_count >= 8
        )
        if is_measured:
            return True
        if any(
            lease.status.remaining_calls >= MIN_SPLIT_CALLS
            for lease in self.leases.values()
            if self.sizer.get_measurements(lease.task.event_mask) is measurements
        ):
            return True  # That task would be split instead, and its upper half held back too.
        # A task that has fetched its range may be waiting for the very gap that would be held back.
        tasks = (lease.task for lease in self.leases.values() if lease.status.is_fetching)
        if is_data:
            return sum(1 for task in tasks if task.event_mask) < UNMEASURED_TASK_LIMIT
        running_count = sum(1 for task in tasks if task.child_mask and not task.event_mask)
        min_count = self.sizer.discovery_task_count if measurements.finished_count else 1
        min_count = max(min_count, 1 if self.sizer.has_known_limit else FIRST_DISCOVERY_TASK_COUNT)
        return running_count < max(min_count, 1 << measurements.finished_count)

    def _choose_end(self, measurements: Measurements, definition: ChainDefinition, first_block: int) -> int:
        return self.sizer.choose_end(measurements, definition, first_block, self._get_last_block(definition))

    def _lease_repair(self, targets: Iterable[RepairTarget]) -> Task | None:
        for record, definition, mask in targets:
            masks = (mask, 0) if record.kind is RecordKind.EVENTS else (0, mask)
            gap, blocks = (
                Gap(record.first_block, record.last_block, *masks),
                self.repairs.get_pending_blocks(record),
            )
            task = self._lease(definition, gap, (record,), repaired_blocks=blocks)
            self.repairs.start_attempt(task.id, record, blocks)
            return task
        return None

    def _lease_copy(self, definition: ChainDefinition) -> Task | None:
        if not self._copies.has_origins(definition):
            return None
        timelines = self._list_timelines(definition, *RecordKind)
        plan = self._copies.plan_copy(definition, timelines, self._get_last_block(definition))
        return None if plan is None else self._lease(definition, plan[0], inputs=plan[1])

    def _list_fetched_timelines(
        self, definition: ChainDefinition, *kinds: RecordKind
    ) -> list[SourceCoverage]:
        return list(map(self.portal.exclude_blocks, self._list_uncopied_timelines(definition, *kinds)))

    def _list_uncopied_timelines(
        self, definition: ChainDefinition, *kinds: RecordKind
    ) -> list[SourceCoverage]:
        timelines = self._list_timelines(definition, *kinds)
        return [self._copies.exclude_copied_blocks(definition, timeline) for timeline in timelines]

    def _lease(
        self,
        definition: ChainDefinition,
        gap: Gap,
        replaces: tuple[ManifestEntry, ...] = (),
        inputs: tuple[ManifestEntry, ...] | None = None,
        portal: PortalAccess | None = None,
        repaired_blocks: tuple[int, int] | None = None,
    ) -> Task:
        state = self._state
        gate_mask = get_gate_mask(definition, RecordKind.EVENTS, gap.event_mask)
        gate_mask |= get_gate_mask(definition, RecordKind.CHILDREN, gap.child_mask)
        bits = (1 << index for index in range(len(definition.sources)) if gate_mask >> index & 1)
        nearest = self.sizer.get_measurements(gap.event_mask).find_nearest(gap.first_block)
        task = Task(
            id=self._create_id(),
            chain=definition.key,
            definition_version=definition.version,
            branch_epoch=state.branch_epoch,
            fetch_epoch=state.fetch_epoch,
            first_block=gap.first_block,
            last_block=gap.last_block,
            event_mask=gap.event_mask,
            child_mask=gap.child_mask,
            pending_discovery_mask=sum(
                bit for bit in bits if state.coverage.get_frontier(definition, bit) < gap.last_block
            ),
            head_block=state.head_report.head_block if state.head_report else gap.last_block,
            hint=nearest.hint if nearest else None,
            replaces=replaces,
            inputs=inputs,
            portal=portal,
            repaired_blocks=repaired_blocks,
            keeps_block_counts=gap.last_block > (state.backfill_end_block or 0),
            saved_mask=0 if replaces else self._get_saved_mask(definition, gap),
            is_for_pending_config=not replaces and self._is_for_pending_config(definition, gap),
        )
        self._add_lease(task, definition)
        return task

    def _is_for_pending_config(self, definition: ChainDefinition, gap: Gap) -> bool:
        """A task of the pending config may also fill a gap of a source that the active one has too."""
        if not self.is_behind_active_config(definition):
            return False
        fingerprints = {source.fingerprint for source in self._state.definitions[0].sources}
        sources = select_sources(definition, gap.event_mask | gap.child_mask)
        return not any(source.fingerprint in fingerprints for source in sources)

    def _get_saved_mask(self, definition: ChainDefinition, gap: Gap) -> int:
        coverage = self._state.coverage
        return sum(
            coverage.get_blocks(RecordKind.EVENTS, source.fingerprint).overlaps(
                gap.first_block, gap.last_block
            )
            << index
            for index, source in enumerate(definition.sources)
        )

    def _add_lease(self, task: Task, definition: ChainDefinition) -> None:
        self.leases[task.id] = Lease(task, definition, TaskStatus(task.id, task.first_block, task.last_block))
        if task.pending_discovery_mask:
            self.ungated_leases[task.id] = self.leases[task.id]
        self._replaced_ids.update(record.id for record in task.replaces)
        for kind in _get_gap_masks(task):
            insort(self._lease_starts[kind], (task.first_block, task.id))
        for blocks in _get_sets(self._leased, task, definition):
            blocks.add(task.first_block, task.last_block)

    def _release_blocks(self, lease: Lease, first_block: int) -> None:
        self._lowest_unclaimed = (None, -1)
        for coverage in (self._leased, self._memo):
            for blocks in _get_sets(coverage, lease.task, lease.definition):
                blocks.remove(first_block, lease.task.last_block)

    def _list_timelines(self, definition: ChainDefinition, *kinds: RecordKind) -> list[SourceCoverage]:
        coverage = self._state.coverage
        if self._removal_count != coverage.removal_count:
            self._removal_count, self._memo = coverage.removal_count, Coverage()
        return list_timelines(definition, kinds, (coverage, self._leased), self._memo)

    def _get_last_block(self, definition: ChainDefinition) -> int:
        backfill_end_block = -1 if self._state.backfill_end_block is None else self._state.backfill_end_block
        if definition.end_block is None:
            return backfill_end_block
        gate_ends = (record.last_block for record in self.repairs.list_ungated_records(definition))
        return min(backfill_end_block, max(gate_ends, default=definition.end_block))

    def _is_oversized(self, lease: Lease) -> bool:
        return self.sizer.is_oversized(lease.task, lease.status, self._estimate_remaining_calls(lease))

    def _estimate_remaining_calls(self, lease: Lease) -> float:
        """A task's own estimate follows each burst, and under a rate limit a needless split wastes calls."""
        status, measurements = lease.status, self.sizer.get_measurements(lease.task.event_mask)
        density = lease.mean_density.get_value(measurements.mean_density.get_value())
        if not (density and _sends_calls(lease.task)) or (
            status.remaining_calls and not self.sizer.has_known_limit
        ):
            return status.remaining_calls
        return density * (status.last_block - max(status.scanned_block, status.next_block - 1))


def _sends_calls(task: Task) -> bool:
    return task.portal is None and task.inputs is None and not task.is_merge


def _start_splits(leases: list[Lease]) -> list[str]:
    for lease in leases:
        lease.is_splitting = True
    return [lease.task.id for lease in leases]


def _get_gap_masks(task: Task) -> dict[RecordKind, int]:
    """Return, by kind, the sources whose missing blocks `task` fetches."""
    masks = {RecordKind.EVENTS: task.event_mask, RecordKind.CHILDREN: task.child_mask}
    return {kind: mask for kind, mask in masks.items() if mask and not task.replaces}


def _get_sets(coverage: Coverage, task: Task, definition: ChainDefinition) -> Iterator[BlockSet]:
    for kind, mask in _get_gap_masks(task).items():
        for source in select_sources(definition, mask):
            yield coverage.get_blocks(kind, source.fingerprint)
