"""Stores the key lease of one API process, and deletes the expired leases of others."""

import asyncio
import contextlib
import math
import secrets

import msgspec

from chainfill.api.auth.access import AccessControl
from chainfill.api.auth.keys import REFRESH_INTERVAL_SECONDS, REVISION_KEY
from chainfill.metastore import key_leases
from chainfill.metastore.key_leases import KEY_LEASE_PREFIX, KeyLease
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError, get_key_range
from chainfill.runtime.boot_clock import read_boot_clock

RELEASE_TIMEOUT_SECONDS = 0.5


class LeaseHolder:
    def __init__(self, store: MetadataStore, access: AccessControl, process_name: str) -> None:
        self._store = store
        self._access = access
        self._key = KEY_LEASE_PREFIX + process_name
        self._value = b""
        self._revision: bytes | None = None
        self._renewal_time = -math.inf
        self._observation_times: dict[tuple[str, bytes], float] = {}
        """When this process first read each stored lease."""

    async def run(self) -> None:
        while True:
            await asyncio.sleep(REFRESH_INTERVAL_SECONDS)
            await self.renew_lease()

    async def renew_lease(self) -> None:
        """Do nothing unless the keys have changed or a renewal is due."""
        start_time, revision = read_boot_clock(), self._access.revision
        is_due = start_time - self._renewal_time >= key_leases.RENEWAL_INTERVAL_SECONDS
        if not is_due and revision == self._revision:
            return
        lease = KeyLease(revision, self._access.is_local_only, secrets.token_bytes(8))
        self._value = msgspec.msgpack.encode(lease)
        with contextlib.suppress(MetadataUnavailableError):
            # The condition keeps a lease on old keys from appearing after their change has listed the leases.
            if await self._store.transact({REVISION_KEY: revision}, {self._key: self._value}):
                self._revision, self._renewal_time = revision, start_time
                self._access.extend_lease(start_time + key_leases.STORED_LEASE_SECONDS)
                await self._delete_expired_leases()

    async def release_lease(self) -> None:
        """Call this only once the process serves no client."""
        with contextlib.suppress(MetadataUnavailableError, TimeoutError):
            async with asyncio.timeout(RELEASE_TIMEOUT_SECONDS):
                await self._delete_lease(self._key, self._value)

    async def _delete_lease(self, key: str, value: bytes) -> None:
        await self._store.transact({key: value}, {}, [get_key_range(key)])

    async def _delete_expired_leases(self) -> None:
        items = await self._store.get_prefix(KEY_LEASE_PREFIX)
        now = read_boot_clock()
        self._observation_times = {item: self._observation_times.get(item, now) for item in items}
        for item, observation_time in self._observation_times.items():
            if now - observation_time > key_leases.STORED_LEASE_SECONDS * key_leases.CLOCK_RATE_MARGIN:
                await self._delete_lease(*item)
