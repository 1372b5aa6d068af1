"""The exact test of decoded rows against an event filter."""

import struct

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import MAX_TOPIC_COUNT, LogBatch, columns
from chainfill.model.logs.block_timestamps import UNKNOWN_TIMESTAMP
from chainfill.model.logs.gather import get_column_address
from chainfill.query.filters import EventFilter, ValueSet
from chainfill.runtime.jit import kernel, subroutine
from chainfill.runtime.memory import WORD_SIZE, get_address, load8, load64, load_big_endian, store64
from chainfill.storage.format.decoder import MAX_INTEGER

_TESTS = struct.Struct("=Qqqq")
"""The source mask, the lowest and the highest timestamp, and the lowest number of topics."""
_VALUE_TEST = struct.Struct("5q")
"""A column, its bytes per row, the value's offset in them and its size, and the number of sorted values."""
_TESTS_SIZE, _VALUE_TEST_SIZE = _TESTS.size, _VALUE_TEST.size


@subroutine
def _contains_value(values: int, count: int, size: int, value: int) -> bool:
    low, high = 0, count
    while low < high:
        middle, order = low + high >> 1, 0
        for start in range(0, size, 8):
            offset = min(start, size - 8)
            left, right = load_big_endian(values + size * middle + offset), load_big_endian(value + offset)
            if left != right:
                order = -1 if np.uint64(left) < np.uint64(right) else 1
                break
        if order == 0:
            return True
        low, high = (middle + 1, high) if order < 0 else (low, middle)
    return False


@kernel
def _test_columns(descriptor: bytes, encoded_tests: bytes, masks: NDArray[np.uint64]) -> tuple[int, bool]:
    """Fill `masks`. Return how many are non-zero, and whether all equal those of the batch."""
    logs, tests = get_address(descriptor), get_address(encoded_tests)
    count, is_unchanged = 0, True
    for row in range(len(masks)):
        stored_mask = load64(get_column_address(logs, columns.SOURCE_MASK) + 8 * row)
        timestamp = load64(get_column_address(logs, columns.BLOCK_TIMESTAMP) + 8 * row)
        # A row without a timestamp passes, and the scanner then waits for it.
        is_match = (timestamp >= load64(tests + 8) or timestamp == UNKNOWN_TIMESTAMP) and timestamp <= load64(
            tests + 16
        )
        # As in eth_getLogs, a wildcard still needs a topic at its position.
        is_match &= load8(get_column_address(logs, columns.TOPIC_COUNT) + row) >= load64(tests + 24)
        test = tests + _TESTS_SIZE
        while is_match and test < tests + len(encoded_tests):
            value = get_column_address(logs, load64(test)) + load64(test + 8) * row + load64(test + 16)
            size, value_count = load64(test + 24), load64(test + 32)
            is_match = _contains_value(test + _VALUE_TEST_SIZE, value_count, size, value)
            test += _VALUE_TEST_SIZE + size * value_count
        mask = stored_mask & load64(tests) if is_match else 0
        store64(get_address(masks) + 8 * row, mask)
        count += mask != 0
        is_unchanged &= mask == stored_mask
    return count, is_unchanged


def _encode_values(values: ValueSet | None, column: int, size: int, offset: int = 0) -> bytes:
    if not values:
        return b""
    return _VALUE_TEST.pack(column, columns.STRIDES[column], offset, size, len(values.values)) + values.data


def _clamp_time(time: int | None, default: int) -> int:
    return default if time is None else max(-MAX_INTEGER, min(time, MAX_INTEGER))


def _match_rows(logs: LogBatch, event_filter: EventFilter) -> tuple[NDArray[np.uint64], int, bool]:
    from_time, to_time = (
        _clamp_time(event_filter.from_time, -MAX_INTEGER),
        _clamp_time(event_filter.to_time, MAX_INTEGER),
    )
    tests = _TESTS.pack(event_filter.source_mask, from_time, to_time, len(event_filter.topics))
    tests += _encode_values(event_filter.addresses, columns.ADDRESS, 20)
    tests += _encode_values(event_filter.transaction_hashes, columns.TRANSACTION_HASH, WORD_SIZE)
    for position, values in enumerate(event_filter.topics[:MAX_TOPIC_COUNT]):
        tests += _encode_values(values, columns.TOPICS, WORD_SIZE, WORD_SIZE * position)
    masks = np.empty(len(logs), np.uint64)
    count, is_unchanged = _test_columns(logs.descriptor, tests, masks)
    if event_filter.event_tests is not None and count:
        return masks, event_filter.get_event_matcher().clear_rejected_sources(logs, masks), False
    return masks, count, is_unchanged


def match_logs(logs: LogBatch, event_filter: EventFilter) -> NDArray[np.uint64]:
    """Return the sources under which each row passes. Masks have the bit order of the filter's definition."""
    return _match_rows(logs, event_filter)[0]


def filter_logs(logs: LogBatch, event_filter: EventFilter) -> LogBatch:
    """Keep the rows and source bits that pass, so that a row is decoded with the names that were tested."""
    masks, count, is_unchanged = _match_rows(logs, event_filter)
    if count < len(masks):
        return logs.select(masks)
    return logs if is_unchanged else logs.with_source_mask(masks)
