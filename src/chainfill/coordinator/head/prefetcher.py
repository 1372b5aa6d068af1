"""Shares the requests for new headers and their logs among polls.

The follower handles one poll at a time. If what it will ask for is fetched first, its step needs no round
trip, and the requests of consecutive polls overlap. No reorg makes an entry wrong: logs are kept by block
hash, and a header is reused only if it links to the poll's head.
"""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine, Sequence
from itertools import groupby, pairwise
from typing import Any, NamedTuple, TypeVar

from chainfill.ingest.head.reader import HeadLogs, HeadRequest
from chainfill.metastore.chain_state import ChainState
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import BlockHeader, ChainClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.invalid_logs import InvalidLogScope
from chainfill.rpc.log_filter import build_head_filter

MAX_LOG_COUNT = 750_000
"""Bounds the memory of a step that meets a sudden rise in density. The next step is shorter."""
LAG_POLL_SECONDS = 0.25
MAX_LAG_POLL_COUNT = 8
"""A gateway may answer `latest` from a node that is ahead of those that serve blocks by number."""

Result = TypeVar("Result")


class _LogKey(NamedTuple):
    definition_version: str
    block_number: int
    block_hash: bytes


class BlockLogs(NamedTuple):
    logs: LogBatch
    scopes: list[InvalidLogScope]
    reads: Sequence[HeadLogs] = ()
    """They may also have neighboring blocks."""


FetchLogs = Callable[[ChainDefinition, Sequence[BlockHeader], int], Coroutine[Any, Any, BlockLogs]]


def build_request(
    state: ChainState, definition: ChainDefinition, headers: Sequence[BlockHeader]
) -> HeadRequest:
    """A pending definition shares the records of the active one, so the higher level applies to both."""
    level = max(item.required_level for item in (definition, *state.definitions))
    log_filter = build_head_filter(definition.sources)
    return HeadRequest(headers, log_filter, level, state.finalized_block or 0, MAX_LOG_COUNT)


