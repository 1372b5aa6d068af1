"""The part of an export's partition that its client has yet to take."""

import asyncio
import errno
import functools
import logging
import os
import tempfile
from collections import deque
from collections.abc import Iterable
from pathlib import Path
from typing import IO

logger = logging.getLogger(__name__)

CHUNK_BYTES = 1 << 20


class UnsentData:
    """A queue of chunks. Those that were appended before the last `spool` are in a temporary file."""

    def __init__(self) -> None:
        self._chunks: deque[memoryview] = deque()
        self._file: IO[bytes] | None = None
        self._read_offset = self._file_size = 0

    @property
    def memory_size(self) -> int:
        return sum(map(len, self._chunks))

    def append_buffers(self, buffers: Iterable[bytes | memoryview]) -> None:
        for buffer in buffers:
            view = memoryview(buffer)
            self._chunks += (view[start : start + CHUNK_BYTES] for start in range(0, len(view), CHUNK_BYTES))

    async def take_chunk(self) -> bytes | memoryview:
        """Return an empty chunk at the end. A `memoryview` keeps its whole buffer alive."""
        if self._file is not None and (size := min(self._file_size - self._read_offset, CHUNK_BYTES)):
            chunk = await asyncio.to_thread(os.pread, self._file.fileno(), size, self._read_offset)
            self._read_offset += len(chunk)
            return chunk
        return self._chunks.popleft() if self._chunks else b""

    async def spool(self, directory: Path) -> bool:
        """Return False if the chunks stay in memory, because the disk is full or fails."""

        def write_chunks(descriptor: int, chunks: list[memoryview], offset: int) -> int:
            try:
                for chunk in chunks:
                    if os.pwrite(descriptor, chunk, offset) < len(chunk):
                        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
                    offset += len(chunk)
                return offset
            finally:
                os.close(descriptor)

        if self._chunks:
            try:
                self._file = self._file or tempfile.TemporaryFile(dir=directory, buffering=0)  # noqa: SIM115
                # The thread may outlast `close`, after which the file's descriptor could be another's.
                write = functools.partial(write_chunks, os.dup(self._file.fileno()), list(self._chunks))
                self._file_size = await asyncio.shield(asyncio.to_thread(write, self._file_size))
            except OSError as error:
                logger.info("Cannot write a temporary file, so an export keeps its slot: %s", error)
                return False
            self._chunks.clear()
        return True

    def close(self) -> None:
        self._chunks.clear()
        if self._file is not None:
            self._file.close()
