"""The runs of one chain in the node's cache, and the background work that builds and merges them.

Runs only speed lookups up: a segment that is in no run is probed through its own index. Of the
processes that share the cache, the one that holds a file lock writes, and all of them read.
"""

import asyncio
import fcntl
import logging
import secrets
import time
from bisect import bisect_right
from collections.abc import Callable, Sequence
from contextlib import suppress
from operator import attrgetter
from typing import IO, NamedTuple
from urllib.parse import quote

from chainfill.metadata.chain_state import Snapshot
from chainfill.metadata.records import ObjectBlob, Record, RecordKind
from chainfill.query.index_runs import (
    MAX_ENTRIES,
    MAX_ROW_GROUPS,
    RUN_SUFFIX,
    CorruptRunError,
    Run,
    write_merged_run,
    write_run,
)
from chainfill.segments import ObjectStoreError
from chainfill.segments.disk_cache import measure_directory
from chainfill.segments.keys import KeyLists
from chainfill.segments.reader import SegmentReader, is_segment

logger = logging.getLogger(__name__)

NEW_RUN_BYTES = 192 << 20
"""Segment bytes per new run. Building needs about a quarter of it in memory."""
NEW_RUN_SEGMENTS = 256
BACKLOG_EVENT_COUNT = 30_000_000
"""Fewer events above the watermark are merged in seconds, so a stalled chunk need not cost memory."""
CONCURRENT_RUNS = 12
RUNS_PER_STEP = 96
MAX_UNMERGED_SECONDS = 2.0
"""How long segments wait for enough others to fill a new run."""
MERGE_FAN_IN = 6
MAX_CACHE_SHARE = 0.8
RETRY_SECONDS = 10.0


Batch = list[ObjectBlob]


class RunLocation(NamedTuple):
    run: Run
    first_group: int
    row_group_count: int


def list_segments(snapshot: Snapshot) -> list[ObjectBlob]:
    """Return the segments by layer and block. Runs follow this order, so a scan meets each run once."""
    return [
        record.logs
        for _, layer in sorted(snapshot.layers.items())
        for record in layer
        if is_segment(record.logs)
    ]


def list_last_segments(snapshot: Snapshot) -> list[Record | None]:
    """Return the last record with a segment of each layer, and of its part up to the watermark."""
    watermark = -1 if snapshot.watermark is None else snapshot.watermark
    candidates = (
        map(layer.__getitem__, reversed(range(stop)))
        for layer in snapshot.layers.values()
        for stop in (bisect_right(layer, watermark, key=attrgetter("first_block")), len(layer))
    )
    return [next((record for record in records if is_segment(record.logs)), None) for records in candidates]


def split_batches(
    snapshot: Snapshot, is_skipped: Callable[[ObjectBlob], bool]
) -> tuple[list[Batch], list[Batch]]:
    """Return the segments of the new runs that can be built now, and of those that may still grow.

    A run holds consecutive segments only. A backfill commits out of order, and runs that interleave would
    cost a lookup one step per segment. Waiting for the watermark instead would leave most of the work until
    the slowest task has ended.
    """
    watermark = -1 if snapshot.watermark is None else snapshot.watermark
    backlog = snapshot.get_records(RecordKind.EVENTS, watermark + 1)
    has_backlog = sum(record.row_count for record in backlog) > BACKLOG_EVENT_COUNT
    ready: list[Batch] = []
    growing: list[Batch] = []
    for _, layer in sorted(snapshot.layers.items()):
        batch: Batch = []
        size, last_block, is_below_watermark = 0, -1, True
        for record in layer:
            if record.first_block > watermark and not has_backlog:
                break
            follows_gap = record.first_block > max(last_block, watermark) + 1
            if batch and (follows_gap or (is_segment(record.logs) and is_skipped(record.logs))):
                if is_below_watermark:
                    (growing if follows_gap else ready).append(batch)
                batch, size = [], 0
            last_block, is_below_watermark = record.last_block, record.first_block <= watermark
            if is_segment(record.logs) and not is_skipped(record.logs):
                batch.append(record.logs)
                size += record.logs.size
                if len(batch) == NEW_RUN_SEGMENTS or size >= NEW_RUN_BYTES:
                    ready.append(batch)
                    batch, size = [], 0
        if batch and is_below_watermark:
            growing.append(batch)
    return ready, growing


def choose_merge(runs: Sequence[Run]) -> Sequence[Run]:
    """Choose adjacent runs of similar size, so that each entry is copied a logarithmic number of times."""
    for start in range(len(runs)):
        row_group_count = entry_count = 0
        for stop in range(start + 1, min(start + 4 * MERGE_FAN_IN, len(runs)) + 1):
            row_group_count += runs[stop - 1].row_group_count
            entry_count += runs[stop - 1].entry_count
            if row_group_count > MAX_ROW_GROUPS or entry_count > MAX_ENTRIES:
                break
            window = runs[start:stop]
            is_large = row_group_count > MAX_ROW_GROUPS * 3 // 4
            is_balanced = 2 * max(run.row_group_count for run in window) <= row_group_count
            if is_balanced and (len(window) >= MERGE_FAN_IN or is_large):
                return window
    return []


