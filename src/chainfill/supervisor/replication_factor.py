"""Refuses a node whose list of storage peers gives another number of copies than the cluster keeps."""

import asyncio
import contextlib

from chainfill.metastore.storage_nodes import BUCKET_MARKER_KEY, read_replication_factor
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.runtime.errors import ChainfillError
from chainfill.settings import ReplicatedLocation
from chainfill.supervisor.topology import NodePlan, Role

POLL_SECONDS = 0.5


async def check_replication_factor(plan: NodePlan, store: MetadataStore) -> None:
    """Return once a storage node has stored the cluster's factor, or raise if `plan` has another one."""
    location = plan.stores.objects
    uses_factor = plan.roles & {Role.COORDINATOR, Role.WORKER, Role.API}
    if not (uses_factor and isinstance(location, ReplicatedLocation)):
        return
    stored_factor = 0
    while not stored_factor:
        await asyncio.sleep(POLL_SECONDS)
        with contextlib.suppress(MetadataUnavailableError):
            if await store.get(BUCKET_MARKER_KEY) is not None:
                raise ChainfillError(
                    f"The cluster keeps its segments in a bucket. Start {plan.name} with the --s3-bucket "
                    "and --s3-endpoint of the other nodes."
                )
            stored_factor = await read_replication_factor(store)
    if stored_factor != location.replication_factor:
        raise ChainfillError(
            f"The cluster keeps {stored_factor} copies of each segment, but the storage peers of {plan.name} "
            f"give {location.replication_factor}. Start it with the --storage-peers or --peers of the first "
            "storage nodes."
        )
