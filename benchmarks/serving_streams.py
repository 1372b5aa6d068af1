"""Many stream subscribers in one process."""

import asyncio
import contextlib
import gc
import time

import aiohttp
import msgspec
import uvloop


class _Event(msgspec.Struct, gc=False):
    block_number: int
    log_index: int


class _Message(msgspec.Struct):
    events: list[_Event]


async def _run_subscriber(session, url, address, first_block, receipts):
    parameters = {"from_block": first_block} | ({"address": address} if address else {})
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


async def _run_subscribers(chain_urls, addresses, first_block, end_time):
    receipts = [[] for _ in addresses]
    connector = aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout()) as session:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(end_time - time.time()), asyncio.TaskGroup() as tasks:
                for index, address in enumerate(addresses):
                    url = chain_urls[index % len(chain_urls)]
                    tasks.create_task(_run_subscriber(session, url, address, first_block, receipts[index]))
    return receipts


def run_subscribers(chain_urls, addresses, first_block, end_time):
    """Return (block, log index, receive time) of each event, per subscriber. Address None is no filter."""
    gc.disable()
    return uvloop.run(_run_subscribers(chain_urls, addresses, first_block, end_time))
