"""A process that outlives a restore never applies the restored log to its old state."""

import asyncio

import msgspec
import pytest

from chainfill.metastore.backup import create_backup, restore_backup
from chainfill.metastore.commit_log import CommitLog
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.election import acquire_leadership
from chainfill.metastore.manifest import SetStallReason
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.store import STORE_ID_KEY, StoreReplacedError, get_key_range


async def append_entries(store, sequences, reason):
    leadership = await acquire_leadership(store, "node0", "")
    for sequence in sequences:
        payload = msgspec.msgpack.encode([SetStallReason(reason)])
        await CommitLog(store, "test").append(leadership, sequence, payload)


@pytest.mark.parametrize("has_store_id", [True, False], ids=["new_store", "store_of_format_2"])
async def test_replica_refuses_the_log_of_a_restored_store(location, store, has_store_id):
    await (await open_metadata_store(location)).close()
    if not has_store_id:
        await store.transact({}, {}, [get_key_range(STORE_ID_KEY)])
    await append_entries(store, [1], "in the backup")
    backup = await create_backup(store)
    await append_entries(store, [2, 3], "lost")

    async with await open_metadata_store(location) as surviving_store:
        replica = ChainReplica(surviving_store, "test")
        await replica.synchronize()
        await store.transact({}, {}, [("\0", "\U0010ffff")])
        await restore_backup(store, backup)
        await append_entries(store, [3, 4], "restored")

        with pytest.raises(StoreReplacedError):
            await replica.synchronize()
        assert (replica.state.sequence, replica.state.stall_reason) == (0, None)
        with pytest.raises(StoreReplacedError):
            await asyncio.wait_for(surviving_store.monitor_store_id(), 30)

    async with await open_metadata_store(location) as restored_store:
        await (replica := ChainReplica(restored_store, "test")).synchronize()
        assert (replica.state.sequence, replica.state.stall_reason) == (4, "restored")
