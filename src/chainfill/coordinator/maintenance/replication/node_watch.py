"""Asks the storage nodes for their state once for all chains of a coordinator."""

import asyncio
import contextlib
import weakref
from collections.abc import Iterator
from typing import NamedTuple

from chainfill.metastore.storage_nodes import StorageNode
from chainfill.storage.object_store.replicated.fan_out import ask_nodes
from chainfill.storage.object_store.replicated.pacing import stagger_requests
from chainfill.storage.object_store.replicated.store import ReplicatedStore


class NodeStates(NamedTuple):
    nodes: tuple[StorageNode, ...]
    incarnations: dict[str, str]
    """By name, of those that have answered."""


class NodeWatch:
    def __init__(self, objects: ReplicatedStore) -> None:
        self.chain_count = 0
        self._objects = objects
        self._next_read: asyncio.Task[NodeStates] | None = None

    @contextlib.contextmanager
    def add_chain(self) -> Iterator[None]:
        self.chain_count += 1
        try:
            yield
        finally:
            self.chain_count -= 1
            if not self.chain_count and self._next_read is not None:
                self._next_read.cancel()
                self._next_read = None

    async def wait_for_states(self, max_delay: float) -> NodeStates:
        """Return the result of a read that starts within `max_delay` seconds."""
        if self._next_read is None:
            self._next_read = asyncio.create_task(self._read_states(max_delay))
            self._next_read.add_done_callback(lambda task: task.cancelled() or task.exception())
        return await asyncio.shield(self._next_read)

    async def _read_states(self, delay: float) -> NodeStates:
        await asyncio.sleep(delay)
        self._next_read = None
        nodes = await self._objects.membership.read_nodes("")
        statuses, _ = await ask_nodes(nodes, stagger_requests(self._objects.client.get_status))
        return NodeStates(nodes, {node.name: status.incarnation for node, status in statuses.items()})


_instances = weakref.WeakValueDictionary[ReplicatedStore, NodeWatch]()


def get_node_watch(objects: ReplicatedStore) -> NodeWatch:
    return _instances.setdefault(objects, NodeWatch(objects))
