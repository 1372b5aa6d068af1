"""Executes contract calls and fetches transactions for the chains' leaders, and streams the outputs back."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable

import msgspec

from chainfill.ingest.calls.executor import ExecutorPool
from chainfill.ingest.transactions.downloader import TransactionDownloader
from chainfill.model.config.model import ChainConfig
from chainfill.protocol import CallOutputs, ExecuteCalls, FetchedTransactions, FetchTransactions
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import RpcError
from chainfill.runtime.errors import ChainfillError
from chainfill.worker.tasks.runner import WorkerResources

MAX_MESSAGE_OUTPUTS = 64
MAX_FRAME_BYTES = 8 << 20
FRAME_PAUSE_SECONDS = 0.1
"""Adjacent messages share a frame, whose size has a limit, and a contract may return 1 MiB."""


class CallRunner:
    def __init__(
        self,
        resources: WorkerResources,
        group: asyncio.TaskGroup,
        report_failure: Callable[[str, Exception], str],
    ) -> None:
        """`report_failure` takes a chain key and an unexpected exception, and returns its description."""
        self._resources = resources
        self._group = group
        self._report_failure = report_failure
        self._executors = defaultdict[str, ExecutorPool](ExecutorPool)
        """By chain key."""
        self._downloaders: dict[str, tuple[ChainConfig, TransactionDownloader]] = {}
        """By chain key, with the config that each was made for."""
        self._tasks: dict[str, tuple[str, asyncio.Task[None]]] = {}
        """By task id, with the chain key."""

    def start_task(self, message: ExecuteCalls | FetchTransactions, chain: ChainConfig | None) -> None:
        if chain is None:
            error = f"the config of chain {message.chain} has not arrived yet"
            self._resources.link.send(CallOutputs(message.chain, message.task_id, [], error))
            return
        task = self._group.create_task(self._run_task(message, chain))
        self._tasks[message.task_id] = message.chain, task
        task.add_done_callback(lambda _: self._tasks.pop(message.task_id))

    def cancel_task(self, task_id: str) -> None:
        if task_id in self._tasks:
            self._tasks[task_id][1].cancel()

    def list_tasks(self, chain_key: str) -> list[asyncio.Task[None]]:
        return [task for key, task in self._tasks.values() if key == chain_key]

    async def _run_task(self, message: ExecuteCalls | FetchTransactions, chain: ChainConfig) -> None:
        try:
            if isinstance(message, ExecuteCalls):
                await self._execute_calls(message, chain)
            else:
                await self._fetch_transactions(message, chain)
            return
        except ChainfillError as error:
            description = str(error)
        except Exception as error:
            description = self._report_failure(message.chain, error)
        self._resources.link.send(CallOutputs(message.chain, message.task_id, [], description))

    async def _fetch_transactions(self, message: FetchTransactions, chain: ChainConfig) -> None:
        link, description = self._resources.link, None
        if message.chain not in self._downloaders or self._downloaders[message.chain][0] is not chain:
            client = ChainClient(chain, self._resources.transport, link)
            self._downloaders[message.chain] = chain, TransactionDownloader(client)
        _, downloader = self._downloaders[message.chain]
        try:
            await downloader.complete_transactions(message.transactions, message.fields, message.priority)
        except RpcError as error:
            description = str(error)
        result = FetchedTransactions([item.values for item in message.transactions], description)
        link.send(CallOutputs(message.chain, message.task_id, [msgspec.msgpack.encode(result)]))

    async def _execute_calls(self, message: ExecuteCalls, chain: ChainConfig) -> None:
        link, executor = self._resources.link, self._executors[message.chain].get_executor(message.call)
        client, byte_count = ChainClient(chain, self._resources.transport, link), 0
        runs = executor.execute_calls(client, message.requests, message.priority)
        async with contextlib.aclosing(runs):
            async for run in runs:
                for start in range(0, len(run), MAX_MESSAGE_OUTPUTS):
                    outputs = run[start : start + MAX_MESSAGE_OUTPUTS]
                    link.send_later(CallOutputs(message.chain, message.task_id, outputs))
                    if (byte_count := byte_count + sum(map(len, outputs))) >= MAX_FRAME_BYTES:
                        byte_count = 0
                        await asyncio.sleep(FRAME_PAUSE_SECONDS)
