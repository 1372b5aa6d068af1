"""Keeps the logs of a block in one numbering, although endpoints may differ in it. No I/O and no clock."""

from dataclasses import replace

import numpy as np

from chainfill.model.logs import LogBatch
from chainfill.rpc.log_comparison import find_renumbered, match_logs


class NumberingChangedError(Exception):
    """The filters of a plan hold logs of endpoints that number them differently."""


class Numbering:
    """The endpoint whose logs the filters of one plan hold. Their responses share no log to compare."""

    def __init__(self, filter_count: int, endpoint_index: int | None = None) -> None:
        self.endpoint_index = endpoint_index
        self._is_shared = filter_count > 1
        self._endpoint_indexes: set[int] = set()

    def record_logs(self, endpoint_index: int, has_mixed_numbering: bool) -> None:
        """Raises `NumberingChangedError`."""
        self.endpoint_index = endpoint_index
        self._endpoint_indexes.add(endpoint_index)
        if self._is_shared and has_mixed_numbering and len(self._endpoint_indexes) > 1:
            raise NumberingChangedError


def adopt_numbering(logs: LogBatch, known: LogBatch) -> LogBatch | None:
    """Return sorted `logs` with the positions that they have in `known`, or `logs` itself if those agree.

    Return None if a block is numbered differently and `known` lacks one of its logs.
    """
    if not known:
        return logs
    start = int(logs.block_number.searchsorted(known.block_number[0]))
    overlap = logs.slice_blocks(known.block_number[0], known.block_number[-1])
    if not overlap:
        return logs
    known = known.slice_blocks(overlap.block_number[0], overlap.block_number[-1])
    matches = match_logs(overlap, known)
    if not len(rows := find_renumbered(overlap, known, matches)):
        return logs
    if np.isin(overlap.block_number[matches < 0], overlap.block_number[rows]).any():
        return None
    logs = replace(logs, transaction_index=logs.transaction_index.copy(), log_index=logs.log_index.copy())
    logs.transaction_index[start + rows] = known.transaction_index[matches[rows]]
    logs.log_index[start + rows] = known.log_index[matches[rows]]
    return logs.sort_unique()
