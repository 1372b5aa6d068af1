"""Finds a log near the finalized block. A node that is syncing has headers before it has their logs."""

import asyncio

from chainfill.rpc.block_query import MissingLogsError, fetch_receipt_logs, query_block, validate_block_logs
from chainfill.rpc.canary import build_canary
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_scan import UNFILTERED, WINDOW_BLOCKS, scan_blocks
from chainfill.rpc.permits import Canary

SAFE_DEPTH = 256
"""Below the head of an endpoint without a `finalized` tag. A reorg would remove the log."""


async def find_recent_log(
    client: EndpointClient, head_block: int, finalized: BlockHeader | None
) -> Canary | None:
    """Raises `MissingLogsError`. Other failures of the newest blocks must not hold up the older ones."""
    try:
        header = finalized or (await client.get_headers([max(0, head_block - SAFE_DEPTH)]))[0]
        async with asyncio.timeout(client.limits.hedge_delay):
            return None if header is None else await _find_log_through(client, header)
    except MissingLogsError:
        raise
    except (RpcError, TimeoutError):
        return None


async def _find_log_through(client: EndpointClient, header: BlockHeader) -> Canary | None:
    logs = None
    if header.logs_bloom is not None or header.has_transactions:
        received = (await query_block(client, header, UNFILTERED)).logs
        if received is None:
            logs = await fetch_receipt_logs(client, header)
        else:
            logs = validate_block_logs(client, received, header, UNFILTERED)
    for block_count in (WINDOW_BLOCKS // 64, WINDOW_BLOCKS):
        first_block = max(0, header.number - block_count)
        logs = logs or (await scan_blocks(client, first_block, header.number - 1, block_count)).logs
    return build_canary(logs, int(logs.block_number.argmax())) if logs else None
