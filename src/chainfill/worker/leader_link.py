"""The worker's connection to the leader. Open offers and permit requests survive a change of leader."""

import asyncio
import contextlib
import itertools
import logging
import time
from collections.abc import Callable, Sequence
from typing import Any

import aiohttp
from msgspec import Struct

from chainfill.metadata.election import Leader, get_leader
from chainfill.metadata.store import MetadataStore, MetadataUnavailableError
from chainfill.protocol import (
    LEADER_DECODER,
    MAX_MESSAGE_BYTES,
    WORKER_PATH,
    AcquirePermit,
    CancelPermit,
    Channel,
    GrantPermit,
    LeaderMessage,
    Offer,
    OfferResult,
    ReportCall,
)
from chainfill.rpc.permits import CallReport, Permit, PermitRequest

logger = logging.getLogger(__name__)

RETRY_SECONDS = 0.1
CONNECT_TIMEOUT_SECONDS = 1.0
SUSPICION_SECONDS = 0.8
"""After this much silence the worker asks the metadata store whether there is a new leader."""
SILENCE_SECONDS = 5.0


class LeaderLink:
    """Also the worker's `PermitSource`."""

    def __init__(
        self,
        store: MetadataStore,
        secret: str,
        start_session: Callable[[], Sequence[Struct]],
        handle_message: Callable[[LeaderMessage], None],
    ) -> None:
        self._store = store
        self._secret = secret
        self._start_session = start_session
        self._handle_message = handle_message
        self._channel: Channel[LeaderMessage] | None = None
        self._requests: dict[int | str, tuple[Struct, asyncio.Future[Any]]] = {}
        self._request_ids = itertools.count()
        self._must_reconnect = False

    def send(self, message: Struct) -> None:
        """Send a message that may be lost."""
        if self._channel is not None:
            self._channel.send(message)

    def reconnect(self) -> None:
        """Start a new session, in which the leader sends all that the worker has not loaded."""
        self._must_reconnect = True

    async def acquire(self, request: PermitRequest) -> Permit:
        request_id = next(self._request_ids)
        try:
            permit: Permit = await self._request(request_id, AcquirePermit(request_id, request))
        except asyncio.CancelledError:
            self.send(CancelPermit(request_id))
            raise
        return permit

    def report(self, report: CallReport) -> None:
        self.send(ReportCall(report))

    async def offer(self, offer: Offer) -> str | None:
        """Return None once the record is committed, or the reason of its refusal."""
        refusal: str | None = await self._request(offer.record.id, offer)
        return refusal

    async def run(self) -> None:
        async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {self._secret}"}) as session:
            while True:
                try:
                    leader = await get_leader(self._store)
                    if leader is not None:
                        await self._run_session(session, leader)
                except (MetadataUnavailableError, aiohttp.ClientError, OSError) as error:
                    logger.debug("No connection to the leader: %r", error)
                await asyncio.sleep(RETRY_SECONDS)

    async def _request(self, key: int | str, message: Struct) -> Any:
        future = asyncio.get_running_loop().create_future()
        self._requests[key] = (message, future)
        self.send(message)
        try:
            return await future
        finally:
            del self._requests[key]

    async def _run_session(self, session: aiohttp.ClientSession, leader: Leader) -> None:
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            socket = await session.ws_connect(
                leader.url + WORKER_PATH,
                max_msg_size=MAX_MESSAGE_BYTES,
                timeout=aiohttp.ClientWSTimeout(ws_close=RETRY_SECONDS),
            )
        self._channel = channel = Channel(socket, LEADER_DECODER)
        self._must_reconnect = False
        try:
            for greeting in self._start_session():
                channel.send(greeting)
            for message, future in self._requests.values():
                if not future.done():
                    channel.send(message)
            await self._receive_messages(channel, leader)
        finally:
            self._channel = None
            channel.close()
            # A paused leader never drains the socket.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(RETRY_SECONDS):
                    await socket.close()

    async def _receive_messages(self, channel: Channel[LeaderMessage], leader: Leader) -> None:
        receive_time, timeout = time.monotonic(), SUSPICION_SECONDS
        while not self._must_reconnect:
            try:
                messages = await channel.receive(timeout)
            except TimeoutError:
                if time.monotonic() - receive_time > SILENCE_SECONDS or await self._is_replaced(leader):
                    return
                timeout = 2 * RETRY_SECONDS
                continue
            receive_time, timeout = time.monotonic(), SUSPICION_SECONDS
            for message in messages:
                match message:
                    case GrantPermit(request_id, permit):
                        self._resolve(request_id, permit)
                    case OfferResult(record_id, refusal):
                        self._resolve(record_id, refusal)
                    case _:
                        self._handle_message(message)

    async def _is_replaced(self, leader: Leader) -> bool:
        try:
            return await get_leader(self._store) != leader
        except MetadataUnavailableError:
            return False

    def _resolve(self, key: int | str, result: object) -> None:
        if key in self._requests and not (future := self._requests[key][1]).done():
            future.set_result(result)
