"""`chainfill node`: machines with different roles, existing stores, and closed internal ports."""

import dataclasses
import re
import ssl
import urllib.error
import urllib.request
from pathlib import Path

import psutil
import pytest

from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.protocol import WORKER_PATH
from chainfill.supervisor.plans import count_lookup_processes
from chainfill.supervisor.topology import Service
from chainfill.testbed.api_client import ApiClient
from chainfill.testbed.http import request_json
from chainfill.testbed.verification import split_blocks, verify_ranges
from chainfill.testbed.waiting import wait_until
from tests.storage.garage import run_garage
from tests.supervisor.nodes import (
    START_TIMEOUT,
    NodeCluster,
    assert_watch_delivers_changes,
    start_etcd_with_login,
)


def assert_indexes_chain(node, chain):
    client = ApiClient(f"http://127.0.0.1:{node.port}", chain.chain)
    head = chain.run_action("pause")

    def is_at_head():
        node.process.check_running()
        return (client.get_status() or {}).get("watermark_hash") == head["head_hash"]

    wait_until(is_at_head, "the head", START_TIMEOUT)
    event_count = verify_ranges([client], [chain], split_blocks(0, head["head_block"], 2), thread_count=2)
    assert event_count == chain.get("truth")["event_count"] > 0


def list_roles(node):
    return sorted(entry["role"] for entry in node.list_processes())


def wait_for_lookup_processes(node):
    """They start last."""
    wait_until(
        lambda: list_roles(node).count("lookup") == count_lookup_processes(),
        "lookup processes",
        START_TIMEOUT,
    )


def test_worker_and_api_machines_join_a_running_cluster(testbed):
    simulator = testbed.start_simulator("small", scale=0.2)
    cluster = NodeCluster(testbed, roles="metadata,storage,coordinator", config_path=simulator.config_path)
    cluster.start()
    api_node = cluster.add_node("api", "--api-processes=1").start()
    for node in cluster.peers:
        wait_for_lookup_processes(node)
    processes = [node.list_processes() for node in cluster.peers]
    worker_node = cluster.add_node("worker", "--workers=2").start()
    assert_indexes_chain(api_node, simulator.chain)
    assert (list_roles(api_node), list_roles(worker_node)) == (["api", "index"], ["worker", "worker"])
    assert [node.list_processes() for node in cluster.peers] == processes
    api_cache, storage_cache = (
        next(Path(item["data_directory"]) for item in node.list_processes() if item["role"] == "index")
        for node in (api_node, cluster.peers[1])
    )
    wait_until(lambda: any(storage_cache.glob("index/shards/*/*/*.run")), "a run of the shard index")
    assert not any(api_cache.glob("index/shards/*"))

    cluster.peers[0].kill()
    simulator.chain.run_action("mine", blocks=5)
    assert_indexes_chain(api_node, simulator.chain)


@pytest.fixture
def bucket(tmp_path):
    with run_garage(tmp_path) as location:
        yield location


async def test_existing_etcd_with_a_login_and_existing_bucket(testbed, bucket):
    simulator = testbed.start_simulator("small", scale=0.1)
    cluster = NodeCluster(testbed, peer_count=0, config_path=simulator.config_path)
    url = await start_etcd_with_login(testbed, cluster.first_port + 190, "pass:word")

    cluster.arguments = [f"--etcd={url}", "--etcd-prefix=indexer", f"--s3-bucket={bucket.bucket}"]
    cluster.arguments += [f"--s3-endpoint={bucket.endpoints[0]}", f"--s3-region={bucket.region}"]
    node = cluster.add_node("coordinator,worker,api")
    node.environment |= {
        "CHAINFILL_ETCD_USER": "root:pass:word",
        "AWS_ACCESS_KEY_ID": bucket.access_key_id,
        "AWS_SECRET_ACCESS_KEY": bucket.secret_access_key,
    }
    assert_indexes_chain(node.start(), simulator.chain)
    holder = cluster.add_node("storage")
    holder.environment = node.environment
    holder.start().wait_for_log("Data directory")
    wait_until((holder.directory / "processes.json").exists, "a first process", START_TIMEOUT)
    wait_for_lookup_processes(holder)
    cache_directory = Path(holder.list_processes()[0]["data_directory"])

    def is_read_on_holder():
        assert_indexes_chain(node, simulator.chain)
        assert request_json(f"http://127.0.0.1:{node.port}/v1/chains/sim/events")["events"]
        return any(cache_directory.glob("objects/*"))

    wait_until(is_read_on_holder, "a segment in the storage node's cache")
    async with create_metadata_store(dataclasses.replace(node.stores.metadata, key_prefix="")) as store:
        assert await store.get("indexer/format_version") is not None
        store._client._tokens[url] = "expired.1"
        assert await store.transact({}, {"after expiry": b"1"})
    await assert_watch_delivers_changes(node.stores.metadata)
    async with create_metadata_store(dataclasses.replace(node.stores.metadata, password="wrong")) as store:
        with pytest.raises(MetadataUnavailableError, match="authentication failed"):
            await store.get("format_version")


def request_status(url, context=None):
    """Return the HTTP status, or None if the connection is refused at the TLS level."""
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    try:
        with opener.open(url, timeout=10) as response:
            return response.status
    except urllib.error.HTTPError as error:
        return error.code
    except (urllib.error.URLError, ssl.SSLError, ConnectionError):
        return None


async def test_no_internal_port_is_usable_without_credentials(testbed):
    cluster = NodeCluster(testbed, peer_count=1, roles="metadata,storage,coordinator")
    node = cluster.start().peers[0]
    node.wait_for_log("Storage on n0 is ready")
    node.wait_for_log("leads term")
    wait_for_lookup_processes(node)
    pids = [node.process.pid, *(entry["pid"] for entry in node.list_processes())]

    def list_listeners():
        connections = [connection for pid in pids for connection in psutil.Process(pid).net_connections()]
        return {connection.laddr for connection in connections if connection.status == psutil.CONN_LISTEN}

    services = set(Service) - {Service.API, Service.GARAGE_S3, Service.GARAGE_RPC}
    wait_until(lambda: len(list_listeners()) >= len(services), "all listeners")
    assert list_listeners() == {("127.0.0.1", node.port + service) for service in services}

    unauthorized = cluster.add_node("worker")
    unauthorized.environment["CHAINFILL_SECRET"] = "the secret of another cluster"
    unauthorized.start().wait_for_log("Check the host name, and the secret")
    assert unauthorized.list_processes() == []

    def create_context(client):
        context = ssl.create_default_context(cafile=node.stores.metadata.ca_file)
        if client is not None:
            context.load_cert_chain(client.stores.metadata.certificate_file)
        return context

    paths = {Service.SUPERVISOR: "n0/metadata", Service.ETCD_CLIENT: "version", Service.ETCD_PEER: "members"}
    paths[Service.COORDINATOR] = WORKER_PATH.removeprefix("/")
    disk_id = re.search("with disk ([0-9]+)", node.read_log())[1]
    paths[Service.STORAGE] = f"{disk_id}/status"
    for service, path in paths.items():
        address = f"127.0.0.1:{node.port + service}/{path}"
        statuses = [
            request_status(f"https://{address}", create_context(client))
            for client in (node, unauthorized, None)
        ]
        # The request has no protocol version, which the coordinator requires.
        assert statuses == [409 if service == Service.COORDINATOR else 200, None, None]
        assert request_status(f"http://{address}") in (None, 400)
