"""Reads head blocks from another endpoint while the first one answers no request for logs."""

import asyncio
import time
from collections.abc import Callable, Coroutine, Sequence
from typing import Any

from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader

SHORT_DELAY_SECONDS = 0.25
"""For an endpoint whose last read another one had to finish."""

ReadLogs = Callable[[int], Coroutine[Any, Any, LogBatch]]


class HeadFallback:
    def __init__(self, clients: Sequence[EndpointClient]) -> None:
        self._clients = clients
        self._overtaken_indexes: set[int] = set()

    async def fetch_logs(
        self, endpoint_index: int, last_header: BlockHeader, read_logs: ReadLogs
    ) -> LogBatch:
        """Return what `read_logs` does for `endpoint_index`, or sooner for one that has `last_header`."""
        if len(self._clients) == 1:
            return await read_logs(endpoint_index)
        first = asyncio.create_task(read_logs(endpoint_index))
        second = asyncio.create_task(self._read_when_silent(endpoint_index, last_header, read_logs))
        try:
            await asyncio.wait([first, second], return_when=asyncio.FIRST_COMPLETED)
            if first.done():
                self._overtaken_indexes.discard(endpoint_index)
                return first.result()
            self._overtaken_indexes.add(endpoint_index)
            return second.result()
        finally:
            first.cancel()
            second.cancel()

    async def _read_when_silent(
        self, endpoint_index: int, last_header: BlockHeader, read_logs: ReadLogs
    ) -> LogBatch:
        client = self._clients[endpoint_index]
        while True:
            start_time = time.monotonic()
            is_overtaken = endpoint_index in self._overtaken_indexes
            await asyncio.sleep(SHORT_DELAY_SECONDS if is_overtaken else client.limits.hedge_delay)
            for index, other in enumerate(self._clients):
                if other is client or client.log_response_time > start_time:
                    continue
                try:
                    [header] = await other.get_headers([last_header.number])
                    if header is not None and header.hash == last_header.hash:
                        return await read_logs(index)
                except RpcError:
                    continue
