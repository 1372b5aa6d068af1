"""Under `block_timestamps = false`, a change of one source can change the timestamps of another. No I/O.

A log of several sources has a timestamp if any of their copies has one.
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from chainfill.metastore.config_changes import list_shared_events
from chainfill.metastore.manifest import Change, RecordKind
from chainfill.model.config.model import ChainDefinition, Source


def _can_share_logs(first: Source, second: Source) -> bool:
    if first.name == second.name or not list_shared_events(first, second):
        return False
    is_open = any(source.matches_any_address or source.factories for source in (first, second))
    return is_open or not set(first.addresses).isdisjoint(second.addresses)


def _find_dependent_sources(change: Change, definitions: Iterable[ChainDefinition]) -> set[str]:
    """Return the fingerprints of the other sources whose timestamps `change` may affect."""
    if change.sources is None or change.kind is RecordKind.CHILDREN:
        return set()
    changed: dict[str, Source] = {}
    unchanged: dict[str, Source] = {}
    for definition in definitions:
        for source in () if definition.block_timestamps else definition.sources:
            is_changed = any(
                part.fingerprint in change.sources for part in (source, *definition.list_parts(source))
            )
            (changed if is_changed else unchanged)[source.fingerprint] = source
    return {
        key
        for key, source in unchanged.items()
        if any(_can_share_logs(other, source) for other in changed.values())
    }


def add_timestamp_changes(changes: Sequence[Change], definitions: Sequence[ChainDefinition]) -> list[Change]:
    """Return `changes`, and a copy of each for every source that depends on it."""
    added = (
        replace(change, sources=frozenset([fingerprint]))
        for change in changes
        for fingerprint in sorted(_find_dependent_sources(change, definitions))
    )
    return [*changes, *added]
