"""Length-prefixed frames on blocking sockets."""

import socket
import struct

import pyarrow as pa

FRAME_HEADER = struct.Struct("<Q")

Buffer = bytes | memoryview


def view_buffer(buffer: pa.Buffer) -> memoryview:
    return memoryview(buffer).cast("B")


def send_frame(connection: socket.socket, *parts: Buffer) -> None:
    for part in (FRAME_HEADER.pack(sum(map(len, parts))), *filter(len, parts)):
        connection.sendall(part)


def receive_frame(connection: socket.socket) -> memoryview:
    """Raises `EOFError` if the peer has closed the connection."""
    return _receive_exactly(connection, *FRAME_HEADER.unpack(_receive_exactly(connection, FRAME_HEADER.size)))


def _receive_exactly(connection: socket.socket, size: int) -> memoryview:
    # Arrow's allocator reuses large buffers, whose page faults would cost more than the copy.
    buffer = remainder = view_buffer(pa.allocate_buffer(size))
    while remainder:
        # One system call per frame, so that the threads of a process do not contend for the GIL.
        if not (received_count := connection.recv_into(remainder, 0, socket.MSG_WAITALL)):
            raise EOFError
        remainder = remainder[received_count:]
    return buffer
