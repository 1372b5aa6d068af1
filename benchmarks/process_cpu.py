"""The CPU time of a process tree, including that of processes which exit and are never waited for."""

import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

POLL_SECONDS = 0.004
"""A process that exits is undercounted by at most this, for each of its threads."""
POLLS_PER_LISTING = 10
IDLE_SECONDS = 2.0


def list_process_tree(pid):
    pids = [pid]
    with suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            with suppress(OSError):
                pids += [item for child in path.read_text().split() for item in list_process_tree(int(child))]
    return pids


class CpuMeter:
    def __init__(self, root_pid):
        """None selects this process alone, which then needs no polling."""
        self._root_pid = root_pid
        self._seconds = Counter()
        self._pids = []
        self._has_ended = threading.Event()
        self._thread = threading.Thread(target=self._poll_processes)
        self._idle_rate = 0.0

    def __enter__(self):
        self._thread.start()
        _, self._idle_rate, _ = self.measure(lambda: time.sleep(IDLE_SECONDS))
        self._idle_rate /= IDLE_SECONDS
        return self

    def __exit__(self, *_):
        self._has_ended.set()
        self._thread.join()

    def measure(self, run):
        """Return the result of `run`, its CPU seconds less those of an idle tree, and its wall seconds."""
        start_seconds, start_time = self._read_seconds(), time.perf_counter()
        result = run()
        wall_seconds = time.perf_counter() - start_time
        return result, self._read_seconds() - start_seconds - self._idle_rate * wall_seconds, wall_seconds

    def _read_seconds(self):
        if self._root_pid is None:
            return time.process_time()
        self._pids = list_process_tree(self._root_pid)
        self._read_clocks()
        return sum(list(self._seconds.values()))

    def _read_clocks(self):
        for pid in self._pids:
            with suppress(OSError):
                self._seconds[pid] = time.clock_gettime(~pid << 3 | 2)  # As `clock_getcpuclockid` builds it.

    def _poll_processes(self):
        while self._root_pid and not self._has_ended.is_set():
            self._read_seconds()
            for _ in range(POLLS_PER_LISTING):
                time.sleep(POLL_SECONDS)
                self._read_clocks()
