"""Chooses the `eth_getLogs` filters of a task by their estimated cost in calls. No I/O and no clock.

A source is either *listed*, by its addresses in as many filters as the caps demand, or *scanned*, by its
topics alone, which also returns the logs of unrelated contracts (decoys). See journal/fetch-plans.md.
"""

import heapq
import math
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, partial
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

from chainfill.abi.model import Event
from chainfill.config.model import FactoryRule
from chainfill.logs import LogBatch
from chainfill.matching import Matcher
from chainfill.rpc.endpoint_caps import MAX_RESULTS
from chainfill.rpc.log_filter import LogFilter, collect_topics, pack_addresses
from chainfill.rpc.permits import EndpointLimits
from chainfill.worker.density_forecast import MIN_DENSITY, ForecastErrors, estimate_call_ratio
from chainfill.worker.merge_memory import MergeReservation, get_response_limit

SCAN_PENALTY = 1.05
"""At equal calls a list is better, since it moves fewer bytes."""
MEASUREMENT_LIFETIME = 400
"""Ranges after which a plan that was found worse counts as unmeasured, so that it is tried again."""
PARTIAL_RESPONSE_CALLS = 0.5
SIBLING_FILTER_CALLS = 0.9
"""Each further filter starts with a guessed share and ends with a partial response."""
MAX_SIBLING_COUNT = 6
"""A group is divided into at most this many filters for the sake of its forecast."""
MIN_SIBLING_SHARE = 0.04
MIN_SIBLING_ADDRESS_COUNT = 40
SHARE_ERROR = 0.05
PRIOR_LOG_COUNT = 25
"""Each address list is assumed to have had this many logs besides those of the last range."""
MAX_FIRST_PLAN_COST = 3.0
SAMPLE_ROW_COUNT = 512

Key = TypeVar("Key")


class FetchHint(Struct):
    """What a task has measured, for the tasks on neighbouring blocks."""

    calls_per_block: float = 0.0
    logs_per_block: float = 0.0
    calls_per_task: float = 1.0
    """The fixed cost of one more task."""
    densities: dict[str, float] = field(default_factory=dict)
    """Matching logs per block, by demand key."""
    decoy_ratios: dict[str, float] = field(default_factory=dict)
    """Decoys of a source's topics per matching log of all sources, by demand key."""
    topic_shares: dict[bytes, float] = field(default_factory=dict)
    errors: ForecastErrors = field(default_factory=ForecastErrors)
    range_count: int = 0
    limits: EndpointLimits = EndpointLimits()
    """The provider's caps, for the plan that a task chooses before its first permit."""


@dataclass(frozen=True, eq=False)
class Demand:
    """The logs of one source that a task needs."""

    key: str
    source_index: int
    events: tuple[Event, ...]
    address_count: int | None
    """None if the addresses are unknown or unlimited."""
    contracts: frozenset[bytes | FactoryRule]
    has_stored_part: bool
    """The task leaves out another part of the same source, whose logs are stored."""

    @cached_property
    def topics(self) -> tuple[bytes, ...] | None:
        return collect_topics(self.events)


class TopicSet(NamedTuple):
    topics: tuple[bytes, ...]
    share: float
    """Of the logs of its group."""


class PlannedFilter(NamedTuple):
    log_filter: LogFilter
    share: float
    share_error: float


class Group(NamedTuple):
    """Demands that share their filters: one for each address list and topic set."""

    demands: tuple[Demand, ...]
    list_count: int
    is_scan: bool
    topic_sets: tuple[TopicSet, ...] = ()
    """Empty if every filter has all topics."""

    @property
    def filter_count(self) -> int:
        return self.list_count * max(1, len(self.topic_sets))

    @property
    def topics(self) -> tuple[bytes, ...] | None:
        return collect_topics(event for demand in self.demands for event in demand.events)

    @property
    def address_count(self) -> int:
        return sum(demand.address_count or 0 for demand in self.demands)


class Plan(NamedTuple):
    groups: tuple[Group, ...]
    has_optional_filters: bool = False
    """Whether it has more filters than the caps require."""

    @property
    def filter_count(self) -> int:
        return sum(group.filter_count for group in self.groups)