class MergedIndex:
    def __init__(self, reader: SegmentReader, chain_key: str) -> None:
        self.locations: dict[int, RunLocation] = {}
        """By segment checksum. The dictionary is replaced, never changed."""
        self._reader = reader
        self._directory = reader.blobs.cache.index_directory / quote(chain_key, safe="")
        self._runs: dict[str, Run] = {}
        self._unmerged_since: float | None = None
        self._retry_times: dict[int, float] = {}
        self._is_full = False
        self._idle_version: object = None
        self._idle_expiry = 0.0

    def refresh(self) -> None:
        """Open the runs that appeared, and forget those that were deleted or found damaged."""
        runs = {}
        for path in self._directory.glob(f"*{RUN_SUFFIX}"):
            try:
                run = self._runs.get(path.name) or Run(path)
                if run.is_corrupt:
                    raise CorruptRunError(f"index run {path} is damaged")
                runs[path.name] = run
            except CorruptRunError as error:
                logger.warning("%s and will be rebuilt", error)
                with suppress(OSError):
                    path.unlink()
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

    async def update(self, snapshot: Snapshot, max_unmerged_seconds: float = MAX_UNMERGED_SECONDS) -> bool:
        """Do one step of maintenance unless another process is doing one. Returns whether it did any."""
        self.refresh()
        # Listing all segments takes milliseconds, so it waits for a change.
        version = list_last_segments(snapshot), self.locations
        if version == self._idle_version and time.monotonic() < self._idle_expiry:
            return False
        self._directory.mkdir(parents=True, exist_ok=True)
        with (self._directory / "lock").open("ab") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return False
            self.refresh()
            segments = list_segments(snapshot)
            checksums = [blob.checksum for blob in segments]
            live_runs = list(
                {self.locations[value].run: None for value in checksums if value in self.locations}
            )
            try:
                # A segment in no run costs a lookup far more than a small run does.
                has_worked = await self._add_runs(snapshot, max_unmerged_seconds) or await self._merge_runs(
                    snapshot, live_runs, checksums
                )
            except CorruptRunError:
                has_worked = True
            if not has_worked and self._unmerged_since is None:
                self._idle_version, self._idle_expiry = version, time.monotonic() + RETRY_SECONDS
            self.refresh()
            return has_worked

    async def _merge_runs(
        self, snapshot: Snapshot, live_runs: Sequence[Run], checksums: Sequence[int]
    ) -> bool:
        kept_names = {"lock", *(run.path.name for run in live_runs)}
        for path in self._directory.iterdir():
            # The delay spares a new run whose segments the snapshot of this process does not have yet.
            with suppress(FileNotFoundError):
                if path.name not in kept_names and abs(time.time() - path.stat().st_mtime) > 60:
                    path.unlink()
        records = snapshot.get_records(RecordKind.EVENTS, (snapshot.watermark or 0) + 1)
        above_watermark = {record.logs.checksum for record in records if is_segment(record.logs)}
        # Neighbours above the watermark may enclose a gap, which a later run would have to fill.
        runs = choose_merge([run for run in live_runs if run.segments[-1].checksum not in above_watermark])
        if not runs or not self._has_room(sum(run.size for run in runs), 1.0):
            return False
        await self._write_file(lambda file: write_merged_run(file, runs, checksums))
        for run in runs:
            run.path.unlink(missing_ok=True)
        return True

    async def _add_runs(self, snapshot: Snapshot, max_unmerged_seconds: float) -> bool:
        now = time.monotonic()
        self._retry_times = {checksum: due for checksum, due in self._retry_times.items() if due > now}
        batches, growing = split_batches(
            snapshot, lambda blob: blob.checksum in self.locations or blob.checksum in self._retry_times
        )
        self._unmerged_since = (self._unmerged_since or now) if batches or growing else None
        if self._unmerged_since is not None and now - self._unmerged_since >= max_unmerged_seconds:
            batches += growing
        if not (batches := batches[:RUNS_PER_STEP]):
            return False
        if not self._has_room(sum(blob.size for batch in batches for blob in batch) // 8, MAX_CACHE_SHARE):
            if not self._is_full:
                logger.warning("the cache is too small for the merged index, so lookups will be slower")
            self._is_full, self._unmerged_since = True, None
            return False
        slots = asyncio.Semaphore(CONCURRENT_RUNS)

        async def build_run(blobs: list[ObjectBlob]) -> bool:
            async with slots:
                return await self._build_run(blobs)

        results = await asyncio.gather(*map(build_run, batches))
        self._unmerged_since = None
        return any(results)

    async def _build_run(self, blobs: list[ObjectBlob]) -> bool:
        results = await asyncio.gather(*map(self._read_keys, blobs))
        segments = [(blob.checksum, lists) for blob, lists in zip(blobs, results, strict=True) if lists]
        while sum(lists.row_group_count for _, lists in segments) > MAX_ROW_GROUPS:
            segments.pop()
        if segments:
            await self._write_file(lambda file: write_run(file, segments))
        return bool(segments)

    async def _read_keys(self, blob: ObjectBlob) -> KeyLists | None:
        try:
            return await self._reader.read_keys_once(blob)
        except ObjectStoreError as error:
            # A lookup that needs the segment meets the same error and reports it.
            logger.debug("cannot add a segment to the merged index: %s", error)
            self._retry_times[blob.checksum] = time.monotonic() + RETRY_SECONDS
            return None

    def _has_room(self, size: int, cache_share: float) -> bool:
        cache = self._reader.blobs.cache
        used_bytes = sum(file_size for _, file_size, _ in measure_directory(cache.index_directory))
        return used_bytes + size <= cache.capacity * cache_share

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
            self._reader.blobs.cache.record_write(size)

        await asyncio.to_thread(write_and_publish)
