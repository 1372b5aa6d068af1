import asyncio
import gc
import random
from unittest import mock

import pytest

from chainfill.api import broadcast, follower
from chainfill.api.live_feed import LiveFeed
from chainfill.api.routes import stream
from chainfill.query.errors import UnavailableError
from tests.api.scripted_leader import POOL_A, POOL_B, WALLETS
from tests.harness.waiting import wait_until_async
from tests.model.logs.builders import format_hex

CASES = [
    ({}, lambda event: True),
    ({"event": "Swap"}, lambda event: event["event"] == "Swap"),
    ({"address": format_hex(POOL_A)}, lambda event: event["address"] == format_hex(POOL_A)),
    ({"address": format_hex(POOL_B)}, lambda event: event["address"] == format_hex(POOL_B)),
    (
        {"args.sender": format_hex(WALLETS[1])},
        lambda event: event["args"].get("sender") == format_hex(WALLETS[1]),
    ),
    ({"address": "0x" + "ee" * 20}, lambda event: False),
]


@pytest.fixture
def members(monkeypatch):
    """The subscribers that a broadcast serves. Each of them ends a time slice."""
    members, serve_subscriber = set(), broadcast.Broadcaster.serve_subscriber

    async def record_member(broadcaster, subscriber, *arguments):
        members.add(subscriber)
        try:
            return await serve_subscriber(broadcaster, subscriber, *arguments)
        finally:
            members.remove(subscriber)

    monkeypatch.setattr(broadcast.Broadcaster, "serve_subscriber", record_member)
    monkeypatch.setattr(broadcast, "TIME_SLICE_SECONDS", 0)
    monkeypatch.setattr(broadcast, "MAX_PROMPT_MEMBERS", len(CASES) // 2)
    return members


async def subscribe_to_cases(server, members):
    async def have_all_joined():
        return len(members) == len(CASES)

    subscribers = [await server.subscribe(from_block=100, **parameters) for parameters, _ in CASES]
    await wait_until_async(have_all_joined, timeout=30)
    return subscribers


async def check_events(subscribers, leader):
    for subscriber, (_, predicate) in zip(subscribers, CASES, strict=True):
        await subscriber.read_until("heartbeat", to_block=len(leader.branches) - 1)
        assert subscriber.events == list(filter(predicate, leader.list_events(100)))


async def test_members_get_new_blocks_without_a_read_of_their_own(server, leader, members, monkeypatch):
    subscribers = await subscribe_to_cases(server, members)
    monkeypatch.delattr(follower.Follower, "read_next_page")
    for block_count in (1, 3, 1):
        await leader.mine_blocks(block_count)
    await check_events(subscribers, leader)


async def test_blocks_that_are_abandoned_during_their_read_are_not_sent(server, leader, members, monkeypatch):
    subscribers, read_shared = await subscribe_to_cases(server, members), LiveFeed.read_shared

    async def read_during_reorg(feed, *arguments):
        monkeypatch.setattr(LiveFeed, "read_shared", read_shared)
        shared = await read_shared(feed, *arguments)
        await leader.reorganize(110, length=5)
        await feed._reader.replica.synchronize()
        return shared

    async def has_reorganized():
        return len(leader.branches) == 116

    monkeypatch.setattr(LiveFeed, "read_shared", read_during_reorg)
    await leader.mine_blocks(1)
    await wait_until_async(has_reorganized, timeout=30)
    await check_events(subscribers, leader)
    assert "rollback" not in {message.name for subscriber in subscribers for message in subscriber.messages}


async def test_member_without_events_resumes_with_the_rollback_of_its_skipped_blocks(server, leader, members):
    subscriber = (await subscribe_to_cases(server, members))[-1]
    await leader.mine_blocks(4)
    heartbeat = await subscriber.read_until("heartbeat", to_block=114)
    await leader.reorganize(112, length=3)
    await subscriber.read_until("rollback", ancestor_block=112)

    resumed = await server.subscribe(from_block=100, headers={"Last-Event-ID": heartbeat.id}, **CASES[-1][0])
    await resumed.read_until("rollback", ancestor_block=112)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("module", "name", "limit"),
    [
        (stream, "LARGE_RESPONSE_BYTES", 1500),
        (follower, "MAX_MESSAGE_DATA_BYTES", 64),
        (broadcast, "MAX_SHARED_BLOCKS", 2),
    ],
)
async def test_released_members_neither_skip_nor_repeat(
    server, leader, members, monkeypatch, module, name, limit
):
    subscribers, generator = await subscribe_to_cases(server, members), random.Random(1)
    monkeypatch.setattr(module, name, limit)
    for _ in range(6):
        await leader.mine_blocks(generator.randint(1, 4))
        while len(subscribers[0].events) < len(leader.list_events(100)):
            await subscribers[0].read_until("events")
    await leader.mine_blocks(1)
    await check_events(subscribers, leader)


async def test_failed_shared_read_without_waiters_is_not_logged(monkeypatch):
    contexts, has_started, may_fail = [], asyncio.Event(), asyncio.Event()

    async def fail_read(*_):
        has_started.set()
        await may_fail.wait()
        raise UnavailableError("The object store cannot be reached.")

    monkeypatch.setattr(LiveFeed, "_read_range", fail_read)
    asyncio.get_running_loop().set_exception_handler(lambda _, context: contexts.append(context))
    waiter = asyncio.create_task(LiveFeed(None, None).read_shared(mock.Mock(), None, is_joined=True))
    await has_started.wait()
    waiter.cancel()
    await asyncio.wait([waiter])
    may_fail.set()
    del waiter
    for _ in range(3):
        await asyncio.sleep(0)
    gc.collect()
    assert not contexts
