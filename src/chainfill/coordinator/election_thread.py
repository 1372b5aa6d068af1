"""Runs the election on a thread with its own event loop and store connection.

A transaction takes about ten iterations of an event loop. On the coordinator's main loop, load alone
would delay the heartbeats until a standby takes over.
"""

import asyncio
import contextlib
import logging
import threading
from collections.abc import AsyncIterator, Coroutine
from typing import Any, TypeVar

import uvloop

from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.election import Leadership, NotLeaderError, acquire_leadership
from chainfill.metastore.store import MetadataStore
from chainfill.settings import MetadataLocation

logger = logging.getLogger(__name__)

STALL_CHECK_SECONDS = 0.25
MAX_STALL_SECONDS = 3.0
"""A leader whose main loop is blocked for this long resigns."""

Result = TypeVar("Result")


class ElectionThread:
    """Its public methods are called from the main loop."""

    def __init__(self, loop: asyncio.AbstractEventLoop, store: MetadataStore) -> None:
        self._loop = loop
        self._store = store
        self._main_loop = asyncio.get_running_loop()

    async def acquire_leadership(self, node: str, url: str) -> Leadership:
        return await _run_on_loop(self._loop, acquire_leadership(self._store, node, url))

    async def maintain_leadership(self, leadership: Leadership) -> None:
        """Send heartbeats until the term ends, which raises `NotLeaderError`."""
        await _run_on_loop(self._loop, self._send_heartbeats(leadership))
        raise NotLeaderError("the leadership could not be renewed")

    async def resign_leadership(self, leadership: Leadership) -> None:
        await _run_on_loop(self._loop, leadership.resign())

    async def _send_heartbeats(self, leadership: Leadership) -> None:
        async with asyncio.TaskGroup() as group:
            watchdog = group.create_task(self._resign_on_stall(leadership))
            await leadership.maintain()
            watchdog.cancel()

    async def _resign_on_stall(self, leadership: Leadership) -> None:
        """Checks are counted and not timed, so that a pause of the whole process is no stall."""
        has_responded, stall_seconds = threading.Event(), 0.0
        while stall_seconds < MAX_STALL_SECONDS:
            has_responded.clear()
            self._main_loop.call_soon_threadsafe(has_responded.set)
            await asyncio.sleep(STALL_CHECK_SECONDS)
            stall_seconds = 0.0 if has_responded.is_set() else stall_seconds + STALL_CHECK_SECONDS
        logger.error(
            "The event loop has been blocked for %g s; resigning term %d", stall_seconds, leadership.term
        )
        await leadership.resign()


@contextlib.asynccontextmanager
async def start_election_thread(location: MetadataLocation) -> AsyncIterator[ElectionThread]:
    store, loop = create_metadata_store(location), uvloop.new_event_loop()
    thread = threading.Thread(target=_run_loop, args=[loop], name="election", daemon=True)
    thread.start()
    try:
        yield ElectionThread(loop, store)
    finally:
        await _run_on_loop(loop, store.close())
        loop.call_soon_threadsafe(loop.stop)
        thread.join()


def _run_loop(loop: asyncio.AbstractEventLoop) -> None:
    with asyncio.Runner(loop_factory=lambda: loop):  # It cancels the remaining tasks and closes `loop`.
        loop.run_forever()


async def _run_on_loop(loop: asyncio.AbstractEventLoop, coroutine: Coroutine[Any, Any, Result]) -> Result:
    return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(coroutine, loop))
