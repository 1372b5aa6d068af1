"""A bounded cache of object ranges that the processes of one machine share.

Each object has one sparse file, and a cached range sits at its offset in the object. Readers verify
the checksum of every range. A hole, a torn write and a damaged range all fail that check and count as
a miss, so the cache needs no locks, no journal and no fsync.
"""

import logging
import os
import threading
import time
from contextlib import suppress
from pathlib import Path

from chainfill.metadata.records import ObjectBlob

logger = logging.getLogger(__name__)

TOUCH_INTERVAL = 10.0
"""The resolution in seconds of the least-recently-used order, which is kept in modification times."""
SWEEPS_PER_CAPACITY = 128
"""Each process can exceed the capacity by this fraction of it before it evicts."""


def measure_directory(directory: Path) -> list[tuple[float, int, str]]:
    """Return the modification time, the allocated bytes and the path of each file at any depth."""
    files = []
    for parent, _, names in os.walk(directory):
        for name in names:
            with suppress(FileNotFoundError):
                status = os.stat(path := f"{parent}/{name}")
                files.append((status.st_mtime, status.st_blocks * 512, path))
    return files


class DiskCache:
    def __init__(self, directory: Path, capacity: int) -> None:
        self.capacity = capacity
        self.index_directory = directory / "index"
        """Its files count against `capacity`, but their owner evicts them."""
        self._object_directory = directory / "objects"
        self._object_prefix = f"{self._object_directory}/"
        self.used_bytes = 0
        """As of the last eviction, plus this process's writes since."""
        self._bytes_until_sweep = 0
        self._sweep_lock = threading.Lock()
        self._touched_paths: set[str] = set()
        self._touch_expiry = 0.0

    def get_path(self, blob: ObjectBlob) -> str:
        return f"{self._object_prefix}{blob.checksum:016x}-{blob.size}"

    def mark_used(self, path: str) -> None:
        now = time.monotonic()
        if now > self._touch_expiry:
            self._touched_paths.clear()
            self._touch_expiry = now + TOUCH_INTERVAL
        if path not in self._touched_paths:
            self._touched_paths.add(path)
            with suppress(OSError):
                os.utime(path)

    def write(self, blob: ObjectBlob, offset: int, data: bytes) -> None:
        """Cache a range. This blocks on the disk. A failure is logged, since it only causes a miss."""
        try:
            self._object_directory.mkdir(parents=True, exist_ok=True)
            descriptor = os.open(self.get_path(blob), os.O_WRONLY | os.O_CREAT, 0o644)
            try:
                os.pwrite(descriptor, data, offset)
            finally:
                os.close(descriptor)
            with self._sweep_lock:
                self.used_bytes += len(data)
                self._bytes_until_sweep -= len(data)
                if self._bytes_until_sweep < 0:
                    self._bytes_until_sweep = self.capacity // SWEEPS_PER_CAPACITY
                    self.evict()
        except OSError as error:
            logger.warning("cannot cache object %s: %s", blob.key, error)

    def evict(self) -> None:
        """Delete the least recently used objects until there is room for the next writes."""
        files = sorted(measure_directory(self._object_directory))
        used_bytes = sum(size for _, size, _ in [*files, *measure_directory(self.index_directory)])
        for _, size, path in files:
            if used_bytes <= self.capacity - self.capacity // 8:
                break
            Path(path).unlink(missing_ok=True)
            used_bytes -= size
        self.used_bytes = used_bytes
