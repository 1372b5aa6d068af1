"""Polls a chain's endpoints and carries out the head follower's commands."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Sequence
from typing import Any

from chainfill.coordinator.committer import Committer
from chainfill.coordinator.head.ancestor_fetcher import AncestorFetcher
from chainfill.coordinator.head.commands import (
    CheckChainId,
    Command,
    Commit,
    FetchAncestors,
    FetchBranchHashes,
    FetchHeaders,
    FetchHeadersByHash,
    FindMatchingLog,
    IndexBlocks,
    MatchRow,
    Observation,
    ProbeBlock,
    ReadAcceptedHash,
    ReadLastRow,
    StartChainIdCheck,
    require_headers,
)
from chainfill.coordinator.head.finality import FinalityCheck
from chainfill.coordinator.head.follower import MAX_LIVE_BLOCKS_PER_STEP, HeadFollower
from chainfill.coordinator.head.hang_detection import wait_unless_hanging
from chainfill.coordinator.head.indexer import BlockIndexer, StaleDecisionError
from chainfill.coordinator.head.poll_schedule import (
    MAX_LIVE_POLL_SECONDS,
    MIN_BACKFILL_POLL_SECONDS,
    PollSchedule,
    get_backfill_interval,
)
from chainfill.coordinator.head.prefetcher import HeadPrefetcher
from chainfill.coordinator.head.rival_heads import CONTEST_SECONDS
from chainfill.coordinator.head.row_hashes import has_matching_log, is_row_of_header, read_last_row
from chainfill.coordinator.record_checks.network_guard import NetworkGuard
from chainfill.coordinator.record_checks.record_verifier import RecordVerifier
from chainfill.coordinator.record_prefixes import add_reorg_prefixes
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId, DiscardFetches, RecordKind, ReportHead
from chainfill.metastore.operations import Operation, Reorg
from chainfill.metastore.preconditions.branch import WRONG_NETWORK_ADVICE
from chainfill.metastore.replica import ChainReplica
from chainfill.model.config.model import MAX_BLOCK, ChainConfig, ChainDefinition
from chainfill.model.logs import LogBatch
from chainfill.rpc.anchored_calls import Anchor
from chainfill.rpc.client import BlockHeader, ChainClient, RpcTransport
from chainfill.rpc.endpoints.local_permits import LocalPermitSource
from chainfill.rpc.endpoints.permits import ReportedHead
from chainfill.rpc.errors import ChainIdMismatchError, RpcError, UnsupportedTagError
from chainfill.storage import BlobStore
from chainfill.storage.child_index import ChildIndex

logger = logging.getLogger(__name__)

IDLE_POLL_SECONDS = 2.0
POLL_ORDER_CHECK_SECONDS = 0.02
NEAR_HEAD_BLOCKS = 1_024
PROBE_COUNT = 8
THOROUGH_PROBE_ROUNDS = 4
SAMPLE_TIMEOUT_SECONDS = 1.0
"""After this time, a poll that has half of its samples does not wait for the others."""
ANCHOR_RETRY_DELAYS = (0.5, 1.0, 2.0, 4.0)
"""A gateway may answer `latest` from a node that is seconds ahead of those that serve blocks by number."""
STALL_SECONDS = 5.0
LIVE_SILENCE_SECONDS = 10.0
BACKFILL_SILENCE_SECONDS = 28.0
"""Without a head for this long the leader names the cause, just before the API servers would guess it."""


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
    ) -> None:
        self._chain = chain
        self._replica = replica
        self._state: ChainState = replica.state
        self._committer = committer
        self._children = children
        self._blobs = blobs
        self._permits = permits
        self._has_scheduler_backlog = has_backlog
        self._are_calls_cheap = are_calls_cheap
        self._client = ChainClient(chain, transport, permits)
        self._follower = HeadFollower(self._state, [endpoint.label for endpoint in chain.endpoints])
        self._client.set_head_listener(self._record_head)
        permits.head_listeners[chain.definition.name] = self._record_reported_head
        self.network_guard = NetworkGuard(
            self._state,
            self._client,
            permits,
            lambda: committer.commit(lambda: [DiscardFetches()]),
            self._has_spare_rate,
        )
        self.record_verifier = RecordVerifier(self._state, self._client, self.network_guard)
        self._lock = asyncio.Lock()
        self._last_error: str | None = None
        self._success_time = time.monotonic()
        self._report_time = time.monotonic()
        """Of the last step that has committed an endpoint's head."""
        self._poll_request_time = float("-inf")
        self.indexer = BlockIndexer(replica, committer, self._client, children, blobs)
        self.get_assurance_warning = self.indexer.get_assurance_warning
        self._prefetcher = HeadPrefetcher(self._state, self._client, self.indexer.fetch_logs)
        self._schedules = [PollSchedule() for _ in chain.endpoints]
        self._identified_endpoints: set[int] = set()
        """The indexes of those whose last reported chain id is the right one."""
        self._failed_id_checks: set[int] = set()
        """The indexes of the endpoints whose last check of the chain id got no answer."""
        self._chain_id_check: asyncio.Task[None] | None = None
        self._finality_checks: dict[int, tuple[int, FinalityCheck]] = {}
        """By endpoint, the branch epoch and the result of a check that the follower has not seen."""
        self._was_following = True
        self._has_finality_warning = False

    def request_poll(self) -> None:
        """A worker has seen something that the stored branch may explain."""
        self._poll_request_time = time.monotonic()

    def has_rejected_branch(self) -> bool:
        """Whether an endpoint shows blocks that contradict the stored ones."""
        return any(view.rejection_reason for view in self._follower.views)

    def get_stall_reason(self) -> str | None:
        is_failing = time.monotonic() - self._success_time > STALL_SECONDS
        reason = (self._last_error if is_failing else None) or self.network_guard.get_stall_reason()
        if reason is None and self._state.first_disputed_block < MAX_BLOCK:
            views = (view for view in self._follower.views if view.rejection_reason)
            causes = (f"{view.label}: {view.rejection_reason}" for view in views)
            return f"cannot follow the head: {next(causes, 'a node has shown other finalized blocks')}"
        return reason or self._explain_missing_heads()

    def _explain_missing_heads(self) -> str | None:
        """Return why no head has been reported for long, although no poll has failed."""
        now, tip = time.monotonic(), self._state.tip
        seconds = now - self._report_time
        if seconds <= (LIVE_SILENCE_SECONDS if self._was_following else BACKFILL_SILENCE_SECONDS):
            return None
        causes = []
        for view, schedule in zip(self._follower.views, self._schedules, strict=True):
            if schedule.pending_count and now - schedule.step_time > STALL_SECONDS:
                causes.append(f"the polls of {view.label} do not finish: it or the leader's link is slow")
            elif view.head is not None and tip is not None and view.head.number < tip.number:
                heights = f"block {view.head.number}, below the stored block {tip.number}"
                causes.append(f"the head of {view.label} has fallen to {heights}")
        return f"no head was reported for {seconds:.0f} s: {'; '.join(causes)}" if causes else None

    async def fetch_stored_logs(
        self, definition: ChainDefinition, first_block: int, last_block: int
    ) -> LogBatch:
        return (await self.indexer.stored_blocks.fetch_logs(definition, first_block, last_block)).logs

    async def run(self) -> None:
        with contextlib.closing(self._prefetcher):
            async with asyncio.TaskGroup() as group:
                for endpoint_index in range(len(self._chain.endpoints)):
                    group.create_task(self._start_polls(group, endpoint_index))
                group.create_task(self.network_guard.run())
                group.create_task(self.record_verifier.run())
                group.create_task(self.indexer.run())
                group.create_task(AncestorFetcher(self._replica, self._committer, self._client).run())

    def _has_backlog(self) -> bool:
        """Nobody can read the head while lower blocks are missing, so it gets only unused calls."""
        definition, backfill_end_block = self._state.definition, self._state.backfill_end_block
        if self._has_scheduler_backlog():
            return True
        name = self._chain.definition.name
        is_paced = self._permits.is_backfill_paced(name) or self._permits.get_waiting_count(name)
        if definition is None or backfill_end_block is None or not is_paced:
            return False
        coverage = self._state.coverage
        return any(
            coverage.get_prefix_end(RecordKind.EVENTS, source) < backfill_end_block
            for source in definition.sources
        )

    def _has_spare_rate(self) -> bool:
        """Whether a check costs the backfill less than a delayed commit would."""
        name = self._chain.definition.name
        is_busy = self._permits.is_backfill_paced(name) and self._has_scheduler_backlog()
        return self._are_calls_cheap() or not (is_busy or self._permits.get_waiting_count(name))

    def _is_following(self) -> bool:
        definition = self._state.definition
        if definition is None or not self._follower.can_index(definition):
            return False
        return self._follower.is_base_disputed or not self._has_backlog()

    def _has_unfinalized_rows(self) -> bool:
        state = self._state
        saved_block = state.get_saved_block(state.definition) if state.definition else None
        return (state.finalized_block or 0) < (saved_block or 0)

    def _needs_confirmation(self) -> bool:
        """Whether workers have saved readable blocks that are not finalized."""
        state = self._state
        return (state.finalized_block or 0) < (state.backfill_end_block or 0) and self._has_unfinalized_rows()

    def _get_poll_interval(self, endpoint_index: int) -> float:
        schedule = self._schedules[endpoint_index]
        view = self._follower.views[endpoint_index]
        if view.rejection_reason and time.monotonic() - (view.conflict_time or 0) > STALL_SECONDS:
            return IDLE_POLL_SECONDS
        if self._state.tip is None or self._is_following():
            return schedule.get_live_interval(len(self._schedules))
        has_conflict = view.conflict_time is not None
        if time.monotonic() < self._poll_request_time + IDLE_POLL_SECONDS:
            return MAX_LIVE_POLL_SECONDS
        is_urgent = schedule.failure_count or has_conflict or not self._has_backlog()
        has_confirmed = any(other.has_confirmed for other in self._schedules)
        is_urgent = is_urgent or not has_confirmed or self._needs_confirmation()
        if is_urgent or self._follower.is_base_disputed:
            return IDLE_POLL_SECONDS
        saved_block = self._state.get_saved_block(self._state.definition) if self._state.definition else None
        if self._has_scheduler_backlog() and self._state.tip.number - (saved_block or 0) > NEAR_HEAD_BLOCKS:
            return get_backfill_interval(self._get_rate(endpoint_index))
        return MIN_BACKFILL_POLL_SECONDS

    def _get_rate(self, endpoint_index: int) -> float:
        endpoints = self._permits.describe_endpoints(self._chain.definition.name)
        return endpoints[endpoint_index].requests_per_second

    async def _start_polls(self, group: asyncio.TaskGroup, endpoint_index: int) -> None:
        schedule = self._schedules[endpoint_index]
        has_finished = asyncio.Event()

        def finish_poll(_: object) -> None:
            schedule.pending_count -= 1
            has_finished.set()

        while True:
            is_following = self._is_following()
            interval, rate = self._get_poll_interval(endpoint_index), self._get_rate(endpoint_index)
            may_overlap = is_following and not self._needs_samples(endpoint_index)
            delay = schedule.get_next_time(interval, may_overlap, rate) - time.monotonic()
            if delay > 0:
                if schedule.has_succeeded and not (is_following or schedule.pending_count):
                    self._success_time = time.monotonic()  # This interval may exceed `STALL_SECONDS`.
                has_finished.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(min(delay, 0.1)):
                        await has_finished.wait()
                continue
            schedule.start_time = time.monotonic()
            schedule.pending_count += 1
            finality_task = None
            # The first catch-up must know which blocks are finalized, since those need no headers.
            is_resuming = is_following and not self._was_following
            is_starting = self._state.tip is None or self._follower.finality.is_undecided(endpoint_index)
            self._follower.is_base_disputed = self.network_guard.is_base_disputed()
            is_due = self._follower.is_base_disputed or schedule.is_finality_due(is_following, rate)
            if is_starting or is_resuming or is_due:
                schedule.finality_time = math.inf
                finality_task = group.create_task(self._check_finality(endpoint_index, schedule.start_time))
            # A live poll does not wait for the check, since the next one can take the result.
            is_live = is_following and not is_resuming
            poll = self._poll_head(endpoint_index, schedule.start_time, None if is_live else finality_task)
            group.create_task(poll).add_done_callback(finish_poll)

    async def _check_finality(self, endpoint_index: int, start_time: float) -> None:
        epoch, check = self._state.branch_epoch, FinalityCheck(None)
        try:
            if self._state.definitions[-1].finality_depth is None:
                check = FinalityCheck(await self._client.get_finalized_tag(endpoint_index))
        except RpcError as error:
            check = FinalityCheck(None, isinstance(error, UnsupportedTagError))
        self._finality_checks[endpoint_index] = epoch, check
        self._schedules[endpoint_index].finality_time = start_time

    async def _poll_head(
        self, endpoint_index: int, start_time: float, finality_task: asyncio.Task[None] | None
    ) -> None:
        schedule = self._schedules[endpoint_index]
        is_overlapping = schedule.pending_count > 1 and schedule.sequence == self._state.sequence
        is_infrequent = schedule.block_timer.is_slow if self._is_following() else self._needs_confirmation()
        if is_overlapping or is_infrequent:
            await self._committer.commit(self._repeat_head_report)
        sequence, epoch = self._state.sequence, self._state.branch_epoch
        schedule.sequence = sequence
        # A check that ends later may show the finality of a branch that has replaced this poll's.
        check = self._finality_checks.get(endpoint_index)
        head = await self._fetch_head(endpoint_index)
        samples = [] if head is None else await self._sample_heads(head, endpoint_index)
        head = max(samples, key=lambda header: header.number, default=head)
        if head is not None:
            schedule.block_timer.record_head(head.number, start_time)
            previous = self._follower.views[endpoint_index].head
            known_block = max((previous or head).number, (self._state.tip or head).number)
            # After a jump of the head, the blocks that are already finalized go to the workers.
            if finality_task is None and head.number - known_block > MAX_LIVE_BLOCKS_PER_STEP:
                await self._check_finality(endpoint_index, start_time)
                check = self._finality_checks.get(endpoint_index)
        if finality_task is not None:
            await finality_task
            check = self._finality_checks.get(endpoint_index)
        finality = check[1] if check is not None and check[0] == epoch else None
        # After its own rollback, a poll goes on to index the branch that it has seen.
        while await self._run_step(endpoint_index, head, start_time, sequence, epoch, finality, samples):
            epoch, finality, samples = epoch + 1, None, []
            # A deep rollback leaves the tip as far behind as a jump of the head does.
            if head is not None and head.number - (self._state.tip or head).number > MAX_LIVE_BLOCKS_PER_STEP:
                await self._check_finality(endpoint_index, start_time)
                check = self._finality_checks.get(endpoint_index)
                finality = check[1] if check is not None and check[0] == epoch else None

    async def _run_step(
        self,
        endpoint_index: int,
        head: BlockHeader | None,
        start_time: float,
        sequence: int,
        epoch: int,
        finality: FinalityCheck | None,
        samples: list[BlockHeader],
    ) -> bool:
        """Return whether the step has rolled the chain back."""
        schedule = self._schedules[endpoint_index]
        branch: list[BlockHeader] = []
        if head is not None and await self._may_suspend_endpoint(head, endpoint_index):
            schedule.answer_time = time.monotonic()
            self._follower.record_suspended_head(endpoint_index, head, schedule.answer_time)
            return False
        is_following = self._is_following()
        shows_reorg = head is not None and self._follower.shows_new_branch(head)
        if head is not None:
            may_store_blocks = is_following or finality is not None or self._follower.is_verifying_tip
            # Polls of the stored branch wait for one that shows a reorg, whatever its height.
            schedule.prefetching_heads[start_time] = MAX_BLOCK if shows_reorg else head.number
            branch, has_right_id = await asyncio.gather(
                self._prefetch_blocks(head, finality, endpoint_index),
                self._recheck_chain_id(head, may_store_blocks, endpoint_index),
            )
            del schedule.prefetching_heads[start_time]
            head = head if has_right_id else None
        has_waited = head is not None and await self._wait_for_higher_polls(head, start_time, endpoint_index)
        if epoch == self._state.branch_epoch and start_time > schedule.ready_time:
            schedule.ready_time = start_time
            schedule.ready_block = schedule.ready_block if head is None else head.number
        async with self._lock:
            # A later poll that is ready too may have seen a later branch.
            if start_time < schedule.ready_time or epoch != self._state.branch_epoch:
                is_higher = head is not None and head.number > schedule.ready_block
                may_be_rival = shows_reorg or has_waited or is_higher
                if head is not None and may_be_rival and start_time < schedule.ready_time:
                    self._follower.record_superseded_head(endpoint_index, head, time.monotonic())
                return False
            if self._finality_checks.get(endpoint_index) == (epoch, finality):
                del self._finality_checks[endpoint_index]
            elif finality is not None and finality.header is None:
                finality = None  # A failed check must count only once.
            observation = Observation(
                endpoint_index, head, sequence, epoch, time.monotonic(), time.time(), finality, samples
            )
            has_failed = not await self._handle_observation(observation, branch, is_following) or head is None
            self._prefetcher.discard_stored()
            # An unanswered poll holds nobody up, so it never delays the next one.
            schedule.failure_count = 1 if head is None else (schedule.failure_count + 1) * has_failed
            schedule.step_time = time.monotonic()
            if head is not None:
                schedule.answer_time = schedule.step_time
                seconds = time.monotonic() - observation.monotonic_time
                self._follower.record_step(schedule.subtract_latency(seconds), has_failed)
            confirmation = None if has_failed else self._state.confirmation
            schedule.has_confirmed = confirmation is not None and confirmation.after_sequence >= sequence
            schedule.is_behind = self._follower.is_behind and not has_failed
            return schedule.is_behind and self._state.branch_epoch > epoch

    async def _wait_for_higher_polls(self, head: BlockHeader, start_time: float, endpoint_index: int) -> bool:
        """Let earlier polls with a higher head take their steps first. Return whether there were any."""
        schedule, has_waited = self._schedules[endpoint_index], False
        while schedule.has_earlier_higher_poll(start_time, head.number):
            if self._follower.shows_new_branch(head):
                break
            has_waited = True
            await asyncio.sleep(POLL_ORDER_CHECK_SECONDS)
        return has_waited

    def _has_alternative(self, endpoint_index: int) -> bool:
        own = self._follower.views[endpoint_index]
        return any(
            view is not own and not schedule.failure_count and view.can_replace(own)
            for schedule, view in zip(self._schedules, self._follower.views, strict=True)
        )

    async def _may_suspend_endpoint(self, head: BlockHeader, endpoint_index: int) -> bool:
        """Tell whether the blocks of an endpoint whose steps fail are left to another one for now.

        Each of its steps would hold the others up. Its head is still polled, so its reorgs are seen.
        """
        tip = self._state.tip
        if (
            tip is None
            or not self._has_alternative(endpoint_index)
            or self._schedules[endpoint_index].is_step_due(time.monotonic())
        ):
            return False
        if head.number <= tip.number:
            return self._state.get_block_hash(head.number) in (None, head.hash)
        if head.parent_hash != tip.hash:
            with contextlib.suppress(RpcError):
                header = await self._client.get_header(tip.number, endpoint_index)
                return header is None or header.hash == tip.hash
        return True

    async def _fetch_branch_hashes(
        self, numbers: Sequence[int], head: BlockHeader, endpoint_index: int
    ) -> dict[int, bytes] | None:
        anchor = Anchor(head.number, head.hash)
        hashes = await self._client.fetch_anchored_hashes(numbers, anchor, endpoint_index)
        for delay in ANCHOR_RETRY_DELAYS:
            if hashes is not None:
                break
            await asyncio.sleep(delay)
            served = await self._client.get_header(head.number, endpoint_index)
            history = self._follower.disputes.histories[endpoint_index]
            if history.has_receded(head) if served is None else served.hash != head.hash:
                break
            hashes = await self._client.fetch_anchored_hashes(numbers, anchor, endpoint_index)
        return hashes

    async def _probe_block(self, block: BlockId, round_count: int, endpoint_index: int) -> bool | None:
        """Separate requests may reach different backends."""

        async def request_block() -> bool | None:
            with contextlib.suppress(RpcError):
                results = await self._client.call_anchored(
                    [], Anchor(block.number, block.hash), endpoint_index, attempt_count=1
                )
                return results is not None
            return None

        answers: list[bool | None] = []
        for _ in range(round_count):
            answers += await asyncio.gather(*(request_block() for _ in range(PROBE_COUNT)))
            if any(answers):
                return True
        return None if None in answers else False

    def _repeat_head_report(self) -> list[ReportHead]:
        """Readers date a poll by the entry before it, so a recent entry keeps its result fresh for longer."""
        report = self._state.head_report
        return [] if report is None else [ReportHead(report.head_block, None, report.after_sequence)]

    def _record_head(self, endpoint_index: int, head: BlockHeader, start_time: float) -> None:
        if endpoint_index in self._identified_endpoints:
            self._follower.disputes.record_head(endpoint_index, head, start_time, time.monotonic())

    def _record_reported_head(self, endpoint_index: int, head: ReportedHead) -> None:
        if endpoint_index in self._identified_endpoints:
            header = BlockHeader(head.number, head.hash, head.parent_hash, head.timestamp)
            self._follower.disputes.histories[endpoint_index].record_reported_head(header, time.monotonic())

    async def _check_chain_id(self, endpoint_index: int) -> None:
        try:
            await self._client.check_chain_id(endpoint_index)
        except ChainIdMismatchError as error:
            self._identified_endpoints.discard(endpoint_index)
            self._follower.record_other_chain_id(endpoint_index, time.monotonic())
            self.network_guard.request_check(endpoint_index)
            reason = f"{error}. {WRONG_NETWORK_ADVICE}"
            label = self._chain.endpoints[endpoint_index].label
            self.network_guard.set_head_conflict(endpoint_index, reason.removeprefix(f"{label}: "))
            raise ChainIdMismatchError(reason) from None
        except RpcError:
            self._failed_id_checks.add(endpoint_index)
            raise
        self._failed_id_checks.discard(endpoint_index)
        self._identified_endpoints.add(endpoint_index)

    async def _recheck_chain_id(self, head: BlockHeader, may_store_blocks: bool, endpoint_index: int) -> bool:
        """Return False if a new head comes from another chain. A failed call does not stop the head."""
        is_new = head.hash != self._state.header_chain.get_hash(head.number)
        # A fork with another chain id may continue the stored branch, so no earlier check counts.
        if may_store_blocks and is_new:
            try:
                await self._check_chain_id(endpoint_index)
            except RpcError as error:
                self._last_error = f"cannot follow the head: {error}"
        return endpoint_index in self._identified_endpoints

    async def _fetch_head(self, endpoint_index: int) -> BlockHeader | None:
        try:
            if endpoint_index not in self._identified_endpoints:
                await self._check_chain_id(endpoint_index)
            head = await self._client.get_header("latest", endpoint_index)
        except RpcError as error:
            self._last_error = f"cannot follow the head: {error}"
            return None
        if head is not None and head.number < (self._state.backfill_end_block or 0):
            self.network_guard.request_check(endpoint_index)
        self._schedules[endpoint_index].latency = self._client.get_head_latency(endpoint_index)
        return head

    def _needs_samples(self, endpoint_index: int) -> bool:
        is_recent = time.monotonic() - self._schedules[endpoint_index].answer_time < CONTEST_SECONDS
        has_readers = self._state.tip is not None and (self._is_following() or self._has_unfinalized_rows())
        return has_readers and not is_recent

    async def _sample_heads(self, head: BlockHeader, endpoint_index: int) -> list[BlockHeader]:
        """After a time without polls, return `head` and the heads of any other backends behind the URL."""
        if not self._needs_samples(endpoint_index):
            return []
        tasks = [
            self._prefetcher.start_task(self._client.get_header("latest", endpoint_index))
            for _ in range(self.network_guard.get_sample_count(endpoint_index))
        ]
        pending = set(tasks)
        while 2 * len(pending) > len(tasks):
            _, pending = await asyncio.wait(pending, timeout=SAMPLE_TIMEOUT_SECONDS)
        finished = [task for task in tasks if task not in pending]
        for task in pending:
            task.cancel()
        return [head, *filter(None, (task.result() for task in finished if task.exception() is None))]

    async def _prefetch_blocks(
        self, head: BlockHeader, finality: FinalityCheck | None, endpoint_index: int
    ) -> list[BlockHeader]:
        """Fetch what the follower's step will ask for, if that reaches `head`. Return the headers."""
        follower, prefetcher = self._follower, self._prefetcher
        if not self._is_following() or follower.views[endpoint_index].rejection_reason:
            return []
        is_far_behind = finality and finality.header and follower.is_far_behind(finality.header.number)
        if is_far_behind or follower.is_verifying_tip:
            return []
        blocks, definitions = (
            follower.list_new_blocks(head.number),
            follower.list_current_definitions(head.number),
        )
        if head.number not in blocks or not definitions:
            return []
        prefetcher.add_head(head, endpoint_index)
        try:
            ancestors = await prefetcher.fetch_ancestors(blocks[:-1], head, endpoint_index)
            branch = [*require_headers(blocks, ancestors), head]
        except RpcError:
            return []
        follower.disputes.record_headers(branch)
        if new_headers := [header for header in branch if header.number > self._state.blocks[-1].number]:
            await prefetcher.prefetch_logs(definitions, new_headers, endpoint_index)
        return branch

    async def _handle_observation(
        self, observation: Observation, branch: list[BlockHeader], is_following: bool
    ) -> bool:
        """`is_following` is as of the step's start, which decided whether to check the chain id."""
        self._was_following = is_following and self._is_following()
        schedule = self._schedules[observation.endpoint_index]
        schedule.has_succeeded = False
        steps = self._follower.handle_observation(observation, self._was_following)
        try:
            command = next(steps)
            while True:
                try:
                    result = await self._execute_unless_hanging(command, observation, branch)
                except RpcError as error:
                    command = steps.throw(error)
                else:
                    command = steps.send(result)
        except (StopIteration, StaleDecisionError):
            pass
        except RpcError as error:
            self._last_error = f"cannot follow the head: {error}"
            return False
        if observation.head is None:
            return True
        view = self._follower.views[observation.endpoint_index]
        reason = view.rejection_reason or (None if view.conflict_time is None else "it is on another branch")
        self.network_guard.set_head_conflict(observation.endpoint_index, reason)
        contest_reason = self._follower.get_contest_reason(time.monotonic()) if is_following else None
        if is_following and view.rival_head and not contest_reason:
            contest_reason = f"{view.label} also shows block {view.rival_head.number}, which does not link"
        if is_following and not contest_reason:
            contest_reason = view.dispute_reason
        if contest_reason and not view.rejection_reason:
            self._last_error = f"cannot confirm the head until a further block: {contest_reason}"
        elif reason is None:
            self._last_error, self._success_time, schedule.has_succeeded = None, time.monotonic(), True
        elif view.rejection_reason:
            self._last_error = f"cannot follow the head: {view.label}: {view.rejection_reason}"
            self.network_guard.request_check(observation.endpoint_index)
        else:
            self._last_error = f"cannot follow the head: {view.label}: {reason}, which needs a further block"
        self._log_finality_warning()
        return True

    def _log_finality_warning(self) -> None:
        warning = self._state.get_finality_warning()
        if warning and not self._has_finality_warning:
            logger.warning("Chain %s: %s", self._chain.definition.name, warning)
        self._has_finality_warning = warning is not None

    async def _execute_unless_hanging(
        self, command: Command, observation: Observation, branch: list[BlockHeader]
    ) -> Any:
        execution, endpoint_index = self._execute(command, observation, branch), observation.endpoint_index
        # These two write, and the reads of logs are hedged on the other endpoints.
        if len(self._schedules) == 1 or isinstance(command, Commit | IndexBlocks):
            return await execution
        if isinstance(command, FetchHeaders) and command.endpoint_index is not None:
            endpoint_index = command.endpoint_index
        return await wait_unless_hanging(
            self._prefetcher.start_task(execution),
            self._client.get_head_client(endpoint_index),
            self._schedules[endpoint_index].latency,
            lambda: self._state.tip is not None and self._has_alternative(endpoint_index),
        )

    async def _execute(self, command: Command, observation: Observation, branch: list[BlockHeader]) -> Any:
        endpoint_index = observation.endpoint_index
        match command:
            case FetchHeaders(blocks, None):
                return await self._prefetcher.fetch_headers(blocks, endpoint_index)
            case FetchHeaders(blocks, int(other_index), timeout_seconds):
                latency = self._schedules[other_index].latency
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(timeout_seconds and timeout_seconds + latency):
                        return await self._client.get_headers(blocks, other_index)
                raise self._client.get_head_client(other_index).build_error(f"block {blocks[0]} timed out")
            case FetchHeadersByHash(hashes):
                return await self._client.get_headers_by_hash(hashes, endpoint_index)
            case FetchBranchHashes(blocks):
                assert observation.head is not None
                return await self._fetch_branch_hashes(blocks, observation.head, endpoint_index)
            case ProbeBlock(block, is_thorough):
                return await self._probe_block(
                    block, THOROUGH_PROBE_ROUNDS if is_thorough else 1, endpoint_index
                )
            case StartChainIdCheck():
                self._chain_id_check = self._prefetcher.start_task(self._check_chain_id(endpoint_index))
                return None
            case CheckChainId():
                assert self._chain_id_check is not None
                if endpoint_index in self._failed_id_checks and not self._chain_id_check.done():
                    raise RpcError(f"{self._chain.endpoints[endpoint_index].label}: eth_chainId has failed")
                return await self._chain_id_check
            case ReadAcceptedHash():
                return await self._replica.read_accepted_hash()
            case ReadLastRow(blocks):
                return await read_last_row(self._state, self._blobs, blocks)
            case MatchRow(row, header_hash):
                return await is_row_of_header(self._client.get_head_client(endpoint_index), row, header_hash)
            case FindMatchingLog(blocks):
                client = self._client.get_head_client(endpoint_index)
                return await has_matching_log(self._state, self._children, client, blocks)
            case FetchAncestors(blocks):
                headers = {header.number: header for header in branch}
                if all(number in headers for number in blocks):
                    return [headers[number] for number in blocks]
                assert observation.head is not None
                return await self._prefetcher.fetch_ancestors(blocks, observation.head, endpoint_index)
            case IndexBlocks():
                return await self._index_blocks(command, observation)
            case Commit(operations):
                if isinstance(operations[0], Reorg):
                    operations[0] = await add_reorg_prefixes(self._state, self._blobs, operations[0])
                epoch = observation.branch_epoch
                if not await self._committer.commit(
                    lambda: operations if self._state.branch_epoch == epoch else []
                ):
                    raise StaleDecisionError
                if isinstance(operations[0], Reorg):
                    self.indexer.reader.forget_heads()
                if any(isinstance(operation, ReportHead) for operation in operations):
                    self._report_time = time.monotonic()
                return None

    async def _index_blocks(self, command: IndexBlocks, observation: Observation) -> list[Operation]:
        definition, gap = command.definition, command.gap
        start_time = time.monotonic()
        logs = await self._prefetcher.fetch_logs(definition, command.headers, observation.endpoint_index)
        seconds = self._schedules[observation.endpoint_index].subtract_latency(time.monotonic() - start_time)
        self._follower.record_log_fetch(len(command.headers), len(logs.logs), seconds)
        return await self.indexer.build_operations(definition, gap, command.headers[-1].hash, logs)
