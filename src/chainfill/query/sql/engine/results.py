"""Encodes the rows of a query."""

import csv
import io
import re
from collections.abc import Collection, Iterator
from typing import Any, NamedTuple

import duckdb
import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet
from duckdb.sqltypes import VARCHAR, DuckDBPyType

from chainfill.query.errors import InvalidRequestError
from chainfill.query.readers.frames import view_buffer
from chainfill.query.sql.identifiers import escape_formula, make_names_unique, quote_identifier, quote_string
from chainfill.query.sql.messages import (
    DECIMAL_DIGITS,
    MAX_RESULT_BYTES,
    OVERFLOW_ADVICE,
    FileFormat,
    WideIntegers,
)

JSON_TYPES = frozenset(
    {"boolean", "float", "double", "tinyint", "smallint", "integer", "bigint"}
    | {"utinyint", "usmallint", "uinteger"}
)
_PARQUET_TYPES = JSON_TYPES | {
    *("ubigint", "decimal", "blob", "date", "time"),
    *("timestamp", "timestamp_s", "timestamp_ms", "timestamp_ns", "timestamp with time zone"),
}
_WIDE_TYPES = frozenset({"bignum", "hugeint", "uhugeint"})
_NUMBER_TYPES = {"decimal": f"DECIMAL({DECIMAL_DIGITS},0)", "double": "DOUBLE"}
_FETCH_ROWS = 2048
_BATCH_ROWS = 8192
ROW_GROUP_BYTES = 16 << 20


class PreparedQuery(NamedTuple):
    connection: duckdb.DuckDBPyConnection
    text: str
    names: list[str]
    """Of the columns of the query as it was written."""
    types: list[DuckDBPyType]
    wide_integers: WideIntegers = "text"

    def list_casts(self, kept_types: Collection[str]) -> list[str]:
        """Return an expression per column that has text in place of every other type."""
        wide_types = [VARCHAR]
        if self.wide_integers != "text":
            # The cast from text is exact or correctly rounded.
            wide_types.append(self.connection.sqltype(_NUMBER_TYPES[self.wide_integers]))
        return [
            f"#{index}" + "".join(f"::{self._convert_type(type_, kept_types, item)}" for item in wide_types)
            for index, type_ in enumerate(self.types, 1)
        ]

    def format_select(self, expressions: list[str]) -> str:
        return f"SELECT {', '.join(expressions)} FROM query({quote_string(self.text)})"

    def open_reader(self, expressions: list[str]) -> pa.RecordBatchReader:
        return self.connection.sql(self.format_select(expressions)).to_arrow_reader(_BATCH_ROWS)

    def _convert_type(
        self, type_: DuckDBPyType, kept_types: Collection[str], wide_type: DuckDBPyType
    ) -> DuckDBPyType:
        children: Any = type_.children if type_.id in ("list", "array", "struct") else None
        if type_.id in ("list", "array"):
            return self.connection.list_type(self._convert_type(children[0][1], kept_types, wide_type))
        if type_.id == "struct" and all(name for name, _ in children):
            return self.connection.struct_type(
                {name: self._convert_type(child, kept_types, wide_type) for name, child in children}
            )
        return type_ if type_.id in kept_types else wide_type if type_.id in _WIDE_TYPES else VARCHAR


def fetch_json_rows(query: PreparedQuery, max_rows: int) -> bytes:
    parts = []
    row_count = byte_count = 0
    query.connection.execute(f"{query.format_select(query.list_casts(JSON_TYPES))} LIMIT {max_rows + 1}")
    while rows := query.connection.fetchmany(_FETCH_ROWS):
        parts.append(msgspec.json.encode(rows)[1:-1])
        row_count, byte_count = row_count + len(rows), byte_count + len(parts[-1])
        if row_count > max_rows or byte_count > MAX_RESULT_BYTES:
            limit = f"{max_rows:,} rows" if row_count > max_rows else f"{MAX_RESULT_BYTES >> 20} MiB"
            raise InvalidRequestError(
                f"The result has more than {limit}. Aggregate, add a LIMIT, or use chainfill export --sql."
            )
    return b"[" + b",".join(parts) + b"]"


