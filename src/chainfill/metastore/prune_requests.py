"""Requests of `chainfill prune`. The leader deletes one when its space is free."""

import msgspec
from msgspec import Struct

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.election import Leadership
from chainfill.metastore.manifest import ChangeReason
from chainfill.metastore.store import MetadataStore, get_key_range

_PREFIX = "prunes/"


class PruneRequest(Struct, frozen=True):
    chain_key: str
    command_id: str
    fingerprints: frozenset[str]
    """The sources that the command has listed. Those that are in use again are kept."""
    object_generation: int | None = None
    """Set by the leader once no record needs their objects: the generation of that time."""
    deletes_inherited: bool = False
    """The operator has declared that the original of this restored deployment is gone."""
    failure_reason: str | None = None
    """Set by the leader while it cannot go on."""
    derived_ranges: dict[str, tuple[tuple[int, int], ...]] = {}
    """By timeline key, the blocks that the command has listed. Those that are needed again are kept."""

    @property
    def key(self) -> str:
        return f"{_PREFIX}{self.chain_key}/{self.command_id}"


async def submit_prune_request(store: MetadataStore, request: PruneRequest) -> None:
    await store.transact({}, {request.key: msgspec.msgpack.encode(request)})


async def list_prune_requests(store: MetadataStore) -> list[PruneRequest]:
    return [msgspec.msgpack.decode(value, type=PruneRequest) for _, value in await store.get_prefix(_PREFIX)]


async def read_prune_failure(store: MetadataStore, request: PruneRequest) -> str | None:
    value = await store.get(request.key)
    return None if value is None else msgspec.msgpack.decode(value, type=PruneRequest).failure_reason


async def update_prune_request(store: MetadataStore, leadership: Leadership, request: PruneRequest) -> None:
    """Has no effect once `leadership` has ended."""
    await store.transact(leadership.conditions, {request.key: msgspec.msgpack.encode(request)})


async def delete_prune_request(store: MetadataStore, leadership: Leadership, request: PruneRequest) -> None:
    """Has no effect once `leadership` has ended."""
    await store.transact(leadership.conditions, {}, [get_key_range(request.key)])


def are_inherited_owners_known(state: ChainState) -> bool:
    """Tell whether `foreign_keys` is complete. Store format 2 did not record it at a second restore."""
    # The epochs before a log's start have `backup_epoch` -1.
    restore_count = sum(
        lost.reason is ChangeReason.RESTORE and lost.backup_epoch >= 0 for lost in state.feed.lost_epochs
    )
    history = state.objects.history
    return restore_count <= 1 or bool(history.foreign_keys or history.original_namespace)
