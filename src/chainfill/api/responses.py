"""JSON responses, query errors and guarded writes."""

import asyncio
import math
from collections.abc import Callable, Sequence

import msgspec
from aiohttp import web

from chainfill.query.errors import QueryError

ROWS_PER_SLICE = 256
WRITE_TIMEOUT_SECONDS = 30.0
"""A client that accepts no data for this long is disconnected."""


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


def join_json_array(items: bytes) -> msgspec.Raw:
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


async def write_with_timeout(response: web.StreamResponse, data: bytes | memoryview) -> None:
    async with asyncio.timeout(WRITE_TIMEOUT_SECONDS):
        await response.write(data)


def abort_connection(request: web.Request) -> None:
    """End a response without its final chunk, so that the client cannot take it for complete."""
    if request.transport is not None:
        request.transport.abort()
