"""Real Garage nodes under their supervisors."""

import asyncio
import contextlib
import os
import random
import re
import signal

import obstore
import psutil
import pytest
from obstore.exceptions import BaseError
from obstore.store import S3Store

from chainfill.supervisor.topology import Service
from chainfill.testbed.processes import is_running
from chainfill.testbed.waiting import wait_until
from tests.harness.waiting import wait_until_async
from tests.supervisor.nodes import START_TIMEOUT, NodeCluster

OBJECTS = {f"chain/{index}": random.Random(index).randbytes(100_000) for index in range(40)}


def connect_gateway(node):
    """A client of this node alone."""
    location = node.stores.objects
    return S3Store(
        location.bucket,
        endpoint=location.endpoints[0],
        region=location.region,
        access_key_id=location.access_key_id,
        secret_access_key=location.secret_access_key,
        client_options={"allow_http": True},
        retry_config={"max_retries": 0},
    )


async def put_objects(node, keys):
    gateway = connect_gateway(node)
    await asyncio.gather(*(obstore.put_async(gateway, key, OBJECTS[key]) for key in keys))


async def assert_serves_objects(node):
    gateway = connect_gateway(node)
    for key, expected in OBJECTS.items():
        assert bytes(await (await obstore.get_async(gateway, key)).bytes_async()) == expected


def read_blocks(node):
    """Each object is one block, and a block is one file named after its hash."""
    return {path.read_bytes() for path in (node.directory / "storage" / "data").glob("*/*/" + "?" * 64)}


async def wait_for_all_blocks(*nodes):
    async def have_all_blocks():
        return all(read_blocks(node) == set(OBJECTS.values()) for node in nodes)

    await wait_until_async(have_all_blocks, "all blocks on each node", timeout=120)


def start_storage(*nodes):
    for node in nodes:
        node.start()
    for node in nodes:
        node.wait_for_log(f"Garage on {node.name} is ready")


@pytest.fixture
def cluster(testbed):
    cluster = NodeCluster(testbed, roles="metadata,storage")
    start_storage(*cluster.peers)
    return cluster


@pytest.mark.parametrize("disk", ["empty", "old", "damaged"])
async def test_replica_is_rebuilt(cluster, disk):
    """The damaged node writes layouts and creates the bucket, so it could do the most harm."""
    damaged_node, survivor, _ = cluster.peers
    await put_objects(damaged_node, list(OBJECTS)[:20])
    copy = damaged_node.copy_disk("storage") if disk == "old" else None
    await put_objects(damaged_node, list(OBJECTS)[20:])
    await wait_for_all_blocks(*cluster.peers)
    damaged_node.kill()
    if disk == "damaged":
        (damaged_node.directory / "storage/meta/db.lmdb/data.mdb").write_bytes(b"damaged" * 10_000)
    else:
        damaged_node.replace_disk("storage", copy)
    start_storage(damaged_node)
    await wait_for_all_blocks(damaged_node)
    await assert_serves_objects(damaged_node)
    await assert_serves_objects(survivor)
    assert "layout version" not in damaged_node.read_log()


async def test_start_after_a_power_loss_emptied_the_unsynced_files(cluster):
    await put_objects(cluster.peers[0], OBJECTS)
    cluster.kill()
    for node in cluster.peers:
        for path in (node.directory / "storage/meta").iterdir():
            if path.is_file():
                path.write_bytes(b"")
    start_storage(*cluster.peers)
    await assert_serves_objects(cluster.peers[1])


async def test_writes_continue_past_a_paused_node(cluster):
    cluster.peers[0].send_signal("storage", signal.SIGSTOP)
    await asyncio.wait_for(put_objects(cluster.peers[1], OBJECTS), 30)
    cluster.peers[0].send_signal("storage", signal.SIGCONT)
    await wait_for_all_blocks(cluster.peers[0])


async def test_paused_node_is_disconnected_and_later_reconnected(cluster):
    paused_node, gateway_node, third_node = cluster.peers
    await put_objects(gateway_node, OBJECTS)

    def list_connections():
        return {
            connection.laddr
            for connection in psutil.Process(gateway_node.get_pid("storage")).net_connections("tcp")
            if connection.status == psutil.CONN_ESTABLISHED
            and connection.raddr.port == paused_node.port + Service.GARAGE_RPC
        }

    connections = wait_until(list_connections, "an RPC connection", START_TIMEOUT)
    paused_node.send_signal("storage", signal.SIGSTOP)
    gateway_node.wait_for_log(f"Garage on {paused_node.name} does not answer")
    if re.search("Operation not permitted|Function not implemented", gateway_node.read_log()):
        pytest.skip("pidfd_getfd is not available")
    # Garage by itself needs over 60 s.
    wait_until(lambda: connections.isdisjoint(list_connections()), "the end of the RPC connection", 30)
    await assert_serves_objects(gateway_node)

    paused_node.send_signal("storage", signal.SIGCONT)
    third_node.kill()

    async def has_quorum():
        with contextlib.suppress(BaseError):
            await assert_serves_objects(gateway_node)
            return True

    await wait_until_async(has_quorum, "a quorum with the resumed node")


async def test_added_node_takes_a_share_without_restarts(cluster):
    await put_objects(cluster.peers[0], OBJECTS)
    for node in cluster.peers:
        node.wait_for_voter()
    processes = [node.list_processes() for node in cluster.peers]
    added = cluster.add_node("storage")
    start_storage(added)

    async def has_share():
        return len(read_blocks(added)) >= len(OBJECTS) // 2

    await wait_until_async(has_share, "blocks on the added node", timeout=120)
    await assert_serves_objects(added)
    assert [node.list_processes() for node in cluster.peers] == processes


def test_hanging_admin_command_does_not_outlive_a_killed_supervisor(testbed):
    """Garage's command line never exits if its server dies during a call."""
    node = NodeCluster(testbed, peer_count=1, roles="metadata,storage").peers[0].start()

    def suspend_command():
        for process in node.process.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                if "json-api" in process.cmdline():
                    process.suspend()
                    return process if is_running(process) else None
        return None

    command = wait_until(suspend_command, "an admin command", START_TIMEOUT, interval=0.001)
    os.kill(node.process.pid, signal.SIGKILL)
    wait_until(lambda: not is_running(command), "the exit of the admin command")
