"""Hedges a slow read of head blocks on the other endpoints. The polls of all endpoints wait for that read."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine, Sequence
from typing import Any

from chainfill.ingest.head.head_receipts import discard_task
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader

LIVE_DELAY_SECONDS = 1.0
"""Leaves time for the hedged read before the last confirmation expires."""
MAX_LIVE_BLOCK_COUNT = 16
CATCH_UP_DELAY_SECONDS = 3.0
"""For more blocks than that. The follower sizes such a read to take about a second."""
SHORT_DELAY_SECONDS = 0.25
"""For an endpoint whose last read another one had to finish."""
ROUND_TRIPS_PER_READ = 3

ReadLogs = Callable[[int], Coroutine[Any, Any, LogBatch]]


class HeadFallback:
    def __init__(self, clients: Sequence[EndpointClient]) -> None:
        self._clients = clients
        self._overtaken_indexes: set[int] = set()

    async def fetch_logs(
        self, endpoint_index: int, headers: Sequence[BlockHeader], read_logs: ReadLogs
    ) -> LogBatch:
        """Return what `read_logs` does for `endpoint_index`, or sooner for one that has `headers`."""
        if len(self._clients) == 1:
            return await read_logs(endpoint_index)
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
    ) -> LogBatch:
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


async def _fetch_block_hash(client: EndpointClient, number: int) -> bytes | None:
    [header] = await client.get_headers([number])
    return None if header is None else header.hash
