"""The coordinator processes, and which of them leads each chain.

Each process sends heartbeats under its own key. Any of them may change the `LeaderTable`, by a
compare-and-swap that also writes the fence key of each chain that it moves.
"""

import asyncio
import logging
import random
from collections.abc import Awaitable, Callable

import msgspec
from msgspec import Struct

from chainfill.metastore.election import ELECTION_PREFIX
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError

logger = logging.getLogger(__name__)

MEMBER_PREFIX = ELECTION_PREFIX + "members/"
"""Under `ELECTION_PREFIX`, so that the heartbeats also keep the standbys of earlier releases from leading."""
TABLE_KEY = ELECTION_PREFIX + "table"
FENCE_PREFIX = "terms/"
"""Followed by a chain key, and holds the chain's term."""
LEGACY_COORDINATOR_PREFIX = "coordinators/"
WATCH_SECONDS = 5.0
MAX_POLL_BACKOFF_SECONDS = 16


class ProbeRequest(Struct, frozen=True):
    """A chain has no fresh head, so these members time the same calls to its endpoints."""

    request_id: int
    chain_key: str
    member_names: tuple[str, ...]
    call_rate: int
    """The calls a second that each of them may send to each endpoint."""


class MemberStatus(Struct, frozen=True, omit_defaults=True):
    """What a coordinator's main loop measures. All mappings are by chain key, unless they say otherwise."""

    is_ready: bool = False
    """It has loaded the logs, so a takeover is quick."""
    is_impaired: bool = False
    """It has recently been much slower than a peer, or cannot use the object store."""
    chain_loads: dict[str, float] = {}
    """The share of a core that each of its chains takes."""
    probe_request: ProbeRequest | None = None
    probe_results: dict[int, tuple[float, ...]] = {}
    """By request id, the durations of its probes. Infinite for a failed one."""
    handovers: dict[str, tuple[str, ...]] = {}
    """The names of the members that would do better."""
    account_demands: dict[str, float] = {}
    """By account, the share of its rate that this member's chains would use."""
    backfilling_chains: frozenset[str] = frozenset()
    """Also those that are catching up with their recheck or their head."""
    storage_streak: int = 0
    """The number of its last checks of the object store that have succeeded, or negated, failed."""
    table_revision: int = 0
    """It runs no term that this table has ended."""


class Member(Struct, frozen=True):
    name: str
    """Of the process."""
    node: str
    url: str
    incarnation: int
    """Random for each start of the process."""
    heartbeat_count: int = 0
    is_blocked: bool = False
    """Its main loop does not run."""
    status: MemberStatus = MemberStatus()
    lease_seconds: float = 0.0
    """It is not silent before this time after the heartbeat, and grants no permit later."""


class Assignment(Struct, frozen=True, array_like=True):
    name: str
    node: str
    incarnation: int
    term: int
    is_handover: bool = False
    """The previous leader could not keep the head fresh."""


class LeaderTable(Struct, frozen=True):
    revision: int = 0
    term: int = 0
    """The highest one of any chain."""
    urls: dict[str, str] = {}
    """Of the running members, by name."""
    chains: dict[str, Assignment] = {}
    """By chain key. A chain that is no longer configured stays, since its objects need maintenance."""


_member_decoder = msgspec.msgpack.Decoder(Member)
_table_decoder = msgspec.msgpack.Decoder(LeaderTable)


def decode_member(record: bytes) -> Member:
    return _member_decoder.decode(record)


def decode_table(record: bytes | None) -> LeaderTable:
    return LeaderTable() if record is None else _table_decoder.decode(record)


def build_fence(chain_key: str, term: int) -> dict[str, bytes]:
    return {FENCE_PREFIX + chain_key: b"%d" % term}


async def read_table(store: MetadataStore) -> LeaderTable:
    """The members that it names may have died since."""
    return decode_table(await store.get(TABLE_KEY))


async def read_leader_heartbeat(store: MetadataStore, chain_key: str) -> bytes | None:
    """Return a value that changes while the chain's leader runs."""
    assignment = (await read_table(store)).chains.get(chain_key)
    return None if assignment is None else await store.get(MEMBER_PREFIX + assignment.name)


async def wait_for_table(
    store: MetadataStore, previous: LeaderTable, wait_before_read: Callable[[], Awaitable[None]]
) -> LeaderTable:
    """Return a later table than `previous`. It is also polled for, since a watch can be silently stale."""
    successor: asyncio.Future[LeaderTable] = asyncio.get_running_loop().create_future()

    def accept_table(table: LeaderTable) -> bool:
        if table.revision > previous.revision and not successor.done():
            successor.set_result(table)
        return successor.done()

    async def poll_table() -> None:
        # The retries of many workers, each with its TLS handshakes, can keep an overloaded etcd down.
        backoff = 1
        while True:
            await wait_before_read()
            try:
                table = await read_table(store)
                if not accept_table(table) and table not in (LeaderTable(), previous):
                    logger.error("The metadata store has lost the election of term %d", previous.term)
                    await store.replace_store_id()
                backoff = 1
            except MetadataUnavailableError:
                backoff = min(2 * backoff, MAX_POLL_BACKOFF_SECONDS)
                await asyncio.sleep(random.uniform(0, backoff))

    async def watch_table() -> None:
        while not successor.done():
            await store.wait_for_value(
                TABLE_KEY, lambda record: accept_table(decode_table(record)), WATCH_SECONDS
            )

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(poll_table()), group.create_task(watch_table())]
        await successor
        for task in tasks:
            task.cancel()
    return successor.result()
