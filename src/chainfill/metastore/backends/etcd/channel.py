"""The one HTTP/2 connection that carries all calls and watches of a client to one etcd member."""

import asyncio
import socket
import ssl
from urllib.parse import urlsplit

from grpclib.client import Channel
from grpclib.config import Configuration
from grpclib.encoding.base import CodecBase
from grpclib.protocol import H2Protocol
from h2.connection import H2Connection
from pure_protobuf.message import BaseMessage

TCP_TIMEOUT_SECONDS = 3.0
"""For a connection attempt and for unacknowledged data, so that TCP's backoff doesn't outlast a partition.

The kernel of an overloaded member still acknowledges, so overload causes no new TLS handshakes.
"""
KEEPALIVE_SECONDS = 15.0
"""Pings detect a dead connection that is idle or behind a proxy. etcd refuses more than one in 5 seconds."""

# Each call is a stream. The default of 65,536 takes hours to fill, and then 10 MB for each connection.
# A frame for a stream that has been forgotten only ends the connection.
H2Connection.MAX_CLOSED_STREAMS = 2048


class _MessageCodec(CodecBase):
    __content_subtype__ = "proto"

    def encode(self, message: BaseMessage, message_type: type[BaseMessage]) -> bytes:
        return message.dumps()

    def decode(self, data: bytes, message_type: type[BaseMessage]) -> BaseMessage:
        return message_type.loads(data)


def discard_exception(task: asyncio.Task[object]) -> None:
    """Done callback for a task whose callers may all have been cancelled."""
    if not task.cancelled():
        task.exception()


class EtcdChannel(Channel):
    def __init__(self, url: str, tls_context: ssl.SSLContext) -> None:
        parts = urlsplit(url)
        is_secure = parts.scheme == "https"
        self._address = parts.hostname, parts.port or (443 if is_secure else 80)
        self._connecting: asyncio.Task[H2Protocol] | None = None
        config = Configuration(
            _keepalive_time=KEEPALIVE_SECONDS,
            _keepalive_timeout=KEEPALIVE_SECONDS,
            _http2_max_pings_without_data=0,
            _http2_min_sent_ping_interval_without_data=KEEPALIVE_SECONDS / 2,
        )
        super().__init__(
            *self._address, ssl=tls_context if is_secure else None, codec=_MessageCodec(), config=config
        )

    @property
    def is_connected(self) -> bool:
        return self._connected

    async def connect(self) -> None:
        """Concurrent callers share one attempt, and a caller's timeout does not abort its handshake."""
        if self._connected:
            return
        if self._connecting is None or self._connecting.done():
            self._connecting = asyncio.create_task(self.__connect__())
            self._connecting.add_done_callback(discard_exception)
        await asyncio.shield(self._connecting)

    def close(self) -> None:
        if self._connecting is not None:
            self._connecting.cancel()
        super().close()

    async def _create_connection(self) -> H2Protocol:
        tcp_socket = await asyncio.to_thread(socket.create_connection, self._address, TCP_TIMEOUT_SECONDS)
        if hasattr(socket, "TCP_USER_TIMEOUT"):
            tcp_socket.setsockopt(
                socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, int(TCP_TIMEOUT_SECONDS * 1000)
            )
        _, protocol = await self._loop.create_connection(
            self._protocol_factory,
            sock=tcp_socket,
            ssl=self._ssl,
            server_hostname=self._host if self._ssl else None,
            # The connection counts as open until the shutdown ends, which a dead member never confirms.
            ssl_shutdown_timeout=0.1 if self._ssl else None,
        )
        return protocol
