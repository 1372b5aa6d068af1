"""Downloads a chain's segments ahead of the lookups, if all of them fit in the cache.

A lookup touches a few rows of many segments, and any read costs the object store about as much as
4 MB of a whole download. So a cache that only followed the misses would take a few times the work
to fill, all of it while clients wait (journal/api-serving.md).
"""

import asyncio
import logging
import math
import random
import time
from collections.abc import Sequence

from chainfill.metastore.manifest import ObjectBlob
from chainfill.query.planning.merged_index import list_segments, summarize_segments
from chainfill.query.snapshots import ChainReader
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError, ObjectStoreError

logger = logging.getLogger(__name__)

POLL_INTERVAL_SECONDS = 1.0
PASS_INTERVAL_SECONDS = 60.0
"""Between passes over all segments. A pass repeats what failed or was deleted."""
CONCURRENT_DOWNLOADS = 2
"""Per process. The processes of a node skip the segments that another is downloading."""
BACKFILL_PASS_INTERVAL_SECONDS = 10.0
BACKFILL_BYTES_PER_SECOND = 32e6
"""Per node. It keeps up with a backfill that a provider limits, and takes little from a faster one."""


async def _download_segments(blobs: BlobStore, segments: Sequence[ObjectBlob], max_bytes: float) -> int:
    queue, size = iter(segments), 0

    async def download() -> None:
        nonlocal size
        for blob in queue:
            if size >= max_bytes or not blobs.fills.has_capacity(blob.size):
                return
            size += blob.size
            try:
                await blobs.fills.download_object(blob)
            except (MissingObjectError, CorruptObjectError):
                continue  # A lookup that needs the segment meets the same error and reports it.
            except (ObjectStoreError, OSError) as error:
                logger.info("cannot fill the cache: %s", error)
                return
            await asyncio.sleep(0)

    await asyncio.gather(*(download() for _ in range(CONCURRENT_DOWNLOADS)))
    return size


async def fill_segments(blobs: BlobStore, segments: Sequence[ObjectBlob], max_bytes: float = math.inf) -> int:
    """Cache the segments, the last first, unless some would not fit. Stop after `max_bytes`.

    Returns the size of the segments that it tried to download.
    """

    def list_missing() -> list[ObjectBlob]:
        blobs.cache.evict()
        missing = [
            blob
            for blob in reversed(segments)
            if not (blobs.objects.get_local_path(blob.key) or blobs.cache.has_whole_object(blob))
        ]
        return missing if blobs.fills.has_capacity(sum(map(blobs.cache.count_missing_bytes, missing))) else []

    return await _download_segments(blobs, await asyncio.to_thread(list_missing), max_bytes)


async def maintain_cache(blobs: BlobStore, reader: ChainReader, process_count: int) -> None:
    """Until cancelled, fill the cache that `process_count` processes share, and shrink it on a full disk."""
    version, next_pass_time = None, time.monotonic() + BACKFILL_PASS_INTERVAL_SECONDS
    known_segments: set[ObjectBlob] = set()
    backfill_rate = BACKFILL_BYTES_PER_SECOND / process_count
    while True:
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        snapshot = reader.get_active_snapshot()
        if snapshot is None or blobs.objects.is_local:
            continue
        is_due = time.monotonic() > next_pass_time or blobs.cache.is_over_capacity()
        if reader.get_indexing_state()[0] not in ("live", "complete"):
            if is_due:
                max_bytes = backfill_rate * BACKFILL_PASS_INTERVAL_SECONDS
                size = await fill_segments(blobs, list_segments(snapshot), max_bytes)
                version, next_pass_time = None, time.monotonic() + max(size, max_bytes) / backfill_rate
        elif is_due or version is None:
            version, known_segments = summarize_segments(snapshot), set(segments := list_segments(snapshot))
            await fill_segments(blobs, segments)
            # The jitter keeps the processes of a node from listing the cache at the same moment.
            next_pass_time = time.monotonic() + PASS_INTERVAL_SECONDS * random.uniform(0.5, 1)
        elif summarize_segments(snapshot) != version:
            segments = [blob for blob in list_segments(snapshot) if blob not in known_segments]
            version = summarize_segments(snapshot)
            known_segments.update(segments)
            await _download_segments(blobs, segments, math.inf)
