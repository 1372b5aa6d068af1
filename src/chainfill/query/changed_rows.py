"""Finds the first row that a config change alters for one filter.

The definitions alone give the start block of a source. An address that was added to it may have no event
until millions of blocks later, and a consumer would read all of them again.
"""

import time
from collections import defaultdict
from dataclasses import replace
from operator import attrgetter

import msgspec

from chainfill.metastore.change_feed import Scope
from chainfill.metastore.config_changes import get_overlapping_parents, list_layouts
from chainfill.metastore.manifest import Change, ManifestEntry, RecordKind
from chainfill.metastore.snapshot import PartitionKey, Snapshot
from chainfill.model.config.model import ChainDefinition
from chainfill.query.filters import EventFilter, ValueSet, build_event_filter, build_value_clauses
from chainfill.query.positions import ScanRange
from chainfill.query.scan.scanner import Scanner
from chainfill.query.selection import FilterT, Selection
from chainfill.storage.format import layout
from chainfill.storage.record_comparison import find_first_changed_block

COMPARED_PAGE_ROWS = 16_384
MAX_COMPARISON_SECONDS = 0.5
"""After that, the consumer reads the blocks that were not compared again."""


async def narrow_change(
    scanner: Scanner, snapshots: list[Snapshot], selection: Selection[FilterT], scope: Scope, change: Change
) -> Change:
    """Raise the ancestor of `change` to the block before the first row in which `snapshots` differ."""
    ancestor_block = change.ancestor_block
    last_block = min(change.last_block, scope.last_block)
    saved_block = min(last_block, *(snapshot.watermark or -1 for snapshot in snapshots))
    old_names, new_names = (_list_names(snapshot.definition, change) for snapshot in snapshots)
    keeps_names = old_names == new_names and len(old_names) == 1
    filters = [selection.get_log_filter(snapshot.definition) for snapshot in snapshots]
    if scope.kind is RecordKind.CHILDREN:
        # Any earlier creation log of the source decides whether one that passes the filter is the first.
        filters = [
            replace(build_event_filter(item.definition), source_mask=item.source_mask) for item in filters
        ]
    else:
        ancestor_block = max(ancestor_block, scope.first_block - 1)
        # Without the timeline, a row of a shared part may take its timestamp from another source's copy.
        if keeps_names and all(snapshot.definition.block_timestamps for snapshot in snapshots):
            snapshots = _remove_shared_parts(snapshots, change)
    filters = [_restrict_filter(item, change) for item in filters]
    deadline = time.monotonic() + MAX_COMPARISON_SECONDS
    while ancestor_block < saved_block:
        scan_range, limit = (
            ScanRange(ancestor_block + 1, saved_block),
            COMPARED_PAGE_ROWS if keeps_names else 1,
        )
        pages = [
            await scanner.read_page(snapshot, event_filter, scan_range, limit, scope.kind)
            for snapshot, event_filter in zip(snapshots, filters, strict=True)
        ]
        unread_blocks = [page.resume.block_number for page in pages if page.resume is not None]
        read_block = min([saved_block + 1, *unread_blocks]) - 1
        if keeps_names:
            old_logs, new_logs = [
                await scanner.add_timestamps(snapshot, page.logs.slice_blocks(0, read_block))
                for snapshot, page in zip(snapshots, pages, strict=True)
            ]
            serves_nulls = not all(snapshot.definition.block_timestamps for snapshot in snapshots)
            changed_block = find_first_changed_block(old_logs, new_logs, serves_nulls)
            changed_blocks = [] if changed_block is None else [changed_block]
        else:
            changed_blocks = [block for page in pages for block in page.logs.block_number[:1].tolist()]
        ancestor_block = max(ancestor_block, min([read_block + 1, *changed_blocks]) - 1)
        if changed_blocks or ancestor_block < scan_range.first_block or time.monotonic() > deadline:
            break
    return msgspec.structs.replace(
        change, ancestor_block=scope.last_block if ancestor_block == last_block else ancestor_block
    )


def _list_names(definition: ChainDefinition, change: Change) -> list[object]:
    """Return all that decides how a row of the sources of `change` is rendered."""
    sources = [source for source in definition.sources if source.fingerprint in (change.sources or ())]
    if change.kind is RecordKind.CHILDREN:
        return [
            (
                source.name,
                [(definition.sources[r.parent_index].name, r.event, r.path) for r in source.factories],
                [list_layouts(definition.sources[r.parent_index], r.event) for r in source.factories],
                get_overlapping_parents(definition, source),
            )
            for source in sources
        ]
    topics = change.topics
    return [
        (
            source.name,
            [item for item in source.events if topics is None or item.anonymous or item.topic0 in topics],
        )
        for source in sources
    ]


def _remove_shared_parts(snapshots: list[Snapshot], change: Change) -> list[Snapshot]:
    """Hide the rows that the sources of `change` read from the same records in both snapshots."""
    old_parts, new_parts = (
        {
            (source.name, part.fingerprint)
            for source in snapshot.definition.sources
            if source.fingerprint in (change.sources or ())
            for part in snapshot.definition.list_parts(source)
        }
        for snapshot in snapshots
    )
    kept = {fingerprint for _, fingerprint in old_parts ^ new_parts}

    def keep_parts(snapshot: Snapshot) -> Snapshot:
        lists: defaultdict[PartitionKey, list[ManifestEntry]] = defaultdict(list)
        for (kind, fingerprints), records in snapshot.partitions.items():
            if not kept.isdisjoint(fingerprints):
                lists[kind, tuple(item if item in kept else "" for item in fingerprints)] += records
        partitions = {
            key: tuple(sorted(items, key=attrgetter("first_block"))) for key, items in lists.items()
        }
        return replace(snapshot, partitions=partitions)

    return list(map(keep_parts, snapshots))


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
