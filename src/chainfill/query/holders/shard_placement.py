"""Which storage nodes hold the index of each shard. No I/O and no clock."""

import functools
import math
from collections import Counter
from collections.abc import Iterable
from itertools import chain

import xxhash

from chainfill.metastore.storage_nodes import StorageNode
from chainfill.storage.format.index_keys import INDEX_SHARD_COUNT

ALL_INDEX_SHARDS = b"\1" * INDEX_SHARD_COUNT
MIN_NODES_FOR_THREE_HOLDERS = 6
"""Three survive the loss of a zone and of another node, as the segments do. A smaller cluster has two."""
MAX_LOAD_FACTOR = 1.1
"""A node holds at most this many times the mean number of shards, rounded up."""
DOMAIN_LOAD_FACTOR = 1.5
"""It may hold this much more where a small failure domain would otherwise have no copy of a shard."""


def list_shard_holders(nodes: Iterable[StorageNode]) -> list[tuple[str, ...]]:
    """Return the names of the holders of each shard. Every process computes the same ones."""
    members = (
        (node.name, node.failure_domain) for node in nodes if node.lookup_port and not node.is_draining
    )
    return _assign_shards(frozenset(members))


@functools.lru_cache(maxsize=4)
def _assign_shards(members: frozenset[tuple[str, str]]) -> list[tuple[str, ...]]:
    """Rendezvous hashing with bounded loads, since each node of a large cluster has only a few shards."""
    domains, assignment = dict(members), []
    holder_count = 3 if len(members) >= MIN_NODES_FOR_THREE_HOLDERS else 2
    max_load = math.ceil(MAX_LOAD_FACTOR * holder_count * INDEX_SHARD_COUNT / max(1, len(members)))
    loads: Counter[str] = Counter()
    for shard in range(INDEX_SHARD_COUNT):
        ranked = sorted(domains, key=lambda name: xxhash.xxh3_64_intdigest(name.encode(), shard))
        chosen: list[str] = []
        while ranked and len(chosen) < holder_count:
            used_domains = {domains[name] for name in chosen}
            new_domains = [name for name in ranked if domains[name] not in used_domains]
            preferred = chain(
                (name for name in new_domains if loads[name] < max_load),
                (name for name in new_domains if loads[name] < DOMAIN_LOAD_FACTOR * max_load),
                (name for name in ranked if loads[name] < max_load),
                ranked,
            )
            chosen.append(next(preferred))
            ranked.remove(chosen[-1])
        loads.update(chosen)
        assignment.append(tuple(chosen))
    return assignment
