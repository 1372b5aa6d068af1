"""The worker process: takes leased tasks from the chains' leaders and runs several at once."""

import asyncio
import contextlib
import heapq
import time
from collections.abc import Collection, Iterator
from functools import partial
from typing import Any

from chainfill.ingest.sources.get_logs.merge_memory import MergeBudget
from chainfill.metastore.active_config import ActiveConfig
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.log_history import EntryId
from chainfill.metastore.repair_requests import is_object_repaired, report_corrupt_object
from chainfill.metastore.store import MetadataStore
from chainfill.model.config.model import ChainConfig, Config, Endpoint
from chainfill.protocol import (
    AssignTask,
    AssignVerification,
    CancelCalls,
    CancelTask,
    ChainFailed,
    ChainUpdate,
    ExecuteCalls,
    FetchTransactions,
    Heartbeat,
    Hello,
    JoinChain,
    LeadChain,
    LeaderHeartbeat,
    LeaderMessage,
    ShedTasks,
    SplitTask,
    Task,
    TaskFinished,
    TaskStatus,
    VerificationTask,
    list_endpoint_labels,
)
from chainfill.rpc.calls import PADDED_HEAD_CALL
from chainfill.rpc.client import RpcTransport
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.request_context import redact_endpoints
from chainfill.runtime.errors import ChainfillError, get_first_error
from chainfill.runtime.fault_isolation import FaultBoundary
from chainfill.runtime.thread_clock import read_runnable_seconds
from chainfill.settings import ProcessSettings
from chainfill.storage import (
    BlobStore,
    CorruptObjectError,
    MissingObjectError,
    ObjectStoreError,
)
from chainfill.storage.object_store.factory import open_object_store
from chainfill.worker.activity_clock import Activity, ActivityClock
from chainfill.worker.chain_view import ChainView
from chainfill.worker.coordinator_client import LeaderLink
from chainfill.worker.storage_monitor import StorageMonitor
from chainfill.worker.tasks.calls import CallRunner
from chainfill.worker.tasks.runner import TaskRunner, WorkerResources
from chainfill.worker.tasks.sinks import SinkPool
from chainfill.worker.tasks.spool import SpoolSpace
from chainfill.worker.tasks.verification.runner import VerificationRunner

TICK_SECONDS = 0.25
CANCEL_TIMEOUT_SECONDS = 1.0
MIN_CAPACITY = 3
MAX_CAPACITY = 32
GROWTH_DELAY_SECONDS = 8.0
"""After uploads have backed up: while the store is the limit, more tasks only give smaller segments."""
BUSY_CPU_SHARE = 0.9
IDLE_CPU_SHARE = 0.7


