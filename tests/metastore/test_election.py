import asyncio

from chainfill.metastore.election import TAKEOVER_SECONDS, Leader, acquire_leadership, get_leader
from chainfill.runtime.protocol_version import PROTOCOL_VERSION


async def test_standby_takes_over_only_after_heartbeats_stop(store, other_store):
    assert await get_leader(store) is None
    first = await acquire_leadership(store, "a", "url-a")
    heartbeats = asyncio.create_task(first.maintain())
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
    heartbeats = asyncio.create_task(first.maintain())
    second = await acquire_leadership(other_store, "a", "url")
    await heartbeats
    assert (first.has_ended, second.has_ended, second.term) == (True, False, 2)


async def test_resignation_ends_the_term(store):
    first = await acquire_leadership(store, "a", "url-a")
    await first.resign()
    assert await get_leader(store) is None
    assert not await store.transact(first.conditions, {"key": b""})

    await acquire_leadership(store, "b", "url-b")
    await first.resign()
    assert await get_leader(store) == Leader("b", 2, "url-b", PROTOCOL_VERSION)


async def test_concurrent_candidates_get_distinct_terms(store):
    async def lead_one_term(node):
        leadership = await acquire_leadership(store, node, "url")
        await leadership.resign()
        return leadership.term

    assert sorted(await asyncio.gather(*map(lead_one_term, "abcde"))) == [1, 2, 3, 4, 5]
