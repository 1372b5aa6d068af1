"""Pages and scans of events with their transaction fields. They add nothing on a chain without those."""

import asyncio
from collections.abc import AsyncGenerator, Awaitable, Callable
from contextlib import aclosing

import pyarrow as pa

from chainfill.metastore.coverage import select_sources
from chainfill.metastore.derived import TimelineSpec, get_timeline, get_transaction_spec
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.logs import LogBatch
from chainfill.model.transactions.columns import FIELD_MASK, compute_field_masks
from chainfill.query.errors import MissingTimestampsError
from chainfill.query.filters import EventFilter
from chainfill.query.positions import (
    ScanRange,
    count_rows_through,
    get_block_end,
    get_block_start,
    get_position,
)
from chainfill.query.scan.data_limits import split_by_data_size
from chainfill.query.scan.scanner import MAX_PAGE_DATA_BYTES, PAGE_BUDGET, Page, Scanner
from chainfill.query.segments.row_filter import filter_logs, match_logs
from chainfill.query.transactions.join import find_budget_block, join_transactions
from chainfill.query.transactions.senders import SenderFilter, scan_senders

MAX_JOINED_PAGES = 256
"""A page of events ends early once it has needed this many pages of transactions, which are read whole."""
PAGES_PER_ITERATION = 256
"""Tests of cached Bloom filters do not suspend, so they would keep the event loop."""


async def read_page(
    scanner: Scanner,
    snapshot: Snapshot,
    event_filter: EventFilter,
    scan_range: ScanRange,
    limit: int,
    *,
    allows_short_page: bool = False,
    admit_large_page: Callable[[Callable[[], None]], Awaitable[None]] | None = None,
) -> Page:
    """`Scanner.read_page`, which also accepts a `SenderFilter`."""
    if isinstance(event_filter, SenderFilter):
        return await _read_sender_page(scanner, snapshot, event_filter, scan_range, limit, allows_short_page)
    return await scanner.read_page(
        snapshot,
        event_filter,
        scan_range,
        limit,
        allows_short_page=allows_short_page,
        admit_large_page=admit_large_page,
    )


async def join_page(scanner: Scanner, snapshot: Snapshot, page: Page, allows_short_page: bool) -> Page:
    """Raise `MissingDerivedRowsError`, or with `allows_short_page` end before it, if any row is left."""
    if (spec := get_transaction_spec(snapshot.definition)) is None or not page.logs:
        return page
    if (next_block := find_budget_block(snapshot, spec, page.logs, MAX_JOINED_PAGES)) is not None:
        page = _end_page(page.logs.slice(0, int((page.logs.block_number == next_block).argmax())), next_block)
    logs, error = await join_transactions(scanner.derived_reader, snapshot, spec, page.logs)
    if error is None:
        return Page(logs, page.resume)
    if not (logs and allows_short_page):
        raise error
    return _end_page(logs, error.request.blocks[0])


def _end_page(logs: LogBatch, next_block: int) -> Page:
    """`logs` are not empty, and are all of the page's before `next_block`."""
    is_ascending = next_block > logs.block_number[-1]
    return Page(logs, get_block_end(next_block - 1) if is_ascending else get_block_start(next_block + 1))


async def scan_events(
    scanner: Scanner,
    snapshot: Snapshot,
    event_filter: EventFilter,
    scan_range: ScanRange,
    max_data_bytes: int,
    is_joined: bool,
) -> AsyncGenerator[LogBatch]:
    """Yield the range in non-empty batches, until a row raises `MissingTimestampsError`."""
    spec = get_transaction_spec(snapshot.definition)
    if isinstance(event_filter, SenderFilter):
        batches = _scan_sender_logs(scanner, snapshot, event_filter, scan_range)
    else:
        batches = scanner.scan(snapshot, event_filter, scan_range)
    async with aclosing(batches):
        async for batch in batches:
            for logs in split_by_data_size(batch, max_data_bytes, scan_range.descending):
                error = None
                if spec is not None and is_joined:
                    logs, error = await join_transactions(scanner.derived_reader, snapshot, spec, logs)
                if logs:
                    yield logs
                if error is not None:
                    raise error


def needs_transactions(event_filter: EventFilter) -> bool:
    """Tell whether a selected source has transaction fields."""
    if get_transaction_spec(definition := event_filter.definition) is None:
        return False
    return any(source.transaction_fields for source in select_sources(definition, event_filter.source_mask))


def find_joinable_block(snapshot: Snapshot, first_block: int, last_block: int) -> int:
    """Return the last block of the range through which all transactions are fetched."""
    spec = _get_spec(snapshot)
    gaps = get_timeline(snapshot.derived, spec).list_gaps(max(first_block, spec.start_block), last_block)
    return gaps[0][0] - 1 if gaps else last_block


def filter_joined_logs(logs: LogBatch, event_filter: EventFilter) -> LogBatch:
    """`filter_logs`, which keeps the transactions of logs that are joined, and then also tests senders."""
    if logs.transactions is None:
        return filter_logs(logs, event_filter)
    masks = match_logs(logs, event_filter)
    if isinstance(event_filter, SenderFilter):
        masks *= event_filter.match_senders(logs.transactions)
    matches, values = logs.select(masks), logs.transactions.filter(masks != 0).drop_columns(FIELD_MASK)
    field_masks = compute_field_masks(event_filter.definition.sources, matches)
    return matches.with_transactions(values.append_column(FIELD_MASK, pa.array(field_masks)))


def _get_spec(snapshot: Snapshot) -> TimelineSpec:
    spec = get_transaction_spec(snapshot.definition)
    assert spec is not None, "no source has transaction_fields"
    return spec


async def _scan_sender_logs(
    scanner: Scanner, snapshot: Snapshot, event_filter: SenderFilter, scan_range: ScanRange
) -> AsyncGenerator[LogBatch]:
    async with aclosing(
        scan_senders(scanner, snapshot, _get_spec(snapshot), event_filter, scan_range)
    ) as scan:
        async for batch in scan:
            if batch.logs:
                yield batch.logs


async def _read_sender_page(
    scanner: Scanner,
    snapshot: Snapshot,
    event_filter: SenderFilter,
    scan_range: ScanRange,
    limit: int,
    allows_short_page: bool,
) -> Page:
    batches: list[LogBatch] = []
    row_count = data_size = cost = 0
    resume = None
    try:
        async with aclosing(
            scan_senders(scanner, snapshot, _get_spec(snapshot), event_filter, scan_range)
        ) as scan:
            async for logs, resume, batch_cost in scan:  # noqa: B007
                batches.append(logs)
                row_count, data_size, cost = (
                    row_count + len(logs),
                    data_size + logs.data_size,
                    cost + batch_cost,
                )
                if row_count > limit or data_size >= MAX_PAGE_DATA_BYTES or cost >= PAGE_BUDGET:
                    break
                if len(batches) % PAGES_PER_ITERATION == 0:
                    await asyncio.sleep(0)
            else:
                resume = None
    except MissingTimestampsError:
        if not allows_short_page or resume is None or resume == scan_range.after:
            raise
    logs = LogBatch.concatenate(batches)
    if row_count > limit:
        resume = get_position(logs, limit - 1)
        logs = logs.slice(0, count_rows_through(logs, resume, scan_range.descending))
    return Page(logs, resume)
