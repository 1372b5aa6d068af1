"""The storage nodes of direct replication, and what the leader has found on them.

These keys describe machines and not data, so a restore does not copy them.
"""

import secrets
import time
from typing import NamedTuple
from weakref import WeakKeyDictionary

import msgspec
from msgspec import Struct

from chainfill.metastore.store import MetadataStore, get_key_range

STORAGE_PREFIX = "storage/"
NODE_PREFIX = STORAGE_PREFIX + "nodes/"
NODE_VERSION_KEY = STORAGE_PREFIX + "node-version"
"""Random, and written with each change under `NODE_PREFIX`."""
REPORT_PREFIX = STORAGE_PREFIX + "reports/"
REPLICATION_FACTOR_KEY = STORAGE_PREFIX + "replication-factor"
BUCKET_MARKER_KEY = STORAGE_PREFIX + "bucket-marker"
"""Holds the marker's object key. A backup omits it, so a restore may use another bucket."""
MIGRATED_PREFIX = STORAGE_PREFIX + "migrated/"
"""Has a chain's key once all its objects have had all their copies, so that Garage may have stopped."""
MAX_MEMBERSHIP_AGE_SECONDS = 3.0
"""A process reads the list of nodes again when its own is this old."""
MIN_CACHED_NODE_COUNT = 16
"""A shorter list costs no more to read than its version."""
MAX_CACHE_AGE_SECONDS = 60.0
"""Nodes of earlier releases register without a new version."""


class StorageNode(Struct, frozen=True):
    name: str
    address: str
    """Empty for a node that has not started since the metadata was created or restored."""
    disk_id: int
    """Random. An empty disk gets a new one, so no placement names it."""
    zone: str = ""
    is_draining: bool = False
    has_garage_files: bool = False
    """Release 0.1.0 has left segments in Garage."""
    lookup_port: int = 0
    task_port: int = 0
    """Of the processes that scan its segments. 0 if there are none."""
    core_count: int = 0
    has_acknowledged_drain: bool = False
    """It has run since the last `drain` command, so that command did not declare its disk lost."""

    @property
    def failure_domain(self) -> str:
        return self.zone or self.address.rpartition(":")[0]


class ReplicationReport(Struct, frozen=True):
    """The result of comparing one chain's placements with the nodes' inventories."""

    incarnations: dict[str, str]
    """Of the nodes that answered, by name. The report says nothing about another incarnation."""
    under_replicated_count: int
    lagging_nodes: frozenset[str]
    """They lack a copy that they should hold, or their disk is read-only."""
    occupied_disk_ids: frozenset[int]
    """A placement names them."""


class _NodeList(NamedTuple):
    version: bytes | None
    expiry_time: float
    nodes: list[StorageNode]


_node_lists = WeakKeyDictionary[MetadataStore, _NodeList]()


async def list_storage_nodes(store: MetadataStore) -> list[StorageNode]:
    """Every process asks every few seconds, so a long list is read only after its version has changed."""
    version, cached = None, _node_lists.get(store)
    if cached is not None and len(cached.nodes) >= MIN_CACHED_NODE_COUNT:
        version = await store.get(NODE_VERSION_KEY)
        if version is not None and version == cached.version and time.monotonic() < cached.expiry_time:
            return list(cached.nodes)
    nodes = [msgspec.json.decode(value, type=StorageNode) for _, value in await store.get_prefix(NODE_PREFIX)]
    _node_lists[store] = _NodeList(version, time.monotonic() + MAX_CACHE_AGE_SECONDS, nodes)
    return list(nodes)


async def replace_storage_node(
    store: MetadataStore, name: str, stored: bytes | None, node: StorageNode | None
) -> bool:
    """Write `node`, or remove it if it is None. Return False if its key no longer has the value `stored`."""
    key, puts = NODE_PREFIX + name, {NODE_VERSION_KEY: secrets.token_bytes(8)}
    if node is None:
        return await store.transact({key: stored}, puts, [get_key_range(key)])
    return await store.transact({key: stored}, puts | {key: msgspec.json.encode(node)})


async def read_replication_factor(store: MetadataStore) -> int:
    """Return 0 until one of the first storage nodes has started."""
    return int(await store.get(REPLICATION_FACTOR_KEY) or 0)


async def initialize_replication_factor(store: MetadataStore, replication_factor: int) -> None:
    """Only the first call has an effect, and none in a cluster that has a bucket."""
    if not await read_replication_factor(store):
        await store.transact(
            {REPLICATION_FACTOR_KEY: None, BUCKET_MARKER_KEY: None},
            {REPLICATION_FACTOR_KEY: b"%d" % replication_factor},
        )


async def register_storage_node(store: MetadataStore, node: StorageNode) -> None:
    """A drain lasts until the node has another disk."""
    key = NODE_PREFIX + node.name
    if (stored := await store.get(key)) is not None:
        previous = msgspec.json.decode(stored, type=StorageNode)
        is_draining = previous.is_draining and previous.disk_id == node.disk_id
        node = msgspec.structs.replace(node, is_draining=is_draining, has_acknowledged_drain=is_draining)
    if msgspec.json.encode(node) != stored:
        await replace_storage_node(store, node.name, stored, node)


async def set_draining(store: MetadataStore, node: StorageNode, is_draining: bool) -> bool:
    """Return False if `node` has registered another disk since it was read."""
    key = NODE_PREFIX + node.name
    while (stored := await store.get(key)) is not None:
        current = msgspec.json.decode(stored, type=StorageNode)
        if current.disk_id != node.disk_id:
            break
        updated = msgspec.structs.replace(current, is_draining=is_draining, has_acknowledged_drain=False)
        if await replace_storage_node(store, node.name, stored, updated):
            return True
    return False


async def read_replication_reports(store: MetadataStore) -> dict[str, ReplicationReport]:
    """Return the reports by chain key."""
    return {
        key.removeprefix(REPORT_PREFIX): msgspec.json.decode(value, type=ReplicationReport)
        for key, value in await store.get_prefix(REPORT_PREFIX)
    }
