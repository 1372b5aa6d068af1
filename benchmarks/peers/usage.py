"""Samples wall time, CPU time and memory in the same way for every indexer."""

import contextlib
import threading
import time

import psutil

SAMPLE_INTERVAL = 0.1
SAMPLES_PER_MEMORY_SAMPLE = 5
"""Reading the proportional set size walks the page tables, which slows the process down."""


class UsageMonitor:
    """Covers each `BackgroundProcess` with its descendants. The clock starts at `start_time`.

    Memory is the proportional set size, which counts PostgreSQL's shared buffers and forked pages once.
    Of a process that exits, up to `SAMPLE_INTERVAL` of its time is not counted.
    """

    def __init__(self, start_time, *commands):
        self.wall_seconds = None
        self.peak_bytes = 0
        self._start_time = start_time
        self._commands = commands
        self._cpu_seconds = {}
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self.wall_seconds = time.time() - self._start_time
        self._stopped.set()
        self._thread.join()
        self._sample(include_memory=True)

    @property
    def cpu_seconds(self):
        return sum(self._cpu_seconds.values())

    def _run(self):
        sample_count = 0
        while not self._stopped.wait(SAMPLE_INTERVAL):
            sample_count += 1
            self._sample(include_memory=sample_count % SAMPLES_PER_MEMORY_SAMPLE == 0)

    def _sample(self, include_memory):
        total_bytes = 0
        for command in self._commands:
            for process in command.list_processes():
                with contextlib.suppress(psutil.NoSuchProcess):
                    times = process.cpu_times()
                    self._cpu_seconds[process] = times.user + times.system
                    if include_memory:
                        total_bytes += process.memory_full_info().pss
        self.peak_bytes = max(self.peak_bytes, total_bytes)
