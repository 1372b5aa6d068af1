"""Private, atomic and durable file operations."""

import contextlib
import os
import resource
import secrets
import shutil
from pathlib import Path

MAX_OPEN_FILES = 1 << 17


def raise_open_file_limit() -> None:
    """Every worker and subscriber holds sockets on the servers, which inherit a usual soft limit of 1,024."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = MAX_OPEN_FILES if hard_limit == resource.RLIM_INFINITY else min(hard_limit, MAX_OPEN_FILES)
    with contextlib.suppress(ValueError):  # macOS has a lower limit than the one that it reports.
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, limit), hard_limit))


def sync_path(path: Path) -> None:
    """Flush a file, or the entries of a directory, to the disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(path: Path) -> None:
    """Create `path` and its parents durably. `path` itself is accessible only to its owner."""
    missing = [directory for directory in (path, *path.parents) if not directory.exists()]
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    for directory in missing:
        sync_path(directory.parent)


def clear_directory(path: Path) -> None:
    """Leave `path` as an empty directory. An existing one is kept, because it may be a mount point."""
    create_directory(path)
    for entry in path.iterdir():
        if entry.is_dir() and not entry.is_symlink():
            shutil.rmtree(entry)
        else:
            entry.unlink()


def write_file(
    path: Path, content: bytes, is_durable: bool = True, has_concurrent_writers: bool = False
) -> None:
    """Replace `path` atomically with a file that only its owner can read.

    Unchanged content is not written again, so a restart needs no free disk space.
    """
    if path.is_file() and path.read_bytes() == content:
        return
    create_directory(path.parent)
    writer_suffix = f".{secrets.token_hex(4)}" if has_concurrent_writers else ""
    temporary_path = path.with_name(f"{path.name}{writer_suffix}.tmp")
    try:
        with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
            file.write(content)
        if is_durable:
            sync_path(temporary_path)
        temporary_path.replace(path)
    except OSError:
        with contextlib.suppress(OSError):
            temporary_path.unlink()
        raise
    if is_durable:
        sync_path(path.parent)
