"""Reads the rows and children of one record, without those that are void in its blobs."""

from collections.abc import AsyncIterator

import numpy as np

from chainfill.metastore.manifest import ManifestEntry
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Children
from chainfill.storage import BlobStore


async def read_record_rows(blobs: BlobStore, record: ManifestEntry) -> AsyncIterator[LogBatch]:
    """Yield sorted, non-empty batches."""
    if record.logs is not None:
        async for batch in blobs.read_logs(record.logs):
            logs = batch.slice_blocks(record.first_block, record.last_block)
            if len(rows := logs.select(logs.source_mask & np.uint64(record.source_mask))):
                yield rows


async def read_record_children(blobs: BlobStore, record: ManifestEntry) -> Children:
    if record.children is None:
        return Children.empty()
    children = Children.from_bytes(await blobs.read_bytes(record.children))
    is_covered = np.uint64(record.source_mask) >> children.source_index & 1 != 0
    return children.take(is_covered & (children.block_number <= record.last_block))
