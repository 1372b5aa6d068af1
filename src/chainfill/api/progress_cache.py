"""The leader's published progress, read at most twice a second and only on demand."""

import asyncio
import contextlib
import time

from chainfill.metastore.progress import Progress, get_progress
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError

REFRESH_INTERVAL_SECONDS = 0.5
MAX_AGE_SECONDS = 10.0
"""Ten times the leader's publishing interval, because the age is measured across two machines' clocks."""


class ProgressCache:
    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._progress: Progress | None = None
        self._refresh_time = float("-inf")
        self._lock = asyncio.Lock()

    async def get_progress(self) -> Progress | None:
        """Return None if no leader has published recently."""
        async with self._lock:
            if time.monotonic() - self._refresh_time > REFRESH_INTERVAL_SECONDS:
                with contextlib.suppress(MetadataUnavailableError, TimeoutError):
                    async with asyncio.timeout(REFRESH_INTERVAL_SECONDS):
                        self._progress = await get_progress(self._store)
                self._refresh_time = time.monotonic()
        progress = self._progress
        return progress if progress and time.time() - progress.unix_time < MAX_AGE_SECONDS else None
