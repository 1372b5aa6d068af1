"""Decides from the change feed whether a cursor can continue, and under which definition. No I/O."""

from collections.abc import Iterator

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.change_feed import FeedPosition, Scope, find_deepest_change
from chainfill.metastore.config_changes import find_config_changes
from chainfill.metastore.manifest import Change, ChangeReason
from chainfill.model.config.model import ChainDefinition
from chainfill.query.cursors import Cursor
from chainfill.query.selection import FilterT, Selection


def list_data_changes(state: ChainState, position: FeedPosition) -> Iterator[Change]:
    """Yield the changes since `position` for a consumer that knows the definition it has read under.

    The feed's config entries are for the active definition, and a consumer may be on another.
    """
    return (item for item in state.feed.list_changes(position) if item.reason is not ChangeReason.CONFIG)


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


def choose_cursor_definition(
    state: ChainState, cursor: Cursor, selection: Selection[FilterT], definition: ChainDefinition
) -> ChainDefinition:
    """Return the cursor's own definition while that can answer, and otherwise `definition`.

    It can answer while it is active, and for the remaining pages of a range that it covers.
    """
    previous = state.find_definition(cursor.config_version)
    if previous is None or previous is definition or previous is state.query_definition:
        return previous or definition
    if cursor.last_block is None or (state.get_watermark(previous) or -1) < cursor.last_block:
        return definition
    scope = selection.get_scope(previous, definition)
    scope = scope._replace(first_block=cursor.first_block, last_block=cursor.last_block)
    return previous if find_deepest_change(find_config_changes(previous, definition), scope) else definition


def find_cursor_change(
    state: ChainState, cursor: Cursor, selection: Selection[FilterT], definition: ChainDefinition
) -> Change | None:
    """Return the change that `cursor` has to go back to before it continues under `definition`."""
    if (cursor.branch_epoch, cursor.config_version) == (state.feed.epoch, definition.version):
        return None
    changes = list(list_data_changes(state, cursor.feed_position))
    versions = cursor.config_version, definition.version
    if versions in selection.config_changes:
        changes += selection.config_changes[versions]
    elif (previous := state.find_definition(cursor.config_version)) is not None:
        changes += find_config_changes(previous, definition)
    elif cursor.source_digest != selection.get_source_digest(definition) or cursor.rewrites is not None:
        # The digest omits names. It is enough only for format 1, which retained no definitions.
        changes.append(Change(ChangeReason.CONFIG, -1))
    return find_deepest_change(changes, get_covered_scope(state, cursor, selection, definition))
