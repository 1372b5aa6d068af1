"""The part of an export's partition that its client has yet to take."""

import asyncio
import contextlib
import os
import tempfile
from collections import deque
from collections.abc import Iterable
from pathlib import Path
from typing import IO

from chainfill.query.errors import UnavailableError

CHUNK_BYTES = 1 << 20


class UnsentData:
    """A queue of chunks. Those that were appended before the last `spool` are in a temporary file."""

    def __init__(self) -> None:
        self._chunks: deque[memoryview] = deque()
        self._file: IO[bytes] | None = None
        self._read_offset = 0

    @property
    def memory_size(self) -> int:
        return sum(map(len, self._chunks))

    def append_buffers(self, buffers: Iterable[bytes | memoryview]) -> None:
        for buffer in buffers:
            view = memoryview(buffer)
            self._chunks += (view[start : start + CHUNK_BYTES] for start in range(0, len(view), CHUNK_BYTES))

    async def take_chunk(self) -> bytes | memoryview:
        """Return an empty chunk at the end. A `memoryview` keeps its whole buffer alive."""
        if self._file is not None and self._read_offset < self._file.tell():
            chunk = await asyncio.to_thread(os.pread, self._file.fileno(), CHUNK_BYTES, self._read_offset)
            self._read_offset += len(chunk)
            return chunk
        return self._chunks.popleft() if self._chunks else b""

    async def spool(self, directory: Path) -> None:
        def write_chunks(file: IO[bytes] | None, chunks: deque[memoryview]) -> IO[bytes]:
            file = file or tempfile.TemporaryFile(dir=directory)  # noqa: SIM115 (`close` closes it)
            file.writelines(chunks)
            file.flush()
            return file

        if self._chunks:
            chunks, self._chunks = self._chunks, deque()
            try:
                self._file = await asyncio.to_thread(write_chunks, self._file, chunks)
            except OSError as error:
                raise UnavailableError(f"Cannot write a temporary file: {error.strerror}") from None

    def close(self) -> None:
        self._chunks.clear()
        if self._file is not None:
            with contextlib.suppress(OSError):  # The flush after a failed write fails again.
                self._file.close()
