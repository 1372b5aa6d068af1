"""Runs one leased task.

The fetched ranges pass through stages: the children of each factory depth, then the events. A stage whose
child sets are not complete yet reads through a spool, so the fetch never waits for the frontier.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator
from dataclasses import dataclass, field, replace
from functools import partial

import msgspec
import numpy as np

from chainfill.ingest.log_source import FetchedRange, LogSource
from chainfill.ingest.sources.get_logs.count_check import CountCheck
from chainfill.ingest.sources.get_logs.merge_memory import MergeBudget
from chainfill.ingest.sources.get_logs.planner import FetchHint
from chainfill.ingest.sources.get_logs.range_fetcher import RangeFetcher
from chainfill.ingest.sources.portal.source import PortalSource
from chainfill.ingest.sources.receipts.source import ReceiptsSource
from chainfill.metastore.coverage import BlockSet, get_gate_mask, get_parent_mask, split_by_depth
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.metastore.operations import ChildSetChange, FetchContext
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.config.model import ChainConfig, Endpoint
from chainfill.model.logs import LogBatch
from chainfill.protocol import CommitRequest, LateChild, RejectPortal, Task, TaskStatus
from chainfill.rpc.client import ChainClient, RpcTransport
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.endpoints.permits import PermitSource
from chainfill.rpc.endpoints.scoped_permits import ScopedPermitSource
from chainfill.rpc.invalid_logs import InvalidLogScope
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.runtime.errors import ChainfillError
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError
from chainfill.storage.record_builder import MAX_INLINE_BYTES, RecordBuilder, list_fingerprints, select_rows
from chainfill.storage.record_comparison import compare_records
from chainfill.storage.record_content import align_rows, read_record_children, read_record_rows
from chainfill.worker.chain_view import ChainView
from chainfill.worker.coordinator_client import LeaderLink
from chainfill.worker.tasks.discovery_check import DiscoveryCheck
from chainfill.worker.tasks.recheck_budget import RecheckBudget
from chainfill.worker.tasks.removal_check import find_removal_objection
from chainfill.worker.tasks.sinks import RecordSink, SinkPool, SinkTarget
from chainfill.worker.tasks.spool import Spool, SpoolSpace


class TaskError(ChainfillError):
    """The task can't finish. The leader schedules its missing blocks again."""


@dataclass(frozen=True)
class WorkerResources:
    link: LeaderLink
    transport: RpcTransport
    blobs: BlobStore
    sinks: SinkPool
    spool_space: SpoolSpace
    merge_budget: MergeBudget
    recheck_budget: RecheckBudget = field(default_factory=RecheckBudget)


