"""A semaphore that shares its slots among clients."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import AsyncIterator

from chainfill.runtime.fairness.accounts import Ticket
from chainfill.runtime.fairness.backlog import Backlog, Entry, get_level
from chainfill.runtime.fairness.errors import OverloadedError

_Waiter = tuple[str, asyncio.Future[bool]]


def decrement_count(counts: Counter[str], client: str) -> None:
    """Remove a count that reaches zero, so that `counts` does not grow with the number of past clients."""
    counts[client] -= 1
    if not counts[client]:
        del counts[client]


class FairQueue:
    """Grants a slot to the lowest load first, and only to a client that holds fewer slots than are free.

    So one client holds at most half of the slots, and a second one half of the rest.
    """

    def __init__(self, capacity: int, max_delay: float) -> None:
        self.capacity = capacity
        self._max_delay = max_delay
        self._backlog: Backlog[_Waiter] = Backlog()
        self._running_counts: Counter[str] = Counter()
        self.running_count = 0

    @property
    def waiting_count(self) -> int:
        return self._backlog.length

    def is_full(self, load: float) -> bool:
        return self._backlog.is_full(get_level(load), time.monotonic())

    @contextlib.asynccontextmanager
    async def acquire(self, ticket: Ticket) -> AsyncIterator[None]:
        """Raises `OverloadedError` at once if the backlog is full, or after `max_delay` seconds."""
        if self._has_slot(ticket.client):
            self._take_slot(ticket.client)
        else:
            await self._wait_for_slot(ticket)
        try:
            yield
        finally:
            self._release_slot(ticket.client)

    async def _wait_for_slot(self, ticket: Ticket) -> None:
        if self.is_full(ticket.load):
            raise OverloadedError
        loop, level = asyncio.get_running_loop(), get_level(ticket.load)
        grant: asyncio.Future[bool] = loop.create_future()
        entry = Entry((ticket.client, grant), level, level, time.monotonic())
        self._backlog.add(entry)
        timer = loop.call_later(self._max_delay, lambda: None if grant.done() else grant.set_result(False))
        try:
            if not await grant:
                raise OverloadedError
        except BaseException:
            if entry in self._backlog:
                self._backlog.remove(entry)
            else:
                self._release_slot(ticket.client)
            raise
        finally:
            timer.cancel()

    def _has_slot(self, client: str) -> bool:
        return self._running_counts.get(client, 0) < self.capacity - self.running_count

    def _take_slot(self, client: str) -> None:
        self.running_count += 1
        self._running_counts[client] += 1

    def _release_slot(self, client: str) -> None:
        self.running_count -= 1
        decrement_count(self._running_counts, client)
        while self._backlog.length and self.running_count < self.capacity:
            for entry in self._backlog:
                client, grant = entry.item
                if self._has_slot(client) and not grant.done():
                    break
            else:
                return
            self._backlog.remove(entry)
            self._take_slot(client)
            grant.set_result(True)
