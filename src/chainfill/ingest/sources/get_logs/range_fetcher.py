"""`RangeFetcher`: the logs of a task's finalized blocks, as a stream of ranges that are proven complete."""

import logging
import math
from collections.abc import AsyncGenerator
from contextlib import aclosing

import msgspec
import numpy as np
from numpy.typing import NDArray

from chainfill.ingest.log_source import FetchedRange
from chainfill.ingest.sources.get_logs.cap_check import HintHistory
from chainfill.ingest.sources.get_logs.count_check import CountCheck
from chainfill.ingest.sources.get_logs.filter_stream import FilterRefusedError, FilterStream
from chainfill.ingest.sources.get_logs.merge_buffer import SpillError
from chainfill.ingest.sources.get_logs.merge_memory import TYPICAL_LOG_BYTES, MergeBudget, MergeReservation
from chainfill.ingest.sources.get_logs.numbering import Numbering, NumberingChangedError
from chainfill.ingest.sources.get_logs.plan_runner import MemoryContentionError, PlanRunner
from chainfill.ingest.sources.get_logs.planner import FetchHint, Planner
from chainfill.ingest.sources.get_logs.plans import Group, Plan
from chainfill.ingest.sources.get_logs.query_bounds import TaskBounds
from chainfill.ingest.sources.get_logs.range_sizer import RangeSizer
from chainfill.ingest.sources.get_logs.sentinel_events import SentinelEvents
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Matcher
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.errors import AddressFilterRequiredError, InvalidResponseError
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.request_context import wait_before_retry
from chainfill.rpc.stall_tracker import StallTracker

__all__ = ["FetchHint", "RangeFetcher"]

logger = logging.getLogger(__name__)

REPLAN_GAIN = 0.98
"""A task changes its plan when the other one costs at most this share of the calls."""
TIERED_REPLAN_GAIN = 0.9
"""From one set of tiers to another, since the estimates of both follow the noise of the topic shares."""
REPLAN_INTERVAL = 6
"""Plans are compared after each of the first ranges, and then once in this many."""
MIN_SPLIT_CALLS_PER_FILTER = 6
MAX_EXCESS_SCAN_CALLS = 16
"""An ungated task ends early once a separate discovery pass would have saved this many calls."""
MEAN_DENSITY_RANGE_COUNT = 16
"""Under a range cap, optional filters must pay at the mean density of this many of the widest ranges."""
STALL_TIMEOUT = 15.0
"""A task that holds up others for this long, by stalling or by preceding a lower one, frees its memory."""


