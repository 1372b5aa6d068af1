"""Cuts a scan into partitions, each sized by the output of those before it."""

import math
from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from chainfill.metastore.manifest import ManifestEntry
from chainfill.query.filters import EventFilter
from chainfill.query.positions import ScanRange
from chainfill.query.readers.tasks import Partition, ScanTask
from chainfill.query.segments.source_map import SourceMap

MIN_PARTITION_ROWS = 16_384
MAX_PARTITION_ROWS = 4_000_000
"""Bounds the time for which a selective scan keeps a reader from other scans."""
MIN_PARTITIONS_PER_READER = 3
MAX_GROWTH_FACTOR = 16


class PartitionPlanner:
    """Sizes are in stored rows of the filter's sources, which are assumed even within a record."""

    def __init__(self, task: ScanTask, reader_count: int, is_distributed: bool = False) -> None:
        """`task` has only the records of its range. If `is_distributed`, partitions end with a record."""
        self._is_distributed = is_distributed
        self._target_bytes = task.encoder.partition_bytes
        curves = []
        for key, records in task.snapshot.partitions.items():
            mask = SourceMap(key[1], task.snapshot.definition).get_stored_mask(task.event_filter.source_mask)
            counts = [_count_record_rows(record, mask, task.event_filter) for record in records]
            blocks = [records[0].first_block, *(record.last_block + 1 for record in records)]
            curves.append((blocks, np.cumsum([0, *counts])))
        self._blocks = np.unique(np.concatenate([[0], *(blocks for blocks, _ in curves)]))
        self._rows_before = np.zeros(len(self._blocks))
        for curve in curves:
            self._rows_before += np.interp(self._blocks, *curve)
        share = self._count_rows(task.scan_range) / (MIN_PARTITIONS_PER_READER * reader_count)
        self._max_rows = min(share, MAX_PARTITION_ROWS)
        self._next_rows = float(MIN_PARTITION_ROWS)

    def split_range(self, scan_range: ScanRange) -> list[ScanRange]:
        """Return the next partition of `scan_range`, followed by the rest if there is any."""
        first_block, last_block = scan_range.first_block, scan_range.last_block
        if first_block >= last_block or self._count_rows(scan_range) <= self._next_rows:
            return [scan_range]
        if scan_range.descending:
            row = self._count_rows_before(last_block + 1) - self._next_rows
        else:
            row = self._count_rows_before(first_block) + self._next_rows
        cut = min(max(int(np.interp(row, self._rows_before, self._blocks)), first_block + 1), last_block)
        if self._is_distributed:
            bounds = self._list_bounds(
                *((cut - 1, last_block) if scan_range.descending else (first_block, cut))
            )
            cut = bounds[0 if scan_range.descending else -1] if bounds else cut
        ranges = [scan_range._replace(last_block=cut - 1), scan_range._replace(first_block=cut)]
        return ranges[::-1] if scan_range.descending else ranges

    def split_at_records(self, scan_range: ScanRange) -> Iterator[tuple[ScanRange, float]]:
        """Yield ascending ranges within which no record starts or ends, each with its number of rows."""
        first_block, last_block = scan_range.first_block, scan_range.last_block
        bounds = [first_block, *self._list_bounds(first_block, last_block), last_block + 1]
        row_counts = np.diff(np.interp(bounds, self._blocks, self._rows_before)).tolist()
        for (start, stop), row_count in zip(pairwise(bounds), row_counts, strict=True):
            yield scan_range._replace(first_block=start, last_block=stop - 1), row_count

    def record_result(self, scan_range: ScanRange, partition: Partition) -> None:
        row_count = self._count_rows(scan_range)
        if partition.remainder is not None:
            row_count -= self._count_rows(partition.remainder)
        factor = min(self._target_bytes / max(partition.batch_bytes, 1), MAX_GROWTH_FACTOR)
        self._next_rows = max(min(row_count * factor, self._max_rows), MIN_PARTITION_ROWS)

    def _list_bounds(self, first_block: int, last_block: int) -> list[int]:
        """Return the blocks after `first_block`, through `last_block`, at which a record starts."""
        start, stop = self._blocks.searchsorted([first_block, last_block], "right")
        return list(map(int, self._blocks[start:stop]))

    def _count_rows_before(self, block_number: int) -> float:
        return float(np.interp(block_number, self._blocks, self._rows_before))

    def _count_rows(self, scan_range: ScanRange) -> float:
        first_block, last_block = scan_range.first_block, scan_range.last_block
        return self._count_rows_before(last_block + 1) - self._count_rows_before(first_block)


def _count_record_rows(record: ManifestEntry, source_mask: int, event_filter: EventFilter) -> int:
    from_time, to_time = event_filter.from_time or 0, event_filter.to_time or math.inf
    if record.last_timestamp < from_time or record.first_timestamp > to_time:
        return 0
    return sum(entry.count for entry in record.row_counts if entry.source_mask & source_mask)
