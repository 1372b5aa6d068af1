"""The index process, which builds the merged index of an API node and the key runs of a storage node.

During a fast backfill that takes two cores, which would stall the lookups of an API process.
"""

import asyncio
import contextlib
import os
import shutil
import time
from functools import partial

from chainfill.metastore.active_config import ActiveConfig
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.snapshot import Snapshot
from chainfill.metastore.storage_nodes import MAX_MEMBERSHIP_AGE_SECONDS, StorageNode, list_storage_nodes
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.model.config.model import Config
from chainfill.query.key_runs.builder import NodeRuns, RunBuilder
from chainfill.query.key_runs.extents import get_runs_root
from chainfill.query.key_runs.jobs import assign_shards
from chainfill.query.planning.merged_index import MergedIndex, get_run_directory
from chainfill.runtime.fault_isolation import FaultBoundary
from chainfill.settings import DirectoryLocation, ProcessSettings
from chainfill.storage import BlobStore
from chainfill.storage.key_runs.runs import ALL_SHARDS
from chainfill.storage.object_store.factory import open_object_store

NICENESS = 10
"""Below lookups, and above SQL queries and exports."""
MAX_HEAD_DISTANCE = 256
QUIET_SECONDS = 3.0
"""Key runs are built only once the watermark has been that near the head for this long, so that neither the
backfill nor the merged index has to share its cores."""


async def _index_chain(
    replica: ChainReplica, blobs: BlobStore, is_api_node: bool, runs: NodeRuns | None
) -> None:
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
        if is_api_node:
            tasks.create_task(MergedIndex(blobs, replica.chain_key).maintain_runs(get_snapshot))
        if runs is not None:
            builder = RunBuilder(runs, replica.chain_key, get_backfilled_snapshot)
            tasks.create_task(
                FaultBoundary(f"The key runs of {replica.chain_key}").run_with_restarts(builder.run)
            )


async def _follow_shards(runs: NodeRuns, store: MetadataStore) -> None:
    """Until the node has registered its shards are unknown, and its runs are left as they are."""
    known_nodes: list[StorageNode] = []
    while True:
        with contextlib.suppress(MetadataUnavailableError):
            if (nodes := await list_storage_nodes(store)) != known_nodes:
                is_registered = any(node.name == runs.node and node.lookup_port for node in nodes)
                known_nodes, runs.shards = nodes, assign_shards(nodes, runs.node) if is_registered else None
        await asyncio.sleep(MAX_MEMBERSHIP_AGE_SECONDS)


async def run_index_service(settings: ProcessSettings, config: Config) -> None:
    """Run until cancelled. The runs of a chain that the config no longer has are deleted."""
    os.nice(NICENESS)
    async with (
        await open_metadata_store(settings.metadata, must_exist=True) as store,
        contextlib.aclosing(open_object_store(settings.objects)) as objects,
        asyncio.TaskGroup() as tasks,
    ):
        blobs = BlobStore(objects, settings.cache_directory, settings.cache_bytes)
        active = await ActiveConfig.open(store, settings, config)
        tasks.create_task(store.monitor_store_id())
        runs = None
        if isinstance(settings.objects, DirectoryLocation):
            runs = NodeRuns(blobs, settings.node, ALL_SHARDS)
        elif settings.is_storage_node:
            tasks.create_task(_follow_shards(runs := NodeRuns(blobs, settings.node, None), store))
        running: dict[str, asyncio.Task[None]] = {}
        while True:
            names = {chain.definition.key: name for name, chain in active.config.chains.items()}
            for key in names.keys() - running.keys():
                boundary = FaultBoundary(f"The merged index of chain {names[key]}")
                run = partial(_index_chain, ChainReplica(store, key), blobs, settings.is_api_node, runs)
                running[key] = tasks.create_task(boundary.run_with_restarts(run))
            for key in running.keys() - names.keys():
                running.pop(key).cancel()
            directories = {get_run_directory(blobs, key) for key in names} | {get_runs_root(blobs)}
            if runs is not None:
                runs.delete_other_chains(names)
            for directory in set(blobs.cache.index_directory.glob("*")) - directories:
                shutil.rmtree(directory, ignore_errors=True)
            await active.wait_for_change()
