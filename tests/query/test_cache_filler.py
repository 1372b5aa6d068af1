from random import Random

import pytest

from chainfill.query.cache_filler import fill_segments
from chainfill.storage import BlobStore
from tests.query.stored_chain import RemoteDirectoryStore

OBJECT_SIZE = 100_000


async def store_objects(directory, cache_bytes):
    blobs = BlobStore(RemoteDirectoryStore(directory / "store"), directory / "cache", cache_bytes)
    return blobs, [
        await blobs.put_bytes(f"a/{seed}", Random(seed).randbytes(OBJECT_SIZE)) for seed in range(8)
    ]


@pytest.mark.parametrize(("cache_bytes", "expected_count"), [(12 * OBJECT_SIZE, 8), (8 * OBJECT_SIZE, 0)])
async def test_segments_are_downloaded_once_and_only_if_all_fit(tmp_path, cache_bytes, expected_count):
    blobs, segments = await store_objects(tmp_path, cache_bytes)
    for _ in range(2):
        await fill_segments(blobs, segments)
        assert blobs.objects.read_count == sum(map(blobs.cache.has_whole_object, segments)) == expected_count


async def test_damaged_segments_are_skipped(tmp_path):
    blobs, segments = await store_objects(tmp_path, 1 << 30)
    await blobs.objects.delete([segments[-1].key])
    await blobs.objects.put(segments[-2].key, bytes(OBJECT_SIZE))
    await fill_segments(blobs, segments)
    assert list(map(blobs.cache.has_whole_object, segments)) == [True] * 6 + [False] * 2


async def test_limited_passes_continue_with_older_segments(tmp_path):
    blobs, segments = await store_objects(tmp_path, 1 << 30)
    for count in (3, 6):
        assert await fill_segments(blobs, segments, 2.5 * OBJECT_SIZE) == 3 * OBJECT_SIZE
        assert list(map(blobs.cache.has_whole_object, segments)) == [False] * (8 - count) + [True] * count
