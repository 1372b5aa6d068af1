"""Writes downloaded parts to the disk cache, without letting a hung disk hold up the reads."""

import asyncio
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from chainfill.metastore.manifest import ObjectBlob
from chainfill.storage.cache.disk import DiskCache

WRITE_TIMEOUT_SECONDS = 1.0
THREAD_COUNT = 8


class CacheWriter:
    def __init__(self, cache: DiskCache) -> None:
        self._cache = cache
        # Blocked writes must not take the threads of the default executor, which also connect to etcd.
        self._executor = ThreadPoolExecutor(THREAD_COUNT, "cache-writer")
        self._deadlines: dict[asyncio.Future[None], float] = {}
        """Of the unfinished writes, oldest first."""

    async def write_ranges(self, blob: ObjectBlob, ranges: Sequence[tuple[int, bytes]]) -> None:
        """Cache each (offset, data). While a write is past its deadline, nothing is written or awaited."""

        def write_all() -> None:
            for offset, data in ranges:
                self._cache.write(blob, offset, data)

        now = time.monotonic()
        deadline = now + WRITE_TIMEOUT_SECONDS
        if next(iter(self._deadlines.values()), deadline) <= now:
            return
        write = asyncio.get_running_loop().run_in_executor(self._executor, write_all)
        self._deadlines[write] = deadline
        write.add_done_callback(self._deadlines.pop)
        await asyncio.wait([write], timeout=WRITE_TIMEOUT_SECONDS)
        if write.done():
            write.result()
