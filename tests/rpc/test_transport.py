"""Receiving under the size limit and the byte budget, and the start-up check."""

import asyncio
import gzip
import socket
import ssl
from contextlib import closing
from dataclasses import replace
from itertools import pairwise
from random import Random

import msgspec
import pytest
import trustme
import uvloop
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from chainfill.model.config.model import Config, Endpoint
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.errors import ChainIdMismatchError, RpcError
from chainfill.rpc.preflight import check_endpoints
from chainfill.rpc.transport import http as transport_module
from chainfill.rpc.transport import pool as pool_module
from chainfill.rpc.transport.http import RpcTransport, TransportError
from tests.model.logs.builders import build_batch, generate_log
from tests.rpc.fake_provider import API_KEY, FakeProvider, open_client
from tests.rpc.log_parser_reference import format_log


def build_body(size):
    return b'{"id":1,"result":"' + b"a" * size + b'"}'


async def post(body, headers=None, request_count=1, **options):
    async def respond(request):
        return web.Response(body=body, headers=headers)

    async with RawTestServer(respond) as server, RpcTransport(**options) as transport:
        url = str(server.make_url("/"))
        return await asyncio.gather(
            *(transport.post(Endpoint(url, ""), b"{}", 30) for _ in range(request_count))
        )


async def test_gzip_is_inflated():
    [response] = await post(
        gzip.compress(build_body(3_000_000)), {"Content-Encoding": "gzip", "Retry-After": "2"}
    )
    assert len(response.replies[0].envelope["result"]) == 3_000_000
    assert response.retry_after == 2


async def test_gzip_members_may_be_cut_into_chunks_anywhere():
    body = gzip.compress(b'{"id":') + gzip.compress(b"1}")

    async def respond(request):
        response = web.StreamResponse(headers={"Content-Encoding": "gzip"})
        await response.prepare(request)
        for byte in body:
            await response.write(bytes([byte]))
            await asyncio.sleep(0.002)
        return response

    async with RawTestServer(respond) as server, RpcTransport() as transport:
        response = await transport.post(Endpoint(str(server.make_url("/")), ""), b"{}", 30)
    assert response.replies[0].envelope == {"id": 1}


async def test_every_gzip_member_is_inflated():
    body = build_body(3_000_000)
    members = [gzip.compress(body[start:stop]) for start, stop in pairwise([0, 5, 5, 1 << 20, 2 << 20, None])]
    [response] = await post(b"".join(members), {"Content-Encoding": "gzip"})
    assert len(response.replies[0].envelope["result"]) == 3_000_000


@pytest.mark.parametrize(
    ("value", "seconds"),
    [("Wed, 21 Oct 2015 07:28:30 GMT", 30), ("Wed, 21 Oct 2015 07:27:00 GMT", 0), ("1.5", 1.5), ("soon", 0)],
)
async def test_retry_after_is_a_delay_or_a_date(value, seconds):
    [response] = await post(b"{}", {"Date": "Wed, 21 Oct 2015 07:28:00 GMT", "Retry-After": value})
    assert response.retry_after == seconds


async def test_headers_reach_the_endpoint_and_no_redirect_target():
    requests = []

    async def respond(request):
        requests.append((request.path, request.headers.get("X-Api-Key")))
        return web.Response(status=307, headers={"Location": "/other"})

    async with RawTestServer(respond) as server, RpcTransport() as transport:
        endpoint = Endpoint(str(server.make_url("/")), "", headers=(("X-Api-Key", API_KEY),))
        with pytest.raises(TransportError, match="HTTP 307"):
            await transport.post(endpoint, b"{}", 30)
    assert requests == [("/", API_KEY)]


@pytest.mark.parametrize(
    ("body", "encoding", "outcome"),
    [
        (build_body(2_000_000), "identity", Outcome.TOO_MANY_RESULTS),
        (gzip.compress(build_body(20_000_000)), "gzip", Outcome.TOO_MANY_RESULTS),
        (gzip.compress(build_body(1_000))[:-9], "gzip", Outcome.UNAVAILABLE),
        (gzip.compress(b"{}")[:-8] + b"\0\0\0\0\2\0\0\0", "gzip", Outcome.UNAVAILABLE),
        (b"not gzip at all", "gzip", Outcome.UNAVAILABLE),
        (build_body(1_000)[:-1], "identity", Outcome.UNAVAILABLE),
        (b"", "identity", Outcome.UNAVAILABLE),
    ],
    ids=["large", "bomb", "cut gzip", "wrong CRC", "corrupt gzip", "cut JSON", "empty"],
)
async def test_a_bad_body_is_refused(body, encoding, outcome):
    with pytest.raises(TransportError) as error:
        await post(body, {"Content-Encoding": encoding}, max_response_bytes=1_000_000)
    assert error.value.failure.outcome is outcome


