"""Rejects reads before aiohttp parses them.

At five times capacity, goodput stays above 80% only if a rejection costs under a twentieth of an answer.
aiohttp alone takes a tenth. Whatever is not plainly a read takes the ordinary path, to the same response.
"""

import asyncio
import functools
import math
import re
import time
from typing import cast

from aiohttp import web

from chainfill.api.admission.connection_monitor import ConnectionMonitor
from chainfill.api.admission.route_kinds import (
    CHAIN_ROUTE,
    RPC_ROUTE,
    STATUS_ROUTES,
    VIEW_ROUTE,
    is_light_message,
)
from chainfill.api.auth.access import Client
from chainfill.api.context import Context
from chainfill.api.jsonrpc.calls import WATCH_START_METHODS
from chainfill.api.responses import COMMON_HEADERS, RateLimitedError, create_query_error_response
from chainfill.query.errors import UnavailableError
from chainfill.runtime.fairness.errors import OVERLOAD_MESSAGE

ACTIVE_SECONDS = 1.0
"""Requests are inspected only for this long after a rejection, so that a healthy server pays nothing."""

_HEAD_END = b"\r\n\r\n"
_REQUEST_LINE = re.compile(rb"(GET [^ ?]{1,256}(?=[ ?])|POST [^ ?]{1,256}(?= ))[^ ]* HTTP/1\.1(?=\r\n)")
_RELEVANT_HEADER = re.compile(
    rb"\n(?i:authorization: Bearer ([^\r]+)|content-length: (\d{1,9})\r|authorization|origin|content-length"
    rb"|content-encoding|transfer-encoding|expect|connection(?!: keep-alive\r))"
)
"""Captures a token or a length. A match with neither is a header that changes the framing or the response."""
_ROUTE_PATTERNS = {
    re.compile(f"{method} {route.format(chain='[^/]+', view='[A-Za-z0-9_]+')}".encode()): route
    for method, routes in (
        ("GET", [f"{CHAIN_ROUTE}/events", f"{CHAIN_ROUTE}/children", VIEW_ROUTE, *STATUS_ROUTES]),
        ("POST", [RPC_ROUTE, "/v1/sql"]),
    )
    for route in routes
}


@functools.lru_cache(maxsize=1024)
def _find_route(method_and_path: bytes) -> str | None:
    return next(
        (route for pattern, route in _ROUTE_PATTERNS.items() if pattern.fullmatch(method_and_path)), None
    )


@functools.lru_cache(maxsize=256)
def _encode_rejection(message: str, retry_after: int | None) -> bytes:
    error = UnavailableError(message) if retry_after is None else RateLimitedError(message, retry_after)
    response = create_query_error_response(error)
    body = cast("bytes", response.body)
    headers = {**response.headers, **COMMON_HEADERS, "Content-Length": len(body)}
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    return f"HTTP/1.1 {response.status} {response.reason}\r\n{lines}\r\n".encode() + body


def _has_only_reads(body: bytes) -> bool:
    return not is_light_message(body) and not any(method.encode() in body for method in WATCH_START_METHODS)


class EarlyRejecter:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._end_time = 0.0

    def activate(self) -> None:
        self._end_time = time.monotonic() + ACTIVE_SECONDS

    def find_rejection(self, data: bytes, head_size: int, keyless_client: Client | None) -> bytes | None:
        """Return the whole response if `data` is exactly one request, for a read that would be rejected."""
        if time.monotonic() > self._end_time or not (line := _REQUEST_LINE.match(data)):
            return None
        if (route := _find_route(line[1])) is None:
            return None
        context, client, token_count, body_sizes = self._context, keyless_client, 0, []
        for token, length in _RELEVANT_HEADER.findall(data, line.end(), head_size):
            if token:
                client, token_count = context.access.find_client(token.decode("latin-1")), token_count + 1
            elif length:
                body_sizes.append(int(length))
            else:
                return None
        if client is None or token_count > 1 or (body_sizes or [0]) != [len(data) - head_size]:
            return None
        if route == RPC_ROUTE and not _has_only_reads(data[head_size:]):
            return None
        if (error := context.access.find_quota_error(client)) is not None:
            code, response = error.code, _encode_rejection(str(error), math.ceil(error.retry_after))
        elif context.admission.is_overloaded(client, route in STATUS_ROUTES):
            code, response = UnavailableError.code, _encode_rejection(OVERLOAD_MESSAGE, None)
        else:
            return None
        context.metrics.record_response(route, code, None)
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
            if not self._transport.get_write_buffer_size():
                response = self._rejecter.find_rejection(data, head_size, self._keyless_client)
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
