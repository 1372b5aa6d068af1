"""Leader election by compare-and-swap.

Timers decide only when to take over. Safety comes from the fence: each write of a leader is conditional
on the leader record, which every takeover changes. So no clock, pause or partition can give two writers.
"""

import asyncio
import contextlib
import itertools
import logging
import random
import time
from collections.abc import Awaitable, Callable, Mapping

import msgspec

from chainfill.metastore.store import FORMAT_VERSION_KEY, MetadataStore, MetadataUnavailableError
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.protocol_version import PROTOCOL_VERSION

logger = logging.getLogger(__name__)

ELECTION_PREFIX = "election/"
LEADER_KEY = ELECTION_PREFIX + "leader"
HEARTBEAT_KEY = ELECTION_PREFIX + "heartbeat"

HEARTBEAT_INTERVAL_SECONDS = 0.25
RETRY_INTERVAL_SECONDS = 0.1
TAKEOVER_SECONDS = 1.5
RECOVERY_SECONDS = 0.6
"""After an outage of the store, the time that the leader gets for its next heartbeat."""
WATCH_SECONDS = 5.0
MAX_POLL_BACKOFF_SECONDS = 16
RENEWAL_TIMEOUT_SECONDS = 3.0


class NotLeaderError(ChainfillError):
    """The leadership behind a write has ended."""


class Leader(msgspec.Struct, frozen=True):
    node: str
    term: int
    tls_url: str = ""
    """chainfill 0.1.0 requires a field `url`, so its processes can neither follow nor replace this leader."""
    protocol_version: int = 1
    has_resigned: bool = False


_leader_decoder = msgspec.json.Decoder(Leader)


class Leadership:
    def __init__(self, store: MetadataStore, leader: Leader) -> None:
        self.term = leader.term
        self.conditions: Mapping[str, bytes] = {LEADER_KEY: msgspec.json.encode(leader)}
        """The fence: every transaction of the leader includes these conditions."""
        self.has_ended = False
        self._store = store
        self._leader = leader

    async def maintain(self) -> None:
        """Send heartbeats. Return when another leader has taken over or the store stays unavailable."""
        renewal_time = time.monotonic()
        try:
            for count in itertools.count():
                try:
                    heartbeat = f"{self.term}.{count}".encode()
                    if not await self._store.transact(self.conditions, {HEARTBEAT_KEY: heartbeat}):
                        return
                except MetadataUnavailableError as error:
                    if time.monotonic() - renewal_time > RENEWAL_TIMEOUT_SECONDS:
                        logger.warning("Cannot renew the leadership of term %d: %s", self.term, error)
                        return
                    await asyncio.sleep(RETRY_INTERVAL_SECONDS)
                else:
                    renewal_time = time.monotonic()
                    await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)
        finally:
            self.has_ended = True

    async def resign(self) -> None:
        """Let a standby take over at once. If the store is unavailable, it takes over after the timeout."""
        self.has_ended = True
        record = msgspec.json.encode(msgspec.structs.replace(self._leader, has_resigned=True))
        with contextlib.suppress(MetadataUnavailableError, TimeoutError):
            async with asyncio.timeout(TAKEOVER_SECONDS):
                await self._store.transact(self.conditions, {LEADER_KEY: record})


def encode_resignation(record: bytes | None) -> bytes:
    """Return a record that ends the leadership of `record`, and that chainfill 0.1.0 cannot take over."""
    leader = Leader("", 0) if record is None else _leader_decoder.decode(record)
    return msgspec.json.encode(msgspec.structs.replace(leader, has_resigned=True))


async def get_leader(store: MetadataStore) -> Leader | None:
    """Return the last elected leader, which may have died since."""
    return _parse_leader(await store.get(LEADER_KEY))


async def is_obsolete_leader(store: MetadataStore, leader: Leader) -> bool:
    """A running standby can still be elected in a store that it cannot read.

    Each format from 3 on was introduced with the protocol version of the same number.
    """
    version = await store.get(FORMAT_VERSION_KEY) or b""
    return version.isdigit() and int(version) > max(2, leader.protocol_version)


def _parse_leader(record: bytes | None) -> Leader | None:
    leader = None if record is None else _leader_decoder.decode(record)
    return None if leader is None or leader.has_resigned else leader


async def wait_for_leader(
    store: MetadataStore, previous: Leader | None, wait_before_read: Callable[[], Awaitable[None]]
) -> Leader:
    """Return the first leader of a later term. It is also polled for, since a watch can be silently stale."""
    after_term = previous.term if previous else 0
    successor: asyncio.Future[Leader] = asyncio.get_running_loop().create_future()

    def accept_leader(leader: Leader | None) -> bool:
        if leader and leader.term > after_term and not successor.done():
            successor.set_result(leader)
        return successor.done()

    async def poll_leader() -> None:
        # The retries of many workers, each with its TLS handshakes, can keep an overloaded etcd down.
        backoff = 1
        while True:
            await wait_before_read()
            try:
                leader = await get_leader(store)
                if not accept_leader(leader) and leader not in (None, previous):
                    logger.error("The metadata store has lost the election of term %d", after_term)
                    await store.replace_store_id()
                backoff = 1
            except MetadataUnavailableError:
                backoff = min(2 * backoff, MAX_POLL_BACKOFF_SECONDS)
                await asyncio.sleep(random.uniform(0, backoff))

    async def watch_leader() -> None:
        while not successor.done():
            await store.wait_for_value(
                LEADER_KEY, lambda record: accept_leader(_parse_leader(record)), WATCH_SECONDS
            )

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(poll_leader()), group.create_task(watch_leader())]
        await successor
        for task in tasks:
            task.cancel()
    return successor.result()


async def acquire_leadership(store: MetadataStore, node: str, url: str) -> Leadership:
    """Wait until the leader is absent, silent, obsolete or an earlier process of `node`, and take over."""
    observed: dict[str, bytes] = {}
    takeover_time = time.monotonic() + TAKEOVER_SECONDS
    while True:
        start_time = time.monotonic()
        try:
            items = dict(await store.get_prefix(ELECTION_PREFIX))
            now = time.monotonic()
            if items != observed:
                observed, takeover_time = items, now + TAKEOVER_SECONDS
            elif now - start_time > RECOVERY_SECONDS / 2:
                takeover_time = max(takeover_time, now + RECOVERY_SECONDS)
            previous = _leader_decoder.decode(items[LEADER_KEY]) if LEADER_KEY in items else None
            is_obsolete = previous is not None and await is_obsolete_leader(store, previous)
            if (
                previous is None
                or previous.has_resigned
                or previous.node == node
                or now >= takeover_time
                or is_obsolete
            ):
                term = previous.term + 1 if previous else 1
                leadership = Leadership(store, Leader(node, term, url, PROTOCOL_VERSION))
                # An obsolete leader keeps sending heartbeats, which could defeat every attempt.
                keys = [LEADER_KEY] if is_obsolete else [LEADER_KEY, HEARTBEAT_KEY]
                conditions = {key: items.get(key) for key in keys}
                if await store.transact(conditions, leadership.conditions):
                    return leadership
        except MetadataUnavailableError:
            takeover_time = max(takeover_time, time.monotonic() + RECOVERY_SECONDS)
        remaining_seconds = max(takeover_time - time.monotonic(), RETRY_INTERVAL_SECONDS / 2)
        await asyncio.sleep(min(HEARTBEAT_INTERVAL_SECONDS, remaining_seconds))
