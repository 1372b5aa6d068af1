"""Builds and merges the key runs of one node, in its index process.

Each holder reads every record once and keeps the rows of its own shards, so holders exchange nothing.
"""

import asyncio
import logging
import os
import shutil
import threading
import time
from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import chain
from typing import NamedTuple

from chainfill.metastore.manifest import ManifestEntry, ObjectBlob, RecordKind
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.query.key_runs import jobs
from chainfill.query.key_runs.extents import Extent, get_runs_path, get_runs_root, list_extents
from chainfill.query.shard_index.builder import summarize_segments
from chainfill.storage import BlobStore, ObjectStoreError
from chainfill.storage.cache.disk import measure_directory
from chainfill.storage.format.layout import Part
from chainfill.storage.format.whole_segment import decode_segment
from chainfill.storage.key_runs.entries import list_log_entries
from chainfill.storage.key_runs.layout import RunSource
from chainfill.storage.key_runs.runs import DamagedRunError, RunDirectory, RunPart, merge_runs
from chainfill.storage.key_runs.writer import RunWriter

logger = logging.getLogger(__name__)

THREAD_NICENESS = 19
POLL_INTERVAL_SECONDS = 0.5
IDLE_POLL_SECONDS = 1.5
"""For a chain that gets no runs yet."""
RETRY_SECONDS = 10.0
DELETION_DELAY_SECONDS = 3.0
"""API servers learn of a merge's result before its inputs are deleted."""
MAX_CACHE_SHARE = 0.4
MAX_INDEX_SHARE = 0.6
"""Of the cache, together with the shard index, which comes first."""
BACKLOG_SHARE = 0.75
"""Of the budget. Beyond it only newer records are added. Beyond the budget, the oldest runs are deleted."""
MAX_RUN_SHARE = 0.25
MAX_RUN_BYTES = 8 << 30
BUDGET_INTERVAL_SECONDS = 10.0


def _create_executor(name: str) -> ThreadPoolExecutor:
    """Linux has a niceness for each thread."""
    return ThreadPoolExecutor(1, name, partial(os.setpriority, os.PRIO_PROCESS, 0, THREAD_NICENESS))


class NodeRuns:
    """What the chains of one node share: its shards, two threads and a budget of disk space."""

    def __init__(self, blobs: BlobStore, node: str, shards: bytes | None) -> None:
        self.blobs = blobs
        self.node = node
        self.shards = shards
        """None while they are unknown."""
        self.build_executor, self.merge_executor = _create_executor("build"), _create_executor("merge")
        self.build_lock = asyncio.Lock()
        """For the memory of a build's objects."""
        self.used_bytes: dict[str, int] = {}
        """By chain key, without the runs that are about to be deleted."""
        self._budget = self._budget_expiry = 0.0

    def get_budget(self) -> float:
        if time.monotonic() >= self._budget_expiry:
            cache, root = self.blobs.cache, get_runs_root(self.blobs)
            cache.evict()  # It also measures the capacity again, since the segments may have filled the disk.
            other_bytes = cache.index_bytes - sum(size for _, size, _ in measure_directory(root))
            budget = min(MAX_CACHE_SHARE * cache.capacity, MAX_INDEX_SHARE * cache.capacity - other_bytes)
            self._budget = max(0.0, budget) / max(1, len(list(root.glob("*"))))
            self._budget_expiry = time.monotonic() + BUDGET_INTERVAL_SECONDS
        return self._budget

    def delete_other_chains(self, chain_keys: Collection[str]) -> None:
        self.used_bytes = {key: size for key, size in self.used_bytes.items() if key in chain_keys}
        paths = {get_runs_path(self.blobs, self.node, key) for key in chain_keys}
        for path in set(get_runs_path(self.blobs, self.node, "chain").parent.glob("*")) - paths:
            shutil.rmtree(path, ignore_errors=True)


class _Inventory(NamedTuple):
    shards: bytes
    partitions: list[list[Extent]]


