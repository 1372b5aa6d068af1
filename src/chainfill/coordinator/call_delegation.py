"""Has workers execute a chain's contract calls. The leader stores the results, so a task needs no lease."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncGenerator, Collection, Sequence

from chainfill.coordinator.scheduling.sessions import WorkerSession
from chainfill.ingest.calls.endpoint_caller import CallOutput
from chainfill.ingest.calls.executor import ExecutorPool
from chainfill.ingest.calls.requests import CallRequest
from chainfill.model.config.derived import CallDefinition
from chainfill.protocol import CallOutputs, CancelCalls, ExecuteCalls
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import RpcError
from chainfill.storage.record_builder import create_id

MAX_LOCAL_CALLS = 32
"""The leader makes this few itself, which is one round trip less for a new block."""


class CallDelegator:
    def __init__(self, chain_key: str, client: ChainClient) -> None:
        self.sessions: Collection[WorkerSession] = ()
        """A live view of the workers that have joined the chain."""
        self._chain_key = chain_key
        self._client = client
        self._executors = ExecutorPool()
        self._tasks: dict[str, tuple[WorkerSession, asyncio.Queue[CallOutputs | None]]] = {}

    async def execute_calls(
        self, call: CallDefinition, requests: Sequence[CallRequest], priority: int
    ) -> AsyncGenerator[list[CallOutput]]:
        """Like `CallExecutor.execute_calls`. Another worker continues where one has left."""
        while requests:
            if len(requests) > MAX_LOCAL_CALLS and (session := self._choose_session()):
                runs = self._run_task(session, call, requests, priority)
            else:
                runs = self._executors.get_executor(call).execute_calls(self._client, requests, priority)
            answered_count = 0
            async with contextlib.aclosing(runs):
                async for outputs in runs:
                    answered_count += len(outputs)
                    yield outputs
            requests = requests[answered_count:]

    def handle_outputs(self, message: CallOutputs) -> None:
        if message.task_id in self._tasks:
            self._tasks[message.task_id][1].put_nowait(message)

    def release_tasks(self, session: WorkerSession) -> None:
        """The worker has left the chain, or cannot reach its endpoints."""
        for owner, messages in self._tasks.values():
            if owner is session:
                messages.put_nowait(None)

    def _choose_session(self) -> WorkerSession | None:
        task_counts = Counter(owner for owner, _ in self._tasks.values())
        sessions = (item for item in self.sessions if self._chain_key not in item.unreachable_chains)
        return min(sessions, key=lambda item: (task_counts[item], len(item.task_chains)), default=None)

    async def _run_task(
        self, session: WorkerSession, call: CallDefinition, requests: Sequence[CallRequest], priority: int
    ) -> AsyncGenerator[list[CallOutput]]:
        task_id, remaining_count = create_id(), len(requests)
        _, messages = self._tasks[task_id] = session, asyncio.Queue[CallOutputs | None]()
        session.channel.send(ExecuteCalls(self._chain_key, task_id, call, list(requests), priority))
        try:
            while remaining_count and (message := await messages.get()) is not None:
                if message.error is not None:
                    raise RpcError(message.error)
                remaining_count -= len(message.outputs)
                yield message.outputs
        finally:
            del self._tasks[task_id]
            if remaining_count:
                session.channel.send(CancelCalls(self._chain_key, task_id))
