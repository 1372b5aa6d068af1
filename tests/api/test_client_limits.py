"""What one client can hold: memory, connections and request slots."""

import asyncio
import contextlib
import json
import socket
from collections import Counter
from types import SimpleNamespace

import psutil
import pytest
import uvloop

from chainfill.api import follower, middleware, responses
from chainfill.api import server as api_server
from chainfill.api.admission.connection_monitor import ConnectionMonitor
from chainfill.api.auth import access
from chainfill.query.errors import UnavailableError
from chainfill.query.scan import scanner
from chainfill.query.segments import segment_reads
from chainfill.runtime.fairness.errors import OverloadedError
from tests.api.log_clients import FilterClient, SocketClient
from tests.api.scripted_leader import build_config
from tests.api.test_admission import LOCAL_HEADERS, build_request, open_connection, read_head
from tests.api.test_log_filters import SWAPS, list_logs
from tests.api.test_rpc import SWAP_FILTER, get_logs
from tests.harness.waiting import wait_until_async

SQL_EXPORT = json.dumps({"query": "SELECT i FROM range(10000000000) AS t(i)", "format": "csv"}).encode()
SQL_HEAD = b"POST /v1/sql HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n" % len(SQL_EXPORT)


async def wait_for_disconnection(client_port):
    """The server runs in this process."""

    async def has_no_descriptor():
        connections = psutil.Process().net_connections("tcp")
        return not any(item.raddr and item.raddr.port == client_port for item in connections)

    await wait_until_async(has_no_descriptor, timeout=60)


async def test_limit_on_unread_pages_applies_to_requests_that_are_already_open(
    deployment, leader, monkeypatch
):
    monkeypatch.setattr(access, "MAX_UNSENT_BYTES_PER_CLIENT", 1 << 20)
    leader.swaps_per_pool = 150
    await leader.save_blocks(0, 100)
    server = await deployment.start_server()
    connections = [await open_connection(server) for _ in range(4)]
    for _, writer in connections:
        writer.write(build_request("limit=10000&to_block=101&timeout=60"))
    await server.get("events", to_block=9)
    await leader.mine_blocks(1)
    assert sorted([(await read_head(reader))[0] for reader, _ in connections]) == [200, 503, 503, 503]
    for _, writer in connections:
        writer.close()


@pytest.mark.slow
@pytest.mark.parametrize("route", ["events", "rpc"])
async def test_client_reads_two_large_pages_at_a_time(deployment, leader, monkeypatch, route):
    monkeypatch.setattr(scanner, "LARGE_PAGE_DATA_BYTES", 16 << 10)
    monkeypatch.setattr(segment_reads, "MAX_BATCH_DATA_BYTES", 16 << 10)
    leader.swaps_per_pool = 100
    await leader.save_blocks(0, 100)
    server = await deployment.start_server()
    read_batch, data_sizes, open_counts = scanner._MergedScan.read_batch, Counter(), []

    async def record_batch(scan, *arguments):
        logs = await read_batch(scan, *arguments)
        data_sizes[scan] += logs.data_size
        open_counts.append(sum(size > 64 << 10 for size in data_sizes.values()))
        if scan.progress is None:
            del data_sizes[scan]
        await asyncio.sleep(0.005)
        return logs

    async def count_logs():
        if route == "events":
            return len(
                (await server.get("events", address=SWAP_FILTER["address"], to_block=100, limit=10_000))[
                    "events"
                ]
            )
        return len((await get_logs(server, **SWAP_FILTER, toBlock=hex(100)))["result"])

    monkeypatch.setattr(scanner._MergedScan, "read_batch", record_batch)
    monkeypatch.setattr("chainfill.query.scan.partition_scan.MAX_ADVANCE_DATA_BYTES", 1)
    expected_count = sum(event["address"] == SWAP_FILTER["address"] for event in leader.list_events())
    assert await asyncio.gather(*(count_logs() for _ in range(6))) == [expected_count] * 6
    assert 0 < max(open_counts) <= 2


