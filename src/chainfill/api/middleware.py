"""What every request passes through: keys and quotas, error bodies, CORS and metrics."""

import logging
import time

from aiohttp import hdrs, web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler

from chainfill.api.admission.ledger import LedgerAccount
from chainfill.api.context import CLIENT, CONTEXT
from chainfill.api.responses import create_error_response, create_query_error_response
from chainfill.model.abi import ArgumentError
from chainfill.query.errors import InvalidRequestError, QueryError, UnavailableError
from chainfill.query.filters import InvalidFilterError
from chainfill.runtime.fairness.errors import OverloadedError

logger = logging.getLogger(__name__)

OPEN_ROUTES = frozenset({"/", "/dashboard/{name}", "/openapi.json", "/healthz", "/readyz"})
"""They reveal nothing about the data, so they need no key."""
STREAM_ROUTE = "/v1/chains/{chain}/stream"
EXPOSED_HEADERS = "Retry-After, Chainfill-To-Block, Chainfill-Watermark, Chainfill-Config-Version"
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


async def _call(handler: Handler, request: web.Request) -> web.StreamResponse:
    return await handler(request)


async def _run_handler(request: web.Request, handler: Handler, route: str) -> tuple[web.StreamResponse, str]:
    """Return the response and its outcome label."""
    context = request.app[CONTEXT]
    access = context.access
    try:
        if request.method == hdrs.METH_OPTIONS:
            return web.Response(status=web.HTTPNoContent.status_code, headers=PREFLIGHT_HEADERS), "ok"
        if route in OPEN_ROUTES:
            return await handler(request), "ok"
        query_token = request.query.get("access_token", "") if route == STREAM_ROUTE else ""
        request[CLIENT] = client = access.authenticate(request, query_token)
        access.charge(client)
        with access.open_request(client):
            return await context.scheduler.run(
                LedgerAccount(context.ledger, client), _call(handler, request)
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
        if isinstance(error, ConnectionError) and (
            request.transport is None or request.transport.is_closing()
        ):
            return web.Response(status=web.HTTPBadRequest.status_code), "disconnected"
        logger.exception("%s %s failed", request.method, route)
        return create_error_response(500, "internal", "The server failed. Its log has the cause."), "internal"


@web.middleware
async def handle_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    start_time = time.monotonic()
    resource = request.match_info.route.resource
    route = "unknown" if resource is None else resource.canonical
    response, outcome = await _run_handler(request, handler, route)
    seconds = None if response.prepared else time.monotonic() - start_time
    context = request.app[CONTEXT]
    context.metrics.record_response(route, outcome, seconds)
    if context.should_close_connection():
        response.force_close()
    return response


async def add_common_headers(request: web.Request, response: web.StreamResponse) -> None:
    headers = response.headers
    # A cached answer could outlive its branch.
    headers[hdrs.CACHE_CONTROL] = "no-store"
    headers["X-Content-Type-Options"] = "nosniff"
    origin = request.headers.get(hdrs.ORIGIN)
    if origin is not None and request.app[CONTEXT].access.allows_origin(origin):
        headers[hdrs.ACCESS_CONTROL_ALLOW_ORIGIN] = origin
        headers[hdrs.ACCESS_CONTROL_EXPOSE_HEADERS] = EXPOSED_HEADERS
        headers[hdrs.VARY] = hdrs.ORIGIN
