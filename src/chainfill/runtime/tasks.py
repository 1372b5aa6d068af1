"""Helpers for asyncio tasks."""

import asyncio
from collections.abc import Coroutine, Sequence
from typing import Any, TypeVar

Result = TypeVar("Result")


def discard_task(task: asyncio.Task[Any]) -> None:
    """Cancel `task`, or else mark its exception as retrieved."""
    if not task.cancel() and not task.cancelled():
        task.exception()


async def run_concurrently(coroutines: Sequence[Coroutine[Any, Any, Result]]) -> list[Result]:
    """Like `asyncio.gather`, but a single coroutine costs no task and no iteration of the event loop."""
    return [await coroutines[0]] if len(coroutines) == 1 else await asyncio.gather(*coroutines)
