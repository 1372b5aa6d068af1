"""What every request passes through: keys and quotas, error bodies, CORS and metrics."""

import asyncio
import functools
import logging
import sys
import time

from aiohttp import hdrs, web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler

from chainfill.api.admission.ledger import LedgerAccount
from chainfill.api.admission.route_kinds import (
    CHANGES_ROUTE,
    MAX_LIGHT_RPC_BYTES,
    RPC_ROUTE,
    STATUS_ROUTES,
    STREAM_ROUTE,
    is_light_message,
)
from chainfill.api.context import CLIENT, CONTEXT, OPEN_REQUEST, Context
from chainfill.api.early_rejection import RejectingProtocol
from chainfill.api.jsonrpc.calls import WATCH_START_METHODS, refuse_calls
from chainfill.api.responses import (
    COMMON_HEADERS,
    IDLE_TIMEOUT_SECONDS,
    LARGE_RESPONSE_BYTES,
    RateLimitedError,
    create_error_response,
    create_query_error_response,
    is_client_connected,
    reset_connection,
)
from chainfill.model.abi import ArgumentError
from chainfill.query.errors import InvalidRequestError, QueryError, UnavailableError
from chainfill.query.filters import InvalidFilterError
from chainfill.runtime.fairness.accounts import charge_bytes, get_ticket
from chainfill.runtime.fairness.errors import OverloadedError
from chainfill.runtime.fairness.transfer_pacer import current_pacer

logger = logging.getLogger(__name__)

OPEN_ROUTES = frozenset({"/", "/dashboard/{name}", "/openapi.json", "/healthz", "/readyz"})
"""They reveal nothing about the data, so they need no key."""
REJECTION_CODES = (RateLimitedError.code, UnavailableError.code)
EXPOSED_HEADERS = (
    "Retry-After, Chainfill-To-Block, Chainfill-To-Blocks, Chainfill-Watermark, Chainfill-Config-Version"
)
PREFLIGHT_HEADERS = {
    "Access-Control-Allow-Methods": "GET, POST",
    "Access-Control-Allow-Headers": "Authorization, Content-Type, Last-Event-ID, Cache-Control",
    "Access-Control-Max-Age": "7200",
}


def is_server_error(record: logging.LogRecord) -> bool:
    """A log filter. aiohttp logs a malformed request with an excerpt, which can contain an API key."""
    return not (
        record.exc_info and isinstance(record.exc_info[1], HttpProcessingError | web.RequestPayloadError)
    )


async def _read_body(request: web.Request) -> None:
    try:
        async with asyncio.timeout(IDLE_TIMEOUT_SECONDS):
            await request.read()
    except TimeoutError:
        raise web.HTTPRequestTimeout(text=f"The body took over {IDLE_TIMEOUT_SECONDS:g} seconds.") from None


async def _read_small_rpc_body(request: web.Request, route: str) -> bytes:
    """Return b"" for any other request."""
    if route != RPC_ROUTE or not 0 < (request.content_length or 0) <= MAX_LIGHT_RPC_BYTES:
        return b""
    await _read_body(request)
    return await request.read()


async def _starts_watch(request: web.Request, route: str) -> bool:
    """Read the body of a refused request, if the budget of unsent bytes has room for it."""
    if route != RPC_ROUTE or not request.body_exists:
        return False
    reservation = request.app[CONTEXT].access.open_request(request[CLIENT], is_stream=False)
    try:
        reservation.hold_response(min(request.content_length or sys.maxsize, request.client_max_size))
        await _read_body(request)
    except UnavailableError:
        return False
    finally:
        reservation.hold_response(0)
    body = await request.read()
    return any(method.encode() in body for method in WATCH_START_METHODS)


async def _call_handler(request: web.Request, handler: Handler) -> web.StreamResponse:
    if request.method == hdrs.METH_POST:
        request[OPEN_REQUEST].hold_response(min(request.content_length or 0, request.client_max_size))
        await _read_body(request)
    response = await handler(request)
    if response.prepared:
        return response
    byte_count = response.content_length or 0
    request[OPEN_REQUEST].hold_response(byte_count)
    charge_bytes(byte_count)
    if byte_count > LARGE_RESPONSE_BYTES:
        try:
            await response.prepare(request)
            request.writer.send_headers()  # Or aiohttp joins them with a copy of the body.
            await response.write_eof()
        except BaseException:
            reset_connection(request)
            raise
        if isinstance(response, web.Response):
            response.body = None  # aiohttp keeps a connection's last response until its next request.
    return response


async def _call_status_handler(handler: Handler, request: web.Request) -> web.StreamResponse:
    async with request.app[CONTEXT].admission.statuses.acquire(get_ticket()):
        return await handler(request)


