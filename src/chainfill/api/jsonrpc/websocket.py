"""JSON-RPC over WebSocket, with `eth_subscribe` for logs."""

import asyncio
import contextlib
import math
import secrets
import struct
from collections.abc import Coroutine, Iterable

import msgspec
from aiohttp import WSCloseCode, WSMsgType, hdrs, web

from chainfill.api.admission.ledger import LedgerAccount
from chainfill.api.admission.route_kinds import is_light_message
from chainfill.api.auth.access import OpenRequest
from chainfill.api.context import CONTEXT, OPEN_REQUEST
from chainfill.api.jsonrpc.calls import Batch, refuse_calls
from chainfill.api.jsonrpc.criteria import load_criteria
from chainfill.api.jsonrpc.log_watch import LogWatch, start_watch
from chainfill.api.jsonrpc.objects import FilterObject
from chainfill.api.jsonrpc_state.errors import FilterNotFoundError
from chainfill.api.jsonrpc_state.sent_logs import SentLogs
from chainfill.api.responses import UnauthorizedError, drain_connection, is_client_connected
from chainfill.query.errors import InvalidRequestError, QueryError, UnavailableError
from chainfill.runtime.fairness.accounts import charge_bytes, start_next_message
from chainfill.runtime.fairness.errors import OverloadedError
from chainfill.runtime.interruptions import Interruption

MAX_MESSAGE_BYTES = 1 << 20
MAX_CONCURRENT_MESSAGES = 16
PING_INTERVAL_SECONDS = 20.0
"""Keeps proxies from closing an idle connection, and lets `ConnectionMonitor` find a dead peer."""
CRITERIA_BYTES_PER_STREAM = 64 << 10
"""As much as the URL of a stream can hold. A larger filter object counts as several streams."""
MAX_CLOSE_REASON_BYTES = 123
POLL_TIMEOUT_SECONDS = 8.0
"""After 10 seconds viem repeats a call on the same connection, and silently discards the first response."""
BACKLOG_END_SECONDS = 0.005
"""If no message can be read for this long, none has been waiting."""

routes = web.RouteTableDef()


def _encode_frame_header(size: int, opcode: WSMsgType = WSMsgType.TEXT) -> bytes:
    """RFC 6455, section 5.2. aiohttp would make a system call for each log, and could suspend in between."""
    if size < 126:
        return bytes((0x80 | opcode, size))
    if size < 1 << 16:
        return struct.pack("!BBH", 0x80 | opcode, 126, size)
    return struct.pack("!BBQ", 0x80 | opcode, 127, size)


def _encode_notifications(subscription_id: str, logs: Iterable[bytes]) -> bytes:
    prefix = b'{"jsonrpc":"2.0","method":"eth_subscription","params":{"subscription":"%b","result":'
    prefix %= subscription_id.encode()
    size = len(prefix) + 2
    return b"".join(
        [part for log in logs for part in (_encode_frame_header(size + len(log)), prefix, log, b"}}")]
    )


