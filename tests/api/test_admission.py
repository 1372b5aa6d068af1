import asyncio
import contextlib
import errno
import json
import socket
import time
from types import SimpleNamespace

import pytest

from chainfill.api import early_rejection, export, responses
from chainfill.api.admission import control, unsent_data, usage_saver
from chainfill.api.admission.ledger import Ledger
from chainfill.api.auth import access, keys
from chainfill.api.auth.usage import read_usage
from chainfill.api.context import Chain
from chainfill.query.scan.scanner import Scanner
from chainfill.runtime.fairness import backlog
from chainfill.runtime.fairness.accounts import charge_cpu, get_ticket
from chainfill.runtime.fairness.cpu_scheduler import CpuScheduler
from chainfill.runtime.fairness.errors import OverloadedError
from tests.api.deployment import LOCAL_API_KEY
from tests.api.log_clients import CallError, SocketClient, build_call
from tests.api.test_access import build_headers
from tests.api.test_rpc import SWAP_FILTER
from tests.harness.waiting import wait_until_async

LOCAL_HEADERS = build_headers(LOCAL_API_KEY)


async def open_connection(server):
    """Its small receive buffer makes the server see at once when the client stops reading."""
    connection = socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    connection.connect(("127.0.0.1", int(server.url.rpartition(":")[2])))
    return await asyncio.open_connection(sock=connection)


def build_request(query, *header_lines, version="1.1"):
    lines = [f"GET /v1/chains/test/events?{query} HTTP/{version}", "Host: localhost", *header_lines]
    return "\r\n".join([*lines, "", ""]).encode()


async def read_head(reader):
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    return int(status_line.split()[1]), dict(line.split(": ", 1) for line in lines)


async def read_response(reader):
    status, headers = await read_head(reader)
    return status, headers, await reader.readexactly(int(headers["Content-Length"]))


@pytest.fixture
async def dense_leader(leader):
    """About 12 MB of JSON, in several batches."""
    leader.swaps_per_pool = 150
    await leader.save_blocks(0, 49)
    await leader.save_blocks(50, 100)
    return leader


async def test_usage_is_summed_over_processes(deployment, dense_leader, monkeypatch):
    monkeypatch.setattr(usage_saver, "MIN_INTERVAL_SECONDS", 0.05)
    rates = {"large": 100, "limited": 0.001, "unused": 1}
    large, limited, _ = [await keys.create_key(deployment.store, *item, 1) for item in rates.items()]
    byte_count = 0
    for parameters in ({"limit": 10_000}, {"format": "ndjson"}):
        server = await deployment.start_server()
        async with server.request(
            "events", headers=build_headers(large), to_block=100, **parameters
        ) as response:
            byte_count += len(await response.read())
        await server.request("events", headers=build_headers(limited), to_block=100, limit=1)

    async def get_complete_usage():
        usage = await read_usage(deployment.store)
        return usage if 2 in usage and usage[2].request_count == 2 else None

    usage = await wait_until_async(get_complete_usage)
    assert {key_id: item[:2] for key_id, item in usage.items()} == {1: (2, 0), 2: (2, 1)}
    assert usage[1].byte_count == byte_count
    assert usage[1].cpu_seconds > usage[2].cpu_seconds > 0


