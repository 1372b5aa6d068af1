"""How a release takes a store over from the leader of another."""

import asyncio
import itertools

import pytest

from chainfill.metastore.election import (
    HEARTBEAT_INTERVAL_SECONDS,
    HEARTBEAT_KEY,
    LEADER_KEY,
    TAKEOVER_SECONDS,
    Leader,
    acquire_leadership,
    encode_resignation,
    get_leader,
)
from chainfill.runtime.protocol_version import PROTOCOL_VERSION


async def send_heartbeats(store, conditions):
    """As the only leader of an earlier release does. Return when it is fenced."""
    counts = itertools.count()
    while await store.transact(conditions, {HEARTBEAT_KEY: b"%d" % next(counts)}):
        await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)


async def resign_leadership(store, leadership):
    record = encode_resignation(leadership.conditions[LEADER_KEY])
    await store.transact(leadership.conditions, {LEADER_KEY: record})


@pytest.mark.slow
async def test_standby_takes_over_only_after_heartbeats_stop(store, other_store):
    assert await get_leader(store) is None
    first = await acquire_leadership(store, "a", "url-a")
    heartbeats = asyncio.create_task(send_heartbeats(store, first.conditions))
    standby = asyncio.create_task(acquire_leadership(other_store, "b", "url-b"))
    await asyncio.sleep(1.5 * TAKEOVER_SECONDS)
    assert await get_leader(store) == Leader("a", 1, "url-a", PROTOCOL_VERSION)

    heartbeats.cancel()
    second = await standby
    assert await get_leader(store) == Leader("b", 2, "url-b", PROTOCOL_VERSION)
    assert not await store.transact(first.conditions, {"key": b"first"})
    assert await store.transact(second.conditions, {"key": b"second"})


async def test_restarted_node_replaces_its_earlier_process(store, other_store):
    first = await acquire_leadership(store, "a", "url")
    heartbeats = asyncio.create_task(send_heartbeats(store, first.conditions))
    second = await acquire_leadership(other_store, "a", "url")
    await heartbeats
    assert second.term == 2


async def test_concurrent_candidates_get_distinct_terms(store):
    async def lead_one_term(node):
        leadership = await acquire_leadership(store, node, "url")
        await resign_leadership(store, leadership)
        return leadership.term

    assert sorted(await asyncio.gather(*map(lead_one_term, "abcde"))) == [1, 2, 3, 4, 5]
