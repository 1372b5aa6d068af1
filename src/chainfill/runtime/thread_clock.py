"""Clocks that tell an event loop that has no work from one that has no core."""

import time


def read_runnable_seconds() -> float:
    """Return the time that this thread has run or waited for a core."""
    try:
        with open("/proc/thread-self/schedstat", "rb", buffering=0) as file:
            waiting_nanoseconds = int(file.read(64).split()[1])
    except FileNotFoundError:
        waiting_nanoseconds = 0
    return time.thread_time() + waiting_nanoseconds / 1e9


def read_idle_seconds() -> float:
    """Return a clock that advances only while this thread is blocked."""
    return time.monotonic() - read_runnable_seconds()
