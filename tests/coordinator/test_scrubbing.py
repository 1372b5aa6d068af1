import asyncio
import time

import pytest

from chainfill.coordinator.maintenance import scrubbing
from chainfill.coordinator.maintenance.scrubbing import Scrubber
from chainfill.metastore.connect import open_metadata_store
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.metastore.object_catalog import ObjectCatalog
from chainfill.metastore.repair_requests import list_repair_requests
from chainfill.settings import DirectoryLocation, SqliteLocation
from chainfill.storage import BlobStore
from chainfill.storage.object_store.factory import open_object_store


async def test_pass_resumes_in_the_next_term_at_a_bounded_rate_and_reports_damage(tmp_path, monkeypatch):
    monkeypatch.setattr(scrubbing, "FIRST_PASS_DELAY_SECONDS", 0)
    blobs = BlobStore(open_object_store(DirectoryLocation(tmp_path)), tmp_path / "cache", 0)
    catalog, keys = ObjectCatalog(), [f"chain/0/{index}.children" for index in range(6)]
    for key in keys:
        blob = await blobs.put_bytes(key, bytes(scrubbing.BYTES_PER_SECOND // 5))
        catalog.add_references(ManifestEntry(key, RecordKind.EVENTS, 0, 0, b"", (), blob))
    (tmp_path / keys[1]).unlink()
    with (tmp_path / keys[4]).open("r+b") as file:
        file.write(b"\1")
    verified_keys = []

    async def verify_object(blob):
        verified_keys.append(blob.key)
        if len(verified_keys) == 3:
            raise asyncio.CancelledError
        return await blobs.verify(blob)

    async with await open_metadata_store(SqliteLocation(tmp_path / "metadata.sqlite")) as store:
        start_time = time.monotonic()
        with pytest.raises(asyncio.CancelledError):
            await Scrubber("chain", catalog, store, verify_object).finish_pass()
        await Scrubber("chain", catalog, store, verify_object).finish_pass()
        assert time.monotonic() - start_time >= 1.1
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(Scrubber("chain", catalog, store, verify_object).finish_pass(), 0.2)
        assert verified_keys == keys[:3] + keys[2:]
        assert [request.object_key for request in await list_repair_requests(store)] == [keys[1], keys[4]]
