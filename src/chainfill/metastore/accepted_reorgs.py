"""An operator's consent to a reorg that is too deep to be followed automatically."""

from chainfill.metastore.store import MetadataStore

_PREFIX = "accepted-reorgs/"


async def accept_reorg(store: MetadataStore, chain_key: str, block_hash: bytes) -> None:
    """`block_hash` identifies the new branch, so the consent applies to no other."""
    await store.transact({}, {_PREFIX + chain_key: block_hash})


async def read_accepted_hash(store: MetadataStore, chain_key: str) -> bytes | None:
    return await store.get(_PREFIX + chain_key)
