"""An export that ends without an error has every row of its range."""

import asyncio
import contextlib
import json
import socket
from threading import Thread

import aiohttp
import pytest

from chainfill.api import export, responses
from chainfill.api_requests import ApiRequestError
from chainfill.cli.verify_steps import StoredChain
from chainfill.metastore import manifest as records
from chainfill.model.abi import EventRenderer
from chainfill.query.export.copy_encoder import COPY_SCHEMA
from chainfill.sinks.feed_client import FeedClient
from chainfill.table_feed import ChainUpdate
from tests.api.scripted_leader import build_config


async def test_descending_export_is_whole_or_aborted_after_a_change_below_its_batch(deployment, leader):
    leader.swaps_per_pool = 400
    await leader.save_blocks(0, 100)
    server = await deployment.start_server()
    async with server.request("events", format="ndjson", order="desc", to_block=100, timeout=30) as response:
        await leader.commit(records.PublishChanges((records.Change(records.ChangeReason.REPAIR, 4, 5),)))
        await server.wait_for_status(branch_epoch=leader.state.feed.epoch)
        with contextlib.suppress(aiohttp.ClientError):
            lines = (await response.read()).splitlines()
            assert len(lines) == len(expected := leader.list_events()[::-1])
            assert list(map(json.loads, lines)) == expected


@contextlib.contextmanager
def serve_bodies(*bodies):
    """Play a proxy that gives each of `bodies` a regular end, and yield its URL."""

    def answer_requests():
        for body in bodies:
            with listener.accept()[0] as connection:
                connection.recv(1 << 16)
                headers = b"Chainfill-Config-Version: 1\r\nContent-Length: %d" % len(body)
                connection.sendall(b"HTTP/1.1 200 OK\r\n%b\r\n\r\n%b" % (headers, body))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        Thread(target=answer_requests, daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.parametrize("length", [None, 20], ids=["between messages", "inside a message"])
def test_sink_and_verify_reject_an_arrow_stream_without_its_end_marker(length):
    definition = build_config().chains["test"].definition
    schemas = (COPY_SCHEMA, EventRenderer.arrow_schema)
    copy_body, arrow_body = (schema.serialize().to_pybytes()[:length] for schema in schemas)
    with serve_bodies(
        copy_body, json.dumps({"config_version": definition.version}).encode(), arrow_body
    ) as url:
        update = ChainUpdate([], "cursor", 9, 9, 0, "1")
        with pytest.raises(ApiRequestError, match="ended its response early"):
            list(FeedClient(url, None, "test", False).stream_rows(update, [], 0, 9))
        with pytest.raises(ApiRequestError, match="ended its response early"):
            StoredChain(url, None, definition).read_logs(0, 9)


@pytest.mark.parametrize("output_format", ["ndjson", "csv"])
async def test_text_body_for_a_proxy_ends_within_a_line_unless_it_is_complete(
    server, monkeypatch, output_format
):
    async def close_without_reset(request):
        """As the second of two proxies sees an abort."""
        responses._set_reset_on_close(request, False)
        request.transport.close()

    async def read_body():
        reader, writer = await asyncio.open_connection("127.0.0.1", int(server.url.rpartition(":")[2]))
        target = f"/v1/chains/test/events?format={output_format}&to_block=100&timeout=60"
        writer.write(f"GET {target} HTTP/1.0\r\nHost: localhost\r\n\r\n".encode())
        with contextlib.closing(writer):
            return (await reader.read()).partition(b"\r\n\r\n")[2]

    async with server.request("events", format=output_format, to_block=100, timeout=60) as response:
        expected = await response.read()
    assert await read_body() == expected
    monkeypatch.setattr(export, "end_body", close_without_reset)
    assert await read_body() == expected[: expected.rindex(b"\n", 0, -1) + 2]
