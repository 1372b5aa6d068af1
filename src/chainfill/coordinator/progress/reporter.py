"""Keeps a chain's progress estimate current, and samples the density of the blocks ahead for it."""

import asyncio
import contextlib
import time
from collections.abc import Callable

import msgspec
import numpy as np

from chainfill.coordinator.progress.estimator import (
    MIN_WINDOW_SECONDS,
    WINDOW_SHARE,
    BackfillEstimator,
    CallLimits,
    Estimate,
    RateMeter,
)
from chainfill.coordinator.scheduling.scheduler import Scheduler
from chainfill.ingest.admission.reader import WitnessReader
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.coverage import select_sources
from chainfill.metastore.manifest import RecordKind
from chainfill.metastore.progress import ChainProgress
from chainfill.model.config.model import MAX_BLOCK
from chainfill.protocol import Task, TaskStatus
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.errors import RpcError
from chainfill.rpc.log_filter import build_head_filter
from chainfill.storage.child_index import ChildIndex

ESTIMATED_LEASES_PER_SECOND = 400
"""An estimate visits every lease and gap, so a large cluster gets fewer of them."""
SAMPLE_DELAY_SECONDS = 3.0
"""A shorter backfill needs no estimate."""
MIN_SAMPLE_COUNT = 8
MAX_SAMPLE_COUNT = 256
SAMPLE_SHARE = 0.01
"""Of the responses that all events would fill."""
SAMPLE_LOG_COUNT = 100
LAST_COMMIT_SECONDS = 0.5
MAX_RATE_WINDOW_SECONDS = 120.0
MIN_ESTIMATED_SECONDS = 2.0
MIN_LAG_BLOCKS = 64
"""A follower that is closer to the head gets no estimate, whose start visits every record."""


