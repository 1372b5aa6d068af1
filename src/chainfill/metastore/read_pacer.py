"""Limits a process's deferrable reads by their latency, so that hundreds of processes cannot swamp etcd.

See journal/bug-followers-overload-etcd.md.
"""

import asyncio
import contextlib
import math
import random
import time
from collections import deque
from collections.abc import AsyncIterator

INITIAL_WINDOW = 2.0
MIN_WINDOW, MAX_WINDOW = 0.125, 16.0
WINDOW_STEP = 0.25
MAX_QUEUE_SECONDS = 0.25
"""A read that takes this much longer than twice the fastest one shows an overload."""
MAX_PAUSE_SECONDS = 4.0


class ReadPacer:
    def __init__(self) -> None:
        self._window = INITIAL_WINDOW
        """The number of concurrent reads. Below 1, the share of the time during which one is in flight."""
        self._min_latency = math.inf
        self._last_latency = 0.0
        self._decrease_time = -math.inf
        self._running_count = 0
        self._waiters: deque[asyncio.Future[None]] = deque()

    def measure_queue_seconds(self, start_time: float) -> float:
        """Return the delay beyond the usual of any read that has just succeeded."""
        latency = time.monotonic() - start_time
        self._min_latency = min(self._min_latency, latency)
        return max(0.0, latency - 2 * self._min_latency)

    @contextlib.asynccontextmanager
    async def reserve_read(self) -> AsyncIterator[None]:
        """Wait for a slot, in the order of the calls. An exception in the body counts as an overload."""
        self._waiters.append(waiter := asyncio.get_running_loop().create_future())
        self._grant_slots()
        try:
            await waiter
        except asyncio.CancelledError:
            if not waiter.cancelled():
                self._release_slot()
            raise
        start_time, pause_seconds = time.monotonic(), 0.0
        try:
            yield
        except Exception:
            self._adjust_window(start_time, is_overloaded=True)
            raise
        else:
            self._adjust_window(start_time, self.measure_queue_seconds(start_time) > MAX_QUEUE_SECONDS)
            # One slow read, as at the end of an outage, causes no pause.
            previous_latency, self._last_latency = self._last_latency, time.monotonic() - start_time
            pause_seconds = min(previous_latency, self._last_latency) * (1 / self._window - 1)
        finally:
            if pause_seconds > 0:
                pause_seconds = min(pause_seconds, MAX_PAUSE_SECONDS) * random.uniform(0.5, 1.5)
                asyncio.get_running_loop().call_later(pause_seconds, self._release_slot)
            else:
                self._release_slot()

    def _adjust_window(self, start_time: float, is_overloaded: bool) -> None:
        if not is_overloaded:
            self._window = min(self._window + WINDOW_STEP * min(self._window, 1), MAX_WINDOW)
        elif start_time >= self._decrease_time:
            self._window, self._decrease_time = max(self._window / 2, MIN_WINDOW), time.monotonic()

    def _release_slot(self) -> None:
        self._running_count -= 1
        self._grant_slots()

    def _grant_slots(self) -> None:
        while self._waiters and self._running_count < max(1, int(self._window)):
            if not (waiter := self._waiters.popleft()).done():
                self._running_count += 1
                waiter.set_result(None)
