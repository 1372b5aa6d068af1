"""An immutable view of a chain's records, from which a response is read."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from heapq import merge
from itertools import takewhile
from operator import attrgetter

from msgspec import Struct

from chainfill.metastore.change_feed import FeedPosition
from chainfill.metastore.derived import Timelines
from chainfill.metastore.manifest import (
    PRUNE_REASON,
    REORG_REASON,
    ManifestEntry,
    RecordKind,
)
from chainfill.metastore.timestamps import TimestampTimeline
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, Source

PartitionKey = tuple[RecordKind, tuple[str, ...]]
"""Records with the same kind and sources are disjoint, so one list is sorted by both ends."""

_get_first_block = attrgetter("first_block")
_get_last_block = attrgetter("last_block")


class RollbackEntry(Struct, frozen=True, array_like=True):
    epoch: int
    ancestor_block: int
    reason: str
    unix_time: float
    depth: int
    feed_epoch: int = 0
    """0 in format 1, where it equals `epoch`."""

    @property
    def is_error(self) -> bool:
        return self.reason not in (REORG_REASON, PRUNE_REASON)


def slice_partition(
    partition: Sequence[ManifestEntry], first_block: int, last_block: int
) -> Sequence[ManifestEntry]:
    start = bisect_left(partition, first_block, key=_get_last_block)
    return partition[start : bisect_right(partition, last_block, key=_get_first_block)]


def find_records(
    partitions: Mapping[PartitionKey, Sequence[ManifestEntry]],
    kind: RecordKind,
    first_block: int,
    last_block: int,
) -> list[ManifestEntry]:
    slices = [
        slice_partition(partition, first_block, last_block)
        for key, partition in partitions.items()
        if key[0] is kind
    ]
    slices = [records for records in slices if records]
    if len(slices) == 1:
        return list(slices[0])
    return sorted((record for records in slices for record in records), key=_get_first_block)


def iterate_records(
    partitions: Mapping[PartitionKey, Sequence[ManifestEntry]], first_block: int, last_block: int
) -> Iterator[ManifestEntry]:
    """Like `find_records` for both kinds, for a caller that may stop early. `partitions` must not change."""
    streams = (
        map(records.__getitem__, range(bisect_left(records, first_block, key=_get_last_block), len(records)))
        for kind in RecordKind
        for key, records in partitions.items()
        if key[0] is kind
    )
    return takewhile(lambda record: record.first_block <= last_block, merge(*streams, key=_get_first_block))


def find_ancestor(rollbacks: Sequence[RollbackEntry], epoch: int) -> int | None:
    later = takewhile(lambda entry: entry.epoch > epoch, reversed(rollbacks))
    return min((entry.ancestor_block for entry in later), default=None)


@dataclass(frozen=True)
class Snapshot:
    """An immutable view of the records under one definition."""

    definition: ChainDefinition
    watermark: int | None
    watermark_hash: bytes | None
    finalized_block: int | None
    """The finalized part of the watermark."""
    discovery_frontier: int | None
    branch_epoch: int
    rollbacks: tuple[RollbackEntry, ...]
    feed_position: FeedPosition
    timestamps: TimestampTimeline
    partitions: Mapping[PartitionKey, tuple[ManifestEntry, ...]]
    """Only partitions that cover a source of `definition`."""
    row_counts: Mapping[PartitionKey, Mapping[int, int]]
    derived: Timelines = field(default_factory=dict)

    def get_records(
        self, kind: RecordKind, first_block: int = 0, last_block: int = MAX_BLOCK
    ) -> list[ManifestEntry]:
        """Return the records that intersect the range, ordered by first block."""
        return find_records(self.partitions, kind, first_block, last_block)

    def get_ancestor(self, epoch: int) -> int | None:
        """Return the lowest ancestor of the rollbacks after `epoch`, or None if there were none."""
        return find_ancestor(self.rollbacks, epoch)

    def count_events(self, parts: Iterable[Source], last_block: int = MAX_BLOCK) -> int:
        """Count the rows of `parts`, in the `row_counts` entries that end at or below `last_block`."""
        selected = {part.fingerprint for part in parts}
        total = 0
        for key, partition in self.partitions.items():
            kind, sources = key
            if kind is RecordKind.EVENTS:
                mask = sum(1 << index for index, source in enumerate(sources) if source in selected)
                total += sum(count for bits, count in self.row_counts[key].items() if bits & mask)
                for record in slice_partition(partition, last_block + 1, MAX_BLOCK):
                    total -= sum(
                        entry.count
                        for entry in record.row_counts
                        if entry.source_mask & mask and entry.last_block > last_block
                    )
        return total

    @cached_property
    def saved_event_count(self) -> int:
        """All saved events, those above the watermark included."""
        return self.count_events(self.definition.parts.sources)
