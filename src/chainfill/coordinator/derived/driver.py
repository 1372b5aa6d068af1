"""Runs the derived timelines that a chain's definitions need, and commits their rows in shared entries."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from functools import partial
from typing import Any

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.derived.activation import would_lower_frontier
from chainfill.coordinator.derived.refetching import RefetchJob
from chainfill.coordinator.derived.runner import MAX_RETRY_SECONDS, Ranges, RunnerContext, TimelineRunner
from chainfill.coordinator.progress.watermark_monitor import PROGRESS_TIMEOUT_SECONDS
from chainfill.ingest.derived import RowFetcher
from chainfill.metastore.coverage import BlockSet, limit_ranges
from chainfill.metastore.derived import TimelineSpec, list_timeline_specs
from chainfill.metastore.derived_retention import find_repairable_blocks, list_deletable_ranges
from chainfill.metastore.manifest import RetireLostPages
from chainfill.metastore.operations import AppendDerivedRows, DiscardDerivedRows
from chainfill.metastore.preconditions import PendingEntry, add_operation
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.metastore.timestamp_requests import TimestampRequest
from chainfill.query.scan.scanner import Scanner
from chainfill.storage import BlobStore
from chainfill.storage.derived_pages import DerivedReader

logger = logging.getLogger(__name__)

POLL_SECONDS = 0.25
MAX_DESCRIBED_RANGES = 8
MAX_CONCURRENT_REQUESTS = 16
MAX_ENTRY_OPERATIONS = 16

FetcherFactory = Callable[[TimelineSpec, DerivedReader], RowFetcher]
TaskRunner = Callable[[str, Callable[[], Coroutine[Any, Any, None]]], Coroutine[Any, Any, None]]
"""See `OptionalTasks.run_task`."""


class DerivedDriver:
    def __init__(
        self,
        replica: ChainReplica,
        committer: Committer,
        blobs: BlobStore,
        create_fetcher: FetcherFactory,
        has_backlog: Callable[[], bool],
        save_failures: Callable[[RepairRequest, Sequence[str]], Awaitable[None]],
        run_optional_task: TaskRunner = lambda _, run: run(),
    ) -> None:
        """`save_failures` takes what an operator's repair could not fetch again."""
        self._run_optional_task = run_optional_task
        self._save_failures = save_failures
        self._damage_reasons: dict[RepairRequest, str] = {}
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
        """It can run again after an exception."""
        try:
            async with asyncio.TaskGroup() as self._tasks:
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
            self._context, self._runners, self._repairs, self._operations = None, {}, {}, []

    def handle_commit(self) -> None:
        if self._runners or self._repairs:
            self._next_commit.set()
            self._next_commit = asyncio.Event()

    def get_stall_reason(self) -> str | None:
        reasons = [runner.get_stall_reason() for runner, _ in self._runners.values()]
        return ". ".join(filter(None, [*reasons, *list(self._damage_reasons.values())[:1]])) or None

    def describe_waiting_timelines(self) -> str | None:
        """The last resort of `get_stall_reason`. Call it at least once a second."""
        now = time.monotonic()
        labels = {
            runner.spec.label
            for runner, _ in self._runners.values()
            if runner.measure_wait_seconds(now) > PROGRESS_TIMEOUT_SECONDS
        }
        symptom = f"the frontier has not advanced for over {PROGRESS_TIMEOUT_SECONDS:.0f} s"
        return f"{', '.join(sorted(labels))}: {symptom}" if labels else None

    def allows_activation(self) -> bool:
        """The switch waits for the timelines that replace active ones, unless they are stalled."""
        if self._state.pending_query_definition is None:
            return True
        stalled_keys = [key for key, (runner, _) in self._runners.items() if runner.get_stall_reason()]
        return not would_lower_frontier(self._state, stalled_keys)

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
            repair = self._repair_object if request.object_key else self._repair_range
            self._repairs[request] = self._tasks.create_task(repair(request))
        task = self._repairs.get(request)
        return task is not None and task.done() and not task.cancelled() and task.exception() is None

    def finish_repair(self, request: RepairRequest) -> None:
        self._damage_reasons.pop(request, None)
        if (task := self._repairs.pop(request, None)) is not None:
            task.cancel()

    async def retire_lost_pages(self, object_key: str) -> None:
        """Their blocks become gaps, which are filled from an endpoint, or from the object if it returns."""
        await self._committer.commit_operation(RetireLostPages(object_key))

    async def _discard_unneeded_rows(self, first_block: int, last_block: int) -> None:
        await self._committer.commit(
            lambda: [
                DiscardDerivedRows(key, ranges)
                for key in self._state.derived
                if (ranges := list_deletable_ranges(self._state, key, [(first_block, last_block)]))
            ]
        )

    def _find_object_blocks(self, timeline_key: str, object_key: str) -> BlockSet:
        timeline = self._state.derived.get(timeline_key)
        return BlockSet(timeline.list_object_ranges(object_key) if timeline else ())

    async def _refetch_timelines(self, find_blocks: Callable[[str], BlockSet], is_damaged: bool) -> list[str]:
        """Replace the blocks that `find_blocks` returns for each key in use, and describe those that fail."""

        def find_used_blocks(key: str) -> BlockSet:
            return find_blocks(key) if key in self._runners else BlockSet()

        failures, finished_keys = [], set[str]()
        while keys := sorted(self._runners.keys() - finished_keys):
            runner, _ = self._runners[keys[0]]
            job = RefetchJob(runner, partial(find_used_blocks, keys[0]), is_damaged)
            if ranges := await job.run():
                failures.append(f"{runner.spec.label} in blocks {_describe_ranges(ranges)}: {job.error}")
            finished_keys.add(keys[0])
            self._update_runners()
        return failures

    async def _repair_object(self, request: RepairRequest) -> None:
        """Run until cancelled, since an endpoint that has the rows may be added at any time."""
        assert request.object_key is not None
        find_blocks = partial(self._find_object_blocks, object_key=request.object_key)
        while True:
            if failures := await self._refetch_timelines(find_blocks, is_damaged=True):
                reason = f"object {request.object_key} is missing or corrupt, and no endpoint replaces its"
                self._damage_reasons[request] = f"{reason} {failures[0]}"
            await asyncio.sleep(MAX_RETRY_SECONDS)

    async def _repair_range(self, request: RepairRequest) -> None:
        """The rows of earlier configs cannot be fetched, and a later config must not copy wrong ones."""
        blocks = request.first_block, request.last_block
        failures = await self._refetch_timelines(
            lambda key: find_repairable_blocks(self._state, key, *blocks), is_damaged=False
        )
        if not failures:  # Otherwise they could not be fetched again, and the command has to be repeated.
            await self._discard_unneeded_rows(*blocks)
        for failure in failures:
            logger.warning("The repair keeps the stored %s", failure)
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                return await self._save_failures(request, failures)
            await asyncio.sleep(POLL_SECONDS)

    def _update_runners(self) -> None:
        definitions = self._state.query_definitions
        specs = {spec.key: spec for definition in definitions for spec in list_timeline_specs(definition)}
        for key in self._runners.keys() - specs.keys():
            self._runners.pop(key)[1].cancel()
        for key in specs.keys() - self._runners.keys():
            context = self._context = self._context or self._create_context()
            runner = TimelineRunner(context, specs[key], self._create_fetcher(specs[key], context.reader))
            task = self._tasks.create_task(
                self._run_optional_task(f"fetch of {runner.spec.label}", runner.run)
            )
            self._runners[key] = runner, task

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
            self._replica.store,
            self._replica.chain_key,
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


def _describe_ranges(ranges: Ranges) -> str:
    limited = limit_ranges(ranges, MAX_DESCRIBED_RANGES)
    return ", ".join(f"{first_block} to {last_block}" for first_block, last_block in limited)
