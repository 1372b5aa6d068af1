"""HTTP for JSON-RPC: connections, compression and the memory of responses.

A body is received as the chunks that the socket delivers, under a byte budget. It is then joined or
inflated into one buffer that the process reuses, and parsed at once. See journal/receiving-responses.md.
"""

import asyncio
import math
import mmap
import time
from collections.abc import Coroutine
from contextlib import closing
from dataclasses import dataclass
from typing import Any, Self

import aiohttp
from isal import isal_zlib

from chainfill.rpc.budget import Budget
from chainfill.rpc.failures import MAX_MESSAGE_LENGTH, Failure, classify_http_error
from chainfill.rpc.heap import Heap
from chainfill.rpc.log_parser import MalformedResponseError, Reply, parse_response
from chainfill.rpc.permits import Outcome

MAX_RESPONSE_BYTES = 64 << 20
RECEIVE_BUDGET_BYTES = 32 << 20
MIN_READ_AHEAD_BYTES = 512 << 10
"""What aiohttp buffers before it pauses a socket: twice its read size."""
READ_AHEAD_BYTES = 4 << 20
"""The same for a large response while the budget has room, since each pause costs CPU time."""
MERGE_BUDGET_LOGS = 320_000
"""Logs that the tasks of a process may hold while they merge the results of several filters."""
INFLATE_STEP_BYTES = 256 << 10
CONNECT_TIMEOUT = 5.0
BODY_IDLE_TIMEOUT = 10.0
FAST_LINK_BYTES_PER_SECOND = 100e6
LINK_SAMPLE_BYTES = 1 << 20
LINK_SAMPLE_COUNT = 4
LINK_RESAMPLE_INTERVAL = 256
TRIM_RESIDENT_BYTES = 384 << 20
"""Leaves room under a worker's 512 MiB for what the next responses allocate."""
TRIM_CHECK_BYTES = 4 << 20
"""The resident size is checked whenever this much has been parsed."""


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


class _Link:
    """Chooses gzip unless large plain responses have been seen to arrive quickly."""

    def __init__(self) -> None:
        self._slow_sample_count = 0
        self._is_fast = False
        self._compressed_count = 0

    def choose_encoding(self) -> str:
        if self._is_fast or self._slow_sample_count < LINK_SAMPLE_COUNT:
            return "identity"
        self._compressed_count += 1
        return "gzip" if self._compressed_count % LINK_RESAMPLE_INTERVAL else "identity"

    def record_plain_response(self, byte_count: int, seconds: float) -> None:
        if byte_count >= LINK_SAMPLE_BYTES:
            self._is_fast |= byte_count >= seconds * FAST_LINK_BYTES_PER_SECOND
            self._slow_sample_count += 1


