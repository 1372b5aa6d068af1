"""Real etcd members under their supervisors lose processes and disks, and keep every acknowledged commit."""

import asyncio
import contextlib
import os
import signal

import msgspec
import pytest

from chainfill.metastore.backends.etcd.client import EtcdClient
from chainfill.metastore.commit_log import CommitLog
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.election import NotLeaderError, acquire_leadership
from chainfill.metastore.store import MetadataUnavailableError, get_prefix_range
from chainfill.supervisor.etcd_disk import read_disk_owner, write_disk_owner
from chainfill.supervisor.etcd_server import reclaim_space
from chainfill.supervisor.etcd_wal import EMPTY_POSITION, LogPosition, read_log_position
from tests.harness.waiting import wait_until_async
from tests.supervisor.nodes import NodeCluster


class Writer:
    """Appends to a commit log without pause, and remembers what was acknowledged."""

    def __init__(self, store):
        self.store = store
        self.log = CommitLog(store, "log")
        self.acknowledged = {}

    async def run(self):
        while True:
            leadership = await acquire_leadership(self.store, "writer", "url")
            with contextlib.suppress(NotLeaderError, MetadataUnavailableError):
                sequence = len((await self.log.read(0)).entries)
                while True:
                    sequence += 1
                    payload = os.urandom(16)
                    await self.log.append(leadership, sequence, payload)
                    assert sequence not in self.acknowledged, f"entry {sequence} was lost and written again"
                    self.acknowledged[sequence] = payload
                    await asyncio.sleep(0.01)

    async def wait_for_commits(self, count=5):
        expected_count = len(self.acknowledged) + count

        async def has_commits():
            return len(self.acknowledged) >= expected_count

        await wait_until_async(has_commits, f"{count} more commits")

    async def assert_no_loss(self):
        await self.wait_for_commits()
        acknowledged = set(self.acknowledged.items())
        assert acknowledged <= set((await self.log.read(0)).entries)


@contextlib.asynccontextmanager
async def run_writer(node):
    async with create_metadata_store(node.stores.metadata) as store, asyncio.TaskGroup() as group:
        writer = Writer(store)
        task = group.create_task(writer.run())
        await writer.wait_for_commits()
        yield writer
        await writer.assert_no_loss()
        task.cancel()


async def wait_for_voters(cluster):
    """Wait until every peer is a voter that serves linearizable reads."""

    async def are_all_voters():
        for node in cluster.peers:
            reply = await node.call_etcd("kv/range", {"key": b"key"}) and await node.call_etcd(
                "cluster/member/list"
            )
            if not reply or sum(not member.get("isLearner") for member in reply["members"]) != len(
                cluster.peers
            ):
                return False
        return True

    await wait_until_async(are_all_voters, "all members to be voters")


@pytest.fixture
def cluster(testbed):
    return NodeCluster(testbed).start()


async def test_client_fails_over_past_a_paused_member(cluster):
    leader = await cluster.find_raft_leader()
    follower = next(node for node in cluster.peers if node is not leader)
    # The writer prefers the follower: it loses first its own member, then the leader behind another one.
    async with run_writer(follower) as writer:
        for node in (follower, leader):
            node.send_signal("metadata", signal.SIGSTOP)
            await writer.wait_for_commits()
            await asyncio.wait_for(writer.log.wait_for_entries(max(writer.acknowledged) + 5, timeout=600), 30)
            node.send_signal("metadata", signal.SIGCONT)
            await wait_for_voters(cluster)


@pytest.mark.parametrize("disk", ["old", "empty", "of another machine"])
async def test_member_with_a_bad_disk_rejoins(cluster, disk):
    node = cluster.peers[1]
    async with run_writer(node) as writer:
        copy = None if disk == "empty" else node.copy_disk("metadata")
        if disk == "of another machine":
            write_disk_owner(copy, msgspec.structs.replace(read_disk_owner(copy), boot_id="another"))
        await writer.wait_for_commits()
        node.kill()
        node.replace_disk("metadata", copy)
        await writer.wait_for_commits()
        node.start()
        await wait_for_voters(cluster)
        # A removal fences the machine that the disk may have come from.
        assert ("joins as a learner" in node.read_log()) == (disk != "old")
        cluster.peers[0].kill()


