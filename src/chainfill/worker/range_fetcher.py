"""`RangeFetcher`: the logs of a task's finalized blocks, as a stream of ranges that are proven complete."""

import asyncio
import logging
import math
from collections.abc import AsyncGenerator
from contextlib import aclosing
from dataclasses import dataclass, field, replace

import msgspec
import numpy as np

from chainfill.logs import LogBatch
from chainfill.matching import Matcher
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_caps import MAX_RESULTS
from chainfill.rpc.errors import AddressFilterRequiredError, InvalidResponseError
from chainfill.rpc.exchange import wait_before_retry
from chainfill.rpc.permits import EndpointLimits
from chainfill.rpc.stall_tracker import StallTracker
from chainfill.rpc.validation import sort_logs
from chainfill.worker.density_forecast import DensityForecast
from chainfill.worker.density_profile import DensityProfile
from chainfill.worker.filter_stream import FilterRefusedError, FilterStream
from chainfill.worker.merge_memory import UNRESERVED_LOGS, MergeReservation, get_response_limit
from chainfill.worker.planner import FetchHint, Group, Plan, Planner
from chainfill.worker.range_sizer import TYPICAL_LOG_BYTES, RangeSizer
from chainfill.worker.timestamps import add_timestamps

__all__ = ["FetchHint", "FetchedRange", "RangeFetcher"]

logger = logging.getLogger(__name__)

REPLAN_GAIN = 0.98
"""A task changes its plan when the other one costs at most this share of the calls."""
MIN_SPLIT_CALLS_PER_FILTER = 6
CONCURRENT_FILTER_SHARE = 0.25
"""Of the filters whose ranges depend on each other's responses, this share asks at the same time."""
RESULT_CAP_MARGIN = 1.25
"""Responses may exceed the largest one so far by this factor, so that a higher cap is found."""
DENSITY_MARGIN = 3
MAX_RANGE_LOGS = 48_000
"""A range ends with the block in which it reaches this many logs."""


@dataclass(frozen=True, slots=True)
class FetchedRange:
    logs: LogBatch
    first_block: int
    last_block: int
    last_block_hash: bytes | None
    call_count: int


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


