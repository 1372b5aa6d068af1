"""The timeline of the timestamps that a provider's logs lack. No I/O and no clock.

Such rows are stored with timestamp 0, and never hold the watermark back. The leader commits fetched
timestamps to the log, and later moves them to a page, which is one blob for a range of whole *cells*.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from operator import attrgetter

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.known_networks import GENESIS_HASHES, ORDERED_CHAIN_IDS
from chainfill.metastore.manifest import (
    AddTimestamps,
    DiscardTimestamps,
    RequireTimestamps,
    SaveTimestampPage,
    SetGenesisHash,
    TimestampMutation,
    TimestampPage,
)
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.model.logs.block_timestamps import BlockTimestamps

PAGE_BLOCK_COUNT = 32_768
"""Of a cell. A page has one cell where rows are dense, and any number where they are sparse."""


def align_to_cells(first_block: int, last_block: int) -> tuple[int, int]:
    return (
        first_block - first_block % PAGE_BLOCK_COUNT,
        min(last_block - last_block % PAGE_BLOCK_COUNT + PAGE_BLOCK_COUNT - 1, MAX_BLOCK),
    )


class TimestampTimeline(Struct, frozen=True):
    pending_ranges: tuple[tuple[int, int], ...] = ()
    """The blocks in which a row may lack its timestamp, in ascending order."""
    pages: tuple[TimestampPage, ...] = ()
    recent_data: bytes = b""
    """The blocks, then the timestamps, that are in no page yet."""
    is_ordered: bool = True
    """No block is known to have a lower timestamp than an earlier one."""
    first_derived_block: int = MAX_BLOCK
    """The lowest block whose timestamp comes from the chain's rule instead of its header."""
    is_rule_dropped: bool = False
    genesis_hash: bytes = b""
    """Empty until it is fetched, which only a known chain id with rows that lack timestamps needs."""

    @property
    def recent(self) -> BlockTimestamps:
        return BlockTimestamps(*np.frombuffer(self.recent_data, "<i8").reshape(2, -1))

    def is_known_network(self, chain_id: int) -> bool:
        return self.genesis_hash.hex() == GENESIS_HASHES.get(chain_id)

    def can_assume_rules(self, definition: ChainDefinition) -> bool:
        """A fork has the same block 0, so only the config can state that this is the public network."""
        return definition.timestamp_rules is True and self.is_known_network(definition.chain_id)

    def can_assume_order(self, definition: ChainDefinition) -> bool:
        """Return whether a known timestamp bounds those that are not fetched. Samples cannot prove that."""
        return (
            self.is_ordered and definition.chain_id in ORDERED_CHAIN_IDS and self.can_assume_rules(definition)
        )

    def get_frontier(self, watermark: int | None) -> int | None:
        """Return the block at or below `watermark` through which every row has its timestamp."""
        if watermark is None or not self.pending_ranges:
            return watermark
        first_block = self.pending_ranges[0][0]
        return min(watermark, first_block - 1) if first_block else None

    def get_pages(self, first_block: int, last_block: int) -> tuple[TimestampPage, ...]:
        return self.pages[self._find_pages(first_block, last_block)]

    def align_to_pages(self, first_block: int, last_block: int) -> tuple[int, int]:
        """Return the smallest range of cells that contains the blocks and divides no page."""
        first_block, last_block = align_to_cells(first_block, last_block)
        if pages := self.get_pages(first_block, last_block):
            return align_to_cells(
                min(first_block, pages[0].first_block), max(last_block, pages[-1].last_block)
            )
        return first_block, last_block

    def get_neighbor_pages(self, unix_time: int) -> tuple[TimestampPage, ...]:
        """Return the pages with the last timestamp before `unix_time` and the first one from it on."""
        index = bisect_left(self.pages, unix_time, key=attrgetter("min_timestamp"))
        return self.pages[max(index - 1, 0) : index + 1]

    def slice_blocks(
        self, first_block: int, last_block: int, times: Sequence[int] = ()
    ) -> "TimestampTimeline":
        """Keep only the timestamps of these blocks, and those that locate `times`."""
        if not times:
            timeline = self._replace_recent(self.recent.slice_blocks(first_block, last_block))
            return replace(timeline, pages=self.get_pages(first_block, last_block))
        pages = set(self.get_pages(first_block, last_block)).union(*map(self.get_neighbor_pages, times))
        return replace(self, pages=tuple(sorted(pages, key=attrgetter("first_block"))))

    def truncate(self, last_block: int) -> "TimestampTimeline":
        timeline = self.slice_blocks(0, last_block)
        clipped = (replace(page, last_block=min(page.last_block, last_block)) for page in timeline.pages[-1:])
        timeline = replace(timeline, pages=(*timeline.pages[:-1], *clipped))
        if last_block <= 0:  # An accepted reorg may replace block 0 too.
            timeline = replace(timeline, genesis_hash=b"")
        return timeline._remove_pending(last_block + 1, MAX_BLOCK)

    def apply_mutation(self, mutation: TimestampMutation) -> "TimestampTimeline":
        match mutation:
            case RequireTimestamps(ranges):
                return replace(self, pending_ranges=tuple(BlockSet([*self.pending_ranges, *ranges])))
            case SetGenesisHash(block_hash):
                return replace(self, genesis_hash=block_hash)
            case AddTimestamps(data, first_derived_block):
                recent = self.recent.merge(BlockTimestamps.from_bytes(data))
                return replace(
                    self._replace_recent(recent),
                    is_ordered=self.is_ordered and recent.is_ordered,
                    first_derived_block=min(self.first_derived_block, first_derived_block),
                )
            case SaveTimestampPage(page, completed_range):
                timeline = self if page is None else self._add_page(page)
                return timeline._remove_pending(*completed_range) if completed_range else timeline
            case DiscardTimestamps(first_block, last_block, drops_rule):
                timeline = self._replace_pages(first_block, last_block)
                if drops_rule:
                    return replace(timeline, is_rule_dropped=True, first_derived_block=MAX_BLOCK)
                return timeline

    def _find_pages(self, first_block: int, last_block: int) -> slice:
        start = bisect_left(self.pages, first_block, key=attrgetter("last_block"))
        return slice(start, bisect_right(self.pages, last_block, key=attrgetter("first_block")))

    def _add_page(self, page: TimestampPage) -> "TimestampTimeline":
        indexes = self._find_pages(page.first_block, page.last_block)
        is_ordered = (
            self.is_ordered
            and page.is_ordered
            and all(item.max_timestamp <= page.min_timestamp for item in self.pages[: indexes.start][-1:])
            and all(page.max_timestamp <= item.min_timestamp for item in self.pages[indexes.stop :][:1])
        )
        return replace(self._replace_pages(page.first_block, page.last_block, page), is_ordered=is_ordered)

    def _replace_pages(self, first_block: int, last_block: int, *pages: TimestampPage) -> "TimestampTimeline":
        indexes, recent = self._find_pages(first_block, last_block), self.recent
        kept = recent.slice_blocks(0, first_block - 1).merge(recent.slice_blocks(last_block + 1, MAX_BLOCK))
        pages = (*self.pages[: indexes.start], *pages, *self.pages[indexes.stop :])
        return replace(self._replace_recent(kept), pages=pages)

    def _replace_recent(self, recent: BlockTimestamps) -> "TimestampTimeline":
        return replace(self, recent_data=np.array(recent, "<i8").tobytes())

    def _remove_pending(self, first_block: int, last_block: int) -> "TimestampTimeline":
        pending = BlockSet(self.pending_ranges)
        pending.remove(first_block, last_block)
        return replace(self, pending_ranges=tuple(pending))
