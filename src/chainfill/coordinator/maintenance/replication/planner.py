"""Decides which copies to make and which to delete. No I/O and no clock.

Rules:

- A copy is *confirmed* if its disk is in the object's placement and in an inventory taken afterwards.
- A disk that does not answer is presumed to have its copies until it is given up.
- Missing copies are made first, for the objects with the fewest. Copies move only when none is missing,
  or to make space for a missing one.
- A disk enters a placement only after its node has verified and synced the copy.
- A copy is deleted only if it is outside a committed placement whose copies are all confirmed.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from operator import attrgetter

from chainfill.metastore.manifest import ObjectBlob
from chainfill.metastore.storage_nodes import StorageNode
from chainfill.storage.object_store.replicated.messages import Inventory
from chainfill.storage.object_store.replicated.placement import build_copysets, count_domains

MAX_TRANSFERS_PER_TARGET = 8
"""They run at once, and each holds its object in the target's memory."""
MAX_TRANSFERS_PER_HOLDER = 16
"""Counted for every holder of an object, of which one is the source."""
MAX_TARGET_SEARCHES = 2048
"""In one round. Each compares all nodes, and after the loss of a zone every object lacks a copy."""
MIN_DISK_SHARE = 0.8
"""A disk with less than this share of the mean gets copies from those above the mean."""

_get_disk_id = attrgetter("disk_id")


@dataclass(frozen=True)
class Transfer:
    blob: ObjectBlob
    targets: tuple[StorageNode, ...]
    source_ids: tuple[int, ...]
    ranked_ids: tuple[int, ...]
    """The current placement. New copies displace its last disks."""

    def build_placement(self, completed: Iterable[StorageNode], copy_count: int) -> tuple[int, ...]:
        return tuple(dict.fromkeys([*(node.disk_id for node in completed), *self.ranked_ids]))[:copy_count]


@dataclass
class ReplicationPlan:
    transfers: list[Transfer] = field(default_factory=list)
    deletions: dict[StorageNode, list[str]] = field(default_factory=dict)
    under_replicated_count: int = 0
    lagging_nodes: set[str] = field(default_factory=set)


@dataclass(frozen=True)
class ClusterView:
    nodes: tuple[StorageNode, ...]
    inventories: Mapping[StorageNode, Inventory]
    """Of the nodes that answered."""
    given_up_nodes: Set[StorageNode] = frozenset()
    failed_targets: Set[StorageNode] = frozenset()
    """Their last transfer failed, so others are preferred."""
    failure_counts: Mapping[str, int] = field(default_factory=dict)
    """Failed transfers by key. These objects go last, so that they cannot starve the others."""


