"""`chainfill drain`."""

from typing import TYPE_CHECKING, Annotated

import typer

from chainfill.cli.path_options import DEFAULT_DATA_DIRECTORY, DataDirectoryOption
from chainfill.cli.store_access import run_on_store
from chainfill.runtime.errors import ChainfillError

if TYPE_CHECKING:
    from chainfill.metastore.object_catalog import ObjectCatalog
    from chainfill.metastore.storage_nodes import StorageNode
    from chainfill.metastore.store import MetadataStore
    from chainfill.settings import ReplicatedLocation
    from chainfill.storage.object_store.replicated.client import StorageClient

PROGRESS_TIMEOUT_SECONDS = 180.0
POLL_INTERVAL_SECONDS = 0.5


def drain_node(
    name: Annotated[str, typer.Argument(metavar="NODE", help="The --name of a storage node.")],
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
    waits: Annotated[bool, typer.Option("--wait", help="Return when the node can be removed.")] = False,
    cancels: Annotated[bool, typer.Option("--cancel", help="Let the node hold segments again.")] = False,
) -> None:
    """Move a storage node's segments to the other nodes, so that it can be removed."""
    import secrets

    from chainfill.metastore.storage_nodes import (
        StorageNode,
        list_storage_nodes,
        register_storage_node,
        set_draining,
    )
    from chainfill.settings import ReplicatedLocation
    from chainfill.supervisor.data_directory import read_store_locations

    stores = read_store_locations(data_directory)
    if not isinstance(stores.objects, ReplicatedLocation):
        raise ChainfillError("`drain` needs a `cluster` or `node` that runs without --s3-bucket.")
    location, peer_names = stores.objects, list(stores.objects.addresses)

    async def change_node(store: "MetadataStore") -> None:
        nodes = {node.name: node for node in await list_storage_nodes(store)}
        if name not in nodes and name not in peer_names:
            names = ", ".join(dict.fromkeys([*nodes, *peer_names]))
            raise ChainfillError(f"Unknown storage node {name!r}. The nodes are {names}.")
        remaining_count = sum(node.name != name and not node.is_draining for node in nodes.values())
        if not cancels and remaining_count < stores.replication_factor:
            raise ChainfillError(
                f"Without {name}, {remaining_count} storage nodes would remain for "
                f"{stores.replication_factor} copies of each segment. Add a storage node first."
            )
        if name not in nodes:
            # A storage peer that was gone before a restore is awaited until it is registered as drained.
            nodes[name] = StorageNode(name, "", secrets.randbits(48))
            await register_storage_node(store, nodes[name])
        if not await set_draining(store, nodes[name], not cancels):
            raise ChainfillError(f"{name} has just registered again. Repeat the command.")
        print(f"{name} takes segments again." if cancels else f"The leader is draining {name}.", flush=True)
        if waits and not cancels:
            await _wait_until_empty(store, location, nodes[name])
            print(f"{name} holds no segment that is needed, and can be removed.")

    run_on_store(data_directory, change_node)


def _may_need_disk(catalog: "ObjectCatalog", key: str, disk_id: int) -> bool:
    """A copy can be on a disk that no placement names: in its Garage, or after a restore."""
    disk_ids, replication_factor = catalog.locate_blob(key).disk_ids, catalog.history.replication_factor
    is_from_garage = not catalog.blobs[key].disk_ids
    required_count = replication_factor if is_from_garage else replication_factor // 2 + 1
    return disk_id in disk_ids or len(catalog.history.disk_ids.intersection(disk_ids)) < required_count


async def _count_needed_copies(
    client: "StorageClient", chain_key: str, catalog: "ObjectCatalog", node: "StorageNode"
) -> int:
    """Only the node's inventory proves that it has no unrecorded copy, and it does not list Garage."""
    from chainfill.storage import ObjectStoreError

    keys = {key for key in catalog.blobs if _may_need_disk(catalog, key, node.disk_id)}
    if not keys or any(
        not catalog.blobs[key].disk_ids or node.disk_id in catalog.locate_blob(key).disk_ids for key in keys
    ):
        return len(keys)
    try:
        return len(keys & (await client.get_inventory(node, chain_key)).keys)
    except ObjectStoreError:
        return len(keys)


async def _wait_until_empty(
    store: "MetadataStore", location: "ReplicatedLocation", node: "StorageNode"
) -> None:
    from chainfill.storage.object_store.replicated.client import StorageClient

    client = StorageClient(location)
    try:
        await _poll_copy_counts(store, client, node)
    finally:
        await client.close()


async def _poll_copy_counts(store: "MetadataStore", client: "StorageClient", node: "StorageNode") -> None:
    import asyncio
    import time

    from chainfill.metastore.commit_log import list_log_names
    from chainfill.metastore.replica import ChainReplica
    from chainfill.metastore.storage_nodes import MAX_MEMBERSHIP_AGE_SECONDS, list_storage_nodes

    replicas: dict[str, ChainReplica] = {}
    # Until then, writers may still choose the node.
    await asyncio.sleep(MAX_MEMBERSHIP_AGE_SECONDS)
    previous_count, progress_time = 0, time.monotonic()
    while True:
        copy_counts, is_excluded = {}, True
        for chain_key in await list_log_names(store):
            replica = replicas.setdefault(chain_key, ChainReplica(store, chain_key))
            await replica.synchronize()
            catalog = replica.state.objects
            # Until then, a late commit may count a copy on this disk toward its majority.
            is_excluded &= node.disk_id in catalog.history.replaced_disk_ids
            copy_counts[chain_key] = await _count_needed_copies(client, chain_key, catalog, node)
        copy_count = sum(copy_counts.values())
        if not any(
            item.disk_id == node.disk_id and item.is_draining for item in await list_storage_nodes(store)
        ):
            raise ChainfillError(f"The drain of {node.name} was cancelled, or the node has another disk.")
        if is_excluded and not copy_count:
            return
        if copy_count != previous_count:
            previous_count, progress_time = copy_count, time.monotonic()
        elif time.monotonic() - progress_time > PROGRESS_TIMEOUT_SECONDS:
            chain_keys = ", ".join(key for key, count in copy_counts.items() if count)
            raise ChainfillError(
                f"{node.name} has had {copy_count:,} segments left for {PROGRESS_TIMEOUT_SECONDS:g} seconds"
                f"{chain_keys and f' (chains: {chain_keys})'}. "
                "The drain goes on when a leader runs and enough other storage nodes are up and have space. "
                f"If {node.name} has died since, repeat the command to give up its disk. "
                "Lost segments of a removed chain or source count until `chainfill prune` deletes them."
            )
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
