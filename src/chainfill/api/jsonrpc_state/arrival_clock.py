"""Bounds how long a message has waited in its socket, as it does while the process is paused."""

import asyncio
import time
from collections import deque

TICK_SECONDS = 0.25
TICK_COUNT = 3
"""The event loop reads the sockets between two ticks, and a message can reach its task after a third."""


class ArrivalClock:
    def __init__(self) -> None:
        self._tick_times = deque([time.monotonic()], TICK_COUNT)

    def get_earliest_time(self) -> float:
        """Return the earliest monotonic time at which a message that was just read can have arrived."""
        return self._tick_times[0]

    async def run(self) -> None:
        while True:
            self._tick_times.append(time.monotonic())
            await asyncio.sleep(TICK_SECONDS)
