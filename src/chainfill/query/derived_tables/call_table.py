"""The table of a `[calls.NAME]`: its columns, and its rows from the pages of its timeline."""

from collections.abc import Sequence
from contextlib import aclosing
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from chainfill.metastore.derived import TimelineSpec, get_timeline, list_timeline_specs
from chainfill.metastore.manifest import DerivedPage, ObjectBlob
from chainfill.metastore.snapshot import Snapshot
from chainfill.metastore.timestamp_requests import TimestampRequest
from chainfill.model.abi.call_rows import (
    ADDRESS_SIZE,
    decode_arguments,
    decode_outputs,
    get_keys,
)
from chainfill.model.abi.columns import build_hex_array
from chainfill.model.abi.model import Parameter
from chainfill.model.config.derived import CallDefinition
from chainfill.model.config.model import ChainDefinition
from chainfill.query.derived_tables.call_pages import concatenate_rows, group_pages, read_stored_rows
from chainfill.query.derived_tables.interface import DerivedTable, TableContext
from chainfill.query.errors import MissingDerivedRowsError
from chainfill.query.readers.frames import Buffer, view_buffer
from chainfill.query.readers.reader_client import ReaderClient
from chainfill.query.scan.scanner import Scanner
from chainfill.query.sql.identifiers import make_names_unique
from chainfill.query.sql.messages import Scan, TableSchema
from chainfill.query.sql.partitions import PartitionStream
from chainfill.query.sql.tables import list_parameter_fields, make_fields_unique

LEADING_COLUMNS = ("address", "block_number")
TRAILING_COLUMNS = ("call_error", "chain", "finalized")


@dataclass(frozen=True)
class CallTable(DerivedTable):
    call: CallDefinition

    @property
    def source_names(self) -> tuple[str, ...]:
        return (self.call.source_name,)

    @property
    def declaration(self) -> CallDefinition:
        """It is equal on all chains that have the same config."""
        return replace(self.call, fingerprint="")

    @cached_property
    def parameters(self) -> dict[str, Parameter]:
        """The inputs and then the outputs, by column name."""
        inputs, outputs = self.call.function.inputs.parameters, self.call.function.outputs.parameters
        names = [*self.call.argument_names, *(item.name for item in outputs)]
        unique_names = make_names_unique(names, LEADING_COLUMNS + TRAILING_COLUMNS)
        return dict(zip(unique_names, (*inputs, *outputs), strict=True))

    async def load_schema(self, readers: ReaderClient) -> TableSchema:
        return await readers.run_task(_SchemaTask(self))

    async def stream_rows(self, context: TableContext, scan: Scan) -> PartitionStream:
        snapshot, conditions = context.snapshot, scan.conditions
        first_block = max(conditions.lower_bounds.get("block_number", 0), 0)
        last_block = min(conditions.upper_bounds.get("block_number", context.last_block), context.last_block)
        finalized_block = -1 if snapshot.finalized_block is None else snapshot.finalized_block
        for pages in self.list_partitions(snapshot, first_block, last_block):
            async with aclosing(read_stored_rows(context.blobs, pages)) as batches:
                async for rows in batches:
                    task = _RowsTask(self, scan.columns, rows, finalized_block)
                    yield [await context.readers.run_task(task)]

    def get_spec(self, definition: ChainDefinition) -> TimelineSpec:
        return next(
            spec for spec in list_timeline_specs(definition) if spec.call and spec.call.name == self.name
        )

    def list_partitions(
        self, snapshot: Snapshot, first_block: int, last_block: int
    ) -> list[list[DerivedPage]]:
        """Return the pages that have the range's rows. Raises `MissingDerivedRowsError` for a gap."""
        spec = self.get_spec(snapshot.definition)
        timeline = get_timeline(snapshot.derived, spec)
        if gaps := timeline.list_gaps(max(first_block, spec.start_block), last_block):
            request = TimestampRequest((gaps[0][0], gaps[-1][1]), timeline_key=spec.key)
            raise MissingDerivedRowsError(request, snapshot.watermark, is_call=True)
        pages = [
            replace(
                page,
                first_block=max(page.first_block, first_block),
                last_block=min(page.last_block, last_block),
            )
            for page in timeline.get_pages(first_block, last_block)
            if page.row_count and first_block <= last_block
        ]
        return list(group_pages(pages))

    def build_batch(
        self, rows: pa.RecordBatch, column_names: Sequence[str], finalized_block: int, use_sql_types: bool
    ) -> pa.RecordBatch:
        """`rows` are stored ones."""
        keys, count = get_keys(rows, len(self.call.argument_names)), len(rows)
        outputs, errors = decode_outputs(rows, self.call.function.outputs, use_sql_types)
        values = [*decode_arguments(rows, self.call.function.inputs, use_sql_types), *outputs]
        columns = {
            "address": build_hex_array(keys, keys.shape[1] * np.arange(count), np.full(count, ADDRESS_SIZE)),
            "block_number": rows["block_number"],
            **dict(
                zip(
                    self.parameters, map(make_fields_unique, values) if use_sql_types else values, strict=True
                )
            ),
            "call_error": errors,
            "chain": pa.repeat(pa.scalar(self.chain), count),
            "finalized": pa.array(rows["block_number"].to_numpy() <= finalized_block),
        }
        return pa.record_batch([columns[name] for name in column_names], list(column_names))


def list_call_tables(definition: ChainDefinition) -> list[CallTable]:
    return [CallTable(definition.name, call.name, call) for call in definition.calls or ()]


class _SchemaTask(NamedTuple):
    """These tasks need the decoder's kernels, which an API process does not load."""

    table: CallTable

    def list_blobs(self) -> list[ObjectBlob]:
        return []

    async def run(self, scanner: Scanner) -> TableSchema:
        table = self.table
        batch = table.build_batch(
            concatenate_rows([]), [*LEADING_COLUMNS, *table.parameters, *TRAILING_COLUMNS], -1, True
        )
        text_fields = tuple(
            field
            for name, parameter in table.parameters.items()
            for field in list_parameter_fields(parameter, (name,), make_names_unique)
        )
        content = batch.schema.serialize().to_pybytes()
        return TableSchema(table.chain, table.name, content, text_fields, is_event_table=False)


class _RowsTask(NamedTuple):
    table: CallTable
    column_names: list[str]
    rows: pa.RecordBatch
    finalized_block: int

    def list_blobs(self) -> list[ObjectBlob]:
        return []

    async def run(self, scanner: Scanner) -> Buffer:
        return view_buffer(
            self.table.build_batch(self.rows, self.column_names, self.finalized_block, True).serialize()
        )
