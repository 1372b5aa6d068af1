"""The content of each export format. Parquet and CSV have the columns of the SQL tables."""

import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache, cached_property
from typing import TYPE_CHECKING

import numpy as np
import pyarrow as pa

from chainfill.model.abi import EventRenderer
from chainfill.model.config.derived import TransactionField
from chainfill.model.logs import LogBatch
from chainfill.model.transactions.columns import build_stored_column, list_column_names, render_events
from chainfill.model.transactions.rows import FIELD_TYPES
from chainfill.query.export.wide_integers import convert_wide_integers
from chainfill.query.readers.frames import Buffer, view_buffer
from chainfill.query.readers.tasks import Encoder
from chainfill.query.sql.identifiers import escape_formula, quote_identifier
from chainfill.query.sql.messages import WideIntegers
from chainfill.query.sql.tables import Decoder, EventTable, Sources, Table, get_renderer

if TYPE_CHECKING:
    import duckdb

ARROW_MESSAGE_ROWS = 4096
"""A message then fits one HTTP chunk, which spares the client a copy."""

_REPETITIVE_COLUMNS = ["block_hash", "address", "chain", "source", "event", "decode_error"]
_SORTED_COLUMNS = ["block_number", "block_timestamp"]


@dataclass
class NdjsonEncoder(Encoder[memoryview]):
    sources: Sources

    @property
    def needs_transactions(self) -> bool:
        return True

    def convert_logs(self, logs: LogBatch, finalized_block: int) -> memoryview:
        return render_events(get_renderer(self.sources), logs, finalized_block, b"\n")

    def serialize_batches(self, batches: Sequence[memoryview]) -> Sequence[Buffer]:
        return batches


@dataclass
class ArrowEncoder(Encoder[pa.RecordBatch]):
    """The schema has no dictionaries, so each batch is an IPC message that needs no other."""

    sources: Sources
    include_args: bool
    transaction_fields: tuple[TransactionField, ...] = ()

    @property
    def needs_transactions(self) -> bool:
        return bool(self.transaction_fields)

    @property
    def schema(self) -> pa.Schema:
        types = (FIELD_TYPES[name] for name in self.transaction_fields)
        return pa.schema(
            [
                *EventRenderer.arrow_schema,
                *zip(list_column_names(self.transaction_fields), types, strict=True),
            ]
        )

    def convert_logs(self, logs: LogBatch, finalized_block: int) -> pa.RecordBatch:
        batch = get_renderer(self.sources).to_arrow(logs, finalized_block, self.include_args)
        columns = (build_stored_column(logs, name, np.arange(len(logs))) for name in self.transaction_fields)
        return pa.RecordBatch.from_arrays([*batch.columns, *columns], schema=self.schema)

    def serialize_batches(self, batches: Sequence[pa.RecordBatch]) -> Sequence[Buffer]:
        table = pa.Table.from_batches(batches, self.schema)
        return [view_buffer(batch.serialize()) for batch in table.to_batches(ARROW_MESSAGE_ROWS)]


@dataclass
class _ColumnEncoder(Encoder[pa.RecordBatch]):
    table: Table
    wide_integers: WideIntegers

    @property
    def needs_transactions(self) -> bool:
        return bool(self.table.transaction_fields)

    @cached_property
    def _sql_schema(self) -> pa.Schema:
        return self.table.create_decoder(self.column_names).build_batch(LogBatch.empty(), -1).schema

    @cached_property
    def schema(self) -> pa.Schema:
        return self.convert_logs(LogBatch.empty(), -1).schema

    @cached_property
    def _decoder(self) -> Decoder:
        return self.table.create_decoder(self.column_names, use_sql_types=False)

    def convert_logs(self, logs: LogBatch, finalized_block: int) -> pa.RecordBatch:
        batch = self._decoder.build_batch(logs, finalized_block)
        if self.wide_integers == "text":
            return batch
        return convert_wide_integers(batch, self._sql_schema, self.wide_integers)

    @property
    def column_names(self) -> list[str]:
        return [
            name for name in self.table.column_names if name != "chain" or isinstance(self.table, EventTable)
        ]


class ParquetEncoder(_ColumnEncoder):
    """Writes a whole file per partition, with one row group if it has any rows."""

    partition_bytes = 48 << 20

    def serialize_batches(self, batches: Sequence[pa.RecordBatch]) -> Sequence[Buffer]:
        import pyarrow.parquet  # Not in API processes.

        sink = pa.BufferOutputStream()
        with pyarrow.parquet.ParquetWriter(
            sink,
            self.schema,
            use_dictionary=_REPETITIVE_COLUMNS,
            write_statistics=_SORTED_COLUMNS,
            write_page_index=False,
            # On hex and decimal text, Zstandard takes the time of Snappy and halves the size.
            compression="zstd",
            compression_level=1,
        ) as writer:
            if batches:
                writer.write_table(pa.Table.from_batches(batches))
        return [view_buffer(sink.getvalue())]


class CsvEncoder(_ColumnEncoder):
    """pyarrow's CSV writer has no form for lists and structs, so DuckDB writes them as JSON."""

    def serialize_batches(self, batches: Sequence[pa.RecordBatch]) -> Sequence[Buffer]:
        relation = _connect_duckdb().from_arrow(pa.Table.from_batches(batches, self.schema))
        relation = relation.project(", ".join(map(self._format_column, self.schema)))
        # Some builds of Python, such as conda-forge's, lack `os.memfd_create`.
        with tempfile.TemporaryFile() as file:
            relation.write_csv(f"/dev/fd/{file.fileno()}", header=False, use_tmp_file=False)
            return [file.read()]

    def _format_column(self, field: pa.Field) -> str:
        name = quote_identifier(field.name)
        if pa.types.is_nested(field.type):
            return f"to_json({name})"
        if isinstance(self.table, EventTable) and field.name in self.table.list_columns("string"):
            return escape_formula(name)
        return name


@cache
def _connect_duckdb() -> "duckdb.DuckDBPyConnection":
    from chainfill.query.sql.engine.connections import open_connection  # Not in API processes.

    return open_connection(thread_count=1)