class Planner:
    def __init__(
        self,
        matcher: Matcher,
        source_mask: int,
        ungated_mask: int,
        last_block: int,
        hint: FetchHint | None,
        creation_only: bool,
        reservation: MergeReservation,
    ) -> None:
        self._reservation = reservation
        self._source_mask = source_mask
        self._matcher = matcher
        self._ungated_mask = ungated_mask & source_mask
        self._last_block = last_block
        self._demands = _build_demands(matcher, source_mask, ungated_mask, last_block, creation_only)
        self._topics = {topic for demand in self._demands for topic in demand.topics or ()}
        hint = hint or FetchHint()
        keys = {demand.key for demand in self._demands}
        self.errors = msgspec.structs.replace(hint.errors)
        self._densities = {key: density for key, density in hint.densities.items() if key in keys}
        self._decoy_ratios = {key: ratio for key, ratio in hint.decoy_ratios.items() if key in keys}
        self._topic_shares = {
            topic: share for topic, share in hint.topic_shares.items() if topic in self._topics
        }
        self._decoy_densities: dict[bytes | None, float] = {}
        """By topic. None stands for any topic, which is what a demand with an anonymous event scans for."""
        self._scanned_keys: set[str] = set()
        """The demands whose decoys were measured since the last range."""
        self._address_sample = np.empty(0, np.uint64)
        self._range_count = hint.range_count
        if self._range_count > MEASUREMENT_LIFETIME:
            self._decoy_ratios, self._range_count = {}, 0
            self.errors.from_siblings = min(self.errors.from_siblings, self.errors.extrapolated / 2)

    @property
    def total_density(self) -> float:
        return sum(self._densities.values())

    def build_hint(self, plan: Plan, limits: EndpointLimits) -> FetchHint:
        block_count = 1 << 40
        return FetchHint(
            calls_per_block=self.estimate_calls(plan, block_count, limits) / block_count,
            logs_per_block=self.total_density,
            calls_per_task=float(max(1, plan.filter_count)),
            densities=dict(self._densities),
            decoy_ratios=dict(self._decoy_ratios),
            topic_shares=dict(self._topic_shares),
            errors=msgspec.structs.replace(self.errors),
            range_count=self._range_count,
            limits=EndpointLimits(
                max_range=limits.max_range,
                max_results=limits.max_results,
                uncapped_range=limits.uncapped_range,
                max_addresses=limits.max_addresses,
                requires_address=limits.requires_address,
            ),
        )

    def choose_first_plan(self, block_count: int, limits: EndpointLimits) -> Plan:
        """Start with few filters: one response measures what the hint knows only of other blocks."""
        estimate_calls = partial(self.estimate_calls, block_count=block_count, limits=limits)
        plans = sorted(self._list_plans(limits), key=estimate_calls)
        max_calls = MAX_FIRST_PLAN_COST * estimate_calls(plans[0])
        affordable = (plan for plan in plans if estimate_calls(plan) <= max_calls)
        return min(affordable, key=lambda plan: plan.filter_count)

    def choose_plan(self, block_count: int, limits: EndpointLimits) -> Plan:
        estimate_calls = partial(self.estimate_calls, block_count=block_count, limits=limits)
        plan = min(self._list_plans(limits), key=estimate_calls)
        return min([plan, *self._add_siblings(plan, limits)], key=estimate_calls)

    def estimate_calls(self, plan: Plan, block_count: int, limits: EndpointLimits) -> float:
        range_calls = max(1.0, block_count / (limits.max_range or math.inf))
        response_limit = get_response_limit(self._reservation.get_fair_logs(), plan.filter_count)
        call_count = 0.0
        for group in plan.groups:
            list_density = (self.estimate_density(group) or 0.0) / group.list_count
            shares = [topic_set.share for topic_set in group.topic_sets] or [1.0]
            # Filters with unequal shares cover less of each other's ranges than equal ones.
            call_ratio = self._estimate_call_ratio(group.list_count * sum(map(math.sqrt, shares)) ** 2)
            group_calls = PARTIAL_RESPONSE_CALLS + (group.filter_count - 1) * SIBLING_FILTER_CALLS
            for share in shares:
                density = share * list_density
                uncapped_count = min(MAX_RESULTS, density * limits.uncapped_range)
                logs_per_call = min(max(limits.max_results / call_ratio, uncapped_count), response_limit)
                group_calls += group.list_count * max(block_count * density / logs_per_call, range_calls)
            call_count += group_calls * (SCAN_PENALTY if group.is_scan else 1.0)
        return call_count

    def estimate_density(self, group: Group) -> float | None:
        """Estimate the logs per block that all filters of `group` return."""
        if not any(demand.key in self._densities for demand in group.demands):
            return None
        density = sum(self._densities.get(demand.key, 0.0) for demand in group.demands)
        if group.is_scan:
            decoy_ratio = sum(self._decoy_ratios.get(demand.key, 0.0) for demand in group.demands)
            density += decoy_ratio * max(self.total_density, MIN_DENSITY)
        return density

    def build_filters(self, group: Group) -> list[PlannedFilter]:
        """Return the filters of `group`, smallest share first. No log satisfies two of them."""
        count = group.list_count
        address_lists: list[tuple[NDArray[np.uint8] | None, float, float]] = []
        addresses = None
        if not group.is_scan:
            addresses = np.concatenate([self._get_addresses(demand) for demand in group.demands])
        if addresses is None or count == 1:
            address_lists.append((addresses, 1.0, SHARE_ERROR if group.topic_sets else 0.0))
        else:
            # Interleaving spreads old and new contracts, and so the density, evenly over the lists.
            for part in (np.ascontiguousarray(addresses[start::count]) for start in range(count)):
                address_lists.append((part, *self._estimate_list_share(part, count)))
        filters = [
            PlannedFilter(LogFilter(topics, address_list), topic_share * list_share, share_error)
            for topics, topic_share in group.topic_sets or [(group.topics, 1.0)]
            for address_list, list_share, share_error in address_lists
        ]
        return sorted(filters, key=lambda planned: planned.share)

    def match_logs(self, logs: LogBatch) -> tuple[NDArray[np.uint64], NDArray[np.uint64]]:
        """Return the sources that each row matches, and those that it may match once children are known."""
        masks = self._matcher.match(logs, self._source_mask)
        if not self._ungated_mask:
            return masks, masks
        return masks, masks | self._matcher.match_events(logs, self._ungated_mask)

    def record_decoys(
        self, group: Group, log_filter: LogFilter, logs: LogBatch, masks: NDArray[np.uint64], block_count: int
    ) -> None:
        """Measure the complete `logs` of one filter of a scan. `masks` is zero for dropped rows."""
        stride = len(logs) // SAMPLE_ROW_COUNT + 1
        decoys = logs.take(np.flatnonzero(masks[::stride] == 0) * stride)
        counts = _count_topics(decoys, log_filter.topics or self._topics)
        weight = _get_weight(len(logs))
        self._scanned_keys.update(demand.key for demand in group.demands)
        for topic, count in [*counts.items(), (None, len(decoys))]:
            _blend(self._decoy_densities, topic, count * stride / block_count, weight)

    def record_range(self, logs: LogBatch, block_count: int) -> None:
        """Measure all kept logs of a range."""
        self._range_count += 1
        self._address_sample = _get_address_keys(logs.address)
        stride = len(logs) // SAMPLE_ROW_COUNT + 1
        masks = logs.source_mask[::stride]
        if self._ungated_mask:
            sample = logs.take(np.arange(0, len(logs), stride))
            masks = masks | self._matcher.match_events(sample, self._ungated_mask)
        weight = _get_weight(max(len(logs), self.total_density * block_count))
        for demand in self._demands:
            count = int(np.count_nonzero(masks & np.uint64(1 << demand.source_index)))
            _blend(self._densities, demand.key, (count * stride + 0.01) / block_count, weight)
        total_density = max(self.total_density, MIN_DENSITY)
        for demand in self._demands:
            topics = demand.topics or (None,)
            if demand.key in self._scanned_keys and all(topic in self._decoy_densities for topic in topics):
                decoy_density = sum(self._decoy_densities[topic] for topic in topics)
                self._decoy_ratios[demand.key] = decoy_density / total_density
        self._scanned_keys.clear()
        if len(masks) >= SAMPLE_ROW_COUNT // 4:
            for topic, count in _count_topics(logs, self._topics, stride).items():
                _blend(self._topic_shares, topic, count / len(masks), 0.2)

    def _list_plans(self, limits: EndpointLimits) -> Iterator[Plan]:
        optional = [demand for demand in self._demands if demand.address_count is not None]
        required = [demand for demand in self._demands if demand.address_count is None]
        optional.sort(
            key=lambda demand: self._decoy_ratios.get(demand.key, 0.0) / (demand.address_count or 1)
        )
        for scan_count in range(1 if limits.requires_address else len(optional) + 1):
            yield _build_plan(required + optional[:scan_count], optional[scan_count:], limits)

    def _estimate_list_share(self, addresses: NDArray[np.uint8], list_count: int) -> tuple[float, float]:
        """Return the share of the logs that one of `list_count` lists gets, and its relative error."""
        sample = self._address_sample
        log_count = int(np.isin(sample, _get_address_keys(addresses)).sum()) + PRIOR_LOG_COUNT
        share = log_count / (len(sample) + list_count * PRIOR_LOG_COUNT)
        return share, math.hypot(SHARE_ERROR, 1 / math.sqrt(log_count))

    def _estimate_call_ratio(self, filter_count: float) -> float:
        """Of `filter_count` equal filters, each extrapolates over `1 / filter_count` of its range."""
        sibling_ratio = estimate_call_ratio(self.errors.from_siblings)
        return sibling_ratio + (estimate_call_ratio(self.errors.extrapolated) - sibling_ratio) / filter_count

    def _add_siblings(self, plan: Plan, limits: EndpointLimits) -> Iterator[Plan]:
        """Yield `plan` with one of its groups divided into more filters, as far as memory allows."""
        spare_count = self._reservation.get_available_logs() // limits.max_results - plan.filter_count
        for index, group in enumerate(plan.groups):
            for divided in self._divide_group(group, min(MAX_SIBLING_COUNT, group.list_count + spare_count)):
                yield Plan((*plan.groups[:index], divided, *plan.groups[index + 1 :]), True)

    def _divide_group(self, group: Group, max_filter_count: int) -> Iterator[Group]:
        """Topics come first: a burst of one contract shows in all topic sets, but only in one list."""
        divided = group
        for set_count in range(2, max_filter_count // group.list_count + 1):
            topic_sets = _divide_topics(group.topics or (), self._topic_shares, set_count)
            if topic_sets[0].share < MIN_SIBLING_SHARE:
                break
            yield (divided := group._replace(topic_sets=topic_sets))
        if not group.is_scan:
            max_list_count = min(
                max_filter_count // max(1, len(divided.topic_sets)),
                group.address_count // MIN_SIBLING_ADDRESS_COUNT,
            )
            for list_count in range(group.list_count + 1, max_list_count + 1):
                yield divided._replace(list_count=list_count)

    def _get_addresses(self, demand: Demand) -> NDArray[np.uint8]:
        if not demand.address_count:
            return pack_addresses([])
        source = self._matcher.definition.sources[demand.source_index]
        addresses = pack_addresses(source.addresses)
        if not source.factories:
            return addresses
        children = self._matcher.child_sets[source.fingerprint]
        return np.concatenate([addresses, children.get_addresses(self._last_block)])


def _build_demands(
    matcher: Matcher, source_mask: int, ungated_mask: int, last_block: int, creation_only: bool
) -> list[Demand]:
    sources = matcher.definition.sources
    creation_events = {(rule.parent_index, rule.event) for source in sources for rule in source.factories}
    omitted_names = {source.name for index, source in enumerate(sources) if not source_mask >> index & 1}
    demands = []
    for index, source in enumerate(sources):
        if not source_mask >> index & 1 or source.start_block > last_block:
            continue
        events = tuple(
            event for event in source.events if not creation_only or (index, event) in creation_events
        )
        address_count: int | None = len(source.addresses)
        if source.matches_any_address or (source.factories and ungated_mask >> index & 1):
            address_count = None
        elif source.factories:
            child_count = matcher.child_sets[source.fingerprint].count_children(last_block)
            address_count = len(source.addresses) + child_count
        if events and address_count != 0:
            key = source.fingerprint + "c" * creation_only
            contracts = frozenset[bytes | FactoryRule]((*source.addresses, *source.factories))
            demands.append(Demand(key, index, events, address_count, contracts, source.name in omitted_names))
    return demands


def _build_plan(scanned: Sequence[Demand], listed: Sequence[Demand], limits: EndpointLimits) -> Plan:
    # A scan would return the logs of the stored part, so it must save more than one address list.
    short_lists = [
        demand
        for demand in scanned
        if demand.has_stored_part and (demand.address_count or math.inf) <= limits.max_addresses
    ]
    scanned, listed = [demand for demand in scanned if demand not in short_lists], [*listed, *short_lists]
    groups = [Group(tuple(scanned), 1, True)] if scanned else []
    listed_groups: dict[object, list[Demand]] = {}
    for demand in listed:
        # A filter returns each of its topics for each of its addresses, and an anonymous event lifts the
        # topic condition. Under a range cap, fetching a stored part again costs less than another filter.
        needs_own_topics = demand.topics is None or (demand.has_stored_part and not limits.max_range)
        listed_groups.setdefault(demand.topics if needs_own_topics else (), []).append(demand)
    for demands in map(_list_contracts_once, listed_groups.values()):
        address_count = sum(demand.address_count or 0 for demand in demands)
        groups.append(Group(demands, math.ceil(address_count / limits.max_addresses), False))
    return Plan(tuple(groups))


def _list_contracts_once(demands: Sequence[Demand]) -> tuple[Demand, ...]:
    """Clear `address_count` where a larger or earlier demand has the same contracts for other events."""
    ordered = sorted(demands, key=lambda demand: -len(demand.contracts))
    repeated = {
        demand
        for index, demand in enumerate(ordered)
        if any(demand.contracts <= other.contracts for other in ordered[:index])
    }
    return tuple(replace(demand, address_count=0) if demand in repeated else demand for demand in demands)


def _divide_topics(
    topics: Iterable[bytes], shares: dict[bytes, float], set_count: int
) -> tuple[TopicSet, ...]:
    """Return sets of about equal shares, smallest first."""
    ranked = sorted(((shares.get(topic, 0.0), topic) for topic in topics), reverse=True)
    total = sum(share for share, _ in ranked) or 1.0
    sets: list[tuple[float, tuple[bytes, ...]]] = [(0.0, ())] * set_count
    for share, topic in ranked:
        heapq.heapreplace(sets, (sets[0][0] + share / total, (*sets[0][1], topic)))
    return tuple(TopicSet(members, share) for share, members in sorted(sets))


def _count_topics(logs: LogBatch, topics: Iterable[bytes], stride: int = 1) -> dict[bytes, int]:
    """Count every `stride`th row by its first topic."""
    prefixes = logs.topics.reshape(-1, 128).view(np.uint64)[::stride, 0]
    counts = Counter(prefixes.tolist())
    return {topic: counts[int.from_bytes(topic[:8], "little")] for topic in topics}


def _get_address_keys(addresses: NDArray[np.uint8]) -> NDArray[np.uint64]:
    """Return the last 8 bytes of each address, since the first ones may have been mined to be zero."""
    return addresses[:, 12:].view(np.uint64).flatten()


def _get_weight(log_count: float) -> float:
    """A few logs say little, so they move an estimate little."""
    return (log_count + 1) / (log_count + 20)


def _blend(estimates: dict[Key, float], key: Key, value: float, weight: float) -> None:
    estimates[key] = weight * value + (1 - weight) * estimates.get(key, value)
