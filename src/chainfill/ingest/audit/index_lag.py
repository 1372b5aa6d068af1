"""Finds blocks at the end of a task that an endpoint has finalized, but has not added to its log index.

Above the highest known log, a range proof checks only headers. See journal/bug-unchecked-catch-up.md.
"""

import asyncio
import contextlib
import math
from typing import NamedTuple

from chainfill.ingest.audit.reader import AuditReader, SampledHeader
from chainfill.ingest.audit.sampling import Query
from chainfill.ingest.audit.verdicts import Verdict, find_missing_logs
from chainfill.model.logs import LogBatch
from chainfill.rpc.block_query import (
    MissingLogsError,
    fetch_block_receipts,
    fetch_receipt_logs,
    fetch_transaction_logs,
)
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import UNFILTERED

MAX_LAG_SECONDS = 60.0
"""A block that lacks known logs for longer is left to the audit, which looks for a persistent cause."""
STEP_BLOCK_COUNT = 32
MAX_RECENT_BLOCKS = 2_048
"""The search goes on through empty blocks for this distance from the end of a task."""
MAX_UNSERVED_BLOCKS = 8_192
"""The same through blocks with unserved logs of other contracts. Some endpoints serve no unfiltered log."""


class UnindexedBlock(NamedTuple):
    number: int
    has_known_logs: bool
    """Another route has served logs that the range lacks. Otherwise only the header suggests some."""


class _BlockCheck(NamedTuple):
    logs: LogBatch
    """From the routes that need no log index."""
    is_suspect: bool
    """The header shows a log or a transaction that none of them has."""


async def check_log_index(client: EndpointClient, query: Query) -> UnindexedBlock | None:
    """Return None if the index has reached the end of `query`, so that later responses are complete."""
    reader = AuditReader(client, query.log_filter)
    if await _has_later_logs(reader, query, query.blocks[-1]):
        return None
    query = Query(query.log_filter, query.blocks[-MAX_UNSERVED_BLOCKS:])
    return await _search_blocks(reader, query, None, reads_quiet_blocks=True)


async def find_unindexed_block(
    client: EndpointClient, query: Query, logs: LogBatch, reads_quiet_blocks: bool = True
) -> UnindexedBlock | None:
    """Return one of the last blocks of `query` whose receipts or bloom show more than the sorted `logs`."""
    blocks = range(int(logs.block_number.max(initial=query.blocks.start)), query.blocks.stop)
    reader = AuditReader(client, query.log_filter)
    return await _search_blocks(reader, Query(query.log_filter, blocks), logs, reads_quiet_blocks)


async def _search_blocks(
    reader: AuditReader, query: Query, logs: LogBatch | None, reads_quiet_blocks: bool
) -> UnindexedBlock | None:
    """Read from the end down to the highest log that the index has. Without `logs`, they are requested."""
    client, blocks = reader.client, query.blocks
    width = min(STEP_BLOCK_COUNT, math.ceil(reader.get_window_width(client.limits.audit.log_density)))
    while blocks:
        window = await reader.read_window(UNFILTERED, blocks[-width:], keeps_end=True)
        known = window.logs or LogBatch.empty()
        # An index grows in block order, so the blocks below its highest log are complete.
        first_block = int(known.block_number.max(initial=blocks[-STEP_BLOCK_COUNT:].start))
        headers = await reader.read_headers(range(first_block, blocks.stop))
        blocks_with_logs = {sampled.header.number for sampled in headers if sampled.header.logs_bloom}
        highest_block = max(blocks_with_logs, default=blocks.stop) if reader.has_blooms else blocks.stop
        if window.logs is not None and not known and highest_block < window.blocks.start:
            blocks = range(blocks.start, highest_block + 1)  # The window was too narrow to reach it.
            continue
        candidates = [sampled for sampled in headers if _may_match(reader, query, sampled.header)]
        if candidates and not reader.has_blooms:
            await _find_known_transaction(reader, known or logs)
        checks = await asyncio.gather(*(_check_block(reader, sampled, known) for sampled in candidates))
        has_served_logs = bool(known)
        for sampled, check in zip(candidates, checks, strict=True):
            number = sampled.header.number
            expected = query.select_logs(check.logs)
            served = (known if logs is None else logs).slice_blocks(number, number)
            if find_missing_logs(expected, served) and (
                logs is not None or await _lacks_logs(reader, query, number, expected)
            ):
                return UnindexedBlock(number, has_known_logs=True)
            # Some chains have transactions without receipts, and bloom bits without logs.
            if check.is_suspect and not (
                await _has_later_logs(reader, query, number) or await _has_later_receipts(reader, number)
            ):
                return UnindexedBlock(number, has_known_logs=False)
            has_served_logs |= bool(expected)
            if check.logs:
                blocks_with_logs.add(number)
        if has_served_logs or (
            window.logs is None and (blocks_with_logs or not client.limits.requires_address)
        ):
            break
        # Logs that the window lacks show that the index may end further down.
        has_unserved_logs = any(number in window.blocks for number in blocks_with_logs)
        is_recent = first_block > query.blocks.stop - MAX_RECENT_BLOCKS
        if not (has_unserved_logs or (reads_quiet_blocks and is_recent)):
            break
        blocks = range(blocks.start, first_block)
    return None


