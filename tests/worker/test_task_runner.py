"""A task that is stopped early saves what it has fetched, and does not wait for its open requests."""

import asyncio
import gc

from chainfill.ingest.log_source import FetchedRange
from chainfill.protocol import ChainUpdate, Task
from chainfill.settings import DirectoryLocation
from chainfill.storage import BlobStore
from chainfill.storage.object_store.factory import open_object_store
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


def create_runner(testbed, driver, link, sinks):
    definition = driver.chain.definition
    blobs = BlobStore(
        open_object_store(DirectoryLocation(testbed.directory / "objects")),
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
        sinks,
        SpoolSpace(testbed.directory),
        driver.merge_budget,
    )
    return TaskRunner(task, view, driver.chain.endpoints, resources), source


async def test_stopped_task_saves_exactly_its_fetched_prefix(testbed):
    simulator = testbed.start_simulator("small", {"provider.max_block_range": 1_000})
    async with open_driver(simulator) as driver, asyncio.timeout(120):
        await driver.backfill(0, 3_000)  # The probe and the first rejections must not meet the stall.
        stall = {"first_block": STALLED_BLOCK, "last_block": STALLED_BLOCK, "seconds": 600}
        simulator.chain.post("provider", stalls=[stall])
        link = RecordingLink(driver.permits)
        runner, source = create_runner(testbed, driver, link, SinkPool())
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


async def test_task_holds_no_response_while_it_waits_for_commits(testbed):
    async def count_held_rows(_):
        gc.collect()
        ranges = (item for item in gc.get_objects() if type(item) is FetchedRange)
        held_counts.append(sum(len(item.logs) for item in ranges if id(item) not in earlier_ranges))

    earlier_ranges = {id(item): item for item in gc.get_objects() if type(item) is FetchedRange}
    sinks, held_counts = SinkPool(), []
    sinks.wait_for_capacity = count_held_rows
    async with (
        open_driver(testbed.start_simulator("small")) as driver,
        asyncio.timeout(120),
    ):
        runner, _ = create_runner(testbed, driver, RecordingLink(driver.permits), sinks)
        await runner.run()

    assert runner.get_status().row_count > 0
    assert set(held_counts) == {0}
