"""Whether a leader is alive does not depend on its clock."""

import asyncio
import time

import msgspec
import pytest

from chainfill.api import progress_cache
from chainfill.metastore.progress import PROGRESS_KEY, Progress
from tests.harness.waiting import wait_until_async


@pytest.mark.slow
@pytest.mark.parametrize("clock_offset", [-3600, 3600])
async def test_leader_is_reported_exactly_while_it_publishes(deployment, server, monkeypatch, clock_offset):
    monkeypatch.setattr(progress_cache, "MAX_AGE_SECONDS", 4)

    async def has_leader():
        return (await server.get("/v1/cluster"))["leader"] is not None

    async def publish_and_check():
        progress = Progress("node0", 1, time.time() + clock_offset, {}, {})
        await deployment.store.transact({}, {PROGRESS_KEY: msgspec.msgpack.encode(progress)})
        await asyncio.sleep(0.2)
        return await has_leader()

    async def has_no_leader():
        return not await has_leader()

    await wait_until_async(publish_and_check, timeout=15)
    await wait_until_async(has_no_leader, timeout=15)
