"""Hashes a recheck's stored rows, and divides them among the filters that have to return them."""

import contextlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.metastore.manifest import RecordKind
from chainfill.protocol import VerificationTask
from chainfill.rpc.filter_router import FilterRouter
from chainfill.rpc.log_filter import LogFilter
from chainfill.verification.comparison import BlockTimestamps, LogHashes
from chainfill.worker.tasks.verification.stored_rows import StoredRows

_NO_BLOCKS = np.empty(0, np.int64)


class FilterHashes(NamedTuple):
    hashes: LogHashes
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
    hashes: list[list[LogHashes]] = [[] for _ in filters]
    blocks: list[list[NDArray[np.int64]]] = [[] for _ in filters]
    async with contextlib.aclosing(stored.iterate_rows(task.first_block, task.last_block)) as batches:
        async for index, logs in batches:
            timestamps.add_logs(logs)
            is_counted = stored.partitions[index].kind is RecordKind.EVENTS or not task.event_mask
            log_count += len(logs) * is_counted
            for filter_index, rows in router.route_rows(logs):
                hashes[filter_index].append(stored.hash_rows(index, logs, includes_block_hash, rows))
                blocks[filter_index] += [hashes[filter_index][-1].block_number] * is_counted
    # Each filter's parts are freed before those of the next are copied.
    by_filter = [FilterHashes(LogHashes.merge(hashes.pop(0)), _merge_blocks(blocks.pop(0))) for _ in filters]
    distinct_blocks = _drop_repeats(_merge_blocks([_drop_repeats(item.log_blocks) for item in by_filter]))
    return StoredHashes(by_filter, timestamps, log_count, distinct_blocks)


def _merge_blocks(parts: Sequence[NDArray[np.int64]]) -> NDArray[np.int64]:
    blocks = np.concatenate([_NO_BLOCKS, *parts])
    blocks.sort(kind="stable")  # It merges sorted runs.
    return blocks


def _drop_repeats(blocks: NDArray[np.int64]) -> NDArray[np.int64]:
    return np.concatenate([blocks[:1], blocks[1:][blocks[1:] != blocks[:-1]]])
