import weakref

from chainfill.metastore.manifest import InlineBlob
from chainfill.model.logs import LogBatch
from chainfill.storage.cache import lru
from chainfill.storage.reader import SegmentReader


def test_unused_entry_expires_below_the_capacity(monkeypatch):
    cache, now = lru.LruCache(1 << 20), 0
    monkeypatch.setattr(lru, "monotonic", lambda: now)
    for key in ("used", "unused"):
        cache.put(key, key, 1)
    now += lru.MAX_IDLE_SECONDS - 1
    cache.get("used")
    now += 2
    cache.put("new", "new", 1)
    assert list(map(cache.get, ("used", "unused", "new"))) == ["used", None, "new"]


async def test_index_of_an_inline_blob_is_freed_with_the_blob():
    reader, blob = SegmentReader(None), InlineBlob(LogBatch.empty().to_bytes())
    postings = weakref.ref((await reader.read_postings(blob))[0])
    assert (await reader.read_postings(blob))[0] is postings()
    del blob
    assert postings() is None
