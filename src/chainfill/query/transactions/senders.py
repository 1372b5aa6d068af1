"""The filter `transaction.from`. Each page's Bloom filter tells whether its rows can name a block to read."""

from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing
from dataclasses import dataclass, field, fields
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from chainfill.metastore.derived import DerivedTimeline, TimelineSpec, get_timeline
from chainfill.metastore.manifest import DerivedPage, RecordKind
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.logs import LogBatch
from chainfill.query.filters import EventFilter, InvalidFilterError, ValueSet, parse_hex_values
from chainfill.query.positions import Position, ScanRange, count_rows_through, get_block_end, get_block_start
from chainfill.query.scan import timestamps
from chainfill.query.scan.scanner import Scanner
from chainfill.query.segments.row_filter import filter_logs
from chainfill.query.transactions.join import create_missing_error, join_transactions
from chainfill.storage.derived_pages import ADDRESS_SIZE, get_bytes, hash_addresses

SENDER_PARAMETER = "transaction.from"
FILTER_COST, PAGE_COST, BLOCK_COST = 4, 8192, 256
"""In decoded rows, as the budget of a page is."""
FIRST_BLOCK_COUNT, MAX_BLOCK_COUNT = 16, 256
"""Of one read."""


@dataclass(frozen=True)
class SenderFilter(EventFilter):
    """`Scanner` ignores `senders`, and so returns a superset."""

    senders: ValueSet = field(kw_only=True)

    def match_senders(self, transactions: pa.Table) -> NDArray[np.bool_]:
        values = transactions["from"].combine_chunks()
        return self.senders.contains(get_bytes(values)) & np.asarray(values.is_valid(), np.bool_)


class SenderBatch(NamedTuple):
    logs: LogBatch
    progress: Position
    """All matching logs up to here have been returned."""
    cost: int


def add_senders(event_filter: EventFilter, texts: Sequence[str]) -> EventFilter:
    """Keep only the sources that have the field `from`. Raises `InvalidFilterError`."""
    if (senders := parse_hex_values(SENDER_PARAMETER, texts, ADDRESS_SIZE)) is None:
        return event_filter
    sources = event_filter.definition.sources
    mask = sum(1 << index for index, item in enumerate(sources) if "from" in (item.transaction_fields or ()))
    if not (source_mask := event_filter.source_mask & mask):
        raise InvalidFilterError(
            f'{SENDER_PARAMETER}: no selected source has "from" in its transaction_fields'
        )
    values = {item.name: getattr(event_filter, item.name) for item in fields(EventFilter) if item.init}
    values["source_mask"] = source_mask
    return SenderFilter(**values, senders=senders)


async def scan_senders(
    scanner: Scanner,
    snapshot: Snapshot,
    spec: TimelineSpec,
    event_filter: SenderFilter,
    scan_range: ScanRange,
) -> AsyncGenerator[SenderBatch]:
    """Yield the matching logs in the scan's order, until a block raises `MissingTimestampsError`."""
    senders, descending, reader = event_filter.senders, scan_range.descending, scanner.derived_reader
    keys = hash_addresses(np.frombuffer(b"".join(senders.values), np.uint8).reshape(-1, ADDRESS_SIZE))
    first_block, last_block, _, after = scan_range.narrow_blocks()
    step, get_end = (-1, get_block_start) if descending else (1, get_block_end)
    timeline, block_count = get_timeline(snapshot.derived, spec), FIRST_BLOCK_COUNT
    for page, is_gap in _list_pages(timeline, max(first_block, spec.start_block), last_block)[::step]:
        if is_gap:
            gap = ScanRange(page.first_block, page.last_block, descending)
            await _check_gap(scanner, snapshot, spec, event_filter, gap)
        cost = FILTER_COST
        if await reader.may_contain(page, keys):
            rows, cost = await reader.read_page(page), PAGE_COST
            blocks = np.unique(rows["block_number"].to_numpy()[event_filter.match_senders(rows)])[::step]
            while len(blocks):
                group, blocks = blocks[:block_count], blocks[block_count:]
                block_count = min(2 * block_count, MAX_BLOCK_COUNT)
                logs = await scanner.read_blocks(snapshot, RecordKind.EVENTS, np.sort(group))
                read_cost = len(logs) + BLOCK_COST * len(group)
                logs = filter_logs(logs, event_filter)
                logs = logs.take(np.arange(len(logs))[::-1]) if descending else logs
                logs = logs.slice(count_rows_through(logs, after, descending), len(logs)) if after else logs
                joined = (await join_transactions(reader, snapshot, spec, logs)).logs
                assert joined.transactions is not None and len(joined) == len(logs)
                logs = logs.take(event_filter.match_senders(joined.transactions))
                if event_filter.needs_timestamps and timestamps.count_timed_rows(logs) < len(logs):
                    raise timestamps.create_missing_error(snapshot, event_filter, logs)
                yield SenderBatch(logs, get_end(group.item(-1)), read_cost)
        yield SenderBatch(
            LogBatch.empty(), get_end(page.first_block if descending else page.last_block), cost
        )


def _list_pages(
    timeline: DerivedTimeline, first_block: int, last_block: int
) -> list[tuple[DerivedPage, bool]]:
    """Return the pages and the gaps of the range in ascending order, each with whether it is a gap."""
    pages = list(timeline.get_pages(first_block, last_block)) if first_block <= last_block else []
    for index in (0, -1) if pages else ():
        page = pages[index]
        pages[index] = replace(
            page, first_block=max(page.first_block, first_block), last_block=min(page.last_block, last_block)
        )
    gaps = [(DerivedPage(*blocks), True) for blocks in timeline.list_gaps(first_block, last_block)]
    return sorted([*((page, False) for page in pages), *gaps], key=lambda item: item[0].first_block)


async def _check_gap(
    scanner: Scanner, snapshot: Snapshot, spec: TimelineSpec, event_filter: EventFilter, gap: ScanRange
) -> None:
    """Raise unless the other filters leave no log in `gap`, whose senders are unknown."""
    async with aclosing(scanner.scan(snapshot, event_filter, gap)) as batches:
        async for logs in batches:
            blocks = logs.block_number[np.diff(logs.block_number, prepend=-1) != 0]
            raise create_missing_error(snapshot, spec, blocks.tolist())
