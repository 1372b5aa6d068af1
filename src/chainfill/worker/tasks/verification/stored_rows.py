"""The stored rows that a verification task compares, and the rows that their records should have."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncGenerator, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Matcher
from chainfill.storage import BlobStore
from chainfill.storage.record_content import read_block_rows
from chainfill.storage.record_scan import scan_records
from chainfill.verification.comparison import LogHashes, hash_logs


class Partition(NamedTuple):
    """Records of one kind with the same sources. Each is compared by itself: one may lack another's log."""

    kind: RecordKind
    source_mask: int
    """In the bits of the definition."""
    record_mask: int
    """The same sources in the bits of the records."""
    records: list[ManifestEntry]
    blocks: BlockSet

    def list_records(self, blocks: range) -> list[ManifestEntry]:
        return [
            item for item in self.records if item.first_block < blocks.stop and blocks[0] <= item.last_block
        ]

    def select_stored_rows(self, rows: LogBatch) -> LogBatch:
        return rows.select(rows.source_mask & np.uint64(self.record_mask))

    def match_rows(self, matcher: Matcher, logs: LogBatch) -> NDArray[np.uint64]:
        """Return the sources for which it should have each of the sorted `logs`."""
        match = matcher.match if self.kind is RecordKind.EVENTS else matcher.match_creations
        masks, numbers = match(logs, self.source_mask), logs.block_number
        for first, last in self.blocks.list_gaps(numbers.item(0), numbers.item(-1)) if logs else ():
            masks[numbers.searchsorted(first) : numbers.searchsorted(last, "right")] = 0
        return masks

    def select_expected_rows(self, matcher: Matcher, logs: LogBatch) -> LogBatch:
        """`logs` must be sorted."""
        return logs.select(self.match_rows(matcher, logs))


class StoredRows:
    def __init__(
        self,
        blobs: BlobStore,
        matcher: Matcher,
        records: Iterable[ManifestEntry],
        event_mask: int = -1,
        child_mask: int = -1,
    ) -> None:
        """`records` must be ordered by first block."""
        self.matcher = matcher
        self.partitions = _list_partitions(matcher.definition, records, event_mask, child_mask)
        self._blobs = blobs

    async def iterate_rows(
        self, first_block: int, last_block: int
    ) -> AsyncGenerator[tuple[int, LogBatch], None]:
        """Yield small batches, each with the index of its partition."""
        for index, partition in enumerate(self.partitions):
            batches = scan_records(self._blobs, partition.records, first_block, last_block)
            async with contextlib.aclosing(batches):
                async for rows in batches:
                    yield index, partition.select_stored_rows(rows)
                    await asyncio.sleep(
                        0
                    )  # Cached and inline records never yield, and heartbeats must go on.

    async def read_rows(self, blocks: range) -> list[LogBatch]:
        """Return the rows of a few `blocks`, by partition."""
        batches = []
        for partition in self.partitions:
            rows = LogBatch.concatenate(
                [await read_block_rows(self._blobs, item, blocks) for item in partition.list_records(blocks)]
            )
            batches.append(partition.select_stored_rows(rows))
        return batches

    def estimate_block_rows(self, blocks: range) -> int:
        """Return the mean row count of a block in the densest records that have any of `blocks`, plus 1."""
        return 1 + sum(
            max((item.row_count // (item.last_block - item.first_block + 1) for item in records), default=0)
            for records in (partition.list_records(blocks) for partition in self.partitions)
        )

    def select_expected_rows(self, logs: LogBatch) -> list[LogBatch]:
        """Return, by partition, those of the sorted `logs` that it should have."""
        return [partition.select_expected_rows(self.matcher, logs) for partition in self.partitions]

    def select_events(self, batches: Sequence[LogBatch]) -> list[LogBatch]:
        """`batches` are by partition."""
        pairs = zip(self.partitions, batches, strict=True)
        return [rows for partition, rows in pairs if partition.kind is RecordKind.EVENTS]

    async def is_shared_block(self, number: int) -> bool:
        """Tell whether several records, and so several responses, have events of the block."""
        kinds = [item.kind for item in self.partitions if item.blocks.overlaps(number, number)]
        return kinds.count(RecordKind.EVENTS) > 1 and (
            sum(map(bool, self.select_events(await self.read_rows(range(number, number + 1))))) > 1
        )

    def hash_rows(
        self,
        index: int,
        logs: LogBatch,
        includes_block_hash: bool = False,
        rows: NDArray[np.int64] | None = None,
    ) -> LogHashes:
        """`index` is that of a partition. Only the positions of events are served."""
        is_events = self.partitions[index].kind is RecordKind.EVENTS
        return hash_logs(logs, index, includes_block_hash, is_events, rows)

    def hash_partitions(self, batches: Sequence[LogBatch]) -> LogHashes:
        return LogHashes.concatenate([self.hash_rows(*item) for item in enumerate(batches)])

    def hash_expected_rows(self, logs: LogBatch, includes_block_hash: bool = False) -> LogHashes:
        """Hash the rows of `select_expected_rows` without copying them."""
        matches = (item.match_rows(self.matcher, logs).astype(bool).nonzero()[0] for item in self.partitions)
        return LogHashes.concatenate(
            [self.hash_rows(index, logs, includes_block_hash, rows) for index, rows in enumerate(matches)]
        )


def list_block_hashes(batches: Iterable[LogBatch]) -> list[bytes]:
    """Each batch must be of one block."""
    return [logs.block_hash[0].tobytes() for logs in batches if logs]


def _list_partitions(
    definition: ChainDefinition, records: Iterable[ManifestEntry], event_mask: int, child_mask: int
) -> list[Partition]:
    groups: defaultdict[tuple[RecordKind, tuple[str, ...]], list[ManifestEntry]] = defaultdict(list)
    for record in records:
        groups[record.kind, record.sources].append(record)
    partitions = []
    for (kind, fingerprints), members in groups.items():
        bits = {
            1 << index: 1 << fingerprints.index(source.fingerprint)
            for index, source in enumerate(definition.sources)
            if (event_mask if kind is RecordKind.EVENTS else child_mask) >> index & 1
            and source.fingerprint in fingerprints
        }
        if bits:
            blocks = BlockSet((record.first_block, record.last_block) for record in members)
            partitions.append(Partition(kind, sum(bits), sum(bits.values()), members, blocks))
    return partitions