class HeadPrefetcher:
    def __init__(self, state: ChainState, client: ChainClient, fetch_logs: FetchLogs) -> None:
        self._state = state
        self._client = client
        self._fetch_logs = fetch_logs
        self._headers: dict[tuple[int, int], asyncio.Future[dict[int, BlockHeader | None]]] = {}
        """By endpoint index and block number, the last request that included the block."""
        self._log_tasks: dict[_LogKey, asyncio.Task[BlockLogs]] = {}
        self._new_heads: dict[int, bytes] = {}
        """By endpoint index, the hash from `add_head` until `fetch_ancestors` is called for it."""
        self._tasks: set[asyncio.Task[Any]] = set()

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    def add_head(self, head: BlockHeader, endpoint_index: int) -> None:
        future = self._headers[endpoint_index, head.number] = asyncio.get_running_loop().create_future()
        future.set_result({head.number: head})
        self._new_heads[endpoint_index] = head.hash

    async def fetch_headers(self, numbers: Sequence[int], endpoint_index: int) -> list[BlockHeader | None]:
        """Ask the endpoint, and keep its answers for `fetch_ancestors`. Raises `RpcError`."""
        self._request_headers(numbers, endpoint_index)
        return await self._wait_for_headers(numbers, endpoint_index)

    async def fetch_ancestors(
        self, numbers: Sequence[int], head: BlockHeader, endpoint_index: int
    ) -> list[BlockHeader | None]:
        """Like `fetch_headers`, but reuse earlier answers if they link to `head`.

        The first call after `add_head` waits for an endpoint that lacks some. Otherwise each poll of a fast
        chain would fail, since its head is always newer than the blocks that are served by number.
        """
        is_new_head = self._new_heads.pop(endpoint_index, None) == head.hash
        headers = await self._fetch_linked_headers(numbers, head, endpoint_index)
        for _ in range(MAX_LAG_POLL_COUNT if is_new_head and None in headers else 0):
            await asyncio.sleep(LAG_POLL_SECONDS)
            if await self._client.get_header(head.number, endpoint_index) is not None:
                return await self.fetch_headers(numbers, endpoint_index)
        return headers

    async def _fetch_linked_headers(
        self, numbers: Sequence[int], head: BlockHeader, endpoint_index: int
    ) -> list[BlockHeader | None]:
        missing = [number for number in numbers if (endpoint_index, number) not in self._headers]
        if len(missing) < len(numbers) and numbers[-1] == head.number - 1:
            self._request_headers(missing, endpoint_index)
            with contextlib.suppress(RpcError):
                headers = await self._wait_for_headers(numbers, endpoint_index)
                if _are_linked([*headers, head]):
                    return headers
        return await self.fetch_headers(numbers, endpoint_index)

    async def prefetch_logs(
        self, definitions: Sequence[ChainDefinition], branch: Sequence[BlockHeader], endpoint_index: int
    ) -> None:
        """Wait for the logs of `branch`, if it extends the tip. `fetch_logs` raises the failures."""
        if branch[0].parent_hash != self._state.blocks[-1].hash or not _are_linked(branch):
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
        batches, scopes, reads = [], [], list[HeadLogs]()
        for task, pairs in groupby(zip(tasks, headers, strict=True), key=lambda pair: pair[0]):
            numbers = [header.number for _, header in pairs]
            fetched = await task
            batches.append(fetched.logs.slice_blocks(numbers[0], numbers[-1]))
            scopes += fetched.scopes
            reads += fetched.reads
        return BlockLogs(LogBatch.concatenate(batches), scopes, reads)

    def discard_stored(self) -> None:
        """Forget failures and the stored blocks, so that a retry or a repair asks again."""
        tip_number = self._state.blocks[-1].number if self._state.blocks else 0
        self._headers = {key: future for key, future in self._headers.items() if key[1] > tip_number}
        self._log_tasks = {
            key: task
            for key, task in self._log_tasks.items()
            if key.block_number > tip_number and not _has_failed(task)
        }

    def _request_headers(self, numbers: Sequence[int], endpoint_index: int) -> None:
        async def fetch_by_number() -> dict[int, BlockHeader | None]:
            return dict(zip(numbers, await self._client.get_headers(numbers, endpoint_index), strict=True))

        if numbers:
            task = self.start_task(fetch_by_number())
            self._headers.update({(endpoint_index, number): task for number in numbers})

    async def _wait_for_headers(
        self, numbers: Sequence[int], endpoint_index: int
    ) -> list[BlockHeader | None]:
        futures = [(number, self._headers[endpoint_index, number]) for number in numbers]
        return [(await future)[number] for number, future in futures]

    def _request_logs(
        self, definition: ChainDefinition, headers: Sequence[BlockHeader], endpoint_index: int
    ) -> list[asyncio.Task[BlockLogs]]:
        """Return for each header the task that fetches its logs, with those of its neighbors."""

        def get_key(header: BlockHeader) -> _LogKey:
            return _LogKey(definition.version, header.number, header.hash)

        for is_requested, group in groupby(headers, key=lambda header: get_key(header) in self._log_tasks):
            if not is_requested:
                run = list(group)
                task = self.start_task(self._fetch_logs(definition, run, endpoint_index))
                self._log_tasks.update(dict.fromkeys(map(get_key, run), task))
        return [self._log_tasks[get_key(header)] for header in headers]

    def start_task(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.remove(task)
        if not task.cancelled():
            task.exception()  # Marks it as retrieved: no step asks for the logs of an abandoned block.


def _are_linked(headers: Sequence[BlockHeader | None]) -> bool:
    return all(parent and child and parent.hash == child.parent_hash for parent, child in pairwise(headers))


def _has_failed(task: asyncio.Task[BlockLogs]) -> bool:
    return task.done() and (
        task.exception() is not None or any(scope.has_failed for scope in task.result().scopes)
    )
