"""A table of a snapshot as a dataset that DuckDB can read."""

import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset
from pyarrow import acero

from chainfill.metastore.snapshot import Snapshot
from chainfill.model.logs import LogBatch
from chainfill.query.bulk.frames import Buffer, view_buffer
from chainfill.query.bulk.parallel_scan import ParallelScan
from chainfill.query.bulk.reader_client import ReaderClient
from chainfill.query.bulk.tasks import Encoder, ScanTask
from chainfill.query.sql.pushdown import plan_lookup
from chainfill.query.sql.tables import EventTable, TableDecoder


@dataclass
class ScanGroup:
    """The scans of one query."""

    readers: ReaderClient
    failure: tuple[str, Exception] | None = None
    """The chain and the exception of a failed scan. DuckDB would keep only its text."""


@dataclass
class TableEncoder(Encoder[pa.RecordBatch]):
    """Writes an Arrow IPC message per batch, with the `columns` of the rows that satisfy `predicate`."""

    table: EventTable
    columns: list[str]
    predicate: pc.Expression | None

    @cached_property
    def _decoder(self) -> TableDecoder:
        needed_names = {*self.columns, *re.findall(r"[\w$]+", str(self.predicate))}
        names = [name for name in self.table.column_names if name in needed_names]
        return TableDecoder(self.table, names, use_bignum=True)

    def convert_logs(self, logs: LogBatch, finalized_block: int) -> pa.RecordBatch:
        return self._decoder.build_batch(logs, finalized_block)

    def serialize_batches(self, batches: Sequence[pa.RecordBatch]) -> Sequence[Buffer]:
        if not any(map(len, batches)):
            return []
        rows = pa.Table.from_batches(batches)
        if self.predicate is not None:
            # `Table.filter` would use a thread pool, whose hand-overs cost more than a small partition.
            source = acero.Declaration("table_source", acero.TableSourceNodeOptions(rows))
            plan = acero.Declaration("filter", acero.FilterNodeOptions(self.predicate), [source])
            rows = plan.to_table(use_threads=False)
        return [
            view_buffer(batch.serialize()) for batch in rows.select(self.columns).to_batches() if len(batch)
        ]


class TableDataset(pyarrow.dataset.Dataset):  # type: ignore[misc]
    """DuckDB calls `scanner` once per scan, with the columns and the predicate that the query needs."""

    def __init__(
        self, table: EventTable, snapshot: Snapshot, last_block: int | None, group: ScanGroup
    ) -> None:
        """Without `last_block` the table can only be described."""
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
        table = self._table
        if self._last_block is None:
            raise ValueError(f"table {table.name} can only be described by this statement")
        columns = list(columns or table.column_names)
        lookup = plan_lookup(table, self._snapshot.definition, self._last_block, str(filter))
        needs_timestamps = "block_timestamp" in columns or "block_timestamp" in str(filter)
        event_filter = replace(lookup.event_filter, needs_timestamps=needs_timestamps)
        task = ScanTask(self._snapshot, event_filter, lookup.scan_range, TableEncoder(table, columns, filter))
        return _TableScan(task, pa.schema(map(self._schema.field, columns)), self._group)


@dataclass
class _TableScan:
    task: ScanTask
    schema: pa.Schema
    group: ScanGroup

    def to_reader(self) -> pa.RecordBatchReader:
        return pa.RecordBatchReader.from_batches(self.schema, self._read_batches())

    def _read_batches(self) -> Iterator[pa.RecordBatch]:
        """Yield the rows in block order."""
        try:
            for partition in ParallelScan(self.task, self.group.readers).read_partitions():
                for message in partition.buffers:
                    yield pa.ipc.read_record_batch(pa.py_buffer(message), self.schema)
        except Exception as error:
            self.group.failure = self.task.snapshot.definition.name, error
            raise
