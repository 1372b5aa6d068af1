"""Decodes the lines of a portal's stream into columns, with no Python object for a log or a block.

A line is `{"header": {"number", "hash", "timestamp"}, "logs": [...]}`, in any key order. Unknown keys are
ignored. There is no slow path for irregular logs, since the JSON-RPC endpoints take over such blocks.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch
from chainfill.rpc.parser import json_syntax as json
from chainfill.rpc.parser.json_syntax import encode_failure, find_element, find_member, skip_whitespace
from chainfill.rpc.parser.values import MAX_LOG_TIMESTAMP
from chainfill.rpc.parser.vectors import Span, get_span, load_byte, load_word
from chainfill.runtime.jit import inline_subroutine, kernel, kernel_part

_LOG_KEYS = (
    json.ADDRESS | json.TOPICS | json.DATA | json.TRANSACTION_HASH | json.TRANSACTION_INDEX | json.LOG_INDEX
)
# `json_syntax` knows only the keys of JSON-RPC, so these are compared as 8 bytes.
_HEADER, _NUMBER, _HASH, _TIMESTAMP_START, _TIMESTAMP_END = (
    int.from_bytes(text, "little") for text in (b'"header"', b'"number"', b'"hash"', b'"timesta', b'mestamp"')
)
_HASH_MASK = (1 << 48) - 1
_MAX_INDEX = 0xFFFFFFFF
_MIN_LINE_SIZE = 100
_LOG_DEPTH = 3


class MalformedLineError(ValueError):
    """A line is not that of a block."""


class PortalBlocks(NamedTuple):
    """Consecutive lines. Only blocks with logs, and the ends of the portal's chunks, have one."""

    numbers: NDArray[np.int64]
    hashes: NDArray[np.uint8]
    timestamps: NDArray[np.int64]
    logs: LogBatch


class _Output(NamedTuple):
    numbers: NDArray[np.int64]
    hashes: NDArray[np.uint8]
    timestamps: NDArray[np.int64]
    log_counts: NDArray[np.int64]
    """These four are by line, the others by log."""
    transaction_index: NDArray[np.uint32]
    log_index: NDArray[np.uint32]
    transaction_hash: NDArray[np.uint8]
    address: NDArray[np.uint8]
    topic_count: NDArray[np.uint8]
    topics: NDArray[np.uint8]
    data_offsets: NDArray[np.int64]
    data: NDArray[np.uint8]


@inline_subroutine
def _find_key(text: Span, position: int) -> int:
    position = skip_whitespace(text, position)
    return skip_whitespace(text, position + (load_byte(text, position) == json.COMMA))


@kernel_part
def _read_header(text: Span, position: int, line: int, output: _Output) -> int:
    position, seen_keys, is_first = json.skip_byte(text, position, json.OPEN_OBJECT), 0, True
    while True:
        key_start = _find_key(text, position)
        position, key = find_member(text, position, is_first)
        if key == json.END_OF_OBJECT:
            break
        name, key, is_first = load_word(text, key_start), 0, False
        if name == _NUMBER:
            position, output.numbers[line] = json.read_quantity(text, position)
            key = json.BLOCK_NUMBER
        elif name & _HASH_MASK == _HASH:
            position = json.read_32_bytes(text, position, get_span(output.hashes), 32 * line)
            key = json.BLOCK_HASH
        elif name == _TIMESTAMP_START and load_word(text, key_start + 3) == _TIMESTAMP_END:
            position, output.timestamps[line] = json.read_quantity(text, position)
            key = json.BLOCK_TIMESTAMP
        else:
            position = json.skip_value(text, position, _LOG_DEPTH)
        if seen_keys & key:
            return encode_failure(position, json.REPEATED_KEY)
        seen_keys |= key
    is_complete = seen_keys == json.BLOCK_NUMBER | json.BLOCK_HASH | json.BLOCK_TIMESTAMP
    return position if is_complete else encode_failure(position, json.INVALID_VALUE)


