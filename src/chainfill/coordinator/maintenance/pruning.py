"""Carries out `chainfill prune`. A new leader continues where the last one stopped."""

import asyncio

from msgspec.structs import replace

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.maintenance.compaction import has_void_rows
from chainfill.coordinator.maintenance.garbage_collection import GarbageCollector
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.operations import Prune
from chainfill.metastore.prune_requests import PruneRequest, submit_prune_request
from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS
from chainfill.metastore.source_dependencies import find_used_fingerprints
from chainfill.metastore.store import MetadataStore

POLL_SECONDS = 0.5
MIN_GRACE_SECONDS = 10.0
"""For pages and uploads, where `query_timeout` is shorter."""


async def prune_sources(
    state: ChainState,
    committer: Committer,
    collector: GarbageCollector,
    store: MetadataStore,
    request: PruneRequest,
    query_timeout: float,
) -> None:
    """Return once the space of the unused sources of `request` is free. Raises `ObjectStoreError`."""
    if (generation := request.object_generation) is None:
        await committer.commit(lambda: [Prune(request.fingerprints - find_used_fingerprints(state))])
        while any(map(has_void_rows, state.records.values())):
            await asyncio.sleep(POLL_SECONDS)
        generation = state.object_generation
        await submit_prune_request(store, replace(request, object_generation=generation))
    # An API server may start a query from a replica that is a few seconds old.
    await collector.collect_now(generation, max(MIN_GRACE_SECONDS, query_timeout) + MAX_REPORT_AGE_SECONDS)
    if request.deletes_inherited:
        await collector.collect_inherited_objects()
