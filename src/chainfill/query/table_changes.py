"""Reads the change feed by table, for a consumer that keeps a copy of the tables."""

import time
from collections.abc import Iterable, Mapping
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.change_feed import FeedPosition, Scope
from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.derived import get_frontier, list_timeline_specs
from chainfill.metastore.manifest import Change, ChangeReason
from chainfill.metastore.refetched_rows import find_log_changes
from chainfill.metastore.snapshot import Snapshot
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.query.changed_rows import narrow_change
from chainfill.query.cursor_checks import list_data_changes
from chainfill.query.derived_tables.call_table import list_call_tables
from chainfill.query.export.call_copy import list_call_columns
from chainfill.query.export.copy_encoder import list_copy_columns
from chainfill.query.filters import build_event_filter
from chainfill.query.scan.scanner import Scanner
from chainfill.query.selection import Selection
from chainfill.query.sql.tables import EventTable, list_tables
from chainfill.table_feed import ChangedBlocks, TableUpdate

MAX_TABLE_COMPARISON_SECONDS = 2.0
"""For all tables together. The others are loaded again as their definitions alone require."""


class FeedCursor(Struct, frozen=True, array_like=True):
    namespace: str
    """Differs between chains and between deployments, whose epochs are unrelated."""
    config_version: str
    position: FeedPosition
    to_block: int | None
    frontiers: tuple[int, ...] = ()
    """Of the derived timelines, so that the cursor changes when one of them advances."""


async def narrow_table_changes(
    scanner: Scanner, state: ChainState, definition: ChainDefinition, cursor: FeedCursor
) -> dict[str, list[Change]]:
    """Return by table name the config changes since `cursor`, each from the first row that differs."""
    previous = state.find_definition(cursor.config_version)
    if previous is None or not (changes := find_log_changes(state, previous, definition)):
        return {}
    snapshots = [state.get_snapshot(previous), state.get_snapshot(definition)]
    previous_tables = {(table.name, table.source, table.event) for table in list_tables(previous)}
    narrowed: dict[str, list[Change]] = {}
    deadline = time.monotonic() + MAX_TABLE_COMPARISON_SECONDS
    for table in list_tables(definition):
        if (table.name, table.source, table.event) in previous_tables:
            scope = _build_scope(table, (previous, definition))
            selection = Selection(
                partial(build_event_filter, sources=[table.source], events=[table.event.name])
            )
            narrowed[table.name] = [
                await narrow_change(scanner, snapshots, selection, scope, change)
                if time.monotonic() < deadline
                else change
                for change in filter(scope.is_affected_by, changes)
            ]
    return narrowed


def list_table_updates(
    state: ChainState,
    definition: ChainDefinition,
    cursor: FeedCursor | None,
    narrowed: Mapping[str, list[Change]] | None = None,
) -> list[TableUpdate]:
    """Return each table of `definition`, with its changes since `cursor`."""
    data_changes: list[Change] = []
    config_changes: list[Change] = []
    previous, previous_tables = None, set()
    if cursor is not None and (previous := state.find_definition(cursor.config_version)):
        data_changes = list_data_changes(state, cursor.position, cursor.config_version)
        data_changes += state.list_lost_blocks(cursor.position, cursor.to_block or 0)
        config_changes = find_log_changes(state, previous, definition)
        previous_tables = {(table.name, table.source, table.event) for table in list_tables(previous)}
    updates = []
    for table in list_tables(definition):
        ranges = [(0, MAX_BLOCK)]
        if previous and (table.name, table.source, table.event) in previous_tables:
            changes = data_changes + (narrowed or {}).get(table.name, config_changes)
            relevant = filter(_build_scope(table, (previous, definition)).is_affected_by, changes)
            ranges = [(change.ancestor_block + 1, change.last_block) for change in relevant]
        blocks = _list_changed_blocks(state, ranges)
        updates.append(
            TableUpdate(table.name, table.source, table.event.name, list_copy_columns(table), blocks)
        )
    return updates