@pytest.mark.parametrize("max_shared_blocks", [0, 128])
async def test_stream_messages_have_limited_data(server, leader, monkeypatch, max_shared_blocks):
    monkeypatch.setattr(follower, "MAX_SHARED_BLOCKS", max_shared_blocks)
    monkeypatch.setattr(follower, "MAX_MESSAGE_DATA_BYTES", 100)  # Three swaps, and less than a creation.
    subscriber = await server.subscribe(from_block=0)
    await subscriber.read_until("events", to_block=110)
    assert subscriber.events == leader.list_events()
    assert max(len(message.data.get("events", ())) for message in subscriber.messages) == 3


@pytest.mark.slow
async def test_stream_waits_while_its_client_has_too_much_unread(deployment, leader, monkeypatch):
    monkeypatch.setattr(access, "MAX_UNSENT_BYTES_PER_CLIENT", 1 << 20)
    leader.swaps_per_pool = 150
    await leader.save_blocks(0, 100)
    server = await deployment.start_server()
    reader, writer = await open_connection(server)
    writer.write(build_request("limit=10000&to_block=100"))
    await read_head(reader)
    subscriber = await server.subscribe(from_block=90)
    for _ in range(2):
        await subscriber.read_until("heartbeat")
    assert subscriber.events == []
    writer.close()
    await subscriber.read_until("events", to_block=100)
    assert subscriber.events == leader.list_events(90)


async def test_streams_that_connect_together_are_not_counted_as_requests(server, monkeypatch):
    monkeypatch.setattr(access, "MAX_OPEN_REQUESTS_PER_CLIENT", 2)
    await asyncio.gather(*(server.subscribe() for _ in range(50)))


@pytest.mark.slow
@pytest.mark.parametrize(
    "content",
    [b"", b"GET / HT", SQL_HEAD, SQL_HEAD + SQL_EXPORT, build_request("to_block=110&limit=200") * 100],
    ids=["no_request", "partial_head", "no_body", "sql_export", "pipelined_pages"],
)
async def test_idle_client_is_disconnected(deployment, leader, monkeypatch, content):
    monkeypatch.setattr(responses, "WRITE_TIMEOUT_SECONDS", 0.3)
    for module in (api_server, middleware):
        monkeypatch.setattr(module, "IDLE_TIMEOUT_SECONDS", 1.0)
    await leader.save_blocks(0, 100)
    await leader.mine_blocks(10)
    server = await deployment.start_server()
    with socket.create_connection(("127.0.0.1", int(server.url.rpartition(":")[2]))) as connection:
        connection.sendall(content)
        await server.get("", headers={"Connection": "close"})  # The server has then accepted both.
        await wait_for_disconnection(connection.getsockname()[1])


class BulkSender(asyncio.Protocol):
    """Closes at once, which waits for the client to read."""

    def __init__(self):
        self.is_disconnected = asyncio.Event()

    def connection_made(self, transport):
        self.monitor = ConnectionMonitor(transport)
        transport.write(bytes(128 << 20))
        transport.close()

    def connection_lost(self, error):
        self.monitor.stop_checks()
        self.is_disconnected.set()


@pytest.mark.slow
@pytest.mark.parametrize(("read_bytes", "min_timeout_count"), [(0, 1), (40 << 20, 10)])
def test_client_has_the_time_to_read_its_receive_buffer(monkeypatch, read_bytes, min_timeout_count):
    """At 10 KB/s, a sixteenth of a buffer of 32 MiB takes 7 timeouts. uvloop is the loop of a real server."""
    monkeypatch.setattr(responses, "WRITE_TIMEOUT_SECONDS", 0.2)

    async def measure_stall():
        loop, sender = asyncio.get_running_loop(), BulkSender()
        with socket.create_server(("127.0.0.1", 0)) as listener:
            client = socket.create_connection(listener.getsockname())
            connection = listener.accept()[0]
        with client:
            client.setblocking(False)
            await loop.connect_accepted_socket(lambda: sender, connection)
            byte_count = 0
            while byte_count < read_bytes:
                byte_count += len(await loop.sock_recv(client, 1 << 20))
            start_time = loop.time()
            await asyncio.wait_for(sender.is_disconnected.wait(), 30)
            return loop.time() - start_time

    assert uvloop.run(measure_stall()) >= 0.2 * min_timeout_count


def create_access_control(tmp_path):
    settings = SimpleNamespace(bind_host="127.0.0.1", local_api_key=None)
    return access.AccessControl(settings, build_config().api, tmp_path / "quotas")


