"""Converts the rows of each interface to the JSON objects of /events."""

import contextlib
import csv

import msgspec
import pyarrow
import pyarrow.parquet

from tests.promises.filters import POSITION_COLUMNS, parse_time
from tests.promises.history import IDENTITY_FIELDS

TRANSACTION_FIELDS = ("from", "to", "value", "gas_used", "effective_gas_price")
COMMON_COLUMNS = {
    *(f"transaction_{field}" for field in TRANSACTION_FIELDS),
    *(*POSITION_COLUMNS, "block_timestamp", *IDENTITY_FIELDS),
    *("chain", "finalized", "decode_error", "raw_topics", "raw_data"),
}


def convert_log(log):
    return {
        "block_number": int(log["blockNumber"], 16),
        "transaction_index": int(log["transactionIndex"], 16),
        "log_index": int(log["logIndex"], 16),
        "block_hash": log["blockHash"],
        "transaction_hash": log["transactionHash"],
    } | log


def convert_transaction_value(field, value):
    if not isinstance(value, bytes):
        return str(value)
    return f"0x{value.hex()}" if field in ("from", "to") else str(int.from_bytes(value))


def convert_transaction_columns(row):
    """The member `transaction`, which is None for a source without transaction fields."""
    values = {field: row.get(f"transaction_{field}") for field in TRANSACTION_FIELDS}
    fields = {
        field: convert_transaction_value(field, value) for field, value in values.items() if value is not None
    }
    return {"transaction": fields or None}


def convert_table_row(row):
    """A row of a SQL table or of its Parquet or CSV export."""
    arguments = {
        name: value if isinstance(value, bool) else str(value)
        for name, value in row.items()
        if name not in COMMON_COLUMNS
    }
    return (
        row
        | convert_transaction_columns(row)
        | {"args": arguments, "block_timestamp": parse_time(row["block_timestamp"])}
    )


def convert_events_row(row):
    """A row of the SQL table `CHAIN.events`."""
    return (
        row
        | convert_transaction_columns(row)
        | {
            "args": msgspec.json.decode(row["args"]),
            "block_timestamp": parse_time(row["block_timestamp"]),
        }
    )


def read_parquet_rows(path):
    return pyarrow.parquet.ParquetFile(path).read().to_pylist()


def read_csv_rows(path):
    """CSV has no types. The simulator's events have no `string` argument, so `true` is a boolean."""
    for row in csv.DictReader(path.read_text().splitlines()):
        yield {
            name: msgspec.json.decode(value)
            if name in POSITION_COLUMNS or value in ("true", "false")
            else value
            for name, value in row.items()
        }


def convert_arrow_row(row):
    return (
        {name: f"0x{value.hex()}" if isinstance(value, bytes) else value for name, value in row.items()}
        | convert_transaction_columns(row)
        | {
            "topics": [f"0x{topic.hex()}" for topic in row["topics"]],
            "args": row["args"] and msgspec.json.decode(row["args"]),
        }
    )


def read_arrow_events(body):
    """The events of the complete batches. An aborted response may end anywhere."""
    with contextlib.suppress(pyarrow.ArrowInvalid, OSError):
        for batch in pyarrow.ipc.open_stream(body):
            yield from map(convert_arrow_row, batch.to_pylist())


def read_ndjson_events(body):
    """The events of the complete lines."""
    return map(msgspec.json.decode, body.split(b"\n")[:-1])
