"""Carries out the planner's decisions for one chain, in rounds: inventories, transfers, commit, deletions."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping, Sequence

import msgspec

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.maintenance.replication.node_watch import get_node_watch
from chainfill.coordinator.maintenance.replication.planner import (
    MAX_TRANSFERS_PER_TARGET,
    ClusterView,
    ReplicationPlan,
    ReplicationPlanner,
    Transfer,
)
from chainfill.metastore.manifest import ObjectBlob, SetPlacements, SetReplication
from chainfill.metastore.object_catalog import ObjectCatalog
from chainfill.metastore.operations import Operation
from chainfill.metastore.repair_requests import report_corrupt_object
from chainfill.metastore.storage_nodes import (
    BUCKET_MARKER_KEY,
    MIGRATED_PREFIX,
    REPORT_PREFIX,
    ReplicationReport,
    StorageNode,
    read_replication_factor,
)
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.storage import MissingObjectError, ObjectStore, ObjectStoreError
from chainfill.storage.object_store.replicated.fan_out import ask_nodes
from chainfill.storage.object_store.replicated.messages import Deletion, Inventory
from chainfill.storage.object_store.replicated.pacing import get_sweep_seconds, stagger_requests
from chainfill.storage.object_store.replicated.store import (
    MAX_DELETION_KEY_COUNT,
    STATUS_GRACE_SECONDS,
    ReplicatedStore,
)

logger = logging.getLogger(__name__)

GIVE_UP_SECONDS = 60.0
"""A node that is silent for this long has its copies replaced. A restart takes less."""
MIN_ROUND_INTERVAL_SECONDS = 1.0
PLANNED_OBJECTS_PER_SECOND = 1000
"""A round visits every object, so idle rounds are rarer in a large store."""
BACKFILL_OBJECTS_PER_SECOND, REPAIR_OBJECTS_PER_SECOND = 10_000, 100_000
"""The same after a round that has made copies. Such rounds then take a tenth or half of the leader's time."""
STATUS_REQUESTS_PER_SECOND = 50
IDLE_SECONDS_PER_CHAIN = 0.5
"""A round asks every node, so idle rounds are also rarer if a coordinator leads many chains."""
IDLE_SWEEP_SHARE = 0.25
"""Of the pacer's rate, for the idle rounds of all chains together."""


