"""The replicas of a process share their reads, and stay as strict as with their own."""

import asyncio

import msgspec
import pytest

from chainfill.metastore.checksums import DamagedMetadataError, add_checksum
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.store import MAX_RANGE_COUNT, STORE_ID_KEY, StoreReplacedError, get_prefix_range


async def append_entry(store, name, sequence, is_damaged=False):
    key = f"log/{name}/entry/{sequence:020d}"
    value = add_checksum(key, msgspec.msgpack.encode([])) + b"x" * is_damaged
    await store.transact({}, {key: value, f"log/{name}/head": b"%d" % sequence})


async def load_replicas(store, count):
    replicas = [ChainReplica(store, f"chain{index}") for index in range(count)]
    await asyncio.gather(*(replica.synchronize(is_batched=True) for replica in replicas))
    return replicas


def synchronize_replicas(replicas):
    return asyncio.gather(
        *(replica.synchronize(is_batched=True) for replica in replicas), return_exceptions=True
    )


async def test_ranges_equal_single_reads(store):
    await store.transact({}, {"a/1": b"1", "a/2": b"2", "c": b""})
    ranges = [(*get_prefix_range("a/"), 0), (*get_prefix_range("b"), 0), ("a", "d", 1), ("c", "d", 0)]
    assert await store.get_ranges(ranges) == [
        [("a/1", b"1"), ("a/2", b"2")],
        [],
        [("a/1", b"1")],
        [("c", b"")],
    ]


async def test_replicas_share_calls(location, monkeypatch):
    async with await open_metadata_store(location) as store:
        replicas = await load_replicas(store, MAX_RANGE_COUNT + 3)
        for index in (0, 7, MAX_RANGE_COUNT + 2):
            await append_entry(store, f"chain{index}", 1)
        sizes, get_ranges = [], store.get_ranges
        monkeypatch.setattr(
            store, "get_ranges", lambda ranges: sizes.append(len(ranges)) or get_ranges(ranges)
        )

        assert set(await synchronize_replicas(replicas)) == {None}

    updated = [index for index, replica in enumerate(replicas) if replica.state.sequence]
    assert updated == [0, 7, MAX_RANGE_COUNT + 2]
    assert sizes[:2] == [MAX_RANGE_COUNT, 5]
    assert len(sizes) <= 4


async def test_read_that_expects_no_entry_needs_one_range_and_misses_nothing(location, monkeypatch):
    async with await open_metadata_store(location) as store:
        await append_entry(store, "chain0", 1)
        [replica] = await load_replicas(store, 1)
        calls, get_ranges = [], store.get_ranges
        monkeypatch.setattr(store, "get_ranges", lambda ranges: calls.append(ranges) or get_ranges(ranges))
        await replica.synchronize(is_batched=True, expects_entries=False)
        assert len(calls) == 1

        await append_entry(store, "chain0", 2)
        await replica.synchronize(is_batched=True, expects_entries=False)
        assert replica.state.sequence == 2

        await store.transact({}, {"log/chain0/head": b"1"}, [(f"log/chain0/entry/{2:020d}", "log/chain0/f")])
        with pytest.raises(StoreReplacedError):
            await replica.synchronize(is_batched=True, expects_entries=False)


async def test_batched_read_applies_no_entry_of_a_replaced_store(location):
    async with await open_metadata_store(location) as store:
        await append_entry(store, "chain0", 1)
        replicas = await load_replicas(store, 2)
        await store.transact({}, {STORE_ID_KEY: b"other"})
        await append_entry(store, "chain0", 2)

        errors = await synchronize_replicas(replicas)

    assert [type(error) for error in errors] == [StoreReplacedError] * 2
    assert [replica.state.sequence for replica in replicas] == [0, 0]


async def test_damaged_log_fails_at_most_one_read_of_the_other_chains(location):
    async with await open_metadata_store(location) as store:
        damaged, healthy = replicas = await load_replicas(store, 2)
        await append_entry(store, "chain0", 1, is_damaged=True)
        await synchronize_replicas(replicas)

        for sequence in (1, 2):
            await append_entry(store, "chain1", sequence)
            error, _ = await synchronize_replicas(replicas)
            assert DamagedMetadataError("log/chain0/entry/" + "1".zfill(20)).args[0] in str(error)
            assert (damaged.state.sequence, healthy.state.sequence) == (0, sequence)


@pytest.mark.parametrize("watches_log", [True, False])
async def test_running_replicas_follow_their_logs(location, watches_log):
    async with await open_metadata_store(location) as store, asyncio.TaskGroup() as group:
        replicas = await load_replicas(store, 3)
        tasks = [group.create_task(replica.run(watches_log)) for replica in replicas]
        for sequence in (1, 2):
            await append_entry(store, "chain1", sequence)
            async with asyncio.timeout(60):
                while replicas[1].state.sequence < sequence:
                    await replicas[1].wait_for_change(1)
        for task in tasks:
            task.cancel()
    assert [replica.state.sequence for replica in replicas] == [0, 2, 0]
