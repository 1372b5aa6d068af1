"""Kernels that hash and pair logs by their content: block number, transaction hash, address, topics, data."""

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs.batch import LogBatch
from chainfill.model.logs.columns import (
    ADDRESS,
    BLOCK_HASH,
    BLOCK_NUMBER,
    DATA,
    DATA_OFFSETS,
    LOG_INDEX,
    STRIDES,
    TOPIC_COUNT,
    TOPICS,
    TRANSACTION_HASH,
    TRANSACTION_INDEX,
)
from chainfill.model.logs.gather import get_column_address, get_row_count
from chainfill.runtime.jit import inline_subroutine, kernel, subroutine
from chainfill.runtime.memory import WORD_SIZE, get_address, load8, load64, multiply_wrapping, shift_right

HASH_MULTIPLIER = 0x5851F42D4C957F2D
_ADDRESS_SIZE, _TOPICS_SIZE = STRIDES[ADDRESS], STRIDES[TOPICS]


def hash_rows(logs: LogBatch, seed: int, includes_block_hash: bool) -> NDArray[np.int64]:
    values = np.empty(len(logs), np.int64)
    _hash_rows(logs.descriptor, seed, WORD_SIZE * includes_block_hash, values)
    return values


def pair_rows(logs: LogBatch, other: LogBatch, compares_transactions: bool = True) -> NDArray[np.int64]:
    """Return for each row of `logs` the first unused row of `other` with the same content, or -1."""
    matches = np.empty(len(logs), np.int64)
    buckets, links = np.empty(2 << len(other).bit_length(), np.int64), np.empty(len(other), np.int64)
    _pair_rows(logs.descriptor, other.descriptor, WORD_SIZE * compares_transactions, buckets, links, matches)
    return matches


def have_equal_rows(logs: LogBatch, other: LogBatch) -> bool:
    """Also compare the block hashes and the positions, but not the timestamps."""
    return len(logs) == len(other) and _have_equal_rows(logs.descriptor, other.descriptor)


@inline_subroutine
def _mix(state: int, value: int) -> int:
    """It is a bijection of each argument, so logs that differ in one word never collide."""
    product = multiply_wrapping(state ^ value, HASH_MULTIPLIER)
    return product ^ shift_right(product, 29)


@inline_subroutine
def _mix_bytes(state: int, start: int, size: int) -> int:
    for address in range(start, start + size - 7, 8):
        state = _mix(state, load64(address))
    for address in range(start + (size & -8), start + size):
        state = _mix(state, load8(address))
    return _mix(state, size)


@inline_subroutine
def _locate_data(logs: int, row: int) -> tuple[int, int]:
    """Return the address and the size of a row's data."""
    offsets = get_column_address(logs, DATA_OFFSETS) + 8 * row
    return get_column_address(logs, DATA) + load64(offsets), load64(offsets + 8) - load64(offsets)


@subroutine
def _hash_row(logs: int, row: int, seed: int, block_hash_size: int, transaction_size: int) -> int:
    state = _mix(_mix(1, seed), load64(get_column_address(logs, BLOCK_NUMBER) + 8 * row))
    state = _mix_bytes(state, get_column_address(logs, BLOCK_HASH) + WORD_SIZE * row, block_hash_size)
    state = _mix_bytes(state, get_column_address(logs, TRANSACTION_HASH) + WORD_SIZE * row, transaction_size)
    state = _mix_bytes(state, get_column_address(logs, ADDRESS) + _ADDRESS_SIZE * row, _ADDRESS_SIZE)
    topics_size = WORD_SIZE * load8(get_column_address(logs, TOPIC_COUNT) + row)
    state = _mix_bytes(state, get_column_address(logs, TOPICS) + _TOPICS_SIZE * row, topics_size)
    data, data_size = _locate_data(logs, row)
    return _mix_bytes(state, data, data_size)


@kernel
def _hash_rows(logs: bytes, seed: int, block_hash_size: int, output: NDArray[np.int64]) -> None:
    for row in range(get_row_count(get_address(logs))):
        output[row] = _hash_row(get_address(logs), row, seed, block_hash_size, WORD_SIZE)


@inline_subroutine
def _compare_bytes(left: int, right: int, size: int) -> int:
    """Return 0 if they are equal."""
    difference = 0
    for offset in range(0, size - 7, 8):
        difference |= load64(left + offset) ^ load64(right + offset)
    for offset in range(size & -8, size):
        difference |= load8(left + offset) ^ load8(right + offset)
    return difference


@inline_subroutine
def _compare_values(logs: int, row: int, other: int, other_row: int, column: int, size: int) -> int:
    left, right = get_column_address(logs, column), get_column_address(other, column)
    return _compare_bytes(left + size * row, right + size * other_row, size)


@subroutine
def _is_same_log(logs: int, row: int, other: int, other_row: int, transaction_size: int) -> bool:
    (data, size), (other_data, other_size) = _locate_data(logs, row), _locate_data(other, other_row)
    return size == other_size and not (
        _compare_values(logs, row, other, other_row, BLOCK_NUMBER, 8)
        | _compare_values(logs, row, other, other_row, TRANSACTION_HASH, transaction_size)
        | _compare_values(logs, row, other, other_row, ADDRESS, _ADDRESS_SIZE)
        | _compare_values(logs, row, other, other_row, TOPIC_COUNT, 1)
        | _compare_values(logs, row, other, other_row, TOPICS, _TOPICS_SIZE)
        | _compare_bytes(data, other_data, size)
    )


@kernel
def _have_equal_rows(descriptor: bytes, other_descriptor: bytes) -> bool:
    logs, other = get_address(descriptor), get_address(other_descriptor)
    for row in range(get_row_count(logs)):
        if not _is_same_log(logs, row, other, row, WORD_SIZE) or (
            _compare_values(logs, row, other, row, BLOCK_HASH, WORD_SIZE)
            | _compare_values(logs, row, other, row, TRANSACTION_INDEX, 4)
            | _compare_values(logs, row, other, row, LOG_INDEX, 4)
        ):
            return False
    return True


@kernel
def _pair_rows(
    descriptor: bytes,
    other_descriptor: bytes,
    transaction_size: int,
    buckets: NDArray[np.int64],
    links: NDArray[np.int64],
    matches: NDArray[np.int64],
) -> None:
    """The rows behind the common prefix are chained by hash. `len(buckets)` is a power of two."""
    logs, other, start = get_address(descriptor), get_address(other_descriptor), 0
    while start < min(len(matches), len(links)) and _is_same_log(logs, start, other, start, transaction_size):
        matches[start] = start
        start += 1
    if start == len(matches):
        return
    for bucket in range(len(buckets)):
        buckets[bucket] = -1
    for row in range(len(links) - 1, start - 1, -1):
        bucket = _hash_row(other, row, 0, 0, transaction_size) & len(buckets) - 1
        links[row], buckets[bucket] = buckets[bucket], row
    for row in range(start, len(matches)):
        bucket = _hash_row(logs, row, 0, 0, transaction_size) & len(buckets) - 1
        previous, candidate = -1, buckets[bucket]
        while candidate >= 0 and not _is_same_log(logs, row, other, candidate, transaction_size):
            previous, candidate = candidate, links[candidate]
        matches[row] = candidate
        if candidate >= 0 and previous >= 0:
            links[previous] = links[candidate]
        elif candidate >= 0:
            buckets[bucket] = links[candidate]
