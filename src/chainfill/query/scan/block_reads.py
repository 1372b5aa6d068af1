"""Reads given blocks from a partition, without an index."""

import asyncio

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.query.segments.catalog import PartitionCatalog, find_overlap
from chainfill.query.segments.segment_reads import (
    MAX_BATCH_DATA_BYTES,
    MAX_PREFETCHED_ROW_GROUPS,
    ROW_GROUPS_PER_CALL,
)
from chainfill.query.segments.source_map import SourceMap
from chainfill.query.segments.spans import get_logs
from chainfill.storage.format.decoder import RowDecoder
from chainfill.storage.format.layout import MAX_ROW_GROUP_ROWS
from chainfill.storage.reader import Segment, SegmentReader
from chainfill.storage.row_reader import read_rows


def _select_blocks(blocks: NDArray[np.int64], first_block: int, last_block: int) -> NDArray[np.int64]:
    return blocks[blocks.searchsorted(first_block) : blocks.searchsorted(last_block, "right")]


async def _read_segment_blocks(
    reader: SegmentReader, decoder: RowDecoder, segment: Segment, blocks: NDArray[np.int64]
) -> list[LogBatch]:
    groups = list(map(segment.footer.get_row_group, range(segment.footer.row_group_count)))
    indexes = [
        index
        for index, group in enumerate(groups)
        if len(_select_blocks(blocks, group.first_block, group.last_block))
    ]
    row_group_bitmap = np.isin(np.arange(len(groups)), indexes).tobytes()
    prefetched: dict[int, bytes] = {}

    async def fetch_row_group(index: int) -> bytes:
        if index not in prefetched:
            upcoming = indexes[indexes.index(index) :][:MAX_PREFETCHED_ROW_GROUPS]
            contents = await reader.prefetch_row_groups(segment, [groups[number] for number in upcoming])
            prefetched.update(zip(upcoming, contents, strict=True))
        return prefetched[index]

    batches, bounds, is_finished = [], (int(blocks[0]), int(blocks[-1])), False
    while not is_finished:
        decoder.start_batch(MAX_ROW_GROUP_ROWS, MAX_BATCH_DATA_BYTES)
        while not is_finished and not decoder.is_full:
            is_finished = await read_rows(
                reader, decoder, segment, row_group_bitmap, bounds, ROW_GROUPS_PER_CALL, fetch_row_group
            )
            await asyncio.sleep(0)
        logs = decoder.take_batch()
        batches.append(logs.take(np.isin(logs.block_number, blocks)))
    return batches


async def read_blocks(
    reader: SegmentReader,
    catalog: PartitionCatalog,
    sources: SourceMap,
    blocks: NDArray[np.int64],
) -> LogBatch:
    """Return the partition's rows that are in the sorted, non-empty `blocks`."""
    decoder = RowDecoder((), sources.stored_mask)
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
        batches += await _read_segment_blocks(
            reader, decoder, await reader.open_segment(get_logs(record)), record_blocks
        )
    return sources.translate(LogBatch.concatenate(batches))
