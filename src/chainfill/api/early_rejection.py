"""Rejects lookups before aiohttp parses them.

At five times capacity, goodput stays above 80% only if a rejection costs under a twentieth of an answer.
aiohttp alone takes a tenth. Whatever is not plainly a lookup takes the ordinary path, to the same response.
"""

import asyncio
import functools
import math
import re
import time
from typing import cast

from aiohttp import web

from chainfill.api.admission.connection_monitor import ConnectionMonitor
from chainfill.api.auth.access import Client
from chainfill.api.context import Context
from chainfill.api.responses import COMMON_HEADERS, RateLimitedError, create_query_error_response
from chainfill.query.errors import UnavailableError
from chainfill.runtime.fairness.errors import OVERLOAD_MESSAGE

ACTIVE_SECONDS = 1.0
"""Requests are inspected only for this long after a rejection, so that a healthy server pays nothing."""

_HEAD_END = b"\r\n\r\n"
_LOOKUP_LINE = re.compile(
    rb"GET /v1/chains/[^/ ]+/(?:(events|children)|views/\w+)(?:\?[^ ]*)? HTTP/1\.1(?=\r\n)"
)
_RELEVANT_HEADER = re.compile(
    rb"\n(?i:authorization: Bearer ([^\r]+)|authorization|origin|content-length|transfer-encoding"
    rb"|connection(?!: keep-alive\r))"
)
"""Captures a token. An empty capture is a header that changes the framing or the response."""
_ROUTES = {name.encode(): f"/v1/chains/{{chain}}/{name}" for name in ("events", "children")}
_VIEW_ROUTE = "/v1/chains/{chain}/views/{view}"


@functools.lru_cache(maxsize=256)
def _encode_rejection(message: str, retry_after: int | None) -> bytes:
    error = UnavailableError(message) if retry_after is None else RateLimitedError(message, retry_after)
    response = create_query_error_response(error)
    body = cast("bytes", response.body)
    headers = {**response.headers, **COMMON_HEADERS, "Content-Length": len(body)}
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    return f"HTTP/1.1 {response.status} {response.reason}\r\n{lines}\r\n".encode() + body


class EarlyRejecter:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._end_time = 0.0

    def activate(self) -> None:
        self._end_time = time.monotonic() + ACTIVE_SECONDS

    def find_rejection(self, head: bytes, keyless_client: Client | None) -> bytes | None:
        """Return the whole response if `head` is that of a lookup which would be rejected."""
        if time.monotonic() > self._end_time or not (line := _LOOKUP_LINE.match(head)):
            return None
        context, client = self._context, keyless_client
        if tokens := _RELEVANT_HEADER.findall(head, line.end()):
            client = context.access.find_client(tokens[0].decode("latin-1")) if len(tokens) == 1 else None
        if client is None:
            return None
        if (error := context.access.find_quota_error(client)) is not None:
            code, response = error.code, _encode_rejection(str(error), math.ceil(error.retry_after))
        elif context.admission.is_overloaded(client):
            code, response = UnavailableError.code, _encode_rejection(OVERLOAD_MESSAGE, None)
        else:
            return None
        context.metrics.record_response(_ROUTES.get(line[1], _VIEW_ROUTE), code, None)
        context.admission.ledger.count_request(client.slot)
        context.admission.ledger.count_rejection(client.slot)
        return response


class RejectingProtocol(asyncio.Protocol):
    """Stands between a connection and aiohttp's protocol.

    Bytes are taken for a request only if all earlier bytes belong to requests that have been answered.
    """

    _transport: asyncio.Transport
    _monitor: ConnectionMonitor

    def __init__(self, handler: asyncio.Protocol, rejecter: EarlyRejecter) -> None:
        self._handler = handler
        self._rejecter = rejecter
        self._unanswered_size = 0
        self._head_size: int | None = None
        """Of the request that starts the unanswered bytes. None if it is not known."""
        self._keyless_client: Client | None = None

    def data_received(self, data: bytes) -> None:
        if not self._unanswered_size and (head_end := data.find(_HEAD_END)) >= 0:
            head_size = head_end + len(_HEAD_END)
            if head_size == len(data) and not self._transport.get_write_buffer_size():
                response = self._rejecter.find_rejection(data, self._keyless_client)
                if response is not None:
                    self._transport.write(response)
                    return
            self._head_size = head_size
        self._unanswered_size += len(data)
        self._handler.data_received(data)

    def record_response(self, request: web.Request, client: Client | None, is_rejected: bool) -> None:
        """Call this in the step that writes the end of the response."""
        is_chunked = "Transfer-Encoding" in request.headers
        if not is_chunked and self._unanswered_size - (request.content_length or 0) == self._head_size:
            self._unanswered_size = 0
        self._head_size = None
        self._keyless_client = None if client is None or client.name != request.remote else client
        if is_rejected:
            self._rejecter.activate()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast("asyncio.Transport", transport)
        self._monitor = ConnectionMonitor(self._transport)
        self._handler.connection_made(transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._monitor.stop_checks()
        self._handler.connection_lost(error)

    def eof_received(self) -> bool | None:
        return self._handler.eof_received()

    def pause_writing(self) -> None:
        self._handler.pause_writing()

    def resume_writing(self) -> None:
        self._handler.resume_writing()