async def test_early_rejection_equals_the_ordinary_one_and_keeps_the_framing(deployment, leader, monkeypatch):
    monkeypatch.setattr(early_rejection, "ACTIVE_SECONDS", 600)
    await leader.save_blocks(0, 100)
    limited = f"Authorization: Bearer {await keys.create_key(deployment.store, 'a', 0.001, 1)}"
    local = f"Authorization: Bearer {LOCAL_API_KEY}"
    reader, writer = await open_connection(await deployment.start_server())
    lookup = build_request("to_block=9", limited)

    async def send_parts(*parts):
        for part in parts:
            writer.write(part)
            await asyncio.sleep(0.02)
        return await read_response(reader)

    assert (await send_parts(lookup))[0] == 200
    ordinary, early = await send_parts(lookup), await send_parts(lookup)
    assert ordinary[1].keys() - early[1].keys() == {"Date", "Server"}
    assert (early[0], early[2]) == (429, ordinary[2])
    assert (await send_parts(build_request("to_block=9", local)))[0] == 200
    assert (await send_parts(build_request("to_block=9")))[0] == 401
    _, headers, _ = await send_parts(build_request("to_block=9", limited, "Origin: https://app.example"))
    assert headers["Access-Control-Allow-Origin"] == "https://app.example"

    # A body that looks like a request gets no response of its own.
    head = f"POST /v1/chains/test/rpc HTTP/1.1\r\nHost: x\r\n{local}\r\nContent-Length: {len(lookup)}\r\n\r\n"
    assert b"Parse error" in (await send_parts(head.encode(), lookup))[2]
    assert "Server" not in (await send_parts(lookup))[1]

    # A rejection does not overtake the response to an earlier request.
    assert (await send_parts(build_request("to_block=999&timeout=0.3", local), lookup))[0] == 503
    assert (await read_response(reader))[0] == 429
    writer.close()


@pytest.mark.parametrize(
    ("target", "body", "is_early"),
    [
        ("GET /v1/chains/test", "", True),
        ("GET /metrics", "", True),
        ("POST /v1/sql", '{"query": "SELECT 1"}', True),
        ("POST /v1/chains/test/rpc", json.dumps(build_call("eth_getLogs", SWAP_FILTER)), True),
        (
            "POST /v1/chains/test/rpc?access_token=a",
            json.dumps(build_call("eth_getLogs", SWAP_FILTER)),
            False,
        ),
        (
            "POST /v1/chains/test/rpc",
            json.dumps([build_call("eth_getLogs"), build_call("eth_blockNumber")]),
            False,
        ),
    ],
)
async def test_early_rejection_of_other_routes_equals_the_ordinary_one(
    deployment, leader, monkeypatch, target, body, is_early
):
    monkeypatch.setattr(early_rejection, "ACTIVE_SECONDS", 600)
    await leader.save_blocks(0, 100)
    limited = f"Authorization: Bearer {await keys.create_key(deployment.store, 'a', 0.001, 1)}"
    reader, writer = await open_connection(await deployment.start_server())
    head = f"{target} HTTP/1.1\r\nHost: x\r\n{limited}\r\nContent-Length: {len(body)}\r\n"

    async def send_request(content):
        writer.write(content)
        return await read_response(reader)

    for status in 200, 429:
        assert (await send_request(build_request("to_block=9", limited)))[0] == status
    ordinary = await send_request(f"{head}Origin: https://app.example\r\n\r\n{body}".encode())
    response = await send_request(f"{head}\r\n{body}".encode())

    assert (response[0], response[2]) == (ordinary[0], ordinary[2])
    assert ("Server" in ordinary[1], "Server" in response[1]) == (True, not is_early)
    writer.close()


def test_rejections_raise_the_load_of_their_client(tmp_path):
    ledger = Ledger(tmp_path)
    for _ in range(100):
        ledger.count_rejection(1)

    assert ledger.get_load(1, time.time()) > ledger.get_load(2, time.time()) == 0


async def test_slow_store_gets_few_lookups_and_the_others_are_refused(deployment, leader, monkeypatch):
    monkeypatch.setattr(control, "MAX_LOOKUP_DELAY_SECONDS", 0.2)
    await leader.save_blocks(0, 100)
    server, is_warm, read_page = await deployment.start_server(), asyncio.Event(), Scanner.read_page

    async def read_cold_page(self, snapshot, event_filter, scan_range, *arguments, **options):
        if scan_range.last_block == 9:
            await is_warm.wait()
        return await read_page(self, snapshot, event_filter, scan_range, *arguments, **options)

    monkeypatch.setattr(Scanner, "read_page", read_cold_page)
    results = asyncio.as_completed([server.request("events", to_block=9) for _ in range(100)], timeout=20)
    slot_count = control.MIN_LOOKUP_SLOTS // 2
    for _ in range(100 - slot_count):
        response = await next(results)
        assert (response.status, response.headers["Retry-After"]) == (503, "1")
    await server.get("events", to_block=10, headers=LOCAL_HEADERS)
    is_warm.set()
    assert [(await result).status for result in results] == [200] * slot_count


