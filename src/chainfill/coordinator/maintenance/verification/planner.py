"""Cuts the verification that is left into leased tasks. No I/O and no clock.

Rules:

- The work of a pass is the complement of its blocks in the commit log, so it survives failovers and ends.
- Each endpoint has its own recheck. Blocks are rechecked once all of these passes have confirmed them,
  except those that are silent or lack the blocks.
  A fetch counts for none: see journal/fetch-counts-as-a-read.md.
- A recheck that the watermark waits for also reads the saved blocks above a gap. No endpoint is passed over
  for those, since nothing waits for them yet.
- A *late* recheck reads the blocks that have got their level without its endpoint. It is a pass of its own,
  so that its failures on old blocks delay none that the watermark waits for.
- An endpoint that serves no range because it lacks another one's log may be the honest one. Its recheck is
  awaited too, but confirms nothing. One that has omitted a log of its own receipts is not awaited.
- Verification waits for all other work of the workers, unless the watermark waits for it.
"""

import heapq
import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from chainfill.coordinator.maintenance.verification.check_rate import CheckRate
from chainfill.coordinator.maintenance.verification.levels import (
    is_recheck_new,
    list_evidence,
    list_promotions,
    list_returning_sources,
    list_waivers,
)
from chainfill.coordinator.maintenance.verification.passes import (
    UNDECIDED_BLOCKS_PER_TASK,
    Pass,
    get_pass_name,
)
from chainfill.coordinator.maintenance.verification.task_ranges import (
    count_unclaimed_blocks,
    find_earliest_records,
    select_records,
)
from chainfill.coordinator.maintenance.verification.wrong_blocks import WrongBlocks
from chainfill.coordinator.scheduling.gaps import (
    Gap,
    SourceCoverage,
    find_gap,
    find_lowest_unclaimed,
    list_timelines,
)
from chainfill.metastore.assurance import (
    LEVEL_MARKS,
    MAX_RANGE_COUNT,
    PROVEN_MARK,
    RECHECKED_MARK,
    UNDECIDED_MARK,
    WAIVED_MARK,
    WRONG_MARK,
    BlockRange,
)
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import BlockSet, Coverage, get_child_source_mask
from chainfill.metastore.manifest import MarkWrongBlocks, RecordKind
from chainfill.metastore.operations import Assure, Operation
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, Endpoint
from chainfill.protocol import VerificationMethod, VerificationReport, VerificationTask
from chainfill.rpc.endpoints.permits import EndpointLimits, EndpointStatus
from chainfill.rpc.endpoints.pool import STALE_HEAD_BLOCKS

START_DELAY_SECONDS = 45.0
"""Without other work, before the first second read of a source. See journal/verification-tasks.md."""
YIELD_SECONDS = 2.0
"""Shorter work cancels no task, whose calls have the lowest priority in any case."""
TAIL_INTERVAL_SECONDS = 15.0
URGENT_TAIL_INTERVAL_SECONDS = 2.0
"""New blocks are collected for this long, since each task costs at least a call for each filter."""
RANGES_PER_TASK = 512
"""Under a range cap."""
CHECK_TASK_SECONDS = 10.0
MIN_CHECK_BLOCKS = 24
URGENT_CHECK_BLOCKS = 512
CALLS_PER_SECOND_PER_TASK = 500
URGENT_TASKS_PER_WORKER = 4
RECHECK_TASKS_PER_WORKER = 3
"""Of all endpoints together. A task leaves its core idle while it loads rows or waits for a response."""
PACED_RECHECK_TASK_COUNT = 2
"""One uses the endpoint's rate while the other starts or ends."""
RARE_REPORT_SECONDS, MAX_FREQUENT_REPORTERS = 3.0, 200
"""Under a rate limit or among more tasks. A report costs a call to each endpoint, and the leader a commit."""
RANGES_PER_SCAN_STEP, SCAN_STEP_SECONDS = 100, 0.02
"""A scan of all leases and marks is used for this long, so scans take a fixed share of the leader's time."""
MAX_BACKGROUND_TASK_COUNT = 256
"""Of one pass. Each of their calls costs the leader a round trip, while it also follows the head."""
MAX_RESPONSE_AGE_SECONDS = 3.0
"""A node with a more recent response needs no probe."""
GAP_EDGE_BLOCKS = 8
MAX_GAP_COUNT = 1024
MAX_REPAIRED_BLOCKS = 64
_LEVELS = {
    VerificationMethod.RECHECK: AssuranceLevel.RECHECKED,
    VerificationMethod.BLOCK_CHECK: AssuranceLevel.PROVEN,
}
"""The required level that makes each method urgent."""


class VerificationLoad(NamedTuple):
    has_other_work: bool
    has_spare_rate: bool
    worker_count: int
    endpoints: Sequence[EndpointStatus]
    get_response_age: Callable[[str], float] = lambda _: 0.0
    """Takes a node, and returns the seconds since any endpoint has answered it."""
    get_failure_age: Callable[[int], float] = lambda _: 0.0
    """Takes an endpoint index, and returns the seconds since the start of its latest failed request."""


@dataclass
class VerificationLease:
    task: VerificationTask
    definition: ChainDefinition
    own_pass: Pass | None
    """None for a repair."""
    sequence: int
    next_block: int
    node: str = ""
    """Of its worker."""
    is_tail: bool = False
    wrong_blocks: set[int] = field(default_factory=set)
    """The task repairs them."""
    is_void: bool = False
    """A report has lost a race, or an operator's repair has begun, which is no failure of the endpoint."""


