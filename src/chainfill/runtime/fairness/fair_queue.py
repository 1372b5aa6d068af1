"""A semaphore that shares its slots among clients."""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import AsyncIterator
from itertools import chain

from chainfill.runtime.fairness.accounts import Ticket
from chainfill.runtime.fairness.backlog import Backlog, Entry, get_level
from chainfill.runtime.fairness.errors import OverloadedError

INTERVAL_SAMPLE_WEIGHT = 0.2
STARVATION_SECONDS = 1.0
"""Every second slot goes to the oldest entry if that has waited this long, so what was admitted is served."""

_Waiter = tuple[str, asyncio.Future[None]]


def decrement_count(counts: Counter[str], client: str, amount: int = 1) -> None:
    """Remove a count that reaches zero, so that `counts` does not grow with the number of past clients."""
    if count := counts.get(client, 0) - amount:
        counts[client] = count
    else:
        counts.pop(client, None)


class FairQueue:
    """Grants a slot to the lowest load first, and only to a client that holds fewer slots than are free.

    So one client holds at most half of the slots, and a second one half of the rest.
    """

    def __init__(self, capacity: int, max_delay: float | None) -> None:
        """With a `max_delay` of None, nothing is rejected."""
        self.capacity = capacity
        self._max_delay = max_delay
        self._backlog: Backlog[_Waiter] = Backlog()
        self._running_counts: Counter[str] = Counter()
        self.running_count = 0
        self._grant_interval = 0.0
        """The moving average of the seconds between grants while entries wait."""
        self._grant_time = -math.inf
        self._is_turn_of_oldest = False

    @property
    def waiting_count(self) -> int:
        return self._backlog.length

    def is_full(self, ticket: Ticket) -> bool:
        """Return whether `acquire` would fail at once, because the wait would be likely to time out."""
        if self._max_delay is None or self.has_slot(ticket.client):
            return False
        level, now = get_level(ticket.load), time.monotonic()
        is_delayed = self._backlog.find_overdue(now - self._max_delay / 2, level) is not None
        # The interval says nothing about a level of which no entry has waited through the last grant.
        if self._backlog.find_overdue(self._grant_time, level) is not None:
            is_delayed |= self._backlog.get_weight(level) * self._grant_interval > self._max_delay / 2
        return is_delayed or self._backlog.is_full(level, now)

    @contextlib.asynccontextmanager
    async def acquire(self, ticket: Ticket) -> AsyncIterator[None]:
        """Raises `OverloadedError` at once if the backlog is full, or after `max_delay` seconds."""
        await self.take_slot(ticket)
        try:
            yield
        finally:
            self.release_slot(ticket.client)

    async def take_slot(self, ticket: Ticket) -> None:
        """`acquire` for a caller that calls `release_slot` itself."""
        if self.has_slot(ticket.client):
            self._take_slot(ticket.client)
        else:
            await self._wait_for_slot(ticket)

    async def _wait_for_slot(self, ticket: Ticket) -> None:
        if self.is_full(ticket):
            raise OverloadedError
        loop, level = asyncio.get_running_loop(), get_level(ticket.load)
        grant: asyncio.Future[None] = loop.create_future()
        entry = Entry((ticket.client, grant), level, level, time.monotonic())
        self._backlog.add(entry)
        try:
            async with asyncio.timeout(self._max_delay):
                await grant
        except BaseException as error:
            if entry in self._backlog:
                self._backlog.remove(entry)
            else:
                self.release_slot(ticket.client)
            if isinstance(error, TimeoutError):
                raise OverloadedError from None
            raise

    def has_slot(self, client: str) -> bool:
        return self._running_counts.get(client, 0) < self.capacity - self.running_count

    def _take_slot(self, client: str) -> None:
        self.running_count += 1
        self._running_counts[client] = self._running_counts.get(client, 0) + 1

    def release_slot(self, client: str) -> None:
        self.running_count -= 1
        decrement_count(self._running_counts, client)
        while self._backlog.length and self.running_count < self.capacity:
            oldest = self._is_turn_of_oldest and self._backlog.find_overdue(
                time.monotonic() - STARVATION_SECONDS
            )
            for entry in chain([oldest] if oldest else [], self._backlog):
                client, grant = entry.item
                if self.has_slot(client) and not grant.done():
                    break
            else:
                return
            self._backlog.remove(entry)
            self._take_slot(client)
            grant.set_result(None)
            self._is_turn_of_oldest = not self._is_turn_of_oldest
            self._record_grant(entry.arrival_time)

    def _record_grant(self, arrival_time: float) -> None:
        now = time.monotonic()
        interval = now - max(self._grant_time, arrival_time)
        weight = 1.0 if arrival_time > self._grant_time else INTERVAL_SAMPLE_WEIGHT
        self._grant_interval += weight * (interval - self._grant_interval)
        self._grant_time = now