class ReplicationPlanner:
    """For one round. `blobs` carry the placements from before the inventories were requested."""

    def __init__(self, blobs: Sequence[ObjectBlob], view: ClusterView, copy_count: int) -> None:
        self._blobs = blobs
        self._view = view
        self._copy_count = copy_count
        self._plan = ReplicationPlan()
        self._copysets = set(map(frozenset, build_copysets(view.nodes, copy_count)))
        self._active = [node for node in view.nodes if not node.is_draining]
        self._presumed = {
            node.disk_id: node
            for node in self._active
            if node not in view.inventories and node not in view.given_up_nodes
        }
        self._search_count = 0
        self._free_bytes = {
            node: view.inventories[node].status.free_bytes
            for node in self._active
            if node in view.inventories
        }
        self._transfer_counts: Counter[StorageNode] = Counter()
        self._source_counts: Counter[StorageNode] = Counter()
        self._busy_source_ids: set[int] = set()
        """The disks with `MAX_TRANSFERS_PER_HOLDER`."""
        self._used_bytes: defaultdict[int, int] = defaultdict(int)
        for blob in blobs:
            for disk_id in blob.disk_ids:
                self._used_bytes[disk_id] += blob.size
        self._needed_bytes: Counter[StorageNode] = Counter()
        """Of the missing copies that wait for space on each full disk."""
        self._max_needed_size = 0
        self._holders: defaultdict[str, list[StorageNode]] = defaultdict(list)
        for node, inventory in view.inventories.items():
            for key in inventory.keys:
                self._holders[key].append(node)

    def build_plan(self, may_rebalance: bool) -> ReplicationPlan:
        self._plan.lagging_nodes.update(
            node.name for node, inventory in self._view.inventories.items() if inventory.status.is_read_only
        )
        complete, incomplete = [], []
        for blob in self._blobs:
            confirmed = self._list_confirmed(blob)
            if len(confirmed) < self._copy_count or any(node.is_draining for node in confirmed):
                incomplete.append(blob)
            elif len(self._holders[blob.key]) > len(confirmed):
                self._plan_deletions(blob)
            else:
                complete.append(blob)
        incomplete.sort(
            key=lambda blob: (
                self._view.failure_counts.get(blob.key, 0),
                len(self._holders[blob.key]) or self._copy_count,
            )
        )
        for blob in incomplete:
            self._plan.under_replicated_count += len(self._list_confirmed(blob)) < self._copy_count
            if len(incomplete) <= MAX_TARGET_SEARCHES or self._may_search(blob):
                self._plan_repair(blob)
        if self._needed_bytes:
            self._plan_evictions(complete)
        if may_rebalance and not incomplete and not self._presumed and self._free_bytes:
            self._plan_moves()
        return self._plan

    def _list_confirmed(self, blob: ObjectBlob) -> list[StorageNode]:
        return [node for node in self._holders[blob.key] if node.disk_id in blob.disk_ids]

    def _plan_deletions(self, blob: ObjectBlob) -> None:
        for node in self._holders[blob.key]:
            if node.disk_id not in blob.disk_ids:
                self._plan.deletions.setdefault(node, []).append(blob.key)

    def _plan_repair(self, blob: ObjectBlob) -> None:
        confirmed = self._list_confirmed(blob)
        kept = [node for node in confirmed if not node.is_draining]
        kept += [self._presumed[disk_id] for disk_id in blob.disk_ids if disk_id in self._presumed]
        targets: list[StorageNode] = []
        while len(kept + targets) < self._copy_count and (
            target := self._choose_target(blob, kept + targets, self._free_bytes)
        ):
            targets.append(target)
        if len(confirmed) < self._copy_count:
            expected = kept + targets if len(kept + targets) == self._copy_count else self._active
            self._plan.lagging_nodes.update(node.name for node in expected if node not in confirmed)
        if len(kept + targets) < self._copy_count and self._holders[blob.key]:
            self._reserve_space(blob, kept + targets)
        # Without a source, one node looks for the object, and tells if it is lost.
        self._add_transfer(blob, targets if self._holders[blob.key] else targets[:1], kept + confirmed)

    def _reserve_space(self, blob: ObjectBlob, members: Sequence[StorageNode]) -> None:
        full_nodes = [
            node
            for node in self._free_bytes
            if node not in members and not self._view.inventories[node].status.is_read_only
        ]
        if full_nodes:
            node = min(full_nodes, key=lambda node: self._needed_bytes[node] - self._free_bytes[node])
            self._needed_bytes[node] += blob.size
            self._max_needed_size = max(self._max_needed_size, blob.size)

    def _plan_evictions(self, blobs: Iterable[ObjectBlob]) -> None:
        """Move copies off the full disks. A target keeps space for any missing copy, so none moves back."""
        excess_bytes = {node: size - self._free_bytes[node] for node, size in self._needed_bytes.items()}
        for blob in filter(self._may_search, blobs):
            holders = self._list_confirmed(blob)
            sources = (node for node in holders if excess_bytes.get(node, 0) > 0)
            if (source := next(sources, None)) is None:
                continue
            kept = [node for node in holders if node is not source]
            candidates = [
                node
                for node, free_bytes in self._free_bytes.items()
                if node is not source
                and free_bytes >= blob.size + self._max_needed_size
                and self._transfer_counts[node] < MAX_TRANSFERS_PER_TARGET
            ]
            if target := self._choose_target(blob, kept, candidates):
                self._add_transfer(blob, [target], kept)
                excess_bytes[source] -= blob.size

    def _plan_moves(self) -> None:
        """Spread the copies of each object over failure domains, and the bytes over disks."""
        used_bytes, nodes = self._used_bytes, list(self._free_bytes)
        domains = {node.disk_id: node.failure_domain for node in self._view.nodes}
        domain_count = min(self._copy_count, count_domains(nodes))
        mean_bytes = sum(used_bytes.values()) / len(nodes)
        # Both have only the nodes that accept a further transfer.
        emptiest = [node for node in nodes if used_bytes[node.disk_id] < MIN_DISK_SHARE * mean_bytes]
        targets: defaultdict[str, list[StorageNode]] = defaultdict(list)
        for node in nodes:
            targets[node.failure_domain].append(node)
        for blob in self._blobs:
            if not emptiest and len(set(map(domains.get, blob.disk_ids))) >= domain_count:
                continue
            if not self._has_free_source(blob):
                continue
            holders = sorted(self._list_confirmed(blob), key=lambda node: -used_bytes[node.disk_id])
            held_count = len({domains[node.disk_id] for node in holders})
            for source in holders:
                kept, source_bytes = (
                    [node for node in holders if node is not source],
                    used_bytes[source.disk_id],
                )
                kept_domains = {domains[node.disk_id] for node in kept}
                if held_count >= domain_count:
                    max_bytes = min(MIN_DISK_SHARE * mean_bytes, source_bytes - blob.size)
                    candidates = [
                        node
                        for node in (emptiest if source_bytes > mean_bytes else ())
                        if used_bytes[node.disk_id] < max_bytes
                        and len(kept_domains | {domains[node.disk_id]}) >= domain_count
                    ]
                else:
                    others = targets.keys() - kept_domains if len(kept_domains) == held_count else ()
                    candidates = [node for domain in sorted(others) for node in targets[domain]]
                if candidates and (target := self._choose_target(blob, kept, candidates)):
                    self._add_transfer(blob, [target], kept)
                    used_bytes[source.disk_id] -= blob.size
                    if self._transfer_counts[target] >= MAX_TRANSFERS_PER_TARGET:
                        targets[target.failure_domain].remove(target)
                        emptiest = [node for node in emptiest if node is not target]
                    break

    def _choose_target(
        self, blob: ObjectBlob, members: Sequence[StorageNode], candidates: Iterable[StorageNode]
    ) -> StorageNode | None:
        self._search_count += 1
        holders, domains = self._holders[blob.key], [member.failure_domain for member in members]
        return min(
            (
                node
                for node in candidates
                if node not in members and (node in holders or self._free_bytes[node] >= blob.size)
            ),
            key=lambda node: (
                node in self._view.failed_targets,
                domains.count(node.failure_domain),
                node not in holders,
                frozenset([*members, node]) not in self._copysets,
                self._transfer_counts[node] >= MAX_TRANSFERS_PER_TARGET,
                self._used_bytes[node.disk_id],
            ),
            default=None,
        )

    def _has_free_source(self, blob: ObjectBlob) -> bool:
        return self._busy_source_ids.isdisjoint(map(_get_disk_id, self._holders[blob.key]))

    def _may_search(self, blob: ObjectBlob) -> bool:
        return self._search_count < MAX_TARGET_SEARCHES and self._has_free_source(blob)

    def _add_transfer(
        self, blob: ObjectBlob, targets: Sequence[StorageNode], kept: Sequence[StorageNode]
    ) -> None:
        if not self._has_free_source(blob):
            return
        targets = [node for node in targets if self._transfer_counts[node] < MAX_TRANSFERS_PER_TARGET]
        for node in targets:
            self._transfer_counts[node] += 1
            self._used_bytes[node.disk_id] += blob.size
            self._free_bytes[node] -= blob.size
        if targets:
            self._source_counts.update(self._holders[blob.key])
            self._busy_source_ids.update(
                node.disk_id
                for node in self._holders[blob.key]
                if self._source_counts[node] >= MAX_TRANSFERS_PER_HOLDER
            )
            source_ids = tuple(node.disk_id for node in self._holders[blob.key])
            ranked_ids = tuple(dict.fromkeys([*(node.disk_id for node in kept), *blob.disk_ids]))
            self._plan.transfers.append(Transfer(blob, tuple(targets), source_ids, ranked_ids))
