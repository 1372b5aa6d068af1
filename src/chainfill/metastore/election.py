"""The fence of a leader's writes, and the record by which a release takes a store over from another.

Timers decide only when to take over. Safety comes from the fence: each write of a chain's leader is
conditional on the chain's term, and on `LEADER_KEY`. So no clock, pause or partition can give two writers.

Up to protocol version 3, `LEADER_KEY` named the one leader of all chains, which was fenced by it alone. Now
it changes only with the release, so a leader of such a release and the chains' leaders fence each other.
"""

import asyncio
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass

import msgspec

from chainfill.metastore.store import FORMAT_VERSION_KEY, MetadataStore, MetadataUnavailableError
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.protocol_version import PROTOCOL_VERSION

ELECTION_PREFIX = "election/"
LEADER_KEY = ELECTION_PREFIX + "leader"
HEARTBEAT_KEY = ELECTION_PREFIX + "heartbeat"
"""Of a leader up to protocol version 3."""

HEARTBEAT_INTERVAL_SECONDS = 0.25
RETRY_INTERVAL_SECONDS = 0.1
TAKEOVER_SECONDS = 1.5
RECOVERY_SECONDS = 0.6
"""After an outage of the store, the time that the leader gets for its next heartbeat."""
RENEWAL_TIMEOUT_SECONDS = 3.0
FIRST_PROTOCOL_VERSIONS = {b"3": 3, b"4": 4, b"5": 6, b"6": 7}
"""By format version, the lowest protocol version whose leader can read that format."""


class NotLeaderError(ChainfillError):
    """The leadership behind a write has ended."""


class Leader(msgspec.Struct, frozen=True):
    node: str
    term: int
    tls_url: str = ""
    """Protocol version 1 requires a field `url`, so it can neither follow nor replace this leader."""
    protocol_version: int = 1
    has_resigned: bool = False


_leader_decoder = msgspec.json.Decoder(Leader)


@dataclass
class Leadership:
    term: int
    conditions: Mapping[str, bytes]
    """The fence: every transaction of the leader includes these conditions."""
    has_ended: bool = False
    is_interrupted: Callable[[], bool] = lambda: False
    """Tells whether the leader has gone without its lease, so that what it has concluded since is void."""


def encode_resignation(record: bytes | None) -> bytes:
    """Return a record that ends the leadership of `record`, and that protocol version 1 cannot take over."""
    leader = Leader("", 0) if record is None else _leader_decoder.decode(record)
    return msgspec.json.encode(msgspec.structs.replace(leader, has_resigned=True))


async def get_leader(store: MetadataStore) -> Leader | None:
    """Return the node that has last taken the store over. It may have died since."""
    return parse_leader(await store.get(LEADER_KEY))


async def is_obsolete_leader(store: MetadataStore, leader: Leader) -> bool:
    """A running standby can still be elected in a store that it cannot read."""
    return leader.protocol_version < FIRST_PROTOCOL_VERSIONS.get(
        await store.get(FORMAT_VERSION_KEY) or b"", 0
    )


def parse_leader(record: bytes | None) -> Leader | None:
    leader = None if record is None else _leader_decoder.decode(record)
    return None if leader is None or leader.has_resigned else leader


async def acquire_leadership(
    store: MetadataStore, node: str, url: str, shares_release: bool = False
) -> Leadership:
    """Wait until the leader is absent, silent, obsolete or an earlier process of `node`, and take over.

    With `shares_release`, return the leadership of any other process of this release instead.
    """
    observed: dict[str, bytes] = {}
    takeover_time = time.monotonic() + TAKEOVER_SECONDS
    while True:
        start_time = time.monotonic()
        try:
            items = dict(await store.get_prefix(ELECTION_PREFIX))
            leader, now = parse_leader(items.get(LEADER_KEY)), time.monotonic()
            if shares_release and leader is not None and leader.protocol_version == PROTOCOL_VERSION:
                return Leadership(leader.term, {LEADER_KEY: items[LEADER_KEY]})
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
                record = msgspec.json.encode(Leader(node, term, url, PROTOCOL_VERSION))
                leadership = Leadership(term, {LEADER_KEY: record})
                # An obsolete leader keeps sending heartbeats, which could defeat every attempt.
                keys = [LEADER_KEY] if is_obsolete else [LEADER_KEY, HEARTBEAT_KEY]
                conditions = {key: items.get(key) for key in keys}
                if await store.transact(conditions, leadership.conditions):
                    return leadership
        except MetadataUnavailableError:
            takeover_time = max(takeover_time, time.monotonic() + RECOVERY_SECONDS)
        remaining_seconds = max(takeover_time - time.monotonic(), RETRY_INTERVAL_SECONDS / 2)
        await asyncio.sleep(min(HEARTBEAT_INTERVAL_SECONDS, remaining_seconds))
