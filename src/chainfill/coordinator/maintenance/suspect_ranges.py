"""Repairs the blocks of an endpoint that has omitted logs, with the watermark below the incomplete ones.

No I/O and no clock.
The ranges and their progress are in the commit log, so a new leader continues their repair.
Saved blocks above `end_block` cannot be fetched, so their range stays without a request until that is raised.
"""

import logging
from collections.abc import Callable, Collection, Iterable, Sequence

import msgspec

from chainfill.coordinator.maintenance.repair.tracker import RepairTracker
from chainfill.metastore.assurance import PROVEN_MARK
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import (
    DiscardFetches,
    RecordKind,
    RepairProgress,
    SetSuspectRanges,
    SuspectRange,
)
from chainfill.metastore.operations import Operation
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.model.config.model import MAX_BLOCK
from chainfill.protocol import VerificationMethod
from chainfill.rpc.endpoints.omission_stats import EndpointOmissionStats
from chainfill.rpc.endpoints.unconfirmed_ranges import BlockRange

logger = logging.getLogger(__name__)

MAX_PROGRESS_BYTES = 64 << 10
"""Above it, the earlier progress stays in the log."""


def list_due_ranges(state: ChainState, ranges: Iterable[SuspectRange]) -> list[SuspectRange]:
    """Return those of `ranges` that do not lie above `end_block`."""
    return [blocks for blocks in ranges if blocks.first_block <= _get_end_block(state)]


def _get_end_block(state: ChainState) -> int:
    end_blocks = (MAX_BLOCK if item.end_block is None else item.end_block for item in state.definitions)
    return max(end_blocks, default=MAX_BLOCK)


