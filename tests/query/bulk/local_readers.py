"""A reader in the test's own process, so that patched limits apply to it."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from chainfill.query.bulk.parallel_scan import ReaderClient
from chainfill.query.bulk.reader import PartitionReader
from chainfill.settings import DirectoryLocation
from chainfill.storage import BlobStore, ObjectStore


class LocalReaders(ReaderClient):
    def __init__(self, directory):
        """`directory` is that of a `StoredChain`."""
        super().__init__(connect=None, reader_count=3)
        objects = ObjectStore.open(DirectoryLocation(directory / "store"))
        self._reader = PartitionReader(BlobStore(objects, directory / "cache", None))
        self._thread = ThreadPoolExecutor(1)
        self.task_count = 0

    def submit_task(self, task):
        self.task_count += 1
        return self._thread.submit(lambda: asyncio.run(self._reader.read_partition(task)))
