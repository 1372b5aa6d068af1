"""A flipped bit in one etcd database is not served, does not spread, and is replaced."""

import asyncio
import os
import re
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from chainfill.metastore.commit_log import CommitLog
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.election import acquire_leadership
from chainfill.runtime.tls import ClusterTls
from chainfill.supervisor.etcd_member import DAMAGE_REPORT, EtcdMember
from chainfill.supervisor.etcd_verification import MemberCopy, judge_copies
from chainfill.supervisor.peer_reports import PeerReports
from chainfill.supervisor.topology import Peer
from tests.harness.waiting import wait_until_async
from tests.supervisor.nodes import NodeCluster
from tests.supervisor.test_etcd_member import wait_for_voters

INTACT, DAMAGED = b"the value that was written", b"the value that was writteo"


def get_database_path(node):
    return node.directory / "metadata" / "member" / "snap" / "db"


async def has_value(node, value):
    return value in get_database_path(node).read_bytes()


async def damage_database(node):
    path = get_database_path(node)

    async def find_offsets():
        return [match.start() for match in re.finditer(INTACT, path.read_bytes())]

    with path.open("r+b", buffering=0) as file:
        for offset in await wait_until_async(find_offsets, "the value in the database"):
            os.pwrite(file.fileno(), DAMAGED, offset)


async def start_compacted_cluster(testbed):
    """After a Raft snapshot and a restart, a learner gets the leader's database, and not its log."""
    cluster = NodeCluster(testbed).start()
    async with create_metadata_store(cluster.peers[0].stores.metadata) as store:
        await CommitLog(store, "chain").append(await acquire_leadership(store, "a", "url"), 1, INTACT)
        for _ in range(12):
            await asyncio.gather(*(store.transact({}, {"other": b""}) for _ in range(50)))

    async def has_snapshots():
        return all(any(get_database_path(node).parent.glob("*.snap")) for node in cluster.peers)

    await wait_until_async(has_snapshots, "Raft snapshots")
    cluster.kill()
    await wait_for_voters(cluster.start())
    return cluster


async def read_entries(node):
    async with create_metadata_store(node.stores.metadata) as store:
        return (await CommitLog(store, "chain").read(0)).entries


async def test_damage_on_the_leader_is_not_served_and_does_not_spread(testbed):
    cluster = await start_compacted_cluster(testbed)
    leader = await cluster.find_raft_leader()
    follower = next(node for node in cluster.peers if node is not leader)
    follower.kill()
    await damage_database(leader)
    assert await read_entries(leader) == [(1, INTACT)]

    await asyncio.to_thread(follower.start().wait_for_voter)

    assert DAMAGED not in get_database_path(follower).read_bytes()
    await asyncio.to_thread(leader.wait_for_log, "its database is damaged")
    await asyncio.to_thread(leader.wait_for_voter, 2)
    assert not any(DAMAGED in get_database_path(node).read_bytes() for node in cluster.peers)


async def test_only_intact_disk_is_kept_and_restores_the_others(testbed):
    cluster = await start_compacted_cluster(testbed)
    intact, *damaged = cluster.peers
    intact.kill()
    for node in damaged:
        await damage_database(node)
    await asyncio.to_thread(intact.start().wait_for_log, "so this one keeps its disk")
    for node in damaged:
        node.kill()
        node.replace_disk("metadata", None)
    for node in damaged:
        node.start()
    await wait_for_voters(cluster)
    assert await read_entries(damaged[0]) == [(1, INTACT)]


async def test_damaged_item_without_a_checksum_is_outvoted(testbed):
    cluster = NodeCluster(testbed).start()
    node = cluster.peers[0]
    async with create_metadata_store(node.stores.metadata) as store:
        await store.transact({}, {"api_keys/1": INTACT})
        # etcd reads the value from memory until its batch is committed, which a later batch proves.
        await wait_until_async(partial(has_value, node, INTACT), "the value in the database")
        await store.transact({}, {"other": b"a later batch"})
        await wait_until_async(partial(has_value, node, b"a later batch"), "a later batch in the database")
        await damage_database(node)
        await PeerReports(SimpleNamespace(tls=ClusterTls(node.directory / "runtime"))).collect(
            DAMAGE_REPORT, [Peer(node.name, "localhost", node.port)], type(None)
        )
        await asyncio.to_thread(node.wait_for_voter, 2)
    assert DAMAGED not in get_database_path(node).read_bytes()


@pytest.mark.parametrize(("is_damaged", "expected"), [(True, "empty disk"), (False, "own disk")])
async def test_damaged_member_waits_for_the_election_of_the_others(is_damaged, expected):
    """After a damaged Raft leader has stopped, the others have no quorum until they have elected another."""
    member = SimpleNamespace(
        _plan=SimpleNamespace(name="n0"),
        _is_damaged=is_damaged,
        _find_quorum=AsyncMock(side_effect=[None, "url"]),
        _ensure_intact_leader=AsyncMock(),
        _join_as_learner=AsyncMock(return_value="empty disk"),
        _start_without_quorum=AsyncMock(return_value="own disk"),
    )
    assert await EtcdMember._start(member) == expected


@pytest.mark.parametrize(
    ("digests", "intact", "damaged"),
    [
        ("aaa", "012", ""),
        ("aab", "01", "2"),
        ("ab", "", ""),
        ("a!", "0", "1"),
        ("a!!", "0", "12"),
        ("ab!", "", "2"),
        ("!!", "", "01"),
        ("--a", "01", "2"),
        ("--", "", ""),
    ],
)
def test_copies_are_judged_by_checksums_and_then_by_majority(digests, intact, damaged):
    """`!` is a failed checksum, and `-` a compacted revision."""
    copies = {
        str(index): MemberCopy(
            index, False, 1, None if digest in "!-" else digest.encode(), "key" if digest == "!" else None
        )
        for index, digest in enumerate(digests)
    }
    result = judge_copies(copies)
    assert (result.intact_urls, result.damaged_urls) == (set(intact), set(damaged))
