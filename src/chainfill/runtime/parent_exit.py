"""Ties a child process to its parent."""

import ctypes
import os
import signal
import sys

_PR_SET_PDEATHSIG = 1
_libc = ctypes.CDLL(None)


def exit_with_parent(parent_pid: int) -> None:
    """Have Linux kill this process when its parent dies, so that no orphan keeps a port or a database."""
    if sys.platform == "linux":
        _libc.prctl(_PR_SET_PDEATHSIG, int(signal.SIGKILL))
    if os.getppid() != parent_pid:
        os._exit(1)
