"""Length-prefixed frames on an asyncio transport, received without a copy."""

import asyncio
import struct
from abc import ABC, abstractmethod
from typing import cast

import numpy as np

FRAME_HEADER = struct.Struct("<Q")

Buffer = bytes | memoryview


class _ClosedTransport(asyncio.Transport):
    def is_closing(self) -> bool:
        return True

    def abort(self) -> None:
        pass


class FrameProtocol(asyncio.BufferedProtocol, ABC):
    transport: asyncio.Transport

    def __init__(self) -> None:
        self._header = self._frame = self._remainder = memoryview(bytearray(FRAME_HEADER.size))

    @abstractmethod
    def handle_frame(self, frame: memoryview) -> None: ...

    def send_frame(self, *parts: Buffer) -> None:
        """A frame for a closed connection is dropped. `connection_lost` reports that."""
        if not self.transport.is_closing():
            self.transport.writelines([FRAME_HEADER.pack(sum(map(len, parts))) + parts[0], *parts[1:]])

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        # uvloop's TLS transport keeps referring to its protocol. With that cycle, the received frames would
        # stay until a full garbage collection, which a process with a large manifest hardly ever runs.
        self.transport = _ClosedTransport()

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._remainder

    def buffer_updated(self, nbytes: int) -> None:
        self._remainder = self._remainder[nbytes:]
        if not self._remainder and self._frame is self._header:
            self._frame = self._remainder = np.empty(FRAME_HEADER.unpack(self._header)[0], np.uint8).data
        if not self._remainder:
            frame, self._frame, self._remainder = self._frame, self._header, self._header
            self.handle_frame(frame)
