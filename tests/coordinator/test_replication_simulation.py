"""Placement, repair and deletion under seeded interleavings of writers, leaders and faults.

The decisions are the product's: targets, plans, preconditions, the catalog and the deletion fence. Disks and
the network are modelled. Every request may be delayed for any time, and a deposed leader goes on running.
"""

import itertools
from random import Random

import pytest
from msgspec.structs import replace

from chainfill.coordinator.maintenance.replication import planner
from chainfill.coordinator.maintenance.replication.planner import ClusterView, ReplicationPlanner
from chainfill.metastore.manifest import ManifestEntry, ObjectBlob, RecordKind, SetPlacements
from chainfill.metastore.object_catalog import ObjectCatalog, ObjectHistory
from chainfill.metastore.object_keys import build_object_key
from chainfill.metastore.preconditions import placement
from chainfill.metastore.storage_nodes import StorageNode
from chainfill.storage.object_store.replicated.messages import Inventory, NodeStatus
from chainfill.storage.object_store.replicated.placement import (
    build_copysets,
    choose_candidates,
    choose_targets,
)
from chainfill.storage_node.deletion_fence import DeletionFence

COPY_COUNT = 3
STEP_COUNT = 1500
SEEDS = range(100)


class Machine:
    def __init__(self, node):
        self.node = node
        self.files, self.synced_files = set(), set()
        self.is_up, self.is_full = True, False
        self.fence = DeletionFence(f"first on {node.disk_id}")

    def get_status(self):
        return NodeStatus(self.node.disk_id, "", 0 if self.is_full else 1 << 40)

    def sync_file(self, key):
        self.synced_files.add(key)


def check_domains(plan, view, blobs):
    """No planned deletion or placement takes an object out of a failure domain that it could have."""

    def count_domains(nodes):
        return min(len({node.failure_domain for node in nodes}), max_count)

    max_count = min(
        COPY_COUNT, len({node.failure_domain for node in view.inventories if not node.is_draining})
    )
    holders = {
        blob.key: [node for node, inventory in view.inventories.items() if blob.key in inventory.keys]
        for blob in blobs
    }
    for key, nodes in holders.items():
        kept = [node for node in nodes if key not in plan.deletions.get(node, ())]
        assert count_domains(kept) == count_domains(nodes), f"a deletion takes a domain from {key}"
    for transfer in plan.transfers:
        confirmed = [node for node in holders[transfer.blob.key] if node.disk_id in transfer.blob.disk_ids]
        for completed in [transfer.targets, *([node] for node in transfer.targets)]:
            disk_ids = transfer.build_placement(completed, COPY_COUNT)
            placed = [node for node in view.nodes if node.disk_id in disk_ids]
            assert count_domains(placed) >= count_domains(confirmed), f"{transfer} loses a domain"