class _Reservation:
    """The share of the receive budget that one body holds."""

    def __init__(self, budget: Budget, overdraft: asyncio.Lock, content: aiohttp.StreamReader) -> None:
        self._budget = budget
        self._overdraft = overdraft
        self._content = content
        self._byte_count = 0
        self._has_overdraft = self._has_read_ahead = False

    def try_extend(self, byte_count: int) -> bool:
        if self._has_overdraft:
            return True
        if not self._try_acquire(byte_count):
            return False
        is_large = self._byte_count >= MIN_READ_AHEAD_BYTES
        has_room = self._budget.used < self._budget.capacity // 2
        if is_large and has_room and not self._has_read_ahead and self._try_acquire(READ_AHEAD_BYTES):
            self._raise_read_ahead()
        return True

    async def acquire_overdraft(self) -> None:
        self._has_overdraft = await self._overdraft.acquire()
        self._raise_read_ahead()

    def close(self) -> None:
        self._budget.release(self._byte_count)
        if self._has_overdraft:
            self._overdraft.release()

    def _try_acquire(self, byte_count: int) -> bool:
        is_acquired = self._budget.try_acquire(byte_count)
        self._byte_count += byte_count * is_acquired
        return is_acquired

    def _raise_read_ahead(self) -> None:
        self._has_read_ahead = True
        self._content.set_read_chunk_size(READ_AHEAD_BYTES // 2)


class RpcTransport:
    """One per process. Use it as an async context manager."""

    def __init__(self, max_response_bytes: int = MAX_RESPONSE_BYTES) -> None:
        self.merge_budget = Budget(MERGE_BUDGET_LOGS)
        self.fetcher_count = 0
        self._max_response_bytes = max_response_bytes
        self._receive_budget = Budget(RECEIVE_BUDGET_BYTES)
        self._overdraft = asyncio.Lock()
        self._unchecked_bytes = 0
        self._links: dict[str, _Link] = {}
        self._background_tasks: set[asyncio.Task[None]] = set()

    async def __aenter__(self) -> Self:
        self._heap = Heap(TRIM_RESIDENT_BYTES)
        self._buffer = mmap.mmap(-1, self._max_response_bytes, flags=mmap.MAP_PRIVATE)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0),
            timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT),
            headers={"Content-Type": "application/json", "User-Agent": "chainfill"},
            cookie_jar=aiohttp.DummyCookieJar(),
            auto_decompress=False,
            read_bufsize=MIN_READ_AHEAD_BYTES // 2,
        )
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        for task in self._background_tasks:
            task.cancel()
        await asyncio.gather(*self._background_tasks, return_exceptions=True)
        await self._session.close()

    def start_background_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run `coroutine` until it ends or the transport closes."""
        task = asyncio.create_task(coroutine)
        self._background_tasks.add(task)
        task.add_done_callback(self._background_tasks.discard)

    async def post(self, url: str, body: bytes, timeout: float) -> Response:
        """Raises `TransportError`."""
        link = self._links.setdefault(url, _Link())
        try:
            async with asyncio.timeout(timeout):
                headers = {"Accept-Encoding": link.choose_encoding()}
                response = await self._session.post(url, data=body, headers=headers, allow_redirects=False)
            async with response:
                chunks = await self._receive_body(response, link)
        except TimeoutError:
            raise TransportError(Failure(Outcome.TIMEOUT, "the request timed out")) from None
        except (aiohttp.ClientError, OSError) as error:
            # The text of an aiohttp error may quote the URL, and with it an API key.
            cause = getattr(error, "strerror", None) or type(error).__name__
            raise TransportError(Failure(Outcome.UNAVAILABLE, f"connection failed: {cause}")) from None
        return self._parse(response, chunks)

    async def _receive_body(self, response: aiohttp.ClientResponse, link: _Link) -> list[bytes]:
        """Once the budget is spent, one response at a time may finish. TCP holds back the others."""
        self._check_size(response.content_length or 0)
        content, loop = response.content, asyncio.get_running_loop()
        chunks: list[bytes] = []
        byte_count = 0
        start_time = timer_time = time.monotonic()
        with closing(_Reservation(self._receive_budget, self._overdraft, content)) as reservation:
            async with asyncio.timeout(BODY_IDLE_TIMEOUT) as idle_timer:
                while not content.at_eof():
                    chunk, _ = await content.readchunk()
                    chunks.append(chunk)
                    byte_count += len(chunk)
                    self._check_size(byte_count)
                    if not content.is_eof() and not reservation.try_extend(len(chunk)):
                        idle_timer.reschedule(None)
                        await reservation.acquire_overdraft()
                        timer_time = -math.inf
                    # Setting the timer for each chunk would cost as much as reading the chunk.
                    if (now := time.monotonic()) - timer_time > BODY_IDLE_TIMEOUT / 20:
                        timer_time = now
                        idle_timer.reschedule(loop.time() + BODY_IDLE_TIMEOUT)
        if "Content-Encoding" not in response.headers:
            link.record_plain_response(byte_count, time.monotonic() - start_time)
        return chunks

    def _parse(self, response: aiohttp.ClientResponse, chunks: list[bytes]) -> Response:
        retry_text = response.headers.get("Retry-After", "")
        retry_after = float(retry_text) if retry_text.replace(".", "", 1).isdecimal() else 0.0
        self._buffer.seek(0)
        if response.headers.get("Content-Encoding", "").lower() == "gzip":
            self._inflate(chunks)
        else:
            for chunk in chunks:
                self._buffer.write(chunk)
        chunks.clear()  # The columns can reuse their memory.
        body = memoryview(self._buffer)[: self._buffer.tell()]
        self._unchecked_bytes += len(body)
        if self._unchecked_bytes >= TRIM_CHECK_BYTES:
            self._unchecked_bytes = 0
            self._heap.trim_if_large()
        try:
            return Response(response.status, retry_after, parse_response(body))
        except MalformedResponseError as error:
            text = bytes(body[: 4 * MAX_MESSAGE_LENGTH]).decode(errors="replace")
            description = str(error) if response.status == 200 else text
            raise TransportError(classify_http_error(response.status, description, retry_after)) from None

    def _inflate(self, chunks: list[bytes]) -> None:
        inflater = isal_zlib.decompressobj(wbits=31)
        try:
            for chunk in chunks:
                while part := inflater.decompress(chunk, INFLATE_STEP_BYTES):
                    self._check_size(self._buffer.tell() + len(part))
                    self._buffer.write(part)
                    chunk = inflater.unconsumed_tail
        except isal_zlib.error as error:  # type: ignore[misc]
            raise TransportError(Failure(Outcome.UNAVAILABLE, f"corrupt gzip body: {error}")) from None
        if not inflater.eof:
            raise TransportError(Failure(Outcome.UNAVAILABLE, "the gzip body is cut short"))

    def _check_size(self, byte_count: int) -> None:
        if byte_count > self._max_response_bytes:
            message = f"the response exceeds the limit of {self._max_response_bytes} bytes"
            raise TransportError(Failure(Outcome.TOO_MANY_RESULTS, message))
