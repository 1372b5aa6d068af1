"""Writes the API's Arrow stream as a Parquet or CSV file with the columns of the SQL tables."""

from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Literal

import numpy as np
import pyarrow as pa
import pyarrow.parquet

from chainfill.abi import EventRenderer
from chainfill.abi.renderer import restore_logs
from chainfill.errors import ChainfillError
from chainfill.logs import LogBatch
from chainfill.query.sql.tables import (
    LEADING_COLUMNS,
    EventTable,
    TableDecoder,
    build_leading_column,
    build_raw_data,
    build_raw_topics,
    quote_identifier,
)

ROW_GROUP_BYTES = 64 << 20

_REPETITIVE_COLUMNS = ["block_hash", "address", "chain", "source", "event", "decode_error"]
_SORTED_COLUMNS = ["block_number", "block_timestamp"]

Converter = Callable[[pa.RecordBatch], pa.RecordBatch]


def convert_part(path: Path, table: EventTable | None, file_format: Literal["parquet", "csv"]) -> int:
    """Replace a saved Arrow stream by a file of `file_format`, and return its row count."""
    output_path = path.with_suffix(".converted")
    with pa.memory_map(str(path)) as source:
        row_count = write_file(pa.ipc.open_stream(source), table, output_path, file_format)
    output_path.replace(path)
    return row_count


def write_file(
    batches: Iterable[pa.RecordBatch],
    table: EventTable | None,
    path: Path,
    file_format: Literal["parquet", "csv"],
) -> int:
    """Return the row count. With `table` each argument is a column, and without it `args` is JSON."""
    convert = _convert_mixed_events if table is None else _create_converter(table)
    schema = convert(EventRenderer([]).to_arrow(LogBatch.empty(), -1, include_args=False)).schema
    converted = map(convert, batches)
    return (
        _write_csv(converted, schema, table, path)
        if file_format == "csv"
        else _write_parquet(converted, schema, path)
    )


def _write_parquet(batches: Iterable[pa.RecordBatch], schema: pa.Schema, path: Path) -> int:
    row_count = 0
    options = {"use_dictionary": _REPETITIVE_COLUMNS, "write_statistics": _SORTED_COLUMNS}
    # On hex and decimal text, Zstandard takes the time of Snappy and halves the size.
    compression = {"compression": "zstd", "compression_level": 1}
    with pyarrow.parquet.ParquetWriter(
        path, schema, write_page_index=False, **options, **compression
    ) as writer:
        for row_group in _collect_row_groups(batches):
            writer.write_table(row_group)
            row_count += len(row_group)
    return row_count


def _collect_row_groups(batches: Iterable[pa.RecordBatch]) -> Iterator[pa.Table]:
    group, byte_count = [], 0
    for batch in batches:
        group.append(batch)
        byte_count += batch.get_total_buffer_size()
        if byte_count >= ROW_GROUP_BYTES:
            yield pa.Table.from_batches(group)
            group, byte_count = [], 0
    if group:
        yield pa.Table.from_batches(group)


def _write_csv(
    batches: Iterable[pa.RecordBatch], schema: pa.Schema, table: EventTable | None, path: Path
) -> int:
    """pyarrow's CSV writer has no form for lists and structs, so DuckDB writes them as JSON."""
    import duckdb

    columns = ", ".join(_format_csv_column(field, table) for field in schema)
    with duckdb.connect(config={"threads": 1, "temp_directory": ""}) as connection:
        connection.register("events", pa.RecordBatchReader.from_batches(schema, batches))
        try:
            connection.execute("SET enable_progress_bar = false")
            statement = f"COPY (SELECT {columns} FROM events) TO ? (FORMAT csv, HEADER)"
            return int(connection.execute(statement, [str(path.absolute())]).fetchall()[0][0])
        except duckdb.Error as error:
            raise ChainfillError(f"Cannot write {path}: {error}") from None


def _create_converter(table: EventTable) -> Converter:
    decoder = TableDecoder(table, table.column_names, use_bignum=False)

    def convert(batch: pa.RecordBatch) -> pa.RecordBatch:
        logs = restore_logs(batch)
        return decoder.build_batch(
            logs, int(logs.block_number[np.asarray(batch["finalized"])].max(initial=-1))
        )

    return convert


def _convert_mixed_events(batch: pa.RecordBatch) -> pa.RecordBatch:
    logs = restore_logs(batch)
    rows, is_needed = np.arange(len(logs)), np.ones(len(logs), np.bool_)
    return pa.RecordBatch.from_pydict(
        {name: build_leading_column(name, logs, rows) for name in LEADING_COLUMNS}
        | {name: batch[name] for name in ("source", "event", "args", "finalized", "decode_error")}
        | {
            "raw_topics": build_raw_topics(logs, rows, is_needed),
            "raw_data": build_raw_data(logs, rows, is_needed),
        }
    )


def _format_csv_column(field: pa.Field, table: EventTable | None) -> str:
    name = quote_identifier(field.name)
    if pa.types.is_nested(field.type):
        return f"to_json({name}) AS {name}"
    if table is not None and any(
        parameter.type == "string" and parameter.name == table.argument_names.get(field.name)
        for parameter in table.event.parameters
    ):
        # Anyone can emit a string, and a spreadsheet would run one that looks like a formula.
        return rf"regexp_replace({name}, '^(\s*[=+@-]|[\t\r''])', '''\1') AS {name}"
    return name