class RangeFetcher:
    """Iterate it once, under `contextlib.aclosing`. It retries until cancelled.

    Rows carry their matches within `source_mask`. The children of the sources in `ungated_mask` are not
    known yet, so all rows with their events are kept. `creation_only` fetches only creation events.
    Raises `AddressFilterRequiredError` if there are ungated sources and no endpoint serves a topic scan.
    """

    def __init__(
        self,
        client: ChainClient,
        matcher: Matcher,
        source_mask: int,
        ungated_mask: int,
        first_block: int,
        last_block: int,
        head_block: int,
        hint: FetchHint | None,
        *,
        creation_only: bool = False,
    ) -> None:
        self.last_block = last_block
        self._client = client
        self._matcher = matcher
        self._source_mask = source_mask
        self._ungated_mask = ungated_mask & source_mask
        self._next_block = first_block
        self._head_block = head_block
        self._initial_limits = hint.limits if hint else EndpointLimits()
        self._reservation = MergeReservation(client.transport)
        self._response_limit = UNRESERVED_LOGS
        self._planner = Planner(
            matcher,
            source_mask,
            ungated_mask,
            last_block,
            hint,
            creation_only,
            self._reservation.get_available_logs,
        )
        self._lanes: list[_Lane] = []
        self._unreported_call_count = 0
        self._needs_addresses = False
        self._concurrent_share = CONCURRENT_FILTER_SHARE
        self._plan = self._choose_plan()

    def __aiter__(self) -> AsyncGenerator[FetchedRange, None]:
        return self._fetch_ranges()

    @property
    def remaining_calls(self) -> float:
        return self._estimate_calls(self._plan) if self._next_block <= self.last_block else 0.0

    @property
    def hint(self) -> FetchHint:
        return self._planner.build_hint(self._plan, self._get_limits())

    def split(self) -> tuple[int, int] | None:
        """Give up the upper half of the unfetched blocks, if that is worth the extra calls.

        A task that is too short for that lets more of its filters ask at the same time.
        """
        fetched_block = min((lane.stream.next_block for lane in self._lanes), default=self._next_block)
        middle = (fetched_block + self.last_block) // 2
        is_worthwhile = self.remaining_calls >= MIN_SPLIT_CALLS_PER_FILTER * max(1, self._plan.filter_count)
        if not is_worthwhile or not fetched_block <= middle < self.last_block:
            self._concurrent_share = 1.0
            return None
        upper_half = (middle + 1, self.last_block)
        self.last_block = middle
        return upper_half

    async def _fetch_ranges(self) -> AsyncGenerator[FetchedRange, None]:
        with self._reservation, StallTracker(self._client.report) as stall:
            while self._next_block <= self.last_block:
                try:
                    async with aclosing(self._run_plan()) as ranges:
                        async for fetched in ranges:
                            stall.reset()
                            yield fetched
                            del fetched  # Free its logs during the next request.
                except FilterRefusedError as error:
                    if error.needs_addresses and self._ungated_mask:
                        raise AddressFilterRequiredError(
                            f"blocks from {self._next_block} can only be fetched by address, "
                            "and their children are not known yet"
                        ) from None
                    self._needs_addresses |= error.needs_addresses
                except InvalidResponseError as error:
                    logger.warning("Fetching from block %d again: %s", self._next_block, error)
                    endpoint = self._client.chain.endpoints[0]
                    stall.record_failure(endpoint, self._next_block, self.last_block, str(error))
                    await wait_before_retry(stall.failure_count)
                self._plan = self._choose_plan()

    async def _run_plan(self) -> AsyncGenerator[FetchedRange, None]:
        """Yield ranges until the task ends or needs another plan."""
        self._response_limit = get_response_limit(0, max(1, self._plan.filter_count))
        try:
            self._lanes = [lane for group in self._plan.groups for lane in self._build_lanes(group)]
            while self._next_block <= self.last_block:
                for last_block in self._choose_range_ends(await self._advance_lanes()):
                    yield await self._collect_range(last_block)
                if self._should_change_plan():
                    return
        finally:
            lanes, self._lanes = self._lanes, []
            tasks = [lane.task for lane in lanes if lane.task is not None]
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    def _build_lanes(self, group: Group) -> list[_Lane]:
        first_block = self._next_block
        profile = DensityProfile(first_block, self._planner.estimate_density(group), group.filter_count)
        lanes: list[_Lane] = []
        for log_filter, share, share_error in self._planner.build_filters(group):
            forecast = DensityForecast(profile, self._planner.errors, share, share_error)
            stream = FilterStream(
                self._client,
                log_filter,
                RangeSizer(forecast, lambda: TYPICAL_LOG_BYTES * self._response_limit),
                first_block,
                lambda: self.last_block,
                self._head_block,
                is_scan_avoidable=self._ungated_mask != 0 or group.address_count > 0,
            )
            lanes.append(_Lane(group, stream, first_block, scout=lanes[0] if lanes else None))
        return lanes

    async def _advance_lanes(self) -> int:
        """Return the block through which all filters are complete, once it has risen or reached the end."""
        start_block = self._get_complete_block()
        while (complete_block := self._get_complete_block()) == start_block < self.last_block:
            await self._reserve_memory()
            for lane in self._select_due_lanes(complete_block):
                lane.task = asyncio.create_task(self._fetch_lane(lane))
            await asyncio.wait(
                [lane.task for lane in self._lanes if lane.task], return_when=asyncio.FIRST_COMPLETED
            )
            for lane in self._lanes:
                if lane.task is not None and lane.task.done():
                    lane.task.result()
                    lane.task = None
        return complete_block

    def _select_due_lanes(self, complete_block: int) -> list[_Lane]:
        """The lowest lanes ask first, and few at a time, since each response improves the next forecast."""
        limits = self._get_limits()
        max_count = max(len(self._plan.groups), int(self._concurrent_share * len(self._lanes)))
        free_count = max_count - sum(lane.task is not None for lane in self._lanes)
        due_lanes: list[_Lane] = []
        for lane in sorted(self._lanes, key=lambda lane: lane.stream.next_block):
            if lane.scout is not None and lane.scout.stream.next_block > lane.stream.next_block:
                lane.scout = None
            is_due = lane.due_block <= complete_block + 1 and lane.stream.next_block <= self.last_block
            if (
                is_due
                and not (lane.task or lane.scout)
                and (len(due_lanes) < free_count or lane.stream.sizer.is_range_capped(limits))
            ):
                due_lanes.append(lane)
        return due_lanes

    async def _fetch_lane(self, lane: _Lane) -> None:
        stream = lane.stream
        first_block, call_count = stream.next_block, stream.call_count
        logs = await stream.fetch_next()
        self._unreported_call_count += stream.call_count - call_count
        block_count = max(1, stream.next_block - first_block)
        lane.due_block = stream.next_block - int(CONCURRENT_FILTER_SHARE * block_count)
        masks = kept_masks = self._matcher.match(logs, self._source_mask)
        if self._ungated_mask:
            kept_masks = masks | self._matcher.match_events(logs, self._ungated_mask)
        if lane.group.is_scan:
            self._planner.record_decoys(lane.group, stream.log_filter, logs, kept_masks, block_count)
        logs = replace(logs, source_mask=masks)
        if not kept_masks.all():
            logs = logs.take(kept_masks != 0)
        if len(logs):
            lane.batches.append(logs)

    def _get_complete_block(self) -> int:
        return min([self.last_block, *(lane.stream.next_block - 1 for lane in self._lanes)])

    def _choose_range_ends(self, complete_block: int) -> list[int]:
        """Merging copies the logs, so doing it for all filters at once would double their memory."""
        batches = [batch for lane in self._lanes for batch in lane.batches]
        if sum(map(len, batches)) <= MAX_RANGE_LOGS:
            return [complete_block]
        blocks = np.concatenate([batch.block_number for batch in batches])
        blocks = np.sort(blocks[(blocks >= self._next_block) & (blocks < complete_block)])
        return [*np.unique(blocks[MAX_RANGE_LOGS::MAX_RANGE_LOGS]).tolist(), complete_block]

    async def _collect_range(self, last_block: int) -> FetchedRange:
        first_block = self._next_block
        parts = [
            batch.slice_blocks(first_block, last_block) for lane in self._lanes for batch in lane.batches
        ]
        logs = sort_logs(*parts) if len(parts) > 1 else LogBatch.concatenate(parts)
        if len(logs) and last_block < self.last_block:
            last_block = int(logs.block_number[-1])
        for lane in self._lanes:
            lane.batches = [
                _drop_blocks(batch, last_block)
                for batch in lane.batches
                if batch.block_number[-1] > last_block
            ]
        self._planner.record_range(logs, last_block - first_block + 1)
        if self._matcher.definition.block_timestamps:
            logs, header_count = await add_timestamps(self._client, logs)
            self._unreported_call_count += header_count
        self._next_block = last_block + 1
        has_hash = len(logs) and logs.block_number[-1] == last_block
        call_count, self._unreported_call_count = self._unreported_call_count, 0
        return FetchedRange(
            logs, first_block, last_block, logs.block_hash[-1].tobytes() if has_hash else None, call_count
        )

    def _get_limits(self) -> EndpointLimits:
        """Combine the endpoints' limits: the filters must fit every endpoint, the ranges only one."""
        known = list(self._client.limits.values()) or [self._initial_limits]
        if len(known) == 1 and not self._needs_addresses:
            return known[0]
        return msgspec.structs.replace(
            max(known, key=lambda limits: limits.max_range or 1 << 62),
            max_addresses=min(limits.max_addresses for limits in known),
            requires_address=self._needs_addresses or any(limits.requires_address for limits in known),
        )

    def _choose_plan(self) -> Plan:
        return self._planner.choose_plan(self.last_block - self._next_block + 1, self._get_limits())

    def _estimate_calls(self, plan: Plan) -> float:
        return self._planner.estimate_calls(plan, self.last_block - self._next_block + 1, self._get_limits())

    def _should_change_plan(self) -> bool:
        plan, other_plan = self._plan, self._choose_plan()
        affordable_count = self._reservation.get_available_logs() // self._get_limits().max_results
        if plan.has_optional_filters and plan.filter_count >= 2 * affordable_count:
            return True  # Tasks that have started since need the memory.
        # The filters of the current plan have already fetched about one response each.
        remaining_calls = self._estimate_calls(plan) - plan.filter_count + 1
        # A change discards what they have fetched ahead, and starts from guessed densities.
        switch_calls = 1 + plan.filter_count
        return self._estimate_calls(other_plan) + switch_calls < REPLAN_GAIN * remaining_calls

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
        block_count = min(self.last_block - self._next_block + 1, limits.max_range or math.inf)
        log_count = relative_log_size * block_count * sum(sizer.forecast.density or 0.0 for sizer in sizers)
        await self._reservation.resize(int(min(len(sizers) * response_limit, DENSITY_MARGIN * log_count)))
        self._response_limit = response_limit


def _drop_blocks(logs: LogBatch, last_block: int) -> LogBatch:
    """Free the rows through `last_block` once they are enough to be worth a copy of the others."""
    is_kept = logs.block_number > last_block
    return logs if is_kept[len(logs) // 3] else logs.take(is_kept)
