"""Runs the derived timelines that a chain's definitions need, and commits their rows in shared entries."""

import asyncio
import contextlib
from collections.abc import Callable
from functools import partial

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.derived.activation import would_lower_frontier
from chainfill.coordinator.derived.runner import Ranges, RunnerContext, TimelineRunner
from chainfill.ingest.derived import RowFetcher
from chainfill.metastore.derived import TimelineSpec, get_transaction_spec, list_timeline_specs
from chainfill.metastore.operations import AppendDerivedRows, DiscardDerivedRows
from chainfill.metastore.preconditions import PendingEntry, add_operation
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.timestamp_requests import TimestampRequest
from chainfill.model.config.model import MAX_BLOCK
from chainfill.query.scan.scanner import Scanner
from chainfill.storage import BlobStore
from chainfill.storage.derived_pages import DerivedReader

POLL_SECONDS = 0.25
MAX_CONCURRENT_REQUESTS = 16
MAX_ENTRY_OPERATIONS = 16

FetcherFactory = Callable[[TimelineSpec, DerivedReader], RowFetcher]


class DerivedDriver:
    def __init__(
        self,
        replica: ChainReplica,
        committer: Committer,
        blobs: BlobStore,
        create_fetcher: FetcherFactory,
        has_backlog: Callable[[], bool],
    ) -> None:
        self._replica = replica
        self._state = replica.state
        self._committer = committer
        self._blobs = blobs
        self._create_fetcher = create_fetcher
        self._has_backlog = has_backlog
        self._context: RunnerContext | None = None
        self._runners: dict[str, tuple[TimelineRunner, asyncio.Task[None]]] = {}
        self._requests: set[TimestampRequest] = set()
        self._repairs: dict[RepairRequest, asyncio.Task[None]] = {}
        self._operations: list[tuple[AppendDerivedRows, asyncio.Future[bool]]] = []
        self._has_operations = asyncio.Event()
        self._next_commit = asyncio.Event()
        self._tasks = asyncio.TaskGroup()
        self._is_running = False

    async def run(self) -> None:
        try:
            async with self._tasks:
                self._is_running = True
                self._tasks.create_task(self._commit_operations())
                while True:
                    self._update_runners()
                    self.handle_commit()  # A backlog also ends without a commit.
                    await asyncio.sleep(POLL_SECONDS)
        finally:
            self._is_running = False
            if self._context is not None:
                self._context.scanner.close()

    def handle_commit(self) -> None:
        if self._runners:
            self._next_commit.set()
            self._next_commit = asyncio.Event()

    def get_stall_reason(self) -> str | None:
        reasons = (runner.get_stall_reason() for runner, _ in self._runners.values())
        return ". ".join(filter(None, reasons)) or None

    def allows_activation(self) -> bool:
        """The switch waits for the pending config's transaction fields, unless they are stalled."""
        pending = self._state.pending_query_definition
        if pending is None or (spec := get_transaction_spec(pending)) is None:
            return True
        is_stalled = spec.key in self._runners and self._runners[spec.key][0].get_stall_reason() is not None
        return is_stalled or not would_lower_frontier(self._state)

    def start_request(self, request: TimestampRequest) -> None:
        """Fetch the blocks that a query waits for."""
        is_new = request not in self._requests and len(self._requests) < MAX_CONCURRENT_REQUESTS
        if is_new and self._is_running and request.timeline_key in self._runners:
            self._requests.add(request)
            runner, _ = self._runners[request.timeline_key]
            task = self._tasks.create_task(runner.serve_request(request.blocks))
            task.add_done_callback(lambda _: self._requests.remove(request))

    def update_repair(self, request: RepairRequest) -> bool:
        """Start to fetch the rows of an operator's range or a damaged object again. Return whether done."""
        if request.object_key is None and not request.command_id:
            return True
        if request not in self._repairs and self._is_running:
            self._update_runners()
            self._repairs[request] = self._tasks.create_task(self._repair_rows(request))
        return request in self._repairs and self._repairs[request].done()

    def finish_repair(self, request: RepairRequest) -> None:
        if (task := self._repairs.pop(request, None)) is not None:
            task.cancel()

    async def discard_lost_pages(self, object_key: str) -> None:
        await self._committer.commit(
            lambda: [
                DiscardDerivedRows(key, ranges)
                for key in self._state.derived
                if (ranges := self._find_ranges(key, object_key))
            ]
        )

    def _find_ranges(self, timeline_key: str, object_key: str) -> tuple[tuple[int, int], ...]:
        timeline = self._state.derived.get(timeline_key)
        return tuple(
            (page.first_block, page.last_block)
            for page in (timeline.pages if timeline else ())
            if any(blob.key == object_key for blob in page.object_blobs)
        )

    async def _repair_rows(self, request: RepairRequest) -> None:
        if request.object_key is None:
            await self._repair_range(request.first_block, request.last_block)
            return
        for key, (runner, _) in list(self._runners.items()):
            for blocks in self._find_ranges(key, request.object_key):
                await runner.refetch_blocks(*blocks, is_damaged=True)

    async def _repair_range(self, first_block: int, last_block: int) -> None:
        """Rows that can't be fetched now are discarded: those of earlier configs, and above the watermark."""
        for key in dict.fromkeys([*self._state.derived.keys() - self._runners.keys(), *self._runners]):
            ranges: Ranges = []
            if key in self._runners:
                ranges = await self._runners[key][0].refetch_blocks(first_block, last_block, is_damaged=False)
            elif timeline := self._state.derived.get(key):
                end_block = MAX_BLOCK if timeline.identity.is_ordered else last_block
                ranges = timeline.list_stored_ranges(first_block, end_block)
            if ranges:
                await self._discard_rows(DiscardDerivedRows(key, tuple(ranges), may_be_wrong=True))

    async def _discard_rows(self, operation: DiscardDerivedRows) -> None:
        await self._committer.commit(lambda: [operation] if operation.key in self._state.derived else [])

    def _update_runners(self) -> None:
        definitions = self._state.query_definitions
        specs = {spec.key: spec for definition in definitions for spec in list_timeline_specs(definition)}
        for key in self._runners.keys() - specs.keys():
            self._runners.pop(key)[1].cancel()
        for key in specs.keys() - self._runners.keys():
            context = self._context = self._context or self._create_context()
            runner = TimelineRunner(context, specs[key], self._create_fetcher(specs[key], context.reader))
            self._runners[key] = runner, self._tasks.create_task(runner.run())

    def _create_context(self) -> RunnerContext:
        return RunnerContext(
            self._state,
            self._blobs,
            Scanner(self._blobs),
            DerivedReader(self._blobs),
            self._commit_rows,
            self._wait_for_commit,
            self._has_backlog,
            self._replica.report_corrupt_object,
        )

    async def _wait_for_commit(self) -> None:
        await self._next_commit.wait()

    async def _commit_rows(self, operation: AppendDerivedRows) -> bool:
        result = asyncio.Future[bool]()
        self._operations.append((operation, result))
        self._has_operations.set()
        return await result

    async def _commit_operations(self) -> None:
        """A task of its own commits, so that the cancellation of a runner interrupts no write."""
        while await self._has_operations.wait():
            # An operation that publishes a change would void the checks of those after it.
            count = 1 if any(item.are_changed for item, _ in self._operations) else MAX_ENTRY_OPERATIONS
            batch, self._operations = self._operations[:count], self._operations[count:]
            if not self._operations:
                self._has_operations.clear()
            accepted: list[AppendDerivedRows] = []
            operations = [operation for operation, _ in batch]
            is_committed = await self._committer.commit(partial(self._select_valid, operations, accepted))
            for operation, result in batch:
                with contextlib.suppress(asyncio.InvalidStateError):
                    result.set_result(is_committed and any(item is operation for item in accepted))

    def _select_valid(
        self, operations: list[AppendDerivedRows], accepted: list[AppendDerivedRows]
    ) -> list[AppendDerivedRows]:
        entry = PendingEntry(self._state)
        accepted += [operation for operation in operations if add_operation(entry, operation) is None]
        return accepted
