"""Rows that were fetched again count as changed, whatever the config's version. No I/O.

A provider may answer a second fetch differently, so equal definitions do not imply equal rows. Only a
shared part, a copy or a comparison of the rows does.
"""

from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from chainfill.metastore.chain_state import RETAINED_DEFINITIONS, ChainState
from chainfill.metastore.config_changes import (
    FILTERABLE_FIELDS,
    create_part_change,
    find_config_changes,
    find_field_changes,
    list_shared_events,
    map_source_fields,
)
from chainfill.metastore.copy_origins import CopyOrigin
from chainfill.metastore.coverage import get_start_block
from chainfill.metastore.derived import get_timeline, list_timeline_specs
from chainfill.metastore.manifest import Change, ChangeReason, RecordKind
from chainfill.metastore.shared_logs import add_timestamp_changes
from chainfill.metastore.source_dependencies import find_used_fingerprints
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, Source

_Parts = Mapping[str, Source]
"""The parts of one source, by fingerprint."""


def find_row_changes(state: ChainState, old: ChainDefinition, new: ChainDefinition) -> list[Change]:
    """Return what may differ between the events that any filter of `old` selects under two definitions."""
    fields = {name for item in old.sources for name in item.transaction_fields or ()}
    field_changes = find_field_changes(old, new, fields.intersection(FILTERABLE_FIELDS))
    return [*find_log_changes(state, old, new), *field_changes]


def find_log_changes(state: ChainState, old: ChainDefinition, new: ChainDefinition) -> list[Change]:
    """Return what may differ between the stored logs of two definitions."""
    if old.cache_key == new.cache_key:
        return []
    changes = [*find_config_changes(old, new), *list_replaced_parts(state.copy_origins, old, new)]
    return add_timestamp_changes(changes, [old, new])


def find_proposal_changes(state: ChainState, proposed: ChainDefinition) -> list[Change]:
    """Return what the proposal changes for the consumers of the retained definitions.

    `find_row_changes` can't tell it later: their discarded rows are fetched again under the same
    fingerprints, and the retained definition of the proposed version is replaced.
    """
    current_versions = {definition.version for definition in state.query_definitions}
    if proposed.version in current_versions:
        return []
    retained = {key: item for key, item in state.previous_definitions.items() if key not in current_versions}
    # The cursors from before a log's start have another log's id.
    has_lost_entries = any(item.backup_epoch >= 0 for item in state.feed.lost_epochs)
    may_be_forgotten = has_lost_entries or len(state.previous_definitions) >= RETAINED_DEFINITIONS
    if not (retained or may_be_forgotten):
        return []
    new, own_version = state.divide_definition(proposed)[0], frozenset([proposed.version])
    changes = []
    if proposed.version in retained:
        replaced = list_replaced_parts(state.copy_origins, retained[proposed.version], new)
        changes += [replace(change, versions=own_version) for change in replaced]
    elif may_be_forgotten:
        changes.append(Change(ChangeReason.CONFIG, -1, versions=own_version))
    used = find_used_fingerprints(state)
    for part in new.parts.sources:
        versions = {
            version
            for version, definition in retained.items()
            if (version == proposed.version and definition.cache_key != new.cache_key)
            or (part.fingerprint not in used and part.fingerprint in _map_parts(definition))
        }
        saved_block = min(state.coverage.get_prefix_end(kind, part) for kind in RecordKind)
        if versions and saved_block < MAX_BLOCK:
            change = create_part_change([part], part, saved_block + 1, part.events)
            changes.append(replace(change, kind=None, versions=frozenset(versions)))
    discarded: dict[Change, set[str]] = {}
    for version, definition in retained.items():
        for change in _list_discarded_rows(state, definition, new):
            discarded.setdefault(change, set()).add(version)
    return changes + [replace(change, versions=frozenset(items)) for change, items in discarded.items()]


def _list_discarded_rows(state: ChainState, old: ChainDefinition, new: ChainDefinition) -> Iterator[Change]:
    """Yield the derived rows of `old` that `new` needs again, and may fetch with other values.

    A repair or a prune discards the rows that no config uses, and publishes no change for them.
    The change of a `[calls]` table has the key of its timeline as its source.
    """
    unused_keys = {spec.key for spec in list_timeline_specs(old)} - {
        spec.key for item in state.query_definitions for spec in list_timeline_specs(item)
    }
    for spec in list_timeline_specs(old):
        timeline = get_timeline(state.derived, spec)
        gaps = timeline.list_gaps(spec.start_block, MAX_BLOCK)
        if spec.key not in unused_keys or not gaps or (timeline.pages and not timeline.revision):
            continue
        if spec.call is None:
            sources = _find_returning_parts(state, old, new)
        else:
            sources = frozenset(item.key for item in list_timeline_specs(new) if item.key == spec.key)
        if sources:
            yield Change(ChangeReason.CONFIG, gaps[0][0] - 1, sources=sources, kind=RecordKind.EVENTS)