class Worker:
    def __init__(
        self,
        settings: ProcessSettings,
        active: ActiveConfig,
        store: MetadataStore,
        blobs: BlobStore,
        transport: RpcTransport,
        group: asyncio.TaskGroup,
    ) -> None:
        self._settings = settings
        self._active = active
        self._store = store
        self._group = group
        hello = Hello(settings.name, settings.node)
        self._link = LeaderLink(store, settings.tls.create_client_context(), hello, self)
        self._sinks = SinkPool()
        self._storage = StorageMonitor(blobs.objects, self._sinks.set_error)
        self._resources = WorkerResources(
            self._link,
            transport,
            blobs,
            self._sinks,
            SpoolSpace(settings.scratch_directory),
            MergeBudget(spill_directory=settings.scratch_directory),
        )
        self._calls = CallRunner(self._resources, group, self._report_failure)
        self._chains: dict[str, ChainConfig] = {}
        """By chain key, as of its last join."""
        self._views: dict[str, ChainView] = {}
        self._last_entries: dict[str, EntryId] = {}
        self._child_loaders: dict[str, asyncio.Task[None]] = {}
        self._boundaries: dict[str, FaultBoundary] = {}
        self._reported_keys: set[str] = set()
        self._discarded_chains: set[str] = set()
        """Their messages are ignored until the next join, which releases the tasks among them."""
        self._runners: dict[str, tuple[TaskRunner, asyncio.Task[None]]] = {}
        self._verifications: dict[str, tuple[VerificationTask, asyncio.Task[None]]] = {}
        self._probes: dict[tuple[str, int], asyncio.Task[object]] = {}
        """By chain key and endpoint index."""
        self._cancelled_tasks: set[asyncio.Task[Any]] = set()
        self._capacity = MIN_CAPACITY
        self._fill_time = float("-inf")
        self._is_saturated = False
        self._activity_clock = ActivityClock()

    async def run(self) -> None:
        self._group.create_task(self._link.run())
        self._group.create_task(self._storage.run())
        wall_time, cpu_time = time.monotonic(), read_runnable_seconds()
        while True:
            await asyncio.sleep(TICK_SECONDS)
            now, cpu_now = time.monotonic(), read_runnable_seconds()
            cpu_share = (cpu_now - cpu_time) / (now - wall_time)
            self._adjust_capacity(cpu_share)
            self._activity_clock.add_interval(now - wall_time, cpu_share, self._get_wait_cause())
            wall_time, cpu_time = now, cpu_now
            self._sinks.flush_due({})
            if self._sinks.get_error() is not None:
                self._storage.request_check()
            self._link.send_heartbeats()

    async def prepare_joins(self, chain_keys: Collection[str], config_digests: set[bytes]) -> None:
        """Permits name endpoints by index, so a task can't go on with the endpoints that it started with."""
        if config_digests - {self._active.digest}:
            await self._active.refresh()
        current = {chain.definition.key: chain for chain in self._active.config.chains.values()}
        outdated = {
            key: chain
            for key, chain in self._chains.items()
            if key not in current or (key in chain_keys and current[key].endpoints != chain.endpoints)
        }
        for key in outdated:
            self._abort_tasks(key, "the endpoints of its chain have changed")
            del self._chains[key]
        if self._cancelled_tasks:  # They send their last reports.
            await asyncio.wait(self._cancelled_tasks, timeout=CANCEL_TIMEOUT_SECONDS)
        for chain in outdated.values():
            await self._resources.transport.stop_background_tasks(chain.endpoints)
            self._link.unsaved_findings.pop(chain.definition.name, None)

    def build_join(self, offer: LeadChain) -> tuple[JoinChain, list[TaskStatus]] | None:
        key, chain = offer.chain, self._active.config.chains.get(offer.name)
        if chain is None or (chain.definition.key, list_endpoint_labels(chain)) != (
            key,
            offer.endpoint_labels,
        ):
            return None
        self._chains[key] = chain
        self._discarded_chains.discard(key)
        runners = [runner for runner, _ in self._runners.values() if runner.task.chain == key]
        versions = {runner.task.definition_version for runner in runners}
        loaded = self._views[key].start_session(versions) if key in self._views else None
        join = JoinChain(
            key, offer.run_id, [item.task for item in runners], loaded, self._last_entries.get(key)
        )
        return join, [runner.get_status() for runner in runners]

    def leave_chain(self, chain_key: str) -> None:
        """The leases of verifications end with their leader. They report often, so little is repeated."""
        for task_id, (verification, _) in list(self._verifications.items()):
            if verification.chain == chain_key:
                self._cancel_task(self._verifications.pop(task_id)[1])
        for task in self._calls.list_tasks(chain_key):
            self._cancel_task(task)
        for key in [key for key in self._probes if key[0] == chain_key]:
            self._cancel_task(self._probes.pop(key))

    def _cancel_task(self, task: asyncio.Task[Any]) -> None:
        if task.cancel():
            self._cancelled_tasks.add(task)
            task.add_done_callback(self._cancelled_tasks.discard)

    def _abort_tasks(self, chain_key: str, reason: str) -> None:
        for task_id, (runner, task) in list(self._runners.items()):
            if runner.task.chain == chain_key:
                self._cancel_task(task)
                del self._runners[task_id]
                self._link.send(TaskFinished(task_id, reason))
        for task_id, (verification, task) in list(self._verifications.items()):
            if verification.chain == chain_key:
                self._cancel_task(task)
                del self._verifications[task_id]
                self._link.send(TaskFinished(task_id, reason))

    def _get_boundary(self, chain_key: str) -> FaultBoundary:
        if chain_key not in self._boundaries:
            self._boundaries[chain_key] = FaultBoundary(
                f"Chain {chain_key} on {self._settings.name}",
                lambda text: redact_endpoints(self._get_endpoints(chain_key) or (), text),
            )
        return self._boundaries[chain_key]

    def _report_failure(self, chain_key: str, error: Exception) -> str:
        boundary = self._get_boundary(chain_key)
        reason = boundary.record_failure(error)
        self._link.send(ChainFailed(chain_key, reason, boundary.retry_seconds))
        return reason

    @contextlib.contextmanager
    def _guard_view(self, chain_key: str) -> Iterator[None]:
        """An exception discards the chain's view, which the leader sends again after a new join."""
        try:
            yield
        except Exception as error:
            self._abort_tasks(chain_key, self._report_failure(chain_key, error))
            self._discarded_chains.add(chain_key)
            if self._views.pop(chain_key, None) is not None:
                self._child_loaders.pop(chain_key).cancel()
            retry_seconds = self._boundaries[chain_key].retry_seconds
            asyncio.get_running_loop().call_later(retry_seconds, self._link.rejoin_chain, chain_key)

    async def _load_children(self, chain_key: str, view: ChainView) -> None:
        with self._guard_view(chain_key):
            await view.load_children(partial(self._handle_load_error, chain_key))

    def _get_endpoints(self, chain_key: str) -> tuple[Endpoint, ...] | None:
        return self._chains[chain_key].endpoints if chain_key in self._chains else None

    def _get_view(self, chain_key: str) -> ChainView:
        if chain_key not in self._views:
            view = self._views[chain_key] = ChainView(self._resources.blobs)
            self._child_loaders[chain_key] = self._group.create_task(self._load_children(chain_key, view))
        return self._views[chain_key]

    def _adjust_capacity(self, cpu_share: float) -> None:
        """Take more tasks while provider latency leaves the CPU idle; fewer tasks give larger segments."""
        runners = [runner for runner, _ in self._runners.values() if runner.is_fetching]
        has_filled = self._sinks.has_filled()
        lacks_memory = self._lacks_memory()
        self._is_saturated = has_filled or lacks_memory or cpu_share >= IDLE_CPU_SHARE
        if has_filled:
            self._fill_time = time.monotonic()
            self._capacity = max(MIN_CAPACITY, self._capacity * 2 // 3)
            # Tasks far beyond the capacity would hold up the watermark and end long after all others.
            for runner in sorted(runners, key=lambda runner: runner.task.first_block)[2 * self._capacity :]:
                while runner.split():
                    self._link.send_later(runner.get_status())
        elif lacks_memory or cpu_share > BUSY_CPU_SHARE:
            self._capacity = max(MIN_CAPACITY, self._capacity - 1)
        elif (
            not self._is_saturated
            and time.monotonic() - self._fill_time > GROWTH_DELAY_SECONDS
            and sum(runner.has_started for runner in runners) >= self._capacity
            and not self._link.is_waiting_for_permit
        ):
            self._capacity = min(MAX_CAPACITY, self._capacity + 1 + self._capacity // 4)

    def _lacks_memory(self) -> bool:
        return self._resources.transport.lacks_memory or self._resources.merge_budget.has_waiters

    def _get_wait_cause(self) -> Activity | None:
        """Tasks can wait for different causes. This returns the one that holds up the most of them."""
        runners = [runner for runner, _ in self._runners.values()]
        if not runners:
            return Activity.VERIFICATION if self._verifications else None
        if self._sinks.is_any_chain_full():
            return Activity.STORE
        if self._lacks_memory():
            return Activity.MEMORY
        if self._link.is_waiting_for_permit:
            return Activity.PERMIT
        if any(runner.has_started and runner.is_fetching for runner in runners):
            return Activity.PROVIDER
        return Activity.CHILDREN if any(runner.needs_children for runner in runners) else Activity.STORE

    def build_heartbeat(self) -> Heartbeat:
        capacity = 0 if self._sinks.is_full else self._capacity
        errors = self._sinks.get_error(), *(view.load_error for view in self._views.values())
        return Heartbeat(capacity, next(filter(None, errors), None), self._activity_clock.reported_seconds)

    def handle_message(self, message: LeaderMessage) -> None:
        match message:
            case LeaderHeartbeat(awaited_blocks, probed_chains=probed_chains):
                for chain_name in probed_chains:
                    self._start_probes(chain_name)
                self._sinks.flush_due(awaited_blocks)
                for runner, _ in self._runners.values():
                    runner.report_scan()
            case ChainUpdate(chain_key) if chain_key not in self._discarded_chains:
                self._last_entries[chain_key] = message.last_entry
                with self._guard_view(chain_key):
                    self._get_view(chain_key).apply_update(message)
            case AssignTask(task) if task.chain not in self._discarded_chains:
                self._last_entries[task.chain] = message.last_entry
                with self._guard_view(task.chain):
                    self._start_task(task)
            case AssignVerification(verification) if verification.chain not in self._discarded_chains:
                with self._guard_view(verification.chain):
                    self._start_verification(verification)
            case ExecuteCalls(chain_key) | FetchTransactions(chain_key):
                self._calls.start_task(message, self._chains.get(chain_key))
            case CancelCalls(_, task_id):
                self._calls.cancel_task(task_id)
            case CancelTask(task_id) if task_id in self._verifications:
                self._verifications.pop(task_id)[1].cancel()
            case CancelTask(task_id) if task_id in self._runners:
                self._runners.pop(task_id)[1].cancel()
            case SplitTask(task_id, is_forced) if task_id in self._runners:
                runner = self._runners[task_id][0]
                runner.split(is_forced)
                self._link.send(runner.get_status())
            case ShedTasks(chain_key, count) if self._is_saturated:
                self._shed_tasks(chain_key, count)

    def _start_probes(self, chain_name: str) -> None:
        """The reports of these calls tell the leader whether this node reaches the chain's endpoints."""
        for key, chain in self._chains.items():
            for index in range(len(chain.endpoints) if chain.definition.name == chain_name else 0):
                if (key, index) not in self._probes or self._probes[key, index].done():
                    client = EndpointClient(chain, self._resources.transport, self._link, index)
                    self._probes[key, index] = self._group.create_task(client.call([PADDED_HEAD_CALL]))

    def _shed_tasks(self, chain_key: str, task_count: int) -> None:
        """Stop the `task_count` tasks that give back the most calls."""
        runners = (runner for runner, _ in self._runners.values() if runner.task.chain == chain_key)
        for runner in heapq.nlargest(task_count, runners, key=lambda runner: runner.movable_calls):
            if runner.movable_calls >= 1:
                runner.stop()

    def _start_task(self, task: Task) -> None:
        if (endpoints := self._get_endpoints(task.chain)) is None:
            self._link.send(TaskFinished(task.id, f"the config of chain {task.chain} has not arrived yet"))
            return
        runner = TaskRunner(task, self._views[task.chain], endpoints, self._resources)
        self._runners[task.id] = (runner, self._group.create_task(self._run_task(runner)))

    def _start_verification(self, task: VerificationTask) -> None:
        if (endpoints := self._get_endpoints(task.chain)) is None:
            self._link.send(TaskFinished(task.id, f"the config of chain {task.chain} has not arrived yet"))
            return
        runner = VerificationRunner(task, self._views[task.chain], endpoints, self._resources, self._is_busy)
        self._verifications[task.id] = (task, self._group.create_task(self._run_task(runner)))

    def _is_busy(self) -> bool:
        return self._is_saturated and any(runner.is_fetching for runner, _ in self._runners.values())

    async def _run_task(self, runner: TaskRunner | VerificationRunner) -> None:
        chain_key, failure, reason = runner.task.chain, None, None
        await self._get_boundary(chain_key).wait_for_retry()
        try:
            await runner.run()
        except* (ChainfillError, OSError) as errors:
            failure = get_first_error(errors)
            reason = str(failure)
        except* Exception as errors:
            reason = self._report_failure(chain_key, errors)
        # An unreachable input of a merge or a verification is no reason to take this worker from all chains.
        is_damage = isinstance(failure, MissingObjectError | CorruptObjectError)
        is_fetch = not (isinstance(runner, VerificationRunner) or runner.task.is_merge)
        if isinstance(failure, OSError | ObjectStoreError) and (is_damage or is_fetch):
            await self._handle_store_error(chain_key, failure)
        elif isinstance(failure, ObjectStoreError):
            self._storage.request_check()
        self._runners.pop(runner.task.id, None)
        self._verifications.pop(runner.task.id, None)
        self._link.send(TaskFinished(runner.task.id, reason))

    async def _handle_store_error(self, chain: str, error: Exception) -> None:
        if isinstance(error, MissingObjectError | CorruptObjectError):
            await report_corrupt_object(self._store, chain, error.key)
        else:
            self._sinks.set_error(error)

    async def _handle_load_error(self, chain: str, error: ObjectStoreError) -> None:
        """A new join brings the repaired record. It cancels repair tasks, so it waits for their end."""
        if not isinstance(error, MissingObjectError | CorruptObjectError):
            await self._handle_store_error(chain, error)
        elif error.key not in self._reported_keys:
            self._reported_keys.add(error.key)
            await report_corrupt_object(self._store, chain, error.key)
        elif await is_object_repaired(self._store, chain, error.key):
            self._reported_keys.discard(error.key)
            self._link.rejoin_chain(chain)


async def run_worker(settings: ProcessSettings, config: Config) -> None:
    async with (
        await open_metadata_store(settings.metadata, must_exist=True) as store,
        RpcTransport() as transport,
        contextlib.aclosing(open_object_store(settings.objects, store)) as objects,
    ):
        blobs = BlobStore(objects, settings.cache_directory, settings.cache_bytes)
        active = await ActiveConfig.open(store, settings, config)
        async with asyncio.TaskGroup() as group:
            group.create_task(store.monitor_store_id())
            await Worker(settings, active, store, blobs, transport, group).run()
