"""Runs the stages of a chain's head: polls, links, reads and commits. None waits for a call of another."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Coroutine
from typing import Any

from msgspec.structs import replace

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.head.ancestor_fetcher import AncestorFetcher
from chainfill.coordinator.head.appender import BlockAppender
from chainfill.coordinator.head.endpoint_reader import EndpointReader
from chainfill.coordinator.head.follower import HeadFollower, get_end_block
from chainfill.coordinator.head.fork_choice import ForkChoice
from chainfill.coordinator.head.indexer import BlockIndexer
from chainfill.coordinator.head.link_planner import HEDGE_SECONDS, LinkPlanner, LinkRound
from chainfill.coordinator.head.linker import Linker
from chainfill.coordinator.head.poll_schedule import (
    MAX_LIVE_POLL_SECONDS,
    MIN_BACKFILL_POLL_SECONDS,
    PollPace,
    get_backfill_interval,
)
from chainfill.coordinator.head.poller import EndpointPoller
from chainfill.coordinator.head.read_planner import MAX_RETRY_SECONDS, RETRY_SECONDS, WINDOW_READ_COUNT
from chainfill.coordinator.head.reset_schedule import ResetSchedule
from chainfill.coordinator.head.shown_heads import HeadSource, Poll
from chainfill.coordinator.head.stall_monitor import StallMonitor
from chainfill.coordinator.record_checks.network_guard import NetworkGuard
from chainfill.coordinator.record_checks.record_verifier import RecordVerifier
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import DiscardFetches, RecordKind
from chainfill.metastore.operations import Operation
from chainfill.metastore.preconditions.branch import WRONG_NETWORK_ADVICE, is_deep_reorg
from chainfill.metastore.replica import ChainReplica
from chainfill.model.config.model import MAX_BLOCK, ChainConfig, ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import BlockHeader, ChainClient, RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.observations import ReportedHead
from chainfill.rpc.errors import RpcError
from chainfill.storage import BlobStore
from chainfill.storage.child_index import ChildIndex

logger = logging.getLogger(__name__)

IDLE_POLL_SECONDS = 2.0
BACKLOG_CHECK_SECONDS = 0.1
RATE_CHECK_SECONDS = 2.0
RATE_TEST_SECONDS = 20.0
"""After a lasting refusal of `latest`. A rate that is still too low makes it readable now and then."""
NEAR_HEAD_BLOCKS = 1_024
MIN_LOOKAHEAD_BLOCKS = 1_024
"""The headers of a catch-up run this far ahead of its logs, since only links to the head confirm blocks."""
REPORT_DELAY_SECONDS = 0.5
"""How long a report waits for the entry that appends the new blocks."""
MAX_ENTRY_AGE_SECONDS = 1.0
"""Readers date a poll by the entry before it, so a poll after a longer pause starts with an entry."""
MAX_UNPACED_SECONDS = 0.005
PAUSE_FACTOR = 4
MAX_PAUSE_SECONDS = 0.5
"""A longer update is followed by a pause, so that the responses of a conflict share one choice."""


class HeadDriver:
    def __init__(
        self,
        chain: ChainConfig,
        replica: ChainReplica,
        committer: Committer,
        children: ChildIndex,
        blobs: BlobStore,
        transport: RpcTransport,
        permits: LocalPermitSource,
        has_backlog: Callable[[], bool],
        are_calls_cheap: Callable[[], bool] = lambda: False,
        pace: PollPace | None = None,
    ) -> None:
        self._pace = pace or PollPace()
        state: ChainState = replica.state
        self._name, self._replica, self._state, self._committer = (
            chain.definition.name,
            replica,
            state,
            committer,
        )
        self._permits, self._has_scheduler_backlog, self._are_calls_cheap = (
            permits,
            has_backlog,
            are_calls_cheap,
        )
        client = self._client = ChainClient(chain, transport, permits)
        guard = self.network_guard = NetworkGuard(
            state, client, permits, lambda: committer.commit(lambda: [DiscardFetches()]), self._has_spare_rate
        )
        self.record_verifier = RecordVerifier(state, client, guard)
        follower = self._follower = HeadFollower(
            state, [item.label for item in chain.endpoints], time.monotonic()
        )
        self.indexer = BlockIndexer(replica, committer, client, children, blobs, follower.sources)
        self.get_assurance_warning = self.indexer.get_assurance_warning
        self._readers = [
            EndpointReader(state, client, item, follower.sources, blobs, children)
            for item in follower.sources
        ]
        self._linker = Linker(state, follower.tree, follower.sources, self._readers)
        self._link_planner = LinkPlanner(state, follower)
        self._appender = BlockAppender(
            replica,
            committer,
            blobs,
            follower,
            self._linker,
            self.indexer,
            self._readers,
            self._wake_stages,
        )
        self._pollers = [
            EndpointPoller(state, follower, client, guard, self, index)
            for index in range(len(chain.endpoints))
        ]
        client.set_head_listener(lambda index, *arguments: self._pollers[index].record_head(*arguments))
        permits.head_listeners[self._name] = self._record_reported_head
        self._group = asyncio.TaskGroup()
        self._resets = ResetSchedule()
        self._has_update, self._has_step, self._has_report = asyncio.Event(), asyncio.Event(), asyncio.Event()
        schedules = [poller.schedule for poller in self._pollers]
        self._stalls = StallMonitor(state, follower, schedules, time.monotonic())
        self._linked_block = -1
        """The highest block to which links from the tip have led, which a reset does not lower."""
        self._entry_time = self._poll_request_time = self._rate_time = -math.inf
        self._update_time = math.inf
        self._has_subscriptions = self._has_finality_warning = False

    async def run(self) -> None:
        with contextlib.closing(self._appender):
            async with self._group as group:
                group.create_task(self.network_guard.run())
                group.create_task(self.record_verifier.run())
                group.create_task(self.indexer.run())
                group.create_task(AncestorFetcher(self._replica, self._committer, self._client).run())
                group.create_task(self._run_steps())
                group.create_task(self._run_reports())
                await self._run_updates()

    def request_poll(self) -> None:
        """A worker has seen something that the stored branch may explain."""
        self._poll_request_time = time.monotonic()

    def request_update(self) -> None:
        self._follower.has_changed = True
        self._wake_stages()

    def _wake_stages(self) -> None:
        self._has_update.set()

    def record_error(self, error: RpcError) -> None:
        self._stalls.record_error(f"cannot follow the head: {error}", time.monotonic())

    def record_recovery(self, source: HeadSource) -> None:
        for poller in self._pollers:
            poller.retry_after_outage(source)

    def has_header(self, number: int) -> bool:
        return self._follower.tree.has_number(number)

    def has_rejected_branch(self) -> bool:
        """Whether an endpoint shows blocks that contradict the stored ones."""
        choice = self._follower.choice
        return bool(choice.reason) or any(head is head.source.last_head for head, _ in choice.forks)

    def get_rollback_obstacle(self) -> str | None:
        """Return what a rollback waits for, such as `accept-reorg`. No other reason may hide it."""
        reason = self._describe_follower_stall()
        if reason and "accept-reorg" in reason:
            return reason
        return self._stalls.describe_waiting_rollback(time.monotonic())

    def get_stall_reason(self) -> str | None:
        refusal = self._stalls.describe_refusal(time.monotonic())
        return self._describe_follower_stall() or self.indexer.rechecker.get_stall_reason() or refusal

    def _describe_follower_stall(self) -> str | None:
        return self._stalls.describe_stall(self.network_guard.get_stall_reason(), time.monotonic())

    async def fetch_stored_logs(
        self, definition: ChainDefinition, first_block: int, last_block: int
    ) -> LogBatch:
        return (await self.indexer.stored_blocks.fetch_logs(definition, first_block, last_block)).logs

    async def start_poll(self) -> Poll:
        has_readers = self._follower.is_following or self._needs_confirmation()
        if has_readers and time.monotonic() - self._entry_time > MAX_ENTRY_AGE_SECONDS:
            self._entry_time = time.monotonic()
            state = self._state
            await self._committer.commit(
                lambda: [replace(report, confirmed_block=None) for report in [state.head_report] if report]
            )
        return Poll(time.monotonic(), self._state.sequence)

    async def check_head(self, endpoint_index: int, head: BlockHeader) -> None:
        await self._linker.links.check_last_link(self._readers[endpoint_index], head)

    def _record_reported_head(self, endpoint_index: int, head: ReportedHead) -> None:
        """During a backfill, linking every head that a worker sees would take calls from it."""
        poller, header = (
            self._pollers[endpoint_index],
            BlockHeader(head.number, head.hash, head.parent_hash, head.timestamp),
        )
        is_read = self._follower.is_following or head.number <= (self._state.tip or head).number
        if poller.is_identified and is_read and head.hash != self._state.get_block_hash(head.number):
            self._follower.tree.add_link(header)
            poller.source.record_reported_head(header, time.monotonic())
            self.request_update()

    async def _run_updates(self) -> None:
        while True:
            self._has_update.clear()
            now = time.monotonic()
            self._update_time = math.inf
            self._start_polls(now)
            self._start_work(now)
            # Each decision makes its own choice, so a pause only delays decisions.
            if (seconds := time.monotonic() - now) > MAX_UNPACED_SECONDS:
                await asyncio.sleep(min(PAUSE_FACTOR * seconds, MAX_PAUSE_SECONDS))
            # A backfill ends without an event, and only a poll is due before.
            while not self._has_update.is_set() and (now := time.monotonic()) < self._update_time:
                is_backfilling = not self._follower.is_following and not self._has_reached_end()
                seconds = min(self._update_time - now, BACKLOG_CHECK_SECONDS if is_backfilling else math.inf)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(seconds):
                        await self._has_update.wait()
                if is_backfilling:
                    self._start_polls(time.monotonic())

    def _has_reached_end(self) -> bool:
        return get_end_block(*self._state.definitions) <= (self._state.backfill_end_block or -1)

    def _start_task(self, coroutine: Coroutine[Any, Any, Any]) -> None:
        self._group.create_task(coroutine).add_done_callback(lambda _: self.request_update())

    def _start_polls(self, now: float) -> None:
        follower, state = self._follower, self._state
        if now - self._rate_time > RATE_CHECK_SECONDS or not follower.is_following:
            self._update_mode(now)
        for poller in self._pollers:
            schedule, rate = poller.schedule, poller.source.rate
            may_overlap = follower.is_following and not poller.source.is_sampling
            poll_time = schedule.get_next_time(self._get_poll_interval(poller, now), may_overlap, rate)
            is_starting = state.tip is None or follower.is_base_disputed
            is_due = now >= poll_time and (
                is_starting or schedule.is_finality_due(follower.is_following, rate, now)
            )
            if (is_due or follower.finality.is_requested) and schedule.finality_time < math.inf:
                schedule.finality_time = math.inf
                self._start_task(poller.check_finality())
            if now >= poll_time:
                schedule.start_poll(now)
                self._start_task(self._poll_head(poller))
                poll_time = schedule.get_next_time(self._get_poll_interval(poller, now), may_overlap, rate)
            check_seconds = min(poller.update_silence(), IDLE_POLL_SECONDS)
            self._update_time = min(self._update_time, poll_time, now + check_seconds)

    async def _poll_head(self, poller: EndpointPoller) -> None:
        try:
            await poller.poll_head()
        finally:
            poller.schedule.pending_count -= 1

    def _update_mode(self, now: float) -> None:
        follower, definition = self._follower, self._state.definition
        if now - self._rate_time > RATE_CHECK_SECONDS:
            self._rate_time = now
            for poller, status in zip(
                self._pollers, self._permits.describe_endpoints(self._name), strict=True
            ):
                poller.set_rate(status.requests_per_second)
            if self._stalls.has_lasting_refusal(now):
                for limiter in self._permits.list_limiters(self._name):
                    limiter.shorten_period(asyncio.get_running_loop().time() + RATE_TEST_SECONDS)
        follower.is_base_disputed = self.network_guard.is_base_disputed()
        is_following = definition is not None and follower.can_index(definition)
        is_following = is_following and (follower.is_base_disputed or not self._has_backlog())
        if is_following and not follower.is_following:
            # The first catch-up must know which blocks are finalized, since those need no headers.
            follower.finality.request_check()
            self._stalls.record_start_of_following(now)
            for poller in self._pollers if not self._has_subscriptions else ():
                self._group.create_task(poller.receive_announcements())
            self._has_subscriptions = True
        follower.is_following = is_following

    def _start_work(self, now: float) -> None:
        follower = self._follower
        choice = follower.update_choice(now)
        if self._state.tip is None:
            heads = filter(None, (source.last_head for source in follower.sources))
            unchecked = [head for head in heads if head.first_time > head.source.identified_time]
        else:
            lookahead_count = max(
                MIN_LOOKAHEAD_BLOCKS, (WINDOW_READ_COUNT + 1) * self._appender.planner.block_count
            )
            for link_round in self._link_planner.start_rounds(lookahead_count, now):
                self._start_task(self._link_head(link_round))
                self._update_time = min(self._update_time, now + HEDGE_SECONDS)
            self._appender.start_reads(now)
            self._record_link_progress(choice, now)
            candidates = (*choice.line, *choice.forks, *choice.unlinked)
            unchecked = [item.head for item in candidates if follower.needs_chain_id(item)]
        for poller in self._pollers:
            source = poller.source
            times = [head.first_time for head in unchecked if head.source is source]
            if times and poller.start_id_check(max(times), now):
                self._start_task(poller.recheck_chain_id(now))
            if (burst_time := poller.get_burst_time(choice.absence_times.get(source), now)) <= now:
                self._start_task(poller.start_burst(now))
            else:
                self._update_time = min(self._update_time, burst_time)
            if poller.is_identified:
                self.network_guard.set_head_conflict(source.endpoint_index, self._describe_conflict(source))
        if choice.reason and not choice.may_roll_back:
            self._stalls.record_error(f"cannot confirm the head until a further block: {choice.reason}", now)
        self._has_step.set()
        self._has_report.set()

    def _describe_conflict(self, source: HeadSource) -> str | None:
        """The workers get no calls from an endpoint whose head is on another branch."""
        choice = self._follower.choice
        for head, branch in (*choice.forks, *choice.line * choice.is_leaving):
            # A fork above the base leaves the workers' blocks alone, unless it lasts beside another endpoint.
            is_outvoted = not choice.is_leaving and any(
                item.head.source.endpoint_index != source.endpoint_index for item in choice.line[:1]
            )
            if head is source.last_head and (
                is_outvoted or is_deep_reorg(self._state, branch.ancestor_block)
            ):
                is_too_deep = branch.ancestor_block < max(0, self._state.lowest_ancestor)
                if is_too_deep and choice.may_roll_back and self._stalls.error:
                    return self._stalls.error.rpartition(f"{source.label}: ")[2]
                return "it is on another branch" + f". {WRONG_NETWORK_ADVICE}" * is_too_deep
        return None

    async def _link_head(self, link_round: LinkRound) -> None:
        try:
            await self._linker.link_head(link_round)
        except RpcError as error:
            self._link_planner.finish_round(link_round, True, time.monotonic())
            if not link_round.item.head.is_gone:  # Otherwise a reorg explains the failure.
                source = link_round.item.head.source
                label = "the subscription of " * source.is_subscription + source.label
                self.record_error(error if source.label in str(error) else RpcError(f"{label}: {error}"))
                if self._is_behind():
                    self._record_failure()
        else:
            self._link_planner.finish_round(link_round, False, time.monotonic())
        if (seconds := link_round.retry_time - time.monotonic()) > 0:
            self.request_update()
            await asyncio.sleep(seconds)

    def _record_failure(self) -> None:
        """Whatever has caused the failures, no header or link outlasts them for long."""
        if self._resets.record_failure(now := time.monotonic()) and self._state.tip is not None:
            self._follower.discard_unstored_blocks(now)

    def _record_link_progress(self, choice: ForkChoice, now: float) -> None:
        """Under a rate limit, a catch-up fetches headers for long before its first commit."""
        branch = choice.line[0].branch if choice.line else None
        if branch and branch.gap and branch.linked_block > self._linked_block:
            self._linked_block = branch.linked_block
            self._resets.record_progress()
            self._stalls.record_progress(now)

    async def _run_steps(self) -> None:
        failure_count = 0
        while await self._has_step.wait():
            self._has_step.clear()
            report = self._state.head_report
            try:
                if not await self._appender.run_step():
                    continue
                self._record_entry(self._state.head_report is not report, has_progressed=True)
                self._resets.record_progress()
                failure_count = 0
            except RpcError as error:
                self.record_error(error)
                self._link_planner.doubts_shortcut = True
                self._record_failure()
                self.request_update()
                failure_count += 1
                await asyncio.sleep(min(RETRY_SECONDS * failure_count, MAX_RETRY_SECONDS))
            self._wake_stages()

    async def _run_reports(self) -> None:
        follower, state, due_time = self._follower, self._state, math.inf

        def decide_operations() -> list[Operation]:
            follower.update_choice(time.monotonic())
            return follower.decide_dispute() + follower.decide_report({})

        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(None if due_time == math.inf else due_time - time.monotonic()):
                    await self._has_report.wait()
            self._has_report.clear()
            choice, now, confirmation = follower.choice, time.monotonic(), state.confirmation
            is_disputed = min(choice.first_disputed_block, state.first_disputed_block) < MAX_BLOCK
            is_new = (
                choice.lead
                and choice.poll
                and (
                    confirmation is None
                    or (confirmation.head_block, confirmation.after_sequence)
                    != (choice.lead.branch.number, choice.poll.after_sequence)
                )
            )
            if not (is_disputed or is_new or (choice.lead and follower.finality.is_due)):
                due_time = math.inf
                continue
            due_time = min(
                max(due_time, self._stalls.report_time + REPORT_DELAY_SECONDS), now + REPORT_DELAY_SECONDS
            )
            if not is_disputed and self._is_behind() and now < due_time:
                continue
            due_time, report = math.inf, state.head_report
            if await self._committer.commit(decide_operations):
                self._record_entry(state.head_report is not report, has_progressed=not self._is_behind())
                self._wake_stages()

    def _is_behind(self) -> bool:
        follower, state = self._follower, self._state
        items = [
            *filter(None, [follower.choice.lead]),
            *(i for i in follower.choice.unlinked if i.branch.missing),
        ]
        last_block = min(
            max((item.branch.number for item in items), default=0), get_end_block(*state.definitions)
        )
        return follower.is_following and last_block > state.blocks[-1].number

    def _record_entry(self, has_report: bool, has_progressed: bool) -> None:
        now = self._entry_time = time.monotonic()
        if has_report:
            self._stalls.record_report(now)
        if has_progressed:
            self._stalls.record_progress(now)
        warning = self._state.get_finality_warning()
        if warning and not self._has_finality_warning:
            logger.warning("Chain %s: %s", self._name, warning)
        self._has_finality_warning = warning is not None

    def _has_backlog(self) -> bool:
        """Nobody can read the head while lower blocks are missing, so it gets only unused calls."""
        definition, backfill_end_block = self._state.definition, self._state.backfill_end_block
        if self._has_scheduler_backlog():
            return True
        is_paced = self._permits.is_backfill_paced(self._name) or self._permits.get_waiting_count(self._name)
        # The first admission shows which queries omit logs, also from new blocks.
        states = self._permits.list_trust_states(self._name)
        is_admitted = any(item.admission.current.admitted_from is not None for item in states)
        if definition is None or backfill_end_block is None or (is_admitted and not is_paced):
            return False
        coverage = self._state.coverage
        return any(
            coverage.get_prefix_end(RecordKind.EVENTS, source) < backfill_end_block
            for source in definition.sources
        )

    def _has_spare_rate(self) -> bool:
        """Whether a check costs the backfill less than a delayed commit would."""
        is_busy = self._permits.is_backfill_paced(self._name) and self._has_scheduler_backlog()
        return self._are_calls_cheap() or not (is_busy or self._permits.get_waiting_count(self._name))

    def _get_saved_block(self) -> int:
        return (self._state.definition and self._state.get_saved_block(self._state.definition)) or 0

    def _needs_confirmation(self) -> bool:
        """Whether workers have saved readable blocks that are not finalized."""
        finalized_block = self._state.finalized_block or 0
        return (
            finalized_block < (self._state.backfill_end_block or 0)
            and finalized_block < self._get_saved_block()
        )

    def _get_poll_interval(self, poller: EndpointPoller, now: float) -> float:
        follower, schedule, tip = self._follower, poller.schedule, self._state.tip
        choice = follower.choice
        if tip is None or follower.is_following:
            is_ignored = not choice.reason and any(
                head is poller.source.last_head for head, _ in choice.forks
            )
            if is_ignored and not poller.source.is_gateway(now):
                return IDLE_POLL_SECONDS
            if choice.line and choice.line[0].branch.gap and schedule.latency < MAX_LIVE_POLL_SECONDS:
                return MAX_LIVE_POLL_SECONDS
            interval = schedule.get_live_interval(
                len(self._pollers), poller.has_announcements, choice.reason is not None
            )
            if poller.source in choice.awaited_sources:
                interval = min(interval, MAX_LIVE_POLL_SECONDS)
            return max(interval, self._pace.min_interval)
        if now < self._poll_request_time + IDLE_POLL_SECONDS:
            return MAX_LIVE_POLL_SECONDS
        is_urgent = schedule.has_failed or choice.reason or choice.lead is None or follower.is_base_disputed
        if is_urgent or self.has_rejected_branch() or not self._has_backlog() or self._needs_confirmation():
            return IDLE_POLL_SECONDS
        if self._has_scheduler_backlog() and tip.number - self._get_saved_block() > NEAR_HEAD_BLOCKS:
            return get_backfill_interval(poller.source.rate)
        return MIN_BACKFILL_POLL_SECONDS
