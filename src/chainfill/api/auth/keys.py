"""API keys in the metadata store. Only their SHA-256 digests are stored."""

import asyncio
import hashlib
import secrets
import time
from collections.abc import Callable

import msgspec
from msgspec import Struct

from chainfill.metastore.key_leases import CLOCK_RATE_MARGIN, READ_LEASE_SECONDS, KeyLease, list_key_leases
from chainfill.metastore.store import MetadataStore
from chainfill.runtime.errors import ChainfillError

RECORD_PREFIX = "api_keys/records/"
REVISION_KEY = "api_keys/revision"
"""Changes with every key, so that servers poll one value."""
REFRESH_INTERVAL_SECONDS = 0.25
CONFIRMATION_TIMEOUT_SECONDS = 10.0


class ApiKeyError(ChainfillError):
    """A key cannot be created or revoked."""


class ApiKey(Struct, frozen=True):
    id: int
    name: str
    digest: bytes
    requests_per_second: float
    max_streams: int
    creation_time: float
    revoked: bool = False


def hash_token(token: str) -> bytes:
    # Tokens are 256 random bits, so a slow password hash would add nothing.
    return hashlib.sha256(token.encode(errors="replace")).digest()


async def list_keys(store: MetadataStore) -> list[ApiKey]:
    return [msgspec.msgpack.decode(value, type=ApiKey) for _, value in await store.get_prefix(RECORD_PREFIX)]


async def _write_key(store: MetadataStore, build_key: Callable[[list[ApiKey]], ApiKey]) -> ApiKey:
    while True:
        revision = await store.get(REVISION_KEY)
        key = build_key(await list_keys(store))
        puts = {
            f"{RECORD_PREFIX}{key.id:010}": msgspec.msgpack.encode(key),
            REVISION_KEY: secrets.token_bytes(8),
        }
        if await store.transact({REVISION_KEY: revision}, puts):
            return key


async def create_key(store: MetadataStore, name: str, requests_per_second: float, max_streams: int) -> str:
    """Store a new key and return its token, which cannot be recovered later."""
    if not name.isprintable() or not 0 < len(name) <= 100:
        raise ApiKeyError(f"The key name must be 1 to 100 printable characters, not {name!r}.")
    token = f"cf_{secrets.token_urlsafe(32)}"

    def build_key(keys: list[ApiKey]) -> ApiKey:
        if any(key.name == name and not key.revoked for key in keys):
            raise ApiKeyError(f"A key named {name!r} exists. Revoke it or choose another name.")
        return ApiKey(len(keys) + 1, name, hash_token(token), requests_per_second, max_streams, time.time())

    await _write_key(store, build_key)
    return token


async def revoke_key(store: MetadataStore, name: str) -> None:
    """Succeeds for a key that is already revoked, so that an unconfirmed revocation can be repeated."""

    def build_key(keys: list[ApiKey]) -> ApiKey:
        # Only the newest key of a name can be active.
        for key in reversed(keys):
            if key.name == name:
                return msgspec.structs.replace(key, revoked=True)
        raise ApiKeyError(f"No key is named {name!r}.")

    await _write_key(store, build_key)


async def save_revocation(store: MetadataStore, key: ApiKey) -> None:
    await _write_key(store, lambda _: msgspec.structs.replace(key, revoked=True))


async def wait_for_servers(store: MetadataStore) -> dict[str, KeyLease]:
    """Wait until all API processes apply the stored keys. Return the leases of those that still may not."""
    deadline = time.monotonic() + CONFIRMATION_TIMEOUT_SECONDS
    await asyncio.sleep(READ_LEASE_SECONDS * CLOCK_RATE_MARGIN)
    current_revisions = set()
    while True:
        leases = await list_key_leases(store)
        current_revisions.add(await store.get(REVISION_KEY))
        outdated = {name: lease for name, lease in leases.items() if lease.revision not in current_revisions}
        if not outdated or time.monotonic() > deadline:
            return outdated
        await asyncio.sleep(REFRESH_INTERVAL_SECONDS)
