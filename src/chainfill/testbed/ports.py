"""Reserves ranges of loopback ports, so that concurrent deployments on one machine do not collide."""

import random
import socket

from chainfill.errors import ChainfillError

PORT_COUNT = 200
"""`chainfill cluster` uses only ports below `--port` + 200."""

# Below the kernel's ephemeral ports, which outgoing connections can take at any time.
_FIRST_PORTS = range(12_000, 32_000, PORT_COUNT + 50)


def _listen(port: int) -> socket.socket:
    return socket.create_server(("127.0.0.1", port))


def is_range_free(first_port: int) -> bool:
    try:
        for port in range(first_port, first_port + PORT_COUNT):
            _listen(port).close()
    except OSError:
        return False
    return True


class PortRange:
    """`PORT_COUNT` free ports from `first_port`.

    The lock is a socket that listens on the port after the range, so it ends with its process.
    """

    def __init__(self) -> None:
        for first_port in random.SystemRandom().sample(_FIRST_PORTS, len(_FIRST_PORTS)):
            try:
                self._lock = _listen(first_port + PORT_COUNT)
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
