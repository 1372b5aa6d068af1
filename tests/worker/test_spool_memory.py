"""The leader limits the read-ahead by the bytes that the workers' spools report."""

import tracemalloc

from chainfill.ingest.log_source import FetchedRange
from chainfill.model.logs import LogBatch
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
