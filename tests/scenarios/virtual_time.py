"""A clock that advances only while the event loop is idle, so that timeouts of minutes take no time.

`install_clock` changes the whole process, and must precede the import of every module that binds a clock.
"""

import asyncio
import contextlib
import selectors
import time
from concurrent.futures import Future, ThreadPoolExecutor

START_UNIX_TIME = 1_800_000_000
ITERATION_SECONDS = 1e-5
"""Each iteration of the loop takes this long, so that a task that never sleeps does not stop the clock."""


class Clock:
    seconds = 1_000.0


class _Selector(selectors.DefaultSelector):
    def select(self, timeout=None):
        # All peers run on this loop, and a loopback socket is readable as soon as `send` has returned.
        events = super().select(0)
        Clock.seconds += ITERATION_SECONDS + (0 if events else timeout)
        return events


def _run_inline(_executor, function, /, *arguments, **options):
    future = Future()
    try:
        future.set_result(function(*arguments, **options))
    except Exception as error:
        future.set_exception(error)
    return future


def install_clock():
    """Replace the clocks of `time`, and run the work of thread pools on the calling thread."""
    time.monotonic = lambda: Clock.seconds
    time.clock_gettime = lambda _: Clock.seconds
    time.time = lambda: START_UNIX_TIME + Clock.seconds
    time.time_ns = lambda: int(time.time() * 1e9)
    time.thread_time = lambda: 0.0
    ThreadPoolExecutor.submit = _run_inline

    from chainfill.runtime import thread_clock

    thread_clock.read_runnable_seconds = time.thread_time


def create_loop():
    return asyncio.SelectorEventLoop(_Selector())


def run_in_virtual_time(coroutine):
    """The remaining tasks are abandoned, so the process must exit afterwards."""
    return create_loop().run_until_complete(coroutine)


@contextlib.asynccontextmanager
async def run_in_background(coroutine):
    """An exception of `coroutine` ends the block."""
    async with asyncio.TaskGroup() as group:
        task = group.create_task(coroutine)
        yield
        task.cancel()
