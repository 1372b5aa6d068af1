"""Has workers fetch call results and transactions. The leader stores them, so a task needs no lease."""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from collections.abc import AsyncGenerator, Callable, Sequence
from functools import partial
from itertools import groupby
from operator import attrgetter

import msgspec

from chainfill.coordinator.call_hedge import MIN_HEDGE_SECONDS, CallHedge, LocalRuns
from chainfill.coordinator.scheduling.chain_workers import ChainWorkers
from chainfill.coordinator.scheduling.sessions import WorkerSession
from chainfill.ingest.calls.endpoint_caller import CallOutput
from chainfill.ingest.calls.executor import ExecutorPool
from chainfill.ingest.calls.requests import CallRequest
from chainfill.ingest.transactions.downloader import TransactionDownloader
from chainfill.ingest.transactions.responses import Transaction
from chainfill.ingest.transactions.routes import list_methods
from chainfill.model.config.derived import CallDefinition, TransactionField
from chainfill.protocol import CallOutputs, CancelCalls, ExecuteCalls, FetchedTransactions, FetchTransactions
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import RpcError
from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task
from chainfill.storage.blob_store import gather_or_cancel
from chainfill.storage.record_builder import create_id

logger = logging.getLogger(__name__)

MAX_TASK_TRANSACTIONS = 2048
SILENCE_INTERVAL_SECONDS = 5.0
MAX_SILENT_INTERVAL_COUNT = 24
"""After these without a result, the leader makes the calls itself. One without spare rate does not count."""
MAX_LOCAL_CALLS = 32
"""The leader makes this few itself, which is one round trip less for a new block."""
NEW_BLOCK_PRIORITY = 0
AVOIDANCE_SECONDS = 60.0
"""After a failed or overtaken task, other nodes are preferred for this long."""


class _SilentWorkerError(Exception):
    """The worker sends heartbeats, but nothing about its task."""


