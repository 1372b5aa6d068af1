"""When glibc returns freed memory to the system. See journal/worker-cpu.md."""

import ctypes
import gc
import resource

TRIM_RESIDENT_BYTES = 432 << 20
"""Leaves room under a worker's 512 MiB for what it allocates until the next check."""
TRIM_INTERVAL_BYTES = 4 << 20
COLLECTION_INTERVAL_BYTES = 512 << 20
"""Python schedules its full collections by object count, and a few objects in a cycle can hold megabytes."""

MMAP_THRESHOLD_BYTES = 32 << 20
"""glibc's maximum. By default it maps each large buffer anew, and the page faults cost ten times the copy."""
TRIM_THRESHOLD_BYTES = 128 << 20

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8


class Heap:
    """Keeps freed memory, since faulting it in again costs more than parsing, up to a resident size."""

    def __init__(self, max_resident_bytes: int = TRIM_RESIDENT_BYTES) -> None:
        # Deferred: the fork server's launcher reads the thresholds before anything else is imported.
        import platform

        import psutil

        from chainfill.runtime.shared_memory import count_shared_bytes

        self._untrimmed_bytes = self._uncollected_bytes = 0
        self._max_resident_bytes = max_resident_bytes
        self._count_shared_bytes = count_shared_bytes
        self._process = psutil.Process()
        self._libc = ctypes.CDLL(None) if platform.libc_ver()[0] == "glibc" else None
        if self._libc is not None:
            self._libc.mallopt(_M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES)
            self._libc.mallopt(_M_TRIM_THRESHOLD, TRIM_THRESHOLD_BYTES)
            # `malloc_trim` leaves the free end of each thread's own arena resident.
            self._libc.mallopt(_M_ARENA_MAX, 1)

    def record_parsed_bytes(self, byte_count: int) -> None:
        """Free memory at intervals of the work done."""
        self._uncollected_bytes += byte_count
        if self._uncollected_bytes >= COLLECTION_INTERVAL_BYTES:
            self._uncollected_bytes = 0
            gc.collect()
        self._untrimmed_bytes += byte_count
        if self._untrimmed_bytes >= TRIM_INTERVAL_BYTES:
            self._untrimmed_bytes = 0
            self.trim_if_large()

    def trim_if_large(self) -> None:
        """Release the gaps between allocations, which can reach half the size of the memory in use."""
        # The peak size costs one system call, and the current one a read of /proc.
        if (
            self._libc is not None
            and resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10 > self._max_resident_bytes
            and self._process.memory_info().rss - self._count_shared_bytes() > self._max_resident_bytes
        ):
            self._libc.malloc_trim(0)