class ProgressReporter:
    def __init__(
        self,
        state: ChainState,
        scheduler: Scheduler,
        children: ChildIndex,
        client: ChainClient,
        permits: LocalPermitSource,
    ) -> None:
        self.saved_events = RateMeter()
        self._fetched_events = RateMeter()
        self.get_assurance_warning: Callable[[], str | None] = lambda: None
        self.on_status: Callable[[Task, TaskStatus, TaskStatus], None] = lambda *_: None
        """Gets a task, its previous status and its new one."""
        self._name = client.chain.definition.name
        self._state = state
        self._leases = scheduler.leases
        self._children = children
        self._client = client
        self._permits = permits
        self._estimator: BackfillEstimator | None = None
        self._estimate = Estimate()
        self._next_estimate_time = 0.0
        self._idle_time = time.monotonic()
        """When the backfill last had no work."""
        self._sampled_log_count = self._sampled_row_count = 1

    async def run(self) -> None:
        sample_count = 0
        while sample_count < MAX_SAMPLE_COUNT:
            estimator = self._estimator
            if estimator and (gap := self._choose_gap(estimator, sample_count)):
                sample_count += 1
                with contextlib.suppress(RpcError):
                    await self._sample_density(estimator, gap)
            else:
                await asyncio.sleep(0.5)

    def record_status(self, status: TaskStatus) -> None:
        """Call before the scheduler takes `status`."""
        self._children.topic_counts.add_masks(status.topic_counts)
        lease = self._leases[status.task_id]
        if estimator := self._estimator or self._update_estimator():
            estimator.record_status(lease.task, lease.status, status)
        if lease.task.event_mask and not lease.task.replaces:
            self._fetched_events.total += status.row_count - lease.status.row_count
        self.on_status(lease.task, lease.status, status)

    def get_progress(self) -> ChainProgress:
        now, leases = time.monotonic(), self._leases.values()
        if (estimator := self._update_estimator()) is None:
            self._estimate = Estimate()
        elif now >= self._next_estimate_time or not leases:
            self._next_estimate_time = now + len(leases) / ESTIMATED_LEASES_PER_SECOND
            self._estimate = estimator.estimate_progress(now, leases, self._get_limits())
        if self._estimate.saved_fraction is None:
            self._idle_time = now
        tasks = (lease.task for lease in leases if lease.task.event_mask)
        definition, seconds = self._state.query_definition, self._estimate.seconds_left
        return ChainProgress(
            in_flight_ranges=sorted((task.first_block, task.last_block) for task in tasks),
            task_count=len(leases),
            events_per_second=self._measure_event_rate(now),
            estimated_seconds_left=None
            if seconds is None or self._state.stall_reason
            else seconds + LAST_COMMIT_SECONDS,
            endpoints=msgspec.to_builtins(self._permits.describe_endpoints(self._name)),
            saved_fraction=self._estimate.saved_fraction,
            assurance_warning=self.get_assurance_warning(),
            saved_event_count=self._state.get_snapshot(definition).saved_event_count if definition else 0,
        )

    def _update_estimator(self) -> BackfillEstimator | None:
        """There is one from when the newest definition is far behind until it has reached the head."""
        state = self._state
        if not state.definitions or state.backfill_end_block is None:
            return None
        definition, report = state.definitions[-1], state.head_report
        watermark, end_block = state.get_watermark(definition) or 0, definition.end_block or MAX_BLOCK
        head_block = min(report.head_block if report else MAX_BLOCK, end_block)
        # The watermark of a fast chain may always trail by some blocks.
        is_near = head_block - watermark <= MIN_LAG_BLOCKS and watermark >= state.backfill_end_block
        is_done = watermark >= head_block - 1 or (
            is_near and (self._estimate.seconds_left or 0) < MIN_ESTIMATED_SECONDS
        )
        if is_done or (self._estimator and self._estimator.definition.version != definition.version):
            self._estimator = None
        elif self._estimator is None and (
            watermark < min(state.backfill_end_block, end_block) or head_block - watermark > MIN_LAG_BLOCKS
        ):
            self._estimator = BackfillEstimator(state)
        return self._estimator

    def _measure_event_rate(self, now: float) -> float:
        """A backfill saves rarely under a rate limit, and its fetch takes turns with its recheck."""
        window = min(max(MIN_WINDOW_SECONDS, WINDOW_SHARE * (now - self._idle_time)), MAX_RATE_WINDOW_SECONDS)
        fetched_rate = self._fetched_events.measure_rate(now, window)
        saved_rate = self.saved_events.measure_rate(now)
        is_fetching = any(lease.task.event_mask for lease in self._leases.values())
        return 0.0 if self._state.stall_reason else fetched_rate if is_fetching else saved_rate

    def _get_limits(self) -> CallLimits:
        endpoints = self._permits.describe_endpoints(self._name)
        return CallLimits(
            self._permits.get_range_cap(self._name),
            max(item.limits.max_results for item in endpoints),
            len(endpoints),
            max(item.requests_per_second for item in endpoints),
            all(item.limits.has_rate_limit for item in endpoints),
        )

    def _choose_gap(self, estimator: BackfillEstimator, sample_count: int) -> range | None:
        """Return the blocks in whose middle the next sample is due, if one is."""
        if not self._estimate.seconds_left or time.monotonic() - self._idle_time < SAMPLE_DELAY_SECONDS:
            return None
        profile = estimator.profiles[RecordKind.EVENTS]
        response_count = (
            float(profile.estimate_densities() @ np.diff(profile.edges)) / self._get_limits().max_results
        )
        if sample_count >= max(MIN_SAMPLE_COUNT, SAMPLE_SHARE * response_count):
            return None
        gap = profile.find_widest_gap()
        # While discovery is on its way there, the logs of other contracts would count as the children's.
        frontier = self._children.coverage.get_frontier(estimator.definition, -1)
        is_discovering = frontier < gap.stop - len(gap) // 4 - 1 and any(
            lease.task.child_mask and not lease.task.event_mask for lease in self._leases.values()
        )
        return None if is_discovering else gap

    async def _sample_density(self, estimator: BackfillEstimator, gap: range) -> None:
        """Raises `RpcError`. No answer depends on a sample, so it is not checked for completeness."""
        definition, profile = estimator.definition, estimator.profiles[RecordKind.EVENTS]
        endpoints = self._permits.describe_endpoints(self._name)
        index = max(
            range(len(endpoints)), key=lambda item: (endpoints[item].is_healthy, endpoints[item].call_count)
        )
        client = self._client.select_endpoint(index, priority=0)
        client.limits = endpoints[index].limits
        blocks = gap[len(gap) // 2 :]
        source_mask = sum(
            1 << bit
            for bit, source in enumerate(definition.sources)
            if self._state.coverage.get_prefix_end(RecordKind.EVENTS, source) < blocks.start
        )
        if not source_mask:
            return
        log_density = profile.estimate_densities().mean() * self._sampled_log_count / self._sampled_row_count
        width = int(SAMPLE_LOG_COUNT / max(log_density, 4 * SAMPLE_LOG_COUNT / len(blocks))) + 1
        log_filter = build_head_filter(select_sources(definition, source_mask))
        blocks, logs = await WitnessReader(client, log_filter).read_window(blocks[:width], log_filter)
        if logs is not None:
            matcher = self._children.create_matcher(definition)
            has_children = self._children.coverage.get_frontier(definition, source_mask) >= blocks[-1]
            row_count = int(
                np.count_nonzero((matcher.match if has_children else matcher.match_events)(logs, source_mask))
            )
            profile.add_rows(blocks.start, blocks[-1], row_count)
            self._sampled_log_count += len(logs)
            self._sampled_row_count += row_count
