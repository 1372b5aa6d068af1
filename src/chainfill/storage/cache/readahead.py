"""Reads the local files that lookups keep using into the page cache, while memory is unused.

Copies are written past the page cache. A lookup reads about 10 KB at a time, which costs 14 times the CPU
time per byte of a large read, and blocks its event loop. See journal/scans-on-holders.md.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil

READS_BEFORE_READAHEAD = 4
COUNT_INTERVAL_SECONDS = 60.0
CHUNK_BYTES = 1 << 20
"""Only one is in flight, since a lookup's read waits behind it."""
MIN_FREE_MEMORY_SHARE = 0.15
"""Below it, the store is probably larger than the memory, and whole files would displace useful pages."""


def _read_file_ahead(path: str) -> None:
    memory = psutil.virtual_memory()
    if memory.free < MIN_FREE_MEMORY_SHARE * memory.total:
        return
    with suppress(OSError), open(path, "rb", buffering=0) as file:
        size = os.fstat(descriptor := file.fileno()).st_size
        for offset in reversed(range(0, size, CHUNK_BYTES)):
            os.posix_fadvise(descriptor, offset, CHUNK_BYTES, os.POSIX_FADV_WILLNEED)
            os.pread(descriptor, 1, min(size, offset + CHUNK_BYTES) - 1)


class Readahead:
    def __init__(self) -> None:
        self._read_counts: Counter[str] = Counter()
        self._pending_paths: set[str] = set()
        self._reset_time = 0.0
        self._executor = ThreadPoolExecutor(1, "readahead")

    def record_read(self, path: str) -> None:
        if time.monotonic() > self._reset_time:
            self._read_counts.clear()
            self._reset_time = time.monotonic() + COUNT_INTERVAL_SECONDS
        self._read_counts[path] += 1
        if self._read_counts[path] == READS_BEFORE_READAHEAD and path not in self._pending_paths:
            self._pending_paths.add(path)
            self._executor.submit(self._read_busiest_file)

    def _read_busiest_file(self) -> None:
        """A cold cluster hedges often, and the copies that only hedges need must not delay the others."""
        path = max(self._pending_paths.copy(), key=self._read_counts.__getitem__)
        self._pending_paths.remove(path)
        _read_file_ahead(path)

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)
