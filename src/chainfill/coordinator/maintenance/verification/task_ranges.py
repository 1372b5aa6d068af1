"""Which stored records a verification task needs, and how many blocks fit in one. No I/O and no clock."""

from operator import attrgetter

from chainfill.metastore.chain_state import ChainState, count_inline_bytes
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.metastore.snapshot import iterate_records
from chainfill.model.config.model import ChainDefinition

DEFAULT_ROW_COUNT = 1 << 20
MAX_ROW_COUNT = 3 << 20
"""For a recheck with many address lists. It holds 32 bytes for each."""
MAX_RECORD_COUNT = 1024
MAX_INLINE_BYTES = 4 << 20

_get_first_block = attrgetter("first_block")


def select_records(
    state: ChainState, definition: ChainDefinition, first_block: int, last_block: int, row_limit: int = 0
) -> tuple[int, tuple[ManifestEntry, ...]]:
    """Return the task's last block, which may be below `last_block`, and its records by first block."""
    fingerprints = {source.fingerprint for source in definition.sources}
    records: list[ManifestEntry] = []
    row_count = byte_count = 0
    row_limit = min(max(row_limit, DEFAULT_ROW_COUNT), MAX_ROW_COUNT)
    for record in iterate_records(state.partitions, first_block, last_block):
        if fingerprints.isdisjoint(record.sources):
            continue
        is_full = row_count >= row_limit or len(records) >= MAX_RECORD_COUNT or byte_count >= MAX_INLINE_BYTES
        if is_full and record.first_block > max(first_block, records[-1].first_block):
            return record.first_block - 1, tuple(records)
        records.append(record)
        row_count, byte_count = row_count + record.row_count, byte_count + count_inline_bytes(record)
    return last_block, tuple(records)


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
