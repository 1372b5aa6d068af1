"""Chooses the blocks of timestamp pages, so that their number follows the rows. No I/O and no clock."""

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import ManifestEntry
from chainfill.metastore.snapshot import iterate_records
from chainfill.metastore.timestamps import PAGE_BLOCK_COUNT, TimestampTimeline, align_to_cells
from chainfill.model.logs.block_timestamps import Integers

WIDE_PAGE_TIMESTAMP_COUNT = 4096
"""A page of several cells gets at most this many new timestamps."""
MIN_DENSE_ROWS_PER_BLOCK = 0.125
"""From this density on, deriving all blocks of a page costs less than reading which ones have rows."""

BlockRange = tuple[int, int]


def is_dense(record: ManifestEntry) -> bool:
    return record.row_count >= MIN_DENSE_ROWS_PER_BLOCK * (record.last_block + 1 - record.first_block)


def is_wide(page_range: BlockRange) -> bool:
    return page_range[1] - page_range[0] >= PAGE_BLOCK_COUNT


def _end_before(page_range: BlockRange, block_number: int) -> BlockRange:
    """Drop the cells from that of `block_number` on, but keep the first."""
    first_block, last_block = page_range
    end_block = min(last_block, align_to_cells(block_number, block_number)[0] - 1)
    return align_to_cells(first_block, max(first_block, end_block))


def _limit_replaced_pages(timeline: TimestampTimeline, page_range: BlockRange) -> BlockRange:
    """A page that replaced several could have any size."""
    pages = timeline.get_pages(*page_range)
    return _end_before(page_range, pages[1].first_block) if len(pages) > 1 else page_range


def find_pending_range(state: ChainState, min_block: int) -> BlockRange | None:
    """Return the widest range for the next page from `min_block` on, which is the start of a cell."""
    pending_ranges = state.timestamps.pending_ranges
    first_block = next((max(first, min_block) for first, last in pending_ranges if last >= min_block), None)
    if first_block is None:
        return None
    page_range, row_count = align_to_cells(first_block, pending_ranges[-1][1]), 0
    for record in iterate_records(state.partitions, *page_range):
        if record.lacks_timestamps:
            if is_dense(record) or row_count >= WIDE_PAGE_TIMESTAMP_COUNT:
                page_range = _end_before(page_range, record.first_block)
                break
            # The rows of a record that starts earlier may all lie in earlier pages.
            row_count += record.row_count * (record.first_block >= page_range[0])
    return _limit_replaced_pages(state.timestamps, page_range)


def limit_timestamp_count(page_range: BlockRange, blocks: Integers) -> BlockRange:
    """Shorten `page_range`, in which the ascending `blocks` need a timestamp."""
    if len(blocks) <= WIDE_PAGE_TIMESTAMP_COUNT:
        return page_range
    return _end_before(page_range, int(blocks[WIDE_PAGE_TIMESTAMP_COUNT]))


def choose_recent_range(timeline: TimestampTimeline) -> BlockRange:
    """Return the range with the densest run of recent timestamps. There must be more than such a run."""
    blocks, count = timeline.recent.blocks, WIDE_PAGE_TIMESTAMP_COUNT
    index = int((blocks[count:] - blocks[:-count]).argmin())
    page_range = align_to_cells(int(blocks[index]), int(blocks[index + count]))
    return _limit_replaced_pages(timeline, limit_timestamp_count(page_range, blocks[index:]))
