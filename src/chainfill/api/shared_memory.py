"""Memory that the API processes of a node share."""

import asyncio
import contextlib
import logging
import mmap
import os
from pathlib import Path

import numpy as np

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 1.0


class SharedTable:
    """Doubles in a mapped file.

    After a disk error the memory is private, which weakens its checks but keeps the server running.
    """

    def __init__(self, path: Path, value_count: int) -> None:
        self._path = path
        self._file_status: os.stat_result | None = None
        self.values = memoryview(bytearray(8 * value_count)).cast("d")
        """`remap_file` may replace this object."""
        try:
            self._map_file()
        except OSError as error:
            logger.warning("Cannot share %s with the other API processes: %s", path, error)

    def _map_file(self) -> None:
        self._path.parent.mkdir(parents=True, exist_ok=True)
        with open(os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
            # On a full disk, a write to a sparse mapping would raise SIGBUS.
            os.posix_fallocate(file.fileno(), 0, self.values.nbytes)
            self.values = memoryview(mmap.mmap(file.fileno(), self.values.nbytes)).cast("d")
            self._file_status = os.fstat(file.fileno())

    def remap_file(self) -> None:
        """Map the file that the path names now, as a process does that starts after the cache was deleted."""
        with contextlib.suppress(OSError):
            if self._file_status is not None and os.path.samestat(self._file_status, self._path.stat()):
                return
        previous_values = np.asarray(self.values)
        with contextlib.suppress(OSError):
            self._map_file()
            values = np.asarray(self.values)
            np.copyto(values, previous_values, where=values == 0)

    async def run(self) -> None:
        """Run until cancelled."""
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            self.remap_file()
