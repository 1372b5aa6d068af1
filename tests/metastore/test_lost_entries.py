"""A process never continues a log that has lost entries which it applied."""

import asyncio

import msgspec
import pytest

from chainfill.coordinator.committer import Committer
from chainfill.metastore import commit_log
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.coordinators import TABLE_KEY, LeaderTable, wait_for_table
from chainfill.metastore.election import acquire_leadership
from chainfill.metastore.manifest import SetStallReason
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.store import StoreReplacedError, get_prefix_range


async def commit_entries(store, entry_count, has_checkpoint=False):
    leadership = await acquire_leadership(store, "node0", "")
    await (replica := ChainReplica(store, "test")).synchronize()
    committer = Committer(replica.state, replica.log, leadership, lambda _: None)
    for _ in range(entry_count):
        await committer.commit_operation(SetStallReason(None))
    if has_checkpoint:
        await replica.log.write_checkpoint(
            leadership, replica.state.sequence, replica.state.encode_checkpoint()
        )


@pytest.mark.parametrize(("entry_count", "has_checkpoint"), [(1, False), (3, False), (9, True)])
@pytest.mark.parametrize("loses_entries", [True, False])
async def test_replica_detects_lost_entries(
    location, store, monkeypatch, entry_count, has_checkpoint, loses_entries
):
    monkeypatch.setattr(commit_log, "RETAINED_ENTRY_COUNT", 2)
    async with await open_metadata_store(location) as surviving_store:
        await commit_entries(store, 1)
        old_items = dict(await store.get_prefix("log/"))
        await commit_entries(store, 2)
        await (replica := ChainReplica(surviving_store, "test")).synchronize()
        if loses_entries:
            await store.transact({}, {}, [get_prefix_range("log/")])
            await store.transact({}, old_items)
        await commit_entries(store, entry_count, has_checkpoint)

        if not loses_entries:
            await replica.synchronize()
            assert replica.state.sequence == 3 + entry_count
            return
        with pytest.raises(StoreReplacedError):
            await replica.synchronize()
        assert replica.state.sequence == 0
        with pytest.raises(StoreReplacedError):
            await asyncio.wait_for(surviving_store.monitor_store_id(), 30)


@pytest.mark.parametrize("lost_term_count", [1, 2])
async def test_worker_detects_lost_elections(location, store, lost_term_count):
    async with await open_metadata_store(location) as surviving_store:
        lost_table = LeaderTable(1 + lost_term_count, 1 + lost_term_count, {"node0/coordinator": ""})
        table = LeaderTable(2, 2, {"node1/coordinator": ""})
        await store.transact({}, {TABLE_KEY: msgspec.msgpack.encode(table)})

        waiting = asyncio.create_task(
            wait_for_table(surviving_store, lost_table, lambda: asyncio.sleep(0.01))
        )
        try:
            with pytest.raises(StoreReplacedError):
                await asyncio.wait_for(surviving_store.monitor_store_id(), 30)
        finally:
            waiting.cancel()
            await asyncio.wait([waiting])


async def test_replaced_leader_cannot_replace_the_store_id(location, store):
    async with await open_metadata_store(location) as leader_store:
        leadership = await acquire_leadership(store, "node0", "")
        await acquire_leadership(store, "node0", "")

        await leader_store.replace_store_id(leadership.conditions)

        await leader_store.check_store_id()
