"""Hands an object to the storage nodes of this machine in memory, where a socket would copy it five times.

A node checks the bytes that it has read, so a writer may reuse the memory at any time.
See journal/backfill-roofline.md.
"""

import contextlib
import os
from collections.abc import Iterator
from typing import BinaryIO

from msgspec import Struct

MIN_SHARED_BYTES = 1 << 20
MAX_IDLE_BYTES = 32 << 20
"""Of the memory files that a writer keeps. Allocating their pages takes three times as long as the copy."""


class SharedContent(Struct, frozen=True):
    process_id: int
    descriptor: int
    inode: int

    def open_file(self) -> BinaryIO:
        """Raises `OSError` if the writer is in another process namespace, or may not be inspected."""
        path = f"/proc/{self.process_id}/fd/{self.descriptor}"
        if os.stat(path).st_ino != self.inode:
            raise FileNotFoundError(path)
        return open(path, "rb", buffering=0)


class MemoryFiles:
    def __init__(self) -> None:
        self._idle_files: list[tuple[int, int]] = []
        """The size and the descriptor of each, in ascending order."""

    def close(self) -> None:
        while self._idle_files:
            os.close(self._idle_files.pop()[1])

    @contextlib.contextmanager
    def share_content(self, data: bytes) -> Iterator[SharedContent]:
        """The file starts with `data`, and may be longer."""
        size, descriptor = self._idle_files.pop() if self._idle_files else (0, os.memfd_create("object"))
        try:
            offset = 0
            while offset < len(data):
                offset += os.pwrite(descriptor, memoryview(data)[offset:], offset)
            yield SharedContent(os.getpid(), descriptor, os.fstat(descriptor).st_ino)
        finally:
            self._idle_files = sorted([*self._idle_files, (max(size, len(data)), descriptor)])
            while sum(size for size, _ in self._idle_files) > MAX_IDLE_BYTES:
                os.close(self._idle_files.pop(0)[1])
