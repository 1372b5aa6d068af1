"""Builds and merges the shard indexes of one node, in its index process.

The holder of a segment sends only the keys of this node's shards, so the work of a node follows its share.
"""

import asyncio
import logging
import shutil
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from urllib.parse import quote

import numpy as np
import xxhash

from chainfill.metastore.manifest import ManifestEntry, ObjectBlob
from chainfill.metastore.snapshot import PartitionKey, Snapshot
from chainfill.query.holders.lookup_client import LookupClient
from chainfill.query.segments.catalog import PartitionCatalog
from chainfill.query.shard_index.local_indexes import delete_damaged_run, get_chain_directory
from chainfill.query.shard_index.lookups import compute_partition_id
from chainfill.runtime.fairness.errors import OverloadedError
from chainfill.storage.blob_store import gather_or_cancel
from chainfill.storage.format.index_keys import INDEX_SHARD_COUNT
from chainfill.storage.reader import is_segment
from chainfill.storage.shard_index.manifest import (
    COLUMN_COUNT,
    DIGEST,
    FIRST_BLOCK,
    FIRST_GROUP,
    GROUP_COUNT,
    MANIFEST_NAME,
    RUN_ID,
    IndexManifest,
    read_manifest,
    write_manifest,
)
from chainfill.storage.shard_index.runs import (
    MAX_ROW_GROUPS,
    DamagedRunError,
    Integers,
    Run,
    RunInfo,
    get_run_path,
    write_merged_run,
    write_new_run,
)

logger = logging.getLogger(__name__)

NEW_RUN_BYTES = 256 << 20
"""Segment bytes per new run of all shards. Building needs about a third of it in memory."""
NEW_RUN_SEGMENTS = 1024
CONCURRENT_RUNS = 2
RUN_SIZE_RATIO = 8
"""Segments are at least this many times as large as their run of all shards."""
BUSY_MERGE_GROWTH = 96.0
IDLE_MERGE_GROWTH = 3.0
"""The inputs of a merge together are this many times as large as the largest. Each run costs a search a read,
but during a backfill few large merges are cheaper."""
BUSY_STEPS = 5
"""After a step that has added several segments."""
MAX_MERGED_RUNS = 256
MIN_LIVE_SHARE = 0.5
"""A run is rewritten once fewer of its row groups are still in use."""
MAX_CACHE_SHARE = 0.8
MIN_STEP_SECONDS = 1.0
HOLDERS_PER_STEP_SECOND = 24
"""Segments that arrive within a step share a run. A step asks all holders, so many make it longer."""
MEASUREMENT_SECONDS = 5.0
POLL_INTERVAL_SECONDS = 0.25
MAX_POLL_INTERVAL_SECONDS = 1.0
"""For a chain that has had no work for ten times as long."""
RETRY_SECONDS = 10.0
MIN_LOGGED_BACKLOG = 100


@dataclass
class NodeIndexes:
    """What the chains of one node share."""

    client: LookupClient
    node: str
    shards: bytes | None
    """A byte per shard, which is 1 if this node holds it. None while that is unknown."""
    holder_count: int = 0
    _used_bytes: int = 0
    _measurement_expiry: float = 0.0

    @property
    def step_seconds(self) -> float:
        return max(MIN_STEP_SECONDS, self.holder_count / HOLDERS_PER_STEP_SECOND)

    def get_free_bytes(self, cache_share: float) -> float:
        cache = self.client.reader.blobs.cache
        if time.monotonic() >= self._measurement_expiry:
            cache.evict()  # It measures the files, and the capacity, which follows the disk's free space.
            self._used_bytes, self._measurement_expiry = (
                cache.index_bytes,
                time.monotonic() + MEASUREMENT_SECONDS,
            )
        return cache.capacity * cache_share - self._used_bytes

    def record_write(self, size: int) -> None:
        self._used_bytes += size


def summarize_segments(snapshot: Snapshot) -> object:
    """Return a value that changes when a segment is added, in time that does not grow with their number."""
    return [
        next(
            (
                (index, partition[index])
                for index in reversed(range(len(partition)))
                if is_segment(partition[index].logs)
            ),
            None,
        )
        for partition in snapshot.partitions.values()
    ]


