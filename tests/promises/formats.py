"""Converts the rows of each interface to the JSON objects of /events."""

import contextlib

import msgspec
import pyarrow

from tests.promises.filters import parse_time
from tests.promises.history import IDENTITY_FIELDS

COMMON_COLUMNS = {
    *("block_number", "transaction_index", "log_index", "block_timestamp", *IDENTITY_FIELDS),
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


def convert_table_row(row):
    """A row of a SQL table or of its Parquet export."""
    arguments = {
        name: value if isinstance(value, bool) else str(value)
        for name, value in row.items()
        if name not in COMMON_COLUMNS
    }
    return row | {"args": arguments, "block_timestamp": parse_time(row["block_timestamp"])}


def convert_arrow_row(row):
    return {
        name: f"0x{value.hex()}" if isinstance(value, bytes) else value for name, value in row.items()
    } | {
        "topics": [f"0x{topic.hex()}" for topic in row["topics"]],
        "args": row["args"] and msgspec.json.decode(row["args"]),
    }


def read_arrow_events(body):
    """The events of the complete batches. An aborted response may end anywhere."""
    with contextlib.suppress(pyarrow.ArrowInvalid, OSError):
        for batch in pyarrow.ipc.open_stream(body):
            yield from map(convert_arrow_row, batch.to_pylist())


def read_ndjson_events(body):
    """The events of the complete lines."""
    return map(msgspec.json.decode, body.split(b"\n")[:-1])
