"""Finds the first row that a config change alters for one filter.

The definitions alone give the start block of a source. An address that was added to it may have no event
until millions of blocks later, and a consumer would read all of them again.
"""

from dataclasses import replace

import msgspec

from chainfill.metastore.change_feed import Scope
from chainfill.metastore.manifest import Change
from chainfill.metastore.snapshot import Snapshot
from chainfill.query.filters import EventFilter, ValueSet, build_value_clauses
from chainfill.query.positions import ScanRange
from chainfill.query.scan.scanner import Scanner
from chainfill.query.selection import FilterT, Selection
from chainfill.storage.format import layout


async def narrow_change(
    scanner: Scanner, snapshots: list[Snapshot], selection: Selection[FilterT], scope: Scope, change: Change
) -> Change:
    """Raise the ancestor of `change` to the block before its first row in any of `snapshots`."""
    first_block = max(change.ancestor_block + 1, scope.first_block)
    last_block = ancestor_block = min(change.last_block, scope.last_block)
    for snapshot in snapshots:
        ancestor_block = min(ancestor_block, snapshot.watermark or -1)
        if ancestor_block < first_block:
            return change
        event_filter = _restrict_filter(selection.get_log_filter(snapshot.definition), change)
        scan_range = ScanRange(first_block, ancestor_block)
        logs, resume = await scanner.read_page(snapshot, event_filter, scan_range, 1, scope.kind)
        if len(logs):
            ancestor_block = logs.block_number.item(0) - 1
        elif resume is not None:
            ancestor_block = resume.block_number - 1
    ancestor_block = (
        scope.last_block if ancestor_block == last_block else max(ancestor_block, first_block - 1)
    )
    return msgspec.structs.replace(change, ancestor_block=ancestor_block)


def _restrict_filter(event_filter: EventFilter, change: Change) -> EventFilter:
    """Return a filter for the rows of `event_filter` that `change` describes. The two must intersect."""
    event_filter = replace(event_filter, from_time=None, to_time=None, needs_timestamps=False)
    if change.sources is not None:
        sources = enumerate(event_filter.definition.sources)
        mask = sum(1 << index for index, source in sources if source.fingerprint in change.sources)
        event_filter = replace(event_filter, source_mask=event_filter.source_mask & mask)
    if change.addresses is not None:
        selected = event_filter.addresses.values if event_filter.addresses else change.addresses
        addresses = ValueSet(change.addresses.intersection(selected), 20)
        clauses = *build_value_clauses(layout.ADDRESS, addresses), *event_filter.clauses
        event_filter = replace(event_filter, addresses=addresses, clauses=clauses)
    if change.topics is not None:
        topics = ValueSet(change.topics, 32)
        clauses = *event_filter.clauses, *build_value_clauses(layout.TOPIC0, topics)
        event_filter = replace(event_filter, topics=(topics,), clauses=clauses)
    return event_filter
