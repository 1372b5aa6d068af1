"""Memory that the API processes of a node share."""

import logging
import mmap
import os
from pathlib import Path

logger = logging.getLogger(__name__)


def map_shared_file(path: Path, size: int) -> memoryview:
    """After a disk error the memory is private, which weakens its checks but keeps the server running."""
    try:
        with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
            # On a full disk, a write to a sparse mapping would raise SIGBUS.
            os.posix_fallocate(file.fileno(), 0, size)
            return memoryview(mmap.mmap(file.fileno(), size))
    except OSError as error:
        logger.warning("Cannot share %s with the other API processes: %s", path, error)
        return memoryview(bytearray(size))
