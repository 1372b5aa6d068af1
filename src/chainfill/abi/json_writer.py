"""Kernels that write decoded logs as JSON."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from chainfill.abi.decoder import ERROR_MESSAGES, LOSSY, Bytes, Integers, Tokens, get_writable
from chainfill.abi.program import Program
from chainfill.abi.text import (
    OUTPUT_SLACK,
    measure_value,
    write_arguments,
    write_hex,
    write_integer,
    write_text,
)
from chainfill.abi.types import WORD_SIZE
from chainfill.logs import LogBatch
from chainfill.logs.intrinsics import inline_subroutine, nonallocating_kernel

_FIXED_FRAGMENTS = {
    (_BLOCK_NUMBER := 0): '{"block_number":',
    (_BLOCK_HASH := 1): ',"block_hash":"',
    (_TIMESTAMP := 2): '","block_timestamp":',
    (_NULL := 3): "null",
    (_TRANSACTION_INDEX := 4): ',"transaction_index":',
    (_TRANSACTION_HASH := 5): ',"transaction_hash":"',
    (_LOG_INDEX := 6): '","log_index":',
    (_ADDRESS := 7): ',"address":"',
    (_TOPICS := 8): ',"topics":[',
    (_FIRST_TOPIC := 9): '"',
    (_NEXT_TOPIC := 10): ',"',
    (_DATA := 11): '],"data":"',
    (_UNFINALIZED := 12): ',"finalized":false}',
    (_FINALIZED := 13): ',"finalized":true}',
}
_QUOTE = _FIRST_TOPIC
_FIRST_ERROR = len(_FIXED_FRAGMENTS) - min(ERROR_MESSAGES)
_FIRST_LABEL = len(_FIXED_FRAGMENTS) + len(ERROR_MESSAGES)
_MAX_FIXED_SIZE = 1024
"""Upper bound on the text of an event without its label, arguments, data and separator."""


class JsonWriter:
    """Writes the event objects of the API."""

    def __init__(self, program: Program, labels: Sequence[str]) -> None:
        """Each label is the JSON text of the `source` and `event` members."""
        fragments = [
            *_FIXED_FRAGMENTS.values(),
            *(f'null,"decode_error":"{message}"' for message in ERROR_MESSAGES.values()),
            *(f'",{label},"args":' for label in labels),
        ]
        self._program = program
        self._fragment_offsets = np.cumsum([0, *map(len, fragments)], dtype=np.int64)
        self._fragments = _pad_text("".join(fragments).encode("ascii"))
        self._max_row_size = _MAX_FIXED_SIZE + max(map(len, fragments))

    def write_events(
        self,
        logs: LogBatch,
        tokens: Tokens,
        label_indexes: Integers,
        finalized_block: int,
        separator: bytes,
        include_raw: bool,
    ) -> memoryview:
        """`tokens` and `label_indexes` have one row per row of `logs`."""
        size = len(logs) * (self._max_row_size + len(separator)) + 2 * len(logs.data)
        output = _allocate_output(self._program, tokens, size)
        size = _write_events(
            output,
            (self._fragments, self._fragment_offsets),
            (self._program.steps, self._program.text),
            (tokens.statuses, tokens.offsets, tokens.steps, tokens.words),
            (logs.block_number, logs.block_timestamp, logs.transaction_index, logs.log_index),
            (logs.block_hash.reshape(-1), logs.transaction_hash.reshape(-1), logs.address.reshape(-1)),
            (logs.topic_count, logs.topics.reshape(-1), logs.data_offsets, get_writable(logs.data)),
            label_indexes,
            int(finalized_block),
            _pad_text(separator),
            bool(include_raw),
        )
        return output[:size].data


def write_argument_objects(program: Program, tokens: Tokens, data: Bytes) -> tuple[Integers, Bytes]:
    """Return the offsets and text of each row's `args` object. It is empty where the row has no tokens."""
    output = _allocate_output(program, tokens, 0)
    offsets = np.zeros(len(tokens.offsets), np.int64)
    _write_argument_objects(
        output,
        offsets,
        program.steps,
        program.text,
        tokens.offsets,
        tokens.steps,
        tokens.words,
        get_writable(data),
    )
    return offsets, output[: offsets[-1]]


def _pad_text(text: bytes) -> Bytes:
    return np.frombuffer(bytearray(text + bytes(8)), np.uint8)


def _allocate_output(program: Program, tokens: Tokens, extra_size: int) -> Bytes:
    size = _measure_tokens(program.steps, tokens.steps, tokens.words)
    return np.empty(size + extra_size + OUTPUT_SLACK, np.uint8)


