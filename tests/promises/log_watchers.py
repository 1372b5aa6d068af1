"""Clients of /rpc that keep a copy of the swaps of many pools, by a filter or a subscription."""

import asyncio
import time

from tests.promises.history import ConsumerCopy

POLL_INTERVAL_SECONDS = 0.3
SOURCE, EVENT = "V3Pool", "Swap"
"""Every variant of the config has them."""
MAX_ADDRESS_COUNT = 60
FIRST_BLOCK = 19_500
"""The pools are older, and the simulator's history ends soon after it."""


class LogWatcher:
    """Stays on one server. After `filter not found` or a closed connection it starts with an empty copy."""

    kind = ""

    def __init__(self, client, server, addresses):
        self._client = client
        self._server = server
        self._rows = []
        self.request = {"address": addresses, "event": EVENT, "from_block": FIRST_BLOCK}

    def __str__(self):
        return f"{self.kind} on server {self._server}"

    @property
    def last_block(self):
        return self._rows[-1][0] if self._rows else -1

    def create_copy(self, operation, config_version):
        """A subscription may have received only a part of its last block."""
        to_block = self.last_block - 1
        rows = [row for row in self._rows if row[0] <= to_block]
        return ConsumerCopy(
            str(self), operation, time.time(), "rpc", self.request, to_block, config_version, rows
        )

    def _apply_changes(self, exchange):
        self._rows = self._rows[: len(self._rows) - len(exchange.removed_rows)] + exchange.rows

    async def run(self):
        while True:
            self._rows = []
            if log_filter := await self._client.build_log_filter(self._server, self.request, SOURCE):
                log_filter["fromBlock"] = hex(FIRST_BLOCK)
                await self._follow_logs(log_filter, next(self._client.sessions))
            await asyncio.sleep(POLL_INTERVAL_SECONDS)


class FilterWatcher(LogWatcher):
    kind = "log filter"

    async def _follow_logs(self, log_filter, session):
        client, arguments = self._client, (self._server, self.request, session)
        filter_id = await client.create_filter(*arguments, log_filter)
        while filter_id and not (poll := await client.poll_filter(*arguments, filter_id)).is_filter_lost:
            if poll.is_answered:
                self._apply_changes(poll)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)


class SubscriptionWatcher(LogWatcher):
    kind = "log subscription"

    async def _follow_logs(self, log_filter, session):
        await self._client.read_subscription(
            self._server, self.request, session, log_filter, self._apply_changes
        )


async def create_log_watchers(client, control):
    """One of each kind on each server, for the pools with the most recent swaps before `FIRST_BLOCK`."""
    events = (await control.get("/events", from_block=FIRST_BLOCK - 3_000, to_block=FIRST_BLOCK - 1))[
        "events"
    ]
    addresses = dict.fromkeys(event["address"] for event in reversed(events) if event["source"] == SOURCE)
    return [
        watcher_class(client, server, list(addresses)[:MAX_ADDRESS_COUNT])
        for watcher_class in (FilterWatcher, SubscriptionWatcher)
        for server in range(len(client.api_urls))
    ]
