"""A process's view of the registered storage nodes."""

import asyncio
import contextlib
import time

from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.storage_nodes import MAX_MEMBERSHIP_AGE_SECONDS, StorageNode, list_storage_nodes
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task
from chainfill.settings import ReplicatedLocation
from chainfill.storage.errors import ObjectStoreError


class Membership:
    def __init__(self, location: ReplicatedLocation, parent: MetadataStore | None = None) -> None:
        # A client of its own: these reads are slow in a busy worker, and would raise the hedge delay
        # of the reads that find a new leader.
        self.store = create_metadata_store(location.metadata, parent)
        self._first_addresses = location.addresses
        self.nodes: tuple[StorageNode, ...] = ()
        self._read_time = 0.0
        self._boundary = FaultBoundary("The read of the storage nodes")
        self._background_read: asyncio.Task[None] | None = None

    async def close(self) -> None:
        if self._background_read is not None:
            self._background_read.cancel()
        await self.store.close()

    def list_unregistered_nodes(self) -> dict[str, str]:
        """Return the address by name of each of the first storage nodes that has never started."""
        names = {node.name for node in self.nodes}
        return {name: address for name, address in self._first_addresses.items() if name not in names}

    async def get_nodes(self, key: str, max_wait_seconds: float = 0.0) -> tuple[StorageNode, ...]:
        """Return the last list if no newer one arrives in time, since the metadata may have no quorum."""
        if not self.nodes:
            return await self.read_nodes(key)
        is_stale = (
            time.monotonic() - self._read_time > MAX_MEMBERSHIP_AGE_SECONDS or self.list_unregistered_nodes()
        )
        if is_stale and (self._background_read is None or self._background_read.done()):
            self._background_read = spawn_task(self._read_in_background(), self._boundary)
        if is_stale and max_wait_seconds and self._background_read is not None:
            await asyncio.wait([self._background_read], timeout=max_wait_seconds)
        return self.nodes

    async def read_nodes(self, key: str) -> tuple[StorageNode, ...]:
        """Return the current list, or raise an `ObjectStoreError` for `key`."""
        try:
            self.nodes = tuple(await list_storage_nodes(self.store))
        except MetadataUnavailableError as error:
            raise ObjectStoreError(key, f"cannot list the storage nodes: {error}") from None
        self._read_time = time.monotonic()
        return self.nodes

    async def _read_in_background(self) -> None:
        with contextlib.suppress(ObjectStoreError):
            await self.read_nodes("")
