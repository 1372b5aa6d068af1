"""A slow download of a calls table is completed, and one keyless client cannot take all streams."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest

from chainfill.api.auth import access
from chainfill.api.responses import RateLimitedError
from chainfill.api.routes import calls
from chainfill.metastore.manifest import DerivedPage
from chainfill.query.errors import UnavailableError
from tests.api import deployment as deployment_module
from tests.api.scripted_leader import build_config
from tests.api.test_admission import open_connection, read_head

CALLS_TEXT = """
[calls.names]
source = "Factory"
event = "PoolCreated"
contracts = ["pool"]
function = "name() returns (string name)"
"""
PARTITION_BYTES = 16 << 20


async def yield_one_batch(*_):
    yield mock.Mock()


async def test_calls_table_is_sent_to_a_client_that_reads_100_kb_a_second(tmp_path, monkeypatch):
    """The client's reads advance the event loop's clock, by 168 s in all."""
    monkeypatch.setattr(deployment_module, "build_config", lambda: build_config(CALLS_TEXT))
    monkeypatch.setattr(calls.CallTable, "list_partitions", lambda *_: [[DerivedPage(0, 100)]])
    monkeypatch.setattr(calls, "read_stored_rows", yield_one_batch)
    monkeypatch.setattr(calls, "encode_call_rows", lambda *_: bytes(PARTITION_BYTES))
    loop, body = asyncio.get_running_loop(), bytearray()
    get_real_time = loop.time
    loop.time = lambda: get_real_time() + len(body) / 100_000
    async with deployment_module.Deployment(tmp_path) as deployment:
        await deployment.leader.save_blocks(0, 100)
        reader, writer = await open_connection(await deployment.start_server())
        writer.write(b"GET /v1/chains/test/calls/names?to_block=100 HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert (await read_head(reader))[0] == 200

        while not body.endswith(b"\r\n0\r\n\r\n"):
            assert not reader.at_eof()
            body += await reader.read(1 << 16)

        writer.close()
    assert len(body) > PARTITION_BYTES


def open_streams(stack, control, client):
    """Return the number of streams that `client` gets."""
    previous_count = control.stream_count
    with contextlib.suppress(RateLimitedError, UnavailableError):
        while True:
            stack.enter_context(control.count_stream(client))
    return control.stream_count - previous_count


@pytest.mark.parametrize("is_public", [True, False])
def test_keyless_client_of_a_public_server_leaves_streams_for_others(tmp_path, is_public):
    settings = SimpleNamespace(bind_host="127.0.0.1", local_api_key=None)
    config = build_config("[api]\npublic = true" * is_public).api
    control = access.AccessControl(settings, config, tmp_path / "quotas")
    key_client = access.Client("key 1", access.ApiKey(1, "alice", b"", 100, 100, 0.0))
    clients = access.Client("192.0.2.1"), key_client, access.Client("192.0.2.2")

    with contextlib.ExitStack() as stack:
        counts = [open_streams(stack, control, client) for client in clients]

    assert counts == ([18_000, 100, 1_710] if is_public else [20_000, 0, 0])
