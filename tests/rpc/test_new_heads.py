"""The `newHeads` subscription, against scripted servers, the simulator and anvil."""

import asyncio
import contextlib
import logging
import sys
from functools import partial

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from chainfill.model.config.endpoints import build_endpoints
from chainfill.model.config.errors import ConfigError
from chainfill.model.config.model import Endpoint
from chainfill.rpc import new_heads
from chainfill.rpc.new_heads import subscribe_to_headers
from tests.harness.anvil import Anvil
from tests.simulator.support import start_simulator

SECRET = "websocket-secret"


@pytest.fixture(autouse=True)
def shorten_delays(monkeypatch):
    monkeypatch.setattr(new_heads, "MIN_RECONNECT_DELAY", 0.001)


def build_endpoint(url, **headers):
    table = {
        "url": "http://127.0.0.1",
        "websocket_url": str(url).replace("http", "ws", 1),
        "headers": headers,
    }
    return build_endpoints([table], "rpc_urls")[0]


async def collect_headers(endpoint, count, chain_id=1):
    async with asyncio.timeout(60), contextlib.aclosing(subscribe_to_headers(endpoint, chain_id)) as headers:
        return [await anext(headers) for _ in range(count)]


async def serve_subscription(request, fault=None, target_url=None):
    if fault == "redirect":
        raise web.HTTPTemporaryRedirect(target_url)
    socket = web.WebSocketResponse()
    await socket.prepare(request)
    await socket.receive()
    await socket.send_json({"id": 1, "result": "0x2" if fault == "other_chain" else "0x1"})
    async for _ in socket:
        error = {"error": {"message": f"key {SECRET} is over its quota"}}
        await socket.send_json({"id": 1, **(error if fault == "error" else {"result": "0xa"})})
        header = {
            "number": "0x7",
            "hash": "0x" + "11" * 32,
            "parentHash": "0x" + "22" * 32,
            "timestamp": "0x1",
            "transactions": [],
        }
        if fault == "close":
            break
        if fault == "text":
            await socket.send_str("<html>")
        elif fault == "nesting":
            await socket.send_str('{"result":' + "[" * 100_000 + "]" * 100_000 + "}")
        elif fault != "silence":
            await socket.send_json({"params": {"subscription": "0xb", "result": header | {"number": "0x8"}}})
            result = {None: header, "null": None}.get(fault, header | {"number": "0x9"})
            await socket.send_json({"params": {"subscription": "0xa", "result": result}})
    return socket


@pytest.mark.parametrize(
    ("fault", "cause"),
    [
        ("close", "was closed"),
        ("error", "key *** is over its quota"),
        ("nesting", "recursion depth"),
        ("null", "is invalid"),
        ("other_chain", "serves chain id 2"),
        ("redirect", "HTTP 307"),
        ("silence", "timeout"),
        ("text", "malformed"),
    ],
)
async def test_subscription_reconnects_after_a_failure(fault, cause, caplog, monkeypatch, request):
    request.addfinalizer(partial(sys.setrecursionlimit, sys.getrecursionlimit()))
    sys.setrecursionlimit(1_000)  # A dependency of web3 raises it above the size of the stack.
    if fault == "silence":
        monkeypatch.setattr(new_heads, "SILENCE_TIMEOUT", 0.2)
    requests = []

    async def handle_request(request):
        requests.append((request.path, request.headers["X-Key"]))
        return await serve_subscription(request, fault if len(requests) == 1 else None, "/other")

    async with RawTestServer(handle_request) as server:
        with caplog.at_level(logging.WARNING, new_heads.logger.name):
            [header] = await collect_headers(
                build_endpoint(server.make_url(f"/{SECRET}"), **{"X-Key": "a"}), 1
            )

    assert header.number == 7
    assert set(requests) == {(f"/{SECRET}", "a")}
    assert cause in caplog.text
    assert SECRET not in "".join(
        item.getMessage() for item in caplog.records if item.name == new_heads.__name__
    )


async def test_transaction_list_of_an_announcement_is_ignored():
    async with RawTestServer(serve_subscription) as server:
        [header] = await collect_headers(build_endpoint(server.make_url("/")), 1)
    assert (header.has_transactions, header.transaction_checksums, header.is_announced) == (True, None, True)


async def test_endpoint_without_a_websocket_url_announces_nothing():
    assert [header async for header in subscribe_to_headers(Endpoint("http://127.0.0.1", "a"), 1)] == []


@pytest.mark.parametrize(
    "url", ["https://example.com/SECRET", "wss://", "wss://example.com/SECRET x", "${UNSET_URL}"]
)
def test_invalid_websocket_url_is_refused_without_its_path(url):
    with pytest.raises(ConfigError, match=r"rpc_urls\[0\].websocket_url") as raised:
        build_endpoints([{"url": "https://example.com", "websocket_url": url}], "rpc_urls")
    assert "SECRET" not in str(raised.value)


@pytest.mark.slow
async def test_simulator_announces_the_headers_that_it_serves():
    sizes = ["--set=chain.block_count=300", "--set=chain.event_count=3000", "--set=chain.child_count=20"]
    with start_simulator(*sizes, "--set=chain.block_time=0.05", "--set=chain.reorg_interval=0") as simulator:
        status = simulator.control()
        headers = await collect_headers(build_endpoint(status["rpc_urls"][0]), 3, status["chain_id"])
        expected = [simulator.get_block(headers[0].number + offset)["hash"] for offset in range(3)]
    assert [f"0x{header.hash.hex()}" for header in headers] == expected


@pytest.mark.slow
async def test_anvil_announces_its_blocks(tmp_path):
    with contextlib.closing(Anvil(tmp_path)) as anvil:
        anvil.wait_until_ready()
        anvil.call("evm_setIntervalMining", 1)
        [header] = await collect_headers(build_endpoint(anvil.url), 1, int(anvil.call("eth_chainId"), 16))
        block = anvil.call("eth_getBlockByNumber", hex(header.number), False)
    assert (f"0x{header.hash.hex()}", f"0x{header.receipts_root.hex()}") == (
        block["hash"],
        block["receiptsRoot"],
    )
