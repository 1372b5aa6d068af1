"""Hashes a recheck's stored rows, and divides them among the filters that have to return them."""

import contextlib
from collections import defaultdict
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.metastore.manifest import RecordKind
from chainfill.protocol import VerificationTask
from chainfill.rpc.filter_router import FilterRouter
from chainfill.rpc.log_filter import LogFilter
from chainfill.verification.comparison import BlockTimestamps, LogHashes, PartitionedHashes
from chainfill.worker.tasks.verification.stored_rows import StoredRows

_NO_BLOCKS = np.empty(0, np.int64)


class FilterHashes(NamedTuple):
    hashes: PartitionedHashes
    log_blocks: NDArray[np.int64]
    """The sorted block of each log. A creation log counts once, although it is among the events too."""


class StoredHashes(NamedTuple):
    by_filter: list[FilterHashes]
    timestamps: BlockTimestamps
    log_count: int
    distinct_blocks: NDArray[np.int64]
    """Those that have a log of any filter, ascending."""


async def load_stored_hashes(
    stored: StoredRows, task: VerificationTask, filters: Sequence[LogFilter], includes_block_hash: bool
) -> StoredHashes:
    router, timestamps, log_count = FilterRouter(filters), BlockTimestamps(), 0
    is_counted = [item.kind is RecordKind.EVENTS or not task.event_mask for item in stored.partitions]
    builders = [defaultdict[int, _HashesBuilder](_HashesBuilder) for _ in filters]
    async with contextlib.aclosing(stored.iterate_rows(task.first_block, task.last_block)) as batches:
        async for index, logs in batches:
            timestamps.add_logs(logs)
            log_count += len(logs) * is_counted[index]
            for filter_index, rows in router.route_rows(logs):
                builders[filter_index][index].add_rows(
                    stored.hash_rows(index, logs, includes_block_hash, rows)
                )
    by_filter = []
    for own_builders in builders:
        parts = {index: builder.finish() for index, builder in own_builders.items()}
        log_blocks = _merge_blocks([item.block_number for index, item in parts.items() if is_counted[index]])
        by_filter.append(FilterHashes(PartitionedHashes(list(parts.values())), log_blocks))
    distinct_blocks = list_distinct_blocks([item.log_blocks for item in by_filter])
    return StoredHashes(by_filter, timestamps, log_count, distinct_blocks)


def list_distinct_blocks(parts: Sequence[NDArray[np.int64]]) -> NDArray[np.int64]:
    """`np.unique` takes over ten times as long for `parts` that consist of a few sorted runs."""
    blocks = np.concatenate([_NO_BLOCKS, *map(_drop_repeats, parts)])
    blocks.sort(kind="stable")
    return _drop_repeats(blocks)


class _HashesBuilder:
    def __init__(self) -> None:
        self._columns: list[list[NDArray[Any]]] = [[], [], []]

    def add_rows(self, hashes: LogHashes) -> None:
        if not (hashes.position >> 32).any():
            hashes = hashes._replace(position=hashes.position.astype(np.uint32))
        for parts, column in zip(self._columns, hashes, strict=True):
            parts.append(column)

    def finish(self) -> LogHashes:
        """Each column's parts are freed before those of the next are copied."""
        return LogHashes(*(np.concatenate(self._columns.pop(0)) for _ in LogHashes._fields))


def _merge_blocks(parts: Sequence[NDArray[np.int64]]) -> NDArray[np.int64]:
    return parts[0] if len(parts) == 1 else np.sort(np.concatenate([_NO_BLOCKS, *parts]), kind="stable")


def _drop_repeats(blocks: NDArray[np.int64]) -> NDArray[np.int64]:
    return np.concatenate([blocks[:1], blocks[1:][blocks[1:] != blocks[:-1]]])
