import asyncio
import shutil
from pathlib import Path
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock, create_autospec

import pytest

from chainfill.metastore.manifest import InlineBlob
from chainfill.model.logs import LogBatch
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError, blob_store
from chainfill.storage.blob_store import get_footer_part
from chainfill.storage.cache import fills as cache_fills
from chainfill.storage.cache.disk import measure_directory
from chainfill.storage.format.layout import Footer, Part
from chainfill.storage.object_store.factory import open_object_store
from chainfill.storage.object_store.replicated.store import ReplicatedStore
from tests.harness.waiting import wait_until_async
from tests.model.logs.builders import build_batch
from tests.storage.builders import encode_segment, generate_sorted_logs, list_row_groups

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def logs():
    return build_batch(generate_sorted_logs(Random(1), 20_000))


@pytest.fixture
def blobs(objects, tmp_path):
    return BlobStore(objects, tmp_path / "cache", 1 << 30)


@pytest.fixture
def cached_blobs(garage, tmp_path):
    return BlobStore(open_object_store(garage), tmp_path / "cache", 1 << 30)


async def read_all_logs(blobs, blob):
    return LogBatch.concatenate([batch async for batch in blobs.read_logs(blob)])


async def read_row_groups(blobs, blob, indexes):
    footer = Footer(blob.key, await blobs.read_part(blob, get_footer_part(blob)))
    return await blobs.read_parts(blob, [footer.get_row_group(index) for index in indexes])


def flip_bit(data, offset):
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]


async def test_every_kind_of_blob_gives_its_logs(blobs, prefix, logs):
    for blob in (
        await blobs.put_segment(f"{prefix}/a", encode_segment(logs)),
        await blobs.put_bytes(f"{prefix}/b", logs.to_bytes()),
        InlineBlob(logs.to_bytes()),
    ):
        assert await read_all_logs(blobs, blob) == logs


async def test_parts_come_in_the_requested_order(blobs, prefix, logs):
    segment = encode_segment(logs)
    blob = await blobs.put_segment(prefix, segment)
    row_groups = list_row_groups(segment)
    for indexes in ([9, 0, 1], [2, 1, 9, 5]):
        assert await read_row_groups(blobs, blob, indexes) == [row_groups[index] for index in indexes]


@pytest.mark.parametrize(
    "damage",
    [
        lambda data: flip_bit(data, 1000),
        lambda data: flip_bit(data, len(data) - 50),
        lambda data: data[:1000],
    ],
    ids=["row group", "footer", "truncated"],
)
async def test_damaged_object_is_an_error_with_its_key(blobs, prefix, logs, damage):
    segment = encode_segment(logs)
    blob = await blobs.put_segment(prefix, segment)
    await blobs.objects.put(prefix, damage(segment.data))
    for read in (read_row_groups(blobs, blob, [0]), read_all_logs(blobs, blob), blobs.verify(blob)):
        # A storage node discards a corrupt copy.
        expected = MissingObjectError if isinstance(blobs.objects, ReplicatedStore) else CorruptObjectError
        with pytest.raises(expected) as raised:
            await read
        assert raised.value.key == prefix


async def test_deleted_object_is_an_error(blobs, prefix, logs):
    blob = await blobs.put_segment(prefix, encode_segment(logs))
    await blobs.objects.delete([prefix])
    with pytest.raises(MissingObjectError):
        await read_row_groups(blobs, blob, [0])


async def test_cached_parts_are_shared_and_need_no_store(cached_blobs, prefix, logs, tmp_path):
    blob = await cached_blobs.put_segment(prefix, encode_segment(logs))
    expected = await read_row_groups(cached_blobs, blob, [3])
    await cached_blobs.objects.delete([prefix])
    other = BlobStore(cached_blobs.objects, tmp_path / "cache", 1 << 30)
    assert await read_row_groups(other, blob, [3]) == expected
    for read in (read_row_groups(other, blob, [0]), other.verify(blob)):
        with pytest.raises(MissingObjectError):
            await read


@pytest.mark.parametrize("damage", [lambda data: flip_bit(data, 1000), lambda data: data[:1000]])
async def test_damaged_cache_file_is_read_again(cached_blobs, prefix, logs, damage):
    blob = await cached_blobs.put_segment(prefix, encode_segment(logs))
    expected = await read_row_groups(cached_blobs, blob, [0])
    path = Path(cached_blobs.cache.get_path(blob))
    path.write_bytes(damage(path.read_bytes()))
    assert await read_row_groups(cached_blobs, blob, [0]) == expected
    await cached_blobs.objects.delete([prefix])
    assert await read_row_groups(cached_blobs, blob, [0]) == expected


async def test_cache_stays_within_its_capacity(garage, prefix, tmp_path):
    blobs = BlobStore(open_object_store(garage), tmp_path, 1_000_000)
    for index in range(12):
        data = Random(index).randbytes(200_000)
        blob = await blobs.put_bytes(f"{prefix}/{index}", data)
        assert await blobs.read_bytes(blob) == data
        assert 0 < sum(size for _, size, _ in measure_directory(tmp_path)) <= 1_000_000
    assert Path(blobs.cache.get_path(blob)).exists()


async def test_reads_work_when_the_cache_cannot_be_written(garage, prefix, tmp_path):
    (tmp_path / "file").touch()
    blobs = BlobStore(open_object_store(garage), tmp_path / "file", 1 << 30)
    assert await blobs.read_bytes(await blobs.put_bytes(prefix, b"value")) == b"value"