class TaskRunner:
    def __init__(
        self, task: Task, view: ChainView, endpoints: tuple[Endpoint, ...], resources: WorkerResources
    ) -> None:
        self.task = task
        self._view = view
        self._resources = resources
        self._definition = view.definitions[task.definition_version]
        self._matcher = view.children.create_matcher(self._definition)
        self._log_scope = InvalidLogScope(self._definition.sources, self._matcher.child_sets)
        permits: PermitSource = resources.link
        if task.is_for_pending_config:
            permits = ScopedPermitSource(permits, None, is_for_pending_config=True)
        self._client = ChainClient(ChainConfig(self._definition, endpoints), resources.transport, permits)
        self._discovery_check = DiscoveryCheck(self._matcher, task.event_mask, self._report_late_child)
        self._count_check = CountCheck(self._client)
        self._fetcher: LogSource | None = None
        self._next_block = task.repaired_blocks[0] if task.repaired_blocks else task.first_block
        self._earlier_log: ReferenceLog | None = None
        """The last stored one below `Task.repaired_blocks`."""
        self._reported_block = -1
        self._row_count = 0
        self._unproven_blocks = BlockSet()
        self._spools: list[Spool] = []
        self._is_stopped = False
        self._fetch_timeout: asyncio.Timeout | None = None

    @property
    def has_started(self) -> bool:
        """Whether the children that it needs are loaded."""
        return self._fetcher is not None

    @property
    def needs_children(self) -> bool:
        is_fetch = not self.task.is_merge and self.task.inputs is None
        return (is_fetch and not self.has_started) or any(spool.nbytes for spool in self._spools)

    @property
    def is_fetching(self) -> bool:
        return self._next_block <= self.task.last_block and not self._is_stopped

    @property
    def movable_calls(self) -> float:
        """The calls that `stop` would give back, less those that it would waste."""
        if (
            self._fetcher is None
            or not self.is_fetching
            or self.task.replaces
            or self.task.pending_discovery_mask
        ):
            return 0
        return self._fetcher.remaining_calls - 2 * self._fetcher.hint.calls_per_task

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                if self.task.is_merge:
                    await self._merge_records(group)
                elif self.task.inputs is not None:
                    await self._copy_records(group, self.task.inputs)
                else:
                    await self._widen_repair()
                    with self._log_scope.activate():
                        await self._start_stages(group)
        finally:
            for spool in self._spools:
                spool.close()
            if self.task.portal is not None:
                link = self._resources.link
                link.send(status := self.get_status())  # It tells why the stream has failed.
                if status.portal is not None and (contradiction := status.portal.contradiction):
                    link.reject_portal(self._definition.name, RejectPortal(self.task.chain, contradiction))

    def split(self, is_forced: bool = False) -> bool:
        """Give the upper half of the unfetched blocks back."""
        upper_half = None if self._fetcher is None or self.task.replaces else self._fetcher.split(is_forced)
        if upper_half is not None:
            self.task = msgspec.structs.replace(self.task, last_block=upper_half[0] - 1)
        return upper_half is not None

    def stop(self) -> None:
        """Save the blocks fetched so far, and finish. The leader schedules the others again."""
        self._is_stopped = True
        if self._fetch_timeout is not None:
            self._fetch_timeout.reschedule(0)

    def report_scan(self) -> None:
        """Under a range cap a task may scan for many seconds before it has proven a range."""
        if self._fetcher is not None and self._fetcher.scanned_block > max(
            self._reported_block, self._next_block
        ):
            self._resources.link.send_later(self.get_status())

    def get_status(self) -> TaskStatus:
        task, fetcher = self.task, self._fetcher
        self._reported_block = fetcher.scanned_block if fetcher else -1
        status = TaskStatus(
            task.id,
            self._next_block,
            task.last_block,
            row_count=self._row_count,
            call_count=self._client.call_count,
            scanned_block=self._reported_block,
            topic_counts=dict(self._view.children.topic_counts.masks),
            portal=fetcher.build_report() if isinstance(fetcher, PortalSource) else None,
        )
        if fetcher is not None and self.is_fetching and self._reported_block >= task.first_block:
            status = msgspec.structs.replace(status, remaining_calls=fetcher.remaining_calls)
        if fetcher is not None and self._next_block > task.first_block:
            hint = fetcher.hint
            status = msgspec.structs.replace(
                status,
                waiting_bytes=sum(spool.nbytes for spool in self._spools),
                calls_per_block=hint.calls_per_block,
                calls_per_task=hint.calls_per_task,
                hint=msgspec.msgpack.encode(hint) if fetcher.has_measured else None,
                discovery_gain=fetcher.discovery_gain,
            )
        return status

    async def _widen_repair(self) -> None:
        """The rows of a damaged object cannot be copied, so all of its blocks are fetched."""
        task = self.task
        if task.repaired_blocks in (None, (task.first_block, task.last_block)):
            return
        try:
            async for _ in read_record_rows(self._resources.blobs, *task.replaces):
                await asyncio.sleep(0)
        except (MissingObjectError, CorruptObjectError):
            self.task, self._next_block = (
                msgspec.structs.replace(task, repaired_blocks=None),
                task.first_block,
            )

    async def _start_stages(self, group: asyncio.TaskGroup) -> None:
        task, definition = self.task, self._definition
        stages = [(RecordKind.CHILDREN, mask) for mask in split_by_depth(definition, task.child_mask)]
        if task.event_mask:
            stages.append((RecordKind.EVENTS, task.event_mask))
        source_mask = task.event_mask | get_parent_mask(definition, task.child_mask)
        await self._view.wait_for_frontier(
            definition, source_mask & ~task.pending_discovery_mask, task.last_block
        )
        self._fetcher = self._create_source(source_mask)
        ranges = self._fetch_ranges(self._fetcher)
        for kind, mask in stages:
            if gate_mask := get_gate_mask(definition, kind, mask) & task.pending_discovery_mask:
                spool = Spool(self._resources.spool_space)
                self._spools.append(spool)
                group.create_task(_fill_spool(ranges, spool))
                ranges = spool.read_ranges(partial(self._view.wait_for_frontier, definition, gate_mask))
            ranges = self._run_stage(group, kind, mask, ranges)
        async with contextlib.aclosing(ranges):
            # Here and in each stage, the variable would hold a response during the next request.
            async for fetched in ranges:
                del fetched

    def _create_source(self, source_mask: int) -> LogSource:
        task, is_discovery = self.task, not self.task.event_mask
        blocks = task.repaired_blocks or (task.first_block, task.last_block)
        scope = source_mask, task.pending_discovery_mask, *blocks
        if task.portal is not None:
            return PortalSource(self._client, self._matcher, *scope, task.portal, creation_only=is_discovery)
        if self._definition.required_level is AssuranceLevel.PROVEN:
            return ReceiptsSource(self._client, self._matcher, *scope, creation_only=is_discovery)
        return RangeFetcher(
            self._client,
            self._matcher,
            *scope,
            task.head_block,
            None if task.hint is None else msgspec.msgpack.decode(task.hint, type=FetchHint),
            creation_only=is_discovery,
            merge_budget=self._resources.merge_budget,
            saved_mask=task.saved_mask,
            count_check=self._count_check,
        )

    async def _fetch_ranges(self, fetcher: LogSource) -> AsyncGenerator[FetchedRange, None]:
        async with contextlib.aclosing(aiter(fetcher)) as ranges:
            while self.is_fetching:
                try:
                    async with asyncio.timeout(None) as self._fetch_timeout:
                        fetched = await anext(ranges)
                except TimeoutError:
                    if self._is_stopped:
                        break
                    raise
                finally:
                    self._fetch_timeout = None
                if fetched.level is not AssuranceLevel.PROVEN:
                    self._unproven_blocks.add(fetched.first_block, fetched.last_block)
                    self._drop_unconfirmable_timestamps(fetched)
                    self._insert_settled_logs(fetched)
                self._next_block = fetched.last_block + 1
                self._row_count += len(fetched.logs)
                if self.task.repaired_blocks is None:
                    self.task = msgspec.structs.replace(self.task, last_block=fetcher.last_block)
                elif fetched.last_block == self.task.repaired_blocks[1]:
                    self._next_block = self.task.last_block + 1
                if fetcher.needs_split:
                    self.split()
                self._resources.link.send_later(self.get_status())
                yield fetched
                del fetched
        self._count_check.stop_waiting()

    def _drop_unconfirmable_timestamps(self, fetched: FetchedRange) -> None:
        """The leader fetches them from headers instead, for which the watermark does not wait."""
        if (
            self._definition.required_level is AssuranceLevel.RECHECKED
            and self._definition.block_timestamps
            and not self.task.replaces
            and (
                any(limits.has_untimed_peer for limits in self._client.limits.values())
                or (self.task.portal is not None and self.task.portal.has_untimed_endpoint)
            )
        ):
            timestamps = np.zeros(len(fetched.logs), fetched.logs.block_timestamp.dtype)
            fetched.logs = replace(fetched.logs, block_timestamp=timestamps)

    def _insert_settled_logs(self, fetched: FetchedRange) -> None:
        """The provider may repeat the omission that has made these blocks be fetched again."""
        task = self.task
        source_mask = task.event_mask | get_parent_mask(self._definition, task.child_mask)
        for number, packed in task.settled_logs.items():
            if fetched.first_block <= number <= fetched.last_block:
                logs = LogBatch.unpack(*packed)
                masks = self._matcher.match_possible(logs, source_mask, task.pending_discovery_mask)
                earlier = fetched.logs.slice_blocks(fetched.first_block, number - 1)
                later = fetched.logs.slice_blocks(number + 1, fetched.last_block)
                fetched.logs = LogBatch.concatenate([earlier, logs.select(masks), later])

    async def _run_stage(
        self,
        group: asyncio.TaskGroup,
        kind: RecordKind,
        source_mask: int,
        ranges: AsyncGenerator[FetchedRange, None],
    ) -> AsyncGenerator[FetchedRange, None]:
        gate_mask = get_gate_mask(self._definition, kind, source_mask)
        frontiers: dict[int, int] = {}
        target = self._create_target(kind, list_fingerprints(self._definition, source_mask), frontiers)
        task = self.task
        with RecordSink(self._resources.sinks, group, target, task.first_block) as sink:
            async with contextlib.aclosing(ranges):
                if task.repaired_blocks and task.first_block < task.repaired_blocks[0]:
                    self._earlier_log = await self._copy_blocks(
                        sink, source_mask, task.first_block, task.repaired_blocks[0] - 1
                    )
                async for fetched in ranges:
                    self._log_scope.check_children(self._matcher.child_sets)
                    frontiers[fetched.last_block] = self._view.get_frontier(self._definition, gate_mask)
                    if kind is RecordKind.CHILDREN:
                        row_masks, children = self._matcher.find_children(fetched.logs, source_mask)
                        rows = fetched.logs.select(row_masks)
                    else:
                        rows, children = self._select_events(fetched.logs), None
                        self._discovery_check.add_rows(rows)
                    sink.add_rows(rows, fetched.last_block, fetched.last_block_hash, children)
                    del rows
                    yield fetched
                    # The suspended generators still refer to `fetched`, and all tasks may wait here at once.
                    fetched.logs = LogBatch.empty()
                    await self._resources.sinks.wait_for_capacity(self.task.chain)
            if task.repaired_blocks and task.repaired_blocks[1] < task.last_block < self._next_block:
                await self._copy_blocks(sink, source_mask, task.repaired_blocks[1] + 1, task.last_block)

    async def _copy_blocks(
        self, sink: RecordSink, source_mask: int, first_block: int, last_block: int
    ) -> ReferenceLog | None:
        """Append the stored rows of blocks that a repair does not fetch, and return the last of them."""
        [record], last_log = self.task.replaces, None
        async for logs in read_record_rows(self._resources.blobs, record):
            logs = logs.slice_blocks(first_block, last_block)
            rows, children = select_rows(self._matcher, record.kind, source_mask, logs)
            if rows:
                last_log = build_reference_log(rows, len(rows) - 1)
                await sink.append(rows, last_log.block_number, None, children)
            await asyncio.sleep(0)
        last_hash = record.last_block_hash if last_block == record.last_block else None
        await sink.append(LogBatch.empty(), last_block, last_hash)
        return last_log

    def _select_events(self, logs: LogBatch) -> LogBatch:
        task, fetcher = self.task, self._fetcher
        if not (task.pending_discovery_mask or task.child_mask):
            return logs  # The fetcher has filtered them with complete child sets.
        assert fetcher is not None
        masks = self._matcher.match(logs, task.event_mask)
        fetcher.record_matches(logs, masks)
        self._resources.link.send_later(self.get_status())
        return logs.select(masks)

    def _report_late_child(self, change: ChildSetChange) -> None:
        task = self.task
        self._resources.link.send(LateChild(task.chain, task.branch_epoch, change, task.fetch_epoch))
        raise TaskError(f"{change.description} of block {change.block_number}")

    async def _merge_records(self, group: asyncio.TaskGroup) -> None:
        records = self.task.replaces
        target = self._create_target(records[0].kind, records[0].sources, {})
        with RecordSink(self._resources.sinks, group, target, records[0].first_block) as sink:
            for record in records:
                async for rows in read_record_rows(self._resources.blobs, record):
                    await sink.append(rows, record.last_block, record.last_block_hash)
                children = await read_record_children(self._resources.blobs, record)
                await sink.append(LogBatch.empty(), record.last_block, record.last_block_hash, children)
                await asyncio.sleep(0)  # Inline records never yield, and heartbeats must go on.

    async def _copy_records(self, group: asyncio.TaskGroup, inputs: tuple[ManifestEntry, ...]) -> None:
        task, definition = self.task, self._definition
        kind, mask = (
            RecordKind.EVENTS if task.event_mask else RecordKind.CHILDREN,
            task.event_mask | task.child_mask,
        )
        await self._view.wait_for_frontier(definition, get_gate_mask(definition, kind, mask), task.last_block)
        partitions = [
            [item for item in inputs if item.sources == key] for key in {item.sources for item in inputs}
        ]
        streams = [read_record_rows(self._resources.blobs, *records) for records in partitions]
        last_hash = next(
            (item.last_block_hash for item in inputs if item.last_block == task.last_block), None
        )
        target = self._create_target(kind, list_fingerprints(definition, mask), {})
        with RecordSink(self._resources.sinks, group, target, task.first_block) as sink:
            async for batches in align_rows(streams):
                logs = LogBatch.merge(batches).slice_blocks(task.first_block, task.last_block)
                if len(logs):
                    rows, children = select_rows(self._matcher, kind, mask, logs)
                    await sink.append(
                        rows, int(logs.block_number[-1]), logs.block_hash[-1].tobytes(), children
                    )
                await asyncio.sleep(0)
            await sink.append(LogBatch.empty(), task.last_block, last_hash)

    def _create_target(
        self, kind: RecordKind, sources: tuple[str, ...], frontiers: dict[int, int]
    ) -> SinkTarget:
        return SinkTarget(
            self.task.chain,
            kind,
            sources,
            self._upload_record,
            partial(self._request_commit, frontiers),
            is_single_record=bool(self.task.replaces),
            # A merge exists to move rows out of the metadata store.
            max_inline_bytes=0 if self.task.is_merge else MAX_INLINE_BYTES,
            has_block_counts=self.task.keeps_block_counts,
            start_block=min(source.start_block for source in self._definition.sources),
        )

    async def _upload_record(self, builder: RecordBuilder) -> ManifestEntry:
        self._discovery_check.check_rows()
        return await builder.save(
            self._resources.blobs, self._view.object_namespace, self._view.object_generation
        )

    async def _request_commit(self, frontiers: dict[int, int], record: ManifestEntry) -> None:
        """`frontiers` maps the last block of each range to the frontier that filtered it."""
        with self._log_scope.activate():  # A task outside of that scope may have flushed the sink.
            await self._count_check.confirm_blocks(record.last_block)
        task = self.task
        # A range that was filtered too early caps the frontier of the whole record.
        short = [
            frontier
            for block, frontier in frontiers.items()
            if record.first_block <= block and frontier < min(block, record.last_block)
        ]
        context = FetchContext(
            task.definition_version,
            task.branch_epoch,
            min(short, default=record.last_block),
            task.fetch_epoch,
            tuple({key for item in task.inputs or () for key in item.sources if key}),
            tuple(item.id for item in task.inputs or ()),
        )
        replaces = tuple(replaced.id for replaced in task.replaces)
        difference = None
        if task.is_repair:
            first_block, _ = task.repaired_blocks or (task.first_block, task.last_block)
            difference = await compare_records(self._resources.blobs, task.replaces[0], record, first_block)
            if objection := await find_removal_objection(
                self._client, difference.removed_logs, self._earlier_log
            ):
                raise TaskError(objection)
        blocks = self._client.hash_links.list_unverified_blocks(record.last_block)
        is_proven = self._fetcher is not None and not self._unproven_blocks.overlaps(
            record.first_block, record.last_block
        )
        level = AssuranceLevel.PROVEN if is_proven else AssuranceLevel.FETCHED
        request = CommitRequest(
            task.chain,
            task.id,
            context,
            record,
            replaces,
            difference,
            blocks,
            level=level,
            is_from_portal=task.portal is not None,
        )
        if (reason := await self._resources.link.request_commit(request)) is not None:
            raise TaskError(f"blocks {record.first_block} to {record.last_block} were rejected: {reason}")
        self._client.hash_links.record_commit(record.last_block)


async def _fill_spool(ranges: AsyncGenerator[FetchedRange, None], spool: Spool) -> None:
    async with contextlib.aclosing(ranges):
        async for fetched in ranges:
            spool.put(replace(fetched, logs=fetched.logs.materialize()))
            del fetched
    spool.finish()