class World:
    def __init__(self, seed, may_rebalance=True):
        self.may_rebalance = may_rebalance
        self.random = Random(seed)
        self.ids = itertools.count(1)
        self.catalog = ObjectCatalog(history=ObjectHistory("chain.0", replication_factor=COPY_COUNT))
        self.records = []
        self.machines = []
        for _ in range(self.random.randint(3, 5)):
            self.add_machine()
        self.term = 0
        self.actors = [self.lead(0)]
        self.paused_actors = []
        self.gives_up = False
        self.unnoticed_erased_ids = set()

    def add_machine(self):
        name, zone = f"n{len(self.machines)}", self.random.choice(["", "east", "west"])
        self.machines.append(Machine(StorageNode(name, f"{name}:1", next(self.ids), zone)))

    def find_machine(self, disk_id):
        return next((item for item in self.machines if item.node.disk_id == disk_id and item.is_up), None)

    def count_durable_copies(self, key):
        disk_ids = self.catalog.locate_blob(key).disk_ids
        return sum(key in item.synced_files and item.node.disk_id in disk_ids for item in self.machines)

    def store_copy(self, node, key, source_ids=None):
        machine = self.find_machine(node.disk_id)
        sources = filter(None, map(self.find_machine, source_ids or ()))
        has_content = source_ids is None or any(key in source.files for source in sources)
        if machine is None or (key not in machine.files and (machine.is_full or not has_content)):
            return False
        machine.files.add(key)
        machine.sync_file(key)
        machine.fence.record_confirmation(key)
        return True

    def delete_copy(self, node, key, version):
        yield
        if (machine := self.find_machine(node.disk_id)) and machine.fence.admit_deletion(key, version):
            is_needed = key in self.catalog.blobs and node.disk_id in self.catalog.locate_blob(key).disk_ids
            assert not (is_needed and key in machine.files), f"the committed copy of {key} was deleted"
            machine.files.discard(key)
            machine.synced_files.discard(key)

    def write_object(self):
        key = build_object_key("chain.0", self.catalog.generation, str(next(self.ids)), "parquet")
        size, nodes = self.random.randint(1, 100), tuple(item.node for item in self.machines)
        candidates = choose_candidates(
            build_copysets(nodes, COPY_COUNT), self.random.choice(nodes).name, self.random
        )
        statuses = {item.node: item.get_status() for item in self.machines if item.is_up}
        disk_ids = []
        for node in choose_targets(candidates, statuses, size, COPY_COUNT):
            yield
            if self.random.random() < 0.85 and self.store_copy(node, key):
                disk_ids.append(node.disk_id)
        for _ in range(self.random.choice([1] * 9 + [300])):
            yield
        blob = ObjectBlob(key, size, 0, disk_ids=tuple(disk_ids))
        if self.catalog.can_commit(key) and not placement.check_majority(self.catalog, blob):
            self.records.append(ManifestEntry(key, RecordKind.EVENTS, 0, 0, b"", (), blob))
            self.catalog.add_references(self.records[-1])
            # No leader can know of a disk that was erased after its last round began.
            excused_count = len(self.unnoticed_erased_ids.intersection(disk_ids))
            assert self.count_durable_copies(key) + excused_count >= 2, f"{key} lacks a durable majority"

    def lead(self, term):
        """The order of `ReplicationDriver.run_round`. A deposed leader keeps its last catalog."""
        blobs = []
        while True:
            if term == self.term:
                self.unnoticed_erased_ids.clear()
                self.catalog.set_replication(
                    COPY_COUNT, frozenset(item.node.disk_id for item in self.machines)
                )
                blobs = list(map(self.catalog.locate_blob, self.catalog.blobs))
            nodes, inventories = tuple(item.node for item in self.machines), {}
            for node in nodes:
                yield
                if machine := self.find_machine(node.disk_id):
                    inventories[node] = Inventory(
                        machine.get_status(), machine.fence.version, frozenset(machine.files)
                    )
            view = ClusterView(nodes, inventories, set(nodes) if self.gives_up else set())
            plan = ReplicationPlanner(blobs, view, COPY_COUNT).build_plan(may_rebalance=self.may_rebalance)
            check_domains(plan, view, blobs)
            if plan.deletions and term != self.term:
                return
            for node, keys in plan.deletions.items():
                queue = self.paused_actors if self.random.random() < 0.3 else self.actors
                queue += [self.delete_copy(node, key, inventories[node].version) for key in keys]
            disk_ids = {}
            for transfer in plan.transfers:
                yield
                key = transfer.blob.key
                if completed := [
                    node for node in transfer.targets if self.store_copy(node, key, transfer.source_ids)
                ]:
                    disk_ids[key] = transfer.build_placement(completed, COPY_COUNT)
            yield
            if term != self.term:
                return
            operation = SetPlacements(
                {key: ids for key, ids in disk_ids.items() if key in self.catalog.blobs}
            )
            assert placement.check_placements(self.catalog, operation) is None
            self.catalog.history.placements.update(operation.disk_ids)

    def collect_garbage(self):
        self.catalog.raise_generation(0)
        for item in self.machines:
            self.actors += [
                self.delete_copy(item.node, key, None)
                for key in sorted(item.files)
                if self.catalog.is_garbage(key)
            ]

    def inject_event(self):
        random, machine = self.random, self.random.choice(self.machines)
        active_count = sum(not item.node.is_draining for item in self.machines)
        match random.choice(
            ["write"] * 4 + ["power", "outage", "erase", "full", "elect", "pause", "drain", "add", "collect"]
        ):
            case "write":
                self.actors.append(self.write_object())
            case "power":
                for item in random.choice([[machine], self.machines]):
                    item.files, item.fence = set(item.synced_files), DeletionFence(str(next(self.ids)))
            case "outage":
                self.gives_up = random.random() < 0.7
                for item in self.machines:
                    item.is_up = random.random() < 0.8
            # The operator waits until every object has all its copies.
            case "erase" if self.is_fully_replicated():
                self.unnoticed_erased_ids.add(machine.node.disk_id)
                machine.__init__(replace(machine.node, disk_id=next(self.ids), is_draining=False))
            case "full":
                machine.is_full = random.random() < 0.3
            case "elect":
                self.term += 1
                self.actors.append(self.lead(self.term))
            case "pause":
                resumed, self.paused_actors = self.paused_actors, []
                self.paused_actors += (
                    [self.actors.pop(random.randrange(len(self.actors)))] if self.actors else []
                )
                self.actors += resumed
            case "drain":
                machine.node = replace(machine.node, is_draining=active_count > COPY_COUNT)
            case "add" if len(self.machines) < 7:
                self.add_machine()
            case "collect":
                if self.records:
                    self.catalog.remove_references(self.records.pop(random.randrange(len(self.records))))
                self.collect_garbage()

    def is_fully_replicated(self):
        files = {item.node.disk_id: item.files for item in self.machines}
        blobs = map(self.catalog.locate_blob, self.catalog.blobs)
        return self.catalog.history.disk_ids == files.keys() and all(
            sum(blob.key in files.get(item, ()) for item in blob.disk_ids) == COPY_COUNT for blob in blobs
        )

    def run_steps(self, count, event_probability):
        for _ in range(count):
            if self.random.random() < event_probability:
                self.inject_event()
                for key in self.catalog.blobs:
                    assert any(key in item.files for item in self.machines), f"{key} is lost"
            elif self.actors and next(actor := self.random.choice(self.actors), "ended"):
                self.actors.remove(actor)

    def run(self):
        self.run_steps(STEP_COUNT, 0.08)
        for machine in self.machines:
            machine.is_up, machine.is_full = True, False
        for _ in range(100):
            self.actors, self.paused_actors = self.actors + self.paused_actors, []
            self.collect_garbage()
            self.run_steps(100 + 3 * len(self.actors), 0)
            if self.has_converged():
                return
        raise AssertionError("the copies do not converge after the faults have ended")

    def has_converged(self):
        active = [item for item in self.machines if not item.node.is_draining]
        domain_count = min(COPY_COUNT, len({item.node.failure_domain for item in active}))
        return sum(len(item.files) for item in self.machines) == COPY_COUNT * len(self.records) and all(
            self.count_durable_copies(key) == sum(key in item.files for item in active) == COPY_COUNT
            and len({item.node.failure_domain for item in active if key in item.files}) == domain_count
            for key in self.catalog.blobs
        )


