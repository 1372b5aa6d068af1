"""Selects logs by event or argument value, and extracts the addresses that they announce."""

import struct
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.abi import program as layout
from chainfill.model.abi.arguments import ArgumentPath, Operator, encode_operands, get_parameter
from chainfill.model.abi.decoder import (
    TOKENS_FULL,
    Bytes,
    Integers,
    Workspace,
    create_workspace,
    decode_batch_row,
    decode_rows,
    measure_character,
    row_workspace,
)
from chainfill.model.abi.model import Event
from chainfill.model.abi.program import compile_events, compile_groups
from chainfill.model.abi.types import WORD_SIZE
from chainfill.model.logs import LogBatch
from chainfill.model.logs.columns import DATA
from chainfill.model.logs.gather import get_column_address
from chainfill.runtime.jit import inline_subroutine, kernel, subroutine
from chainfill.runtime.memory import Address, count_trailing_zeros, get_address, load8, load64, store64

_OPERATORS: tuple[Operator, ...] = ("eq", "gte", "lte")
_RENDERED_EQUALITY = len(_OPERATORS)
"""The operator for operands with U+FFFD, which alone can equal a string that is not valid UTF-8."""
_TEST_HEADER = struct.Struct("4q")
"""An event's index, the step of an argument or -1, the operator, and the size of the operands that follow."""
_TEST_HEADER_SIZE = _TEST_HEADER.size
_REPLACEMENT = "\ufffd".encode()
_REPLACEMENT_SIZE, _REPLACEMENT_VALUE = len(_REPLACEMENT), int.from_bytes(_REPLACEMENT)


class ArgumentTest(NamedTuple):
    """True if the value at `path`, or any element, compares true with any of `texts`."""

    path: ArgumentPath
    operator: Operator
    texts: tuple[str, ...]


class EventMatcher:
    """Tells which sources identify a log as an accepted event, with arguments that pass its tests."""

    def __init__(
        self,
        groups: tuple[tuple[Event, ...], ...],
        accepted: Iterable[tuple[int, int, Sequence[ArgumentTest]]],
    ) -> None:
        """`groups` has each source's events. `accepted` has the index of a source, that of an event in it,
        and that event's tests."""
        accepted = list(accepted)
        paths = {test.path for *_, tests in accepted for test in tests}
        self._program = program = compile_groups(groups, tuple(sorted(paths)))
        parts = []
        for source_index, event_index, tests in accepted:
            event, index = (
                groups[source_index][event_index],
                program.group_offsets.item(source_index) + event_index,
            )
            if not tests:
                parts.append(_TEST_HEADER.pack(index, -1, 0, 0))
            for path, operator, texts in tests:
                operands = encode_operands(get_parameter(event, path), operator, texts)
                encoded = b"".join([len(item).to_bytes(8, "little") + item for item in operands])
                step = program.value_steps[index, path]
                code = _RENDERED_EQUALITY if "\ufffd" in "".join(texts) else _OPERATORS.index(operator)
                parts += _TEST_HEADER.pack(index, step, code, len(encoded)), encoded
        self._tests = b"".join(parts)

    def clear_rejected_sources(self, logs: LogBatch, masks: NDArray[np.uint64]) -> int:
        """`masks` has the sources to test for each row, and is changed. Return how many stay non-zero."""
        workspace, row, count = row_workspace.arrays, 0, 0
        while True:
            row, count = _match_rows(
                self._program.tables, self._tests, logs.descriptor, masks, row, count, workspace
            )
            if row == len(masks):
                return count
            workspace = create_workspace(4 * len(workspace[1]))


@subroutine
def _compare_bytes(left: Address, right: Address, size: int) -> int:
    for offset in range(size):
        if load8(left + offset) != load8(right + offset):
            return load8(left + offset) - load8(right + offset)
    return 0


