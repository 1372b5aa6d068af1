"""Compares the logs of two responses by transaction hash and content.

Receipts and `eth_getLogs`, or two endpoints, may give one log different `transactionIndex` and `logIndex`
values, so a position identifies a log only within one response. A transaction may emit identical logs, so
responses are compared as multisets.
"""

from collections import defaultdict, deque
from collections.abc import Iterator
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.rpc.errors import InvalidResponseError
from chainfill.rpc.validation import sort_logs

_CONTENT_COLUMNS = ("block_number", "transaction_hash", "address", "topic_count", "topics")


def match_logs(logs: LogBatch, other: LogBatch) -> NDArray[np.int64]:
    """Return for each row of `logs` the row of `other` with the same log, or -1. No row is used twice."""
    if _has_equal_content(logs, other):
        return np.arange(len(logs))
    if not len(logs) or not len(other):
        return np.full(len(logs), -1)
    rows_by_key: defaultdict[bytes, deque[int]] = defaultdict(deque)
    for row, key in enumerate(_iterate_keys(other)):
        rows_by_key[key].append(row)
    candidates = (rows_by_key.get(key) for key in _iterate_keys(logs))
    return np.array([rows.popleft() if rows else -1 for rows in candidates], np.int64)


def subtract_logs(logs: LogBatch, other: LogBatch) -> LogBatch:
    """Return the rows of `logs` that `other` lacks."""
    return logs.take(match_logs(logs, other) < 0)


def find_renumbered(logs: LogBatch, other: LogBatch, matches: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the rows of `logs` that have another position in `other`. `matches` is from `match_logs`."""
    rows = np.flatnonzero(matches >= 0)
    is_renumbered: NDArray[np.bool_] = logs.log_index[rows] != other.log_index[matches[rows]]
    is_renumbered |= logs.transaction_index[rows] != other.transaction_index[matches[rows]]
    return rows[is_renumbered]


def renumber_block(logs: LogBatch, block: int, reference: LogBatch) -> LogBatch:
    """Return the sorted `logs` with the indexes that `reference` has for those of `block`."""
    block_logs = logs.slice_blocks(block, block)
    matches = match_logs(block_logs, reference)
    if not len(rows := find_renumbered(block_logs, reference, matches)):
        return logs
    logs = replace(logs, transaction_index=logs.transaction_index.copy(), log_index=logs.log_index.copy())
    start = logs.block_number.searchsorted(block)
    logs.transaction_index[start + rows] = reference.transaction_index[matches[rows]]
    logs.log_index[start + rows] = reference.log_index[matches[rows]]
    return logs


def merge_responses(preferred: LogBatch, other: LogBatch) -> LogBatch:
    """Return the union of two sorted responses, with each block numbered by only one of them.

    That is `preferred`, unless `other` has more of the block's logs. Raises `InvalidResponseError` if a block
    has two hashes, or if each response lacks logs of a block and their numberings contradict each other.
    """
    _check_block_hashes(preferred, other)
    extended_blocks = other.block_number[match_any_hash(other, preferred) < 0]
    if not len(extended_blocks):
        return preferred
    matches = match_any_hash(preferred, other)
    mixed_blocks = np.intersect1d(preferred.block_number[matches < 0], extended_blocks)
    renumbered_blocks = preferred.block_number[find_renumbered(preferred, other, matches)]
    if len(conflicts := np.intersect1d(mixed_blocks, renumbered_blocks)):
        raise InvalidResponseError(
            f"two responses number the logs of block {conflicts[0]} differently, and neither has all of them"
        )
    return sort_logs(
        preferred.take((matches < 0) | ~np.isin(preferred.block_number, extended_blocks)),
        other.take(np.isin(other.block_number, extended_blocks)),
    )


def match_any_hash(logs: LogBatch, other: LogBatch) -> NDArray[np.int64]:
    """Like `match_logs`, but then pair the rest by content, since routes may differ in transaction hashes."""
    matches = match_logs(logs, other)
    rows = np.flatnonzero(matches < 0)
    if len(rows) and len(other_rows := np.setdiff1d(np.arange(len(other)), matches)):
        remainders = logs.take(rows), other.take(other_rows)
        for remainder in remainders:
            remainder.transaction_hash[:] = 0
        found = match_logs(*remainders)
        matches[rows] = np.where(found < 0, -1, other_rows[found])
    return matches


def _check_block_hashes(logs: LogBatch, other: LogBatch) -> None:
    blocks, rows, other_rows = np.intersect1d(logs.block_number, other.block_number, return_indices=True)
    is_different = (logs.block_hash[rows] != other.block_hash[other_rows]).any(axis=1)
    if is_different.any():
        raise InvalidResponseError(f"the logs of block {blocks[is_different][0]} have two hashes")


def _has_equal_content(logs: LogBatch, other: LogBatch) -> bool:
    size = logs.data_offsets[-1]
    return all(
        np.array_equal(getattr(logs, name), getattr(other, name))
        for name in (*_CONTENT_COLUMNS, "data_offsets")
    ) and np.array_equal(logs.data[:size], other.data[:size])


def _iterate_keys(logs: LogBatch) -> Iterator[bytes]:
    columns = [getattr(logs, name).reshape(len(logs), -1).view(np.uint8) for name in _CONTENT_COLUMNS]
    data, offsets = logs.data.tobytes(), logs.data_offsets.tolist()
    for row, fixed_size_fields in enumerate(np.hstack(columns)):
        yield fixed_size_fields.tobytes() + data[offsets[row] : offsets[row + 1]]
