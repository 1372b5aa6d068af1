"""Refuses a node whose bucket is not the cluster's object store.

An object with a random key identifies the bucket. Its name and gateways do not: they can differ between the
nodes or in a copy, and two stores can have buckets with one name.

Each writer that starts replaces the marker, so only one of a bucket and its copy stays the cluster's. Earlier
markers remain, since etcd may be recovered from an older disk.
"""

import contextlib
import random
import secrets

from chainfill.metastore.commit_log import list_log_names
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.storage_nodes import (
    BUCKET_MARKER_KEY,
    REPLICATION_FACTOR_KEY,
    read_replication_factor,
)
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.runtime.errors import ChainfillError
from chainfill.settings import S3Location
from chainfill.storage.errors import MissingObjectError, ObjectStoreError
from chainfill.storage.object_store.factory import open_object_store
from chainfill.storage.object_store.interface import ObjectStore
from chainfill.supervisor.topology import NodePlan, Role
from chainfill.supervisor.waiting import Waiter

WRITER_ROLES = frozenset({Role.COORDINATOR, Role.WORKER})
SAMPLED_OBJECT_COUNT = 15


async def check_bucket(plan: NodePlan, location: S3Location) -> None:
    """Return once `location` is known to be the cluster's bucket, or raise if it is another one."""
    waiter, may_mark = Waiter(), bool(plan.roles & WRITER_ROLES)
    async with (
        create_metadata_store(plan.stores.metadata) as store,
        contextlib.aclosing(open_object_store(location)) as objects,
    ):
        while True:
            reason = "no coordinator or worker has found the cluster's segments in its bucket"
            try:
                if (key := await store.get(BUCKET_MARKER_KEY)) is not None:
                    await _check_marker(objects, location.bucket, key.decode())
                    if not plan.roles & WRITER_ROLES or await _create_marker(store, objects, key):
                        return
                    continue
                if await read_replication_factor(store):
                    raise ChainfillError(
                        "The cluster keeps its segments on storage nodes. "
                        f"Start {plan.name} without --s3-bucket."
                    )
                if may_mark := may_mark and await _has_committed_objects(store, objects):
                    if await _create_marker(store, objects, None):
                        return
                    continue
            except (MetadataUnavailableError, ObjectStoreError) as error:
                reason = str(error)
            await waiter.sleep(f"Cannot check yet that {location.bucket} is the cluster's bucket: {reason}")


async def _check_marker(objects: ObjectStore, bucket: str, key: str) -> None:
    try:
        await objects.get(key)
    except MissingObjectError:
        raise ChainfillError(
            f"The bucket {bucket} is not the cluster's, since it lacks the object {key}. Use the --s3-bucket "
            "and --s3-endpoint of the other nodes. To move to this bucket, stop all nodes and copy the "
            "objects again. Only if theirs is lost, create that object with any content."
        ) from None


async def _has_committed_objects(store: MetadataStore, objects: ObjectStore) -> bool:
    """Tell whether `objects` has most of a sample of the commit logs' objects, or those name none."""
    keys: list[str] = []
    for chain_key in await list_log_names(store):
        await (replica := ChainReplica(store, chain_key)).synchronize()
        keys += replica.state.objects.blobs
    sample, found_count = random.sample(keys, min(len(keys), SAMPLED_OBJECT_COUNT)), 0
    for key in sample:
        with contextlib.suppress(MissingObjectError):
            await objects.get_range(key, 0, 1)
            found_count += 1
    return not sample or 2 * found_count > len(sample)


async def _create_marker(store: MetadataStore, objects: ObjectStore, previous_key: bytes | None) -> bool:
    """The object is written first, so a bucket that does not exist never becomes the cluster's."""
    key = f"chainfill.markers/{secrets.token_hex(8)}"
    await objects.put(key, b"Identifies the bucket of a chainfill deployment.\n")
    conditions = {BUCKET_MARKER_KEY: previous_key}
    if previous_key is None:
        conditions[REPLICATION_FACTOR_KEY] = None
    return await store.transact(conditions, {BUCKET_MARKER_KEY: key.encode()})
