"""Chooses the `eth_getLogs` filters of a task by their estimated cost in calls. No I/O and no clock.

A source is either *listed*, by its addresses in as many filters as the caps demand, or *scanned*, by its
topics alone, which also returns the logs of unrelated contracts (decoys). See journal/fetch-plans.md.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

from chainfill.abi.model import Event
from chainfill.logs import LogBatch
from chainfill.matching import Matcher
from chainfill.rpc.log_filter import LogFilter, collect_topics, match_topics, pack_addresses
from chainfill.rpc.permits import EndpointLimits
from chainfill.rpc.transport import MERGE_BUDGET_LOGS
from chainfill.worker.range_sizer import INITIAL_FILL

SCAN_PENALTY = 1.05
"""At equal calls a list is better, since it moves fewer bytes."""
DECOY_RATIO_LIFETIME = 400
"""Calls without a scan after which the decoys of a source count as unknown, so that a scan is tried again."""
PARTIAL_RESPONSE_CALLS = 0.5
MIN_DENSITY = 1e-7
SAMPLE_ROW_COUNT = 512


class FetchHint(Struct):
    """What a task has measured, for the tasks on neighbouring blocks."""

    calls_per_block: float = 0.0
    logs_per_block: float = 0.0
    calls_per_task: float = 1.0
    """The fixed cost of one more task."""
    fill: float = INITIAL_FILL
    densities: dict[str, float] = field(default_factory=dict)
    """Matching logs per block, by demand key."""
    decoy_ratios: dict[str, float] = field(default_factory=dict)
    """Decoys of a source's topics per matching log of all sources, by demand key."""
    calls_since_scan: int = 0


@dataclass(frozen=True)
class Demand:
    """The logs of one source that a task needs."""

    key: str
    source_index: int
    events: tuple[Event, ...]
    address_count: int | None
    """None if the addresses are unknown or unlimited."""

    @cached_property
    def topics(self) -> tuple[bytes, ...] | None:
        return collect_topics(self.events)


class Group(NamedTuple):
    """Demands that share their filters."""

    demands: tuple[Demand, ...]
    filter_count: int
    is_scan: bool


