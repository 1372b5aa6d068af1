"""Looks blocks and times up in a timestamp timeline. Raises `ObjectStoreError`."""

import math
from collections.abc import Sequence

import numpy as np

from chainfill.metastore.manifest import TimestampPage
from chainfill.metastore.timestamps import PAGE_BLOCK_COUNT, TimestampTimeline
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs.block_timestamps import UNKNOWN_TIMESTAMP, BlockTimestamps, Integers
from chainfill.storage.blob_store import BlobStore, gather_or_cancel
from chainfill.storage.cache.lru import LruCache

CACHE_BYTES = 128 << 20
ORDER_MARGIN_BLOCKS = 8
"""Rows this close to a time bound are tested with their own timestamps, which checks the order there."""


class TimestampReader:
    def __init__(self, blobs: BlobStore) -> None:
        self._blobs = blobs
        self._pages: LruCache[BlockTimestamps] = LruCache(CACHE_BYTES)

    async def read_page(self, page: TimestampPage) -> BlockTimestamps:
        if (content := self._pages.get(page.blob)) is None:
            content = BlockTimestamps.from_bytes(await self._blobs.read_bytes(page.blob))
            self._pages.put(page.blob, content, 2 * content.blocks.nbytes)
        return content.slice_blocks(page.first_block, page.last_block)

    async def read_range(
        self, timeline: TimestampTimeline, first_block: int, last_block: int
    ) -> BlockTimestamps:
        pages = await gather_or_cancel(map(self.read_page, timeline.get_pages(first_block, last_block)))
        recent = timeline.recent.slice_blocks(first_block, last_block)
        return recent.merge(*pages).slice_blocks(first_block, last_block)

    async def read_timestamps(self, timeline: TimestampTimeline, blocks: Integers) -> Integers:
        """Return the timestamp of each of `blocks`, or `UNKNOWN_TIMESTAMP`."""
        timestamps = timeline.recent.get_timestamps(blocks)
        starts = blocks - blocks % PAGE_BLOCK_COUNT
        is_unknown = timestamps == UNKNOWN_TIMESTAMP
        pages = dict.fromkeys(
            page
            for start in np.unique(starts[is_unknown]).tolist()
            for page in timeline.get_pages(start, start)
        )
        for page, content in zip(pages, await gather_or_cancel(map(self.read_page, pages)), strict=True):
            rows = is_unknown & (starts >= page.first_block) & (starts <= page.last_block)
            timestamps[rows] = content.get_timestamps(blocks[rows])
        return timestamps

    async def read_neighbors(self, timeline: TimestampTimeline, unix_time: int) -> BlockTimestamps:
        """Return the last known block before `unix_time` and the first one from it on."""
        pages = await gather_or_cancel(map(self.read_page, timeline.get_neighbor_pages(unix_time)))
        candidates = (select_neighbors(item, unix_time) for item in (timeline.recent, *pages))
        return select_neighbors(BlockTimestamps().merge(*candidates), unix_time)

    async def find_unordered_range(
        self, timeline: TimestampTimeline, from_time: int | None, to_time: int | None
    ) -> tuple[int, int]:
        """Span all blocks whose timestamps in the timeline are pending, or may be within the bounds."""
        min_time, max_time = from_time or 0, math.inf if to_time is None else to_time
        pages = [
            page
            for page in timeline.pages
            if page.max_timestamp >= min_time and page.min_timestamp <= max_time
        ]
        ranges = [*timeline.pending_ranges, *((page.first_block, page.last_block) for page in pages[1:-1])]
        for blocks, timestamps in await gather_or_cancel(map(self.read_page, pages[:1] + pages[1:][-1:])):
            if len(matches := blocks[(timestamps >= min_time) & (timestamps <= max_time)]):
                ranges.append((int(matches[0]), int(matches[-1])))
        return span_ranges(ranges)

    async def find_ordered_range(
        self, timeline: TimestampTimeline, from_time: int | None, to_time: int | None
    ) -> tuple[int, int]:
        """Return a block range that has all rows within the time bounds, if timestamps never decrease."""
        bounds = list_time_bounds(from_time, to_time)
        known = BlockTimestamps().merge(*[await self.read_neighbors(timeline, bound) for bound in bounds])
        return find_ordered_range(known, from_time, to_time)


def list_time_bounds(from_time: int | None, to_time: int | None) -> list[int]:
    """Return the first time inside the filter and the first one after it, where it has them."""
    return [bound + offset for offset, bound in enumerate((from_time, to_time)) if bound is not None]


def select_neighbors(known: BlockTimestamps, unix_time: int) -> BlockTimestamps:
    index = int(known.timestamps.searchsorted(unix_time))
    return BlockTimestamps(*(column[max(index - 1, 0) : index + 1] for column in known))


def find_ordered_range(known: BlockTimestamps, from_time: int | None, to_time: int | None) -> tuple[int, int]:
    first_block, last_block = 0, MAX_BLOCK
    if from_time is not None and len(earlier := known.blocks[known.timestamps < from_time]):
        first_block = int(earlier[-1]) - ORDER_MARGIN_BLOCKS
    if to_time is not None and len(later := known.blocks[known.timestamps > to_time]):
        last_block = int(later[0]) + ORDER_MARGIN_BLOCKS
    return first_block, last_block


def span_ranges(ranges: Sequence[tuple[int, int]]) -> tuple[int, int]:
    """Return the smallest range that contains all `ranges`. Without any, it is empty."""
    first_block = min((first for first, _ in ranges), default=MAX_BLOCK)
    return first_block, max((last for _, last in ranges), default=-1)
