"""Gives a stall reason for a watermark that stands still or falls behind, whatever the cause. No I/O.

The other reasons need a recorded failure, which a hang lacks. See journal/bug-stall-without-reason.md.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Collection, Hashable
from dataclasses import dataclass, field
from typing import NamedTuple

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import BlockSet, select_sources
from chainfill.metastore.operations import Append, Assure, Operation, Repair
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.protocol import Task, TaskStatus, VerificationMethod

PROGRESS_TIMEOUT_SECONDS = 30.0
LAG_WINDOW_SECONDS = 30.0
SAMPLE_INTERVAL_SECONDS = 1.0
COUNTED_FETCH_COUNT = 2
"""Further fetches of the same blocks without a commit are a retry loop, and no progress."""


class _Sample(NamedTuple):
    time: float
    watermark: int
    head_block: int
    backlog_block_count: int
    """Those above the watermark plus those that are unsaved, so that it falls in a backfill out of order."""


@dataclass
class _Watch:
    """Of one definition."""

    definition: ChainDefinition
    watermark: int
    horizon_block: int
    """Work above it is no progress, since new blocks would hide a hang at an old one for good."""
    progress_time: float
    header_block: int
    samples: deque[_Sample] = field(default_factory=deque)
    is_falling_behind: bool = False


class WatermarkMonitor:
    def __init__(self, state: ChainState, has_header: Callable[[int], bool]) -> None:
        """`has_header` tells whether the follower has fetched a header with that number."""
        self._state = state
        self._has_header = has_header
        self._watches: dict[str, _Watch] = {}
        """By version, of the definitions that have had a head to reach."""
        self._fetches: defaultdict[Hashable, list[BlockSet]] = defaultdict(
            lambda: [BlockSet() for _ in range(COUNTED_FETCH_COUNT)]
        )

    def record_commit(self, operation: Operation, now: float) -> None:
        match operation:
            case Append(record) | Repair(record):
                if self._record_progress(record.sources, record.first_block, record.last_block, now):
                    self._fetches.clear()
            case Assure(evidence):
                # The block check goes on for months at its own pace.
                is_recheck = any(name.startswith(VerificationMethod.RECHECK) for name in evidence.passes)
                level = AssuranceLevel.RECHECKED if is_recheck else AssuranceLevel.PROVEN
                self._record_progress(
                    evidence.fingerprints, evidence.first_block, evidence.last_block, now, level
                )

    def record_status(self, task: Task, previous: TaskStatus, status: TaskStatus, now: float) -> None:
        """Under a low rate limit, a task fetches for minutes between two commits."""
        if all(now - watch.progress_time < SAMPLE_INTERVAL_SECONDS for watch in self._watches.values()):
            return
        if (watch := self._watches.get(task.definition_version)) is None or task.is_merge:
            return
        sources = select_sources(watch.definition, task.event_mask | task.child_mask)
        stages = (
            (previous.next_block - 1, status.next_block - 1),
            (previous.scanned_block, status.scanned_block),
        )
        for stage, (previous_block, block) in enumerate(stages):
            fetches = self._fetches[stage, task.definition_version, task.event_mask, task.child_mask]
            blocks = next((item for item in fetches if not item.overlaps(block, block)), None)
            if blocks is not None and block > max(previous_block, task.first_block - 1):
                blocks.add(task.first_block, block)
                fingerprints = [source.fingerprint for source in sources]
                self._record_progress(fingerprints, task.first_block, task.last_block, now)

    def describe_stall(self, now: float) -> str | None:
        """Call at least once a second."""
        state = self._state
        if state.head_report is None:
            return None
        self._watches = {
            item.version: self._update_watch(item, state.head_report.head_block, now)
            for item in state.definitions
        }
        for watch in self._watches.values():
            subject = "the watermark" if watch.definition is state.definitions[0] else "the new config"
            if now - watch.progress_time > PROGRESS_TIMEOUT_SECONDS:
                symptom = f"has made no progress for over {PROGRESS_TIMEOUT_SECONDS:.0f} s"
                return f"{subject} {symptom}: block {watch.watermark + 1} waits for {self._name_stage(watch)}"
            if watch.is_falling_behind:
                return f"{subject} falls further behind the head: it waits for {self._name_stage(watch)}"
        return None

    def _record_progress(
        self,
        fingerprints: Collection[str],
        first_block: int,
        last_block: int,
        now: float,
        level: AssuranceLevel = AssuranceLevel.FETCHED,
    ) -> bool:
        """Return whether any watermark waits for work of `level` in these blocks."""
        watches = [
            watch
            for watch in self._watches.values()
            if first_block <= watch.horizon_block
            and last_block > watch.watermark
            and level <= watch.definition.required_level
            and any(source.fingerprint in fingerprints for source in watch.definition.sources)
        ]
        for watch in watches:
            watch.progress_time = now
        return bool(watches)

    def _update_watch(self, definition: ChainDefinition, head_block: int, now: float) -> _Watch:
        state = self._state
        start_block = min(source.start_block for source in definition.sources)
        if (watermark := state.get_watermark(definition)) is None:
            watermark = start_block - 1
        head_block = min(head_block, MAX_BLOCK if definition.end_block is None else definition.end_block)
        watch = self._watches.get(definition.version) or _Watch(definition, watermark, -1, now, -1)
        if watermark != watch.watermark or watermark >= min(head_block, watch.horizon_block):
            base_block = -1 if state.backfill_end_block is None else state.backfill_end_block
            watch.watermark, watch.progress_time = watermark, now
            watch.horizon_block = base_block if watermark < base_block else head_block
        watch.definition = definition
        if state.tip is not None and watermark == state.tip.number:
            # A catch-up fetches its headers before it saves a block.
            watch.header_block = max(watch.header_block, watermark)
            while watch.header_block < watch.horizon_block and self._has_header(watch.header_block + 1):
                watch.header_block, watch.progress_time = watch.header_block + 1, now
                if watermark == state.backfill_end_block:
                    watch.samples.clear()  # The lag grows until the first catch-up has its headers.
        if not watch.samples or now - watch.samples[-1].time >= SAMPLE_INTERVAL_SECONDS:
            # A catch-up reports the head that it has linked, which may be an earlier one.
            head_block = max(head_block, watch.samples[-1].head_block if watch.samples else 0)
            lag = max(0, head_block - watermark)
            unsaved = state.coverage.find_missing_blocks(definition) if lag else BlockSet()
            count = sum(last + 1 - first for first, last in unsaved.list_overlaps(watermark + 1, head_block))
            watch.samples.append(_Sample(now, watermark, head_block, lag + count))
            while len(watch.samples) > 1 and now - watch.samples[1].time >= 2 * LAG_WINDOW_SECONDS:
                watch.samples.popleft()
            watch.is_falling_behind = _is_falling_behind(watch)
        return watch

    def _name_stage(self, watch: _Watch) -> str:
        state, definition = self._state, watch.definition
        number, saved_block = watch.watermark + 1, state.get_saved_block(definition)
        is_new_block = state.backfill_end_block is None or number > state.backfill_end_block
        if number >= state.get_first_incomplete_block(definition):
            return "its repair"
        if saved_block is None or number > saved_block:
            return "the leader's read of new blocks" if is_new_block else "the workers' fetch"
        if definition.required_level is AssuranceLevel.PROVEN:
            return "its proof"
        return "the leader's second read of new blocks" if is_new_block else "the workers' recheck"


def _is_falling_behind(watch: _Watch) -> bool:
    """The backlog has grown in two windows, and not for a watermark that awaits one long task."""
    oldest, newest = watch.samples[0], watch.samples[-1]
    middle = next(item for item in watch.samples if newest.time - item.time <= LAG_WINDOW_SECONDS)
    if newest.watermark >= middle.head_block or newest.backlog_block_count <= middle.backlog_block_count:
        return False
    return watch.is_falling_behind or (
        newest.time - oldest.time >= 2 * LAG_WINDOW_SECONDS
        and oldest.backlog_block_count < middle.backlog_block_count < newest.backlog_block_count
        and oldest.watermark < middle.watermark
    )
