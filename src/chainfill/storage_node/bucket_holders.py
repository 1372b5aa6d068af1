"""The membership of the storage nodes that divide the cache of a bucket among them.

They hold nothing that the bucket lacks, so any of them may remove one that it cannot reach.
"""

import asyncio
import contextlib
import random

import msgspec

from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.storage_nodes import (
    StorageNode,
    list_storage_nodes,
    register_storage_node,
    replace_storage_node,
)
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.query.holders.directory import is_reachable
from chainfill.settings import ProcessSettings
from chainfill.storage.format.layout import compute_checksum

CHECK_INTERVAL_SECONDS = 10.0


async def update_membership(store: MetadataStore, settings: ProcessSettings) -> None:
    """Register this node, and check a random one."""
    # A node that restarts gets the same segments again, since they follow from its id.
    node = StorageNode(
        settings.node,
        f"{settings.advertised_host}:{settings.lookup_port}",
        compute_checksum(settings.node.encode()) >> 1,
        lookup_port=settings.lookup_port,
        task_port=settings.task_port,
        core_count=settings.core_count,
    )
    await register_storage_node(store, node)
    peer = random.choice([node, *await list_storage_nodes(store)])
    if not await is_reachable(peer):
        await replace_storage_node(store, peer.name, msgspec.json.encode(peer), None)


async def maintain_registration(settings: ProcessSettings) -> None:
    async with create_metadata_store(settings.metadata) as store:
        while True:
            with contextlib.suppress(MetadataUnavailableError):
                await update_membership(store, settings)
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
