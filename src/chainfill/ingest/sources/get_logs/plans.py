"""The ways to fetch a task's source filters with `eth_getLogs` filters.

A source is either *listed*, by its addresses in as many filters as the caps require, or *scanned*, by its
topics alone, which also returns logs of unrelated contracts (false positives). See journal/fetch-plans.md.
"""

import math
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

from chainfill.ingest.source_filters import SourceFilter
from chainfill.model.abi.model import ArgumentFilter
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_filter import collect_topics, partition_arguments, partition_topics

MAX_PARTITION_COUNT = 8
"""A group is divided into at most this many filters for the sake of its forecast, except into tiers."""
TIER_BOUNDS = ((0.09,), (0.04, 0.15), (0.03, 0.08, 0.25))
"""Ways to divide topics into *tiers*. An event is in the next tier once the rarer ones have this share."""
DENSE_PARTITION_COUNTS = 2, 3, 4, 6, 8, 12
MIN_PARTITION_SHARE = 0.03
MIN_PARTITION_ADDRESS_COUNT = 40
MIN_DROPPED_TOPIC_SETS = 3
MAX_REQUIRED_LIST_COUNT = 16
"""Bounds the factor by which avoiding a scan may multiply the calls."""


class TopicSet(NamedTuple):
    topics: tuple[bytes, ...]
    share: float
    """Of the logs of its group."""


class Group(NamedTuple):
    """Source filters that share their filters: one for each address list and topic set."""

    source_filters: tuple[SourceFilter, ...]
    list_count: int
    is_scan: bool
    topic_sets: tuple[TopicSet, ...] = ()
    """Empty if every filter has all topics."""
    has_tiers: bool = False
    """Each topic set stays ahead of the later ones, whose ranges are sized from its logs."""
    drops_topics: bool = False
    arguments: ArgumentFilter = ()

    @property
    def filter_count(self) -> int:
        return self.list_count * max(1, len(self.topic_sets))

    @property
    def response_count(self) -> int:
        """How many its filters hold in memory. A lower tier holds one more, since it stays ahead."""
        return 2 * self.filter_count - self.list_count if self.has_tiers else self.filter_count

    @property
    def topics(self) -> tuple[bytes, ...] | None:
        if self.drops_topics:
            return None
        return collect_topics(
            event for source_filter in self.source_filters for event in source_filter.events
        )

    @property
    def address_count(self) -> int:
        return sum(source_filter.address_count or 0 for source_filter in self.source_filters)

    def list_topic_classes(self, shares: dict[bytes, float]) -> list[list[bytes]]:
        """Return the topics by source, the busiest source first. No topic is listed twice."""
        classes: dict[SourceFilter, list[bytes]] = {}
        owners = {topic: entry for entry in self.source_filters for topic in entry.topics or ()}
        for topic in self.topics or ():
            classes.setdefault(owners[topic], []).append(topic)
        return sorted(classes.values(), key=lambda topics: -sum_shares(topics, shares))


class Plan(NamedTuple):
    groups: tuple[Group, ...]
    has_optional_filters: bool = False
    """Whether it has more filters than the caps require."""

    @property
    def filter_count(self) -> int:
        return sum(group.filter_count for group in self.groups)

    @property
    def response_count(self) -> int:
        return sum(group.response_count for group in self.groups)


