"""Members that found a cluster, and disks of clusters that an earlier release has founded."""

import asyncio
import shutil
import signal
import socket

import pytest

from chainfill.metastore.connect import create_metadata_store
from chainfill.supervisor.etcd_recovery import MemberReport, MemberState, exclude_earlier_clusters
from chainfill.supervisor.etcd_wal import LogPosition, read_log_position
from chainfill.supervisor.topology import Peer, Service
from chainfill.testbed.waiting import wait_until
from tests.supervisor.nodes import START_TIMEOUT, NodeCluster
from tests.supervisor.test_etcd_member import run_writer, wait_for_voters


def get_founding_path(node):
    return node.directory / "metadata" / "founding_id"


def signal_node(node, signal_number):
    for process in node.process.list_processes():
        process.send_signal(signal_number)


def test_founders_with_two_tokens_form_one_cluster(testbed):
    *founders, lost = NodeCluster(testbed, peer_count=5).peers
    lost.start()  # It completes each pair's majority of reports, and waits for all peers itself.
    for pair in (founders[:2], founders[2:]):
        for node in pair:
            node.start("--allow-missing-peers")
        for node in pair:
            wait_until((node.directory / "metadata" / "member" / "wal").exists, "a founder", START_TIMEOUT)
        for node in pair:
            signal_node(node, signal.SIGSTOP)
    lost.kill()

    for node in founders:
        signal_node(node, signal.SIGCONT)

    wait_until(lambda: all("is a voting member" in node.read_log() for node in founders), "one cluster")


async def test_members_start_after_a_crash_between_the_first_election_and_the_version(testbed):
    cluster = NodeCluster(testbed)
    *founders, absent = cluster.peers
    peer_port = Peer(absent.name, "localhost", absent.port).get_port(Service.ETCD_PEER)
    # The leader commits the version only after its request to this silent port has timed out.
    with socket.create_server(("127.0.0.1", peer_port)):
        for node in founders:
            node.start("--allow-missing-peers")
        for node in founders:
            await asyncio.to_thread(node.wait_for_voter)
        old_disk = founders[1].copy_disk("metadata")
        async with create_metadata_store(founders[0].stores.metadata) as store:
            await store.transact({}, {"key": b"value"})
        cluster.kill()
    founders[1].replace_disk("metadata", old_disk)

    for node in cluster.peers:
        node.start()

    await wait_for_voters(cluster)
    async with create_metadata_store(absent.stores.metadata) as store:
        assert await store.get("key") == b"value"


async def restore_without_founding_ids(cluster, testbed):
    """Return a disk from before the restore, with a higher term. The cluster is stopped."""
    for _ in range(3):
        cluster.start().kill()
    old_disk = shutil.copytree(cluster.peers[2].directory / "metadata", testbed.directory / "old-disk")
    (old_disk / "founding_id").unlink()
    for node in cluster.peers:
        node.replace_disk("metadata", None)
        node.start("--stores-only")
    for node in cluster.peers:
        node.wait_for_voter()
    assert await cluster.peers[0].call_etcd("kv/deleterange", {"key": b"founding_id"})
    async with create_metadata_store(cluster.peers[0].stores.metadata) as store:
        await store.transact({}, {"key": b"after the restore"})
    cluster.kill()
    for node in cluster.peers:
        get_founding_path(node).unlink()
        assert read_log_position(node.directory / "metadata") < read_log_position(old_disk)
    return old_disk


@pytest.mark.parametrize("is_upgraded", [False, True])
async def test_disk_from_before_a_restore_by_an_earlier_release_does_not_win(testbed, is_upgraded):
    cluster = NodeCluster(testbed)
    old_disk, returning = await restore_without_founding_ids(cluster, testbed), cluster.peers[2]
    if is_upgraded:
        cluster.start()
        wait_until(lambda: all(get_founding_path(node).exists() for node in cluster.peers), "the ids")
        cluster.kill()
    returning.replace_disk("metadata", old_disk)

    for node in cluster.peers:
        node.start()

    if not is_upgraded:
        for node in cluster.peers:
            await asyncio.to_thread(node.wait_for_log, "may be from before and after a restore")
            assert node.list_processes() == []
        returning.kill()
        returning.replace_disk("metadata", None)
        returning.start()
    await wait_for_voters(cluster)
    async with create_metadata_store(returning.stores.metadata) as store:
        assert await store.get("key") == b"after the restore"


async def test_cluster_of_an_earlier_release_starts_with_a_lagging_member(testbed):
    cluster = NodeCluster(testbed).start()
    assert await cluster.peers[0].call_etcd("kv/deleterange", {"key": b"founding_id"})
    async with run_writer(cluster.peers[0]) as writer:
        cluster.peers[2].kill()
        await writer.wait_for_commits(20)
        cluster.kill()
        for node in cluster.peers:
            get_founding_path(node).unlink()
            node.start()
        await wait_for_voters(cluster)


@pytest.mark.parametrize(
    ("founding_ids", "expected"),
    [
        (["-1", None, None], "012"),
        (["-1", "-1", None], "01"),
        (["-2", "-1", None], None),
        (["1", "1", "-2"], "01"),
    ],
)
def test_id_of_an_upgrade_counts_only_on_a_majority(founding_ids, expected):
    reports = {
        str(index): MemberReport(MemberState.WAITING, LogPosition(2, 9), True, founding_id)
        for index, founding_id in enumerate(founding_ids)
    }
    result = exclude_earlier_clusters(reports, 3)
    assert (result and "".join(name for name in result if result[name].position.term)) == expected
