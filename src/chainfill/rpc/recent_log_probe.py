"""Finds a log near the finalized block. A node that is syncing has headers before it has their logs."""

import asyncio
from collections.abc import Sequence

from chainfill.model.logs import LogBatch
from chainfill.rpc.block_query import MissingLogsError, fetch_receipt_logs, query_block, validate_block_logs
from chainfill.rpc.canary import build_reference_log
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.permits import ReferenceLog
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_scan import UNFILTERED, is_conclusive
from chainfill.rpc.validation import drop_unrequested_logs

SCAN_BLOCK_COUNTS = (16, 64, 256, 1_024, 4_096)
SAFE_DEPTH = 256
"""Below the head of an endpoint without a `finalized` tag. A reorg would remove the log."""


async def find_recent_log(
    client: EndpointClient, head_block: int, finalized: BlockHeader | None
) -> ReferenceLog | None:
    """Raises `MissingLogsError`. Other failures of the newest blocks must not hold up the older ones."""
    previous = client.limits.recent_canary
    try:
        header = finalized or (await client.get_headers([max(0, head_block - SAFE_DEPTH)]))[0]
        async with asyncio.timeout(client.limits.hedge_delay):
            canary = None if header is None else await _find_log_through(client, header)
            if previous is not None and (canary is None or canary.block_number < previous.block_number):
                # Unless a reorg has removed it, the endpoint now omits that log.
                [header] = await client.get_headers([previous.block_number])
                return canary if header is not None and header.hash != previous.block_hash else previous
            return canary
    except MissingLogsError:
        raise
    except (RpcError, TimeoutError):
        return previous


async def _find_log_through(client: EndpointClient, header: BlockHeader) -> ReferenceLog | None:
    logs = await _fetch_some_logs(client, [header])
    for block_count in SCAN_BLOCK_COUNTS:
        if logs:
            break
        blocks = max(0, header.number - block_count), header.number
        [result] = await client.call([UNFILTERED.build_range_call(*blocks)], is_conclusive)
        if result.logs is not None:
            logs = drop_unrequested_logs(result.logs, UNFILTERED, *blocks)
    if not logs:
        numbers = range(header.number - 1, -1, -1)[: SCAN_BLOCK_COUNTS[0]]
        logs = await _fetch_some_logs(client, await client.get_headers(numbers))
    return build_reference_log(logs, int(logs.block_number.argmax())) if logs else None


async def _fetch_some_logs(client: EndpointClient, headers: Sequence[BlockHeader | None]) -> LogBatch | None:
    """Return logs of the first of `headers` that has a bloom or transactions."""
    for header in filter(None, headers):
        if header.logs_bloom is not None or header.has_transactions:
            received = (await query_block(client, header, UNFILTERED)).logs
            if received is None:
                return await fetch_receipt_logs(client, header)
            return validate_block_logs(client, received, header, UNFILTERED)
    return None
