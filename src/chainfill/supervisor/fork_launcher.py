"""Starts the fork server's process. It imports little, so it can run before the command's imports."""

import os
import signal
import socket
import subprocess
import sys

from chainfill.runtime.heap import MMAP_THRESHOLD_BYTES, TRIM_THRESHOLD_BYTES
from chainfill.runtime.parent_exit import exit_with_parent

DEFAULT_ENVIRONMENT = {
    "MALLOC_MMAP_THRESHOLD_": str(MMAP_THRESHOLD_BYTES),
    "MALLOC_TRIM_THRESHOLD_": str(TRIM_THRESHOLD_BYTES),
    "MALLOC_ARENA_MAX": "2",
    # Transparent huge pages for the heap save TLB misses and page faults. See journal/worker-cpu.md.
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
    # Parallelism comes from processes. A pool with one thread per core in each of them only costs memory.
    "OPENBLAS_NUM_THREADS": "1",
    "NUMBA_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "2",
    "ARROW_IO_THREADS": "2",
    "TOKIO_WORKER_THREADS": "2",
}

LaunchedServer = tuple[subprocess.Popen[bytes], socket.socket]

_prelaunched_servers: list[LaunchedServer] = []


def prelaunch_fork_server() -> None:
    """Let the next `launch_fork_server` return a process that has been importing its modules meanwhile."""
    _prelaunched_servers.append(launch_fork_server())


def launch_fork_server() -> LaunchedServer:
    if _prelaunched_servers:
        return _prelaunched_servers.pop()
    environment, parent_pid = DEFAULT_ENVIRONMENT | os.environ, os.getpid()
    environment.pop("CHAINFILL_SECRET", None)
    connection, server_end = socket.socketpair()
    with server_end:
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "chainfill.supervisor.fork_server", str(server_end.fileno())],
            stdin=subprocess.DEVNULL,
            # On a terminal, output that bypassed the supervisor would garble its progress bars.
            stderr=subprocess.PIPE if sys.stderr.isatty() else None,
            pass_fds=[server_end.fileno()],
            env=environment,
            preexec_fn=lambda: _prepare_child(parent_pid),
        )
    return process, connection


def _prepare_child(parent_pid: int) -> None:
    exit_with_parent(parent_pid)
    # Ctrl-C reaches the whole process group, and the supervisor decides the order of stopping.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
