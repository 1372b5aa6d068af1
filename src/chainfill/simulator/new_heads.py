"""`eth_subscribe("newHeads")` over WebSocket, at the URL of an endpoint."""

import asyncio
import contextlib
import time
from typing import Any

import msgspec
from aiohttp import web

from chainfill.simulator import blocks
from chainfill.simulator.rpc_server import Call
from chainfill.simulator.runtime import ChainRuntime

SUBSCRIPTION_ID = "0x1"
MAX_CHECK_INTERVAL = 0.02
"""Reorgs and mined blocks come between the regular ones."""
MAX_ANNOUNCED_BLOCKS = 64
BODY_FIELDS = ("transactions", "uncles", "size", "totalDifficulty")


async def serve_websocket(
    request: web.Request, runtime: ChainRuntime, endpoint_index: int
) -> web.StreamResponse:
    socket = web.WebSocketResponse()
    await socket.prepare(request)
    with contextlib.suppress(ExceptionGroup):  # A disconnected client, or an invalid call.
        async with asyncio.TaskGroup() as group:
            tasks = []
            async for frame in socket:
                call = msgspec.json.decode(frame.data, type=Call)
                reply: dict[str, Any] = {"error": {"code": -32601, "message": "method not found"}}
                if call.method == "eth_chainId":
                    reply = {"result": hex(runtime.select_backend(endpoint_index).chain_id)}
                elif (call.method, call.params) == ("eth_subscribe", ["newHeads"]):
                    reply = {"result": SUBSCRIPTION_ID}
                await socket.send_json({"jsonrpc": "2.0", "id": call.id, **reply})
                if reply.get("result") == SUBSCRIPTION_ID and call.method == "eth_subscribe":
                    tasks.append(group.create_task(_announce_blocks(socket, runtime, endpoint_index, group)))
            for task in tasks:
                task.cancel()
    return socket


async def _announce_blocks(
    socket: web.WebSocketResponse, runtime: ChainRuntime, endpoint_index: int, group: asyncio.TaskGroup
) -> None:
    """Announce each new block, and only the head of a reorg, half a round trip after it appears."""
    block_time, previous = runtime.chain.settings.block_time, runtime.select_backend(endpoint_index)
    while True:
        remaining_time = block_time - (time.time() - runtime.genesis_time) % block_time if block_time else 1
        await asyncio.sleep(min(remaining_time, MAX_CHECK_INTERVAL))
        backend = runtime.select_backend(endpoint_index)
        first_block = max(previous.head + 1, backend.head + 1 - MAX_ANNOUNCED_BLOCKS)
        if backend.view.branch != previous.view.branch:
            first_block = backend.head
        previous, provider = backend, backend.provider
        for number in range(first_block, backend.head + 1):
            is_lost = backend.draw_fault(1 if provider.outage != "none" else provider.lost_announcement_share)
            if is_lost or runtime.chain.find_existing_block(number) != number:
                continue
            block = blocks.describe_block(backend, blocks.find_block_by_number(backend, hex(number)), False)
            if block is not None:
                header = {name: value for name, value in block.items() if name not in BODY_FIELDS}
                group.create_task(_send_header(socket, header, provider.latency_ms / 2000))


async def _send_header(socket: web.WebSocketResponse, header: dict[str, Any], delay: float) -> None:
    await asyncio.sleep(delay)
    parameters = {"subscription": SUBSCRIPTION_ID, "result": header}
    await socket.send_json({"jsonrpc": "2.0", "method": "eth_subscription", "params": parameters})
