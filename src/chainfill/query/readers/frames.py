"""Length-prefixed frames on blocking sockets and on asyncio streams."""

import asyncio
import socket
import struct

import numpy as np
import pyarrow as pa

_HEADER = struct.Struct("<Q")

Buffer = bytes | memoryview


def view_buffer(buffer: pa.Buffer) -> memoryview:
    return memoryview(buffer).cast("B")


async def write_frame(writer: asyncio.StreamWriter, *parts: Buffer) -> None:
    if writer.is_closing():
        raise ConnectionResetError("the peer has closed the connection")
    writer.writelines([_HEADER.pack(sum(map(len, parts))), *filter(len, parts)])
    await writer.drain()


async def read_frame(reader: asyncio.StreamReader, max_size: int) -> bytes:
    (size,) = _HEADER.unpack(await reader.readexactly(_HEADER.size))
    if size > max_size:
        raise ConnectionError(f"a frame of {size} bytes exceeds max_size {max_size}")
    return await reader.readexactly(size)


def send_frame(connection: socket.socket, *parts: Buffer) -> None:
    for part in (_HEADER.pack(sum(map(len, parts))), *filter(len, parts)):
        connection.sendall(part)


def receive_frame(connection: socket.socket) -> memoryview:
    """Raises `EOFError` if the peer has closed the connection."""
    return _receive_exactly(connection, *_HEADER.unpack(_receive_exactly(connection, _HEADER.size)))


def _receive_exactly(connection: socket.socket, size: int) -> memoryview:
    # NumPy asks for huge pages, and unlike `bytearray` it does not clear memory that it reuses.
    buffer = remainder = np.empty(size, np.uint8).data
    while remainder:
        # One system call per frame, so that the threads of a process do not contend for the GIL.
        if not (received_count := connection.recv_into(remainder, 0, socket.MSG_WAITALL)):
            raise EOFError
        remainder = remainder[received_count:]
    return buffer