class Plan(NamedTuple):
    groups: tuple[Group, ...]

    @property
    def filter_count(self) -> int:
        return sum(group.filter_count for group in self.groups)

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
        self._last_block = last_block
        self._demands = _build_demands(matcher, source_mask, ungated_mask, last_block, creation_only)
        hint = hint or FetchHint()
        keys = {demand.key for demand in self._demands}
        self.densities = {key: density for key, density in hint.densities.items() if key in keys}
        self.decoy_ratios = {key: ratio for key, ratio in hint.decoy_ratios.items() if key in keys}
        self.calls_since_scan = hint.calls_since_scan
        if self.calls_since_scan > DECOY_RATIO_LIFETIME:
            self.decoy_ratios, self.calls_since_scan = {}, 0
        self._decoy_densities: dict[str, float] = {}

    @property
    def total_density(self) -> float:
        return sum(self.densities.values())

    def choose_plan(self, block_count: int, limits: EndpointLimits) -> Plan:
        optional = [demand for demand in self._demands if demand.address_count is not None]
        required = [demand for demand in self._demands if demand.address_count is None]
        optional.sort(key=lambda demand: self.decoy_ratios.get(demand.key, 0.0) / (demand.address_count or 1))
        plans = [
            _build_plan(required + optional[:scan_count], optional[scan_count:], limits)
            for scan_count in range(1 if limits.requires_address else len(optional) + 1)
        ]
        return min(plans, key=lambda plan: self.estimate_calls(plan, block_count, limits))

    def estimate_calls(self, plan: Plan, block_count: int, limits: EndpointLimits) -> float:
        results_per_call = INITIAL_FILL * min(limits.max_results, plan.max_results)
        calls_per_filter = max(1.0, block_count / (limits.max_range or math.inf))
        call_count = 0.0
        for group in plan.groups:
            log_count = block_count * (self.estimate_density(group) or 0.0)
            group_calls = max(log_count / results_per_call, group.filter_count * calls_per_filter)
            group_calls += group.filter_count * PARTIAL_RESPONSE_CALLS
            call_count += group_calls * (SCAN_PENALTY if group.is_scan else 1.0)
        return call_count

    def estimate_density(self, group: Group) -> float | None:
        """Estimate the logs per block that all filters of `group` return."""
        if not any(demand.key in self.densities for demand in group.demands):
            return None
        density = sum(self.densities.get(demand.key, 0.0) for demand in group.demands)
        if group.is_scan:
            decoy_ratio = sum(self.decoy_ratios.get(demand.key, 0.0) for demand in group.demands)
            density += decoy_ratio * max(self.total_density, MIN_DENSITY)
        return density

    def build_filters(self, group: Group) -> list[LogFilter]:
        topics = collect_topics(event for demand in group.demands for event in demand.events)
        if group.is_scan:
            return [LogFilter(topics, None)]
        addresses = np.concatenate([self._get_addresses(demand) for demand in group.demands])
        # Interleaving spreads old and new contracts, and so the density, evenly over the filters.
        count = group.filter_count
        return [LogFilter(topics, np.ascontiguousarray(addresses[start::count])) for start in range(count)]

    def record_logs(self, group: Group, logs: LogBatch, masks: NDArray[np.uint64], block_count: int) -> None:
        """Measure the densities from the complete `logs` of one filter. `masks` has each row's sources."""
        stride = len(logs) // SAMPLE_ROW_COUNT + 1
        sample_masks = masks[::stride]
        scale = group.filter_count * stride / block_count
        # One filter of many, or a few logs, say little: blend them with the earlier estimate.
        expected_count = (self.estimate_density(group) or 0.0) * block_count / group.filter_count
        evidence = max(len(logs), expected_count, 1)
        weight = evidence / (evidence + 20) / math.sqrt(group.filter_count)
        decoys = logs.take(np.flatnonzero(sample_masks == 0) * stride) if group.is_scan else None
        for demand in group.demands:
            match_count = np.count_nonzero(sample_masks & np.uint64(1 << demand.source_index))
            _blend(self.densities, demand.key, float(match_count * scale), weight)
            if decoys is not None:
                is_decoy = (
                    np.ones(len(decoys)) if demand.topics is None else match_topics(decoys, demand.topics)
                )
                _blend(self._decoy_densities, demand.key, float(np.count_nonzero(is_decoy) * scale), weight)
        if decoys is not None:
            total_density = max(self.total_density, MIN_DENSITY)
            self.decoy_ratios |= {
                key: density / total_density for key, density in self._decoy_densities.items()
            }
        is_full_scan = group.is_scan and len(group.demands) == len(self._demands)
        self.calls_since_scan = 0 if is_full_scan else self.calls_since_scan + 1

    def _get_addresses(self, demand: Demand) -> NDArray[np.uint8]:
        source = self._matcher.definition.sources[demand.source_index]
        addresses = pack_addresses(source.addresses)
        if not source.factories:
            return addresses
        return np.concatenate(
            [addresses, self._matcher.child_sets[source.fingerprint].get_addresses(self._last_block)]
        )


def _build_demands(
    matcher: Matcher, source_mask: int, ungated_mask: int, last_block: int, creation_only: bool
) -> list[Demand]:
    sources = matcher.definition.sources
    creation_events = {(rule.parent_index, rule.event) for source in sources for rule in source.factories}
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
            address_count = len(source.addresses) + matcher.child_sets[source.fingerprint].count_children(
                last_block
            )
        if events and address_count != 0:
            demands.append(Demand(source.fingerprint + "c" * creation_only, index, events, address_count))
    return demands


def _build_plan(scanned: Sequence[Demand], listed: Sequence[Demand], limits: EndpointLimits) -> Plan:
    groups = [Group(tuple(scanned), 1, True)] if scanned else []
    # An anonymous event lifts the topic condition, which would return all events of the other addresses.
    for has_topics in (True, False):
        if demands := tuple(demand for demand in listed if (demand.topics is not None) == has_topics):
            address_count = sum(demand.address_count or 0 for demand in demands)
            groups.append(Group(demands, math.ceil(address_count / limits.max_addresses), False))
    return Plan(tuple(groups))


def _blend(estimates: dict[str, float], key: str, value: float, weight: float) -> None:
    estimates[key] = weight * value + (1 - weight) * estimates.get(key, value)
