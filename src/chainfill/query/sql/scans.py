"""Runs the scans that an engine asks for."""

from contextlib import aclosing
from dataclasses import replace
from functools import partial

from chainfill.metastore.snapshot import Snapshot
from chainfill.query.bulk.parallel_scan import ParallelScan
from chainfill.query.bulk.reader_client import ReaderClient
from chainfill.query.bulk.tasks import ScanTask
from chainfill.query.sql.derived_tables import PartitionStream
from chainfill.query.sql.group_scan import GroupScan
from chainfill.query.sql.lookups import narrow_by_record_times, plan_lookup
from chainfill.query.sql.messages import Scan
from chainfill.query.sql.tables import Table
from chainfill.query.sql.tasks import PartitionTask, TableEncoder
from chainfill.storage.format import layout


async def stream_scan(
    readers: ReaderClient, snapshot: Snapshot, last_block: int, table: Table, request: Scan
) -> PartitionStream:
    """Yield the bytes of each partition."""
    event_filter, scan_range = plan_lookup(table, snapshot.definition, last_block, request.conditions)
    event_filter = replace(
        event_filter,
        needs_timestamps="block_timestamp" in request.columns,
        skipped_columns=table.find_unused_columns({*request.columns, *request.conditions.values}),
    )
    scan_range = narrow_by_record_times(snapshot, event_filter, scan_range)
    scan_range = scan_range._replace(descending=request.order == "descending")
    task = ScanTask(snapshot, event_filter, scan_range, TableEncoder(table, request.columns))
    if scan_range.first_block > scan_range.last_block:
        return
    if request.order == "any" and request.fragment is not None:
        is_selective = any(clause.column_mask != 1 << layout.TOPIC0 for clause in event_filter.clauses)
        stream = GroupScan(
            readers, task, request.fragment, request.merge_fragment, is_selective
        ).stream_results()
    else:
        stream = _stream_partitions(readers, task, request.fragment)
    async with aclosing(stream):
        async for buffers in stream:
            yield buffers


async def _stream_partitions(
    readers: ReaderClient, task: ScanTask, fragment: bytes | None
) -> PartitionStream:
    scan = ParallelScan(task, readers, None if fragment is None else partial(PartitionTask, fragment))
    async with aclosing(scan.stream_partitions(may_stop_early=True)) as partitions:
        async for partition in partitions:
            yield partition.buffers
