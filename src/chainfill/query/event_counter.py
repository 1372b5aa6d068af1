"""The exact number of events through a snapshot's watermark.

The records' row counts give it, unless a record straddles the watermark or two partitions hold the same
log. Both follow a config change, and the first also `required_assurance`. A row is a duplicate if it also
matches a part that a larger partition covers in its block. So only the smaller partition is read, and only if
the parts share a contract and an event. Records are immutable, so each result is cached by the records that
it depends on.
"""

import asyncio
import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from chainfill.metastore.config_changes import list_shared_events
from chainfill.metastore.coverage import BlockSet, select_sources
from chainfill.metastore.manifest import ManifestEntry, ObjectBlob, RecordKind
from chainfill.metastore.snapshot import Snapshot, slice_partition
from chainfill.model.config.model import ChainDefinition, Source
from chainfill.model.matching import ChildSet
from chainfill.runtime.errors import ChainfillError
from chainfill.runtime.files import write_file
from chainfill.storage import BlobStore
from chainfill.storage.child_index import ChildIndex

RECORDS_PER_TIME_SLICE = 256
CHECKSUM_BYTES = 8


class OutdatedSnapshotError(ChainfillError):
    """A rollback has changed the child sets that the count of a snapshot needs."""


class EventCount(NamedTuple):
    row_count: int = 0
    duplicate_count: int = 0

    @property
    def event_count(self) -> int:
        return self.row_count - self.duplicate_count


class _Partition(NamedTuple):
    records: Sequence[ManifestEntry]
    row_mask: int
    """The definition's parts, in the bit order of the partition's rows."""
    part_mask: int
    """The same parts, in the bit order of the definition."""


class _RecordRead(NamedTuple):
    record: ManifestEntry
    row_mask: int
    last_block: int
    overlaps: list[_Partition]
    """The records of larger partitions that can hold the same logs."""

    @property
    def cache_key(self) -> int:
        overlaps = [
            (item.part_mask, [(other.id, other.last_block) for other in item.records])
            for item in self.overlaps
        ]
        fields = self.record.id, self.row_mask, self.last_block, overlaps
        return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(fields))

    @property
    def is_straddling(self) -> bool:
        """The record's `row_counts` don't give its rows through `last_block`."""
        return self.last_block < self.record.last_block and not self.record.has_block_counts


