"""A change of the keys reaches the running responses and every API process, or its command fails."""

import asyncio
import contextlib
import dataclasses
from urllib.parse import urlsplit

import aiohttp
import pytest
from typer.testing import CliRunner

from chainfill.api.auth import access, keys
from chainfill.cli.keys import app
from chainfill.metastore import key_leases
from chainfill.metastore.backends.sqlite import SqliteStore
from chainfill.metastore.store import MetadataUnavailableError
from chainfill.runtime.errors import ChainfillError
from tests.api.deployment import LOCAL_API_KEY, Deployment
from tests.api.scripted_leader import CONFIG_TEXT
from tests.api.test_access import build_headers, wait_for_response
from tests.harness.known_issues import check_expected, mark_known_issue
from tests.harness.waiting import wait_until_async
from tests.supervisor.nodes import NodeCluster


class TcpProxy:
    def __init__(self, target_port):
        self.target_port = target_port
        self.is_connected = asyncio.Event()
        self.is_connected.set()

    async def forward_bytes(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while content := await reader.read(1 << 16):
                await self.is_connected.wait()
                writer.write(content)

    async def serve_connection(self, reader, writer):
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", self.target_port)
        await asyncio.gather(
            self.forward_bytes(reader, target_writer), self.forward_bytes(target_reader, writer)
        )


class PartitionedDeployment:
    """On etcd. `server` reaches it through `proxy`, and `connected_server` directly."""

    def __init__(self, node, deployment, proxy, server, connected_server):
        self.node, self.store, self.proxy = node, deployment.store, proxy
        self.server, self.connected_server = server, connected_server

    async def run_keys_command(self, *arguments):
        arguments = [*arguments, "--data-dir", str(self.node.directory)]
        return await asyncio.to_thread(CliRunner().invoke, app, arguments)


@pytest.fixture
async def cluster(testbed, tmp_path, monkeypatch):
    monkeypatch.setattr(key_leases, "RENEWAL_INTERVAL_SECONDS", 0.2)
    node = NodeCluster(testbed, peer_count=1, config_path=testbed.write_config(CONFIG_TEXT)).start().peers[0]
    deployment = Deployment(tmp_path)
    deployment.metadata = location = node.stores.metadata
    url = urlsplit(location.urls[0])
    proxy = TcpProxy(url.port)
    async with await asyncio.start_server(proxy.serve_connection, "127.0.0.1") as listener, deployment:
        await deployment.leader.save_blocks(0, 100)
        connected_server = await deployment.start_server()
        proxy_url = url._replace(netloc=f"{url.hostname}:{listener.sockets[0].getsockname()[1]}").geturl()
        deployment.metadata = dataclasses.replace(location, urls=(proxy_url,))
        server = await deployment.start_server()
        await server.get("events", to_block=9, timeout=30)
        yield PartitionedDeployment(node, deployment, proxy, server, connected_server)
        proxy.is_connected.set()


async def test_commands_fail_and_name_a_process_that_is_cut_off(cluster, monkeypatch):
    async def run_while_cut_off(*arguments):
        cluster.proxy.is_connected.clear()
        with monkeypatch.context() as patch:
            patch.setattr(keys, "CONFIRMATION_TIMEOUT_SECONDS", 2)
            result = await cluster.run_keys_command(*arguments)
        assert isinstance(result.exception, ChainfillError)
        assert "node0/api2" in str(result.exception)
        return result.stdout.strip()

    token = await run_while_cut_off("create", "alice")
    headers = build_headers(token)
    await wait_for_response(cluster.connected_server, 200, token)
    cluster.proxy.is_connected.set()
    await wait_for_response(cluster.server, 200, token)

    assert await run_while_cut_off("revoke", "alice") == ""
    await cluster.server.get("events", to_block=9, headers=headers)
    cluster.proxy.is_connected.set()
    await wait_for_response(cluster.server, 401, token)
    assert (await cluster.run_keys_command("revoke", "alice")).exit_code == 0


@mark_known_issue("A process that is cut off from etcd uses its last keys for an hour")
async def test_process_that_is_cut_off_does_not_serve_a_revoked_key(cluster, monkeypatch):
    token = (await cluster.run_keys_command("create", "alice")).stdout.strip()
    await wait_for_response(cluster.server, 200, token)
    cluster.proxy.is_connected.clear()
    monkeypatch.setattr(keys, "CONFIRMATION_TIMEOUT_SECONDS", 2)

    await cluster.run_keys_command("revoke", "alice")

    await wait_for_response(cluster.connected_server, 401, token)
    async with cluster.server.request("events", to_block=9, headers=build_headers(token)) as response:
        check_expected(response.status != 200, "the revoked key is served")


async def test_process_that_is_cut_off_refuses_before_its_lease_is_deleted(cluster, monkeypatch):
    monkeypatch.setattr(access, "REFRESH_TIMEOUT_SECONDS", 0.1)
    token = (await cluster.run_keys_command("create", "alice")).stdout.strip()
    await wait_for_response(cluster.server, 200, token)
    subscriber = await cluster.server.subscribe(headers=build_headers(token))
    cluster.proxy.is_connected.clear()
    clock, start_time = access.read_boot_clock, access.read_boot_clock()
    for module in ("access", "lease_holder"):
        # An hour passes in 3 seconds.
        monkeypatch.setattr(
            f"chainfill.api.auth.{module}.read_boot_clock", lambda: start_time + 1200 * (clock() - start_time)
        )

    async def is_lease_deleted():
        return "node0/api2" not in await key_leases.list_key_leases(cluster.store)

    await wait_until_async(is_lease_deleted, timeout=60)
    error = await cluster.server.get_error("events", 503, to_block=9, headers=build_headers(token))
    assert "API keys" in error["message"]
    await cluster.server.get("events", to_block=9, headers=build_headers(LOCAL_API_KEY))
    with pytest.raises(aiohttp.ClientError):
        await asyncio.wait_for(subscriber.response.read(), 60)
    assert (await cluster.run_keys_command("revoke", "alice")).exit_code == 0


async def test_process_that_cannot_read_sqlite_refuses(deployment, server, monkeypatch):
    monkeypatch.setattr(access, "REFRESH_TIMEOUT_SECONDS", 0.1)
    get_range = SqliteStore.get_range

    async def fail_in_server(store, *arguments):
        if store is not deployment.store:
            raise MetadataUnavailableError("I/O error")
        return await get_range(store, *arguments)

    monkeypatch.setattr(SqliteStore, "get_range", fail_in_server)
    await keys.create_key(deployment.store, "alice", 1, 1)
    assert await keys.wait_for_servers(deployment.store) == {}
    await server.get_error("events", 503, to_block=9)


@pytest.mark.slow
@pytest.mark.parametrize("has_key", [True, False])
async def test_open_requests_end_with_their_access(deployment, leader, has_key):
    leader.swaps_per_pool = 400
    await leader.save_blocks(0, 100)
    headers = build_headers(await keys.create_key(deployment.store, "alice", 1000, 1)) if has_key else None
    server = await deployment.start_server()
    query = {"query": "SELECT i FROM range(10000000000) AS t(i)", "format": "csv"}
    responses = [
        await server.request("events", headers=headers, to_block=100, format="ndjson"),
        await server.request("/v1/sql", "POST", headers, query),
        await server.request("stream", headers=headers),
    ]
    assert [response.status for response in responses] == [200] * 3
    long_poll = asyncio.create_task(
        server.get_error("events", 401, headers=headers, to_block=999, timeout=300)
    )
    local_subscriber = await server.subscribe(headers=build_headers(LOCAL_API_KEY))

    await (
        keys.revoke_key(deployment.store, "alice")
        if has_key
        else keys.create_key(deployment.store, "a", 1, 1)
    )
    await keys.wait_for_servers(deployment.store)

    async with asyncio.timeout(30):
        await long_poll
        for response in responses:
            with pytest.raises(aiohttp.ClientError):
                await response.read()
    await leader.mine_blocks(1)
    await local_subscriber.read_until("events")
