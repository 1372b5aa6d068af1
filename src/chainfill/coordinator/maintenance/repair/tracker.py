"""Which records each repair request still has to fetch again. No I/O and no clock.

Rules:

- A request is tracked as blocks per source, not as record ids, so merges and rollbacks need no bookkeeping.
- An attempt replaces a whole record, but a worker fetches only its pending blocks: the others may be pruned.
- Only an attempt that started after a request counts for it. An earlier one may hold the wrong rows.
- Likewise, a task may hold wrong rows for blocks that have no record yet, so a request waits for those.
- Changed rows are committed only once two attempts have fetched the same.
- A record whose attempt has failed is retried with exponential backoff.
- A creation shows in several records, which are replaced one by one. So once a request finds a changed one,
  it includes them all, and from that block on the watermark stays below the blocks that it has yet to fetch.
- An operator's request is abandoned if it needs blocks that every endpoint has pruned, or if only
  records are left whose removals of events are refused.
- A record is repaired if a definition needs some of its blocks. Otherwise it stays: its object may return.
- Removed sources keep their rows. Those that may be wrong are marked, and repaired when they are used again.
- A new leader continues a request from its `RepairProgress`.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from itertools import product
from typing import NamedTuple

from chainfill.coordinator.maintenance.repair.creation_changes import list_creation_keys
from chainfill.coordinator.maintenance.repair.lost_objects import LostObjects
from chainfill.coordinator.maintenance.repair.unchecked_blocks import clear_checked_blocks
from chainfill.metastore.assurance import BlockRange
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import BlockSet, Coverage, get_gate_mask
from chainfill.metastore.manifest import (
    ManifestEntry,
    ObjectBlob,
    RecordKind,
    RepairProgress,
    SetUncheckedBlocks,
)
from chainfill.metastore.needed_blocks import find_last_needed_block, get_needed_range
from chainfill.metastore.operations import ChildSetChange, InvalidateSources, Operation, Prune, Reorg, Repair
from chainfill.metastore.repair_requests import REFUSED_REMOVAL, RepairRequest
from chainfill.metastore.source_dependencies import (
    find_unused_fingerprints,
    find_used_fingerprints,
    mark_removed_sources,
)
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition

MIN_RETRY_SECONDS = 1.0
MAX_RETRY_SECONDS = 20.0
"""The watermark waits for a repair, so a stall outlasts its cause by up to this long."""
STALL_FAILURE_COUNT = 3
PRUNED_TIMEOUT_SECONDS = 60.0
"""An operator's request waits this long for pruned blocks or refused removals, which are tried again."""


class RepairTarget(NamedTuple):
    record: ManifestEntry
    definition: ChainDefinition
    source_mask: int
    """The sources of `definition` that `record` covers."""


class RepairAttempt(NamedTuple):
    record: ManifestEntry
    requests: tuple[RepairRequest, ...]
    blocks: BlockRange | None = None
    """Those that it fetches. None stands for all of `record`."""

    @property
    def may_remove_rows(self) -> bool:
        return any(request.command_id for request in self.requests)


@dataclass
class _Failure:
    count: int = 0
    retry_time: float = 0.0
    stall_reason: str | None = None
    digests: frozenset[int] = frozenset()


