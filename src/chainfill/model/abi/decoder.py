"""The one ABI decoder: it validates logs and lists their values as tokens.

JSON, Arrow columns, filters and child discovery all read tokens, so they agree on every log.
A token is a step of the program and a 32-byte word. The word is the value itself, or two native
integers: the position in the data and the length of a string, bytes or array.
"""

import threading
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.model.abi import program as layout
from chainfill.model.abi.program import Program
from chainfill.model.abi.types import MAX_TYPE_DEPTH, WORD_SIZE
from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch
from chainfill.model.logs.columns import DATA, DATA_OFFSETS, TOPIC_COUNT, TOPICS
from chainfill.model.logs.gather import get_column_address
from chainfill.runtime.jit import inline_subroutine, kernel, subroutine
from chainfill.runtime.memory import (
    Address,
    copy_bytes,
    get_address,
    load8,
    load64,
    load_big_endian,
    store64,
)

Bytes = NDArray[np.uint8]
Integers = NDArray[np.int64]

# The status of a row, best first. Up to LOSSY it has tokens.
EXACT, TRAILING_DATA, LOSSY = 0, 1, 2
"""LOSSY: the values omit dirty padding or invalid UTF-8, so the API adds the raw log."""
ERROR_MESSAGES = {
    (OUT_OF_RANGE := 3): "an integer or bool is outside the range of its type",
    (SHORT_DATA := 4): "the data is too short for the parameters of the event",
    (BAD_OFFSET := 5): "an offset in the data is out of bounds",
    (OVERLAPPING_VALUES := 6): "offsets in the data refer to the same bytes too many times",
    (AMBIGUOUS := 7): "the log fits several events of the source; list only the right one in `events`",
    (WRONG_TOPIC_COUNT := 8): "the number of topics does not match the indexed parameters of the event",
    (UNKNOWN_EVENT := 9): "the first topic is not that of a declared event",
}
TOKENS_FULL = -1
_OVERSIZE = 1 << 36
"""Stands for every larger offset or length. Its product with an element size fits 64 bits."""


Workspace = tuple[Integers, Integers, Bytes]
"""The decoder's stack, and the steps and the words of its tokens."""


def create_workspace(token_capacity: int) -> Workspace:
    stack = np.empty((MAX_TYPE_DEPTH + 1, 4), np.int64)
    return stack, np.empty(token_capacity, np.int64), np.empty(token_capacity * WORD_SIZE, np.uint8)


class _RowWorkspace(threading.local):
    def __init__(self) -> None:
        self.arrays = create_workspace(1024)


row_workspace = _RowWorkspace()
"""For one kernel call that decodes a row at a time."""


class Tokens(NamedTuple):
    event_indexes: Integers
    """Per row, the index among all events of the program, or -1."""
    statuses: Integers
    offsets: Integers
    """Row i has the tokens `offsets[i]:offsets[i + 1]`."""
    steps: Integers
    words: Bytes
    """32 bytes per token."""

    def get_words(self, token_indexes: Integers) -> Bytes:
        return self.words.reshape(-1, WORD_SIZE).take(token_indexes, axis=0)

    def find_rows(self, token_indexes: Integers) -> Integers:
        """Return the row that each token belongs to."""
        return np.arange(len(self.statuses)).repeat(self.offsets[1:] - self.offsets[:-1])[token_indexes]


