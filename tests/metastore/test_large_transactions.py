"""Large conditions do not count toward etcd's request limit, and a refusal is no outage."""

import asyncio

import pytest

from chainfill.metastore.commit_log import CommitLog
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.election import acquire_leadership
from chainfill.metastore.store import TransactionRefusedError

FIRST, SECOND = b"1" * 1_000_000, b"2" * 1_000_000


async def test_large_value_is_replaced_on_its_condition(store):
    assert not await store.transact({"key": FIRST}, {"key": SECOND})
    await store.transact({}, {"key": FIRST})
    assert not await store.transact({"key": SECOND}, {"key": b""})
    assert not await store.transact({"key": FIRST, "other": b"absent"}, {"key": b""})
    results = await asyncio.gather(*(store.transact({"key": FIRST}, {"key": SECOND}) for _ in range(3)))
    assert sorted(results) == [False, False, True]
    assert await store.get("key") == SECOND


@pytest.mark.xdist_group("etcd")
@pytest.mark.parametrize(
    "puts",
    [{"a": FIRST, "b": SECOND}, {"a": 3 * FIRST}, {str(index): b"" for index in range(200)}],
    ids=["etcd bytes", "grpc bytes", "operations"],
)
async def test_oversized_commit_fails_and_is_not_retried(etcd_location, puts):
    async with create_metadata_store(etcd_location) as store:
        leadership, log = await acquire_leadership(store, "a", "url"), CommitLog(store, "chain")
        with pytest.raises(TransactionRefusedError):
            await asyncio.wait_for(log.append(leadership, 1, b"entry", puts), 30)
        assert (await log.read(0)).entries == []
