"""Chooses among the endpoints for a read of new blocks.

The other endpoints join a read that is slow, whose logs are rejected, or that has no receipts. A result
without receipts is used only if no endpoint that may have them answers in time.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass, field
from typing import Any

from chainfill.ingest.head.reads import HeadLogs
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
"""For an endpoint whose last read another one had to finish, and for one that does not have the block yet."""
ROUND_TRIPS_PER_READ = 3
LIVE_WAIT_SECONDS = 2.5
"""For the receipts of another endpoint. The last confirmation lasts a little longer."""
MIN_BACKOFF_SECONDS = 4.0
MAX_BACKOFF_SECONDS = 120.0

ReadLogs = Callable[[int], Coroutine[Any, Any, HeadLogs]]


@dataclass
class _ReceiptsBackoff:
    """No read waits for the receipts of an endpoint that has just failed to supply any."""

    seconds: float = 0.0
    end_time: float = -math.inf

    def record_result(self, has_receipts: bool, now: float) -> None:
        if has_receipts:
            self.seconds, self.end_time = 0.0, -math.inf
        elif now >= self.end_time:
            self.seconds = min(max(2 * self.seconds, MIN_BACKOFF_SECONDS), MAX_BACKOFF_SECONDS)
            self.end_time = now + self.seconds


@dataclass
class _Race:
    endpoint_index: int
    headers: Sequence[BlockHeader]
    read_logs: ReadLogs
    is_urgent: asyncio.Event = field(default_factory=asyncio.Event)
    """The other endpoints start at once, since the first will not supply receipts."""


class HeadFallback:
    def __init__(self, clients: Sequence[EndpointClient]) -> None:
        self._clients = clients
        self._overtaken_indexes: set[int] = set()
        self._backoffs = [_ReceiptsBackoff() for _ in clients]

    async def fetch_logs(
        self, endpoint_index: int, headers: Sequence[BlockHeader], read_logs: ReadLogs
    ) -> HeadLogs:
        """Return what `read_logs` does for `endpoint_index`, or for a better endpoint that has `headers`."""
        if len(self._clients) == 1:
            return await read_logs(endpoint_index)
        race = _Race(endpoint_index, headers, read_logs)
        if self._backoffs[endpoint_index].seconds and self._list_candidates():
            race.is_urgent.set()
        tasks = {
            index: asyncio.create_task(
                read_logs(index) if index == endpoint_index else self._hedge_read(race, index)
            )
            for index in range(len(self._clients))
        }
        try:
            return await self._choose_result(race, dict(tasks))
        finally:
            if tasks[endpoint_index].done():
                self._overtaken_indexes.discard(endpoint_index)
            else:
                self._overtaken_indexes.add(endpoint_index)
            for task in tasks.values():
                discard_task(task)

    async def _choose_result(self, race: _Race, pending: dict[int, asyncio.Task[HeadLogs]]) -> HeadLogs:
        unverified: HeadLogs | None = None
        rejection: RejectedLogsError | None = None
        deadline = None
        while pending.keys() & (pending if unverified is None else self._list_candidates()):
            timeout = None if deadline is None else deadline - time.monotonic()
            done, _ = await asyncio.wait(
                pending.values(), timeout=timeout, return_when=asyncio.FIRST_COMPLETED
            )
            for index in [index for index, task in pending.items() if task in done or not done]:
                try:
                    result = pending.pop(index).result() if done else None
                except RejectedLogsError as error:
                    result, rejection = None, error
                except RpcError:
                    if unverified is None and rejection is None:
                        raise
                    result = None
                has_receipts = result is not None and not result.lacks_receipts
                if result is None or result.needed_receipts:
                    self._backoffs[index].record_result(has_receipts, time.monotonic())
                if result is not None and has_receipts:
                    return result
                unverified = unverified or result
            if not done:
                break
            race.is_urgent.set()
            if deadline is None:
                deadline = time.monotonic() + self._compute_wait(race, is_required=unverified is None)
        if unverified is None:
            assert rejection is not None
            raise rejection
        return unverified

    def _compute_wait(self, race: _Race, is_required: bool) -> float:
        """Return the seconds that the other endpoints get once the first has answered."""
        if not is_required and len(race.headers) <= MAX_LIVE_BLOCK_COUNT:
            return LIVE_WAIT_SECONDS
        return CATCH_UP_DELAY_SECONDS + ROUND_TRIPS_PER_READ * max(client.latency for client in self._clients)

    def _list_candidates(self) -> set[int]:
        """Return the indexes of the endpoints that may supply receipts."""
        now = time.monotonic()
        return {index for index, backoff in enumerate(self._backoffs) if now >= backoff.end_time}

    async def _hedge_read(self, race: _Race, other_index: int) -> HeadLogs:
        """Raises `RpcError` only once both endpoints have replaced the last of `headers`."""
        client, other, last = self._clients[race.endpoint_index], self._clients[other_index], race.headers[-1]
        delay = LIVE_DELAY_SECONDS if len(race.headers) <= MAX_LIVE_BLOCK_COUNT else CATCH_UP_DELAY_SECONDS
        if race.endpoint_index in self._overtaken_indexes:
            delay = SHORT_DELAY_SECONDS
        delay = max(delay, min(ROUND_TRIPS_PER_READ * other.latency, CATCH_UP_DELAY_SECONDS))
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(race.is_urgent.wait(), delay)
            with contextlib.suppress(RpcError):
                block_hash = await _fetch_block_hash(other, last.number)
                if block_hash == last.hash:
                    return await race.read_logs(other_index)
                if block_hash is not None and block_hash == await _fetch_block_hash(client, last.number):
                    break
            await asyncio.sleep(SHORT_DELAY_SECONDS * race.is_urgent.is_set())
        raise client.build_error(f"block {last.number} was replaced while its logs were read")


async def _fetch_block_hash(client: EndpointClient, number: int) -> bytes | None:
    [header] = await client.get_headers([number])
    return None if header is None else header.hash
