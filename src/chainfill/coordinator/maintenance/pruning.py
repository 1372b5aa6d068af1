"""Carries out `chainfill prune`. A new leader continues where the last one stopped."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.maintenance.compaction import has_void_rows
from chainfill.coordinator.maintenance.garbage_collection import GarbageCollector
from chainfill.metastore.batched_reads import get_batched_reads
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import DeactivateDefinitions
from chainfill.metastore.operations import Prune
from chainfill.metastore.prune_requests import (
    PruneRequest,
    delete_prune_request,
    list_prune_requests,
    update_prune_request,
)
from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS, get_tick_delay
from chainfill.metastore.source_dependencies import find_awaited_origins, find_used_fingerprints
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.storage import ObjectStoreError

logger = logging.getLogger(__name__)

POLL_SECONDS = 1.0
MIN_GRACE_SECONDS = 10.0
"""For pages and uploads, where `query_timeout` is shorter."""
REWRITE_TIMEOUT_SECONDS = 60.0
"""A request reports a failure once no segment has been rewritten for this long."""


class Pruner:
    """A request that cannot go on says why, and holds up no other."""

    def __init__(
        self,
        chain_key: str,
        state: ChainState,
        committer: Committer,
        collector: GarbageCollector,
        store: MetadataStore,
        query_timeout: float,
        is_chain_removed: bool = False,
        get_merge_error: Callable[[], str | None] = lambda: None,
    ) -> None:
        self._chain_key = chain_key
        self._state = state
        self._committer = committer
        self._collector = collector
        self._store = store
        self._reads = get_batched_reads(store)
        # An API server may start a query from a replica that is a few seconds old.
        self._grace_seconds = max(MIN_GRACE_SECONDS, query_timeout) + MAX_REPORT_AGE_SECONDS
        self._is_chain_removed = is_chain_removed
        self._get_merge_error = get_merge_error
        self._started_ids: set[str] = set()
        self._void_record_count = 0
        self._rewrite_time = 0.0
        self._has_collected = False
        """Since the last rewrite or request, either of which leaves objects without a reference."""

    async def run(self) -> None:
        while True:
            await asyncio.sleep(get_tick_delay(POLL_SECONDS))
            with contextlib.suppress(MetadataUnavailableError):
                await self._serve_requests()

    async def _serve_requests(self) -> None:
        requests = [
            request
            for request in await list_prune_requests(self._reads)
            if request.chain_key == self._chain_key
        ]
        for request in requests:
            if request.object_generation is None and request.command_id not in self._started_ids:
                await self._drop_sources(request)
        for request in [await self._check_rewrites(request) for request in requests]:
            if request.object_generation is not None:
                await self._delete_objects(request, request.object_generation)

    async def _drop_sources(self, request: PruneRequest) -> None:
        if self._is_chain_removed:
            await self._committer.commit(lambda: [DeactivateDefinitions()])
        prune = partial(Prune, derived_ranges=request.derived_ranges)
        state = self._state
        await self._committer.commit(
            lambda: [
                prune(request.fingerprints - find_used_fingerprints(state) - find_awaited_origins(state))
            ]
        )
        self._started_ids.add(request.command_id)
        self._rewrite_time, self._has_collected = time.monotonic(), False

    async def _check_rewrites(self, request: PruneRequest) -> PruneRequest:
        """Return `request`, with its generation once no object has void rows."""
        if request.object_generation is not None:
            return request
        record_count = sum(map(has_void_rows, self._state.records.values()))
        if record_count != self._void_record_count:
            self._void_record_count, self._rewrite_time = record_count, time.monotonic()
            self._has_collected = False
        if record_count and self._get_merge_error() and not self._has_collected:
            await self._free_space()
            return request
        generation, reason = None if record_count else self._state.object_generation, None
        if record_count and self._is_chain_removed:
            reason = (
                f"chain {self._chain_key} was removed before {record_count} of its segments were rewritten; "
                "add it again, or delete all of its events with `chainfill prune --yes`"
            )
        elif record_count and time.monotonic() - self._rewrite_time > REWRITE_TIMEOUT_SECONDS:
            cause = self._get_merge_error() or self._state.stall_reason or "no worker is free"
            reason = f"{record_count} segments wait for their rewrite: {cause}"
        updated = replace(request, object_generation=generation, failure_reason=reason)
        if updated != request:
            await update_prune_request(self._store, self._committer.leadership, updated)
        return updated

    async def _free_space(self) -> None:
        """On full disks, a rewrite needs the space of the objects that are unreferenced already."""
        try:
            await self._collector.collect_now(self._state.object_generation, self._grace_seconds)
        except ObjectStoreError as error:
            logger.warning("Cannot delete pruned objects: %s", error)
        self._rewrite_time, self._has_collected = time.monotonic(), True

    async def _delete_objects(self, request: PruneRequest, generation: int) -> None:
        leadership = self._committer.leadership
        try:
            await self._collector.collect_now(generation, self._grace_seconds)
            if request.deletes_inherited:
                await self._collector.collect_inherited_objects()
        except ObjectStoreError as error:
            logger.warning("Cannot delete pruned objects: %s", error)
            await update_prune_request(
                self._store, leadership, replace(request, failure_reason=f"cannot delete {error}")
            )
        else:
            await delete_prune_request(self._store, leadership, request)
            self._started_ids.discard(request.command_id)