def encode_file(query: PreparedQuery, file_format: FileFormat) -> Iterator[bytes]:
    """Yield the file's content as DuckDB produces the rows."""
    encoders = {
        "ndjson": _encode_ndjson,
        "csv": _encode_csv,
        "parquet": _encode_parquet,
        "arrow": _encode_arrow,
    }
    try:
        yield from encoders[file_format](query._replace(names=make_names_unique(query.names)))
    except (duckdb.Error, pa.ArrowException, OSError) as error:
        overflow = re.search(rf'"(-?\d+)" to {re.escape(_NUMBER_TYPES["decimal"])}', str(error))
        if query.wide_integers == "decimal" and overflow:
            raise InvalidRequestError(f"The result has the value {overflow[1]}. {OVERFLOW_ADVICE}") from None
        raise


def _encode_ndjson(query: PreparedQuery) -> Iterator[bytes]:
    encoder = msgspec.json.Encoder()
    for batch in query.open_reader(query.list_casts(JSON_TYPES)):
        rows = zip(*(column.to_pylist() for column in batch.columns), strict=True)
        yield encoder.encode_lines([dict(zip(query.names, row, strict=True)) for row in rows])


def _encode_csv(query: PreparedQuery) -> Iterator[bytes]:
    """DuckDB builds the lines, on all its threads. Its own writer needs a file."""
    fields = map(_format_csv_field, query.list_casts(JSON_TYPES), query.types)
    reader = query.open_reader(["concat({}, chr(10))".format(", ',', ".join(fields))])
    csv.writer(header := io.StringIO(), lineterminator="\n").writerow(query.names)
    # The header waits for the first rows, so that an early error precedes the response.
    prefix = header.getvalue().encode()
    for batch in reader:
        lines = pa.ListArray.from_arrays([0, len(batch)], batch[0])
        yield prefix + view_buffer(pc.binary_join(lines, "")[0].as_buffer())
        prefix = b""
    yield prefix


def _format_csv_field(value: str, type_: DuckDBPyType) -> str:
    if type_.id in _PARQUET_TYPES - {"blob"} or type_.id in _WIDE_TYPES:
        return value
    text = f"to_json({value})::VARCHAR" if type_.id in ("list", "array", "struct") else value
    text = f"if(regexp_full_match({text}, '-[0-9.]+'), {text}, {escape_formula(text)})"
    return rf"""if(regexp_matches({text}, '^$|[",\r\n]'), '"' || replace({text}, '"', '""') || '"', {text})"""


class _Sink(io.RawIOBase):
    def __init__(self) -> None:
        self._parts: list[bytes] = []

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        self._parts.append(bytes(data))
        return len(data)

    def take_content(self) -> bytes:
        parts, self._parts = self._parts, []
        return b"".join(parts)


def _open_typed_reader(query: PreparedQuery) -> pa.RecordBatchReader:
    casts = zip(query.list_casts(_PARQUET_TYPES), query.names, strict=True)
    return query.open_reader([f"{cast} AS {quote_identifier(name)}" for cast, name in casts])


def _encode_arrow(query: PreparedQuery) -> Iterator[bytes]:
    reader, sink = _open_typed_reader(query), _Sink()
    with pa.ipc.new_stream(sink, reader.schema) as writer:
        for batch in reader:
            writer.write_batch(batch)
            yield sink.take_content()
    yield sink.take_content()


def _encode_parquet(query: PreparedQuery) -> Iterator[bytes]:
    reader, sink = _open_typed_reader(query), _Sink()
    batches, byte_count = [], 0
    with pyarrow.parquet.ParquetWriter(
        sink, reader.schema, compression="zstd", compression_level=1, use_dictionary=False
    ) as writer:
        for batch in reader:
            batches.append(batch)
            if (byte_count := byte_count + batch.nbytes) >= ROW_GROUP_BYTES:
                writer.write_table(pa.Table.from_batches(batches))
                batches, byte_count = [], 0
                yield sink.take_content()
        if batches:
            writer.write_table(pa.Table.from_batches(batches))
    yield sink.take_content()
