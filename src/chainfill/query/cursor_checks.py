"""Decides from the change feed whether a cursor can continue, and under which definition. No I/O."""

from collections.abc import Iterable

from msgspec.structs import replace

from chainfill.metastore.chain_state import RETAINED_DEFINITIONS, ChainState
from chainfill.metastore.change_feed import FeedPosition, Scope, find_deepest_change
from chainfill.metastore.config_changes import find_field_changes
from chainfill.metastore.derived import get_timeline, get_transaction_spec
from chainfill.metastore.manifest import Change, ChangeReason, RecordKind
from chainfill.metastore.refetched_rows import find_log_changes
from chainfill.metastore.shared_logs import add_timestamp_changes
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition
from chainfill.model.config.parts import can_share_logs
from chainfill.query.cursors import Cursor
from chainfill.query.positions import Position, translate_position
from chainfill.query.selection import FilterT, Selection
from chainfill.query.transactions.scans import needs_transactions


def _list_feed_changes(state: ChainState, position: FeedPosition) -> list[Change]:
    definitions = [*state.query_definitions, *state.previous_definitions.values()]
    return add_timestamp_changes(list(state.feed.list_changes(position)), definitions)


def list_data_changes(state: ChainState, position: FeedPosition, version: str = "") -> list[Change]:
    """Return the changes since `position` for a consumer that knows the definition it has read under.

    The feed's config entries are for the active definition, and a consumer may be on another. So only
    those count that name `version`.
    """
    changes = _list_feed_changes(state, position)
    proposal_changes = [item for item in changes if version in (item.versions or ())]
    data_changes = _list_repairs_and_reorgs(changes, are_parts_known=True)
    if proposal_changes:
        # The definition may have had other parts before it was proposed again.
        data_changes = [
            replace(item, sources=_find_possible_sources(state, item, version)) for item in data_changes
        ]
    return [*data_changes, *proposal_changes]


def _find_possible_sources(state: ChainState, change: Change, version: str) -> frozenset[str] | None:
    """Return the parts of `change`, and of each source of `version` that may have had one, or None."""
    definition, rules = state.find_definition(version), state.match_rules
    if definition is None or change.kind is not RecordKind.EVENTS or change.sources is None:
        return None
    if not rules.keys() >= {*change.sources, *(part.fingerprint for part in definition.parts.sources)}:
        return None
    sources = set(change.sources)
    for source in definition.sources:
        parts = {part.fingerprint for part in definition.list_parts(source)}
        if any(can_share_logs(rules[part], rules[key]) for part in parts for key in change.sources):
            sources |= {source.fingerprint, *parts}
    return frozenset(sources)


def list_incomplete_blocks(state: ChainState) -> list[Change]:
    """No row of them has changed yet, but each `to_block` above them would claim that they are complete."""
    return [Change(ChangeReason.REPAIR, first - 1, last) for first, last in state.list_incomplete_ranges()]


def _list_repairs_and_reorgs(changes: Iterable[Change], are_parts_known: bool) -> list[Change]:
    return [
        item if are_parts_known else replace(item, sources=None)
        for item in changes
        if item.reason is not ChangeReason.CONFIG
    ]


def find_anchor_change(
    state: ChainState, epoch: int, last_block: int, selection: Selection[FilterT], definition: ChainDefinition
) -> Change | None:
    """An anchor names no definition, and any previous one may have been active in its epoch."""
    changes = [
        *_list_feed_changes(state, FeedPosition(epoch)),
        *state.feed.list_anchor_losses(epoch, last_block),
    ]
    switches = [item for item in changes if item.reason is ChangeReason.CONFIG and item.versions is None]
    if len(state.previous_definitions) >= RETAINED_DEFINITIONS:
        switches = [replace(item, sources=None) for item in switches]
    previous = filter(selection.is_valid_for, state.previous_definitions.values())
    scope = selection.get_scope(definition, *previous)._replace(last_block=last_block)
    return find_deepest_change([*_list_repairs_and_reorgs(changes, not switches), *switches], scope)


def _list_field_changes(
    cursor: Cursor, selection: Selection[FilterT], previous: ChainDefinition, definition: ChainDefinition
) -> list[Change]:
    """All pages of a range have the same fields. A cursor that follows the chain keeps only its events."""
    fields = selection.list_read_fields(definition, includes_output=cursor.last_block is not None)
    return find_field_changes(previous, definition, fields) if fields else []


def is_from_other_log(state: ChainState, cursor: Cursor, selection: Selection[FilterT]) -> bool:
    """Tell whether the cursor's epoch is unrelated to those of `state`."""
    is_lost = state.feed.epoch < cursor.branch_epoch == selection.lost_epoch
    return is_lost or cursor.log_id != state.feed.log_id or state.lacks_position(cursor.feed_position)


def find_resume_position(
    state: ChainState, cursor: Cursor, selection: Selection[FilterT], definition: ChainDefinition
) -> Position | None:
    """Return the cursor's position under `definition`, or None if its log's rows have another order."""
    previous = state.find_definition(cursor.config_version)
    if selection.kind is RecordKind.EVENTS or previous is None or previous is definition:
        return cursor.position
    return translate_position(cursor.position, previous, definition)


