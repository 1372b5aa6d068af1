"""The stored rows of a `[calls]` table, and their typed columns."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.model.abi.columns import ColumnDecoder, DecodedRows
from chainfill.model.abi.decoder import ERROR_MESSAGES, LOSSY, SHORT_DATA
from chainfill.model.abi.model import Event
from chainfill.model.abi.types import WORD_SIZE
from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch

ADDRESS_SIZE = 20
CALL_SCHEMA = pa.schema(
    [
        ("block_number", pa.int64()),
        ("key", pa.large_binary()),
        ("output", pa.large_binary()),
        ("error", pa.large_string()),
    ]
)
"""`key` is the address and then the arguments' words. `output` is empty where there is an `error`."""
EMPTY_OUTPUT_ERROR = "no output: the address has no code, or the function returns nothing"
_ERROR_TEXTS = pa.array(
    [
        ERROR_MESSAGES.get(status)
        if status != SHORT_DATA
        else "the data is too short for the function's outputs"
        for status in range(max(ERROR_MESSAGES) + 1)
    ],
    pa.large_string(),
)


def get_keys(rows: pa.RecordBatch, argument_count: int) -> NDArray[np.uint8]:
    _, data = _read_binary(rows["key"])
    return data.reshape(len(rows), ADDRESS_SIZE + WORD_SIZE * argument_count)


def decode_arguments(rows: pa.RecordBatch, inputs: Event, use_bignum: bool) -> list[pa.Array]:
    words = np.ascontiguousarray(get_keys(rows, len(inputs.parameters))[:, ADDRESS_SIZE:])
    offsets = np.arange(len(rows) + 1) * words.shape[1]
    return list(_decode_values(inputs, offsets, words.ravel(), use_bignum).columns.values())


def decode_outputs(rows: pa.RecordBatch, outputs: Event, use_bignum: bool) -> tuple[list[pa.Array], pa.Array]:
    """Return a column for each output, and `call_error`."""
    column = rows["output"]
    offsets, data = _read_binary(column)
    if [parameter.type for parameter in outputs.parameters] == ["string"] and WORD_SIZE in np.diff(offsets):
        offsets, data = _read_binary(_convert_words_to_strings(column.to_pylist()))
    decoded = _decode_values(outputs, offsets, data, use_bignum)
    # The index of each row's message among its stored error, that for an empty output, and the decoder's.
    messages = pa.concat_arrays(
        [rows["error"], pa.array([EMPTY_OUTPUT_ERROR], pa.large_string()), _ERROR_TEXTS]
    )
    indexes = np.where(np.diff(offsets) == 0, len(rows), len(rows) + 1 + decoded.statuses)
    indexes = np.where(np.asarray(rows["error"].is_valid()), np.arange(len(rows)), indexes)
    errors = messages.take(pa.array(indexes, mask=decoded.statuses <= LOSSY))
    return list(decoded.columns.values()), errors


def _convert_words_to_strings(outputs: Sequence[bytes]) -> pa.Array:
    """Tokens from before the standard, such as MKR, return `symbol` and `name` as `bytes32`."""
    prefix = WORD_SIZE.to_bytes(WORD_SIZE)
    return pa.array(
        (
            prefix + len(output.rstrip(b"\0")).to_bytes(WORD_SIZE) + output
            if len(output) == WORD_SIZE
            else output
            for output in outputs
        ),
        pa.large_binary(),
    )


def _read_binary(column: pa.Array) -> tuple[NDArray[np.int64], NDArray[np.uint8]]:
    """Return the offsets, from 0, and the bytes of a `large_binary` column without nulls."""
    if not len(column):
        return np.zeros(1, np.int64), np.empty(0, np.uint8)
    _, offset_buffer, data_buffer = column.buffers()
    offsets = np.frombuffer(offset_buffer, np.int64)[column.offset :][: len(column) + 1]
    return offsets - offsets[0], np.frombuffer(data_buffer or b"", np.uint8)[offsets[0] : offsets[-1]].copy()


def _decode_values(
    layout: Event, offsets: NDArray[np.int64], data: NDArray[np.uint8], use_bignum: bool
) -> DecodedRows:
    """Decode each row's bytes as the data of a log of `layout`."""
    count = len(offsets) - 1
    topics = np.zeros((count, MAX_TOPIC_COUNT, WORD_SIZE), np.uint8)
    topics[:, 0] = np.frombuffer(layout.topic0, np.uint8)
    logs = replace(
        LogBatch.empty(),
        block_number=np.zeros(count, np.int64),
        topic_count=np.ones(count, np.uint8),
        topics=topics,
        data_offsets=offsets,
        data=data,
    )
    return ColumnDecoder([layout], layout, None, use_bignum).decode(logs, np.arange(count))
