"""A worker reports a failure of the object store for as long as that lasts, also without a task."""

import asyncio
from unittest.mock import AsyncMock, Mock

from chainfill.storage import ObjectStoreError
from chainfill.worker.service import Worker
from tests.coordinator.conftest import virtual_loop  # noqa: F401


def test_error_lasts_until_the_store_answers_again(virtual_loop):  # noqa: F811
    error = ObjectStoreError("", "no storage node answers")

    async def find_access_error():
        await asyncio.sleep(3 if error else 0.01)
        return error

    async def check_heartbeats():
        nonlocal error
        blobs = Mock(objects=Mock(find_access_error=find_access_error))
        async with asyncio.TaskGroup() as group:
            worker = Worker(Mock(), Mock(), Mock(), blobs, Mock(), group)
            worker._link = Mock(run=AsyncMock())
            group.create_task(worker.run())
            await worker._handle_load_error("test-1", error)
            for _ in range(120):
                assert worker.build_heartbeat().error is not None
                await asyncio.sleep(0.5)
            error = None
            await asyncio.sleep(10)
            assert worker.build_heartbeat().error is None
            for task in asyncio.all_tasks() - {asyncio.current_task()}:
                task.cancel()

    virtual_loop.run_until_complete(check_heartbeats())
