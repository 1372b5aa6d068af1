"""Gives rows that were stored without a timestamp the one from the timestamp timeline."""

from dataclasses import replace

import numpy as np

from chainfill.metastore.snapshot import Snapshot
from chainfill.metastore.timestamp_requests import MAX_REQUESTED_BLOCKS, TimestampRequest
from chainfill.model.logs import LogBatch
from chainfill.model.logs.block_timestamps import UNKNOWN_TIMESTAMP
from chainfill.query.errors import MissingTimestampsError
from chainfill.query.filters import EventFilter
from chainfill.storage.timestamp_reader import TimestampReader


async def fill_timestamps(reader: TimestampReader, snapshot: Snapshot, logs: LogBatch) -> LogBatch:
    """A row whose timestamp is not fetched yet gets `UNKNOWN_TIMESTAMP`."""
    if not snapshot.definition.block_timestamps or logs.block_timestamp.all():
        return logs
    timestamps, rows = logs.block_timestamp.copy(), logs.block_timestamp == 0
    timestamps[rows] = await reader.read_timestamps(snapshot.timestamps, logs.block_number[rows])
    return replace(logs, block_timestamp=timestamps)


def count_timed_rows(logs: LogBatch) -> int:
    """Count the leading rows whose timestamps are known."""
    is_unknown = logs.block_timestamp == UNKNOWN_TIMESTAMP
    return int(is_unknown.argmax()) if is_unknown.any() else len(logs)


def create_missing_error(
    snapshot: Snapshot, event_filter: EventFilter, logs: LogBatch
) -> MissingTimestampsError:
    blocks = logs.block_number[logs.block_timestamp == UNKNOWN_TIMESTAMP]
    blocks = blocks[np.diff(blocks, prepend=-1) != 0][:MAX_REQUESTED_BLOCKS]
    request = TimestampRequest(tuple(blocks.tolist()), event_filter.from_time, event_filter.to_time)
    return MissingTimestampsError(request, snapshot.watermark)
