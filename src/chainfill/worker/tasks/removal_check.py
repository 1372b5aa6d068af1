"""Keeps a repair from removing stored logs that a block's `receiptsRoot` proves."""

import asyncio
import contextlib
from collections.abc import Sequence

from chainfill.ingest.blocks.receipts_reader import fetch_verified_blocks
from chainfill.metastore.operations import RemovedLog
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import RpcError
from chainfill.storage.record_comparison import count_log_contents
from chainfill.verification.verdicts import Proven

ENDPOINT_TIMEOUT_SECONDS = 10.0
"""Many endpoints serve no old receipts, so one that does not answer contradicts nothing."""


async def find_proven_removal(client: ChainClient, removed_logs: Sequence[RemovedLog]) -> int | None:
    """Return the number of a block whose receipts, from any endpoint, have a log that the repair lacks."""
    numbers = sorted({log.block_number for log in removed_logs})

    async def find_blocks(endpoint_index: int) -> list[int]:
        endpoint = client.select_endpoint(endpoint_index, numbers[0])
        with contextlib.suppress(RpcError, TimeoutError):
            async with asyncio.timeout(ENDPOINT_TIMEOUT_SECONDS):
                headers = await endpoint.get_headers(numbers, raises_if_pruned=False)
                blocks = await fetch_verified_blocks(
                    endpoint, [header for header in headers if header and not header.is_skipped]
                )
            counts = {
                block.header.hash: count_log_contents(block.logs)
                for block in blocks
                if isinstance(block.verdict, Proven)
            }
            return [
                log.block_number
                for log in removed_logs
                if log.block_hash in counts and counts[log.block_hash][log.content_digest] > log.kept_count
            ]
        return []

    endpoint_indexes = range(len(client.chain.endpoints)) if numbers else ()
    results = await asyncio.gather(*map(find_blocks, endpoint_indexes))
    return min((number for result in results for number in result), default=None)
