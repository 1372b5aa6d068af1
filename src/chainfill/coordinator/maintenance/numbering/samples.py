"""Chooses the logs by which the numberings of two records are compared, and compares them. No I/O."""

from collections.abc import Iterator, Sequence
from enum import IntEnum, auto
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.metastore.snapshot import slice_partition
from chainfill.model.logs import LogBatch
from chainfill.rpc.log_comparison import find_renumbered, match_logs

WINDOW_ROW_COUNT = 8192
MAX_WINDOW_COUNT = 8
"""Of each pair of records."""


class RecordPair(NamedTuple):
    """Records of the pending config that were fetched separately, and overlap."""

    added: ManifestEntry
    other: ManifestEntry

    @property
    def key(self) -> tuple[str, str]:
        return self.added.id, self.other.id

    @property
    def blocks(self) -> tuple[int, int]:
        return max(item.first_block for item in self), min(item.last_block for item in self)


class Sample(NamedTuple):
    """The logs of one contract and event in one block, from each record of a pair."""

    added: LogBatch
    other: LogBatch


class Verdict(IntEnum):
    ALIKE = auto()
    """Also if no response has the logs, since a repair could then change nothing."""
    MIXED = auto()
    MISORDERED = auto()
    """Mixed, so that the logs would be served in the wrong order, or one of them twice."""


def list_record_pairs(state: ChainState) -> Iterator[RecordPair]:
    """Yield the pairs in which the first record has rows that the active config does not."""
    active, pending = state.definition, state.pending_definition
    if active is None or pending is None:
        return
    used = {part.fingerprint for part in pending.sources}
    added = used - {part.fingerprint for part in active.sources}
    partitions = {
        sources: records
        for (kind, sources), records in state.partitions.items()
        if kind is RecordKind.EVENTS and not used.isdisjoint(sources)
    }
    for sources, records in partitions.items():
        origins = [state.copy_origins.get(key) for key in added.intersection(sources)]
        # A copy has the numbering of the rows that the active config serves.
        fetched_block = min((item.first_fetched_block if item else 0 for item in origins), default=None)
        if fetched_block is None:
            continue
        for record in (item for item in records if item.row_counts and item.last_block >= fetched_block):
            for other_records in (item for item in partitions.values() if item is not records):
                overlap = slice_partition(other_records, record.first_block, record.last_block)
                yield from (RecordPair(record, other) for other in overlap if other.row_counts)


def plan_windows(blocks: NDArray[np.int64], record: ManifestEntry) -> tuple[list[range], bool]:
    """Return ranges, sized by the rows of `record`, that start at `blocks`, and whether they have all."""
    width = max(1, WINDOW_ROW_COUNT * (record.last_block - record.first_block + 1) // record.row_count)
    windows: list[range] = []
    index = 0
    while index < len(blocks) and len(windows) <= MAX_WINDOW_COUNT:
        windows.append(range(blocks.item(index), min(blocks.item(index) + width, blocks.item(-1) + 1)))
        index = int(blocks.searchsorted(windows[-1].stop))
    if len(windows) <= MAX_WINDOW_COUNT:
        return windows, True
    starts = np.unique(blocks[np.linspace(0, len(blocks) - 1, MAX_WINDOW_COUNT).astype(int)]).tolist()
    stops = [*starts[1:], blocks.item(-1) + 1]
    return [range(start, min(start + width, stop)) for start, stop in zip(starts, stops, strict=True)], False


def _select_similar_logs(logs: LogBatch, row: int) -> LogBatch:
    is_similar = logs.block_number == logs.block_number[row]
    for column in logs.address, logs.topics[:, 0]:
        is_similar &= (column == column[row]).all(axis=1)
    return logs.take(is_similar)


def _get_transactions(logs: LogBatch) -> NDArray[np.void]:
    return np.ascontiguousarray(logs.transaction_hash).view("V32")[:, 0]


def choose_samples(added: LogBatch, other: LogBatch, is_exhaustive: bool) -> list[Sample]:
    """Return a sample from each half of the shared blocks. Both batches are sorted.

    A shared transaction comes first, since its order depends on the numbering. Then comes the latest one of
    its block: numberings agree on the first.
    """
    if not len(added) or not len(other):
        return []
    rows = np.flatnonzero(np.isin(added.block_number, other.block_number))
    if not len(rows):
        parts = (_select_similar_logs(logs, int(logs.transaction_index.argmax())) for logs in (added, other))
        return [] if is_exhaustive else [Sample(*parts)]
    samples = []
    for half in filter(len, np.array_split(rows, 2)):
        is_shared = np.isin(_get_transactions(added)[half], _get_transactions(other))
        row = int(half[np.lexsort((added.log_index[half], added.transaction_index[half], is_shared))[-1]])
        logs = other.slice_blocks(added.block_number.item(row), added.block_number.item(row))
        is_shared = _get_transactions(logs) == _get_transactions(added)[row]
        other_row = int(np.lexsort((logs.transaction_index, is_shared))[-1])
        samples.append(Sample(_select_similar_logs(added, row), _select_similar_logs(logs, other_row)))
    return samples


def _rank_positions(batches: Sequence[LogBatch]) -> list[int]:
    logs = LogBatch.concatenate(batches)
    positions = np.column_stack([logs.block_number, logs.transaction_index, logs.log_index])
    return list(np.unique(positions, axis=0, return_inverse=True)[1].ravel())


def compare_sample(sample: Sample, response: LogBatch) -> Verdict | None:
    """Return None if `response` lacks a log, or is numbered like neither record."""
    matches = [match_logs(logs, response) for logs in sample]
    if any((rows < 0).any() for rows in matches):
        return None
    are_renumbered = [
        len(find_renumbered(logs, response, rows)) > 0 for logs, rows in zip(sample, matches, strict=True)
    ]
    if not any(are_renumbered):
        return Verdict.ALIKE
    if _rank_positions(sample) != _rank_positions([response.take(rows) for rows in matches]):
        return Verdict.MISORDERED
    return None if all(are_renumbered) else Verdict.MIXED
