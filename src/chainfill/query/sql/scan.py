"""A table of a snapshot as a dataset that DuckDB can read. It plans the partitions of each scan."""

import itertools
import re
from collections import Counter, deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, replace
from threading import Event
from typing import Protocol

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset

from chainfill.config.model import ChainDefinition
from chainfill.metadata.chain_state import Snapshot
from chainfill.metadata.records import RecordKind
from chainfill.query.catalog import find_overlap
from chainfill.query.positions import ScanRange
from chainfill.query.sql.partitions import Partition, PartitionTask
from chainfill.query.sql.pushdown import plan_lookup
from chainfill.query.sql.tables import EventTable, TableDecoder

PARTITION_ROWS = 250_000
SELECTIVE_PARTITIONS_PER_READER = 4
"""An index lookup costs little per record, so its partitions are large."""
REMAINDER_PARTITION_COUNT = 4

_query_numbers = itertools.count()


class Readers(Protocol):
    count: int

    def submit(self, task: PartitionTask, has_ended: Event) -> Future[Partition]: ...


class ScanGroup:
    """The scans of one query."""

    def __init__(self, readers: Readers) -> None:
        self.readers = readers
        self.query_number = next(_query_numbers)
        self.has_ended = Event()
        self.failure: tuple[str, Exception] | None = None
        """The chain and the exception of a failed scan. DuckDB would keep only its text."""


class TableDataset(pyarrow.dataset.Dataset):  # type: ignore[misc]
    """DuckDB calls `scanner` once per scan, with the columns and the predicate that the query needs."""

    def __init__(
        self, table: EventTable, snapshot: Snapshot, last_block: int | None, group: ScanGroup
    ) -> None:
        """Without `last_block` the table can only be described."""
        self._table = table
        # Each task carries the definition, and a scan has no use for its address lists.
        self._snapshot = replace(snapshot, definition=_remove_addresses(snapshot.definition))
        self._last_block = last_block
        self._group = group
        self._schema = TableDecoder(table, table.column_names, use_bignum=True).schema

    @property
    def schema(self) -> pa.Schema:
        return self._schema

    def scanner(
        self, columns: Sequence[str] | None = None, filter: pc.Expression | None = None
    ) -> "_TableScan":
        table = self._table
        if self._last_block is None:
            raise ValueError(f"table {table.name} can only be described by this statement")
        columns = list(columns or table.column_names)
        predicate_text = "" if filter is None else str(filter)
        needed_names = {*columns, *re.findall(r"[\w$]+", predicate_text)}
        decoded_columns = [name for name in table.column_names if name in needed_names]
        lookup = plan_lookup(table, self._snapshot.definition, self._last_block, predicate_text)
        task = PartitionTask(
            self._group.query_number, table, self._snapshot, lookup, decoded_columns, filter, columns
        )
        return _TableScan(task, pa.schema(map(self._schema.field, columns)), self._group)


@dataclass
class _TableScan:
    task: PartitionTask
    schema: pa.Schema
    group: ScanGroup

    def to_reader(self) -> pa.RecordBatchReader:
        return pa.RecordBatchReader.from_batches(self.schema, self._read_batches())

    def _read_batches(self) -> Iterator[pa.RecordBatch]:
        """Yield the rows in block order. The read-ahead grows, so that a small LIMIT reads little."""
        readers = self.group.readers
        futures: dict[ScanRange, Future[Partition]] = {}
        window = readers.count if self.task.lookup.is_selective else 1
        try:
            pending = deque(_plan_partitions(self.task, readers.count))
            while pending:
                for scan_range in itertools.islice(pending, window):
                    if scan_range not in futures:
                        futures[scan_range] = readers.submit(
                            _narrow_task(self.task, scan_range), self.group.has_ended
                        )
                batches, remainder = futures.pop(pending.popleft()).result()
                if remainder is not None:
                    pending.extendleft(reversed(_divide_range(remainder)))
                yield from batches
                window = min(2 * window, 2 * readers.count)
        except Exception as error:
            self.group.failure = self.task.table.chain, error
            raise


def _remove_addresses(definition: ChainDefinition) -> ChainDefinition:
    sources = tuple(msgspec.structs.replace(item, addresses=()) for item in definition.sources)
    divided = definition.divided and _remove_addresses(definition.divided)
    return msgspec.structs.replace(definition, sources=sources, divided=divided)


def _narrow_task(task: PartitionTask, scan_range: ScanRange) -> PartitionTask:
    layers = {
        key: records[overlap.start : overlap.stop]
        for key, records in task.snapshot.layers.items()
        if key[0] is RecordKind.EVENTS and (overlap := find_overlap(records, *scan_range[:2]))
    }
    lookup = task.lookup._replace(scan_range=scan_range)
    return task._replace(snapshot=replace(task.snapshot, layers=layers), lookup=lookup)


def _plan_partitions(task: PartitionTask, reader_count: int) -> list[ScanRange]:
    first_block, last_block = task.lookup.scan_range[:2]
    if first_block > last_block:
        return []
    definition = task.snapshot.definition
    source = next(source for source in definition.sources if source.name == task.table.source)
    fingerprints = {part.fingerprint for part in definition.list_parts(source)}
    row_counts: Counter[int] = Counter()
    for record in task.snapshot.get_records(RecordKind.EVENTS, first_block, last_block):
        if bits := sum(1 << bit for bit, value in enumerate(record.sources) if value in fingerprints):
            row_counts[max(record.first_block, first_block)] += sum(
                item.count for item in record.row_counts if item.source_mask & bits
            )
    target_count = PARTITION_ROWS
    if task.lookup.is_selective:
        target_count = sum(row_counts.values()) // (SELECTIVE_PARTITIONS_PER_READER * reader_count)
        target_count = max(target_count, PARTITION_ROWS)
    starts, partition_row_count = [first_block], 0
    for block_number, row_count in row_counts.items():
        if partition_row_count and partition_row_count + row_count > target_count:
            starts.append(block_number)
            partition_row_count = 0
        partition_row_count += row_count
    return [ScanRange(start, stop - 1) for start, stop in itertools.pairwise([*starts, last_block + 1])]


def _divide_range(scan_range: ScanRange) -> list[ScanRange]:
    first_block, stop_block = scan_range.first_block, scan_range.last_block + 1
    step = -((first_block - stop_block) // REMAINDER_PARTITION_COUNT)
    ranges = [
        ScanRange(start, min(start + step, stop_block) - 1) for start in range(first_block, stop_block, step)
    ]
    return [ranges[0]._replace(after=scan_range.after), *ranges[1:]]