async def test_responses_larger_than_the_budget_all_finish(monkeypatch):
    monkeypatch.setattr(transport_module, "RECEIVE_BUDGET_BYTES", 500_000)
    responses = await post(build_body(2_000_000), request_count=12)
    assert [len(response.replies[0].envelope["result"]) for response in responses] == [2_000_000] * 12


async def test_block_reads_of_one_url_wait_for_the_memory_of_its_large_bodies(monkeypatch):
    monkeypatch.setattr(transport_module, "BLOCK_READ_BUDGET_BYTES", 2_500_000)
    started, may_finish = [], asyncio.Event()

    async def respond(request):
        return web.Response(body=build_body(1_000_000))

    async def read_block(endpoint):
        async with transport.reserve_block_read(endpoint):
            started.append(endpoint)
            await may_finish.wait()

    async with RawTestServer(respond) as server, RpcTransport() as transport:
        first, second = (Endpoint(str(server.make_url(path)), "") for path in ("/first", "/second"))
        for endpoint in first, second:
            await transport.post(endpoint, b"{}", 30)
        reads = asyncio.gather(*map(read_block, [first] * 3 + [second]))
        await asyncio.sleep(0)
        assert (started, transport.lacks_memory) == ([first, first, second], True)
        may_finish.set()
        await reads
        assert (len(started), transport.lacks_memory) == (4, False)


def create_tls_context(monkeypatch, host="127.0.0.1"):
    """Return a server's context, whose authority the transport trusts."""
    authority, context = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    authority.issue_cert(host).configure_cert(context)
    client_context = pool_module._get_tls_context.__wrapped__()
    authority.configure_trust(client_context)
    monkeypatch.setattr(pool_module, "_get_tls_context", lambda: client_context)
    return context


async def post_to_raw_server(message, tls_context=None):
    async def serve(reader, writer):
        with closing(writer):
            await reader.readuntil(b"{}")
            writer.write(message)

    async with (
        await asyncio.start_server(serve, "127.0.0.1", ssl=tls_context) as server,
        RpcTransport() as transport,
    ):
        url = f"http{'s' if tls_context else ''}://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        return await transport.post(Endpoint(url, ""), b"{}", 30)


async def test_a_certificate_for_another_host_is_refused(monkeypatch):
    with pytest.raises(TransportError, match="certificate verify failed"):
        await post_to_raw_server(b"", create_tls_context(monkeypatch, "example.com"))


async def test_an_informational_response_is_skipped():
    response = await post_to_raw_server(b'HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.0 200 OK\r\n\r\n{"id":1}')
    assert (response.status, response.replies[0].envelope) == (200, {"id": 1})


@pytest.mark.parametrize(
    ("message", "cause"),
    [
        (b"", "disconnected"),
        (b"SSH-2.0-OpenSSH\r\n", "not valid HTTP"),
        (b"HTTP/1.1 200 OK\r\nContent-Length: -1\r\n\r\n", "not valid HTTP"),
        (b"HTTP/1.1 200 OK\r\n" + b"Name: value\r\n" * 30_000, "bytes of headers"),
    ],
    ids=["empty", "other protocol", "negative length", "endless head"],
)
async def test_a_bad_head_is_refused(message, cause):
    with pytest.raises(TransportError, match=cause):
        await post_to_raw_server(message)