def limit_by_transactions(
    updates: list[TableUpdate], definition: ChainDefinition, next_cursor: FeedCursor
) -> list[TableUpdate]:
    """End each event table with transaction columns at their frontier."""
    names = {source.name for source in definition.sources if source.transaction_fields}
    if not names or (frontier := next_cursor.frontiers[0]) == next_cursor.to_block:
        return updates
    return [replace(update, last_block=frontier) if update.source in names else update for update in updates]


def list_frontiers(snapshot: Snapshot, to_block: int | None) -> tuple[int, ...]:
    """Return that of each of `list_timeline_specs`, or -1 for none."""
    frontiers = (
        get_frontier(snapshot.derived, [spec], to_block) for spec in list_timeline_specs(snapshot.definition)
    )
    return tuple(-1 if frontier is None else frontier for frontier in frontiers)


def list_call_updates(
    state: ChainState, definition: ChainDefinition, cursor: FeedCursor | None, next_cursor: FeedCursor
) -> list[TableUpdate]:
    """Like `list_table_updates`, for the `[calls]` tables."""
    changes: list[Change] = []
    previous_keys = {}
    if cursor is not None and (previous := state.find_definition(cursor.config_version)):
        changes = list_data_changes(state, cursor.position, cursor.config_version)
        changes += state.list_lost_blocks(cursor.position, cursor.to_block or 0)
        end_block = definition.end_block
        if end_block is not None and (previous.end_block is None or end_block < previous.end_block):
            changes.append(Change(ChangeReason.CONFIG, end_block))  # The timelines keep their keys.
        previous_keys = {table: table.get_spec(previous).key for table in list_call_tables(previous)}
    frontiers = dict(
        zip((spec.key for spec in list_timeline_specs(definition)), next_cursor.frontiers, strict=True)
    )
    updates = []
    for table in list_call_tables(definition):
        spec, ranges = table.get_spec(definition), [(0, MAX_BLOCK)]
        if previous_keys.get(table) == spec.key:
            relevant = (
                item
                for item in changes
                if item.sources is None or item.sources & {spec.key, *spec.identity.parts}
            )
            ranges = [
                (item.ancestor_block + 1, MAX_BLOCK if spec.identity.is_ordered else item.last_block)
                for item in relevant
            ]
        update = TableUpdate(
            table.name,
            table.call.source_name,
            table.call.event.name,
            list_call_columns(table),
            _list_changed_blocks(state, ranges),
            is_call=True,
        )
        if frontiers[spec.key] != next_cursor.to_block:
            update.last_block = frontiers[spec.key]
        updates.append(update)
    return updates


def _list_changed_blocks(state: ChainState, ranges: list[tuple[int, int]]) -> list[ChangedBlocks]:
    # The watermark has fallen below these blocks, which are known to lack logs.
    if (first_block := state.get_first_incomplete_block()) < MAX_BLOCK:
        ranges = [*ranges, (first_block, MAX_BLOCK)]
    return [ChangedBlocks(first, last if last < MAX_BLOCK else None) for first, last in BlockSet(ranges)]


def find_reorg_block(state: ChainState, cursor: FeedCursor) -> int | None:
    """Return the first block that may have another hash than at `cursor`.

    That is so wherever the whole chain was cut back: a restore loses the reorgs of the blocks that it lacks.
    """
    changes = [
        *state.feed.list_changes(cursor.position),
        *state.list_lost_blocks(cursor.position, cursor.to_block or 0),
    ]
    return min(
        (
            change.ancestor_block + 1
            for change in changes
            if change.reason is not ChangeReason.CONFIG
            and (change.sources, change.kind, change.last_block) == (None, None, MAX_BLOCK)
        ),
        default=None,
    )


def _build_scope(table: EventTable, definitions: Iterable[ChainDefinition]) -> Scope:
    sources = frozenset(
        part.fingerprint
        for definition in definitions
        for source in definition.sources
        if source.name == table.source
        for part in (source, *definition.list_parts(source))
    )
    return Scope(sources=sources, topics=None if table.event.anonymous else frozenset({table.event.topic0}))
