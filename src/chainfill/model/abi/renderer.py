"""Renders logs of mixed events in the forms that the API returns."""

import json
from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from chainfill.model.abi.columns import (
    build_error_column,
    build_text_array,
    build_validity,
    wrap_fixed_binary,
)
from chainfill.model.abi.decoder import LOSSY, Bytes, Integers, Tokens, decode_rows
from chainfill.model.abi.json_writer import JsonWriter, write_argument_objects
from chainfill.model.abi.model import Event
from chainfill.model.abi.program import Program
from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch


class EventRenderer:
    """Decodes each log as an event of the first source that it matches. Thread-safe."""

    arrow_schema = pa.schema(
        [
            ("block_number", pa.int64()),
            ("block_hash", pa.binary(32)),
            ("block_timestamp", pa.int64()),
            ("transaction_index", pa.uint32()),
            ("transaction_hash", pa.binary(32)),
            ("log_index", pa.uint32()),
            ("address", pa.binary(20)),
            ("source", pa.string()),
            ("event", pa.string()),
            ("args", pa.large_string()),
            ("decode_error", pa.string()),
            ("topics", pa.list_(pa.binary(32))),
            ("data", pa.large_binary()),
            ("finalized", pa.bool_()),
        ]
    )

    def __init__(self, sources: Sequence[tuple[str, Sequence[Event]]]) -> None:
        """`sources` are (name, events), and bit i of a row's `source_mask` means `sources[i]`."""
        groups = [*(events for _, events in sources), ()]
        self._source_count = len(sources)
        self._program = Program(groups)
        self._identifying_program = Program(groups, paths=())
        # One label per event, then one per group for the logs that are none of its events.
        labels: list[tuple[str | None, str | None]] = [
            *((name, event.name) for name, events in sources for event in events),
            *((name, None) for name, _ in sources),
            (None, None),
        ]
        self._source_names = pa.array([source for source, _ in labels], pa.string())
        self._event_names = pa.array([event for _, event in labels], pa.string())
        members = [f'"source":{json.dumps(source)},"event":{json.dumps(event)}' for source, event in labels]
        self._writer = JsonWriter(self._program, members)

    def render_json(self, logs: LogBatch, finalized_block: int, separator: bytes) -> bytes:
        """Return one JSON object per log, each followed by `separator`."""
        return bytes(self.render_json_view(logs, finalized_block, separator))

    def render_json_view(self, logs: LogBatch, finalized_block: int, separator: bytes) -> memoryview:
        """Like `render_json`, without the copy that takes half of its time on a large batch."""
        return self._writer.write_events(logs, finalized_block, separator)

    def to_arrow(self, logs: LogBatch, finalized_block: int, include_args: bool = True) -> pa.RecordBatch:
        """Return a batch of `arrow_schema`. Without `include_args`, `args` and `decode_error` are null."""
        tokens, labels = self._decode_logs(self._program if include_args else self._identifying_program, logs)
        if include_args:
            offsets, text = write_argument_objects(self._program, tokens, logs.data)
            arguments = build_text_array(offsets, text, build_validity(tokens.statuses <= LOSSY))
            errors = build_error_column(tokens.statuses)
        else:
            arguments, errors = pa.nulls(len(logs), pa.large_string()), pa.nulls(len(logs), pa.string())
        is_used = np.arange(MAX_TOPIC_COUNT, dtype=np.uint8) < logs.topic_count[:, None]
        topic_offsets = np.zeros(len(logs) + 1, np.int32)
        np.cumsum(logs.topic_count, out=topic_offsets[1:])
        topics = logs.topics.reshape(-1, 32).take(np.flatnonzero(is_used), axis=0)
        data_buffers = [None, pa.py_buffer(logs.data_offsets), pa.py_buffer(logs.data)]
        columns = [
            pa.array(logs.block_number),
            wrap_fixed_binary(logs.block_hash),
            pa.array(logs.block_timestamp, mask=logs.block_timestamp == 0),
            pa.array(logs.transaction_index),
            wrap_fixed_binary(logs.transaction_hash),
            pa.array(logs.log_index),
            wrap_fixed_binary(logs.address),
            self._source_names.take(labels),
            self._event_names.take(labels),
            arguments,
            errors,
            pa.ListArray.from_arrays(topic_offsets, wrap_fixed_binary(topics)),
            pa.Array.from_buffers(pa.large_binary(), len(logs), data_buffers),
            pa.array(logs.block_number <= finalized_block),
        ]
        return pa.RecordBatch.from_arrays(columns, schema=self.arrow_schema)

    def _decode_logs(self, program: Program, logs: LogBatch) -> tuple[Tokens, Integers]:
        """Return the tokens and the label index of each row."""
        bits_below_first_source = ~logs.source_mask & (logs.source_mask - np.uint64(1))
        groups = np.minimum(np.bitwise_count(bits_below_first_source), self._source_count, dtype=np.int64)
        tokens = decode_rows(program, logs, np.arange(len(logs)), groups)
        return tokens, np.where(tokens.event_indexes >= 0, tokens.event_indexes, len(program.events) + groups)


def restore_logs(batch: pa.RecordBatch) -> LogBatch:
    """Return the logs of a batch of `EventRenderer.arrow_schema`, with zero source masks."""

    def copy_bytes(array: pa.Array) -> Bytes:
        size = array.type.byte_width
        values = np.frombuffer(array.buffers()[1], np.uint8, len(array) * size, array.offset * size)
        return values.reshape(-1, size).copy()

    topic_counts = np.diff(batch["topics"].offsets).astype(np.uint8)
    topics = np.zeros((len(batch), MAX_TOPIC_COUNT, 32), np.uint8)
    used_indexes = np.flatnonzero(np.arange(MAX_TOPIC_COUNT, dtype=np.uint8) < topic_counts[:, None])
    topics.reshape(-1).view("V32")[used_indexes] = (
        copy_bytes(batch["topics"].flatten()).reshape(-1).view("V32")
    )
    _, offset_buffer, data_buffer = batch["data"].buffers()
    offsets = np.frombuffer(offset_buffer, np.int64, len(batch) + 1, 8 * batch["data"].offset)
    return LogBatch(
        block_number=np.array(batch["block_number"]),
        block_timestamp=np.array(batch["block_timestamp"].fill_null(0)),
        transaction_index=np.array(batch["transaction_index"]),
        log_index=np.array(batch["log_index"]),
        block_hash=copy_bytes(batch["block_hash"]),
        transaction_hash=copy_bytes(batch["transaction_hash"]),
        address=copy_bytes(batch["address"]),
        topic_count=topic_counts,
        topics=topics,
        data_offsets=offsets - offsets[0],
        data=np.frombuffer(data_buffer, np.uint8)[offsets[0] : offsets[-1]].copy(),
        source_mask=np.zeros(len(batch), np.uint64),
    )
