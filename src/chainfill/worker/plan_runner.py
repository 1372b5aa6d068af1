"""Runs the filters of one plan side by side, and merges their logs in block order."""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass, field, replace

import numpy as np

from chainfill.logs import LogBatch
from chainfill.rpc.endpoint_caps import MAX_RESULTS
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.permits import EndpointLimits
from chainfill.rpc.validation import sort_logs
from chainfill.worker.density_forecast import DensityForecast
from chainfill.worker.density_profile import DensityProfile
from chainfill.worker.filter_stream import FilterStream
from chainfill.worker.merge_memory import MergeReservation, get_response_limit
from chainfill.worker.planner import Group, Plan, Planner
from chainfill.worker.range_sizer import TYPICAL_LOG_BYTES, RangeSizer

CONCURRENT_FILTER_SHARE = 0.25
"""Of the filters whose ranges depend on each other's responses, this share asks at the same time."""
RESULT_CAP_MARGIN = 1.25
"""Responses may exceed the largest one so far by this factor, so that a higher cap is found."""
DENSITY_MARGIN = 3
MAX_RANGE_LOGS = 48_000
"""A range ends with the block in which it reaches this many logs."""


class MemoryContentionError(Exception):
    """The plan makes no progress while other tasks wait for the memory that it holds."""


@dataclass(eq=False)
class _Lane:
    """One filter of the plan, and its complete logs that wait for the other filters."""

    group: Group
    stream: FilterStream
    due_block: int
    """It asks again once all filters have reached this block, shortly before it would hold them up."""
    scout: "_Lane | None" = None
    """A sibling whose first response this lane waits for, so that a wrong estimate costs only one call."""
    batches: list[LogBatch] = field(default_factory=list)
    task: asyncio.Task[None] | None = None