async def _lacks_logs(reader: AuditReader, query: Query, number: int, expected: LogBatch) -> bool:
    log_filter = query.log_filter.apply_workaround(reader.workaround)
    served = (await reader.read_window(log_filter, range(number, number + 1))).logs
    return served is not None and bool(find_missing_logs(expected, served))


def _may_match(reader: AuditReader, query: Query, header: BlockHeader) -> bool:
    if header.logs_bloom is None:
        return header.has_transactions and not reader.has_blooms
    return query.log_filter.may_match_bloom(header.logs_bloom)


async def _find_known_transaction(reader: AuditReader, logs: LogBatch | None) -> None:
    """Its receipt tells receipts that trail their block from a gateway that always answers `null`."""
    client, reference = reader.client, reader.client.limits.highest_reference_log
    if not (logs or client.has_served_receipts) and reference is not None and reference.block_hash:
        logs = await reader.read_by_hash(reference.block_number, reference.block_hash)
    if logs:
        client.known_transaction_hash = logs.transaction_hash[0].tobytes()


async def _check_block(reader: AuditReader, sampled: SampledHeader, known: LogBatch) -> _BlockCheck:
    client, header = reader.client, sampled.header
    if header.logs_bloom is not None:
        reading = await reader.read_block(sampled, known)
        return _BlockCheck(reading.logs, reader.judge_block(reading) in (Verdict.INCOMPLETE, Verdict.PRUNED))
    try:
        if (logs := await fetch_receipt_logs(client, header)) is None:
            logs = await fetch_transaction_logs(client, header)
    except RpcError as error:
        is_suspect = isinstance(error, MissingLogsError) and header.number not in known.block_number
        return _BlockCheck(LogBatch.empty(), is_suspect)
    return _BlockCheck(logs or LogBatch.empty(), is_suspect=False)


async def _has_later_logs(reader: AuditReader, query: Query, number: int) -> bool:
    limits = reader.client.limits
    log_filter = query.log_filter if limits.requires_address else UNFILTERED
    blocks = range(number + 1, limits.lowest_head + 1)
    min_width = math.ceil(min(reader.get_window_width(limits.audit.log_density), len(blocks)))
    width = max(STEP_BLOCK_COUNT, min_width)
    keeps_ends = {blocks[-width:]: True, blocks[:width]: False, blocks[:min_width]: False}
    for window in reversed(keeps_ends) if blocks else ():
        logs = (await reader.read_window(log_filter, window, keeps_ends[window])).logs
        if logs is None or logs:
            return bool(logs)
    return False


async def _has_later_receipts(reader: AuditReader, number: int) -> bool:
    """A node stores receipts in block order too, so a later one shows that it has passed `number`."""
    client = reader.client
    blocks = range(number + 1, client.limits.lowest_head + 1)
    numbers = sorted({*blocks[:STEP_BLOCK_COUNT], *blocks[-STEP_BLOCK_COUNT:]})
    sampled_headers = await reader.read_headers(numbers) if numbers else []
    headers = [sampled.header for sampled in sampled_headers if sampled.header.has_transactions]
    for header in headers[:1] + headers[1:][-1:]:
        with contextlib.suppress(RpcError):
            if (await fetch_block_receipts(client, header)).receipt_count:
                return True
            if await fetch_transaction_logs(client, header, header.transaction_count or 0) is not None:
                return True
    return False
