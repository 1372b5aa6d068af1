"""The index process of an API node, which builds the runs that its API processes read.

During a fast backfill that takes two cores, which would stall the lookups of an API process.
"""

import asyncio
import contextlib
import os
import shutil
from functools import partial

from chainfill.metastore.active_config import ActiveConfig
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.config.model import Config
from chainfill.query.planning.merged_index import MergedIndex, get_run_directory
from chainfill.runtime.fault_isolation import FaultBoundary
from chainfill.settings import ProcessSettings
from chainfill.storage import BlobStore, ObjectStore

NICENESS = 10
"""Below lookups, and above SQL queries and exports."""


async def _index_chain(replica: ChainReplica, blobs: BlobStore) -> None:
    def get_snapshot() -> Snapshot | None:
        state = replica.state
        return None if state.query_definition is None else state.get_snapshot(state.query_definition)

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(replica.run(watches_log=False))
        await MergedIndex(blobs, replica.chain_key).maintain_runs(get_snapshot)


async def run_index_service(settings: ProcessSettings, config: Config) -> None:
    """Run until cancelled. The runs of a chain that the config no longer has are deleted."""
    os.nice(NICENESS)
    async with (
        await open_metadata_store(settings.metadata, must_exist=True) as store,
        contextlib.aclosing(ObjectStore.open(settings.objects)) as objects,
        asyncio.TaskGroup() as tasks,
    ):
        blobs = BlobStore(objects, settings.cache_directory, settings.cache_bytes)
        active = await ActiveConfig.open(store, settings, config)
        tasks.create_task(store.monitor_store_id())
        running: dict[str, asyncio.Task[None]] = {}
        while True:
            names = {chain.definition.key: name for name, chain in active.config.chains.items()}
            for key in names.keys() - running.keys():
                boundary = FaultBoundary(f"The merged index of chain {names[key]}")
                run = partial(_index_chain, ChainReplica(store, key), blobs)
                running[key] = tasks.create_task(boundary.run_with_restarts(run))
            for key in running.keys() - names.keys():
                running.pop(key).cancel()
            directories = {get_run_directory(blobs, key) for key in names}
            for directory in set(blobs.cache.index_directory.glob("*")) - directories:
                shutil.rmtree(directory, ignore_errors=True)
            await active.wait_for_change()
