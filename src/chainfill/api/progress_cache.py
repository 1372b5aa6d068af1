"""The leader's published progress, read at most twice a second."""

import asyncio
import contextlib
import time

from chainfill.metastore.progress import Progress, get_progress
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError

REFRESH_INTERVAL_SECONDS = 0.5
POLL_INTERVAL_SECONDS = 2.0
MAX_AGE_SECONDS = 10.0
"""Since this process saw the value change, so that the leader's clock does not matter."""


class ProgressCache:
    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._progress: Progress | None = None
        self._refresh_time = float("-inf")
        self._change_time = float("-inf")
        self._lock = asyncio.Lock()

    async def run(self) -> None:
        """Observe the changes until cancelled."""
        while True:
            async with self._lock:
                await self._read_progress()
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def get_progress(self) -> Progress | None:
        """Return None if no leader has published recently."""
        async with self._lock:
            if time.monotonic() - self._refresh_time > REFRESH_INTERVAL_SECONDS:
                await self._read_progress()
                self._refresh_time = time.monotonic()
        return self._progress if time.monotonic() - self._change_time < MAX_AGE_SECONDS else None

    async def _read_progress(self) -> None:
        with contextlib.suppress(MetadataUnavailableError, TimeoutError):
            async with asyncio.timeout(REFRESH_INTERVAL_SECONDS):
                self._record_progress(await get_progress(self._store))

    def _record_progress(self, progress: Progress | None) -> None:
        if progress is not None and progress != self._progress:
            # Only the clocks can tell the age of the first value.
            age = abs(time.time() - progress.unix_time) if self._progress is None else 0
            self._change_time = time.monotonic() - age
        self._progress = progress
