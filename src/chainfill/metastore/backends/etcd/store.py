"""The replicated metadata store: etcd, with failover between its members.

A paused member accepts connections and never answers, so a timeout would cost seconds. Reads are hedged
instead, and the member that answers first gets the later calls. A write is sent only once, because a
delayed copy could undo a later write; while it is pending, hedged reads show whether to keep waiting.

Under overload this must not add load. So the delays follow the observed latency, and a call that is no
longer needed still runs to its end, so that its latency counts.

etcd 3.4 drops a ReadIndex request that reaches a new leader before its first commit, and the member then
holds all linearizable range requests until that one times out. Reads go through the Raft log meanwhile.
"""

import asyncio
import contextlib
import functools
import statistics
import time
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Iterable, Mapping, Sequence
from typing import Any

from chainfill.metastore.backends.checked_store import CheckedStore, StoreSnapshot
from chainfill.metastore.backends.etcd.client import EtcdCallError, EtcdClient
from chainfill.metastore.backends.etcd.messages import (
    COMPARE_MOD_REVISION,
    COMPARE_VALUE,
    Comparison,
    DeleteRange,
    KeyValue,
    Operation,
    Put,
    RangeRequest,
    RangeResponse,
    Request,
    Response,
    TransactionRequest,
    TransactionResponse,
)
from chainfill.metastore.checksums import (
    CHECKED_ITEM_PREFIXES,
    CHECKED_RECORD_PREFIXES,
    DamagedMetadataError,
    is_damaged,
)
from chainfill.metastore.store import (
    Items,
    KeyRange,
    MetadataUnavailableError,
    OutcomeUnknownError,
    get_key_range,
    get_prefix_range,
)
from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task
from chainfill.settings import EtcdLocation

PROBE_KEY = "probe"
"""Never written."""
MAX_COMPARED_VALUE_BYTES = 1 << 12
"""A larger condition is read and compared by revision, since it would count toward etcd's request limit."""
MIN_CACHED_VALUE_BYTES = 1 << 14
MAX_CACHED_VALUE_COUNT = 4
MIN_HEDGE_DELAY_SECONDS = 0.2
MAX_HEDGE_DELAY_SECONDS = 2.0
HANDSHAKE_HEDGE_DELAY_SECONDS = 0.75
"""Before a store's first reply. When a cluster starts, each early hedge would cost etcd another handshake."""
TRIAL_INTERVAL_SECONDS = 2.0
MIN_READ_TIMEOUT_SECONDS = 3.0
CALL_TIMEOUT_SECONDS = 10.0
LATENCY_SAMPLE_COUNT = 15
ATTEMPTS_PER_MEMBER = 3
"""A leader change fails the reads in flight on every member, so one attempt each is too few."""
READ_INDEX_TIMEOUT_SECONDS = 7.0
"""etcd's request timeout: 5 s plus two election timeouts."""
MAX_STALL_CHECK_DELAY_SECONDS = 0.5
"""A longer hedge delay means overload, and then no read is checked for a dropped ReadIndex request."""
FIRST_STALL_CHECK_SECONDS = 1.0
"""A client without latencies can't recognize overload, so it checks only a read that is this old."""


def build_logged_read(request: RangeRequest | TransactionRequest, absent_key: bytes) -> TransactionRequest:
    """Deleting `absent_key` makes the transaction a Raft entry, and creates no revision."""
    reads = [Operation(range=request)] if isinstance(request, RangeRequest) else request.operations
    return TransactionRequest([], [*reads, Operation(delete_range=DeleteRange(absent_key))])


def _list_range_results(reply: TransactionResponse) -> list[RangeResponse]:
    return [
        RangeResponse(reply.header, item.range.items) for item in reply.responses if item.range is not None
    ]


