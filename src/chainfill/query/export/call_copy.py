"""The rows of a `[calls]` table in `format=copy`."""

import pyarrow as pa

from chainfill.query.derived_tables.call_table import CallTable
from chainfill.query.export.copy_encoder import COPY_SCHEMA, convert_columns, get_argument_type, write_rows
from chainfill.table_feed import TableColumn


def list_call_columns(table: CallTable) -> list[TableColumn]:
    return [
        TableColumn("address", "text"),
        TableColumn("block_number", "bigint"),
        *(TableColumn(name, get_argument_type(parameter)) for name, parameter in table.parameters.items()),
        TableColumn("call_error", "text"),
    ]


def format_call_rows(table: CallTable, rows: pa.RecordBatch) -> bytes:
    """Return the stored `rows` as CSV."""
    batch = table.build_batch(rows, [column.name for column in list_call_columns(table)], -1, False)
    names = [name for name, parameter in table.parameters.items() if parameter.type == "string"]
    return bytes(write_rows(convert_columns(batch, [*names, "call_error"])[0]))


def encode_call_rows(table: CallTable, rows: pa.RecordBatch) -> bytes:
    """Return a record batch of `COPY_SCHEMA` for the stored `rows`, which are not empty."""
    text, last_block = format_call_rows(table, rows), rows["block_number"][-1].as_py()
    return bytes(pa.record_batch([[table.name], [text], [last_block]], COPY_SCHEMA).serialize())
