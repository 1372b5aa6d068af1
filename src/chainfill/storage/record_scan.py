"""Reads the rows of a block range once, with constant memory and without filling any cache."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Iterable
from typing import NamedTuple

from chainfill.metastore.manifest import ManifestEntry, ObjectBlob
from chainfill.model.logs import LogBatch
from chainfill.storage import BlobStore
from chainfill.storage.blob_store import get_footer_part
from chainfill.storage.format.decoder import FINISHED, PAUSED, RowDecoder, SegmentBytes
from chainfill.storage.format.layout import Footer
from chainfill.storage.format.whole_segment import BATCH_DATA_BYTES
from chainfill.storage.record_content import DECODER_PADDING, drop_void_rows, read_record_rows

SPAN_BYTES = 3 << 20
"""Of the row groups of one read. A segment that is no larger is read whole."""
BATCH_ROWS = 8192


class _Span(NamedTuple):
    source: SegmentBytes
    row_group_bitmap: bytes


async def scan_records(
    blobs: BlobStore, records: Iterable[ManifestEntry], first_block: int, last_block: int
) -> AsyncGenerator[LogBatch, None]:
    """Like `read_record_rows`, for the rows from `first_block` through `last_block`."""
    for record in records:
        blocks = max(first_block, record.first_block), min(last_block, record.last_block)
        if isinstance(blob := record.logs, ObjectBlob) and blob.footer_size and blob.size > SPAN_BYTES:
            batches = _scan_segment(blobs, record, blob, blocks)
        else:
            batches = read_record_rows(blobs, record)
        async with contextlib.aclosing(batches):
            async for batch in batches:
                if rows := batch.slice_blocks(*blocks):
                    yield rows


async def _scan_segment(
    blobs: BlobStore, record: ManifestEntry, blob: ObjectBlob, blocks: tuple[int, int]
) -> AsyncGenerator[LogBatch, None]:
    footer = Footer(blob.key, await blobs.read_span(blob, [get_footer_part(blob)]))
    spans = _read_spans(blobs, blob, footer, blocks)
    next_span = asyncio.ensure_future(anext(spans, None))
    try:
        while (span := await next_span) is not None:
            next_span = asyncio.ensure_future(anext(spans, None))
            decoder, status = RowDecoder(), PAUSED
            while status == PAUSED:
                decoder.start_batch(BATCH_ROWS, BATCH_DATA_BYTES)
                while status == PAUSED and not decoder.is_full:
                    status, _, _ = decoder.add_rows(footer, *span, blocks, footer.row_group_count)
                yield drop_void_rows(record, decoder.take_batch())
            assert status == FINISHED
    finally:
        next_span.cancel()
        await asyncio.gather(next_span, return_exceptions=True)


async def _read_spans(
    blobs: BlobStore, blob: ObjectBlob, footer: Footer, blocks: tuple[int, int]
) -> AsyncGenerator[_Span, None]:
    """Yield runs of consecutive row groups that share a dictionary and may have rows of `blocks`."""
    groups = list(map(footer.get_row_group, range(footer.row_group_count)))
    runs: list[list[int]] = []
    for index, group in enumerate(groups):
        if group.first_block <= blocks[1] and blocks[0] <= group.last_block:
            first = groups[runs[-1][0]] if runs else None
            if (
                first is None
                or first.dictionary_index != group.dictionary_index
                or group.offset + group.size - first.offset > SPAN_BYTES
            ):
                runs.append([])
            runs[-1].append(index)
    dictionary_index, dictionary = -1, b""
    for run in runs:
        own_groups = groups[run[0] : run[-1] + 1]
        if own_groups[0].dictionary_index != dictionary_index:
            dictionary_index = own_groups[0].dictionary_index
            dictionary = await blobs.read_span(blob, [footer.get_dictionary(dictionary_index)])
        content = await blobs.read_span(blob, own_groups, len(DECODER_PADDING))
        source = SegmentBytes(-1, content, own_groups[0].offset, dictionary_index, dictionary)
        yield _Span(source, bytes(run[0]) + b"\1" * len(run))
