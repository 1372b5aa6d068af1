"""The contracts and events whose logs a task needs."""

from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from chainfill.model.abi.model import ArgumentFilter, Event
from chainfill.model.config.model import FactoryRule
from chainfill.model.matching import Matcher
from chainfill.rpc.log_filter import LogFilter, collect_topics, pack_addresses

MAX_OPTIONAL_ADDRESS_COUNT = 200_000
"""No request can hold a longer list, and each task would have a copy of it."""

Contracts = bytes | tuple[FactoryRule, int]
"""An address, or the children that a rule announces through a block."""


@dataclass(frozen=True, eq=False)
class SourceFilter:
    """The logs that a task needs of those events of one source that have the same `argument_filter`."""

    key: str
    source_index: int
    last_block: int
    events: tuple[Event, ...]
    address_count: int | None
    """None if the addresses are unknown or unlimited."""
    contracts: frozenset[Contracts]
    has_stored_part: bool
    """The task leaves out another part of the same source, whose logs are stored."""
    has_stored_events: bool = False
    """Such a part, or a saved source of children, has one of `events`, so a scan would return its logs."""

    @cached_property
    def topics(self) -> tuple[bytes, ...] | None:
        return collect_topics(self.events)

    @property
    def arguments(self) -> ArgumentFilter:
        return self.events[0].argument_filter

    def build_log_filter(self, matcher: Matcher, requires_address: bool = False) -> LogFilter:
        """Return a filter for a superset of the logs."""
        count = self.address_count
        has_list = count is not None and (count <= MAX_OPTIONAL_ADDRESS_COUNT or requires_address)
        return LogFilter(self.topics, self.get_addresses(matcher) if has_list else None, self.arguments)

    def get_addresses(self, matcher: Matcher) -> NDArray[np.uint8]:
        if not self.address_count:
            return pack_addresses([])
        source = matcher.definition.sources[self.source_index]
        addresses = pack_addresses(source.addresses)
        if not source.factories:
            return addresses
        children = matcher.child_sets[source.fingerprint]
        return np.concatenate([addresses, children.get_addresses(self.last_block)])


def build_source_filters(
    matcher: Matcher,
    source_mask: int,
    pending_discovery_mask: int,
    last_block: int,
    creation_only: bool,
    saved_mask: int = 0,
) -> list[SourceFilter]:
    """`saved_mask` has the sources whose events are stored for some of the task's blocks."""
    sources = matcher.definition.sources
    creation_events = {(rule.parent_index, rule.event) for source in sources for rule in source.factories}
    omitted = [source for index, source in enumerate(sources) if not source_mask >> index & 1]
    saved_topics = {
        event.topic0
        for index, source in enumerate(sources)
        if source.factories and (saved_mask & ~source_mask) >> index & 1
        for event in source.events
    }
    source_filters = []
    for index, source in enumerate(sources):
        if not source_mask >> index & 1 or source.start_block > last_block:
            continue
        event_groups = defaultdict[ArgumentFilter, list[Event]](list)
        for event in source.events:
            if not creation_only or (index, event) in creation_events:
                event_groups[event.argument_filter].append(event)
        address_count: int | None = len(source.addresses)
        if source.matches_any_address or (source.factories and pending_discovery_mask >> index & 1):
            address_count = None
        elif source.factories:
            child_count = matcher.child_sets[source.fingerprint].count_children(last_block)
            address_count = len(source.addresses) + child_count
        for number, events in enumerate(map(tuple, event_groups.values()) if address_count != 0 else ()):
            key = source.fingerprint + "c" * creation_only + (f"-{number}" if number else "")
            rules = ((rule, min(source.end_block, last_block)) for rule in source.factories)
            contracts = frozenset[Contracts]((*source.addresses, *rules))
            stored_parts = [part for part in omitted if part.name == source.name]
            has_stored_events = any(event.topic0 in saved_topics for event in events) or any(
                event in part.events
                for part in stored_parts
                if part.start_block <= last_block
                for event in events
            )
            source_filters.append(
                SourceFilter(
                    key,
                    index,
                    last_block,
                    events,
                    address_count,
                    contracts,
                    bool(stored_parts),
                    has_stored_events,
                )
            )
    return source_filters
