"""Saves what a leader has learned about its chain's endpoints, so that no write replaces a newer one.

The commits and a periodic task write one key. See journal/bug-overwritten-endpoint-state.md.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from chainfill.metastore.election import Leadership
from chainfill.metastore.store import MetadataStore

ENDPOINT_STATE_PREFIX = "endpoints/"
"""Followed by a chain key."""
LEGACY_ENDPOINT_STATE_KEY = "endpoints"
"""Up to format 3, it had the state of all chains."""


class EndpointStateWriter:
    def __init__(
        self, store: MetadataStore, leadership: Leadership, chain_key: str, export_state: Callable[[], bytes]
    ) -> None:
        self._store = store
        self._leadership = leadership
        self._key = ENDPOINT_STATE_PREFIX + chain_key
        self._export_state = export_state
        self._lock = asyncio.Lock()
        self._confirmed_state: bytes | None = None
        """Set while it is known to be stored, with no write outstanding."""

    async def read_state(self) -> bytes | None:
        return await self._store.get(self._key) or await self._store.get(LEGACY_ENDPOINT_STATE_KEY)

    @contextlib.asynccontextmanager
    async def lock_puts(self) -> AsyncIterator[dict[str, bytes]]:
        """Yield the puts of the current state, which the context must write or raise an exception.

        No newer state is written until it exits.
        """
        async with self._lock:
            state, self._confirmed_state = self._export_state(), None
            yield {self._key: state}
            self._confirmed_state = state

    async def save_state(self) -> None:
        """Raises `MetadataUnavailableError`."""
        async with self._lock:
            if (state := self._export_state()) == self._confirmed_state:
                return
            saved, self._confirmed_state = self._confirmed_state or await self._store.get(self._key), None
            # A write that times out may be applied later, so it is conditional on the value it replaces.
            conditions = {**self._leadership.conditions, self._key: saved}
            if await self._store.transact(conditions, {self._key: state}):
                self._confirmed_state = state
