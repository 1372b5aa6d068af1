"""JSON-RPC over HTTP."""

from aiohttp import web

from chainfill.api.context import CONTEXT, OPEN_REQUEST
from chainfill.api.jsonrpc.calls import Batch
from chainfill.api.jsonrpc.filters import FilterCalls
from chainfill.api.responses import drain_connection, is_client_connected, reset_connection
from chainfill.runtime.fairness.accounts import charge_bytes

routes = web.RouteTableDef()


async def _deliver_response(request: web.Request, body: bytes, filters: FilterCalls) -> web.StreamResponse:
    """A client that has read the body may close the connection, which cancels any await after the write."""
    response = web.StreamResponse()
    response.content_type, response.content_length = "application/json", len(body)
    charge_bytes(len(body))
    try:
        await response.prepare(request)
        if (transport := request.transport) is None or transport.is_closing():
            raise ConnectionResetError("the client has disconnected")
        transport.write(body)
        filters.confirm_delivery(transport)
        await drain_connection(request)
    except BaseException:
        reset_connection(request)
        raise
    return response


@routes.post("/v1/chains/{chain}/rpc")
async def call_rpc(request: web.Request) -> web.StreamResponse:
    context = request.app[CONTEXT]
    with Batch(context, context.get_chain(request), request[OPEN_REQUEST]) as batch:
        body = await batch.run(await request.read(), lambda: is_client_connected(request))
        if body is None:
            return web.Response(status=web.HTTPNoContent.status_code)
        if batch.filters.needs_confirmation:
            return await _deliver_response(request, body, batch.filters)
        return web.Response(body=body, content_type="application/json")
