"""Keeps a worker's error current while it cannot use the object store, so that it gets no further task."""

import asyncio
import random
from collections.abc import Callable

from chainfill.storage import ObjectStore

MAX_CHECK_DELAY_SECONDS = 2.0
"""With the timeout of a check, less than the time for which a worker reports an error."""


class StorageMonitor:
    def __init__(self, objects: ObjectStore, set_error: Callable[[Exception], None]) -> None:
        self._objects = objects
        self._set_error = set_error
        self._is_check_due = asyncio.Event()

    def request_check(self) -> None:
        """Call after any failed request. It may have failed only for its own object."""
        self._is_check_due.set()

    async def run(self) -> None:
        while await self._is_check_due.wait():
            self._is_check_due.clear()
            if (error := await self._objects.find_access_error()) is not None:
                self._set_error(error)
                self._is_check_due.set()
            await asyncio.sleep(random.uniform(0.5, 1) * MAX_CHECK_DELAY_SECONDS)
