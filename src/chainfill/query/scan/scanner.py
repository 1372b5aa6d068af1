"""Filtered, ordered scans of a snapshot.

Each partition is scanned by itself, through its indexes. The partitions' rows are merged up to the position
that all of them have passed, which joins the copies of a log that several partitions hold.
"""

import asyncio
import itertools
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.logs import ConflictingLogsError, LogBatch
from chainfill.query.filters import EventFilter
from chainfill.query.holders.directory import HolderDirectory
from chainfill.query.holders.lookup_client import LookupClient
from chainfill.query.key_runs.lookups import KeyLookups, PartitionRuns
from chainfill.query.planning.candidates import CandidateStream
from chainfill.query.positions import (
    Position,
    ScanRange,
    count_rows_through,
    create_conflict_error,
    get_block_end,
    get_block_start,
    get_position,
    merge_logs,
    round_to_position,
)
from chainfill.query.scan.block_reads import read_blocks
from chainfill.query.scan.copy_timestamps import build_copy_filter, list_timed_copies, take_timestamps
from chainfill.query.scan.partition_scan import NO_LOGS, READ_COST, PartitionScan
from chainfill.query.scan.timestamps import (
    count_timed_rows,
    create_missing_error,
    fill_timestamps,
    narrow_by_time,
)
from chainfill.query.segments.catalog import PartitionCatalog
from chainfill.query.segments.segment_reads import SegmentRead
from chainfill.query.segments.source_map import SourceMap
from chainfill.query.shard_index.lookups import IndexLookups, PartitionSearcher, compute_partition_id
from chainfill.storage import BlobStore
from chainfill.storage.cache.lru import LruCache
from chainfill.storage.derived_pages import DerivedReader
from chainfill.storage.format import layout
from chainfill.storage.format.index_keys import Clause
from chainfill.storage.reader import SegmentReader
from chainfill.storage.timestamp_reader import TimestampReader

PAGE_BUDGET = 500_000
"""The work, in decoded rows, that a page may spend beyond one row group per requested row."""
MAX_PAGE_DATA_BYTES = 4 << 20
"""A page ends early once its logs have this much data."""
LARGE_PAGE_DATA_BYTES = 1 << 20
"""Also the limit of each read for a page, so that a large page is noticed before it is in memory."""
BATCH_ROWS = 16_384
POLL_INTERVAL_SECONDS = 0.25
POLLS_PER_LISTING = 4
LISTING_IDLE_SECONDS = 3600.0
"""After this time without a lookup, the holders are no longer asked for a chain's key runs."""


class Page(NamedTuple):
    logs: LogBatch
    resume: Position | None
    """`after` for the next page, or None if the range is exhausted. The budget can make a page short."""


class ReadPlan(NamedTuple):
    reads: list[SegmentRead]
    source_mask: int
    """In the bit order of the segments."""


class RecordPartition(NamedTuple):
    catalog: PartitionCatalog
    sources: SourceMap
    key_runs: PartitionRuns
    searcher: PartitionSearcher


def _cut_batch(logs: LogBatch, count: int, descending: bool) -> LogBatch:
    """Return the first `count` rows, and any log with the last one's position, which a cursor would skip."""
    if round_to_position(logs, count) < count:
        count = count_rows_through(logs, get_position(logs, count - 1), descending)
    return logs.slice(0, count)


class _MergedScan:
    def __init__(self, scans: Sequence[PartitionScan], scan_range: ScanRange) -> None:
        self._scans = scans
        self._range = scan_range

    @property
    def cost(self) -> int:
        return sum(scan.cost for scan in self._scans)

    @property
    def progress(self) -> Position | None:
        """`read_batch` has returned all rows up to here. None at the end."""
        positions = [scan.progress for scan in self._scans if scan.progress is not None]
        return (max if self._range.descending else min)(positions, default=None)

    @property
    def has_passed_start(self) -> bool:
        first_block, last_block, descending, after = self._range
        if (progress := self.progress) is None:
            return True
        if descending:
            return progress[:3] < min(get_block_end(last_block), after or get_block_end(last_block))[:3]
        return progress[:3] > max(get_block_start(first_block), after or get_block_start(first_block))[:3]

    async def read_batch(self, row_target: int, cost_limit: int) -> LogBatch:
        """Advance the partition that is furthest behind. The result may be empty, or exceed `row_target`."""
        progress = self.progress
        scan = next(scan for scan in self._scans if scan.progress == progress)
        await scan.advance(row_target, cost_limit - self.cost + scan.cost)
        progress = self.progress
        parts = [scan.take_rows(progress) for scan in self._scans if len(scan.logs)]
        return merge_logs(parts, self._range.descending)


