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
from chainfill.rpc.permits import EndpointLimits
from chainfill.rpc.stall_tracker import StallTracker
from chainfill.rpc.validation import sort_logs
from chainfill.worker.filter_stream import FilterRefusedError, FilterStream
from chainfill.worker.planner import FetchHint, Group, Plan, Planner
from chainfill.worker.range_sizer import INITIAL_FILL, RangeSizer

__all__ = ["FetchHint", "FetchedRange", "RangeFetcher"]

logger = logging.getLogger(__name__)

REPLAN_GAIN = 0.85
"""A task changes its plan when the other one costs at most this share of the calls."""
MIN_SPLIT_CALLS_PER_FILTER = 6
UNBUDGETED_FILTER_COUNT = 2
CONCURRENT_HEADER_COUNT = 400
HEADER_BATCH_SIZE = 100


@dataclass(frozen=True, slots=True)
class FetchedRange:
    logs: LogBatch
    first_block: int
    last_block: int
    last_block_hash: bytes | None
    call_count: int


@dataclass
class _Lane:
    """One filter of the plan, and its complete logs that wait for the other filters."""

    group: Group
    stream: FilterStream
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
        self._fill = hint.fill if hint else INITIAL_FILL
        self._planner = Planner(matcher, source_mask, ungated_mask, last_block, hint, creation_only)
        self._lanes: list[_Lane] = []
        self._unreported_call_count = 0
        self._plan = self._choose_plan()

    def __aiter__(self) -> AsyncGenerator[FetchedRange, None]:
        return self._fetch_ranges()

    @property
    def remaining_calls(self) -> float:
        return self._estimate_calls(self._plan) if self._next_block <= self.last_block else 0.0

    @property
    def hint(self) -> FetchHint:
        planner = self._planner
        block_count = 1 << 40
        calls_per_block = planner.estimate_calls(self._plan, block_count, self._get_limits()) / block_count
        return FetchHint(
            calls_per_block=calls_per_block,
            logs_per_block=planner.total_density,
            calls_per_task=float(max(1, self._plan.filter_count)),
            fill=self._get_fill(),
            densities=dict(planner.densities),
            decoy_ratios=dict(planner.decoy_ratios),
            calls_since_scan=planner.calls_since_scan,
        )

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
                except FilterRefusedError as error:
                    if error.limits.requires_address and self._ungated_mask:
                        raise AddressFilterRequiredError(
                            "no endpoint serves eth_getLogs without addresses"
                        ) from None
                except InvalidResponseError as error:
                    logger.warning("Fetching from block %d again: %s", self._next_block, error)
                    endpoint = self._client.chain.endpoints[0]
                    stall.record_failure(endpoint, self._next_block, self.last_block, str(error))
                    await wait_before_retry(stall.failure_count)
                self._plan = self._choose_plan()

    async def _run_plan(self) -> AsyncGenerator[FetchedRange, None]:
        """Yield ranges until the task ends or another plan is cheaper."""
        budget = self._client.transport.merge_budget
        reservation = self._estimate_merge_logs()
        if reservation:
            await budget.acquire(reservation)
        try:
            self._lanes = [lane for group in self._plan.groups for lane in self._build_lanes(group)]
            while self._next_block <= self.last_block:
                yield await self._collect_range(await self._advance_lanes())
                if self._has_cheaper_plan() or self._estimate_merge_logs() > 2 * reservation + 10_000:
                    return
        finally:
            budget.release(reservation)
            self._fill = self._get_fill()
            lanes, self._lanes = self._lanes, []
            tasks = [lane.task for lane in lanes if lane.task is not None]
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    def _build_lanes(self, group: Group) -> list[_Lane]:
        density = self._planner.estimate_density(group)
        is_scan_avoidable = self._ungated_mask != 0 or any(demand.address_count for demand in group.demands)
        return [
            _Lane(
                group,
                FilterStream(
                    self._client,
                    log_filter,
                    RangeSizer(
                        None if density is None else density / group.filter_count,
                        self._fill,
                        self._plan.max_results,
                    ),
                    self._next_block,
                    lambda: self.last_block,
                    self._head_block,
                    is_scan_avoidable,
                ),
            )
            for log_filter in self._planner.build_filters(group)
        ]

    async def _advance_lanes(self) -> int:
        """Return the block through which all filters are complete, once it has risen or reached the end."""
        start_block = self._get_complete_block()
        while (complete_block := self._get_complete_block()) == start_block < self.last_block:
            # A filter fetches ahead shortly before it would hold up the others.
            limits = self._get_limits()
            for lane in self._lanes:
                lookahead = lane.stream.sizer.get_block_count(limits) // 4
                next_block = lane.stream.next_block
                if lane.task is None and next_block <= min(complete_block + 1 + lookahead, self.last_block):
                    lane.task = asyncio.create_task(self._fetch_lane(lane))
            await asyncio.wait(
                [lane.task for lane in self._lanes if lane.task], return_when=asyncio.FIRST_COMPLETED
            )
            for lane in self._lanes:
                if lane.task is not None and lane.task.done():
                    lane.task.result()
                    lane.task = None
        return complete_block

    async def _fetch_lane(self, lane: _Lane) -> None:
        stream = lane.stream
        first_block, call_count = stream.next_block, stream.call_count
        logs = await stream.fetch_next()
        self._unreported_call_count += stream.call_count - call_count
        masks = kept_masks = self._matcher.match(logs, self._source_mask)
        if self._ungated_mask:
            kept_masks = masks | self._matcher.match_events(logs, self._ungated_mask)
        self._planner.record_logs(lane.group, logs, kept_masks, max(1, stream.next_block - first_block))
        logs = replace(logs, source_mask=masks)
        if not kept_masks.all():
            logs = logs.take(kept_masks != 0)
        if len(logs):
            lane.batches.append(logs)

    def _get_complete_block(self) -> int:
        return min([self.last_block, *(lane.stream.next_block - 1 for lane in self._lanes)])

    async def _collect_range(self, last_block: int) -> FetchedRange:
        first_block = self._next_block
        parts = [
            batch.slice_blocks(first_block, last_block) for lane in self._lanes for batch in lane.batches
        ]
        logs = sort_logs(LogBatch.concatenate(parts)) if len(parts) > 1 else LogBatch.concatenate(parts)
        if len(logs) and last_block < self.last_block:
            last_block = int(logs.block_number[-1])
        for lane in self._lanes:
            lane.batches = [batch for batch in lane.batches if batch.block_number[-1] > last_block]
        # From here on a split must leave these blocks to this task.
        self._next_block = last_block + 1
        try:
            if self._matcher.definition.block_timestamps and not logs.block_timestamp.all():
                logs = await self._add_timestamps(logs)
        except InvalidResponseError:
            self._next_block = first_block
            raise
        has_hash = len(logs) and logs.block_number[-1] == last_block
        call_count, self._unreported_call_count = self._unreported_call_count, 0
        return FetchedRange(
            logs, first_block, last_block, logs.block_hash[-1].tobytes() if has_hash else None, call_count
        )

    async def _add_timestamps(self, logs: LogBatch) -> LogBatch:
        """Fetch the headers of the blocks in which no log has a timestamp."""
        blocks, first_rows, row_counts = np.unique(logs.block_number, return_index=True, return_counts=True)
        timestamps = np.maximum.reduceat(logs.block_timestamp, first_rows)
        missing = np.flatnonzero(timestamps == 0)
        self._unreported_call_count += len(missing)

        async def fetch_timestamps(indexes: list[int]) -> None:
            headers = await self._client.get_finalized_headers(blocks[indexes].tolist())
            for index, header in zip(indexes, headers, strict=True):
                timestamps[index] = header.timestamp
                if header.hash != logs.block_hash[first_rows[index]].tobytes():
                    conflicts.append(header.number)

        conflicts: list[int] = []
        for start in range(0, len(missing), CONCURRENT_HEADER_COUNT):
            indexes = missing[start : start + CONCURRENT_HEADER_COUNT].tolist()
            async with asyncio.TaskGroup() as group:
                for offset in range(0, len(indexes), HEADER_BATCH_SIZE):
                    group.create_task(fetch_timestamps(indexes[offset : offset + HEADER_BATCH_SIZE]))
            if conflicts:
                raise InvalidResponseError(
                    f"the logs of block {conflicts[0]} have another hash than its header"
                )
        return replace(logs, block_timestamp=np.repeat(timestamps, row_counts))

    def _get_limits(self) -> EndpointLimits:
        """Combine the endpoints' limits: the filters must fit every endpoint, the ranges only one."""
        known = list(self._client.limits.values()) or [EndpointLimits()]
        if len(known) == 1:
            return known[0]
        return msgspec.structs.replace(
            max(known, key=lambda limits: limits.max_range or 1 << 62),
            max_addresses=min(limits.max_addresses for limits in known),
            requires_address=any(limits.requires_address for limits in known),
        )

    def _get_fill(self) -> float:
        return (
            sum(lane.stream.sizer.fill for lane in self._lanes) / len(self._lanes)
            if self._lanes
            else self._fill
        )

    def _choose_plan(self) -> Plan:
        return self._planner.choose_plan(self.last_block - self._next_block + 1, self._get_limits())

    def _estimate_calls(self, plan: Plan) -> float:
        return self._planner.estimate_calls(plan, self.last_block - self._next_block + 1, self._get_limits())

    def _has_cheaper_plan(self) -> bool:
        # The filters of the current plan have already fetched about one response each.
        remaining_calls = self._estimate_calls(self._plan) - self._plan.filter_count + 1
        return self._estimate_calls(self._choose_plan()) + 1 < REPLAN_GAIN * remaining_calls

    def _estimate_merge_logs(self) -> int:
        plan = self._plan
        if plan.filter_count <= UNBUDGETED_FILTER_COUNT:
            return 0
        limits = self._get_limits()
        block_count = min(self.last_block - self._next_block + 1, limits.max_range or 1 << 62)
        response_logs = plan.filter_count * min(limits.max_results, plan.max_results)
        return int(min(response_logs, self._planner.total_density * block_count))
