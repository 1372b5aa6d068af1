"""Ends the wait for an endpoint that hangs, since the polls of all endpoints wait for each step."""

import asyncio
import time
from collections.abc import Callable
from typing import TypeVar

from chainfill.rpc.endpoint_client import EndpointClient

HANG_SECONDS = 5.0
CHECK_INTERVAL_SECONDS = 0.5
MAX_LATENCY_FACTOR = 3

Result = TypeVar("Result")


async def wait_unless_hanging(
    read: asyncio.Task[Result], client: EndpointClient, latency: float, has_alternative: Callable[[], bool]
) -> Result:
    """Raise `RpcError` if `client` stops answering. `read` goes on, since other polls may share its calls."""
    start_time = time.monotonic()
    while not read.done():
        silent_seconds = time.monotonic() - max(start_time, client.response_time)
        if silent_seconds > max(HANG_SECONDS, MAX_LATENCY_FACTOR * latency) and has_alternative():
            raise client.build_error(f"it has answered no call for {silent_seconds:.0f} s")
        await asyncio.wait([read], timeout=CHECK_INTERVAL_SECONDS)
    return read.result()
