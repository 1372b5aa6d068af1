"""Requests to fetch stored blocks again. Any process submits one; the leader deletes it when it is done."""

import contextlib

import msgspec
from msgspec import Struct

from chainfill.metastore.store import MetadataStore, MetadataUnavailableError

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


async def submit_repair_request(store: MetadataStore, request: RepairRequest) -> None:
    await store.transact({}, {request.key: msgspec.msgpack.encode(request)})


async def report_corrupt_object(store: MetadataStore, chain_key: str, object_key: str) -> None:
    """Request the repair of a missing or corrupt object. If that fails, its next reader does it again."""
    with contextlib.suppress(MetadataUnavailableError):
        await submit_repair_request(store, RepairRequest(chain_key, object_key=object_key))


async def list_repair_requests(store: MetadataStore) -> list[RepairRequest]:
    return [msgspec.msgpack.decode(value, type=RepairRequest) for _, value in await store.get_prefix(_PREFIX)]


async def delete_repair_request(store: MetadataStore, request: RepairRequest) -> None:
    await store.transact({}, {}, [(request.key, request.key + "\0")])
