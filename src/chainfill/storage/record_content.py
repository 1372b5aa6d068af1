"""Reads the rows and children of records, without those that are void in their blobs."""

from bisect import bisect_left
from collections.abc import AsyncGenerator, AsyncIterator, Collection, Sequence

import numpy as np

from chainfill.metastore.manifest import ManifestEntry, ObjectBlob
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Children
from chainfill.storage import BlobStore
from chainfill.storage.blob_store import get_footer_part
from chainfill.storage.format.decoder import PAUSED, RowDecoder, SegmentBytes
from chainfill.storage.format.layout import PACKED_DATA, Footer, Part, RowGroup
from chainfill.storage.format.whole_segment import BATCH_ROWS

DECODER_PADDING = bytes(32)
_DATA_BUFFER_BYTES = 4_096


async def read_record_rows(blobs: BlobStore, *records: ManifestEntry) -> AsyncGenerator[LogBatch, None]:
    """Yield the rows of each record in turn, as sorted, non-empty batches."""
    for record in records:
        if record.logs is None:
            continue
        async for batch in blobs.read_logs(record.logs):
            if rows := drop_void_rows(record, batch):
                yield rows


def drop_void_rows(record: ManifestEntry, logs: LogBatch) -> LogBatch:
    logs = logs.slice_blocks(record.first_block, record.last_block)
    return logs.select(logs.source_mask & np.uint64(record.source_mask))


async def read_first_rows(blobs: BlobStore, record: ManifestEntry, blocks: Sequence[int]) -> list[LogBatch]:
    """Return the first stored row of each of `blocks` that has one. Its `data` may be empty."""
    blob, blocks = (
        record.logs,
        [number for number in blocks if record.first_block <= number <= record.last_block],
    )
    if blob is None or not blocks:
        return []
    if not isinstance(blob, ObjectBlob) or not blob.footer_size:
        logs = LogBatch.from_bytes(await blobs.read_bytes(blob))
        return [rows.slice(0, 1) for number in blocks if (rows := logs.slice_blocks(number, number))]
    footer = Footer(blob.key, await blobs.read_part(blob, get_footer_part(blob)))
    indexes = range(footer.row_group_count)
    groups = {
        number: footer.get_row_group(index)
        for number in blocks
        if (index := bisect_left(indexes, number, key=lambda index: footer.get_row_group(index).last_block))
        in indexes
        and footer.get_row_group(index).first_block <= number
    }
    sources = await _read_row_groups(blobs, blob, footer, groups.values())
    batches = []
    for number, group in groups.items():
        source = sources[group]
        decoder = RowDecoder(skipped_columns=1 << PACKED_DATA)
        decoder.start_batch(1, _DATA_BUFFER_BYTES)
        status = PAUSED
        while status == PAUSED and not decoder.is_full:  # The decoder pauses to enlarge its buffer.
            status, _, _ = decoder.add_rows(footer, source, b"\1" * len(indexes), (number, number), 1)
        if rows := decoder.take_batch():
            batches.append(rows)
    return batches


async def read_block_rows(blobs: BlobStore, record: ManifestEntry, blocks: range) -> LogBatch:
    """Return the stored rows of a few `blocks`. Their masks may have sources that are void in `record`."""
    blob, bounds = record.logs, (max(record.first_block, blocks[0]), min(record.last_block, blocks[-1]))
    if blob is None:
        return LogBatch.empty()
    if not isinstance(blob, ObjectBlob) or not blob.footer_size:
        return LogBatch.from_bytes(await blobs.read_bytes(blob)).slice_blocks(*bounds)
    footer = Footer(blob.key, await blobs.read_part(blob, get_footer_part(blob)))
    groups = {
        index: group
        for index in range(footer.row_group_count)
        if (group := footer.get_row_group(index)).first_block <= bounds[1] and bounds[0] <= group.last_block
    }
    sources, batches = await _read_row_groups(blobs, blob, footer, groups.values()), []
    for index, group in groups.items():
        marks = bytes(other == index for other in range(footer.row_group_count))
        decoder, status = RowDecoder(), PAUSED
        while status == PAUSED:
            decoder.start_batch(BATCH_ROWS)
            while status == PAUSED and not decoder.is_full:
                status, _, _ = decoder.add_rows(footer, sources[group], marks, bounds, len(marks))
            batches.append(decoder.take_batch())
    return LogBatch.concatenate(batches)


async def read_last_rows(blobs: BlobStore, record: ManifestEntry, blocks: range) -> LogBatch:
    """Return a suffix of the stored rows of `blocks`, which is empty only if they have none."""
    if isinstance(blob := record.logs, ObjectBlob) and blob.footer_size:
        footer = Footer(blob.key, await blobs.read_part(blob, get_footer_part(blob)))
        last_block = min(record.last_block, blocks[-1])
        starts = (footer.get_row_group(index).first_block for index in range(footer.row_group_count))
        first_block = max((number for number in starts if number <= last_block), default=last_block)
        blocks = range(max(first_block, blocks.start), blocks.stop)
    return await read_block_rows(blobs, record, blocks)


async def _read_row_groups(
    blobs: BlobStore, blob: ObjectBlob, footer: Footer, groups: Collection[RowGroup]
) -> dict[RowGroup, SegmentBytes]:
    dictionaries = {group: footer.get_dictionary(group.dictionary_index) for group in groups}
    parts: list[Part | RowGroup] = list({*groups, *dictionaries.values()})
    contents = dict(zip(parts, await blobs.read_parts(blob, parts), strict=True))
    return {
        group: SegmentBytes(
            -1, contents[group] + DECODER_PADDING, group.offset, group.dictionary_index, contents[dictionary]
        )
        for group, dictionary in dictionaries.items()
    }


async def read_record_children(blobs: BlobStore, record: ManifestEntry) -> Children:
    if record.children is None:
        return Children.empty()
    children = Children.from_bytes(await blobs.read_bytes(record.children))
    is_covered = np.uint64(record.source_mask) >> children.source_index & 1 != 0
    return children.take(is_covered & (children.block_number <= record.last_block))


async def align_rows(streams: Sequence[AsyncIterator[LogBatch]]) -> AsyncIterator[list[LogBatch]]:
    """For consecutive block ranges, yield the rows that each of the sorted `streams` has in it."""
    buffers = list(map(_RowBuffer, streams))
    last_block = -1
    while buffers and last_block < MAX_BLOCK:
        await min(buffers, key=lambda buffer: buffer.complete_block).read_batch()
        if (complete_block := min(buffer.complete_block for buffer in buffers)) > last_block:
            last_block = complete_block
            yield [buffer.take_rows(last_block) for buffer in buffers]


class _RowBuffer:
    """Reads a stream in runs of whole blocks."""

    def __init__(self, batches: AsyncIterator[LogBatch]) -> None:
        self.complete_block = -1
        self._batches = batches
        self._rows = LogBatch.empty()

    async def read_batch(self) -> None:
        if (batch := await anext(self._batches, None)) is None:
            self.complete_block = MAX_BLOCK
        else:
            self._rows = LogBatch.concatenate([self._rows, batch])
            self.complete_block = int(batch.block_number[-1]) - 1

    def take_rows(self, last_block: int) -> LogBatch:
        rows = self._rows.slice_blocks(0, last_block)
        self._rows = self._rows.slice(len(rows), len(self._rows))
        return rows
