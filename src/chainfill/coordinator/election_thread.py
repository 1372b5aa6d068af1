"""Runs the election on a thread with its own event loop and store connection.

A transaction takes about ten iterations of an event loop. On the coordinator's main loop, load alone
would delay the heartbeats until another coordinator takes over.
"""

import asyncio
import contextlib
import threading
from collections.abc import AsyncIterator

import uvloop

from chainfill.coordinator.leadership.election import Election
from chainfill.metastore.connect import create_metadata_store
from chainfill.metastore.store import MetadataStore
from chainfill.settings import MetadataLocation


class ElectionThread:
    def __init__(self, loop: asyncio.AbstractEventLoop, store: MetadataStore) -> None:
        self._loop = loop
        self._store = store

    async def run_election(self, election: Election) -> None:
        """Called from the main loop. Run until cancelled, and then resign."""
        try:
            await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(election.run(self._store), self._loop))
        finally:
            await asyncio.wrap_future(
                asyncio.run_coroutine_threadsafe(election.resign(self._store), self._loop)
            )


@contextlib.asynccontextmanager
async def start_election_thread(location: MetadataLocation) -> AsyncIterator[ElectionThread]:
    store, loop = create_metadata_store(location), uvloop.new_event_loop()
    thread = threading.Thread(target=_run_loop, args=[loop], name="election", daemon=True)
    thread.start()
    try:
        yield ElectionThread(loop, store)
    finally:
        await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(store.close(), loop))
        loop.call_soon_threadsafe(loop.stop)
        thread.join()


def _run_loop(loop: asyncio.AbstractEventLoop) -> None:
    with asyncio.Runner(loop_factory=lambda: loop):  # It cancels the remaining tasks and closes `loop`.
        loop.run_forever()