@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_bad_disk_cannot_outvote_the_only_copy(cluster, disk):
    """Commits are on `intact` and `damaged` only. `damaged` forgets them, and comes back beside `lagging`."""
    intact, damaged, lagging = cluster.peers
    async with run_writer(intact) as writer:
        copy = damaged.copy_disk("metadata") if disk == "old" else None
        lagging.kill()
        await writer.wait_for_commits(20)
        cluster.kill()
        damaged.replace_disk("metadata", copy)
        for node in (damaged.start(), lagging.start()):
            await asyncio.to_thread(node.wait_for_log, "needs all peers, and misses n0")
            assert node.list_processes() == []
        intact.start()
        await wait_for_voters(cluster)


async def test_cold_start_from_the_last_disk(cluster):
    async with run_writer(cluster.peers[0]):
        leader = await cluster.find_raft_leader()
        for node in sorted(cluster.peers, key=lambda node: node is not leader):
            node.kill()
        for node in cluster.peers:
            if node is not leader:
                node.replace_disk("metadata", None)
            node.start()
        await wait_for_voters(cluster)


async def test_majority_starts_alone_only_with_the_flag(cluster):
    first, second, lost = cluster.peers
    async with run_writer(first) as writer:
        cluster.kill()
        first.start("--allow-missing-peers")
        second.start("--allow-missing-peers")
        await writer.assert_no_loss()
        lost.start()
        await wait_for_voters(cluster)


@pytest.mark.parametrize("peer_count", [2, 3, 4, 5])
async def test_any_number_of_killed_members_recover(testbed, peer_count):
    cluster = NodeCluster(testbed, peer_count).start()
    async with run_writer(cluster.peers[0]) as writer:
        for killed_count in range(1, peer_count + 1):
            for node in cluster.peers[:killed_count]:
                node.send_signal("metadata", signal.SIGKILL)
            await asyncio.sleep(0.1)
            await wait_for_voters(cluster)
            await writer.assert_no_loss()


async def test_log_position_matches_etcd_and_ignores_a_torn_write(testbed):
    node = NodeCluster(testbed, peer_count=1).start().peers[0]
    directory = node.directory / "metadata"
    async with create_metadata_store(node.stores.metadata) as store:
        # More than one 64 MB file, and more entries than are verified.
        for index in range(300):
            await store.transact({}, {"key": b"%d:" % index + bytes(230_000)})
        await store.transact({}, {"key": b"the last value"})
    status = await node.call_etcd("maintenance/status")
    expected = LogPosition(int(status["raftTerm"]), int(status["raftIndex"]))
    assert read_log_position(directory) == expected

    node.kill()
    _, last_file = sorted(directory.glob("member/wal/*.wal"))
    last_file.write_bytes(last_file.read_bytes().replace(b"the last value", b"the last \0\0\0\0\0"))
    assert read_log_position(directory) == LogPosition(expected.term, expected.entry_index - 1)
    assert read_log_position(testbed.directory / "absent") == EMPTY_POSITION


async def test_defragmentation_returns_space_and_clears_the_alarm(testbed):
    node = NodeCluster(testbed, peer_count=1).start().peers[0]
    location = node.stores.metadata
    async with create_metadata_store(location) as store, contextlib.AsyncExitStack() as cleanup:
        client = EtcdClient(location)
        cleanup.push_async_callback(client.close)
        for index in range(20):
            await store.transact({}, {f"large/{index}": bytes(1 << 20)})
        await store.transact({}, {"kept": b"1"}, [get_prefix_range("large/")])
        await store.transact({}, {"kept": b"2"})
        header = (await node.call_etcd("maintenance/status"))["header"]
        await node.call_etcd("kv/compaction", {"revision": header["revision"], "physical": True})
        for value in (b"3", b"4", b"5"):  # Freed pages count only after later commits of the database.
            await store.transact({}, {"kept": value})
            await asyncio.sleep(0.2)
        alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": header["member_id"]}
        await node.call_etcd("maintenance/alarm", alarm)
        with pytest.raises(MetadataUnavailableError, match="space exceeded"):
            await store.transact({}, {"kept": b"refused"})

        for _ in range(2):
            await reclaim_space(client, location.urls[0], min_bytes=1 << 20)
        assert int((await node.call_etcd("maintenance/status"))["dbSize"]) < 1 << 20
        assert await store.transact({"kept": b"5"}, {"kept": b"6"})
