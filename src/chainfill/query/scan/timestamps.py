"""Timestamps in scans: the blocks of a time filter, and rows that were stored without a timestamp."""

from bisect import bisect_left, bisect_right
from dataclasses import replace

import numpy as np

from chainfill.metastore.snapshot import Snapshot
from chainfill.metastore.timestamp_requests import MAX_REQUESTED_BLOCKS, TimestampRequest
from chainfill.model.logs import LogBatch
from chainfill.model.logs.block_timestamps import MAX_TIMESTAMP, UNKNOWN_TIMESTAMP
from chainfill.query.errors import IncompleteRangeError, MissingTimestampsError
from chainfill.query.filters import EventFilter
from chainfill.query.positions import ScanRange
from chainfill.query.segments.catalog import PartitionCatalog
from chainfill.storage.timestamp_reader import TimestampReader, span_ranges

_UNKNOWN_BYTES = np.int64(UNKNOWN_TIMESTAMP).tobytes()
"""A search for them takes a tenth of the time of a NumPy reduction over a page."""


async def narrow_by_time(
    reader: TimestampReader,
    snapshot: Snapshot,
    catalog: PartitionCatalog,
    event_filter: EventFilter,
    scan_range: ScanRange,
) -> ScanRange:
    """Return the part of `scan_range` in which the partition can have rows within the time bounds."""
    timeline, from_time, to_time = snapshot.timestamps, event_filter.from_time, event_filter.to_time
    records, (highest, lowest) = catalog.timed_records, catalog.time_bounds
    latest_times = [*highest[-1:], *(page.max_timestamp for page in timeline.pages)]
    latest_times += [record.last_timestamp for record in catalog.partly_timed_records]
    if max(latest_times, default=0) > MAX_TIMESTAMP:
        raise IncompleteRangeError(
            "Some stored timestamps are not in seconds. Run `chainfill repair` on all blocks.",
            watermark=snapshot.watermark,
        )
    start = bisect_left(highest, from_time or 0)
    stop = len(records) if to_time is None else bisect_right(lowest, to_time)
    # Only on an ordered chain do the records and the timeline bound each other's rows.
    if timeline.can_assume_order(snapshot.definition):
        first_block, last_block = await reader.find_ordered_range(timeline, from_time, to_time)
        if start:
            first_block = max(first_block, records[start - 1].last_block + 1)
        if stop < len(records):
            last_block = min(last_block, records[stop].first_block - 1)
    else:
        ranges = [(records[start].first_block, records[stop - 1].last_block)] if start < stop else []
        if len(records) < len(catalog.records):
            if not timeline.pages:
                return scan_range
            ranges.append(await reader.find_unordered_range(timeline, from_time, to_time))
            # The timeline lacks the rows that have their own timestamps, and the lowest of those is unknown.
            ranges += [
                (record.first_block, record.last_block)
                for record in catalog.partly_timed_records
                if record.last_timestamp >= (from_time or 0)
            ]
        first_block, last_block = span_ranges(ranges)
    return scan_range._replace(
        first_block=max(first_block, scan_range.first_block),
        last_block=min(last_block, scan_range.last_block),
    )


def has_stored_timestamps(logs: LogBatch) -> bool:
    return bool(np.count_nonzero(logs.block_timestamp) == len(logs))


async def fill_timestamps(reader: TimestampReader, snapshot: Snapshot, logs: LogBatch) -> LogBatch:
    """A row whose timestamp is not fetched yet gets `UNKNOWN_TIMESTAMP`."""
    if not snapshot.definition.block_timestamps or has_stored_timestamps(logs):
        return logs
    timestamps, rows = logs.block_timestamp.copy(), logs.block_timestamp == 0
    timestamps[rows] = await reader.read_timestamps(snapshot.timestamps, logs.block_number[rows])
    return replace(logs, block_timestamp=timestamps)


def count_timed_rows(logs: LogBatch) -> int:
    """Count the leading rows whose timestamps are known."""
    if not logs or _UNKNOWN_BYTES not in logs.block_timestamp.tobytes():
        return len(logs)
    is_unknown = logs.block_timestamp == UNKNOWN_TIMESTAMP
    return int(is_unknown.argmax()) if is_unknown.any() else len(logs)


def create_missing_error(
    snapshot: Snapshot, event_filter: EventFilter, logs: LogBatch
) -> MissingTimestampsError:
    blocks = logs.block_number[logs.block_timestamp == UNKNOWN_TIMESTAMP]
    blocks = blocks[np.diff(blocks, prepend=-1) != 0][:MAX_REQUESTED_BLOCKS]
    request = TimestampRequest(tuple(blocks.tolist()), event_filter.from_time, event_filter.to_time)
    return MissingTimestampsError(request, snapshot.watermark)
