"""The leader limits the read-ahead by the bytes that the workers' spools report."""

import tracemalloc
from unittest.mock import AsyncMock

from chainfill.coordinator.scheduling.task_assigner import MIN_WAITING_BYTES, WAITING_BYTES_PER_WORKER
from chainfill.ingest.log_source import FetchedRange
from chainfill.model.logs import LogBatch
from chainfill.worker.service import MAX_CAPACITY
from chainfill.worker.tasks.spool import Spool, SpoolSpace


def test_spool_reports_the_memory_of_empty_ranges(tmp_path):
    spool = Spool(SpoolSpace(tmp_path))
    tracemalloc.start()
    try:
        for first_block in range(0, 100_000, 10):
            spool.put(FetchedRange(LogBatch.empty(), first_block, first_block + 9, None))
        byte_count, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()

    assert byte_count <= 2 * spool.nbytes + (256 << 10)


async def test_read_ahead_limit_bounds_the_number_of_waiting_tasks(tmp_path):
    spool = Spool(SpoolSpace(tmp_path))
    assert spool.nbytes == 0
    spool.put(FetchedRange(LogBatch.empty(), 0, 9, None))
    spool.finish()
    assert MIN_WAITING_BYTES / spool.nbytes <= 1024
    assert WAITING_BYTES_PER_WORKER / spool.nbytes > 2 * MAX_CAPACITY

    assert [fetched.last_block async for fetched in spool.read_ranges(AsyncMock())] == [9]
    assert spool.nbytes == 0
