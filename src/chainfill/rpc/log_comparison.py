"""Compares the logs of two responses by transaction hash and content.

Receipts and `eth_getLogs`, or two endpoints, may give one log different `transactionIndex` and `logIndex`
values, so a position identifies a log only within one response. A transaction may emit identical logs, so
responses are compared as multisets.
"""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.model.logs.content import pair_rows
from chainfill.rpc.errors import InvalidResponseError
from chainfill.rpc.validation import sort_logs


def match_logs(logs: LogBatch, other: LogBatch) -> NDArray[np.int64]:
    """Return for each row of `logs` the row of `other` with the same log, or -1. No row is used twice."""
    return pair_rows(logs, other)


def subtract_logs(logs: LogBatch, other: LogBatch) -> LogBatch:
    """Return the rows of `logs` that `other` lacks."""
    return logs.take(match_logs(logs, other) < 0)


def contains_logs(logs: LogBatch, other: LogBatch) -> bool:
    """Return whether `logs` has every row of `other`, at any position."""
    return bool((match_logs(other, logs) >= 0).all())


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
    if not (preferred and other):
        return preferred or other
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
    if len(rows) and len(other) > len(logs) - len(rows):
        is_unused = np.ones(len(other), np.bool_)
        is_unused[matches[matches >= 0]] = False
        other_rows = np.flatnonzero(is_unused)
        found = pair_rows(logs.take(rows), other.take(other_rows), compares_transactions=False)
        matches[rows] = np.where(found < 0, -1, other_rows[found])
    return matches


def _check_block_hashes(logs: LogBatch, other: LogBatch) -> None:
    blocks, rows, other_rows = np.intersect1d(logs.block_number, other.block_number, return_indices=True)
    is_different = (logs.block_hash[rows] != other.block_hash[other_rows]).any(axis=1)
    if is_different.any():
        raise InvalidResponseError(f"the logs of block {blocks[is_different][0]} have two hashes")
