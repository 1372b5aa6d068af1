"""Migration from Garage, backups with segments, and drains, all with no provider to fetch from."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.http import request_json
from chainfill.testbed.processes import CHAINFILL_COMMAND
from chainfill.testbed.verification import digest_range
from chainfill.testbed.waiting import wait_until
from tests.supervisor.nodes import NodeCluster

RELEASE_DIRECTORY = Path(__file__).parents[1] / "fixtures" / "cluster_0_1_0"
LAST_BLOCK = 990_000
SETTINGS = {"chain.block_count": 1_000_000, "chain.event_count": 200_000, "chain.block_time": 0}


def run_command(*arguments):
    return subprocess.run(
        [*CHAINFILL_COMMAND, *map(os.fspath, arguments)],
        capture_output=True,
        text=True,
        timeout=240,
        check=False,
    )


def assert_has_all_events(client, expected):
    digest = digest_range(client, (0, expected["last_block"]))
    assert (digest.count, digest.hex) == (expected["event_count"], expected["digest"])


def wait_for_healthy_storage(api_url, expected_nodes):
    def is_healthy():
        cluster = request_json(f"{api_url}/v1/cluster")
        health = {item["node"]: item["healthy"] for item in cluster["replicas"] if item["role"] == "storage"}
        return health == dict.fromkeys(expected_nodes, True) and not cluster["under_replicated_segment_count"]

    wait_until(is_healthy, f"healthy storage on {expected_nodes}", 120)


def test_cluster_of_the_first_release_survives_an_interrupted_migration_and_a_restore(testbed):
    indexer = testbed.create_indexer(testbed.directory / "chainfill.toml", "cluster")
    config = (RELEASE_DIRECTORY / "chainfill.toml").read_text()
    testbed.write_config(re.sub(r"127\.0\.0\.1:[0-9]+", f"127.0.0.1:{indexer.port + 199}", config))
    directory = indexer.data_directory
    shutil.unpack_archive(RELEASE_DIRECTORY / "data.tar.xz", directory, filter="data")
    expected = json.loads((RELEASE_DIRECTORY / "expected.json").read_text())
    indexer.start(wait=False)
    wait_until(lambda: any(directory.glob("*/storage/segments/*/*/*")), "the first copy", 120, interval=0.005)
    indexer.kill()
    shutil.rmtree(directory / "cache")
    assert_has_all_events(indexer.start().api, expected)
    wait_until(lambda: len(indexer.list_processes("storage")) == 3, "the end of Garage", 120)
    wait_for_healthy_storage(indexer.api_urls[0], ["node0", "node1", "node2"])

    backup = [
        testbed.directory / "backup",
        "--segments",
        testbed.directory / "segments",
        "--data-dir",
        directory,
    ]
    assert "Copied 0 " not in run_command("backup", *backup).stdout
    assert "Copied 0 " in run_command("backup", *backup).stdout
    indexer.stop()
    shutil.rmtree(directory)
    indexer.arguments.append("--stores-only")
    ready_count = indexer.log_path.read_text().count("is ready, with disk")
    indexer.start(wait=False)
    wait_until(
        lambda: indexer.log_path.read_text().count("is ready, with disk") == ready_count + 3,
        "the stores",
        120,
    )
    assert (result := run_command("restore", *backup)).returncode == 0, result.stderr
    indexer.stop()
    indexer.arguments.pop()
    assert_has_all_events(indexer.start().api, expected)
    wait_for_healthy_storage(indexer.api_urls[0], ["node0", "node1", "node2"])


def test_drained_node_can_be_removed(testbed):
    simulator = testbed.start_simulator("small", SETTINGS)
    cluster = NodeCluster(testbed, roles="metadata,storage", config_path=simulator.config_path)
    server = cluster.add_node("coordinator,worker,api")
    for node in cluster.nodes:
        node.start("--zone", node.name)
    api_url, drain = (
        f"http://127.0.0.1:{server.port}",
        ["drain", "n0", "--wait", "--data-dir", server.directory],
    )
    api = ApiClient(api_url, simulator.chain.chain)
    wait_until(lambda: (api.get_status() or {}).get("state") == "live", "the end of the backfill", 300)
    expected = {**simulator.chain.get("truth", to_block=LAST_BLOCK), "last_block": LAST_BLOCK}
    simulator.close()
    assert "Add a storage node first" in run_command(*drain).stderr

    added = cluster.add_node("storage").start("--zone", "n0")
    added.wait_for_log("Storage on n4 is ready")
    assert (result := run_command(*drain)).returncode == 0, result.stderr
    cluster.peers[0].kill()
    wait_for_healthy_storage(api_url, ["n1", "n2", "n4"])

    server.kill()
    for directory in (
        server.directory / "cache",
        *(node.directory / "storage" for node in cluster.peers[1:]),
    ):
        shutil.rmtree(directory)
    server.start()
    wait_until(api.get_status, "the API", 120)
    assert_has_all_events(api, expected)
    wait_for_healthy_storage(api_url, ["n1", "n2", "n4"])
