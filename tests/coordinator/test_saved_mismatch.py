"""A load balancer that has shown another network may pass the next leader's first check by chance."""

import asyncio
from contextlib import closing
from unittest.mock import AsyncMock, Mock

from chainfill.coordinator.record_checks.network_guard import NetworkGuard
from chainfill.coordinator.record_checks.network_state import PASSES_AFTER_MISMATCH
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from tests.coordinator.test_network_guard import OTHER_HASH, STORED_HASH
from tests.rpc.test_endpoint_pool import build_chain


async def run_term(saved_state, block_hash):
    """Return the endpoint state that the first `DiscardFetches` saves, and the checks before it."""

    async def discard_fetches():
        results.put_nowait((permits.export_state(), client.get_header.await_count))

    chain, results = build_chain(), asyncio.Queue()
    state = Mock(backfill_end_block=100, get_block_hash=lambda _: STORED_HASH)
    client = AsyncMock(chain=chain, get_header=AsyncMock(return_value=Mock(hash=block_hash)))
    with closing(LocalPermitSource({"test": chain})) as permits:
        if saved_state is not None:
            permits.import_state(saved_state)
        guard = NetworkGuard(state, client, permits, discard_fetches, lambda: True)
        guard.restore_mismatches()
        guard.call_when_verified(lambda: results.put_nowait((None, client.get_header.await_count)))
        task = asyncio.create_task(guard.run())
        try:
            return await asyncio.wait_for(results.get(), 60)
        finally:
            task.cancel()


async def test_endpoint_that_showed_another_network_needs_all_passes_in_the_next_term():
    saved_state, _ = await run_term(None, OTHER_HASH)
    _, check_count = await run_term(saved_state, STORED_HASH)
    assert check_count == PASSES_AFTER_MISMATCH
