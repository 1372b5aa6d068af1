"""One coordinator's heartbeats, and its part in keeping the `LeaderTable`."""

import asyncio
import contextlib
import dataclasses
import logging
import math
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from chainfill.coordinator.leadership.account_shares import SHARES_KEY, ShareLedger
from chainfill.coordinator.leadership.placement import MAX_TAKEOVER_SECONDS, ChainGroup, Placement
from chainfill.metastore.batched_writes import MAX_KEY_COUNT
from chainfill.metastore.coordinators import (
    MEMBER_PREFIX,
    TABLE_KEY,
    LeaderTable,
    Member,
    MemberStatus,
    build_fence,
    decode_member,
    decode_table,
)
from chainfill.metastore.election import (
    ELECTION_PREFIX,
    HEARTBEAT_INTERVAL_SECONDS,
    LEADER_KEY,
    RENEWAL_TIMEOUT_SECONDS,
    RETRY_INTERVAL_SECONDS,
    acquire_leadership,
    parse_leader,
)
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError, get_key_range
from chainfill.runtime.protocol_version import PROTOCOL_VERSION

logger = logging.getLogger(__name__)

MAX_BLOCKED_ROUNDS = 12
"""Rounds are counted and not timed, so that a pause of the whole process is no blockage."""
RESIGN_TIMEOUT_SECONDS = 0.5
MAX_PAUSE_SECONDS = 3.0
"""A leader takes time without calls for the silence of its endpoints. So a longer pause of the process is
a lapse, and so is a longer time without a lease, in total since it has last had one for this long."""
HEARTBEATS_PER_LEASE = 3
"""At least. While one is overdue, further ones are sent beside it."""
LEASE_LATENCY_FACTOR = 4
"""A heartbeat asks for this multiple of the last one's latency or of an overdue one's age, at least."""


@dataclass(frozen=True)
class ClusterView:
    """Empty while another release has the store. It outlasts an outage of the store, unlike its lease."""

    release_fence: bytes = b""
    """The value of `LEADER_KEY`, which a leader of an earlier release would change."""
    table: LeaderTable = field(default_factory=LeaderTable)
    members: Sequence[Member] = ()
    heartbeat_seconds: float = 0.0
    """The duration of this member's last write."""
    account_shares: dict[str, float] = field(default_factory=dict)
    """By account, the share of its rate that this member may use."""
    renewal_time: float = -math.inf
    """When the last heartbeat that precedes `table` was sent."""
    lease_end_time: float = -math.inf
    """From then on the other members may take this one's chains without its knowledge."""
    has_lapsed: bool = False
    """Until the next renewal this member runs no chain. It then starts them anew, in the same terms."""
    lapse_count: int = 0

    def is_outdated(self, now: float) -> bool:
        return now - self.renewal_time > RENEWAL_TIMEOUT_SECONDS


def _decode_members(items: dict[str, bytes]) -> list[Member]:
    return [decode_member(value) for key, value in items.items() if key.startswith(MEMBER_PREFIX)]


