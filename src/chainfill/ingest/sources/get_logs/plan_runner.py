"""Runs the filters of one plan side by side, and merges their logs in block order."""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from chainfill.ingest.sources.get_logs.density_forecast import DensityForecast
from chainfill.ingest.sources.get_logs.filter_stream import FilterStream
from chainfill.ingest.sources.get_logs.merge_buffer import MergeBuffer
from chainfill.ingest.sources.get_logs.merge_memory import MergeReservation, get_filter_memory
from chainfill.ingest.sources.get_logs.numbering import Numbering
from chainfill.ingest.sources.get_logs.planner import Planner
from chainfill.ingest.sources.get_logs.plans import Group, Plan
from chainfill.ingest.sources.get_logs.range_sizer import RangeSizer
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.limits import MAX_RESULTS
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.errors import PositionConflictError
from chainfill.rpc.invalid_logs import omit_colliding_logs
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.validation import sort_logs

CONCURRENT_FILTER_SHARE = 0.25
"""Of the filters whose ranges depend on each other's responses, this share asks at the same time."""
TIER_LEAD = 2
"""A tier asks until it is this many responses of the next tier ahead, so that both can ask at once."""
MAX_HELD_RESPONSES = 1.5
"""A tier that holds this many waits instead."""
MAX_EXTRA_LEAD = 3
RESULT_CAP_MARGIN = 1.25
"""Responses may exceed the largest one so far by this factor, so that a higher cap is found."""
SPILL_MARGIN = 1.25
"""A response stays in memory unless it exceeds the memory of its filter by this factor."""
DENSITY_MARGIN = 3
"""Where responses are not expected to fill, this many times the expected logs are reserved."""
MAX_RANGE_LOGS = 48_000
"""A range ends with the block in which it reaches this many logs."""


class MemoryContentionError(Exception):
    """The plan holds memory that another task needs more."""


@dataclass(eq=False)
class _FilterState:
    group: Group
    stream: FilterStream
    buffer: MergeBuffer
    next_block: int
    """All logs below it are in `buffer`. `stream` is further if buffering its response has failed."""
    due_block: int
    """It asks again once all filters have reached this block, shortly before it would hold them up."""
    lower_tier: "_FilterState | None" = None
    """The filter of the same addresses whose logs this one is sized from."""
    upper_tier: "_FilterState | None" = None
    task: asyncio.Task[None] | None = None


