"""Reads a scan of few rows in the API process, as a lookup does. A task and a fragment would cost more."""

from collections.abc import Sequence

from chainfill.metastore.manifest import RecordKind
from chainfill.metastore.snapshot import Snapshot
from chainfill.query.readers.frames import Buffer
from chainfill.query.readers.tasks import ScanTask
from chainfill.query.scan.scanner import Scanner
from chainfill.query.sql.messages import EMPTY_PARTITION, Scan
from chainfill.query.sql.scans import has_key_clause, plan_task
from chainfill.query.sql.tables import Table
from chainfill.query.transactions.scans import join_page, read_page
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.fairness.accounts import run_in_thread

MAX_DIRECT_ROWS = 10_000
"""As many as the largest page."""
MAX_DIRECT_STORED_ROWS = 50_000
"""In the range of a scan without an indexed key. More of them are not even tried."""
MAX_DIRECT_SCANS = 16
"""Of one query."""


async def read_direct_scan(
    scanner: Scanner, snapshot: Snapshot, last_block: int, table: Table, request: Scan
) -> Sequence[Buffer]:
    """Return the answer to a `DirectScan`."""
    task = plan_task(snapshot, last_block, table, request.columns, request.conditions)
    if task.scan_range.first_block > task.scan_range.last_block:
        return [EMPTY_PARTITION]
    if not has_key_clause(task.event_filter) and _estimate_stored_rows(task) > MAX_DIRECT_STORED_ROWS:
        return []
    try:
        page = await read_page(scanner, snapshot, task.event_filter, task.scan_range, MAX_DIRECT_ROWS)
        if page.resume is None and task.encoder.needs_transactions:
            page = await join_page(scanner, snapshot, page, allows_short_page=False)
    except ChainfillError:
        return []  # The split query raises it again, unless it stops before these rows.
    if page.resume is not None:
        return []
    return await run_in_thread(task.encoder.encode_logs, page.logs, task.finalized_block) or [EMPTY_PARTITION]


def _estimate_stored_rows(task: ScanTask) -> float:
    first_block, last_block = task.scan_range[:2]
    return sum(
        record.row_count
        * (min(record.last_block, last_block) - max(record.first_block, first_block) + 1)
        / (record.last_block - record.first_block + 1)
        for record in task.snapshot.get_records(RecordKind.EVENTS, first_block, last_block)
    )
