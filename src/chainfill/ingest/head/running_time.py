"""A clock that stops while the process is paused or its event loop is blocked.

The head proceeds without an endpoint that has not answered for some time. Each such timeout uses this clock,
because the endpoint can only answer while requests are sent and responses are read.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from weakref import WeakKeyDictionary

TICK_SECONDS = 0.1
MAX_TICK_SECONDS = 2 * TICK_SECONDS
"""A longer interval between two ticks counts as this long."""
MAX_TIMER_SECONDS = 3_600.0


class _RunningClock:
    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self._seconds = self._tick_time = loop.time()
        self._record_tick(loop)

    def get_time(self, now: float) -> float:
        return self._seconds + min(now - self._tick_time, MAX_TICK_SECONDS)

    def _record_tick(self, loop: asyncio.AbstractEventLoop) -> None:
        self._seconds, self._tick_time = self.get_time(now := loop.time()), now
        loop.call_later(TICK_SECONDS, self._record_tick, loop)


_clocks: WeakKeyDictionary[asyncio.AbstractEventLoop, _RunningClock] = WeakKeyDictionary()


def get_running_time() -> float:
    """Return seconds that are comparable only with other results in the same event loop."""
    loop = asyncio.get_running_loop()
    if (clock := _clocks.get(loop)) is None:
        clock = _clocks[loop] = _RunningClock(loop)
    return clock.get_time(loop.time())


@contextlib.asynccontextmanager
async def limit_running_time(timeout_seconds: float) -> AsyncIterator[Callable[[], None]]:
    """Like `asyncio.timeout`, in running time. The context is a function that restarts the timeout."""
    loop, start_time = asyncio.get_running_loop(), get_running_time()

    timer: asyncio.Handle

    def restart_timeout() -> None:
        nonlocal start_time
        start_time = get_running_time()

    def check_deadline() -> None:
        nonlocal timer
        if (seconds := start_time + timeout_seconds - get_running_time()) > 0:
            timer = loop.call_later(min(max(seconds, TICK_SECONDS), MAX_TIMER_SECONDS), check_deadline)
        else:
            timeout.reschedule(loop.time())

    async with asyncio.timeout(None) as timeout:
        timer = loop.call_soon(check_deadline)
        try:
            yield restart_timeout
        finally:
            timer.cancel()