class PlanRunner:
    def __init__(
        self,
        plan: Plan,
        planner: Planner,
        reservation: MergeReservation,
        numbering: Numbering,
        first_block: int,
        get_last_block: Callable[[], int],
        get_limits: Callable[[], EndpointLimits],
        create_stream: Callable[[Group, LogFilter, RangeSizer], FilterStream],
    ) -> None:
        self.concurrent_share = CONCURRENT_FILTER_SHARE
        self._extra_lead = 0
        """The further responses that each filter may hold."""
        self._plan = plan
        self._numbering = numbering
        self._planner = planner
        self._reservation = reservation
        self._next_block = first_block
        self._get_last_block = get_last_block
        self._get_limits = get_limits
        self._create_stream = create_stream
        self._response_limit = self._filter_memory = get_filter_memory(0, plan.filter_count)
        self._filters = [state for group in plan.groups for state in self._build_filters(group)]

    async def aclose(self) -> None:
        tasks = [state.task for state in self._filters if state.task is not None]
        for state in self._filters:
            state.buffer.close()
        self._filters = []
        self._reservation.release()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def advance_filters(self, stall_timeout: float) -> int:
        """Return the block through which all filters are complete, once it has risen or reached the end.

        Raises `MemoryContentionError` once this task or a lower one has stalled for `stall_timeout` seconds.
        """
        start_block = self.get_complete_block()
        while (complete_block := self.get_complete_block()) == start_block < self._get_last_block():
            await self._reserve_memory()
            for state in self._select_due_filters(complete_block):
                state.task = asyncio.create_task(self._fetch_filter(state))
            tasks = [state.task for state in self._filters if state.task]
            done, _ = await asyncio.wait(tasks, timeout=stall_timeout, return_when=asyncio.FIRST_COMPLETED)
            if self._reservation.should_release(not done, stall_timeout):
                raise MemoryContentionError
            for state in self._filters:
                if state.task is not None and state.task.done():
                    state.task.result()
                    state.task = None
        return complete_block

    def get_complete_block(self) -> int:
        return min([self._get_last_block(), *(state.next_block - 1 for state in self._filters)])

    def get_scanned_block(self) -> int:
        return min([self._get_last_block(), *(state.stream.scanned_block for state in self._filters)])

    def choose_range_ends(self, complete_block: int) -> list[int]:
        """Merging copies the logs, so doing it for all filters at once would double their memory."""
        parts = [
            blocks[slice(*blocks.searchsorted((self._next_block, complete_block)))]
            for state in self._filters
            for blocks in state.buffer.list_block_numbers()
            if blocks[0] < complete_block
        ]
        if sum(map(len, parts)) <= MAX_RANGE_LOGS:
            return [complete_block]
        blocks = np.sort(np.concatenate(parts))
        return [*np.unique(blocks[MAX_RANGE_LOGS::MAX_RANGE_LOGS]).tolist(), complete_block]

    def merge_logs(self, last_block: int) -> tuple[LogBatch, int]:
        """Remove the logs through `last_block`. Return them and their range's end, if possible at a log."""
        first_block = self._next_block
        parts = [
            part for state in self._filters for part in state.buffer.read_blocks(first_block, last_block)
        ]
        parts = self._numbering.align_logs(parts, last_block)
        try:
            logs = sort_logs(*parts, drops_unmatched=True)
        except PositionConflictError:
            logs = sort_logs(*omit_colliding_logs(parts), drops_unmatched=True)
        if len(logs) and last_block < self._get_last_block():
            last_block = int(logs.block_number[-1])
        for state in self._filters:
            state.buffer.drop_blocks(last_block)
        self._next_block = last_block + 1
        return logs, last_block

    def _build_filters(self, group: Group) -> list[_FilterState]:
        first_block = self._next_block
        statistics = self._planner.statistics
        density = statistics.estimate_density(group)
        partitions: list[DensityForecast] = []
        filters: list[_FilterState] = []
        for log_filter, classes, share_error in self._planner.build_filters(group):
            forecast = DensityForecast(
                partitions, statistics.errors, first_block, density, classes, share_error
            )
            sizer = RangeSizer(forecast, statistics.errors, lambda: self._response_limit)
            stream = self._create_stream(group, log_filter, sizer)
            buffer = MergeBuffer(self._reservation.spill_directory)
            filters.append(_FilterState(group, stream, buffer, first_block, first_block))
        for lower, upper in zip(
            filters, filters[group.list_count :] if group.has_tiers else (), strict=False
        ):
            lower.upper_tier, upper.lower_tier = upper, lower
        sibling_count = group.list_count if group.has_tiers else len(partitions)
        for index, forecast in enumerate(partitions):
            if lower_tiers := partitions[index % sibling_count : index : sibling_count]:
                forecast.add_lower_tiers(lower_tiers)
            else:
                forecast.add_siblings(partitions[:sibling_count])
        return filters

    def _select_due_filters(self, complete_block: int) -> list[_FilterState]:
        """The lowest filters ask first, and few at a time, since each response improves the next forecast."""
        limits = self._get_limits()
        max_count = max(len(self._plan.groups), int(self.concurrent_share * len(self._filters)))
        free_count = max_count - sum(state.task is not None for state in self._filters)
        due_filters: list[_FilterState] = []
        for state in sorted(self._filters, key=lambda state: state.stream.next_block):
            lower = state.lower_tier
            if (
                state.task is None
                and self._is_due(state, complete_block, limits)
                and not (lower and self._is_awaited(lower, complete_block, limits, 1))
                and (
                    len(due_filters) < free_count
                    or state.group.has_tiers
                    or state.stream.sizer.is_range_capped(limits)
                )
            ):
                due_filters.append(state)
        return due_filters

    def _is_due(self, state: _FilterState, complete_block: int, limits: EndpointLimits) -> bool:
        return state.stream.next_block <= self._get_last_block() and (
            state.due_block <= complete_block + 1
            or self._is_awaited(state, complete_block, limits, TIER_LEAD)
        )

    def _is_awaited(
        self, state: _FilterState, complete_block: int, limits: EndpointLimits, response_count: int
    ) -> bool:
        """Whether `state` can advance, and covers less than `response_count` responses of its upper tier."""
        if state.upper_tier is None or state.stream.next_block > self._get_last_block():
            return False
        forecast, capacity = state.stream.sizer.forecast, state.stream.sizer.get_capacity(limits)
        return (
            forecast.count_known_logs(complete_block + 1) < (MAX_HELD_RESPONSES + self._extra_lead) * capacity
            and state.upper_tier.stream.sizer.forecast.predict_covered_logs(forecast.next_block)
            < response_count * capacity
        )

    async def _fetch_filter(self, state: _FilterState) -> None:
        stream = state.stream
        first_block = stream.next_block
        logs = await stream.fetch_next()
        block_count = max(1, stream.next_block - first_block)
        state.due_block = stream.next_block - int((CONCURRENT_FILTER_SHARE + self._extra_lead) * block_count)
        masks = self._planner.match_logs(logs)
        if state.group.is_scan:
            self._planner.meter.record_false_positives(
                state.group, stream.log_filter, logs, masks, block_count
            )
        if np.count_nonzero(masks):
            # The merge drops the other rows, which saves a copy.
            may_spill = self._response_limit > self._filter_memory
            max_bytes = SPILL_MARGIN * self._filter_memory if may_spill else math.inf
            state.buffer.append_logs(logs.with_source_mask(masks), max_bytes)
        state.next_block = stream.next_block

    async def _reserve_memory(self) -> None:
        """Reserve one response for each filter, once the first response has shown the density."""
        sizers = [state.stream.sizer for state in self._filters]
        if not any(sizer.forecast.has_measured for sizer in sizers):
            return
        limits = self._get_limits()
        bytes_per_log = max(sizer.bytes_per_log for sizer in sizers)
        max_log_count = MAX_RESULTS if limits.uncapped_range else RESULT_CAP_MARGIN * limits.max_results
        full_response = math.ceil(bytes_per_log * max_log_count)
        available_bytes = self._reservation.get_available_bytes()
        filter_memory = min(get_filter_memory(available_bytes, len(sizers)), full_response)
        block_count = min(self._get_last_block() - self._next_block + 1, limits.max_range or math.inf)
        byte_count = bytes_per_log * block_count * sum(sizer.forecast.density or 0.0 for sizer in sizers)
        response_count = self._plan.response_count
        if limits.has_rate_limit and len(sizers) > 1:
            # With a longer lead a slow response holds up no other filter. A second task would cost calls.
            spare_count = self._reservation.get_window_bytes(True) // full_response - response_count
            self._extra_lead = max(0, min(spare_count // len(sizers), MAX_EXTRA_LEAD))
            response_count += self._extra_lead * len(sizers)
        await self._reservation.resize(int(min(response_count * filter_memory, DENSITY_MARGIN * byte_count)))
        self._filter_memory = filter_memory
        spill_ratio = self._planner.get_spill_ratio(self._plan, limits)
        self._response_limit = min(spill_ratio * filter_memory, full_response)
