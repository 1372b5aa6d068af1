"""JSON-RPC over HTTP."""

from aiohttp import web

from chainfill.api.context import CONTEXT, OPEN_REQUEST
from chainfill.api.jsonrpc.calls import Batch
from chainfill.api.jsonrpc.filters import FilterCalls
from chainfill.api.responses import drain_connection, is_client_connected, reset_connection
from chainfill.runtime.fairness.accounts import charge_bytes

routes = web.RouteTableDef()


async def _deliver_response(request: web.Request, response: web.Response, filters: FilterCalls) -> None:
    transport = request.transport
    assert transport is not None
    charge_bytes(response.content_length or 0)
    transport.set_write_buffer_limits(0)
    try:
        await response.prepare(request)
        await response.write_eof()
        await drain_connection(request)
        if transport.is_closing():
            raise ConnectionResetError("the client has disconnected")
    except BaseException:
        reset_connection(request)
        raise
    filters.confirm_delivery(transport)
    transport.set_write_buffer_limits()
    response.body = None  # aiohttp keeps a connection's last response until its next request.


@routes.post("/v1/chains/{chain}/rpc")
async def call_rpc(request: web.Request) -> web.Response:
    context = request.app[CONTEXT]
    with Batch(context, context.get_chain(request), request[OPEN_REQUEST]) as batch:
        body = await batch.run(await request.read(), lambda: is_client_connected(request))
        if body is None:
            return web.Response(status=web.HTTPNoContent.status_code)
        response = web.Response(body=body, content_type="application/json")
        if batch.filters.needs_confirmation:
            await _deliver_response(request, response, batch.filters)
        return response
