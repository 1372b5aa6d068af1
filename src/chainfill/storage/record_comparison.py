"""Finds where a record that was fetched again differs from the stored one."""

from collections.abc import AsyncIterator
from dataclasses import replace

import numpy as np

from chainfill.metastore.manifest import ManifestEntry, ObjectBlob, RecordKind
from chainfill.metastore.operations import ChildSetChange, RecordDifference
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Children
from chainfill.storage import BlobStore, CorruptObjectError, MissingObjectError
from chainfill.storage.record_content import read_record_children, read_record_rows

_SourceBits = dict[str, tuple[int, int]]
"""By fingerprint, a source's bit in the stored record and in the fetched one."""


async def compare_records(
    blobs: BlobStore, stored: ManifestEntry, fetched: ManifestEntry
) -> RecordDifference:
    """Compare the sources of `fetched`. A lost blob counts as changed unless a digest proves otherwise."""
    if stored.content_digest and stored.content_digest == fetched.content_digest:
        return RecordDifference({})
    bits = {key: (stored.sources.index(key), bit) for bit, key in enumerate(fetched.sources) if key}
    try:
        changed_blocks = await _compare_rows(blobs, stored, fetched, bits)
    except (MissingObjectError, CorruptObjectError):
        changed_blocks = dict.fromkeys(bits, stored.first_block)
    if stored.kind is RecordKind.EVENTS or not changed_blocks:
        return RecordDifference(changed_blocks)
    return RecordDifference(changed_blocks, await _compare_children(blobs, stored, fetched, bits))


class _RowBuffer:
    """Reads a record in runs of whole blocks."""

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


async def _compare_rows(
    blobs: BlobStore, stored: ManifestEntry, fetched: ManifestEntry, bits: _SourceBits
) -> dict[str, int]:
    buffers = [_RowBuffer(read_record_rows(blobs, record)) for record in (stored, fetched)]
    changed_blocks: dict[str, int] = {}
    last_block = -1
    while last_block < MAX_BLOCK:
        await min(buffers, key=lambda buffer: buffer.complete_block).read_batch()
        last_block = min(buffer.complete_block for buffer in buffers)
        batches = [buffer.take_rows(last_block) for buffer in buffers]
        for fingerprint in bits.keys() - changed_blocks.keys():
            block_number = _find_changed_block(*map(_select_source_rows, batches, bits[fingerprint]))
            if block_number is not None:
                changed_blocks[fingerprint] = block_number
    return changed_blocks


def _select_source_rows(logs: LogBatch, bit: int) -> LogBatch:
    return logs.select(logs.source_mask >> np.uint64(bit) & np.uint64(1))


def _find_changed_block(stored: LogBatch, fetched: LogBatch) -> int | None:
    """Bisect for the first row that differs."""
    start, stop = 0, min(len(stored), len(fetched))
    while start < stop:
        middle = (start + stop + 1) // 2
        if _are_rows_equal(stored.slice(start, middle), fetched.slice(start, middle)):
            start = middle
        else:
            stop = middle - 1
    return min(
        (int(logs.block_number[start]) for logs in (stored, fetched) if start < len(logs)), default=None
    )


def _are_rows_equal(stored: LogBatch, fetched: LogBatch) -> bool:
    """A timestamp of 0 is unknown, which depends on the endpoint and not on the log."""
    is_known = (stored.block_timestamp != 0) & (fetched.block_timestamp != 0)
    timestamps = np.where(is_known, fetched.block_timestamp, stored.block_timestamp)
    return stored == replace(fetched, block_timestamp=timestamps)


async def _compare_children(
    blobs: BlobStore, stored: ManifestEntry, fetched: ManifestEntry, bits: _SourceBits
) -> ChildSetChange | None:
    """Return the lowest change."""
    match stored.children, fetched.children:
        case ObjectBlob() as left, ObjectBlob() as right if left.checksum == right.checksum:
            return None
    after = await read_record_children(blobs, fetched)
    try:
        before = await read_record_children(blobs, stored)
    except (MissingObjectError, CorruptObjectError):
        return ChildSetChange(min(bits), stored.first_block, "lost children differ from those fetched again")
    changes = []
    for fingerprint, (stored_bit, fetched_bit) in bits.items():
        old, new = _list_announcements(before, stored_bit), _list_announcements(after, fetched_bit)
        if old != new:
            block_number, address = announcement = min(old ^ new)
            verb = "missed" if announcement in new else "had a false"
            changes.append(
                ChildSetChange(fingerprint, block_number, f"discovery {verb} child 0x{address.hex()}")
            )
    return min(changes, key=lambda change: change.block_number, default=None)


def _list_announcements(children: Children, source_index: int) -> set[tuple[int, bytes]]:
    rows = children.take(children.source_index == source_index)
    return set(zip(rows.block_number.tolist(), map(bytes, rows.address), strict=True))
