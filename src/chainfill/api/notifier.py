"""Tells each stream and subscription of a chain about rollbacks and staleness, whatever its own task awaits.

That task may wait for a time slice, a lookup slot or a read, for as long as an overload lasts. This one waits
for none of them. journal/bug-overload-delays-rollbacks.md has the measurements.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Hashable, Iterator

from chainfill.api.broadcast import get_history_version
from chainfill.api.live_feed import CHECK_INTERVAL_SECONDS, LiveFeed
from chainfill.query.snapshots import ChainReader
from chainfill.runtime.fairness.cpu_scheduler import TIME_SLICE_SECONDS

MAX_SLICE_SECONDS = 0.2
CHANGE_SLICE_FACTOR = 4.0
HEARTBEAT_SLICE_FACTOR = 1.0
"""A slice lasts this many times as long as the other work before it, which sets its share of a busy loop."""

Listener = Callable[[bool], None]
"""Its argument is True after a change of the events or of their staleness, and False at a heartbeat."""


class Notifier:
    def __init__(self, reader: ChainReader, feed: LiveFeed) -> None:
        self._reader = reader
        self._feed = feed
        self._listeners: dict[Listener, None] = {}
        self._has_listeners = asyncio.Event()

    @contextlib.contextmanager
    def add_listener(self, listener: Listener) -> Iterator[None]:
        self._listeners[listener] = None
        self._has_listeners.set()
        try:
            yield
        finally:
            del self._listeners[listener]
            if not self._listeners:
                self._has_listeners.clear()

    async def run(self) -> None:
        notified_version: Hashable = None
        heartbeat_count = -1
        while await self._has_listeners.wait():
            version = self._get_version()
            if version == notified_version and heartbeat_count == self._feed.heartbeat_count:
                await self._reader.replica.wait_for_change(CHECK_INTERVAL_SECONDS)
                continue
            has_changed = version != notified_version
            notified_version, heartbeat_count = version, self._feed.heartbeat_count
            await self._call_listeners(version, has_changed)

    def _get_version(self) -> Hashable:
        return get_history_version(self._reader), self._reader.replica.state.feed.epoch, self._feed.is_stale

    async def _call_listeners(self, version: Hashable, has_changed: bool) -> None:
        """A change ends the calls for a heartbeat. Those for a change go on, so that all get their turn."""
        factor = CHANGE_SLICE_FACTOR if has_changed else HEARTBEAT_SLICE_FACTOR
        end_time = time.monotonic() + TIME_SLICE_SECONDS
        for listener in list(self._listeners):
            if listener in self._listeners:
                listener(has_changed)
            if (pause_time := time.monotonic()) >= end_time:
                await asyncio.sleep(0)
                if not has_changed and version != self._get_version():
                    return
                now = time.monotonic()
                end_time = now + min(max(factor * (now - pause_time), TIME_SLICE_SECONDS), MAX_SLICE_SECONDS)
