"""Decodes the logs of one event to typed Arrow columns."""

from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from chainfill.model.abi import program as layout
from chainfill.model.abi.bignum import build_bignum_array
from chainfill.model.abi.decoder import (
    ERROR_MESSAGES,
    LOSSY,
    Bytes,
    Integers,
    Tokens,
    are_regular_logs,
    decode_rows,
    get_writable,
)
from chainfill.model.abi.model import Event, Parameter
from chainfill.model.abi.program import compile_events
from chainfill.model.abi.text import MAX_WORD_TEXT_SIZE, OUTPUT_SLACK, write_hex, write_value
from chainfill.model.abi.types import WORD_SIZE, get_integer_format, is_hashed, split_array
from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch
from chainfill.runtime.jit import kernel
from chainfill.runtime.memory import get_address

_ERROR_TEXTS = pa.array([ERROR_MESSAGES.get(status) for status in range(max(ERROR_MESSAGES) + 1)])


class DecodedRows(NamedTuple):
    rows: Integers
    """The rows of the batch that are the event, whether or not they decode."""
    statuses: Integers
    columns: dict[str, pa.Array]


class FlatWord(NamedTuple):
    """A parameter that is one word."""

    is_topic: bool
    position: int
    """Among the topics, or among the words of the data."""
    checked_mask: bytes
    """The log does not decode unless these bits are zero, or equal to the sign."""
    is_signed: bool


