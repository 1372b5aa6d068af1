"""Gives the rows of format 4 their input checksums, while the logs for which they were fetched are stored.

Without one, a row cannot be copied back after a repair or a deep reorg. No metadata tell a page's format, so
each page of a timeline is read once, and the position is saved.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncGenerator, Awaitable, Callable

from chainfill.metastore.derived import DerivedTimeline
from chainfill.metastore.manifest import DerivedPage
from chainfill.metastore.store import MetadataStore, MetadataUnavailableError
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch

PAGE_PAUSE_SECONDS = 0.05
PAUSE_FACTOR = 3
"""A scan pauses this many times as long as it runs, since the leader follows the head on the same core."""
RETRY_SECONDS = 10.0
SAVE_INTERVAL_SECONDS = 10.0


async def backfill_checksums(
    store: MetadataStore,
    position_key: str,
    get_timeline: Callable[[], DerivedTimeline],
    rewrite_page: Callable[[DerivedPage], Awaitable[bool]],
) -> None:
    """Return once `rewrite_page` has succeeded for each page with rows. Later pages have checksums."""
    while True:
        with contextlib.suppress(MetadataUnavailableError):
            return await _rewrite_pages(store, position_key, get_timeline, rewrite_page)
        await asyncio.sleep(RETRY_SECONDS)


async def _rewrite_pages(
    store: MetadataStore,
    position_key: str,
    get_timeline: Callable[[], DerivedTimeline],
    rewrite_page: Callable[[DerivedPage], Awaitable[bool]],
) -> None:
    stored = await store.get(position_key)
    first_block = saved_block = int(stored) if stored and stored.isdigit() else 0
    save_time = time.monotonic()
    while first_block < MAX_BLOCK:
        timeline = get_timeline()
        if (index := timeline.find_pages(first_block, MAX_BLOCK).start) == len(timeline.pages):
            first_block = MAX_BLOCK
        elif (page := timeline.pages[index]).blob is None or await rewrite_page(page):
            first_block = page.last_block + 1
            await asyncio.sleep(0 if page.blob is None else PAGE_PAUSE_SECONDS)
        else:
            await asyncio.sleep(RETRY_SECONDS)
        is_due = first_block == MAX_BLOCK or time.monotonic() - save_time >= SAVE_INTERVAL_SECONDS
        if is_due and first_block != saved_block:
            await store.transact({}, {position_key: b"%d" % first_block})
            saved_block, save_time = first_block, time.monotonic()


async def pace_scan(scan: AsyncGenerator[LogBatch]) -> AsyncGenerator[LogBatch]:
    async with contextlib.aclosing(scan):
        start_time = time.monotonic()
        async for batch in scan:
            yield batch
            await asyncio.sleep(PAUSE_FACTOR * (time.monotonic() - start_time))
            start_time = time.monotonic()
