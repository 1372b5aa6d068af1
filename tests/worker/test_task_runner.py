"""A task that is stopped early saves what it has fetched, and does not wait for its open requests."""

import asyncio

from chainfill.protocol import ChainUpdate, Task
from chainfill.settings import DirectoryLocation
from chainfill.storage import BlobStore, ObjectStore
from chainfill.worker.chain_view import ChainView
from chainfill.worker.tasks.runner import TaskRunner, WorkerResources
from chainfill.worker.tasks.sinks import SinkPool
from chainfill.worker.tasks.spool import SpoolSpace
from tests.ingest.fetch_driver import open_driver

STALLED_BLOCK = 12_000


class RecordingLink:
    def __init__(self, permits):
        self.acquire, self.report = permits.acquire, permits.report
        self.statuses = asyncio.Queue()
        self.send_later = self.statuses.put_nowait
        self.records = []

    async def request_commit(self, request):
        self.records.append(request.record)


async def test_stopped_task_saves_exactly_its_fetched_prefix(testbed):
    simulator = testbed.start_simulator("small", {"provider.max_block_range": 1_000})
    async with open_driver(simulator) as driver, asyncio.timeout(120):
        await driver.backfill(0, 3_000)  # The probe and the first rejections must not meet the stall.
        stall = {"first_block": STALLED_BLOCK, "last_block": STALLED_BLOCK, "seconds": 600}
        simulator.chain.post("provider", stalls=[stall])
        definition, link = driver.chain.definition, RecordingLink(driver.permits)
        blobs = BlobStore(
            ObjectStore.open(DirectoryLocation(testbed.directory / "objects")),
            testbed.directory / "cache",
            1 << 20,
        )
        view = ChainView(blobs)
        view.apply_update(ChainUpdate(definition.key, [definition], 0, None, definition.key, 0, []))
        index, source = next(entry for entry in enumerate(definition.sources) if not entry[1].factories)
        task = Task(
            "task", definition.key, definition.version, 0, 0, 15_000, 1 << index, head_block=driver.head_block
        )
        resources = WorkerResources(
            link,
            driver.client.transport,
            blobs,
            SinkPool(),
            SpoolSpace(testbed.directory),
            driver.merge_budget,
        )
        runner = TaskRunner(task, view, driver.chain.endpoints, resources)
        running = asyncio.create_task(runner.run())
        while (await link.statuses.get()).next_block < STALLED_BLOCK // 4:
            pass
        assert runner.movable_calls > 0
        runner.stop()
        await running

    last_block = max(record.last_block for record in link.records)
    assert last_block == runner.get_status().next_block - 1 < STALLED_BLOCK
    assert sum(record.last_block - record.first_block + 1 for record in link.records) == last_block + 1
    events = simulator.chain.list_events(to_block=last_block)
    expected_count = sum(event["source"] == source.name for event in events)
    assert sum(record.row_count for record in link.records) == expected_count > 0
    assert runner.movable_calls == 0
