"""Joins logs to the rows of the transaction timeline of their snapshot. Raises `ObjectStoreError`."""

from collections.abc import Iterator
from itertools import islice
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.metastore.derived import DerivedTimeline, TimelineSpec, get_timeline
from chainfill.metastore.manifest import DerivedPage
from chainfill.metastore.snapshot import Snapshot
from chainfill.metastore.timestamp_requests import MAX_REQUESTED_BLOCKS, TimestampRequest
from chainfill.model.logs import LogBatch
from chainfill.model.transactions.columns import FIELD_MASK, compute_field_masks
from chainfill.model.transactions.rows import build_schema, find_rows
from chainfill.query.errors import MissingDerivedRowsError, UnavailableError
from chainfill.storage.blob_store import gather_or_cancel
from chainfill.storage.derived_pages import DerivedReader

CONCURRENT_PAGES = 16


class JoinResult(NamedTuple):
    logs: LogBatch
    """The joined logs before the first block whose transactions are not fetched yet."""
    error: MissingDerivedRowsError | None
    """Set if there is such a block."""


class _Run(NamedTuple):
    rows: NDArray[np.int64]
    page: DerivedPage | None


def create_missing_error(
    snapshot: Snapshot, spec: TimelineSpec, blocks: list[int]
) -> MissingDerivedRowsError:
    request = TimestampRequest(tuple(blocks[:MAX_REQUESTED_BLOCKS]), timeline_key=spec.key)
    return MissingDerivedRowsError(request, snapshot.watermark, is_call=False)


async def join_transactions(
    reader: DerivedReader, snapshot: Snapshot, spec: TimelineSpec, logs: LogBatch
) -> JoinResult:
    """`logs` ascend or descend, and have the source bits of the snapshot's definition."""
    masks, fields = compute_field_masks(snapshot.definition.sources, logs), spec.identity.transaction_fields
    runs = list(_list_runs(get_timeline(snapshot.derived, spec), logs.block_number, masks.nonzero()[0]))
    error = None
    if missing_runs := [run.rows for run in runs if run.page is None]:
        blocks = logs.block_number[np.concatenate(missing_runs)]
        error = create_missing_error(snapshot, spec, blocks[np.diff(blocks, prepend=-1) != 0].tolist())
        count = int((logs.block_number == blocks[0]).argmax())
        logs, masks, runs = logs.slice(0, count), masks[:count], [run for run in runs if run.rows[0] < count]

    async def read_run(run: _Run) -> pa.Table:
        assert run.page is not None
        rows = await reader.read_page(run.page) if run.page.blob else build_schema(fields).empty_table()
        indexes = find_rows(rows, logs.slice(run.rows[0], run.rows[-1] + 1))[run.rows - run.rows[0]]
        if len(unknown_blocks := logs.block_number[run.rows[indexes < 0]]):
            raise UnavailableError(
                f"A transaction of block {unknown_blocks[0]} is not stored. Run `chainfill repair` on it."
            )
        return rows.select(fields).take(indexes)

    tables = [build_schema(fields).empty_table().select(fields)]
    for start in range(0, len(runs), CONCURRENT_PAGES):
        group = runs[start : start + CONCURRENT_PAGES]
        tables += (
            [await read_run(group[0])] if len(group) == 1 else await gather_or_cancel(map(read_run, group))
        )
    values = pa.concat_tables(tables).combine_chunks()
    if len(values) < len(logs):
        values = values.take(pa.array(np.cumsum(masks != 0) - 1, mask=masks == 0))
    return JoinResult(logs.with_transactions(values.append_column(FIELD_MASK, pa.array(masks))), error)


def find_budget_block(
    snapshot: Snapshot, spec: TimelineSpec, logs: LogBatch, max_page_count: int
) -> int | None:
    """Return the first block of `logs` whose join would read more than `max_page_count` pages."""
    timeline = get_timeline(snapshot.derived, spec)
    if min(len(logs), len(timeline.pages)) <= max_page_count:
        return None
    rows = compute_field_masks(snapshot.definition.sources, logs).nonzero()[0]
    runs = islice(_list_runs(timeline, logs.block_number, rows), max_page_count, None)
    return next((logs.block_number.item(run.rows[0]) for run in runs), None)


def _list_runs(
    timeline: DerivedTimeline, blocks: NDArray[np.int64], rows: NDArray[np.int64]
) -> Iterator[_Run]:
    """Divide `rows`, in their order, by the pages and gaps of `timeline`."""
    if not len(rows):
        return
    sign = 1 if blocks[rows[0]] <= blocks[rows[-1]] else -1
    keys, start, pages = sign * blocks[rows], 0, timeline.pages
    while start < len(rows):
        block_number = sign * keys.item(start)
        indexes, page = timeline.find_pages(block_number, block_number), None
        if indexes.start < indexes.stop:
            page = pages[indexes.start]
            end = page.last_block if sign > 0 else page.first_block
        elif sign > 0:
            end = pages[indexes.start].first_block - 1 if indexes.start < len(pages) else keys.item(-1)
        else:
            end = pages[indexes.start - 1].last_block + 1 if indexes.start else 0
        stop = int(keys.searchsorted(sign * end, "right"))
        yield _Run(rows[start:stop], page)
        start = stop
