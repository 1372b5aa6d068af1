"""JSON responses, query errors and guarded writes."""

import asyncio
import contextlib
import math
import re
import socket
import struct
from collections.abc import Callable, Sequence

import msgspec
from aiohttp import HttpVersion11, web

from chainfill.api_requests import END_MARKER_HEADER
from chainfill.query.errors import QueryError
from chainfill.runtime.fairness.accounts import charge_bytes

ROWS_PER_SLICE = 256
WRITE_TIMEOUT_SECONDS = 30.0
"""A client that accepts no data for this long is disconnected."""
IDLE_TIMEOUT_SECONDS = 50.0
"""For the head of a connection's next request, and then for its body."""
LARGE_RESPONSE_BYTES = 128 << 10
"""The kernel may not take more at once, and the rest stays in this process until the client reads."""
TCP_ESTABLISHED = 1
COMMON_HEADERS = {"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"}
"""A cached answer could outlive its branch."""
LINE_CONTENT_TYPES = ("application/x-ndjson", "text/csv")
MAX_TAIL_BYTES = 4096
UNSENT_TAIL = web.RequestKey("unsent_tail", bytes)


class UnauthorizedError(QueryError):
    """The API key is missing, unknown or revoked."""

    code = "unauthorized"
    http_status = 401


class RateLimitedError(QueryError):
    """The API key is over its quota."""

    code = "rate_limited"
    http_status = 429

    def __init__(self, message: str, retry_after: float = 1.0) -> None:
        super().__init__(message)
        self.retry_after = retry_after


def create_json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


def create_error_response(status: int, code: str, message: str, **details: int | str | None) -> web.Response:
    # A message may quote a parameter, and a URL can carry lone surrogates, which JSON cannot.
    message = message.encode(errors="replace").decode()
    return create_json_response({"error": {"code": code, "message": message, **details}}, status)


def create_query_error_response(error: QueryError) -> web.Response:
    response = create_error_response(error.http_status, error.code, str(error), **error.details)
    if isinstance(error, RateLimitedError):
        response.headers["Retry-After"] = str(math.ceil(error.retry_after))
    elif isinstance(error, UnauthorizedError):
        response.headers["WWW-Authenticate"] = "Bearer"
    elif error.http_status == web.HTTPServiceUnavailable.status_code:
        response.headers["Retry-After"] = "1"
    return response


def join_json_array(items: bytes | memoryview) -> msgspec.Raw:
    """Turn JSON values that are each followed by a comma into an array."""
    return msgspec.Raw(b"".join((b"[", memoryview(items)[:-1], b"]")))


async def encode_in_slices(
    row_count: int, build_items: Callable[[int, int], Sequence[object]]
) -> msgspec.Raw:
    """Return the JSON array of `build_items(start, stop)` over all rows, yielding between slices.

    A thread would hold the GIL for 5 ms each time that a lookup on the event loop releases it.
    """
    parts = []
    for start in range(0, row_count, ROWS_PER_SLICE):
        if start:
            await asyncio.sleep(0)
        parts.append(msgspec.json.encode(build_items(start, min(start + ROWS_PER_SLICE, row_count)))[1:-1])
    return msgspec.Raw(b"[%b]" % b",".join(parts))


async def send_chunk(request: web.Request, data: bytes | memoryview) -> None:
    write_chunk(request, data)
    await drain_connection(request)


def write_chunk(request: web.Request, data: bytes | memoryview) -> None:
    """Continue a prepared response of unknown length.

    Before Python 3.12.9, aiohttp copies each chunk to frame it, which takes a fifth of an export's time.
    """
    transport = request.transport
    if transport is None or transport.is_closing():
        raise ConnectionResetError("the client has disconnected")
    if data and UNSENT_TAIL in request:
        transport.writelines(_hold_back_last_line(request, memoryview(data)))
    else:
        is_chunked = data and request.version >= HttpVersion11
        transport.writelines((b"%x\r\n" % len(data), data, b"\r\n") if is_chunked else (data,))
    charge_bytes(len(data))


def _hold_back_last_line(request: web.Request, data: memoryview) -> tuple[bytes, memoryview]:
    """Return the bytes to send now. They end within a line, so a body that is cut there is malformed."""
    tail = bytes(data[-MAX_TAIL_BYTES:])
    tail = tail[min(tail.rfind(b"\n", 0, -1) + 2, len(tail) - 1) :] if tail.endswith(b"\n") else b""
    previous_tail, request[UNSENT_TAIL] = request[UNSENT_TAIL], tail
    return previous_tail, data[: len(data) - len(tail)]


async def drain_connection(request: web.Request) -> None:
    if request.transport is not None and request.transport.get_write_buffer_size():
        await request.writer.drain()


def is_client_connected(request: web.Request) -> bool:
    """Ask the kernel, since a busy or paused process has not seen yet that its client has given up."""
    if request.transport is None or request.transport.is_closing():
        return False
    info = request.transport.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)
    return bool(info[0] == TCP_ESTABLISHED)


def _set_reset_on_close(request: web.Request, is_enabled: bool) -> None:
    if request.transport is not None and not request.transport.is_closing():
        connection = request.transport.get_extra_info("socket")
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", is_enabled, 0))


def _get_end_marker(request: web.Request) -> str:
    """Return an empty string if the request has no valid one."""
    marker = request.headers.get(END_MARKER_HEADER, "")
    return marker if re.fullmatch(r"[0-9a-f]{32}", marker) else ""


async def begin_body(request: web.Request, response: web.StreamResponse) -> None:
    """Send the headers of a response of unknown length, which is complete only after `end_body`.

    HTTP/1.0, which proxies use, has no final chunk, so only a TCP reset shows that a body is incomplete.
    The kernel sends it however the connection ends, even if this process is killed. A second proxy hides the
    reset, so a text body also stays within a line until its end.
    """
    if request.version < HttpVersion11:
        _set_reset_on_close(request, True)
        response.force_close()
        if response.content_type in LINE_CONTENT_TYPES and not _get_end_marker(request):
            request[UNSENT_TAIL] = b""
    if marker := _get_end_marker(request):
        response.headers[END_MARKER_HEADER] = marker
    await response.prepare(request)


async def end_body(request: web.Request) -> None:
    if (tail := request.pop(UNSENT_TAIL, None)) and request.transport is not None:
        request.transport.write(tail)
    if marker := _get_end_marker(request):
        write_chunk(request, marker.encode())
    if request.version < HttpVersion11 and request.transport is not None:
        request.transport.set_write_buffer_limits(0)  # The drain then lasts until the kernel has all bytes.
    await drain_connection(request)
    _set_reset_on_close(request, False)


def abort_body(request: web.Request, last_chunk: bytes) -> None:
    """Send `last_chunk` and close, or reset the connection if nothing else would show the abort."""
    transport = request.transport
    needs_reset = request.version < HttpVersion11 and not _get_end_marker(request)
    if transport is None or transport.is_closing() or needs_reset:
        reset_connection(request)
    else:
        write_chunk(request, last_chunk)
        _set_reset_on_close(request, False)
        transport.close()


def reset_connection(request: web.Request) -> None:
    """Also discard what the kernel has not sent yet."""
    with contextlib.suppress(OSError):
        _set_reset_on_close(request, True)
    abort_connection(request)


def abort_connection(request: web.Request) -> None:
    """End a response without its final chunk, so that the client cannot take it for complete."""
    if request.transport is not None:
        request.transport.abort()
