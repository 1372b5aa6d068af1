"""What the supervisor knows about the files of an etcd member."""

import os
from pathlib import Path

import msgspec

from chainfill.runtime.files import create_directory, write_file
from chainfill.supervisor.binaries import Version

BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class DiskOwner(msgspec.Struct, frozen=True):
    """The member that has last voted with a disk. It is deleted with the member's log."""

    member_id: int
    boot_id: str
    """Empty outside Linux."""
    directory_id: tuple[int, int]
    """The device and the inode of the node's directory. Containers on one machine share `boot_id`."""
    cluster_version: Version

    def has_stopped(self, node_directory: Path) -> bool:
        """Tell whether it held the lock that this process holds. A copy's original may still run."""
        is_same_kernel = bool(self.boot_id) and self.boot_id == read_boot_id()
        return is_same_kernel and self.directory_id == read_directory_id(node_directory)


def read_directory_id(directory: Path) -> tuple[int, int]:
    status = directory.stat()
    return status.st_dev, status.st_ino


def read_boot_id() -> str:
    return BOOT_ID_PATH.read_text() if BOOT_ID_PATH.exists() else ""


def read_disk_owner(data_directory: Path) -> DiskOwner | None:
    try:
        return msgspec.json.decode((data_directory / "member" / "owner.json").read_bytes(), type=DiskOwner)
    except (OSError, msgspec.DecodeError):
        return None


def write_disk_owner(data_directory: Path, owner: DiskOwner) -> None:
    write_file(data_directory / "member" / "owner.json", msgspec.json.encode(owner))


class EtcdDisk:
    """Detects that the files of a running member were erased, moved or replaced. Create it before the start.

    etcd keeps writing to the unlinked files, and acknowledges entries that no restart would find.
    """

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