def decode_rows(program: Program, logs: LogBatch, rows: Integers, groups: Integers | None = None) -> Tokens:
    """Decode `logs` at `rows`. `groups` gives each row's group of events and defaults to the first."""
    rows = np.array(rows, np.int64)
    groups = np.zeros(len(rows), np.int64) if groups is None else groups
    if np.count_nonzero(rows.view(np.uint64) >= len(logs)):
        raise IndexError(f"rows are outside a batch of {len(logs)} logs")
    capacity = len(rows) * min(program.max_recorded_steps, 16) + 64
    tokens = Tokens(
        np.empty(len(rows), np.int64),
        np.empty(len(rows), np.int64),
        np.zeros(len(rows) + 1, np.int64),
        np.empty(capacity, np.int64),
        np.empty(capacity * WORD_SIZE, np.uint8),
    )
    stack, tables = row_workspace.arrays[0], program.tables
    columns = (logs.topic_count, logs.topics, logs.data_offsets, get_writable(logs.data))
    done_count = 0
    while True:
        done_count = _decode_rows(tables, columns, rows, groups, done_count, stack, tokens[:])
        if done_count == len(rows):
            token_count = tokens.offsets[-1]
            return tokens._replace(
                steps=tokens.steps[:token_count], words=tokens.words[: token_count * WORD_SIZE]
            )
        tokens = tokens._replace(steps=np.tile(tokens.steps, 2), words=np.tile(tokens.words, 2))


def get_writable(array: Bytes) -> Bytes:
    """Copy a read-only array, for which Numba would compile each kernel again."""
    return array if array.flags.writeable else array.copy()


@kernel
def _decode_rows(
    tables: tuple[Integers, Integers, Integers],
    columns: tuple[Bytes, Bytes, Integers, Bytes],
    rows: Integers,
    groups: Integers,
    first_index: int,
    stack: Integers,
    tokens: tuple[Integers, Integers, Integers, Integers, Bytes],
) -> int:
    """Decode from `rows[first_index]` on. Return the index at which the token arrays were full."""
    topic_counts, all_topics, data_offsets, data = columns
    event_indexes, statuses, token_offsets, token_steps, word_array = tokens
    workspace = stack, token_steps, word_array
    for index in range(first_index, len(rows)):
        row = rows[index]
        topics = get_address(all_topics) + row * MAX_TOPIC_COUNT * WORD_SIZE
        row_data = get_address(data), data_offsets[row], data_offsets[row + 1]
        event, status, token_stop = decode_row(
            tables, groups[index], topic_counts[row], topics, row_data, workspace, token_offsets[index]
        )
        if status == TOKENS_FULL:
            return index
        event_indexes[index], statuses[index], token_offsets[index + 1] = event, status, token_stop
    return len(rows)


@inline_subroutine
def decode_row(
    tables: tuple[Integers, Integers, Integers],
    group: int,
    topic_count: int,
    topics: Address,
    data: tuple[Address, int, int],
    workspace: Workspace,
    first_token: int,
) -> tuple[int, int, int]:
    """Return the index of the log's event or -1, its status or `TOKENS_FULL`, and the end of its tokens.

    `data` is an address, and the offsets of the log's data from it.
    """
    steps, events, group_offsets = tables
    stack, token_steps, word_array = workspace
    token_words = get_address(word_array)
    stop_event, best_rank, best_event = group_offsets[group + 1], 3, -1
    for event in range(group_offsets[group], stop_event):
        rank = _rank_event(events, event, topic_count, topics)
        if rank < best_rank:
            best_rank, best_event = rank, event
    if best_rank >= 2:
        return best_event, UNKNOWN_EVENT if best_rank == 3 else WRONG_TOPIC_COUNT, first_token
    best_status, token_count, is_ambiguous = WRONG_TOPIC_COUNT, first_token, False
    for event in range(best_event, stop_event):
        if _rank_event(events, event, topic_count, topics) != best_rank:
            continue
        # A later candidate is decoded behind the best one so far, and moved if it wins.
        step = events[event, layout.FIRST_STEP]
        status, token_stop = _decode_event(
            steps, step, topics, data[0], data[1], data[2], stack, token_steps, token_words, token_count
        )
        if status == TOKENS_FULL:
            return -1, TOKENS_FULL, first_token
        if status < best_status:
            best_status, best_event, is_ambiguous = status, event, False
            token_count = _move_tokens(token_steps, token_words, token_count, token_stop, first_token)
        elif status == best_status:
            is_ambiguous = status <= LOSSY
    best_status = AMBIGUOUS if is_ambiguous else best_status
    return best_event, best_status, token_count if best_status <= LOSSY else first_token


