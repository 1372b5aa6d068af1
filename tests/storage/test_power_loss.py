"""Real storage nodes lose everything that they have not synced, right after a commit."""

import contextlib
import os
import shutil
import stat
from pathlib import Path

import pytest

from tests.storage.storage_nodes import StorageCluster


class SyncedState:
    """What survives a power loss: the content of synced files, the names in synced directories."""

    def __init__(self, is_ignored):
        self._is_ignored = is_ignored
        self._contents = {}
        self._entries = {}

    def record_fsync(self, descriptor):
        status, path = os.fstat(descriptor), Path(f"/proc/self/fd/{descriptor}")
        if self._is_ignored(status.st_mode):
            return
        if stat.S_ISDIR(status.st_mode):
            entries = {entry.name: (entry.inode(), entry.is_dir()) for entry in os.scandir(path)}
            self._entries.setdefault(status.st_ino, {}).update(entries)
        else:
            self._contents[status.st_ino] = path.read_bytes()

    def write_directory(self, inode, path):
        path.mkdir()
        for name, (entry_inode, is_directory) in self._entries.get(inode, {}).items():
            if is_directory:
                self.write_directory(entry_inode, path / name)
            else:
                (path / name).write_bytes(self._contents.get(entry_inode, b""))


async def count_copies_after_power_loss(directory, monkeypatch, is_ignored):
    state = SyncedState(is_ignored)
    monkeypatch.setattr(os, "fsync", state.record_fsync)
    async with contextlib.aclosing(StorageCluster(directory)) as cluster:
        await cluster.start_nodes("abc")
        await cluster.start_term()
        blobs = await cluster.commit_objects(3)
        for name in "abc":
            state.write_directory((directory / name).stat().st_ino, directory / f"{name}.synced")
        for name in "abc":
            await cluster.stop_node(name)
            shutil.rmtree(directory / name)
            (directory / f"{name}.synced").rename(directory / name)
        await cluster.start_nodes("abc")
        return [len(cluster.list_holders(blob.key)) for blob in blobs]


async def test_committed_objects_keep_a_majority_of_copies(tmp_path, monkeypatch):
    assert min(await count_copies_after_power_loss(tmp_path, monkeypatch, lambda _: False)) >= 2


@pytest.mark.parametrize("is_ignored", [stat.S_ISREG, stat.S_ISDIR])
async def test_missing_fsync_is_detected(tmp_path, monkeypatch, is_ignored):
    assert await count_copies_after_power_loss(tmp_path, monkeypatch, is_ignored) == [0, 0, 0]