@pytest.mark.parametrize(("no_proxy", "tunnel_count"), [("", 1), ("example.com, 127.0.0.1", 0), ("*", 0)])
async def test_https_proxy_gets_a_tunnel_request_without_secrets(monkeypatch, no_proxy, tunnel_count):
    context, tunnel_requests = create_tls_context(monkeypatch), []

    async def serve_provider(reader, writer):
        with closing(writer):
            request = await reader.readuntil(b"{}")
            writer.write(
                b"HTTP/1.1 200 OK\r\n" + frame_body("length", b'{"id":%d}' % request.count(API_KEY.encode()))
            )

    async def serve_proxy(reader, writer):
        tunnel_requests.append((await reader.readuntil(b"\r\n\r\n")).decode())
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await writer.start_tls(context)
        await serve_provider(reader, writer)

    async with (
        await asyncio.start_server(serve_provider, "127.0.0.1", ssl=context) as provider,
        await asyncio.start_server(serve_proxy, "127.0.0.1") as proxy,
        RpcTransport() as transport,
    ):
        monkeypatch.setenv(
            "https_proxy", f"http://user:password@127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        )
        monkeypatch.setenv("no_proxy", no_proxy)
        host = f"127.0.0.1:{provider.sockets[0].getsockname()[1]}"
        endpoint = Endpoint(f"https://{host}/{API_KEY}", "", headers=(("X-Api-Key", API_KEY),))
        assert (await transport.post(endpoint, b"{}", 30)).replies[0].envelope == {"id": 2}
    assert len(tunnel_requests) == tunnel_count
    for request in tunnel_requests:
        assert request.startswith(f"CONNECT {host} ") and API_KEY not in request
        assert "Proxy-Authorization: Basic dXNlcjpwYXNzd29yZA==" in request


def frame_body(framing, body):
    if framing == "length":
        return b"Content-Length: %d\r\n\r\n%b" % (len(body), body)
    if framing == "close":
        return b"Connection: close\r\n\r\n" + body
    parts = [body[start : start + 999] for start in range(0, len(body) + 999, 999)]
    return b"Transfer-Encoding: chunked\r\n\r\n" + b"".join(
        b"%x\r\n%b\r\n" % (len(part), part) for part in parts
    )


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
@pytest.mark.parametrize("scheme", ["http", "https"])
@pytest.mark.parametrize("framing", ["length", "chunked", "close"])
def test_logs_arrive_in_every_framing_and_a_cut_body_fails(monkeypatch, run, scheme, framing):
    random = Random(1)
    logs = [generate_log(random) for _ in range(100)] * 40
    message = b"HTTP/1.1 200 OK\r\n" + frame_body(
        framing, msgspec.json.encode({"result": list(map(format_log, logs))})
    )
    connections = []

    async def serve(reader, writer):
        connections.append(writer)
        with closing(writer):
            while (await reader.readuntil(b"}")).endswith(b"{whole}"):
                writer.write(message)
                if framing == "close":
                    return
            writer.write(message[: len(message) // 2])

    async def send_requests():
        context = create_tls_context(monkeypatch) if scheme == "https" else None
        async with (
            await asyncio.start_server(serve, "127.0.0.1", ssl=context) as server,
            RpcTransport() as transport,
        ):
            url = f"{scheme}://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            for _ in range(3):
                response = await transport.post(Endpoint(url, ""), b"{whole}", 30)
                assert response.replies[0].logs == build_batch(logs)
            assert len(connections) == (3 if framing == "close" else 1)
            with pytest.raises(TransportError) as error:
                await transport.post(Endpoint(url, ""), b"{cut}", 30)
            assert error.value.failure.outcome is Outcome.UNAVAILABLE

    run(send_requests())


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
        return await asyncio.gather(
            *(transport.post(Endpoint(url, ""), b"{}", 30) for _ in range(request_count))
        )


@pytest.mark.parametrize("budget_bytes", [1, 48 << 20])
async def test_a_silent_body_times_out(monkeypatch, budget_bytes):
    monkeypatch.setattr(transport_module, "BODY_IDLE_TIMEOUT", 0.2)
    monkeypatch.setattr(transport_module, "RECEIVE_BUDGET_BYTES", budget_bytes)
    with pytest.raises(TransportError) as error:
        await post_slowly(20, part_count=2)
    assert error.value.failure.outcome is Outcome.TIMEOUT


@pytest.mark.slow
async def test_neither_a_slow_body_nor_waiting_for_the_budget_times_out(monkeypatch):
    monkeypatch.setattr(transport_module, "BODY_IDLE_TIMEOUT", 1.0)
    monkeypatch.setattr(transport_module, "RECEIVE_BUDGET_BYTES", 500_000)
    responses = await post_slowly(0.05, part_count=40, request_count=3)
    assert [len(response.replies[0].envelope["result"]) for response in responses] == [2_000_000] * 3


async def test_stalled_bodies_of_one_endpoint_do_not_block_another(monkeypatch):
    monkeypatch.setattr(transport_module, "BODY_IDLE_TIMEOUT", 600)
    monkeypatch.setattr(transport_module, "RECEIVE_BUDGET_BYTES", 500_000)
    body, stalled = build_body(2_000_000), asyncio.Barrier(4)

    async def respond(request):
        response = web.StreamResponse(headers={"Content-Length": str(len(body))})
        await response.prepare(request)
        if request.path == "/stalled":
            await response.write(body[:100])
            await stalled.wait()
            await asyncio.Future()
        await response.write(body)
        return response

    async with RawTestServer(respond) as server, RpcTransport() as transport:
        for _ in range(3):
            endpoint = Endpoint(str(server.make_url("/stalled")), "")
            transport.start_background_task(endpoint, transport.post(endpoint, b"{}", 30))
        await stalled.wait()
        response = await asyncio.wait_for(
            transport.post(Endpoint(str(server.make_url("/")), ""), b"{}", 30), 30
        )
    assert len(response.replies[0].envelope["result"]) == 2_000_000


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
