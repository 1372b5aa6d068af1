"""The stored rows of transaction fields, and how a log finds its row.

A row stands for the logs of one transaction. A chain may give a system log the index of a real transaction,
so each further hash under one index has a row of its own, which applies from its `log_index` on.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.model.config.derived import TransactionField
from chainfill.model.logs import LogBatch

KEY_TYPES = {"block_number": pa.int64(), "transaction_index": pa.int64(), "log_index": pa.int64()}
FIELD_TYPES: dict[TransactionField, pa.DataType] = {
    "from": pa.binary(20),
    "to": pa.binary(20),
    "value": pa.binary(32),
    "gas_used": pa.int64(),
    "effective_gas_price": pa.binary(32),
}
"""An integer of 32 bytes is big-endian."""
_KEY = np.dtype([("block_number", ">i8"), ("transaction_index", ">u4"), ("log_index", ">u4")])


def build_schema(fields: Sequence[TransactionField]) -> pa.Schema:
    return pa.schema([*KEY_TYPES.items(), *((name, FIELD_TYPES[name]) for name in fields)])


def find_rows(rows: pa.Table, logs: LogBatch) -> NDArray[np.int64]:
    """Return the index in the sorted `rows` of each log's transaction, or -1."""
    if not rows or not logs:
        return np.full(len(logs), -1)
    blocks, indexes, log_indexes = (rows[name].to_numpy() for name in KEY_TYPES)
    first_block, last_block = int(logs.block_number.min()), int(logs.block_number.max())
    start, stop = blocks.searchsorted([first_block, last_block + 1])
    if start == stop:
        return np.full(len(logs), -1)
    blocks, indexes, log_indexes = blocks[start:stop], indexes[start:stop], log_indexes[start:stop]
    if log_indexes.any() or last_block - first_block >= 1 << 31:
        keys = _pack_keys(blocks, indexes, log_indexes)
        found = keys.searchsorted(
            _pack_keys(logs.block_number, logs.transaction_index, logs.log_index), "right"
        )
    else:
        numbers = blocks - first_block << 32 | indexes
        found = numbers.searchsorted(logs.block_number - first_block << 32 | logs.transaction_index, "right")
    found -= 1
    is_found = (
        (found >= 0) & (blocks[found] == logs.block_number) & (indexes[found] == logs.transaction_index)
    )
    return np.where(is_found, found + start, -1)


def _pack_keys(*columns: NDArray[np.integer]) -> NDArray[np.bytes_]:
    keys = np.empty(len(columns[0]), _KEY)
    for name, column in zip(KEY_TYPES, columns, strict=True):
        keys[name] = column
    return keys.view(f"S{_KEY.itemsize}")
