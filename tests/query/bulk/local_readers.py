"""A reader in the test's own process, so that patched limits apply to it."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from chainfill.query.readers.reader_client import ReaderClient
from chainfill.query.scan.scanner import Scanner
from chainfill.settings import DirectoryLocation
from chainfill.storage import BlobStore
from chainfill.storage.object_store.factory import open_object_store


class LocalReaders(ReaderClient):
    def __init__(self, directory):
        """`directory` is that of a `StoredChain`."""
        super().__init__(connect=None, reader_count=3)
        objects = open_object_store(DirectoryLocation(directory / "store"))
        self.scanner = Scanner(BlobStore(objects, directory / "cache", None))
        self._thread = ThreadPoolExecutor(1)
        self.task_count = 0

    async def run_task(self, task, get_hedge_seconds=None):
        self.task_count += 1
        return await asyncio.wrap_future(self._thread.submit(lambda: asyncio.run(task.run(self.scanner))))
