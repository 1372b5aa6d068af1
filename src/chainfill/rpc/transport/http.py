"""HTTP for JSON-RPC: connections, compression and the memory of responses.

A body is inflated and parsed chunk by chunk as it arrives, under a budget for the memory of all
incomplete bodies. See journal/receiving-responses.md.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Collection, Coroutine
from contextlib import asynccontextmanager, closing, suppress
from dataclasses import dataclass, field
from email.utils import mktime_tz, parsedate_tz
from functools import partial
from typing import Any, NamedTuple, Self

from isal.igzip_lib import DECOMP_GZIP, IgzipDecompressor, IsalError

from chainfill.model.config.model import Endpoint
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.failures import MAX_MESSAGE_LENGTH, Failure, classify_http_error
from chainfill.rpc.limit_probe import LimitProbe
from chainfill.rpc.parser.responses import (
    RECEIVE_BYTES,
    MalformedResponseError,
    ReceiveBuffer,
    Reply,
    ResponseParser,
)
from chainfill.rpc.recent_receipts import RecentReceipts
from chainfill.rpc.transport.compression import MIN_SAMPLE_BYTES, SAMPLE_BYTES, EncodingChooser
from chainfill.rpc.transport.connection import Connection
from chainfill.rpc.transport.pool import ConnectionPool
from chainfill.runtime.budget import Budget
from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task
from chainfill.runtime.heap import Heap
from chainfill.runtime.hedging import Hedger, RandomHangs
from chainfill.runtime.offloading import run_kernels
from chainfill.runtime.thread_clock import read_idle_seconds

MAX_RESPONSE_BYTES = 64 << 20
INDIVISIBLE_SIZE_FACTOR = 32
"""The response to a request that cannot be divided may be this much larger: 2 GiB, or over 2 billion gas."""
RECEIVE_BUDGET_BYTES = 48 << 20
BLOCK_READ_BUDGET_BYTES = 64 << 20
"""For each URL, so that one that hangs holds up no other. A read peaks at about twice its share."""
CHUNK_RESERVE_BYTES = 1 << 20
"""Covers the additional rows that the parser needs for one chunk."""
ERROR_PREFIX_BYTES = 4 * MAX_MESSAGE_LENGTH
BODY_IDLE_TIMEOUT = 10.0


class TransportError(Exception):
    """A request yielded no JSON-RPC reply."""

    def __init__(self, failure: Failure) -> None:
        super().__init__(failure.message)
        self.failure = failure


@dataclass(frozen=True, slots=True)
class Response:
    status: int
    retry_after: float
    replies: list[Reply]


class _BodyOptions(NamedTuple):
    max_size: int
    is_raw: bool


@dataclass
class _Link:
    """What the responses of one URL have shown."""

    connections: ConnectionPool
    encodings: EncodingChooser = field(default_factory=EncodingChooser)
    overcommit_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    """Its holder may exceed the receive budget, so that slow bodies of one URL cannot block another."""
    block_reads: Budget = field(default_factory=lambda: Budget(BLOCK_READ_BUDGET_BYTES))
    body_size: int = 0
    """A decaying maximum, which stands in for the size of a body that does not announce it."""


class _Reservation:
    """The share of the receive budget that one body holds."""

    def __init__(self, budget: Budget, overcommit_lock: asyncio.Lock) -> None:
        self._budget = budget
        self._overcommit_lock = overcommit_lock
        self._byte_count = 0
        self._is_overcommitted = False

    async def extend(self, byte_count: int) -> None:
        """Raise the share to `byte_count`, or wait for the turn to exceed the budget."""
        if self.try_extend(byte_count):
            return
        await self._overcommit_lock.acquire()
        if self.try_extend(byte_count):
            self._overcommit_lock.release()
        else:
            self._is_overcommitted = True

    def try_extend(self, byte_count: int) -> bool:
        """Raise the share to `byte_count`."""
        if self._is_overcommitted or byte_count <= self._byte_count:
            return True
        if is_acquired := self._budget.try_acquire(byte_count - self._byte_count):
            self._byte_count = byte_count
        return is_acquired

    def close(self) -> None:
        self._budget.release(self._byte_count)
        if self._is_overcommitted:
            self._overcommit_lock.release()


class _Body:
    """Inflates and parses the chunks of one response. Its methods raise `TransportError`."""

    def __init__(self, status: int, headers: dict[str, str], link: _Link, options: _BodyOptions) -> None:
        self._status = status
        self._headers = headers
        self._link = link
        self._max_size = options.max_size
        content_length = int(headers.get("content-length", 0))
        self._check_size(content_length)
        is_gzip = headers.get("content-encoding", "").lower() == "gzip"
        self.is_plain_result = status == 200 and not is_gzip
        self.parser = ResponseParser(
            link.body_size if is_gzip else content_length or link.body_size, options.is_raw
        )
        self._inflater = IgzipDecompressor(DECOMP_GZIP) if is_gzip else None
        is_sampled = not (is_gzip or 0 < content_length < MIN_SAMPLE_BYTES) and link.encodings.is_sample_due()
        self._sample_start = read_idle_seconds() if is_sampled else None
        self._prefix = b""

    def add_received(self, buffer: ReceiveBuffer, size: int) -> None:
        self.parser.add_received(buffer, size)
        if self._sample_start is not None and self.parser.size >= SAMPLE_BYTES:
            self._finish_sample()

    def add_chunk(self, chunk: bytes) -> None:
        if self._inflater is None:
            self._add_text(chunk)
            if self.parser.size >= SAMPLE_BYTES:
                self._finish_sample()
            return
        try:
            while chunk or not (self._inflater.eof or self._inflater.needs_input):
                if self._inflater.eof:  # A gzip stream may have several members.
                    self._inflater = IgzipDecompressor(DECOMP_GZIP)
                self._add_text(self._inflater.decompress(chunk, RECEIVE_BYTES))
                chunk = self._inflater.unused_data
        except IsalError as error:  # type: ignore[misc]
            raise TransportError(Failure(Outcome.UNAVAILABLE, f"corrupt gzip body: {error}")) from None

    async def finish(self) -> Response:
        if self._inflater is not None and not self._inflater.eof:
            raise TransportError(Failure(Outcome.UNAVAILABLE, "the gzip body is cut short"))
        self._finish_sample()
        self._link.body_size = max(min(self.parser.size, MAX_RESPONSE_BYTES), self._link.body_size * 15 // 16)
        status = self._status
        retry_after = _parse_retry_after(self._headers.get("retry-after", ""), self._headers.get("date", ""))
        try:
            replies = await run_kernels(self.parser.unscanned_size, self.parser.finish)
            return Response(status, retry_after, replies)
        except MalformedResponseError as error:
            description = str(error) if status == 200 else self._prefix.decode(errors="replace")
            raise TransportError(classify_http_error(status, description, retry_after)) from None

    def _add_text(self, text: bytes) -> None:
        self._check_size(self.parser.size + len(text))
        if len(self._prefix) < ERROR_PREFIX_BYTES:
            self._prefix += text[: ERROR_PREFIX_BYTES - len(self._prefix)]
        buffer = self._link.connections.buffer
        buffer.view[: len(text)] = text
        self.parser.add_received(buffer, len(text))

    def _finish_sample(self) -> None:
        if self._sample_start is not None:
            self._link.encodings.record_plain_sample(
                self.parser.size, read_idle_seconds() - self._sample_start
            )
            self._sample_start = None

    def _check_size(self, byte_count: int) -> None:
        if byte_count > self._max_size:
            message = f"the response exceeds chainfill's limit of {self._max_size} bytes"
            raise TransportError(Failure(Outcome.TOO_MANY_RESULTS, message))


class _Receiver:
    """Consumes one response. Beyond the budget, one body per URL goes on and TCP holds back the others."""

    def __init__(
        self, connection: Connection, link: _Link, reservation: _Reservation, options: _BodyOptions
    ) -> None:
        self._connection = connection
        self._link = link
        self._reservation = reservation
        self._options = options
        self._body: _Body | None = None
        self._error: Exception | None = None
        self._is_finished = self._is_paused = False
        self._deadline = 0.0
        self._wakeup = asyncio.Event()

    async def receive(self, request: bytes, timeout: float) -> _Body:
        """`timeout` applies to the head, and `BODY_IDLE_TIMEOUT` to each pause in the body."""
        self._deadline = time.monotonic() + timeout
        self._connection.send_request(request, self)
        while not self._is_finished:
            if self._is_paused and self._body is not None:
                await self._reservation.extend(self._body.parser.nbytes + CHUNK_RESERVE_BYTES)
                self._is_paused, self._deadline = False, time.monotonic() + BODY_IDLE_TIMEOUT
                if not self._is_finished:
                    self._connection.transport.resume_reading()
                continue
            if (delay := self._deadline - time.monotonic()) <= 0:
                raise TimeoutError
            self._wakeup.clear()
            timer = asyncio.get_running_loop().call_later(min(delay, BODY_IDLE_TIMEOUT), self._wakeup.set)
            try:
                await self._wakeup.wait()
            finally:
                timer.cancel()
        if self._error is not None:
            raise self._error
        assert self._body is not None
        return self._body

    def start_body(self, status: int, headers: dict[str, str]) -> bool:
        self._body = _Body(status, headers, self._link, self._options)
        self._deadline = time.monotonic() + BODY_IDLE_TIMEOUT
        return self._body.is_plain_result

    def add_chunk(self, chunk: bytes) -> None:
        assert self._body is not None
        self._body.add_chunk(chunk)
        self._record_progress(self._body)

    def add_received(self, buffer: ReceiveBuffer, size: int) -> None:
        assert self._body is not None
        self._body.add_received(buffer, size)
        self._record_progress(self._body)

    def finish(self, error: Exception | None) -> None:
        self._is_finished, self._error = True, error
        self._wakeup.set()

    def _record_progress(self, body: _Body) -> None:
        self._deadline = time.monotonic() + BODY_IDLE_TIMEOUT
        if not (self._is_paused or self._reservation.try_extend(body.parser.nbytes)):
            self._is_paused = True
            self._connection.transport.pause_reading()
            self._wakeup.set()


def _parse_retry_after(value: str, server_date: str) -> float:
    """A date is relative to `server_date`, if that is valid, so that the clocks need not agree."""
    with suppress(ValueError, OverflowError):
        if retry_date := parsedate_tz(value):
            current_date = parsedate_tz(server_date)
            return max(
                0.0, mktime_tz(retry_date) - (mktime_tz(current_date) if current_date else time.time())
            )
    return float(value) if value.replace(".", "", 1).isdecimal() else 0.0


class _LimitProbes(dict[Endpoint, LimitProbe]):
    def __init__(self, transport: "RpcTransport") -> None:
        self._transport = transport

    def __missing__(self, endpoint: Endpoint) -> LimitProbe:
        self[endpoint] = LimitProbe(partial(self._transport.start_background_task, endpoint))
        return self[endpoint]


class RpcTransport:
    """One per process. Use it as an async context manager."""

    def __init__(self, max_response_bytes: int = MAX_RESPONSE_BYTES) -> None:
        self._max_response_bytes = max_response_bytes
        self._receive_budget = Budget(RECEIVE_BUDGET_BYTES)
        self._links: dict[Endpoint, _Link] = {}
        self._buffer = ReceiveBuffer()
        self._background_tasks: dict[asyncio.Task[None], Endpoint] = {}
        self.range_hangs: defaultdict[Endpoint, RandomHangs] = defaultdict(RandomHangs)
        self.hedgers = defaultdict[tuple[Endpoint, object], Hedger](Hedger)
        """By endpoint and kind of request."""
        self.recent_receipts = RecentReceipts()
        self.limit_probes = _LimitProbes(self)

    @property
    def lacks_memory(self) -> bool:
        return any(
            link.overcommit_lock.locked() or link.block_reads.has_waiters for link in self._links.values()
        )

    async def __aenter__(self) -> Self:
        self._heap = Heap()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        for task in self._background_tasks:
            task.cancel()
        await asyncio.gather(*self._background_tasks, return_exceptions=True)
        for link in self._links.values():
            link.connections.close()
        await asyncio.sleep(0)  # The event loop closes the sockets.

    async def stop_background_tasks(self, endpoints: Collection[Endpoint]) -> None:
        """Call before the pool forgets or renumbers `endpoints`, which the tasks' reports name by index."""
        for endpoint in endpoints:
            self.limit_probes.pop(endpoint, None)
        tasks = [task for task, item in self._background_tasks.items() if item in endpoints and task.cancel()]
        await asyncio.gather(*tasks, return_exceptions=True)

    def start_background_task(
        self, endpoint: Endpoint, coroutine: Coroutine[Any, Any, None]
    ) -> asyncio.Task[None]:
        """Run `coroutine` until it ends, the tasks of `endpoint` are stopped, or the transport closes."""
        task = spawn_task(coroutine, FaultBoundary(f"A probe of {endpoint.label}"))
        self._background_tasks[task] = endpoint
        task.add_done_callback(self._background_tasks.pop)
        return task

    async def post(
        self,
        endpoint: Endpoint,
        body: bytes,
        timeout: float,
        is_indivisible: bool = False,
        is_raw: bool = False,
    ) -> Response:
        """See `Call` for the flags. Raises `TransportError`."""
        max_size = self._max_response_bytes * (INDIVISIBLE_SIZE_FACTOR if is_indivisible else 1)
        link = self._get_link(endpoint)
        # A body of receipts is parsed only at its end, so it keeps its share while it waits for a thread.
        with closing(_Reservation(self._receive_budget, link.overcommit_lock)) as reservation:
            received = await self._receive_body(
                link, reservation, body, timeout, _BodyOptions(max_size, is_raw)
            )
            self._heap.record_parsed_bytes(received.parser.size)
            return await received.finish()

    @asynccontextmanager
    async def reserve_block_read(self, endpoint: Endpoint) -> AsyncIterator[None]:
        """Wait for the memory of logs that are held across requests, which is about that of a large body."""
        link = self._get_link(endpoint)
        await link.block_reads.acquire(byte_count := link.body_size)
        try:
            yield
        finally:
            link.block_reads.release(byte_count)

    def _get_link(self, endpoint: Endpoint) -> _Link:
        if (link := self._links.get(endpoint)) is None:
            link = self._links[endpoint] = _Link(ConnectionPool(endpoint, self._buffer))
        return link

    async def _receive_body(
        self, link: _Link, reservation: _Reservation, body: bytes, timeout: float, options: _BodyOptions
    ) -> _Body:
        request = link.connections.format_request(body, link.encodings.choose_encoding())
        try:
            connection = await link.connections.acquire(timeout)
            try:
                receiver = _Receiver(connection, link, reservation, options)
                return await receiver.receive(request, timeout)
            finally:
                link.connections.release(connection)
        except TimeoutError:
            raise TransportError(Failure(Outcome.TIMEOUT, "the request timed out")) from None
        except MalformedResponseError as error:
            raise TransportError(classify_http_error(200, str(error), 0.0)) from None
        except OSError as error:
            cause = error.strerror or type(error).__name__
            raise TransportError(Failure(Outcome.UNAVAILABLE, f"connection failed: {cause}")) from None
