"""An etcd member whose disk is erased or hangs is not healthy, and lost metadata is no first start."""

import asyncio
import os
import shutil
import signal
from types import SimpleNamespace

import psutil
import pytest

from chainfill.api.replica_probe import ReplicaProbe
from chainfill.cli.keys import list_keys
from chainfill.metastore.connect import create_metadata_store
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.tls import ClusterTls
from chainfill.supervisor.etcd_recovery import MemberReport, MemberState, exclude_earlier_clusters
from chainfill.supervisor.etcd_wal import LogPosition
from tests.harness.waiting import wait_until_async
from tests.supervisor.nodes import NodeCluster
from tests.supervisor.test_etcd_member import run_writer, wait_for_voters

WAL_FILE_MEGABYTES = 64


async def list_unhealthy_members(node):
    tls = ClusterTls(node.directory / "runtime")
    probe = ReplicaProbe(SimpleNamespace(metadata=node.stores.metadata, objects=None, tls=tls), None)
    replicas, _ = await probe.probe_replicas({})
    await probe.close()
    return [replica.node for replica in replicas if not replica.healthy]


async def wait_for_unhealthy_members(node, expected):
    async def has_expected_members():
        return await list_unhealthy_members(node) == expected

    await wait_until_async(has_expected_members, f"unhealthy members {expected}")


async def test_disks_that_are_erased_in_turn_while_healthy_lose_no_commit(testbed):
    cluster = NodeCluster(testbed).start()
    async with run_writer(cluster.peers[0]):
        for node, path in zip(
            cluster.peers, ("metadata", "metadata/member", "metadata/member/wal"), strict=True
        ):
            await wait_for_unhealthy_members(node, [])
            process_id = node.get_pid("metadata")
            (node.directory / path).rename(testbed.directory / f"erased-{node.name}")
            shutil.rmtree(testbed.directory / f"erased-{node.name}")
            assert node.name in await list_unhealthy_members(node) or node.get_pid("metadata") != process_id
        await wait_for_unhealthy_members(node, [])
        cluster.kill()
        cluster.start()


async def test_member_whose_log_write_hangs_is_unhealthy(testbed):
    cluster = NodeCluster(testbed).start()
    leader = await cluster.find_raft_leader()
    hung = next(node for node in cluster.peers if node is not leader)
    await wait_for_unhealthy_members(leader, [])
    # etcd opens this path for its third log file, which blocks on a FIFO as on a hung disk.
    os.mkfifo(hung.directory / "metadata" / "member" / "wal" / "1.tmp")
    async with create_metadata_store(leader.stores.metadata) as store:
        for _ in range(2 * WAL_FILE_MEGABYTES + 4):
            await store.transact({}, {"key": bytes(1_000_000)})
    await wait_for_unhealthy_members(leader, [hung.name])
    assert (await hung.call_etcd("maintenance/status"))["leader"]
    assert hung.name in await list_unhealthy_members(leader)


async def test_lost_cluster_is_founded_again_only_for_a_restore(testbed):
    cluster = NodeCluster(testbed).start()
    cluster.kill()
    shutil.rmtree(cluster.peers[0].directory)
    for node in cluster.peers[1:]:
        node.replace_disk("metadata", None)
    for node in cluster.peers:
        node.start()
    for node in cluster.peers:
        await asyncio.to_thread(node.wait_for_log, "This deployment had metadata")
        assert node.list_processes() == []
    cluster.kill()
    for node in cluster.peers:
        node.start("--stores-only")
    await wait_for_voters(cluster)


def test_run_does_not_replace_lost_metadata_with_an_empty_store(testbed):
    indexer = testbed.start_indexer(testbed.start_simulator("small", scale=0.01).config_path)
    indexer.stop()
    shutil.rmtree(indexer.data_directory / "metadata")
    with pytest.raises(ChainfillError, match="This deployment had metadata"):
        list_keys(indexer.data_directory)
    assert indexer.start(wait=False).process.wait(30) == 1
    assert "This deployment had metadata" in indexer.process.read_log()
    (indexer.data_directory / "has_metadata").unlink()
    indexer.start()


@pytest.mark.parametrize("has_founding_id", [True, False], ids=["format 3", "format 2"])
async def test_disk_from_before_a_restore_does_not_win(testbed, has_founding_id):
    cluster = NodeCluster(testbed).start()
    for _ in range(2):  # Each start raises the Raft term.
        cluster.kill()
        cluster.start()
    cluster.kill()
    returning = cluster.peers[2]
    old_disk = shutil.copytree(returning.directory / "metadata", testbed.directory / "old-disk")
    if not has_founding_id:
        (old_disk / "founding_id").unlink(missing_ok=True)
    for node in cluster.peers:
        node.replace_disk("metadata", None)
        node.start("--stores-only")
    for node in cluster.peers:
        node.wait_for_voter()
    async with create_metadata_store(returning.stores.metadata) as store:
        await store.transact({}, {"key": b"after the restore"})
        cluster.kill()
        returning.replace_disk("metadata", old_disk)
        await wait_for_voters(cluster.start())
        assert await store.get("key") == b"after the restore"


@pytest.mark.parametrize(
    ("founding_ids", "expected"),
    [(["2", "2", "1"], "01"), ([None, None, None], "012"), (["2", "", ""], "012"), (["2", "1", "1"], None)],
)
def test_earlier_cluster_is_excluded_only_by_a_majority(founding_ids, expected):
    reports = {
        str(index): MemberReport(MemberState.WAITING, LogPosition(2, 9), True, founding_id)
        for index, founding_id in enumerate(founding_ids)
    }
    result = exclude_earlier_clusters(reports, 3)
    assert (result and "".join(name for name in result if result[name].position.term)) == expected


async def test_member_that_was_paused_during_a_restore_rejoins_with_the_restored_data(testbed):
    cluster = NodeCluster(testbed).start()
    *restored, paused = cluster.peers
    async with create_metadata_store(paused.stores.metadata) as store:
        await store.transact({}, {"key": b"before the restore"})
    old_cluster_id = (await paused.call_etcd("maintenance/status"))["header"]["cluster_id"]
    pids = [psutil.Process(paused.get_pid("metadata")).ppid(), paused.get_pid("metadata")]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    for node in restored:
        node.kill()
        node.replace_disk("metadata", None)
    for node in restored:
        node.start("--stores-only", "--allow-missing-peers")
    for node in restored:
        node.wait_for_voter()
    assert (await restored[0].call_etcd("maintenance/status"))["header"]["cluster_id"] != old_cluster_id
    async with create_metadata_store(restored[0].stores.metadata) as store:
        await store.transact({}, {"key": b"after the restore"})

    for pid in pids:
        os.kill(pid, signal.SIGCONT)

    await wait_for_voters(cluster)
    async with create_metadata_store(paused.stores.metadata) as store:
        assert await store.get("key") == b"after the restore"
