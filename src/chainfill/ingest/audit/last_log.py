"""Finds the last log of a quiet history by its headers, since the log index may end below it.

As the check above all gaps, that log keeps every task from passing the end of the index.
"""

import asyncio
import math
from itertools import pairwise

from chainfill.ingest.audit.bisection import bisect_boundary
from chainfill.ingest.audit.reader import CONFIRMATION_COUNT, REGION_BLOCK_COUNT, AuditReader, SampledHeader
from chainfill.ingest.audit.sampling import divide_blocks
from chainfill.ingest.audit.verdicts import MIN_INCOMPLETE_COUNT, Verdict
from chainfill.model.logs import LogBatch
from chainfill.rpc.errors import RpcError
from chainfill.rpc.log_filter import UNFILTERED, build_head_filter

FIRST_HEADER_COUNT = 8
"""Some chains put the effect of a transaction into the state root of a slightly later block."""
MAX_CONCURRENT_WINDOWS = 16


async def find_last_logs(reader: AuditReader, blocks: range, max_header_count: int) -> LogBatch:
    """Return logs of the highest of `blocks` that has any, or served logs near the end. Raises `RpcError`."""
    if logs := await _read_last_windows(reader, blocks[-max_header_count:]):
        return logs
    log_filter, header_count, suspect_count = build_head_filter(reader.client.sources), 0, 0
    while blocks and header_count < (1 + suspect_count) * max_header_count:
        count = min(max(FIRST_HEADER_COUNT, header_count), REGION_BLOCK_COUNT)
        by_number, _ = await read_headers_with_retries(reader, blocks[-count:])
        if (
            not (headers := [by_number[number] for number in sorted(by_number)])
            and count > FIRST_HEADER_COUNT
        ):
            break  # The endpoint has no lower header either.
        matches = [
            item
            for item in headers
            if (bloom := item.header.logs_bloom) and log_filter.may_match_bloom(bloom)
        ]
        for sampled in [item for item in list_last_active_block(headers) if item not in matches] + matches[
            -1:
        ]:
            reading = await reader.read_block(sampled, LogBatch.empty())
            if reading.logs:
                return reading.logs
            if reader.judge_block(reading) in (Verdict.INCOMPLETE, Verdict.PRUNED):
                suspect_count += 1
                if sampled in matches or suspect_count >= MIN_INCOMPLETE_COUNT:
                    raise build_sync_error(reader, sampled)
        blocks = await skip_idle_blocks(reader, blocks[:-count], headers)
        header_count += count
    return LogBatch.empty()


def list_last_active_block(headers: list[SampledHeader]) -> list[SampledHeader]:
    """Return the last of `headers` with a bloom, or else with a transaction."""
    active = [sampled for sampled in headers if sampled.header.has_transactions]
    return ([sampled for sampled in active if sampled.header.logs_bloom] or active)[-1:]


def build_sync_error(reader: AuditReader, sampled: SampledHeader) -> RpcError:
    """A node that is syncing has headers before it has their logs."""
    return reader.client.build_error(f"it lacks logs and receipts of block {sampled.header.number}")


async def skip_idle_blocks(reader: AuditReader, blocks: range, next_headers: list[SampledHeader]) -> range:
    """Return `blocks` without the last ones in which the state has not changed until `next_headers`."""
    roots = {sampled.header.state_root for sampled in next_headers}
    is_idle = len(roots) == 1 and not any(sampled.header.has_transactions for sampled in next_headers)
    # A node may send a placeholder until it has executed a block.
    if not (blocks and reader.has_state_roots and is_idle) or min(roots).strip("0x") in ("", "None"):
        return blocks

    async def has_last_root(number: int) -> bool:
        return {sampled.header.state_root for sampled in await reader.read_headers([number])} == roots

    if await has_last_root(blocks.start):
        return blocks[:1]
    return range(blocks.start, await bisect_boundary(blocks[-1], blocks.start, has_last_root) + 1)


async def _read_last_windows(reader: AuditReader, blocks: range) -> LogBatch:
    """Under a range cap, the recent window has covered only the last of `blocks`."""
    width, window_count = reader.get_window_width(0), 1
    if not 1 < width < len(blocks):
        return LogBatch.empty()
    blocks = blocks[: -int(width)]
    while part := blocks[-int(width) * window_count :]:
        parts = divide_blocks(part, math.ceil(len(part) / width))
        windows = await asyncio.gather(*(reader.read_window(UNFILTERED, item, True) for item in parts))
        logs = LogBatch.concatenate([window.logs or LogBatch.empty() for window in windows])
        if logs or any(window.logs is None for window in windows):
            return logs
        blocks, window_count = blocks[: -len(part)], min(2 * window_count, MAX_CONCURRENT_WINDOWS)
    return LogBatch.empty()


async def read_headers_with_retries(
    reader: AuditReader, blocks: range
) -> tuple[dict[int, SampledHeader], list[int]]:
    """Return the served headers by number, and the other numbers that the chain is not known to skip."""
    headers: dict[int, SampledHeader] = {}
    absent, miss_count = list(blocks), 0
    while absent and miss_count < CONFIRMATION_COUNT:  # Some backends may lag or fail.
        served = await reader.read_headers(absent)
        headers |= {sampled.header.number: sampled for sampled in served}
        absent, miss_count = _list_absent_blocks(blocks, headers), 0 if served else miss_count + 1
    return headers, absent


def _list_absent_blocks(blocks: range, headers: dict[int, SampledHeader]) -> list[int]:
    """Leave out the numbers that the chain skips between two linked `headers`."""
    absent = set(blocks).difference(headers)
    for lower, upper in pairwise(sorted(headers)):
        if headers[lower].header.hash == headers[upper].header.parent_hash:
            absent.difference_update(range(lower, upper))
    return sorted(absent)
