"""Divides the sources of a new definition into parts, so that only the logs that are not stored are fetched.

Rules:

- A part is an ordinary source, whose fingerprint follows from its own match rule. So whichever parts are
  chosen, progress under one fingerprint is never progress under another.
- A source matches exactly the union of its parts. A stored part is used only if the source matches all of
  its logs, so no query has to hide a removed address or event.
- A factory rule stands for one rule on each part of the parent that has the creation event.
- Every replica of the commit log makes the same choice.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import cache

from msgspec import UNSET
from msgspec.structs import replace

from chainfill.model.config.fingerprints import (
    MatchRule,
    RuleKey,
    add_version,
    build_match_rule,
    contains_event,
    get_event_key,
    get_rule_key,
    remove_argument_filters,
)
from chainfill.model.config.model import (
    MAX_BLOCK,
    MAX_SOURCES_PER_CHAIN,
    ChainDefinition,
    FactoryRule,
    Source,
)
from chainfill.model.config.regions import Region, subtract_regions

_ANY_ADDRESS = frozenset([b"*"])
_ANY_EVENT = frozenset([(b"*", -1)])


def divide_sources(
    definition: ChainDefinition,
    stored_row_counts: Mapping[MatchRule, int],
    previous: Sequence[ChainDefinition],
    narrows_addresses: bool = True,
) -> tuple[ChainDefinition, list[MatchRule]]:
    """Return `definition` with its parts, and their match rules.

    With `narrows_addresses`, a source that both loses and gains logs gets a part for those that it keeps,
    which is copied.
    """
    stored = _StoredParts(definition, stored_row_counts, previous, narrows_addresses)
    while len((division := _Division(definition, stored)).indexes) > MAX_SOURCES_PER_CHAIN:
        # The smallest stored part is fetched again, together with the new logs of its source.
        reused = [rule for rule in stored.rules if rule in division.indexes]
        stored.rules.remove((reused or stored.rules)[-1])
    return division.build_definition(), list(division.indexes)


def find_covering_rules(rule: MatchRule, candidates: Iterable[MatchRule]) -> list[MatchRule]:
    """Return the first `candidates` that together match all logs of `rule`, or none if they don't."""
    addresses, children = [_get_address_region(rule)], [_get_child_region(rule)]
    chosen = []
    for other in candidates:
        if (other.chain_id, other.block_timestamps) != (rule.chain_id, rule.block_timestamps):
            continue
        narrower = {key for key in rule.events if any(contains_event(item, key) for item in other.events)}
        widened = replace(other, events=other.events | narrower)
        address_region, child_region = _get_address_region(widened), _get_child_region(widened)
        if any(map(address_region.overlaps, addresses)) or any(map(child_region.overlaps, children)):
            chosen.append(other)
            addresses = [piece for item in addresses for piece in subtract_regions(item, [address_region])]
            children = [piece for item in children for piece in subtract_regions(item, [child_region])]
    return [] if addresses or children else chosen


def find_copy_origins(
    rule: MatchRule, candidates: Sequence[MatchRule], known_rules: Iterable[MatchRule]
) -> list[MatchRule]:
    """Like `find_covering_rules`, but the children of a factory also cover those of it with fewer blocks.

    `known_rules` has the parents of `rule` and of `candidates`.
    """
    if (covering := find_covering_rules(rule, candidates)) or not rule.factories:
        return covering
    parents = {item.contract_digest: replace(item, events=_ANY_EVENT) for item in known_rules}
    stored_keys = {key for item in candidates if item.events & rule.events for key in item.factories}
    keys: set[RuleKey] = set()
    for key in rule.factories:
        digests = sorted(item[0] for item in stored_keys if item != key and item[1:] == key[1:])
        wider = []
        if (own := parents.get(key[0])) is not None:
            others = [parents[digest] for digest in digests if digest in parents]
            others = [item for item in others if item.addresses <= own.addresses or not own.addresses]
            wider = find_copy_origins(own, others, parents.values())
        keys |= {(parent.contract_digest, key[1], key[2]) for parent in wider} or {key}
    return find_covering_rules(replace(rule, factories=frozenset(keys)), candidates)


def can_share_logs(left: MatchRule, right: MatchRule) -> bool:
    """Two parents with one creation event count as one, since either may be a narrowed copy of the other."""
    left, right = (
        replace(rule, factories=frozenset(("", layout, path) for _, layout, path in rule.factories))
        for rule in map(remove_argument_filters, (left, right))
    )
    return not _are_disjoint(left, right)


