"""Compares the timestamps that only one version of a repaired row has with those that stand in for them."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import replace

import msgspec
import numpy as np

from chainfill.metastore.operations import Repair, build_block_change
from chainfill.metastore.timestamps import TimestampTimeline
from chainfill.model.logs.block_timestamps import UNKNOWN_TIMESTAMP, BlockTimestamps
from chainfill.rpc.client import BlockHeader
from chainfill.storage.timestamp_reader import TimestampReader

HEADER_BATCH_SIZE = 1024

HeaderFetcher = Callable[[Sequence[int]], Awaitable[Sequence[BlockHeader]]]


async def add_retimed_rows(
    repair: Repair, timeline: TimestampTimeline, reader: TimestampReader, fetch_headers: HeaderFetcher
) -> Repair:
    """Return `repair` with a change for the rows that will be served with another timestamp.

    Raises `RpcError` and `ObjectStoreError`.
    """
    difference, record = repair.difference, repair.record
    added = BlockTimestamps.from_pairs(difference.added_timestamps)
    served = await reader.read_timestamps(timeline, added.blocks)
    blocks = added.blocks[(served != UNKNOWN_TIMESTAMP) & (served != added.timestamps)].tolist()

    removed = BlockTimestamps.from_pairs(difference.removed_timestamps)
    replacements = await reader.read_timestamps(timeline, removed.blocks)
    unknown_rows = np.flatnonzero(replacements == UNKNOWN_TIMESTAMP)
    for start in range(0, len(unknown_rows), HEADER_BATCH_SIZE):
        rows = unknown_rows[start : start + HEADER_BATCH_SIZE]
        replacements[rows] = [
            header.timestamp for header in await fetch_headers(removed.blocks[rows].tolist())
        ]
        if np.any(replacements[rows] != removed.timestamps[rows]):
            break  # Consumers roll back to that block anyway, so the later ones count as changed.
    blocks += removed.blocks[replacements != removed.timestamps].tolist()
    if not blocks:
        return repair
    change = build_block_change(record, blocks)
    return replace(
        repair, difference=msgspec.structs.replace(difference, changes=(*difference.changes, change))
    )
