"""`format=copy`: the rows of all tables in one scan, as the CSV that PostgreSQL's `COPY` reads."""

import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from functools import lru_cache

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.model.abi.model import Parameter
from chainfill.model.abi.types import get_integer_format, is_hashed, split_array
from chainfill.model.logs import LogBatch
from chainfill.query.readers.frames import Buffer, view_buffer
from chainfill.query.readers.tasks import Encoder
from chainfill.query.sql.tables import EventTable, TableDecoder
from chainfill.table_feed import ColumnType, TableColumn

COPY_SCHEMA = pa.schema([("table", pa.string()), ("rows", pa.large_binary()), ("last_block", pa.int64())])
"""A record batch has one row for each table, and no later batch has a log below its `last_block`."""

_FIXED_COLUMN_TYPES: dict[str, ColumnType] = {
    "block_number": "bigint",
    "block_timestamp": "timestamptz",
    "transaction_index": "bigint",
    "log_index": "bigint",
    "block_hash": "text",
    "transaction_hash": "text",
    "address": "text",
    "decode_error": "text",
    "raw_topics": "jsonb",
    "raw_data": "text",
}
"""Without `finalized`, which changes after a row is copied, and without the constant `chain`."""
_TRANSACTION_COLUMN_TYPES: dict[str, ColumnType] = {
    "transaction_from": "text",
    "transaction_to": "text",
    "transaction_value": "numeric",
    "transaction_gas_used": "bigint",
    "transaction_effective_gas_price": "numeric",
}
_JSON_NUL_ESCAPE = re.compile(rb"(?<!\\)((?:\\\\)*)\\u0000")


def get_argument_type(parameter: Parameter) -> ColumnType:
    if is_hashed(parameter):
        return "text"
    if parameter.components or split_array(parameter):
        return "jsonb"
    if integer_format := get_integer_format(parameter.type):
        is_signed, bit_count, decimal_count = integer_format
        return "bigint" if bit_count - is_signed < 64 and not decimal_count else "numeric"
    return "boolean" if parameter.type == "bool" else "text"


def list_copy_columns(table: EventTable) -> list[TableColumn]:
    argument_types = zip(table.argument_names, map(get_argument_type, table.event.parameters), strict=True)
    types = _FIXED_COLUMN_TYPES | _TRANSACTION_COLUMN_TYPES | dict(argument_types)
    return [TableColumn(name, types[name]) for name in table.column_names if name in types]


class _TableEncoder:
    def __init__(self, table: EventTable) -> None:
        names = [column.name for column in list_copy_columns(table)]
        self._string_columns = table.list_columns("string")
        self._decoder = TableDecoder(table, names, use_bignum=False)
        self._raw_decoder = TableDecoder(table, ["raw_topics", "raw_data"], False, has_all_raw_values=True)

    def encode_rows(self, logs: LogBatch) -> pa.Buffer:
        import pyarrow.compute

        columns, has_nul = convert_columns(self._decoder.build_batch(logs, -1), self._string_columns)
        if has_nul.any():
            raw = self._raw_decoder.build_batch(logs, -1)
            for name, values in ("raw_topics", _encode_json(raw[0])), ("raw_data", raw[1]):
                columns[name] = pyarrow.compute.if_else(has_nul, values, columns[name])
        return write_rows(columns)


def convert_columns(
    batch: pa.RecordBatch, string_columns: Collection[str]
) -> tuple[dict[str, pa.Array], NDArray[np.bool_]]:
    """Return the columns as PostgreSQL can read them, and which rows have lost a U+0000."""
    import pyarrow.compute  # Only API processes that serve a sink pay for this.

    columns, has_nul = {}, np.zeros(len(batch), np.bool_)
    for name, column in zip(batch.column_names, batch.columns, strict=True):
        text = _encode_json(column) if pa.types.is_nested(column.type) else column
        # PostgreSQL can store U+0000 in neither text nor jsonb.
        if name in string_columns:
            columns[name] = pyarrow.compute.replace_substring(text, "\0", "\ufffd")
        elif text is not column and text.null_count < len(text):
            items = (item and _JSON_NUL_ESCAPE.sub("\\1\ufffd".encode(), item) for item in text.to_pylist())
            columns[name] = pa.array(items, text.type)
        else:
            columns[name] = text
            continue
        has_nul |= np.asarray(pyarrow.compute.not_equal(text, columns[name]).fill_null(False))
    return columns, has_nul


def write_rows(columns: dict[str, pa.Array]) -> pa.Buffer:
    import pyarrow.csv

    output = pa.BufferOutputStream()
    pyarrow.csv.write_csv(pa.record_batch(columns), output, pyarrow.csv.WriteOptions(include_header=False))
    return output.getvalue()


def _encode_json(column: pa.Array) -> pa.Array:
    if column.null_count == len(column):
        return pa.nulls(len(column), pa.large_binary())
    texts = (None if value is None else msgspec.json.encode(value) for value in column.to_pylist())
    return pa.array(texts, pa.large_binary())


_get_table_encoder = lru_cache(maxsize=4096)(_TableEncoder)


@dataclass
class _TableRows:
    rows: dict[str, pa.Buffer]
    last_block: int

    @property
    def nbytes(self) -> int:
        return sum(map(len, self.rows.values()))


@dataclass
class CopyEncoder(Encoder[_TableRows]):
    tables: list[tuple[int, EventTable]]
    """With the index of each one's source."""

    @property
    def needs_transactions(self) -> bool:
        return True

    def convert_logs(self, logs: LogBatch, finalized_block: int) -> _TableRows:
        rows = {}
        topic_prefixes = np.ascontiguousarray(logs.topics[:, 0, :8]).view(np.uint64).reshape(-1)
        for source_index, table in self.tables:
            is_candidate = logs.source_mask & np.uint64(1 << source_index) != 0
            if not table.event.anonymous:
                is_candidate &= topic_prefixes == np.frombuffer(table.event.topic0, np.uint64)[0]
            if not is_candidate.any():
                continue
            candidates = logs.take(is_candidate)
            if logs.transactions is not None and table.transaction_fields:
                candidates = candidates.with_transactions(logs.transactions.filter(is_candidate))
            if text := _get_table_encoder(table).encode_rows(candidates):
                rows[table.name] = text
        return _TableRows(rows, int(logs.block_number[-1]))

    def serialize_batches(self, batches: Sequence[_TableRows]) -> Sequence[Buffer]:
        if not (names := sorted({name for batch in batches for name in batch.rows})):
            return []
        rows = [b"".join(batch.rows.get(name, b"") for batch in batches) for name in names]
        message = pa.record_batch([names, rows, [batches[-1].last_block] * len(names)], COPY_SCHEMA)
        return [view_buffer(message.serialize())]