def _find_returning_parts(state: ChainState, old: ChainDefinition, new: ChainDefinition) -> frozenset[str]:
    """Return the parts of the sources with a field that `old` and `new` have, and the active config lacks."""
    new_fields = map_source_fields(new)
    active_fields = map_source_fields(state.query_definition) if state.query_definition else {}
    return frozenset(
        part.fingerprint
        for source in old.sources
        for name in source.transaction_fields or ()
        if name in new_fields.get(source.name, ()) and name not in active_fields.get(source.name, ())
        for part in old.list_parts(source)
    )


def _map_parts(definition: ChainDefinition, source: Source | None = None) -> _Parts:
    parts = definition.parts.sources if source is None else definition.list_parts(source)
    return {part.fingerprint: part for part in parts}


def list_replaced_parts(
    origins: Mapping[str, CopyOrigin], old: ChainDefinition, new: ChainDefinition
) -> Iterator[Change]:
    """Yield the rows that both definitions match, but read from parts that were fetched separately."""
    new_sources = {source.name: source for source in new.sources}
    for old_source in old.sources:
        if (new_source := new_sources.get(old_source.name)) is not None:
            parts = _map_parts(old, old_source), _map_parts(new, new_source)
            yield from _list_replaced_events(origins, (old_source, new_source), *parts)
            if old_source.factories and new_source.factories:
                first_block = _find_rediscovered_block(origins, *parts)
                sources = frozenset({old_source.fingerprint, new_source.fingerprint})
                if first_block < MAX_BLOCK:
                    yield Change(
                        ChangeReason.CONFIG, first_block - 1, sources=sources, kind=RecordKind.CHILDREN
                    )


def _get_first_fetched_block(
    origins: Mapping[str, CopyOrigin], part: Source, other_parts: _Parts, kind: RecordKind = RecordKind.EVENTS
) -> int:
    """Return the first block in which the rows of `part` are not a copy of those of `other_parts`."""
    origin, start_block = origins.get(part.fingerprint), get_start_block(kind, part)
    if origin is None or not origin.fingerprints <= other_parts.keys():
        return start_block
    return max(start_block, origin.first_fetched_block)


def _list_replaced_events(
    origins: Mapping[str, CopyOrigin], sources: tuple[Source, Source], old_parts: _Parts, new_parts: _Parts
) -> Iterator[Change]:
    for old_part in (part for key, part in old_parts.items() if key not in new_parts):
        for new_part in (part for key, part in new_parts.items() if key not in old_parts):
            first_block = max(
                _get_first_fetched_block(origins, old_part, new_parts),
                _get_first_fetched_block(origins, new_part, old_parts),
            )
            events = list_shared_events(old_part, new_part)
            old_change, change = (
                create_part_change(sources, part, first_block, events) for part in (old_part, new_part)
            )
            known = [item.addresses for item in (old_change, change) if item.addresses is not None]
            addresses = frozenset.intersection(*known) if known else None
            last_block = min(old_part.end_block, new_part.end_block)
            if events and addresses != frozenset() and first_block <= last_block:
                yield replace(change, last_block=last_block, addresses=addresses)


def _find_rediscovered_block(origins: Mapping[str, CopyOrigin], old_parts: _Parts, new_parts: _Parts) -> int:
    """Each part discovers the children by itself, and the source has those of all of its parts."""
    blocks = [MAX_BLOCK]
    for own_parts, other_parts in ((old_parts, new_parts), (new_parts, old_parts)):
        for key, part in own_parts.items():
            if part.factories and key not in other_parts:
                copy_ends = (
                    _get_first_fetched_block(origins, other, own_parts, RecordKind.CHILDREN)
                    for other_key, other in other_parts.items()
                    if other.factories and other_key in origins and key in origins[other_key].fingerprints
                )
                first_block = _get_first_fetched_block(origins, part, other_parts, RecordKind.CHILDREN)
                blocks.append(max(first_block, min(copy_ends, default=0)))
    return min(blocks)