class ColumnDecoder:
    """Decodes the logs of one event of a source, with a null where a log does not decode. Thread-safe.

    Integers of up to 64 bits are int64 or uint64, and wider ones are decimal text, so all are exact.
    """

    def __init__(
        self, events: Sequence[Event], event: Event, names: Collection[str] | None, use_bignum: bool = False
    ) -> None:
        """`events` are all of the source. `use_bignum` gives integers above 64 bits DuckDB's type."""
        candidates = tuple(
            item for item in events if item.anonymous or event.anonymous or item.topic0 == event.topic0
        )
        self._event_index = candidates.index(event)
        self._parameters = {
            position: item
            for position, item in enumerate(event.parameters)
            if names is None or item.name in names
        }
        self.is_only_candidate = len(candidates) == 1 and not event.anonymous
        """Its first topic identifies each log of the event."""
        self._use_bignum = use_bignum
        self.program = compile_events(candidates, tuple((position,) for position in self._parameters))
        steps = self.program.steps
        self._is_flat = len(candidates) == 1 and bool((steps[1:-1, layout.KIND] <= layout.HEX).all())
        """Each parameter is one word."""
        self._data_words = np.cumsum(steps[:, layout.TOPIC] < 0) - 2
        """By step of a flat event, the index of its word in the data."""
        checked = np.flatnonzero(
            (steps[:, layout.KIND] < layout.HEX) & steps[:, layout.PADDING_MASK :].any(1)
        )
        self._checked_words = np.column_stack([checked, WORD_SIZE * self._data_words[checked]])

    def decode_regular_logs(self, logs: LogBatch) -> dict[str, pa.Array] | None:
        """Read the words in place, without tokens. None unless every log is a flat event that decodes."""
        data, steps, rows = get_writable(logs.data), self.program.steps, np.arange(len(logs))
        columns = logs.topic_count, logs.topics, logs.data_offsets, data
        if not (
            self._is_flat and are_regular_logs((steps, self.program.events), self._checked_words, columns)
        ):
            return None
        arrays = {}
        for position, parameter in self._parameters.items():
            step = self.program.parameter_steps[0, position]
            if (topic := steps[step, layout.TOPIC]) >= 0:
                words, indexes = logs.topics.reshape(-1), rows * MAX_TOPIC_COUNT + topic
            else:
                words, indexes = data, rows * self._data_words[-1] + self._data_words[step]
            arrays[parameter.name] = self._build_values(words, indexes, data, parameter, step)
        return arrays

    def list_flat_words(self) -> list[FlatWord] | None:
        """Return one for each of the decoder's parameters, or None unless the event is flat."""
        words = []
        for position in self._parameters if self._is_flat else ():
            step = self.program.steps[index := self.program.parameter_steps[0, position]]
            topic, kind = int(step[layout.TOPIC]), step[layout.KIND]
            mask = step[layout.PADDING_MASK :].tobytes() if kind < layout.HEX else b""
            word_index = topic if topic >= 0 else int(self._data_words[index])
            words.append(FlatWord(topic >= 0, word_index, mask, kind == layout.SIGNED))
        return words if self._is_flat else None

    def build_flat_column(self, position: int, words: Bytes, rows: Integers) -> pa.Array:
        """Return the values of one parameter, from its words in logs that decode."""
        step, words = self.program.parameter_steps[0, position], words.reshape(-1)
        return self._build_values(words, rows, words, self._parameters[position], step)

    def decode(self, logs: LogBatch, rows: Integers) -> DecodedRows:
        """Decode those of `rows` that the API labels with the event."""
        tokens = decode_rows(self.program, logs, rows)
        is_event = tokens.event_indexes == self._event_index
        statuses = tokens.statuses[is_event]
        return DecodedRows(rows[is_event], statuses, self._build_columns(tokens, logs.data, statuses))

    def _build_columns(self, tokens: Tokens, data: Bytes, statuses: Integers) -> dict[str, pa.Array]:
        columns = {
            parameter.name: self._build_array(
                tokens,
                get_writable(data),
                parameter,
                self.program.parameter_steps[self._event_index, position],
            )
            for position, parameter in self._parameters.items()
        }
        is_decoded = statuses <= LOSSY
        if is_decoded.all():
            return columns
        value_indexes = pa.array(np.cumsum(is_decoded) - 1, mask=~is_decoded)
        return {name: column.take(value_indexes) for name, column in columns.items()}

    def _build_array(self, tokens: Tokens, data: Bytes, parameter: Parameter, step: int) -> pa.Array:
        """Return all values of `step`, in token order."""
        steps = self.program.steps
        kind = steps[step, layout.KIND]
        if kind == layout.TUPLE:
            fields = []
            step += 1
            for component in parameter.components:
                fields.append(self._build_array(tokens, data, component, step))
                step = max(step, int(steps[step, layout.MATCHING_STEP])) + 1
            return pa.StructArray.from_arrays(fields, [item.name for item in parameter.components])
        token_indexes = np.flatnonzero(tokens.steps == step)
        limbs = tokens.words.view(np.int64).reshape(-1, 4)
        if not is_hashed(parameter) and (array := split_array(parameter)):
            offsets = np.concatenate([[0], np.cumsum(limbs[token_indexes, 1])])
            return pa.LargeListArray.from_arrays(offsets, self._build_array(tokens, data, array[0], step + 1))
        return self._build_values(tokens.words, token_indexes, data, parameter, step)

    def _build_values(
        self, words: Bytes, token_indexes: Integers, data: Bytes, parameter: Parameter, step: int
    ) -> pa.Array:
        steps = self.program.steps
        kind = steps[step, layout.KIND]
        limbs = words[: len(words) // WORD_SIZE * WORD_SIZE].view(np.int64).reshape(-1, 4)
        if kind == layout.BOOLEAN:
            return pa.array(limbs[token_indexes, 3] != 0)
        signed, bits, decimals = get_integer_format(parameter.type) or (False, 0, 0)
        if bits and not decimals:
            if bits <= 64:
                values = limbs[token_indexes, 3].byteswap()
                return pa.array(values.view(np.uint64) if parameter.type == "uint64" else values)
            if self._use_bignum:
                return build_bignum_array(words, token_indexes, signed)
        size = len(token_indexes) * MAX_WORD_TEXT_SIZE + OUTPUT_SLACK
        if kind >= layout.BYTES:
            size += 3 * int(limbs[token_indexes, 1].sum())
        text, offsets = np.empty(size, np.uint8), np.zeros(len(token_indexes) + 1, np.int64)
        _write_values(text, offsets, steps, step, token_indexes, words, data)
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


def build_hex_array(
    source: Bytes, starts: Integers, sizes: Integers, validity: pa.Buffer | None = None
) -> pa.Array:
    """Return the `sizes[i]` bytes of `source` from `starts[i]` as 0x-prefixed hex text."""
    offsets = np.zeros(len(starts) + 1, np.int64)
    text = np.empty(2 * (int(sizes.sum()) + len(starts)) + OUTPUT_SLACK, np.uint8)
    _write_hex_values(text, offsets, get_writable(source.reshape(-1)), starts, sizes)
    return build_text_array(offsets, text[: offsets[-1]], validity)


@kernel
def _write_hex_values(
    text: Bytes, offsets: Integers, source: Bytes, starts: Integers, sizes: Integers
) -> None:
    output = get_address(text)
    for index in range(len(starts)):
        output = write_hex(output, get_address(source) + starts[index], sizes[index])
        offsets[index + 1] = output - get_address(text)


@kernel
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
