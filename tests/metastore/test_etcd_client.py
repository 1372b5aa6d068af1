"""Watches and connections of the client, on a real etcd member under mutual TLS."""

import asyncio
import contextlib
import gc
import signal

import psutil
import pytest
from h2.connection import H2Connection

from chainfill.metastore.backends.etcd.client import EtcdClient
from chainfill.metastore.backends.etcd.messages import RangeRequest
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.testbed.waiting import wait_until
from tests.supervisor.nodes import NodeCluster, assert_watch_delivers_changes, call_gateway, write_value

pytestmark = pytest.mark.xdist_group("etcd")


@pytest.fixture
async def create_client():
    async with contextlib.AsyncExitStack() as cleanup:

        def create_client(location):
            client = EtcdClient(location)
            cleanup.push_async_callback(client.close)
            return client

        yield create_client


async def test_watch_delivers_changes(etcd_location):
    await assert_watch_delivers_changes(etcd_location)


async def test_connection_remembers_only_its_last_calls(etcd_location, create_client):
    client, url = create_client(etcd_location), etcd_location.urls[0]
    for _ in range(30):
        await asyncio.gather(*(client.call(url, RangeRequest(b"key"), 60) for _ in range(100)))

    connections = [item for item in gc.get_objects() if type(item) is H2Connection]
    assert max(len(item._closed_streams) for item in connections) == 2048


async def test_watches_beyond_the_stream_limit_of_the_gateway_block_no_call(etcd_location, create_client):
    url = etcd_location.urls[0]
    writer, *clients = (create_client(etcd_location) for _ in range(101))
    revision = await write_value(writer, url, b"shared", b"1")
    watches = [client.watch_key(url, b"shared", revision) for client in clients for _ in range(7)]
    assert await asyncio.gather(*map(anext, watches)) == [b"1"] * 700
    await write_value(writer, url, b"shared", b"2")
    assert await asyncio.gather(*map(anext, watches)) == [b"2"] * 700
    for watch in watches:
        await watch.aclose()


async def test_watch_fails_after_compaction_or_a_crash_and_the_next_one_works(testbed, create_client):
    node = NodeCluster(testbed, peer_count=1).start().peers[0]
    client, url = create_client(node.stores.metadata), node.stores.metadata.urls[0]
    old_revision, revision = [await write_value(client, url, b"key", value) for value in (b"1", b"2")]
    await call_gateway(node.stores.metadata, "kv/compaction", {"revision": revision}, timeout=60)
    with pytest.raises(MetadataUnavailableError, match="ended the watch"):
        await anext(client.watch_key(url, b"key", old_revision))

    values = client.watch_key(url, b"key", revision)
    assert await anext(values) == b"2"
    node.send_signal("metadata", signal.SIGKILL)
    with pytest.raises(MetadataUnavailableError):
        await anext(values)
    await asyncio.to_thread(node.wait_for_voter, 2)
    async with contextlib.aclosing(client.watch_key(url, b"key", revision)) as values:
        assert await anext(values) == b"2"


async def test_concurrent_calls_and_timeouts_open_no_more_connections(testbed, create_client):
    """The TLS handshakes of many clients would keep an overloaded member from recovering."""
    node = NodeCluster(testbed, peer_count=1).start().peers[0]
    client, url = create_client(node.stores.metadata), node.stores.metadata.urls[0]

    async def read_concurrently(timeout):
        calls = (client.call(url, RangeRequest(b"key"), timeout) for _ in range(300))
        return await asyncio.gather(*calls, return_exceptions=True)

    def list_local_ports():
        connections = psutil.Process().net_connections()
        return [item.laddr.port for item in connections if item.raddr and url.endswith(f":{item.raddr.port}")]

    await write_value(client, url, b"key", b"1")
    (local_port,) = list_local_ports()
    node.send_signal("metadata", signal.SIGSTOP)
    process = psutil.Process(node.get_pid("metadata"))
    wait_until(lambda: process.status() == psutil.STATUS_STOPPED, "etcd to stop")
    assert all(
        isinstance(result, MetadataUnavailableError) for result in await read_concurrently(timeout=0.2)
    )
    node.send_signal("metadata", signal.SIGCONT)
    assert [reply.items[0].value for reply in await read_concurrently(timeout=60)] == [b"1"] * 300
    assert list_local_ports() == [local_port]
