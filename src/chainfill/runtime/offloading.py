"""Moves long runs of kernels, which release the GIL, off the event loop. See journal/dense-chains.md."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

Result = TypeVar("Result")
Arguments = TypeVarTuple("Arguments")

MIN_OFFLOADED_BYTES = 512 << 10
"""Less takes about as long as the switch to a thread and back."""
THREAD_COUNT = 3
"""Each holds the work arrays of one call, so this bounds their memory."""

_executor = ThreadPoolExecutor(THREAD_COUNT, "kernels")


async def run_kernels(
    byte_count: int, function: Callable[[*Arguments], Result], *arguments: *Arguments
) -> Result:
    """Call `function`, which reads about `byte_count` bytes and shares no mutable state with the loop."""
    if byte_count < MIN_OFFLOADED_BYTES:
        return function(*arguments)
    return await asyncio.get_running_loop().run_in_executor(_executor, function, *arguments)
