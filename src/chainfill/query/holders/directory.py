"""Which storage nodes to ask for a segment, and in which order."""

import asyncio
import contextlib
import ssl
import time
from collections import Counter
from collections.abc import Callable, Sequence
from functools import cached_property
from operator import attrgetter

from chainfill.metastore.manifest import ObjectBlob
from chainfill.metastore.storage_nodes import MAX_MEMBERSHIP_AGE_SECONDS, StorageNode, list_storage_nodes
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.query.holders.shard_placement import list_shard_holders
from chainfill.settings import ProcessSettings, ReplicatedLocation, S3Location
from chainfill.storage import ObjectStore

BUCKET_HOLDER_COUNT = 2
"""One node caches a bucket's segment, and another takes over while that one is slow or down."""
FAILOVER_SECONDS = 1.0
"""For this long, a holder that failed or was overtaken by a hedge is asked last."""
HOT_REQUEST_COUNT = 24
"""Beyond this many requests between two updates, a segment's requests rotate among its holders."""
CONNECT_TIMEOUT_SECONDS = 5.0


async def is_reachable(node: StorageNode) -> bool:
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            _, writer = await asyncio.open_connection(node.address.rpartition(":")[0], node.lookup_port)
    except OSError:
        return False
    writer.close()
    return True


class Holder:
    def __init__(self, node: StorageNode) -> None:
        self.node = node
        self.host = node.address.rpartition(":")[0]
        self.failover_deadline = 0.0
        self.is_silent = False
        """It has failed, and has not answered a probe since."""

    @property
    def is_failing(self) -> bool:
        return self.is_silent or self.failover_deadline > time.monotonic()

    def record_failure(self) -> None:
        self.failover_deadline = time.monotonic() + FAILOVER_SECONDS


class HolderDirectory:
    """All processes prefer the same holder of a segment, so that only one node keeps it in memory.

    An outdated directory costs only time: a node refuses a segment that it lacks.
    """

    def __init__(
        self,
        settings: ProcessSettings,
        objects: ObjectStore,
        get_disk_ids: Callable[[ObjectBlob], Sequence[int]] = attrgetter("disk_ids"),
    ) -> None:
        self._tls = settings.tls
        self._objects = objects
        self.get_disk_ids = get_disk_ids
        location = settings.objects
        self._is_bucket = isinstance(location, S3Location)
        self._local_names = {settings.node}
        if isinstance(location, ReplicatedLocation):
            self._local_names.update(location.socket_nodes)
        self._holders: dict[int, Holder] = {}
        self._request_counts: Counter[int] = Counter()
        self._shard_holders: list[tuple[Holder, ...]] | None = None
        self.nodes: Sequence[StorageNode] = ()
        self.remote_core_count = 0

    @cached_property
    def tls_context(self) -> ssl.SSLContext:
        return self._tls.create_client_context()

    def set_nodes(self, nodes: Sequence[StorageNode]) -> None:
        self._request_counts.clear()
        if nodes == self.nodes:
            return
        self.nodes, self._shard_holders = nodes, None
        known = {holder.node: holder for holder in self._holders.values()}
        self._holders = {node.disk_id: known.get(node) or Holder(node) for node in nodes if node.lookup_port}
        self.remote_core_count = sum(node.core_count for node in nodes if node.name not in self._local_names)

    async def update(self, store: MetadataStore) -> None:
        """Without a quorum, the last list of nodes stays in use."""
        with contextlib.suppress(MetadataUnavailableError):
            self.set_nodes(await list_storage_nodes(store))

    async def follow_nodes(self, store: MetadataStore) -> None:
        while True:
            await self.update(store)
            await asyncio.sleep(MAX_MEMBERSHIP_AGE_SECONDS)

    def list_all_holders(self) -> list[Holder]:
        return list(self._holders.values())

    def has_holder(self, holder: Holder) -> bool:
        return self._holders.get(holder.node.disk_id) is holder

    def get_shard_holders(self, shard: int) -> tuple[Holder, ...]:
        """Return the nodes that should have the index of `shard`."""
        if self._shard_holders is None:
            holders = {holder.node.name: holder for holder in self._holders.values()}
            self._shard_holders = [
                tuple(holders[name] for name in names if name in holders)
                for names in list_shard_holders(self.nodes)
            ]
        return self._shard_holders[shard]

    def list_holders(self, blob: ObjectBlob) -> list[Holder]:
        """Return the nodes to ask, best first. The list is empty if this machine should read the segment."""
        if not self._holders:
            return []
        checksum, known = blob.checksum, self._holders
        # Rendezvous hashing. The hash of a tuple of integers is the same in every process.
        disk_ids = sorted(
            known if self._is_bucket else self.get_disk_ids(blob), key=lambda item: hash((item, checksum))
        )
        holders = [known[disk_id] for disk_id in disk_ids if disk_id in known]
        holders.sort(key=attrgetter("is_failing"))
        if holders and holders[0].node.name in self._local_names and self._can_read_locally(blob):
            return []
        return holders[:BUCKET_HOLDER_COUNT] if self._is_bucket else holders

    def list_lookup_holders(self, blob: ObjectBlob) -> list[Holder]:
        """`list_holders` for a read so short that a local copy costs less than a request."""
        if not self._holders or self._objects.get_local_path(blob.key):
            return []
        holders = self.list_holders(blob)
        count = self._request_counts[blob.checksum] = self._request_counts[blob.checksum] + 1
        if count > HOT_REQUEST_COUNT and holders:
            index = count % len(holders)
            if not holders[index].is_failing:
                holders.insert(0, holders.pop(index))
        return holders

    def _can_read_locally(self, blob: ObjectBlob) -> bool:
        return self._is_bucket or self._objects.get_local_path(blob.key) is not None
