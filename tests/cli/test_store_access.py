"""When `repair` and `apply` stop waiting for the leader."""

import contextlib
from functools import partial

import msgspec
import pytest

from chainfill.cli import store_access
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.coordinators import MEMBER_PREFIX, TABLE_KEY, Assignment, LeaderTable
from chainfill.metastore.election import acquire_leadership
from chainfill.metastore.manifest import SetStallReason
from chainfill.metastore.replica import ChainReplica
from chainfill.runtime.errors import ChainfillError
from chainfill.settings import SqliteLocation


async def wait_without_commits(tmp_path, monkeypatch, has_leader, stall_reason):
    """The predicate holds after three polls, each of which takes longer than the timeout."""
    monkeypatch.setattr(store_access, "LEADER_TIMEOUT_SECONDS", 0)
    async with create_metadata_store(SqliteLocation(tmp_path / "metadata.sqlite")) as store:
        replica, heartbeats = ChainReplica(store, "test"), [b"3", b"2", b"1"]
        leadership = await acquire_leadership(store, "node", "url")
        await replica.log.append(leadership, 1, msgspec.msgpack.encode([SetStallReason(stall_reason)]))

        table = LeaderTable(chains={"test": Assignment("leader", "node", 0, 1)})
        await store.transact({}, {TABLE_KEY: msgspec.msgpack.encode(table)})

        async def wait_for_entries(*_):
            heartbeat = heartbeats.pop()
            await store.transact({}, {MEMBER_PREFIX + "leader": heartbeat} if has_leader else {})

        monkeypatch.setattr(replica.log, "wait_for_entries", wait_for_entries)
        await store_access.wait_for_state(store, replica, lambda _: not heartbeats)
        return replica.state


async def test_wait_continues_while_a_healthy_leader_commits_nothing(tmp_path, monkeypatch):
    assert (await wait_without_commits(tmp_path, monkeypatch, True, None)).sequence == 1


@pytest.mark.parametrize(
    ("has_leader", "stall_reason", "cause"), [(False, None, "no leader"), (True, "quota exceeded", "quota")]
)
async def test_wait_ends_without_a_leader_or_on_a_stall(
    tmp_path, monkeypatch, has_leader, stall_reason, cause
):
    with pytest.raises(ChainfillError, match=cause):
        await wait_without_commits(tmp_path, monkeypatch, has_leader, stall_reason)


@pytest.mark.parametrize("failure", [None, "disk is read-only"])
async def test_request_with_its_own_failure_reason_ignores_the_stall(tmp_path, monkeypatch, failure):
    async def read_failure():
        return failure

    monkeypatch.setattr(
        store_access, "wait_for_state", partial(store_access.wait_for_state, read_failure=read_failure)
    )
    with pytest.raises(ChainfillError, match=failure) if failure else contextlib.nullcontext():
        assert (await wait_without_commits(tmp_path, monkeypatch, True, "provider is down")).sequence == 1
