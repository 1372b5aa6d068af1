"""The columns of a `LogBatch`, and the descriptors through which kernels read it.

A descriptor is 15 int64s: the address of each column and of the topic links, the first row and the row count.
Passing it costs a small part of passing twelve arrays. See journal/worker-interpreter-time.md.

Only parsed rows have topic links, and the address is otherwise 0. A link is the uint32 distance back to a row
with the same first topic. Following it reads a few cached rows in place of a cache line for each row.
"""

import math

import numpy as np

from chainfill.model.logs.serialization import ColumnType

MAX_TOPIC_COUNT = 4

ROW_COLUMNS: dict[str, ColumnType] = {
    "block_number": (np.int64, ()),
    "block_timestamp": (np.int64, ()),
    "transaction_index": (np.uint32, ()),
    "log_index": (np.uint32, ()),
    "block_hash": (np.uint8, (32,)),
    "transaction_hash": (np.uint8, (32,)),
    "address": (np.uint8, (20,)),
    "topic_count": (np.uint8, ()),
    "topics": (np.uint8, (MAX_TOPIC_COUNT, 32)),
    "source_mask": (np.uint64, ()),
}
"""The columns that have one fixed-size value per log, in the order of the fields of `LogBatch`."""
COLUMN_NAMES = (*ROW_COLUMNS, "data_offsets", "data")
COLUMN_TYPES: list[ColumnType] = [*ROW_COLUMNS.values(), (np.int64, ()), (np.uint8, ())]
(
    BLOCK_NUMBER,
    BLOCK_TIMESTAMP,
    TRANSACTION_INDEX,
    LOG_INDEX,
    BLOCK_HASH,
    TRANSACTION_HASH,
    ADDRESS,
    TOPIC_COUNT,
    TOPICS,
    SOURCE_MASK,
    DATA_OFFSETS,
    DATA,
    TOPIC_LINKS,
    FIRST_ROW,
    ROW_COUNT,
) = range(len(COLUMN_NAMES) + 3)
DESCRIPTOR_SIZE = 8 * (ROW_COUNT + 1)

ROW_SIZES = tuple(np.dtype(dtype).itemsize * math.prod(shape) for dtype, shape in ROW_COLUMNS.values())
STRIDES = (*ROW_SIZES, 8, 0)
"""Bytes per row of each column. The data of a row is at its offset."""
ROW_BYTES = sum(STRIDES)
