"""The Unix sockets of a node's bulk service. One connection carries one query or one partition."""

import os
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from enum import StrEnum
from pathlib import Path

from chainfill.settings import ProcessSettings


class Role(StrEnum):
    READER = "reader"
    ENGINE = "engine"
    EXPORT = "export"
    """An engine that may spill to disk."""
    VIEW = "view"
    """An engine for the SQL of the config's views. It may spill too."""
    FRAGMENT = "fragment"
    HOLDER_FRAGMENT = "holder-fragment"
    """Of the task process of a storage node."""


def get_spill_directory(settings: ProcessSettings) -> Path:
    """It has a directory for each export engine, named by its pid."""
    return settings.cache_directory / "api" / settings.node / "spill"


@contextmanager
def open_socket_directory(settings: ProcessSettings) -> Iterator[int]:
    """Yield its descriptor. Only the owner may enter it, since the sockets carry pickles."""
    path = settings.cache_directory / "api" / settings.node / "bulk"
    path.mkdir(0o700, parents=True, exist_ok=True)
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _get_address(directory: int, role: Role) -> str:
    """The directory's own path may exceed the 107 bytes of a socket address."""
    return f"/proc/self/fd/{directory}/{role}"


def create_listener(directory: int, role: Role) -> socket.socket:
    address = _get_address(directory, role)
    if os.path.lexists(address):
        os.unlink(address)
    return socket.create_server(address, family=socket.AF_UNIX, backlog=socket.SOMAXCONN)


def open_connection(settings: ProcessSettings, role: Role) -> socket.socket:
    with open_socket_directory(settings) as directory, ExitStack() as stack:
        connection = stack.enter_context(socket.socket(socket.AF_UNIX))
        connection.connect(_get_address(directory, role))
        stack.pop_all()
        return connection