async def test_calls_of_a_batch_share_one_deadline(server, monkeypatch):
    async def hang_read(*_, **__):
        read_counts.append(1)
        await asyncio.Event().wait()

    read_counts = []
    monkeypatch.setattr(control, "LOOKUP_TIMEOUT_SECONDS", 1.0)
    monkeypatch.setattr(Scanner, "read_page", hang_read)

    replies = await server.get("rpc", method="POST", body=[build_call("eth_getLogs", SWAP_FILTER)] * 20)

    assert {reply["error"]["message"] for reply in replies} == {"The read took more than 1 seconds."}
    assert len(read_counts) <= 2


async def test_wait_for_the_range_does_not_count_against_the_deadline(deployment, leader, monkeypatch):
    await leader.save_blocks(0, 100)
    server = await deployment.start_server()
    page = asyncio.create_task(server.get("events", to_block=101, timeout=300))
    await server.get("events", to_block=9)
    monkeypatch.setattr(
        control, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + 100, time=time.time)
    )

    await leader.mine_blocks(1)

    assert (await page)["to_block"] == 101


@pytest.mark.slow
async def test_slow_export_continues_on_a_full_disk(deployment, dense_leader, monkeypatch):
    has_failed = asyncio.Event()

    def fail_creation(**_):
        has_failed.set()
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(export, "SLOW_CLIENT_SECONDS", 0.01)
    monkeypatch.setattr(unsent_data, "tempfile", SimpleNamespace(TemporaryFile=fail_creation))
    reader, writer = await open_connection(await deployment.start_server())
    writer.write(build_request("to_block=100&format=ndjson", version="1.0"))
    assert (await read_head(reader))[0] == 200

    await asyncio.wait_for(has_failed.wait(), 60)

    assert list(map(json.loads, (await reader.read()).splitlines())) == dense_leader.list_events()
    writer.close()


async def test_unsent_data_keeps_its_order_across_a_failed_spool(tmp_path, monkeypatch):
    with contextlib.closing(unsent_data.UnsentData()) as unsent:
        unsent.append_buffers([b"first "])
        assert await unsent.spool(tmp_path)
        unsent.append_buffers([b"second ", b"third "])
        with monkeypatch.context() as patch:
            patch.setattr(unsent_data.os, "pwrite", lambda *_: 3)
            assert not await unsent.spool(tmp_path)
        unsent.append_buffers([b"last"])

        content = b""
        while chunk := await unsent.take_chunk():
            content += chunk

    assert content == b"first second third last"


async def test_client_that_a_holder_rejects_is_refused_on_arrival(deployment, leader, monkeypatch):
    monkeypatch.setattr(control, "HOLDER_REJECTION_SECONDS", 600)
    await leader.save_blocks(0, 100)
    server = await deployment.start_server()

    async def reject_read(*arguments, **options):
        charge_cpu(1e9)
        raise OverloadedError

    with monkeypatch.context() as patch:
        patch.setattr(Scanner, "read_page", reject_read)
        await server.get_error("events", 503, to_block=9)
    assert (await server.get_error("events", 503, to_block=9))["message"] == "The server is overloaded."
    await server.get("")
    await server.get("events", to_block=9, headers=LOCAL_HEADERS)


@pytest.mark.parametrize(
    "path", ["", "sources", "activity", "views", "calls/names", "/v1/chains", "/v1/overview", "/metrics"]
)
async def test_every_route_refuses_an_overloading_client(server, monkeypatch, path):
    monkeypatch.setattr(CpuScheduler, "is_full", lambda *_: True)

    assert (await server.get_error(path, 503))["message"] == "The server is overloaded."
    await server.get("changes", timeout=0)


async def test_socket_refuses_reads_of_an_overloading_client(server, monkeypatch):
    client = await SocketClient.connect(server)
    monkeypatch.setattr(CpuScheduler, "is_full", lambda *_: True)

    with pytest.raises(CallError, match="overloaded"):
        await client.call("eth_getLogs", SWAP_FILTER)
    await client.call("eth_subscribe", "logs", SWAP_FILTER)


