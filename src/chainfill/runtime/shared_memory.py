"""Immutable byte arrays of which the processes of a machine hold one copy.

An array is a sealed memfd: the kernel refuses every change to it, and frees it with its last holder. Its
name contains its key, which must be a hash of all that determines its content. Each holder has an empty file
`KEY/PID-DESCRIPTOR` in a directory, by which others find the memfd in /proc. These files are only hints: a
wrong, stale or missing one costs a second copy. Without memfds, each process has its own.
"""

import asyncio
import ctypes
import fcntl
import logging
import mmap
import os
import time
import weakref
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

logger = logging.getLogger(__name__)

Bytes = NDArray[np.uint8]

OPEN_ATTEMPTS = 5
POLL_SECONDS = 0.01
HEARTBEAT_SECONDS = 0.25
BUILDER_TIMEOUT_SECONDS = 2.0
"""A process that builds an array and is silent for this long may be paused, so it is not awaited."""

# Some builds of Python, such as conda-forge's, lack `os.memfd_create` and these constants.
_MFD_CLOEXEC_ALLOW_SEALING = 0x3
_F_ADD_SEALS, _F_GET_SEALS = 1033, 1034
_SEAL_SHRINK_GROW_WRITE = 0xE
_MAP_POPULATE = getattr(mmap, "MAP_POPULATE", 0)

_held_sizes: dict[int, int] = {}
"""By descriptor."""


def count_shared_bytes() -> int:
    """Return the part of this process's resident size that is in shared arrays."""
    return sum(_held_sizes.copy().values())


def _get_name(key: str) -> str:
    return f"chainfill-{key}"


def _is_memfd_of(path: str, key: str) -> bool:
    with suppress(OSError):
        return os.readlink(path) == f"/memfd:{_get_name(key)} (deleted)"
    return False


def _create_memfd(key: str) -> int:
    libc = ctypes.CDLL(None, use_errno=True)
    if not hasattr(libc, "memfd_create"):
        raise OSError("this system has no memfd_create")
    descriptor: int = libc.memfd_create(_get_name(key).encode(), _MFD_CLOEXEC_ALLOW_SEALING)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


def _release_memfd(descriptor: int, holder_path: Path) -> None:
    del _held_sizes[descriptor]
    with suppress(OSError):
        holder_path.unlink()
        holder_path.parent.rmdir()
    os.close(descriptor)


def _open_in_directory(directory: Path, path: Path, flags: int) -> int:
    """Create `directory` and open `path`. Another process may remove the empty directory in between."""
    for _ in range(OPEN_ATTEMPTS):
        with suppress(FileNotFoundError):
            directory.mkdir(parents=True, exist_ok=True)
            return os.open(path, flags, 0o600)
    raise FileNotFoundError(f"cannot open {path} in {OPEN_ATTEMPTS} attempts")


def _list_holders(directory: Path) -> list[str]:
    """Return the /proc path of each holder's memfd, and delete the files of those that have none."""
    paths = []
    with suppress(OSError):
        for name in os.listdir(directory):
            pid, _, descriptor = name.partition("-")
            if _is_memfd_of(path := f"/proc/{pid}/fd/{descriptor}", directory.name):
                paths.append(path)
            else:
                with suppress(OSError):
                    (directory / name).unlink()
    return paths