@kernel_part
def _read_log(text: Span, position: int, row: int, output: _Output) -> int:
    if row >= len(output.log_index):
        return encode_failure(position, json.INVALID_VALUE)
    position, seen_keys, is_first = json.skip_byte(text, position, json.OPEN_OBJECT), 0, True
    while True:
        position, key = find_member(text, position, is_first)
        if key == json.END_OF_OBJECT:
            break
        key &= _LOG_KEYS
        if seen_keys & key:
            return encode_failure(position, json.REPEATED_KEY)
        seen_keys, is_first = seen_keys | key, False
        if key == json.ADDRESS:
            position = json.read_20_bytes(text, position, get_span(output.address), 20 * row)
        elif key == json.TRANSACTION_HASH:
            position = json.read_32_bytes(text, position, get_span(output.transaction_hash), 32 * row)
        elif key == json.DATA:
            position, end = json.read_bytes(text, position, get_span(output.data), output.data_offsets[row])
            output.data_offsets[row + 1] = end
        elif key == json.TOPICS:
            count = 0
            position, has_topic = find_element(text, json.skip_byte(text, position, json.OPEN_ARRAY), True)
            while has_topic:
                if count == MAX_TOPIC_COUNT:
                    return encode_failure(position, json.INVALID_VALUE)
                offset = 32 * (MAX_TOPIC_COUNT * row + count)
                position = json.read_32_bytes(text, position, get_span(output.topics), offset)
                position, has_topic = find_element(text, position, False)
                count += 1
            output.topic_count[row] = count
        elif key:
            position, index = json.read_quantity(text, position)
            if not 0 <= index <= _MAX_INDEX:
                return encode_failure(position, json.INVALID_VALUE)
            if key == json.LOG_INDEX:
                output.log_index[row] = index
            else:
                output.transaction_index[row] = index
        else:
            position = json.skip_value(text, position, _LOG_DEPTH)
    return position if seen_keys == _LOG_KEYS else encode_failure(position, json.INVALID_VALUE)


@kernel
def _scan_lines(body: memoryview, output: _Output) -> tuple[int, int]:
    """Return a failure or the length of `body`, and the number of lines."""
    text, line, row = get_span(body), 0, 0
    position = skip_whitespace(text, 0)
    while 0 <= position < len(body) and line < len(output.numbers):
        position = json.skip_byte(text, position, json.OPEN_OBJECT)
        first_row, header_count, array_count, is_first = row, 0, 0, True
        while True:
            key_start = _find_key(text, position)
            position, key = find_member(text, position, is_first)
            if key == json.END_OF_OBJECT:
                break
            is_first = False
            if key == json.LOGS:
                array_count += 1
                position, has_log = find_element(text, json.skip_byte(text, position, json.OPEN_ARRAY), True)
                while has_log:
                    position, has_log = find_element(text, _read_log(text, position, row, output), False)
                    row += 1
            elif load_word(text, key_start) == _HEADER:
                header_count += 1
                position = _read_header(text, position, line, output)
            else:
                position = json.skip_value(text, position, 1)
        if header_count != 1 or array_count > 1:
            position = encode_failure(position, json.INVALID_VALUE)
        output.log_counts[line] = row - first_row
        position, line = skip_whitespace(text, position), line + 1
    return position, line


def parse_lines(text: bytes) -> PortalBlocks:
    """`text` is whole lines. The logs are in their order. Raises `MalformedLineError`."""
    line_capacity, row_capacity = len(text) // _MIN_LINE_SIZE + 1, text.count(b'"logIndex"')
    output = _Output(
        np.empty(line_capacity, np.int64),
        np.empty(32 * line_capacity, np.uint8),
        np.empty(line_capacity, np.int64),
        np.empty(line_capacity, np.int64),
        np.empty(row_capacity, np.uint32),
        np.empty(row_capacity, np.uint32),
        np.empty(32 * row_capacity, np.uint8),
        np.empty(20 * row_capacity, np.uint8),
        np.empty(row_capacity, np.uint8),
        np.zeros(32 * MAX_TOPIC_COUNT * row_capacity, np.uint8),
        np.zeros(row_capacity + 1, np.int64),
        np.empty(len(text) // 2 + 32, np.uint8),
    )
    position, line_count = _scan_lines(memoryview(text), output)
    if position != len(text):
        offset = position & ((1 << json.REASON_SHIFT) - 1)
        raise MalformedLineError(f"a line is no block: {text[max(0, offset - 30) : offset + 30]!r}")
    numbers, counts = output.numbers[:line_count], output.log_counts[:line_count]
    hashes, timestamps = output.hashes.reshape(-1, 32)[:line_count], output.timestamps[:line_count]
    timestamps[(timestamps < 0) | (timestamps > MAX_LOG_TIMESTAMP)] = 0  # The header then decides.
    row_count = int(counts.sum())
    logs = LogBatch(
        numbers.repeat(counts),
        timestamps.repeat(counts),
        output.transaction_index[:row_count],
        output.log_index[:row_count],
        hashes.repeat(counts, axis=0),
        output.transaction_hash.reshape(-1, 32)[:row_count],
        output.address.reshape(-1, 20)[:row_count],
        output.topic_count[:row_count],
        output.topics.reshape(-1, MAX_TOPIC_COUNT, 32)[:row_count],
        np.zeros(row_count, np.uint64),
        output.data_offsets[: row_count + 1],
        output.data[: output.data_offsets[row_count]].copy(),
    )
    return PortalBlocks(numbers, hashes, timestamps, logs)
