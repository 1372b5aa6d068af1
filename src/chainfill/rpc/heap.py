"""When glibc returns freed memory to the system. See journal/worker-cpu.md."""

import ctypes
import platform

import psutil

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3


class Heap:
    """Keeps freed memory, since faulting it in again costs more than parsing, up to a resident size."""

    def __init__(self, max_resident_bytes: int) -> None:
        self._max_resident_bytes = max_resident_bytes
        self._process = psutil.Process()
        self._libc = ctypes.CDLL(None) if platform.libc_ver()[0] == "glibc" else None
        if self._libc is not None:
            self._libc.mallopt(_M_MMAP_THRESHOLD, 32 << 20)
            self._libc.mallopt(_M_TRIM_THRESHOLD, 128 << 20)

    def trim_if_large(self) -> None:
        """Release the gaps between allocations, which can reach half the size of the memory in use."""
        if self._libc is not None and self._process.memory_info().rss > self._max_resident_bytes:
            self._libc.malloc_trim(0)