def get_covered_scope(
    state: ChainState, cursor: Cursor, selection: Selection[FilterT], definition: ChainDefinition
) -> Scope:
    """Return the rows that `cursor` has covered, under its own definition or under `definition`."""
    previous = state.find_definition(cursor.config_version)
    scope = Scope() if previous is None else selection.get_scope(previous, definition)
    return scope._replace(
        first_block=max(cursor.first_block, cursor.first_covered_block),
        last_block=cursor.covered_block,
        kind=selection.kind,
    )


def find_last_kept_block(state: ChainState, cursor: Cursor, definition: ChainDefinition) -> int:
    """Return the lowest block to which the chain was cut back since `cursor` was created.

    A cut below its covered block is ignored: it is one of other sources, or the cursor gets a rollback.
    """
    changes = list_data_changes(state, cursor.feed_position)
    ancestors = (change.ancestor_block for change in changes if change.last_block == MAX_BLOCK)
    cuts = (block_number for block_number in ancestors if block_number >= cursor.covered_block)
    return min([definition.end_block or MAX_BLOCK, *cuts])


def _has_abandoned_gap(
    state: ChainState, selection: Selection[FilterT], previous: ChainDefinition, blocks: tuple[int, int]
) -> bool:
    """Tell whether `blocks` lack transaction fields that `selection` needs and nobody fetches."""
    spec = get_transaction_spec(previous)
    fetched_specs = filter(None, map(get_transaction_spec, state.query_definitions))
    if (
        spec is None
        or selection.kind is not RecordKind.EVENTS
        or spec.key in (item.key for item in fetched_specs)
    ):
        return False
    gaps = get_timeline(state.derived, spec).list_gaps(max(blocks[0], spec.start_block), blocks[1])
    return bool(gaps) and needs_transactions(selection.get_log_filter(previous))


def choose_cursor_definition(
    state: ChainState,
    cursor: Cursor,
    selection: Selection[FilterT],
    definition: ChainDefinition,
    to_block: int | None,
) -> ChainDefinition:
    """Return the cursor's own definition while that can answer, and otherwise `definition`.

    It can answer while it is active, and for the remaining pages of a range that it covers.
    `to_block` is the request's, or None for a tag.
    """
    previous = state.find_definition(cursor.config_version)
    if previous is None or previous is definition or previous is state.query_definition:
        return previous or definition
    # The watermark of `previous` no longer advances, so it can't resolve a tag again.
    if cursor.last_block is None or (
        to_block is None and cursor.last_block > find_last_kept_block(state, cursor, previous)
    ):
        return definition
    last_block = cursor.last_block if to_block is None else to_block
    if (state.get_watermark(previous) or -1) < last_block:
        return definition
    if selection.prefers_cursor_definition:
        return previous
    if _has_abandoned_gap(state, selection, previous, (cursor.first_block, last_block)):
        return definition
    scope = selection.get_scope(previous, definition)
    scope = scope._replace(first_block=cursor.first_block, last_block=cursor.last_block)
    changes = find_log_changes(state, previous, definition)
    changes += _list_field_changes(cursor, selection, previous, definition)
    has_changes = find_deepest_change(changes, scope) is not None
    has_position = find_resume_position(state, cursor, selection, definition) is not None
    return previous if has_changes or not has_position else definition


def find_cursor_change(
    state: ChainState, cursor: Cursor, selection: Selection[FilterT], definition: ChainDefinition
) -> Change | None:
    """Return the change that `cursor` has to go back to before it continues under `definition`."""
    if is_from_other_log(state, cursor, selection):
        reason = ChangeReason.RESTORE if state.find_definition(cursor.config_version) else ChangeReason.CONFIG
        scope = get_covered_scope(state, cursor, selection, definition)
        if cursor.last_block is None:
            # A stream that started at the other log's head may lie above the head of this one.
            head_block = state.head_report.head_block if state.head_report else -1
            first_block = max(cursor.first_block, min(scope.first_block, head_block + 1))
            scope = scope._replace(first_block=first_block)
        return find_deepest_change([Change(reason, -1)], scope)
    has_covered_blocks = max(cursor.first_block, cursor.first_covered_block) <= cursor.covered_block
    changes = state.list_lost_blocks(cursor.feed_position, cursor.covered_block) if has_covered_blocks else []
    if not changes and (cursor.branch_epoch, cursor.config_version) == (state.feed.epoch, definition.version):
        return None
    changes += list_data_changes(state, cursor.feed_position, cursor.config_version)
    if find_resume_position(state, cursor, selection, definition) is None:
        block_number = cursor.position.block_number
        changes.append(Change(ChangeReason.CONFIG, block_number - 1, block_number))
    versions = cursor.config_version, definition.cache_key
    if (previous := state.find_definition(cursor.config_version)) is not None:
        narrowed = selection.config_changes.get(versions)
        changes += find_log_changes(state, previous, definition) if narrowed is None else narrowed
        changes += _list_field_changes(cursor, selection, previous, definition)
    elif cursor.source_digest != selection.get_source_digest(definition) or cursor.rewrites is not None:
        # The digest omits names. It is enough only for format 1, which retained no definitions.
        changes.append(Change(ChangeReason.CONFIG, -1))
    return find_deepest_change(changes, get_covered_scope(state, cursor, selection, definition))
