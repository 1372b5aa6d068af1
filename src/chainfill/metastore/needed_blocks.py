"""Which saved blocks the definitions need. No I/O and no clock.

A lowered `end_block` leaves records above it and across it, and a record can cover blocks that only a
removed source needed. A record is repaired if some of its blocks are needed.
"""

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import get_end_block, get_start_block
from chainfill.metastore.manifest import ManifestEntry, RecordKind
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, Source


def get_needed_range(kind: RecordKind, definition: ChainDefinition, source: Source) -> tuple[int, int]:
    """Return the first and the last block for which `source` needs records. The range may be empty."""
    if kind is RecordKind.CHILDREN and not source.factories:
        return 0, -1
    end_block = MAX_BLOCK if definition.end_block is None else definition.end_block
    return get_start_block(kind, source), min(get_end_block(kind, source), end_block)


def find_last_needed_block(state: ChainState, record: ManifestEntry) -> int | None:
    """Return the highest block of `record` that the active or the pending definition needs."""
    ranges = (
        get_needed_range(record.kind, definition, source)
        for definition in state.definitions
        for source in definition.sources
        if source.fingerprint in record.sources
    )
    overlaps = ((max(first, record.first_block), min(last, record.last_block)) for first, last in ranges)
    return max((last for first, last in overlaps if first <= last), default=None)
