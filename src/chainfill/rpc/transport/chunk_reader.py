"""Hands each chunk of an HTTP body to a consumer as soon as the socket has delivered it.

A coroutine would run only after the event loop has read megabytes, which by then have left the CPU's cache.
"""

import asyncio
from collections.abc import Callable

import aiohttp


async def read_chunks(response: aiohttp.ClientResponse, consume_chunk: Callable[[bytes], bool]) -> None:
    """Call `consume_chunk` until the body ends or it returns False. Raises what it or aiohttp raises."""
    if not _consume_buffer(response.content, consume_chunk):
        return
    connection = response.connection
    if connection is None or connection.protocol is None or connection.transport is None:
        raise aiohttp.ServerDisconnectedError
    reader = _ChunkReader(connection.transport, connection.protocol, response.content, consume_chunk)
    try:
        await reader.completion
    finally:
        reader.detach()


class _ChunkReader(asyncio.Protocol):
    """Wraps aiohttp's protocol, which still parses the HTTP, and drains its buffer after each event."""

    def __init__(
        self,
        transport: asyncio.Transport,
        protocol: asyncio.Protocol,
        content: aiohttp.StreamReader,
        consume_chunk: Callable[[bytes], bool],
    ) -> None:
        self.completion: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._transport: asyncio.Transport | None = transport
        self._protocol = protocol
        self._content = content
        self._consume_chunk = consume_chunk
        transport.set_protocol(self)

    def detach(self) -> None:
        """Acts only once, since another request may be using the connection by the second call."""
        transport, self._transport = self._transport, None
        if transport is not None and not transport.is_closing():
            transport.set_protocol(self._protocol)

    def data_received(self, data: bytes) -> None:
        self._protocol.data_received(data)
        self._drain_content()

    def eof_received(self) -> bool | None:
        return self._protocol.eof_received()

    def connection_lost(self, exc: Exception | None) -> None:
        self._protocol.connection_lost(exc)
        self._transport = None
        self._drain_content()
        if not self.completion.done():
            self.completion.set_exception(aiohttp.ServerDisconnectedError())

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def _drain_content(self) -> None:
        if self.completion.done():
            return
        try:
            if _consume_buffer(self._content, self._consume_chunk):
                return
            self.completion.set_result(None)
        except Exception as error:
            self.completion.set_exception(error)
        self.detach()


def _consume_buffer(content: aiohttp.StreamReader, consume_chunk: Callable[[bytes], bool]) -> bool:
    """Return whether more is to be read. Reading can refill the buffer, from what aiohttp had put off."""
    while chunk := content.read_nowait():
        if not consume_chunk(chunk):
            return False
    return not content.at_eof()
