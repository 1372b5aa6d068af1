"""Downloads a chain's segments ahead of the lookups, if all of them fit in the cache.

A lookup touches a few rows of many segments, and any read costs the object store about as much as
4 MB of a whole download. So a cache that only followed the misses would take a few times the work
to fill, all of it while clients wait (journal/api-serving.md).
"""

import asyncio
import logging
import random
import time
from collections.abc import Iterator, Sequence

from chainfill.metadata.records import ObjectBlob
from chainfill.query.merged_index import list_segments, summarize_segments
from chainfill.query.snapshots import ChainReader
from chainfill.segments import BlobStore, CorruptObjectError, MissingObjectError, ObjectStoreError

logger = logging.getLogger(__name__)

POLL_INTERVAL_SECONDS = 1.0
PASS_INTERVAL_SECONDS = 60.0
"""Between passes while no segment is added. A pass repeats what failed or was deleted."""
CONCURRENT_DOWNLOADS = 2
"""Per process. The processes of a node skip the segments that another is downloading."""


async def fill_segments(blobs: BlobStore, segments: Sequence[ObjectBlob]) -> None:
    """Cache the segments, the last first, unless some would not fit."""

    def list_missing() -> list[ObjectBlob]:
        blobs.cache.evict()
        missing = [blob for blob in reversed(segments) if not blobs.cache.has_whole_object(blob)]
        return missing if blobs.has_room_to_fill(sum(map(blobs.cache.count_missing_bytes, missing))) else []

    async def download(queue: Iterator[ObjectBlob]) -> None:
        for blob in queue:
            if not blobs.has_room_to_fill(blob.size):
                return
            try:
                await blobs.fill_cache(blob)
            except (MissingObjectError, CorruptObjectError):
                continue  # A lookup that needs the segment meets the same error and reports it.
            except (ObjectStoreError, OSError) as error:
                logger.info("cannot fill the cache: %s", error)
                return
            await asyncio.sleep(0)

    queue = iter(await asyncio.to_thread(list_missing))
    await asyncio.gather(*(download(queue) for _ in range(CONCURRENT_DOWNLOADS)))


async def maintain_cache(blobs: BlobStore, reader: ChainReader) -> None:
    """Fill the cache once the backfill has ended, and shrink it when the disk fills. Runs until cancelled."""
    version, next_pass_time = None, 0.0
    while True:
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        snapshot = reader.get_active_snapshot()
        if snapshot is None or blobs.objects.is_local:
            continue
        is_indexed = reader.get_indexing_state()[0] in ("live", "complete")
        new_version = summarize_segments(snapshot) if is_indexed else None
        if new_version != version or time.monotonic() > next_pass_time or blobs.cache.is_over_capacity():
            await fill_segments(blobs, list_segments(snapshot) if is_indexed else [])
            version = new_version
            # The jitter keeps the processes of a node from listing the cache at the same moment.
            next_pass_time = time.monotonic() + PASS_INTERVAL_SECONDS * random.uniform(0.5, 1)
