"""Subscribes to an endpoint's `newHeads` over WebSocket."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator
from typing import Any

import aiohttp
import msgspec
from msgspec import UNSET

from chainfill.model.config.model import Endpoint
from chainfill.rpc.errors import InvalidResponseError
from chainfill.rpc.failures import MAX_MESSAGE_LENGTH
from chainfill.rpc.headers import BlockHeader, parse_announcement
from chainfill.rpc.parser.values import parse_quantity
from chainfill.rpc.request_context import redact_secrets
from chainfill.rpc.transport.proxy import get_proxy_url

logger = logging.getLogger(__name__)

CONNECT_TIMEOUT = 10.0
"""For the handshake and the subscription together."""
PING_INTERVAL = 10.0
SILENCE_TIMEOUT = 60.0
"""A gateway can answer pings for a subscription that its node has lost."""
MIN_RECONNECT_DELAY = 0.25
MAX_RECONNECT_DELAY = 30.0
_DECODE_ERRORS = ValueError, msgspec.DecodeError, RecursionError


class _Notification(msgspec.Struct):
    subscription: Any = None
    result: Any = None


class _Message(msgspec.Struct):
    id: Any = None
    result: Any = None
    error: Any = None
    params: _Notification | None = None


async def subscribe_to_headers(endpoint: Endpoint, chain_id: int) -> AsyncIterator[BlockHeader]:
    """Yield the announced headers, and reconnect after any failure. Ends only without a `websocket_url`.

    Announcements can be lost, repeated or of another backend, and any of their fields can be wrong.
    """
    if (url := endpoint.websocket_url) is UNSET:
        return
    delay, logged_cause = MIN_RECONNECT_DELAY, ""
    while True:
        try:
            async with _open_subscription(url, dict(endpoint.headers or ()), chain_id) as (
                socket,
                subscription,
            ):
                while True:
                    async with asyncio.timeout(SILENCE_TIMEOUT):
                        header = await _receive_header(socket, subscription)
                    delay = MIN_RECONNECT_DELAY
                    yield header
        except (aiohttp.ClientError, OSError, *_DECODE_ERRORS, InvalidResponseError) as error:
            cause = redact_secrets(_describe_error(error), endpoint)[:MAX_MESSAGE_LENGTH]
        if cause != logged_cause:
            logger.warning(
                "The websocket_url of %s failed, so polls find new blocks: %s", endpoint.label, cause
            )
        await asyncio.sleep(delay)
        delay, logged_cause = min(2 * delay, MAX_RECONNECT_DELAY), cause


@contextlib.asynccontextmanager
async def _open_subscription(
    url: str, headers: dict[str, str], chain_id: int
) -> AsyncIterator[tuple[aiohttp.ClientWebSocketResponse, Any]]:
    # Closing the session aborts the socket, which does not wait for a dead peer's close frame.
    async with aiohttp.ClientSession(
        headers={"User-Agent": "chainfill"}, middlewares=[_refuse_redirect]
    ) as session:
        async with asyncio.timeout(CONNECT_TIMEOUT):
            # The headers of a session would also go to the proxy, outside of TLS.
            socket = await session.ws_connect(
                url, headers=headers, proxy=get_proxy_url(url), heartbeat=PING_INTERVAL
            )
            if (served_id := parse_quantity(await _call_method(socket, "eth_chainId"))) != chain_id:
                raise InvalidResponseError(f"it serves chain id {served_id}, but chain_id is {chain_id}")
            subscription = await _call_method(socket, "eth_subscribe", "newHeads")
        yield socket, subscription


async def _refuse_redirect(
    request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """A redirect would send the endpoint's headers to another host."""
    response = await handler(request)
    if response.status != 101:
        response.close()
        raise InvalidResponseError(f"it answered the handshake with HTTP {response.status}")
    return response


async def _call_method(socket: aiohttp.ClientWebSocketResponse, method: str, *parameters: str) -> Any:
    await socket.send_json({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters})
    while (message := await _receive_message(socket)).params is not None:
        pass
    return message.result


async def _receive_header(socket: aiohttp.ClientWebSocketResponse, subscription: Any) -> BlockHeader:
    while True:
        notification = (await _receive_message(socket)).params
        if notification is not None and notification.subscription == subscription:
            return parse_announcement(notification.result)


async def _receive_message(socket: aiohttp.ClientWebSocketResponse) -> _Message:
    frame = await socket.receive()
    if frame.type not in (aiohttp.WSMsgType.TEXT, aiohttp.WSMsgType.BINARY):
        raise ConnectionError("the connection was closed")
    message = msgspec.json.decode(frame.data, type=_Message)
    if message.error is not None:
        raise InvalidResponseError(f"it returned the error {message.error}")
    return message


def _describe_error(error: Exception) -> str:
    if isinstance(error, aiohttp.ClientResponseError):
        return error.message  # Its string form has the URL.
    return "it sent nothing before the timeout" if isinstance(error, TimeoutError) else str(error)
