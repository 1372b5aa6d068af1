"""Moves a slow or rejected read of new blocks to the other endpoints, whose polls all wait for it."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine, Sequence
from typing import Any

from chainfill.ingest.head.block_reader import HeadLogs
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import RejectedLogsError, RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.runtime.tasks import discard_task

LIVE_DELAY_SECONDS = 1.0
"""Leaves time for the hedged read before the last confirmation expires."""
MAX_LIVE_BLOCK_COUNT = 16
CATCH_UP_DELAY_SECONDS = 3.0
"""For more blocks than that. The follower sizes such a read to take about a second."""
SHORT_DELAY_SECONDS = 0.25
"""For an endpoint whose last read another one had to finish."""
ROUND_TRIPS_PER_READ = 3

ReadLogs = Callable[[int], Coroutine[Any, Any, HeadLogs]]


class HeadFallback:
    def __init__(self, clients: Sequence[EndpointClient]) -> None:
        self._clients = clients
        self._overtaken_indexes: set[int] = set()

    async def fetch_logs(
        self, endpoint_index: int, headers: Sequence[BlockHeader], read_logs: ReadLogs
    ) -> HeadLogs:
        """Return what `read_logs` does for `endpoint_index`, or sooner for one that has `headers`."""
        if len(self._clients) == 1:
            return await read_logs(endpoint_index)
        try:
            return await self._race_reads(endpoint_index, headers, read_logs)
        except RejectedLogsError:
            for other_index, other in enumerate(self._clients):
                with contextlib.suppress(RpcError, TimeoutError):
                    async with asyncio.timeout(CATCH_UP_DELAY_SECONDS + ROUND_TRIPS_PER_READ * other.latency):
                        if other_index != endpoint_index and await _has_block(other, headers[-1]):
                            return await read_logs(other_index)
            raise

    async def _race_reads(
        self, endpoint_index: int, headers: Sequence[BlockHeader], read_logs: ReadLogs
    ) -> HeadLogs:
        first = asyncio.create_task(read_logs(endpoint_index))
        tasks = [first] + [
            asyncio.create_task(self._hedge_read(endpoint_index, other_index, headers, read_logs))
            for other_index in range(len(self._clients))
            if other_index != endpoint_index
        ]
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            if first.done():
                self._overtaken_indexes.discard(endpoint_index)
                return first.result()
            self._overtaken_indexes.add(endpoint_index)
            return done.pop().result()
        finally:
            for task in tasks:
                discard_task(task)

    async def _hedge_read(
        self, endpoint_index: int, other_index: int, headers: Sequence[BlockHeader], read_logs: ReadLogs
    ) -> HeadLogs:
        """Raises `RpcError` only once both endpoints have replaced the last of `headers`."""
        client, other, last = self._clients[endpoint_index], self._clients[other_index], headers[-1]
        delay = LIVE_DELAY_SECONDS if len(headers) <= MAX_LIVE_BLOCK_COUNT else CATCH_UP_DELAY_SECONDS
        if endpoint_index in self._overtaken_indexes:
            delay = SHORT_DELAY_SECONDS
        while True:
            await asyncio.sleep(max(delay, min(ROUND_TRIPS_PER_READ * other.latency, CATCH_UP_DELAY_SECONDS)))
            with contextlib.suppress(RpcError):
                block_hash = await _fetch_block_hash(other, last.number)
                if block_hash == last.hash:
                    return await read_logs(other_index)
                if block_hash is not None and block_hash == await _fetch_block_hash(client, last.number):
                    break
        raise client.build_error(f"block {last.number} was replaced while its logs were read")


async def _has_block(client: EndpointClient, header: BlockHeader) -> bool:
    return await _fetch_block_hash(client, header.number) == header.hash


async def _fetch_block_hash(client: EndpointClient, number: int) -> bytes | None:
    [header] = await client.get_headers([number])
    return None if header is None else header.hash
