"""What the guard discards when an endpoint serves another network and returns."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from chainfill.coordinator.record_checks.network_guard import NetworkGuard
from chainfill.coordinator.record_checks.network_state import PASSES_AFTER_MISMATCH

STORED_HASH, OTHER_HASH = b"\x01" * 32, b"\x02" * 32


async def test_fetches_that_started_during_an_exclusion_are_discarded_before_the_next_commit():
    events, header, is_committed = [], Mock(hash=OTHER_HASH), asyncio.Event()

    async def discard_fetches():
        events.append(("discard", header.hash))
        header.hash = STORED_HASH

    def commit_record():
        events.append(("commit", header.hash))
        is_committed.set()

    state = Mock(backfill_end_block=100, get_block_hash=lambda _: STORED_HASH)
    client = AsyncMock(chain=Mock(endpoints=[Mock(label="node")]), get_header=AsyncMock(return_value=header))
    permits = Mock(describe_endpoints=lambda _: [Mock(call_count=0)])
    guard = NetworkGuard(state, client, permits, discard_fetches, lambda: True)
    guard.call_when_verified(commit_record)
    task = asyncio.create_task(guard.run())
    await asyncio.wait_for(is_committed.wait(), 60)
    task.cancel()

    assert events == [("discard", OTHER_HASH), ("discard", STORED_HASH), ("commit", STORED_HASH)]


@pytest.mark.slow
@pytest.mark.parametrize(("is_rolled_back", "expected_count"), [(True, 1), (False, PASSES_AFTER_MISMATCH)])
async def test_one_pass_ends_an_exclusion_only_if_a_rollback_explains_it(is_rolled_back, expected_count):
    header, is_committed = Mock(hash=OTHER_HASH), asyncio.Event()

    async def discard_fetches():
        header.hash = STORED_HASH

    state = Mock(backfill_end_block=100, get_block_hash=lambda _: STORED_HASH)
    state.is_abandoned.return_value = is_rolled_back
    client = AsyncMock(chain=Mock(endpoints=[Mock(label="node")]), get_header=AsyncMock(return_value=header))
    permits = Mock(describe_endpoints=lambda _: [Mock(call_count=0)])
    guard = NetworkGuard(state, client, permits, discard_fetches, lambda: True)
    guard.call_when_verified(is_committed.set)
    task = asyncio.create_task(guard.run())
    await asyncio.wait_for(is_committed.wait(), 60)
    task.cancel()

    assert client.get_header.await_count == 1 + expected_count
    assert guard.get_stall_reason() is None
