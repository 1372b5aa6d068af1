"""The runs of one chain in the node's cache, and the background work that builds and merges them.

Runs only speed lookups up: a segment that is in no run is probed through its own index. Of the
processes that share the cache, the one that holds a file lock writes, and all of them read.
"""

import asyncio
import fcntl
import glob
import logging
import secrets
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import IO
from urllib.parse import quote

from chainfill.metastore.manifest import ObjectBlob
from chainfill.metastore.snapshot import Snapshot
from chainfill.query.planning.index_runs import (
    DIRECTORY_SIZE,
    MAX_ENTRIES,
    MAX_ROW_GROUPS,
    RUN_SUFFIX,
    CorruptRunError,
    Run,
    RunLocation,
    write_merged_run,
    write_run,
)
from chainfill.storage import BlobStore, ObjectStoreError
from chainfill.storage.blob_store import CONCURRENT_DOWNLOADS
from chainfill.storage.cache.disk import measure_directory
from chainfill.storage.cache.readahead import Readahead
from chainfill.storage.index.segment_index import SegmentIndex
from chainfill.storage.reader import is_segment

logger = logging.getLogger(__name__)

NEW_RUN_BYTES = 384 << 20
"""Segment bytes per new run. Building needs about a fifth of it in memory."""
NEW_RUN_SEGMENTS = 256
CONCURRENT_RUNS = 4
MAX_PENDING_BYTES = 6 << 30
"""Of the segments whose indexes, about a sixteenth of that, are being downloaded or wait for a run."""
MAX_UNMERGED_SECONDS = 1.0
"""How long segments wait for enough others to fill a new run."""
MAX_POLL_INTERVAL_SECONDS = 1.0
"""For a chain that has had no work for ten times as long."""
POLL_INTERVAL_SECONDS = 0.25
MERGE_FAN_IN = 6
SMALL_RUN_ROW_GROUPS = 4096
"""Larger runs are not merged while segments keep arriving, so that adding those has the disk to itself."""
MAX_CACHE_SHARE = 0.8
RUN_SIZE_RATIO = 8
"""Segments are at least this many times as large as their run."""
RETRY_SECONDS = 10.0
MIN_LOGGED_BACKLOG = 100

SnapshotGetter = Callable[[], Snapshot]


def get_run_directory(blobs: BlobStore, chain_key: str) -> Path:
    return blobs.cache.index_directory / quote(chain_key, safe="")


def list_segments(snapshot: Snapshot) -> list[ObjectBlob]:
    """Return the segments by partition and block."""
    return [
        record.logs
        for _, partition in sorted(snapshot.partitions.items())
        for record in partition
        if is_segment(record.logs)
    ]


def summarize_segments(snapshot: Snapshot) -> object:
    """Return a value that changes when a segment is added. Unlike `list_segments`, it takes microseconds."""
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


def find_full_batch(segments: Iterable[ObjectBlob]) -> list[ObjectBlob]:
    """Return the first segments that fill a new run, or none if all of them do not."""
    batch, size = [], 0
    for blob in segments:
        batch.append(blob)
        size += blob.size
        if len(batch) == NEW_RUN_SEGMENTS or size >= NEW_RUN_BYTES:
            return batch
    return []


def choose_merge(runs: Sequence[Run]) -> Sequence[Run]:
    """Choose adjacent runs of similar size, so that each entry is copied a logarithmic number of times."""
    for start in range(len(runs)):
        chosen: Sequence[Run] = []
        row_group_count = entry_count = largest_count = 0
        for stop, run in enumerate(runs[start : start + 4 * MERGE_FAN_IN], start + 1):
            row_group_count += run.row_group_count
            entry_count += run.entry_count
            largest_count = max(largest_count, run.row_group_count)
            if row_group_count > MAX_ROW_GROUPS or entry_count > MAX_ENTRIES:
                break
            is_large = row_group_count > MAX_ROW_GROUPS * 3 // 4
            if 2 * largest_count <= row_group_count and (stop - start >= MERGE_FAN_IN or is_large):
                chosen = runs[start:stop]
        if chosen:
            return chosen
    return []


