"""Turns off the transparent huge pages that the fork server enables for the heap."""

import ctypes
import sys

_PR_SET_THP_DISABLE = 41


def disable_huge_pages() -> None:
    """For a process with many TLS connections. Each has a 256 KiB buffer, of which it touches a few KiB."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_THP_DISABLE, *map(ctypes.c_ulong, (1, 0, 0, 0)))
