"""What each leader of a chain must know about its portal."""

import msgspec
from msgspec import Struct

from chainfill.metastore.election import Leadership
from chainfill.metastore.store import MetadataStore


class PortalState(Struct, frozen=True):
    served_ranges: tuple[tuple[int, int], ...] = ()
    """Written before a task reads them. They are fetched again if the portal proves wrong."""
    suspect_block: int | None = None
    """Of the last contradiction. A portal is admitted only if it has that block right."""


def _get_key(chain_key: str) -> str:
    return f"portal/{chain_key}"


async def read_portal_state(store: MetadataStore, chain_key: str) -> PortalState:
    value = await store.get(_get_key(chain_key))
    return PortalState() if value is None else msgspec.msgpack.decode(value, type=PortalState)


async def save_portal_state(
    store: MetadataStore, leadership: Leadership, chain_key: str, state: PortalState
) -> bool:
    """A write that times out may be applied later, so it is conditional on the value that it replaces."""
    key = _get_key(chain_key)
    conditions = {**leadership.conditions, key: await store.get(key)}
    return await store.transact(conditions, {key: msgspec.msgpack.encode(state)})
