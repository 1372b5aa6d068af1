"""A connection to a reader process. It carries a pickled `TaskRequest`, then a pickled `TaskReply`.

Both ends are processes of the cluster: the socket is in a private directory, or uses mutual TLS.
"""

import asyncio
import io
import pickle
import socket
import struct
import time
from collections.abc import Mapping, Sequence
from itertools import accumulate, pairwise
from typing import Any, NamedTuple

from chainfill.metastore.storage_nodes import StorageNode
from chainfill.query.holders.framing import FrameProtocol
from chainfill.query.readers.tasks import HolderTask
from chainfill.runtime.fairness.accounts import Ticket, get_ticket
from chainfill.runtime.fairness.transfer_pacer import CHUNK_BYTES, wait_for_contention

_ALIGNMENT = 16
MAX_SILENCE_SECONDS = 0.5


class TaskRequest(NamedTuple):
    task: HolderTask[Any]
    ticket: Ticket
    nodes: Sequence[StorageNode]
    disk_ids: Mapping[str, Sequence[int]]
    """By object key. With `nodes`, they let the reader ask the holders of the segments that it lacks."""


class TaskReply(NamedTuple):
    result: Any
    error: Exception | None
    cpu_seconds: float


def _view_bytes(buffer: pickle.PickleBuffer) -> memoryview:
    return memoryview(buffer)


class _Pickler(pickle.Pickler):
    def reducer_override(self, value: object) -> Any:
        return (_view_bytes, (pickle.PickleBuffer(value),)) if type(value) is memoryview else NotImplemented


class TaskConnection(FrameProtocol):
    """A frame is a count, that many sizes, the pickle, and its out-of-band buffers, which are not copied."""

    def __init__(self) -> None:
        super().__init__()
        loop = asyncio.get_running_loop()
        self._received_frame: asyncio.Future[memoryview | None] = loop.create_future()
        self.closed: asyncio.Future[None] = loop.create_future()
        self._chunk_received = asyncio.Event()
        self._missing_chunk_size: int | None = None
        """None unless the transfer is paced."""
        self._receive_time = float("-inf")

    @property
    def is_receiving(self) -> bool:
        """A message is arriving, or waits for this process to read on."""
        is_paused = self._chunk_received.is_set() and not self._received_frame.done()
        return is_paused or time.monotonic() - self._receive_time < MAX_SILENCE_SECONDS

    def send_message(self, message: object) -> None:
        buffers: list[pickle.PickleBuffer] = []
        _Pickler(file := io.BytesIO(), 5, buffer_callback=buffers.append).dump(message)
        parts = [file.getbuffer(), *(buffer.raw() for buffer in buffers)]
        parts.insert(0, memoryview(struct.pack(f"<{len(parts) + 1}Q", len(parts), *map(len, parts))))
        padded = [item for part in parts for item in (part, memoryview(bytes(-len(part) % _ALIGNMENT)))]
        self.send_frame(*filter(len, padded))

    async def receive_message(self) -> Any:
        """Raises `EOFError` if the peer has closed the connection."""
        if (pacer := await wait_for_contention(self._received_frame)) is not None:
            # The receive window bounds the bytes that can queue up in the network. Linux doubles the size.
            self.transport.get_extra_info("socket").setsockopt(
                socket.SOL_SOCKET, socket.SO_RCVBUF, CHUNK_BYTES // 2
            )
            if not await self._receive_chunk():
                await pacer.run_transfer(get_ticket(), self._receive_chunk)
        if (frame := await self._received_frame) is None:
            raise EOFError
        (count,) = struct.unpack_from("<Q", frame)
        sizes = (8 * (count + 1), *struct.unpack_from(f"<{count}Q", frame, 8))
        bounds = pairwise(accumulate((size + -size % _ALIGNMENT for size in sizes), initial=0))
        _, content, *buffers = (
            frame[start:stop][:size] for (start, stop), size in zip(bounds, sizes, strict=True)
        )
        return pickle.loads(content, buffers=buffers)

    async def _receive_chunk(self) -> bool:
        """Return whether the frame or the connection has ended."""
        if not self._received_frame.done():
            self._missing_chunk_size = CHUNK_BYTES
            self._chunk_received.clear()
            self.transport.resume_reading()
            await self._chunk_received.wait()
        return self._received_frame.done()

    def buffer_updated(self, nbytes: int) -> None:
        super().buffer_updated(nbytes)
        self._receive_time = time.monotonic()
        if self._missing_chunk_size is not None:
            self._missing_chunk_size -= nbytes
            if self._missing_chunk_size <= 0:
                self.transport.pause_reading()
                self._chunk_received.set()

    def handle_frame(self, frame: memoryview | None) -> None:
        self._chunk_received.set()
        if not self._received_frame.done():
            self._received_frame.set_result(frame)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.handle_frame(None)
        self.closed.set_result(None)
