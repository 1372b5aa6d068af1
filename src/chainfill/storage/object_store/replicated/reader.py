"""Hedged reads from the nodes that hold an object."""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable, Coroutine, Sequence
from typing import Any

from chainfill.metastore.manifest import ObjectBlob
from chainfill.metastore.storage_nodes import StorageNode, read_replication_reports
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.storage.errors import MissingObjectError, ObjectStoreError
from chainfill.storage.object_store.replicated.client import StorageClient
from chainfill.storage.object_store.replicated.fan_out import ask_nodes
from chainfill.storage.object_store.replicated.membership import Membership

HEDGE_DELAY_SECONDS = 0.1
HEDGE_BYTES_PER_SECOND = 10e6
FAILOVER_SECONDS = 10.0
"""For this long, a node that failed or was overtaken is asked last."""
MAX_RELOCATION_COUNT = 100_000


class ReplicaReader:
    """A record names the disks of an object's first copies. If none has it any more, all nodes are asked."""

    def __init__(self, client: StorageClient, membership: Membership, local_node: str | None) -> None:
        self._client = client
        self._membership = membership
        self._local_node = local_node
        self._failover_deadlines: dict[str, float] = {}
        self._relocations: dict[str, tuple[int, ...]] = {}
        self._hedged_search_lock = asyncio.Lock()
        """Slow reads search one at a time, since each concurrent search opens a connection to every node."""

    async def read_range(
        self,
        blob: ObjectBlob,
        start: int,
        stop: int,
        is_intact: Callable[[bytes], bool],
        has_local_copy: bool = False,
    ) -> bytes:
        async def read_copy(node: StorageNode) -> bytes:
            data = await self._client.read_copy(node, blob.key, start, stop)
            if not is_intact(data):
                await self._client.verify_copy(node, blob)
                raise ObjectStoreError(blob.key, f"bytes {start} to {stop} from {node.name} arrived damaged")
            return data

        return await self.request_from_holder(blob, read_copy, min(stop, blob.size) - start, has_local_copy)

    async def request_from_holder(
        self,
        blob: ObjectBlob,
        read_copy: Callable[[StorageNode], Coroutine[Any, Any, bytes]],
        size: int,
        has_local_copy: bool = False,
    ) -> bytes:
        """Return the first result of `read_copy`, which reads `size` bytes of the object.

        A local copy is read first, whichever disks `blob` names, so that its node learns of any damage.
        """

        async def read_from_any_holder() -> bytes:
            is_hedge = any(attempts.values())
            async with self._hedged_search_lock if is_hedge else contextlib.nullcontext():
                holder = await self._find_holder(blob.key)
            return await read_copy(holder)

        disk_ids = self._relocations.get(blob.key, blob.disk_ids)
        holders = self._rank_nodes(
            [
                node
                for node in await self._membership.get_nodes(blob.key)
                if node.disk_id in disk_ids or (has_local_copy and node.name == self._local_node)
            ]
        )
        untried: list[StorageNode | None] = [*holders, None]
        hedge_delay = HEDGE_DELAY_SECONDS + size / HEDGE_BYTES_PER_SECOND
        attempts: dict[asyncio.Task[bytes], StorageNode | None] = {}
        search_error: BaseException | None = None
        try:
            while untried or attempts:
                if untried:
                    node = untried.pop(0)
                    attempts[asyncio.create_task(read_copy(node) if node else read_from_any_holder())] = node
                finished, _ = await asyncio.wait(
                    attempts, timeout=hedge_delay if untried else None, return_when=asyncio.FIRST_COMPLETED
                )
                # When every holder is slow, the cause is load, which further requests only raise.
                hedge_delay *= 1 if finished else 4
                for attempt in finished:
                    node = attempts.pop(attempt)
                    if attempt.exception() is None:
                        self._record_overtaken(holders[: holders.index(node)] if node else [])
                        return attempt.result()
                    search_error = search_error if node else attempt.exception()
        finally:
            for attempt in attempts:
                attempt.cancel()
            await asyncio.gather(*attempts, return_exceptions=True)
        assert search_error is not None
        if isinstance(search_error, MissingObjectError) and blob.key in self._relocations:
            # The copy that the search found was corrupt, and is now discarded. There may be another.
            return await self.request_from_holder(blob, read_copy, size)
        raise search_error

    async def _find_holder(self, key: str) -> StorageNode:
        """Raise `MissingObjectError` only if every node that could have a copy says that it has none."""
        draining_errors: dict[int, ObjectStoreError] = {}

        async def check_copy(node: StorageNode) -> None:
            try:
                await self._client.get_status(node)
            except ObjectStoreError as error:
                if node.has_acknowledged_drain:
                    draining_errors[node.disk_id] = error
                # Any other draining disk was dead when an operator gave it up.
                raise MissingObjectError(key) if node.is_draining else error from None
            await self._client.read_copy(node, key, 0, 0)

        holders, errors = await ask_nodes(await self._membership.read_nodes(key), check_copy, bool)
        if len(self._relocations) >= MAX_RELOCATION_COUNT:
            self._relocations.clear()
        if holders:
            self._relocations[key] = tuple(node.disk_id for node in holders)
            return next(iter(holders))
        self._relocations.pop(key, None)
        if names := self._membership.list_unregistered_nodes():
            raise ObjectStoreError(key, f"storage nodes {', '.join(sorted(names))} have not started yet")
        if draining_errors:
            occupied_ids = await self._read_occupied_disk_ids(key)
            errors += (error for disk_id, error in draining_errors.items() if disk_id in occupied_ids)
        raise next(
            (error for error in errors if not isinstance(error, MissingObjectError)), MissingObjectError(key)
        )

    async def _read_occupied_disk_ids(self, key: str) -> set[int]:
        try:
            reports = await read_replication_reports(self._membership.store)
        except MetadataUnavailableError as error:
            raise ObjectStoreError(key, f"cannot tell which disks are drained: {error}") from None
        return {disk_id for report in reports.values() for disk_id in report.occupied_disk_ids}

    def _rank_nodes(self, nodes: Sequence[StorageNode]) -> list[StorageNode]:
        now = time.monotonic()
        return sorted(
            random.sample(nodes, len(nodes)),
            key=lambda node: (
                self._failover_deadlines.get(node.name, 0.0) > now,
                node.name != self._local_node,
            ),
        )

    def _record_overtaken(self, nodes: Sequence[StorageNode]) -> None:
        for node in nodes:
            self._failover_deadlines[node.name] = time.monotonic() + FAILOVER_SECONDS
