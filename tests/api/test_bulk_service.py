"""Exports through the readers, and failures of the bulk service's processes."""

import asyncio
import contextlib
import io
import json
import shutil
import socket
import time

import aiohttp
import psutil
import pyarrow.parquet
import pytest
import yarl

from chainfill.api import export
from chainfill.query.bulk import launcher
from chainfill.query.readers import partitions
from tests.api.deployment import find_bulk_service
from tests.api.scripted_leader import build_config
from tests.harness.waiting import wait_until_async

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def use_readers_after_one_batch(monkeypatch):
    monkeypatch.setattr(launcher, "LARGE_CHAIN_EVENTS", 0)
    monkeypatch.setattr(export, "DENSE_BATCH_ROWS", 1)
    monkeypatch.setattr("chainfill.query.scan.scanner.BATCH_ROWS", 1)


@pytest.fixture
async def large_server(deployment, leader):
    """Its whole export is larger than the socket buffers, so a client that does not read blocks it."""
    leader.swaps_per_pool = 400
    await leader.save_blocks(0, 100)
    await leader.mine_blocks(3)
    return await deployment.start_server(build_config("[api]\nsql_threads = 2"))


async def count_swaps(server):
    body = {"query": "SELECT count(*) FROM Pool_Swap", "timeout": 30}
    return (await server.get("/v1/sql", method="POST", body=body))["rows"][0][0]


async def wait_for_exit(processes):
    async def have_exited():
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                if process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    return False
        return True

    await wait_until_async(have_exited, timeout=30)


@pytest.mark.parametrize("local_seconds", [0, 30])
async def test_readers_continue_an_export_in_both_orders(server, leader, monkeypatch, local_seconds):
    monkeypatch.setattr(export, "MAX_LOCAL_SECONDS", local_seconds)
    monkeypatch.setattr(partitions, "MIN_PARTITION_ROWS", 7)
    for order, expected in {"asc": leader.list_events(), "desc": leader.list_events()[::-1]}.items():
        contents = {}
        for name in ("ndjson", "arrow", "parquet"):
            async with server.request("events", format=name, order=order, timeout=30) as response:
                contents[name] = await response.read()
        assert list(map(json.loads, contents["ndjson"].splitlines())) == expected
        for table in (
            pyarrow.ipc.open_stream(contents["arrow"]).read_all(),
            pyarrow.parquet.read_table(io.BytesIO(contents["parquet"])),
        ):
            assert [(json.loads(row["args"]), row["finalized"]) for row in table.to_pylist()] == [
                (event["args"], event["finalized"]) for event in expected
            ]


async def test_api_processes_share_one_service_and_replace_it(deployment, server, leader):
    expected = len(leader.list_events(sources=["Pool"]))
    servers = [server, await deployment.start_server()]
    assert await asyncio.gather(*map(count_swaps, 2 * servers)) == 4 * [expected]
    service = find_bulk_service()

    sandbox = min(service.children(), key=psutil.Process.create_time)
    for worker in (workers := set(service.children(recursive=True)) - {sandbox}):
        with contextlib.suppress(psutil.NoSuchProcess):
            worker.kill()
    await wait_for_exit(workers)
    assert await count_swaps(server) == expected
    assert find_bulk_service() == service

    processes = [service, *service.children()]
    service.kill()
    await wait_for_exit(processes)
    assert await asyncio.gather(*map(count_swaps, servers)) == 2 * [expected]

    shutil.rmtree(deployment.directory / "cache" / "api" / "node0" / "bulk")
    assert await count_swaps(server) == expected


async def test_reorg_during_an_export_by_readers_never_mixes_branches(large_server, leader):
    async with (
        large_server.request("events", format="ndjson", timeout=30) as ascending,
        large_server.request("events", format="ndjson", order="desc", timeout=30) as descending,
    ):
        await leader.reorganize(101, length=2)
        await large_server.wait_for_status(branch_epoch=1)
        with pytest.raises(aiohttp.ClientError):
            await descending.read()
        assert list(map(json.loads, (await ascending.read()).splitlines())) == leader.list_events()


async def test_export_outlasts_its_service(large_server, leader, monkeypatch):
    monkeypatch.setattr(partitions, "MIN_PARTITION_ROWS", 1000)
    monkeypatch.setattr(partitions, "MAX_PARTITION_ROWS", 1000)
    async with large_server.request("events", format="ndjson", timeout=30) as response:
        content = await response.content.readexactly(3 << 20)
        service = find_bulk_service()
        service.kill()
        content += await response.content.read()
    assert list(map(json.loads, content.splitlines())) == leader.list_events()
    assert find_bulk_service() != service


async def test_export_outlasts_a_listener_that_its_dying_service_still_holds(
    large_server, leader, monkeypatch
):
    open_connection, times = launcher.open_connection, []

    def open_closed_connection(settings, role):
        times.append(time.monotonic())
        if times[-1] - times[0] < 0.5:
            connection, peer = socket.socketpair()
            peer.close()
            return connection
        return open_connection(settings, role)

    monkeypatch.setattr(launcher, "open_connection", open_closed_connection)
    async with large_server.request("events", format="ndjson", timeout=30) as response:
        content = await response.content.read()
    assert times and list(map(json.loads, content.splitlines())) == leader.list_events()


async def test_aborted_export_is_an_error_for_a_client_without_chunked_encoding(large_server, leader):
    url = yarl.URL(large_server.chain_url)
    reader, writer = await asyncio.open_connection(url.host, url.port)
    target = f"{url.path}/events?format=ndjson&order=desc&timeout=30"
    writer.write(f"GET {target} HTTP/1.0\r\nHost: {url.host}\r\n\r\n".encode())
    assert b" 200 " in await reader.readline()
    await leader.reorganize(101, length=2)
    await large_server.wait_for_status(branch_epoch=1)
    with contextlib.closing(writer), pytest.raises(ConnectionResetError):
        await reader.read()
