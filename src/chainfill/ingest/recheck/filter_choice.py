"""Chooses the filters of a recheck. No I/O and no clock.

They differ from those of the backfill as far as that costs no calls: each list is reversed and divided in
another way, and the topics are left out where the listed contracts have few other logs.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from chainfill.ingest.recheck.excess import ExcessRate
from chainfill.ingest.source_filters import SourceFilter
from chainfill.ingest.sources.get_logs.plans import Group, build_plan
from chainfill.model.matching import Matcher
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_filter import LogFilter

OTHER_SHAPE_COST_RATIO = 0.95
"""A filter without topics is preferred while it needs at most about 5% more calls."""
MAX_LISTS_WITHOUT_TOPICS = 4
"""More lists have too few responses each to learn their other logs, which differ from list to list."""
MIN_SCAN_EXCESS, MAX_SCAN_EXCESS = 0.15, 0.3
"""A new scan is assumed to have as many other logs as the measured ones, within these shares."""
PARTIAL_RESPONSE_CALLS = 0.5
PARTIAL_RESPONSE_SHARE = 0.03
"""Of a task's calls, which decides how many rows it should have."""
REPLAN_COST_RATIO = 1.1
NEW_TASK_CALLS = 8
"""Stands for the time in which a task is leased and reads its stored rows."""

ExcessRates = Mapping[str, ExcessRate]
"""By `FilterGroup.key`, the logs that each of its filters returns besides the stored ones."""


class FilterGroup(NamedTuple):
    group: Group
    has_topics: bool

    @property
    def key(self) -> str:
        sources = sorted(source_filter.key for source_filter in self.group.source_filters)
        return f"{'scan' if self.group.is_scan else 'list'} {self.has_topics} {' '.join(sources)}"

    @property
    def filter_count(self) -> int:
        return self.group.filter_count if self.has_topics else self.group.list_count

    def build_filters(self, matcher: Matcher) -> list[LogFilter]:
        group = self.group
        topic_lists: list[tuple[bytes, ...] | None] = [item.topics for item in group.topic_sets]
        address_lists: Sequence[np.ndarray | None] = [None]
        if not group.is_scan:
            addresses = np.concatenate([item.get_addresses(matcher) for item in group.source_filters])
            address_lists = np.array_split(np.ascontiguousarray(addresses[::-1]), group.list_count)
        return [
            LogFilter(topics and topics[::-1], addresses, tuple(values[::-1] for values in group.arguments))
            for topics in ((topic_lists or [group.topics]) if self.has_topics else [None])
            for addresses in address_lists
        ]


def get_overlap_key(plan: Sequence[FilterGroup]) -> str:
    """Its `ExcessRate` counts the stored logs that a second filter of `plan` returns again."""
    return " and ".join(["overlap", *(group.key for group in plan)])


class Workload(NamedTuple):
    block_count: int
    log_count: int
    limits: EndpointLimits

    def estimate_calls(self, plan: Sequence[FilterGroup], rates: ExcessRates) -> float:
        """A list that has not been measured counts as free of other logs, so it gets its trial."""
        filter_count = _count_filters(plan)
        excess_count = sum(
            group.filter_count
            * rates[group.key].estimate_count(
                # The sources with the most contracts are scanned, so a scan has most of the logs.
                self.block_count,
                self.log_count // (group.filter_count if group.group.is_scan else filter_count),
            )
            for group in plan
            if group.key in rates
        )
        excess_count += rates.get(get_overlap_key(plan), ExcessRate(0, 0)).per_log * self.log_count
        if any(item.group.is_scan and item.key not in rates for item in plan):
            shares = (
                rate.per_log + rate.margin_share for key, rate in rates.items() if key.startswith("scan")
            )
            excess_count += min(max([MIN_SCAN_EXCESS, *shares]), MAX_SCAN_EXCESS) * self.log_count
        margin_share = sum(
            item.filter_count * rates[item.key].margin_share for item in plan if item.key in rates
        )
        capacity = self.limits.max_results * (1 - margin_share / max(1, filter_count))
        range_calls = max(1.0, self.block_count / (self.limits.max_range or math.inf))
        result_calls = (self.log_count + excess_count) / capacity
        call_count = max(filter_count * range_calls, result_calls + PARTIAL_RESPONSE_CALLS * filter_count)
        return call_count * (1 if all(group.has_topics for group in plan) else OTHER_SHAPE_COST_RATIO)

    def choose_plan(self, source_filters: Sequence[SourceFilter], rates: ExcessRates) -> list[FilterGroup]:
        plans = _list_plans(source_filters, self.limits)
        return min(plans, key=lambda plan: self.estimate_calls(plan, rates))


