"""Chooses among the endpoints for a read of new blocks.

The other endpoints join a read that is slow, whose logs are rejected, or that has no receipts. A result
without receipts is used only once every other endpoint has none either, is silent, or has failed to supply
them for `PROOF_WAIT_SECONDS`. An endpoint whose receipts are always late, and have never differed from the
results that waited for them, gets only `TRIAL_SECONDS`: longer waits would refuse the head for good.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Coroutine, Iterable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from chainfill.ingest.head.reads import HeadLogs, HeadRequest
from chainfill.ingest.head.receipt_pace import PROOF_WAIT_SECONDS
from chainfill.model.logs.content import have_equal_rows
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import RejectedLogsError, RpcError
from chainfill.runtime.tasks import discard_task

LIVE_DELAY_SECONDS = 1.0
"""Leaves time for the hedged read before the last confirmation expires."""
MAX_LIVE_BLOCK_COUNT = 16
CATCH_UP_DELAY_SECONDS = 3.0
"""For more blocks than that. The follower sizes such a read to take about a second."""
SHORT_DELAY_SECONDS = 0.25
"""For an endpoint whose last read another one had to finish, and for one that does not have the block yet."""
ROUND_TRIPS_PER_READ = 3
SILENCE_SECONDS = 6.5
"""An endpoint that answers no call for this long is down. A first attempt may time out meanwhile."""
TRIAL_SECONDS = 2.5
"""The same for one that has been down since. The last confirmation lasts a little longer."""
MAX_LATE_SECONDS = 30.0
"""Of successive waits above `TRIAL_SECONDS`, after which an endpoint is persistently late."""
PROBE_SECONDS = 0.5
"""Between the calls that show whether an awaited endpoint still answers."""
MIN_BACKOFF_SECONDS = 4.0
MAX_BACKOFF_SECONDS = 120.0
MAX_WAIT_SHARE = 0.05
"""Of the time, which the head spends waiting in vain for one endpoint."""

ReadLogs = Callable[[HeadRequest, int], Coroutine[Any, Any, HeadLogs]]


@dataclass
class _ReceiptsBackoff:
    """No read waits for the receipts of an endpoint that has just failed to supply any."""

    seconds: float = 0.0
    end_time: float = -math.inf
    absent_block: float = math.inf
    """The endpoint was silent or lagged at this block, so the backoff ends when it is back at the head."""
    late_seconds: float = 0.0
    has_refuted_logs: bool = False

    @property
    def is_persistently_late(self) -> bool:
        return self.late_seconds >= MAX_LATE_SECONDS and not self.has_refuted_logs

    def record_receipts(self, waited_seconds: float, refutes_logs: bool) -> None:
        self.seconds, self.end_time, self.absent_block = 0.0, -math.inf, math.inf
        self.has_refuted_logs |= refutes_logs
        change = waited_seconds if waited_seconds > TRIAL_SECONDS else -TRIAL_SECONDS
        self.late_seconds = min(max(0.0, self.late_seconds + change), MAX_LATE_SECONDS)

    def record_failure(self, now: float, waited_seconds: float = 0, absent_block: float = math.inf) -> None:
        self.absent_block = absent_block
        if now >= self.end_time:
            self.seconds = min(max(2 * self.seconds, MIN_BACKOFF_SECONDS), MAX_BACKOFF_SECONDS)
            self.end_time = now + self.seconds
        self.end_time = max(self.end_time, now + waited_seconds / MAX_WAIT_SHARE)

    def is_awaited(self, head_block: int, first_block: int, now: float) -> bool:
        return now >= self.end_time or head_block >= max(self.absent_block + 1, first_block - 1)


@dataclass
class _Race:
    endpoint_index: int
    request: HeadRequest
    reads: dict[int, asyncio.Task[HeadLogs]] = field(default_factory=dict)
    """Those whose result is not known yet."""
    is_urgent: asyncio.Event = field(default_factory=asyncio.Event)
    """The other endpoints start at once, since the first will not supply receipts."""
    unverified: dict[int, HeadLogs] = field(default_factory=dict)
    wait_start_time: float = math.inf
    """When the first of them arrived."""
    rejection: RejectedLogsError | None = None
    rejected_indexes: set[int] = field(default_factory=set)


class HeadFallback:
    def __init__(self, clients: Sequence[EndpointClient], read_logs: ReadLogs) -> None:
        self._clients = clients
        self._read_logs = read_logs
        self._overtaken_indexes: set[int] = set()
        self._backoffs = [_ReceiptsBackoff() for _ in clients]

    async def fetch_logs(self, request: HeadRequest, endpoint_index: int) -> HeadLogs:
        """Return the logs of `endpoint_index`, or of a better endpoint that has the blocks."""
        if len(self._clients) == 1:
            return await self._read_logs(request, endpoint_index)
        race = _Race(endpoint_index, request)
        if self._backoffs[endpoint_index].seconds and self._list_awaited(race):
            race.is_urgent.set()
        first_read = race.reads[endpoint_index] = asyncio.create_task(
            self._read_logs(request, endpoint_index)
        )
        for index in set(range(len(self._clients))) - {endpoint_index}:
            race.reads[index] = asyncio.create_task(self._hedge_read(race, request, index))
        try:
            return await self._wait_for_first_result(race) or await self._wait_for_receipts(race)
        finally:
            if first_read.done():
                self._overtaken_indexes.discard(endpoint_index)
            else:
                self._overtaken_indexes.add(endpoint_index)
            for task in race.reads.values():
                discard_task(task)

    async def _wait_for_first_result(self, race: _Race) -> HeadLogs | None:
        """Return it if it has receipts. Otherwise it is left in `race.unverified`."""
        deadline = None
        while not race.unverified:
            timeout = None if deadline is None else deadline - time.monotonic()
            if not (race.reads and await _wait_for_any(race.reads.values(), timeout)):
                assert race.rejection is not None
                raise race.rejection
            if result := self._collect_results(race):
                return result
            race.is_urgent.set()
            latency = max(client.latency for client in self._clients)
            deadline = deadline or time.monotonic() + CATCH_UP_DELAY_SECONDS + ROUND_TRIPS_PER_READ * latency
        return None

    async def _wait_for_receipts(self, race: _Race) -> HeadLogs:
        """Return a result with receipts, or the first without once no endpoint is awaited."""
        watches: dict[int, asyncio.Task[None]] = {}
        try:
            while True:
                self._repeat_reads(race)
                awaited = self._list_awaited(race) & race.reads.keys()
                for index in awaited - watches.keys():
                    watches[index] = asyncio.create_task(self._watch_endpoint(race, index))
                if not (running := [watches[index] for index in awaited if not watches[index].done()]):
                    return next(iter(race.unverified.values()))
                await _wait_for_any([*race.reads.values(), *running])
                if result := self._collect_results(race):
                    return result
        finally:
            for task in watches.values():
                discard_task(task)

    def _collect_results(self, race: _Race) -> HeadLogs | None:
        """Return a finished read that has receipts."""
        for index in [index for index, task in race.reads.items() if task.done()]:
            try:
                result = race.reads.pop(index).result()
            except RpcError as error:
                if isinstance(error, RejectedLogsError):
                    race.rejection = error
                elif not (race.unverified or race.rejection):
                    raise
                if index == race.endpoint_index:
                    race.rejected_indexes.add(index)
                continue
            if not result.lacks_receipts:
                if result.needed_receipts:
                    refutes_logs = not all(
                        have_equal_rows(result.logs, other.logs) for other in race.unverified.values()
                    )
                    waited_seconds = max(0.0, time.monotonic() - race.wait_start_time)
                    self._backoffs[index].record_receipts(waited_seconds, refutes_logs)
                return result
            race.unverified[index] = result
            race.wait_start_time = min(race.wait_start_time, time.monotonic())
            if not result.has_skipped_receipts:
                self._backoffs[index].record_failure(time.monotonic())
        return None

    def _repeat_reads(self, race: _Race) -> None:
        """Receipts may only trail their header, and skipped ones decide between results that differ."""
        request, results = race.request, list(race.unverified.values())
        indexes, race.rejected_indexes = race.rejected_indexes, set()
        if not all(have_equal_rows(result.logs, results[0].logs) for result in results[1:]):
            request = replace(request, waits_for_receipts=True)
            for index, result in race.unverified.items():
                if result.has_skipped_receipts:
                    indexes.add(index)
                    result.has_skipped_receipts = False
        for index in indexes:
            race.reads[index] = asyncio.create_task(self._hedge_read(race, request, index))

    async def _watch_endpoint(self, race: _Race, index: int) -> None:
        """Return once the endpoint is silent, or has had its time to supply its receipts."""
        client, backoff, last = self._clients[index], self._backoffs[index], race.request.headers[-1]
        is_still_absent = client.limits.lowest_head <= backoff.absent_block < math.inf
        timeout = TRIAL_SECONDS if is_still_absent else SILENCE_SECONDS
        max_seconds = TRIAL_SECONDS if backoff.is_persistently_late else PROOF_WAIT_SECONDS
        start_time, loop = time.monotonic(), asyncio.get_running_loop()
        has_block, silence = False, asyncio.timeout(timeout)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(max_seconds), silence:
                while True:
                    await asyncio.sleep(PROBE_SECONDS)
                    with contextlib.suppress(RpcError):
                        block_hash = await _fetch_block_hash(client, last.number)
                        has_block = block_hash == last.hash
                        # One that still lags since its last failure has probably stopped.
                        if has_block or (block_hash is None and not backoff.seconds):
                            silence.reschedule(loop.time() + timeout)
        now = time.monotonic()
        if has_block and not silence.expired():
            backoff.record_failure(now, now - start_time)
        else:
            backoff.record_failure(now, absent_block=last.number)

    def _list_awaited(self, race: _Race) -> set[int]:
        """Return the indexes of the endpoints that may supply receipts."""
        first_block, now = race.request.headers[0].number, time.monotonic()
        return {
            index
            for index, backoff in enumerate(self._backoffs)
            if backoff.is_awaited(self._clients[index].limits.lowest_head, first_block, now)
        }

    async def _hedge_read(self, race: _Race, request: HeadRequest, other_index: int) -> HeadLogs:
        """Raises `RpcError` only once both endpoints have replaced the last block of `request`."""
        client, other = self._clients[race.endpoint_index], self._clients[other_index]
        last = request.headers[-1]
        delay = LIVE_DELAY_SECONDS if len(request.headers) <= MAX_LIVE_BLOCK_COUNT else CATCH_UP_DELAY_SECONDS
        if race.endpoint_index in self._overtaken_indexes:
            delay = SHORT_DELAY_SECONDS
        delay = max(delay, min(ROUND_TRIPS_PER_READ * other.latency, CATCH_UP_DELAY_SECONDS))
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(race.is_urgent.wait(), delay)
            with contextlib.suppress(RpcError):
                block_hash = await _fetch_block_hash(other, last.number)
                if block_hash == last.hash:
                    return await self._read_logs(request, other_index)
                if block_hash is not None and block_hash == await _fetch_block_hash(client, last.number):
                    break
            await asyncio.sleep(SHORT_DELAY_SECONDS * race.is_urgent.is_set())
        raise client.build_error(f"block {last.number} was replaced while its logs were read")


async def _wait_for_any(tasks: Iterable[asyncio.Task[Any]], timeout: float | None = None) -> bool:
    done, _ = await asyncio.wait(tasks, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
    return bool(done)


async def _fetch_block_hash(client: EndpointClient, number: int) -> bytes | None:
    [header] = await client.get_headers([number])
    return None if header is None else header.hash
