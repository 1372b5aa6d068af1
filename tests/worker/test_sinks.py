"""The waiting commits and failing merges of one chain hold up only that chain."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from chainfill.metastore.manifest import RecordKind
from chainfill.storage import ObjectStoreError
from chainfill.worker.service import Worker
from chainfill.worker.tasks.sinks import UPLOAD_BYTES, SinkPool, SinkTarget


async def test_uncommitted_segments_stop_the_fetching_of_their_own_chain_only():
    pool, is_committed = SinkPool(), asyncio.Event()
    target = SinkTarget("large", RecordKind.EVENTS, (), AsyncMock(), lambda _: is_committed.wait())
    async with asyncio.timeout(30), asyncio.TaskGroup() as group:
        pool.start_saving(group, Mock(nbytes=UPLOAD_BYTES + 1), target)
        assert pool.is_full
        large = group.create_task(pool.wait_for_capacity("large"))
        await pool.wait_for_capacity("small")
        await asyncio.sleep(0.05)
        assert not pool.is_full
        assert not large.done()
        is_committed.set()


@pytest.mark.parametrize("is_merge", [True, False])
async def test_failed_read_of_a_merge_leaves_the_worker_available(is_merge):
    worker = Worker(*(Mock() for _ in range(6)))
    runner = Mock(task=Mock(is_merge=is_merge), run=AsyncMock(side_effect=ObjectStoreError("key", "timeout")))
    await worker._run_task(runner)
    assert (worker.build_heartbeat().error is None) == is_merge
