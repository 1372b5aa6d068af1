"""Finds blocks at the end of a task that an endpoint has finalized, but has not added to its log index.

Above the highest known log, a range proof checks only headers. See journal/bug-unchecked-catch-up.md.
"""

import asyncio
import math
from typing import NamedTuple

from chainfill.ingest.audit.reader import AuditReader
from chainfill.ingest.audit.sampling import Query
from chainfill.ingest.audit.verdicts import Verdict, find_missing_logs
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.log_filter import UNFILTERED

MAX_LAG_SECONDS = 60.0
"""A block that lacks known logs for longer is left to the audit, which looks for a persistent cause."""
STEP_BLOCK_COUNT = 32
MAX_QUIET_BLOCKS = 256
MAX_RECENT_BLOCKS = 2_048
"""Within this distance of the head, the search goes on through `MAX_QUIET_BLOCKS` without any bloom."""


class UnindexedBlock(NamedTuple):
    number: int
    has_known_logs: bool
    """Another route has served logs that the range lacks. Otherwise only the bloom suggests some."""


async def find_unindexed_block(client: EndpointClient, query: Query, logs: LogBatch) -> UnindexedBlock | None:
    """Return one of the last blocks of `query` whose receipts or bloom show more than the sorted `logs`."""
    reader, log_filter = AuditReader(client, query.log_filter), query.log_filter
    width = min(STEP_BLOCK_COUNT, math.ceil(reader.get_window_width(client.limits.audit.log_density)))
    blocks = range(int(logs.block_number.max(initial=query.blocks.start)), query.blocks.stop)
    while blocks:
        window = await reader.read_window(UNFILTERED, blocks[-width:], keeps_end=True)
        known = window.logs or LogBatch.empty()
        # An index grows in block order, so the blocks below its highest log are complete.
        first_block = int(known.block_number.max(initial=blocks[-STEP_BLOCK_COUNT:].start))
        headers = await reader.read_headers(range(first_block, blocks.stop))
        blooms = [(sampled, bloom) for sampled in headers if (bloom := sampled.header.logs_bloom)]
        candidates = [sampled for sampled, bloom in blooms if log_filter.may_match_bloom(bloom)]
        for reading in await asyncio.gather(*(reader.read_block(sampled, known) for sampled in candidates)):
            number = reading.header.number
            if find_missing_logs(query.select_logs(reading.logs), logs.slice_blocks(number, number)):
                return UnindexedBlock(number, has_known_logs=True)
            # Some chains have bloom bits without logs, so a later log clears the block.
            is_suspect = reader.judge_block(reading) in (Verdict.INCOMPLETE, Verdict.PRUNED)
            if is_suspect and not await _has_later_logs(reader, number):
                return UnindexedBlock(number, has_known_logs=False)
        # Blooms without any served log show that the index may end further down.
        has_blooms = any(sampled.header.number in window.blocks for sampled, _ in blooms)
        is_recent = first_block > client.limits.lowest_head - MAX_RECENT_BLOCKS
        is_near_end = is_recent and first_block > query.blocks.stop - MAX_QUIET_BLOCKS
        if known or window.logs is None or not (has_blooms or is_near_end):
            break
        blocks = range(blocks.start, first_block)
    return None


async def _has_later_logs(reader: AuditReader, number: int) -> bool:
    limits = reader.client.limits
    blocks = range(number + 1, limits.lowest_head + 1)
    width = max(STEP_BLOCK_COUNT, int(min(reader.get_window_width(limits.audit.log_density), len(blocks))))
    for window, keeps_end in ((blocks[:width], False), (blocks[-width:], True)) if blocks else ():
        if (await reader.read_window(UNFILTERED, window, keeps_end)).logs:
            return True
    # Where no unfiltered query works, the receipts of the head show that the node has passed the block.
    headers = await reader.read_headers(blocks[-STEP_BLOCK_COUNT:]) if limits.requires_address else []
    for sampled in [sampled for sampled in headers if sampled.header.logs_bloom][-1:]:
        return bool((await reader.read_block(sampled, LogBatch.empty())).logs)
    return False
