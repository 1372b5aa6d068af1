"""The `ObjectStore` whose objects are files on the storage nodes."""

import asyncio
import math
import os
import time
from collections.abc import Callable, Collection, Sequence
from functools import partial
from random import Random

import msgspec

from chainfill.metastore.manifest import ObjectBlob
from chainfill.metastore.storage_nodes import MIGRATED_PREFIX, StorageNode
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.settings import ReplicatedLocation
from chainfill.storage.errors import CorruptObjectError, MissingObjectError, ObjectStoreError
from chainfill.storage.format.layout import compute_checksum
from chainfill.storage.object_store.interface import ABSENT_KEY, ObjectStore
from chainfill.storage.object_store.replicated.client import StorageClient
from chainfill.storage.object_store.replicated.fan_out import ask_nodes
from chainfill.storage.object_store.replicated.membership import Membership
from chainfill.storage.object_store.replicated.messages import MAX_OBJECT_BYTES, Deletion
from chainfill.storage.object_store.replicated.pacing import SweepPacer, stagger_requests
from chainfill.storage.object_store.replicated.placement import (
    CANDIDATE_COUNT,
    Copyset,
    WriteQuorum,
    build_copysets,
    choose_candidates,
    choose_targets,
    count_domains,
    get_write_quorum,
)
from chainfill.storage.object_store.replicated.reader import ReplicaReader

STATUS_GRACE_SECONDS = 0.25
WRITE_GRACE_SECONDS = 1.0
"""How long a write waits at least for the copies beyond a majority. The leader adds those that it gave up."""
OTHER_DOMAIN_GRACE_SECONDS = 3.0
"""How long a write waits for the second of only two failure domains. To require it would stop all writes
with the loss of either."""
SINGLE_DOMAIN_SECONDS = 60.0
"""For so long after that wait has failed, no write waits for the second domain."""
MAX_DELETION_KEY_COUNT = 1000


