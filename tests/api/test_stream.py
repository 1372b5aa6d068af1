import asyncio
import random
from unittest.mock import AsyncMock

import aiohttp
import pytest

from chainfill.api import follower, live_feed, responses
from chainfill.metastore import manifest as records
from chainfill.metastore.commit_log import CommitLog
from chainfill.metastore.store import MetadataUnavailableError
from tests.api.scripted_leader import POOL_B, WALLETS
from tests.harness.waiting import wait_until_async
from tests.model.logs.builders import format_hex


@pytest.mark.slow
async def test_stream_runs_from_history_into_the_head_through_reorgs(server, leader, monkeypatch):
    monkeypatch.setattr(follower, "HISTORY_PAGE_ROWS", 7)
    monkeypatch.setattr(follower, "MAX_SHARED_BLOCKS", 4)
    pool, wallet = format_hex(POOL_B), format_hex(WALLETS[0])
    cases = [
        ({}, lambda event: True),
        ({"address": pool}, lambda event: event["address"] == pool),
        ({"args.sender": wallet}, lambda event: event["args"].get("sender") == wallet),
    ]
    subscribers = [await server.subscribe(from_block=5, **parameters) for parameters, _ in cases]
    generator = random.Random(1)
    for _ in range(20):
        if generator.random() < 0.3:
            ancestor_block = max(101, len(leader.branches) - generator.randint(2, 6))
            await leader.reorganize(ancestor_block, length=generator.randint(0, 3))
        await leader.mine_blocks(generator.randint(1, 3))
        await asyncio.sleep(generator.random() / 8)
    await leader.mine_blocks(200 - len(leader.branches))
    for subscriber, (_, predicate) in zip(subscribers, cases, strict=True):
        await subscriber.read_until("heartbeat", to_block=199)
        assert subscriber.events == [event for event in leader.list_events(5) if predicate(event)]


async def test_resuming_on_another_server_across_a_reorg_begins_with_the_rollback(deployment, server, leader):
    subscriber = await server.subscribe(from_block=90)
    last_message = await subscriber.read_until("events", to_block=110)
    subscriber.response.close()
    await leader.reorganize(103, length=9)

    other_server = await deployment.start_server()
    resumed = await other_server.subscribe(from_block=90, headers={"Last-Event-ID": last_message.id})
    resumed.events = subscriber.events
    await resumed.read_until("events", to_block=112)
    assert (resumed.messages[0].name, resumed.messages[0].data) == (
        "rollback",
        {"ancestor_block": 103, "reason": "reorg"},
    )
    assert resumed.events == leader.list_events(90)


async def test_new_server_is_stale_until_it_has_a_confirmation(deployment, server, leader, monkeypatch):
    monkeypatch.setattr(live_feed, "STALE_GRACE_SECONDS", 60)
    subscriber = await server.subscribe(from_block=90)
    last_message = await subscriber.read_until("events", to_block=110)
    leader.is_reporting = False
    await leader.commit()

    other_server = await deployment.start_server()
    resumed = await other_server.subscribe(from_block=90, headers={"Last-Event-ID": last_message.id})
    assert (await resumed.read_until("heartbeat")).data["stale"] is True
    leader.is_reporting = True
    await resumed.read_until("heartbeat", to_block=110, stale=False)


@pytest.mark.slow
async def test_cut_off_server_is_stale_even_if_its_watermark_is_finalized(deployment, leader, monkeypatch):
    await leader.save_blocks(0, 100)
    subscriber = await (await deployment.start_server()).subscribe(from_block=90)
    await subscriber.read_until("heartbeat", to_block=100, stale=False)
    monkeypatch.setattr(CommitLog, "read", AsyncMock(side_effect=MetadataUnavailableError("no quorum")))
    await subscriber.read_until("heartbeat", stale=True)


async def test_resuming_inside_a_block_neither_skips_nor_repeats(server, leader, monkeypatch):
    monkeypatch.setattr(follower, "HISTORY_PAGE_ROWS", 5)
    monkeypatch.setattr(follower, "MAX_SHARED_BLOCKS", 0)
    events, headers = [], {}
    while len(events) < len(leader.list_events(95)):
        subscriber = await server.subscribe(from_block=95, headers=headers)
        headers = {"Last-Event-ID": (await subscriber.read_until("events")).id}
        events += subscriber.events
        subscriber.response.close()
    assert events == leader.list_events(95)


async def test_default_start_is_the_next_block_and_finality_is_announced(server, leader):
    await server.wait_for_status(head_block=110)
    live = await server.subscribe()
    finalized = await server.subscribe(to_block="finalized")
    await leader.mine_blocks(1)
    await live.read_until("events")
    assert live.events == leader.list_events(111)
    await leader.commit(records.SetFinalized(103))
    await live.read_until("finalized", finalized_block=103)
    await finalized.read_until("finalized", finalized_block=103)
    assert finalized.events == leader.list_events(101, 103)


async def test_bad_subscriptions_are_refused(server):
    assert "to_block" in (await server.get_error("stream", 400, to_block=5))["message"]
    assert "limit" in (await server.get_error("stream", 400, limit=5))["message"]
    error = await server.get_error("stream", 400, headers={"Last-Event-ID": "12"})
    assert "Last-Event-ID" in error["message"]


async def test_subscriber_that_stops_reading_is_disconnected(deployment, leader, monkeypatch):
    monkeypatch.setattr(responses, "WRITE_TIMEOUT_SECONDS", 0.3)
    leader.swaps_per_pool = 400
    await leader.save_blocks(0, 100)
    server = await deployment.start_server()
    subscriber = await server.subscribe(from_block=0)

    async def has_ended():
        async with server.request("/metrics") as response:
            return 'route="/v1/chains/{chain}/stream"' in await response.text()

    await wait_until_async(has_ended, timeout=30)
    with pytest.raises(aiohttp.ClientError):
        await subscriber.response.read()
