"""Many stream subscribers, log subscriptions or log filters in one process."""

import asyncio
import contextlib
import gc
import random
import time
from typing import NamedTuple

import aiohttp
import msgspec
import uvloop

POLL_SECONDS = 4.0
"""The default of viem and ethers."""


class Selection(NamedTuple):
    address: str
    event: str
    topic: str


class _Event(msgspec.Struct, gc=False):
    block_number: int
    log_index: int


class _Log(msgspec.Struct, rename="camel", gc=False):
    block_number: str
    log_index: str


class _Notification(msgspec.Struct):
    result: _Log


class _Reply(msgspec.Struct):
    result: str | list[_Log] = ""
    params: _Notification | None = None
    error: dict | None = None


class _Message(msgspec.Struct):
    events: list[_Event]


def _build_call(method, *params):
    return {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}


def _decode_reply(data):
    if (reply := msgspec.json.decode(data, type=_Reply)).error:
        raise RuntimeError(reply.error)
    return reply


def _build_filter(selection, first_block):
    return {"address": selection.address, "topics": [selection.topic], "fromBlock": hex(first_block)}


def _list_receipts(logs):
    return [(int(log.block_number, 16), int(log.log_index, 16), time.time()) for log in logs]


async def _run_log_subscription(session, url, selection, first_block, receipts):
    async with session.ws_connect(f"{url}/rpc") as socket:
        await socket.send_json(_build_call("eth_subscribe", "logs", _build_filter(selection, first_block)))
        async for message in socket:
            if notification := _decode_reply(message.data).params:
                receipts += _list_receipts([notification.result])


async def _run_log_filter(session, url, selection, first_block, receipts):
    async def call_rpc(*call):
        async with session.post(f"{url}/rpc", json=_build_call(*call)) as response:
            if response.status == 503 and call[0] == "eth_getFilterChanges":
                return []  # The next poll gets its logs, so the refusal shows as a delay.
            if response.status != 200:
                raise RuntimeError(await response.text())
            return _decode_reply(await response.read()).result

    await asyncio.sleep(random.uniform(0, POLL_SECONDS))
    filter_id = await call_rpc("eth_newFilter", _build_filter(selection, first_block))
    while True:
        await asyncio.sleep(POLL_SECONDS)
        receipts += _list_receipts(await call_rpc("eth_getFilterChanges", filter_id))


async def _run_stream(session, url, selection, first_block, receipts):
    parameters = {"from_block": first_block}
    parameters |= {"address": selection.address, "event": selection.event} if selection else {}
    async with session.get(f"{url}/stream", params=parameters) as response:
        response.raise_for_status()
        buffer = b""
        async for data in response.content.iter_any():
            receive_time = time.time()
            *messages, buffer = (buffer + data).split(b"\n\n")
            for message in messages:
                if message.startswith(b"event: events"):
                    events = msgspec.json.decode(message.partition(b"\ndata: ")[2], type=_Message).events
                    receipts += [(event.block_number, event.log_index, receive_time) for event in events]


CLIENTS = {"stream": _run_stream, "subscription": _run_log_subscription, "filter": _run_log_filter}


async def _run_subscribers(kind, chain_urls, selections, first_block, end_time):
    receipts = [[] for _ in selections]
    connector = aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout()) as session:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(end_time - time.time()), asyncio.TaskGroup() as tasks:
                for index, selection in enumerate(selections):
                    url = chain_urls[index % len(chain_urls)]
                    tasks.create_task(CLIENTS[kind](session, url, selection, first_block, receipts[index]))
    return receipts


def run_subscribers(kind, chain_urls, selections, first_block, end_time):
    """Return (block, log index, receive time) of each event, per subscriber. Selection None is no filter."""
    gc.disable()
    return uvloop.run(_run_subscribers(kind, chain_urls, selections, first_block, end_time))