async def test_slow_statuses_of_one_client_leave_slots_for_another(server, monkeypatch):
    monkeypatch.setattr(backlog, "MAX_BURST_WEIGHT", 4)
    may_return, count_children = asyncio.Event(), Chain.count_children

    async def count_slowly(chain):
        if get_ticket().client != access.LOCAL_CLIENT.name:
            await may_return.wait()
        return await count_children(chain)

    monkeypatch.setattr(Chain, "count_children", count_slowly)
    monkeypatch.setattr(CpuScheduler, "is_full", lambda *_: False)
    results = asyncio.as_completed([server.request("") for _ in range(100)], timeout=60)

    assert (await next(results)).status == 503
    await server.get("", headers=LOCAL_HEADERS)
    may_return.set()
    assert [(await result).status for result in results].count(200) >= control.STATUS_SLOTS // 2


@pytest.mark.slow
@pytest.mark.parametrize("order", ["asc", "desc"])
async def test_slow_downloaders_hold_no_slot_and_get_their_whole_export(
    deployment, dense_leader, monkeypatch, order
):
    monkeypatch.setattr(control, "EXPORT_READ_SLOTS", 1)
    monkeypatch.setattr(export, "SLOW_CLIENT_SECONDS", 0.01)
    server = await deployment.start_server()
    expected = dense_leader.list_events()[:: 1 if order == "asc" else -1]
    connections = [await open_connection(server) for _ in range(2)]
    async with asyncio.timeout(25):
        for reader, writer in connections:
            writer.write(build_request(f"to_block=100&format=ndjson&order={order}", version="1.0"))
            assert (await read_head(reader))[0] == 200
        response = await server.request(
            "events", to_block=100, format="ndjson", order=order, headers=LOCAL_HEADERS
        )
        body = await response.read()
    assert list(map(json.loads, body.splitlines())) == expected
    for reader, writer in connections:
        assert await reader.read() == body
        writer.close()


@pytest.mark.slow
@pytest.mark.parametrize("query", ["format=ndjson&to_block=40", "limit=10000&to_block=100"])
async def test_steady_reader_may_take_longer_than_the_write_timeout(
    deployment, dense_leader, monkeypatch, query
):
    """The reader takes 1.8 MB per timeout, as one at 60 KB/s does under the default."""
    monkeypatch.setattr(responses, "WRITE_TIMEOUT_SECONDS", 1.0)
    server = await deployment.start_server()
    expected = await (await server.request(f"events?{query}")).read()
    reader, writer = await open_connection(server)
    writer.write(build_request(query, version="1.0"))
    await read_head(reader)
    parts = []
    while part := await reader.read(60_000):
        parts.append(part)
        await asyncio.sleep(len(part) / 1.8e6)
    writer.close()
    assert len(expected) > 4e6
    assert b"".join(parts) == expected


async def test_client_that_leaves_its_pages_unread_is_refused(deployment, dense_leader, monkeypatch):
    monkeypatch.setattr(access, "MAX_UNSENT_BYTES_PER_CLIENT", 1 << 20)
    server = await deployment.start_server()
    reader, writer = await open_connection(server)
    writer.write(build_request("limit=10000&to_block=100"))
    _, headers = await read_head(reader)
    assert "unread responses" in (await server.get_error("events", 503, to_block=9))["message"]
    await server.get("events", to_block=9, headers=LOCAL_HEADERS)
    await reader.readexactly(int(headers["Content-Length"]))
    writer.write(build_request("to_block=9"))
    assert (await read_response(reader))[0] == 200
    writer.close()


@pytest.mark.parametrize(
    ("process_count", "queue_length", "expected_count"), [(2, 0, 1), (1, 0, 0), (2, 1, 0)]
)
async def test_busy_process_closes_one_connection_per_interval_if_it_has_peers(
    deployment, monkeypatch, process_count, queue_length, expected_count
):
    server = await deployment.start_server(api_process_count=process_count)
    monkeypatch.setattr(control, "MIN_REBALANCED_QUEUE_LENGTH", queue_length)
    monkeypatch.setattr(control, "REBALANCE_INTERVAL_SECONDS", 3600)
    responses = [await server.request("/healthz") for _ in range(3)]
    assert [response.headers.get("Connection") for response in responses].count("close") == expected_count
