"""Scans a table of a snapshot on several threads, as a dataset that DuckDB can read."""

import asyncio
import re
import threading
from bisect import bisect_left
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import aclosing
from dataclasses import dataclass
from itertools import pairwise
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset

from chainfill.metadata.chain_state import Snapshot
from chainfill.metadata.records import RecordKind
from chainfill.query.positions import ScanRange, get_position
from chainfill.query.scan import Scanner
from chainfill.query.sql.pushdown import Lookup, plan_lookup
from chainfill.query.sql.tables import EventTable, TableDecoder
from chainfill.segments import BlobStore, ObjectStore
from chainfill.settings import ProcessSettings

PARTITION_ROWS = 250_000
MAX_PARTITION_BYTES = 16 << 20
"""A thread hands over its rows at this size, and the rest of its range is divided again."""
REMAINDER_PARTITION_COUNT = 4


class _ThreadState(threading.local):
    """A `Scanner` and its event loop serve one thread."""

    def __init__(self, settings: ProcessSettings) -> None:
        self.loop = asyncio.new_event_loop()
        self.blobs = BlobStore(
            ObjectStore.open(settings.objects), settings.cache_directory, settings.cache_bytes
        )
        self.scanner = Scanner(self.blobs)
        self.snapshot: Snapshot | None = None


class ScanThreads:
    def __init__(self, settings: ProcessSettings, count: int) -> None:
        self.count = count
        self.executor = ThreadPoolExecutor(count, "scan")
        self.state = _ThreadState(settings)


class ScanGroup:
    """The scans of one query."""

    def __init__(self, threads: ScanThreads) -> None:
        self.threads = threads
        self.is_cancelled = False
        self.failure: tuple[str, Exception] | None = None
        """The chain and the exception of a failed scan. DuckDB would keep only its text."""


class _Partition(NamedTuple):
    batches: list[pa.RecordBatch]
    remainder: ScanRange | None


class TableDataset(pyarrow.dataset.Dataset):  # type: ignore[misc]
    """DuckDB calls `scanner` once per scan, with the columns and the predicate that the query needs."""

    def __init__(
        self, table: EventTable, snapshot: Snapshot | None, last_block: int, group: ScanGroup
    ) -> None:
        """Without `snapshot` the table can only be described."""
        self._table = table
        self._snapshot = snapshot
        self._last_block = last_block
        self._group = group
        self._schema = TableDecoder(table, table.column_names, use_bignum=True).schema

    @property
    def schema(self) -> pa.Schema:
        return self._schema

    def scanner(
        self, columns: Sequence[str] | None = None, filter: pc.Expression | None = None
    ) -> "_TableScan":
        if self._snapshot is None:
            raise ValueError(f"table {self._table.name} can only be described by this statement")
        columns = columns or self._table.column_names
        return _TableScan(self._table, self._snapshot, self._last_block, self._group, list(columns), filter)


@dataclass
class _TableScan:
    table: EventTable
    snapshot: Snapshot
    last_block: int
    group: ScanGroup
    columns: list[str]
    predicate: pc.Expression | None

    def to_reader(self) -> pa.RecordBatchReader:
        predicate_text = "" if self.predicate is None else str(self.predicate)
        needed_names = {*self.columns, *re.findall(r"[\w$]+", predicate_text)}
        names = [name for name in self.table.column_names if name in needed_names]
        decoder = TableDecoder(self.table, names, use_bignum=True)
        lookup = plan_lookup(self.table, self.snapshot.definition, self.last_block, predicate_text)
        schema = pa.schema([decoder.schema.field(name) for name in self.columns])
        return pa.RecordBatchReader.from_batches(schema, self._read_batches(lookup, decoder))

    def _read_batches(self, lookup: Lookup, decoder: TableDecoder) -> Iterator[pa.RecordBatch]:
        """Yield the rows in block order. The read-ahead grows, so that a small LIMIT reads little."""
        threads = self.group.threads
        pending: deque[ScanRange] = deque(self._plan_partitions(lookup))
        futures: dict[ScanRange, Future[_Partition]] = {}
        window = threads.count if lookup.is_selective else 1
        try:
            while pending:
                for index in range(min(window, len(pending))):
                    if (scan_range := pending[index]) not in futures:
                        part = lookup._replace(scan_range=scan_range)
                        futures[scan_range] = threads.executor.submit(self._read_partition, part, decoder)
                batches, remainder = futures.pop(pending.popleft()).result()
                if remainder is not None:
                    pending.extendleft(reversed(_divide_range(remainder)))
                yield from batches
                window = min(2 * window, 2 * threads.count)
        except Exception as error:
            self.group.failure = self.table.chain, error
            raise

    def _plan_partitions(self, lookup: Lookup) -> list[ScanRange]:
        first_block, last_block = lookup.scan_range[:2]
        if first_block > last_block:
            return []
        records = self.snapshot.get_records(RecordKind.EVENTS, first_block, last_block)
        if lookup.is_selective:
            starts = [
                record.first_block for record in records[:: len(records) // self.group.threads.count + 1]
            ]
        else:
            sources = self.snapshot.definition.sources
            fingerprint = next(source.fingerprint for source in sources if source.name == self.table.source)
            starts, row_count = [], 0
            for record in records:
                if fingerprint in record.sources:
                    if row_count >= PARTITION_ROWS // 2:
                        starts.append(record.first_block)
                        row_count = 0
                    bit = 1 << record.sources.index(fingerprint)
                    row_count += sum(entry.count for entry in record.row_counts if entry.source_mask & bit)
        starts = starts[bisect_left(starts, first_block + 1) :]
        return [
            ScanRange(start, stop - 1) for start, stop in pairwise([first_block, *starts, last_block + 1])
        ]

    def _read_partition(self, lookup: Lookup, decoder: TableDecoder) -> _Partition:
        state = self.group.threads.state
        if state.snapshot is not self.snapshot:
            state.snapshot = self.snapshot
            state.scanner.get_index(self.snapshot).refresh()
        return state.loop.run_until_complete(self._scan_partition(state.scanner, lookup, decoder))

    async def _scan_partition(self, scanner: Scanner, lookup: Lookup, decoder: TableDecoder) -> _Partition:
        batches = []
        byte_count = 0
        finalized_block = -1 if self.snapshot.finalized_block is None else self.snapshot.finalized_block
        async with aclosing(scanner.scan(self.snapshot, lookup.event_filter, lookup.scan_range)) as scan:
            async for logs in scan:
                if self.group.is_cancelled:
                    raise InterruptedError("the query has ended")
                batch = decoder.build_batch(logs, finalized_block)
                if self.predicate is not None and len(batch):
                    batch = batch.filter(self.predicate)
                batches.append(batch.select(self.columns))
                byte_count += batches[-1].get_total_buffer_size()
                if byte_count >= MAX_PARTITION_BYTES:
                    remainder = lookup.scan_range._replace(after=get_position(logs, len(logs) - 1))
                    return _Partition(batches, remainder.narrow_blocks())
        return _Partition(batches, None)


def _divide_range(scan_range: ScanRange) -> list[ScanRange]:
    first_block, stop_block = scan_range.first_block, scan_range.last_block + 1
    step = -((first_block - stop_block) // REMAINDER_PARTITION_COUNT)
    return [
        ScanRange(
            start, min(start + step, stop_block) - 1, after=scan_range.after if start == first_block else None
        )
        for start in range(first_block, stop_block, step)
    ]
