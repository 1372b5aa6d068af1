"""Samples the CPU time and memory of an indexer's processes, by role."""

import contextlib
import re
import threading
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import psutil

from chainfill.testbed.indexer import Indexer

SUPERVISOR_ROLE = "supervisor"


@dataclass
class RoleUsage:
    process_count: int = 0
    """Includes the processes that have exited."""
    cpu_seconds: float = 0
    peak_process_bytes: int = 0
    """The highest resident set size of one process."""


def _read_peak_bytes(pid: int) -> int:
    """Return the kernel's maximum of the resident size, which covers the time between samples, or 0."""
    with contextlib.suppress(OSError):
        if match := re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text()):
            return int(match[1]) << 10
    return 0


class ResourceMonitor:
    """Samples in a thread. Of a process that exits, up to one interval of CPU time is not counted."""

    def __init__(self, indexer: Indexer, interval: float = 0.25) -> None:
        self.peak_total_bytes = 0
        self._indexer = indexer
        self._interval = interval
        self._roles: dict[psutil.Process, str] = {}
        self._cpu_seconds: dict[psutil.Process, float] = {}
        self._peak_bytes: Counter[psutil.Process] = Counter()
        self._lock = threading.Lock()
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_stopped, daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        self._thread.join()
        self.sample()

    def _sample_until_stopped(self) -> None:
        while not self._stopped.wait(self._interval):
            self.sample()

    def sample(self) -> int:
        """Update the usage and return the total resident bytes."""
        with self._lock:
            roles = {}
            with contextlib.suppress(FileNotFoundError):
                roles = {entry["pid"]: entry["role"] for entry in self._indexer.list_processes()}
            total_bytes = 0
            for process in self._indexer.process.list_processes():
                with contextlib.suppress(psutil.NoSuchProcess), process.oneshot():
                    times, resident_bytes = process.cpu_times(), process.memory_info().rss
                    if role := roles.get(process.pid) or roles.get(process.ppid()):
                        self._roles[process] = role
                    self._cpu_seconds[process] = times.user + times.system
                    self._peak_bytes[process] = max(
                        self._peak_bytes[process], resident_bytes, _read_peak_bytes(process.pid)
                    )
                    total_bytes += resident_bytes
            self.peak_total_bytes = max(self.peak_total_bytes, total_bytes)
            return total_bytes

    def get_usage(self) -> dict[str, RoleUsage]:
        usage: dict[str, RoleUsage] = {}
        with self._lock:
            for process, cpu_seconds in self._cpu_seconds.items():
                role = usage.setdefault(self._roles.get(process, SUPERVISOR_ROLE), RoleUsage())
                role.process_count += 1
                role.cpu_seconds += cpu_seconds
                role.peak_process_bytes = max(role.peak_process_bytes, self._peak_bytes[process])
        return dict(sorted(usage.items()))
