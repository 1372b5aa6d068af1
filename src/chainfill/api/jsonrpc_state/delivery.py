"""Tells whether a client's machine has acknowledged a response."""

import asyncio
import socket
import time

from chainfill.api.admission.connection_monitor import count_acknowledged_bytes, count_queued_bytes

FIRST_DELAY_SECONDS = 0.002
MAX_DELAY_SECONDS = 0.1
TIMEOUT_SECONDS = 120.0
TCP_CLOSE = 7


class Delivery:
    """Of all bytes that the kernel has been given for `transport`."""

    def __init__(self, transport: asyncio.Transport) -> None:
        # A client may close the connection as soon as it has the response, and so close `transport`.
        self._socket: socket.socket = transport.get_extra_info("socket").dup()
        self._byte_count = count_acknowledged_bytes(self._socket) + count_queued_bytes(self._socket)

    async def wait_for_acknowledgment(self) -> bool:
        delay, deadline = FIRST_DELAY_SECONDS, time.monotonic() + TIMEOUT_SECONDS
        with self._socket:
            while True:
                is_closed = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_CLOSE
                if count_acknowledged_bytes(self._socket) >= self._byte_count:
                    return True
                if is_closed or time.monotonic() > deadline:
                    return False
                await asyncio.sleep(delay)
                delay = min(2 * delay, MAX_DELAY_SECONDS)
