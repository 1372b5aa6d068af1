"""Kernels that write decoded logs as JSON."""

from collections.abc import Sequence

import numpy as np

from chainfill.model.abi.decoder import (
    ERROR_MESSAGES,
    LOSSY,
    TOKENS_FULL,
    Bytes,
    Integers,
    Tokens,
    Workspace,
    create_workspace,
    decode_batch_row,
    get_writable,
    row_workspace,
)
from chainfill.model.abi.program import Program, pad_text
from chainfill.model.abi.text import (
    OUTPUT_SLACK,
    measure_value,
    write_arguments,
    write_hex,
    write_integer,
    write_text,
)
from chainfill.model.abi.types import WORD_SIZE
from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch, columns
from chainfill.model.logs.gather import get_column_address, get_row_count
from chainfill.runtime.jit import inline_subroutine, kernel, subroutine
from chainfill.runtime.memory import Address, count_trailing_zeros, get_address, load8, load32, load64, store8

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
    """Decodes logs and writes the event objects of the API, a row at a time."""

    def __init__(self, program: Program, labels: Sequence[str]) -> None:
        """Each label is the JSON text of the `source` and `event` members.

        There is one for each event of `program`, and then one for each group's logs of no event. A log is
        decoded by the group of its lowest source bit, or by the last group.
        """
        fragments = [
            *_FIXED_FRAGMENTS.values(),
            *(f'null,"decode_error":"{message}"' for message in ERROR_MESSAGES.values()),
            *(f'",{label},"args":' for label in labels),
        ]
        self._program = program
        self._fragments = (
            pad_text("".join(fragments).encode("ascii")),
            np.cumsum([0, *map(len, fragments)], dtype=np.int64),
            program.text,
        )
        self._max_row_size = _MAX_FIXED_SIZE + max(map(len, fragments))

    def write_events(self, logs: LogBatch, finalized_block: int, separator: bytes) -> memoryview:
        row_size, row_count, workspace = self._max_row_size + len(separator), len(logs), row_workspace.arrays
        text = np.empty((row_count + 4) * row_size + 3 * logs.data_size, np.uint8)
        arguments = (
            self._fragments,
            self._program.tables,
            logs.descriptor,
            separator,
            int(finalized_block),
            row_size,
        )
        row = size = 0
        while True:
            row, size, missing_size = _write_events(text, size, row, workspace, *arguments)
            if row == row_count:
                return text.data[:size]
            if missing_size:
                text, written = np.empty(2 * len(text) + missing_size, np.uint8), text[:size]
                text[:size] = written
            else:
                workspace = create_workspace(4 * len(workspace[1]))


def write_argument_objects(program: Program, tokens: Tokens, data: Bytes) -> tuple[Integers, Bytes]:
    """Return the offsets and text of each row's `args` object. It is empty where the row has no tokens."""
    output = np.empty(_measure_tokens(program.steps, tokens.steps, tokens.words) + OUTPUT_SLACK, np.uint8)
    offsets = np.zeros(len(tokens.offsets), np.int64)
    token_arrays = (tokens.offsets, tokens.steps, tokens.words)
    _write_argument_objects(output, offsets, program.steps, program.text, token_arrays, get_writable(data))
    return offsets, output[: offsets[-1]]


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


@inline_subroutine
def _write_hex_value(output: Address, logs: Address, column: int, size: int, row: int) -> Address:
    return write_hex(output, get_column_address(logs, column) + size * row, size)


@kernel
def _write_events(
    text: Bytes,
    size: int,
    first_row: int,
    workspace: Workspace,
    texts: tuple[Bytes, Integers, Bytes],
    tables: tuple[Integers, Integers, Integers],
    descriptor: bytes,
    separator: bytes,
    finalized_block: int,
    max_row_size: int,
) -> tuple[int, int, int]:
    """Return the next row, the size of the text, and the room that the row needs, or 0 if it is tokens."""
    fragments, keys = (get_address(texts[0]), get_address(texts[1])), get_address(texts[2])
    steps, token_steps, words = tables[0], workspace[1], get_address(workspace[2])
    logs, output = get_address(descriptor), get_address(text) + size
    data, last_group = get_column_address(logs, columns.DATA), len(tables[2]) - 2
    for row in range(first_row, get_row_count(logs)):
        source_mask = load64(get_column_address(logs, columns.SOURCE_MASK) + 8 * row)
        group = min(count_trailing_zeros(source_mask), last_group)
        event, status, token_count = decode_batch_row(tables, group, logs, row, workspace)
        if status == TOKENS_FULL:
            return row, output - get_address(text), 0
        offsets = get_column_address(logs, columns.DATA_OFFSETS) + 8 * row
        data_size = load64(offsets + 8) - load64(offsets)
        row_size = max_row_size + 2 * data_size + OUTPUT_SLACK
        for token in range(token_count):
            row_size += measure_value(steps, token_steps[token], words + token * WORD_SIZE)
        if output + row_size > get_address(text) + len(text):
            return row, output - get_address(text), row_size

        block_number = load64(get_column_address(logs, columns.BLOCK_NUMBER) + 8 * row)
        output = write_integer(_write_fragment(output, fragments, _BLOCK_NUMBER), block_number)
        output = _write_fragment(output, fragments, _BLOCK_HASH)
        output = _write_hex_value(output, logs, columns.BLOCK_HASH, 32, row)
        output = _write_fragment(output, fragments, _TIMESTAMP)
        timestamp = load64(get_column_address(logs, columns.BLOCK_TIMESTAMP) + 8 * row)
        output = (
            write_integer(output, timestamp) if timestamp > 0 else _write_fragment(output, fragments, _NULL)
        )
        output = _write_fragment(output, fragments, _TRANSACTION_INDEX)
        output = write_integer(output, load32(get_column_address(logs, columns.TRANSACTION_INDEX) + 4 * row))
        output = _write_fragment(output, fragments, _TRANSACTION_HASH)
        output = _write_hex_value(output, logs, columns.TRANSACTION_HASH, 32, row)
        output = _write_fragment(output, fragments, _LOG_INDEX)
        output = write_integer(output, load32(get_column_address(logs, columns.LOG_INDEX) + 4 * row))
        output = _write_fragment(output, fragments, _ADDRESS)
        output = _write_hex_value(output, logs, columns.ADDRESS, 20, row)
        label = event if event >= 0 else len(tables[1]) + group
        output = _write_fragment(output, fragments, _FIRST_LABEL + label)
        if status <= LOSSY:
            output = write_arguments(output, steps, keys, token_steps, words, 0, token_count, data)
        else:
            output = _write_fragment(output, fragments, _FIRST_ERROR + status)
        if status >= LOSSY:
            output = _write_fragment(output, fragments, _TOPICS)
            for topic in range(load8(get_column_address(logs, columns.TOPIC_COUNT) + row)):
                output = _write_fragment(output, fragments, _NEXT_TOPIC if topic else _QUOTE)
                output = _write_hex_value(output, logs, columns.TOPICS, 32, MAX_TOPIC_COUNT * row + topic)
                output = _write_fragment(output, fragments, _QUOTE)
            output = write_hex(_write_fragment(output, fragments, _DATA), data + load64(offsets), data_size)
            output = _write_fragment(output, fragments, _QUOTE)
        is_finalized = block_number <= finalized_block
        output = _write_fragment(output, fragments, _FINALIZED if is_finalized else _UNFINALIZED)
        for index in range(len(separator)):
            output = store8(output, separator[index])
    return get_row_count(logs), output - get_address(text), 0