@subroutine
def _is_rendered_as(value: Address, value_stop: Address, text: Address, text_stop: Address) -> bool:
    """Compare a stored string with valid UTF-8. Its invalid bytes count as U+FFFD, as in a response."""
    while value < value_stop:
        size = measure_character(value, value_stop)
        text_size = size if size > 0 else _REPLACEMENT_SIZE
        if text + text_size > text_stop:
            return False
        if size > 0:
            is_equal = _compare_bytes(value, text, size) == 0
        else:
            is_equal = load8(text) << 16 | load8(text + 1) << 8 | load8(text + 2) == _REPLACEMENT_VALUE
        if not is_equal:
            return False
        value, text = value + abs(size), text + text_size
    return text == text_stop


@inline_subroutine
def _test_value(steps: Integers, step: int, word: Address, data: Address, test: Address) -> bool:
    kind, operator = steps[step, layout.KIND], load64(test + 16)
    operand, stop = test + _TEST_HEADER_SIZE + 8, test + _TEST_HEADER_SIZE + load64(test + 24)
    while operand <= stop:
        size = load64(operand - 8)
        if kind == layout.STRING and operator == _RENDERED_EQUALITY:
            value = data + load64(word)
            order = 0 if _is_rendered_as(value, value + load64(word + 8), operand, operand + size) else 1
        elif kind > layout.HEX:
            order = 1 if size != load64(word + 8) else _compare_bytes(data + load64(word), operand, size)
        elif kind == layout.HEX:
            start = steps[step, layout.VALUE_START]
            order = _compare_bytes(word + start, operand + start, steps[step, layout.VALUE_SIZE])
        elif kind == layout.SIGNED and (load8(word) ^ load8(operand)) & 0x80:
            order = load8(operand) - load8(word)
        else:
            order = _compare_bytes(word, operand, size)
        if order == 0 or (operator == 1 and order > 0) or (operator == 2 and order < 0):
            return True
        operand += size + 8
    return False


@kernel
def _match_rows(
    tables: tuple[Integers, Integers, Integers],
    tests: bytes,
    descriptor: bytes,
    masks: NDArray[np.uint64],
    first_row: int,
    count: int,
    workspace: Workspace,
) -> tuple[int, int]:
    """Return the row at which the tokens were full or the end, and `count` plus the rows that passed."""
    logs, words = get_address(descriptor), get_address(workspace[2])
    data = get_column_address(logs, DATA)
    for row in range(first_row, len(masks)):
        remaining = mask = load64(get_address(masks) + 8 * row)
        while remaining:
            group = count_trailing_zeros(remaining)
            remaining &= remaining - 1
            event, status, token_count = -1, 0, 0
            if group < len(tables[2]) - 1:
                event, status, token_count = decode_batch_row(tables, group, logs, row, workspace)
            if status == TOKENS_FULL:
                return row, count
            test, is_accepted, has_failed = get_address(tests), False, False
            while test < get_address(tests) + len(tests):
                if load64(test) == event:
                    step = load64(test + 8)
                    is_accepted, has_passed = True, step < 0
                    for token in range(token_count):
                        if not has_passed and workspace[1][token] == step:
                            has_passed = _test_value(tables[0], step, words + token * WORD_SIZE, data, test)
                    has_failed |= not has_passed
                test += _TEST_HEADER_SIZE + load64(test + 24)
            if has_failed or not is_accepted:
                mask &= ~(1 << group)
        store64(get_address(masks) + 8 * row, mask)
        count += mask != 0
    return len(masks), count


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
    masks = np.zeros(len(logs), np.uint64)
    masks[rows] = 1
    matcher = EventMatcher(((event,),), [(0, 0, [ArgumentTest(path, operator, tuple(texts))])])
    matcher.clear_rejected_sources(logs, masks)
    is_match: NDArray[np.bool_] = masks[rows] != 0
    return is_match


def extract_words(logs: LogBatch, rows: Integers, event: Event, path: ArgumentPath) -> tuple[Integers, Bytes]:
    """Return the words of the tokens at `path`, and for each its index in `rows`."""
    program = compile_events((event,), (path,))
    tokens = decode_rows(program, logs, rows)
    token_indexes = np.flatnonzero(tokens.steps == program.value_steps[0, path])
    return tokens.find_rows(token_indexes), tokens.get_words(token_indexes)