class EventCounter:
    """Counts the snapshots of one definition, one at a time."""

    def __init__(
        self, blobs: BlobStore, children: ChildIndex, definition: ChainDefinition, cache_directory: Path
    ) -> None:
        self._blobs = blobs
        self._children = children
        self._parts = definition.parts
        self._matcher = children.create_matcher(self._parts)
        self._cache_path = cache_directory / f"{definition.key}.{self._parts.version}.counts"
        self._record_counts: dict[int, EventCount] = {}
        self._row_blocks: dict[tuple[str, int], NDArray[np.int64]] = {}
        """By id and row mask, the block of each row of the records that the last watermark has straddled."""
        self._sealed_overlaps: dict[tuple[str, str], bool] = {}
        self._snapshot: Snapshot | None = None
        self._task: asyncio.Task[EventCount] | None = None

    async def count_events(self, snapshot: Snapshot) -> EventCount:
        """Raises `ObjectStoreError` or `OutdatedSnapshotError`. If cancelled, the count still goes on."""
        while self._task is not None and not self._task.done() and self._snapshot is not snapshot:
            await asyncio.wait([self._task])
        if (
            self._task is None
            or self._snapshot is not snapshot
            or (self._task.done() and self._task.exception())
        ):
            self._snapshot, self._task = snapshot, asyncio.create_task(self._count_snapshot(snapshot))
            self._task.add_done_callback(lambda task: task.cancelled() or task.exception())
        return await asyncio.shield(self._task)

    async def _count_snapshot(self, snapshot: Snapshot) -> EventCount:
        if snapshot.watermark is None:
            return EventCount()
        row_count, duplicate_count = snapshot.count_events(self._parts.sources, snapshot.watermark), 0
        partitions = self._list_partitions(snapshot, snapshot.watermark)
        used_counts: dict[int, EventCount] = {}
        has_cache_miss, last_ids = False, {item.records[-1].id for item in partitions}
        self._row_blocks = {key: item for key, item in self._row_blocks.items() if key[0] in last_ids}
        for index, partition in enumerate(partitions):
            larger = [
                other
                for other in partitions[index + 1 :]
                if await self._can_share_logs(snapshot, partition, other)
            ]
            for read in _list_record_reads(partition, larger, snapshot.watermark):
                key = read.cache_key
                if key not in self._record_counts and (read.record.id, read.row_mask) in self._row_blocks:
                    self._record_counts[key] = await self._count_record(snapshot, read)
                if (
                    key not in self._record_counts
                    and isinstance(read.record.logs, ObjectBlob)
                    and not has_cache_miss
                ):
                    has_cache_miss = True
                    self._record_counts |= self._read_cache_file()
                if key not in self._record_counts:
                    self._record_counts[key] = await self._count_record(snapshot, read)
                count = used_counts[key] = self._record_counts[key]
                row_count += count.row_count if read.is_straddling else 0
                duplicate_count += count.duplicate_count
                if len(used_counts) % RECORDS_PER_TIME_SLICE == 0:
                    await asyncio.sleep(0)
        self._record_counts = used_counts
        if has_cache_miss:
            content = msgspec.msgpack.encode(used_counts)
            with contextlib.suppress(OSError):
                await asyncio.to_thread(
                    write_file, self._cache_path, xxhash.xxh3_64_digest(content) + content
                )
        return EventCount(row_count, duplicate_count)

    def _read_cache_file(self) -> dict[int, EventCount]:
        """Return what another process of the node has counted, or this one before a restart."""
        try:
            data = self._cache_path.read_bytes()
        except OSError:
            return {}
        checksum, content = data[:CHECKSUM_BYTES], data[CHECKSUM_BYTES:]
        if xxhash.xxh3_64_digest(content) != checksum:
            return {}
        return msgspec.msgpack.decode(content, type=dict[int, EventCount])

    def _list_partitions(self, snapshot: Snapshot, last_block: int) -> list[_Partition]:
        """Return the partitions that have records through `last_block`, by ascending row count."""
        keys = [key for key in snapshot.partitions if key[0] is RecordKind.EVENTS]
        partitions = []
        for key in sorted(keys, key=lambda key: sum(snapshot.row_counts[key].values())):
            bits = {
                index: key[1].index(part.fingerprint)
                for index, part in enumerate(self._parts.sources)
                if part.fingerprint in key[1]
            }
            if records := slice_partition(snapshot.partitions[key], 0, last_block):
                row_mask = sum({1 << bit for bit in bits.values()})
                partitions.append(_Partition(records, row_mask, sum(1 << index for index in bits)))
        return partitions

    async def _can_share_logs(self, snapshot: Snapshot, first: _Partition, second: _Partition) -> bool:
        if first.part_mask & second.part_mask:
            return False  # Such partitions never cover the same block.
        for left in select_sources(self._parts, first.part_mask):
            for right in select_sources(self._parts, second.part_mask):
                if list_shared_events(left, right):
                    await self._load_children(snapshot)
                    if await self._share_contracts(left, right):
                        return True
        return False

    async def _share_contracts(self, first: Source, second: Source) -> bool:
        if first.matches_any_address or second.matches_any_address:
            return True
        if not set(first.addresses).isdisjoint(second.addresses):
            return True
        left, right = (self._matcher.child_sets.get(item.fingerprint, ChildSet()) for item in (first, second))
        for source, own, other in (first, left, right), (second, right, left):
            declared = np.frombuffer(b"".join(source.addresses), np.uint8).reshape(-1, 20)
            for addresses in declared, own.get_tail().address:
                if len(other) and (other.get_creation_blocks(addresses) >= 0).any():
                    return True
        if not (left.sealed.chunks and right.sealed.chunks):
            return False
        if (key := (left.sealed.key, right.sealed.key)) not in self._sealed_overlaps:
            self._sealed_overlaps[key] = await asyncio.to_thread(left.sealed.has_common_child, right.sealed)
        return self._sealed_overlaps[key]

    async def _load_children(self, snapshot: Snapshot) -> None:
        """They are those of `snapshot` only until the next await."""
        await self._children.synchronize(snapshot)
        if self._children.branch_epoch > snapshot.branch_epoch:
            raise OutdatedSnapshotError(f"the children are beyond branch epoch {snapshot.branch_epoch}")

    async def _load_row_blocks(self, read: _RecordRead) -> NDArray[np.int64]:
        """The watermark moves through a record in many steps, during which its segment may be unreadable."""
        record, key = read.record, (read.record.id, read.row_mask)
        assert record.logs is not None
        if key not in self._row_blocks:
            parts = [np.empty(0, np.int64)]
            async for batch in self._blobs.read_logs(record.logs):
                logs = batch.slice_blocks(record.first_block, record.last_block)
                parts.append(logs.block_number[logs.source_mask & np.uint64(read.row_mask) != 0])
            self._row_blocks[key] = np.concatenate(parts)
        return self._row_blocks[key]

    async def _count_record(self, snapshot: Snapshot, read: _RecordRead) -> EventCount:
        assert read.record.logs is not None
        if not read.overlaps:
            return EventCount(int((await self._load_row_blocks(read)).searchsorted(read.last_block, "right")))
        row_count = duplicate_count = 0
        async for batch in self._blobs.read_logs(read.record.logs):
            logs = batch.slice_blocks(read.record.first_block, read.last_block)
            is_row = logs.source_mask & np.uint64(read.row_mask) != 0
            is_duplicate = np.zeros(len(logs), np.bool_)
            for partition in read.overlaps:
                await self._load_children(snapshot)
                is_match = self._matcher.match(logs, partition.part_mask) != 0
                for first, last in BlockSet(
                    (item.first_block, item.last_block) for item in partition.records
                ):
                    is_duplicate |= is_match & (logs.block_number >= first) & (logs.block_number <= last)
            row_count += int(is_row.sum())
            duplicate_count += int((is_row & is_duplicate).sum())
        return EventCount(row_count, duplicate_count)


def _list_record_reads(
    partition: _Partition, larger: list[_Partition], watermark: int
) -> Iterator[_RecordRead]:
    """Yield a read for each record whose metadata don't give its share of the events."""
    for record in partition.records if larger else partition.records[-1:]:
        last_block = min(record.last_block, watermark)
        overlaps = [
            other._replace(records=records)
            for other in larger
            if (records := slice_partition(other.records, record.first_block, last_block))
        ]
        read = _RecordRead(record, partition.row_mask, last_block, overlaps)
        if record.row_counts and (overlaps or read.is_straddling):
            yield read
