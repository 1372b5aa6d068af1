"""The records of one step share a batch of headers."""

import asyncio
from unittest.mock import AsyncMock

from chainfill.coordinator.record_checks.hash_batches import HashBatches
from chainfill.rpc.anchored_calls import Anchor
from chainfill.rpc.errors import RpcError

ANCHOR = Anchor(100, b"a")


async def fetch_concurrently(client, *requests):
    batches = HashBatches(client)
    return await asyncio.gather(*(batches.fetch_hashes(*item) for item in requests), return_exceptions=True)


async def test_requests_with_one_anchor_and_endpoint_share_a_batch():
    client = AsyncMock()
    client.fetch_anchored_hashes.side_effect = lambda numbers, *_: dict.fromkeys(numbers, b"h")
    results = await fetch_concurrently(client, ([3, 1], ANCHOR, 0), ([1, 2], ANCHOR, 0), ([4], ANCHOR, 1))
    assert [sorted(hashes) for hashes in results] == [[1, 2, 3], [1, 2, 3], [4]]
    assert client.fetch_anchored_hashes.await_count == 2


async def test_failure_of_the_batch_confirms_nothing():
    client = AsyncMock()
    client.fetch_anchored_hashes.side_effect = error = RpcError("timeout")
    assert await fetch_concurrently(client, ([1], ANCHOR, 0), ([2], ANCHOR, 0)) == [error, None]
