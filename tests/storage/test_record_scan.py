"""Reading a block range of records in spans."""

import contextlib
from dataclasses import replace
from random import Random

import pytest
from msgspec.structs import replace as replace_fields

from chainfill.metastore.manifest import RecordKind
from chainfill.model.logs import LogBatch
from chainfill.settings import DirectoryLocation
from chainfill.storage import BlobStore, CorruptObjectError, record_scan
from chainfill.storage.blob_store import get_footer_part
from chainfill.storage.cache.disk import measure_directory
from chainfill.storage.format import dictionary
from chainfill.storage.format.layout import Footer
from chainfill.storage.object_store.factory import open_object_store
from chainfill.storage.object_store.local import DIRECT_WRITE_BYTES, read_past_page_cache
from chainfill.storage.record_builder import RecordBuilder
from tests.model.logs.builders import Log, build_batch
from tests.storage.storage_nodes import StorageCluster

LAST_BLOCK = 2_999


@pytest.fixture(scope="module")
def logs():
    random = Random(1)
    return [
        Log(
            number,
            log_index=index,
            address=random.randbytes(20),
            data=random.randbytes(1_500_000 if (number, index) == (7, 0) else 32),
            source_mask=random.randint(1, 3),
        )
        for number in range(LAST_BLOCK + 1)
        for index in range(5_000 if number == 300 else random.randrange(12))
    ]


@pytest.fixture(autouse=True)
def small_spans_and_dictionaries(monkeypatch):
    monkeypatch.setattr(record_scan, "SPAN_BYTES", 200_000)
    monkeypatch.setattr(dictionary, "MAX_ENTRY_COUNT", 8_000)


@pytest.fixture(params=["directory", "direct"])
async def objects(request, tmp_path):
    if request.param == "directory":
        yield open_object_store(DirectoryLocation(tmp_path / "store"))
        return
    async with contextlib.aclosing(StorageCluster(tmp_path)) as cluster:
        await cluster.start_nodes("abc")
        yield cluster.objects


async def save_record(blobs, namespace, logs):
    builder = RecordBuilder(RecordKind.EVENTS, ("first", "second"), 0, 8_192)
    builder.append(build_batch(logs), LAST_BLOCK, bytes(32))
    builder.finish()
    record = await builder.save(blobs, namespace, 0)
    return record, Footer("test", await blobs.read_span(record.logs, [get_footer_part(record.logs)]))


async def scan_record(blobs, record, *blocks):
    return LogBatch.concatenate([rows async for rows in record_scan.scan_records(blobs, [record], *blocks)])


@pytest.mark.slow
async def test_scan_returns_the_rows_of_the_range_and_caches_nothing(objects, prefix, tmp_path, logs):
    blobs = BlobStore(objects, tmp_path / "cache", 1 << 30)
    record, footer = await save_record(blobs, prefix, logs)
    assert footer.dictionary_count > 1
    for first, last in (0, LAST_BLOCK), (300, 300), (7, 299), (301, 9_999), (5_000, 6_000):
        expected = [log for log in logs if first <= log.block_number <= last]
        assert await scan_record(blobs, record, first, last) == build_batch(expected)
    assert measure_directory(tmp_path / "cache") == []


async def test_scan_omits_void_rows(tmp_path, logs):
    blobs = BlobStore(open_object_store(DirectoryLocation(tmp_path / "objects")), tmp_path / "cache", 1 << 20)
    record, _ = await save_record(blobs, "chain", logs)
    record = replace_fields(record, first_block=10, last_block=2_000, sources=("", "second"))
    expected = [
        replace(log, source_mask=2) for log in logs if 10 <= log.block_number <= 2_000 and log.source_mask & 2
    ]
    assert await scan_record(blobs, record, 0, LAST_BLOCK) == build_batch(expected)


async def test_scan_refuses_a_damaged_part(tmp_path, logs):
    blobs = BlobStore(open_object_store(DirectoryLocation(tmp_path / "objects")), tmp_path / "cache", 1 << 20)
    record, footer = await save_record(blobs, "chain", logs)
    path = tmp_path / "objects" / record.logs.key
    content = path.read_bytes()
    parts = [*map(footer.get_row_group, range(footer.row_group_count)), footer.get_dictionary(1)]
    for part in *parts, get_footer_part(record.logs):
        offset = part.offset + part.size - 1
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :])
        with pytest.raises(CorruptObjectError):
            await scan_record(blobs, record, 0, LAST_BLOCK)


def test_read_past_page_cache_equals_a_slice(tmp_path):
    content = Random(2).randbytes(2 * DIRECT_WRITE_BYTES + 4_097)
    (tmp_path / "file").write_bytes(content)
    bounds = [
        0,
        1,
        4_095,
        4_096,
        DIRECT_WRITE_BYTES,
        DIRECT_WRITE_BYTES + 1,
        len(content),
        len(content) + 9_000,
    ]
    for start in bounds:
        for stop in bounds[bounds.index(start) :]:
            assert read_past_page_cache(tmp_path / "file", start, stop) == content[start:stop]
