"""A bounded cache of object ranges that the processes of one machine share.

Each object has one sparse file, and a cached range sits at its offset in the object. Readers verify
the checksum of every range. A hole, a torn write and a damaged range all fail that check and count as
a miss, so reads need no locks, no journal and no fsync. A file that is one byte longer than its
object holds all of it.
"""

import fcntl
import logging
import os
import shutil
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from chainfill.metastore.manifest import ObjectBlob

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
    def __init__(self, directory: Path, limit: int | None) -> None:
        """Without `limit`, the cache leaves as many bytes free on its disk as it uses."""
        self._directory = directory
        self._limit = limit
        self.index_directory = directory / "index"
        """Its files count against `capacity`, but their owner evicts them."""
        self._object_directory = directory / "objects"
        self._object_prefix = f"{self._object_directory}/"
        self.used_bytes = 0
        """As of the last eviction, plus the objects that this process has written since."""
        self.index_bytes = 0
        """The part of `used_bytes` in `index_directory`."""
        self.capacity = self._measure_capacity()
        self._bytes_until_sweep = 0
        self._counter_lock = threading.Lock()
        self._touched_paths: set[str] = set()
        self._touch_expiry = 0.0

    def _measure_capacity(self) -> int:
        if self._limit is not None:
            return self._limit
        with suppress(OSError):
            self._directory.mkdir(parents=True, exist_ok=True)
            return (self.used_bytes + shutil.disk_usage(self._directory).free) // 2
        return 0

    def has_whole_object(self, blob: ObjectBlob) -> bool:
        with suppress(OSError):
            return os.stat(self.get_path(blob)).st_size > blob.size
        return False

    @contextmanager
    def claim_fill(self, blob: ObjectBlob) -> Iterator[bool]:
        """Yield False if the object is cached whole or being downloaded. Raises `OSError`."""
        self._object_directory.mkdir(parents=True, exist_ok=True)
        with open(self.get_path(blob), "ab", buffering=0) as file:
            is_locked = False
            with suppress(BlockingIOError):
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                is_locked = True
            yield is_locked and not self.has_whole_object(blob)

    def get_path(self, blob: ObjectBlob) -> str:
        return f"{self._object_prefix}{blob.checksum:016x}-{blob.size}"

    def mark_used(self, path: str) -> None:
        # Setting a file's time can wait for the file system's journal, and only an eviction needs it.
        if 2 * self.used_bytes < self.capacity:
            return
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
        # Counted first: another thread's sweep may measure the file as soon as it is written.
        with self._counter_lock:
            self.used_bytes += len(data)
        try:
            self._object_directory.mkdir(parents=True, exist_ok=True)
            descriptor = os.open(self.get_path(blob), os.O_WRONLY | os.O_CREAT, 0o644)
            try:
                if os.pwrite(descriptor, data, offset) == blob.size:
                    os.ftruncate(descriptor, blob.size + 1)
            finally:
                os.close(descriptor)
            self.record_write(len(data))
        except OSError as error:
            logger.warning("cannot cache object %s: %s", blob.key, error)

    def record_write(self, size: int) -> None:
        """Evict only after every so many bytes, since a sweep reads the status of every file."""
        with self._counter_lock:
            self._bytes_until_sweep -= size
            if self._bytes_until_sweep >= 0:
                return
            self._bytes_until_sweep = self.capacity // SWEEPS_PER_CAPACITY
        self.evict()

    def evict(self) -> None:
        """Delete the least recently used objects until there is room for the next writes."""
        files = sorted(measure_directory(self._object_directory))
        self.index_bytes = sum(size for _, size, _ in measure_directory(self.index_directory))
        used_bytes = self.index_bytes + sum(size for _, size, _ in files)
        self.used_bytes = used_bytes
        self.capacity = self._measure_capacity()
        for _, size, path in files:
            if used_bytes <= self.capacity - self.capacity // 8:
                break
            with suppress(OSError):
                os.unlink(path)
            used_bytes -= size
        self.used_bytes = used_bytes