class RangeFetcher:
    """The `LogSource` for `eth_getLogs`, which reads receipts where that method fails.

    Rows carry their matches within `source_mask`. The children of the sources in `pending_discovery_mask`
    are not known yet, so all rows with their events match; where that costs more than a discovery pass, the
    fetcher lowers `last_block`. `creation_only` fetches only creation events. Fetchers that run at the same
    time must share one `merge_budget`. Raises `AddressFilterRequiredError` if there are ungated sources and
    no endpoint serves a topic scan. The events of the sources in `saved_mask` are not used as sentinels.
    A hidden cap that begins late is ruled out only for the blocks that `count_check` has confirmed.
    """

    def __init__(
        self,
        client: ChainClient,
        matcher: Matcher,
        source_mask: int,
        pending_discovery_mask: int,
        first_block: int,
        last_block: int,
        head_block: int,
        hint: FetchHint | None,
        *,
        creation_only: bool = False,
        merge_budget: MergeBudget | None = None,
        saved_mask: int = 0,
        count_check: CountCheck | None = None,
    ) -> None:
        self.last_block = last_block
        self.discovery_gain = 0.0
        self.needs_split = False
        self._excess_scan_calls = 0.0
        self._counted_block = first_block - 1
        """The last block that `_excess_scan_calls` includes."""
        self._client = client
        self._count_check = count_check
        self._matcher = matcher
        self._pending_discovery_mask = pending_discovery_mask & source_mask
        self._creation_only = creation_only
        self._saved_topics = {
            event.topic0
            for index, source in enumerate(matcher.definition.sources)
            if saved_mask >> index & 1
            for event in source.events
        }
        self._next_block = first_block
        self._head_block = head_block
        hint = hint or FetchHint()
        self._initial_limits = hint.limits
        self._reservation = MergeReservation(
            merge_budget or MergeBudget(), matcher.definition.key, first_block
        )
        self._planner = Planner(
            matcher,
            source_mask,
            pending_discovery_mask,
            last_block,
            hint.statistics,
            creation_only,
            self._reservation,
            saved_mask,
        )
        self._runner: PlanRunner | None = None
        # Other tasks fetch the other sources of these blocks, so all start at the same endpoint.
        has_all_sources = source_mask + 1 == 1 << len(matcher.definition.sources)
        self._numbering = Numbering(1, None if has_all_sources or creation_only else 0)
        self._hints = HintHistory()
        self._needs_addresses = False
        self._range_count = 0
        self._recent_log_count = self._recent_block_count = 0.0
        self._stall_timeout = STALL_TIMEOUT
        self._plan = self._planner.choose_first_plan(last_block - first_block + 1, self._get_limits())

    def __aiter__(self) -> AsyncGenerator[FetchedRange, None]:
        return self._fetch_ranges()

    @property
    def remaining_calls(self) -> float:
        if self._next_block > self.last_block:
            return 0.0
        return self._planner.estimate_calls(
            self._plan, self.last_block - self.scanned_block, self._get_limits()
        )

    @property
    def scanned_block(self) -> int:
        return self._runner.get_scanned_block() if self._runner else self._next_block - 1

    @property
    def hint(self) -> FetchHint:
        return self._planner.build_hint(self._plan, self._get_limits())

    @property
    def has_measured(self) -> bool:
        return self._range_count > 0 and not self._planner.meter.lacks_false_positive_ratios

    def record_matches(self, logs: LogBatch, masks: NDArray[np.uint64]) -> None:
        had_measured = self.has_measured
        self._planner.meter.record_ungated_false_positives(logs, masks)
        if not had_measured:
            self._update_gains()

    def split(self, is_forced: bool = False) -> tuple[int, int] | None:
        """A task that is too short to split lets more of its filters send queries at the same time."""
        fetched_block = self.scanned_block + 1
        if (is_forced or self.needs_split) and self._runner is not None:
            fetched_block = self._runner.get_complete_block() + 1
        self.needs_split = False
        middle = (fetched_block + self.last_block) // 2
        is_long_enough = self.remaining_calls >= MIN_SPLIT_CALLS_PER_FILTER * max(1, self._plan.filter_count)
        if not (is_long_enough or is_forced) or not fetched_block <= middle < self.last_block:
            if self._runner is not None:
                self._runner.concurrent_share = 1.0
            return None
        upper_half = (middle + 1, self.last_block)
        self.last_block = middle
        self._planner.lower_last_block(middle)
        return upper_half

    async def _fetch_ranges(self) -> AsyncGenerator[FetchedRange, None]:
        with self._reservation, StallTracker(self._client.report_stall) as stall:
            while self._next_block <= self.last_block:
                try:
                    async with aclosing(self._run_plan()) as ranges:
                        async for fetched in ranges:
                            stall.reset()
                            yield fetched
                            del fetched  # Free its logs during the next request.
                except FilterRefusedError as error:
                    if error.needs_addresses and self._pending_discovery_mask:
                        raise AddressFilterRequiredError(
                            f"blocks from {self._next_block} can only be fetched by address, "
                            "and their children are not known yet"
                        ) from None
                    self._needs_addresses |= error.needs_addresses
                except NumberingChangedError:
                    continue
                except MemoryContentionError:
                    self._stall_timeout *= 2  # The provider may only be slow.
                except SpillError as error:
                    logger.warning("Requesting smaller responses, since spilling to disk failed: %s", error)
                    self._planner.may_spill = False
                except InvalidResponseError as error:
                    logger.warning("Fetching from block %d again: %s", self._next_block, error)
                    endpoint = self._client.chain.endpoints[0]
                    stall.record_failure(endpoint, self._next_block, self.last_block, str(error))
                    await wait_before_retry(stall.failure_count)
                else:
                    continue
                self._plan = self._choose_plan()

    async def _run_plan(self) -> AsyncGenerator[FetchedRange, None]:
        """Yield ranges until the task ends or needs another plan."""
        plan = self._plan
        self._numbering = Numbering(plan.filter_count, self._numbering.endpoint_index)
        runner = self._runner = PlanRunner(
            plan,
            self._planner,
            self._reservation,
            self._numbering,
            self._next_block,
            lambda: self.last_block,
            self._get_limits,
            self._create_stream,
        )
        try:
            while self._next_block <= self.last_block and self._plan is plan:
                complete_block = await runner.advance_filters(self._stall_timeout)
                self._limit_excess_scan(complete_block)
                for last_block in runner.choose_range_ends(complete_block):
                    yield await self._finish_range(*runner.merge_logs(last_block))
        finally:
            self._runner = None
            await runner.aclose()

    def _limit_excess_scan(self, complete_block: int) -> None:
        """End at `complete_block` if false positives have long cost more calls than a discovery pass."""
        if not (
            self._pending_discovery_mask and self.has_measured and (max_range := self._get_limits().max_range)
        ):
            return
        excess_per_block = self.discovery_gain - 1 / max_range
        block_count, self._counted_block = complete_block - self._counted_block, complete_block
        self._excess_scan_calls = max(0.0, self._excess_scan_calls + excess_per_block * block_count)
        remaining_excess = excess_per_block * (self.last_block - complete_block)
        if min(self._excess_scan_calls, remaining_excess) > MAX_EXCESS_SCAN_CALLS:
            self.last_block = complete_block

    def _update_gains(self) -> None:
        if self.has_measured and not self._creation_only and (limits := self._get_limits()).max_range:
            self.discovery_gain = self._planner.estimate_discovery_gain(self.last_block, limits)
            split_gain = self._planner.estimate_split_gain(self._next_block, self.last_block, limits)
            self.needs_split = split_gain > MIN_SPLIT_CALLS_PER_FILTER * (self._plan.filter_count + 1)

    def _create_stream(self, group: Group, log_filter: LogFilter, sizer: RangeSizer) -> FilterStream:
        start_block = min(source.start_block for source in self._matcher.definition.sources)
        return FilterStream(
            self._client,
            log_filter,
            SentinelEvents(
                log_filter, self._planner.statistics.sentinel_events, self._get_limits(), self._saved_topics
            ),
            sizer,
            self._numbering,
            self._next_block,
            TaskBounds(
                start_block,
                lambda: self.last_block,
                self._head_block,
                self._get_window_bytes,
                self._creation_only,
                self._hints,
            ),
            is_scan_avoidable=self._pending_discovery_mask != 0 or group.address_count > 0,
            count_check=self._count_check,
        )

    def _get_window_bytes(self, limits: EndpointLimits) -> int:
        """A plan is reviewed only between ranges, so one that may prove too costly reads no window."""
        if self._plan.has_optional_filters or (self._plan.filter_count > 1 and not self._range_count):
            return 0
        return self._reservation.get_window_bytes(limits.has_rate_limit) // self._plan.filter_count

    async def _finish_range(self, logs: LogBatch, last_block: int) -> FetchedRange:
        first_block = self._next_block
        self._planner.meter.record_range(logs, last_block - first_block + 1)
        self._record_density(len(logs), last_block - first_block + 1)
        self._next_block = last_block + 1
        self._range_count += 1
        # Under a range cap, optional filters multiply the calls as soon as the logs are sparse.
        is_costly = self._plan.has_optional_filters and self._get_limits().max_range is not None
        if is_costly or self._range_count < REPLAN_INTERVAL or self._range_count % REPLAN_INTERVAL == 0:
            self._review_plan()
            self._update_gains()
        has_hash = len(logs) and logs.block_number[-1] == last_block
        return FetchedRange(
            logs, first_block, last_block, logs.block_hash[-1].tobytes() if has_hash else None
        )

    def _record_density(self, log_count: int, block_count: int) -> None:
        decay = math.exp(-block_count / MEAN_DENSITY_RANGE_COUNT / (self._get_limits().max_range or math.inf))
        self._recent_log_count = decay * self._recent_log_count + log_count
        self._recent_block_count = decay * self._recent_block_count + block_count

    def _is_burst(self, other_plan: Plan) -> bool:
        """Whether only the last ranges suggest `other_plan`. A change and its reversal discard a window."""
        limits = self._get_limits()
        if not (limits.has_rate_limit and limits.max_range) or self._plan.has_optional_filters:
            return False
        range_calls = (
            self._recent_log_count / self._recent_block_count * limits.max_range / limits.max_results
        )
        return other_plan.has_optional_filters and range_calls < other_plan.filter_count

    def _get_limits(self) -> EndpointLimits:
        """Combine the endpoints' limits: the filters must fit every endpoint, the ranges only one."""
        known = list(self._client.limits.values()) or [self._initial_limits]
        if len(known) == 1 and not self._needs_addresses:
            return known[0]
        return msgspec.structs.replace(
            max(known, key=lambda limits: limits.max_range or 1 << 62),
            max_addresses=min(limits.max_addresses for limits in known),
            max_topics=min(limits.max_topics for limits in known),
            requires_address=self._needs_addresses or any(limits.requires_address for limits in known),
        )

    def _choose_plan(self) -> Plan:
        return self._planner.choose_plan(self.last_block - self._next_block + 1, self._get_limits())

    def _estimate_calls(self, plan: Plan) -> float:
        return self._planner.estimate_calls(plan, self.last_block - self._next_block + 1, self._get_limits())

    def _review_plan(self) -> None:
        plan, other_plan = self._plan, self._choose_plan()
        response_bytes = self._get_limits().max_results * TYPICAL_LOG_BYTES
        fair_response_count = self._reservation.get_fair_bytes() // response_bytes
        is_over_share = plan.has_optional_filters and plan.response_count >= 2 * fair_response_count
        # The filters of the current plan have already fetched about one response each.
        remaining_calls = self._estimate_calls(plan) - plan.filter_count + 1
        # A change discards what they have fetched ahead, and starts from guessed densities.
        other_calls = self._estimate_calls(other_plan) + plan.filter_count - 1
        are_tiered = all(any(group.has_tiers for group in item.groups) for item in (plan, other_plan))
        gain = TIERED_REPLAN_GAIN if are_tiered and self._get_limits().has_rate_limit else REPLAN_GAIN
        if is_over_share or (other_calls < gain * remaining_calls and not self._is_burst(other_plan)):
            self._plan = other_plan
