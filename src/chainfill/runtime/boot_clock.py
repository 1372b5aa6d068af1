"""The clock for leases."""

import time


def read_boot_clock() -> float:
    """Unlike `time.monotonic`, this also counts the time for which the machine was suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