def divide_group(group: Group, topic_shares: dict[bytes, float], has_rate_limit: bool) -> Iterator[Group]:
    """Yield `group` with more filters. Topics come first: a contract's burst shows in only one list."""
    divided = group
    # Each filter also costs CPU time, which is scarcer than calls unless the rate is limited.
    option_count = len(TIER_BOUNDS) if has_rate_limit else min(2, MAX_PARTITION_COUNT // group.list_count - 1)
    for bounds in () if group.topic_sets else TIER_BOUNDS[: max(0, option_count)]:
        tiers = _divide_topics(group, topic_shares, bounds)
        if len(tiers) > 1 and min(tier.share for tier in tiers) >= MIN_PARTITION_SHARE:
            yield (divided := group._replace(topic_sets=tiers, has_tiers=True))
    # More lists improve only the forecast of the lowest tier.
    if not (group.is_scan or (divided.has_tiers and divided.topic_sets[0].share < 1 / 3)):
        max_list_count = min(
            MAX_PARTITION_COUNT // max(1, len(divided.topic_sets)),
            group.address_count // MIN_PARTITION_ADDRESS_COUNT,
        )
        for list_count in range(group.list_count + 1, max_list_count + 1):
            yield divided._replace(list_count=list_count)


def divide_dense_group(group: Group, topic_shares: dict[bytes, float]) -> Iterator[Group]:
    """Yield `group` with filters of about equal density, so that a response holds several blocks."""
    topics = sorted(group.topics or (), key=lambda topic: -topic_shares.get(topic, 0.0))
    if group.topic_sets:
        topics = []  # A cap on topics has divided them.
    for count in DENSE_PARTITION_COUNTS:
        if not group.is_scan and group.list_count < count <= group.address_count:
            yield group._replace(list_count=count)
        if count <= len(topics) and (total_share := sum_shares(topics, topic_shares)):
            parts: list[list[bytes]] = [[] for _ in range(count)]
            for topic in topics:
                min(parts, key=lambda part: (sum_shares(part, topic_shares), len(part))).append(topic)
            topic_sets = [
                TopicSet(tuple(part), sum_shares(part, topic_shares) / total_share) for part in parts
            ]
            if min(topic_set.share for topic_set in topic_sets) >= MIN_PARTITION_SHARE:
                yield group._replace(topic_sets=tuple(topic_sets))


def build_plan(
    scanned: Sequence[SourceFilter], listed: Sequence[SourceFilter], limits: EndpointLimits
) -> Plan:
    """Source filters with different `arguments` share no filter, since it would need the union of them."""
    groups: list[Group] = []
    for arguments in dict.fromkeys(source_filter.arguments for source_filter in (*scanned, *listed)):
        own_scanned, own_listed = (
            [item for item in items if item.arguments == arguments] for items in (scanned, listed)
        )
        is_dropped = limits.admission.workaround.drops_arguments or limits.admission.workaround.drops_topics
        for part in [()] if is_dropped else partition_arguments(arguments, limits):
            groups += (
                _apply_topic_limit(group._replace(arguments=part), limits)
                for group in _build_groups(own_scanned, own_listed, limits)
            )
    return Plan(tuple(groups))


def _build_groups(
    scanned: Sequence[SourceFilter], listed: Sequence[SourceFilter], limits: EndpointLimits
) -> list[Group]:
    required_lists = [source_filter for source_filter in scanned if _needs_list(source_filter, limits)]
    scanned, listed = (
        [source_filter for source_filter in scanned if source_filter not in required_lists],
        [*listed, *required_lists],
    )
    groups = [Group(tuple(scanned), 1, True)] if scanned else []
    listed_groups: dict[object, list[SourceFilter]] = {}
    for source_filter in listed:
        # A filter returns each of its topics for each of its addresses, and an anonymous event lifts the
        # topic condition.
        needs_own_topics = source_filter.topics is None or source_filter.has_stored_part
        listed_groups.setdefault(source_filter.topics if needs_own_topics else (), []).append(source_filter)
    for source_filters in map(_list_contracts_once, listed_groups.values()):
        address_count = sum(source_filter.address_count or 0 for source_filter in source_filters)
        groups.append(Group(source_filters, math.ceil(address_count / limits.max_addresses), False))
    return groups


def _needs_list(source_filter: SourceFilter, limits: EndpointLimits) -> bool:
    """Whether the filter must list its addresses, since a scan may return the logs of a stored part."""
    if source_filter.address_count is None:
        return False
    # With `drops_addresses`, each of the lists would be sent as the same scan.
    is_scan_forced = limits.admission.workaround.drops_addresses
    if source_filter.address_count <= limits.max_addresses:
        return source_filter.has_stored_part or (source_filter.has_stored_events and not is_scan_forced)
    if source_filter.address_count > MAX_REQUIRED_LIST_COUNT * limits.max_addresses:
        return False
    return source_filter.has_stored_events and not is_scan_forced


def _apply_topic_limit(group: Group, limits: EndpointLimits) -> Group:
    topic_sets = partition_topics(group.topics or (), limits)
    if len(topic_sets) <= 1:
        return group
    # Under a range cap each topic set costs all ranges again, and its empty ones need confirmations.
    fits_response = 0 < limits.admission.log_density * (limits.max_range or 0) <= limits.max_results / 4
    has_stored_part = any(source_filter.has_stored_part for source_filter in group.source_filters)
    if (
        fits_response
        and not (has_stored_part or group.arguments)
        and len(topic_sets) >= MIN_DROPPED_TOPIC_SETS
    ):
        return group._replace(drops_topics=True)
    return group._replace(topic_sets=tuple(TopicSet(topics, 1 / len(topic_sets)) for topics in topic_sets))


def _list_contracts_once(source_filters: Sequence[SourceFilter]) -> tuple[SourceFilter, ...]:
    """Clear `address_count` where a larger or earlier entry has the same contracts for other events."""
    ordered = sorted(source_filters, key=lambda source_filter: -len(source_filter.contracts))
    repeated = {
        source_filter
        for index, source_filter in enumerate(ordered)
        if any(source_filter.contracts <= other.contracts for other in ordered[:index])
    }
    return tuple(
        replace(source_filter, address_count=0) if source_filter in repeated else source_filter
        for source_filter in source_filters
    )


def _divide_topics(
    group: Group, shares: dict[bytes, float], bounds: tuple[float, ...]
) -> tuple[TopicSet, ...]:
    """Return the tiers, each with some events of every source, so that the lower ones show any burst."""
    tiers: list[list[bytes]] = [[] for _ in range(len(bounds) + 1)]
    for topics in group.list_topic_classes(shares):
        index, lower_share, total_share = -1, 0.0, sum_shares(topics, shares) or 1.0
        for topic in sorted(topics, key=lambda topic: shares.get(topic, 0.0)):
            index = min(index + 1, bisect_right(bounds, lower_share / total_share))
            tiers[index].append(topic)
            lower_share += shares.get(topic, 0.0)
    total_share = sum_shares(group.topics or (), shares) or 1.0
    return tuple(
        TopicSet(tuple(topics), sum_shares(topics, shares) / total_share) for topics in tiers if topics
    )


def sum_shares(topics: Iterable[bytes], shares: dict[bytes, float]) -> float:
    return sum(shares.get(topic, 0.0) for topic in topics)