class Election:
    """`run` has its own thread. The main loop only replaces the public attributes."""

    def __init__(self, member: Member, on_view: Callable[[ClusterView], None]) -> None:
        """`on_view` is called on the main loop."""
        self.status = MemberStatus()
        self.groups: Sequence[ChainGroup] = ()
        self._member = member
        self._on_view = on_view
        self._main_loop = asyncio.get_running_loop()
        self._placement = Placement(member.name)
        self._shares = ShareLedger(member.name)
        self._view = ClusterView()
        self._table_record: bytes | None = None
        self._has_responded = threading.Event()
        self._blocked_round_count = 0
        self._tick_time = self._suspension_time = time.monotonic()
        self._suspended_seconds = 0.0
        self._send_time = self._table_time = -math.inf
        """Of the last heartbeat, and when the view's table has arrived."""
        self._claim_end_time = -math.inf
        """The end of the last lease that a heartbeat has asked for."""
        self._overdue_time = math.inf
        """When the heartbeat of the running round was sent, until its reply."""

    async def run(self, store: MetadataStore) -> None:
        """Run until cancelled."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._detect_lapses())
            group.create_task(self._repeat_heartbeats(store, group))
            await self._run_rounds(store)

    async def _detect_lapses(self) -> None:
        while True:
            now = time.monotonic()
            if now - self._tick_time > MAX_PAUSE_SECONDS:
                self._record_lapse("this process was paused")
            elif self._is_suspension_long(now):
                self._record_lapse("the metadata store does not answer")
            self._tick_time = now
            await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)

    def _is_suspension_long(self, now: float) -> bool:
        return self._measure_suspension(now) > MAX_PAUSE_SECONDS

    def _measure_suspension(self, now: float) -> float:
        """Return the seconds without a lease, as `MAX_PAUSE_SECONDS` counts them."""
        end_time = max(self._view.lease_end_time, self._suspension_time)
        is_recent = min(now, end_time) - self._suspension_time < MAX_PAUSE_SECONDS
        return is_recent * self._suspended_seconds + max(0.0, now - end_time)

    async def _repeat_heartbeats(self, store: MetadataStore, group: asyncio.TaskGroup) -> None:
        """Keep the lease through a slow round. Only the rounds observe the peers, since they are serial."""

        async def send_heartbeat(fence: bytes) -> None:
            with contextlib.suppress(MetadataUnavailableError):
                await self._send_heartbeat(store, fence)

        while True:
            due_time = self._send_time + self._member.lease_seconds / HEARTBEATS_PER_LEASE
            if (delay := due_time - time.monotonic()) <= 0 and (fence := self._view.release_fence):
                group.create_task(send_heartbeat(fence))
            await asyncio.sleep(
                delay if 0 < delay < HEARTBEAT_INTERVAL_SECONDS else HEARTBEAT_INTERVAL_SECONDS
            )

    def _record_lapse(self, cause: str) -> None:
        if (view := self._view).release_fence and not view.has_lapsed:
            logger.warning("Cannot send heartbeats, so this node's chains wait: %s", cause)
            self._publish_view(dataclasses.replace(view, has_lapsed=True, lapse_count=view.lapse_count + 1))

    async def _run_rounds(self, store: MetadataStore) -> None:
        while True:
            try:
                await self._run_round(store)
            except MetadataUnavailableError as error:
                if self._view.is_outdated(now := time.monotonic()) and now >= self._view.lease_end_time:
                    self._record_lapse(str(error))
                await asyncio.sleep(RETRY_INTERVAL_SECONDS)
            else:
                await self._wait_for_next_round(store)

    def has_lapsed_since(self, lapse_count: int) -> bool:
        """Called on the main loop, whose own view may be older, as right after a pause of the process."""
        is_paused = time.monotonic() - self._tick_time > MAX_PAUSE_SECONDS
        return is_paused or self._view.lapse_count != lapse_count

    async def resign(self, store: MetadataStore) -> None:
        """Let the others take over at once. If the store is unavailable, they do after the timeout."""
        with contextlib.suppress(MetadataUnavailableError, TimeoutError):
            async with asyncio.timeout(RESIGN_TIMEOUT_SECONDS):
                await store.transact({}, {}, [get_key_range(MEMBER_PREFIX + self._member.name)])

    async def _wait_for_next_round(self, store: MetadataStore) -> None:
        if len(self._view.members) <= 1:
            await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS * bool(self._view.release_fence))
            return
        record, revision = self._table_record, self._view.table.revision
        await store.wait_for_value(
            TABLE_KEY,
            lambda value: value != record and decode_table(value).revision > revision,
            HEARTBEAT_INTERVAL_SECONDS,
        )

    async def _run_round(self, store: MetadataStore) -> None:
        fence = self._view.release_fence or await self._claim_store(store)
        start_time = self._overdue_time = time.monotonic()
        self._check_main_loop()
        try:
            items = await self._send_heartbeat(store, fence)
        finally:
            self._overdue_time = math.inf
        if items is None:
            return
        members, now = _decode_members(items), time.monotonic()
        self._placement.observe_members(members, now, now - start_time)
        await self._update_table(store, fence, items)
        await self._shares.update_shares(store, items.get(SHARES_KEY), members, self._publish_shares)

    async def _send_heartbeat(self, store: MetadataStore, fence: bytes) -> dict[str, bytes] | None:
        """Renew the lease, and return the items of the election. Return None if `fence` is outdated."""
        start_time = self._send_time = time.monotonic()
        member = self._build_heartbeat(start_time)
        heartbeat = {MEMBER_PREFIX + member.name: msgspec.msgpack.encode(member)}
        reply = await store.transact_and_read({LEADER_KEY: fence}, heartbeat, ELECTION_PREFIX)
        if reply is None:
            if self._view.release_fence in (fence, b""):
                logger.warning("A coordinator of another release has been elected")
                self._table_record = None
                self._publish_view(ClusterView())
            return None
        items, now = dict(reply), time.monotonic()
        if start_time < self._view.renewal_time:
            return items
        if self._is_suspension_long(now):
            self._record_lapse("the metadata store does not answer")
        if now > self._view.lease_end_time:
            is_restarted = self._view.has_lapsed or not self._view.release_fence
            self._suspended_seconds = 0.0 if is_restarted else self._measure_suspension(now)
            self._suspension_time = now
        lease_end_time = start_time + member.lease_seconds
        self._publish_view(
            dataclasses.replace(
                self._view,
                release_fence=fence,
                table=self._accept_table(items.get(TABLE_KEY), start_time),
                members=_decode_members(items),
                heartbeat_seconds=now - start_time,
                renewal_time=start_time,
                lease_end_time=lease_end_time,
                has_lapsed=self._view.has_lapsed and now >= lease_end_time,
            )
        )
        return items

    def _accept_table(self, record: bytes | None, read_time: float) -> LeaderTable:
        """Return the later one of the view's table and `record`, whose read has started at `read_time`."""
        if record == self._table_record:
            return self._view.table
        table = decode_table(record)
        if table.revision < self._view.table.revision and read_time < self._table_time:
            return self._view.table
        self._table_record, self._table_time = record, time.monotonic()
        return table

    async def _claim_store(self, store: MetadataStore) -> bytes:
        """Return the leader record of this release. Wait while a leader of another release is running."""

        async def read_record() -> bytes | None:
            leader = parse_leader(record := await store.get(LEADER_KEY))
            return record if leader is not None and leader.protocol_version == PROTOCOL_VERSION else None

        if (record := await read_record()) is not None:
            return record
        takeover = asyncio.create_task(
            acquire_leadership(store, self._member.node, self._member.url, shares_release=True)
        )
        try:
            while (record := await read_record()) is None:
                if takeover.done():
                    return takeover.result().conditions[LEADER_KEY]
                await asyncio.wait([takeover], timeout=RETRY_INTERVAL_SECONDS)
            return record
        finally:
            takeover.cancel()

    def _check_main_loop(self) -> None:
        self._blocked_round_count = 0 if self._has_responded.is_set() else self._blocked_round_count + 1
        if self._blocked_round_count == MAX_BLOCKED_ROUNDS:
            logger.error("The event loop is blocked, so other coordinators may take over its chains")
        self._has_responded.clear()
        self._main_loop.call_soon_threadsafe(self._has_responded.set)

    def _build_heartbeat(self, now: float) -> Member:
        latency = max(now - self._overdue_time, self._view.heartbeat_seconds)
        latency_seconds = min(LEASE_LATENCY_FACTOR * latency, MAX_TAKEOVER_SECONDS)
        self._member = replace(
            self._member,
            heartbeat_count=self._member.heartbeat_count + 1,
            is_blocked=self._blocked_round_count >= MAX_BLOCKED_ROUNDS,
            status=self.status,
            # This member may still rely on the lease of an earlier heartbeat.
            lease_seconds=max(
                self._placement.get_takeover_seconds(), latency_seconds, self._claim_end_time - now
            ),
        )
        self._claim_end_time = now + self._member.lease_seconds
        return self._member

    async def _update_table(self, store: MetadataStore, fence: bytes, items: dict[str, bytes]) -> None:
        record, table = self._table_record, self._view.table
        if record != items.get(TABLE_KEY):
            return  # A later heartbeat has overtaken this round's.
        leader, silent_names = parse_leader(fence), self._placement.list_silent_members()
        proposal = self._placement.decide_table(table, self.groups, leader.term - 1 if leader else 0)
        if proposal is not table or silent_names:
            puts = {TABLE_KEY: msgspec.msgpack.encode(proposal)}
            for key, assignment in proposal.chains.items():
                if assignment != table.chains.get(key):
                    puts |= build_fence(key, assignment.term)
            # Later rounds remove the members that don't fit into this transaction beside its two conditions.
            silent_names = silent_names[: MAX_KEY_COUNT - max(len(puts), 2)]
            # A member whose heartbeat has arrived meanwhile keeps its chains.
            silent = {MEMBER_PREFIX + name: items[MEMBER_PREFIX + name] for name in silent_names}
            conditions = {LEADER_KEY: fence, TABLE_KEY: record, **silent}
            if await store.transact(conditions, puts, list(map(get_key_range, silent))):
                table = self._accept_table(puts[TABLE_KEY], -math.inf)
                members = [member for member in self._view.members if member.name not in silent_names]
                self._publish_view(dataclasses.replace(self._view, table=table, members=members))
                for name in silent_names:
                    logger.warning("The coordinator %s sends no heartbeats, and leads no chain now", name)

    def _publish_shares(self, shares: dict[str, float]) -> None:
        self._publish_view(dataclasses.replace(self._view, account_shares=shares))

    def _publish_view(self, view: ClusterView) -> None:
        self._view = view
        self._main_loop.call_soon_threadsafe(self._on_view, view)
