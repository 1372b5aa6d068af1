"""Reads the stored rows of a calls table in batches of bounded size. A page can have any size."""

from collections.abc import AsyncGenerator, Iterator, Mapping, Sequence
from itertools import groupby

import pyarrow as pa

from chainfill.metastore.manifest import Blob, DerivedPage, InlineBlob
from chainfill.model.abi.call_rows import CALL_SCHEMA
from chainfill.runtime.fairness.accounts import run_in_thread
from chainfill.storage import BlobStore
from chainfill.storage.blob_store import gather_or_cancel

PARTITION_ROWS = 65_536
PARTITION_BYTES = 8 << 20
"""Of the stored blobs. The page that reaches this limit or that of the rows is the partition's last."""
MAX_PARTITION_PAGES = 256
BATCH_BYTES = 4 << 20
DECODED_ROWS = 128
"""At a time. Equal results are stored once, so a page's metadata does not tell the size of its rows."""


def group_pages(pages: Sequence[DerivedPage]) -> Iterator[list[DerivedPage]]:
    """Yield partitions, whose blobs are read together."""
    start = row_count = byte_count = 0
    for stop, page in enumerate(pages, 1):
        row_count += page.row_count
        if page.blob is not None and (stop - start == 1 or page.blob != pages[stop - 2].blob):
            byte_count += len(page.blob.data) if isinstance(page.blob, InlineBlob) else page.blob.size
        is_full = row_count >= PARTITION_ROWS or byte_count >= PARTITION_BYTES
        if is_full or stop - start == MAX_PARTITION_PAGES or stop == len(pages):
            yield list(pages[start:stop])
            start, row_count, byte_count = stop, 0, 0


def concatenate_rows(batches: Sequence[pa.RecordBatch]) -> pa.RecordBatch:
    columns = pa.Table.from_batches(batches, CALL_SCHEMA).columns
    return pa.record_batch([column.combine_chunks() for column in columns], CALL_SCHEMA)


def _decode_pages(pages: Sequence[DerivedPage], contents: Mapping[Blob, bytes]) -> Iterator[pa.RecordBatch]:
    import pyarrow.parquet  # Only in the processes of a chain with derived rows.

    for blob, group in groupby(pages, lambda page: page.blob):
        if blob is None:
            continue
        blob_pages = list(group)
        bounds = [(page.first_block, page.last_block + 1) for page in blob_pages]
        content = pa.py_buffer(contents[blob])[: len(contents[blob]) - blob_pages[0].filter_size]
        file = pyarrow.parquet.ParquetFile(pa.BufferReader(content))
        for rows in file.iter_batches(DECODED_ROWS, columns=CALL_SCHEMA.names, use_threads=False):
            for start, stop in rows["block_number"].to_numpy().searchsorted(bounds).tolist():
                if start < stop:
                    yield rows.slice(start, stop - start)


def _take_batch(parts: Iterator[pa.RecordBatch]) -> pa.RecordBatch:
    """Return an empty batch at the end."""
    taken, byte_count = [], 0
    while byte_count < BATCH_BYTES and (rows := next(parts, None)) is not None:
        taken.append(rows)
        byte_count += rows.get_total_buffer_size()
    return concatenate_rows(taken)


async def read_stored_rows(blobs: BlobStore, pages: Sequence[DerivedPage]) -> AsyncGenerator[pa.RecordBatch]:
    """Yield the rows of a partition in block order, and no empty batch."""
    keys = list({page.blob for page in pages if page.blob is not None})
    contents = await gather_or_cancel(map(blobs.read_bytes, keys))
    parts = _decode_pages(pages, dict(zip(keys, contents, strict=True)))
    while rows := await run_in_thread(_take_batch, parts):
        yield rows
