"""Chooses the nodes that get the copies of a new object. No I/O and no clock.

Copies go to one of a few fixed groups of nodes, the copysets, so that three lost disks rarely share an
object. The members of a copyset are in different failure domains where there are enough of them.
"""

import functools
from collections.abc import Collection, Iterable, Mapping, Sequence
from random import Random
from typing import NamedTuple

import xxhash

from chainfill.metastore.storage_nodes import StorageNode
from chainfill.storage.object_store.replicated.messages import NodeStatus

COPYSETS_PER_NODE = 3
"""More give a writer more choice and a repair more sources, and make a loss by three disks more likely."""
CANDIDATE_COUNT = 3
REMOTE_COPYSET_PENALTY = 3
"""In pending objects. A copyset without the writer's own node takes half as much traffic again."""

Copyset = tuple[StorageNode, ...]


class WriteQuorum(NamedTuple):
    """The copies that confirm a write."""

    copy_count: int
    domain_count: int
    preferred_domain_count: int
    """A write waits longer for these."""

    def describe_shortfall(self, nodes: Collection[StorageNode]) -> str | None:
        """Return None if copies on `nodes` are enough."""
        if len(nodes) < self.copy_count:
            return f"{len(nodes)} of {self.copy_count} required storage nodes"
        if (domain_count := count_domains(nodes)) < self.domain_count:
            return f"storage nodes in {domain_count} of {self.domain_count} required zones or hosts"
        return None

    def is_met(self, nodes: Collection[StorageNode]) -> bool:
        return self.describe_shortfall(nodes) is None


def count_domains(nodes: Iterable[StorageNode]) -> int:
    return len({node.failure_domain for node in nodes})


@functools.lru_cache(maxsize=4)
def get_write_quorum(
    nodes: tuple[StorageNode, ...], replication_factor: int, unregistered_addresses: tuple[str, ...]
) -> WriteQuorum:
    """A majority of the copies. It must span two failure domains if writes can then outlast the loss of one.

    A node that has not started may be in a zone of its own.
    """
    majority = replication_factor // 2 + 1
    active = [node for node in nodes if not node.is_draining]
    domains = {node.failure_domain for node in active if node.address}
    unknown_count = sum(not node.address for node in active)
    if any(node.zone for node in nodes):
        unknown_count += len(unregistered_addresses)
    else:
        domains.update(StorageNode("", address, 0).failure_domain for address in unregistered_addresses)
    domain_count = len(domains) + unknown_count
    return WriteQuorum(majority, min(majority, max(1, domain_count - 1)), min(majority, len(domains)))


def extend_across_domains(members: Sequence[StorageNode], nodes: Sequence[StorageNode], size: int) -> Copyset:
    """Add the earliest of `nodes` that lie in the least used failure domains."""
    chosen = list(members)
    while len(chosen) < size and (others := [node for node in nodes if node not in chosen]):
        domains = [member.failure_domain for member in chosen]
        chosen.append(min(others, key=lambda node: domains.count(node.failure_domain)))
    return tuple(chosen)


@functools.lru_cache(maxsize=4)
def build_copysets(nodes: tuple[StorageNode, ...], size: int) -> list[Copyset]:
    """Every process computes the same ones. A node keeps its copysets when its disk is replaced."""
    copysets: dict[frozenset[StorageNode], Copyset] = {}
    active = [node for node in nodes if not node.is_draining]
    for seed in range(COPYSETS_PER_NODE):
        queue = sorted(active, key=lambda node: xxhash.xxh3_64_intdigest(node.name.encode(), seed))
        unused = set(queue)
        while unused:
            members = extend_across_domains([], queue, size)
            copysets[frozenset(members)] = members
            unused -= set(members)
            queue = [*(node for node in queue if node not in members), *members]
    return list(copysets.values())


def choose_candidates(copysets: Sequence[Copyset], local_node: str | None, random: Random) -> list[Copyset]:
    """Return the copysets to compare. The last needs no local member, in case that is the slow one."""
    shuffled = random.sample(copysets, len(copysets))
    local = [members for members in shuffled if any(node.name == local_node for node in members)]
    return list(dict.fromkeys([*local[: CANDIDATE_COUNT - 1], *shuffled]))[:CANDIDATE_COUNT]


def choose_targets(
    candidates: Sequence[Copyset],
    statuses: Mapping[StorageNode, NodeStatus],
    size: int,
    copy_count: int,
    local_node: str | None = None,
) -> Copyset:
    """Return the least loaded candidate. Other nodes stand in for members that are silent or full."""
    loads = {node: status.pending_bytes for node, status in statuses.items() if status.free_bytes >= size}
    usable = [[node for node in members if node in loads] for members in candidates]

    def rank_candidate(nodes: list[StorageNode]) -> tuple[int, int]:
        penalty = 0 if any(node.name == local_node for node in nodes) else REMOTE_COPYSET_PENALTY * size
        return -len(nodes), max(map(loads.__getitem__, nodes), default=0) + penalty

    members = min(usable, key=rank_candidate)
    return extend_across_domains(members, sorted(loads, key=loads.__getitem__), copy_count)
