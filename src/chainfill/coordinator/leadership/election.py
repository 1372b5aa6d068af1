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
from chainfill.coordinator.leadership.placement import ChainGroup, Placement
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
MAX_ROUND_SECONDS = 10.0
"""Without a lease the calls for the head go on, until a heartbeat fails or a round takes this long."""
MAX_PAUSE_SECONDS = 3.0
"""A leader takes time without calls for the silence of its endpoints, so a longer pause is a lapse."""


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
        self._tick_time = self._round_time = time.monotonic()

    async def run(self, store: MetadataStore) -> None:
        """Run until cancelled."""
        detector = asyncio.create_task(self._detect_lapses())
        try:
            await self._run_rounds(store)
        finally:
            detector.cancel()

    async def _detect_lapses(self) -> None:
        while True:
            now = time.monotonic()
            if now - self._tick_time > MAX_PAUSE_SECONDS or now - self._round_time > MAX_ROUND_SECONDS:
                self._record_lapse("this process was paused, or the metadata store does not answer")
            self._tick_time = now
            await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)

    def _record_lapse(self, cause: str) -> None:
        if (view := self._view).release_fence and not view.has_lapsed:
            logger.warning("Cannot send heartbeats, so this node's chains wait: %s", cause)
            self._publish_view(dataclasses.replace(view, has_lapsed=True, lapse_count=view.lapse_count + 1))

    async def _run_rounds(self, store: MetadataStore) -> None:
        while True:
            try:
                await self._run_round(store)
            except MetadataUnavailableError as error:
                if self._view.is_outdated(time.monotonic()):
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
        start_time = time.monotonic()
        member = self._build_heartbeat(start_time)
        heartbeat = {MEMBER_PREFIX + member.name: msgspec.msgpack.encode(member)}
        if not await store.transact({LEADER_KEY: fence}, heartbeat):
            logger.warning("A coordinator of another release has been elected")
            self._publish_view(ClusterView())
            return
        heartbeat_seconds = time.monotonic() - start_time
        items = dict(await store.get_prefix(ELECTION_PREFIX))
        members = [decode_member(value) for key, value in items.items() if key.startswith(MEMBER_PREFIX)]
        self._placement.observe_members(members, time.monotonic(), heartbeat_seconds)
        table = await self._update_table(store, fence, items)
        self._round_time = time.monotonic()
        self._publish_view(
            ClusterView(
                fence,
                table,
                members,
                heartbeat_seconds,
                self._view.account_shares,
                start_time,
                start_time + member.lease_seconds,
                lapse_count=self._view.lapse_count,
            )
        )
        await self._shares.update_shares(store, items.get(SHARES_KEY), members, self._publish_shares)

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

    def _build_heartbeat(self, now: float) -> Member:
        self._blocked_round_count = 0 if self._has_responded.is_set() else self._blocked_round_count + 1
        if self._blocked_round_count == MAX_BLOCKED_ROUNDS:
            logger.error("The event loop is blocked, so other coordinators may take over its chains")
        self._has_responded.clear()
        self._main_loop.call_soon_threadsafe(self._has_responded.set)
        self._member = replace(
            self._member,
            heartbeat_count=self._member.heartbeat_count + 1,
            is_blocked=self._blocked_round_count >= MAX_BLOCKED_ROUNDS,
            status=self.status,
            # If the reply is lost, this member still relies on the previous lease.
            lease_seconds=max(self._placement.get_takeover_seconds(), self._view.lease_end_time - now),
        )
        return self._member

    async def _update_table(self, store: MetadataStore, fence: bytes, items: dict[str, bytes]) -> LeaderTable:
        record = items.get(TABLE_KEY)
        table = (
            self._view.table if record == self._table_record and self._view.members else decode_table(record)
        )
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
                record, table = puts[TABLE_KEY], proposal
                for name in silent_names:
                    logger.warning("The coordinator %s sends no heartbeats, and leads no chain now", name)
        self._table_record = record
        return table

    def _publish_shares(self, shares: dict[str, float]) -> None:
        self._publish_view(dataclasses.replace(self._view, account_shares=shares))

    def _publish_view(self, view: ClusterView) -> None:
        self._view = view
        self._main_loop.call_soon_threadsafe(self._on_view, view)
