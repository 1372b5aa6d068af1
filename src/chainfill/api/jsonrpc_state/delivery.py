"""Tells whether a client's machine has acknowledged a response."""

import asyncio
import socket
import time
from collections.abc import Callable

from chainfill.api.admission.connection_monitor import count_acknowledged_bytes, count_queued_bytes

FIRST_DELAY_SECONDS = 0.002
MAX_DELAY_SECONDS = 0.1
TIMEOUT_SECONDS = 120.0
TCP_CLOSE = 7


class Delivery:
    """Of all bytes that have been written to `transport`. It outlives the request's handler."""

    def __init__(self, transport: asyncio.Transport) -> None:
        self._transport = transport
        # A client may close the connection as soon as it has the response, and so close `transport`.
        self._socket: socket.socket = transport.get_extra_info("socket").dup()
        self._byte_count = self._count_kernel_bytes() + transport.get_write_buffer_size()

    def _count_kernel_bytes(self) -> int:
        """An acknowledgment between the two system calls would move bytes from one count to the other."""
        while True:
            acknowledged_count = count_acknowledged_bytes(self._socket)
            queued_count = count_queued_bytes(self._socket)
            if count_acknowledged_bytes(self._socket) == acknowledged_count:
                return acknowledged_count + queued_count

    def is_in_kernel(self) -> bool:
        return self._count_kernel_bytes() >= self._byte_count

    async def wait_for_kernel(self) -> bool:
        """Return False if the transport drops bytes. `ConnectionMonitor` bounds the wait."""
        return await _poll_until(
            self.is_in_kernel,
            lambda: self._transport.is_closing() and not self._transport.get_write_buffer_size(),
        )

    async def wait_for_acknowledgment(self) -> bool:
        deadline = time.monotonic() + TIMEOUT_SECONDS

        def has_failed() -> bool:
            state = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0]
            return state == TCP_CLOSE or time.monotonic() > deadline

        return await _poll_until(
            lambda: count_acknowledged_bytes(self._socket) >= self._byte_count, has_failed
        )

    def close(self) -> None:
        self._socket.close()


async def _poll_until(has_succeeded: Callable[[], bool], has_failed: Callable[[], bool]) -> bool:
    """A success counts even if a failure has followed it."""
    delay = FIRST_DELAY_SECONDS
    while True:
        is_final = has_failed()
        if (is_success := has_succeeded()) or is_final:
            return is_success
        await asyncio.sleep(delay)
        delay = min(2 * delay, MAX_DELAY_SECONDS)