async def test_unread_pages_of_many_clients_stay_within_the_memory_of_a_process(tmp_path):
    control, page_bytes, held_bytes = create_access_control(tmp_path), 6 << 20, 0

    async def hold_response(name, byte_count):
        request = await requests.enter_async_context(control.open_request(access.Client(name), False))
        request.hold_response(byte_count)

    async with contextlib.AsyncExitStack() as requests:
        for index in range(600):
            with contextlib.suppress(UnavailableError):
                await hold_response(str(index), page_bytes)
                held_bytes += page_bytes
        await hold_response("stream", follower.MAX_MESSAGE_DATA_BYTES * 4)
    assert 0 < held_bytes <= access.MAX_UNSENT_BYTES_PER_PROCESS

    async with contextlib.AsyncExitStack() as requests:
        await hold_response("largest", 2 * access.MAX_UNSENT_BYTES_PER_PROCESS)


async def test_open_requests_of_many_clients_leave_room_for_another(tmp_path, monkeypatch):
    monkeypatch.setattr(access, "MAX_OPEN_REQUESTS_PER_PROCESS", 64)
    control, counts = create_access_control(tmp_path), Counter()
    async with contextlib.AsyncExitStack() as requests:
        for name in "abcd":
            with contextlib.suppress(OverloadedError):
                for _ in range(100):
                    await requests.enter_async_context(control.open_request(access.Client(name), False))
                    counts[name] += 1

    assert counts == {"a": 32, "b": 16, "c": 8, "d": 4}


async def test_pages_are_shorter_while_other_clients_leave_theirs_unread(deployment, leader, monkeypatch):
    monkeypatch.setattr(access, "MAX_UNSENT_BYTES_PER_PROCESS", 6 << 20)
    leader.swaps_per_pool = 150
    await leader.save_blocks(0, 100)
    server = await deployment.start_server()
    connections, sizes = [await open_connection(server) for _ in range(2)], []
    for reader, writer in connections:
        writer.write(build_request("limit=10000&to_block=100"))
        status, headers = await read_head(reader)
        assert status == 200
        sizes.append(int(headers["Content-Length"]))

    events = await server.list_items("events", to_block=100, limit=10_000, headers=LOCAL_HEADERS)

    assert events == leader.list_events()
    assert sizes[1] < sizes[0] <= 3 << 20
    for _, writer in connections:
        writer.close()


async def test_response_of_any_size_leaves_half_of_the_budget(tmp_path):
    control, capacity = create_access_control(tmp_path), access.MAX_UNSENT_BYTES_PER_PROCESS
    async with (
        control.open_request(access.Client("first"), False) as first,
        control.open_request(access.Client("second"), False) as second,
    ):
        first.hold_response(2 * capacity)

        with pytest.raises(UnavailableError, match="unread responses"):
            second.hold_response(capacity // 2)
        second.hold_response(capacity // 4)


@pytest.mark.slow
@pytest.mark.parametrize("client_type", [None, FilterClient, SocketClient])
async def test_followers_get_short_messages_while_other_clients_fill_the_budget(
    deployment, leader, monkeypatch, client_type
):
    monkeypatch.setattr(access, "MAX_UNSENT_BYTES_PER_PROCESS", 1 << 20)
    leader.swaps_per_pool = 300
    await leader.save_blocks(0, 100)
    server = await deployment.start_server()
    initialize, controls = access.OpenRequest.__init__, []
    monkeypatch.setattr(
        access.OpenRequest,
        "__init__",
        lambda *arguments: controls.append(arguments[1]) or initialize(*arguments),
    )
    await server.get("")
    controls[0]._unsent_byte_count = access.MAX_UNSENT_BYTES_PER_PROCESS

    if client_type is None:
        subscriber = await server.subscribe(from_block=95)
        await subscriber.read_until("events", to_block=100)
        await leader.mine_blocks(2)
        await subscriber.read_until("events", to_block=102)
        assert subscriber.events == leader.list_events(95)
    else:
        client = await client_type.create([server], SWAPS | {"fromBlock": hex(95)})
        await leader.mine_blocks(2)
        await client.wait_for_logs(list_logs(leader, 95))
