"""Decodes the logs of one event to typed Arrow columns."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.abi import program as layout
from chainfill.abi.decoder import ERROR_MESSAGES, LOSSY, Bytes, Integers, Tokens, decode_rows, get_writable
from chainfill.abi.memory import get_address
from chainfill.abi.model import Event, Parameter
from chainfill.abi.program import Program, compile_events
from chainfill.abi.text import MAX_WORD_TEXT_SIZE, OUTPUT_SLACK, write_hex, write_value
from chainfill.abi.types import WORD_SIZE, get_integer_format, is_hashed, split_array
from chainfill.logs import LogBatch
from chainfill.logs.intrinsics import nonallocating_kernel

_ERROR_TEXTS = pa.array([ERROR_MESSAGES.get(status) for status in range(max(ERROR_MESSAGES) + 1)])


class DecodedRows(NamedTuple):
    rows: Integers
    """The rows of the batch that are this event, whether or not they decode."""
    statuses: Integers
    columns: dict[str, pa.Array]


def decode_columns(
    logs: LogBatch, rows: Integers, event: Event, names: Collection[str] | None = None
) -> dict[str, pa.Array]:
    """Return the parameters in `names` (default: all), with a null where a row does not decode.

    Integers of up to 64 bits are int64 or uint64, and wider ones are decimal text, so all are exact.
    """
    program = compile_events((event,), _get_paths(event, names))
    tokens = decode_rows(program, logs, rows)
    return _ColumnBuilder(program, tokens, logs.data).build_columns(0, event, names, tokens.statuses)


def decode_event_rows(
    logs: LogBatch, rows: Integers, events: Sequence[Event], event_index: int, names: Collection[str] | None
) -> DecodedRows:
    """Like `decode_columns`, for those of `rows` that are `events[event_index]` among a source's events."""
    event = events[event_index]
    rivals = tuple(
        item for item in events if item.anonymous or event.anonymous or item.topic0 == event.topic0
    )
    index = rivals.index(event)
    program = compile_events(rivals, _get_paths(event, names))
    tokens = decode_rows(program, logs, rows)
    selected = np.flatnonzero(tokens.event_indexes == index)
    statuses = tokens.statuses[selected]
    columns = _ColumnBuilder(program, tokens, logs.data).build_columns(index, event, names, statuses)
    return DecodedRows(rows[selected], statuses, columns)


def _get_paths(event: Event, names: Collection[str] | None) -> tuple[tuple[int], ...]:
    return tuple((i,) for i, item in enumerate(event.parameters) if names is None or item.name in names)


class _ColumnBuilder:
    def __init__(self, program: Program, tokens: Tokens, data: Bytes) -> None:
        self._program = program
        self._tokens = tokens
        self._data = get_writable(data)

    def build_columns(
        self, event_index: int, event: Event, names: Collection[str] | None, statuses: Integers
    ) -> dict[str, pa.Array]:
        columns = {
            event.parameters[position].name: self._build_array(
                event.parameters[position], self._program.parameter_steps[event_index, position]
            )
            for (position,) in _get_paths(event, names)
        }
        is_decoded = statuses <= LOSSY
        if is_decoded.all():
            return columns
        value_indexes = pa.array(np.cumsum(is_decoded) - 1, mask=~is_decoded)
        return {name: column.take(value_indexes) for name, column in columns.items()}

    def _build_array(self, parameter: Parameter, step: int) -> pa.Array:
        """Return all values of `step`, in token order."""
        steps = self._program.steps
        kind = steps[step, layout.KIND]
        if kind == layout.TUPLE:
            fields = []
            step += 1
            for component in parameter.components:
                fields.append(self._build_array(component, step))
                step = max(step, steps[step, layout.PARTNER]) + 1
            return pa.StructArray.from_arrays(fields, [item.name for item in parameter.components])
        token_indexes = np.flatnonzero(self._tokens.steps == step)
        limbs = self._tokens.words.view(np.int64).reshape(-1, 4)
        if not is_hashed(parameter) and (array := split_array(parameter)):
            offsets = np.concatenate([[0], np.cumsum(limbs[token_indexes, 1])])
            return pa.LargeListArray.from_arrays(offsets, self._build_array(array[0], step + 1))
        if kind == layout.BOOLEAN:
            return pa.array(limbs[token_indexes, 3] != 0)
        integer_format = get_integer_format(parameter.type)
        if integer_format and integer_format[1] <= 64 and not integer_format[2]:
            values = limbs[token_indexes, 3].byteswap()
            return pa.array(values.view(np.uint64) if parameter.type == "uint64" else values)
        size = len(token_indexes) * MAX_WORD_TEXT_SIZE + OUTPUT_SLACK
        if kind >= layout.BYTES:
            size += 3 * int(limbs[token_indexes, 1].sum())
        text, offsets = np.empty(size, np.uint8), np.zeros(len(token_indexes) + 1, np.int64)
        _write_values(text, offsets, steps, int(step), token_indexes, self._tokens.words, self._data)
        return build_text_array(offsets, text[: offsets[-1]])


def build_validity(is_valid: NDArray[np.bool_]) -> pa.Buffer | None:
    return None if is_valid.all() else pa.py_buffer(np.packbits(is_valid, bitorder="little"))


def build_text_array(offsets: Integers, text: Bytes, validity: pa.Buffer | None = None) -> pa.Array:
    buffers = [validity, pa.py_buffer(offsets), pa.py_buffer(text)]
    return pa.Array.from_buffers(pa.large_string(), len(offsets) - 1, buffers)


def build_error_column(statuses: Integers) -> pa.Array:
    if (statuses <= LOSSY).all():
        return pa.nulls(len(statuses), pa.string())
    return _ERROR_TEXTS.take(statuses)


def wrap_fixed_binary(column: Bytes) -> pa.Array:
    """Return the rows of a two-dimensional array as binary values, without a copy."""
    return pa.Array.from_buffers(pa.binary(column.shape[1]), len(column), [None, pa.py_buffer(column)])


def build_hex_array(source: Bytes, starts: Integers, stops: Integers) -> pa.Array:
    """Return `source[starts[i]:stops[i]]` as 0x-prefixed hex text."""
    offsets = np.zeros(len(starts) + 1, np.int64)
    text = np.empty(2 * int((stops - starts).sum() + len(starts)) + OUTPUT_SLACK, np.uint8)
    _write_hex_values(text, offsets, get_writable(source.reshape(-1)), starts, stops)
    return build_text_array(offsets, text[: offsets[-1]])


@nonallocating_kernel
def _write_hex_values(
    text: Bytes, offsets: Integers, source: Bytes, starts: Integers, stops: Integers
) -> None:
    output = get_address(text)
    for index in range(len(starts)):
        output = write_hex(output, get_address(source) + starts[index], stops[index] - starts[index])
        offsets[index + 1] = output - get_address(text)


@nonallocating_kernel
def _write_values(
    text: Bytes,
    offsets: Integers,
    steps: Integers,
    step: int,
    token_indexes: Integers,
    words: Bytes,
    data: Bytes,
) -> None:
    output = get_address(text)
    for index in range(len(token_indexes)):
        word = get_address(words) + token_indexes[index] * WORD_SIZE
        output = write_value(output, steps, step, word, get_address(data), False)
        offsets[index + 1] = output - get_address(text)
