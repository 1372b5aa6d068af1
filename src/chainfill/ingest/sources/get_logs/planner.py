"""Chooses the `eth_getLogs` filters of a task by their estimated cost in calls. No I/O and no clock.

See journal/fetch-plans.md.
"""

import math
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import chain
from typing import NamedTuple

import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

from chainfill.ingest.source_filters import SourceFilter, build_source_filters
from chainfill.ingest.sources.get_logs.density_forecast import TopicClass
from chainfill.ingest.sources.get_logs.log_statistics import LogMeter, LogStatistics
from chainfill.ingest.sources.get_logs.merge_memory import (
    TYPICAL_LOG_BYTES,
    MergeReservation,
    get_filter_memory,
)
from chainfill.ingest.sources.get_logs.plans import (
    Group,
    Plan,
    build_plan,
    divide_dense_group,
    divide_group,
    sum_shares,
)
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Matcher
from chainfill.rpc.endpoints.findings import Admission
from chainfill.rpc.endpoints.limits import MAX_RESULTS
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_filter import LogFilter

SCAN_PENALTY = 1.05
"""At equal calls a list is better, since it moves fewer bytes."""
DISCOVERY_PENALTY = 1.1
"""A separate discovery pass also adds tasks, and its lists may meet a cap that is not known yet."""
MIN_CALL_RATIO = 1.1
EXTRAPOLATION_CALL_RATIO = 0.25
"""Calls per full response. Each of n equal filters extrapolates over an nth of its range."""
HALF_WASTE_ERROR = 0.27
"""At this mean error of the forecast, a full response takes 1.5 calls."""
FILL_MARGIN = 3
"""A tier loses this many times the relative error with which the lower tiers predict its logs."""
MAX_CLASS_COUNT = 4
PARTIAL_RESPONSE_CALLS = 0.5
PARTITION_CALLS = 1.2
"""Each further filter starts with a guessed share and ends with a partial response."""
SHARE_ERROR = 0.05
"""Of a filter's share of the logs, which was measured on earlier blocks."""
MAX_FIRST_PLAN_COST = 3.0
"""Relative to the cheapest plan."""
MIN_RESPONSE_BLOCKS = 12
"""Where a response holds fewer blocks, more filters are considered, since each response repeats a block."""
REPEATED_BLOCKS = 2
"""Of each response: the one that it repeats, and what rounding and the variance of a block leave unused."""
WHOLE_BLOCK_CALLS = 6
"""The refusals, the header, the query by hash and the receipts of a block that no range can prove."""
MIN_RANGE_CALLS_PER_FILTER = 2
MAX_SPILL_RATIO = 8
LONG_BLOCK_COUNT = 1 << 40
"""Over this many blocks, the fixed costs of a plan vanish."""


class FetchHint(Struct):
    """What a task has measured, for the tasks on neighbouring blocks."""

    calls_per_block: float = 0.0
    calls_per_task: float = 1.0
    """The fixed cost of one more task."""
    statistics: LogStatistics = field(default_factory=LogStatistics)
    limits: EndpointLimits = EndpointLimits()
    """The provider's caps, for the plan that a task chooses before its first permit."""


class PlannedFilter(NamedTuple):
    log_filter: LogFilter
    classes: list[TopicClass]
    share_error: float


def _estimate_block_calls(density: float, logs_per_call: float) -> float:
    """Return the calls per block of a filter with `density` logs per block."""
    return density / max(logs_per_call - REPEATED_BLOCKS * density, density / WHOLE_BLOCK_CALLS)