@nonallocating_kernel
def _measure_tokens(steps: Integers, token_steps: Integers, words: Bytes) -> int:
    size = 0
    for token in range(len(token_steps)):
        size += measure_value(steps, token_steps[token], words, token * WORD_SIZE)
    return size


@nonallocating_kernel
def _write_argument_objects(
    output: Bytes,
    offsets: Integers,
    steps: Integers,
    keys: Bytes,
    token_offsets: Integers,
    token_steps: Integers,
    words: Bytes,
    data: Bytes,
) -> None:
    for row in range(len(offsets) - 1):
        offsets[row + 1] = write_arguments(
            output,
            offsets[row],
            steps,
            keys,
            token_steps,
            words,
            token_offsets[row],
            token_offsets[row + 1],
            data,
        )


@inline_subroutine
def _write_fragment(output: Bytes, position: int, fragments: tuple[Bytes, Integers], index: int) -> int:
    text, offsets = fragments
    return write_text(output, position, text, offsets[index], offsets[index + 1])


@inline_subroutine
def _write_item(output: Bytes, position: int, column: Bytes, index: int, size: int) -> int:
    return write_hex(output, position, column, index * size, (index + 1) * size)


@nonallocating_kernel
def _write_events(
    output: Bytes,
    fragments: tuple[Bytes, Integers],
    program: tuple[Integers, Bytes],
    tokens: tuple[Integers, Integers, Integers, Bytes],
    numbers: tuple[Integers, Integers, NDArray[np.uint32], NDArray[np.uint32]],
    identifiers: tuple[Bytes, Bytes, Bytes],
    contents: tuple[Bytes, Bytes, Integers, Bytes],
    label_indexes: Integers,
    finalized_block: int,
    separator: Bytes,
    include_raw: bool,
) -> int:
    steps, keys = program
    statuses, token_offsets, token_steps, words = tokens
    block_numbers, timestamps, transaction_indexes, log_indexes = numbers
    block_hashes, transaction_hashes, addresses = identifiers
    topic_counts, topics, data_offsets, data = contents
    position = 0
    for row in range(len(block_numbers)):
        position = _write_fragment(output, position, fragments, _BLOCK_NUMBER)
        position = write_integer(output, position, block_numbers[row])
        position = _write_fragment(output, position, fragments, _BLOCK_HASH)
        position = _write_item(output, position, block_hashes, row, 32)
        position = _write_fragment(output, position, fragments, _TIMESTAMP)
        if timestamps[row] > 0:
            position = write_integer(output, position, timestamps[row])
        else:
            position = _write_fragment(output, position, fragments, _NULL)
        position = _write_fragment(output, position, fragments, _TRANSACTION_INDEX)
        position = write_integer(output, position, transaction_indexes[row])
        position = _write_fragment(output, position, fragments, _TRANSACTION_HASH)
        position = _write_item(output, position, transaction_hashes, row, 32)
        position = _write_fragment(output, position, fragments, _LOG_INDEX)
        position = write_integer(output, position, log_indexes[row])
        position = _write_fragment(output, position, fragments, _ADDRESS)
        position = _write_item(output, position, addresses, row, 20)
        position = _write_fragment(output, position, fragments, _FIRST_LABEL + label_indexes[row])
        if statuses[row] <= LOSSY:
            position = write_arguments(
                output,
                position,
                steps,
                keys,
                token_steps,
                words,
                token_offsets[row],
                token_offsets[row + 1],
                data,
            )
        else:
            position = _write_fragment(output, position, fragments, _FIRST_ERROR + statuses[row])
        if include_raw or statuses[row] >= LOSSY:
            position = _write_fragment(output, position, fragments, _TOPICS)
            for topic in range(topic_counts[row]):
                position = _write_fragment(
                    output, position, fragments, _NEXT_TOPIC if topic else _FIRST_TOPIC
                )
                position = _write_item(output, position, topics, 4 * row + topic, 32)
                position = _write_fragment(output, position, fragments, _QUOTE)
            position = _write_fragment(output, position, fragments, _DATA)
            position = write_hex(output, position, data, data_offsets[row], data_offsets[row + 1])
            position = _write_fragment(output, position, fragments, _QUOTE)
        is_finalized = block_numbers[row] <= finalized_block
        position = _write_fragment(output, position, fragments, _FINALIZED if is_finalized else _UNFINALIZED)
        position = write_text(output, position, separator, 0, len(separator) - 8)
    return position
