"""Requests to fetch stored blocks again. Any process submits one; the leader deletes it when it is done."""

import contextlib

import msgspec
from msgspec import Struct

from chainfill.metastore.election import Leadership
from chainfill.metastore.manifest import RecordKind
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError, get_key_range

_PREFIX = "repairs/"


class RepairRequest(Struct, frozen=True):
    """Names a damaged object or a block range."""

    chain_key: str
    object_key: str | None = None
    first_block: int = 0
    last_block: int = -1
    command_id: str = ""
    """Unique for each `chainfill repair`, and empty for an automatic repair, which may not remove rows."""

    @property
    def key(self) -> str:
        name = self.object_key or self.command_id or f"{self.first_block}-{self.last_block}"
        return f"{_PREFIX}{self.chain_key}/{name}"


class RepairProgress(Struct, frozen=True):
    """What the next leader need not repeat for a command. An earlier value is as safe as the latest."""

    repaired_blocks: tuple[tuple[RecordKind, str, tuple[tuple[int, int], ...]], ...] = ()
    """The block ranges of each record kind and source fingerprint."""
    attempt_ids: frozenset[str] = frozenset()
    """The running tasks that started after the request."""
    digests: dict[str, frozenset[int]] = {}
    """By record id, of the changed rows that wait for a second fetch."""
    are_timestamps_checked: bool = False
    added_blocks: frozenset[tuple[str, int]] = frozenset()
    """The source fingerprint and block of each creation event outside the request that it has to fetch."""


class _StoredProgress(Struct):
    """A further field in the value of a request."""

    progress: RepairProgress = RepairProgress()


async def submit_repair_request(store: MetadataStore, request: RepairRequest) -> None:
    await store.transact({}, {request.key: msgspec.msgpack.encode(request)})


async def report_corrupt_object(store: MetadataStore, chain_key: str, object_key: str) -> None:
    """Request the repair of a missing or corrupt object. If that fails, its next reader does it again."""
    with contextlib.suppress(MetadataUnavailableError):
        await submit_repair_request(store, RepairRequest(chain_key, object_key=object_key))


async def is_object_repaired(store: MetadataStore, chain_key: str, object_key: str) -> bool:
    """Tell whether the object is known to have no pending request."""
    with contextlib.suppress(MetadataUnavailableError):
        return await store.get(RepairRequest(chain_key, object_key=object_key).key) is None
    return False


async def list_repair_requests(store: MetadataStore) -> list[RepairRequest]:
    return [msgspec.msgpack.decode(value, type=RepairRequest) for _, value in await store.get_prefix(_PREFIX)]


async def read_repair_progress(store: MetadataStore, chain_key: str) -> dict[RepairRequest, RepairProgress]:
    """Return the progress of each command for the chain."""
    progress = {}
    for _, value in await store.get_prefix(f"{_PREFIX}{chain_key}/"):
        if (request := msgspec.msgpack.decode(value, type=RepairRequest)).command_id:
            progress[request] = msgspec.msgpack.decode(value, type=_StoredProgress).progress
    return progress


async def save_repair_progress(
    store: MetadataStore, leadership: Leadership, request: RepairRequest, progress: RepairProgress
) -> None:
    """Has no effect once `leadership` has ended."""
    value = msgspec.msgpack.encode({**msgspec.structs.asdict(request), "progress": progress})
    await store.transact(leadership.conditions, {request.key: value})


async def delete_repair_request(store: MetadataStore, leadership: Leadership, request: RepairRequest) -> None:
    """Has no effect once `leadership` has ended, since a deposed leader judges by an old state."""
    await store.transact(leadership.conditions, {}, [get_key_range(request.key)])
