"""Sends one request to several storage nodes."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable
from typing import Any, TypeVar

from chainfill.metastore.storage_nodes import StorageNode
from chainfill.storage.errors import ObjectStoreError

Result = TypeVar("Result")


async def ask_nodes(
    nodes: Iterable[StorageNode],
    send_request: Callable[[StorageNode], Coroutine[Any, Any, Result]],
    is_sufficient: Callable[[Collection[StorageNode]], bool] = lambda _: False,
    min_grace_seconds: float | Callable[[Collection[StorageNode]], float] = 0.0,
    find_substitutes: Callable[[], Awaitable[Iterable[StorageNode]]] | None = None,
) -> tuple[dict[StorageNode, Result], list[ObjectStoreError]]:
    """Return the results by node, and the errors.

    Once the nodes that have succeeded are sufficient, the others get as long again, and at least
    `min_grace_seconds`, which may depend on the former. Their requests are then cancelled.
    The nodes that `find_substitutes` returns are asked too, if the others are neither sufficient nor done.
    """
    results: dict[StorageNode, Result] = {}
    errors: list[ObjectStoreError] = []
    start_time, timeout = time.monotonic(), asyncio.timeout(None)

    async def ask_node(node: StorageNode) -> None:
        try:
            results[node] = await send_request(node)
        except ObjectStoreError as error:
            errors.append(error)
        if is_sufficient(results) and not timeout.expired():
            seconds = min_grace_seconds(results) if callable(min_grace_seconds) else min_grace_seconds
            end_time = asyncio.get_running_loop().time() + max(seconds, time.monotonic() - start_time)
            timeout.reschedule(min(end_time, timeout.when() or end_time))

    async def ask_substitutes() -> None:
        assert find_substitutes is not None
        for node in await find_substitutes():
            if not is_sufficient(results):
                group.create_task(ask_node(node))

    try:
        async with timeout, asyncio.TaskGroup() as group:
            tasks = [group.create_task(ask_node(node)) for node in nodes]
            if find_substitutes is not None:
                search = group.create_task(ask_substitutes())
                await asyncio.wait(tasks)
                search.cancel()
    except TimeoutError:
        pass
    return results, errors