async def _admit_request(
    context: Context, request: web.Request, handler: Handler, route: str
) -> web.StreamResponse:
    access, admission = context.access, context.admission
    query_token = request.query.get("access_token", "") if route in (STREAM_ROUTE, RPC_ROUTE) else ""
    is_stream = route == STREAM_ROUTE or (route, request.method) == (RPC_ROUTE, hdrs.METH_GET)
    request[CLIENT] = client = await access.authenticate_with_lease(request, query_token)
    admission.ledger.count_request(client.slot)
    try:
        access.charge(client)
        can_reject = not is_stream and route != CHANGES_ROUTE
        if can_reject and route == RPC_ROUTE:
            can_reject = not is_light_message(await _read_small_rpc_body(request, route))
        if can_reject and admission.is_overloaded(client, is_status := route in STATUS_ROUTES):
            raise OverloadedError
        if can_reject and is_status:
            handler = functools.partial(_call_status_handler, handler)
        async with access.open_request(client, is_stream) as request[OPEN_REQUEST]:
            current_pacer.set(admission.transfer_pacer)
            account = LedgerAccount(admission.ledger, client)
            return await admission.scheduler.run(account, _call_handler(request, handler), can_reject)
    except (QueryError, OverloadedError) as error:
        if isinstance(error.__cause__ or error, RateLimitedError | OverloadedError):
            admission.ledger.count_rejection(client.slot)
        has_started = OPEN_REQUEST in request and not isinstance(error, OverloadedError)
        if not has_started and await _starts_watch(request, route):
            refusal = error if isinstance(error, QueryError) else UnavailableError(str(error))
            body = refuse_calls(context.get_chain(request), await request.read(), refusal)
            return web.Response(body=body, content_type="application/json")
        raise


async def _run_handler(
    context: Context, request: web.Request, handler: Handler, route: str
) -> tuple[web.StreamResponse, str]:
    """Return the response and its outcome label."""
    try:
        if request.method == hdrs.METH_OPTIONS:
            return web.Response(status=web.HTTPNoContent.status_code, headers=PREFLIGHT_HEADERS), "ok"
        return await (
            handler(request) if route in OPEN_ROUTES else _admit_request(context, request, handler, route)
        ), "ok"
    except OverloadedError as error:
        return create_query_error_response(UnavailableError(str(error))), UnavailableError.code
    except (InvalidFilterError, ArgumentError) as error:
        return create_query_error_response(InvalidRequestError(str(error))), InvalidRequestError.code
    except web.RequestPayloadError:
        message = "The request body does not match its Content-Encoding or Transfer-Encoding."
        response = create_query_error_response(InvalidRequestError(message))
        response.force_close()
        return response, InvalidRequestError.code
    except QueryError as error:
        return create_query_error_response(error), error.code
    except web.HTTPClientError as error:
        code = "not_found" if isinstance(error, web.HTTPNotFound) else InvalidRequestError.code
        response = create_error_response(error.status, code, f"{request.method} {request.path}: {error.text}")
        if hdrs.ALLOW in error.headers:
            response.headers[hdrs.ALLOW] = error.headers[hdrs.ALLOW]
        return response, code
    except Exception as error:
        if isinstance(error, ConnectionError) and not is_client_connected(request):
            return web.Response(status=web.HTTPBadRequest.status_code), "disconnected"
        logger.exception("%s %s failed", request.method, route)
        return create_error_response(500, "internal", "The server failed. Its log has the cause."), "internal"


@web.middleware
async def handle_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    start_time = time.monotonic()
    resource = request.match_info.route.resource
    route = "unknown" if resource is None else resource.canonical
    context = request.app[CONTEXT]
    try:
        response, outcome = await _run_handler(context, request, handler, route)
    except asyncio.CancelledError:
        context.metrics.record_response(route, "disconnected", None)
        raise
    is_streamed = not isinstance(response, web.Response) and response.content_length is None
    seconds = None if is_streamed else time.monotonic() - start_time
    context.metrics.record_response(route, outcome, seconds)
    if context.admission.should_close_connection() and not response.prepared:
        response.force_close()
    if request.transport and isinstance(protocol := request.transport.get_protocol(), RejectingProtocol):
        protocol.record_response(request, request.get(CLIENT), outcome in REJECTION_CODES)
    return response


async def add_common_headers(request: web.Request, response: web.StreamResponse) -> None:
    headers = response.headers
    headers.update(COMMON_HEADERS)
    origin = request.headers.get(hdrs.ORIGIN)
    if origin is not None and request.app[CONTEXT].access.allows_origin(origin):
        headers[hdrs.ACCESS_CONTROL_ALLOW_ORIGIN] = origin
        headers[hdrs.ACCESS_CONTROL_EXPOSE_HEADERS] = EXPOSED_HEADERS
        headers[hdrs.VARY] = hdrs.ORIGIN