class _StoredParts:
    """Caches all operations on address sets, since each part above the limit costs another `_Division`."""

    def __init__(
        self,
        definition: ChainDefinition,
        row_counts: Mapping[MatchRule, int],
        previous: Sequence[ChainDefinition],
        narrows_addresses: bool,
    ) -> None:
        @cache
        def build_whole_rule(source_index: int, factories: tuple[RuleKey, ...]) -> MatchRule:
            source = definition.sources[source_index]
            return build_match_rule(source, factories, definition.chain_id, definition.block_timestamps)

        @cache
        def count_rows(rule: MatchRule) -> int:
            """Include the children's rows, which are of no use without their factory's part."""
            children = (item for item in row_counts if any(key[0] == digests[rule] for key in item.factories))
            return row_counts[rule] + sum(map(count_rows, children))

        digests = {rule: rule.contract_digest for rule in row_counts}
        rules = dict(sorted((rule.fingerprint, rule) for rule in row_counts))
        self.build_whole_rule = build_whole_rule
        self.build_missing_parts = cache(_build_missing_parts)
        self._narrows_addresses = narrows_addresses
        self._narrow_rule = cache(_narrow_rule)
        self._count_rows = count_rows
        self._is_subset = cache(_is_subset)
        self._are_disjoint = cache(_are_disjoint)
        self.rules = sorted(rules.values(), key=count_rows, reverse=True)
        self._previous_choices = [
            {rules.get(part.fingerprint) for part in definition.list_parts(source)}
            for definition in previous
            for source in definition.sources
        ]

    def choose_parts(self, whole: MatchRule, is_factory: bool) -> list[MatchRule]:
        """Return disjoint subsets of `whole` that hold many rows."""
        subsets = [rule for rule in self.rules if self._is_subset(rule, whole)]
        orders = dict.fromkeys(
            tuple(sorted(subsets, key=preferred.__contains__, reverse=True))
            for preferred in [*self._previous_choices, set()]
        )
        choices = map(self._drop_overlapping_parts, orders)
        chosen = max(choices, key=lambda rules: sum(map(self._count_rows, rules)))
        if is_factory:
            # A factory that lost an event is fetched again in the same parts, which keeps its children.
            narrowed = (replace(rule, events=rule.events & whole.events) for rule in self.rules)
            chosen += [rule for rule in narrowed if rule.events and self._is_subset(rule, whole)]
        chosen = self._drop_overlapping_parts(chosen)
        if self._narrows_addresses:
            unused = (rule for rule in self.rules if rule not in subsets and self._count_rows(rule))
            kept = [item for rule in unused if (item := self._narrow_rule(rule, whole))]
            if kept and not find_covering_rules(whole, self.rules):
                chosen = self._drop_overlapping_parts(chosen + kept)
        return chosen

    def _drop_overlapping_parts(self, rules: Sequence[MatchRule]) -> list[MatchRule]:
        kept: list[MatchRule] = []
        for rule in rules:
            if all(self._are_disjoint(rule, other) for other in kept):
                kept.append(rule)
        return kept