class PlanRunner:
    def __init__(
        self,
        plan: Plan,
        planner: Planner,
        reservation: MergeReservation,
        first_block: int,
        get_last_block: Callable[[], int],
        get_limits: Callable[[], EndpointLimits],
        create_stream: Callable[[Group, LogFilter, RangeSizer], FilterStream],
    ) -> None:
        self.concurrent_share = CONCURRENT_FILTER_SHARE
        self._plan = plan
        self._planner = planner
        self._reservation = reservation
        self._next_block = first_block
        self._get_last_block = get_last_block
        self._get_limits = get_limits
        self._create_stream = create_stream
        self._response_limit = get_response_limit(0, plan.filter_count)
        self._lanes = [lane for group in plan.groups for lane in self._build_lanes(group)]

    async def aclose(self) -> None:
        tasks = [lane.task for lane in self._lanes if lane.task is not None]
        self._lanes = []
        self._reservation.release()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def advance_lanes(self, stall_timeout: float) -> int:
        """Return the block through which all filters are complete, once it has risen or reached the end.

        Raises `MemoryContentionError` only after `stall_timeout` seconds in which no filter advanced.
        """
        start_block = self.get_complete_block()
        while (complete_block := self.get_complete_block()) == start_block < self._get_last_block():
            await self._reserve_memory()
            for lane in self._select_due_lanes(complete_block):
                lane.task = asyncio.create_task(self._fetch_lane(lane))
            tasks = [lane.task for lane in self._lanes if lane.task]
            done, _ = await asyncio.wait(tasks, timeout=stall_timeout, return_when=asyncio.FIRST_COMPLETED)
            if not done and self._reservation.is_contended:
                raise MemoryContentionError
            for lane in self._lanes:
                if lane.task is not None and lane.task.done():
                    lane.task.result()
                    lane.task = None
        return complete_block

    def get_complete_block(self) -> int:
        return min([self._get_last_block(), *(lane.stream.next_block - 1 for lane in self._lanes)])

    def choose_range_ends(self, complete_block: int) -> list[int]:
        """Merging copies the logs, so doing it for all filters at once would double their memory."""
        batches = [batch for lane in self._lanes for batch in lane.batches]
        if sum(map(len, batches)) <= MAX_RANGE_LOGS:
            return [complete_block]
        blocks = np.concatenate([batch.block_number for batch in batches])
        blocks = np.sort(blocks[(blocks >= self._next_block) & (blocks < complete_block)])
        return [*np.unique(blocks[MAX_RANGE_LOGS::MAX_RANGE_LOGS]).tolist(), complete_block]

    def merge_logs(self, last_block: int) -> tuple[LogBatch, int]:
        """Remove the logs through `last_block`. Return them and their range's end, if possible at a log."""
        first_block = self._next_block
        parts = [
            batch.slice_blocks(first_block, last_block) for lane in self._lanes for batch in lane.batches
        ]
        logs = sort_logs(*parts) if len(parts) > 1 else LogBatch.concatenate(parts)
        if len(logs) and last_block < self._get_last_block():
            last_block = int(logs.block_number[-1])
        for lane in self._lanes:
            lane.batches = [
                _drop_blocks(batch, last_block)
                for batch in lane.batches
                if batch.block_number[-1] > last_block
            ]
        self._next_block = last_block + 1
        return logs, last_block

    def _build_lanes(self, group: Group) -> list[_Lane]:
        first_block = self._next_block
        profile = DensityProfile(first_block, self._planner.estimate_density(group), group.filter_count)
        lanes: list[_Lane] = []
        for log_filter, share, share_error in self._planner.build_filters(group):
            forecast = DensityForecast(profile, self._planner.errors, share, share_error)
            sizer = RangeSizer(forecast, lambda: TYPICAL_LOG_BYTES * self._response_limit)
            stream = self._create_stream(group, log_filter, sizer)
            lanes.append(_Lane(group, stream, first_block, scout=lanes[0] if lanes else None))
        return lanes

    def _select_due_lanes(self, complete_block: int) -> list[_Lane]:
        """The lowest lanes ask first, and few at a time, since each response improves the next forecast."""
        limits = self._get_limits()
        max_count = max(len(self._plan.groups), int(self.concurrent_share * len(self._lanes)))
        free_count = max_count - sum(lane.task is not None for lane in self._lanes)
        due_lanes: list[_Lane] = []
        for lane in sorted(self._lanes, key=lambda lane: lane.stream.next_block):
            if lane.scout is not None and lane.scout.stream.next_block > lane.stream.next_block:
                lane.scout = None
            is_due = lane.due_block <= complete_block + 1 and lane.stream.next_block <= self._get_last_block()
            if (
                is_due
                and not (lane.task or lane.scout)
                and (len(due_lanes) < free_count or lane.stream.sizer.is_range_capped(limits))
            ):
                due_lanes.append(lane)
        return due_lanes

    async def _fetch_lane(self, lane: _Lane) -> None:
        stream = lane.stream
        first_block = stream.next_block
        logs = await stream.fetch_next()
        block_count = max(1, stream.next_block - first_block)
        lane.due_block = stream.next_block - int(CONCURRENT_FILTER_SHARE * block_count)
        masks, kept_masks = self._planner.match_logs(logs)
        if lane.group.is_scan:
            self._planner.record_decoys(lane.group, stream.log_filter, logs, kept_masks, block_count)
        logs = replace(logs, source_mask=masks)
        if not kept_masks.all():
            logs = logs.take(kept_masks != 0)
        if len(logs):
            lane.batches.append(logs)

    async def _reserve_memory(self) -> None:
        """Reserve one response for each filter, once the first response has shown the density."""
        sizers = [lane.stream.sizer for lane in self._lanes]
        if not any(sizer.forecast.has_measured for sizer in sizers):
            return
        limits = self._get_limits()
        relative_log_size = max(sizer.bytes_per_log for sizer in sizers) / TYPICAL_LOG_BYTES
        max_log_count = MAX_RESULTS if limits.uncapped_range else RESULT_CAP_MARGIN * limits.max_results
        response_limit = min(
            get_response_limit(self._reservation.get_available_logs(), len(sizers)),
            math.ceil(relative_log_size * max_log_count),
        )
        block_count = min(self._get_last_block() - self._next_block + 1, limits.max_range or math.inf)
        log_count = relative_log_size * block_count * sum(sizer.forecast.density or 0.0 for sizer in sizers)
        await self._reservation.resize(int(min(len(sizers) * response_limit, DENSITY_MARGIN * log_count)))
        self._response_limit = response_limit


def _drop_blocks(logs: LogBatch, last_block: int) -> LogBatch:
    """Free the rows through `last_block` once they are enough to be worth a copy of the others."""
    is_kept = logs.block_number > last_block
    return logs if is_kept[len(logs) // 3] else logs.take(is_kept)