class SharedMemory:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._mappings: weakref.WeakValueDictionary[str, mmap.mmap] = weakref.WeakValueDictionary()
        self._has_swept = self._has_warned = False

    def find_array(self, key: str, size: int) -> Bytes | None:
        """Return the read-only array of `key` if a process holds it. It is held while a view of it lives."""
        if (mapping := self._mappings.get(key)) is not None:
            return np.frombuffer(mapping, np.uint8)
        for path in _list_holders(self._directory / key):
            with suppress(OSError), ExitStack() as stack:
                # The holder may have reused the descriptor since, so the checks apply to the opened file.
                descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOCTTY)
                stack.callback(os.close, descriptor)
                status = os.fstat(descriptor)
                if (
                    _is_memfd_of(f"/proc/self/fd/{descriptor}", key)
                    and not _SEAL_SHRINK_GROW_WRITE & ~fcntl.fcntl(descriptor, _F_GET_SEALS)
                    and (status.st_size, status.st_uid) == (size, os.geteuid())
                ):
                    return self._hold_memfd(key, size, descriptor)
        return None

    async def obtain_array(self, key: str, size: int, fill: Callable[[Bytes], object]) -> Bytes:
        """Find the array, or else build it: `fill` gets `size` zero bytes in a thread, and keeps no view."""
        if not self._has_swept:
            self._has_swept = True
            await asyncio.to_thread(self._delete_stale_holders)
        heartbeat, heartbeat_time = None, time.monotonic()
        while (array := self.find_array(key, size)) is None:
            with ExitStack() as stack:
                try:
                    lock = _open_in_directory(self._directory / key, self._directory / key, os.O_RDONLY)
                    stack.callback(os.close, lock)
                    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                except BlockingIOError:
                    if heartbeat != (heartbeat := os.fstat(lock).st_mtime_ns):
                        heartbeat_time = time.monotonic()
                    may_build = time.monotonic() - heartbeat_time > BUILDER_TIMEOUT_SECONDS
                except OSError:
                    may_build = True
                else:
                    may_build = True
                if may_build:
                    return await self._build_array(key, size, fill)
            await asyncio.sleep(POLL_SECONDS)
        return array

    async def _build_array(self, key: str, size: int, fill: Callable[[Bytes], object]) -> Bytes:
        future = asyncio.get_running_loop().run_in_executor(None, self._create_array, key, size, fill)
        while not (await asyncio.wait([future], timeout=HEARTBEAT_SECONDS))[0]:
            with suppress(OSError):
                os.utime(self._directory / key)
        return future.result()

    def _create_array(self, key: str, size: int, fill: Callable[[Bytes], object]) -> Bytes:
        """Another process may finish the array just before this one has the lock, or while it is paused."""
        if (array := self.find_array(key, size)) is not None:
            return array
        try:
            with ExitStack() as stack:
                descriptor = _create_memfd(key)
                stack.callback(os.close, descriptor)
                os.ftruncate(descriptor, size)
                mapping = mmap.mmap(descriptor, size, mmap.MAP_SHARED | _MAP_POPULATE)
                fill(np.frombuffer(mapping, np.uint8))
                mapping.close()
                fcntl.fcntl(descriptor, _F_ADD_SEALS, _SEAL_SHRINK_GROW_WRITE)
                array = self.find_array(key, size)
                return self._hold_memfd(key, size, descriptor) if array is None else array
        except OSError as error:
            self._warn_once(error)
        fill(array := np.zeros(size, np.uint8))
        return array

    def _hold_memfd(self, key: str, size: int, descriptor: int) -> Bytes:
        # Before Linux 6.7, a sealed memfd allows only private mappings. They share its pages all the same.
        mapping = mmap.mmap(descriptor, size, mmap.MAP_PRIVATE | _MAP_POPULATE, mmap.PROT_READ)
        descriptor = os.dup(descriptor)
        holder_path = self._directory / key / f"{os.getpid()}-{descriptor}"
        _held_sizes[descriptor] = size
        weakref.finalize(mapping, _release_memfd, descriptor, holder_path)
        self._mappings[key] = mapping
        try:
            os.close(_open_in_directory(holder_path.parent, holder_path, os.O_WRONLY | os.O_CREAT))
        except OSError as error:
            self._warn_once(error)
        return np.frombuffer(mapping, np.uint8)

    def _delete_stale_holders(self) -> None:
        for directory in self._directory.glob("*"):
            if not _list_holders(directory):
                with suppress(OSError):
                    directory.rmdir()

    def _warn_once(self, error: OSError) -> None:
        if not self._has_warned:
            self._has_warned = True
            logger.warning(
                "Cannot share memory through %s, so more of it is used: %s", self._directory, error
            )
