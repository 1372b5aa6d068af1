"""Kernels that write decoded logs as JSON."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from chainfill.model.abi.decoder import ERROR_MESSAGES, LOSSY, Bytes, Integers, Tokens, get_writable
from chainfill.model.abi.program import TEXT_PADDING, Program, pad_text
from chainfill.model.abi.text import (
    OUTPUT_SLACK,
    measure_value,
    write_arguments,
    write_hex,
    write_integer,
    write_text,
)
from chainfill.model.abi.types import WORD_SIZE
from chainfill.model.logs import LogBatch
from chainfill.runtime.jit import kernel, subroutine
from chainfill.runtime.memory import Address, get_address, load64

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
    (_QUOTE := 9): '"',
    (_NEXT_TOPIC := 10): ',"',
    (_DATA := 11): '],"data":"',
    (_UNFINALIZED := 12): ',"finalized":false}',
    (_FINALIZED := 13): ',"finalized":true}',
}
_FIRST_ERROR = len(_FIXED_FRAGMENTS) - min(ERROR_MESSAGES)
_FIRST_LABEL = len(_FIXED_FRAGMENTS) + len(ERROR_MESSAGES)
_MAX_FIXED_SIZE = 900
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
        self._fragments = pad_text("".join(fragments).encode("ascii"))
        self._max_row_size = _MAX_FIXED_SIZE + max(map(len, fragments))

    def write_events(
        self,
        logs: LogBatch,
        tokens: Tokens,
        label_indexes: Integers,
        finalized_block: int,
        separator: bytes,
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
            (logs.block_hash, logs.transaction_hash, logs.address),
            (logs.topic_count, logs.topics, logs.data_offsets, get_writable(logs.data)),
            label_indexes,
            int(finalized_block),
            pad_text(separator),
        )
        return output[:size].data


def write_argument_objects(program: Program, tokens: Tokens, data: Bytes) -> tuple[Integers, Bytes]:
    """Return the offsets and text of each row's `args` object. It is empty where the row has no tokens."""
    output = _allocate_output(program, tokens, 0)
    offsets = np.zeros(len(tokens.offsets), np.int64)
    token_arrays = (tokens.offsets, tokens.steps, tokens.words)
    _write_argument_objects(output, offsets, program.steps, program.text, token_arrays, get_writable(data))
    return offsets, output[: offsets[-1]]


def _allocate_output(program: Program, tokens: Tokens, extra_size: int) -> Bytes:
    size = _measure_tokens(program.steps, tokens.steps, tokens.words)
    return np.empty(size + extra_size + OUTPUT_SLACK, np.uint8)


@kernel
def _measure_tokens(steps: Integers, token_steps: Integers, words: Bytes) -> int:
    size = 0
    for token in range(len(token_steps)):
        size += measure_value(steps, token_steps[token], get_address(words) + token * WORD_SIZE)
    return size


@kernel
def _write_argument_objects(
    text: Bytes,
    offsets: Integers,
    steps: Integers,
    keys: Bytes,
    tokens: tuple[Integers, Integers, Bytes],
    data: Bytes,
) -> None:
    token_offsets, token_steps, words = tokens
    output = get_address(text)
    for row in range(len(offsets) - 1):
        first, stop = token_offsets[row], token_offsets[row + 1]
        output = write_arguments(
            output, steps, get_address(keys), token_steps, get_address(words), first, stop, get_address(data)
        )
        offsets[row + 1] = output - get_address(text)


@subroutine
def _write_fragment(output: Address, fragments: tuple[Address, Address], index: int) -> Address:
    text, offsets = fragments
    start = load64(offsets + 8 * index)
    return write_text(output, text + start, load64(offsets + 8 * index + 8) - start)


@kernel
def _write_events(
    text: Bytes,
    fragment_arrays: tuple[Bytes, Integers],
    program: tuple[Integers, Bytes],
    tokens: tuple[Integers, Integers, Integers, Bytes],
    numbers: tuple[Integers, Integers, NDArray[np.uint32], NDArray[np.uint32]],
    identifiers: tuple[Bytes, Bytes, Bytes],
    contents: tuple[Bytes, Bytes, Integers, Bytes],
    label_indexes: Integers,
    finalized_block: int,
    separator: Bytes,
) -> int:
    fragments = (get_address(fragment_arrays[0]), get_address(fragment_arrays[1]))
    steps, keys = program[0], get_address(program[1])
    statuses, token_offsets, token_steps, words = tokens[0], tokens[1], tokens[2], get_address(tokens[3])
    block_numbers, timestamps, transaction_indexes, log_indexes = numbers
    block_hashes, transaction_hashes, addresses = identifiers
    topic_counts, topics, data_offsets, data = contents[0], contents[1], contents[2], get_address(contents[3])
    output = get_address(text)
    for row in range(len(block_numbers)):
        output = _write_fragment(output, fragments, _BLOCK_NUMBER)
        output = write_integer(output, block_numbers[row])
        output = _write_fragment(output, fragments, _BLOCK_HASH)
        output = write_hex(output, get_address(block_hashes) + 32 * row, 32)
        output = _write_fragment(output, fragments, _TIMESTAMP)
        if timestamps[row] > 0:
            output = write_integer(output, timestamps[row])
        else:
            output = _write_fragment(output, fragments, _NULL)
        output = _write_fragment(output, fragments, _TRANSACTION_INDEX)
        output = write_integer(output, transaction_indexes[row] & 0xFFFFFFFF)
        output = _write_fragment(output, fragments, _TRANSACTION_HASH)
        output = write_hex(output, get_address(transaction_hashes) + 32 * row, 32)
        output = _write_fragment(output, fragments, _LOG_INDEX)
        output = write_integer(output, log_indexes[row] & 0xFFFFFFFF)
        output = _write_fragment(output, fragments, _ADDRESS)
        output = write_hex(output, get_address(addresses) + 20 * row, 20)
        output = _write_fragment(output, fragments, _FIRST_LABEL + label_indexes[row])
        if statuses[row] <= LOSSY:
            first, stop = token_offsets[row], token_offsets[row + 1]
            output = write_arguments(output, steps, keys, token_steps, words, first, stop, data)
        else:
            output = _write_fragment(output, fragments, _FIRST_ERROR + statuses[row])
        if statuses[row] >= LOSSY:
            output = _write_fragment(output, fragments, _TOPICS)
            for topic in range(topic_counts[row]):
                output = _write_fragment(output, fragments, _NEXT_TOPIC if topic else _QUOTE)
                output = write_hex(output, get_address(topics) + 32 * (4 * row + topic), 32)
                output = _write_fragment(output, fragments, _QUOTE)
            output = _write_fragment(output, fragments, _DATA)
            output = write_hex(output, data + data_offsets[row], data_offsets[row + 1] - data_offsets[row])
            output = _write_fragment(output, fragments, _QUOTE)
        is_finalized = block_numbers[row] <= finalized_block
        output = _write_fragment(output, fragments, _FINALIZED if is_finalized else _UNFINALIZED)
        output = write_text(output, get_address(separator), len(separator) - TEXT_PADDING)
    return output - get_address(text)