class SuspectRanges:
    def __init__(
        self,
        chain_key: str,
        state: ChainState,
        tracker: RepairTracker,
        list_omission_stats: Callable[[], Sequence[EndpointOmissionStats]],
        recheck_marks: Sequence[str] = (),
    ) -> None:
        """`recheck_marks` has for each endpoint the mark of the blocks that it has rechecked."""
        self._recheck_marks = recheck_marks
        self._chain_key = chain_key
        self._state = state
        self._tracker = tracker
        self._list_omission_stats = list_omission_stats
        self._uncommitted: list[tuple[EndpointOmissionStats, SuspectRange]] = []
        self._saved_ranges: list[BlockRange | None] = []

    def resume_repairs(self) -> None:
        for blocks in list_due_ranges(self._state, self._state.suspect_ranges.ranges):
            self._resume_request(blocks)

    def needs_saved_findings(self, operations: Sequence[Operation]) -> bool:
        """Tell whether the endpoints' findings must be written together with `operations`."""
        states = [stats.admission for stats in self._list_omission_stats()]
        ranges = [blocks for state in states for blocks in (state.served_blocks, state.unconfirmed_blocks)]
        has_changed, self._saved_ranges = ranges != self._saved_ranges, ranges
        return has_changed or any(
            isinstance(operation, SetSuspectRanges | DiscardFetches) for operation in operations
        )

    def decide_additions(self) -> list[Operation]:
        """Return the operation that saves the endpoints' new suspect ranges, if they have any."""
        for index, stats in enumerate(self._list_omission_stats()):
            if (suspect_blocks := stats.admission.suspect_blocks) is not None:
                stats.admission.suspect_blocks = self._exclude_verified_blocks(index, suspect_blocks)
        self._uncommitted = [
            (stats, SuspectRange(*blocks, is_incomplete=blocks == stats.admission.suspect_blocks))
            for stats in self._list_omission_stats()
            for blocks in stats.list_suspect_ranges()
        ]
        if not (added := {blocks for _, blocks in self._uncommitted}):
            return []
        saved = self._state.suspect_ranges
        first_block = min(
            saved.first_pending_block,
            self._get_first_incomplete_block(added),
            self._tracker.get_first_inconsistent_block(),
        )
        ranges = saved.ranges | added
        return [SetSuspectRanges(ranges, first_block, self._export_progress(ranges, restarted=added))]

    def decide_progress(self) -> list[Operation]:
        """Return the operations that move the watermark with the progress of the repairs."""
        saved = self._state.suspect_ranges
        ranges = set(saved.ranges)
        marks: list[Operation] = []
        # The request that has found a changed creation above `end_block` ends without its other records.
        creations = self._list_deferred_ranges(
            SuspectRange(*blocks, is_incomplete=True) for blocks in self._tracker.list_creation_changes()
        )
        due_ranges = list_due_ranges(self._state, ranges)
        for blocks in saved.ranges:
            if blocks not in due_ranges and not self._tracker.has_request(self._create_request(blocks)):
                continue
            if self._get_first_pending_block(blocks) == MAX_BLOCK:
                marks += self._tracker.finish_request(self._create_request(blocks))
                ranges.remove(blocks)
                ranges.update(self._list_deferred_ranges([blocks]))
        # A new leader may repeat some work, which is no reason to lower the watermark.
        first_block = max(saved.first_pending_block, self._get_first_incomplete_block(ranges))
        first_block = min(first_block, self._tracker.get_first_inconsistent_block())
        first_block = min([first_block, *(blocks.first_block for blocks in creations)])
        if first_block > saved.first_pending_block:
            # A removed source may return before the repair ends, when the watermark has passed its blocks.
            for blocks in list_due_ranges(self._state, ranges):
                if blocks.is_incomplete:
                    marks += self._tracker.list_unchecked_marks(self._resume_request(blocks))
        ranges.update(creations)
        update = SetSuspectRanges(frozenset(ranges), first_block, self._export_progress(ranges))
        return marks if update == saved else [*marks, update]

    def handle_commit(self, operation: Operation) -> None:
        if isinstance(operation, SetSuspectRanges):
            for stats, blocks in self._uncommitted:
                bounds = _get_bounds(blocks)
                logger.warning("Repairing blocks %d to %d of chain %s", *bounds, self._chain_key)
                # This also restarts the repair of a range that has become suspect again.
                self._tracker.add_request(self._create_request(blocks))
                stats.discard_suspect_range(bounds)
            self._uncommitted = []

    def _exclude_verified_blocks(self, endpoint_index: int, blocks: BlockRange) -> BlockRange | None:
        """Raise the start past the saved blocks that are proven, or that another endpoint has rechecked.

        That may be a removed one of another host, whose blocks the endpoint has only inherited.
        """
        own_hosts = {
            mark.partition("#")[0] for mark in self._recheck_marks[endpoint_index : endpoint_index + 1]
        }
        marks = [
            PROVEN_MARK,
            *(mark for index, mark in enumerate(self._recheck_marks) if index != endpoint_index),
            *(
                mark
                for mark in self._state.assurance.list_passes()
                if mark.startswith(VerificationMethod.RECHECK) and mark.partition("#")[0] not in own_hosts
            ),
        ]
        sources = [source for definition in self._state.definitions for source in definition.parts.sources]
        last_block = (
            max(self._state.assurance.get_prefix_end(mark, sources) for mark in marks) if sources else -1
        )
        return (max(blocks[0], last_block + 1), blocks[1]) if last_block < blocks[1] else None

    def _create_request(self, blocks: SuspectRange) -> RepairRequest:
        return RepairRequest(self._chain_key, None, blocks.first_block, blocks.last_block)

    def _get_first_incomplete_block(self, ranges: Iterable[SuspectRange]) -> int:
        incomplete = [item for item in ranges if item.is_incomplete]
        pending_blocks = map(self._get_first_pending_block, list_due_ranges(self._state, incomplete))
        deferred_blocks = (item.first_block for item in self._list_deferred_ranges(incomplete))
        return min([MAX_BLOCK, *pending_blocks, *deferred_blocks])

    def _list_deferred_ranges(self, ranges: Iterable[SuspectRange]) -> list[SuspectRange]:
        """Return the parts of `ranges` above `end_block` that have saved events."""
        end_block = _get_end_block(self._state)
        parts = (
            msgspec.structs.replace(item, first_block=max(item.first_block, end_block + 1))
            for item in ranges
            if item.last_block > end_block
        )
        return [item for item in parts if self._state.get_records(RecordKind.EVENTS, *_get_bounds(item))]

    def _get_first_pending_block(self, blocks: SuspectRange) -> int:
        return self._tracker.get_first_pending_block(self._resume_request(blocks))

    def _resume_request(self, blocks: SuspectRange) -> RepairRequest:
        request = self._create_request(blocks)
        if not self._tracker.has_request(request):
            self._tracker.add_request(request)
            if progress := self._state.suspect_ranges.progress.get(_get_bounds(blocks)):
                self._tracker.import_progress(request, progress)
        return request

    def _export_progress(
        self, ranges: Iterable[SuspectRange], restarted: Collection[SuspectRange] = ()
    ) -> dict[BlockRange, RepairProgress]:
        """The `restarted` ranges keep only their creation events."""
        progress = {
            _get_bounds(item): self._tracker.export_progress(self._resume_request(item))
            for item in list_due_ranges(self._state, ranges)
        }
        if len(msgspec.msgpack.encode(_exclude_empty_progress(progress))) > MAX_PROGRESS_BYTES:
            saved = self._state.suspect_ranges.progress
            progress = {
                bounds: _keep_creation_events(saved.get(bounds, RepairProgress()), item)
                for bounds, item in progress.items()
            }
        for bounds in map(_get_bounds, restarted):
            progress[bounds] = _select_creation_events(progress[bounds])
        return _exclude_empty_progress(progress)


def _get_bounds(blocks: SuspectRange) -> BlockRange:
    return blocks.first_block, blocks.last_block


def _keep_creation_events(earlier: RepairProgress, current: RepairProgress) -> RepairProgress:
    """The repaired blocks of `earlier` may include a creation event that was added since."""
    selected = _select_creation_events(current)
    return earlier if _select_creation_events(earlier) == selected else selected


def _select_creation_events(progress: RepairProgress) -> RepairProgress:
    return RepairProgress(added_blocks=progress.added_blocks, creation_changes=progress.creation_changes)


def _exclude_empty_progress(progress: dict[BlockRange, RepairProgress]) -> dict[BlockRange, RepairProgress]:
    return {bounds: item for bounds, item in progress.items() if item != RepairProgress()}
