"""Reads go on while writes to the disk cache block."""

import asyncio
import threading
from unittest.mock import AsyncMock, Mock

import pytest

from chainfill.metastore.manifest import ObjectBlob
from chainfill.storage import BlobStore
from chainfill.storage.cache import writer
from chainfill.storage.format.layout import compute_checksum
from tests.harness.waiting import wait_until_async

DATA = b"the content of an object"
BLOB = ObjectBlob("key", len(DATA), compute_checksum(DATA))


@pytest.fixture
def blobs(tmp_path):
    objects = Mock(is_local=False, is_bucket=False, read_blob=AsyncMock(return_value=DATA))
    objects.get_local_path.return_value = None
    return BlobStore(objects, tmp_path, 1 << 20)


@pytest.fixture
def is_disk_running(blobs, monkeypatch):
    event, write = threading.Event(), blobs.cache.write
    blobs.cache.write = Mock(side_effect=lambda *arguments: event.wait(60) and write(*arguments))
    monkeypatch.setattr(writer, "WRITE_TIMEOUT_SECONDS", 0.05)
    yield event
    event.set()


async def test_reads_return_while_the_cache_disk_hangs(blobs, is_disk_running):
    async with asyncio.timeout(30):
        assert await asyncio.gather(*(blobs.read_bytes(BLOB) for _ in range(100))) == [DATA] * 100
        assert await asyncio.to_thread(int) == 0


async def test_hung_cache_disk_queues_no_further_writes_and_is_used_again_afterwards(blobs, is_disk_running):
    await blobs.read_bytes(BLOB)
    await asyncio.sleep(writer.WRITE_TIMEOUT_SECONDS)
    for _ in range(100):
        assert await blobs.read_bytes(BLOB) == DATA
    is_disk_running.set()
    await wait_until_async(lambda: blobs.cache.has_whole_object(BLOB), "the first write")
    assert blobs.cache.write.call_count == 1

    other_blob = ObjectBlob("other", 5, compute_checksum(b"other"))
    blobs.objects.read_blob.return_value = b"other"
    async with asyncio.timeout(30):
        while not blobs.cache.has_whole_object(other_blob):
            assert await blobs.read_bytes(other_blob) == b"other"
            await asyncio.sleep(0.01)
