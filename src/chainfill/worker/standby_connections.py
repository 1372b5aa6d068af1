"""Keeps an idle connection to each standby coordinator in the worker's connection pool.

The TLS handshakes of 300 workers would otherwise take a new leader 3 s (journal/full-scale-fixed-costs.md).
"""

import asyncio
import contextlib
import random

import aiohttp

from chainfill.metastore.coordinators import list_coordinator_urls
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError

FIRST_DELAY_SECONDS = (3.0, 15.0)
"""A random delay in this range keeps the handshakes apart from those of a start or a failover."""
REFRESH_SECONDS = 60.0
KEEPALIVE_SECONDS = 2 * REFRESH_SECONDS
TIMEOUT_SECONDS = 5.0


async def maintain_standby_connections(
    session: aiohttp.ClientSession, store: MetadataStore, leader_url: str
) -> None:
    """Run until cancelled. The connector of `session` must keep connections for `KEEPALIVE_SECONDS`."""

    async def use_connection(url: str) -> None:
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with session.get(url, timeout=aiohttp.ClientTimeout(TIMEOUT_SECONDS)) as response:
                await response.read()

    await asyncio.sleep(random.uniform(*FIRST_DELAY_SECONDS))
    while True:
        with contextlib.suppress(MetadataUnavailableError):
            await asyncio.gather(*map(use_connection, await list_coordinator_urls(store) - {leader_url}))
        await asyncio.sleep(REFRESH_SECONDS)
