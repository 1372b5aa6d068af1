"""Pacing and log messages for loops that wait on other machines."""

import asyncio
import logging
import time

logger = logging.getLogger(__name__)

FIRST_NOTICE_SECONDS = 5.0
NOTICE_INTERVAL_SECONDS = 30.0


class Waiter:
    """Polls quickly at first. Once the wait is unusually long, it logs the reason from time to time."""

    def __init__(self) -> None:
        self._start_time = time.monotonic()
        self._notice_time = self._start_time + FIRST_NOTICE_SECONDS

    @property
    def elapsed_seconds(self) -> float:
        return time.monotonic() - self._start_time

    async def sleep(self, reason: str) -> None:
        if time.monotonic() > self._notice_time:
            logger.warning("%s", reason)
            self._notice_time = time.monotonic() + NOTICE_INTERVAL_SECONDS
        await asyncio.sleep(min(0.05 + self.elapsed_seconds / 20, 0.5))