@dataclass(slots=True)
class _CachedPartition:
    catalog: PartitionCatalog
    key_runs: PartitionRuns
    searcher: PartitionSearcher


class Scanner:
    """Reads snapshots of any chain. Raises `ObjectStoreError` rather than skip rows that it cannot read."""

    def __init__(
        self, blobs: BlobStore, holders: HolderDirectory | None = None, node: str | None = None
    ) -> None:
        """With `node`, lookups use the key runs that this node has in the cache."""
        self._reader = SegmentReader(blobs)
        self._client = LookupClient(self._reader, holders)
        self.key_lookups = KeyLookups(blobs, self._client, holders, node)
        self._timestamps = TimestampReader(blobs)
        self.derived_reader = DerivedReader(blobs)
        self._index_lookups = IndexLookups(blobs, self._client, holders)
        self._lookup_times: dict[str, float] = {}
        """By chain key, of the last page that could use an index."""
        self._partitions = LruCache[_CachedPartition]()
        """By chain key and partition key."""
        self._source_maps = LruCache[SourceMap]()

    def close(self) -> None:
        self.key_lookups.close()
        self._client.close()
        self._index_lookups.local_indexes.close()

    async def read_page(
        self,
        snapshot: Snapshot,
        event_filter: EventFilter,
        scan_range: ScanRange,
        limit: int,
        kind: RecordKind = RecordKind.EVENTS,
        *,
        allows_short_page: bool = False,
        admit_large_page: Callable[[Callable[[], None]], Awaitable[None]] | None = None,
    ) -> Page:
        """Return up to `limit` rows. A row's mask has the sources under which it passes the filter.

        If a row's timestamp is not fetched yet, raise `MissingTimestampsError`, or with `allows_short_page`
        return the rows before it, if there are any.

        `admit_large_page` is awaited before each read that follows `LARGE_PAGE_DATA_BYTES` of data.
        Before it waits, it calls its argument, which drops that data. The page then starts again.
        """
        if event_filter.clauses:
            self._lookup_times[snapshot.definition.key] = time.monotonic()
        scan = await self._open_scan(snapshot, event_filter, scan_range, kind, LARGE_PAGE_DATA_BYTES)
        budget = PAGE_BUDGET + limit * (READ_COST + 1)
        batches: list[LogBatch] = []
        row_count = target_sum = data_size = 0
        while scan.progress is not None and row_count <= limit:
            if (scan.cost >= budget or data_size >= MAX_PAGE_DATA_BYTES) and scan.has_passed_start:
                break
            if admit_large_page is not None and data_size >= LARGE_PAGE_DATA_BYTES:
                await admit_large_page(batches.clear)
                if not batches:
                    return await self.read_page(
                        snapshot, event_filter, scan_range, limit, kind, allows_short_page=allows_short_page
                    )
            if batches:
                await asyncio.sleep(0)
            # One extra row tells whether there is a next page. The target allows for rejected rows.
            missing_count = limit + 1 - row_count
            estimate = min(missing_count * target_sum // (row_count + 1), 4 * target_sum)
            row_target = max(estimate, missing_count, target_sum // 8)
            row_target = min(row_target, BATCH_ROWS)
            target_sum += row_target
            batches.append(await scan.read_batch(row_target, budget))
            row_count += len(batches[-1])
            data_size += batches[-1].data_size
        resume = scan.progress
        if row_count > limit:
            batches[-1] = _cut_batch(
                batches[-1], len(batches[-1]) - (row_count - limit), scan_range.descending
            )
        logs = LogBatch.concatenate(batches) if row_count else NO_LOGS
        if row_count > limit:
            resume = get_position(logs, len(logs) - 1)
        if (count := round_to_position(logs, count_timed_rows(logs))) == len(logs):
            return Page(logs, resume)
        if count and allows_short_page:
            return Page(logs.slice(0, count), get_position(logs, count - 1))
        raise create_missing_error(snapshot, event_filter, logs)

    async def scan(
        self, snapshot: Snapshot, event_filter: EventFilter, scan_range: ScanRange
    ) -> AsyncGenerator[LogBatch, None]:
        """Yield the whole range in non-empty batches, until a row raises `MissingTimestampsError`."""
        scan = await self._open_scan(snapshot, event_filter, scan_range, RecordKind.EVENTS)
        while scan.progress is not None:
            # The limit makes a sparse result flow before a whole batch has been found.
            logs = await scan.read_batch(BATCH_ROWS, scan.cost + PAGE_BUDGET)
            if count := round_to_position(logs, count_timed_rows(logs)):
                yield logs if count == len(logs) else logs.slice(0, count)
            if count < len(logs):
                raise create_missing_error(snapshot, event_filter, logs)
            await asyncio.sleep(0)

    @property
    def reader(self) -> SegmentReader:
        return self._reader

    async def plan_reads(
        self, snapshot: Snapshot, event_filter: EventFilter, scan_range: ScanRange
    ) -> ReadPlan | None:
        """Return the candidate segments, or None if those of several partitions would have to be merged."""
        partitions = self._get_partitions(snapshot, RecordKind.EVENTS, *scan_range[:2])
        partitions = [item for item in partitions if item.sources.source_mask & event_filter.source_mask]
        if len(partitions) != 1:
            return None if partitions else ReadPlan([], 0)
        (catalog, sources, _, searcher), reads = partitions[0], []
        if event_filter.has_time_bounds:
            scan_range = await narrow_by_time(self._timestamps, snapshot, catalog, event_filter, scan_range)
        candidates = CandidateStream(self._reader, catalog, searcher, event_filter.clauses, scan_range)
        while scan_range.first_block <= scan_range.last_block and (
            new_reads := await candidates.plan_round(PAGE_BUDGET, PAGE_BUDGET)
        ):
            reads += new_reads
        return ReadPlan(reads, sources.get_stored_mask(event_filter.source_mask))

    async def read_blocks(self, snapshot: Snapshot, kind: RecordKind, blocks: NDArray[np.int64]) -> LogBatch:
        """Return all rows of the sorted, non-empty `blocks`, in ascending order."""
        partitions = self._get_partitions(snapshot, kind, int(blocks[0]), int(blocks[-1]))
        batches = [await read_blocks(self._reader, item.catalog, item.sources, blocks) for item in partitions]
        try:
            logs = LogBatch.concatenate(batches).sort_unique()
        except ConflictingLogsError as error:
            raise create_conflict_error(error) from None
        if kind is RecordKind.CHILDREN and not snapshot.definition.block_timestamps:
            # A child has the timestamp that its creation log has as an event.
            logs = replace(logs, block_timestamp=np.zeros(len(logs), np.int64))
        return await self.add_timestamps(snapshot, logs)

    async def add_timestamps(
        self,
        snapshot: Snapshot,
        logs: LogBatch,
        clauses: Sequence[Clause] = (),
        own_records: Sequence[ManifestEntry] | None = None,
    ) -> LogBatch:
        """For rows that were read without `needs_timestamps`, by `clauses` from `own_records` if known."""
        if snapshot.definition.block_timestamps or logs.block_timestamp.all():
            return await fill_timestamps(self._timestamps, snapshot, logs)
        for partition, scan_range in list_timed_copies(snapshot, logs, own_records):
            copy_filter = build_copy_filter(snapshot.definition, logs, clauses)
            async for copies in self.scan(partition, copy_filter, scan_range):
                logs = take_timestamps(logs, copies)
        return logs

    def has_recent_lookup(self, chain_key: str, seconds: float) -> bool:
        return chain_key in self._lookup_times and time.monotonic() - self._lookup_times[chain_key] < seconds

    async def index_inline_records(self, snapshot: Snapshot) -> None:
        """Do what the next lookup would otherwise do first: about 1 ms of work for each new record."""
        for partition in self._get_partitions(snapshot, RecordKind.EVENTS, 0, snapshot.watermark or 0):
            await partition.key_runs.load_version(partition.catalog.partition)
            for span in partition.catalog.inline_spans:
                await span.read_postings(self._reader)

    async def follow_indexes(self) -> None:
        """Follow this node's indexes and the holders' key runs until cancelled."""
        for count in itertools.count():
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            self.refresh_indexes()
            chain_keys = [
                key for key in self._lookup_times if self.has_recent_lookup(key, LISTING_IDLE_SECONDS)
            ]
            self.key_lookups.request_listings(chain_keys, count, POLLS_PER_LISTING)

    def refresh_indexes(self) -> None:
        """Open the runs that the index process has written, of the chains that have been scanned."""
        self.key_lookups.local_runs.refresh()
        self._index_lookups.local_indexes.refresh()

    async def _open_scan(
        self,
        snapshot: Snapshot,
        event_filter: EventFilter,
        scan_range: ScanRange,
        kind: RecordKind,
        max_data_bytes: int | None = None,
    ) -> _MergedScan:
        if event_filter.definition.version != snapshot.definition.version:
            raise ValueError(
                f"event_filter is for definition {event_filter.definition.version}, "
                f"but snapshot has {snapshot.definition.version}"
            )
        scan_range = scan_range.narrow_blocks()
        partitions = self._get_partitions(snapshot, kind, scan_range.first_block, scan_range.last_block)
        partitions = [item for item in partitions if item.sources.source_mask & event_filter.source_mask]
        reads_copies = event_filter.needs_timestamps and not snapshot.definition.block_timestamps
        if (len(partitions) > 1 or reads_copies) and event_filter.skipped_columns:
            # They tell two logs with one position from two copies of one log.
            skipped_columns = event_filter.skipped_columns & ~(1 << layout.ADDRESS | 1 << layout.TOPIC0)
            # Key runs return all columns, and the copies of a log have to be equal.
            uses_runs = event_filter.clauses and event_filter.clauses[0].run_key is not None
            event_filter = replace(event_filter, skipped_columns=0 if uses_runs else skipped_columns)
        ranges = [scan_range] * len(partitions)
        if event_filter.has_time_bounds:
            ranges = [
                await narrow_by_time(self._timestamps, snapshot, item.catalog, event_filter, scan_range)
                for item in partitions
            ]
        fill = partial(self.add_timestamps, snapshot, clauses=event_filter.clauses)
        scans = [
            PartitionScan(
                self._client,
                *item,
                event_filter,
                item_range,
                partial(fill, own_records=item.catalog.partition),
                max_data_bytes,
            )
            for item, item_range in zip(partitions, ranges, strict=True)
        ]
        return _MergedScan(scans, scan_range)

    def _get_partitions(
        self, snapshot: Snapshot, kind: RecordKind, first_block: int, last_block: int
    ) -> list[RecordPartition]:
        definition = snapshot.definition
        partitions = []
        for key, records in snapshot.partitions.items():
            if (
                key[0] is not kind
                or records[-1].last_block < first_block
                or records[0].first_block > last_block
            ):
                continue
            if (cached := self._partitions.get((definition.key, key))) is None:
                cached = _CachedPartition(
                    PartitionCatalog(records, None),
                    PartitionRuns(self.key_lookups, definition.key),
                    PartitionSearcher(self._index_lookups, definition.key, compute_partition_id(key)),
                )
                self._partitions.put((definition.key, key), cached)
            elif cached.catalog.partition is not records:
                cached.catalog = PartitionCatalog(records, cached.catalog)
            if (sources := self._source_maps.get((definition.cache_key, key))) is None:
                sources = self._source_maps.put((definition.cache_key, key), SourceMap(key[1], definition))
            partitions.append(RecordPartition(cached.catalog, sources, cached.key_runs, cached.searcher))
        return partitions
