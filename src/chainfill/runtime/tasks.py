"""Helpers for asyncio tasks."""

import asyncio
from typing import Any


def discard_task(task: asyncio.Task[Any]) -> None:
    """Cancel `task`, or else mark its exception as retrieved."""
    if not task.cancel() and not task.cancelled():
        task.exception()
