"""Finds blocks at the end of a task that an endpoint has finalized, but has not added to its log index.

Above the highest known log, a range proof checks only headers. See journal/bug-unchecked-catch-up.md.
"""

import math

from chainfill.ingest.audit.reader import AuditReader
from chainfill.ingest.audit.sampling import Query
from chainfill.ingest.audit.verdicts import Verdict, find_missing_logs
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.log_filter import UNFILTERED

MAX_LAG_SECONDS = 60.0
"""A block that lacks logs for longer is left to the audit, which looks for a persistent cause."""
STEP_BLOCK_COUNT = 32


async def find_unindexed_block(client: EndpointClient, query: Query, logs: LogBatch) -> int | None:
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
        for sampled in [sampled for sampled, bloom in blooms if log_filter.may_match_bloom(bloom)][-1:]:
            reading, number = await reader.read_block(sampled, known), sampled.header.number
            missing = find_missing_logs(query.select_logs(reading.logs), logs.slice_blocks(number, number))
            if missing or reader.judge_block(reading) in (Verdict.INCOMPLETE, Verdict.PRUNED):
                return number
        # Blooms without any served log show that the index may end further down.
        if known or window.logs is None or all(item.header.number not in window.blocks for item, _ in blooms):
            break
        blocks = range(blocks.start, first_block)
    return None
