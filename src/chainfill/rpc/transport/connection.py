"""One HTTP/1.1 connection. It hands a body to its consumer inside the socket's callback.

A coroutine would run only after the event loop has read megabytes, which by then have left the CPU's cache.
llhttp parses the head and the framing. See journal/receiving-responses.md.
"""

import asyncio
from typing import Protocol, cast

import httptools

from chainfill.rpc.parser.responses import ReceiveBuffer

HEAD_READ_BYTES = 16 << 10
"""Small, so that the consumer can pause a large body before much of it has been read."""
MAX_HEAD_BYTES = 256 << 10


class ResponseConsumer(Protocol):
    def start_body(self, status: int, headers: dict[str, str]) -> bool:
        """Return whether `add_received` may replace `add_chunk`. The names in `headers` are in lower case."""

    def add_chunk(self, chunk: bytes) -> None: ...

    def add_received(self, buffer: ReceiveBuffer, size: int) -> None: ...

    def finish(self, error: Exception | None) -> None:
        """`error` is an `OSError`, or what another method has raised."""


class Connection(asyncio.BufferedProtocol):
    transport: asyncio.Transport

    def __init__(self, buffer: ReceiveBuffer) -> None:
        self._buffer = buffer
        self._head_view = buffer.view[:HEAD_READ_BYTES]
        self._response: _Response | None = None

    @property
    def is_reusable(self) -> bool:
        return self._response is None and not self.transport.is_closing()

    def send_request(self, request: bytes, consumer: ResponseConsumer) -> None:
        self._response = _Response(consumer, has_body=not request.startswith(b"CONNECT"))
        if self.transport.is_closing():
            self.connection_lost(None)
        else:
            self.transport.write(request)

    def abort(self) -> None:
        self._response = None
        self.transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer.view if self._response and self._response.has_head else self._head_view

    def buffer_updated(self, nbytes: int) -> None:
        if (response := self._response) is None:
            return self.abort()
        try:
            response.feed(self._buffer, nbytes)
        except Exception as error:
            self.abort()
            return response.consumer.finish(error)
        if response.is_complete:
            self._response = None
            if not response.is_keep_alive:
                self.abort()
            response.consumer.finish(None)
        return None

    def connection_lost(self, exc: Exception | None) -> None:
        response, self._response = self._response, None
        if response is None:
            return
        if exc is None and response.ends_at_close:
            response.consumer.finish(None)
        else:
            response.consumer.finish(
                exc if isinstance(exc, OSError) else ConnectionError(0, "the server disconnected")
            )


class _Events:
    """llhttp's callbacks. They only record, since it would wrap their exceptions."""

    def __init__(self) -> None:
        self.headers: dict[str, str] = {}
        self.chunks: list[bytes] = []
        self.has_head = self.is_complete = False
        self.on_body = self.chunks.append

    def on_message_begin(self) -> None:
        """An informational response may have come before."""
        self.has_head = self.is_complete = False

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers[name.decode("latin-1").lower()] = value.decode("latin-1").strip()

    def on_headers_complete(self) -> None:
        self.has_head = True

    def on_message_complete(self) -> None:
        self.is_complete = True


class _Response:
    def __init__(self, consumer: ResponseConsumer, has_body: bool) -> None:
        self.consumer = consumer
        self.has_head = self.is_complete = self.is_keep_alive = self.ends_at_close = False
        self._has_body = has_body
        self._events = _Events()
        self._parser = httptools.HttpResponseParser(self._events)
        self._size_without_body = 0
        self._unframed_size = 0
        """The rest of a body of known length. It has no framing, so llhttp would only copy it."""

    def feed(self, buffer: ReceiveBuffer, size: int) -> None:
        if self._unframed_size:
            self.consumer.add_received(buffer, min(size, self._unframed_size))
            self._unframed_size -= size
            self.is_complete = self._unframed_size <= 0
            self.is_keep_alive &= self._unframed_size >= 0
            return
        try:
            self._parser.feed_data(buffer.view[:size])
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            raise ConnectionError(0, "the response is not valid HTTP") from None
        events = self._events
        chunk = b"".join(events.chunks)
        events.chunks.clear()
        self._size_without_body = 0 if chunk else self._size_without_body + size
        if self._size_without_body > MAX_HEAD_BYTES:
            raise ConnectionError(0, f"the response has more than {MAX_HEAD_BYTES} bytes of headers")
        if not self.has_head and events.has_head and self._parser.get_status_code() >= 200:
            self._start_body(len(chunk))
        if chunk and self.has_head:
            self.consumer.add_chunk(chunk)
        self.is_complete = self.has_head and (events.is_complete or not self._has_body)

    def _start_body(self, received_size: int) -> None:
        self.has_head, headers = True, self._events.headers
        is_persistent = (
            self._parser.get_http_version() == "1.1" and "close" not in headers.get("connection", "").lower()
        )
        self.is_keep_alive = is_persistent or not self._has_body
        self.ends_at_close = not headers.keys() & {"content-length", "transfer-encoding"}
        if self.consumer.start_body(self._parser.get_status_code(), headers):
            self._unframed_size = max(0, int(headers.get("content-length", 0)) - received_size)
