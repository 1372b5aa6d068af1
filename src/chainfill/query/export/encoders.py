"""The content of each export format. Parquet and CSV have the columns of the SQL tables."""

import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache, cached_property, lru_cache
from typing import TYPE_CHECKING

import numpy as np
import pyarrow as pa

from chainfill.model.abi import Event, EventRenderer
from chainfill.model.logs import LogBatch
from chainfill.query.bulk.frames import Buffer, view_buffer
from chainfill.query.bulk.tasks import Encoder
from chainfill.query.sql.tables import (
    LEADING_COLUMNS,
    EventTable,
    TableDecoder,
    build_leading_column,
    build_raw_data,
    build_raw_topics,
    quote_identifier,
)

if TYPE_CHECKING:
    import duckdb

Sources = tuple[tuple[str, tuple[Event, ...]], ...]
"""The name and the events of each source of a definition."""

ARROW_MESSAGE_ROWS = 4096
"""A message then fits one HTTP chunk, which spares the client a copy."""

_REPETITIVE_COLUMNS = ["block_hash", "address", "chain", "source", "event", "decode_error"]
_SORTED_COLUMNS = ["block_number", "block_timestamp"]
_RENDERED_COLUMNS = ["source", "event", "args", "finalized", "decode_error"]


@lru_cache(maxsize=64)
def _get_renderer(sources: Sources) -> EventRenderer:
    return EventRenderer(sources)


@dataclass
class NdjsonEncoder(Encoder[memoryview]):
    sources: Sources

    def convert_logs(self, logs: LogBatch, finalized_block: int) -> memoryview:
        return _get_renderer(self.sources).render_json_view(logs, finalized_block, b"\n")

    def serialize_batches(self, batches: Sequence[memoryview]) -> Sequence[Buffer]:
        return batches


@dataclass
class ArrowEncoder(Encoder[pa.RecordBatch]):
    """The schema has no dictionaries, so each batch is an IPC message that needs no other."""

    sources: Sources
    include_args: bool

    def convert_logs(self, logs: LogBatch, finalized_block: int) -> pa.RecordBatch:
        return _get_renderer(self.sources).to_arrow(logs, finalized_block, self.include_args)

    def serialize_batches(self, batches: Sequence[pa.RecordBatch]) -> Sequence[Buffer]:
        table = pa.Table.from_batches(batches, EventRenderer.arrow_schema)
        return [view_buffer(batch.serialize()) for batch in table.to_batches(ARROW_MESSAGE_ROWS)]


@dataclass
class _ColumnEncoder(Encoder[pa.RecordBatch]):
    sources: Sources
    table: EventTable | None
    """With a table each argument is a column, and without one `args` is JSON."""

    @cached_property
    def schema(self) -> pa.Schema:
        return self.convert_logs(LogBatch.empty(), -1).schema

    @cached_property
    def _decoder(self) -> TableDecoder | None:
        table = self.table
        return None if table is None else TableDecoder(table, table.column_names, use_bignum=False)

    def convert_logs(self, logs: LogBatch, finalized_block: int) -> pa.RecordBatch:
        if self._decoder is not None:
            return self._decoder.build_batch(logs, finalized_block)
        batch = _get_renderer(self.sources).to_arrow(logs, finalized_block)
        rows, is_needed = np.arange(len(logs)), np.ones(len(logs), np.bool_)
        columns = [build_leading_column(name, logs, rows) for name in LEADING_COLUMNS]
        columns += batch.select(_RENDERED_COLUMNS).columns
        columns += [build_raw_topics(logs, rows, is_needed), build_raw_data(logs, rows, is_needed)]
        return pa.RecordBatch.from_arrays(columns, self.column_names)

    @property
    def column_names(self) -> tuple[str, ...]:
        if self.table is not None:
            return self.table.column_names
        return *LEADING_COLUMNS, *_RENDERED_COLUMNS, "raw_topics", "raw_data"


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
        if self.table is not None and field.name in self.table.list_columns("string"):
            # Anyone can emit a string, and a spreadsheet would run one that looks like a formula.
            return rf"regexp_replace({name}, '^(\s*[=+@-]|[\t\r''])', '''\1')"
        return name


@cache
def _connect_duckdb() -> "duckdb.DuckDBPyConnection":
    from chainfill.query.sql.engine import open_database  # Not in API processes.

    return open_database(thread_count=1)
