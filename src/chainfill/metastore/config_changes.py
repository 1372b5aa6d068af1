"""Finds the events and children that differ between two definitions of a chain. No I/O.

A row differs if only one definition matches it, or if they give it different source, event or argument
names. For a read that depends on a transaction field, it also differs if its source gains or loses that.
"""

from collections.abc import Collection, Iterable, Iterator
from functools import cache
from itertools import combinations, permutations

from chainfill.metastore.coverage import BlockSet
from chainfill.metastore.manifest import Change, ChangeReason, RecordKind
from chainfill.model.abi.model import Event
from chainfill.model.config.derived import TransactionField
from chainfill.model.config.model import MAX_BLOCK, ChainDefinition, Source

FILTERABLE_FIELDS: tuple[TransactionField, ...] = ("from",)
"""A filter on one of these selects only the sources that have it."""

_NO_SOURCE = Source("", "", (), (), False, MAX_BLOCK, (), 0)


def find_config_changes(old: ChainDefinition, new: ChainDefinition) -> list[Change]:
    """Return what changes for a consumer that has read under `old` and continues under `new`."""
    if old.version == new.version:
        return []
    if (old.chain_id, old.block_timestamps) != (new.chain_id, new.block_timestamps):
        return [Change(ChangeReason.CONFIG, min(item.start_block for item in old.sources + new.sources) - 1)]
    changes = list(_Comparison(old, new).list_changes())
    if new.end_block is not None and (old.end_block is None or new.end_block < old.end_block):
        changes.append(Change(ChangeReason.CONFIG, new.end_block))
    return changes


def map_source_fields(definition: ChainDefinition) -> dict[str, tuple[TransactionField, ...]]:
    """Return the transaction fields by source name. No fingerprint covers them."""
    return {source.name: source.transaction_fields or () for source in definition.sources}


def find_changed_fields(old: ChainDefinition, new: ChainDefinition) -> dict[str, set[TransactionField]]:
    """Return by source name the fields that it has in only one of the definitions, if it is in both."""
    old_fields, new_fields = map(map_source_fields, (old, new))
    return {
        name: {*fields} ^ {*new_fields[name]} for name, fields in old_fields.items() if name in new_fields
    }


def find_field_changes(
    old: ChainDefinition, new: ChainDefinition, fields: Collection[TransactionField]
) -> list[Change]:
    """Return a change of all events of each source that gains or loses one of `fields`."""
    changes = []
    for name, changed_fields in find_changed_fields(old, new).items():
        if not changed_fields.isdisjoint(fields):
            sources = [source for source in old.sources + new.sources if source.name == name]
            first_block = min(source.start_block for source in sources)
            events = [event for source in sources for event in source.events]
            changes.append(_create_change(sources, first_block, MAX_BLOCK, _list_addresses(*sources), events))
    return changes


