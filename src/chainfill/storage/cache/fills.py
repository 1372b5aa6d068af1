"""Downloads of a bucket's whole objects into the disk cache, each by one of the processes that share it."""

import asyncio
import time
from collections import Counter
from contextlib import suppress

from chainfill.metastore.manifest import ObjectBlob
from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task
from chainfill.storage.cache.disk import DiskCache
from chainfill.storage.errors import CorruptObjectError, ObjectStoreError
from chainfill.storage.object_store.interface import ObjectStore

MISSES_BEFORE_FILL = 5
"""An S3 store may read a block of 4 MB for any range, so this many cost as much as a segment."""
MAX_BACKGROUND_FILLS = 4
MAX_FILLED_CACHE_SHARE = 0.75
"""Beyond it, the store is probably larger than the cache, and whole objects would displace useful parts."""
MIN_CACHED_OBJECTS = 32
"""A smaller cache would evict an object before a scan has read it."""
FILL_TIMEOUT_SECONDS = 10.0
POLL_INTERVAL_SECONDS = 0.01


class CacheFills:
    """A fill takes no download slot, since the lookups that queue for one are served by its result."""

    def __init__(self, objects: ObjectStore, cache: DiskCache) -> None:
        self._objects = objects
        self._cache = cache
        self._miss_counts: Counter[int] = Counter()
        self._tasks: dict[int, asyncio.Task[None]] = {}

    def has_capacity(self, size: int) -> bool:
        return self._cache.used_bytes + size <= self._cache.capacity * MAX_FILLED_CACHE_SHARE

    async def download_object(self, blob: ObjectBlob) -> bool:
        """Cache all of `blob`. Return False if this node has it, or another process is caching it."""
        with self._cache.claim_fill(blob) as is_claimed:
            if is_claimed:
                await asyncio.to_thread(self._cache.write, blob, 0, await self._objects.read_whole_blob(blob))
        return is_claimed

    async def wait_for_object(self, blob: ObjectBlob) -> None:
        """Cache all of `blob`, or wait for the process that is doing so. It may still be missing after."""
        if MIN_CACHED_OBJECTS * blob.size > self._cache.capacity - self._cache.index_bytes:
            return
        deadline = time.monotonic() + FILL_TIMEOUT_SECONDS
        with suppress(CorruptObjectError, OSError):
            while not self._cache.has_whole_object(blob) and time.monotonic() < deadline:
                if await self.download_object(blob):
                    return
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    def record_misses(self, blob: ObjectBlob, miss_count: int) -> None:
        """Cache all of `blob` in the background once lookups keep missing it."""
        if not self.has_capacity(MAX_BACKGROUND_FILLS * blob.size):
            self._miss_counts.clear()
            return
        self._miss_counts[blob.checksum] += miss_count
        is_due = self._miss_counts[blob.checksum] >= MISSES_BEFORE_FILL and blob.checksum not in self._tasks
        if is_due and len(self._tasks) < MAX_BACKGROUND_FILLS:
            boundary = FaultBoundary("A download into the cache")
            self._tasks[blob.checksum] = spawn_task(self._download_in_background(blob), boundary)

    async def _download_in_background(self, blob: ObjectBlob) -> None:
        try:
            # A reader that needs the object meets the same error and reports it.
            with suppress(ObjectStoreError, OSError):
                await self.download_object(blob)
        finally:
            del self._tasks[blob.checksum], self._miss_counts[blob.checksum]