class _Connection:
    def __init__(self, request: web.Request) -> None:
        assert request.transport is not None
        self._request = request
        self._transport = request.transport
        self._context = request.app[CONTEXT]
        self._chain = self._context.get_chain(request)
        self._open_request = request[OPEN_REQUEST]
        self._client = self._open_request.client
        self._tasks = asyncio.TaskGroup()
        self._message_slots = asyncio.Semaphore(MAX_CONCURRENT_MESSAGES)
        self._backlog_time = math.inf
        """Since when messages may have waited unread, because all slots were in use."""
        self._subscriptions: dict[str, asyncio.Task[None]] = {}
        self._has_spare_stream = True
        """The connection counts as a stream, which covers one subscription."""

    def _write_bytes(self, *parts: bytes) -> None:
        if self._transport.is_closing():
            raise ConnectionResetError("the client has disconnected")
        self._transport.writelines(parts)
        charge_bytes(sum(map(len, parts)))

    async def _drain_buffer(self) -> None:
        if self._transport.get_write_buffer_size():
            # All tasks wait on one future of aiohttp, which a cancellation would cancel for the others.
            await asyncio.shield(drain_connection(self._request))
        if self._transport.is_closing():
            raise ConnectionResetError("the client has disconnected")

    def close(self, code: WSCloseCode, reason: str) -> None:
        """What the kernel has not taken yet is discarded."""
        if not self._transport.is_closing() and not self._transport.get_write_buffer_size():
            text = reason.encode()[:MAX_CLOSE_REASON_BYTES].decode(errors="ignore").encode()
            self._write_bytes(_encode_frame_header(2 + len(text), WSMsgType.CLOSE), code.to_bytes(2), text)
            self._transport.close()
        else:
            self._transport.abort()

    async def _send_next_logs(
        self, subscription_id: str, watch: LogWatch, sent_logs: SentLogs, request: OpenRequest
    ) -> None:
        """Afterwards, wait until there may be more. It can be cancelled and called again."""
        feed, memory = self._chain.feed, self._context.subscription_memory
        version, has_more = feed.version, False
        await self._drain_buffer()
        try:
            added, removed = await watch.read_next_logs(request.hold_response)
        except FilterNotFoundError:
            raise
        except QueryError:
            pass  # The cursor stays where it is, and the next update tries again.
        else:
            if added or removed:
                self._write_bytes(_encode_notifications(subscription_id, [*removed, *added]))
            has_more = watch.has_more
            del added, removed
        sent_logs.drop_oldest(memory.get_history_limit(self._client.name))
        await self._drain_buffer()
        request.hold_response(0)
        if has_more:
            await asyncio.sleep(0)
        else:
            start_next_message()
            await feed.wait_for_update(version)

    async def _send_notifications(
        self, subscription_id: str, watch: LogWatch, sent_logs: SentLogs, request: OpenRequest
    ) -> None:
        """A change of the sent logs interrupts any wait, and their removal needs no time slice."""

        def interrupt_after_change(has_changed: bool) -> None:
            if has_changed and watch.has_changed_logs():
                interruption.request()

        interruption = Interruption()
        with self._chain.notifier.add_listener(interrupt_after_change):
            while not self._chain.feed.is_closed:
                try:
                    await self._send_next_logs(subscription_id, watch, sent_logs, request)
                except asyncio.CancelledError as error:
                    if not interruption.finish(error):
                        raise
                    interruption = Interruption()
                    start_next_message()
        raise UnavailableError("The chain is no longer served.")

    async def _run_subscription(
        self, subscription_id: str, fields: FilterObject, accepted: asyncio.Future[None], sent: asyncio.Event
    ) -> None:
        """Set `accepted`, and begin once `sent` says that the client has the id."""
        context, client, data = self._context, self._client, msgspec.json.encode(fields)
        async with contextlib.AsyncExitStack() as stack:
            stack.callback(self._subscriptions.pop, subscription_id, None)
            try:
                if self._has_spare_stream:
                    request, self._has_spare_stream = self._open_request, False
                    stack.callback(setattr, self, "_has_spare_stream", True)
                    stack.callback(request.hold_response, 0)
                else:
                    request = await stack.enter_async_context(context.access.open_request(client, True))
                for _ in range(len(data) // CRITERIA_BYTES_PER_STREAM):
                    stack.enter_context(context.access.count_stream(client))
                criteria = load_criteria(self._chain.reader.replica.chain_key, data)
                state, earlier_logs, dropped_block = await start_watch(context, self._chain, criteria)
            except QueryError as error:
                accepted.set_exception(error)
                return
            sent_logs = SentLogs(dropped_block)
            sent_logs.append_chunk(earlier_logs)
            del earlier_logs
            stack.enter_context(context.subscription_memory.count_subscription(client.name))
            accepted.set_result(None)
            await sent.wait()
            watch = LogWatch(context, self._chain, criteria, state, sent_logs, request)
            await self._send_notifications(subscription_id, watch, sent_logs, request)

    async def _run_on_account(self, coroutine: Coroutine[object, object, None], can_reject: bool) -> None:
        admission = self._context.admission
        await admission.scheduler.run(LedgerAccount(admission.ledger, self._client), coroutine, can_reject)

    async def _answer_calls(self, data: bytes, request: OpenRequest, deadline: float) -> None:
        subscriber = _Subscriber(self)
        with Batch(self._context, self._chain, request, subscriber) as batch:
            try:
                body = await batch.run(data, lambda: is_client_connected(self._request), deadline)
            except QueryError:
                for subscription_id in subscriber.created_ids:
                    await self.unsubscribe(subscription_id)
                raise
            if body is not None:
                self._write_bytes(_encode_frame_header(len(body)), body)
                batch.filters.confirm_delivery(self._transport)
                subscriber.sent.set()
                del body
                await self._drain_buffer()

    async def _handle_message(self, data: bytes, deadline: float) -> None:
        """Each has the quotas and the admission of an HTTP request."""
        access, admission, client = self._context.access, self._context.admission, self._client
        admission.ledger.count_request(client.slot)
        try:
            access.charge(client)
            can_reject = b"eth_subscribe" not in data and not is_light_message(data)
            if can_reject and admission.is_overloaded(client):
                raise OverloadedError
            async with access.open_request(client, False) as request:
                await self._run_on_account(self._answer_calls(data, request, deadline), can_reject)
        except (QueryError, OverloadedError) as error:
            if self._open_request.error is not None:
                raise
            admission.ledger.count_rejection(client.slot)
            refusal = error if isinstance(error, QueryError) else UnavailableError(str(error))
            if (body := refuse_calls(self._chain, data, refusal)) is not None:
                self._write_bytes(_encode_frame_header(len(body)), body)
                await self._drain_buffer()
        finally:
            self._message_slots.release()

    async def subscribe(self, fields: FilterObject, sent: asyncio.Event) -> str:
        subscription_id = f"0x{1 << 127 | secrets.randbits(127):x}"
        accepted = asyncio.get_running_loop().create_future()
        run = self._run_on_account(self._run_subscription(subscription_id, fields, accepted, sent), False)
        self._subscriptions[subscription_id] = self._tasks.create_task(run)
        await asyncio.shield(accepted)
        return subscription_id

    async def unsubscribe(self, subscription_id: str) -> bool:
        if (task := self._subscriptions.pop(subscription_id, None)) is None:
            return False
        task.cancel()
        await asyncio.wait([task])
        return True

    async def _receive_message(self, socket: web.WebSocketResponse) -> bytes:
        while True:
            if self._chain.feed.is_closed:
                raise UnavailableError("The chain is no longer served.")
            has_backlog = self._backlog_time < math.inf
            try:
                message = await socket.receive(BACKLOG_END_SECONDS if has_backlog else PING_INTERVAL_SECONDS)
            except TimeoutError:
                self._backlog_time = math.inf
                if not has_backlog:
                    self._write_bytes(_encode_frame_header(0, WSMsgType.PING))
                continue
            if message.type not in (WSMsgType.TEXT, WSMsgType.BINARY):
                raise ConnectionResetError("the client has closed the connection")
            return message.data.encode() if isinstance(message.data, str) else bytes(message.data)

    async def run(self, socket: web.WebSocketResponse) -> None:
        """Always ends with an exception group."""
        self._transport.set_write_buffer_limits(0)  # A drain then lasts until the kernel has all bytes.
        clock = self._context.arrival_clock
        async with self._tasks:
            while True:
                if self._message_slots.locked():
                    self._backlog_time = min(self._backlog_time, clock.get_earliest_time())
                await self._message_slots.acquire()
                data = await self._receive_message(socket)
                deadline = min(self._backlog_time, clock.get_earliest_time()) + POLL_TIMEOUT_SECONDS
                self._tasks.create_task(self._handle_message(data, deadline))


class _Subscriber:
    """The subscription methods of one message."""

    def __init__(self, connection: _Connection) -> None:
        self.created_ids: list[str] = []
        self.sent = asyncio.Event()
        self._connection = connection

    async def subscribe(self, fields: FilterObject) -> str:
        self.created_ids.append(await self._connection.subscribe(fields, self.sent))
        return self.created_ids[-1]

    async def unsubscribe(self, subscription_id: str) -> bool:
        return await self._connection.unsubscribe(subscription_id)


def _describe_closure(error: BaseException | None) -> tuple[WSCloseCode, str]:
    match error:
        case FilterNotFoundError():
            return WSCloseCode.INTERNAL_ERROR, f"{error}: {error.details['reason']}"
        case UnauthorizedError():
            return WSCloseCode.POLICY_VIOLATION, str(error)
        case QueryError():
            return WSCloseCode.TRY_AGAIN_LATER, str(error)
    return WSCloseCode.GOING_AWAY, ""


@routes.get("/v1/chains/{chain}/rpc", allow_head=False)
async def open_websocket(request: web.Request) -> web.StreamResponse:
    connection = _Connection(request)
    # CORS does not apply to WebSockets, so a browser would let any page read this one.
    if (origin := request.headers.get(hdrs.ORIGIN)) and not request.app[CONTEXT].access.allows_origin(origin):
        raise UnauthorizedError("The origin is not among cors_origins under [api] in the config.")
    socket = web.WebSocketResponse(compress=False, max_msg_size=MAX_MESSAGE_BYTES)
    if not socket.can_prepare(request):
        raise InvalidRequestError("Send JSON-RPC with POST, or open a WebSocket.")
    await socket.prepare(request)
    error: BaseException | None = None
    try:
        await connection.run(socket)
    except* (QueryError, ConnectionError) as errors:
        error = errors.exceptions[0]
    finally:
        if not socket.closed:
            connection.close(*_describe_closure(request[OPEN_REQUEST].error or error))
    return socket
