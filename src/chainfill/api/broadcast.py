"""Serves the streams that have caught up from one task, so that a block wakes none of their own.

It handles only a chain that grows under one definition. At any other change it releases its members, and
each continues from its own cursor. journal/stream-broadcast.md has the measurements.
"""

import asyncio
import contextlib
import contextvars
import time
from collections import deque
from collections.abc import Hashable
from dataclasses import dataclass
from typing import Protocol

from chainfill.api.live_feed import (
    HEARTBEAT_SECONDS,
    MAX_SHARED_BLOCKS,
    WAKES_PER_ITERATION,
    LiveFeed,
    SharedRead,
)
from chainfill.metastore.snapshot import Snapshot
from chainfill.query.errors import QueryError
from chainfill.query.filter_index import FilterIndex
from chainfill.query.filters import EventFilter
from chainfill.query.positions import ScanRange
from chainfill.query.snapshots import ChainReader
from chainfill.query.transactions.scans import find_joinable_block, needs_transactions
from chainfill.runtime.fairness.accounts import charge_cpu, start_next_message
from chainfill.runtime.fairness.cpu_scheduler import TIME_SLICE_SECONDS
from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task

MAX_PROMPT_MEMBERS = 256
"""A larger group gets `finalized` messages with the next heartbeat, which saves a write for each member."""
MAX_FIELD_DELAY_SECONDS = 2.0
"""Then the members read by themselves, which has the leader fetch the transaction fields that they lack."""
STATUS_SECONDS = 0.8 * HEARTBEAT_SECONDS
STATUS_PAUSE_SECONDS = 0.001
"""Between slices of status messages, while those would still be sent within `STATUS_SECONDS`. A loop that is
never idle starves its threads of the GIL, and each step of reading the commit log waits for a slice."""


class Subscriber(Protocol):
    """The methods that send return False if the subscriber has to go on by itself."""

    def skip_blocks(self, snapshot: Snapshot, last_block: int) -> None:
        """Move the cursor through `last_block`, over blocks that have no matching event."""

    def send_events(self, snapshot: Snapshot, scan_range: ScanRange, shared: SharedRead) -> bool: ...

    def send_status(self, snapshot: Snapshot) -> bool: ...


@dataclass(eq=False, slots=True)
class _Member:
    subscriber: Subscriber
    filter_key: Hashable
    context: contextvars.Context
    """Has the account that is charged."""
    release: asyncio.Future[None]
    uncharged_seconds: float = 0.0


def get_history_version(reader: ChainReader) -> Hashable | None:
    """Return a value that stays equal while blocks are only appended, or None while some are wrong."""
    state = reader.replica.state
    if state.list_incomplete_ranges():
        return None
    definition_keys = tuple(definition.cache_key for definition in state.query_definitions)
    return state, state.feed.log_id, state.feed.epoch, definition_keys, reader.has_current_config


def get_last_block(reader: ChainReader, snapshot: Snapshot, finalized_only: bool) -> int | None:
    return snapshot.finalized_block if finalized_only else reader.get_confirmed_block(snapshot)


