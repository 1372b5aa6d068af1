"""Wakes a chain's subscribers, and reads each new block once for all of them."""

import asyncio
import math
import time
from collections import OrderedDict, deque
from collections.abc import Hashable, Sized
from dataclasses import dataclass, field
from typing import Any, Generic, NamedTuple, TypeVar

from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.logs import LogBatch
from chainfill.query.filters import build_event_filter
from chainfill.query.positions import Position, ScanRange
from chainfill.query.scan.scanner import Scanner
from chainfill.query.snapshots import ChainReader
from chainfill.query.transactions.scans import join_page

HEARTBEAT_SECONDS = 1.0
CHECK_INTERVAL_SECONDS = 0.1
STALE_GRACE_SECONDS = 0.4
"""The confirmation of a new block or branch may follow it by a commit. An expired one gets no grace."""
MAX_SHARED_BLOCKS = 128
MAX_SHARED_ROWS = 10_000
RETAINED_READS = 8
MAX_RENDERED_BYTES = 8 << 20
"""Of one read. Further filters are rendered for each subscriber."""
RENDERED_ENTRY_BYTES = 256
WAKES_PER_ITERATION = 16
"""Waking all subscribers at once would hold up the lookups for as long as the whole fan-out takes."""


ContentT = TypeVar("ContentT", bound=Sized)
"""Its length is in bytes."""


class RenderedEvents(NamedTuple, Generic[ContentT]):
    content: ContentT
    resume: Position | None
    is_truncated: bool
    """`content` has fewer logs than were read."""


@dataclass
class SharedRead:
    """The unfiltered events of the newest blocks."""

    logs: LogBatch
    resume: Position | None
    rendered: dict[Hashable, RenderedEvents[Any]] = field(default_factory=dict)
    """JSON by filter and finalized block, so subscribers with equal filters share the work."""
    rendered_byte_count: int = 0

    def cache_events(self, key: Hashable, events: RenderedEvents[Any]) -> None:
        if self.rendered_byte_count < MAX_RENDERED_BYTES:
            self.rendered[key] = events
            self.rendered_byte_count += len(events.content) + RENDERED_ENTRY_BYTES


