"""Decides which copies to make and which to delete. No I/O and no clock.

Rules:

- A copy is *confirmed* if its disk is in the object's placement and in an inventory taken afterwards.
- A disk that does not answer is presumed to have its copies until it is given up.
- An object is *complete* if it has all its copies, in as many failure domains as the available nodes allow,
  and in two if the cluster has two. Any other one is under-replicated.
- Those that one fault would destroy are completed first. Other copies move only when none is missing, or to
  make space for a missing one.
- A disk enters a placement only after its node has verified and synced the copy.
- A copy is deleted only if it is outside a committed placement whose copies are all confirmed.
- No move, drain or deletion lowers the number of an object's failure domains.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from operator import attrgetter

from chainfill.metastore.manifest import ObjectBlob
from chainfill.metastore.storage_nodes import StorageNode
from chainfill.storage.object_store.replicated.messages import Inventory
from chainfill.storage.object_store.replicated.placement import (
    build_copysets,
    count_domains,
    extend_across_domains,
)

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
        self._domains = {node.disk_id: node.failure_domain for node in view.nodes}
        started = [node for node in self._active if node.address]
        available = (node for node in started if node in view.inventories or node not in view.given_up_nodes)
        self._domain_count = min(copy_count, max(count_domains(available), min(2, count_domains(started))))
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
        complete, incomplete, lacks_copies = [], [], False
        for blob in self._blobs:
            confirmed = self._list_confirmed(blob)
            has_all_domains = self._count_domains(confirmed) >= self._domain_count
            self._plan.under_replicated_count += len(confirmed) < self._copy_count or not has_all_domains
            if self._needs_repair(confirmed):
                incomplete.append(blob)
                lacks_copies = True
                continue
            has_surplus = len(self._holders[blob.key]) > len(confirmed)
            if has_surplus:
                self._plan_deletions(blob, confirmed)
            if not has_all_domains:
                incomplete.append(blob)
            elif not has_surplus:
                complete.append(blob)
        incomplete.sort(key=self._rank_blob)
        for blob in incomplete:
            if len(incomplete) <= MAX_TARGET_SEARCHES or self._may_search(blob):
                confirmed = self._list_confirmed(blob)
                (self._plan_repair if self._needs_repair(confirmed) else self._plan_spread)(blob, confirmed)
        if self._needed_bytes:
            self._plan_evictions(complete)
        if (
            may_rebalance
            and not (lacks_copies or self._plan.transfers or self._presumed)
            and self._free_bytes
        ):
            self._plan_moves()
        return self._plan

    def _count_domains(self, nodes: Iterable[StorageNode]) -> int:
        return len({self._domains[node.disk_id] for node in nodes})

    def _needs_repair(self, confirmed: Sequence[StorageNode]) -> bool:
        return len(confirmed) < self._copy_count or any(node.is_draining for node in confirmed)

    def _rank_blob(self, blob: ObjectBlob) -> tuple[int, bool, int]:
        holders = self._holders[blob.key]
        is_in_one_domain = self._count_domains(holders) == 1
        failure_count = self._view.failure_counts.get(blob.key, 0)
        return failure_count, not is_in_one_domain, len(holders) or self._copy_count

    def _list_confirmed(self, blob: ObjectBlob) -> list[StorageNode]:
        return [node for node in self._holders[blob.key] if node.disk_id in blob.disk_ids]

    def _plan_deletions(self, blob: ObjectBlob, confirmed: Sequence[StorageNode]) -> None:
        domain_count = self._count_domains(confirmed)
        for node in self._holders[blob.key]:
            adds_domain = domain_count < min(self._domain_count, self._count_domains([*confirmed, node]))
            if node.disk_id not in blob.disk_ids and not adds_domain:
                self._plan.deletions.setdefault(node, []).append(blob.key)

    def _plan_spread(self, blob: ObjectBlob, confirmed: Sequence[StorageNode]) -> None:
        """Move one copy from the most used failure domain of the object to a new one."""
        counts = Counter(self._domains[node.disk_id] for node in confirmed)
        source = max(
            confirmed, key=lambda node: (counts[self._domains[node.disk_id]], self._used_bytes[node.disk_id])
        )
        kept = [node for node in confirmed if node is not source]
        others = [node for node in self._active if self._domains[node.disk_id] not in counts]
        self._plan.lagging_nodes.update(node.name for node in others)
        if target := self._choose_target(blob, kept, (node for node in others if node in self._free_bytes)):
            self._add_transfer(blob, [target], kept)

    def _plan_repair(self, blob: ObjectBlob, confirmed: Sequence[StorageNode]) -> None:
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
        draining = [node for node in confirmed if node.is_draining]
        if draining and len(kept + targets + draining) > self._copy_count:
            # Any transfer may fail, so only one displaces a draining copy, and never the last of a domain.
            domains = {self._domains[node.disk_id] for node in kept}
            others = (node for node in self._free_bytes if self._domains[node.disk_id] not in domains)
            domain_count = min(self._domain_count, self._count_domains(confirmed))
            if (
                len(domains) < domain_count
                and targets
                and (target := self._choose_target(blob, kept, others))
            ):
                targets = [target]  # Also one whose last transfer has failed.
            targets = targets[:1]
            placement = extend_across_domains(kept + targets, draining, self._copy_count)
            if self._count_domains(placement) < domain_count:
                return
            draining = [node for node in placement if node.is_draining]
        # Without a source, one node looks for the object, and tells if it is lost.
        self._add_transfer(blob, targets if self._holders[blob.key] else targets[:1], kept + draining)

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
                and self._count_domains([*kept, node]) >= self._count_domains(holders)
                and free_bytes >= blob.size + self._max_needed_size
                and self._transfer_counts[node] < MAX_TRANSFERS_PER_TARGET
            ]
            if target := self._choose_target(blob, kept, candidates):
                self._add_transfer(blob, [target], kept)
                excess_bytes[source] -= blob.size

    def _plan_moves(self) -> None:
        """Spread the bytes over the disks."""
        used_bytes = self._used_bytes
        mean_bytes = sum(used_bytes.values()) / len(self._free_bytes)
        # It has only the nodes that accept a further transfer.
        emptiest = [
            node for node in self._free_bytes if used_bytes[node.disk_id] < MIN_DISK_SHARE * mean_bytes
        ]
        for blob in self._blobs:
            if not emptiest:
                return
            if not self._has_free_source(blob):
                continue
            holders = sorted(self._list_confirmed(blob), key=lambda node: -used_bytes[node.disk_id])
            domain_count = self._count_domains(holders)
            for source in (node for node in holders if used_bytes[node.disk_id] > mean_bytes):
                kept = [node for node in holders if node is not source]
                max_bytes = min(MIN_DISK_SHARE * mean_bytes, used_bytes[source.disk_id] - blob.size)
                candidates = [
                    node
                    for node in emptiest
                    if used_bytes[node.disk_id] < max_bytes
                    and self._count_domains([*kept, node]) >= domain_count
                ]
                if candidates and (target := self._choose_target(blob, kept, candidates)):
                    self._add_transfer(blob, [target], kept)
                    used_bytes[source.disk_id] -= blob.size
                    if self._transfer_counts[target] >= MAX_TRANSFERS_PER_TARGET:
                        emptiest.remove(target)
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
