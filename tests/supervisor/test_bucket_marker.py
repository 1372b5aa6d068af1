"""A node joins only with the cluster's object store."""

import pytest

from chainfill.metastore.commit_log import list_log_names
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.replica import ChainReplica
from chainfill.metastore.storage_nodes import BUCKET_MARKER_KEY, read_replication_factor
from chainfill.metastore.store import get_key_range
from chainfill.storage.object_store.factory import open_object_store
from chainfill.testbed.waiting import wait_until
from tests.harness.waiting import wait_until_async
from tests.storage.garage import run_garage
from tests.supervisor.nodes import NodeCluster
from tests.supervisor.test_node import assert_indexes_chain


@pytest.fixture
def bucket(tmp_path_factory):
    with run_garage(tmp_path_factory.mktemp("garage")) as location:
        yield location


@pytest.fixture
def other_bucket(tmp_path):
    with run_garage(tmp_path) as location:
        yield location


def start_with_bucket(node, bucket):
    node.environment["AWS_ACCESS_KEY_ID"] = bucket.access_key_id
    node.environment["AWS_SECRET_ACCESS_KEY"] = bucket.secret_access_key
    return node.start(
        f"--s3-bucket={bucket.bucket}", f"--s3-endpoint={bucket.endpoints[0]}", f"--s3-region={bucket.region}"
    )


def assert_refused(node, message):
    wait_until(lambda: f"Error: {message}" in node.read_log(), f"the refusal of {node.name}", 60)


async def test_node_is_refused_with_another_bucket_of_the_same_name_but_not_with_a_copy(
    testbed, bucket, other_bucket
):
    simulator = testbed.start_simulator("small", scale=0.1)
    cluster = NodeCluster(testbed, peer_count=1, config_path=simulator.config_path).start()
    node = start_with_bucket(cluster.add_node("coordinator,worker,api"), bucket)
    assert_indexes_chain(node, simulator.chain)
    async with create_metadata_store(node.stores.metadata) as store:
        await wait_until_async(lambda: store.get(BUCKET_MARKER_KEY), "the marker")
    for role in ("worker", "api"):
        other_node = start_with_bucket(cluster.add_node(role), other_bucket)
        assert_refused(other_node, "The bucket segments is not the cluster's")

    node.kill()
    source, target = map(open_object_store, (bucket, other_bucket))
    for key in await source.list_keys(""):
        await target.put(key, await source.get(key))
    assert_indexes_chain(start_with_bucket(node, other_bucket), simulator.chain)
    other_node = start_with_bucket(cluster.add_node("worker"), bucket)
    assert_refused(other_node, "The bucket segments is not the cluster's")


async def test_bucket_without_the_segments_does_not_get_the_marker(testbed, bucket, other_bucket):
    simulator = testbed.start_simulator("small", scale=0.1)
    cluster = NodeCluster(testbed, peer_count=1, config_path=simulator.config_path).start()
    node = start_with_bucket(cluster.add_node("coordinator,worker,api"), bucket)
    assert_indexes_chain(node, simulator.chain)
    node.kill()
    async with create_metadata_store(node.stores.metadata) as store:
        await store.transact({}, {}, [get_key_range(BUCKET_MARKER_KEY)])  # As after an upgrade or a restore.
    other_node = start_with_bucket(cluster.add_node("worker"), other_bucket)
    other_node.wait_for_log("Data directory: ")
    assert_indexes_chain(start_with_bucket(node, bucket), simulator.chain)
    assert_refused(other_node, "The bucket segments is not the cluster's")


async def test_node_with_a_bucket_is_refused_by_a_cluster_of_storage_nodes(testbed, bucket):
    cluster = NodeCluster(testbed, peer_count=1, roles="metadata,storage").start()
    async with create_metadata_store(cluster.peers[0].stores.metadata) as store:
        await wait_until_async(lambda: read_replication_factor(store), "the storage node")
    node = start_with_bucket(cluster.add_node("worker"), bucket)
    assert_refused(node, "The cluster keeps its segments on storage nodes")


async def test_node_without_the_bucket_is_refused_and_stores_no_replication_factor(testbed, bucket):
    simulator = testbed.start_simulator("small", scale=0.1)
    roles = "metadata,storage,coordinator,worker,api"
    cluster = NodeCluster(testbed, peer_count=1, roles=roles, config_path=simulator.config_path)
    node = start_with_bucket(cluster.peers[0], bucket)
    assert_indexes_chain(node, simulator.chain)
    async with create_metadata_store(node.stores.metadata) as store:
        await wait_until_async(lambda: store.get(BUCKET_MARKER_KEY), "the marker")
    node.kill()

    assert_refused(node.start(), "The cluster keeps its segments in a bucket")

    node.kill()
    assert_indexes_chain(start_with_bucket(node, bucket), simulator.chain)
    async with create_metadata_store(node.stores.metadata) as store:
        assert await read_replication_factor(store) == 0
        (chain_key,) = await list_log_names(store)
        await (replica := ChainReplica(store, chain_key)).synchronize()
        assert replica.state.objects.history.replication_factor == 0