@inline_subroutine
def decode_batch_row(
    tables: tuple[Integers, Integers, Integers], group: int, logs: Address, row: int, workspace: Workspace
) -> tuple[int, int, int]:
    """`decode_row` for the batch with the descriptor `logs`. The tokens start at 0."""
    offsets = get_column_address(logs, DATA_OFFSETS) + 8 * row
    data = get_column_address(logs, DATA), load64(offsets), load64(offsets + 8)
    topics = get_column_address(logs, TOPICS) + row * MAX_TOPIC_COUNT * WORD_SIZE
    topic_count = load8(get_column_address(logs, TOPIC_COUNT) + row)
    return decode_row(tables, group, topic_count, topics, data, workspace, 0)


@kernel
def are_regular_logs(
    tables: tuple[Integers, Integers], checked_words: Integers, columns: tuple[Bytes, Bytes, Integers, Bytes]
) -> bool:
    """Tell whether all logs have exactly the topics and the data size of the program's only event.

    `checked_words` has the step and the data offset of each word whose padding must be clean too.
    """
    steps, events = tables
    topic_counts, all_topics, data_offsets, data = columns
    data_size = steps[events[0, layout.FIRST_STEP], layout.ELEMENT_SIZE]
    for row in range(len(topic_counts)):
        topics = get_address(all_topics) + row * MAX_TOPIC_COUNT * WORD_SIZE
        start, stop = data_offsets[row], data_offsets[row + 1]
        if (
            _rank_event(events, 0, topic_counts[row], topics)
            or start != row * data_size
            or stop - start != data_size
        ):
            return False
        for index in range(len(checked_words)):
            step, offset = checked_words[index, 0], checked_words[index, 1]
            topic = steps[step, layout.TOPIC]
            word = topics + topic * WORD_SIZE if topic >= 0 else get_address(data) + start + offset
            if _has_dirty_padding(steps, step, word):
                return False
    return True


@inline_subroutine
def _rank_event(events: Integers, event: int, topic_count: int, topics: Address) -> int:
    """Return 0 if topic0 and the topic count match, 1 if an anonymous event's count does, 2 for topic0."""
    has_topic_count = events[event, layout.TOPIC_COUNT] == topic_count
    if events[event, layout.ANONYMOUS]:
        return 1 if has_topic_count else 3
    for limb in range(4):
        if load64(topics + 8 * limb) != events[event, layout.TOPIC0 + limb]:
            return 3
    return 0 if has_topic_count else 2


@inline_subroutine
def _move_tokens(token_steps: Integers, token_words: Address, start: int, stop: int, target: int) -> int:
    if start != target:
        for index in range(stop - start):
            token_steps[target + index] = token_steps[start + index]
            copy_bytes(
                token_words + (target + index) * WORD_SIZE, token_words + (start + index) * WORD_SIZE, 32
            )
    return target + stop - start


