"""Commits the repairs and invalidations of one chain, and fetches its unfinalized records again."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from functools import partial

from chainfill.coordinator.committer import CommitCallback, Committer
from chainfill.coordinator.maintenance.repair.child_digests import maintain_child_digests
from chainfill.coordinator.maintenance.repair.creation_changes import list_creation_changes
from chainfill.coordinator.maintenance.repair.retimed_rows import HeaderFetcher, add_retimed_rows
from chainfill.coordinator.maintenance.repair.tracker import RepairTarget
from chainfill.coordinator.maintenance.repair.unfinalized import UnfinalizedFetcher, select_window
from chainfill.coordinator.record_prefixes import prepare_invalidation
from chainfill.coordinator.scheduling.scheduler import Scheduler
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import ObjectBlob
from chainfill.metastore.operations import ChildSetChange, FetchContext, Operation, Repair
from chainfill.metastore.preconditions import Rejection, build_entry
from chainfill.metastore.preconditions.records import CHANGED_CHILDREN
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.protocol import CommitRequest, LateChild
from chainfill.rpc.errors import RpcError
from chainfill.storage import BlobStore, ObjectStoreError
from chainfill.storage.damage_monitor import ObjectCondition
from chainfill.storage.record_builder import create_id
from chainfill.storage.record_comparison import LOST_CHILDREN_DESCRIPTION, compare_records
from chainfill.storage.timestamp_reader import TimestampReader

logger = logging.getLogger(__name__)

POLL_SECONDS = 0.25
HANG_TIMEOUT_SECONDS = 60.0


class RepairDriver:
    def __init__(
        self,
        state: ChainState,
        scheduler: Scheduler,
        committer: Committer,
        blobs: BlobStore,
        fetcher: UnfinalizedFetcher,
        fetch_block_hash: Callable[[int], Awaitable[bytes]],
        fetch_headers: HeaderFetcher,
        save_progress: Callable[[], Awaitable[None]],
    ) -> None:
        self._state = state
        self._scheduler = scheduler
        self._tracker = scheduler.repairs
        self._committer = committer
        self._blobs = blobs
        self._fetcher = fetcher
        self._fetch_block_hash = fetch_block_hash
        self._fetch_headers = fetch_headers
        self._save_progress = save_progress
        self._timestamps = TimestampReader(blobs)
        self._has_requests = asyncio.Event()
        self._task_positions: set[tuple[str, int, int]] = set()
        self._advance_time = 0.0
        self._tracker.on_request = self._has_requests.set
        self._jobs: asyncio.Queue[Callable[[], Coroutine[object, object, object]]] = asyncio.Queue()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._repair_unfinalized_records())
            group.create_task(self._retry_after_losses())
            group.create_task(self._tracker.lost_objects.watch_objects(self._blobs.objects))
            group.create_task(maintain_child_digests(self._state, self._committer, self._blobs))
            while True:
                group.create_task((await self._jobs.get())())

    def start_request(self, request: RepairRequest) -> None:
        """Has no effect on a request that has started."""
        if not self._tracker.has_request(request):
            records = self._tracker.add_request(request)
            if records and all(map(self._tracker.lost_objects.has_record, records)):
                return  # The replication reports it again in every round.
            subject = request.object_key or f"blocks {request.first_block} to {request.last_block}"
            logger.warning("Repairing %s of chain %s: %d records", subject, request.chain_key, len(records))

    async def finish_request(self, request: RepairRequest) -> bool:
        """End `request` if it is complete, and mark what it could not repair. Return whether it has ended."""

        def decide_marks() -> list[Operation]:
            # Checked again, since a config that was committed meanwhile may need more records.
            return [*self._tracker.finish_request(request)] if self._tracker.is_complete(request) else []

        page_blobs = (page.blob for page in self._state.timestamps.pages if request.object_key)
        if any(isinstance(blob, ObjectBlob) and blob.key == request.object_key for blob in page_blobs):
            return False  # The end of the request would cancel the replacement of that page.
        if self._tracker.is_complete(request):
            await self._committer.commit(decide_marks)
        return not self._tracker.has_request(request)

    def describe_hang(self, now: float) -> str | None:
        """The last resort of the stall reasons, since a repair below the watermark holds up no block.

        Any task's advance counts, because a repair may wait for its children or its share of the rate.
        """
        leases = self._scheduler.leases.values() if self._tracker.attempts else ()
        positions = {(item.task.id, item.status.next_block, item.status.scanned_block) for item in leases}
        if not positions <= self._task_positions:
            self._advance_time = now
        self._task_positions = positions
        ranges = [item.task.repaired_blocks for item in leases if item.task.repaired_blocks]
        if not ranges or now - self._advance_time <= HANG_TIMEOUT_SECONDS:
            return None
        first_block, last_block = min(ranges)
        return (
            f"the repair of blocks {first_block} to {last_block} has made no progress for over "
            f"{HANG_TIMEOUT_SECONDS:.0f} s. If this lasts, restart the workers"
        )

    def submit_commit_request(self, request: CommitRequest, callback: CommitCallback) -> None:
        """Call `callback` with None once the repair is committed, or with the reason of its rejection."""

        async def commit_request() -> None:
            assert request.difference is not None
            repair = Repair(
                request.record,
                request.context,
                request.replaces[0],
                request.difference,
                settled_blocks=request.settled_blocks,
            )
            self._tracker.committing_ids.add(request.task_id)
            rejection = await self._commit_repair(request.task_id, repair)
            self._tracker.end_attempt(request.task_id)
            self._tracker.committing_ids.discard(request.task_id)
            callback(None if rejection is None else rejection.reason)

        self._jobs.put_nowait(commit_request)

    def report_late_child(self, late_child: LateChild) -> None:
        """If the invalidation fails, the next task for the block reports the child again."""
        self._jobs.put_nowait(partial(self._invalidate_sources, late_child.change, late_child.branch_epoch))

    async def _commit_repair(self, attempt_id: str, repair: Repair) -> Rejection | None:
        creation_changes = list_creation_changes(self._state, repair.difference.changes)
        try:
            repair = await add_retimed_rows(
                repair, self._state.timestamps, self._timestamps, self._fetch_headers
            )
        except (RpcError, ObjectStoreError) as error:
            self._tracker.record_failure(attempt_id, str(error))
            return Rejection(str(error))
        if repair.settled_blocks:
            return await self._commit_settled_repair(repair, creation_changes)
        if (attempt := self._tracker.attempts.get(attempt_id)) is None:
            return Rejection("the repair task has lost its lease")
        repair = self._tracker.add_evidence(attempt, repair)
        rejection = await self._prepare_replacement(repair, creation_changes)
        rejection = rejection or await self._committer.commit_operation(repair)
        if rejection is None:
            self._tracker.record_success(attempt, repair.record)
        elif rejection is CHANGED_CHILDREN:
            change, children = repair.difference.child_set_change, attempt.record.children
            assert change is not None
            if (
                change.description == LOST_CHILDREN_DESCRIPTION
                and isinstance(children, ObjectBlob)
                and self._blobs.damage.watch_object(children) is not ObjectCondition.LOST
            ):
                rejection = Rejection(f"object {children.key} cannot be read, and is not known to be lost")
            else:
                rejection = await self._invalidate_sources(
                    change, repair.context.branch_epoch, creation_changes
                )
        if rejection is not None:
            self._tracker.record_failure(attempt_id, *rejection)
        return rejection

    async def _commit_settled_repair(
        self, repair: Repair, creation_changes: list[tuple[int, int]]
    ) -> Rejection | None:
        """It has no request. The marks of its blocks keep the watermark down until all are replaced."""
        rejection = await self._prepare_replacement(repair, creation_changes)
        rejection = rejection or await self._committer.commit_operation(repair)
        if rejection is CHANGED_CHILDREN and (change := repair.difference.child_set_change) is not None:
            return await self._invalidate_sources(change, repair.context.branch_epoch, creation_changes)
        return rejection

    async def _prepare_replacement(
        self, repair: Repair, creation_changes: list[tuple[int, int]]
    ) -> Rejection | None:
        if not repair.difference.changes:
            return None
        if isinstance(entry := build_entry(self._state, [repair]), Rejection):
            return entry  # Rows that no second fetch has confirmed must not lower the watermark.
        try:
            if creation_changes:
                await self._save_creation_changes(creation_changes)
        except MetadataUnavailableError as error:
            return Rejection(str(error))
        return None

    async def _save_creation_changes(self, creation_changes: Iterable[tuple[int, int]]) -> None:
        """Saved before the commit, which removes the difference that names the blocks."""
        for blocks in creation_changes:
            self._tracker.add_creation_change(*blocks)
        await self._save_progress()

    async def _invalidate_sources(
        self, change: ChildSetChange, branch_epoch: int, creation_changes: Iterable[tuple[int, int]] = ()
    ) -> Rejection | None:
        blocks = change.block_number, change.block_number
        try:
            invalidation = await prepare_invalidation(
                self._state, self._blobs, self._fetch_block_hash, change, branch_epoch
            )
            if change.description != LOST_CHILDREN_DESCRIPTION:
                self._tracker.add_creation_events(change)
            await self._save_creation_changes([*creation_changes, blocks])
        except (RpcError, ObjectStoreError, MetadataUnavailableError) as error:
            logger.warning("Cannot discard the blocks from %d on: %s", change.block_number, error)
            return Rejection(str(error))
        if (rejection := await self._committer.commit_operation(invalidation)) is None:
            self._scheduler.suspect_block = change.block_number
        return rejection

    async def _wait_for_requests(self) -> None:
        if not self._tracker.has_requests:
            self._has_requests.clear()
            await self._has_requests.wait()

    async def _retry_after_losses(self) -> None:
        """An attempt that was rejected because a loss was unconfirmed need not wait out its backoff."""
        while True:
            await self._wait_for_requests()
            loss_count = self._blobs.damage.loss_count
            await asyncio.sleep(POLL_SECONDS)
            if self._blobs.damage.loss_count != loss_count:
                self._tracker.cancel_backoffs()

    async def _repair_unfinalized_records(self) -> None:
        """Workers fetch by block number, which does not identify an unfinalized block."""
        tracker = self._tracker
        while True:
            await self._wait_for_requests()
            if tracker.decide_clipping():
                await self._committer.commit(tracker.decide_clipping)
            tracker.now = time.monotonic()
            targets = {create_id(): item for item in select_window(tracker.iterate_targets(is_head=True))}
            for attempt_id, target in targets.items():
                tracker.start_attempt(attempt_id, target.record)
            try:
                await (self._repair_window(targets) if targets else asyncio.sleep(POLL_SECONDS))
            except (RpcError, ObjectStoreError) as error:
                for attempt_id in targets:
                    tracker.record_failure(attempt_id, str(error))

    async def _repair_window(self, targets: dict[str, RepairTarget]) -> None:
        """`targets` is keyed by attempt id."""
        branch_epoch = self._state.branch_epoch
        await self._fetcher.load_children(next(iter(targets.values())).definition)
        ready = {key: target for key, target in targets.items() if self._fetcher.has_children(target)}
        for attempt_id in targets.keys() - ready.keys():
            self._tracker.record_failure(attempt_id, "its children wait for their own repair")
        if not (targets := ready):
            return
        records = await self._fetcher.fetch_records(list(targets.values()))
        for (attempt_id, target), record in zip(targets.items(), records, strict=True):
            context = FetchContext(target.definition.version, branch_epoch, record.last_block)
            difference = await compare_records(self._blobs, target.record, record)
            await self._commit_repair(attempt_id, Repair(record, context, target.record.id, difference))
            self._tracker.end_attempt(attempt_id)
