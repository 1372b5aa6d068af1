"""Finds what a repair has changed among the logs that a watch has not kept, from the snapshot before it."""

import contextlib
from typing import NamedTuple

from chainfill.api.jsonrpc.objects import encode_logs
from chainfill.api.jsonrpc_state import sent_logs
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.snapshot import Snapshot
from chainfill.query.filters import EventFilter
from chainfill.query.positions import ScanRange
from chainfill.query.scan.scanner import Scanner

ENCODED_ROWS = 1024


class TooManyLogsError(Exception):
    """They exceed what a watch may keep."""


class ReplacedLogs(NamedTuple):
    ancestor_block: int
    """The last block whose logs are unchanged."""
    logs: list[bytes]
    """Those above it before the repair, in ascending order."""


async def _read_logs(
    scanner: Scanner, snapshot: Snapshot, event_filter: EventFilter, first_block: int, last_block: int
) -> list[bytes]:
    logs: list[bytes] = []
    byte_count = 0
    if first_block > last_block:
        return logs
    async with contextlib.aclosing(
        scanner.scan(snapshot, event_filter, ScanRange(first_block, last_block))
    ) as batches:
        async for batch in batches:
            for start in range(0, len(batch), ENCODED_ROWS):
                logs += (part := encode_logs(batch.slice(start, min(start + ENCODED_ROWS, len(batch)))))
                if (byte_count := byte_count + sum(map(len, part))) > sent_logs.MAX_HISTORY_BYTES:
                    raise TooManyLogsError
    return logs


async def find_replaced_logs(
    scanner: Scanner,
    snapshots: tuple[Snapshot, Snapshot],
    event_filter: EventFilter,
    changed_blocks: BlockSet,
    saved_block: int,
    last_block: int,
) -> ReplacedLogs:
    """Compare the old and the new of `snapshots` in `changed_blocks`, through `last_block`.

    The new one is complete only through `saved_block`, so the changed blocks above that count as different.
    """
    for first, last in changed_blocks:
        if first > (last := min(last, last_block)):
            break
        compared_block = max(first - 1, min(last, saved_block))
        old_logs, new_logs = [
            await _read_logs(scanner, snapshot, event_filter, first, compared_block) for snapshot in snapshots
        ]
        block_number = sent_logs.find_last_equal_block(old_logs, new_logs)
        if (block_number := compared_block if block_number is None else block_number) < last:
            logs = await _read_logs(scanner, snapshots[0], event_filter, block_number + 1, last_block)
            return ReplacedLogs(block_number, logs)
    return ReplacedLogs(last_block, [])
