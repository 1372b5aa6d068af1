"""Receiving under the size limit and the byte budget, and the start-up check."""

import asyncio
import gzip
import socket
from dataclasses import replace

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from chainfill.config.model import Config, Endpoint
from chainfill.rpc import transport as transport_module
from chainfill.rpc.errors import ChainIdMismatchError, RpcError
from chainfill.rpc.permits import Outcome
from chainfill.rpc.preflight import check_endpoints
from chainfill.rpc.transport import RpcTransport, TransportError
from tests.rpc.fake_provider import API_KEY, FakeProvider, open_client


def build_body(size):
    return b'{"id":1,"result":"' + b"a" * size + b'"}'


async def post(body, headers=None, request_count=1, **options):
    async def respond(request):
        return web.Response(body=body, headers=headers)

    async with RawTestServer(respond) as server, RpcTransport(**options) as transport:
        url = str(server.make_url("/"))
        return await asyncio.gather(*(transport.post(url, b"{}", 30) for _ in range(request_count)))


async def test_gzip_is_inflated():
    [response] = await post(
        gzip.compress(build_body(3_000_000)), {"Content-Encoding": "gzip", "Retry-After": "2"}
    )
    assert len(response.replies[0].envelope["result"]) == 3_000_000
    assert response.retry_after == 2


@pytest.mark.parametrize(
    ("body", "encoding", "outcome"),
    [
        (build_body(2_000_000), "identity", Outcome.TOO_MANY_RESULTS),
        (gzip.compress(build_body(20_000_000)), "gzip", Outcome.TOO_MANY_RESULTS),
        (gzip.compress(build_body(1_000))[:-9], "gzip", Outcome.UNAVAILABLE),
        (b"not gzip at all", "gzip", Outcome.UNAVAILABLE),
        (build_body(1_000)[:-1], "identity", Outcome.UNAVAILABLE),
        (b"", "identity", Outcome.UNAVAILABLE),
    ],
    ids=["large", "bomb", "cut gzip", "corrupt gzip", "cut JSON", "empty"],
)
async def test_a_bad_body_is_refused(body, encoding, outcome):
    with pytest.raises(TransportError) as error:
        await post(body, {"Content-Encoding": encoding}, max_response_bytes=1_000_000)
    assert error.value.failure.outcome is outcome


async def test_responses_larger_than_the_budget_all_finish(monkeypatch):
    monkeypatch.setattr(transport_module, "RECEIVE_BUDGET_BYTES", 500_000)
    responses = await post(build_body(2_000_000), request_count=12)
    assert [len(response.replies[0].envelope["result"]) for response in responses] == [2_000_000] * 12


async def post_slowly(pause_seconds, part_count, request_count=1):
    body = build_body(2_000_000)
    part_size = len(body) // part_count + 1

    async def respond(request):
        response = web.StreamResponse()
        await response.prepare(request)
        for start in range(0, len(body), part_size):
            await response.write(body[start : start + part_size])
            await asyncio.sleep(pause_seconds)
        return response

    async with RawTestServer(respond) as server, RpcTransport() as transport:
        url = str(server.make_url("/"))
        return await asyncio.gather(*(transport.post(url, b"{}", 30) for _ in range(request_count)))


@pytest.mark.parametrize("budget_bytes", [1, 48 << 20])
async def test_a_silent_body_times_out(monkeypatch, budget_bytes):
    monkeypatch.setattr(transport_module, "BODY_IDLE_TIMEOUT", 0.2)
    monkeypatch.setattr(transport_module, "RECEIVE_BUDGET_BYTES", budget_bytes)
    with pytest.raises(TransportError) as error:
        await post_slowly(20, part_count=2)
    assert error.value.failure.outcome is Outcome.TIMEOUT


async def test_neither_a_slow_body_nor_waiting_for_the_budget_times_out(monkeypatch):
    monkeypatch.setattr(transport_module, "BODY_IDLE_TIMEOUT", 1.0)
    monkeypatch.setattr(transport_module, "RECEIVE_BUDGET_BYTES", 500_000)
    responses = await post_slowly(0.05, part_count=40, request_count=3)
    assert [len(response.replies[0].envelope["result"]) for response in responses] == [2_000_000] * 3


async def test_preflight_needs_one_reachable_endpoint_on_the_right_chain():
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        dead = Endpoint(f"http://127.0.0.1:{unused.getsockname()[1]}/{API_KEY}", "dead")
        async with open_client(FakeProvider([], 10)) as (client, _):
            chain = client.chain
            await check_endpoints(Config({"test": replace(chain, endpoints=(dead, *chain.endpoints))}))
            other = replace(chain, definition=msgspec.structs.replace(chain.definition, chain_id=5))
            with pytest.raises(
                ChainIdMismatchError, match=r"serves chain id 1, but chains\.test\.chain_id is 5"
            ):
                await check_endpoints(Config({"test": other}))
            with pytest.raises(RpcError, match=r"chains\.test\.rpc_urls: dead: connection failed") as error:
                await check_endpoints(Config({"test": replace(chain, endpoints=(dead,))}))
    assert API_KEY not in str(error.value)