class _Comparison:
    def __init__(self, old: ChainDefinition, new: ChainDefinition) -> None:
        self._definitions = old, new
        self._old_sources = {source.name: source for source in old.sources}
        self._new_sources = {source.name: source for source in new.sources}
        self._find_child_change = cache(self._compute_child_change)

    def list_changes(self) -> Iterator[Change]:
        for name in self._old_sources | self._new_sources:
            old, new = self._get_sources(name)
            for addresses, first_block, last_block in _list_address_changes(old, new):
                yield _create_change((old, new), first_block, last_block, addresses, old.events + new.events)
            for first_block, last_block in _list_child_block_changes(old, new):
                yield _create_change((old, new), first_block, last_block, None, old.events + new.events)
            if events := (set(old.events) ^ set(new.events)) | _find_reordered_events(old, new):
                first_block = min(old.start_block, new.start_block)
                yield _create_change((old, new), first_block, MAX_BLOCK, _list_addresses(old, new), events)
            if (first_block := self._find_child_change(name)) < MAX_BLOCK:
                yield _create_change((old, new), first_block, MAX_BLOCK, None, old.events + new.events)
            if old.factories and new.factories and old.end_block != new.end_block:
                first_block = min(first_block, old.end_block + 1, new.end_block + 1)
            if (first_block := min(first_block, self._find_renamed_creation(name))) < MAX_BLOCK:
                sources = frozenset({old.fingerprint, new.fingerprint} - {""})
                yield Change(ChangeReason.CONFIG, first_block - 1, sources=sources, kind=RecordKind.CHILDREN)
        yield from self._list_order_changes()

    def _get_sources(self, name: str) -> tuple[Source, Source]:
        return self._old_sources.get(name, _NO_SOURCE), self._new_sources.get(name, _NO_SOURCE)

    def _list_rules(self, name: str) -> list[list[tuple[str, Event, tuple[int, ...]]]]:
        """Return the parent's name, the event and the path of the factory rules in each definition."""
        return [
            [(definition.sources[rule.parent_index].name, rule.event, rule.path) for rule in source.factories]
            for definition, source in zip(self._definitions, self._get_sources(name), strict=True)
        ]

    def _get_start_block(self, names: Iterable[str]) -> int:
        sources = (source for name in names for source in self._get_sources(name))
        return min((source.start_block for source in sources), default=MAX_BLOCK)

    def _compute_child_change(self, name: str) -> int:
        """Return the first block in which the source's rules can announce other children, or `MAX_BLOCK`."""
        old, new = self._get_sources(name)
        if old.fingerprint == new.fingerprint:
            return MAX_BLOCK
        old_rules, new_rules = (
            {(parent, (event.layout, event.argument_filter), path) for parent, event, path in rules}
            for rules in self._list_rules(name)
        )
        blocks = [self._get_start_block(parent for parent, _, _ in old_rules ^ new_rules)]
        for parent, _, _ in old_rules & new_rules:
            blocks += [first_block for _, first_block, _ in _list_address_changes(*self._get_sources(parent))]
            blocks += [
                first_block for first_block, _ in _list_child_block_changes(*self._get_sources(parent))
            ]
            blocks.append(self._find_child_change(parent))
        return min(blocks)

    def _find_renamed_creation(self, name: str) -> int:
        """Return the first block in which a child's parent source, arguments or rank can differ."""
        old_rules, new_rules = self._list_rules(name)
        parents = {parent for parent, _, _ in set(old_rules) ^ set(new_rules)}
        kept_rules = [rule for rule in old_rules if rule in new_rules]
        for left, right in combinations(kept_rules, 2):
            if _can_fit_one_log(left[1], right[1]) and new_rules.index(left) > new_rules.index(right):
                parents |= {left[0], right[0]}
        for parent, event, _ in kept_rules:
            old_events, new_events = (list_layouts(source, event) for source in self._get_sources(parent))
            if old_events != new_events:
                parents.add(parent)
        old_parents, new_parents = map(get_overlapping_parents, self._definitions, self._get_sources(name))
        parents |= {parent for parent, _ in old_parents.items() ^ new_parents.items()}
        return self._get_start_block(parents)

    def _list_order_changes(self) -> Iterator[Change]:
        """A log of several sources has the name of the first."""
        new_indexes = {name: index for index, name in enumerate(self._new_sources)}
        kept = [source for name, source in self._old_sources.items() if name in new_indexes]
        for first, second in combinations(kept, 2):
            if new_indexes[first.name] > new_indexes[second.name]:
                known = [item for item in map(_list_addresses, (first, second)) if item is not None]
                addresses = frozenset.intersection(*known) if known else None
                if (events := list_shared_events(first, second)) and addresses != frozenset():
                    first_block = max(first.start_block, second.start_block)
                    yield _create_change((first, second), first_block, MAX_BLOCK, addresses, events)


def list_shared_events(first: Source, second: Source) -> list[Event]:
    """Return the events of `first` whose logs can also be an event of `second`."""
    return [
        left
        for left in first.events
        if any(left.anonymous or right.anonymous or left.topic0 == right.topic0 for right in second.events)
    ]


