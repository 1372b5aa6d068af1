"""Chooses the `eth_getLogs` filters of a task by their estimated cost in calls. No I/O and no clock.

A source is either *listed*, by its addresses in as many filters as the caps demand, or *scanned*, by its
topics alone, which also returns the logs of unrelated contracts (decoys). See journal/fetch-plans.md.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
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
from chainfill.rpc.log_filter import LogFilter, collect_topics, match_topics, pack_addresses
from chainfill.rpc.permits import EndpointLimits
from chainfill.rpc.transport import MERGE_BUDGET_LOGS
from chainfill.worker.density_forecast import MAX_PLANNED_ERROR, ForecastErrors, estimate_call_ratio

SCAN_PENALTY = 1.05
"""At equal calls a list is better, since it moves fewer bytes."""
MEASUREMENT_LIFETIME = 400
"""Ranges after which a plan that was found worse counts as unmeasured, so that it is tried again."""
PARTIAL_RESPONSE_CALLS = 0.5
SIBLING_FILTER_CALLS = 1.2
"""Each further address list starts with a guessed density and ends with a partial response."""
PILOT_SHARE = 0.1
MIN_PILOT_SHARE = 0.03
MAX_PILOT_SHARE = 0.25
PILOT_ADDRESS_STRIDE = 8
SAMPLE_ROW_COUNT = 512
MIN_DENSITY = 1e-9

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


class Group(NamedTuple):
    """Demands that share their filters."""

    demands: tuple[Demand, ...]
    filter_count: int
    """Without the pilot."""
    is_scan: bool
    pilot_share: float = 0.0
    """The expected share of the logs that an additional pilot filter takes."""
    pilot_topics: tuple[bytes, ...] = ()
    """Empty if the pilot takes a share of the addresses."""

    @property
    def topics(self) -> tuple[bytes, ...] | None:
        return collect_topics(event for demand in self.demands for event in demand.events)

    @property
    def address_count(self) -> int:
        return sum(demand.address_count or 0 for demand in self.demands)


class Plan(NamedTuple):
    groups: tuple[Group, ...]

    @property
    def filter_count(self) -> int:
        return sum(group.filter_count + (group.pilot_share > 0) for group in self.groups)

    @property
    def max_results(self) -> int:
        """Each filter holds one response until the others catch up, so many need smaller responses."""
        return MERGE_BUDGET_LOGS // max(1, self.filter_count)


class Planner:
    def __init__(
        self,
        matcher: Matcher,
        source_mask: int,
        ungated_mask: int,
        last_block: int,
        hint: FetchHint | None,
        creation_only: bool,
    ) -> None:
        self._matcher = matcher
        self._ungated_mask = ungated_mask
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
        self._decoy_densities: dict[str, float] = {}
        self._range_count = hint.range_count
        if self._range_count > MEASUREMENT_LIFETIME:
            self._decoy_ratios, self._range_count = {}, 0
            self.errors.with_pilot = min(self.errors.with_pilot, ForecastErrors().with_pilot)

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
        )

    def choose_plan(self, block_count: int, limits: EndpointLimits) -> Plan:
        optional = [demand for demand in self._demands if demand.address_count is not None]
        required = [demand for demand in self._demands if demand.address_count is None]
        optional.sort(
            key=lambda demand: self._decoy_ratios.get(demand.key, 0.0) / (demand.address_count or 1)
        )

        def estimate_calls(plan: Plan) -> float:
            return self.estimate_calls(plan, block_count, limits)

        plans = (
            _build_plan(required + optional[:scan_count], optional[scan_count:], limits)
            for scan_count in range(1 if limits.requires_address else len(optional) + 1)
        )
        plan = min(plans, key=estimate_calls)
        return min([plan, *self._add_pilots(plan, limits)], key=estimate_calls)

    def estimate_calls(self, plan: Plan, block_count: int, limits: EndpointLimits) -> float:
        range_calls = max(1.0, block_count / (limits.max_range or math.inf))
        call_count = 0.0
        for group in plan.groups:
            density = self.estimate_density(group) or 0.0
            uncapped_count = min(MAX_RESULTS, density / group.filter_count * limits.uncapped_range)
            full_calls = (
                block_count * density / min(max(limits.max_results, uncapped_count), plan.max_results)
            )
            error = self.errors.with_pilot if group.pilot_share else self.errors.without_pilot
            result_calls = (1 - group.pilot_share) * full_calls * estimate_call_ratio(error)
            group_calls = max(result_calls, group.filter_count * range_calls)
            group_calls += PARTIAL_RESPONSE_CALLS + (group.filter_count - 1) * SIBLING_FILTER_CALLS
            if group.pilot_share:
                result_calls = group.pilot_share * full_calls * estimate_call_ratio(MAX_PLANNED_ERROR)
                group_calls += max(result_calls, range_calls) + PARTIAL_RESPONSE_CALLS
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

    def build_filters(self, group: Group) -> tuple[list[LogFilter], LogFilter | None]:
        """Return the filters of `group` and its pilot. No log satisfies two of them."""
        topics, addresses, pilot = group.topics, None, None
        if not group.is_scan:
            addresses = np.concatenate([self._get_addresses(demand) for demand in group.demands])
        if group.pilot_topics:
            pilot = LogFilter(group.pilot_topics, addresses)
            topics = tuple(topic for topic in topics or () if topic not in group.pilot_topics)
        if addresses is None:
            return [LogFilter(topics, None)], pilot
        # Interleaving spreads old and new contracts, and so the density, evenly over the filters.
        if group.pilot_share and pilot is None:
            is_pilot = np.arange(1, len(addresses) + 1) % round(1 / group.pilot_share) == 0
            pilot, addresses = LogFilter(topics, addresses[is_pilot]), addresses[~is_pilot]
        count = group.filter_count
        return [
            LogFilter(topics, np.ascontiguousarray(addresses[start::count])) for start in range(count)
        ], pilot

    def record_decoys(
        self, group: Group, logs: LogBatch, masks: NDArray[np.uint64], block_count: int
    ) -> None:
        """Measure a scan's complete `logs`. `masks` is zero for the rows that are dropped."""
        stride = len(logs) // SAMPLE_ROW_COUNT + 1
        decoys = logs.take(np.flatnonzero(masks[::stride] == 0) * stride)
        scale = stride / block_count / (1 - group.pilot_share)
        for demand in group.demands:
            count = len(decoys) if demand.topics is None else int(match_topics(decoys, demand.topics).sum())
            _blend(self._decoy_densities, demand.key, count * scale, _get_weight(len(logs)))

    def record_range(self, logs: LogBatch, block_count: int) -> None:
        """Measure all kept logs of a range."""
        self._range_count += 1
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
        self._decoy_ratios |= {key: density / total_density for key, density in self._decoy_densities.items()}
        self._decoy_densities.clear()
        if len(masks) >= SAMPLE_ROW_COUNT // 4:
            prefixes = logs.topics.reshape(-1, 128).view(np.uint64)[::stride, 0]
            counts = dict(zip(*map(np.ndarray.tolist, np.unique(prefixes, return_counts=True)), strict=True))
            for topic in self._topics:
                count = counts.get(int.from_bytes(topic[:8], "little"), 0)
                _blend(self._topic_shares, topic, count / len(masks), 0.2)

    def _add_pilots(self, plan: Plan, limits: EndpointLimits) -> Iterator[Plan]:
        """Yield `plan` with a pilot in one of its groups."""
        for index, group in enumerate(plan.groups):
            if group.filter_count > 1:
                continue  # Its address lists predict each other.
            topics, share = self._choose_pilot_topics(group)
            if topics:
                piloted = group._replace(pilot_share=share, pilot_topics=topics)
            elif not group.is_scan and group.address_count >= 20 * PILOT_ADDRESS_STRIDE:
                piloted = group._replace(pilot_share=1 / PILOT_ADDRESS_STRIDE)
            else:
                continue
            yield Plan((*plan.groups[:index], piloted, *plan.groups[index + 1 :]))

    def _choose_pilot_topics(self, group: Group) -> tuple[tuple[bytes, ...], float]:
        shares = sorted((self._topic_shares.get(topic, 0.0), topic) for topic in group.topics or ())
        total = sum(share for share, _ in shares)
        chosen, chosen_share = [], 0.0
        for share, topic in shares:
            limit = PILOT_SHARE * 1.3 if chosen_share > MIN_PILOT_SHARE else MAX_PILOT_SHARE
            if total and chosen_share + share / total <= limit:
                chosen.append(topic)
                chosen_share += share / total
        return (tuple(chosen) if chosen_share > MIN_PILOT_SHARE else ()), chosen_share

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


def _get_weight(log_count: float) -> float:
    """A few logs say little, so they move an estimate little."""
    return (log_count + 1) / (log_count + 20)


def _blend(estimates: dict[Key, float], key: Key, value: float, weight: float) -> None:
    estimates[key] = weight * value + (1 - weight) * estimates.get(key, value)
