"""The copies on one disk. Each is a file with the object's exact bytes, under the object's key."""

import asyncio
import contextlib
import logging
import os
import secrets
import shutil
from collections.abc import Callable, Coroutine, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from weakref import WeakValueDictionary

import xxhash

from chainfill.metastore.manifest import ObjectBlob
from chainfill.runtime.files import write_file
from chainfill.runtime.key_derivation import derive_key
from chainfill.storage.errors import CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.format.layout import compute_checksum
from chainfill.storage.object_store.local import Block, DirectoryStore
from chainfill.storage.object_store.replicated.messages import Deletion, Inventory, NodeStatus
from chainfill.storage_node.deletion_fence import DeletionFence

logger = logging.getLogger(__name__)

DISK_ID_FILE = "disk-id"
DISK_ID_BYTES = 6
RESERVED_BYTES = 1 << 30
RESERVED_SHARE = 0.02
"""The smaller of the two stays free, since etcd may be on the same disk."""
MAX_CONCURRENT_WRITES = 32
"""Each holds a thread and one block. Enough that a paused machine's stalled uploads leave some free."""

ReceiveBlock = Callable[[int], Coroutine[Any, Any, bytes]]
"""Given the number of bytes that an object still lacks, returns at least one of them."""


def pull_blocks(size: int, receive_block: ReceiveBlock, loop: asyncio.AbstractEventLoop) -> Iterator[bytes]:
    """Yield the content to a writer thread as it arrives."""
    while size > 0:
        block = asyncio.run_coroutine_threadsafe(receive_block(size), loop).result()
        size -= len(block)
        yield block


def _check_blocks(blob: ObjectBlob, blocks: Iterable[Block]) -> Iterator[Block]:
    """Raise after the last of `blocks` unless they are intact."""
    digest = xxhash.xxh3_64()
    for block in blocks:
        digest.update(block)
        yield block
    if digest.intdigest() != blob.checksum:
        raise ObjectStoreError(blob.key, f"its {blob.size} bytes arrived damaged")


class Disk:
    def __init__(self, directory: Path, node_name: str) -> None:
        self._node_name = node_name
        self._directory = directory
        self._id_path = directory / DISK_ID_FILE
        if not self._read_id():
            write_file(self._id_path, secrets.token_hex(16).encode())
        self.id = self._read_id()
        self.files = DirectoryStore(directory)
        self._incarnation = secrets.token_hex(8)
        self._fence = DeletionFence(self._incarnation)
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._pending_bytes = 0
        self.corrupt_keys: set[str] = set()
        """Of the damaged files that could not be deleted. They count as missing."""
        self._writers = ThreadPoolExecutor(MAX_CONCURRENT_WRITES)

    def is_present(self) -> bool:
        """False once the directory was erased, replaced or unmounted under this process."""
        return self._read_id() == self.id

    def get_status(self) -> NodeStatus:
        usage = shutil.disk_usage(self._directory)
        reserved_bytes = min(RESERVED_BYTES, int(RESERVED_SHARE * usage.total))
        free_bytes = usage.free - reserved_bytes - self._pending_bytes
        is_read_only = bool(os.statvfs(self._directory).f_flag & os.ST_RDONLY)
        return NodeStatus(
            self.id, self._incarnation, 0 if is_read_only else free_bytes, self._pending_bytes, is_read_only
        )

    async def take_inventory(self, prefix: str) -> Inventory:
        """List the directory `prefix`. A chain key also stands for all namespaces of that chain."""
        status, version = self.get_status(), self._fence.version
        directories = [
            prefix,
            *(path.name for path in self._directory.iterdir() if path.name.startswith(f"{prefix}.")),
        ]
        keys = frozenset([key for directory in directories for key in await self.files.list_keys(directory)])
        return Inventory(status, version, keys - {DISK_ID_FILE} - self.corrupt_keys)

    async def store_copy(self, blob: ObjectBlob, blocks: Iterable[Block]) -> None:
        """Return once the disk has a verified and synced copy. A thread reads `blocks` if it needs them."""
        if self.get_status().free_bytes < blob.size and not (self._directory / blob.key).exists():
            raise ObjectStoreError(blob.key, f"the disk has no space for {blob.size} bytes")
        self._pending_bytes += blob.size
        try:
            async with self._get_lock(blob.key):
                if await self._check_copy(blob):
                    # Its writer may have been killed between the rename and the sync.
                    await self.files.sync_directory(blob.key)
                else:
                    await asyncio.get_running_loop().run_in_executor(
                        self._writers, self.files.write_blocks, blob.key, _check_blocks(blob, blocks)
                    )
                self.corrupt_keys.discard(blob.key)
                self._fence.record_confirmation(blob.key)
        finally:
            self._pending_bytes -= blob.size

    async def verify_copy(self, blob: ObjectBlob) -> None:
        async with self._get_lock(blob.key):
            if not await self._check_copy(blob):
                raise MissingObjectError(blob.key)

    async def delete_copies(self, deletion: Deletion) -> None:
        for key in deletion.keys:
            async with self._get_lock(key):
                if self._fence.admit_deletion(key, deletion.version):
                    await self.files.delete([key])

    async def _check_copy(self, blob: ObjectBlob) -> bool:
        """Return whether the copy is intact. A damaged one is deleted, so that the leader replaces it."""
        try:
            # One more byte shows a file that is too long.
            await self.files.read_blob(
                blob, 0, blob.size + 1, lambda data: compute_checksum(data) == blob.checksum
            )
        except MissingObjectError:
            return False
        except CorruptObjectError as error:
            logger.error("Discarding the copy of %s", error)
            if blob.key not in self.corrupt_keys:
                self.corrupt_keys.add(blob.key)
                self._incarnation = secrets.token_hex(8)
            with contextlib.suppress(ObjectStoreError):
                await self.files.delete([blob.key])
                self.corrupt_keys.discard(blob.key)
            return False
        return True

    def _get_lock(self, key: str) -> asyncio.Lock:
        return self._locks.setdefault(key, asyncio.Lock())

    def _read_id(self) -> int:
        """A damaged file, or a clone on another node, gives another id. Its copies are then verified."""
        try:
            content = self._id_path.read_bytes()
        except FileNotFoundError:
            return 0
        return int.from_bytes(derive_key(content.hex(), self._node_name)[:DISK_ID_BYTES])
