"""Requests for the hashes of the last finalized blocks, of which a backfill stores none without events.

A request is the hash of the lowest block of the run, so it expires when the run grows or is replaced.
"""

import asyncio
from contextlib import suppress

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.store import MetadataUnavailableError

FINALIZED_HASH_COUNT = 256
"""`eth_getLogs` accepts the `blockHash` of this many finalized blocks."""
REQUEST_TIMEOUT_SECONDS = 1.0


def get_request_key(chain_key: str) -> str:
    return f"ancestor_requests/{chain_key}"


def list_missing_ancestors(state: ChainState) -> range:
    """Return the numbers of the last finalized blocks that lie below the run of hashes.

    The range is empty if the run starts above the finalized block, since a stuck one may be at any distance.
    """
    finalized_block = state.finalized_block or 0
    if not state.blocks or state.blocks[0].number > finalized_block:
        return range(0)
    return range(max(0, finalized_block + 1 - FINALIZED_HASH_COUNT), state.blocks[0].number)


async def request_ancestors(replica: ChainReplica) -> None:
    if list_missing_ancestors(replica.state):
        key, value = get_request_key(replica.chain_key), replica.state.blocks[0].hash
        with suppress(MetadataUnavailableError, TimeoutError):
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                if await replica.store.get(key) != value:
                    await replica.store.transact({}, {key: value})
