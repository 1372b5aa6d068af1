"""The index process, which builds a node's shard indexes and key runs.

During a fast backfill that can take two cores, which would stall the lookups of an API process.
"""

import asyncio
import contextlib
import os
import shutil
import time
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from chainfill.metastore.active_config import ActiveConfig
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.progress import get_progress
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.snapshot import Snapshot
from chainfill.metastore.storage_nodes import MAX_MEMBERSHIP_AGE_SECONDS, StorageNode, list_storage_nodes
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.model.config.model import Config
from chainfill.query.holders.directory import HolderDirectory, is_reachable
from chainfill.query.holders.lookup_client import LookupClient
from chainfill.query.holders.shard_placement import ALL_INDEX_SHARDS, list_shard_holders
from chainfill.query.key_runs.builder import NodeRuns, RunBuilder
from chainfill.query.key_runs.extents import get_runs_root
from chainfill.query.key_runs.jobs import assign_shards
from chainfill.query.shard_index.builder import MIN_STEP_SECONDS, NodeIndexes, maintain_index
from chainfill.query.shard_index.local_indexes import get_chain_directory, get_indexes_root
from chainfill.runtime.fault_isolation import FaultBoundary
from chainfill.runtime.heap import Heap
from chainfill.settings import DirectoryLocation, ProcessSettings, ReplicatedLocation
from chainfill.storage import BlobStore
from chainfill.storage.key_runs.runs import ALL_SHARDS
from chainfill.storage.object_store.factory import open_object_store
from chainfill.storage.reader import SegmentReader

NICENESS = 10
"""Below lookups, and above SQL queries and exports."""
MAX_HEAD_DISTANCE = 256
QUIET_SECONDS = 3.0
"""Key runs are built only once the watermark has been that near the head for this long, so that neither the
backfill nor the shard index has to share its cores."""
MAX_UNCONDITIONAL_HOLDERS = 8
MIN_EVENTS_PER_HOLDER = 50_000
"""Each holder reads the whole commit log of a chain that it indexes. So a larger cluster indexes only chains
with this many events for each holder. A lookup on a smaller chain probes its few segments."""
HEAP_CHECK_SECONDS = 1.0


class _ChainSizes:
    """The event counts that the leaders have published."""

    def __init__(self, store: MetadataStore, indexes: NodeIndexes) -> None:
        self._store = store
        self._indexes = indexes
        self._event_counts: dict[str, int] = {}
        self._expiry = 0.0

    async def wait_until_large(self, chain_key: str) -> None:
        indexes = self._indexes
        while indexes.shards is None or (
            indexes.holder_count > MAX_UNCONDITIONAL_HOLDERS
            and await self._get_event_count(chain_key) < MIN_EVENTS_PER_HOLDER * indexes.holder_count
        ):
            await asyncio.sleep(MIN_STEP_SECONDS)

    async def _get_event_count(self, chain_key: str) -> int:
        if time.monotonic() >= self._expiry:
            self._expiry = time.monotonic() + max(MAX_MEMBERSHIP_AGE_SECONDS, self._indexes.step_seconds)
            with contextlib.suppress(MetadataUnavailableError):
                if (progress := await get_progress(self._store)) is not None:
                    self._event_counts = {
                        key: progress.chains[term.name].saved_event_count
                        for key, term in progress.terms.items()
                        if term.name in progress.chains
                    }
        return self._event_counts.get(chain_key, 0)


async def _index_chain(
    replica: ChainReplica, sizes: _ChainSizes, indexes: NodeIndexes, runs: NodeRuns | None
) -> None:
    await sizes.wait_until_large(replica.chain_key)
    backfill_time = time.monotonic()

    def get_snapshot() -> Snapshot | None:
        state = replica.state
        return None if state.query_definition is None else state.get_snapshot(state.query_definition)

    def get_backfilled_snapshot() -> Snapshot | None:
        nonlocal backfill_time
        state = replica.state
        definition, report = state.query_definition, state.head_report
        watermark = None if definition is None else state.get_watermark(definition)
        is_complete = definition is not None and watermark == definition.end_block
        if watermark is None or not (
            is_complete or (report and report.head_block - watermark <= MAX_HEAD_DISTANCE)
        ):
            backfill_time = time.monotonic()
        return get_snapshot() if time.monotonic() - backfill_time >= QUIET_SECONDS else None

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(replica.run(watches_log=False))
        tasks.create_task(maintain_index(indexes, replica.chain_key, get_snapshot))
        if runs is not None:
            builder = RunBuilder(runs, replica.chain_key, get_backfilled_snapshot)
            tasks.create_task(
                FaultBoundary(f"The key runs of {replica.chain_key}").run_with_restarts(builder.run)
            )


