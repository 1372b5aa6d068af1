"""Limits the rate of a process's sweeps: background requests to every storage node, for any chain."""

import asyncio
import itertools
import time
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from chainfill.metastore.storage_nodes import StorageNode

BURST_NODE_COUNT = 16
"""A cluster of up to this many nodes is not paced."""
NODES_PER_SECOND = 100

Result = TypeVar("Result")
SendRequest = Callable[[StorageNode], Coroutine[Any, Any, Result]]


def get_sweep_seconds(node_count: int) -> float:
    return max(0, node_count - BURST_NODE_COUNT) / NODES_PER_SECOND


def stagger_requests(send_request: SendRequest[Result]) -> SendRequest[Result]:
    """For one sweep. Few TLS handshakes then overlap, and unlike with a semaphore no node delays another."""
    node_counts = itertools.count(1)

    async def send_delayed_request(node: StorageNode) -> Result:
        if delay := get_sweep_seconds(next(node_counts)):
            await asyncio.sleep(delay)
        return await send_request(node)

    return send_delayed_request


class SweepPacer:
    """Starts sweeps one after another, in order of arrival, so that they reuse one connection per node."""

    def __init__(self) -> None:
        self._end_time = 0.0

    async def wait_for_slot(self, node_count: int) -> None:
        now = time.monotonic()
        start_time = max(now, self._end_time)
        self._end_time = start_time + get_sweep_seconds(node_count)
        if start_time > now:
            await asyncio.sleep(start_time - now)
