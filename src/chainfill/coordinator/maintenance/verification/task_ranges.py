"""Which stored records a verification task needs, and how many blocks fit in one. No I/O and no clock."""

from collections.abc import Sequence
from operator import attrgetter

from chainfill.coordinator.scheduling.gaps import Gap, SourceCoverage
from chainfill.metastore.chain_state import ChainState, count_inline_bytes
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.metastore.snapshot import iterate_records
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition

MIN_ROW_COUNT = 1 << 18
DEFAULT_ROW_COUNT = 1 << 20
MAX_ROW_COUNT = 3 << 20
"""For a recheck with many address lists. It holds 20 bytes for each."""
MAX_RECORD_COUNT = 1024
MAX_INLINE_BYTES = 4 << 20

_get_first_block = attrgetter("first_block")


def select_records(
    state: ChainState,
    definition: ChainDefinition,
    gap: Gap,
    row_limit: int = 0,
    block_limit: int = MAX_BLOCK,
) -> tuple[int, tuple[ManifestEntry, ...]]:
    """Return the task's last block, which may be below that of `gap`, and its records by first block.

    It ends before the first record that starts after a limit is reached.
    """
    first_block, last_block, is_discovery = *gap[:2], bool(gap.child_mask and not gap.event_mask)
    fingerprints = {source.fingerprint for source in definition.sources}
    records: list[ManifestEntry] = []
    row_count = byte_count = 0
    row_limit = min(max(row_limit, DEFAULT_ROW_COUNT), MAX_ROW_COUNT)
    for record in iterate_records(state.partitions, first_block, last_block):
        if fingerprints.isdisjoint(record.sources):
            continue
        is_full = row_count >= row_limit or len(records) >= MAX_RECORD_COUNT or byte_count >= MAX_INLINE_BYTES
        is_full |= row_count >= MIN_ROW_COUNT and record.first_block - first_block >= block_limit
        if is_full and record.first_block > max(first_block, records[-1].first_block):
            return record.first_block - 1, tuple(records)
        records.append(record)
        row_count += record.row_count * (record.kind is RecordKind.CHILDREN or not is_discovery)
        byte_count += count_inline_bytes(record)
    return last_block, tuple(records)


def count_unclaimed_blocks(timelines: Sequence[SourceCoverage], last_block: int) -> int:
    """Count them for the timeline that has the lowest one."""
    timeline = min(timelines, key=lambda item: item.find_unclaimed(item.start_block))
    claimed = BlockSet(blocks for ranges in timeline.claimed for blocks in ranges)
    return sum(last - first + 1 for first, last in claimed.list_gaps(timeline.start_block, last_block))


def find_earliest_records(state: ChainState, definition: ChainDefinition) -> tuple[ManifestEntry, ...]:
    """Return the records that have the first event of a source."""
    earliest = {}
    for source in definition.sources:
        key = source.fingerprint
        firsts = (
            next((record for record in records if record.count_source_rows(key)), None)
            for (kind, fingerprints), records in state.partitions.items()
            if kind is RecordKind.EVENTS and key in fingerprints
        )
        if record := min(filter(None, firsts), key=_get_first_block, default=None):
            earliest[record.id, record.sources] = record
    return tuple(earliest.values())