@pytest.mark.parametrize("may_rebalance", [True, False])
def test_no_committed_object_is_lost_and_the_copies_converge(may_rebalance):
    for seed in SEEDS:
        print("seed", seed)
        World(seed, may_rebalance).run()


def plant_missing_fsync(monkeypatch):
    monkeypatch.setattr(Machine, "sync_file", lambda self, key: None)


def plant_commit_with_one_copy(monkeypatch):
    monkeypatch.setattr(placement, "check_majority", lambda catalog, blob: not blob.disk_ids)


def plant_deletion_before_the_commit(monkeypatch):
    def build_plan(self, may_rebalance):
        plan = original(self, may_rebalance)
        for transfer in plan.transfers:
            displaced_ids = set(transfer.ranked_ids) - set(
                transfer.build_placement(transfer.targets, COPY_COUNT)
            )
            for node in self._view.inventories:
                if node.disk_id in displaced_ids:
                    plan.deletions.setdefault(node, []).append(transfer.blob.key)
        return plan

    original = ReplicationPlanner.build_plan
    monkeypatch.setattr(ReplicationPlanner, "build_plan", build_plan)


def plant_unfenced_deletion(monkeypatch):
    monkeypatch.setattr(DeletionFence, "admit_deletion", lambda self, key, version: True)


def plant_commit_on_replaced_disks(monkeypatch):
    monkeypatch.setattr(
        ObjectCatalog,
        "set_replication",
        lambda self, _, disk_ids: setattr(self.history, "disk_ids", disk_ids),
    )


def plant_commit_after_collection(monkeypatch):
    monkeypatch.setattr(ObjectCatalog, "is_garbage", lambda self, key: key not in self.blobs)


@pytest.mark.parametrize(
    "plant_bug",
    [
        plant_missing_fsync,
        plant_commit_with_one_copy,
        plant_deletion_before_the_commit,
        plant_unfenced_deletion,
        plant_commit_after_collection,
        plant_commit_on_replaced_disks,
    ],
)
def test_simulation_detects_a_planted_bug(plant_bug, monkeypatch):
    plant_bug(monkeypatch)
    monkeypatch.setitem(globals(), "check_domains", lambda *_: None)
    with pytest.raises(AssertionError, match=r"is lost|was deleted|lacks a durable majority"):
        for seed in SEEDS:
            World(seed).run()


def test_copies_converge_when_a_round_may_search_only_two_targets(monkeypatch):
    monkeypatch.setattr(planner, "MAX_TARGET_SEARCHES", 2)
    for seed in SEEDS[:20]:
        print("seed", seed)
        World(seed).run()
