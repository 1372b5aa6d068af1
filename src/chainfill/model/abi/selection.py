"""Selects logs by event or argument value, and extracts the addresses that they announce."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from chainfill.model.abi.arguments import ArgumentPath, Operator, encode_operands, get_parameter
from chainfill.model.abi.decoder import AMBIGUOUS, Bytes, Integers, decode_rows
from chainfill.model.abi.model import Event, Parameter
from chainfill.model.abi.program import compile_events
from chainfill.model.abi.types import get_base_type, get_integer_format, get_value_slice, is_hashed
from chainfill.model.logs import LogBatch


def identify_events(
    logs: LogBatch, rows: Integers, events: Sequence[Event]
) -> tuple[Integers, NDArray[np.bool_]]:
    """Return, per row, its event's index among the `events` of one source or -1, and whether several fit."""
    tokens = decode_rows(compile_events(tuple(events), ()), logs, rows)
    return tokens.event_indexes, tokens.statuses == AMBIGUOUS


def extract_addresses(
    logs: LogBatch, rows: Integers, event: Event, path: ArgumentPath
) -> tuple[Integers, Bytes]:
    """Return each address at `path` with its row in `logs`. A row that does not decode has none."""
    row_indexes, words = extract_words(logs, rows, event, path)
    return np.asarray(rows, np.int64)[row_indexes], np.ascontiguousarray(words[:, 12:])


def compare_argument(
    logs: LogBatch, rows: Integers, event: Event, path: ArgumentPath, operator: Operator, texts: Sequence[str]
) -> NDArray[np.bool_]:
    """Tell for each row whether its value at `path`, or any element, compares true with any of `texts`."""
    parameter = get_parameter(event, path)
    operands = encode_operands(parameter, operator, texts)
    row_indexes, words = extract_words(logs, rows, event, path)
    if get_base_type(parameter) in ("bytes", "string") and not is_hashed(parameter):
        matches = _compare_contents(logs.data, words, operands)
    else:
        values = _build_sort_keys(words, parameter)
        bounds = _build_sort_keys(np.frombuffer(b"".join(operands), np.uint8).reshape(-1, 32), parameter)
        if operator == "eq" and len(operands) == 1:
            matches = values == bounds
        elif operator == "eq" or not operands:
            matches = np.isin(values, bounds)
        else:
            bounds.sort()
            matches = values >= bounds[0] if operator == "gte" else values <= bounds[-1]
    result = np.zeros(len(rows), np.bool_)
    result[row_indexes[matches]] = True
    return result


def extract_words(logs: LogBatch, rows: Integers, event: Event, path: ArgumentPath) -> tuple[Integers, Bytes]:
    """Return the words of the tokens at `path`, and for each its index in `rows`."""
    program = compile_events((event,), (path,))
    tokens = decode_rows(program, logs, rows)
    token_indexes = np.flatnonzero(tokens.steps == program.value_steps[0, path])
    return tokens.find_rows(token_indexes), tokens.get_words(token_indexes)


def _build_sort_keys(words: Bytes, parameter: Parameter) -> NDArray[np.bytes_]:
    """Return byte strings of one length that compare as the values do."""
    keys = words[:, get_value_slice(parameter)].copy()
    integer_format = get_integer_format(get_base_type(parameter))
    if integer_format and integer_format[0]:
        keys[:, 0] ^= 0x80
    return keys.view(f"S{keys.shape[1]}").reshape(-1)


def _compare_contents(data: Bytes, words: Bytes, operands: Sequence[bytes]) -> NDArray[np.bool_]:
    starts, lengths = words.view(np.int64)[:, :2].T
    matches = np.zeros(len(words), np.bool_)
    for operand in operands:
        candidates = np.flatnonzero(lengths == len(operand))
        if len(candidates):
            contents = np.lib.stride_tricks.sliding_window_view(data, len(operand))[starts[candidates]]
            matches[candidates] |= (contents == np.frombuffer(operand, np.uint8)).all(axis=1)
    return matches