class ReplicationDriver:
    def __init__(
        self,
        chain_key: str,
        catalog: ObjectCatalog,
        committer: Committer,
        objects: ReplicatedStore,
        has_backlog: Callable[[], bool],
    ) -> None:
        self._chain_key = chain_key
        self._catalog = catalog
        self._committer = committer
        self._objects = objects
        self._store = objects.membership.store
        self._watch = get_node_watch(objects)
        self._has_backlog = has_backlog
        self._answer_times: dict[int, float] = {}
        self._answered_ids: set[int] = set()
        """The disks with an inventory in the last round."""
        self._given_up_nodes: set[StorageNode] = set()
        self._copied_count = 0
        """Objects with a new placement in the last round."""
        self._failed_targets: set[StorageNode] = set()
        self._failure_counts: Counter[str] = Counter()
        self._nodes: tuple[StorageNode, ...] = ()
        self._report: ReplicationReport | None = None
        self._stored_factor = 0

    @property
    def _copy_count(self) -> int:
        """It never falls, and this node's own flags count only if the cluster has stored none."""
        stored_factor = max(self._stored_factor, self._catalog.history.replication_factor)
        return stored_factor or self._objects.replication_factor

    async def run(self) -> None:
        with self._watch.add_chain():
            while True:
                try:
                    if await self.run_round():
                        rate = (
                            BACKFILL_OBJECTS_PER_SECOND if self._has_backlog() else REPAIR_OBJECTS_PER_SECOND
                        )
                        await asyncio.sleep(len(self._catalog.blobs) / rate)
                    else:
                        await self._wait_for_next_round()
                except (ObjectStoreError, MetadataUnavailableError) as error:
                    logger.warning("Cannot check the copies of chain %s: %s", self._chain_key, error)
                    await asyncio.sleep(MIN_ROUND_INTERVAL_SECONDS)

    async def run_round(self) -> bool:
        """Return whether a copy was made."""
        # A large repair or drain is not paced, since each of its rounds makes only a few copies per node.
        if is_paced := self._copied_count < MAX_TRANSFERS_PER_TARGET or self._has_backlog():
            nodes = self._nodes or await self._objects.membership.get_nodes(self._chain_key)
            await self._objects.pacer.wait_for_slot(len(nodes))
        await self._record_disks()
        blobs = list(map(self._catalog.locate_blob, self._catalog.blobs))
        view = await self._take_inventories(is_paced)
        may_rebalance = not self._has_backlog()
        # The head follower shares this event loop, and a large store takes a good part of a second.
        plan = await asyncio.to_thread(
            lambda: ReplicationPlanner(blobs, view, self._copy_count).build_plan(may_rebalance)
        )
        await self._publish_report(blobs, view, plan)
        await self._delete_surplus_copies(plan, view.inventories)
        results = await asyncio.gather(*map(self._run_transfer, plan.transfers))
        placements = {
            transfer.blob.key: result
            for transfer, result in zip(plan.transfers, results, strict=True)
            if result
        }

        def decide_placements() -> list[Operation]:
            disk_ids = {key: value for key, value in placements.items() if key in self._catalog.blobs}
            return [SetPlacements(disk_ids)] if disk_ids else []

        has_copied = await self._committer.commit(decide_placements)
        self._copied_count = len(placements) if has_copied else 0
        return has_copied

    async def _wait_for_next_round(self) -> None:
        """Return early when a node joins, drains, restarts, fails or discards a copy."""
        report = self._report
        seconds = len(self._catalog.blobs) / PLANNED_OBJECTS_PER_SECOND
        if report is not None and not (report.under_replicated_count or report.lagging_nodes):
            chain_count = self._watch.chain_count
            seconds = max(
                seconds,
                (chain_count - 1) * IDLE_SECONDS_PER_CHAIN,
                chain_count * get_sweep_seconds(len(self._nodes)) / IDLE_SWEEP_SHARE,
            )
        if report is None or seconds <= MIN_ROUND_INTERVAL_SECONDS:
            await asyncio.sleep(MIN_ROUND_INTERVAL_SECONDS)
            return
        deadline, states = (
            time.monotonic() + min(seconds, GIVE_UP_SECONDS),
            (self._nodes, report.incarnations),
        )
        interval = max(MIN_ROUND_INTERVAL_SECONDS, len(self._nodes) / STATUS_REQUESTS_PER_SECOND)
        while await self._watch.wait_for_states(interval) == states:
            if time.monotonic() >= deadline:
                return

    async def _record_disks(self) -> None:
        """First in a round, so that its report covers every commit that still counted a removed disk."""
        self._nodes = await self._objects.membership.read_nodes(self._chain_key)
        if not self._nodes:
            return
        # Read second, since a storage node stores the factor before it registers.
        self._stored_factor = self._stored_factor or await read_replication_factor(self._store)
        if not self._stored_factor and await self._store.get(BUCKET_MARKER_KEY) is not None:
            self._nodes = ()  # They only cache the cluster's bucket, which this node lacks until it exits.
            return
        history, copy_count = self._catalog.history, self._copy_count
        registered_ids = frozenset(node.disk_id for node in self._nodes)
        disk_ids = frozenset(node.disk_id for node in self._nodes if not node.is_draining)
        counted_ids = registered_ids - history.replaced_disk_ids
        if (history.replication_factor, history.disk_ids, counted_ids) != (copy_count, disk_ids, disk_ids):
            # A drained disk counts as replaced. That takes two steps if it was drained before any round.
            await self._committer.commit(
                lambda: [SetReplication(copy_count, registered_ids), SetReplication(copy_count, disk_ids)]
            )

    async def _get_inventory(self, node: StorageNode) -> Inventory:
        """Its keys share the catalog's strings, since all inventories are in memory at once."""
        inventory, blobs = (
            await self._objects.client.get_inventory(node, self._chain_key),
            self._catalog.blobs,
        )
        keys = frozenset(blobs[key].key if key in blobs else key for key in inventory.keys)
        return Inventory(inventory.status, inventory.version, keys)

    async def _take_inventories(self, is_paced: bool) -> ClusterView:
        def is_sufficient(answered: Collection[StorageNode]) -> bool:
            # Each round of a repair would otherwise wait out the timeout of the node that it replaces.
            return self._copied_count > 0 and self._given_up_nodes.union(answered).issuperset(nodes)

        nodes = self._nodes
        # The interval between two rounds is no evidence against a node that answered in the first.
        self._answer_times |= dict.fromkeys(self._answered_ids, time.monotonic())
        send_request = stagger_requests(self._get_inventory) if is_paced else self._get_inventory
        inventories, _ = await ask_nodes(nodes, send_request, is_sufficient, STATUS_GRACE_SECONDS)
        self._answered_ids = {node.disk_id for node in inventories}
        now = time.monotonic()
        self._answer_times = {
            node.disk_id: now if node in inventories else self._answer_times.get(node.disk_id, now)
            for node in nodes
        }
        self._given_up_nodes = {
            node for node in nodes if now - self._answer_times[node.disk_id] >= GIVE_UP_SECONDS
        }
        return ClusterView(
            nodes, inventories, self._given_up_nodes, self._failed_targets, self._failure_counts
        )

    async def _publish_report(
        self, blobs: Sequence[ObjectBlob], view: ClusterView, plan: ReplicationPlan
    ) -> None:
        report = ReplicationReport(
            {node.name: inventory.status.incarnation for node, inventory in view.inventories.items()},
            plan.under_replicated_count,
            frozenset(plan.lagging_nodes),
            frozenset(disk_id for blob in blobs for disk_id in blob.disk_ids),
        )
        if report != self._report:
            puts, self._report = {REPORT_PREFIX + self._chain_key: msgspec.json.encode(report)}, None
            if not report.under_replicated_count:
                puts[MIGRATED_PREFIX + self._chain_key] = b"1"
            await self._store.transact(self._committer.leadership.conditions, puts)
            self._report = report

    async def _delete_surplus_copies(
        self, plan: ReplicationPlan, inventories: Mapping[StorageNode, Inventory]
    ) -> None:
        async def delete_copies(node: StorageNode) -> None:
            deletion = Deletion(plan.deletions[node][:MAX_DELETION_KEY_COUNT], inventories[node].version)
            await self._objects.client.delete_copies(node, deletion)

        # The fenced commit proves that no later leader had a copy confirmed before these inventories.
        if plan.deletions and await self._committer.commit(lambda: [SetPlacements({})]):
            await ask_nodes(plan.deletions, delete_copies)

    async def _run_transfer(self, transfer: Transfer) -> tuple[int, ...] | None:
        """Return the object's new placement, if a copy was made."""
        blob = msgspec.structs.replace(transfer.blob, disk_ids=transfer.source_ids or transfer.blob.disk_ids)
        completed, errors = await ask_nodes(
            transfer.targets, lambda node: self._objects.client.fetch_copy(node, blob)
        )
        if transfer.source_ids:
            self._failed_targets = (self._failed_targets | set(transfer.targets)) - completed.keys()
        if completed:
            del self._failure_counts[blob.key]
            return transfer.build_placement(completed, self._copy_count)
        self._failure_counts[blob.key] += 1
        if self._failure_counts[blob.key].bit_count() == 1:
            logger.warning("Cannot copy %s", errors[0])
        if all(isinstance(error, MissingObjectError) for error in errors):
            await report_corrupt_object(self._store, self._chain_key, blob.key)
        return None


async def maintain_copies(
    chain_key: str,
    catalog: ObjectCatalog,
    committer: Committer,
    objects: ObjectStore,
    has_backlog: Callable[[], bool],
) -> None:
    """Run until cancelled, or return at once if `objects` replicates by itself."""
    if isinstance(objects, ReplicatedStore):
        await ReplicationDriver(chain_key, catalog, committer, objects, has_backlog).run()