class Planner:
    def __init__(
        self,
        matcher: Matcher,
        source_mask: int,
        pending_discovery_mask: int,
        last_block: int,
        statistics: LogStatistics,
        creation_only: bool,
        reservation: MergeReservation,
        saved_mask: int,
    ) -> None:
        self.may_spill = True
        self._reservation = reservation
        self._source_mask = source_mask
        self._matcher = matcher
        self._pending_discovery_mask = pending_discovery_mask & source_mask
        self._build_source_filters = partial(
            build_source_filters, matcher, source_mask, creation_only=creation_only, saved_mask=saved_mask
        )
        self._source_filters = self._build_source_filters(pending_discovery_mask, last_block)
        self.meter = LogMeter(
            self._source_filters, 0 if creation_only else pending_discovery_mask, statistics
        )
        self.statistics = self.meter.statistics

    def lower_last_block(self, last_block: int) -> None:
        """Leave the children that are created after `last_block` out of later plans."""
        self._source_filters = self._build_source_filters(self._pending_discovery_mask, last_block)

    def build_hint(self, plan: Plan, limits: EndpointLimits) -> FetchHint:
        return FetchHint(
            calls_per_block=self.estimate_calls(plan, LONG_BLOCK_COUNT, limits) / LONG_BLOCK_COUNT,
            calls_per_task=float(max(1, plan.filter_count)),
            statistics=self.statistics.select_source_filters(self._source_filters),
            limits=EndpointLimits(
                max_range=limits.max_range,
                max_results=limits.max_results,
                uncapped_range=limits.uncapped_range,
                max_addresses=limits.max_addresses,
                max_topics=limits.max_topics,
                requires_address=limits.requires_address,
                has_rate_limit=limits.has_rate_limit,
                admission=Admission(log_density=limits.admission.log_density),
            ),
        )

    def choose_first_plan(self, block_count: int, limits: EndpointLimits) -> Plan:
        """Start with one filter, whose response measures what the hint knows only of other blocks."""
        estimate_calls = partial(self.estimate_calls, block_count=block_count, limits=limits)
        plans = sorted(self._list_plans(self._source_filters, limits), key=estimate_calls)
        max_calls = MAX_FIRST_PLAN_COST * estimate_calls(plans[0])
        candidates = (plan for plan in plans if plan.filter_count == 1 and estimate_calls(plan) <= max_calls)
        plan = next(candidates, plans[0])
        is_dense = any(self._is_dense(group, limits) for group in plan.groups)
        # A later change would discard a response of each filter.
        is_final = is_dense or (limits.has_rate_limit and plan.filter_count > 1)
        return self.choose_plan(block_count, limits) if is_final else plan

    def choose_plan(self, block_count: int, limits: EndpointLimits) -> Plan:
        estimate_calls = partial(self.estimate_calls, block_count=block_count, limits=limits)
        plans = list(self._list_plans(self._source_filters, limits))
        candidates = [best := min(plans, key=estimate_calls), *self._add_partitions(best, limits)]
        if plans[0] is not best and any(self._is_dense(group, limits) for group in plans[0].groups):
            # A scan beside a list divides the logs too, but less evenly than several lists.
            candidates += self._add_partitions(plans[0], limits)
        return min(candidates, key=estimate_calls)

    def estimate_calls(self, plan: Plan, block_count: int, limits: EndpointLimits) -> float:
        range_calls = max(1.0, block_count / (limits.max_range or math.inf))
        filter_memory = get_filter_memory(self._reservation.get_fair_bytes(), plan.filter_count)
        response_limit = self.get_spill_ratio(plan, limits) * filter_memory // TYPICAL_LOG_BYTES
        if limits.truncation_count is not None:
            # Ranges are not sized for a cap that only truncates, but it costs the same calls.
            response_limit = min(response_limit, max(limits.truncation_count, limits.max_log_count, 1))
        call_count = 0.0
        # At the worst every range is refused, and then its hint is followed.
        measured_ratio = 1 + 1 / (1 + HALF_WASTE_ERROR / max(self.statistics.errors.untiered_error, 1e-3))
        for group in plan.groups:
            list_density = (self.statistics.estimate_density(group) or 0.0) / group.list_count
            shares = [topic_set.share for topic_set in group.topic_sets] or [1.0]
            group_calls = PARTIAL_RESPONSE_CALLS + (group.filter_count - 1) * PARTITION_CALLS
            for index, share in enumerate(shares):
                call_ratio = MIN_CALL_RATIO + EXTRAPOLATION_CALL_RATIO / group.list_count
                call_ratio = max(call_ratio, measured_ratio) if limits.has_rate_limit else call_ratio
                if index:
                    variance = (1 + share / sum(shares[:index])) / limits.max_results
                    call_ratio = 1 + FILL_MARGIN * math.hypot(math.sqrt(variance), SHARE_ERROR / 2)
                density = share * list_density
                uncapped_count = min(MAX_RESULTS, density * limits.uncapped_range)
                logs_per_call = min(max(limits.max_results / call_ratio, uncapped_count), response_limit)
                other_density = density * (1 - self.statistics.busiest_address_share)
                busiest_density = density + (group.list_count - 1) * (density - other_density)
                result_calls = _estimate_block_calls(busiest_density, logs_per_call)
                result_calls += (group.list_count - 1) * _estimate_block_calls(other_density, logs_per_call)
                group_calls += max(block_count * result_calls, group.list_count * range_calls)
            call_count += group_calls * (SCAN_PENALTY if group.is_scan else 1.0)
        return call_count

    def get_spill_ratio(self, plan: Plan, limits: EndpointLimits) -> int:
        """Return how many times the memory of its filter a response may take. See `MergeBuffer`."""
        # Spilling trades CPU time for calls, which pays only under a rate limit and for required filters.
        is_useful = limits.has_rate_limit and plan.filter_count > 1 and not plan.has_optional_filters
        return MAX_SPILL_RATIO if is_useful and self.may_spill else 1

    def estimate_discovery_gain(self, last_block: int, limits: EndpointLimits) -> float:
        """Estimate the calls per block that address lists save, once the children are known in advance."""
        scan_cost = self._estimate_calls_per_block(self._source_mask, last_block, limits)
        return scan_cost - DISCOVERY_PENALTY * self._estimate_calls_per_block(0, last_block, limits)

    def estimate_split_gain(self, first_block: int, last_block: int, limits: EndpointLimits) -> float:
        """Estimate the calls that the lower half saves if its lists omit the children of the upper half."""
        middle = (first_block + last_block) // 2
        whole_cost, half_cost = (
            self._estimate_calls_per_block(self._pending_discovery_mask, block, limits)
            for block in (last_block, middle)
        )
        return (whole_cost - half_cost) * (middle - first_block)

    def build_filters(self, group: Group) -> list[PlannedFilter]:
        """Return the filters of `group`, by topic set and then by list. No log satisfies two of them."""
        count = group.list_count
        address_lists: list[tuple[NDArray[np.uint8] | None, float, float]] = []
        addresses = None
        if not group.is_scan:
            addresses = np.concatenate(
                [source_filter.get_addresses(self._matcher) for source_filter in group.source_filters]
            )
        if addresses is None or count == 1:
            address_lists.append((addresses, 1.0, 0.0))
        else:
            # Interleaving spreads old and new contracts, and so the density, evenly over the lists.
            for part in (np.ascontiguousarray(addresses[start::count]) for start in range(count)):
                address_lists.append((part, *self.meter.estimate_list_share(part, count)))
        drift = SHARE_ERROR if group.filter_count > 1 else 0.0
        return [
            PlannedFilter(
                LogFilter(topics, address_list, group.arguments),
                self._build_classes(group, topics, topic_share * list_share),
                math.hypot(error, drift),
            )
            for topics, topic_share in group.topic_sets or [(group.topics, 1.0)]
            for address_list, list_share, error in sorted(address_lists, key=lambda entry: entry[1])
        ]

    def match_logs(self, logs: LogBatch) -> NDArray[np.uint64]:
        """Return the sources that each row matches, or may match once children are known."""
        return self._matcher.match_possible(logs, self._source_mask, self._pending_discovery_mask)

    def _build_classes(
        self, group: Group, topics: tuple[bytes, ...] | None, share: float
    ) -> list[TopicClass]:
        """Divide one filter's `topics` and `share` by source. The quiet sources form one class."""
        shares = self.statistics.topic_shares
        classes = group.list_topic_classes(shares) if group.has_tiers else []
        if topics is None or len(classes) <= 1:
            return [TopicClass(None, share)]
        classes[MAX_CLASS_COUNT - 1 :] = [list(chain(*classes[MAX_CLASS_COUNT - 1 :]))]
        parts = [tuple(topic for topic in topics if topic in members) for members in classes]
        return [
            TopicClass(part, share * sum_shares(part, shares) / sum_shares(topics, shares)) for part in parts
        ]

    def _estimate_calls_per_block(
        self, pending_discovery_mask: int, last_block: int, limits: EndpointLimits
    ) -> float:
        """Of the cheapest plan for a task with this `pending_discovery_mask` and `last_block`."""
        plans = self._list_plans(self._build_source_filters(pending_discovery_mask, last_block), limits)
        return min(self.estimate_calls(plan, LONG_BLOCK_COUNT, limits) for plan in plans) / LONG_BLOCK_COUNT

    def _list_plans(self, source_filters: Sequence[SourceFilter], limits: EndpointLimits) -> Iterator[Plan]:
        optional = [
            source_filter for source_filter in source_filters if source_filter.address_count is not None
        ]
        required = [source_filter for source_filter in source_filters if source_filter.address_count is None]
        optional.sort(
            key=lambda source_filter: (
                self.statistics.false_positive_ratios.get(source_filter.key, 0.0)
                / (source_filter.address_count or 1)
            )
        )
        scan_counts = range(1 if limits.requires_address else len(optional) + 1)
        # Each filter would read the same logs or receipts again.
        is_scan_forced = (
            limits.admission.workaround.drops_addresses or limits.admission.workaround.reads_blocks
        )
        for scan_count in scan_counts[-1:] if is_scan_forced else scan_counts:
            yield build_plan(required + optional[:scan_count], optional[scan_count:], limits)

    def _is_dense(self, group: Group, limits: EndpointLimits) -> bool:
        density = (self.statistics.estimate_density(group) or 0.0) / group.list_count
        return not limits.uncapped_range and MIN_RESPONSE_BLOCKS * density > limits.max_results

    def _add_partitions(self, plan: Plan, limits: EndpointLimits) -> Iterator[Plan]:
        """Yield `plan` with one of its groups divided into more filters, as far as memory allows."""
        response_bytes = limits.max_results * TYPICAL_LOG_BYTES
        max_response_count = self._reservation.get_available_bytes() // response_bytes
        max_filter_count = math.inf
        if limits.max_range is not None:
            # Each filter costs a call for each range, and several for each empty one.
            range_calls = (
                self.estimate_calls(plan, LONG_BLOCK_COUNT, limits) / LONG_BLOCK_COUNT * limits.max_range
            )
            max_filter_count = range_calls / MIN_RANGE_CALLS_PER_FILTER
        for index, group in enumerate(plan.groups):
            divisions = divide_group(group, shares := self.statistics.topic_shares, limits.has_rate_limit)
            if self._is_dense(group, limits):
                divisions = chain(divisions, divide_dense_group(group, shares))
            for divided in divisions:
                other = Plan((*plan.groups[:index], divided, *plan.groups[index + 1 :]), True)
                if other.response_count <= max_response_count and other.filter_count <= max_filter_count:
                    yield other