class LiveFeed:
    def __init__(self, reader: ChainReader, scanner: Scanner) -> None:
        self._reader = reader
        self._scanner = scanner
        self._reads: OrderedDict[tuple[object, ...], asyncio.Task[SharedRead]] = OrderedDict()
        self._waiters: deque[asyncio.Future[None]] = deque()
        self.version = 0
        """Rises when subscribers have something to send."""
        self.heartbeat_count = 0
        self._heartbeat_time = time.monotonic()
        self.is_closed = False
        self._confirmation_time = -math.inf
        self._expiry_time = math.inf
        """Of the confirmation that the watermark had at `_confirmation_time`, if it had one."""

    @property
    def is_stale(self) -> bool:
        """Computed on each use, because a subscriber may run first after a start or a pause."""
        end_time = min(self._confirmation_time + STALE_GRACE_SECONDS, self._expiry_time)
        return time.monotonic() > end_time and not self._is_confirmed()

    def is_block_stale(self, block_number: int) -> bool:
        """A subscriber keeps its blocks if the watermark falls because of blocks below its range."""
        watermark = self._get_watermark()
        is_above_watermark = watermark is None or block_number > watermark
        return self.is_stale or (is_above_watermark and not self._reader.replica.is_confirmed(block_number))

    def _get_watermark(self) -> int | None:
        """Each subscriber asks at each step, and a snapshot is cached."""
        snapshot = self._reader.get_active_snapshot()
        return None if snapshot is None else snapshot.watermark

    def _is_confirmed(self) -> bool:
        replica = self._reader.replica
        # A resumed subscriber may have unfinalized blocks that an outdated replica does not know.
        if replica.get_read_age() >= MAX_REPORT_AGE_SECONDS:
            return False
        watermark = self._get_watermark()
        return watermark is None or replica.is_confirmed(watermark)

    def _get_fresh_seconds(self) -> float:
        """Return how long a confirmed watermark stays so at least, unless an entry arrives."""
        replica = self._reader.replica
        return MAX_REPORT_AGE_SECONDS - max(
            replica.get_read_age(), replica.get_report_age(replica.state.confirmation)
        )

    async def run(self) -> None:
        self.is_closed = False
        try:
            await self._announce_updates()
        finally:
            self.is_closed = True
            await self._wake_subscribers()

    async def wait_for_update(self, version: int) -> None:
        if version == self.version:
            waiter = asyncio.get_running_loop().create_future()
            self._waiters.append(waiter)
            await waiter

    async def _wake_subscribers(self) -> None:
        self.version += 1
        for count in range(1, len(self._waiters) + 1):
            if not (waiter := self._waiters.popleft()).cancelled():
                waiter.set_result(None)
            if count % WAKES_PER_ITERATION == 0 and not self.is_closed:
                await asyncio.sleep(0)
                self._count_heartbeat(time.monotonic())  # Under overload, this loop can take many seconds.

    def _count_heartbeat(self, now: float) -> None:
        if now - self._heartbeat_time >= HEARTBEAT_SECONDS - CHECK_INTERVAL_SECONDS:
            self._heartbeat_time = now
            self.heartbeat_count += 1

    async def _announce_updates(self) -> None:
        reader = self._reader
        previous_summary: object = None
        watermarks: list[int | None] = []
        watermark_sequence = -1
        while True:
            now, seconds = time.monotonic(), CHECK_INTERVAL_SECONDS
            if reader.replica.state.sequence == watermark_sequence and self._is_confirmed():
                seconds = max(
                    seconds, min(self._heartbeat_time + HEARTBEAT_SECONDS - now, self._get_fresh_seconds())
                )
                self._confirmation_time = now + seconds - CHECK_INTERVAL_SECONDS
            await reader.replica.wait_for_change(seconds)
            now, state = time.monotonic(), reader.replica.state
            self._confirmation_time = min(self._confirmation_time, now)
            if state.sequence != watermark_sequence:
                watermark_sequence = state.sequence
                watermarks = [state.get_watermark(definition) for definition in state.definitions]
            if self._is_confirmed():
                fresh_seconds = self._get_fresh_seconds()
                self._confirmation_time = now
                self._expiry_time = now + fresh_seconds if fresh_seconds > 0 else math.inf
            self._count_heartbeat(now)
            confirmed_block = state.confirmation.confirmed_block if state.confirmation else None
            summary = (
                watermarks,
                confirmed_block,
                confirmed_block is not None and reader.replica.is_confirmed(confirmed_block),
                state.feed.epoch,
                [timeline.ranges for timeline in state.derived.values()],
                state.finalized_block,
                self.is_stale,
                self.heartbeat_count,
            )
            if summary != previous_summary:
                previous_summary = summary
                await self._wake_subscribers()

    async def _read_range(self, snapshot: Snapshot, scan_range: ScanRange, is_joined: bool) -> SharedRead:
        event_filter = build_event_filter(snapshot.definition)
        async with self._reader.guard_reads():
            page = await self._scanner.read_page(
                snapshot, event_filter, scan_range, MAX_SHARED_ROWS, allows_short_page=True
            )
            if is_joined:
                page = await join_page(self._scanner, snapshot, page, allows_short_page=True)
        return SharedRead(*page)

    async def read_shared(self, snapshot: Snapshot, scan_range: ScanRange, is_joined: bool) -> SharedRead:
        """With `is_joined`, the logs have their transaction fields."""
        key = (snapshot.definition.cache_key, snapshot.feed_position.epoch, scan_range, is_joined)
        task = self._reads.get(key)
        if task is None or (task.done() and task.exception()):
            task = self._reads[key] = asyncio.create_task(self._read_range(snapshot, scan_range, is_joined))
            # Its waiters may all be cancelled before it fails.
            task.add_done_callback(lambda item: item.cancelled() or item.exception())
            if len(self._reads) > RETAINED_READS:
                self._reads.popitem(last=False)
        return task.result() if task.done() else await asyncio.shield(task)