async def choose_index_shards(settings: ProcessSettings, nodes: Sequence[StorageNode]) -> bytes | None:
    """Until a storage node has registered its shards are unknown, and its files are left as they are."""
    holders = [node for node in nodes if node.lookup_port]
    if settings.is_storage_node:
        if not any(node.name == settings.node for node in holders):
            return None
        return bytes(settings.node in names for names in list_shard_holders(nodes))
    # Only a bucket's API nodes get here. Its last storage node stays registered after it has stopped.
    for node in holders:
        if await is_reachable(node):
            return bytes(len(ALL_INDEX_SHARDS))
    return ALL_INDEX_SHARDS


async def _follow_shards(
    settings: ProcessSettings,
    store: MetadataStore,
    holders: HolderDirectory,
    indexes: NodeIndexes,
    runs: NodeRuns | None,
) -> None:
    known_nodes: list[StorageNode] | None = None
    while True:
        with contextlib.suppress(MetadataUnavailableError):
            holders.set_nodes(nodes := await list_storage_nodes(store))
            indexes.holder_count = len(holders.list_all_holders())
            indexes.shards = await choose_index_shards(settings, nodes)
            if runs is not None and nodes != known_nodes:
                known_nodes, runs.shards = nodes, indexes.shards and assign_shards(nodes, settings.node)
        await asyncio.sleep(MAX_MEMBERSHIP_AGE_SECONDS)


async def _trim_heap() -> None:
    heap = Heap()
    while True:
        await asyncio.sleep(HEAP_CHECK_SECONDS)
        heap.trim_if_large()


def _delete_other_directories(parent: Path, kept_paths: set[Path]) -> None:
    for directory in set(parent.glob("*")) - kept_paths:
        shutil.rmtree(directory, ignore_errors=True)


async def run_index_service(settings: ProcessSettings, config: Config) -> None:
    """Run until cancelled. The files of a chain that the config no longer has are deleted."""
    os.nice(NICENESS)
    async with (
        await open_metadata_store(settings.metadata, must_exist=True) as store,
        contextlib.aclosing(open_object_store(settings.objects, store)) as objects,
        asyncio.TaskGroup() as tasks,
    ):
        blobs = BlobStore(objects, settings.cache_directory, settings.cache_bytes)
        active = await ActiveConfig.open(store, settings, config)
        tasks.create_task(store.monitor_store_id())
        holders = HolderDirectory(settings, objects)
        indexes = NodeIndexes(LookupClient(SegmentReader(blobs), holders), settings.node, None)
        runs = NodeRuns(blobs, settings.node, None) if settings.is_storage_node else None
        has_shards = settings.is_storage_node or not isinstance(settings.objects, ReplicatedLocation)
        if isinstance(settings.objects, DirectoryLocation):
            indexes.shards, runs = ALL_INDEX_SHARDS, NodeRuns(blobs, settings.node, ALL_SHARDS)
        elif has_shards:
            tasks.create_task(_follow_shards(settings, store, holders, indexes, runs))
        tasks.create_task(_trim_heap())
        sizes = _ChainSizes(store, indexes)
        running: dict[str, asyncio.Task[None]] = {}
        while True:
            names = {chain.definition.key: name for name, chain in active.config.chains.items()}
            for key in names.keys() - running.keys() if has_shards else ():
                boundary = FaultBoundary(f"The shard index of chain {names[key]}")
                run = partial(_index_chain, ChainReplica(store, key), sizes, indexes, runs)
                running[key] = tasks.create_task(boundary.run_with_restarts(run))
            for key in running.keys() - names.keys():
                running.pop(key).cancel()
            if runs is not None:
                runs.delete_other_chains(names)
            root = get_indexes_root(blobs)
            _delete_other_directories(blobs.cache.index_directory, {root, get_runs_root(blobs)})
            _delete_other_directories(root, {get_chain_directory(blobs, key) for key in names})
            await active.wait_for_change()
