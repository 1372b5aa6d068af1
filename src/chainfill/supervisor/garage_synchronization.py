"""Tracks which Garage nodes may lack copies, and refills them.

A node may lack copies from its start, and from any disconnection, until a synchronization that began
afterwards has finished. Garage only pushes table entries, and by itself only every 10 minutes, so every
node is asked to push. The lagging nodes then fetch the blocks that their entries name.
"""

import asyncio
import logging
import re
from collections.abc import Iterable, Set

from chainfill.supervisor.garage_admin import GarageAdmin, GarageError

logger = logging.getLogger(__name__)

CONNECTION_DELAY_SECONDS = 2.0
"""A peer pushes over a connection of its own, which it may open a little later."""
POLL_INTERVAL_SECONDS = 0.5
ALL_NODES = "*"

_TABLE_SIZE_PATTERN = re.compile(r"^\s*(object|version|block_ref)\s+([0-9]+)", re.MULTILINE)


class GarageSynchronizer:
    def __init__(self, admin: GarageAdmin, node_id: str, replication_factor: int) -> None:
        self.lagging_ids = {node_id}
        self._admin = admin
        self._node_id = node_id
        self._replication_factor = replication_factor
        self._connected_ids: Set[str] = set()
        self._is_fully_connected = False
        self._has_changed = asyncio.Event()

    def record_restart(self) -> None:
        self.lagging_ids.add(self._node_id)
        self._connected_ids = set()

    def record_empty_bucket(self) -> None:
        self.lagging_ids.discard(self._node_id)

    def update_connections(self, connected_ids: Set[str], layout_ids: Set[str]) -> None:
        self.lagging_ids |= self._connected_ids - connected_ids
        self.lagging_ids &= {self._node_id, *layout_ids}
        is_fully_connected = self._node_id in layout_ids and connected_ids == layout_ids
        if (connected_ids, is_fully_connected) != (self._connected_ids, self._is_fully_connected):
            self._has_changed.set()
        self._connected_ids, self._is_fully_connected = connected_ids, is_fully_connected

    async def run(self) -> None:
        while await self._has_changed.wait():
            await asyncio.sleep(CONNECTION_DELAY_SECONDS)
            self._has_changed.clear()
            try:
                await self._synchronize_tables()
                await self._synchronize_blocks({self._node_id, *(self.lagging_ids & self._connected_ids)})
            except (GarageError, OSError) as error:
                logger.debug("Garage's synchronization starts again: %s", error)
                self._has_changed.set()
            # A node that is down may hold the only other copy of an object.
            if self._is_fully_connected and not self._has_changed.is_set():
                self.lagging_ids.clear()

    async def _synchronize_tables(self) -> None:
        node_ids = [ALL_NODES] if self._is_fully_connected else list(self._connected_ids)
        # Garage counts a push as done once a quorum has it. Where all nodes hold all entries, their
        # numbers show a push that failed.
        is_mirrored = self._is_fully_connected and len(self._connected_ids) == self._replication_factor
        expected_sizes = await self._list_table_sizes() if is_mirrored else {}
        await self._run_repair(node_ids, "tables", "(object|version|block_ref) sync")
        for table, sizes in (await self._list_table_sizes() if is_mirrored else {}).items():
            if min(sizes) < max(expected_sizes[table]):
                raise GarageError(f"table {table} has {sizes} entries, expected {max(expected_sizes[table])}")

    async def _synchronize_blocks(self, node_ids: Set[str]) -> None:
        for node_id in node_ids:
            for variable, value in (("resync-worker-count", "4"), ("resync-tranquility", "0")):
                await self._admin.call_node(
                    node_id, "SetWorkerVariable", {"variable": variable, "value": value}
                )
            # Blocks that failed before the layout or a node arrived would wait a minute or more.
            await self._admin.call_node(node_id, "RetryBlockResync", {"all": True})
        await self._run_repair(node_ids, "blocks", "Block repair worker")
        await self._wait_for_workers(node_ids, "Block resync worker.*")
        for node_id in node_ids:
            errors = (await self._admin.call_node(node_id, "ListBlockErrors", None))[node_id]
            if missing_count := sum(error["refcount"] > 0 for error in errors):
                raise GarageError(f"node {node_id} cannot fetch {missing_count} blocks")

    async def _run_repair(self, node_ids: Iterable[str], repair_type: str, worker_pattern: str) -> None:
        for node_id in node_ids:
            await self._admin.call_node(node_id, "LaunchRepairOperation", {"repairType": repair_type})
        await self._wait_for_workers(node_ids, worker_pattern)

    async def _wait_for_workers(self, node_ids: Iterable[str], name_pattern: str) -> None:
        """Return once the matching background workers have no work that is due."""
        busy_ids = list(node_ids)
        while busy_ids:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            if self._has_changed.is_set():
                raise GarageError("a node has connected or disconnected")
            busy_ids = [node_id for node_id in busy_ids if await self._has_busy_worker(node_id, name_pattern)]

    async def _has_busy_worker(self, node_id: str, name_pattern: str) -> bool:
        replies = await self._admin.call_node(node_id, "ListWorkers", {})
        workers = [
            item for reply in replies.values() for item in reply if re.fullmatch(name_pattern, item["name"])
        ]
        if not workers:
            raise GarageError(f"node {node_id} has no worker that matches {name_pattern!r}")
        return any(worker["state"] not in ("idle", "done") for worker in workers)

    async def _list_table_sizes(self) -> dict[str, list[int]]:
        sizes: dict[str, list[int]] = {}
        for reply in (await self._admin.call_node(ALL_NODES, "GetNodeStatistics", None)).values():
            for table, size in _TABLE_SIZE_PATTERN.findall(reply["freeform"]):
                sizes.setdefault(table, []).append(int(size))
        return sizes
