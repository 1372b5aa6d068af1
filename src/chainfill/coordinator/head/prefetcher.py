"""Fetches the blocks above the tip before the follower asks for them.

The follower handles one poll at a time. With the headers and logs at hand, its step needs no round trip, so
the requests of consecutive polls overlap. Both are kept by block hash, so no reorg makes an entry wrong.
"""

import asyncio
from collections.abc import Coroutine, Sequence
from itertools import groupby
from typing import Any, NamedTuple, TypeVar

from chainfill.metastore.chain_state import ChainState
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import BlockHeader, ChainClient
from chainfill.rpc.invalid_logs import InvalidLogScope
from chainfill.rpc.log_filter import build_head_filter

MAX_HEADER_COUNT = 128
"""With more blocks to go, the follower's timed steps bound the memory of their logs."""
REFETCH_DEPTHS = (1, 8, 8, MAX_HEADER_COUNT)
"""Cached headers that each round requests again, from the broken link down. Most reorgs are shallow."""

Result = TypeVar("Result")


class _LogKey(NamedTuple):
    definition_version: str
    block_number: int
    block_hash: bytes


class BlockLogs(NamedTuple):
    logs: LogBatch
    scopes: list[InvalidLogScope]


class HeadPrefetcher:
    def __init__(self, state: ChainState, client: ChainClient) -> None:
        self._state = state
        self._client = client
        self._headers: dict[bytes, BlockHeader] = {}
        self._header_tasks: dict[tuple[int, int], asyncio.Task[None]] = {}
        """By endpoint index and block number."""
        self._log_tasks: dict[_LogKey, asyncio.Task[BlockLogs]] = {}
        self._tasks: set[asyncio.Task[Any]] = set()

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    def add_header(self, header: BlockHeader) -> None:
        self._headers[header.hash] = header
        if len(self._headers) > 2 * MAX_HEADER_COUNT:
            del self._headers[next(iter(self._headers))]

    async def fetch_headers(self, numbers: Sequence[int], endpoint_index: int) -> list[BlockHeader | None]:
        """Ask the endpoint, and keep its answers for `fetch_branch`. Raises `RpcError`."""
        headers = await self._client.get_headers(numbers, endpoint_index)
        for header in filter(None, headers):
            self.add_header(header)
        return headers

    async def fetch_branch(self, head: BlockHeader, endpoint_index: int) -> list[BlockHeader]:
        """Return `head` after its ancestors above the tip, as far down as the endpoint serves them."""
        for depth in REFETCH_DEPTHS:
            missing = range(self._state.blocks[-1].number + 1, self._list_branch(head)[0].number)
            if not missing:
                break
            # A header that an earlier poll has seen is probably on this branch too.
            known = {header.number for header in self._headers.values()}.difference(missing[-depth:])
            keys = [(endpoint_index, number) for number in missing if number not in known]
            if numbers := [key[1] for key in keys if key not in self._header_tasks]:
                task = self._start_task(self._run_header_task(numbers, endpoint_index))
                self._header_tasks.update({(endpoint_index, number): task for number in numbers})
            done, _ = await asyncio.wait({self._header_tasks[key] for key in keys})
            # The first round may share an earlier poll's request. Later ones see the current branch.
            is_abandoned = depth > 1 and self._list_branch(head)[0].number == missing.stop
            if is_abandoned or any(task.exception() for task in done):
                break
        return self._list_branch(head)

    async def prefetch_logs(
        self, definitions: Sequence[ChainDefinition], branch: Sequence[BlockHeader], endpoint_index: int
    ) -> None:
        """Wait for the logs of `branch`, if it extends the tip. `fetch_logs` raises the failures."""
        if branch[0].parent_hash != self._state.blocks[-1].hash or len(branch) > MAX_HEADER_COUNT:
            return
        tasks = {
            task
            for definition in definitions
            for task in self._request_logs(definition, branch, endpoint_index)
        }
        if tasks:
            await asyncio.wait(tasks)

    async def fetch_logs(
        self, definition: ChainDefinition, headers: Sequence[BlockHeader], endpoint_index: int
    ) -> BlockLogs:
        """Return the logs of consecutive blocks. Raises `RpcError`."""
        tasks = self._request_logs(definition, headers, endpoint_index)
        batches, scopes = [], []
        for task, pairs in groupby(zip(tasks, headers, strict=True), key=lambda pair: pair[0]):
            numbers = [header.number for _, header in pairs]
            fetched = await task
            batches.append(fetched.logs.slice_blocks(numbers[0], numbers[-1]))
            scopes += fetched.scopes
        return BlockLogs(LogBatch.concatenate(batches), scopes)

    def discard_logs(self) -> None:
        """Forget failures and the logs of stored blocks, so that a retry or a repair asks again."""
        tip_number = self._state.blocks[-1].number if self._state.blocks else 0
        self._log_tasks = {
            key: task
            for key, task in self._log_tasks.items()
            if key.block_number > tip_number and not _has_failed(task)
        }

    def _list_branch(self, head: BlockHeader) -> list[BlockHeader]:
        branch = [head]
        for number in range(head.number - 1, self._state.blocks[-1].number, -1):
            parent = self._headers.get(branch[-1].parent_hash)
            if parent is None or parent.number != number:
                break
            branch.append(parent)
        return branch[::-1]

    async def _run_header_task(self, numbers: list[int], endpoint_index: int) -> None:
        try:
            await self.fetch_headers(numbers, endpoint_index)
        finally:
            for number in numbers:
                del self._header_tasks[endpoint_index, number]

    async def _run_log_task(
        self, definition: ChainDefinition, headers: Sequence[BlockHeader], endpoint_index: int
    ) -> BlockLogs:
        scope, log_filter = InvalidLogScope(definition.sources, {}), build_head_filter(definition.sources)
        with scope.activate():
            return BlockLogs(await self._client.get_block_logs(headers, log_filter, endpoint_index), [scope])

    def _request_logs(
        self, definition: ChainDefinition, headers: Sequence[BlockHeader], endpoint_index: int
    ) -> list[asyncio.Task[BlockLogs]]:
        """Return for each header the task that fetches its logs, with those of its neighbors."""

        def get_key(header: BlockHeader) -> _LogKey:
            return _LogKey(definition.version, header.number, header.hash)

        for is_requested, group in groupby(headers, key=lambda header: get_key(header) in self._log_tasks):
            if not is_requested:
                run = list(group)
                task = self._start_task(self._run_log_task(definition, run, endpoint_index))
                self._log_tasks.update(dict.fromkeys(map(get_key, run), task))
        return [self._log_tasks[get_key(header)] for header in headers]

    def _start_task(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.remove(task)
        if not task.cancelled():
            task.exception()  # Marks it as retrieved: no step asks for the logs of an abandoned block.


def _has_failed(task: asyncio.Task[BlockLogs]) -> bool:
    return task.done() and (
        task.exception() is not None or any(scope.has_failed for scope in task.result().scopes)
    )