class PlanProgress(NamedTuple):
    plan: Sequence[FilterGroup]
    query_count: int
    """Those that the task has sent for `finished`, including the refused ones."""
    finished: Workload
    remaining: Workload

    @property
    def is_at_start(self) -> bool:
        return self.query_count <= _count_filters(self.plan) + NEW_TASK_CALLS

    def has_cheaper_plan(
        self, source_filters: Sequence[SourceFilter], rates: ExcessRates, is_trial: bool
    ) -> bool:
        """Whether the task should end, so that the next one has other filters.

        `rates` follow the last few responses. So unless the plan `is_trial`, it must already have cost more
        calls than the change will: that discards what its filters have read ahead, and starts others.
        """
        other_plan = self.remaining.choose_plan(source_filters, rates)
        other_calls = self.remaining.estimate_calls(other_plan, rates) + _count_filters(other_plan)
        if self.remaining.estimate_calls(self.plan, rates) <= REPLAN_COST_RATIO * other_calls:
            return False
        excess_calls = self.query_count - self.finished.estimate_calls(other_plan, rates)
        return is_trial or excess_calls > _count_filters(self.plan) + NEW_TASK_CALLS


def _count_filters(plan: Sequence[FilterGroup]) -> int:
    return sum(group.filter_count for group in plan)


def estimate_task_rows(source_filters: Sequence[SourceFilter], limits: EndpointLimits) -> int:
    """Return the rows from which on a task loses few calls to the last, partial response of each list."""
    filter_count = _count_filters(next(_list_plans(source_filters, limits)))
    return int(filter_count * PARTIAL_RESPONSE_CALLS / PARTIAL_RESPONSE_SHARE * limits.max_results)


def build_block_filters(
    matcher: Matcher, source_filters: Sequence[SourceFilter], limits: EndpointLimits
) -> list[LogFilter]:
    """Return the fewest filters with topics. Lists are preferred, as the backfill does."""
    plans = (plan for plan in _list_plans(source_filters, limits) if all(group.has_topics for group in plan))
    plan = min(plans, key=_count_filters)
    return [log_filter for group in plan for log_filter in group.build_filters(matcher)]


def _list_plans(
    source_filters: Sequence[SourceFilter], limits: EndpointLimits
) -> Iterator[list[FilterGroup]]:
    """Yield plans that scan for ever more sources, those with the most addresses first."""
    required = [item for item in source_filters if item.address_count is None]
    optional = [item for item in source_filters if item.address_count is not None]
    optional.sort(key=lambda item: -(item.address_count or 0))
    for scan_count in range(1 if limits.requires_address else len(optional) + 1):
        groups = build_plan(required + optional[:scan_count], optional[scan_count:], limits).groups
        yield [FilterGroup(group, True) for group in groups]
        lists = [group for group in groups if not (group.is_scan or group.arguments) and group.topics]
        # The contracts of a source with a stored part have logs that were compared earlier.
        has_stored_part = any(item.has_stored_part for item in source_filters)
        if 0 < sum(group.list_count for group in lists) <= MAX_LISTS_WITHOUT_TOPICS and not has_stored_part:
            yield [FilterGroup(group, group not in lists) for group in groups]
