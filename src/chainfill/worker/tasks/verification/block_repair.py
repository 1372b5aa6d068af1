"""Rewrites a record with the settled logs in place of its wrong blocks. It calls no provider."""

import asyncio
from collections.abc import AsyncIterator, Mapping

import numpy as np

from chainfill.metastore.manifest import ManifestEntry
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Matcher
from chainfill.storage import BlobStore
from chainfill.storage.record_builder import MAX_INLINE_BYTES, RecordBuilder, list_fingerprints, select_rows
from chainfill.storage.record_content import read_record_rows
from chainfill.worker.tasks.verification.stored_rows import Partition


async def build_repaired_record(
    blobs: BlobStore,
    matcher: Matcher,
    partition: Partition,
    record: ManifestEntry,
    settled: Mapping[int, LogBatch],
) -> RecordBuilder:
    """`settled` is by block number, and has only blocks of `record`."""
    fingerprints = list_fingerprints(matcher.definition, partition.source_mask)
    builder = RecordBuilder(
        record.kind, fingerprints, record.first_block, MAX_INLINE_BYTES, record.has_block_counts
    )
    async for logs in _replace_blocks(read_record_rows(blobs, record), settled):
        rows, children = select_rows(matcher, record.kind, partition.source_mask, logs)
        builder.append(rows, record.last_block, record.last_block_hash, children)
        await asyncio.sleep(0)
    builder.finish()
    return builder


async def _replace_blocks(
    batches: AsyncIterator[LogBatch], settled: Mapping[int, LogBatch]
) -> AsyncIterator[LogBatch]:
    """Yield at least one batch."""
    numbers = sorted(settled)
    pending, first_block = LogBatch.concatenate([settled[number] for number in numbers]), 0
    async for rows in batches:
        last_block = rows.block_number.item(-1)
        kept = rows.take(~np.isin(rows.block_number, numbers))
        merged = LogBatch.concatenate([kept, pending.slice_blocks(first_block, last_block)])
        yield merged.take(merged.block_number.argsort(kind="stable"))
        first_block = last_block + 1
    yield pending.slice_blocks(first_block, numbers[-1])
