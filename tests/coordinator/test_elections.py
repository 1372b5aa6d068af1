"""Coordinators on a real store: takeovers, and the fences between them and an earlier release's leader."""

import asyncio
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from chainfill.coordinator.election_thread import start_election_thread
from chainfill.coordinator.leadership.election import ClusterView, Election
from chainfill.coordinator.leadership.placement import ChainGroup
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.coordinators import (
    MEMBER_PREFIX,
    TABLE_KEY,
    Assignment,
    LeaderTable,
    Member,
    build_fence,
    read_table,
)
from chainfill.metastore.election import LEADER_KEY, TAKEOVER_SECONDS, Leader
from chainfill.metastore.store import FORMAT_VERSION_KEY, TransactionRefusedError
from chainfill.settings import SqliteLocation
from chainfill.testbed.waiting import wait_until
from tests.harness.waiting import wait_until_async
from tests.metastore.test_election import send_heartbeats

pytestmark = pytest.mark.slow

OLD_RECORD = {LEADER_KEY: msgspec.json.encode(Leader("old", 7, protocol_version=3))}


@pytest.fixture
def location(tmp_path):
    return SqliteLocation(tmp_path / "metadata.sqlite")


@pytest.fixture
async def store(location):
    async with create_metadata_store(location) as store:
        yield store


class Candidate:
    def __init__(self, name):
        self.name, self.view = name, ClusterView()

    async def wait_for_fence(self):
        async def get_fence():
            if (assignment := self.view.table.chains.get("main-1")) and assignment.name == self.name:
                return {LEADER_KEY: self.view.release_fence, **build_fence("main-1", assignment.term)}
            return None

        return await wait_until_async(get_fence, f"the election of {self.name}", timeout=30)


@contextlib.asynccontextmanager
async def run_candidate(location, name):
    candidate = Candidate(name)
    election = Election(Member(name, name, "url", 1), lambda view: setattr(candidate, "view", view))
    election.groups = [ChainGroup(("main-1",))]
    async with start_election_thread(location) as thread, asyncio.TaskGroup() as group:
        task = group.create_task(thread.run_election(election))
        yield candidate
        task.cancel()


async def test_long_iterations_of_the_main_loop_do_not_end_the_term(location, store):
    async with contextlib.AsyncExitStack() as stack:
        fence = await (await stack.enter_async_context(run_candidate(location, "a"))).wait_for_fence()
        async with run_candidate(location, "b") as standby:
            for _ in range(2):
                await asyncio.sleep(0.05)
                time.sleep(1.3 * TAKEOVER_SECONDS)
            assert await store.transact(fence, {"key": b"a"})

            await stack.aclose()
            next_fence = await standby.wait_for_fence()
            assert not await store.transact(fence, {"key": b"a"})
            assert await store.transact(next_fence, {"key": b"b"})


async def test_chain_moves_while_its_leaders_main_loop_is_blocked(location):
    async def take_over():
        async with run_candidate(location, "b") as standby:
            await standby.wait_for_fence()
            async with create_metadata_store(location) as store:
                return (await read_table(store)).term

    async with run_candidate(location, "a") as leader:
        await leader.wait_for_fence()
        with ThreadPoolExecutor(1) as executor:
            assert wait_until(executor.submit(asyncio.run, take_over()).result, "the takeover", 30) == 2


async def test_leader_of_an_earlier_release_and_a_chains_leader_fence_each_other(location, store):
    await store.transact({}, {FORMAT_VERSION_KEY: b"3", **OLD_RECORD})
    heartbeats = asyncio.create_task(send_heartbeats(store, OLD_RECORD))
    async with run_candidate(location, "a") as candidate:
        await asyncio.sleep(1.3 * TAKEOVER_SECONDS)
        assert await store.transact(OLD_RECORD, {"key": b"old"})
        heartbeats.cancel()
        fence = await candidate.wait_for_fence()
        assert candidate.view.table.term == 8
        assert not await store.transact(OLD_RECORD, {"key": b"old"})

        # An old standby that still runs is elected, as after a pause of all upgraded coordinators.
        await store.transact(
            {}, {FORMAT_VERSION_KEY: b"4", LEADER_KEY: OLD_RECORD[LEADER_KEY].replace(b"7", b"9")}
        )
        assert not await store.transact(fence, {"key": b"new"})

        async def can_write():
            return await store.transact(await candidate.wait_for_fence(), {"key": b"new"})

        await wait_until_async(can_write, "the next takeover", timeout=30)


async def test_table_stays_within_the_operation_limit_of_etcd_when_many_members_fall_silent(
    store, monkeypatch
):
    async def transact_within_limit(conditions, puts, delete_ranges=()):
        if max(len(conditions), len(puts) + len(delete_ranges)) > 128:
            raise TransactionRefusedError("too many operations in txn request")
        return await transact(conditions, puts, delete_ranges)

    async def has_taken_over():
        assert not task.done(), task.exception()
        names = {item.name for item in (await read_table(store)).chains.values()}
        return names == {"a"} and len(await store.get_prefix(MEMBER_PREFIX)) == 1

    members = [Member(f"dead{index}", "node", "url", 1) for index in range(150)]
    chains = {f"c-{index}": Assignment(item.name, "node", 1, 1, False) for index, item in enumerate(members)}
    puts = {MEMBER_PREFIX + member.name: msgspec.msgpack.encode(member) for member in members}
    await store.transact({}, puts | {TABLE_KEY: msgspec.msgpack.encode(LeaderTable(1, 1, {}, chains))})
    transact = store.transact
    monkeypatch.setattr(store, "transact", transact_within_limit)
    election = Election(Member("a", "a", "url", 1), lambda view: None)
    election.groups = [ChainGroup((key,)) for key in chains]
    task = asyncio.create_task(election.run(store))
    try:
        await wait_until_async(has_taken_over, "the takeover of all chains", timeout=60)
    finally:
        task.cancel()
