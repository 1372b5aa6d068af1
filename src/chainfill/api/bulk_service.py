"""Ties the node's bulk service to the lifetime of the application."""

import asyncio
import logging
from collections.abc import AsyncIterator

from aiohttp import web

from chainfill.api.context import CONTEXT, Chain, Context
from chainfill.query.bulk.launcher import is_large_chain
from chainfill.runtime.fault_isolation import FaultBoundary, spawn_task

logger = logging.getLogger(__name__)

POLL_INTERVAL_SECONDS = 2.0


def _is_large_and_indexed(chain: Chain) -> bool:
    snapshot = chain.reader.get_active_snapshot()
    is_indexed = chain.reader.get_indexing_state()[0] in ("live", "complete")
    return snapshot is not None and is_indexed and is_large_chain(snapshot)


async def _start_after_backfill(context: Context) -> None:
    """Spare the first query the start of the service, without taking memory from the backfill."""
    while not any(map(_is_large_and_indexed, context.chains.values())):
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
    try:
        await asyncio.to_thread(context.bulk_launcher.ensure_service)
    except OSError as error:
        logger.warning("Cannot start the bulk service: %s", error)


async def run_bulk_service(application: web.Application) -> AsyncIterator[None]:
    """A cleanup context of the application."""
    context = application[CONTEXT]
    task = spawn_task(_start_after_backfill(context), FaultBoundary("The start of the bulk service"))
    yield
    task.cancel()
    context.bulk_launcher.close()
