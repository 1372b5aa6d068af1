"""Bounds the time for which an API process may use keys that have changed since it read them.

A read of the keys is valid for `READ_LEASE_SECONDS`. A process that also stores a `KeyLease` may use them for
`STORED_LEASE_SECONDS`, so it outlasts an outage of the store, and a change of the keys can name it.
Each duration is measured on one clock.
"""

import msgspec
from msgspec import Struct

from chainfill.metastore.store import MetadataStore

KEY_LEASE_PREFIX = "key_leases/"
READ_LEASE_SECONDS = 1.0
STORED_LEASE_SECONDS = 3600.0
RENEWAL_INTERVAL_SECONDS = 60.0
CLOCK_RATE_MARGIN = 1.1


class KeyLease(Struct, frozen=True):
    revision: bytes | None
    """Of the keys that the process applies."""
    is_keyless: bool
    """The process serves clients without a key only because it knows of none."""
    nonce: bytes
    """New with each renewal."""


async def list_key_leases(store: MetadataStore) -> dict[str, KeyLease]:
    """Return the leases by the name of their process."""
    return {
        key.removeprefix(KEY_LEASE_PREFIX): msgspec.msgpack.decode(value, type=KeyLease)
        for key, value in await store.get_prefix(KEY_LEASE_PREFIX)
    }
