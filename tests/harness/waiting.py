"""Polling with a deadline, for coroutines."""

import asyncio
import time


async def wait_until_async(condition, description="", timeout=60):
    description = description or condition.__name__
    deadline = time.monotonic() + timeout
    while not (result := await condition()):
        assert time.monotonic() < deadline, f"timeout of {timeout} s waiting for {description}"
        await asyncio.sleep(0.02)
    return result
