"""The addresses of all coordinators, so that workers can connect to a standby before it leads."""

from chainfill.metastore.store import MetadataStore

COORDINATOR_PREFIX = "coordinators/"


async def register_coordinator(store: MetadataStore, node: str, url: str) -> None:
    await store.transact({}, {COORDINATOR_PREFIX + node: url.encode()})


async def list_coordinator_urls(store: MetadataStore) -> set[str]:
    """Those that have stopped stay listed."""
    return {value.decode() for _, value in await store.get_prefix(COORDINATOR_PREFIX)}
