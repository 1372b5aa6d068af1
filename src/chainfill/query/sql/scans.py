"""Runs the scans that an engine asks for."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing
from dataclasses import replace
from functools import partial

from chainfill.metastore.snapshot import Snapshot
from chainfill.query.bulk.frames import Buffer
from chainfill.query.bulk.parallel_scan import ParallelScan
from chainfill.query.bulk.reader_client import ReaderClient
from chainfill.query.bulk.tasks import ScanTask
from chainfill.query.sql.lookups import plan_lookup
from chainfill.query.sql.messages import Scan
from chainfill.query.sql.tables import Table
from chainfill.query.sql.tasks import GroupTask, PartitionTask, TableEncoder

MIN_GROUP_ROWS = 100_000
MAX_GROUP_ROWS = 2_000_000

PartitionStream = AsyncGenerator[Sequence[Buffer]]


def stream_scan(
    readers: ReaderClient, snapshot: Snapshot, last_block: int, table: Table, request: Scan
) -> PartitionStream:
    """Yield the bytes of each partition that has any."""
    event_filter, scan_range = plan_lookup(table, snapshot.definition, last_block, request.conditions)
    event_filter = replace(event_filter, needs_timestamps="block_timestamp" in request.columns)
    scan_range = scan_range._replace(descending=request.order == "descending")
    task = ScanTask(snapshot, event_filter, scan_range, TableEncoder(table, request.columns))
    if request.order == "any" and request.fragment is not None:
        return _stream_groups(readers, task, request.fragment)
    return _stream_partitions(readers, task, request.fragment)


async def _stream_partitions(
    readers: ReaderClient, task: ScanTask, fragment: bytes | None
) -> PartitionStream:
    scan = ParallelScan(task, readers, None if fragment is None else partial(PartitionTask, fragment))
    async with aclosing(scan.stream_partitions(may_stop_early=True)) as partitions:
        async for partition in partitions:
            if any(partition.buffers):
                yield partition.buffers


async def _stream_groups(readers: ReaderClient, task: ScanTask, fragment: bytes) -> PartitionStream:
    row_count = task.snapshot.saved_event_count / (readers.max_window * 2)
    groups = deque(await readers.split_by_holder(task, min(max(row_count, MIN_GROUP_ROWS), MAX_GROUP_ROWS)))
    running: set[asyncio.Task[Buffer]] = set()
    try:
        while groups or running:
            while groups and len(running) < readers.max_window:
                running.add(asyncio.create_task(readers.run_task(GroupTask(fragment, groups.popleft()))))
            finished = (await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED))[0].pop()
            running.remove(finished)
            if content := finished.result():
                yield [content]
    finally:
        for future in running:
            future.cancel()
        await asyncio.gather(*running, return_exceptions=True)
