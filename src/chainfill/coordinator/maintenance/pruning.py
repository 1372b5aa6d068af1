"""Carries out `chainfill prune`. Each step is idempotent, so a new leader starts a request over."""

import asyncio

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.maintenance.compaction import has_void_rows
from chainfill.coordinator.maintenance.garbage_collection import GarbageCollector
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.operations import Prune
from chainfill.metastore.source_dependencies import find_used_fingerprints

POLL_SECONDS = 0.5


async def prune_sources(
    state: ChainState, committer: Committer, collector: GarbageCollector, fingerprints: frozenset[str]
) -> None:
    """Return once the space of the unused ones of `fingerprints` is free. Raises `ObjectStoreError`."""
    await committer.commit(lambda: [Prune(fingerprints - find_used_fingerprints(state))])
    while any(map(has_void_rows, state.records.values())):
        await asyncio.sleep(POLL_SECONDS)
    await collector.collect_now()
