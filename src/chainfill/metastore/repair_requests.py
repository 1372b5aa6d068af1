"""Requests to fetch stored blocks again. Any process submits one; the leader deletes it when it is done."""

import contextlib
from collections.abc import Sequence

import msgspec
from msgspec import Struct

from chainfill.metastore.election import Leadership
from chainfill.metastore.manifest import RepairProgress
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError, get_key_range

REFUSED_REMOVAL = "so the stored events are kept"
"""Part of the error of a task whose rows lack a stored log that may be true."""

_PREFIX = "repairs/"
_FAILURE_PREFIX = "repair_failures/"


class RepairRequest(Struct, frozen=True):
    """Names a damaged object or a block range."""

    chain_key: str
    object_key: str | None = None
    first_block: int = 0
    last_block: int = -1
    command_id: str = ""
    """Unique for each `chainfill repair`, and empty for an automatic repair, which may not remove rows."""
    keeps_removed_sources: bool = True
    """Only leaders of earlier builds read it. Without it, they delete the rows of removed sources."""
    fingerprint: str = ""
    """If set, the range is one of this source's `unchecked_blocks`, and names only its records."""

    @property
    def key(self) -> str:
        name = self.object_key or self.command_id or f"{self.first_block}-{self.last_block}"
        return f"{_PREFIX}{self.chain_key}/{self.fingerprint}{name}"


class _StoredProgress(Struct):
    """A further field in the value of a request."""

    progress: RepairProgress = RepairProgress()


def _decode_progress(value: bytes) -> RepairProgress:
    return msgspec.msgpack.decode(value, type=_StoredProgress).progress


async def submit_repair_request(store: MetadataStore, request: RepairRequest) -> None:
    """Has no effect if the request is pending, so its progress is kept."""
    await store.transact({request.key: None}, {request.key: msgspec.msgpack.encode(request)})


async def report_corrupt_object(store: MetadataStore, chain_key: str, object_key: str) -> None:
    """Request the repair of a missing or corrupt object. If that fails, its next reader does it again."""
    with contextlib.suppress(MetadataUnavailableError):
        await submit_repair_request(store, RepairRequest(chain_key, object_key=object_key))


async def is_object_repaired(store: MetadataStore, chain_key: str, object_key: str) -> bool:
    """Tell whether the object is known to have no pending request for a source in use."""
    with contextlib.suppress(MetadataUnavailableError):
        value = await store.get(RepairRequest(chain_key, object_key=object_key).key)
        return value is None or _decode_progress(value).is_object_replaced
    return False


async def list_repair_requests(store: MetadataStore) -> list[RepairRequest]:
    return [msgspec.msgpack.decode(value, type=RepairRequest) for _, value in await store.get_prefix(_PREFIX)]


async def read_repair_progress(store: MetadataStore, chain_key: str) -> dict[RepairRequest, RepairProgress]:
    """Return the progress of each request for the chain."""
    return {
        msgspec.msgpack.decode(value, type=RepairRequest): _decode_progress(value)
        for _, value in await store.get_prefix(f"{_PREFIX}{chain_key}/")
    }


async def save_repair_progress(
    store: MetadataStore, leadership: Leadership, request: RepairRequest, progress: RepairProgress
) -> None:
    """Has no effect once `leadership` has ended."""
    value = msgspec.msgpack.encode({**msgspec.structs.asdict(request), "progress": progress})
    await store.transact(leadership.conditions, {request.key: value})


async def delete_repair_request(store: MetadataStore, leadership: Leadership, request: RepairRequest) -> None:
    """Has no effect once `leadership` has ended, since a deposed leader judges by an old state."""
    await store.transact(leadership.conditions, {}, [get_key_range(request.key)])


async def save_repair_failures(
    store: MetadataStore, leadership: Leadership, request: RepairRequest, failures: Sequence[str]
) -> None:
    """Tell the command what its repair could not fetch again. Has no effect once `leadership` has ended."""
    key = _FAILURE_PREFIX + request.command_id
    if failures:
        await store.transact(leadership.conditions, {key: msgspec.msgpack.encode(failures)})
    else:
        await store.transact(leadership.conditions, {}, [get_key_range(key)])


async def take_repair_failures(store: MetadataStore, request: RepairRequest) -> list[str]:
    """Return and delete those of a request that has ended."""
    if (value := await store.get(key := _FAILURE_PREFIX + request.command_id)) is None:
        return []
    await store.transact({}, {}, [get_key_range(key)])
    return msgspec.msgpack.decode(value, type=list[str])
