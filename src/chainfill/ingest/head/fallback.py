"""Chooses among the endpoints for a read of new blocks.

The other endpoints join a read that is slow, whose logs are rejected, or that has no receipts. Rules for a
result without receipts:

- It waits for the logs of every other endpoint, unless that one is silent, or has had `PROOF_WAIT_SECONDS`.
- It also waits that long for their receipts. If all logs agree, receipts that are persistently late get only
  `TRIAL_SECONDS`, since longer waits would refuse the head for good.
- If the logs differ, receipts decide. Where no endpoint has any, only a result with all of the logs is used.

A result whose `eth_getLogs` has failed may lack the chain's first log outside the root. It waits for that of
another endpoint until `TRIAL_SECONDS` after the start of the read.

See journal/proving-new-blocks.md.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Coroutine, Iterable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from chainfill.ingest.head.reads import HeadLogs, HeadRequest
from chainfill.ingest.head.receipt_pace import PROOF_WAIT_SECONDS
from chainfill.ingest.head.running_time import get_running_time, limit_running_time
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import RejectedLogsError, RpcError
from chainfill.rpc.log_comparison import contains_logs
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
class _Backoff:
    seconds: float = 0.0
    end_time: float = -math.inf

    def record_failure(self, now: float, waited_seconds: float = 0) -> None:
        if now >= self.end_time:
            self.seconds = min(max(2 * self.seconds, MIN_BACKOFF_SECONDS), MAX_BACKOFF_SECONDS)
            self.end_time = now + self.seconds
        self.end_time = max(self.end_time, now + waited_seconds / MAX_WAIT_SHARE)


@dataclass
class _EndpointHistory:
    """No read waits for the logs or the receipts of an endpoint that has just failed to supply them."""

    logs: _Backoff = field(default_factory=_Backoff)
    receipts: _Backoff = field(default_factory=_Backoff)
    queries: _Backoff = field(default_factory=_Backoff)
    absent_block: float = math.inf
    """The endpoint was silent or lagged at this block, so `logs` ends when it is back at the head."""
    late_seconds: float = 0.0
    has_refuted_logs: bool = False

    def record_logs(self) -> None:
        self.logs, self.absent_block = _Backoff(), math.inf

    def record_receipts(self, waited_seconds: float, refutes_logs: bool) -> None:
        self.receipts = _Backoff()
        self.has_refuted_logs |= refutes_logs
        change = waited_seconds if waited_seconds > TRIAL_SECONDS else -TRIAL_SECONDS
        self.late_seconds = min(max(0.0, self.late_seconds + change), MAX_LATE_SECONDS)

    def get_receipts_timeout(self, now: float) -> float:
        """For a block whose logs agree on all endpoints."""
        if now < self.receipts.end_time:
            return 0.0
        is_persistently_late = self.late_seconds >= MAX_LATE_SECONDS and not self.has_refuted_logs
        return TRIAL_SECONDS if is_persistently_late else PROOF_WAIT_SECONDS

    def is_awaited(self, head_block: int, first_block: int, now: float) -> bool:
        return now >= self.logs.end_time or head_block >= max(self.absent_block + 1, first_block - 1)


@dataclass
class _Race:
    endpoint_index: int
    request: HeadRequest
    start_time: float = field(default_factory=get_running_time)
    reads: dict[int, asyncio.Task[HeadLogs]] = field(default_factory=dict)
    """Those whose result is not known yet."""
    queries: dict[int, asyncio.Task[HeadLogs]] = field(default_factory=dict)
    """Reads without receipts, of the endpoints whose `reads` are slow."""
    is_urgent: asyncio.Event = field(default_factory=asyncio.Event)
    """The other endpoints start at once, since the first will not supply receipts."""
    unverified: dict[int, HeadLogs] = field(default_factory=dict)
    wait_start_time: float = math.inf
    """When the first of them arrived."""
    rejection: RejectedLogsError | None = None
    rejected_indexes: set[int] = field(default_factory=set)
    has_conflict: bool = False
    """The logs of `unverified` differ."""

    def differs_from(self, result: HeadLogs) -> bool:
        return not all(
            len(other.logs) == len(result.logs) and contains_logs(other.logs, result.logs)
            for other in self.unverified.values()
        )


class HeadFallback:
    def __init__(self, clients: Sequence[EndpointClient], read_logs: ReadLogs) -> None:
        self._clients = clients
        self._read_logs = read_logs
        self._overtaken_indexes: set[int] = set()
        self._histories = [_EndpointHistory() for _ in clients]

    async def fetch_logs(self, request: HeadRequest, endpoint_index: int) -> HeadLogs:
        """Return the logs of `endpoint_index`, or of a better endpoint that has the blocks."""
        if len(self._clients) == 1:
            return await self._read_logs(request, endpoint_index)
        race, history = _Race(endpoint_index, request), self._histories[endpoint_index]
        if (history.logs.seconds or history.receipts.seconds) and self._list_awaited(race) - {endpoint_index}:
            race.is_urgent.set()
        first_read = race.reads[endpoint_index] = asyncio.create_task(
            self._read_logs(request, endpoint_index)
        )
        for index in set(range(len(self._clients))) - {endpoint_index}:
            race.reads[index] = asyncio.create_task(self._hedge_read(race, request, index))
        try:
            result = await self._wait_for_first_result(race) or await self._wait_for_receipts(race)
            return await self._wait_for_query(race, result) if result.lacks_query else result
        finally:
            if first_read.done():
                self._overtaken_indexes.discard(endpoint_index)
            else:
                self._overtaken_indexes.add(endpoint_index)
            for task in *race.reads.values(), *race.queries.values():
                discard_task(task)

    async def _wait_for_first_result(self, race: _Race) -> HeadLogs | None:
        """Return it if it has receipts. Otherwise it is left in `race.unverified`."""
        deadline = None
        while not race.unverified:
            timeout = None if deadline is None else deadline - get_running_time()
            if not (race.reads and await _wait_for_any(race.reads.values(), timeout)):
                assert race.rejection is not None
                raise race.rejection
            if result := self._collect_results(race):
                return result
            race.is_urgent.set()
            latency = max(client.latency for client in self._clients)
            deadline = (
                deadline or get_running_time() + CATCH_UP_DELAY_SECONDS + ROUND_TRIPS_PER_READ * latency
            )
        return None

    async def _wait_for_receipts(self, race: _Race) -> HeadLogs:
        """Return a result with receipts, or one without once no endpoint is awaited."""
        watches: dict[int, asyncio.Task[None]] = {}
        try:
            while True:
                self._repeat_reads(race)
                for index in self._list_awaited(race) & race.reads.keys() - watches.keys():
                    watches[index] = asyncio.create_task(self._watch_endpoint(race, index))
                    race.queries[index] = asyncio.create_task(self._query_logs(race, index))
                running = [
                    task
                    for index, task in watches.items()
                    if not task.done() and self._is_pending(race, index)
                ]
                if not running:
                    return self._choose_unverified_result(race)
                await _wait_for_any([*race.reads.values(), *race.queries.values(), *running], PROBE_SECONDS)
                if result := self._collect_results(race):
                    return result
        finally:
            for task in watches.values():
                discard_task(task)

    async def _wait_for_query(self, race: _Race, result: HeadLogs) -> HeadLogs:
        """Return another endpoint's result that has both receipts and `eth_getLogs`, or else `result`."""
        start_time = get_running_time()
        reads = {
            index: task
            for index, task in race.reads.items()
            if start_time >= self._histories[index].queries.end_time
        }
        race.is_urgent.set()
        with contextlib.suppress(TimeoutError):
            async with limit_running_time(race.start_time + TRIAL_SECONDS - start_time):
                while running := [task for task in reads.values() if not task.done()]:
                    await _wait_for_any(running)
                    if any(_is_replacement(task, result) for task in reads.values()):
                        break
        for index, task in reads.items():
            if _is_replacement(task, result):
                self._histories[index].queries = _Backoff()
                return task.result()
        for index in reads:
            self._histories[index].queries.record_failure(now := get_running_time(), now - start_time)
        return result

    def _is_pending(self, race: _Race, index: int) -> bool:
        """Tell whether the block still needs the logs or the receipts of the endpoint."""
        now = get_running_time()
        may_wait = now < race.wait_start_time + self._histories[index].get_receipts_timeout(now)
        return index in race.reads and (index not in race.unverified or race.has_conflict or may_wait)

    def _choose_unverified_result(self, race: _Race) -> HeadLogs:
        """Raises `RejectedLogsError` if the results differ, and receipts or no rule would decide."""
        late_indexes, now = race.reads.keys() & race.unverified.keys(), get_running_time()
        results = list(race.unverified.values())
        largest = max(results, key=lambda result: len(result.logs))
        if race.has_conflict and (
            late_indexes or not all(contains_logs(largest.logs, result.logs) for result in results)
        ):
            labels = " and ".join(self._clients[index].endpoint.label for index in sorted(race.unverified))
            headers = race.request.headers
            raise RejectedLogsError(
                f"{labels} have different logs in blocks {headers[0].number}-{headers[-1].number}, and no"
                " receipts decide. Remove the wrong endpoint from rpc_urls"
            )
        for history in (self._histories[index] for index in late_indexes):
            if history.get_receipts_timeout(now):
                history.receipts.record_failure(now, now - race.wait_start_time)
        return largest

    def _collect_results(self, race: _Race) -> HeadLogs | None:
        """Return a finished read that has receipts."""
        for tasks in race.queries, race.reads:
            for index in [index for index, task in tasks.items() if task.done()]:
                try:
                    result = tasks.pop(index).result()
                except RpcError as error:
                    if isinstance(error, RejectedLogsError):
                        race.rejection = error
                    elif not (race.unverified or race.rejection):
                        raise
                    if index == race.endpoint_index and tasks is race.reads:
                        race.rejected_indexes.add(index)
                    continue
                self._record_result(race, index, result)
                if not result.lacks_receipts:
                    return result
        return None

    def _record_result(self, race: _Race, index: int, result: HeadLogs) -> None:
        history, now = self._histories[index], get_running_time()
        history.record_logs()
        if result.lacks_receipts:
            race.unverified[index] = result
            race.has_conflict = race.differs_from(result)
            race.wait_start_time = min(race.wait_start_time, now)
            if not result.has_skipped_receipts:
                history.receipts.record_failure(now)
        elif result.needed_receipts:
            history.record_receipts(max(0.0, now - race.wait_start_time), race.differs_from(result))

    def _repeat_reads(self, race: _Race) -> None:
        """Receipts may only trail their header, and skipped ones decide between results that differ."""
        request = replace(race.request, waits_for_receipts=True) if race.has_conflict else race.request
        indexes, race.rejected_indexes = race.rejected_indexes, set()
        for index, result in race.unverified.items() if race.has_conflict else ():
            if result.has_skipped_receipts and index not in race.reads:
                indexes.add(index)
                result.has_skipped_receipts = False
        for index in indexes:
            race.reads[index] = asyncio.create_task(self._hedge_read(race, request, index))

    async def _query_logs(self, race: _Race, index: int) -> HeadLogs:
        """The delay saves the calls if the endpoint's whole read is prompt, as it was the last time."""
        if self._histories[index].get_receipts_timeout(get_running_time()):
            await asyncio.sleep(SHORT_DELAY_SECONDS + ROUND_TRIPS_PER_READ * self._clients[index].latency)
        return await self._hedge_read(race, replace(race.request, skips_receipts=True), index)

    async def _watch_endpoint(self, race: _Race, index: int) -> None:
        """Return once the endpoint is silent, or has had `PROOF_WAIT_SECONDS`."""
        client, history, last = self._clients[index], self._histories[index], race.request.headers[-1]
        is_still_absent = client.limits.lowest_head <= history.absent_block < math.inf
        timeout = TRIAL_SECONDS if is_still_absent else SILENCE_SECONDS
        start_time, has_block = get_running_time(), False
        with contextlib.suppress(TimeoutError):
            async with limit_running_time(PROOF_WAIT_SECONDS), limit_running_time(timeout) as restart_timeout:
                while True:
                    await asyncio.sleep(PROBE_SECONDS)
                    with contextlib.suppress(RpcError):
                        block_hash = await _fetch_block_hash(client, last.number)
                        has_block = block_hash == last.hash
                        # One that has not passed the block of its last failure has probably stopped.
                        if has_block or (block_hash is None and not is_still_absent):
                            restart_timeout()
        if index not in race.unverified:
            is_silent = (now := get_running_time()) < start_time + PROOF_WAIT_SECONDS
            history.logs.record_failure(now, 0 if is_silent else now - start_time)
            history.absent_block = math.inf if has_block and not is_silent else last.number

    def _list_awaited(self, race: _Race) -> set[int]:
        """Return the indexes of the endpoints that may supply logs."""
        first_block, now = race.request.headers[0].number, get_running_time()
        return {
            index
            for index, history in enumerate(self._histories)
            if history.is_awaited(self._clients[index].limits.lowest_head, first_block, now)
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
                async with asyncio.timeout(delay):  # `wait_for` loses a cancellation at the event's moment.
                    await race.is_urgent.wait()
            with contextlib.suppress(RpcError):
                block_hash = await _fetch_block_hash(other, last.number)
                if block_hash == last.hash:
                    return await self._read_logs(request, other_index)
                if block_hash is not None and block_hash == await _fetch_block_hash(client, last.number):
                    break
            await asyncio.sleep(SHORT_DELAY_SECONDS * race.is_urgent.is_set())
        raise client.build_error(f"block {last.number} was replaced while its logs were read")


def _is_replacement(task: asyncio.Task[HeadLogs], result: HeadLogs) -> bool:
    other = task.result() if task.done() and task.exception() is None else None
    return (
        other is not None and other.level >= result.level and not (other.lacks_query or other.lacks_receipts)
    )


async def _wait_for_any(tasks: Iterable[asyncio.Task[Any]], timeout: float | None = None) -> bool:
    done, _ = await asyncio.wait(tasks, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
    return bool(done)


async def _fetch_block_hash(client: EndpointClient, number: int) -> bytes | None:
    [header] = await client.get_headers([number])
    return None if header is None else header.hash