@dataclass
class _Scan:
    """The work that one pass had left at one time, less the tasks that were leased since."""

    timelines: list[SourceCoverage]
    skipped: BlockSet
    """It is claimed in each of `timelines`."""
    excluding_passes: Sequence[Pass]
    """Their leases are among `skipped`."""
    unsaved: BlockSet
    """Empty if the pass reads only the saved prefix."""
    last_block: int
    unread_block_count: int
    version: object
    expiry_time: float


def _get_unpruned_start(limits: EndpointLimits) -> int:
    """An endpoint that is excluded for an omitted log still has its blocks."""
    starts = (item.history_start for item in limits.admission.findings if item.log is None)
    return min(limits.history_start, max(starts, default=0))


class VerificationPlanner:
    def __init__(
        self,
        state: ChainState,
        endpoints: Sequence[Endpoint],
        list_endpoints_with_range: Callable[[int, int, bool], list[int]],
        create_id: Callable[[], str],
        has_portal: bool = False,
    ) -> None:
        self.leases: dict[str, VerificationLease] = {}
        self.wrong_blocks = WrongBlocks(state)
        self.rechecks, self.late_rechecks, self.block_checks = (
            [Pass(method, index, get_pass_name(method, endpoints, index)) for index in range(len(endpoints))]
            for method in (VerificationMethod.RECHECK, *_LEVELS)
        )
        self.passes = *self.rechecks, *self.late_rechecks, *self.block_checks
        self._state = state
        self._endpoints = endpoints
        self._list_endpoints_with_range = list_endpoints_with_range
        self._create_id = create_id
        self._has_portal = has_portal
        self._check_rates = list(map(CheckRate, endpoints))
        self._load = VerificationLoad(True, False, 0, ())
        self._now = math.inf
        self._awaited_blocks = "", -1
        """The version of the pending definition, and the last block that its activation waits for."""
        self._idle_seconds = self._busy_seconds = 0.0
        self._implausible_gaps: list[tuple[float, int, int]] = []
        """A heap, by the negative surprise."""
        self._scans: dict[tuple[Pass, bool], _Scan] = {}
        """By whether the definition is the active one too."""
        self._obsolescence_time = -math.inf

    def observe_load(self, load: VerificationLoad, now: float) -> None:
        seconds, self._load, self._now = max(0.0, now - self._now), load, now
        self._busy_seconds = self._busy_seconds + seconds if load.has_other_work else 0.0
        if (definition := self._state.definition) and not load.has_other_work:
            is_saved = self.get_last_block(definition) >= 0 and self._state.pending_definition is None
            self._idle_seconds += seconds * is_saved
            if self._idle_seconds < START_DELAY_SECONDS and is_saved and self._has_started(definition):
                self._idle_seconds = START_DELAY_SECONDS
        # A fault that stops all passes, such as that of a worker or the network, is no endpoint's.
        is_shared_fault = (
            all(item.is_stuck for item in self.rechecks)
            or not load.worker_count
            or not any(status.is_healthy for status in load.endpoints)
        )
        counts_silence = not (self._waits_for_fetch or is_shared_fault)
        for item, status in zip(self.rechecks, load.endpoints, strict=False):
            # The failures of an outage of the workers leave an endpoint unhealthy for a while.
            is_healthy = status.is_healthy or load.get_failure_age(item.endpoint_index) > item.outage_age
            item.record_elapsed_time(seconds, counts_silence, is_healthy)
            response_age = min(map(load.get_response_age, self._list_stuck_nodes(item)), default=None)
            delays = (other.limits.hedge_delay for other in load.endpoints if other is not status)
            item.decide_silence(response_age, min(delays, default=0.0))
        for item in self.rechecks if len(self.rechecks) > 1 and self._state.definitions else ():
            last_block = max(map(self.get_last_block, self._state.definitions))
            item.record_served_block(self._find_served_block(item, last_block), last_block, now)

    @property
    def is_idle(self) -> bool:
        """Whether no answer waits for verification, and a later search delays no retry."""
        definitions, assurance = self._state.definitions, self._state.assurance
        return (
            self._is_due
            and not (self.leases or assurance.has_wrong_block(0, MAX_BLOCK))
            and not any(item.required_level for item in definitions)
            and self._state.pending_definition is None
            and not any(item.is_failing or item.deferred for item in self.passes)
        )

    def get_last_block(self, definition: ChainDefinition) -> int:
        """Return the end of the prefix that can be verified."""
        saved_block = self._state.get_saved_block(definition)
        return -1 if saved_block is None else min(saved_block, self._get_end_block(definition))

    def get_history_start(self, own_pass: Pass) -> int:
        endpoints = self._load.endpoints
        if not endpoints:
            return 0
        limits = endpoints[own_pass.endpoint_index].limits
        if self._is_overruled(own_pass):
            return _get_unpruned_start(limits)
        if self._is_replaced(own_pass):
            return MAX_BLOCK
        return max(limits.history_start, self._get_searched_start(own_pass))

    def get_oldest_block(self) -> int:
        """Return the first block that some endpoint is not known to have pruned."""
        starts = (
            max(_get_unpruned_start(status.limits), self._get_searched_start(item))
            for status, item in zip(self._load.endpoints, self.rechecks, strict=False)
        )
        return min(starts, default=0)

    def find_uncompared_block(self, own_pass: Pass, definition: ChainDefinition) -> int:
        pruned_blocks = self._get_pruned_blocks(own_pass)
        return find_lowest_unclaimed(self._list_timelines(definition, own_pass.name, [pruned_blocks]))

    def get_compared_block(self, own_pass: Pass) -> int | None:
        """Return the block through which `own_pass` has nothing left to do."""
        if (definition := self._state.definition) is None or not self._is_enabled(own_pass, definition):
            return None
        block_number = min(
            self.find_uncompared_block(own_pass, definition) - 1, self.get_last_block(definition)
        )
        return block_number if block_number >= min(item.start_block for item in definition.sources) else None

    def allows_activation(self) -> bool:
        """Tell whether the awaited endpoints have read the blocks that were saved before the proposal."""
        if (definition := self._state.pending_definition) is None:
            return True
        if self._awaited_blocks[0] != definition.version:
            self._awaited_blocks = definition.version, self.get_last_block(definition)
        for item in self.rechecks:
            skipped = [self._get_pruned_blocks(item), *item.lacked_blocks]
            if self._awaits_all_blocks(item, definition) and find_lowest_unclaimed(
                self._list_timelines(definition, item.name, skipped)
            ) <= min(self._awaited_blocks[1], self.get_last_block(definition)):
                return False
        return True

    def lease_task(self) -> VerificationTask | None:
        for definition in self._state.definitions:
            if task := self._lease_repair(definition):
                return task
        for own_pass in sorted(self.passes, key=lambda item: item.task_count):
            for definition in self._state.definitions if self._now >= own_pass.retry_time else ():
                task = self._lease_undecided(own_pass, definition)
                if task := task or self._lease_comparison(own_pass, definition):
                    return task
        return None

    def find_obsolete_tasks(self) -> list[str]:
        """Also the tasks that have to give way to other work."""
        if self._now < self._obsolescence_time:
            return []
        self._obsolescence_time = self._get_expiry_time(len(self.leases))
        return [
            task_id
            for task_id, lease in self.leases.items()
            if not self.is_current(lease)
            or (lease.task.is_background and self._busy_seconds > YIELD_SECONDS and not lease.wrong_blocks)
        ]

    def is_current(self, lease: VerificationLease) -> bool:
        state, task = self._state, lease.task
        return (
            any(definition.version == task.definition_version for definition in state.definitions)
            and task.fetch_epoch == state.fetch_epoch
            and not lease.is_void
            and not state.is_abandoned(task.branch_epoch, task.last_block)
        )

    def release_task(self, task_id: str, error: str | None = None) -> None:
        lease = self.leases.pop(task_id)
        task, own_pass = lease.task, lease.own_pass
        if error is not None and (own_pass is None or lease.wrong_blocks):
            self.wrong_blocks.record_failure(error, self._now)
        if own_pass is None:
            return
        own_pass.task_count -= 1
        own_pass.has_searched |= task.searches_history and own_pass.history_start <= task.first_block
        if lease.next_block > task.last_block:
            if lease.is_tail:
                own_pass.tail = task.last_block, self._now
                own_pass.history_end = min(own_pass.history_end, task.last_block)
        elif error is not None and not (lease.is_void or lease.wrong_blocks):
            own_pass.failed_nodes.add(lease.node)
            own_pass.record_failure(lease.next_block, task.last_block, error, self._now)
        elif (
            error is None and lease.next_block == task.first_block
        ):  # Its worker is gone, or it was cancelled.
            own_pass.record_internal_failure(task.first_block, task.last_block)

    def decide_operations(
        self, lease: VerificationLease, report: VerificationReport
    ) -> list[Operation] | None:
        """Return the operations that save `report`, or None if its blocks have changed meanwhile."""
        task, fingerprints = lease.task, tuple(source.fingerprint for source in lease.definition.sources)
        wrong = (*(block.reference.block_number for block in report.wrong_blocks), *report.disputed_blocks)
        judged = {*wrong, *report.repaired_blocks} - lease.wrong_blocks
        if not self.is_current(lease) or any(
            self._state.assurance.has_changed_since(lease.sequence, number, number) for number in judged
        ):
            return None
        operations: list[Operation] = []
        if (own_pass := lease.own_pass) is not None:
            names = own_pass.name, self.rechecks[own_pass.endpoint_index].name
            evidence = list_evidence(lease.definition, task, report, *names, self._rechecks_proven_blocks)
            operations += (Assure(item, lease.sequence, task.fetch_epoch) for item in evidence)
        repaired = tuple(filter(self.wrong_blocks.is_repairable, report.repaired_blocks))
        for numbers, is_wrong in (wrong, True), (repaired, False):
            operations += [MarkWrongBlocks(fingerprints, numbers, is_wrong)] if numbers else []
        return operations

    def record_report(self, lease: VerificationLease, report: VerificationReport) -> None:
        """Call once the operations of `report` are committed."""
        self.wrong_blocks.record_report(lease.definition.version, report)
        lease.wrong_blocks.update(block.reference.block_number for block in report.wrong_blocks)
        if report.wrong_blocks or report.disputed_blocks or report.unconfirmed_ranges:
            self._scans.clear()
        for number in report.repaired_blocks:
            for item in self.passes:  # The one that has disputed it may never read it again.
                item.undecided.remove(number, number)
        for surprise, first_block, last_block in report.implausible_gaps:
            # A pruned history ends just below its first log, so both ends of a long gap are checked.
            edges = (
                (first_block, first_block + GAP_EDGE_BLOCKS - 1),
                (last_block - GAP_EDGE_BLOCKS + 1, last_block),
            )
            for first, last in BlockSet(
                (max(first, first_block), min(last, last_block)) for first, last in edges
            ):
                heapq.heappush(self._implausible_gaps, (-surprise, first, last))
        if len(self._implausible_gaps) > 2 * MAX_GAP_COUNT:
            self._implausible_gaps = heapq.nsmallest(MAX_GAP_COUNT, self._implausible_gaps)
        if lease.own_pass is not None:
            lease.own_pass.has_searched |= lease.task.searches_history and bool(report.compared_blocks)
            lease.next_block = report.compared_blocks[1] + 1 if report.compared_blocks else lease.next_block
            is_proof_required = (
                lease.task.method is VerificationMethod.BLOCK_CHECK and not lease.task.is_background
            )
            lease.own_pass.record_report(report, is_proof_required, self._now)
            if (
                lease.own_pass in self.late_rechecks
                and report.compared_blocks
                and not lease.own_pass.is_failing
            ):
                self.rechecks[lease.own_pass.endpoint_index].end_silence()

    def list_probed_nodes(self) -> list[str]:
        """Return the nodes that must call all endpoints, since a finished recheck makes no call."""
        return [
            node
            for nodes in map(self._list_stuck_nodes, self.rechecks)
            if all(self._load.get_response_age(node) > MAX_RESPONSE_AGE_SECONDS for node in nodes)
            for node in nodes
        ]

    def list_slow_rechecks(self) -> list[Pass]:
        """The level waits for them far longer than for the others."""
        highest_speed = max((item.blocks_per_second for item in self.rechecks), default=0.0)
        most_blocks = max((item.block_count for item in self.rechecks), default=0)
        return [item for item in self.rechecks if item.is_slow(most_blocks - item.block_count, highest_speed)]

    def decide_promotions(self) -> list[Operation]:
        prefix = 0, max(map(self.get_last_block, self._state.definitions), default=-1)
        awaited = []
        for item in self.rechecks:
            lacked = [prefix] if item.is_silent else item.lacked_blocks.list_overlaps(*prefix)
            awaited.append((item.name, [self._get_pruned_blocks(item), *lacked]))
        undecided = [blocks for item in (*self.rechecks, *self.late_rechecks) for blocks in item.undecided]
        confirming = [item.name for item in self.rechecks if not self._is_overruled(item)]
        promotions = list_promotions(self._state, confirming, awaited, undecided)
        promotions += list_waivers(self._state, self.get_oldest_block())
        return [Assure(item, self._state.sequence) for item in promotions]

    @property
    def _is_due(self) -> bool:
        return self._idle_seconds >= START_DELAY_SECONDS and not self._load.has_other_work

    @property
    def _waits_for_fetch(self) -> bool:
        """Whether all of the saved prefix is rechecked, and the blocks after it are still to be fetched."""
        return self._state.pending_definition is None and all(
            self._state.assurance.get_servable_end(RECHECKED_MARK, item.sources)
            >= self.get_last_block(item)
            < self._get_end_block(item)
            for item in self._state.definitions
        )

    @property
    def _has_fragmented_marks(self) -> bool:
        """With more ranges, the commit log would soon forget some, and they would be read again."""
        marks = map(self._state.assurance.get_coverage, (item.name for item in self.rechecks))
        counts = (max((len(blocks) for _, blocks in mark.list_sets()), default=0) for mark in marks)
        return sum(counts) + len(self.leases) > MAX_RANGE_COUNT * 3 // 4

    @property
    def _is_repair_stalled(self) -> bool:
        """A refetch with fewer rows is refused. Only verification can remove the false ones among them."""
        return bool(self._state.stall_reason) and self._state.suspect_ranges.first_pending_block < MAX_BLOCK

    @property
    def _rechecks_proven_blocks(self) -> bool:
        """A proof rests on its endpoint's `receiptsRoot`, and another endpoint may have another one."""
        return len(self._endpoints) > 1

    def _get_end_block(self, definition: ChainDefinition) -> int:
        """Return the last block that can be verified once saved. The follower has those above the base."""
        state = self._state
        return min(
            -1 if state.backfill_end_block is None else state.backfill_end_block,
            MAX_BLOCK if definition.end_block is None else definition.end_block,
            MAX_BLOCK if self._is_repair_stalled else state.suspect_ranges.first_pending_block - 1,
            *(state.get_last_checked_block(source.fingerprint) for source in definition.sources),
        )

    def _get_expiry_time(self, range_count: int) -> float:
        step_count = range_count // RANGES_PER_SCAN_STEP
        return self._now + step_count * SCAN_STEP_SECONDS if step_count else -math.inf

    def _list_stuck_nodes(self, own_pass: Pass) -> list[str]:
        """Return the nodes whose own network may be the cause of the recheck's silence."""
        if not own_pass.needs_probe or len(self.rechecks) == 1:
            return []
        leased = (lease.node for lease in self.leases.values() if lease.own_pass is own_pass)
        return sorted(own_pass.failed_nodes.union(leased))

    def _is_replaced(self, own_pass: Pass) -> bool:
        """Tell whether no range query of a recheck's endpoint works, and another endpoint has its blocks."""
        if own_pass.method is not VerificationMethod.RECHECK or not self._load.endpoints:
            return False
        limits = self._load.endpoints[own_pass.endpoint_index].limits
        return limits.admission.is_last_resort and any(
            not other.limits.admission.is_last_resort
            and other.limits.history_start <= limits.history_start
            and not other_pass.is_silent
            for other, other_pass in zip(self._load.endpoints, self.rechecks, strict=True)
        )

    def _is_overruled(self, own_pass: Pass) -> bool:
        """Tell whether the endpoint is replaced although none of its own routes has shown the omitted log."""
        return (
            self._is_replaced(own_pass)
            and self._load.endpoints[own_pass.endpoint_index].limits.history_start == MAX_BLOCK
        )

    def _can_check_blocks(self, own_pass: Pass, is_urgent: bool) -> bool:
        """Tell whether a last resort gets a block check. One that trails the others may be on a fork."""
        status = self._load.endpoints[own_pass.endpoint_index]
        best_head = max(item.head_block or 0 for item in self._load.endpoints)
        return (
            not is_urgent
            and status.is_healthy
            and status.limits.admission.workaround.reads_blocks
            and (status.head_block or 0) >= best_head - STALE_HEAD_BLOCKS
        )

    def _find_served_block(self, own_pass: Pass, last_block: int) -> int:
        """Return the highest block through `last_block` that the endpoint does not trail."""

        def is_trailing(number: int) -> bool:
            return own_pass.endpoint_index not in self._list_endpoints_with_range(MAX_BLOCK, number, True)

        if not is_trailing(last_block) or is_trailing(-1):  # It may be left out for another reason.
            return last_block
        return bisect_left(range(last_block), True, key=is_trailing) - 1

    def _has_started(self, definition: ChainDefinition) -> bool:
        """Tell whether an earlier leader has compared blocks of each source."""
        marks = [self._state.assurance.get_coverage(item.name) for item in self.rechecks]
        return all(
            any(mark.get_blocks(RecordKind.EVENTS, source.fingerprint) for mark in marks)
            for source in definition.sources
            if source.start_block <= self.get_last_block(definition)
        ) and any(mark.list_sets() for mark in marks)

    def _is_enabled(self, own_pass: Pass, definition: ChainDefinition) -> bool:
        if own_pass.method is VerificationMethod.RECHECK:
            return definition.recheck is not False or definition.required_level is AssuranceLevel.RECHECKED
        return not self._check_rates[own_pass.endpoint_index].is_disabled

    def _awaits_all_blocks(self, own_pass: Pass, definition: ChainDefinition) -> bool:
        """A config that raises the level to "rechecked" waits for an endpoint that has been added since."""
        return (
            own_pass in self.rechecks
            and len(self.rechecks) > 1
            and not own_pass.is_silent
            and is_recheck_new(self._state, definition)
        )

    def _drops_timestamps(self, definition: ChainDefinition) -> bool:
        """Tell whether a fetch drops the timestamps that a recheck would have to compare with headers."""
        return (
            (len(self._endpoints) > 1 or self._has_portal)
            and definition.block_timestamps
            and definition.required_level is AssuranceLevel.RECHECKED
            and not is_recheck_new(self._state, definition)
        )

    def _needs_search(self, own_pass: Pass, definition: ChainDefinition) -> bool:
        """See `VerificationTask.searches_history`."""
        is_due = own_pass.is_failing or not own_pass.has_searched
        if not (is_due and own_pass in self.rechecks):
            return False
        return is_recheck_new(self._state, definition) or bool(
            list_returning_sources(self._state, definition)
        )

    def _is_urgent(self, own_pass: Pass, definition: ChainDefinition) -> bool:
        if self._is_repair_stalled and own_pass.method is VerificationMethod.RECHECK:
            return self._is_enabled(own_pass, definition)
        level = definition.required_level
        get_last_block = self._get_end_block if own_pass in self.rechecks else self.get_last_block
        return self._awaits_all_blocks(own_pass, definition) or (
            level is _LEVELS[own_pass.method]
            and own_pass not in self.late_rechecks
            and self._state.assurance.get_servable_end(LEVEL_MARKS[level], definition.sources)
            < get_last_block(definition)
        )

    def _get_searched_start(self, own_pass: Pass) -> int:
        """Nothing repeats the search after the activation that it was made for."""
        return own_pass.history_start if self._state.pending_definition else 0

    def _get_pruned_blocks(self, own_pass: Pass) -> BlockRange:
        return 0, self.get_history_start(own_pass) - 1

    def _list_timelines(
        self,
        definition: ChainDefinition,
        mark: str,
        skipped: Iterable[BlockRange],
        skips_rechecked_blocks: bool = False,
    ) -> list[SourceCoverage]:
        reads_proven_blocks = self._rechecks_proven_blocks and any(
            item.name == mark for item in self.rechecks
        )
        marks = [mark] if reads_proven_blocks else [mark, PROVEN_MARK]
        marks = [mark, RECHECKED_MARK, WAIVED_MARK] if skips_rechecked_blocks else marks
        coverages = [self._state.assurance.get_coverage(name) for name in marks]
        skipped_blocks = skipped if isinstance(skipped, BlockSet) else BlockSet(skipped)
        # Compared and leased blocks alternate once for each task, and mostly alike for all sources.
        memos: defaultdict[object, BlockSet] = defaultdict(BlockSet)
        return [
            timeline._replace(
                claimed=(*timeline.claimed, skipped_blocks),
                memo=memos[tuple(blocks.get_bounds() for blocks in timeline.claimed)],
            )
            for timeline in list_timelines(definition, RecordKind, coverages)
        ]

    def _iterate_leased_blocks(self, passes: Sequence[Pass]) -> Iterator[BlockRange]:
        leases = (lease for lease in self.leases.values() if lease.own_pass in passes)
        return ((lease.next_block, lease.task.last_block) for lease in leases)

    def _get_max_task_count(self, own_pass: Pass, is_urgent: bool) -> int:
        """0 while the pass has to wait."""
        load, rate = self._load, self._check_rates[own_pass.endpoint_index]
        is_check = own_pass.method is VerificationMethod.BLOCK_CHECK
        if not (is_urgent or self._is_due or (is_check and rate.is_configured and not load.has_other_work)):
            return 0
        if own_pass.is_failing:
            return 1
        if not load.has_spare_rate:
            return PACED_RECHECK_TASK_COUNT if is_urgent and not is_check else 1
        if is_check and not is_urgent:
            return min(load.worker_count, math.ceil(rate.rate / CALLS_PER_SECOND_PER_TASK))
        if not is_urgent:
            return min(load.worker_count, MAX_BACKGROUND_TASK_COUNT)
        if is_check:
            return load.worker_count * URGENT_TASKS_PER_WORKER
        return load.worker_count * math.ceil(RECHECK_TASKS_PER_WORKER / len(self.rechecks))

    def _scan_blocks(self, own_pass: Pass, definition: ChainDefinition, is_urgent: bool) -> _Scan:
        """An earlier scan only leaves out work that has appeared since, or repeats some that was done."""
        state, key = self._state, (own_pass, definition is self._state.definition)
        version = definition.version, is_urgent, state.coverage.removal_count, state.branch_epoch
        if (scan := self._scans.get(key)) and scan.version == version and self._now < scan.expiry_time:
            return scan
        last_block, unsaved = self.get_last_block(definition), BlockSet()
        # One proof is enough, and the blocks that a block check has left unproven need another attempt.
        is_proof_required = is_urgent and own_pass.method is VerificationMethod.BLOCK_CHECK
        same_passes = [item for item in self.passes if item.name == own_pass.name]
        excluding_passes = self.block_checks if is_proof_required else same_passes
        leased = self._iterate_leased_blocks(excluding_passes)
        marked = state.assurance.collect_blocks(WRONG_MARK, definition.sources)
        ranges = [self._get_pruned_blocks(own_pass), *leased, *marked]
        if own_pass in self.late_rechecks:
            ranges += self.rechecks[own_pass.endpoint_index].deferred
            awaited_block = find_lowest_unclaimed(
                self._list_timelines(definition, own_pass.name, ranges, True)
            )
            last_block = min(last_block, awaited_block - 1)
        elif is_urgent and own_pass in self.rechecks and not self._has_fragmented_marks:
            # A task needs the children of all sources.
            frontier = state.coverage.get_frontier(definition, get_child_source_mask(definition))
            unsaved = state.coverage.find_missing_blocks(definition)
            unsaved.add(min(frontier + 1, MAX_BLOCK), MAX_BLOCK)
            unsaved.remove(0, last_block)
            own_pass.growing_ranges = [
                (first, last)
                for first, last in own_pass.growing_ranges
                if last > last_block and unsaved.overlaps(last + 1, last + 1)
            ]
            last_block = self._get_end_block(definition)
        skipped = BlockSet([*ranges, *own_pass.deferred])
        timelines = self._list_timelines(
            definition,
            PROVEN_MARK if is_proof_required else own_pass.name,
            skipped,
            own_pass in self.rechecks and not self._awaits_all_blocks(own_pass, definition),
        )
        unread_block_count = count_unclaimed_blocks(timelines, last_block) if unsaved else MAX_BLOCK
        for blocks in (*unsaved, *own_pass.growing_ranges) if unsaved else ():
            skipped.add(*blocks)
        expiry_time = self._get_expiry_time(max(len(self.leases), len(unsaved)))
        self._scans[key] = _Scan(
            timelines,
            skipped,
            excluding_passes,
            unsaved,
            last_block,
            unread_block_count,
            version,
            expiry_time,
        )
        return self._scans[key]

    def _lease_comparison(self, own_pass: Pass, definition: ChainDefinition) -> VerificationTask | None:
        is_urgent = self._is_urgent(own_pass, definition)
        if not (is_urgent or self._is_enabled(own_pass, definition)):
            return None
        max_count = self._get_max_task_count(own_pass, is_urgent)
        if own_pass.task_count >= (
            min(1, max_count) if self._needs_search(own_pass, definition) else max_count
        ):
            return None
        scan = self._scan_blocks(own_pass, definition, is_urgent)
        first_block, last_block = find_lowest_unclaimed(scan.timelines), scan.last_block
        may_resume = is_urgent or first_block > min(last_block, own_pass.tail[0])
        if may_resume and own_pass.resume_deferred_blocks(self._now, is_urgent):
            self._scans.clear()
            return self._lease_comparison(own_pass, definition)
        interval = URGENT_TAIL_INTERVAL_SECONDS if is_urgent else TAIL_INTERVAL_SECONDS
        own_pass.is_unavailable = False
        if first_block > last_block and own_pass in self.rechecks:
            own_pass.record_no_work()
        if first_block > last_block or (
            first_block > own_pass.tail[0] and self._now < own_pass.tail[1] + interval
        ):
            return None
        if is_recheck := own_pass.method is VerificationMethod.RECHECK:
            if (gap := self._plan_recheck(own_pass, definition, scan)) is None:
                return None
            options: dict[str, Any] = {"excess_rates": dict(own_pass.excess_rates)}
            options["confirms_timestamps"] = is_urgent and self._drops_timestamps(definition)
            options["searches_history"] = self._needs_search(own_pass, definition)
        else:
            first_block, end_block, options = self._plan_block_check(
                own_pass, scan.timelines, first_block, is_urgent
            )
            options["earliest_records"] = find_earliest_records(self._state, definition)
            gap = find_gap(scan.timelines, first_block, min(end_block, last_block))
        # Only a range query clears the failure of one, and after the backfill only the recheck sends any.
        # The pool leaves out a last resort beside any other endpoint. `get_history_start` decides for those.
        limits = self._load.endpoints[own_pass.endpoint_index].limits
        while not (
            (limits.admission.is_last_resort and (is_recheck or self._can_check_blocks(own_pass, is_urgent)))
            or own_pass.endpoint_index in self._list_endpoints(*gap[:2], includes_unhealthy=is_recheck)
        ):
            if gap.last_block <= gap.first_block:
                own_pass.is_unavailable = gap.first_block <= self.get_last_block(definition)
                return None
            gap = gap._replace(last_block=(gap.first_block + gap.last_block) // 2)
        if is_recheck and (limits.has_rate_limit or len(self.leases) >= MAX_FREQUENT_REPORTERS):
            options["report_seconds"] = RARE_REPORT_SECONDS
        lease = self._add_lease(definition, gap, own_pass, own_pass.endpoint_index, not is_urgent, **options)
        lease.is_tail = lease.task.last_block == last_block
        own_pass.task_count += 1
        for other_scan in self._scans.values():
            if own_pass in other_scan.excluding_passes:
                other_scan.skipped.add(gap.first_block, lease.task.last_block)
        scan.unread_block_count -= lease.task.last_block - gap.first_block + 1
        return lease.task

    def _plan_recheck(self, own_pass: Pass, definition: ChainDefinition, scan: _Scan) -> Gap | None:
        """Pass over the ranges that a fetch is still extending, since each task wastes calls at its end."""
        limits = self._load.endpoints[own_pass.endpoint_index].limits
        max_range, interval, block_limit = limits.max_range, TAIL_INTERVAL_SECONDS, MAX_BLOCK
        if not limits.has_rate_limit:
            # The tasks shrink with the work that is left, so that the workers end together.
            block_limit = scan.unread_block_count // max(1, self._load.worker_count)
            interval = URGENT_TAIL_INTERVAL_SECONDS
        while (first_block := find_lowest_unclaimed(scan.timelines)) <= scan.last_block:
            end_block = first_block + RANGES_PER_TASK * max_range - 1 if max_range else MAX_BLOCK
            gap = find_gap(scan.timelines, first_block, min(end_block, scan.last_block))
            last_block, _ = select_records(self._state, definition, gap, own_pass.task_row_count, block_limit)
            if last_block == scan.last_block or not scan.unsaved.overlaps(last_block + 1, last_block + 1):
                return gap._replace(last_block=last_block)
            if last_block == self.get_last_block(definition) and self._now >= own_pass.prefix_time + interval:
                own_pass.prefix_time = self._now
                return gap
            own_pass.growing_ranges.append((first_block, last_block))
            scan.skipped.add(first_block, last_block)
        return None

    def _lease_undecided(self, own_pass: Pass, definition: ChainDefinition) -> VerificationTask | None:
        """Only a proof raises the level of such blocks, so this does not depend on the block check's rate."""
        if own_pass.method is VerificationMethod.RECHECK or own_pass.task_count or self._load.has_other_work:
            return None
        assurance, last_block = self._state.assurance, self.get_last_block(definition)
        undecided = assurance.collect_blocks(UNDECIDED_MARK, definition.sources)
        undecided.remove(last_block + 1, MAX_BLOCK)
        if (number := own_pass.take_undecided_block(undecided, self._now)) is None:
            return None
        end_block = min(number + UNDECIDED_BLOCKS_PER_TASK, undecided.find_first_missing(number)) - 1
        if own_pass.endpoint_index not in self._list_endpoints(number, end_block):
            return None
        gap = find_gap(list_timelines(definition, RecordKind, [Coverage()]), number, end_block)
        own_pass.task_count += 1
        return self._add_lease(definition, gap, own_pass, own_pass.endpoint_index, True).task

    def _plan_block_check(
        self, own_pass: Pass, timelines: Sequence[SourceCoverage], first_block: int, is_urgent: bool
    ) -> tuple[int, int, dict[str, Any]]:
        """Return the first and the last block of the next task, and its further fields."""
        options: dict[str, Any] = {"pruned_blocks": dict(own_pass.pruned_blocks)}
        if is_urgent:
            block_count = MIN_CHECK_BLOCKS if own_pass.is_failing else URGENT_CHECK_BLOCKS
            return first_block, first_block + block_count - 1, options
        rate, sets = (
            self._check_rates[own_pass.endpoint_index],
            self._state.assurance.get_coverage(own_pass.name),
        )
        checked_count = max(
            (sum(last - first + 1 for first, last in item) for _, item in sets.list_sets()), default=0
        )
        weight = max(own_pass.call_weight, rate.block_weight * checked_count)
        rate.update_rate(self._load.endpoints[own_pass.endpoint_index], weight, self._now)
        options["is_rate_weighted"] = not rate.is_configured
        options["calls_per_second"] = rate.rate / self._get_max_task_count(own_pass, False)
        while self._implausible_gaps:
            _, gap_start, gap_end = heapq.heappop(self._implausible_gaps)
            gap_start = min(
                timeline.find_unclaimed(max(gap_start, timeline.start_block)) for timeline in timelines
            )
            if gap_start <= min(gap_end, *map(self.get_last_block, self._state.definitions)):
                return gap_start, gap_end, options
        block_count = int(options["calls_per_second"] * CHECK_TASK_SECONDS / rate.block_cost)
        return first_block, first_block + max(MIN_CHECK_BLOCKS, block_count) - 1, options

    def _lease_repair(self, definition: ChainDefinition) -> VerificationTask | None:
        """The tasks that find wrong blocks repair them. This is for those that have not got that far."""
        numbers = self.wrong_blocks.list_marked_blocks(definition, MAX_REPAIRED_BLOCKS)
        if (
            not numbers
            or self._now < self.wrong_blocks.retry_time
            or any(lease.wrong_blocks or lease.own_pass is None for lease in self.leases.values())
        ):
            return None
        saved_block = self._state.get_saved_block(definition)
        if saved_block is None or not (numbers := [number for number in numbers if number <= saved_block]):
            return None
        if not (indexes := self._list_settling_endpoints(numbers[0])):
            self.wrong_blocks.record_failure("no endpoint has it", self._now)
            return None
        last_block, _ = select_records(self._state, definition, Gap(numbers[0], numbers[-1], 0, 0))
        known = self.wrong_blocks.get_settled_logs(definition.version, numbers[0], last_block)
        settled_logs = {number: known.get(number) for number in numbers if number <= last_block}
        gap = Gap(numbers[0], last_block, 0, 0)
        marked = self._state.assurance.collect_blocks(WRONG_MARK, definition.sources)
        run_ends = tuple({marked.find_first_missing(number) - 1 for number in settled_logs})
        return self._add_lease(
            definition, gap, None, indexes[0], False, settled_logs=settled_logs, marked_run_ends=run_ends
        ).task

    def _list_endpoints(
        self, first_block: int, last_block: int, includes_unhealthy: bool = False
    ) -> list[int]:
        """Without a healthy endpoint, it returns the others too."""
        indexes = self._list_endpoints_with_range(first_block, last_block, includes_unhealthy)
        return indexes or self._list_endpoints_with_range(first_block, last_block, True)

    def _list_settling_endpoints(self, block_number: int) -> list[int]:
        """An endpoint that is kept from serving ranges may still have receipts that pass the root."""
        indexes = self._list_endpoints(block_number, block_number)
        return indexes + [
            index
            for index, status in enumerate(self._load.endpoints)
            if status.is_healthy and index not in indexes and status.limits.history_start > block_number
        ]

    def _add_lease(
        self,
        definition: ChainDefinition,
        gap: Gap,
        own_pass: Pass | None,
        endpoint_index: int,
        is_background: bool,
        **options: Any,
    ) -> VerificationLease:
        state, disputed = self._state, self.wrong_blocks.disputed_blocks
        row_limit = own_pass.task_row_count if own_pass else 0
        last_block, records = select_records(state, definition, gap, row_limit)
        indexes = sorted({endpoint_index, *self._list_settling_endpoints(gap.first_block)})
        # An unhealthy or trailing endpoint may have the blocks by now, and none is settled in its absence.
        indexes = sorted({*indexes, *self._list_endpoints(gap.first_block, -1, True)})
        task = VerificationTask(
            id=self._create_id(),
            chain=definition.key,
            definition_version=definition.version,
            branch_epoch=state.branch_epoch,
            fetch_epoch=state.fetch_epoch,
            method=own_pass.method if own_pass else VerificationMethod.REPAIR,
            endpoint_index=endpoint_index,
            first_block=gap.first_block,
            last_block=last_block,
            event_mask=gap.event_mask,
            child_mask=gap.child_mask,
            records=records,
            limits={index: self._load.endpoints[index].limits for index in indexes},
            has_excluded_endpoint=any(
                status.limits.history_start <= gap.first_block and not status.limits.admission.is_last_resort
                for index, status in enumerate(self._load.endpoints)
                if index not in indexes
            ),
            is_background=is_background,
            is_repair_pending=self.wrong_blocks.is_repair_pending(gap.first_block, last_block),
            disputed_blocks={
                key: count for key, count in disputed.items() if gap.first_block <= key <= last_block
            },
            **options,
        )
        self.leases[task.id] = VerificationLease(task, definition, own_pass, state.sequence, task.first_block)
        return self.leases[task.id]
