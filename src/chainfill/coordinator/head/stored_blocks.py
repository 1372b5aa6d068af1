"""Reads stored blocks again by their hashes, for rechecks and for repairs of unfinalized records."""

import math
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import replace
from functools import partial

from chainfill.ingest.head.reader import HeadLogs, HeadReader, HeadRequest
from chainfill.ingest.head.running_time import limit_running_time
from chainfill.metastore.chain_state import ChainState
from chainfill.model.config.model import ChainDefinition
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_comparison import merge_responses
from chainfill.rpc.log_filter import build_head_filter

OTHER_ENDPOINT_TIMEOUT = 10.0
"""For each further endpoint, once one has served the blocks without a proof."""
MAX_LOG_COUNT = 750_000
"""Bounds the memory of a read that meets a sudden rise in density. The next read is shorter."""


def build_request(
    state: ChainState, definition: ChainDefinition, headers: Sequence[BlockHeader]
) -> HeadRequest:
    """A pending definition shares the records of the active one, so the higher level applies to both."""
    level = max(item.required_level for item in (definition, *state.definitions))
    log_filter = build_head_filter(definition.sources)
    return HeadRequest(headers, log_filter, level, state.finalized_block or 0, MAX_LOG_COUNT)


async def fetch_stored_headers(
    state: ChainState,
    fetch_headers: Callable[[list[int]], Awaitable[list[BlockHeader | None]]],
    blocks: range,
) -> list[BlockHeader] | None:
    """Return None unless the endpoint has `blocks` on the stored branch. Raises `RpcError`.

    A handover drops the hashes of the blocks below the new base, so the hash of the base stands for them.
    """
    hashes = {number: state.get_block_hash(number) for number in blocks}
    if hashes[blocks[-1]] is None or hashes[blocks[0]] is None:
        anchor_block = max(blocks[-1], state.backfill_end_block or 0)
        hashes[anchor_block] = state.get_block_hash(anchor_block) or b""
    found = zip(await fetch_headers(list(hashes)), hashes.values(), strict=True)
    headers = [header for header, block_hash in found if header and block_hash in (None, header.hash)]
    return headers[: len(blocks)] if len(headers) == len(hashes) else None


class StoredBlockReader:
    def __init__(self, state: ChainState, client: ChainClient, reader: HeadReader) -> None:
        self._state = state
        self._client = client
        self._reader = reader

    async def fetch_logs(self, definition: ChainDefinition, first_block: int, last_block: int) -> HeadLogs:
        """Return the first proven read, or else the logs that any endpoint shows. Raises `RpcError`."""
        error = RpcError(f"no endpoint has blocks {first_block} to {last_block} of the stored branch")
        best: HeadLogs | None = None
        served_indexes = []
        for endpoint_index in range(len(self._client.chain.endpoints)):
            try:
                async with limit_running_time(OTHER_ENDPOINT_TIMEOUT if best else math.inf):
                    read = await self._read_endpoint(
                        definition, range(first_block, last_block + 1), endpoint_index
                    )
            except (RpcError, TimeoutError) as failure:
                error = failure if isinstance(failure, RpcError) else error
                continue
            if read is not None and not read.needs_recheck:
                return read
            if read is not None:
                served_indexes.append(endpoint_index)
            if best is None or read is None:
                best = best or read
            elif best.level != read.level:
                best = max(best, read, key=lambda item: item.level)
            else:
                # This raises if the endpoints contradict each other, since nothing shows which is right.
                best = replace(best, logs=merge_responses(best.logs, read.logs))
                best.needs_peer_read |= read.needs_peer_read
        if best is None:
            raise error
        return replace(best, endpoint_indexes=served_indexes)

    async def _read_endpoint(
        self, definition: ChainDefinition, blocks: range, endpoint_index: int
    ) -> HeadLogs | None:
        """Return None if the endpoint lacks a block, or is on another branch."""
        fetch_headers = partial(self._client.get_headers, endpoint_index=endpoint_index)
        if (headers := await fetch_stored_headers(self._state, fetch_headers, blocks)) is None:
            return None
        request = build_request(self._state, definition, headers)
        request = replace(request, max_log_count=float("inf"), waits_for_receipts=True)
        return await self._reader.fetch_endpoint_logs(request, endpoint_index)
