"""Under `block_timestamps = false`, a log has a timestamp if any of its stored copies has one. No I/O.

Sources that were fetched at different times each have a copy, and a read may select only one of them.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from chainfill.metastore.manifest import RecordKind
from chainfill.metastore.snapshot import Snapshot, slice_partition
from chainfill.model.config.model import ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.query.filters import EventFilter, ValueSet, build_value_clauses
from chainfill.query.positions import ScanRange
from chainfill.storage.format import layout
from chainfill.storage.format.index_keys import Clause

MAX_ADDRESS_COUNT = 1024


def list_timed_copies(
    snapshot: Snapshot, logs: LogBatch, skipped_records: Sequence[object] | None
) -> Iterator[tuple[Snapshot, ScanRange]]:
    """Yield each partition that may have a copy of `logs` with a timestamp, with the blocks to scan."""
    first_block, last_block = int(logs.block_number.min()), int(logs.block_number.max())
    for key, records in snapshot.partitions.items():
        if key[0] is not RecordKind.EVENTS or records is skipped_records:
            continue
        timed = [item for item in slice_partition(records, first_block, last_block) if item.last_timestamp]
        if timed and _can_have_logs(snapshot.definition, key[1], logs):
            blocks = max(first_block, timed[0].first_block), min(last_block, timed[-1].last_block)
            yield replace(snapshot, partitions={key: records}), ScanRange(*blocks)


def _can_have_logs(definition: ChainDefinition, fingerprints: Sequence[str], logs: LogBatch) -> bool:
    events = [
        event
        for part in definition.parts.sources
        if part.fingerprint in fingerprints
        for event in part.events
    ]
    if any(event.anonymous for event in events):
        return True
    topics = ValueSet((event.topic0 for event in events), 32)
    return bool(events) and bool(topics.contains(logs.topics[:, 0]).any())


def build_copy_filter(definition: ChainDefinition, logs: LogBatch, clauses: Sequence[Clause]) -> EventFilter:
    """Return a filter for a superset of the copies of those `logs` that satisfy `clauses`."""
    addresses = np.unique(np.ascontiguousarray(logs.address).view("V20"))
    if len(addresses) <= MAX_ADDRESS_COUNT:
        clauses = *clauses, *build_value_clauses(layout.ADDRESS, ValueSet(addresses.tolist(), 20))
    return EventFilter(
        definition, clauses=tuple(clauses), needs_timestamps=False, skipped_columns=1 << layout.PACKED_DATA
    )


def _get_identities(logs: LogBatch) -> NDArray[np.void]:
    positions = np.column_stack([logs.block_number, logs.transaction_index, logs.log_index]).view(np.uint8)
    identities = np.column_stack([positions, logs.address, logs.topics[:, 0]])
    return identities.view(f"V{identities.shape[1]}")[:, 0]


def take_timestamps(logs: LogBatch, copies: LogBatch) -> LogBatch:
    if not len(copies):
        return logs
    identities, copy_identities = _get_identities(logs), _get_identities(copies)
    order = copy_identities.argsort()
    rows = order.take(copy_identities.searchsorted(identities, sorter=order), mode="clip")
    is_taken = (copy_identities[rows] == identities) & (logs.block_timestamp == 0)
    return replace(
        logs, block_timestamp=np.where(is_taken, copies.block_timestamp[rows], logs.block_timestamp)
    )