class EtcdStore(CheckedStore):
    def __init__(self, location: EtcdLocation, parent: "EtcdStore | None" = None) -> None:
        """With `parent`, it uses that store's connections, but keeps its own latencies and store id."""
        super().__init__()
        self._client: EtcdClient = parent._client if parent else EtcdClient(location)
        self._parent = parent
        self._urls = location.urls
        self._prefix = location.key_prefix.encode()
        self._preferred_url = self._urls[0]
        self._preference_changed = asyncio.Event()
        self._is_preferred_healthy = False
        self._raft_term = 0
        self._calls: set[asyncio.Task[Any]] = set()
        self._latencies: deque[float] = deque(maxlen=LATENCY_SAMPLE_COUNT)
        self._stall_checks: dict[str, asyncio.Task[None]] = {}
        self._stall_end_time = self._trial_time = 0.0
        self._read_index_term = 0
        """The Raft term of the last read that did not go through the log."""
        self._large_items: dict[tuple[bytes | None, str], KeyValue] = {}
        """By store id and key, the oldest first."""

    @contextlib.asynccontextmanager
    async def open_snapshot(self) -> AsyncIterator[StoreSnapshot]:
        revision = (await self._probe()).header.revision
        async with StoreSnapshot(functools.partial(self._get_stored_range, revision=revision)) as snapshot:
            yield snapshot

    async def _get_stored_range(
        self, start: str, end: str, limit: int = 0, revision: int = 0
    ) -> list[tuple[str, bytes]]:
        if not revision and (start, end) == get_key_range(start):
            return self._decode_items(await self._read_key(start))
        request = RangeRequest(self._encode_key(start), self._encode_key(end), limit, revision=revision)
        return self._decode_items(await self._read(request))

    async def _read_key(self, key: str) -> RangeResponse:
        """A large value is sent again only if its revision has changed. Every process polls the config."""
        cache_key, encoded_key = (self.store_id, key), self._encode_key(key)
        if (cached := self._large_items.get(cache_key)) is not None:
            reply = await self._read(RangeRequest(encoded_key, omits_values=True))
            if [item.mod_revision for item in reply.items] == [cached.mod_revision]:
                return RangeResponse(reply.header, [cached])
        reply = await self._read(RangeRequest(encoded_key))
        self._large_items.pop(cache_key, None)
        if reply.items and len(reply.items[0].value) >= MIN_CACHED_VALUE_BYTES:
            self._large_items[cache_key] = reply.items[0]
            if len(self._large_items) > MAX_CACHED_VALUE_COUNT:
                del self._large_items[next(iter(self._large_items))]
        return reply

    async def _get_stored_ranges(self, ranges: Sequence[KeyRange]) -> list[Items]:
        """A transaction that only reads is as linearizable as a range request, and no Raft entry either."""
        operations = [
            Operation(range=RangeRequest(self._encode_key(start), self._encode_key(end), limit))
            for start, end, limit in ranges
        ]
        return list(map(self._decode_items, await self._read_ranges(TransactionRequest([], operations))))

    def _decode_items(self, reply: RangeResponse) -> Items:
        return [(item.key[len(self._prefix) :].decode(), item.value) for item in reply.items]

    async def _transact_stored(
        self,
        conditions: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[tuple[str, str]],
    ) -> bool:
        deletions = [
            Operation(delete_range=DeleteRange(*map(self._encode_key, keys))) for keys in delete_ranges
        ]
        return await self._run_operations(conditions, deletions + self._build_puts(puts)) is not None

    async def transact_and_read(
        self, conditions: Mapping[str, bytes | None], puts: Mapping[str, bytes], prefix: str
    ) -> Items | None:
        """It takes one round trip."""
        start, end = map(self._encode_key, get_prefix_range(prefix))
        read = Operation(range=RangeRequest(start, end))
        if (reply := await self._run_operations(conditions, [*self._build_puts(puts), read])) is None:
            return None
        return self._decode_items(_list_range_results(reply)[0])

    def _build_puts(self, puts: Mapping[str, bytes]) -> list[Operation]:
        return [Operation(put=Put(self._encode_key(key), value)) for key, value in puts.items()]

    async def _run_operations(
        self, conditions: Mapping[str, bytes | None], operations: list[Operation]
    ) -> TransactionResponse | None:
        """Return None if a condition does not hold."""
        previous_comparisons = None
        # A failure may only mean that a large value was written again unchanged, under a new revision.
        while (comparisons := await self._build_comparisons(conditions)) not in (None, previous_comparisons):
            assert comparisons is not None
            if (
                reply := await self._send_transaction(TransactionRequest(comparisons, operations))
            ).has_succeeded:
                return reply
            previous_comparisons = comparisons
        return None

    async def _build_comparisons(self, conditions: Mapping[str, bytes | None]) -> list[Comparison] | None:
        """Return None if a large value differs."""
        comparisons = []
        for name, value in conditions.items():
            key = self._encode_key(name)
            if value is None:
                comparisons.append(Comparison(key, version=0))
            elif len(value) <= MAX_COMPARED_VALUE_BYTES:
                comparisons.append(Comparison(key, COMPARE_VALUE, value=value))
            elif (items := (await self._read(RangeRequest(key))).items) and items[0].value == value:
                comparisons.append(Comparison(key, COMPARE_MOD_REVISION, mod_revision=items[0].mod_revision))
            else:
                return None
        return comparisons

    async def _send_transaction(self, request: TransactionRequest) -> TransactionResponse:
        attempts_left = len(self._urls)
        while True:
            if not self._is_preferred_healthy:
                await self._probe()
            try:
                return await self._write(request)
            except EtcdCallError as error:
                self._is_preferred_healthy = False
                if error.was_sent:
                    raise OutcomeUnknownError(str(error)) from error
                attempts_left -= 1
                if attempts_left == 0:
                    raise

    async def close(self) -> None:
        await super().close()
        tasks = [*self._calls, *self._stall_checks.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        if self._parent is None:
            await self._client.close()

    def _start_call(self, url: str, request: Request[Response]) -> asyncio.Task[Response]:
        start_time = time.monotonic()

        def finish_call(call: asyncio.Task[Any]) -> None:
            self._calls.remove(call)
            if not call.cancelled() and call.exception() is None:
                self._latencies.append(time.monotonic() - start_time)

        call = asyncio.create_task(self._client.call(url, request, CALL_TIMEOUT_SECONDS))
        call.add_done_callback(finish_call)
        self._calls.add(call)
        return call

    def _get_hedge_delay(self) -> float:
        """The median ignores the few calls that a failover delays."""
        latency = statistics.median_low(self._latencies) if self._latencies else 0.0
        return min(max(4 * latency, MIN_HEDGE_DELAY_SECONDS), MAX_HEDGE_DELAY_SECONDS)

    def _choose_first_delay(self, hedge_delay: float) -> float:
        """A slow member raises the hedge delay until no other is tried, so some reads hedge early."""
        if hedge_delay <= MIN_HEDGE_DELAY_SECONDS or time.monotonic() < self._trial_time:
            return hedge_delay
        self._trial_time = time.monotonic() + TRIAL_INTERVAL_SECONDS
        return hedge_delay / 8

    def _encode_key(self, key: str) -> bytes:
        return self._prefix + key.encode()

    async def _probe(self) -> RangeResponse:
        return await self._read(RangeRequest(self._encode_key(PROBE_KEY)))

    async def _read(self, request: RangeRequest) -> RangeResponse:
        return (await self._read_ranges(request))[0]

    async def _read_ranges(self, request: RangeRequest | TransactionRequest) -> list[RangeResponse]:
        """Send a linearizable read to more and more members, and return the first reply."""
        first_url = self._preferred_url
        if not self._latencies:
            first_url = next(filter(self._client.is_connected, self._urls), first_url)
        first_index = self._urls.index(first_url)
        queue = list(self._urls[first_index:] + self._urls[:first_index]) * ATTEMPTS_PER_MEMBER
        hedge_delay = self._get_hedge_delay()
        timeout = max(MIN_READ_TIMEOUT_SECONDS, 4 * hedge_delay) if self._latencies else CALL_TIMEOUT_SECONDS
        deadline = time.monotonic() + timeout
        check_time = time.monotonic() + (0 if self._latencies else FIRST_STALL_CHECK_SECONDS)
        pending: dict[asyncio.Task[Any], str] = {}
        errors: dict[str, EtcdCallError] = {}
        is_logged = time.monotonic() < self._stall_end_time
        has_values = not (isinstance(request, RangeRequest) and request.omits_values)
        next_delay = self._choose_first_delay(hedge_delay)
        while (queue or pending) and time.monotonic() < deadline:
            if not is_logged and time.monotonic() < self._stall_end_time:
                return await self._read_ranges(request)
            url = next((url for url in queue if url not in pending.values()), None)
            if url is not None:
                queue.remove(url)
                pending[self._start_read(url, request, is_logged)] = url
                if not (self._latencies or self._client.is_connected(url)):
                    next_delay = HANDSHAKE_HEDGE_DELAY_SECONDS
            elif time.monotonic() >= check_time and hedge_delay <= MAX_STALL_CHECK_DELAY_SECONDS:
                self._start_stall_checks(pending.values())
            done, _ = await asyncio.wait(pending, timeout=next_delay, return_when=asyncio.FIRST_COMPLETED)
            next_delay = hedge_delay
            for task in done:
                url = pending.pop(task)
                try:
                    return self._accept_reply(url, task.result(), is_logged, has_values)
                except EtcdCallError as error:
                    errors[url] = error
            if not done and not set(queue).difference(pending.values()):
                # A member drops the reads that it gets without a quorum, but one that has restarted answers.
                queue += [url for url, error in errors.items() if not error.was_sent]
        self._is_preferred_healthy = False
        errors |= {url: EtcdCallError(url, f"no reply in {timeout:.0f} s") for url in pending.values()}
        raise MetadataUnavailableError("; ".join(map(str, errors.values())))

    def _start_read(
        self, url: str, request: RangeRequest | TransactionRequest, is_logged: bool
    ) -> asyncio.Task[Any]:
        sent: Request[Any] = build_logged_read(request, self._encode_key(PROBE_KEY)) if is_logged else request
        return self._start_call(url, sent)

    def _start_stall_checks(self, urls: Iterable[str]) -> None:
        """All reads share one check for each member."""
        for url in urls:
            if url not in self._stall_checks or self._stall_checks[url].done():
                self._stall_checks[url] = spawn_task(
                    self._check_stall(url), FaultBoundary(f"The check of {url}")
                )

    async def _check_stall(self, url: str) -> None:
        """Detect a member that answers promptly from a new term in which no linearizable read succeeds."""
        request = RangeRequest(self._encode_key(PROBE_KEY), is_serializable=True)
        start_time, raft_term = time.monotonic(), 0
        with contextlib.suppress(EtcdCallError):
            reply = await self._client.call(url, request, CALL_TIMEOUT_SECONDS)
            if time.monotonic() - start_time < MAX_STALL_CHECK_DELAY_SECONDS:
                raft_term = reply.header.raft_term
        await asyncio.sleep(self._get_hedge_delay())
        if raft_term > self._read_index_term:
            self._stall_end_time = time.monotonic() + READ_INDEX_TIMEOUT_SECONDS

    def _accept_reply(
        self, url: str, reply: RangeResponse | TransactionResponse, is_logged: bool, has_values: bool
    ) -> list[RangeResponse]:
        """Raise `EtcdCallError` for a damaged item, so that another member is asked."""
        results = [reply] if isinstance(reply, RangeResponse) else _list_range_results(reply)
        for item in (item for result in results for item in result.items if has_values):
            key = item.key[len(self._prefix) :].decode(errors="replace")
            # The checksums of a deployment with a nested prefix depend on its own, shorter keys.
            if key.startswith(CHECKED_ITEM_PREFIXES + CHECKED_RECORD_PREFIXES) and is_damaged(
                key, item.value
            ):
                raise EtcdCallError(url, DamagedMetadataError(key))
        if self._raft_term not in (0, reply.header.raft_term):
            # The member of a slow Raft leader stays slow as a follower, so prompt hedges must find another.
            self._latencies = deque([0.0], LATENCY_SAMPLE_COUNT)
        self._raft_term = reply.header.raft_term
        self._is_preferred_healthy = True
        if url != self._preferred_url:
            self._preferred_url = url
            self._preference_changed.set()
            self._preference_changed = asyncio.Event()
        if not is_logged:
            self._read_index_term = self._raft_term
        return results

    async def _write(self, request: TransactionRequest) -> TransactionResponse:
        url = self._preferred_url
        call = self._start_call(url, request)
        failover = asyncio.create_task(self._wait_for_failover(url, self._raft_term))
        try:
            await asyncio.wait((call, failover), return_when=asyncio.FIRST_COMPLETED)
            if call.done():
                return call.result()
            raise EtcdCallError(url, "no reply to a write, and the member, its leader or the quorum is lost")
        finally:
            failover.cancel()

    async def _wait_for_failover(self, url: str, raft_term: int) -> None:
        """Return once `url` or the quorum has stopped answering, or a new term may have dropped a write."""
        with contextlib.suppress(MetadataUnavailableError):
            while self._preferred_url == url and self._raft_term == raft_term:
                await asyncio.sleep(self._get_hedge_delay())
                await self._probe()
        # A member that was only slow gets the time to finish.
        await asyncio.sleep(self._get_hedge_delay() / 2)

    async def _follow_key(self, key: str) -> AsyncGenerator[bytes | None, None]:
        async with self.pacer.reserve_read():  # A failover restarts all watches of all processes.
            reply = await self._read_key(key)
        # The stream of a paused member stays open and silent, so it ends when the reads move on.
        failover = asyncio.create_task(self._preference_changed.wait())
        values = self._client.watch_key(self._preferred_url, self._encode_key(key), reply.header.revision + 1)
        receive = asyncio.ensure_future(anext(values))
        try:
            yield reply.items[0].value if reply.items else None
            while True:
                await asyncio.wait((receive, failover), return_when=asyncio.FIRST_COMPLETED)
                if failover.done():
                    return
                yield receive.result()
                receive = asyncio.ensure_future(anext(values))
        finally:
            failover.cancel()
            receive.cancel()
            await asyncio.gather(receive, return_exceptions=True)
            await values.aclose()
