"""`RangeFetcher`: the logs of a task's finalized blocks, as a stream of ranges that are proven complete."""

import asyncio
import logging
from collections.abc import AsyncGenerator
from contextlib import aclosing
from dataclasses import dataclass, field, replace

import msgspec
import numpy as np

from chainfill.logs import LogBatch
from chainfill.matching import Matcher
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import AddressFilterRequiredError, InvalidResponseError
from chainfill.rpc.exchange import wait_before_retry
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.permits import EndpointLimits
from chainfill.rpc.stall_tracker import StallTracker
from chainfill.rpc.validation import sort_logs
from chainfill.worker.density_forecast import MAX_PLANNED_ERROR, DensityForecast, ForecastErrors, PilotProfile
from chainfill.worker.filter_stream import FilterRefusedError, FilterStream
from chainfill.worker.planner import FetchHint, Group, Plan, Planner
from chainfill.worker.range_sizer import TYPICAL_LOG_BYTES, RangeSizer
from chainfill.worker.timestamps import add_timestamps

__all__ = ["FetchHint", "FetchedRange", "RangeFetcher"]

logger = logging.getLogger(__name__)

REPLAN_GAIN = 0.95
"""A task changes its plan when the other one costs at most this share of the calls."""
MIN_SPLIT_CALLS_PER_FILTER = 6
UNBUDGETED_FILTER_COUNT = 2
MIN_RESPONSE_LOGS = 11_000
"""Enough for the most common result cap."""
MAX_RANGE_LOGS = 48_000
"""A range ends with the block in which it reaches this many logs."""
PILOT_LEAD_RESPONSES = 2.5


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
    profile: PilotProfile | None = None
    """Set for a pilot."""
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
        self._planner = Planner(matcher, source_mask, ungated_mask, last_block, hint, creation_only)
        self._lanes: list[_Lane] = []
        self._unreported_call_count = 0
        self._needs_addresses = False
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
        """Give up the upper half of the unfetched blocks, if that is worth the extra calls."""
        fetched_block = min((lane.stream.next_block for lane in self._lanes), default=self._next_block)
        middle = (fetched_block + self.last_block) // 2
        is_worthwhile = self.remaining_calls >= MIN_SPLIT_CALLS_PER_FILTER * max(1, self._plan.filter_count)
        if not is_worthwhile or not fetched_block <= middle < self.last_block:
            return None
        upper_half = (middle + 1, self.last_block)
        self.last_block = middle
        return upper_half

    async def _fetch_ranges(self) -> AsyncGenerator[FetchedRange, None]:
        with StallTracker(self._client.report) as stall:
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
        """Yield ranges until the task ends or another plan is cheaper."""
        budget = self._client.transport.merge_budget
        reservation = 0
        self._client.transport.fetcher_count += 1
        try:
            self._lanes = [lane for group in self._plan.groups for lane in self._build_lanes(group)]
            while self._next_block <= self.last_block:
                if (log_count := self._estimate_merge_logs()) > 1.5 * reservation:
                    budget.release(reservation)
                    reservation = 0  # In case the wait is cancelled.
                    await budget.acquire(log_count)
                    reservation = log_count
                for last_block in self._choose_range_ends(await self._advance_lanes()):
                    yield await self._collect_range(last_block)
                if self._has_cheaper_plan():
                    return
        finally:
            self._client.transport.fetcher_count -= 1
            budget.release(reservation)
            lanes, self._lanes = self._lanes, []
            tasks = [lane.task for lane in lanes if lane.task is not None]
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    def _build_lanes(self, group: Group) -> list[_Lane]:
        density = self._planner.estimate_density(group)
        filters, pilot_filter = self._planner.build_filters(group)
        profile = None if pilot_filter is None else PilotProfile(self._next_block)
        is_scan_avoidable = self._ungated_mask != 0 or group.address_count > 0

        def build_stream(log_filter: LogFilter, forecast: DensityForecast) -> FilterStream:
            sizer = RangeSizer(forecast, self._get_max_response_bytes)
            return FilterStream(
                self._client,
                log_filter,
                sizer,
                self._next_block,
                lambda: self.last_block,
                self._head_block,
                is_scan_avoidable,
            )

        share = (1 - group.pilot_share) / group.filter_count
        pilot_ratio = share / (group.pilot_share or 1)
        lanes = []
        for log_filter in filters:
            forecast = DensityForecast(
                density and density * share, self._planner.errors, profile, pilot_ratio
            )
            lanes.append(_Lane(group, build_stream(log_filter, forecast)))
        if len(lanes) > 1:
            forecasts = [lane.stream.sizer.forecast for lane in lanes]
            for forecast in forecasts:
                forecast.set_siblings(forecasts)
        for lane in lanes[:-1]:
            lane.scout = lanes[-1]
        if pilot_filter is not None:
            forecast = DensityForecast(
                density and density * group.pilot_share, ForecastErrors(MAX_PLANNED_ERROR)
            )
            lanes.append(_Lane(group, build_stream(pilot_filter, forecast), profile))
        return lanes

    async def _advance_lanes(self) -> int:
        """Return the block through which all filters are complete, once it has risen or reached the end."""
        start_block = self._get_complete_block()
        while (complete_block := self._get_complete_block()) == start_block < self.last_block:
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
        """A filter fetches shortly before it would hold up the others, but not ahead of its pilot."""
        limits = self._get_limits()
        unfinished = [lane for lane in self._lanes if lane.stream.next_block <= self.last_block]
        pilot = next((lane for lane in unfinished if lane.profile is not None), None)
        is_pilot_due = False
        due_lanes = []
        for lane in unfinished:
            sizer, next_block = lane.stream.sizer, lane.stream.next_block
            if lane.scout is not None:
                if lane.scout.stream.next_block == next_block:
                    continue
                sizer.forecast.adopt(lane.scout.stream.sizer.forecast)
                lane.scout = None
            if (
                lane.task is None
                and next_block - complete_block - 1 <= sizer.get_block_count(next_block, limits) // 4
            ):
                is_pilot_due |= sizer.needs_pilot(next_block, limits, PILOT_LEAD_RESPONSES)
                if pilot is None or not sizer.needs_pilot(next_block, limits, 1):
                    due_lanes.append(lane)
        if is_pilot_due and pilot is not None and pilot.task is None and pilot not in due_lanes:
            due_lanes.append(pilot)
        return due_lanes

    async def _fetch_lane(self, lane: _Lane) -> None:
        stream = lane.stream
        first_block, call_count = stream.next_block, stream.call_count
        logs = await stream.fetch_next()
        self._unreported_call_count += stream.call_count - call_count
        masks = kept_masks = self._matcher.match(logs, self._source_mask)
        if self._ungated_mask:
            kept_masks = masks | self._matcher.match_events(logs, self._ungated_mask)
        if lane.profile is not None:
            lane.profile.extend(logs.block_number, stream.next_block, self._next_block - 1)
        elif lane.group.is_scan:
            self._planner.record_decoys(lane.group, logs, kept_masks, max(1, stream.next_block - first_block))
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
        known = list(self._client.limits.values()) or [EndpointLimits()]
        if len(known) == 1 and not self._needs_addresses:
            return known[0]
        return msgspec.structs.replace(
            max(known, key=lambda limits: limits.max_range or 1 << 62),
            max_addresses=min(limits.max_addresses for limits in known),
            requires_address=self._needs_addresses or any(limits.requires_address for limits in known),
        )

    def _get_max_response_bytes(self) -> float:
        """The fewer tasks the process runs, the larger their responses may be."""
        share = self._client.transport.merge_budget.capacity / max(1, self._client.transport.fetcher_count)
        return TYPICAL_LOG_BYTES * min(
            self._plan.max_results, max(MIN_RESPONSE_LOGS, share / len(self._lanes))
        )

    def _choose_plan(self) -> Plan:
        return self._planner.choose_plan(self.last_block - self._next_block + 1, self._get_limits())

    def _estimate_calls(self, plan: Plan) -> float:
        return self._planner.estimate_calls(plan, self.last_block - self._next_block + 1, self._get_limits())

    def _has_cheaper_plan(self) -> bool:
        # The filters of the current plan have already fetched about one response each.
        remaining_calls = self._estimate_calls(self._plan) - self._plan.filter_count + 1
        # A change discards what they have fetched ahead, and starts from guessed densities.
        switch_calls = 1 + self._plan.filter_count
        return self._estimate_calls(self._choose_plan()) + switch_calls < REPLAN_GAIN * remaining_calls

    def _estimate_merge_logs(self) -> int:
        plan = self._plan
        if plan.filter_count <= UNBUDGETED_FILTER_COUNT:
            return 0
        limits = self._get_limits()
        block_count = min(self.last_block - self._next_block + 1, limits.max_range or 1 << 62)
        response_logs = plan.filter_count * min(limits.max_results, plan.max_results)
        return int(min(response_logs, self._planner.total_density * block_count))


def _drop_blocks(logs: LogBatch, last_block: int) -> LogBatch:
    """Free the rows through `last_block` once they are enough to be worth a copy of the others."""
    is_kept = logs.block_number > last_block
    return logs if is_kept[len(logs) // 3] else logs.take(is_kept)
