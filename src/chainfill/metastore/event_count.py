"""The exact number of events through a block, from the metadata alone. No I/O and no clock.

The records' row counts give it, unless a record straddles the block or two layers hold the same log. Both
follow only a config change or a deep rollback. The leader then reads the rows and commits `CountEvents`.
Until it has, the count is that of a lower block.
"""

from collections.abc import Iterator, Sequence
from itertools import combinations, pairwise
from typing import NamedTuple

from msgspec import Struct

from chainfill.metastore.coverage import select_sources
from chainfill.metastore.manifest import (
    AddRecord,
    CountEvents,
    DuplicateRange,
    ManifestEntry,
    Mutation,
    RecordKind,
    RemoveRecords,
    Rollback,
)
from chainfill.metastore.snapshot import Snapshot, slice_layer
from chainfill.model.config.model import ChainDefinition, Source


class EventCount(NamedTuple):
    last_block: int = -1
    row_count: int = 0
    duplicate_count: int = 0

    @property
    def event_count(self) -> int:
        return self.row_count - self.duplicate_count


class EventTally(Struct, frozen=True, array_like=True):
    """The fold of one definition's `CountEvents`."""

    last_block: int = -1
    row_count: int | None = 0
    """Rows through `last_block`. None after a truncation."""
    duplicates: tuple[DuplicateRange, ...] = ()
    """All duplicates through `last_block`, in ascending order."""

    def extend(self, counted: CountEvents) -> "EventTally":
        duplicates = self.truncate(counted.first_block - 1).duplicates + counted.duplicates
        return EventTally(counted.last_block, counted.row_count, duplicates)

    def truncate(self, last_block: int) -> "EventTally":
        if last_block >= self.last_block:
            return self
        kept = tuple(item for item in self.duplicates if item.last_block <= last_block)
        removed = self.duplicates[len(kept) :]
        return EventTally(min(last_block, removed[0].first_block - 1) if removed else last_block, None, kept)


class EventLayer(NamedTuple):
    records: Sequence[ManifestEntry]
    row_mask: int
    """The definition's parts, in the bit order of the layer's rows."""
    part_mask: int
    """The same parts, in the bit order of the definition."""
    start_block: int
    """The lowest of those parts. A record may begin below it."""

    def iterate_records(self, first_block: int, last_block: int) -> Iterator[ManifestEntry]:
        """Yield the records that intersect the range and have rows."""
        if (first_block := max(first_block, self.start_block)) <= last_block:
            yield from (
                item for item in slice_layer(self.records, first_block, last_block) if item.row_counts
            )

    def list_straddling_records(self, block_number: int) -> list[ManifestEntry]:
        """Return the record, if any, whose `row_counts` don't give its rows through `block_number`."""
        records = self.iterate_records(block_number, block_number)
        return [item for item in records if item.last_block > block_number and not item.has_block_counts]


def list_event_layers(snapshot: Snapshot) -> list[EventLayer]:
    """Return the layers by ascending row count."""
    keys = [key for key in snapshot.layers if key[0] is RecordKind.EVENTS]
    keys.sort(key=lambda key: sum(snapshot.row_counts[key].values()))
    return [_build_layer(snapshot.layers[key], key[1], snapshot.definition.parts) for key in keys]


def _build_layer(
    records: Sequence[ManifestEntry], fingerprints: Sequence[str], parts: ChainDefinition
) -> EventLayer:
    covered = {index: part for index, part in enumerate(parts.sources) if part.fingerprint in fingerprints}
    return EventLayer(
        records,
        row_mask=sum({1 << fingerprints.index(part.fingerprint) for part in covered.values()}),
        part_mask=sum(1 << index for index in covered),
        start_block=min(part.start_block for part in covered.values()),
    )


def list_part_pairs(
    parts: ChainDefinition, first: EventLayer, second: EventLayer
) -> list[tuple[Source, Source]]:
    """Return the pairs of parts by which both layers can hold one log."""
    if first.part_mask & second.part_mask:
        return []  # Such layers never cover the same block.
    return [
        (left, right)
        for left in select_sources(parts, first.part_mask)
        for right in select_sources(parts, second.part_mask)
        if _share_events(left, right)
    ]


def _share_events(first: Source, second: Source) -> bool:
    return any(
        left.anonymous or right.anonymous or left.topic0 == right.topic0
        for left in first.events
        for right in second.events
    )


def _find_first_overlap(first: EventLayer, second: EventLayer, first_block: int, last_block: int) -> int:
    """Return the lowest block of the range in which both layers can have rows, or `last_block` + 1."""
    first_block = max(first_block, first.start_block, second.start_block)
    for record in first.iterate_records(first_block, last_block):
        start_block = max(first_block, record.first_block)
        for other in second.iterate_records(start_block, min(last_block, record.last_block)):
            return max(start_block, other.first_block)
    return last_block + 1


def find_counted_block(snapshot: Snapshot, tally: EventTally) -> int:
    """Return the highest block at or below the watermark whose count needs no read of a row, or -1."""
    parts, layers = snapshot.definition.parts, list_event_layers(snapshot)
    block_number = -1 if snapshot.watermark is None else snapshot.watermark
    for first, second in combinations(layers, 2):
        if list_part_pairs(parts, first, second):
            block_number = _find_first_overlap(first, second, tally.last_block + 1, block_number) - 1
    while block_number > tally.last_block or tally.row_count is None:
        if block_number < tally.last_block:
            tally = tally.truncate(block_number)
            block_number = tally.last_block
        first_blocks = [
            max(item.first_block, layer.start_block)
            for layer in layers
            for item in layer.list_straddling_records(block_number)
        ]
        if not first_blocks:
            break
        block_number = min(first_blocks) - 1
    block_number = max(block_number, tally.last_block)
    if block_number != snapshot.watermark and all(block_number < part.start_block for part in parts.sources):
        return -1
    return block_number


def derive_event_count(snapshot: Snapshot, tally: EventTally) -> EventCount:
    block_number, row_count = find_counted_block(snapshot, tally), tally.row_count
    if row_count is None or block_number != tally.last_block:
        row_count = snapshot.count_events(snapshot.definition.parts.sources, block_number)
    duplicate_count = sum(item.count for item in tally.truncate(block_number).duplicates)
    return EventCount(block_number, row_count, duplicate_count)


def revise_tally(
    tally: EventTally, before: Snapshot, after: Snapshot, mutations: Sequence[Mutation]
) -> EventTally:
    """Return what is still known after a log entry that has removed records."""
    # A merged record may straddle the counted block, which must not fall.
    count = derive_event_count(before, tally)
    tally = EventTally(count.last_block, count.row_count, tally.truncate(count.last_block).duplicates)
    parts = after.definition.parts.sources
    for pair in pairwise(mutations):
        match pair:
            case RemoveRecords([_]), AddRecord(repaired):
                last_block = repaired.last_block
                if before.count_events(parts, last_block) != after.count_events(parts, last_block):
                    tally = tally.truncate(repaired.first_block - 1)
    ancestors = [item.ancestor_block for item in mutations if isinstance(item, Rollback)]
    return tally.truncate(min([-1 if after.watermark is None else after.watermark, *ancestors]))
