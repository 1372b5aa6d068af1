"""The leader's timestamp pages, on a chain with far more blocks than rows."""

import asyncio
import contextlib
from types import SimpleNamespace

import numpy as np
import pytest

from chainfill.coordinator.timestamps import driver, fetcher, page_ranges
from chainfill.coordinator.timestamps.driver import TimestampDriver
from chainfill.metastore.manifest import RemoveRecords, ReportHead, RequireTimestamps, SetObjectNamespace
from chainfill.metastore.operations import InvalidateTimestamps
from chainfill.metastore.timestamps import PAGE_BLOCK_COUNT
from chainfill.storage import BlobStore, MissingObjectError
from chainfill.storage.timestamp_reader import TimestampReader
from tests.coordinator.test_repair_tracker import activate_definition
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.harness.waiting import wait_until_async
from tests.metastore.test_timestamps import try_operation
from tests.model.logs.builders import Log
from tests.query.stored_chain import StoredChain, parse_definition

SOURCES = """
[sources.Rare]
events = ["Ping()"]
chains.test = { addresses = "*" }
[sources.Busy]
events = ["Pong()"]
chains.test = { addresses = "*" }
"""
LAST_BLOCK = 700_000_000
RARE_BLOCKS = list(range(5, LAST_BLOCK, LAST_BLOCK // 40))


class Leader:
    """Also its own committer and client."""

    def __init__(self, directory):
        self.stored = StoredChain(directory, parse_definition(SOURCES), LAST_BLOCK)
        self.stored.commit(ReportHead(0, None, 0))
        self.chain = SimpleNamespace(definition=self.stored.definition)
        self.directory, self.fetched_blocks = directory, []
        replica = SimpleNamespace(state=self.stored.state, chain_key="test")
        self.driver = TimestampDriver(
            replica, self, self, self.stored.blobs, lambda callback, _: callback(), lambda: False
        )

    async def commit_operation(self, operation):
        assert try_operation(self.stored, operation)

    async def commit(self, decide):
        for operation in decide():
            await self.commit_operation(operation)

    async def get_finalized_headers(self, numbers, _priority, headers):
        self.fetched_blocks += numbers
        headers |= {
            item: SimpleNamespace(number=item, hash=bytes(32), timestamp=item + 1) for item in numbers
        }
        return list(headers.values())

    async def add_rows(self, blocks, source_index, first_block, last_block):
        logs = [Log(number, block_timestamp=0, source_mask=1 << source_index) for number in blocks]
        await self.stored.add_record(logs, first_block, last_block, [source_index], form="inline")
        self.stored.commit(RequireTimestamps(((first_block, last_block),)))

    async def complete_pages(self):
        """Return the block ranges of the pages."""

        async def is_complete():
            return not self.stored.state.timestamps.pending_ranges

        async with asyncio.TaskGroup() as self.driver._tasks:
            loops = self.driver._fetcher.run(), self.driver._complete_pages()
            tasks = list(map(self.driver._tasks.create_task, loops))
            await wait_until_async(is_complete, "all timestamps")
            for task in tasks:
                task.cancel()
        return [(page.first_block, page.last_block) for page in self.stored.state.timestamps.pages]

    async def assert_timestamps(self, blocks):
        timeline = self.stored.state.timestamps
        timestamps = await TimestampReader(self.stored.blobs).read_timestamps(timeline, np.array(blocks))
        assert (timestamps.tolist(), timeline.recent_data) == ([number + 1 for number in blocks], b"")


@pytest.fixture
async def leader(tmp_path, monkeypatch):
    monkeypatch.setattr(page_ranges, "WIDE_PAGE_TIMESTAMP_COUNT", 16)
    monkeypatch.setattr(fetcher, "ERAS_BY_CHAIN_ID", {})
    leader = Leader(tmp_path)
    await leader.add_rows(RARE_BLOCKS, 0, 0, LAST_BLOCK)
    return leader


async def test_number_of_pages_follows_the_rows_and_not_the_blocks(leader):
    assert len(await leader.complete_pages()) == 3
    await leader.assert_timestamps(RARE_BLOCKS)
    assert sorted(leader.fetched_blocks) == RARE_BLOCKS


async def test_dense_rows_of_an_added_source_divide_a_wide_page(leader):
    (_, last_block), *later_pages = await leader.complete_pages()
    start = 1000 * PAGE_BLOCK_COUNT
    busy_blocks = list(range(start, start + 20))
    await leader.add_rows(busy_blocks, 1, start, start + 19)

    end = start + PAGE_BLOCK_COUNT
    assert await leader.complete_pages() == [
        (0, start - 1),
        (start, end - 1),
        (end, last_block),
        *later_pages,
    ]
    await leader.assert_timestamps(RARE_BLOCKS + busy_blocks)
    assert leader.fetched_blocks[len(RARE_BLOCKS) :] == busy_blocks


async def test_invalidation_of_one_block_makes_its_whole_page_pending(leader):
    pages = await leader.complete_pages()
    assert try_operation(leader.stored, InvalidateTimestamps(RARE_BLOCKS[20], RARE_BLOCKS[20]))
    assert leader.stored.state.timestamps.pending_ranges == (pages[1],)
    assert await leader.complete_pages() == pages
    await leader.assert_timestamps(RARE_BLOCKS)


async def test_lost_page_is_discarded_only_once_an_endpoint_has_served_its_first_header(leader, monkeypatch):
    monkeypatch.setattr(driver, "MAX_INLINE_PAGE_BYTES", 0)
    leader.stored.commit(SetObjectNamespace("test-1.0123456789ab", 0.0))
    await leader.complete_pages()
    key, is_archive_added = leader.stored.state.timestamps.pages[0].blob.key, asyncio.Event()
    get_headers = leader.get_finalized_headers
    monkeypatch.setattr(driver, "FIRST_HEADER_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(driver, "LATER_HEADERS_TIMEOUT_SECONDS", 0.2)

    async def get_first_header(numbers, *arguments):
        if RARE_BLOCKS[0] in numbers:
            await get_headers(numbers[1:], *arguments)
            await is_archive_added.wait()
        return await get_headers(numbers, *arguments)

    async def has_later_timestamp():
        return RARE_BLOCKS[1] in leader.stored.state.timestamps.recent.blocks

    async def is_discarded():
        await leader.driver.discard_lost_page(key)
        return not leader.driver._find_pages(key)

    leader.get_finalized_headers = get_first_header
    async with asyncio.TaskGroup() as leader.driver._tasks:
        loops = leader.driver._fetcher.run(), leader.driver._replace_page(key)
        tasks = list(map(leader.driver._tasks.create_task, loops))
        await wait_until_async(has_later_timestamp, "a timestamp above the pruned block")
        assert not await is_discarded()
        is_archive_added.set()
        await wait_until_async(is_discarded, "the removal of the page")
        for task in tasks:
            task.cancel()


async def lose_record(leader):
    """Return a record of the source `Busy` whose object is neither stored nor cached."""
    await leader.stored.add_record([Log(RARE_BLOCKS[0], block_timestamp=0, source_mask=0b10)], 0, 99, [1])
    [record] = (item for item in leader.stored.state.records.values() if item.object_blobs)
    await leader.stored.blobs.objects.delete([record.logs.key])
    blobs = BlobStore(leader.stored.blobs.objects, leader.directory / "empty", 1 << 20)
    leader.driver._blobs = leader.driver._fetcher._blobs = blobs
    return record


async def test_lost_segment_of_a_removed_source_holds_up_no_timestamp_of_another(leader):
    await lose_record(leader)
    with pytest.raises(MissingObjectError):
        await leader.driver._fetcher.fetch_headers(RARE_BLOCKS[:1], is_urgent=True)

    activate_definition(leader.stored.state, parse_definition(SOURCES.partition("[sources.Busy]")[0]))

    fetched = await leader.driver._fetcher.fetch_headers(RARE_BLOCKS[:1], is_urgent=True)
    assert fetched.timestamps.tolist() == [RARE_BLOCKS[0] + 1]


async def test_first_header_of_a_removed_source_is_awaited_until_its_prune(leader, monkeypatch):
    async def get_later_headers(numbers, *arguments):
        if min(numbers) < RARE_BLOCKS[0]:
            is_waiting.set()
            await asyncio.Event().wait()
        return await get_headers(numbers, *arguments)

    monkeypatch.setattr(driver, "RETRY_SECONDS", 0.01)
    record, state, is_waiting = await lose_record(leader), leader.stored.state, asyncio.Event()
    activate_definition(state, parse_definition(SOURCES.partition("[sources.Busy]")[0]))
    get_headers, leader.get_finalized_headers = leader.get_finalized_headers, get_later_headers
    page = SimpleNamespace(first_block=0, last_block=99)

    async with asyncio.timeout(60), asyncio.TaskGroup() as leader.driver._tasks:
        first_wait = leader.driver._tasks.create_task(leader.driver._fetch_first_header(page))
        await asyncio.wait(
            [first_wait, asyncio.create_task(is_waiting.wait())], return_when="FIRST_COMPLETED"
        )
        assert not first_wait.done()
        state.apply(state.sequence + 1, [RemoveRecords((record.id,))])
        assert not await first_wait
        assert await leader.driver._fetch_first_header(page)


@mark_known_issue("Only its rows tell which timestamps it needs when its source returns")
async def test_lost_segment_of_a_removed_source_holds_up_no_page(leader):
    record = await lose_record(leader)
    activate_definition(leader.stored.state, parse_definition(SOURCES.partition("[sources.Busy]")[0]))
    blocks = None

    with contextlib.suppress(MissingObjectError):
        blocks = await leader.driver._list_needed_blocks([record], (0, PAGE_BLOCK_COUNT - 1))

    check_expected(blocks is not None, "timestamp_frontier stands until the source is pruned")


@mark_known_issue("Only single timestamps are read without their page")
async def test_time_is_located_beside_a_lost_page_whose_first_header_is_pruned(leader, monkeypatch):
    monkeypatch.setattr(driver, "MAX_INLINE_PAGE_BYTES", 0)
    leader.stored.commit(SetObjectNamespace("test-1.0123456789ab", 0.0))
    await leader.complete_pages()
    key, objects = leader.stored.state.timestamps.pages[0].blob.key, leader.stored.blobs.objects
    await objects.delete([key])
    await leader.driver.discard_lost_page(key)
    reader, neighbors = TimestampReader(BlobStore(objects, leader.directory / "empty", 1 << 20)), None

    with contextlib.suppress(MissingObjectError):
        neighbors = await reader.read_neighbors(leader.stored.state.timestamps, RARE_BLOCKS[2])

    check_expected(neighbors is not None, "a time filter needs the lost page")
