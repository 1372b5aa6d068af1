"""Resets the connection of a client that has stopped reading, whatever the response and its state."""

import asyncio
import fcntl
import logging
import socket
import struct
import sys
import termios

from chainfill.api import responses

logger = logging.getLogger(__name__)

CHECKS_PER_TIMEOUT = 3
MIN_BYTES_PER_TIMEOUT = 300_000
"""What the slowest supported client, at 10 KB/s, reads in `WRITE_TIMEOUT_SECONDS`."""
MAX_RECEIVE_BUFFER_BYTES = 32 << 20
"""Linux's default maximum."""
WINDOW_UPDATE_DIVISOR = 8
"""A full receive buffer accepts nothing until a sixteenth of it is free. This is twice as tolerant."""
_TCP_INFO = struct.Struct("=120xQ")
"""`struct tcp_info` through `tcpi_bytes_acked`."""


def count_queued_bytes(connection: socket.socket) -> int:
    """Count the bytes that the kernel has taken and the peer has not acknowledged."""
    return int.from_bytes(fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, bytes(4)), sys.byteorder)


def count_acknowledged_bytes(connection: socket.socket) -> int:
    return int(
        _TCP_INFO.unpack(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))[0]
    )


class ConnectionMonitor:
    def __init__(self, transport: asyncio.Transport) -> None:
        self._transport = transport
        self._socket = transport.get_extra_info("socket")
        self._unsent_byte_count = self._acknowledged_byte_count = self._stalled_check_count = 0
        self._schedule_check()

    def stop_checks(self) -> None:
        self._timer.cancel()

    def _schedule_check(self) -> None:
        delay = responses.WRITE_TIMEOUT_SECONDS / CHECKS_PER_TIMEOUT
        self._timer = asyncio.get_running_loop().call_later(delay, self._check_progress)

    def _count_unsent_bytes(self) -> int:
        """Include the kernel's buffer, which takes more only after the client has read a large part of it."""
        return self._transport.get_write_buffer_size() + count_queued_bytes(self._socket)

    def _check_progress(self) -> None:
        unsent_count = self._count_unsent_bytes()
        acknowledged_count = count_acknowledged_bytes(self._socket)
        is_stalled = (
            0 < self._unsent_byte_count <= unsent_count
            and acknowledged_count == self._acknowledged_byte_count
        )
        self._stalled_check_count = self._stalled_check_count + 1 if is_stalled else 0
        self._unsent_byte_count, self._acknowledged_byte_count = unsent_count, acknowledged_count
        # The client may be reading what it has already acknowledged, which this end cannot observe.
        unobserved_bytes = min(acknowledged_count, MAX_RECEIVE_BUFFER_BYTES) / WINDOW_UPDATE_DIVISOR
        if self._stalled_check_count < CHECKS_PER_TIMEOUT * max(1, unobserved_bytes / MIN_BYTES_PER_TIMEOUT):
            self._schedule_check()
        else:
            logger.info("Disconnected a client that has stopped reading, with %d bytes unsent", unsent_count)
            self._reset_connection()

    def _reset_connection(self) -> None:
        connection = socket.socket(fileno=self._socket.fileno())
        try:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", True, 0))
            if self._transport.is_closing():
                # uvloop ignores `abort` after `close`. This fails the write that `close` is waiting for.
                connection.shutdown(socket.SHUT_RDWR)
        finally:
            connection.detach()
            self._transport.abort()