class _Division:
    def __init__(self, definition: ChainDefinition, stored: _StoredParts) -> None:
        self._parts: dict[MatchRule, Source] = {}
        self._definition = definition
        self._source_parts: dict[int, list[MatchRule]] = {}
        self._depths: dict[MatchRule, int] = {}
        parent_indexes = {rule.parent_index for source in definition.sources for rule in source.factories}
        for index, source in sorted(enumerate(definition.sources), key=lambda item: item[1].depth):
            factories = self._expand_factories(source)
            whole = stored.build_whole_rule(index, tuple(factories))
            reused = stored.choose_parts(whole, index in parent_indexes)
            start_blocks = tuple((key, parent.start_block) for key, (parent, _) in factories.items())
            self._source_parts[index] = reused + stored.build_missing_parts(
                whole, tuple(reused), start_blocks
            )
            for rule in self._source_parts[index]:
                parent_depths = (self._depths[factories[key][0]] for key in rule.factories)
                self._depths[rule] = max(parent_depths, default=-1) + 1
        # In config order, so that a definition without a divided source is its own list of parts.
        rules = dict.fromkeys(rule for _, parts in sorted(self._source_parts.items()) for rule in parts)
        self.indexes = {rule: index for index, rule in enumerate(rules)}

    def build_definition(self) -> ChainDefinition:
        definition = self._definition
        for index, source in enumerate(definition.sources):
            factories = self._expand_factories(source)
            for rule in self._source_parts[index]:
                self._add_part(source, rule, [factories[key] for key in factories if key in rule.factories])
        parts = tuple(self._parts.values())
        if parts == definition.sources:
            return definition
        sources = tuple(
            replace(source, part_indexes=tuple(self.indexes[rule] for rule in self._source_parts[index]))
            for index, source in enumerate(definition.sources)
        )
        return replace(definition, sources=sources, divided=add_version(replace(definition, sources=parts)))

    def _expand_factories(self, source: Source) -> dict[RuleKey, tuple[MatchRule, FactoryRule]]:
        return {
            get_rule_key(parent.contract_digest, factory): (parent, factory)
            for factory in source.factories
            for parent in self._source_parts[factory.parent_index]
            if get_event_key(factory.event, parent.matches_any_address) in parent.events
        }

    def _add_part(
        self, source: Source, rule: MatchRule, factories: Sequence[tuple[MatchRule, FactoryRule]]
    ) -> None:
        # Sources that share a part may name its events differently, and factory rules refer to either.
        events = dict.fromkeys((*self._parts.get(rule, source).events, *source.events))
        parent_start_block = min((parent.start_block for parent, _ in factories), default=MAX_BLOCK)
        parent_end_block = max((parent.end_block for parent, _ in factories), default=MAX_BLOCK)
        self._parts[rule] = replace(
            source,
            fingerprint=rule.fingerprint,
            events=tuple(
                item for item in events if get_event_key(item, rule.matches_any_address) in rule.events
            ),
            addresses=tuple(sorted(rule.addresses)),
            start_block=rule.start_block,
            end_block=rule.end_block,
            factories=tuple(replace(item, parent_index=self.indexes[parent]) for parent, item in factories),
            discovery_end_block=min(parent_end_block, rule.end_block) if factories else MAX_BLOCK,
            parent_start_block=parent_start_block if parent_start_block < rule.start_block else UNSET,
            depth=self._depths[rule],
            transaction_fields=self._parts.get(rule, source).transaction_fields or source.transaction_fields,
        )


def _get_address_region(rule: MatchRule) -> Region[bytes]:
    addresses = _ANY_ADDRESS if rule.matches_any_address else rule.addresses
    return Region(addresses, rule.events, rule.start_block, rule.end_block)


def _get_child_region(rule: MatchRule) -> Region[RuleKey]:
    """Children match from their creation, so a lower `start_block` adds none of their logs."""
    return Region(rule.factories, rule.events, rule.child_start_block, rule.end_block)


def _is_subset(rule: MatchRule, whole: MatchRule) -> bool:
    return (
        (rule.chain_id, rule.block_timestamps) == (whole.chain_id, whole.block_timestamps)
        and _get_address_region(whole).contains(_get_address_region(rule))
        and _get_child_region(whole).contains(_get_child_region(rule))
    )


def _narrow_rule(rule: MatchRule, whole: MatchRule) -> MatchRule | None:
    """Return `rule` through the end of `whole`, or else for the declared addresses' logs that both match."""
    if rule.start_block <= whole.end_block < rule.end_block:
        rule = replace(rule, end_block=whole.end_block)
        if _is_subset(rule, whole):
            return rule
    narrowed = replace(
        rule,
        child_start_block=0,
        addresses=rule.addresses & whole.addresses,
        factories=frozenset(),
        events=rule.events & whole.events,
        start_block=max(rule.start_block, whole.start_block),
    )
    has_logs = narrowed.addresses and narrowed.events and narrowed.start_block <= narrowed.end_block
    return narrowed if has_logs and _is_subset(narrowed, whole) else None


def _are_disjoint(left: MatchRule, right: MatchRule) -> bool:
    return not (
        _get_address_region(left).overlaps(_get_address_region(right))
        or _get_child_region(left).overlaps(_get_child_region(right))
    )


def _build_missing_parts(
    whole: MatchRule, reused: Sequence[MatchRule], parent_start_blocks: Sequence[tuple[RuleKey, int]]
) -> list[MatchRule]:
    if not reused:
        return [whole]
    address_parts = [
        replace(
            whole,
            addresses=region.contracts - _ANY_ADDRESS,
            factories=frozenset(),
            events=region.events,
            start_block=region.first_block,
            end_block=region.last_block,
            child_start_block=0,
        )
        for region in subtract_regions(_get_address_region(whole), map(_get_address_region, reused))
    ]
    child_parts = [
        replace(
            whole,
            addresses=frozenset(),
            factories=region.contracts,
            events=region.events,
            start_block=max(
                region.first_block,
                min(block for key, block in parent_start_blocks if key in region.contracts),
            ),
            end_block=region.last_block,
            child_start_block=region.first_block,
        )
        for region in subtract_regions(_get_child_region(whole), map(_get_child_region, reused))
    ]
    return [part for part in address_parts + child_parts if part.start_block <= part.end_block]
