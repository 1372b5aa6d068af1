"""Reserves ranges of loopback ports, so that concurrent deployments on one machine do not collide."""

import random
import socket
from pathlib import Path

from chainfill.runtime.errors import ChainfillError

PORT_COUNT = 200
"""`chainfill cluster` uses only ports below `--port` + 200."""

_FIRST_PORTS = range(9_000, 32_000, PORT_COUNT + 50)
EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")


def list_first_ports() -> list[int]:
    """In random order, but ephemeral ports last: an outgoing connection can take one at any time."""
    first_ports = random.SystemRandom().sample(_FIRST_PORTS, len(_FIRST_PORTS))
    if EPHEMERAL_RANGE_PATH.exists():
        lowest_port, highest_port = map(int, EPHEMERAL_RANGE_PATH.read_text().split())
        first_ports.sort(key=lambda port: lowest_port - PORT_COUNT <= port <= highest_port)
    return first_ports


def _open_listener(port: int) -> socket.socket:
    return socket.create_server(("127.0.0.1", port))


def is_range_free(first_port: int) -> bool:
    try:
        for port in range(first_port, first_port + PORT_COUNT):
            _open_listener(port).close()
    except OSError:
        return False
    return True


class PortRange:
    """`PORT_COUNT` free ports from `first_port`.

    The lock is a socket that listens on the port after the range, so it ends with its process.
    """

    def __init__(self) -> None:
        for first_port in list_first_ports():
            try:
                self._lock = _open_listener(first_port + PORT_COUNT)
            except OSError:
                continue
            if is_range_free(first_port):
                self.first_port = first_port
                return
            self._lock.close()
        raise ChainfillError(
            f"no {PORT_COUNT} consecutive free ports between {_FIRST_PORTS.start} and {_FIRST_PORTS.stop}"
        )

    def release(self) -> None:
        self._lock.close()
