"""Stores the hash of block 0, which decides whether the timestamp rules of the chain's id apply."""

import asyncio
import contextlib

from chainfill.coordinator.committer import Committer
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.known_networks import GENESIS_HASHES
from chainfill.metastore.manifest import SetGenesisHash
from chainfill.metastore.operations import InvalidateTimestamps, Operation
from chainfill.model.config.model import MAX_BLOCK
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import RpcError

POLL_SECONDS = 0.1
MAX_RETRY_SECONDS = 600.0
"""A pruned node may never serve block 0."""
MAX_WAIT_SECONDS = 5.0


def list_genesis_operations(state: ChainState, block_hash: bytes) -> list[Operation]:
    """Earlier releases derived timestamps by the chain id alone. On another network they are fetched."""
    timeline = state.timestamps.apply_mutation(SetGenesisHash(block_hash))
    if timeline.first_derived_block == MAX_BLOCK or timeline.is_known_network(state.definitions[0].chain_id):
        return [SetGenesisHash(block_hash)]
    return [InvalidateTimestamps(0, MAX_BLOCK, drops_rule=True), SetGenesisHash(block_hash)]


class GenesisCheck:
    def __init__(self, state: ChainState, committer: Committer, client: ChainClient) -> None:
        self._state = state
        self._committer = committer
        self._client = client
        self._has_tried = asyncio.Event()

    async def run(self) -> None:
        retry_seconds = POLL_SECONDS
        while self._client.chain.definition.chain_id in GENESIS_HASHES:
            if not self._is_due():
                await asyncio.sleep(POLL_SECONDS)
                continue
            for endpoint_index in range(len(self._client.chain.endpoints)):
                with contextlib.suppress(RpcError):
                    await self._save_hash(endpoint_index)
            if self._is_due():
                await asyncio.sleep(retry_seconds)
                retry_seconds = min(2 * retry_seconds, MAX_RETRY_SECONDS)

    async def wait_for_result(self) -> None:
        """Wait briefly for an endpoint's answer, since a rule saves nearly all headers."""
        if self._is_due():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(MAX_WAIT_SECONDS):
                    await self._has_tried.wait()
            self._has_tried.set()

    def _is_due(self) -> bool:
        timeline = self._state.timestamps
        is_listed = self._client.chain.definition.chain_id in GENESIS_HASHES
        return is_listed and not timeline.genesis_hash and bool(timeline.pending_ranges or timeline.pages)

    async def _save_hash(self, endpoint_index: int) -> None:
        state, client = self._state, self._client
        anchor = client.get_anchor(endpoint_index, 0) if client.get_anchor and self._is_due() else None
        if anchor is None:
            return
        epoch = state.branch_epoch
        if hashes := await client.fetch_anchored_hashes([0], anchor, endpoint_index, 0):
            await self._committer.commit(
                lambda: list_genesis_operations(state, hashes[0]) if state.branch_epoch == epoch else []
            )
            self._has_tried.set()
