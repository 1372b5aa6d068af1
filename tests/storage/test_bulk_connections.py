"""A TLS connection that has carried a large transfer keeps its buffers, so it must not stay open."""

import contextlib

import psutil
import pytest

from chainfill.metastore.manifest import ObjectBlob
from chainfill.storage.format.layout import compute_checksum
from chainfill.storage.object_store.replicated.client import MIN_BULK_BYTES
from tests.harness.waiting import wait_until_async
from tests.storage.storage_nodes import StorageCluster


@pytest.mark.slow
async def test_only_the_connection_of_small_requests_stays_open(tmp_path):
    def list_client_ports():
        connections = psutil.Process().net_connections("tcp")
        return {item.laddr.port for item in connections if item.raddr and item.raddr.port == port}

    async def has_only_first_connection():
        return list_client_ports() == first_ports

    async with contextlib.aclosing(StorageCluster(tmp_path)) as cluster:
        await cluster.start_node("a")
        client, node, data = cluster.objects.client, await cluster.get_node("a"), bytes(MIN_BULK_BYTES)
        port = int(node.address.rpartition(":")[2])
        first_ports = list_client_ports()
        for transfer in (
            lambda: client.write_copy(node, ObjectBlob("chain/key", len(data), compute_checksum(data)), data),
            lambda: client.read_copy(node, "chain/key", 0, len(data)),
        ):
            await transfer()
            assert list_client_ports() > first_ports
            await wait_until_async(has_only_first_connection, "the end of the bulk connection")
        assert await client.read_copy(node, "chain/key", 0, 100) == data[:100]
        assert len(first_ports) == 1 and await has_only_first_connection()