class RepairTracker:
    def __init__(self, state: ChainState) -> None:
        self.now = 0.0
        """The caller's monotonic time."""
        self.on_request: Callable[[], None] = lambda: None
        self.on_command: Callable[[int, int], None] = lambda first_block, last_block: None
        """Gets the blocks of an operator's request that starts."""
        self.attempts: dict[str, RepairAttempt] = {}
        self.committing_ids: set[str] = set()
        """The attempts that have sent their rows. Adopted, one would resend them as its own second fetch."""
        self.unsaved_requests: set[RepairRequest] = set()
        """Those that `add_creation_change` has started. The caller saves them and clears the set."""
        self.lost_objects = LostObjects(state)
        self._state = state
        self._pending: dict[RepairRequest, Coverage] = {}
        self._failures: dict[str, _Failure] = {}
        """By record id."""
        self._repaired: dict[RepairRequest, defaultdict[tuple[RecordKind, str], BlockSet]] = {}
        self._added_blocks: defaultdict[RepairRequest, set[tuple[str, int]]] = defaultdict(set)
        self._creation_changes: dict[RepairRequest, BlockSet] = {}
        self._inherited_attempt_ids: dict[RepairRequest, frozenset[str]] = {}
        self._obstacle_times: dict[RepairRequest, float] = {}
        """Since when each request has needed a pruned block, or only refused removals."""
        self._first_invalidated_block = MAX_BLOCK + 1

    @property
    def has_requests(self) -> bool:
        return bool(self._pending)

    def has_request(self, request: RepairRequest) -> bool:
        return request in self._pending

    def add_request(self, request: RepairRequest) -> list[ManifestEntry]:
        """Return the records that `request` names. A request that has started starts again."""
        self.on_request()
        state, pending = self._state, Coverage()
        if request.object_key is not None:
            records = [record for record in state.records.values() if _has_object(record, request.object_key)]
        elif request.fingerprint:
            records = [
                record.remove_sources(set(record.sources) - {request.fingerprint})
                for kind in RecordKind
                for record in state.get_records(kind, request.first_block, request.last_block)
                if request.fingerprint in record.sources
            ]
        else:
            blocks = request.first_block, request.last_block
            records = [record for kind in RecordKind for record in state.get_records(kind, *blocks)]
            # The follower may hold the logs of blocks above the tip.
            head_block = state.head_report.head_block if state.head_report else -1
            last_block = min(request.last_block, max(state.tip.number, head_block) if state.tip else -1)
            if request.first_block <= last_block:
                for kind, fingerprint in product(RecordKind, find_used_fingerprints(state)):
                    pending.get_blocks(kind, fingerprint).add(request.first_block, last_block)
        for record in records:
            blocks = record.first_block, record.last_block
            if request.object_key is None:
                blocks = max(blocks[0], request.first_block), min(blocks[1], request.last_block)
            for fingerprint in filter(None, record.sources):
                pending.get_blocks(record.kind, fingerprint).add(*blocks)
            if request.command_id:
                self._failures.pop(record.id, None)
        self._pending[request], self._repaired[request] = pending, defaultdict(BlockSet)
        for fingerprint, block_number in list(self._added_blocks[request]):
            self._add_event_block(request, fingerprint, block_number)
        for blocks in self._creation_changes.pop(request, BlockSet()):
            self._add_creation_blocks(request, *blocks)
        self._inherited_attempt_ids.pop(request, None)
        for key, attempt in self.attempts.items():
            self.attempts[key] = attempt._replace(requests=tuple(set(attempt.requests) - {request}))
        if request.command_id:
            self.on_command(request.first_block, request.last_block)
        return records

    def export_progress(self, request: RepairRequest) -> RepairProgress:
        pending, records = self._pending[request], self._state.records
        attempt_ids = frozenset(key for key, item in self.attempts.items() if request in item.requests)
        repaired = ((*key, tuple(blocks)) for key, blocks in sorted(self._repaired[request].items()))
        return RepairProgress(
            tuple(item for item in repaired if item[-1]),
            (attempt_ids | self._inherited_attempt_ids.get(request, frozenset())) - self.committing_ids,
            {
                key: failure.digests
                for key, failure in self._failures.items()
                if failure.digests and key in records and pending.overlaps(records[key])
            },
            added_blocks=frozenset(self._added_blocks[request]),
            is_object_replaced=request.object_key is not None and self.is_complete(request),
            creation_changes=tuple(self._creation_changes.get(request, ())),
        )

    def import_progress(self, request: RepairRequest, progress: RepairProgress) -> None:
        """Call after `add_request`."""
        for fingerprint, block_number in progress.added_blocks:
            self._add_event_block(request, fingerprint, block_number)
        for blocks in progress.creation_changes:
            self._add_creation_blocks(request, *blocks)
        for kind, fingerprint, ranges in progress.repaired_blocks:
            self._repaired[request][kind, fingerprint] = BlockSet(ranges)
            for blocks in ranges:
                self._pending[request].get_blocks(kind, fingerprint).remove(*blocks)
        for record_id, digests in progress.digests.items():
            self._failures.setdefault(record_id, _Failure()).digests |= digests
        self._inherited_attempt_ids[request] = progress.attempt_ids

    def adopt_attempt(self, attempt_id: str, record: ManifestEntry, blocks: BlockRange | None = None) -> bool:
        """Continue an attempt of an earlier leader, for the requests that are known to precede it."""
        requests = tuple(request for request, ids in self._inherited_attempt_ids.items() if attempt_id in ids)
        if not requests or self._state.records.get(record.id) != record:
            return False
        for request in requests:
            self._inherited_attempt_ids[request] -= {attempt_id}
        self.attempts[attempt_id] = RepairAttempt(record, requests, blocks)
        return True

    def cancel_request(self, request: RepairRequest) -> None:
        self._pending.pop(request, None)
        self._repaired.pop(request, None)
        self._added_blocks.pop(request, None)
        self._creation_changes.pop(request, None)
        self._inherited_attempt_ids.pop(request, None)
        self._obstacle_times.pop(request, None)

    def explain_abandonment(self, request: RepairRequest, oldest_block: int, now: float) -> str | None:
        """Return why `request` has to be cancelled. Once it has changed a creation, it must be completed."""
        is_optional = request.command_id and request not in self._creation_changes
        if not is_optional or (obstacle := self._describe_obstacle(request, oldest_block)) is None:
            self._obstacle_times.pop(request, None)
            return None
        if now < self._obstacle_times.setdefault(request, now) + PRUNED_TIMEOUT_SECONDS:
            return None
        return f"the events from block {self.get_first_pending_block(request)} on: {obstacle}"

    def _describe_obstacle(self, request: RepairRequest, oldest_block: int) -> str | None:
        """Return why no further attempt with the same endpoints can complete `request`."""
        if self.get_first_pending_block(request) < oldest_block:
            return f"no endpoint has the blocks below {oldest_block}"
        refusals = {
            key: failure.stall_reason
            for key, failure in self._failures.items()
            if failure.stall_reason and REFUSED_REMOVAL in failure.stall_reason
        }
        pending = self._pending[request]
        records = (record for record, _ in self._iterate_pending_records(0) if pending.overlaps(record))
        record_ids = list(dict.fromkeys(record.id for record in records)) if refusals else []
        return refusals[record_ids[0]] if record_ids and refusals.keys() >= set(record_ids) else None

    def is_complete(self, request: RepairRequest) -> bool:
        return not any(self._iterate_ranges(self._pending[request], RecordKind))

    def get_first_pending_block(self, request: RepairRequest) -> int:
        """Return `MAX_BLOCK` if `request` is complete."""
        ranges = self._iterate_ranges(self._pending[request], RecordKind)
        return min((first_block for _, (first_block, _) in ranges), default=MAX_BLOCK)

    def list_creation_changes(self) -> list[tuple[int, int]]:
        return [blocks for changes in self._creation_changes.values() for blocks in changes]

    def get_first_inconsistent_block(self) -> int:
        """Return the lowest block from which answers could mix old and new creations, or `MAX_BLOCK`."""
        blocks = [
            max(changes.find_first_present(0), self._get_first_readable_block(request))
            for request, changes in self._creation_changes.items()
        ]
        return min([MAX_BLOCK, *blocks])

    def _get_first_readable_block(self, request: RepairRequest) -> int:
        """Return the first pending block, except a pending config's unsaved and unchecked ones.

        Those hold back that config by themselves, and the result also bounds the active one's watermark.
        """
        state, first_blocks = self._state, [MAX_BLOCK]
        active = {source.fingerprint for source in state.definition.sources} if state.definition else set()
        for kind in RecordKind:
            for fingerprint, blocks in self._iterate_ranges(self._pending[request], [kind]):
                if fingerprint in active:
                    first_blocks.append(blocks[0])
                    continue
                for gap in BlockSet(state.unchecked_blocks.get(fingerprint, ())).list_gaps(*blocks):
                    records = (item for item in state.get_records(kind, *gap) if fingerprint in item.sources)
                    first_blocks += (max(gap[0], item.first_block) for item in records)
        return min(first_blocks)

    def finish_request(self, request: RepairRequest) -> list[SetUncheckedBlocks]:
        """Forget `request`, and return the operations that mark the blocks which it could not repair.

        No task can fetch a removed source, and a later config must not serve its wrong rows.
        """
        if request.object_key is not None:
            self.cancel_request(request)
            self.lost_objects.add_object(request.object_key)
            return []
        marks = self.list_unchecked_marks(request)
        self.cancel_request(request)
        return clear_checked_blocks(self._state, request) + marks

    def list_unchecked_marks(self, request: RepairRequest) -> list[SetUncheckedBlocks]:
        """Return the operations that mark the pending blocks of removed sources."""
        state, pending = self._state, self._pending[request]
        fingerprints_by_range: defaultdict[BlockRange, set[str]] = defaultdict(set)
        for kind, fingerprint in product(RecordKind, find_unused_fingerprints(state)):
            for blocks in pending.get_blocks(kind, fingerprint):
                fingerprints_by_range[blocks].add(fingerprint)
        marks: list[SetUncheckedBlocks] = []
        for blocks, fingerprints in sorted(fingerprints_by_range.items()):
            marks += mark_removed_sources(state, fingerprints, *blocks)
        return marks

    def is_pending(self, record: ManifestEntry) -> bool:
        """Tell whether `record` waits for its repair, or for the return of its object."""
        is_requested = any(pending.overlaps(record) for pending in self._pending.values())
        return is_requested or self.lost_objects.has_record(record)

    def get_first_suspect_block(self, fingerprint: str) -> int:
        """Return the block from which the source's rows must not be copied, or `MAX_BLOCK + 1`.

        A wrong creation affects all later rows of other sources, and a damaged object only its own.
        """
        blocks = [self._first_invalidated_block, self.lost_objects.get_first_block(fingerprint)]
        for request, pending in self._pending.items():
            if request.object_key is None:
                changes = self._creation_changes.get(request, ())
                blocks += [request.first_block, *(first_block for first_block, _ in changes)]
            else:
                blocks += (first for kind in RecordKind for first, _ in pending.get_blocks(kind, fingerprint))
            blocks += (number for _, number in self._added_blocks.get(request, ()))
        return min(blocks)

    def has_pending_command(self, first_block: int, last_block: int) -> bool:
        """Tell whether an operator's request has yet to fetch some of these blocks."""
        return any(
            blocks[0] <= last_block and first_block <= blocks[1]
            for request, pending in self._pending.items()
            if request.command_id
            for _, blocks in self._iterate_ranges(pending, RecordKind)
        )

    def get_stall_reason(self) -> str | None:
        records = self._state.records
        self._failures = {
            key: value
            for key, value in self._failures.items()
            if key in records and self.is_pending(records[key])
        }
        return next((item.stall_reason for item in self._failures.values() if item.stall_reason), None)

    def iterate_targets(self, is_head: bool) -> Iterator[RepairTarget]:
        """Yield the records that can be fetched now: the leader's if `is_head`, else the workers'.

        Children come first, since events depend on them.
        """
        backfill_end_block = self._state.backfill_end_block or 0
        min_block = 0
        if is_head:
            boundary = backfill_end_block + 1
            records = (
                item for kind in RecordKind for item in self._state.get_records(kind, boundary, boundary)
            )
            min_block = min((record.first_block for record in records), default=boundary)
        skipped_ids = {attempt.record.id for attempt in self.attempts.values()}
        skipped_ids.update(key for key, failure in self._failures.items() if self.now < failure.retry_time)
        for record, fingerprint in self._iterate_pending_records(min_block):
            if record.id in skipped_ids or (record.last_block > backfill_end_block) != is_head:
                continue
            skipped_ids.add(record.id)
            if self._has_gate(target := self._build_target(record, fingerprint)):
                yield target

    def list_ungated_records(self, definition: ChainDefinition) -> list[ManifestEntry]:
        """Return the records across `end_block` whose repair needs children from above that block."""
        state, end_block = self._state, definition.end_block
        if end_block is None:
            return []
        return [
            record
            for kind in RecordKind
            for record in state.get_records(kind, end_block, end_block)
            if record.last_block > end_block
            and (self.is_pending(record) or state.assurance.has_wrong_block(record.first_block, end_block))
            and not self._has_gate(_create_target(record, definition))
        ]

    def decide_clipping(self) -> list[Prune]:
        """Return the operation that cuts the ungated records of the head, which stops at `end_block`."""
        state = self._state
        record_ids = {
            record.id
            for definition in state.definitions
            for record in self.list_ungated_records(definition)
            if record.last_block > (state.backfill_end_block or 0)
            and record.has_block_counts
            and find_last_needed_block(state, record) != record.last_block
        }
        return [Prune(frozenset(), record_ids=tuple(sorted(record_ids)))] if record_ids else []

    def _has_gate(self, target: RepairTarget) -> bool:
        record, definition, source_mask = target
        gate_mask = get_gate_mask(definition, record.kind, source_mask)
        return self._state.coverage.get_frontier(definition, gate_mask) >= record.last_block

    def get_pending_blocks(self, record: ManifestEntry) -> BlockRange:
        """Return the first and the last block of the pending `record` that a request has yet to fetch."""
        ranges = [
            blocks
            for pending, fingerprint in product(self._pending.values(), filter(None, record.sources))
            for blocks in pending.get_blocks(record.kind, fingerprint).list_overlaps(
                record.first_block, record.last_block
            )
        ]
        return min(first for first, _ in ranges), max(last for _, last in ranges)

    def start_attempt(self, attempt_id: str, record: ManifestEntry, blocks: BlockRange | None = None) -> None:
        requests = tuple(request for request, pending in self._pending.items() if pending.overlaps(record))
        self.attempts[attempt_id] = RepairAttempt(record, requests, blocks)

    def add_evidence(self, attempt: RepairAttempt, repair: Repair) -> Repair:
        """Return `repair` with what its preconditions need to know, and remember its rows' digest."""
        failure = self._failures.setdefault(attempt.record.id, _Failure())
        repair = replace(repair, may_remove_rows=attempt.may_remove_rows, earlier_digests=failure.digests)
        failure.digests |= {repair.record.content_digest}
        return repair

    def end_attempt(self, attempt_id: str) -> None:
        self.attempts.pop(attempt_id, None)

    def record_success(self, attempt: RepairAttempt, replacement: ManifestEntry) -> None:
        self._failures.pop(attempt.record.id, None)
        blocks = attempt.blocks or (replacement.first_block, replacement.last_block)
        for request in self._pending.keys() & attempt.requests:
            for key in product([replacement.kind], filter(None, replacement.sources)):
                self._pending[request].get_blocks(*key).remove(*blocks)
                self._repaired[request][key].add(*blocks)

    def record_failure(self, attempt_id: str, reason: str, stalls_chain: bool = False) -> None:
        """End the attempt, if it is a running one. Repeated failures stall the chain too."""
        if (attempt := self.attempts.pop(attempt_id, None)) is None:
            return
        record = attempt.record
        failure = self._failures.setdefault(record.id, _Failure())
        failure.retry_time = self.now + min(
            MIN_RETRY_SECONDS * 2 ** min(failure.count, 32), MAX_RETRY_SECONDS
        )
        failure.count += 1
        if stalls_chain or failure.count >= STALL_FAILURE_COUNT:
            first_block, last_block = attempt.blocks or (record.first_block, record.last_block)
            failure.stall_reason = f"cannot repair blocks {first_block} to {last_block}: {reason}"

    def cancel_backoffs(self) -> None:
        for failure in self._failures.values():
            failure.retry_time = 0.0

    def handle_commit(self, operation: Operation) -> None:
        """Blocks that lose their records are fetched under a new branch epoch, so they need no repair."""
        if isinstance(operation, InvalidateSources):
            self._failures.clear()  # The records that it has cut keep their ids, but not their rows.
            self._first_invalidated_block = min(self._first_invalidated_block, operation.change.block_number)
        if isinstance(operation, Reorg):
            self._forget_branch_failures(operation.ancestor.number)
            for changes in self._creation_changes.values():
                changes.remove(operation.ancestor.number + 1, MAX_BLOCK)
        for pending in self._pending.values():
            match operation:
                case Reorg(ancestor=ancestor):
                    pending.truncate(ancestor.number)
                case InvalidateSources(change=change, fingerprints=fingerprints):
                    for kind in RecordKind:
                        for fingerprint in fingerprints:
                            pending.get_blocks(kind, fingerprint).remove(change.block_number, MAX_BLOCK)

    def _forget_branch_failures(self, ancestor_block: int) -> None:
        """No endpoint serves an abandoned branch, so its attempts say nothing about the next one."""
        for key, failure in list(self._failures.items()):
            if (record := self._state.records.get(key)) is None or record.last_block >= ancestor_block:
                del self._failures[key]  # A record that was cut keeps its id, but not its rows.
            elif record.last_block > (self._state.backfill_end_block or 0):
                failure.retry_time = 0.0

    def add_creation_events(self, change: ChildSetChange) -> None:
        """The factory's own record of the block probably has the same fault as discovery had."""
        parents = {
            definition.sources[rule.parent_index].fingerprint
            for definition in self._state.definitions
            for source in definition.sources
            if source.fingerprint == change.fingerprint
            for rule in source.factories
        }
        for request, fingerprint in product(self._pending, parents):
            if not request.first_block <= change.block_number <= request.last_block:
                self._add_event_block(request, fingerprint, change.block_number)

    def add_creation_change(self, first_block: int, last_block: int) -> None:
        """Call, and save the progress, before a commit changes creation events or children of the blocks."""
        state = self._state
        records = [item for kind in RecordKind for item in state.get_records(kind, first_block, last_block)]
        requests = [key for key, pending in self._pending.items() if any(map(pending.overlaps, records))]
        range_requests = [request for request in requests if request.object_key is None]
        if requests and not range_requests:
            # The request for an object ends with that object, before the other records are repaired.
            range_requests.append(
                request := RepairRequest(requests[0].chain_key, None, first_block, last_block)
            )
            self.add_request(request)
            self.unsaved_requests.add(request)
        for request in range_requests:
            self._add_creation_blocks(request, first_block, last_block)

    def _add_creation_blocks(self, request: RepairRequest, first_block: int, last_block: int) -> None:
        changes = self._creation_changes.setdefault(request, BlockSet())
        for key, added in product(
            list_creation_keys(self._state), changes.list_gaps(first_block, last_block)
        ):
            for blocks in self._repaired[request][key].list_gaps(*added):
                self._pending[request].get_blocks(*key).add(*blocks)
        changes.add(first_block, last_block)

    def _add_event_block(self, request: RepairRequest, fingerprint: str, block_number: int) -> None:
        self._pending[request].get_blocks(RecordKind.EVENTS, fingerprint).add(block_number, block_number)
        self._repaired[request][RecordKind.EVENTS, fingerprint].remove(block_number, block_number)
        self._added_blocks[request].add((fingerprint, block_number))

    def _iterate_ranges(
        self, pending: Coverage, kinds: Iterable[RecordKind], min_block: int = 0
    ) -> Iterator[tuple[str, tuple[int, int]]]:
        """Yield the pending block ranges for which a source in use needs records, with its fingerprint."""
        for kind, definition in product(kinds, self._state.definitions):
            for source in definition.sources:
                start_block, end_block = get_needed_range(kind, definition, source)
                for first_block, last_block in pending.get_blocks(kind, source.fingerprint):
                    blocks = max(first_block, start_block, min_block), min(last_block, end_block)
                    if blocks[0] <= blocks[1]:
                        yield source.fingerprint, blocks

    def _iterate_pending_records(self, min_block: int) -> Iterator[tuple[ManifestEntry, str]]:
        for kind in (RecordKind.CHILDREN, RecordKind.EVENTS):
            for pending in self._pending.values():
                for fingerprint, blocks in self._iterate_ranges(pending, [kind], min_block):
                    records = self._state.get_records(kind, *blocks)
                    yield from ((record, fingerprint) for record in records if fingerprint in record.sources)

    def _build_target(self, record: ManifestEntry, fingerprint: str) -> RepairTarget:
        """Choose the definition that has `fingerprint` and the most other sources of `record`."""
        targets = (
            _create_target(record, definition)
            for definition in self._state.definitions
            if any(source.fingerprint == fingerprint for source in definition.sources)
        )
        return max(targets, key=lambda target: target.source_mask.bit_count())


def _create_target(record: ManifestEntry, definition: ChainDefinition) -> RepairTarget:
    bits = (1 << index for index, item in enumerate(definition.sources) if item.fingerprint in record.sources)
    return RepairTarget(record, definition, sum(bits))


def _has_object(record: ManifestEntry, key: str) -> bool:
    return any(isinstance(blob, ObjectBlob) and blob.key == key for blob in record.blobs)