def _decode_record(record: ManifestEntry, content: bytes) -> Iterator[LogBatch]:
    blob = record.logs
    assert isinstance(blob, ObjectBlob)
    batches = (
        decode_segment(blob.key, content, blob.footer_size)
        if blob.footer_size
        else [LogBatch.from_bytes(content)]
    )
    return (logs.slice_blocks(record.first_block, record.last_block) for logs in batches)


def _list_sources(records: Sequence[ManifestEntry]) -> list[RunSource]:
    return [
        RunSource(item.logs.checksum, item.first_block, item.last_block)
        for item in records
        if isinstance(item.logs, ObjectBlob)
    ]


class RunBuilder:
    """Of one chain."""

    def __init__(self, node: NodeRuns, chain_key: str, get_snapshot: Callable[[], Snapshot | None]) -> None:
        """`get_snapshot` returns None while nothing should be built."""
        self._node = node
        self._chain_key = chain_key
        self._get_snapshot = get_snapshot
        self.directory = RunDirectory(get_runs_path(node.blobs, node.node, chain_key))
        self._inventory = _Inventory(b"", [])
        self._inventory_version: object = None
        self._inventory_expiry = 0.0
        self._needed_ids: Collection[int] = ()
        self._deletion_times: dict[int, float] = {}
        self._retry_times: dict[int, float] = {}
        """By the checksum of an object that could not be read."""
        self._new_run_bytes = 0
        """Of the largest so far. Without room for another, it would be deleted and built again forever."""
        self._is_building = False
        self._stopped = threading.Event()

    async def run(self) -> None:
        """Run until cancelled. A long merge does not delay the runs of new records."""
        for path in self.directory.path.glob("*.tmp"):
            path.unlink(missing_ok=True)
        self._stopped = stopped = threading.Event()
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._repeat_step(self.build_run))
                tasks.create_task(self._repeat_step(self.merge_runs))
        finally:
            stopped.set()

    async def _repeat_step(self, step: Callable[[], Awaitable[bool]]) -> None:
        while True:
            try:
                if not await step():
                    await asyncio.sleep(
                        POLL_INTERVAL_SECONDS if self._inventory.partitions else IDLE_POLL_SECONDS
                    )
            except OSError as error:
                logger.warning("cannot write a key run of %s: %s", self._chain_key, error)
                await asyncio.sleep(RETRY_SECONDS)

    async def build_run(self) -> bool:
        """Return whether there was one to build."""
        self._is_building = False
        if (inventory := self._take_inventory()) is None or not inventory.partitions:
            return False
        now = time.monotonic()
        self._retry_times = {checksum: due for checksum, due in self._retry_times.items() if due > now}
        used_bytes, budget = sum(self._node.used_bytes.values()), self._node.get_budget()
        is_full = used_bytes >= min(BACKLOG_SHARE * budget, budget - self._new_run_bytes)
        for extents in inventory.partitions:
            covered_blocks = (extent.first_block for extent in extents if extent.run)
            min_block = next(covered_blocks, MAX_BLOCK + 1) if is_full else 0
            if records := jobs.choose_new_run(extents, inventory.shards, min_block, self._retry_times):
                self._is_building = True
                async with self._node.build_lock:
                    await self._write_records(records, inventory.shards)
                return True
        return False

    async def merge_runs(self) -> bool:
        """Return whether there were any to merge."""
        if (inventory := self._take_inventory()) is None or not inventory.partitions:
            return False
        max_size = min(MAX_RUN_SHARE * self._node.get_budget(), MAX_RUN_BYTES)
        for extents in inventory.partitions:
            if chosen := jobs.choose_merge(extents, max_size, self._is_building):
                runs = self.directory.runs
                parts = [
                    RunPart(runs[item.run.id], item.first_block, item.last_block)
                    for item in chosen
                    if item.run
                ]
                append = partial(
                    merge_runs, parts=parts, shards=inventory.shards, is_stopped=self._stopped.is_set
                )
                records = [record for extent in chosen for record in extent.records]
                try:
                    await self._write_run(self._node.merge_executor, append, inventory.shards, records)
                except DamagedRunError as error:
                    self.directory.delete_damaged_run(error.path)
                return True
        return False

    async def _write_records(self, records: Sequence[ManifestEntry], shards: bytes) -> None:
        def append_records(writer: RunWriter) -> None:
            batches = (logs for record, content in contents for logs in _decode_record(record, content))
            writer.append_entries([list_log_entries(logs, shards) for logs in batches])

        contents = []
        for record in records:
            blob = record.logs
            assert isinstance(blob, ObjectBlob)
            try:
                part = Part(0, blob.size, blob.checksum)
                contents.append((record, await self._node.blobs.read_part(blob, part, is_cached=False)))
            except ObjectStoreError as error:
                # A lookup that needs the object meets the same error and reports it.
                logger.debug("cannot add an object to the key runs: %s", error)
                self._retry_times[blob.checksum] = time.monotonic() + RETRY_SECONDS
        if contents:
            read_records = [item for item, _ in contents]
            size = await self._write_run(self._node.build_executor, append_records, shards, read_records)
            self._new_run_bytes = max(self._new_run_bytes, size)

    async def _write_run(
        self,
        executor: ThreadPoolExecutor,
        append: Callable[[RunWriter], None],
        shards: bytes,
        records: Sequence[ManifestEntry],
    ) -> int:
        """Return its size."""
        write = partial(self.directory.write_run, append, shards, _list_sources(records))
        size = await asyncio.get_running_loop().run_in_executor(executor, write)
        self._node.blobs.cache.record_write(size)
        return size

    def _take_inventory(self) -> _Inventory | None:
        """Also delete the runs that are unused, or beyond the budget."""
        if (snapshot := self._get_snapshot()) is None or (shards := self._node.shards) is None:
            return None
        self.directory.refresh()
        runs = self.directory.runs
        version = summarize_segments(snapshot), shards, runs
        if version != self._inventory_version or time.monotonic() >= self._inventory_expiry:
            self._inventory_version, self._inventory_expiry = version, time.monotonic() + RETRY_SECONDS
            infos = [run.info for run in runs.values()]
            current_runs = [run for run in infos if jobs.has_shards(run, shards)]
            is_worthwhile = 1 in shards and snapshot.saved_event_count >= jobs.MIN_CHAIN_ROWS
            partitions = [
                list_extents(jobs.select_covered_records(records, shards), current_runs)
                for (kind, _), records in snapshot.partitions.items()
                if kind is RecordKind.EVENTS and is_worthwhile
            ]
            self._inventory = _Inventory(shards, partitions)
            self._needed_ids = jobs.list_needed_runs(infos, shards, chain.from_iterable(partitions)).keys()
        return None if self._delete_runs() else self._inventory

    def _delete_runs(self) -> bool:
        """Return whether a needed run was deleted."""
        node, runs, now = self._node, self.directory.runs, time.monotonic()
        self._deletion_times = {
            run_id: self._deletion_times.get(run_id, now + DELETION_DELAY_SECONDS)
            for run_id in runs.keys() - self._needed_ids
        }
        deleted = [runs[run_id] for run_id, due in self._deletion_times.items() if due <= now]
        needed = [runs[run_id] for run_id in self._needed_ids]
        node.used_bytes[self._chain_key] = own_bytes = sum(run.info.size for run in needed)
        is_largest = bool(needed) and own_bytes == max(node.used_bytes.values())
        if is_evicting := is_largest and sum(node.used_bytes.values()) > node.get_budget():
            deleted.append(min(needed, key=lambda run: run.info.sources[-1].last_block))
        for run in deleted:
            with suppress(OSError):
                run.path.unlink()
        return is_evicting