def choose_merge(
    runs: Sequence[RunInfo], live_counts: Mapping[int, int], max_size: float, growth: float
) -> list[RunInfo]:
    """Choose runs of similar size, so that each entry is copied a logarithmic number of times.

    `live_counts` has the row groups that are in use, by run id.
    """
    runs = sorted(runs, key=lambda run: run.size)
    chosen = [
        run for run in runs if live_counts[run.id] < MIN_LIVE_SHARE * run.group_count and run.size <= max_size
    ][:1]
    size = group_count = 0
    for stop, run in enumerate(runs[:MAX_MERGED_RUNS], 1):
        size, group_count = size + run.size, group_count + live_counts[run.id]
        if size > max_size or group_count >= MAX_ROW_GROUPS:
            break
        if size >= growth * run.size and stop > 1:
            chosen = runs[:stop]
    return chosen


def _get_blob(record: ManifestEntry) -> ObjectBlob:
    assert isinstance(record.logs, ObjectBlob)
    return record.logs


class IndexBuilder:
    """Of one chain and one set of shards."""

    def __init__(
        self, node: NodeIndexes, chain_key: str, shards: bytes, get_snapshot: Callable[[], Snapshot | None]
    ) -> None:
        self._client, self._blobs = node.client, node.client.reader.blobs
        self._node = node
        self._chain_key = chain_key
        self._shards = shards
        self._share = shards.count(1) / INDEX_SHARD_COUNT
        self._get_snapshot = get_snapshot
        self._name_prefix = f"{quote(node.node, safe='')}+"
        name = self._name_prefix + xxhash.xxh3_64_hexdigest(shards)
        self.directory = get_chain_directory(self._blobs, chain_key) / name
        manifest = read_manifest(self.directory) or IndexManifest(shards, [], {})
        self.runs = {run.id: run for run in manifest.runs}
        self.segments = np.concatenate(
            [np.empty((0, COLUMN_COUNT), np.int64), *map(manifest.get_segments, manifest.partitions)]
        )
        """The table of the indexed segments of all partitions, in any order."""
        self._catalogs: dict[PartitionKey, PartitionCatalog] = {}
        self._retry_times: dict[int, float] = {}
        """By the digest of a segment that could not be read."""
        self._idle_version: object = None
        self._idle_expiry = self._busy_expiry = self._next_log_time = 0.0
        self._has_backlog = self._is_full = False

    async def run(self) -> None:
        """Run until cancelled. A long merge does not delay the runs of new segments."""
        kept_names = {MANIFEST_NAME, *(get_run_path(self.directory, key).name for key in self.runs)}
        for path in self.directory.glob("*"):
            if path.name not in kept_names:
                path.unlink(missing_ok=True)
        merge: asyncio.Task[bool] | None = None
        work_time = time.monotonic()
        try:
            while True:
                start_time, has_merged = time.monotonic(), False
                try:
                    has_worked = await self.add_segments()
                    if merge is not None and merge.done():
                        finished, merge = merge, None
                        has_merged = finished.result()
                except (OSError, OverloadedError) as error:
                    logger.warning("cannot extend the shard index of %s: %r", self._chain_key, error)
                    await asyncio.sleep(RETRY_SECONDS)
                    continue
                now = time.monotonic()
                work_time = now if has_worked or has_merged else work_time
                if merge is None and now < max(work_time, self._busy_expiry) + RETRY_SECONDS:
                    merge = asyncio.create_task(self.merge_runs())
                if not has_worked:
                    await asyncio.sleep(
                        min(max(POLL_INTERVAL_SECONDS, (now - work_time) / 10), MAX_POLL_INTERVAL_SECONDS)
                    )
                elif not self._has_backlog:
                    await asyncio.sleep(
                        start_time
                        + (self._node.step_seconds if now < self._busy_expiry else MIN_STEP_SECONDS)
                        - now
                    )
        finally:
            if merge is not None:
                merge.cancel()

    async def add_segments(self) -> bool:
        """Index some of the missing segments, the newest first. Return whether any was added."""
        if (snapshot := self._get_snapshot()) is None:
            return False
        runs = {key: run for key, run in self.runs.items() if get_run_path(self.directory, key).exists()}
        version = summarize_segments(snapshot)
        if len(runs) < len(self.runs):
            self.runs = runs  # A reader has found one damaged.
        elif version == self._idle_version and time.monotonic() < self._idle_expiry:
            return False
        missing = self._list_missing_segments(snapshot)
        batches = self._choose_batches(missing)
        self._has_backlog = sum(map(len, batches)) < len(missing)
        added_count = sum(await gather_or_cancel(map(self._add_run, batches)))
        self._publish_manifest()
        if added_count > 1:
            self._busy_expiry = time.monotonic() + BUSY_STEPS * self._node.step_seconds
        if not batches:
            self._idle_version, self._idle_expiry = version, time.monotonic() + RETRY_SECONDS
        if not missing or self._is_full:
            self.delete_other_indexes()
        self._log_progress(len(missing) - added_count)
        return bool(batches)

    async def merge_runs(self, is_idle: bool = False) -> bool:
        """Return whether there were any to merge."""
        growth = IDLE_MERGE_GROWTH if is_idle or time.monotonic() > self._busy_expiry else BUSY_MERGE_GROWTH
        if not self._catalogs or (len(self.runs) < growth and not self._has_removed_segments):
            return False
        segments, run_ids = self.segments, self.segments[:, RUN_ID].copy()
        live_counts = {key: int(segments[run_ids == key, GROUP_COUNT].sum()) for key in self.runs}
        runs = [run for run in self.runs.values() if live_counts[run.id]]
        if not (chosen := choose_merge(runs, live_counts, self._node.get_free_bytes(1.0), growth)):
            return False
        old = segments[np.isin(run_ids, [run.id for run in chosen])]
        old = old[old[:, FIRST_BLOCK].argsort()]
        try:
            info, new = await asyncio.to_thread(self._write_merged_run, chosen, old)
        except DamagedRunError as error:
            delete_damaged_run(error)
            return True
        self.segments = self.segments[~np.isin(self.segments[:, DIGEST], old[:, DIGEST])]
        self._register_run(info, new)
        self._publish_manifest()
        return True

    @property
    def _has_removed_segments(self) -> bool:
        return bool(self.segments[:, GROUP_COUNT].sum() < sum(run.group_count for run in self.runs.values()))

    def _list_missing_segments(self, snapshot: Snapshot) -> list[tuple[int, ManifestEntry]]:
        """Return their digests and records, in descending order."""
        now, catalogs = time.monotonic(), self._catalogs
        self._retry_times = {digest: due for digest, due in self._retry_times.items() if due > now}
        self._catalogs = {
            key: PartitionCatalog(records, catalogs.get(key)) for key, records in snapshot.partitions.items()
        }
        self.segments = self.segments[np.isin(self.segments[:, RUN_ID], list(self.runs))]
        known_digests = np.concatenate(
            [self.segments[:, DIGEST], np.array(list(self._retry_times), np.int64)]
        )
        missing = {
            segments.digests.item(index): segments.records[index]
            for segments in (catalog.segments for catalog in self._catalogs.values())
            for index in np.flatnonzero(_find_digests(known_digests, segments.digests) < 0).tolist()
        }
        return sorted(missing.items(), key=lambda item: -item[1].first_block)

    def _choose_batches(self, missing: Sequence[tuple[int, ManifestEntry]]) -> list[dict[int, ManifestEntry]]:
        batches: list[dict[int, ManifestEntry]] = []
        free_bytes = RUN_SIZE_RATIO * self._node.get_free_bytes(MAX_CACHE_SHARE) if missing else 0.0
        batch_bytes = 0.0
        for digest, record in missing:
            size = _get_blob(record).size * self._share
            if (free_bytes := free_bytes - size) < 0:
                break
            if not batches or batch_bytes >= NEW_RUN_BYTES or len(batches[-1]) == NEW_RUN_SEGMENTS:
                if len(batches) == CONCURRENT_RUNS:
                    break
                batches.append({})
                batch_bytes = 0.0
            batches[-1][digest], batch_bytes = record, batch_bytes + size
        if missing and not batches and not self._is_full:
            logger.warning(
                "the cache is too small for the shard index of %s, so lookups will be slower", self._chain_key
            )
        self._is_full = bool(missing) and not batches
        return batches

    async def _add_run(self, batch: Mapping[int, ManifestEntry]) -> int:
        """`batch` is by digest and in descending order. Return the number of segments that were added."""
        slices = await self._client.read_index_slices(list(map(_get_blob, batch.values())), self._shards)
        rows, indexes, group_count = [], [], 0
        for digest, record in reversed(list(batch.items())):
            if (index := slices.get(_get_blob(record).checksum)) is None:
                self._retry_times[digest] = time.monotonic() + RETRY_SECONDS
            else:
                rows.append((record.first_block, digest, 0, group_count, index.row_group_count))
                indexes.append(index)
                group_count += index.row_group_count
        if rows:
            self.directory.mkdir(parents=True, exist_ok=True)
            info = await asyncio.to_thread(write_new_run, self.directory, indexes)
            self._register_run(info, np.array(rows, np.int64))
        return len(rows)

    def _write_merged_run(self, runs: Sequence[RunInfo], old: Integers) -> tuple[RunInfo, Integers]:
        """`old` is the table of their segments, in block order. Also return the new one."""
        new, inputs = old.copy(), []
        new[:, FIRST_GROUP] = old[:, GROUP_COUNT].cumsum() - old[:, GROUP_COUNT]
        numbers = np.arange(old[:, GROUP_COUNT].sum(), dtype=np.int32)
        spread = partial(np.repeat, repeats=old[:, GROUP_COUNT])
        old_numbers = numbers + spread((old[:, FIRST_GROUP] - new[:, FIRST_GROUP]).astype(np.int32))
        for info in runs:
            renumbering, is_in_run = (
                np.full(info.group_count, -1, np.int32),
                spread(old[:, RUN_ID] == info.id),
            )
            renumbering[old_numbers[is_in_run]] = numbers[is_in_run]
            inputs.append((Run(self.directory, info), renumbering))
        return write_merged_run(self.directory, inputs, len(numbers)), new

    def _register_run(self, info: RunInfo, segments: Integers) -> None:
        segments[:, RUN_ID] = info.id
        self.runs, self.segments = {**self.runs, info.id: info}, np.concatenate([self.segments, segments])
        self._node.record_write(info.size)

    def _publish_manifest(self) -> None:
        """Also drop the segments that the chain no longer has, and the runs that are then unused."""
        tables, is_live = {}, np.zeros(len(self.segments), np.bool_)
        for key, catalog in self._catalogs.items():
            rows = _find_digests(self.segments[:, DIGEST], catalog.segments.digests)
            if len(rows := rows[rows >= 0]):
                tables[compute_partition_id(key)], is_live[rows] = self.segments[rows].tobytes(), True
        self.segments, old_runs = self.segments[is_live], self.runs
        live_ids = set(np.unique(self.segments[:, RUN_ID]).tolist())
        if live_ids != old_runs.keys():
            self.runs = {key: run for key, run in old_runs.items() if key in live_ids}
        manifest = IndexManifest(self._shards, list(self.runs.values()), tables)
        if manifest != (read_manifest(self.directory) or IndexManifest(self._shards, [], {})):
            self.directory.mkdir(parents=True, exist_ok=True)
            write_manifest(self.directory, manifest)
        for run_id in old_runs.keys() - live_ids:
            get_run_path(self.directory, run_id).unlink(missing_ok=True)

    def delete_other_indexes(self) -> None:
        """Those of this node's earlier shards, which have served until now."""
        for path in self.directory.parent.glob("*"):
            if path.name.startswith(self._name_prefix) and path != self.directory:
                shutil.rmtree(path, ignore_errors=True)

    def _log_progress(self, missing_count: int) -> None:
        if missing_count >= MIN_LOGGED_BACKLOG and time.monotonic() > self._next_log_time:
            self._next_log_time = time.monotonic() + RETRY_SECONDS
            logger.info(
                "the shard index of %s has %d segments and lacks %d",
                self._chain_key,
                len(self.segments),
                missing_count,
            )
        elif self._next_log_time and not missing_count:
            self._next_log_time = 0.0
            logger.info(
                "the shard index of %s is complete, with %d segments", self._chain_key, len(self.segments)
            )


def _find_digests(known_digests: Integers, digests: Integers) -> Integers:
    """Return the index of each of `digests` in `known_digests`, or -1."""
    if not len(known_digests):
        return np.full(len(digests), -1)
    order = known_digests.argsort()
    indexes = order[np.minimum(known_digests[order].searchsorted(digests), len(order) - 1)]
    return np.where(known_digests[indexes] == digests, indexes, -1)


async def maintain_index(
    node: NodeIndexes, chain_key: str, get_snapshot: Callable[[], Snapshot | None]
) -> None:
    """Run until cancelled, with a new builder for each change of the node's shards."""
    while True:
        async with asyncio.TaskGroup() as tasks:
            shards, task = node.shards, None
            if shards is not None and 1 in shards:
                task = tasks.create_task(IndexBuilder(node, chain_key, shards, get_snapshot).run())
            elif shards is not None:
                IndexBuilder(node, chain_key, shards, get_snapshot).delete_other_indexes()
            while node.shards == shards:
                await asyncio.sleep(MAX_POLL_INTERVAL_SECONDS)
            if task is not None:
                task.cancel()