def list_layouts(source: Source, event: Event) -> list[Event]:
    """Return the events of `source` that decide how a log of `event` is decoded."""
    return [other for other in source.events if _can_fit_one_log(event, other)]


def get_overlapping_parents(definition: ChainDefinition, source: Source) -> dict[str, str]:
    """Return the fingerprints, by name, of the parents whose contracts decide whose creation a log is."""
    return {
        definition.sources[rule.parent_index].name: definition.sources[rule.parent_index].fingerprint
        for rule, other in permutations(source.factories, 2)
        if rule.parent_index != other.parent_index and _can_fit_one_log(rule.event, other.event)
    }


def _can_fit_one_log(left: Event, right: Event) -> bool:
    shares_topic = left.anonymous or right.anonymous or left.topic0 == right.topic0
    return shares_topic and left.topic_count == right.topic_count


def _find_reordered_events(old: Source, new: Source) -> set[Event]:
    """Return the events whose order changed and that can fit one log, which belongs to the first."""
    indexes = {event: index for index, event in enumerate(new.events)}
    events: set[Event] = set()
    for left, right in combinations([event for event in old.events if event in indexes], 2):
        if _can_fit_one_log(left, right) and indexes[left] > indexes[right]:
            events |= {left, right}
    return events


def _list_addresses(*sources: Source) -> frozenset[bytes] | None:
    """Return all contracts of `sources`, or None if the config does not list them."""
    if any(source.matches_any_address or source.factories for source in sources):
        return None
    return frozenset(address for source in sources for address in source.addresses)


def _list_address_changes(old: Source, new: Source) -> Iterator[tuple[frozenset[bytes] | None, int, int]]:
    """Yield declared addresses (None for all) with a block range in which only one source matches them."""
    for source, other in ((old, new), (new, old)):
        if source.matches_any_address and not other.matches_any_address:
            yield None, source.start_block, source.end_block
        elif addresses := frozenset(source.addresses).difference(other.addresses):
            yield addresses, source.start_block, source.end_block
    blocks = _list_block_changes((old.start_block, old.end_block), (new.start_block, new.end_block))
    for first_block, last_block in blocks:
        if old.matches_any_address and new.matches_any_address:
            yield None, first_block, last_block
        elif addresses := frozenset(old.addresses).intersection(new.addresses):
            yield addresses, first_block, last_block


def _list_child_block_changes(old: Source, new: Source) -> list[tuple[int, int]]:
    """Return the block ranges in which only one source matches the logs of a child that both have."""
    if not (old.factories and new.factories):
        return []
    first_block = min(old.start_block, new.start_block)
    return _list_block_changes(
        *((max(first_block, item.child_start_block), item.end_block) for item in (old, new))
    )


def _list_block_changes(old: tuple[int, int], new: tuple[int, int]) -> list[tuple[int, int]]:
    """Return the blocks that are in only one of two ranges."""
    return BlockSet([old]).list_gaps(*new) + BlockSet([new]).list_gaps(*old)


def create_part_change(
    sources: Iterable[Source], part: Source, first_block: int, events: Iterable[Event]
) -> Change:
    """Return a change of `events` in the contracts of `part`, which belongs to one of `sources`."""
    return _create_change(sources, first_block, part.end_block, _list_addresses(part), events)


def _create_change(
    sources: Iterable[Source],
    first_block: int,
    last_block: int,
    addresses: frozenset[bytes] | None,
    events: Iterable[Event],
) -> Change:
    events = list(events)
    topics = None if any(event.anonymous for event in events) else frozenset(item.topic0 for item in events)
    fingerprints = frozenset(source.fingerprint for source in sources) - {""}
    return Change(
        ChangeReason.CONFIG, first_block - 1, last_block, fingerprints, addresses, topics, RecordKind.EVENTS
    )
