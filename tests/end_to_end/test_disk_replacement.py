"""Every disk of a cluster is replaced in turn, with no provider to fetch a lost segment from."""

import shutil
import signal

from chainfill.testbed.http import request_json
from chainfill.testbed.verification import digest_range
from chainfill.testbed.waiting import wait_until
from tests.harness.ground_truth import assert_matches_ground_truth

SETTINGS = {"chain.block_count": 1_000_000, "chain.event_count": 200_000, "chain.block_time": 0}
NODES = ["node0", "node1", "node2"]


def test_rolling_disk_replacement_that_waits_for_health_loses_no_event(testbed):
    simulator = testbed.start_simulator("small", SETTINGS)
    indexer = testbed.start_indexer(simulator.config_path, "cluster", worker_count=2)
    assert_matches_ground_truth(indexer, simulator.chain)
    last_block = indexer.api.get_status()["finalized_block"]
    expected = simulator.chain.get("truth", to_block=last_block)
    simulator.close()

    def wait_for_cluster(predicate, description):
        def get_matching_status():
            cluster = request_json(f"{indexer.api_urls[0]}/v1/cluster")
            return predicate(cluster) and cluster

        return wait_until(get_matching_status, description, 180)

    def list_unhealthy_nodes(cluster):
        return [replica["node"] for replica in cluster["replicas"] if not replica["healthy"]]

    def list_files(node):
        return {path.name for path in (indexer.data_directory / node / "storage").glob("segments/*/*/*")}

    for node in NODES:
        file_names = list_files(node)
        indexer.signal_processes("storage", node, signal.SIGSTOP)
        shutil.rmtree(indexer.data_directory / node / "storage")
        indexer.signal_processes("storage", node)
        cluster = request_json(f"{indexer.api_urls[0]}/v1/cluster")
        assert node in list_unhealthy_nodes(cluster)
        assert cluster["under_replicated_segment_count"] > 0
        cluster = wait_for_cluster(lambda cluster: not list_unhealthy_nodes(cluster), "healthy replicas")
        assert list_files(node) >= file_names > set()
        assert cluster["under_replicated_segment_count"] == 0

    indexer.stop()
    shutil.rmtree(indexer.data_directory / "cache")
    indexer.start()
    digest = digest_range(indexer.api, (0, last_block))
    assert (digest.count, digest.hex) == (expected["event_count"], expected["digest"])
