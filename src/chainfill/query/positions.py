"""Positions in the order of logs, and the ranges that scans cover."""

from bisect import bisect_left
from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import ConflictingLogsError, LogBatch
from chainfill.query.errors import UnavailableError
from chainfill.storage.format.layout import AFTER_LAST as AFTER_LAST

ORDINAL_RANK_BITS = 24
"""An ordinal holds the child's source, then its rank among that source's children in the log."""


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


def get_range_end(scan_range: ScanRange) -> Position:
    """Return the last position in the scan's order."""
    if scan_range.descending:
        return get_block_start(scan_range.first_block)
    return get_block_end(scan_range.last_block)


def translate_position(position: Position, old: ChainDefinition, new: ChainDefinition) -> Position | None:
    """Return a child's position under `new`, or None if the children of one log may be in another order."""
    if position.transaction_index in (-1, AFTER_LAST):
        return position
    new_indexes = {source.name: index for index, source in enumerate(new.sources)}
    indexes = {
        index: new_indexes[source.name]
        for index, source in enumerate(old.sources)
        if source.factories and source.name in new_indexes
    }
    index, rank = divmod(position.ordinal, 1 << ORDINAL_RANK_BITS)
    if index not in indexes or list(indexes.values()) != sorted(indexes.values()):
        return None
    return position._replace(ordinal=indexes[index] << ORDINAL_RANK_BITS | rank)


def count_rows_through(logs: LogBatch, position: Position, descending: bool) -> int:
    """Count the leading rows that do not follow `position`. `logs` is in the scan's order."""
    key = position[:3]
    if descending:
        return bisect_left(range(len(logs)), True, key=lambda row: get_position(logs, row)[:3] < key)
    return bisect_left(range(len(logs)), True, key=lambda row: get_position(logs, row)[:3] > key)


def round_to_position(logs: LogBatch, count: int) -> int:
    """Return `count`, lowered until it does not separate two logs with one position."""
    while 0 < count < len(logs) and get_position(logs, count - 1) == get_position(logs, count):
        count -= 1
    return count


def _merge_separate_logs(logs: LogBatch) -> LogBatch | None:
    """Keep the logs of different contracts or events to which a provider has given one position.

    Sources that were fetched at different times never saw each other's log, so it was not renumbered.
    Return None if the logs can't both be right.
    """
    index_bytes = logs.log_index.astype(">u4").view(np.uint8).reshape(-1, 4)
    keys = np.column_stack([index_bytes, logs.address, logs.topics[:, 0]]).view("S56")[:, 0]
    _, first_rows, ranks = np.unique(keys, return_index=True, return_inverse=True)
    try:
        merged = replace(logs, log_index=ranks.astype(np.uint32)).sort_unique()
    except ConflictingLogsError:
        return None
    merged = replace(merged, log_index=logs.log_index[first_rows][merged.log_index])

    def get_content(row: int) -> tuple[object, ...]:
        return (
            merged.transaction_hash[row].tobytes(),
            merged.address[row].tobytes(),
            merged.get_topics(row),
            merged.get_data(row),
        )

    positions = np.column_stack([merged.block_number, merged.transaction_index, merged.log_index])
    for row in np.flatnonzero((positions[1:] == positions[:-1]).all(axis=1)).tolist():
        first, second = get_content(row), get_content(row + 1)
        is_same_block = np.array_equal(merged.block_hash[row], merged.block_hash[row + 1])
        # A source that did see both has the later one under the next `log_index`.
        has_successor = row + 2 < len(merged) and (positions[row + 2] == positions[row] + (0, 0, 1)).all()
        is_renumbered = has_successor and get_content(row + 2) in (first, second)
        if first[0] != second[0] or not is_same_block or is_renumbered:
            return None
    return merged


def create_conflict_error(error: ConflictingLogsError) -> UnavailableError:
    return UnavailableError(
        f"The saved events contradict each other: {error}. "
        "Run `chainfill repair` for that block with an endpoint that numbers its logs correctly."
    )


def merge_logs(batches: Sequence[LogBatch], descending: bool) -> LogBatch:
    """Merge batches that are in the scan's order, and join the copies of a log."""
    batches = [logs for logs in batches if len(logs)]
    if len(batches) <= 1:
        return batches[0] if batches else LogBatch.empty()
    try:
        merged = LogBatch.merge(batches)
    except ConflictingLogsError as error:
        if (separate_logs := _merge_separate_logs(LogBatch.concatenate(batches))) is None:
            raise create_conflict_error(error) from None
        merged = separate_logs
    return merged.take(np.arange(len(merged) - 1, -1, -1)) if descending else merged
