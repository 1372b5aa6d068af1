"""No provider key reaches a proxy or a log, and no text forges a line or drives a terminal."""

import asyncio
import base64
import json
import logging
from contextlib import aclosing, closing, suppress
from pathlib import Path
from urllib.parse import quote

import pytest

from chainfill.cli import main, status
from chainfill.ingest.sources.portal.client import PortalClient, PortalCounts, PortalError
from chainfill.model.config import parse_config
from chainfill.model.config.endpoints import build_log_redactions
from chainfill.model.config.model import Endpoint
from chainfill.rpc.new_heads import subscribe_to_headers
from chainfill.rpc.request_context import redact_secrets
from chainfill.runtime import redaction
from chainfill.runtime.errors import ChainfillError
from chainfill.supervisor.log_format import _StderrHandler

KEY, PASSWORD = "k3y/with+signs=9f8e7d6c5b4a", "9c2f71d0é6a84e53"
PATH_KEY = "0123abcd4567ef89aa"
CONFIG = f"""
[chains.ethereum]
chain_id = 1
rpc_urls = [{{ url = "https://me:{quote(PASSWORD)}@rpc.test/ethereum/{PATH_KEY}", headers.X-Key = "{KEY}" }}]

[sources.A]
events = ["Ping()"]
chains.ethereum.addresses = "*"
"""
ECHOES = [
    *(base64.b64encode(f"me:{PASSWORD}".encode(name)).decode() for name in ("utf-8", "latin-1")),
    *(base64.b64encode(f"{prefix}{KEY}".encode()).decode()[4:-4] for prefix in ("", "a", "ab")),
    json.dumps(PASSWORD)[1:-1],
    KEY.replace("/", "\\/"),
    quote(KEY, safe="").lower(),
    KEY.encode().hex(),
    KEY[-14:],
    PATH_KEY.upper(),
]


def write_record(capsys, message, is_json=False):
    _StderrHandler(is_json, "api").emit(logging.makeLogRecord({"msg": message, "levelname": "ERROR"}))
    return capsys.readouterr().err


@pytest.mark.parametrize("echo", ECHOES)
def test_echoed_secret_is_masked_in_any_encoding(monkeypatch, capsys, echo):
    config = parse_config(CONFIG, Path())
    assert redact_secrets(f"bad <{echo}>", config.chains["ethereum"].endpoints[0]) == "bad <***>"
    monkeypatch.setattr(redaction, "_replacements", build_log_redactions(config))
    assert write_record(capsys, f"ethereum: bad <{echo}>").endswith(" ethereum: bad <***>\n")


@pytest.mark.parametrize("is_json", [False, True])
def test_log_has_no_control_character_and_no_forged_record(capsys, is_json):
    first, *others = write_record(capsys, "é\n2027 ERROR forged\r\x1b[2J\x9b\u2028", is_json).splitlines()
    assert "é" in first and all(line.startswith(" ") for line in others)
    assert "".join([first, *others]).isprintable()


def test_commands_print_no_control_character(monkeypatch, capsys):
    def raise_error(**_):
        raise ChainfillError("\x1b[2J")

    view = {"name": "v", "built_block": 1, "error": "\x1b[2J\nforged"}
    chain = {"chain": "a", "state": "live", "last_error": None, "views": [view]}
    monkeypatch.setattr(status, "fetch_statuses", lambda *_: [chain])
    status.show_status("http://127.0.0.1:1", "key")
    assert r"\x1b[2J\nforged" in capsys.readouterr().out
    monkeypatch.setattr(main, "app", raise_error)
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    with pytest.raises(SystemExit, match=r"Error: \\x1b\[2J"):
        main.main()


async def request_portal(endpoint):
    async with PortalClient(endpoint, PortalCounts()) as client:
        with suppress(PortalError):
            await client.fetch_available_blocks()


async def request_subscription(endpoint):
    async with aclosing(subscribe_to_headers(endpoint, 1)) as headers:
        await anext(headers)


@pytest.mark.parametrize("send_request", [request_portal, request_subscription])
@pytest.mark.parametrize("header", ["Authorization", "X-Api-Key"])
async def test_proxy_gets_no_header_of_the_provider(monkeypatch, send_request, header):
    async def refuse_tunnel(reader, writer):
        with closing(writer):
            requests.put_nowait(await reader.readuntil(b"\r\n\r\n"))

    requests = asyncio.Queue()
    async with await asyncio.start_server(refuse_tunnel, "127.0.0.1") as proxy:
        monkeypatch.setenv("https_proxy", f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}")
        monkeypatch.setenv("no_proxy", "")
        urls = {"url": "https://127.0.0.1:1/", "websocket_url": "wss://127.0.0.1:1/"}
        task = asyncio.create_task(send_request(Endpoint(label="", headers=((header, KEY),), **urls)))
        request = await asyncio.wait_for(requests.get(), 60)
        task.cancel()
        await asyncio.wait([task])
    assert request.startswith(b"CONNECT ") and KEY.encode() not in request
