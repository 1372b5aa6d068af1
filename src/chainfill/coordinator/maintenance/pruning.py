"""Carries out `chainfill prune`. Each step is idempotent, so a new leader starts a request over."""

import asyncio

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.maintenance.compaction import has_void_rows
from chainfill.coordinator.maintenance.garbage_collection import GarbageCollector
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.operations import Prune
from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS
from chainfill.metastore.source_dependencies import find_used_fingerprints

POLL_SECONDS = 0.5
MIN_GRACE_SECONDS = 10.0
"""For pages and uploads, where `query_timeout` is shorter."""


async def prune_sources(
    state: ChainState,
    committer: Committer,
    collector: GarbageCollector,
    fingerprints: frozenset[str],
    query_timeout: float,
) -> None:
    """Return once the space of the unused ones of `fingerprints` is free. Raises `ObjectStoreError`."""
    await committer.commit(lambda: [Prune(fingerprints - find_used_fingerprints(state))])
    while any(map(has_void_rows, state.records.values())):
        await asyncio.sleep(POLL_SECONDS)
    # An API server may start a query from a replica that is a few seconds old.
    await collector.collect_now(max(MIN_GRACE_SECONDS, query_timeout) + MAX_REPORT_AGE_SECONDS)