@inline_subroutine
def _decode_event(
    steps: Integers,
    step: int,
    topics: Address,
    data: Address,
    start: int,
    stop: int,
    stack: Integers,
    token_steps: Integers,
    token_words: Address,
    token: int,
) -> tuple[int, int]:
    """Run the steps of one event over `data[start:stop]`. Return the status and the next free token."""
    # The innermost tuple or array: where it starts, the next head, the end of the heads, elements left.
    # All its heads are checked against `stop` on entry, so reading one needs no further check.
    base, cursor, heads_stop, remaining = start, start, start, 0
    depth = 0
    # An encoder writes each byte once. Offsets that share bytes could multiply the output without limit.
    budget = 4 * (stop - start) + 1024
    read_stop = start
    is_lossy = False
    while True:
        kind = steps[step, layout.KIND]
        if kind == layout.ARRAY_END and remaining > 1:
            remaining -= 1
            step = steps[step, layout.MATCHING_STEP] + 1
            continue
        if token == len(token_steps):
            return TOKENS_FULL, token
        token_steps[token] = step
        word = token_words + token * WORD_SIZE
        token += steps[step, layout.RECORDED]

        if kind <= layout.HEX:
            topic = steps[step, layout.TOPIC]
            source = topics + topic * WORD_SIZE if topic >= 0 else data + cursor
            cursor += WORD_SIZE * (topic < 0)
            copy_bytes(word, source, 32)
            if _has_dirty_padding(steps, step, source):
                if kind != layout.HEX:
                    return OUT_OF_RANGE, token
                is_lossy = True
        elif kind >= layout.TUPLE_END:
            depth -= 1
            if depth == 0:
                return LOSSY if is_lossy else TRAILING_DATA if stop - read_stop >= WORD_SIZE else EXACT, token
            base, cursor = stack[depth, 0], stack[depth, 1]
            heads_stop, remaining = stack[depth, 2], stack[depth, 3]
        else:
            position, count = cursor, steps[step, layout.COUNT]
            if steps[step, layout.DYNAMIC]:
                position = base + _read_size(data + cursor)
                cursor += WORD_SIZE
                if position < heads_stop or position + WORD_SIZE > stop:
                    return BAD_OFFSET, token
                if count < 0:
                    count = _read_size(data + position)
                    position += WORD_SIZE
                budget -= count * steps[step, layout.ELEMENT_SIZE]
            else:
                cursor += count * steps[step, layout.ELEMENT_SIZE]
            value_stop = position + count * steps[step, layout.ELEMENT_SIZE]
            if value_stop > stop:
                return SHORT_DATA, token
            if budget < 0:
                return OVERLAPPING_VALUES, token
            read_stop = max(read_stop, value_stop)
            store64(word, position)
            store64(word + 8, count)
            if kind == layout.STRING:
                is_lossy |= not _is_utf8(data + position, data + value_stop)
            elif kind != layout.BYTES:
                stack[depth, 0], stack[depth, 1] = base, cursor
                stack[depth, 2], stack[depth, 3] = heads_stop, remaining
                depth += 1
                base, cursor, heads_stop, remaining = position, position, value_stop, count
                if count == 0:
                    step = steps[step, layout.MATCHING_STEP] - 1
        step += 1


@inline_subroutine
def _has_dirty_padding(steps: Integers, step: int, word: Address) -> bool:
    sign = load_big_endian(word) >> 63 if steps[step, layout.KIND] == layout.SIGNED else 0
    dirty_bits = 0
    for limb in range(4):
        dirty_bits |= (load64(word + 8 * limb) ^ sign) & steps[step, layout.PADDING_MASK + limb]
    return dirty_bits != 0


@inline_subroutine
def _read_size(word: Address) -> int:
    high_bits = load64(word) | load64(word + 8) | load64(word + 16)
    size = load_big_endian(word + 24)
    return size if high_bits == 0 and 0 <= size < _OVERSIZE else _OVERSIZE


@subroutine
def _is_utf8(position: Address, stop: Address) -> bool:
    while position < stop:
        size = measure_character(position, stop)
        if size < 0:
            return False
        position += size
    return True


@subroutine
def measure_character(position: Address, stop: Address) -> int:
    """Return the size of the UTF-8 character at `position`, or minus the bytes that one U+FFFD replaces."""
    lead = load8(position)
    if lead < 0x80:
        return 1
    if not 0xC2 <= lead <= 0xF4:
        return -1
    size = 2 if lead < 0xE0 else 3 if lead < 0xF0 else 4
    # The second byte's range excludes overlong forms, surrogates and values above U+10FFFF.
    low = 0xA0 if lead == 0xE0 else 0x90 if lead == 0xF0 else 0x80
    high = 0x9F if lead == 0xED else 0x8F if lead == 0xF4 else 0xBF
    for offset in range(1, size):
        if position + offset >= stop or not low <= load8(position + offset) <= high:
            return -offset
        low, high = 0x80, 0xBF
    return size