class ReplicatedStore(ObjectStore):
    def __init__(self, location: ReplicatedLocation, metadata: MetadataStore | None = None) -> None:
        self.replication_factor = location.replication_factor
        self.client = StorageClient(location)
        self.membership = Membership(location, metadata)
        self.pacer = SweepPacer()
        self._location = location
        self._reader = ReplicaReader(self.client, self.membership, location.local_node)
        self._random = Random()
        self._single_domain_end_time = -math.inf
        self._garage: ObjectStore | None = None

    @property
    def is_local(self) -> bool:
        return False

    @property
    def is_bucket(self) -> bool:
        return False

    async def aclose(self) -> None:
        await self.client.close()
        await self.membership.close()

    def get_local_path(self, key: str) -> str | None:
        path = f"{self._location.local_directory}/{key}"
        return path if self._location.local_directory is not None and os.path.exists(path) else None

    async def write_blob(self, blob: ObjectBlob, data: bytes) -> ObjectBlob:
        targets, quorum = await self._choose_targets(blob)
        with self.client.share_content(targets, data) as shared:
            holders, errors = await ask_nodes(
                targets,
                lambda node: self.client.write_copy(node, blob, data, shared),
                quorum.is_met,
                partial(self._get_grace_seconds, quorum, WRITE_GRACE_SECONDS),
                partial(self._find_substitutes, targets, blob),
            )
        if shortfall := quorum.describe_shortfall(holders):
            reasons = "; ".join(error.reason for error in errors)
            raise ObjectStoreError(blob.key, f"{shortfall} have written a copy: {reasons}")
        if count_domains(holders) >= quorum.preferred_domain_count:
            self._single_domain_end_time = -math.inf
        elif (now := time.monotonic()) > self._single_domain_end_time:
            self._single_domain_end_time = now + SINGLE_DOMAIN_SECONDS
        return msgspec.structs.replace(blob, disk_ids=tuple(node.disk_id for node in holders))

    async def _check_access(self) -> None:
        await self._choose_targets(ObjectBlob(ABSENT_KEY, 0, 0))

    async def read_blob(
        self, blob: ObjectBlob, start: int, stop: int, is_intact: Callable[[bytes], bool]
    ) -> bytes:
        try:
            has_local_copy = self.get_local_path(blob.key) is not None
            return await self._reader.read_range(blob, start, stop, is_intact, has_local_copy)
        except ObjectStoreError as error:
            if self._location.garage is None or not await self._may_be_in_garage(blob):
                raise
            from chainfill.storage.object_store.s3 import S3Store  # Deferred: only it needs obstore.

            self._garage = self._garage or S3Store(self._location.garage)
            try:
                return await self._garage.read_blob(blob, start, stop, is_intact)
            except (MissingObjectError, CorruptObjectError):
                raise error from None  # It is missing only if the storage nodes say so too.

    async def _may_be_in_garage(self, blob: ObjectBlob) -> bool:
        """Until the migration ends, Garage also stands in for copies that were made and lost again."""
        namespace, nodes = blob.key.partition("/")[0], await self.membership.get_nodes(blob.key)
        # Only the keys of release 0.1.0 have a chain key alone as their namespace.
        if "." in namespace or not any(node.has_garage_files for node in nodes):
            return False
        try:
            return await self.membership.store.get(MIGRATED_PREFIX + namespace) is None
        except MetadataUnavailableError as error:
            raise ObjectStoreError(blob.key, f"cannot tell whether Garage has it: {error}") from None

    async def verify_blob(self, blob: ObjectBlob) -> bool:
        """Have each holder check its copy. The leader finds a discarded one missing from the inventory."""
        holders = [
            node for node in await self.membership.get_nodes(blob.key) if node.disk_id in blob.disk_ids
        ]
        intact, errors = await ask_nodes(holders, lambda node: self.client.verify_copy(node, blob))
        if not intact:
            await self.read_whole_blob(blob)
        return all(isinstance(error, MissingObjectError | CorruptObjectError) for error in errors)

    async def put(self, key: str, data: bytes) -> None:
        await self.write_blob(ObjectBlob(key, len(data), compute_checksum(data)), data)

    async def get(self, key: str) -> bytes:
        return await self.get_range(key, 0, MAX_OBJECT_BYTES)

    async def get_range(self, key: str, start: int, stop: int) -> bytes:
        return await self._reader.read_range(ObjectBlob(key, stop, 0), start, stop, lambda _: True)

    async def delete(self, keys: Sequence[str]) -> None:
        """A node that is down keeps its copies, and lists them again when it is back.

        So does a drained one that fails. The failure of another is raised after the last deletion.
        """

        async def delete_copies(node: StorageNode, deletion: Deletion) -> None:
            try:
                await self.client.delete_copies(node, deletion)
            except ObjectStoreError as error:
                errors[node] = error

        errors: dict[StorageNode, ObjectStoreError] = {}
        for start in range(0, len(keys), MAX_DELETION_KEY_COUNT):
            deletion = Deletion(list(keys[start : start + MAX_DELETION_KEY_COUNT]))
            nodes, _ = await ask_nodes(await self.membership.read_nodes(keys[0]), self.client.get_status)
            await ask_nodes(nodes.keys() - errors.keys(), partial(delete_copies, deletion=deletion))
        for node, error in errors.items():
            if not node.is_draining:
                raise error

    async def list_keys(self, prefix: str) -> list[str]:
        """Return the keys on the nodes that answer."""
        keys, _ = await self._read_inventories(await self.membership.read_nodes(prefix), prefix)
        return keys

    async def list_all_keys(self, prefix: str) -> list[str]:
        nodes = [node for node in await self.membership.read_nodes(prefix) if not node.is_draining]
        keys, failed_nodes = await self._read_inventories(nodes, prefix)
        if names := sorted(node.name for node in failed_nodes):
            raise ObjectStoreError(prefix, f"no answer from storage node {', '.join(names)}")
        return keys

    async def _read_inventories(
        self, nodes: Sequence[StorageNode], prefix: str
    ) -> tuple[list[str], set[StorageNode]]:
        """Return the sorted keys, and the nodes that did not answer."""
        await self.pacer.wait_for_slot(len(nodes))
        get_inventory = stagger_requests(partial(self.client.get_inventory, prefix=prefix))
        inventories, _ = await ask_nodes(nodes, get_inventory)
        keys = {key for inventory in inventories.values() for key in inventory.keys}
        return sorted(keys), set(nodes) - inventories.keys()

    async def _choose_targets(self, blob: ObjectBlob) -> tuple[Copyset, WriteQuorum]:
        """Ask a few nodes for their load. One that answers late gets nothing, with no failure detector."""
        factor = self.replication_factor
        nodes = await self.membership.get_nodes(blob.key, STATUS_GRACE_SECONDS)
        candidates = choose_candidates(build_copysets(nodes, factor), self._location.local_node, self._random)
        targets = await self._compare_copysets(candidates, blob, quorum := self._get_quorum(nodes))
        if not quorum.is_met(targets) or self._awaits_other_domain(quorum, targets):
            nodes = await self.membership.read_nodes(blob.key) if not quorum.is_met(targets) else nodes
            quorum = self._get_quorum(nodes)
            targets = await self._compare_copysets(build_copysets(nodes, factor), blob, quorum)
        if shortfall := quorum.describe_shortfall(targets):
            names = [*self.membership.list_unregistered_nodes()]
            names += (node.name for node in nodes if not (node.address or node.is_draining))
            cause = f", and {', '.join(names)} have not started yet" if names else ""
            raise ObjectStoreError(blob.key, f"{shortfall} answer and have free space{cause}")
        return targets, quorum

    async def _find_substitutes(self, targets: Copyset, blob: ObjectBlob) -> list[StorageNode]:
        """Return a node that was passed over for a late status, once the write is late and it answers.

        Without it, one target that hangs can hold the write. Complete `targets` get none.
        """
        domains = {node.failure_domain for node in targets}
        while True:
            await asyncio.sleep(WRITE_GRACE_SECONDS)
            others = [node for node in self.membership.nodes if not (node in targets or node.is_draining)]
            if len(targets) == self.replication_factor:
                is_spread = len(domains) == len(targets)
                others = [node for node in others if not (is_spread or node.failure_domain in domains)]
            nodes = self._random.sample(others, min(len(others), CANDIDATE_COUNT))
            statuses, _ = await ask_nodes(nodes, self.client.get_status, bool)
            if usable := [node for node, status in statuses.items() if status.free_bytes >= blob.size]:
                return usable[:1]

    def _get_quorum(self, nodes: tuple[StorageNode, ...]) -> WriteQuorum:
        addresses = tuple(self.membership.list_unregistered_nodes().values())
        return get_write_quorum(nodes, self.replication_factor, addresses)

    def _awaits_other_domain(self, quorum: WriteQuorum, nodes: Collection[StorageNode]) -> bool:
        is_lacking = count_domains(nodes) < quorum.preferred_domain_count
        return is_lacking and time.monotonic() > self._single_domain_end_time

    def _get_grace_seconds(
        self, quorum: WriteQuorum, seconds: float, nodes: Collection[StorageNode]
    ) -> float:
        return OTHER_DOMAIN_GRACE_SECONDS if self._awaits_other_domain(quorum, nodes) else seconds

    async def _compare_copysets(
        self, copysets: Sequence[Copyset], blob: ObjectBlob, quorum: WriteQuorum
    ) -> Copyset:
        nodes = {node for members in copysets for node in members}
        get_grace_seconds = partial(self._get_grace_seconds, quorum, STATUS_GRACE_SECONDS)
        statuses, _ = await ask_nodes(nodes, self.client.get_status, quorum.is_met, get_grace_seconds)
        return (
            choose_targets(copysets, statuses, blob.size, self.replication_factor, self._location.local_node)
            if statuses
            else ()
        )
