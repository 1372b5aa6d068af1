"""Positions in the order of logs, and the ranges that scans cover."""

from bisect import bisect_left
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from chainfill.model.logs import LogBatch
from chainfill.storage.format.layout import AFTER_LAST as AFTER_LAST


class Position(NamedTuple):
    block_number: int
    transaction_index: int
    log_index: int
    ordinal: int = 0
    """Orders the children that one log creates."""


class ScanRange(NamedTuple):
    first_block: int
    last_block: int
    """Inclusive, and at most the snapshot's watermark."""
    descending: bool = False
    after: Position | None = None
    """Exclusive: the scan returns what follows it in the scan's order."""

    def narrow_blocks(self) -> "ScanRange":
        """Return the range without the blocks that precede `after`."""
        if self.after is None:
            return self
        if self.descending:
            return self._replace(last_block=min(self.last_block, self.after.block_number))
        return self._replace(first_block=max(self.first_block, self.after.block_number))


def get_position(logs: LogBatch, row: int) -> Position:
    return Position(logs.block_number.item(row), logs.transaction_index.item(row), logs.log_index.item(row))


def get_block_start(block_number: int) -> Position:
    return Position(block_number, -1, -1)


def get_block_end(block_number: int) -> Position:
    return Position(block_number, AFTER_LAST, AFTER_LAST)


def count_rows_through(logs: LogBatch, position: Position, descending: bool) -> int:
    """Count the leading rows that do not follow `position`. `logs` is in the scan's order."""
    key = position[:3]
    if descending:
        return bisect_left(range(len(logs)), True, key=lambda row: get_position(logs, row)[:3] < key)
    return bisect_left(range(len(logs)), True, key=lambda row: get_position(logs, row)[:3] > key)


def merge_logs(batches: Sequence[LogBatch], descending: bool) -> LogBatch:
    """Merge batches that are in the scan's order, and join the copies of a log."""
    batches = [logs for logs in batches if len(logs)]
    if len(batches) <= 1:
        return batches[0] if batches else LogBatch.empty()
    merged = LogBatch.merge(batches)
    return merged.take(np.arange(len(merged) - 1, -1, -1)) if descending else merged
