"""Storage nodes with other flags than the cluster's, with an emptied directory, or that never started."""

import shutil

from chainfill.testbed.waiting import wait_until
from tests.end_to_end.test_direct_storage import run_command
from tests.supervisor.nodes import NodeCluster


def start_cluster(testbed, storage_count):
    """Return a cluster with one running metadata peer, and its storage peers, which are not started."""
    cluster = NodeCluster(testbed, peer_count=1, roles="metadata")
    peers = (f"n{index}=localhost:{cluster.first_port + index}" for index in range(1, storage_count + 1))
    cluster.arguments[2:] = ["--storage-peers", ",".join(peers)]
    cluster.nodes.clear()
    cluster.add_node("metadata").start().wait_for_voter()
    return cluster, [cluster.add_node("storage") for _ in range(storage_count)]


def test_node_with_another_replication_factor_is_refused(testbed):
    cluster, nodes = start_cluster(testbed, 3)
    nodes[0].start().wait_for_log("is ready, with disk")
    cluster.arguments[-1] = cluster.arguments[-1].partition(",")[0]

    coordinator = cluster.add_node("coordinator").start()

    wait_until(lambda: "The cluster keeps 3 copies" in coordinator.read_log(), "the refusal", 120)
    assert coordinator.process.wait(60) == 1


def test_storage_peer_that_never_started_can_be_drained(testbed):
    _, nodes = start_cluster(testbed, 4)
    for node in nodes[1:]:
        node.start()
    for node in nodes[1:]:
        node.wait_for_log("is ready, with disk")

    result = run_command("drain", "n1", "--wait", "--data-dir", nodes[1].directory)

    assert result.returncode == 0, result.stderr
    assert "Unknown storage node" in run_command("drain", "n9", "--data-dir", nodes[1].directory).stderr


def test_storage_node_returns_after_its_directory_is_emptied(testbed):
    _, (node,) = start_cluster(testbed, 1)
    node.start().wait_for_log("is ready, with disk")
    node.wait_for_log("Data directory")

    shutil.move(node.directory, testbed.directory / "removed")

    wait_until(lambda: node.read_log().count("is ready, with disk") == 2, "a new disk")
