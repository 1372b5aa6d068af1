"""Reads stored blocks again by their hashes, for rechecks and for repairs of unfinalized records."""

import asyncio
from dataclasses import replace

from chainfill.coordinator.head.prefetcher import build_request
from chainfill.ingest.head.reader import HeadLogs, HeadReader
from chainfill.metastore.chain_state import ChainState
from chainfill.model.config.model import ChainDefinition
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.log_comparison import merge_responses

OTHER_ENDPOINT_TIMEOUT = 10.0
"""For each further endpoint, once one has served the blocks without a proof."""


class StoredBlockReader:
    def __init__(self, state: ChainState, client: ChainClient, reader: HeadReader) -> None:
        self._state = state
        self._client = client
        self._reader = reader

    async def fetch_logs(self, definition: ChainDefinition, first_block: int, last_block: int) -> HeadLogs:
        """Return the first proven read, or else the logs that any endpoint shows. Raises `RpcError`."""
        error = RpcError(f"no endpoint has blocks {first_block} to {last_block} of the stored branch")
        best: HeadLogs | None = None
        for endpoint_index in range(len(self._client.chain.endpoints)):
            try:
                async with asyncio.timeout(None if best is None else OTHER_ENDPOINT_TIMEOUT):
                    read = await self._read_endpoint(
                        definition, range(first_block, last_block + 1), endpoint_index
                    )
            except (RpcError, TimeoutError) as failure:
                error = failure if isinstance(failure, RpcError) else error
                continue
            if read is not None and not read.needs_recheck:
                return read
            if best is None or read is None:
                best = best or read
            elif best.level != read.level:
                best = max(best, read, key=lambda item: item.level)
            else:
                # This raises if the endpoints contradict each other, since nothing shows which is right.
                best = replace(best, logs=merge_responses(best.logs, read.logs))
        if best is None:
            raise error
        return best

    async def _read_endpoint(
        self, definition: ChainDefinition, blocks: range, endpoint_index: int
    ) -> HeadLogs | None:
        """Return None if the endpoint lacks a block, or is on another branch."""
        found = await self._client.get_headers(blocks, endpoint_index)
        headers = [
            item for item in found if item and self._state.get_block_hash(item.number) in (None, item.hash)
        ]
        if len(headers) < len(found):
            return None
        request = build_request(self._state, definition, headers)
        request = replace(request, max_log_count=float("inf"), waits_for_receipts=True)
        return await self._reader.fetch_endpoint_logs(request, endpoint_index)
