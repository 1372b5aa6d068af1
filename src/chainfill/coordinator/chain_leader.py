"""Everything that the leader runs for one chain."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import nullcontext, suppress
from functools import partial

from msgspec.structs import replace

from chainfill.coordinator.call_delegation import CallDelegator
from chainfill.coordinator.committer import CommitCallback, Committer, PutsContext
from chainfill.coordinator.deployment_checker import check_deployments
from chainfill.coordinator.derived.driver import DerivedDriver
from chainfill.coordinator.derived.fetchers import create_fetcher
from chainfill.coordinator.endpoint_state import EndpointStateWriter
from chainfill.coordinator.head.driver import HeadDriver
from chainfill.coordinator.head.poll_schedule import PollPace
from chainfill.coordinator.maintenance.compaction import MergePlanner
from chainfill.coordinator.maintenance.garbage_collection import GarbageCollector
from chainfill.coordinator.maintenance.numbering.checker import NumberingChecker
from chainfill.coordinator.maintenance.repair.driver import RepairDriver
from chainfill.coordinator.maintenance.repair.finding_review import FindingReview
from chainfill.coordinator.maintenance.repair.unchecked_blocks import list_check_requests
from chainfill.coordinator.maintenance.repair.unfinalized import UnfinalizedFetcher
from chainfill.coordinator.maintenance.replication.driver import maintain_copies
from chainfill.coordinator.maintenance.scrubbing import Scrubber
from chainfill.coordinator.maintenance.suspect_ranges import SuspectRanges
from chainfill.coordinator.maintenance.verification.driver import VerificationDriver
from chainfill.coordinator.maintenance.verification.passes import get_pass_name
from chainfill.coordinator.optional_tasks import OptionalTasks
from chainfill.coordinator.portal.driver import PortalDriver
from chainfill.coordinator.progress.reporter import ProgressReporter
from chainfill.coordinator.progress.stall_detector import StallDetector
from chainfill.coordinator.progress.watermark_monitor import WatermarkMonitor
from chainfill.coordinator.scheduling.scheduler import ProviderLimits, Scheduler
from chainfill.coordinator.timestamps.driver import TimestampDriver
from chainfill.metastore.election import Leadership
from chainfill.metastore.manifest import (
    REORG_REASON,
    DiscardFetches,
    ManifestEntry,
    ProposeDefinition,
    RecordKind,
    RepairProgress,
    ReportHead,
    SetStallReason,
    SetSuspectRanges,
)
from chainfill.metastore.operations import (
    ActivateConfig,
    Append,
    AppendDerivedRows,
    AppendTimestamps,
    Assure,
    CompactTimestamps,
    InvalidateSources,
    Operation,
    Prune,
    Reorg,
)
from chainfill.metastore.progress import ChainProgress
from chainfill.metastore.repair_requests import (
    RepairRequest,
    read_repair_progress,
    save_repair_failures,
    save_repair_progress,
    submit_repair_request,
)
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.model.config.model import ChainConfig
from chainfill.protocol import CommitRequest, LateChild, Task, TaskStatus, VerificationMethod
from chainfill.rpc.client import ChainClient, RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.storage import BlobStore, ObjectStore
from chainfill.storage.child_index import ChildIndex
from chainfill.storage.damage_monitor import ObjectCondition
from chainfill.storage.errors import is_storage_error
from chainfill.storage.record_builder import create_id

logger = logging.getLogger(__name__)

MAINTENANCE_SECONDS = 0.25
MERGE_INTERVAL_SECONDS = 5.0
MERGE_SCAN_RECORDS_PER_SECOND = 4000
"""During a backfill the search for a merge visits every record, so its interval grows in a large store."""
MERGE_DELAY_SECONDS = 15.0
"""Objects are merged only this long after the last backfill task."""
MAX_CONCURRENT_MERGES = 4
FAILURE_BACKOFF_SECONDS = 0.4
STALL_LOG_INTERVAL_SECONDS = 30.0
"""The blocks and durations in a stall reason change about once a second."""


class ChainLeader:
    def __init__(
        self,
        chain: ChainConfig,
        replica: ChainReplica,
        children: ChildIndex,
        leadership: Leadership,
        objects: ObjectStore,
        blobs: BlobStore,
        transport: RpcTransport,
        permits: LocalPermitSource,
        endpoint_state: EndpointStateWriter,
        poll_pace: PollPace | None = None,
    ) -> None:
        self.name = chain.definition.name
        self.key = chain.definition.key
        self.state = replica.state
        self.optional_tasks = OptionalTasks(chain)
        self.scheduler = Scheduler(self.state, create_id)
        self.committer = Committer(self.state, replica.log, leadership, self._handle_commit)
        self.portal = PortalDriver(
            ChainClient(chain, transport, permits), replica, leadership, permits, self.scheduler.portal
        )
        self._suspect_ranges = SuspectRanges(
            self.key,
            self.state,
            self.scheduler.repairs,
            lambda: [*permits.list_trust_states(self.name), self.portal.trust],
            [
                get_pass_name(VerificationMethod.RECHECK, chain.endpoints, index)
                for index in range(len(chain.endpoints))
            ],
        )
        self.committer.decide_bookkeeping = self._suspect_ranges.decide_additions
        self.committer.lock_puts = self._lock_puts
        self._endpoint_state = endpoint_state
        self.on_change: Callable[[], None] = lambda: None
        self.worker_error: str | None = None
        self.cancels_tasks = False
        """A commit may have made tasks obsolete."""
        self.update_count = 0
        """Rises when a commit may change what workers need to know."""
        self._backlog_check = float("-inf"), True
        """The last result of `has_backlog`, after the time at which it expires."""
        self._chain = chain
        self._permits = permits
        self._head = HeadDriver(
            chain,
            replica,
            self.committer,
            children,
            blobs,
            transport,
            permits,
            self.has_backlog,
            lambda: self.scheduler.sizer.ignores_slow_start,
            poll_pace,
        )
        self._head.network_guard.restore_mismatches()
        self.collector = GarbageCollector(chain.definition.key, self.state, self.committer, objects)
        self._objects = objects
        self._store = replica.store
        self._damage = blobs.damage
        self._saved_repair_progress: dict[RepairRequest, RepairProgress] = {}
        """Of the requests in the metadata store that have started."""
        self._repair_progress_lock = asyncio.Lock()
        self._scrubber = Scrubber(self.key, self.state.objects, replica.store, blobs.verify)
        self._client = ChainClient(chain, transport, permits)
        self._client.get_anchor = self._head.network_guard.get_anchor
        fetcher = UnfinalizedFetcher(self.state, blobs, children, self._head.fetch_stored_logs)
        self.repairs = RepairDriver(
            self.state,
            self.scheduler,
            self.committer,
            blobs,
            fetcher,
            self._fetch_block_hash,
            self._client.get_finalized_headers,
            self._save_all_repair_progress,
        )
        self._timestamps = TimestampDriver(
            replica,
            self.committer,
            self._client,
            blobs,
            self._head.network_guard.call_when_verified,
            self.has_backlog,
        )
        self.calls = CallDelegator(
            replica.chain_key, self._client, partial(permits.has_spare_rate, self.name)
        )
        self.derived = DerivedDriver(
            replica,
            self.committer,
            blobs,
            partial(create_fetcher, self._client, self.calls),
            self.has_backlog,
            partial(save_repair_failures, replica.store, leadership),
            self.optional_tasks.run_task,
        )
        self.verification = VerificationDriver(
            chain,
            self.state,
            self.committer,
            permits,
            self._head.record_verifier.find_mismatch,
            self.scheduler.has_work,
        )
        self._finding_review = FindingReview(
            self.state,
            self.committer,
            self.scheduler.repairs,
            self.verification.planner,
            self._client,
            permits,
            blobs,
        )
        self._numbering = NumberingChecker(replica, blobs, self._client)
        self._merge_planner = MergePlanner(self.state, self._is_busy, time.monotonic())
        self._backfill_time = self._merge_time = time.monotonic()
        self.merge_error: str | None = None
        """Of the last merge, if it has failed."""
        self.save_error: str | None = None
        """Of a worker that cannot save segments, and keeps trying."""
        self._failure_time = self._stall_log_time = float("-inf")
        self.progress = ProgressReporter(self.state, self.scheduler, children, self._client, permits)
        self.progress.get_assurance_warning = self._head.get_assurance_warning
        self.stall_detector = StallDetector()
        self._watermark_monitor = WatermarkMonitor(self.state, self._head.has_header)
        self.progress.on_status = self._record_task_progress

    async def run(self) -> None:
        definition = self._chain.definition
        # Also the first entry of this term, after which polls can be proven fresh.
        await self.committer.commit(
            lambda: [ProposeDefinition(definition), *self.collector.decide_namespace()]
        )
        optional_tasks: dict[str, Callable[[], Awaitable[None]]] = {
            "fetch of timestamps": partial(self._timestamps.run, self.derived.start_request),
            "fetch of derived data": self.derived.run,
            "progress estimate": self.progress.run,
            "garbage collection": self.collector.run,
            "scrubbing": self._scrubber.run,
            "check of the log numbering": self._numbering.run,
            "check of deployments": partial(check_deployments, self._store, self._client),
            "review of findings": self._finding_review.run,
            "portal": self.portal.run,
            "replication": partial(
                maintain_copies, self.key, self.state.objects, self.committer, self._objects, self.has_backlog
            ),
        }
        async with asyncio.TaskGroup() as group:
            group.create_task(self.committer.run())
            group.create_task(self._head.run())
            group.create_task(self.repairs.run())
            group.create_task(self.verification.run())
            for name, run in optional_tasks.items():
                group.create_task(self.optional_tasks.run_task(name, run))
            while True:
                await self.committer.commit(self._decide_maintenance)
                await self._request_source_checks()
                if all(
                    item.allows_activation()
                    for item in (self._numbering, self.derived, self.verification.planner)
                ):
                    await self.committer.commit_operation(ActivateConfig(time.time()))
                await asyncio.sleep(MAINTENANCE_SECONDS)

    async def resume_repairs(self) -> None:
        """Call before workers connect, so that their running repair tasks are adopted."""
        await self.portal.load_state()
        self._suspect_ranges.resume_repairs()
        self._saved_repair_progress = {
            request: progress
            for request, progress in (await read_repair_progress(self._store, self.key)).items()
            if request.object_key is None or progress != RepairProgress()
        }
        for request in self._saved_repair_progress:
            self.repairs.start_request(request)
        for request, progress in self._saved_repair_progress.items():
            self.scheduler.repairs.import_progress(request, progress)

    async def update_repair(self, request: RepairRequest) -> bool:
        """Start the repair if it is new. Return whether it is complete, or no longer needed."""
        if request.object_key is None:
            is_complete = await self._update_range_repair(request)
        else:
            is_complete = await self._update_object_repair(request, request.object_key)
        if not is_complete:
            await self._save_repair_progress(request)
            return False
        async with self._repair_progress_lock:
            if request.object_key is not None:
                # The request ends with its object, since workers wait for that.
                for _, number in self._saved_repair_progress.get(request, RepairProgress()).added_blocks:
                    await submit_repair_request(self._store, RepairRequest(self.key, None, number, number))
            self._saved_repair_progress.pop(request, None)
        self._timestamps.finish_repair(request)
        self.derived.finish_repair(request)
        self.scheduler.repairs.cancel_request(request)
        self.cancels_tasks = True
        return True

    async def _request_source_checks(self) -> None:
        for request in list_check_requests(self.key, self.state):
            if not self.scheduler.repairs.has_request(request):
                with suppress(MetadataUnavailableError):
                    await submit_repair_request(self._store, request)

    def _start_repair(self, request: RepairRequest) -> None:
        self._saved_repair_progress.setdefault(request, RepairProgress())
        self.repairs.start_request(request)

    def _check_timestamps(self, request: RepairRequest) -> bool:
        """Start the check of a range's timestamps if it is new. Return whether it is done."""
        saved = self._saved_repair_progress[request]
        return saved.are_timestamps_checked or self._timestamps.update_repair(request)

    async def _update_range_repair(self, request: RepairRequest) -> bool:
        self._start_repair(request)
        oldest_block = self.verification.planner.get_oldest_block()
        if failure := self.scheduler.repairs.explain_abandonment(request, oldest_block, time.monotonic()):
            logger.warning("Chain %s does not repair %s", self.name, failure)
            await save_repair_failures(self._store, self.committer.leadership, request, [failure])
            return True
        return (
            self._check_timestamps(request)
            # A repair of logs copies their stored derived rows, so these are fetched again after it.
            and self.scheduler.repairs.is_complete(request)
            and self.derived.update_repair(request)
            and await self.repairs.finish_request(request)
        )

    async def _update_object_repair(self, request: RepairRequest, key: str) -> bool:
        """A damaged object is replaced. What cannot be replaced is dropped only once the object is lost."""
        catalog = self.state.objects
        if key not in catalog.blobs:
            return True
        condition = self._damage.watch_object(catalog.locate_blob(key))
        if condition in (ObjectCondition.DAMAGED, ObjectCondition.LOST):
            self._start_repair(request)
            self._timestamps.update_repair(request)
            self.derived.update_repair(request)
        if condition is ObjectCondition.LOST:
            await self._timestamps.discard_lost_page(key)
            await self.derived.retire_lost_pages(key)
            return await self.repairs.finish_request(request)
        return condition is ObjectCondition.INTACT

    async def _save_repair_progress(self, request: RepairRequest) -> None:
        async with self._repair_progress_lock:
            if request not in self._saved_repair_progress or not self.scheduler.repairs.has_request(request):
                return
            is_checked = request.object_key is None and self._check_timestamps(request)
            progress = self.scheduler.repairs.export_progress(request)
            progress = replace(progress, are_timestamps_checked=is_checked)
            if progress != self._saved_repair_progress[request]:
                await save_repair_progress(self._store, self.committer.leadership, request, progress)
                self._saved_repair_progress[request] = progress

    async def _save_all_repair_progress(self) -> None:
        while unsaved_requests := self.scheduler.repairs.unsaved_requests:
            self._start_repair(unsaved_requests.pop())
        await self.committer.commit(self._decide_maintenance)
        for request in list(self._saved_repair_progress):
            await self._save_repair_progress(request)

    def lease_task(self, max_waiting_bytes: int, is_active_only: bool = False) -> Task | None:
        if (
            not self.state.objects.namespace
            or time.monotonic() - self._failure_time < FAILURE_BACKOFF_SECONDS
        ):
            return None
        if self.scheduler.sizer.expects_high_rate:
            self._permits.enable_fast_start(self.name)
        limits = ProviderLimits(
            self._permits.get_range_cap(self.name),
            self._permits.allows_topic_scans(self.name),
            self._permits.has_spare_rate(self.name),
        )
        return self._add_settled_logs(self.scheduler.lease_task(limits, max_waiting_bytes, is_active_only))

    def lease_portal_task(self) -> Task | None:
        return (
            self._add_settled_logs(self.scheduler.lease_portal_task())
            if self.state.objects.namespace
            else None
        )

    def _add_settled_logs(self, task: Task | None) -> Task | None:
        if task is None:
            return None
        wrong_blocks = self.verification.planner.wrong_blocks
        logs = wrong_blocks.get_settled_logs(task.definition_version, task.first_block, task.last_block)
        return replace(task, settled_logs=logs)

    def lease_merge(self) -> Task | None:
        now = time.monotonic()
        merge_count = sum(lease.task.is_merge for lease in self.scheduler.leases.values())
        if merge_count < len(self.scheduler.leases):
            self._backfill_time = now
        interval = max(
            MERGE_INTERVAL_SECONDS, self._merge_planner.visited_count / MERGE_SCAN_RECORDS_PER_SECOND
        )
        if now - self._merge_time < interval or merge_count >= MAX_CONCURRENT_MERGES:
            return None
        records = self._merge_planner.plan_merge(now - self._backfill_time < MERGE_DELAY_SECONDS, now)
        if records is None:
            self._merge_time = now
            return None
        return self.scheduler.lease_merge(records)

    def _is_busy(self, record: ManifestEntry) -> bool:
        return self.scheduler.is_busy(record) or self.verification.planner.wrong_blocks.has_marked_block(
            record
        )

    def get_progress(self) -> ChainProgress:
        progress, verification = self.progress.get_progress(), self.verification.get_progress()
        for endpoint, block_number in zip(progress.endpoints, verification.checked_blocks, strict=True):
            endpoint["checked_block"] = block_number
        derived_wait_reason = self._add_rate_remedy(self.derived.describe_waiting_timelines())
        portal = self.portal.get_progress(len(self.scheduler.list_portal_leases()))
        return replace(
            progress,
            verification=verification,
            portal=portal,
            derived_stall_reason=self.derived.get_stall_reason() or derived_wait_reason,
            task_failure=self.optional_tasks.get_last_failure(),
        )

    def _record_task_progress(self, task: Task, previous: TaskStatus, status: TaskStatus) -> None:
        now = time.monotonic()
        self._watermark_monitor.record_status(task, previous, status, now)
        has_advanced = (
            status.next_block > previous.next_block or status.scanned_block > previous.scanned_block
        )
        if has_advanced and not task.replaces:
            self.stall_detector.record_fetch(now)

    def list_awaited_blocks(self) -> list[tuple[RecordKind, int]]:
        sources = [source for definition in self.state.definitions for source in definition.sources]
        coverage = self.state.coverage
        return list(
            {(kind, coverage.get_prefix_end(kind, source) + 1) for kind in RecordKind for source in sources}
        )

    def submit_commit_request(self, request: CommitRequest, callback: CommitCallback) -> None:
        receiver = self.committer if request.difference is None else self.repairs
        submit = partial(receiver.submit_commit_request, callback=callback)
        if request.is_from_portal:
            submit = partial(self.portal.submit_record, submit, callback)
        if request.replaces and request.difference is None:
            self.merge_error = None
            submit(request)  # A merge has fetched nothing.
        else:
            self._head.record_verifier.submit_record(request, submit, callback)

    def report_late_child(self, late_child: LateChild) -> None:
        def report_unless_discarded() -> None:
            if late_child.fetch_epoch == self.state.fetch_epoch:
                self.repairs.report_late_child(late_child)

        self._head.network_guard.call_when_verified(report_unless_discarded)

    def record_task_failure(self, task_id: str, error: str) -> None:
        """The cause may be a reorg below the base, and an immediate retry would only spend calls."""
        if (lease := self.scheduler.leases[task_id]).task.portal is not None:
            self.portal.record_task_failure(lease.status, error)
            return
        if not self.scheduler.leases[task_id].task.is_repair:  # A repair has its own backoff.
            self._merge_time = self._failure_time = time.monotonic()
        if lease.task.is_merge:
            self.merge_error = error
        self._head.request_poll()
        self.scheduler.repairs.record_failure(task_id, error)
        if not self.scheduler.leases[task_id].task.replaces:
            reason = f"the workers' tasks fail: {error}"
            self.stall_detector.record_failure(reason, time.monotonic(), is_fetch=not is_storage_error(error))

    async def _fetch_block_hash(self, block_number: int) -> bytes:
        return (await self._client.get_finalized_header(block_number)).hash

    def is_at_head(self) -> bool:
        """Whether readers should get answers for `latest`."""
        return not (self.state.definition is None or self.scheduler.has_work() or self._is_finished())

    def has_backlog(self) -> bool:
        expiry_time, has_backlog = self._backlog_check
        if (now := time.monotonic()) >= expiry_time:
            has_backlog = self.state.definition is None or self.scheduler.has_backlog(self.state.definition)
            self._backlog_check = now + self.scheduler.get_scan_interval(), has_backlog
        return has_backlog

    def _needs_logs(self) -> bool:
        definition, report = self.state.definition, self.state.head_report
        watermark = self.state.get_watermark(definition) if definition else None
        return self.scheduler.has_work() or (report is not None and report.head_block > (watermark or 0))

    def _is_finished(self) -> bool:
        """Whether all is saved and finalized through `end_block`, so that no outage can stall the chain."""
        state, definition = self.state, self.state.definition
        return (
            definition is not None
            and definition.end_block is not None
            and state.pending_definition is None
            and state.get_finalized_block(state.get_watermark(definition)) == definition.end_block
            and not (self.scheduler.has_work() or self._head.has_rejected_branch())
        )

    def _decide_maintenance(self) -> list[Operation]:
        state = self.state
        if not self.scheduler.has_work():
            self.stall_detector.reset(time.monotonic())
        stall_reason = (
            self._head.get_rollback_obstacle()
            or self.committer.get_stall_reason()
            or self.scheduler.repairs.get_stall_reason()
        )
        watermark_reason = self._add_rate_remedy(self._watermark_monitor.describe_stall(time.monotonic()))
        if not self._is_finished():
            stall_reason = (
                stall_reason
                or self._permits.get_stall_reason(self.name)
                or self._head.get_stall_reason()
                or self.verification.get_stall_reason()
                or self.worker_error
                or self._numbering.stall_reason
                or self.stall_detector.get_stall_reason(time.monotonic())
            )
            # Each caller that times out gives a reason of its own, which does not name the method.
            if self._needs_logs() and (timeouts := self._permits.describe_log_timeouts(self.name)):
                stall_reason = f"{stall_reason.rstrip('.')}. {timeouts}" if stall_reason else timeouts
            stall_reason = stall_reason or watermark_reason or self.repairs.describe_hang(time.monotonic())
        operations = self._suspect_ranges.decide_additions() or self._suspect_ranges.decide_progress()
        if stall_reason != state.stall_reason:
            operations.append(SetStallReason(stall_reason))
        return operations

    def _add_rate_remedy(self, reason: str | None) -> str | None:
        if reason is None or self._permits.has_spare_rate(self.name):
            return reason
        return f"{reason}. The rate limit is used up: raise it, or add another endpoint to rpc_urls"

    def _lock_puts(self, operations: Sequence[Operation]) -> PutsContext:
        """The next leader must know which blocks each endpoint has served, and the fault behind a repair."""
        if self._suspect_ranges.needs_saved_findings(operations):
            return self._endpoint_state.lock_puts()
        return nullcontext({})

    def _log_stall(self, reason: str | None) -> None:
        if reason is None:
            self._stall_log_time = float("-inf")
        elif time.monotonic() - self._stall_log_time >= STALL_LOG_INTERVAL_SECONDS:
            self._stall_log_time = time.monotonic()
            logger.warning("Chain %s is stalled: %s", self.name, reason)

    def _handle_commit(self, operations: list[Operation]) -> None:
        for operation in operations:
            self.scheduler.repairs.handle_commit(operation)
            self._suspect_ranges.handle_commit(operation)
            self.portal.handle_commit(operation)
            self._watermark_monitor.record_commit(operation, time.monotonic())
            self.verification.planner.wrong_blocks.handle_commit(operation)
            if isinstance(operation, Append) and not operation.is_head:
                self.stall_detector.reset(time.monotonic())
            match operation:
                case Append(record) if record.kind is RecordKind.EVENTS:
                    self.progress.saved_events.total += record.row_count
                    continue
                case ReportHead() | Assure() | AppendTimestamps() | CompactTimestamps() | SetSuspectRanges():
                    continue
                case AppendDerivedRows():
                    continue
                case Reorg(ancestor=ancestor, reason=reason):
                    level = logging.INFO if reason == REORG_REASON else logging.ERROR
                    logger.log(
                        level, "Chain %s rolled back to block %d: %s", self.name, ancestor.number, reason
                    )
                    self.cancels_tasks = True
                case InvalidateSources(reason=reason):
                    logger.error("Chain %s: %s", self.name, reason)
                    self.cancels_tasks = True
                case ProposeDefinition() | ActivateConfig() | Prune() | DiscardFetches():
                    self.cancels_tasks = True
                case SetStallReason(reason):
                    self._log_stall(reason)
            self.update_count += 1
        self.derived.handle_commit()
        self.on_change()
