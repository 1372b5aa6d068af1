"""A worker's connection to one coordinator, which may lead any number of chains."""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Callable

import aiohttp
from msgspec import Struct
from msgspec.structs import replace

from chainfill.protocol import (
    LEADER_DECODER,
    MAX_MESSAGE_BYTES,
    WORKER_PATH,
    Channel,
    CoordinatorState,
    Heartbeat,
    Hello,
    LeaderHeartbeat,
    LeaderMessage,
    get_batch_seconds,
    get_leader_idle_seconds,
    get_worker_idle_seconds,
)
from chainfill.runtime.protocol_version import VERSION_HEADER, describe_version_mismatch

logger = logging.getLogger(__name__)

MIN_RETRY_SECONDS = 0.05
MAX_RETRY_SECONDS = 0.5
MAX_CONNECTIONS_PER_SECOND = 250
"""Of all workers to one coordinator. A thousand TLS handshakes at once would block its event loop."""
INCOMPATIBLE_RETRY_SECONDS = 30.0
CLOSE_SECONDS = 0.1
CONNECT_TIMEOUT_SECONDS = 5.0
WATCH_SECONDS = 1.0
SUSPICION_INTERVALS = 2
"""After this much silence the worker no longer relies on the coordinator's last heartbeat."""
SILENCE_INTERVALS = 7


class CoordinatorConnection:
    def __init__(
        self,
        name: str,
        url: str,
        hello: Hello,
        handle_message: Callable[["CoordinatorConnection", LeaderMessage], None],
        handle_close: Callable[["CoordinatorConnection"], None],
    ) -> None:
        self.worker_count = 0
        self.state: CoordinatorState | None = None
        """Of the last heartbeat of the current session."""
        self._unsaved_time = float("-inf")
        """When the coordinator was last unable to save."""
        self._name = name
        self._url = url
        self._hello = hello
        self._handle_message = handle_message
        self._handle_close = handle_close
        self._channel: Channel[LeaderMessage] | None = None
        self._sent_heartbeat: Heartbeat | None = None

    @property
    def receive_time(self) -> float:
        return float("-inf") if self._channel is None else self._channel.receive_time

    @property
    def has_sent_heartbeat(self) -> bool:
        return self._sent_heartbeat is not None

    def has_saved_for(self, seconds: float) -> bool:
        """Tell whether the coordinator could save during the `seconds` before its last message."""
        return self.receive_time - self._unsaved_time > seconds and not self.is_silent()

    def is_silent(self, interval_count: int = SUSPICION_INTERVALS) -> bool:
        return time.monotonic() - self.receive_time > interval_count * get_leader_idle_seconds(
            self.worker_count
        )

    def send(self, message: Struct) -> None:
        """Send a message that may be lost."""
        if self._channel is not None:
            self._channel.send(message)

    def send_later(self, message: Struct) -> None:
        if self._channel is not None:
            self._channel.send_later(message, get_batch_seconds(self.worker_count))

    def send_heartbeat(self, heartbeat: Heartbeat) -> None:
        """Send it if it has changed, or if nothing else has been sent for a while. Statistics can wait."""
        if (channel := self._channel) is None:
            return
        previous, self._sent_heartbeat = self._sent_heartbeat, heartbeat
        if (
            previous is None
            or heartbeat != replace(previous, activity_seconds=heartbeat.activity_seconds)
            or time.monotonic() - channel.send_time > get_worker_idle_seconds(self.worker_count)
        ):
            channel.send(heartbeat)
        elif heartbeat != previous:
            channel.attach(heartbeat)

    async def run(self, session: aiohttp.ClientSession) -> None:
        """Connect again and again, until cancelled."""
        delay = MIN_RETRY_SECONDS
        while True:
            await asyncio.sleep(random.uniform(0, self.worker_count / MAX_CONNECTIONS_PER_SECOND))
            try:
                await self._run_session(session)
            except (aiohttp.ClientError, OSError) as error:
                logger.debug("No connection to %s: %r", self._name, error)
                if (reason := self._describe_incompatibility(error)) is not None:
                    logger.error("%s", reason)
                    await asyncio.sleep(INCOMPATIBLE_RETRY_SECONDS)
            await asyncio.sleep(delay * random.uniform(1, 2))
            delay = min(1.5 * delay, MAX_RETRY_SECONDS)

    def _describe_incompatibility(self, error: Exception) -> str | None:
        """Return a message if `error` will recur until the operator acts."""
        subject = f"The coordinator {self._name}"
        if isinstance(error, aiohttp.ClientConnectorCertificateError):
            return f"{subject} at {self._url} has another secret: {error.certificate_error}"
        headers = error.headers if isinstance(error, aiohttp.WSServerHandshakeError) else None
        if headers and VERSION_HEADER in headers:
            return describe_version_mismatch(subject, headers[VERSION_HEADER])
        return None

    async def _run_session(self, session: aiohttp.ClientSession) -> None:
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            socket = await session.ws_connect(
                self._url + WORKER_PATH,
                max_msg_size=MAX_MESSAGE_BYTES,
                timeout=aiohttp.ClientWSTimeout(ws_close=CLOSE_SECONDS),
            )
        self._channel = channel = Channel(socket, LEADER_DECODER)
        self._sent_heartbeat = None
        try:
            channel.send(self._hello)
            async with asyncio.TaskGroup() as group:
                receiver = group.create_task(self._receive_messages(channel))
                while not (receiver.done() or self.is_silent(SILENCE_INTERVALS)):
                    await asyncio.wait([receiver], timeout=WATCH_SECONDS)
                receiver.cancel()
        finally:
            self._channel = self.state = None
            channel.close()
            self._handle_close(self)
            # A paused coordinator never drains the socket.
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(CLOSE_SECONDS):
                    await socket.close()

    async def _receive_messages(self, channel: Channel[LeaderMessage]) -> None:
        with contextlib.suppress(ConnectionError):
            while True:
                previous_time, messages = channel.receive_time, await channel.receive()
                max_seconds = SILENCE_INTERVALS * get_leader_idle_seconds(self.worker_count)
                if channel.receive_time - previous_time > max_seconds:
                    return  # The frame may be from before a pause, during which the tasks have moved.
                if self.state is not None and not self.state.can_save:
                    self._unsaved_time = channel.receive_time
                for message in messages:
                    if isinstance(message, LeaderHeartbeat):
                        self.worker_count, self.state = message.worker_count, message.state
                        self._unsaved_time = (
                            self._unsaved_time if self.state.can_save else channel.receive_time
                        )
                    self._handle_message(self, message)