async def test_object_that_keeps_missing_is_cached_whole(cached_blobs, prefix, logs, monkeypatch):
    monkeypatch.setattr(cache_fills, "MISSES_BEFORE_FILL", 2)
    blob = await cached_blobs.put_segment(prefix, encode_segment(logs))
    for index in (0, 5):
        await read_row_groups(cached_blobs, blob, [index])
    parts = [Part(0, blob.size, blob.checksum)]
    await wait_until_async(lambda: cached_blobs.read_local_parts(blob, parts) is not None, "the fill", 30)


async def test_index_and_footer_take_one_request(cached_blobs, prefix, logs, monkeypatch):
    segment = encode_segment(logs)
    blob = await cached_blobs.put_segment(prefix, segment)
    get_range = AsyncMock(side_effect=cached_blobs.objects.get_range)
    monkeypatch.setattr(cached_blobs.objects, "get_range", get_range)
    for request_count in (1, 2):
        index = await cached_blobs.read_index(blob)
        footer = Footer(blob.key, segment.data[-segment.footer_size :])
        assert index.data == segment.data[footer.index.offset :][: footer.index.size]
        assert get_range.call_count == request_count


async def test_one_of_concurrent_fills_downloads_the_object(
    cached_blobs, prefix, logs, tmp_path, monkeypatch
):
    blob = await cached_blobs.put_segment(prefix, encode_segment(logs))
    await read_row_groups(cached_blobs, blob, [0])
    assert not cached_blobs.cache.has_whole_object(blob)
    other = BlobStore(cached_blobs.objects, tmp_path / "cache", 1 << 30)
    monkeypatch.setattr(
        blob_store.DiskCache,
        "write",
        write := create_autospec(blob_store.DiskCache.write, side_effect=blob_store.DiskCache.write),
    )
    await asyncio.gather(cached_blobs.fills.download_object(blob), other.fills.download_object(blob))
    await other.fills.download_object(blob)
    assert write.call_count == 1
    await cached_blobs.objects.delete([prefix])
    assert await read_all_logs(other, blob) == logs


@pytest.mark.parametrize(
    ("row_group_count", "cache_bytes", "is_filled"),
    [(8, 1 << 30, True), (2, 1 << 30, False), (8, 8 << 20, False)],
)
async def test_dense_scans_share_one_download(
    cached_blobs, prefix, logs, tmp_path, monkeypatch, row_group_count, cache_bytes, is_filled
):
    objects, segment = cached_blobs.objects, encode_segment(logs)
    blob, row_groups = await cached_blobs.put_segment(prefix, segment), list_row_groups(segment)
    first, second = (BlobStore(objects, tmp_path, cache_bytes, serves_scans=True) for _ in range(2))
    await first.read_part(blob, get_footer_part(blob))
    monkeypatch.setattr(objects, "get_range", get_range := AsyncMock(wraps=objects.get_range))
    results = await asyncio.gather(
        read_row_groups(first, blob, range(row_group_count)),
        read_row_groups(second, blob, range(1, row_group_count + 1)),
    )
    assert results == [row_groups[:row_group_count], row_groups[1 : row_group_count + 1]]
    is_whole_object = [call.args == (prefix, 0, blob.size) for call in get_range.call_args_list]
    assert is_whole_object == ([True] if is_filled else [False, False])


async def test_scan_reads_ranges_when_the_index_fills_the_cache(cached_blobs, prefix, logs, tmp_path):
    blob = await cached_blobs.put_segment(prefix, encode_segment(logs))
    blobs = BlobStore(cached_blobs.objects, tmp_path, 40 * blob.size, serves_scans=True)
    blobs.cache.index_directory.mkdir()
    (blobs.cache.index_directory / "run").write_bytes(Random(1).randbytes(10 * blob.size))
    await read_row_groups(blobs, blob, range(8))
    assert not blobs.cache.has_whole_object(blob)


async def test_scan_passes_a_paused_download(cached_blobs, prefix, logs, tmp_path, monkeypatch):
    monkeypatch.setattr(cache_fills, "FILL_TIMEOUT_SECONDS", 0.1)
    segment = encode_segment(logs)
    blob, row_groups = await cached_blobs.put_segment(prefix, segment), list_row_groups(segment)
    blobs = BlobStore(cached_blobs.objects, tmp_path, 1 << 30, serves_scans=True)
    with blobs.cache.claim_fill(blob):
        assert await read_row_groups(blobs, blob, range(len(row_groups))) == row_groups


async def test_default_cache_leaves_as_much_free_as_it_uses(garage, prefix, tmp_path, monkeypatch):
    def count_used_bytes():
        return sum(size for _, size, _ in measure_directory(tmp_path))

    disk_bytes = 4_000_000
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=disk_bytes - count_used_bytes()))
    blobs = BlobStore(open_object_store(garage), tmp_path, None)
    for index in range(15):
        await blobs.read_bytes(await blobs.put_bytes(f"{prefix}/{index}", Random(index).randbytes(200_000)))
    assert 1_500_000 < count_used_bytes() <= 2_000_000

    disk_bytes = 2_000_000
    blobs.cache.evict()
    assert 0 < count_used_bytes() <= 1_000_000
