"""Waits for conditions and for calls, in coroutines."""

import asyncio
import inspect
import time


async def wait_until_async(condition, description="", timeout=60):
    """Return the first truthy result of `condition`, which may return an awaitable."""
    description = description or condition.__name__
    deadline = time.monotonic() + timeout
    while True:
        result = condition()
        if result := await result if inspect.isawaitable(result) else result:
            return result
        assert time.monotonic() < deadline, f"timeout of {timeout} s waiting for {description}"
        await asyncio.sleep(0.02)


async def wait_during_task(task, condition, interval=0.01):
    """Return the first truthy result of `condition`, which must come before `task` ends."""
    while not (result := condition()):
        assert not task.done(), f"the task has ended first: {task}"
        await asyncio.sleep(interval)
    return result


def signal_calls(monkeypatch, owner, name):
    """Return an event that is set whenever the coroutine function `name` of `owner` is called."""
    was_called, function = asyncio.Event(), getattr(owner, name)

    async def signal_and_call(*arguments, **options):
        was_called.set()
        return await function(*arguments, **options)

    monkeypatch.setattr(owner, name, signal_and_call)
    return was_called
