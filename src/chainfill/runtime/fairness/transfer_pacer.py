"""Makes large transfers between processes yield to the lookups of lighter clients.

A transport receives outside any request's time slices, and its bytes queue up in the network ahead of a
lookup's. So while a lighter client is active, partitions arrive one at a time, in the gaps between lookups.
"""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from typing import Any

from chainfill.runtime.fairness.accounts import Ticket, get_ticket
from chainfill.runtime.fairness.backlog import get_level

CHUNK_BYTES = 128 << 10
MAX_CHUNK_DELAY_SECONDS = 0.02
"""Without any gap, the transfers of a process get 6 MB/s together."""
MAX_TURN_SECONDS = 0.1
"""Then the next transfer goes on, so that a paused sender stops no other."""
CONTENTION_SECONDS = 1.0
CONTENTION_POLL_SECONDS = 0.02
CONNECTION_INTERVAL_SECONDS = 0.005
"""A task's TLS handshake and request take the event loop about half of this."""
MIN_TRANSFER_LOAD = 1.0
"""What a transfer uses unless it is paced. Its client is charged only as partitions arrive."""


def _get_transfer_level(ticket: Ticket) -> int:
    return get_level(max(ticket.load, MIN_TRANSFER_LOAD))


class TransferPacer:
    def __init__(self) -> None:
        self._lookup_counts: Counter[int] = Counter()
        """In progress, by the level of their client's load."""
        self._last_lookups: dict[int, tuple[str, float, float]] = {}
        """By level, the client and the time of the last one, and the last time of any other client."""
        self._lookup_ended = asyncio.Event()
        self._turn = asyncio.Lock()
        self._connection_turn = asyncio.Lock()

    def start_lookup(self, ticket: Ticket) -> int:
        """Return the argument for `end_lookup`."""
        level = get_level(ticket.load)
        self._last_lookups[level] = ticket.client, time.monotonic(), self._get_last_time(level, ticket.client)
        self._lookup_counts[level] += 1
        return level

    def end_lookup(self, level: int) -> None:
        self._lookup_counts[level] -= 1
        self._lookup_ended.set()

    def is_contended(self, ticket: Ticket) -> bool:
        """Return whether another client with at most this load has recently made a lookup."""
        start_time, levels = time.monotonic() - CONTENTION_SECONDS, range(_get_transfer_level(ticket) + 1)
        return any(self._get_last_time(level, ticket.client) > start_time for level in levels)

    async def wait_to_connect(self) -> None:
        """Spread the connections of a scan, which opens dozens at once."""
        async with self._connection_turn:
            await asyncio.sleep(CONNECTION_INTERVAL_SECONDS)

    async def run_transfer(self, ticket: Ticket, receive_chunk: Callable[[], Awaitable[bool]]) -> None:
        """Call `receive_chunk`, which may be cancelled and called again, until it returns True."""
        while True:
            with contextlib.suppress(TimeoutError):
                async with self._turn, asyncio.timeout(MAX_TURN_SECONDS):
                    while True:
                        await self._wait_for_gap(_get_transfer_level(ticket))
                        if await receive_chunk():
                            return

    def _get_last_time(self, level: int, excluded_client: str) -> float:
        client, last_time, other_time = self._last_lookups.get(level, ("", -math.inf, -math.inf))
        return other_time if client == excluded_client else last_time

    async def _wait_for_gap(self, max_level: int) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MAX_CHUNK_DELAY_SECONDS):
                while any(count for level, count in self._lookup_counts.items() if level <= max_level):
                    self._lookup_ended.clear()
                    await self._lookup_ended.wait()


current_pacer: ContextVar[TransferPacer | None] = ContextVar("current_pacer", default=None)


def find_contended_pacer() -> TransferPacer | None:
    """Return the pacer if the transfers of the current request have to yield."""
    pacer = current_pacer.get()
    return pacer if pacer is not None and pacer.is_contended(get_ticket()) else None


async def wait_for_contention(transfer: asyncio.Future[Any]) -> TransferPacer | None:
    """Return the pacer once the current request's `transfer` has to yield, or None if it never will."""
    while current_pacer.get() is not None and not transfer.done():
        if (pacer := find_contended_pacer()) is not None:
            return pacer
        await asyncio.wait([transfer], timeout=CONTENTION_POLL_SECONDS)
    return None
