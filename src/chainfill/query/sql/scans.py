"""Runs the scans that an engine asks for."""

from contextlib import aclosing
from dataclasses import replace
from functools import partial, reduce
from operator import or_

from chainfill.metastore.snapshot import Snapshot
from chainfill.query.filters import EventFilter, remove_addresses
from chainfill.query.readers.parallel_scan import ParallelScan
from chainfill.query.readers.reader_client import ReaderClient
from chainfill.query.readers.tasks import ScanTask
from chainfill.query.sql.group_scan import GroupScan
from chainfill.query.sql.lookups import narrow_by_record_times, plan_lookup
from chainfill.query.sql.messages import Conditions, Scan
from chainfill.query.sql.partitions import PartitionStream
from chainfill.query.sql.shared_scan import SharedInput
from chainfill.query.sql.table_encoder import TableEncoder
from chainfill.query.sql.tables import Table, list_tables
from chainfill.query.sql.tasks import PartitionTask
from chainfill.query.transactions.senders import SenderFilter
from chainfill.storage.format import layout


async def stream_scan(
    readers: ReaderClient, snapshot: Snapshot, last_block: int, table: Table, request: Scan
) -> PartitionStream:
    """Yield the bytes of each partition."""
    inputs = _plan_inputs(snapshot, last_block, request)
    task = plan_task(snapshot, last_block, table, request.columns, request.conditions)
    task = task._replace(scan_range=task.scan_range._replace(descending=request.order == "descending"))
    if task.scan_range.first_block > task.scan_range.last_block:
        return
    if request.order == "any" and request.fragment is not None:
        filters = [item.event_filter for item in inputs] or [task.event_filter]
        source_mask = reduce(or_, (item.source_mask for item in filters))
        task = task._replace(event_filter=replace(task.event_filter, source_mask=source_mask))
        is_selective = all(map(has_key_clause, filters))
        stream = GroupScan(
            readers, task, request.fragment, request.merge_fragment, is_selective, inputs
        ).stream_results()
    else:
        stream = _stream_partitions(readers, task, request.fragment)
    async with aclosing(stream):
        async for buffers in stream:
            yield buffers


def plan_task(
    snapshot: Snapshot, last_block: int, table: Table, columns: list[str], conditions: Conditions
) -> ScanTask:
    event_filter, scan_range = plan_lookup(table, snapshot.definition, last_block, conditions)
    event_filter = replace(
        event_filter,
        needs_timestamps="block_timestamp" in columns,
        skipped_columns=table.find_unused_columns({*columns, *conditions.values}),
    )
    scan_range = narrow_by_record_times(snapshot, event_filter, scan_range)
    return ScanTask(snapshot, event_filter, scan_range, TableEncoder(table, columns))


def has_key_clause(event_filter: EventFilter) -> bool:
    has_senders = isinstance(event_filter, SenderFilter)
    return has_senders or any(clause.column_mask != 1 << layout.TOPIC0 for clause in event_filter.clauses)


def _plan_inputs(snapshot: Snapshot, last_block: int, request: Scan) -> list[SharedInput]:
    if not request.inputs:
        return []
    tables, inputs = {table.name: table for table in list_tables(snapshot.definition)}, []
    definition = remove_addresses(snapshot.definition)
    for item in request.inputs:
        conditions = Conditions(item.values, request.conditions.lower_bounds, request.conditions.upper_bounds)
        task = plan_task(snapshot, last_block, tables[item.table], item.columns, conditions)
        inputs.append(
            SharedInput(tables[item.table], item, replace(task.event_filter, definition=definition))
        )
    return inputs


async def _stream_partitions(
    readers: ReaderClient, task: ScanTask, fragment: bytes | None
) -> PartitionStream:
    scan = ParallelScan(task, readers, None if fragment is None else partial(PartitionTask, fragment))
    async with aclosing(scan.stream_partitions(may_stop_early=True)) as partitions:
        async for partition in partitions:
            yield partition.buffers
