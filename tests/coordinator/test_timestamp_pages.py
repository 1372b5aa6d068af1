"""The leader's timestamp pages, on a chain with far more blocks than rows."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from chainfill.coordinator.timestamps import fetcher, page_ranges
from chainfill.coordinator.timestamps.driver import TimestampDriver
from chainfill.metastore.manifest import ReportHead, RequireTimestamps
from chainfill.metastore.operations import InvalidateTimestamps
from chainfill.metastore.timestamps import PAGE_BLOCK_COUNT
from chainfill.storage.timestamp_reader import TimestampReader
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
        self.fetched_blocks = []
        replica = SimpleNamespace(state=self.stored.state, chain_key="test")
        self.driver = TimestampDriver(
            replica, self, self, self.stored.blobs, lambda callback, _: callback(), lambda: False
        )

    async def commit_operation(self, operation):
        assert try_operation(self.stored, operation)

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
