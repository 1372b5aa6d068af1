"""Reads given blocks from a layer, without an index."""

import asyncio
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from chainfill.logs import LogBatch
from chainfill.query.catalog import LayerCatalog, find_overlap
from chainfill.query.layer_scan import MAX_PREFETCHED_ROW_GROUPS, SourceMap
from chainfill.query.spans import get_logs
from chainfill.segments.decoder import RowDecoder
from chainfill.segments.keys import Clause
from chainfill.segments.reader import SegmentReader
from chainfill.segments.row_reader import RowReader


def _select_blocks(blocks: NDArray[np.int64], first_block: int, last_block: int) -> NDArray[np.int64]:
    return blocks[blocks.searchsorted(first_block) : blocks.searchsorted(last_block, "right")]


async def read_blocks(
    reader: SegmentReader,
    catalog: LayerCatalog,
    sources: SourceMap,
    blocks: NDArray[np.int64],
    clauses: Sequence[Clause] = (),
) -> LogBatch:
    """Return the layer's rows that are in the sorted, non-empty `blocks` and satisfy `clauses`."""
    rows = RowReader(reader, RowDecoder(clauses, sources.layer_mask))
    batches = []
    records = catalog.records
    position = 0
    while position < len(blocks):
        overlap = find_overlap(records, int(blocks[position]), int(blocks[-1]))
        if not overlap:
            break
        record = records[overlap[0]]
        position = int(blocks.searchsorted(record.last_block, "right"))
        record_blocks = _select_blocks(blocks, record.first_block, record.last_block)
        if len(record_blocks) == 0:
            continue
        segment = await reader.open_segment(get_logs(record))
        groups = [
            (group, group_blocks)
            for group in map(segment.footer.get_row_group, range(segment.footer.row_group_count))
            if len(group_blocks := _select_blocks(record_blocks, group.first_block, group.last_block))
        ]
        for start in range(0, len(groups), MAX_PREFETCHED_ROW_GROUPS):
            window = groups[start : start + MAX_PREFETCHED_ROW_GROUPS]
            parts = await reader.prefetch_row_groups(segment, [group for group, _ in window])
            for encoded, (group, group_blocks) in zip(parts, window, strict=True):
                bounds = int(group_blocks[0]), int(group_blocks[-1])
                if await rows.add_row_group(segment, group, encoded, 0, bounds):
                    logs = await rows.take_batch()
                    batches.append(logs.take(np.isin(logs.block_number, group_blocks)))
                await asyncio.sleep(0)
    return sources.translate(LogBatch.concatenate(batches))
