"""Objects as files in a local directory."""

import asyncio
import contextlib
import errno
import fcntl
import mmap
import os
import secrets
import sys
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import BinaryIO, TypeVar

from chainfill.runtime.files import sync_path
from chainfill.storage.errors import CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.object_store.interface import ObjectStore

Result = TypeVar("Result")
Block = bytes | memoryview
"""A view is from `read_aligned_blocks`."""

MIN_DIRECT_WRITE_BYTES = 1 << 20
DIRECT_WRITE_BYTES = 4 << 20
MAX_DURABLE_DIRECTORIES = 1024
"""Each chain writes to a new one every hour."""

_aligned_buffers: list[memoryview] = []


def _read_file_range(path: Path, start: int, stop: int) -> bytes:
    with path.open("rb") as file:
        file.seek(start)
        return file.read(max(0, min(stop, os.fstat(file.fileno()).st_size) - start))


@contextlib.contextmanager
def _borrow_aligned_buffer() -> Iterator[memoryview]:
    try:
        buffer = _aligned_buffers.pop()
    except IndexError:
        pages = mmap.mmap(-1, DIRECT_WRITE_BYTES, mmap.MAP_PRIVATE)
        # Huge pages doubled the write throughput. A kernel that is built without them refuses the advice.
        with contextlib.suppress(OSError):
            pages.madvise(mmap.MADV_HUGEPAGE)
        buffer = memoryview(pages)
    try:
        yield buffer
    finally:
        _aligned_buffers.append(buffer)


def read_aligned_blocks(file: BinaryIO, size: int) -> Iterator[memoryview]:
    """Yield up to `size` bytes of `file` for `write_blocks`. Each block overwrites the previous one."""
    with _borrow_aligned_buffer() as buffer:
        while count := os.readv(file.fileno(), [buffer[:size]]):
            yield buffer[:count]
            size -= count


def read_past_page_cache(path: str | Path, start: int, stop: int) -> bytes:
    """Read a range with O_DIRECT if the file system allows it. The result is short if the file is."""
    offset, parts = start - start % mmap.PAGESIZE, []
    with open(path, "rb", buffering=0) as file:
        with contextlib.suppress(OSError, AttributeError), _borrow_aligned_buffer() as buffer:
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
            while offset < stop:
                view = buffer[: stop - offset + -stop % mmap.PAGESIZE]
                count = os.preadv(file.fileno(), [view], offset)
                parts.append(bytes(view[max(0, start - offset) : min(count, stop - offset)]))
                offset = offset + count if count == len(view) else stop
            return b"".join(parts)
        fcntl.fcntl(file, fcntl.F_SETFL, 0)
        return os.pread(file.fileno(), stop - start, start)


def _write_past_page_cache(descriptor: int, data: Block) -> int:
    """Write the whole pages of `data` with O_DIRECT, as far as the file system allows. Return their size.

    Allocating page cache takes most of the CPU time of a write (journal/direct-replication.md).
    """
    size, written_size = len(data) - len(data) % mmap.PAGESIZE, 0
    if sys.platform != "linux" or size < MIN_DIRECT_WRITE_BYTES:
        return 0
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
    # A failure that is not about O_DIRECT recurs when the caller writes the rest.
    with contextlib.suppress(OSError):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | os.O_DIRECT)
        if isinstance(data, memoryview):
            written_size = os.write(descriptor, data[:size])
        else:
            with _borrow_aligned_buffer() as buffer:
                while chunk := memoryview(data)[written_size:size][: len(buffer)]:
                    buffer[: len(chunk)] = chunk
                    written_size += os.write(descriptor, buffer[: len(chunk)])
    fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)
    return written_size


class DirectoryStore(ObjectStore):
    def __init__(self, root: Path) -> None:
        self._root = root.absolute()
        self.is_exclusive = not root.is_symlink() and not root.is_mount()
        self._durable_directories: set[Path] = set()
        self._directory_lock = threading.Lock()
        """Keeps a directory from being removed before a write has created its file there."""

    def get_local_path(self, key: str) -> str:
        return f"{self._root}/{key}"

    async def put(self, key: str, data: bytes) -> None:
        await self._run(key, lambda: self.write_blocks(key, [data]))

    async def get(self, key: str) -> bytes:
        return await self._read(key, (self._root / key).read_bytes)

    async def get_range(self, key: str, start: int, stop: int) -> bytes:
        return await self._read(key, lambda: _read_file_range(self._root / key, start, stop))

    async def delete(self, keys: Sequence[str]) -> None:
        def delete_files() -> None:
            for key in keys:
                (self._root / key).unlink(missing_ok=True)
            for directory in {(self._root / key).parent for key in keys} - {self._root}:
                with self._directory_lock, contextlib.suppress(OSError):
                    directory.rmdir()  # Fails unless it is empty.
                    self._durable_directories.discard(directory)

        if keys:
            await self._run(keys[0], delete_files)

    async def list_keys(self, prefix: str) -> list[str]:
        def list_files() -> list[str]:
            # Not `Path.rglob`, which takes ten times as long. Storage nodes list their files every second.
            offset = len(str(self._root)) + 1
            directories = os.walk(self._root / prefix)
            return sorted(
                f"{directory}/{name}"[offset:] for directory, _, names in directories for name in names
            )

        return await self._run(prefix, list_files)

    async def sync_directory(self, key: str) -> None:
        """Make the name of an existing object durable."""
        await self._run(key, lambda: sync_path((self._root / key).parent))

    def write_blocks(self, key: str, blocks: Iterable[Block]) -> None:
        """The blocking form of `put`. If `blocks` raises, nothing is stored."""
        path = self._root / key
        # A crash leaves the temporary file behind. It is listed, so garbage collection deletes it.
        temporary_path = path.with_name(f"{path.name}.{secrets.token_hex(4)}.tmp")
        try:
            with self._create_file(temporary_path) as file:
                for block in blocks:
                    file.write(memoryview(block)[_write_past_page_cache(file.fileno(), block) :])
                    file.flush()
                os.fsync(file.fileno())
            temporary_path.replace(path)
        finally:
            temporary_path.unlink(missing_ok=True)
        sync_path(path.parent)

    def _create_file(self, path: Path) -> BinaryIO:
        with self._directory_lock:
            self._create_directory(path.parent)
            return path.open("wb")

    def _create_directory(self, path: Path) -> None:
        """Create `path` and sync its ancestors, which another process may have created but not synced."""
        if path in self._durable_directories and path.is_dir():
            return
        path.mkdir(parents=True, exist_ok=True)
        for directory in (path, *path.parents):
            if directory.is_relative_to(self._root):
                sync_path(directory.parent)
        if len(self._durable_directories) >= MAX_DURABLE_DIRECTORIES:
            self._durable_directories.clear()
        self._durable_directories.add(path)

    async def _read(self, key: str, operation: Callable[[], bytes]) -> bytes:
        def read_file() -> bytes:
            try:
                return operation()
            except FileNotFoundError:
                raise MissingObjectError(key) from None
            except OSError as error:
                if error.errno != errno.EIO:
                    raise
                raise CorruptObjectError(key, str(error)) from None

        return await self._run(key, read_file)

    @staticmethod
    async def _run(key: str, operation: Callable[[], Result]) -> Result:
        try:
            return await asyncio.to_thread(operation)
        except OSError as error:
            raise ObjectStoreError(key, str(error)) from error