class CallDelegator:
    def __init__(
        self, chain_key: str, client: ChainClient, has_spare_rate: Callable[[], bool] = lambda: True
    ) -> None:
        self._has_spare_rate = has_spare_rate
        self.workers: ChainWorkers | None = None
        self._chain_key = chain_key
        self._client = client
        self._executors = ExecutorPool()
        self._downloader = TransactionDownloader(client)
        self._tasks: dict[str, tuple[WorkerSession, asyncio.Queue[CallOutputs | None]]] = {}
        self._failure_times: dict[str, float] = {}
        """By node, oldest first."""
        self._hedge_seconds: dict[str, float] = {}
        """By the name of the call."""

    async def execute_calls(
        self, call: CallDefinition, requests: Sequence[CallRequest], priority: int
    ) -> AsyncGenerator[list[CallOutput]]:
        """Like `CallExecutor.execute_calls`. Another worker continues where one has left."""

        def execute_locally(requests: Sequence[CallRequest], part: slice) -> AsyncGenerator[list[CallOutput]]:
            return self._executors.get_executor(call).execute_calls(self._client, requests[part], priority)

        has_timed_out = False
        while requests:
            if len(requests) > MAX_LOCAL_CALLS and not has_timed_out and (session := self._choose_session()):
                message = ExecuteCalls(self._chain_key, create_id(), call, list(requests), priority)
                runs = self._run_task(session, message, len(requests), partial(execute_locally, requests))
            else:
                runs = execute_locally(requests, slice(None))
            answered_count = 0
            try:
                async with contextlib.aclosing(runs):
                    async for outputs in runs:
                        answered_count += len(outputs)
                        yield outputs
            except _SilentWorkerError:
                has_timed_out = True
            requests = requests[answered_count:]

    async def complete_transactions(
        self, transactions: Sequence[Transaction], fields: Sequence[TransactionField], priority: int
    ) -> None:
        """Like `TransactionDownloader.complete_transactions`. A block stays within one task."""
        parts: list[list[Transaction]] = []
        for _, items in groupby(transactions, attrgetter("block_number")):
            if not parts or len(parts[-1]) >= MAX_TASK_TRANSACTIONS:
                parts.append([])
            parts[-1] += (transaction for transaction in items if list_methods(transaction, fields))
        await gather_or_cancel(self._complete_part(part, fields, priority) for part in parts if part)

    async def _complete_part(
        self, transactions: list[Transaction], fields: Sequence[TransactionField], priority: int
    ) -> None:
        is_small = transactions[0].block_number == transactions[-1].block_number
        while not is_small and len(transactions) > MAX_LOCAL_CALLS and (session := self._choose_session()):
            message = FetchTransactions(self._chain_key, create_id(), tuple(fields), transactions, priority)
            try:
                outputs = [item async for run in self._run_task(session, message, 1) for item in run]
            except _SilentWorkerError:
                break
            for output in outputs:
                assert isinstance(output, bytes)
                result = msgspec.msgpack.decode(output, type=FetchedTransactions)
                for transaction, values in zip(transactions, result.values, strict=True):
                    transaction.values = values
                if result.error is not None:
                    self._record_failure(session)
                    raise RpcError(result.error)
                return
        await self._downloader.complete_transactions(transactions, fields, priority)

    def handle_outputs(self, message: CallOutputs) -> None:
        if message.task_id in self._tasks:
            self._tasks[message.task_id][1].put_nowait(message)

    def has_task(self, session: WorkerSession) -> bool:
        return any(owner is session for owner, _ in self._tasks.values())

    def release_tasks(self, session: WorkerSession) -> None:
        """The worker has left the chain, or cannot reach its endpoints."""
        for owner, messages in self._tasks.values():
            if owner is session:
                messages.put_nowait(None)

    def _choose_session(self) -> WorkerSession | None:
        if (workers := self.workers) is None or not workers.pool:
            return None
        task_counts = Counter(owner for owner, _ in self._tasks.values())
        mean_count = len(self._tasks) / len(workers.pool)
        start_time = time.monotonic() - AVOIDANCE_SECONDS
        nodes = workers.pool.sessions_by_node
        failed = [node for node, at in self._failure_times.items() if at > start_time and node in nodes]
        # If all nodes have failed, they take turns.
        avoided = set(failed[len(failed) == len(nodes) :])
        return (
            workers.find_session(lambda item: item.node not in avoided and task_counts[item] <= mean_count)
            or workers.find_session(lambda item: item.node not in avoided)
            or workers.find_session(lambda _: True)
        )

    def _awaits_permit(self, session: WorkerSession) -> bool:
        priorities = range(NEW_BLOCK_PRIORITY, NEW_BLOCK_PRIORITY + 1)
        return not self._has_spare_rate() and session.permits.is_waiting(
            self._client.chain.definition.name, priorities
        )

    def _record_failure(self, session: WorkerSession) -> None:
        self._failure_times.pop(session.node, None)
        self._failure_times[session.node] = time.monotonic()

    async def _receive_outputs(
        self, session: WorkerSession, messages: asyncio.Queue[CallOutputs | None]
    ) -> CallOutputs | None:
        silent_count = 0
        while silent_count < MAX_SILENT_INTERVAL_COUNT:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(SILENCE_INTERVAL_SECONDS):
                    return await messages.get()
            silent_count += self._has_spare_rate()
        logger.warning("Worker %s returns no results of calls for chain %s", session.name, self._chain_key)
        self._record_failure(session)
        raise _SilentWorkerError

    async def _run_task(
        self,
        session: WorkerSession,
        request: ExecuteCalls | FetchTransactions,
        output_count: int,
        run_locally: LocalRuns | None = None,
    ) -> AsyncGenerator[list[CallOutput]]:
        task_id, name = request.task_id, request.call.name if isinstance(request, ExecuteCalls) else ""
        _, messages = self._tasks[task_id] = session, asyncio.Queue[CallOutputs | None]()
        assert self.workers is not None
        self.workers.send_task(
            session, lambda: session.channel.send(request) if task_id in self._tasks else None
        )
        hedge, hedging = CallHedge(self._hedge_seconds.get(name, MIN_HEDGE_SECONDS)), None
        if run_locally is not None and request.priority == NEW_BLOCK_PRIORITY:
            runs = hedge.run(run_locally, output_count, messages, partial(self._awaits_permit, session))
            hedging = spawn_task(runs, FaultBoundary("A hedge of a worker's calls"))
        try:
            while hedge.output_count < output_count:
                if (message := await self._receive_outputs(session, messages)) is None:
                    return
                if message.error is not None:
                    self._record_failure(session)
                    raise RpcError(message.error)
                outputs = hedge.select_new_outputs(message)
                if hedging is not None and hedge.output_count >= output_count:
                    hedging.cancel()
                    self._hedge_seconds[name] = hedge.get_next_delay()
                if outputs:
                    yield outputs
        finally:
            del self._tasks[task_id]
            if hedging is not None:
                hedging.cancel()
            if hedge.has_overtaken:
                self._record_failure(session)
            if hedge.worker_count < output_count:
                session.channel.send(CancelCalls(self._chain_key, task_id))
