"""Compiles events to the tables that drive the decoder, so that one kernel serves every ABI.

An event is a sequence of steps, one per value and two per tuple or array, inside one root tuple.
"""

from collections.abc import Collection, Sequence
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from chainfill.model.abi.arguments import ArgumentPath, get_topic_index
from chainfill.model.abi.model import Event, Parameter
from chainfill.model.abi.types import (
    WORD_SIZE,
    get_head_size,
    get_integer_format,
    get_value_slice,
    is_dynamic,
    is_hashed,
    split_array,
)

# The kinds of step. Those up to HEX are one word.
UNSIGNED, SIGNED, BOOLEAN, HEX, BYTES, STRING, TUPLE, ARRAY, TUPLE_END, ARRAY_END = range(10)

# The columns of `Program.steps`.
KIND = 0
RECORDED = 1
"""Whether the step writes a token. Other steps only validate."""
TOPIC = 2
"""The topic that holds the value, or -1."""
DYNAMIC = 3
"""Whether the enclosing head holds an offset to the value."""
COUNT = 4
"""The number of elements: 1 for a tuple, -1 if the data says."""
ELEMENT_SIZE = 5
MATCHING_STEP = 6
"""The step at the other end of a tuple or array."""
VALUE_START, VALUE_SIZE = 7, 8
"""The significant bytes of a HEX word."""
DECIMALS = 9
KEY_START, KEY_SIZE = 10, 11
"""Where the JSON key is in `Program.text`."""
PADDING_MASK = 12
"""Four columns: the bits of the word that must be zero, or equal to the sign."""
STEP_COLUMN_COUNT = 16

# The columns of `Program.events`.
FIRST_STEP, TOPIC_COUNT, ANONYMOUS = 0, 1, 2
TOPIC0 = 3
"""Four columns."""

TEXT_PADDING = 32
"""Text is copied in whole vectors, so that many bytes after it must be readable."""


class Program:
    """The tables for some groups of events. A log is decoded as one of the events of its group."""

    def __init__(self, groups: Sequence[Sequence[Event]], paths: Collection[ArgumentPath] | None = None):
        """Only the values at or below `paths` are recorded; None records all."""
        self._paths = paths
        self._steps: list[list[int]] = []
        self._text = bytearray()
        self.value_steps: dict[tuple[int, ArgumentPath], int] = {}
        """By (event index, path): the step of the value or, in an array, of its innermost element."""
        self.parameter_steps: dict[tuple[int, int], int] = {}
        """By (event index, position): the first step of the parameter."""
        events = [event for group in groups for event in group]
        rows = [self._add_event(index, event) for index, event in enumerate(events)]
        self.events = np.array(rows, np.int64).reshape(-1, TOPIC0 + 4)
        self.group_offsets = np.cumsum([0, *map(len, groups)], dtype=np.int64)
        self.steps = np.array(self._steps, np.int64).reshape(-1, STEP_COLUMN_COUNT)
        self.tables = self.steps, self.events, self.group_offsets
        self.text = pad_text(self._text)
        self.max_recorded_steps = int(
            np.add.reduceat(self.steps[:, RECORDED], self.events[:, FIRST_STEP]).max() if events else 0
        )

    def _add_event(self, event_index: int, event: Event) -> list[int]:
        root = self._add_step(TUPLE, self._paths is None)
        self._steps[root][COUNT] = 1
        for position, parameter in enumerate(event.parameters):
            step = self.parameter_steps[event_index, position] = len(self._steps)
            self._add_value(event_index, parameter, (position,), has_key=True)
            if (topic_index := get_topic_index(event, position)) is None:
                self._steps[root][ELEMENT_SIZE] += get_head_size(parameter)
            else:
                self._steps[step][TOPIC] = topic_index
        self._add_end(root, TUPLE_END)
        return [root, event.topic_count, event.anonymous, *_split_word(event.topic0)]

    def _add_value(self, event_index: int, parameter: Parameter, path: ArgumentPath, has_key: bool) -> None:
        recorded = self._paths is None or any(path[: len(item)] == item for item in self._paths)
        index = self.value_steps[event_index, path] = self._add_step(HEX, recorded)
        step = self._steps[index]
        if has_key:
            step[KEY_START] = len(self._text)
            self._text += f'"{parameter.name}":'.encode()
            step[KEY_SIZE] = len(self._text) - step[KEY_START]
        if is_hashed(parameter):
            step[VALUE_SIZE] = WORD_SIZE
            return
        step[DYNAMIC] = is_dynamic(parameter)
        if array := split_array(parameter):
            element, length = array
            step[KIND], step[COUNT], step[ELEMENT_SIZE] = ARRAY, length or -1, get_head_size(element)
            self._add_value(event_index, element, path, has_key=False)
            self._add_end(index, ARRAY_END)
        elif parameter.components:
            step[KIND], step[COUNT] = TUPLE, 1
            step[ELEMENT_SIZE] = sum(map(get_head_size, parameter.components))
            for position, component in enumerate(parameter.components):
                self._add_value(event_index, component, (*path, position), has_key=True)
            self._add_end(index, TUPLE_END)
        elif parameter.type in ("bytes", "string"):
            step[KIND], step[COUNT], step[ELEMENT_SIZE] = (
                BYTES if parameter.type == "bytes" else STRING,
                -1,
                1,
            )
        else:
            _describe_word(step, parameter)

    def _add_step(self, kind: int, recorded: bool) -> int:
        step = [0] * STEP_COLUMN_COUNT
        step[KIND], step[RECORDED], step[TOPIC] = kind, recorded, -1
        self._steps.append(step)
        return len(self._steps) - 1

    def _add_end(self, first: int, kind: int) -> None:
        last = self._add_step(kind, bool(self._steps[first][RECORDED]))
        self._steps[first][MATCHING_STEP], self._steps[last][MATCHING_STEP] = last, first


def compile_events(events: tuple[Event, ...], paths: tuple[ArgumentPath, ...] | None) -> Program:
    """Return the program for one group of events."""
    return compile_groups((events,), paths)


@lru_cache(maxsize=1024)
def compile_groups(groups: tuple[tuple[Event, ...], ...], paths: tuple[ArgumentPath, ...] | None) -> Program:
    return Program(groups, paths)


def pad_text(text: bytes | bytearray) -> NDArray[np.uint8]:
    return np.frombuffer(bytearray(text) + bytes(TEXT_PADDING), np.uint8)


def _describe_word(step: list[int], parameter: Parameter) -> None:
    if integer_format := get_integer_format(parameter.type):
        signed, bits, step[DECIMALS] = integer_format
        step[KIND] = SIGNED if signed else UNSIGNED
        value_mask = (1 << (bits - signed)) - 1
    elif parameter.type == "bool":
        step[KIND], value_mask = BOOLEAN, 1
    else:
        start, stop, _ = get_value_slice(parameter).indices(WORD_SIZE)
        step[VALUE_START], step[VALUE_SIZE] = start, stop - start
        value_mask = int.from_bytes(b"\xff" * (stop - start) + bytes(WORD_SIZE - stop))
    step[PADDING_MASK:] = _split_word((~value_mask).to_bytes(WORD_SIZE + 1, signed=True)[1:])


def _split_word(word: bytes) -> list[int]:
    """Return the four integers that unaligned loads of `word` give."""
    return list(map(int, np.frombuffer(word, np.int64)))
