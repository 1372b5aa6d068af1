"""Under `block_timestamps = false`, a change of one source can change the timestamps of another. No I/O.

A log of several sources has a timestamp if any of their copies has one. A child has that of its creation log.
"""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from chainfill.metastore.config_changes import list_shared_events
from chainfill.metastore.manifest import Change, RecordKind
from chainfill.model.config.model import ChainDefinition, Source


def _can_share_logs(first: Source, second: Source) -> bool:
    if first.name == second.name or not list_shared_events(first, second):
        return False
    is_open = any(source.matches_any_address or source.factories for source in (first, second))
    return is_open or not set(first.addresses).isdisjoint(second.addresses)


def _list_dependent_changes(change: Change, definitions: Sequence[ChainDefinition]) -> Iterator[Change]:
    """Yield a copy of `change` for the events and the children whose timestamps it may affect."""
    if change.sources is None or change.kind is RecordKind.CHILDREN:
        return
    changed: dict[str, Source] = {}
    unchanged: dict[str, Source] = {}
    for definition in definitions:
        for source in () if definition.block_timestamps else definition.sources:
            is_changed = any(
                part.fingerprint in change.sources for part in (source, *definition.list_parts(source))
            )
            (changed if is_changed else unchanged)[source.fingerprint] = source
    dependent = {
        key
        for key, source in unchanged.items()
        if any(_can_share_logs(other, source) for other in changed.values())
    }
    yield from (replace(change, sources=frozenset([key])) for key in sorted(dependent))
    child_keys = {
        source.fingerprint
        for definition in definitions
        for source in definition.sources
        for rule in source.factories
        if definition.sources[rule.parent_index].fingerprint in {*changed, *dependent}
        and (change.topics is None or rule.event.anonymous or rule.event.topic0 in change.topics)
    }
    for key in sorted(child_keys):
        yield replace(change, sources=frozenset([key]), kind=RecordKind.CHILDREN)


def add_timestamp_changes(changes: Sequence[Change], definitions: Sequence[ChainDefinition]) -> list[Change]:
    """Return `changes`, and a copy of each for every source that depends on it."""
    return [*changes, *(item for change in changes for item in _list_dependent_changes(change, definitions))]
