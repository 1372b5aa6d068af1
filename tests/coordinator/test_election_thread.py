"""A busy main loop keeps the term, and a blocked one ends it."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from chainfill.coordinator.election_thread import MAX_STALL_SECONDS, start_election_thread
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.election import TAKEOVER_SECONDS, NotLeaderError, get_leader
from chainfill.settings import SqliteLocation
from chainfill.testbed.waiting import wait_until


@pytest.fixture
def location(tmp_path):
    return SqliteLocation(tmp_path / "metadata.sqlite")


async def test_long_iterations_of_the_main_loop_do_not_end_the_term(location):
    async with start_election_thread(location) as leader, start_election_thread(location) as standby:
        leadership = await leader.acquire_leadership("a", "url-a")
        heartbeats = asyncio.create_task(leader.maintain_leadership(leadership))
        takeover = asyncio.create_task(standby.acquire_leadership("b", "url-b"))
        for _ in range(2):
            await asyncio.sleep(0)
            time.sleep((TAKEOVER_SECONDS + MAX_STALL_SECONDS) / 2)
        done, _ = await asyncio.wait([heartbeats, takeover], timeout=0.1)
        assert not done

        await leader.resign_leadership(leadership)
        assert (await takeover).term == 2
        with pytest.raises(NotLeaderError):
            await heartbeats


async def test_leader_resigns_while_its_main_loop_is_blocked(location):
    async def has_resigned():
        async with create_metadata_store(location) as store:
            return await get_leader(store) is None

    async with start_election_thread(location) as leader:
        leadership = await leader.acquire_leadership("a", "url-a")
        heartbeats = asyncio.create_task(leader.maintain_leadership(leadership))
        assert not await has_resigned()
        with ThreadPoolExecutor(1) as executor:
            wait_until(lambda: executor.submit(asyncio.run, has_resigned()).result(), "the resignation", 30)
        with pytest.raises(NotLeaderError):
            await heartbeats
