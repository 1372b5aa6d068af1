"""Saves what the leader has learned about the endpoints, so that no write replaces a newer one.

The commits of all chains and a periodic task write one key. See journal/bug-overwritten-endpoint-state.md.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from chainfill.metastore.election import Leadership
from chainfill.metastore.store import MetadataStore

ENDPOINT_STATE_KEY = "endpoints"


class EndpointStateWriter:
    def __init__(
        self, store: MetadataStore, leadership: Leadership, export_state: Callable[[], bytes]
    ) -> None:
        self._store = store
        self._leadership = leadership
        self._export_state = export_state
        self._lock = asyncio.Lock()

    @contextlib.asynccontextmanager
    async def lock_puts(self) -> AsyncIterator[dict[str, bytes]]:
        """Yield the puts of the current state. No newer state is written until the context exits."""
        async with self._lock:
            yield {ENDPOINT_STATE_KEY: self._export_state()}

    async def save_state(self) -> None:
        """Raises `MetadataUnavailableError`."""
        async with self.lock_puts() as puts:
            saved = await self._store.get(ENDPOINT_STATE_KEY)
            if saved != puts[ENDPOINT_STATE_KEY]:
                # A write that times out may be applied later, so it is conditional on the value it replaces.
                await self._store.transact({**self._leadership.conditions, ENDPOINT_STATE_KEY: saved}, puts)
