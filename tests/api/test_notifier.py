"""Streams and subscriptions learn of a reorg or of a stale head, whatever their own tasks await."""

import asyncio

import pytest

from chainfill.api import live_feed
from chainfill.api.follower import Follower
from chainfill.api.live_feed import LiveFeed
from chainfill.query.snapshots import ChainReader
from chainfill.runtime.fairness import cpu_scheduler
from tests.api.log_clients import SocketClient
from tests.api.test_changes import publish_repair
from tests.api.test_log_filters import SWAPS, list_logs


def withhold_time_slices(monkeypatch):
    """As when a stream has been charged for a few milliseconds, and lighter clients overload the process."""
    for name in "TIME_SLICE_SECONDS", "SHORT_REQUEST_SECONDS":
        monkeypatch.setattr(cpu_scheduler, name, 0)
    monkeypatch.setattr(cpu_scheduler.CpuScheduler, "_request_slice", lambda *_, **__: asyncio.Future())


def delay_reads(monkeypatch, owner, name):
    """Return the events that the method sets after its read, and for which it then waits."""
    has_read, may_return, read = asyncio.Event(), asyncio.Event(), getattr(owner, name)

    async def read_and_wait(*arguments):
        result = await read(*arguments)
        has_read.set()
        await may_return.wait()
        return result

    monkeypatch.setattr(owner, name, read_and_wait)
    return has_read, may_return


async def test_stream_learns_of_a_reorg_while_other_clients_get_all_time_slices(server, leader, monkeypatch):
    subscriber = await server.subscribe(from_block=100)
    await subscriber.read_until("heartbeat", to_block=110)
    withhold_time_slices(monkeypatch)

    await leader.reorganize(107, length=3)

    await asyncio.wait_for(subscriber.read_until("rollback", ancestor_block=107), 5)
    await subscriber.read_until("heartbeat", to_block=107)


async def test_stream_gets_its_rollback_while_the_broadcast_reads(server, leader, monkeypatch):
    subscriber = await server.subscribe(from_block=100)
    await subscriber.read_until("heartbeat", to_block=110)
    has_read, may_return = delay_reads(monkeypatch, LiveFeed, "read_shared")
    await leader.mine_blocks(1)
    await has_read.wait()

    await leader.reorganize(107, length=5)

    await subscriber.read_until("rollback", ancestor_block=107)
    may_return.set()
    await subscriber.read_until("events", to_block=112)
    assert subscriber.events == leader.list_events(100)
    assert [message.name for message in subscriber.messages].count("rollback") == 1


@pytest.mark.slow
async def test_stream_becomes_stale_while_the_broadcast_reads(server, leader, monkeypatch):
    subscriber = await server.subscribe(from_block=100)
    await subscriber.read_until("heartbeat", to_block=110, stale=False)
    has_read, _ = delay_reads(monkeypatch, LiveFeed, "read_shared")
    await leader.mine_blocks(1)
    await has_read.wait()

    leader.is_reporting = False

    await subscriber.read_until("stale")


@pytest.mark.slow
async def test_expired_confirmation_gets_no_grace_period(deployment, leader, monkeypatch):
    """A round over thousands of streams needs the rest of the 5 seconds."""
    monkeypatch.setattr(live_feed, "STALE_GRACE_SECONDS", 3600)
    await leader.save_blocks(0, 100)
    await leader.mine_blocks(10)
    subscriber = await (await deployment.start_server()).subscribe(from_block=100)
    await subscriber.read_until("events", to_block=110)
    await subscriber.read_until("heartbeat", to_block=110, stale=False)
    await subscriber.read_until("heartbeat", to_block=110, stale=False)

    leader.is_reporting = False

    await subscriber.read_until("stale")


async def test_page_that_was_read_before_a_rollback_is_not_sent_after_it(server, leader, monkeypatch):
    monkeypatch.setattr("chainfill.api.routes.stream.LARGE_RESPONSE_BYTES", 0)  # The stream reads by itself.
    subscriber = await server.subscribe(from_block=0)
    await subscriber.read_until("heartbeat", to_block=110)
    has_read, may_return = delay_reads(monkeypatch, Follower, "_read_events")
    await leader.mine_blocks(1)
    await has_read.wait()

    await publish_repair(server, leader)

    await subscriber.read_until("rollback", reason="repair")
    may_return.set()
    await subscriber.read_until("events", to_block=111)
    assert subscriber.events == leader.list_events()


@pytest.mark.slow
async def test_stream_whose_cursor_cannot_be_checked_is_stale(server, leader, monkeypatch):
    subscriber = await server.subscribe(from_block=100)
    await subscriber.read_until("heartbeat", to_block=110, stale=False)
    withhold_time_slices(monkeypatch)
    monkeypatch.setattr(ChainReader, "find_loaded_snapshot", lambda *_: None)

    await leader.reorganize(107, length=3)

    await subscriber.read_until("stale")


async def test_subscription_gets_removed_logs_while_other_clients_get_all_time_slices(
    server, leader, monkeypatch
):
    client = await SocketClient.create([server], SWAPS | {"fromBlock": hex(100)})
    await client.wait_for_logs(list_logs(leader, 100))
    kept_logs = [log for log in client.logs if int(log["blockNumber"], 16) <= 107]
    withhold_time_slices(monkeypatch)

    await leader.reorganize(107, length=3)

    await client.wait_for_logs(kept_logs)


async def test_heartbeats_are_counted_while_the_feed_wakes_its_subscribers(monkeypatch):
    monkeypatch.setattr(live_feed, "HEARTBEAT_SECONDS", 0)
    feed = LiveFeed(None, None)
    waiters = asyncio.gather(*(feed.wait_for_update(0) for _ in range(3 * live_feed.WAKES_PER_ITERATION)))
    await asyncio.sleep(0)

    await feed._wake_subscribers()

    await waiters
    assert feed.heartbeat_count == 3
