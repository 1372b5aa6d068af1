"""Extends the run of stored hashes downward, once a query has asked for a block hash that it lacks."""

import asyncio
import contextlib

from chainfill.coordinator.committer import Committer
from chainfill.metastore.ancestor_requests import get_request_key, list_missing_ancestors
from chainfill.metastore.manifest import PrependBlocks
from chainfill.metastore.replica import ChainReplica
from chainfill.rpc.client import BlockHeader, ChainClient
from chainfill.rpc.errors import RpcError

HEADERS_PER_STEP = 64
WATCH_SECONDS = 3_600.0
MIN_RETRY_SECONDS = 1.0
MAX_RETRY_SECONDS = 600.0
"""The headers may be pruned, or their parent hashes may never link."""


class AncestorFetcher:
    def __init__(self, replica: ChainReplica, committer: Committer, client: ChainClient) -> None:
        self._replica = replica
        self._state = replica.state
        self._committer = committer
        self._client = client

    async def run(self) -> None:
        while True:
            await self._wait_for_request()
            retry_seconds = MIN_RETRY_SECONDS
            while list_missing_ancestors(self._state):
                if not await self._prepend_blocks():
                    await asyncio.sleep(retry_seconds)
                    retry_seconds = min(2 * retry_seconds, MAX_RETRY_SECONDS)

    async def _wait_for_request(self) -> None:
        state, key = self._state, get_request_key(self._replica.chain_key)
        has_request = False

        def check_request(value: bytes) -> bool:
            nonlocal has_request
            has_request = bool(list_missing_ancestors(state)) and value == state.blocks[0].hash
            return has_request

        while not has_request:
            await self._replica.store.wait_for_value(key, check_request, WATCH_SECONDS)

    async def _prepend_blocks(self) -> bool:
        """Return whether an endpoint has served headers that link to the lowest stored hash."""
        child, numbers = self._state.blocks[0], list_missing_ancestors(self._state)[-HEADERS_PER_STEP:]
        for endpoint_index in range(len(self._client.chain.endpoints)):
            with contextlib.suppress(RpcError):
                client = self._client.select_endpoint(endpoint_index, child.number)
                headers = await client.get_headers([*numbers, child.number], raises_if_pruned=False)
                if ancestors := _list_linked_headers(headers, child.hash)[:-1]:
                    hashes = tuple(header.hash for header in ancestors)
                    await self._committer.commit_operation(
                        PrependBlocks(child, hashes, ancestors[0].is_skipped)
                    )
                    return self._state.blocks[0] != child
        return False


def _list_linked_headers(headers: list[BlockHeader | None], last_hash: bytes) -> list[BlockHeader]:
    """Return the longest suffix of `headers` that is linked and ends with `last_hash`."""
    linked: list[BlockHeader] = []
    for header in reversed(headers):
        if header is None or header.hash != (linked[-1].parent_hash if linked else last_hash):
            break
        linked.append(header)
    return linked[::-1]