class _Group:
    def __init__(
        self,
        reader: ChainReader,
        feed: LiveFeed,
        snapshot: Snapshot,
        last_block: int,
        finalized_only: bool,
        is_joined: bool,
    ) -> None:
        self.history_version = get_history_version(reader)
        self.last_block = last_block
        """The block through which a new member must have its events."""
        self.is_closed = False
        self._reader = reader
        self._feed = feed
        self._finalized_only = finalized_only
        self._is_joined = is_joined
        self._snapshot, self._complete_block = snapshot, last_block
        """Every member has its events through that block, although its cursor may not have moved yet."""
        self._members: dict[Hashable, set[_Member]] = {}
        self._member_count = 0
        self._index = FilterIndex()
        self._status_queue: deque[_Member] = deque()
        self._slice_start = self._charge_time = 0.0

    def add_member(self, member: _Member, event_filter: EventFilter) -> None:
        if member.filter_key not in self._members:
            self._members[member.filter_key] = set()
            self._index.add_filter(member.filter_key, event_filter)
        self._members[member.filter_key].add(member)
        self._member_count += 1

    def remove_member(self, member: _Member) -> None:
        members = self._members[member.filter_key]
        members.remove(member)
        self._member_count -= 1
        if not members:
            del self._members[member.filter_key]
            self._index.remove_filter(member.filter_key)

    def _list_members(self) -> list[_Member]:
        return [member for members in self._members.values() for member in members]

    def _release_member(self, member: _Member) -> None:
        if not member.release.done():
            member.subscriber.skip_blocks(self._snapshot, self._complete_block)
            member.release.set_result(None)

    def _start_slice(self) -> bool:
        """Return whether the members' cursors are still valid."""
        self._slice_start = self._charge_time = time.thread_time()
        return not self._feed.is_closed and get_history_version(self._reader) == self.history_version

    def _charge_member(self, member: _Member) -> bool:
        """Return whether the time slice has ended."""
        previous_time, self._charge_time = self._charge_time, time.thread_time()
        member.uncharged_seconds += self._charge_time - previous_time
        if member.uncharged_seconds >= TIME_SLICE_SECONDS:
            member.context.run(charge_cpu, member.uncharged_seconds)
            member.context.run(start_next_message)
            member.uncharged_seconds = 0.0
        return self._charge_time - self._slice_start >= TIME_SLICE_SECONDS

    async def _send_blocks(self, snapshot: Snapshot, last_block: int) -> bool:
        """Return False if some members may lack their events."""
        scan_range = ScanRange(self._complete_block + 1, last_block)
        if last_block - scan_range.first_block >= MAX_SHARED_BLOCKS:
            return False
        self.last_block = last_block
        shared = await self._feed.read_shared(snapshot, scan_range, self._is_joined)
        if shared.resume is not None or not self._start_slice():
            return False
        keys = self._index.find_candidates(shared.logs)
        for member in [member for key in keys for member in self._members[key]]:
            if member.release.done():
                continue
            if not self._reader.replica.is_confirmed(last_block):
                return False
            if not member.context.run(member.subscriber.send_events, snapshot, scan_range, shared):
                self._release_member(member)
            if self._charge_member(member):
                await asyncio.sleep(0)
                if not self._start_slice():
                    return False
        self._snapshot, self._complete_block = snapshot, last_block
        return True

    def _send_status_slice(self, snapshot: Snapshot) -> None:
        while self._status_queue:
            if (member := self._status_queue.popleft()).release.done():
                continue
            member.subscriber.skip_blocks(snapshot, self._complete_block)
            if not member.context.run(member.subscriber.send_status, snapshot):
                self._release_member(member)
            if self._charge_member(member):
                return

    async def _follow_chain(self) -> None:
        """New events go first. Status messages use the time between blocks, and a slice after each."""
        sent_version: Hashable = None
        start_time, member_count, progress_time = 0.0, 0, time.monotonic()
        while self._members and self._start_slice():
            version, snapshot = self._feed.version, self._reader.get_active_snapshot()
            assert snapshot is not None
            last_block = get_last_block(self._reader, snapshot, self._finalized_only)
            if last_block is not None and last_block > self._complete_block and self._is_joined:
                last_block = find_joinable_block(snapshot, self._complete_block + 1, last_block)
                if last_block > self._complete_block:
                    progress_time = time.monotonic()
                elif time.monotonic() > progress_time + MAX_FIELD_DELAY_SECONDS:
                    return
            else:
                progress_time = time.monotonic()
            if last_block is None or last_block <= self._complete_block:
                self._snapshot = snapshot
            elif not (await self._send_blocks(snapshot, last_block) and self._start_slice()):
                return
            status_version = self._get_status_version(version)
            if not self._status_queue and sent_version != status_version:
                self._status_queue.extend(self._list_members())
                sent_version, start_time, member_count = (
                    status_version,
                    time.monotonic(),
                    len(self._status_queue),
                )
            self._send_status_slice(snapshot)
            if self._status_queue:
                due_time = start_time + STATUS_SECONDS * (1 - len(self._status_queue) / member_count)
                is_early = time.monotonic() < due_time and version == self._feed.version
                await asyncio.sleep(STATUS_PAUSE_SECONDS if is_early else 0)
            else:
                await (
                    asyncio.sleep(0)
                    if sent_version != status_version
                    else self._feed.wait_for_update(version)
                )

    def _get_status_version(self, feed_version: int) -> Hashable:
        """Return a value that changes when the members should get their status messages."""
        feed = self._feed
        if self._member_count <= MAX_PROMPT_MEMBERS:
            return feed_version
        return feed.heartbeat_count, feed.is_stale, feed.is_block_stale(self._complete_block)

    async def run(self) -> None:
        try:
            with contextlib.suppress(QueryError):
                await self._follow_chain()
        finally:
            self.is_closed = True
            for count, member in enumerate(self._list_members(), 1):
                self._release_member(member)
                if count % WAKES_PER_ITERATION == 0:
                    await asyncio.sleep(0)


class Broadcaster:
    def __init__(self, reader: ChainReader, feed: LiveFeed) -> None:
        self._reader = reader
        self._feed = feed
        self._groups: dict[tuple[bool, bool], _Group] = {}
        """By whether the members get only finalized events, and whether they get transaction fields."""
        self._boundary = FaultBoundary(f"The broadcast of chain {reader.configured_definition.name}")

    async def serve_subscriber(
        self,
        subscriber: Subscriber,
        filter_key: Hashable,
        event_filter: EventFilter,
        complete_block: int,
        finalized_only: bool,
    ) -> bool:
        """Serve `subscriber` for as long as possible. Return False at once if it is not in step.

        Its cursor must be at the end of `complete_block`, and valid in the current history version.
        """
        reader, snapshot = self._reader, self._reader.get_active_snapshot()
        if snapshot is None or snapshot.definition.cache_key != event_filter.definition.cache_key:
            return False
        key = finalized_only, needs_transactions(event_filter)
        group = self._groups.get(key)
        if group is None or group.is_closed:
            if complete_block != get_last_block(reader, snapshot, finalized_only):
                return False
            group = _Group(reader, self._feed, snapshot, complete_block, *key)
            self._groups[key] = group
            spawn_task(group.run(), self._boundary, contextvars.Context())
        if (group.last_block, group.history_version) != (complete_block, get_history_version(reader)):
            return False
        release = asyncio.get_running_loop().create_future()
        member = _Member(subscriber, filter_key, contextvars.copy_context(), release)
        group.add_member(member, event_filter)
        try:
            await release
        finally:
            group.remove_member(member)
            charge_cpu(member.uncharged_seconds)
        return True
