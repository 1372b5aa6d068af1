"""Which records show a child's creation, and which differences concern one. No I/O and no clock."""

from collections.abc import Iterable

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import Change, RecordKind
from chainfill.model.abi.model import Event


def list_creation_keys(state: ChainState) -> set[tuple[RecordKind, str]]:
    """Return the kind and source fingerprint of the records that can have a creation event or its child."""
    sources = (source for definition in state.definitions for source in definition.sources)
    keys = {(RecordKind.CHILDREN, source.fingerprint) for source in sources if source.factories}
    return keys | {(RecordKind.EVENTS, fingerprint) for fingerprint, _ in _list_creation_events(state)}


def list_creation_changes(state: ChainState, changes: Iterable[Change]) -> list[tuple[int, int]]:
    """Return the first and last block of each of `changes` that may include a creation event."""
    events = _list_creation_events(state)
    return [
        (change.ancestor_block + 1, change.last_block)
        for change in changes
        if change.kind is RecordKind.CHILDREN or any(_may_include(change, *item) for item in events)
    ]


def _may_include(change: Change, fingerprint: str, event: Event) -> bool:
    has_source = change.sources is None or fingerprint in change.sources
    return has_source and (change.topics is None or event.anonymous or event.topic0 in change.topics)


def _list_creation_events(state: ChainState) -> list[tuple[str, Event]]:
    """Return each creation event with each source that has it, since not only its factory may match it."""
    sources = [source for definition in state.definitions for source in definition.sources]
    topics = {rule.event.topic0 for source in sources for rule in source.factories}
    return [(item.fingerprint, event) for item in sources for event in item.events if event.topic0 in topics]
