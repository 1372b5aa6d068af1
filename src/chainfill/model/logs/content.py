"""Kernels that hash and pair logs by their content: block number, transaction hash, address, topics, data.

A hash is a sum of products of 64-bit words, each offset by its own word of a random key, as in UMAC's NH.
The key never leaves the process, so neither a contract nor a provider can choose logs that collide.
"""

import secrets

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
from chainfill.runtime.memory import (
    WORD_SIZE,
    add_wrapping,
    get_address,
    load8,
    load32,
    load64,
    multiply_folding,
)

_ADDRESS_SIZE, _TOPICS_SIZE = STRIDES[ADDRESS], STRIDES[TOPICS]
_LOW_INDEX_BITS = 18
_DATA_CHUNK_SIZE = 1024
# Offsets in the key.
_BLOCK_KEY, _TRANSACTION_KEY, _SCALAR_KEY, _CHAIN_KEY, _TOPICS_KEY, _DATA_KEY = 0, 32, 64, 112, 128, 256
_KEY = secrets.token_bytes(_DATA_KEY + _DATA_CHUNK_SIZE)


def hash_rows(
    logs: LogBatch, rows: NDArray[np.int64], seed: int, includes_block_hash: bool, includes_position: bool
) -> list[NDArray[np.int64]]:
    """Return the block numbers, the hashes and the positions of `rows`, whose bounds are not checked.

    A position is a bijection of both indexes, which has 32 bits unless one of them is unusually high.
    """
    output = [np.empty(len(rows), np.int64) for _ in range(3)]
    _hash_rows(
        logs.descriptor, rows, _KEY, seed, WORD_SIZE * includes_block_hash, -includes_position, *output
    )
    return output


def pair_rows(logs: LogBatch, other: LogBatch, compares_transactions: bool = True) -> NDArray[np.int64]:
    """Return for each row of `logs` the first unused row of `other` with the same content, or -1."""
    matches = np.empty(len(logs), np.int64)
    buckets, links = np.empty(2 << len(other).bit_length(), np.int64), np.empty(len(other), np.int64)
    transaction_size = WORD_SIZE * compares_transactions
    _pair_rows(logs.descriptor, other.descriptor, _KEY, transaction_size, buckets, links, matches)
    return matches


def have_equal_rows(logs: LogBatch, other: LogBatch) -> bool:
    """Also compare the block hashes and the positions, but not the timestamps."""
    return len(logs) == len(other) and _have_equal_rows(logs.descriptor, other.descriptor)


@inline_subroutine
def _add_pair(state: int, key: int, first: int, second: int) -> int:
    return add_wrapping(state, multiply_folding(first ^ load64(key), second ^ load64(key + 8)))


@inline_subroutine
def _add_words(state: int, key: int, start: int, size: int) -> int:
    """`size` is a multiple of 32."""
    offset = 0
    while offset < size:
        word, word_key = start + offset, key + offset
        state = _add_pair(state, word_key, load64(word), load64(word + 8))
        state = _add_pair(state, word_key + 16, load64(word + 16), load64(word + 24))
        offset += WORD_SIZE
    return state


@inline_subroutine
def _finish_chunk(state: int, key: int) -> int:
    """Return a hash of `state`, so that the same words of the key can be used again."""
    return _add_pair(0, key + _CHAIN_KEY, state, 0)


@inline_subroutine
def _locate_data(logs: int, row: int) -> tuple[int, int]:
    """Return the address and the size of a row's data."""
    offsets = get_column_address(logs, DATA_OFFSETS) + 8 * row
    return get_column_address(logs, DATA) + load64(offsets), load64(offsets + 8) - load64(offsets)


@inline_subroutine
def _hash_row(logs: int, row: int, key: int, seed: int, block_hash_size: int, transaction_size: int) -> int:
    address, (data, size) = get_column_address(logs, ADDRESS) + _ADDRESS_SIZE * row, _locate_data(logs, row)
    topic_count = load8(get_column_address(logs, TOPIC_COUNT) + row)
    state = _add_pair(0, key + _SCALAR_KEY, load64(get_column_address(logs, BLOCK_NUMBER) + 8 * row), seed)
    state = _add_pair(state, key + _SCALAR_KEY + 16, load64(address), load64(address + 8))
    state = _add_pair(state, key + _SCALAR_KEY + 32, load32(address + 16) | topic_count << 32, size)
    block_hash = get_column_address(logs, BLOCK_HASH) + WORD_SIZE * row
    state = _add_words(state, key + _BLOCK_KEY, block_hash, block_hash_size)
    transaction_hash = get_column_address(logs, TRANSACTION_HASH) + WORD_SIZE * row
    state = _add_words(state, key + _TRANSACTION_KEY, transaction_hash, transaction_size)
    topics = get_column_address(logs, TOPICS) + _TOPICS_SIZE * row
    state = _add_words(state, key + _TOPICS_KEY, topics, _TOPICS_SIZE)
    while size >= _DATA_CHUNK_SIZE:
        state = _finish_chunk(_add_words(state, key + _DATA_KEY, data, _DATA_CHUNK_SIZE), key)
        data, size = data + _DATA_CHUNK_SIZE, size - _DATA_CHUNK_SIZE
    state = _finish_chunk(_add_words(state, key + _DATA_KEY, data, size & -WORD_SIZE), key)
    for offset in range(size & -WORD_SIZE, size):
        state = _finish_chunk(_add_pair(state, key + _DATA_KEY, load8(data + offset), 0), key)
    return state


@kernel
def _hash_rows(
    descriptor: bytes,
    rows: NDArray[np.int64],
    key: bytes,
    seed: int,
    block_hash_size: int,
    position_mask: int,
    blocks: NDArray[np.int64],
    hashes: NDArray[np.int64],
    positions: NDArray[np.int64],
) -> None:
    logs = get_address(descriptor)
    for index in range(len(rows)):
        row = rows[index]
        blocks[index] = load64(get_column_address(logs, BLOCK_NUMBER) + 8 * row)
        hashes[index] = _hash_row(logs, row, get_address(key), seed, block_hash_size, WORD_SIZE)
        log_index = load32(get_column_address(logs, LOG_INDEX) + 4 * row)
        position = load32(get_column_address(logs, TRANSACTION_INDEX) + 4 * row) << _LOW_INDEX_BITS
        position |= (
            log_index & (1 << _LOW_INDEX_BITS) - 1 | log_index >> _LOW_INDEX_BITS << 32 + _LOW_INDEX_BITS
        )
        positions[index] = position & position_mask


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
    key: bytes,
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
        bucket = _hash_row(other, row, get_address(key), 0, 0, transaction_size) & len(buckets) - 1
        links[row], buckets[bucket] = buckets[bucket], row
    for row in range(start, len(matches)):
        bucket = _hash_row(logs, row, get_address(key), 0, 0, transaction_size) & len(buckets) - 1
        previous, candidate = -1, buckets[bucket]
        while candidate >= 0 and not _is_same_log(logs, row, other, candidate, transaction_size):
            previous, candidate = candidate, links[candidate]
        matches[row] = candidate
        if candidate >= 0 and previous >= 0:
            links[previous] = links[candidate]
        elif candidate >= 0:
            buckets[bucket] = links[candidate]