class MergedIndex:
    def __init__(self, blobs: BlobStore, chain_key: str) -> None:
        self.locations: dict[int, RunLocation] = {}
        """By segment checksum. The dictionary is replaced, never changed."""
        self._blobs = blobs
        self._directory = get_run_directory(blobs, chain_key)
        self._runs: dict[str, Run] = {}
        self._readahead = Readahead()
        self._unmerged_since: float | None = None
        self._retry_times: dict[int, float] = {}
        self._downloads: dict[ObjectBlob, asyncio.Task[SegmentIndex | None]] = {}
        self._writes: dict[asyncio.Task[None], list[ObjectBlob]] = {}
        self._is_full = False
        self._next_log_time = 0.0
        self._idle_version: object = None
        self._idle_expiry = 0.0

    def refresh(self) -> None:
        """Open the runs that appeared, and forget those that were deleted or found damaged."""
        runs = {}
        for name in glob.iglob(f"*{RUN_SUFFIX}", root_dir=self._directory):
            try:
                run = self._runs.get(name) or Run(self._directory / name)
                if run.is_corrupt:
                    raise CorruptRunError(f"index run {run.path} is damaged")
                runs[name] = run
                if run.was_probed:
                    run.was_probed = False
                    self._readahead.record_read(str(run.path))
            except CorruptRunError as error:
                logger.warning("%s and will be rebuilt", error)
                with suppress(OSError):
                    (self._directory / name).unlink()
            except OSError:
                continue  # The writer has just replaced it.
        if runs.keys() != self._runs.keys():
            self._runs = runs
            # A segment is in two runs only during a merge. The larger run is the one that stays.
            self.locations = {
                segment.checksum: RunLocation(run, first_group, segment.row_group_count)
                for run in sorted(runs.values(), key=lambda run: len(run.segments))
                for segment, first_group in zip(run.segments, run.first_groups, strict=True)
            }

    def close(self) -> None:
        self._readahead.close()

    async def maintain_runs(self, get_snapshot: Callable[[], Snapshot | None]) -> None:
        """Call `update` until cancelled."""
        while (first_snapshot := get_snapshot()) is None:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
        work_time = time.monotonic()
        while True:
            try:
                has_worked = await self.update(lambda: get_snapshot() or first_snapshot)
            except OSError as error:
                logger.warning("cannot write the merged index: %s", error)
                await asyncio.sleep(RETRY_SECONDS)
            else:
                work_time = time.monotonic() if has_worked else work_time
                idle_seconds = time.monotonic() - work_time
                await asyncio.sleep(
                    0
                    if has_worked
                    else min(max(POLL_INTERVAL_SECONDS, idle_seconds / 10), MAX_POLL_INTERVAL_SECONDS)
                )

    async def update(
        self, get_snapshot: SnapshotGetter, max_unmerged_seconds: float = MAX_UNMERGED_SECONDS
    ) -> bool:
        """Do one step of maintenance unless another process is doing one. Returns whether it did any."""
        self.refresh()
        version = summarize_segments(get_snapshot()), self.locations
        if version == self._idle_version and time.monotonic() < self._idle_expiry:
            return False
        self._directory.mkdir(parents=True, exist_ok=True)
        with (self._directory / "lock").open("ab") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return False
            self.refresh()
            try:
                has_worked = await self._add_runs(get_snapshot, max_unmerged_seconds)
                is_backfilling = has_worked or self._unmerged_since is not None
                has_worked |= await self._merge_runs(get_snapshot(), is_backfilling)
            except CorruptRunError:
                has_worked = True
            if not has_worked and self._unmerged_since is None:
                self._idle_version, self._idle_expiry = version, time.monotonic() + RETRY_SECONDS
            self.refresh()
            return has_worked

    async def _merge_runs(self, snapshot: Snapshot, is_backfilling: bool) -> bool:
        checksums = [blob.checksum for blob in list_segments(snapshot)]
        live_runs = list({self.locations[value].run: None for value in checksums if value in self.locations})
        kept_names = {"lock", *(run.path.name for run in live_runs)}
        for path in self._directory.iterdir():
            # The delay spares a new run whose segments the snapshot of this process does not have yet.
            with suppress(FileNotFoundError):
                if path.name not in kept_names and abs(time.time() - path.stat().st_mtime) > 60:
                    path.unlink()
        runs = choose_merge([run for run in live_runs if run.row_group_count < SMALL_RUN_ROW_GROUPS])
        runs = runs if runs or is_backfilling else choose_merge(live_runs)
        if not runs or sum(run.size for run in runs) > self._measure_free_bytes(1.0):
            return False
        await self._write_file(lambda file: write_merged_run(file, runs, checksums))
        for run in runs:
            run.path.unlink(missing_ok=True)
        return True

    async def _add_runs(self, get_snapshot: SnapshotGetter, max_unmerged_seconds: float) -> bool:
        """Build runs of the indexes in the order in which they arrive, so that none waits for a slow one."""
        now, queue = time.monotonic(), self._list_unmerged_segments(get_snapshot())
        self._unmerged_since = (self._unmerged_since or now) if queue else None
        if not find_full_batch(queue) and now - (self._unmerged_since or now) < max_unmerged_seconds:
            return False
        self._unmerged_since, locations = None, self.locations
        downloads, writes = self._downloads, self._writes
        try:
            while True:
                self._start_downloads(queue)
                self._start_writes()
                if not downloads and not writes:
                    return self.locations is not locations
                await asyncio.wait([*downloads.values(), *writes], timeout=POLL_INTERVAL_SECONDS / 2)
                for task in [task for task in writes if task.done()]:
                    del writes[task]
                    task.result()
                self.refresh()
                queue = self._list_unmerged_segments(get_snapshot())
                self._log_backlog(len(queue))
                # Only a backlog prolongs the step, since small runs are merged between steps.
                queue = queue if find_full_batch(queue) else []
        finally:
            for pending in (*downloads.values(), *writes):
                pending.cancel()
            downloads.clear()
            writes.clear()

    def _list_unmerged_segments(self, snapshot: Snapshot) -> list[ObjectBlob]:
        now = time.monotonic()
        self._retry_times = {checksum: due for checksum, due in self._retry_times.items() if due > now}
        return [
            blob
            for blob in list_segments(snapshot)
            if blob.checksum not in self.locations and blob.checksum not in self._retry_times
        ]

    def _start_downloads(self, queue: Sequence[ObjectBlob]) -> None:
        if not queue:
            return
        downloads, written = self._downloads, set(chain(*self._writes.values()))
        size = sum(blob.size for blob in downloads)
        max_size = RUN_SIZE_RATIO * self._measure_free_bytes(MAX_CACHE_SHARE) - sum(
            blob.size for blob in written
        )
        for blob in queue:
            if blob not in downloads and blob not in written:
                size += blob.size
                if size > min(max_size, MAX_PENDING_BYTES) or len(downloads) >= CONCURRENT_DOWNLOADS:
                    break
                downloads[blob] = asyncio.create_task(self._read_index(blob))
        if not downloads and not written and not self._is_full:
            logger.warning("the cache is too small for the merged index, so lookups will be slower")
            self._is_full = True

    def _start_writes(self) -> None:
        downloads, writes = self._downloads, self._writes
        while downloads and len(writes) < CONCURRENT_RUNS:
            finished = [blob for blob, task in downloads.items() if task.done()]
            batch = find_full_batch(finished) or (finished if len(finished) == len(downloads) else [])
            if not batch:
                return
            indexes = {blob.checksum: index for blob in batch if (index := downloads.pop(blob).result())}
            writes[asyncio.create_task(self._write_run(indexes))] = batch

    def _log_backlog(self, segment_count: int) -> None:
        if segment_count >= MIN_LOGGED_BACKLOG and time.monotonic() > self._next_log_time:
            self._next_log_time = time.monotonic() + RETRY_SECONDS
            logger.info("the merged index has %d segments and lacks %d", len(self.locations), segment_count)

    async def _write_run(self, indexes: dict[int, SegmentIndex]) -> None:
        while sum(index.row_group_count for index in indexes.values()) > MAX_ROW_GROUPS:
            indexes.popitem()
        if indexes:
            await self._write_file(lambda file: write_run(file, indexes))

    async def _read_index(self, blob: ObjectBlob) -> SegmentIndex | None:
        try:
            return await self._blobs.read_index(blob)
        except ObjectStoreError as error:
            # A lookup that needs the segment meets the same error and reports it.
            logger.debug("cannot add a segment to the merged index: %s", error)
            self._retry_times[blob.checksum] = time.monotonic() + RETRY_SECONDS
            return None

    def _measure_free_bytes(self, cache_share: float) -> float:
        cache = self._blobs.cache
        used_bytes = sum(file_size for _, file_size, _ in measure_directory(cache.index_directory))
        return cache.capacity * cache_share - used_bytes - DIRECTORY_SIZE

    async def _write_file(self, write: Callable[[IO[bytes]], None]) -> None:
        def write_and_publish() -> None:
            path = self._directory / f"{secrets.token_hex(8)}.tmp"
            try:
                with path.open("wb") as file:
                    write(file)
                    size = file.tell()
                path.replace(path.with_suffix(RUN_SUFFIX))
            finally:
                path.unlink(missing_ok=True)
            self._blobs.cache.record_write(size)

        await asyncio.to_thread(write_and_publish)
