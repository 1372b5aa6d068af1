"""Detects that the files of a running etcd member were erased, moved or replaced.

etcd keeps writing to the unlinked files, and acknowledges entries that no restart would find.
"""

import os
from pathlib import Path

from chainfill.runtime.files import create_directory


class EtcdDisk:
    """Create one for each etcd process, before it starts."""

    def __init__(self, data_directory: Path) -> None:
        self._directory = data_directory / "member"
        create_directory(self._directory)
        self._seen_parts = self._read_parts()

    def has_lost_files(self) -> bool:
        """Tell whether a part that an earlier call has seen is gone, or is another directory."""
        seen_parts = self._seen_parts.copy()
        parts = self._read_parts()
        self._seen_parts = parts | self._seen_parts
        return not seen_parts.items() <= parts.items()

    def _read_parts(self) -> dict[str, object]:
        """etcd holds its `wal` directory open, so the inode numbers are not reused. It replaces its files."""
        parts: dict[str, object] = {}
        for name in (".", "wal"):
            try:
                status = os.stat(self._directory / name)
            except (FileNotFoundError, NotADirectoryError):
                continue
            parts[name] = status.st_dev, status.st_ino
        return parts | {
            pattern: True for pattern in ("wal/*.wal", "snap/db") if any(self._directory.glob(pattern))
        }
