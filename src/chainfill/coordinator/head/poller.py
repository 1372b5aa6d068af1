"""Polls one endpoint for its head, its finalized block and its chain id, and receives its announcements."""

import asyncio
import contextlib
import math
import time
from collections.abc import Coroutine, Iterator
from typing import Any, Protocol

from chainfill.coordinator.head.follower import HeadFollower
from chainfill.coordinator.head.fork_choice import (
    ARRIVAL_SECONDS,
    CONTEST_SECONDS,
    SETTLE_SECONDS,
    SILENCE_SECONDS,
)
from chainfill.coordinator.head.linker import MAX_LINKED_BLOCKS, SHALLOW_DEPTH
from chainfill.coordinator.head.poll_schedule import PollSchedule
from chainfill.coordinator.head.shown_heads import LONG_SAMPLE_FACTOR, MAX_SAMPLE_COUNT, HeadSource, Poll
from chainfill.coordinator.head.subscription_monitor import SubscriptionMonitor
from chainfill.coordinator.record_checks.network_guard import NetworkGuard
from chainfill.ingest.head.running_time import TICK_SECONDS, get_running_time
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.preconditions.branch import WRONG_NETWORK_ADVICE
from chainfill.rpc.client import BlockHeader, ChainClient
from chainfill.rpc.errors import ChainIdMismatchError, RpcError
from chainfill.rpc.new_heads import subscribe_to_headers
from chainfill.runtime.tasks import discard_task

SAMPLE_TIMEOUT_SECONDS = 1.0
"""After this time, a burst that has half of its responses does not wait for the others."""
MIN_SAMPLE_COUNT = 4
MIN_BURST_SECONDS = 0.1
MAX_BURST_SECONDS = 5.0
"""Between the bursts of a conflict that lasts."""
SAMPLE_RATE_SHARE = 0.7
MAX_OVERDUE_SECONDS = 2.5
"""The confirmations that wait for a hanging poll must resume before the last one expires."""
SILENT_SECONDS = 5.0
MAX_PENDING_ID_CHECKS = 8


class PollListener(Protocol):
    def request_update(self) -> None: ...

    def record_error(self, error: RpcError) -> None: ...

    def record_recovery(self, source: HeadSource) -> None: ...

    async def start_poll(self) -> Poll: ...

    async def check_head(self, endpoint_index: int, head: BlockHeader) -> None: ...


class EndpointPoller:
    def __init__(
        self,
        state: ChainState,
        follower: HeadFollower,
        client: ChainClient,
        guard: NetworkGuard,
        listener: PollListener,
        endpoint_index: int,
    ) -> None:
        self.schedule = PollSchedule()
        self.source = follower.sources[endpoint_index]
        self.is_identified = False
        """Its last reported chain id is the right one."""
        self._state, self._follower, self._client = state, follower, client
        self._guard, self._listener, self._index = guard, listener, endpoint_index
        self._was_silent = self.source.is_silent
        """Under the previous leader."""
        self._subscription: HeadSource | None = None
        self._monitor = SubscriptionMonitor()
        self._last_poll: Poll | None = None
        self._request_times: list[float] = []
        self._answer_time = -math.inf
        self._poll_seconds = 0.0
        """In running time: the start of each unanswered poll, and the end and duration of the last one."""
        self._id_check_times: list[float] = []
        """The start of each running check."""
        self._id_retry_time = self._burst_start_time = self._burst_end_time = -math.inf
        self._burst_count = self._clean_count = 0
        self._is_clean = False
        """The last burst has lacked a candidate, so the next ones may show that it is gone."""

    @property
    def has_announcements(self) -> bool:
        is_active = self._subscription is not None and self._subscription.last_head is not None
        return is_active and self._monitor.is_in_step(time.monotonic())

    def record_head(self, head: BlockHeader, request_time: float) -> None:
        """Called with any response to `latest`, not only with those of polls."""
        if not self.is_identified:
            return
        now, subscription, tip = time.monotonic(), self._subscription, self._state.tip
        known_block = max(
            [(tip or head).number, *(item.header.number for item in self.source.heads.values())]
        )
        if head.number - known_block > MAX_LINKED_BLOCKS and self._follower.is_following:
            self._follower.finality.request_check()
        shown = self._follower.record_head(self.source, head, request_time, now)
        if self.source.is_silent or self.source.is_overdue:
            self._listener.record_recovery(self.source)
        self.source.is_silent = self.source.is_overdue = False
        self.source.shown_running_time = get_running_time()
        self._monitor.record_poll(head.number, request_time, now)
        # The polls take over once they show a new head that a silent subscription has not announced.
        last = subscription.last_head if subscription and head.hash not in subscription.heads else None
        if last and now - last.last_time > SILENCE_SECONDS and shown.first_time > last.last_time:
            last.source.clear_heads()
        self._listener.request_update()

    async def receive_announcements(self) -> None:
        """A new, timely head is dated by the last poll: if a reorg has removed it, that was later."""
        endpoint = self._client.chain.endpoints[self._index]
        async for header in subscribe_to_headers(endpoint, self._client.chain.definition.chain_id):
            if self._subscription is None:
                self._subscription = HeadSource(endpoint.label, self._index, True, is_awaited=False)
                self._subscription.identified_time = math.inf
                self._follower.sources.append(self._subscription)
            now = time.monotonic()
            self._monitor.record_announcement(header.number, self._is_known(header), now)
            is_usable = self._follower.is_following and self.is_identified and not self._monitor.is_late(now)
            if is_usable and self._last_poll is not None:
                head = self._follower.record_head(self._subscription, header, now, now)
                if head.first_time == now and self._monitor.is_in_step(now):
                    with contextlib.suppress(RpcError):
                        await self._listener.check_head(self._index, header)
                        head.record_poll(self._last_poll)
            else:
                self._subscription.clear_heads()
            self._listener.request_update()

    def _is_known(self, header: BlockHeader) -> bool:
        stored = self._state.header_chain
        is_stored = header.hash == stored.get_hash(header.number) or header.hash in stored.abandoned_hashes
        return is_stored or header.hash in self.source.heads

    def needs_samples(self, now: float) -> bool:
        """After a time without responses, the first one may come from a backend that has stopped."""
        state = self._state
        if state.tip is None or now - self.schedule.answer_time < CONTEST_SECONDS:
            return False
        saved_block = state.get_saved_block(state.definition) if state.definition else None
        return self._follower.is_following or (state.finalized_block or 0) < (saved_block or 0)

    def _get_first_sample_count(self) -> int:
        """A confirmation far below its head, or below the tip, may be all that is left of a conflict."""
        report, tip = self._state.confirmation, self._state.blocks[-1]
        if not report or (report.confirmed_block or 0) < max(tip.number, report.head_block - SHALLOW_DEPTH):
            return self._guard.get_sample_count(self._index, LONG_SAMPLE_FACTOR * MAX_SAMPLE_COUNT)
        return self._guard.get_sample_count(self._index)

    async def poll_head(self) -> None:
        source, schedule, start_time = self.source, self.schedule, get_running_time()
        if source.shown_running_time == -math.inf and not self._was_silent:
            source.shown_running_time = start_time
        needs_samples = self.needs_samples(time.monotonic())
        source.is_sampling = needs_samples
        try:
            if not self.is_identified:
                with self._track_request():
                    await self._check_chain_id()
            source.polls.append(poll := await self._listener.start_poll())
            with self._track_request():
                head = await self._request_head(poll)
            if needs_samples:
                await self._request_heads(poll, self._get_first_sample_count())
        except RpcError as error:
            schedule.has_failed = True
            source.is_silent |= start_time >= source.retry_running_time  # Else that outage has failed it.
            self._listener.record_error(error)
        else:
            now = schedule.answer_time = time.monotonic()
            if needs_samples or source.ready_time == -math.inf:
                source.is_sampling, source.ready_time = False, now
            schedule.block_timer.record_head(head.number, poll.start_time)
            schedule.has_failed, schedule.latency = False, self._client.get_head_latency(self._index)
            schedule.has_confirmed = head.number >= (self._state.tip or head).number
            if head.number < (self._state.backfill_end_block or 0):
                self._guard.request_check(self._index)
        source.is_awaited = False
        self._listener.request_update()

    @contextlib.contextmanager
    def _track_request(self) -> Iterator[None]:
        self._request_times.append(start_time := get_running_time())
        try:
            yield
            self._poll_seconds, self._answer_time = (now := get_running_time()) - start_time, now
        finally:
            self._request_times.remove(start_time)

    def retry_after_outage(self, other: HeadSource) -> None:
        """Await this endpoint again if it was still answering when the outage of `other` began.

        The leader may have been cut off or without permits, so the first answer must not decide alone.
        """
        source = self.source
        is_shared = source.shown_running_time >= other.shown_running_time - SILENCE_SECONDS
        if is_shared and source is not other and (source.is_silent or source.is_overdue):
            source.is_silent = source.is_overdue = False
            self._answer_time = source.retry_running_time = get_running_time()
            self.schedule.is_requested = True

    def update_silence(self) -> float:
        """Mark the endpoint if its polls hang. Return the seconds until that has to be checked again."""
        overdue_seconds = min(ARRIVAL_SECONDS + self._poll_seconds, MAX_OVERDUE_SECONDS)
        if not self._request_times:
            return overdue_seconds if self.schedule.pending_count else math.inf
        source, seconds = self.source, get_running_time() - max(self._request_times[0], self._answer_time)
        marks = source.is_overdue or seconds >= overdue_seconds, source.is_silent or seconds >= SILENT_SECONDS
        self._follower.has_changed |= marks != (source.is_overdue, source.is_silent)
        source.is_overdue, source.is_silent = marks
        if source.is_overdue and self._was_silent:
            source.is_awaited = False
        return math.inf if source.is_overdue else max(overdue_seconds - seconds, TICK_SECONDS)

    async def _request_head(self, poll: Poll) -> BlockHeader:
        start_time = get_running_time()
        if (header := await self._client.get_header("latest", self._index)) is None:
            raise RpcError(f"{self.source.label}: it has no latest block")
        await self._listener.check_head(self._index, header)
        if head := self.source.heads.get(header.hash):
            head.record_poll(poll)
            self.source.record_answer(head, poll.start_time + get_running_time() - start_time)
            self._last_poll = max(poll, self._last_poll or poll)
            self._listener.request_update()
        return header

    async def _request_heads(self, poll: Poll, count: int) -> None:
        """Separate requests may reach different backends."""
        tasks = [asyncio.create_task(self._request_head(poll)) for _ in range(count)]
        try:
            while 2 * sum(task.done() for task in tasks) < count:
                await asyncio.wait(tasks, timeout=SAMPLE_TIMEOUT_SECONDS)
        finally:
            for task in tasks:
                discard_task(task)

    def get_burst_time(self, absence_time: float | None, now: float) -> float:
        """Return when `sample_heads` is due. While bursts find all candidates, they get ever rarer."""
        if absence_time is None or self.source.is_silent:
            if now - self._burst_end_time > SETTLE_SECONDS or self._is_clean:
                self._burst_count = self._clean_count = 0
            return math.inf
        self._is_clean = absence_time < self._burst_start_time and self._clean_count < LONG_SAMPLE_FACTOR
        delay = min(MIN_BURST_SECONDS * 1.3**self._burst_count, MAX_BURST_SECONDS) * (not self._is_clean)
        return self._burst_end_time + delay

    def start_burst(self, now: float) -> Coroutine[Any, Any, None]:
        count = self.source.sample_count
        count = count if self._is_clean or not self._burst_count else max(MIN_SAMPLE_COUNT, count // 4)
        if self._is_clean:  # The rest of the long sample, if the rate allows it within a second.
            count = int(max(count, min((LONG_SAMPLE_FACTOR - 1) * count, self.source.rate)))
        self._clean_count = (self._clean_count + 1) * self._is_clean
        self._burst_count = min(self._burst_count + (not self._is_clean or not self._burst_count), 32)
        self._burst_start_time, self._burst_end_time = now, math.inf
        return self._sample_heads(count)

    async def _sample_heads(self, count: int) -> None:
        await self._request_heads(await self._listener.start_poll(), count)
        paced_time = self._burst_start_time + count / (SAMPLE_RATE_SHARE * self.source.rate)
        self._burst_end_time = max(time.monotonic(), paced_time)

    def set_rate(self, rate: float) -> None:
        source = self.source
        source.rate, source.sample_count = rate, min(MAX_SAMPLE_COUNT, max(MIN_SAMPLE_COUNT, math.ceil(rate)))

    async def check_finality(self) -> None:
        start_time, epoch, header = time.monotonic(), self._state.branch_epoch, None
        if self._state.definitions[-1].finality_depth is None:
            with contextlib.suppress(RpcError):
                header = await self._client.get_finalized_tag(self._index)
        if header is None or not self._state.is_abandoned(epoch, header.number):
            self._follower.finality.record_check(self._index, header, time.monotonic())
            self.source.finalized_block = header.number if header else -1
        self.schedule.finality_time = start_time
        self._listener.request_update()

    def start_id_check(self, head_time: float, now: float) -> bool:
        """Tell whether `recheck_chain_id` is due for a head that was first shown at `head_time`."""
        times = self._id_check_times
        if (
            now < self._id_retry_time
            or len(times) >= MAX_PENDING_ID_CHECKS
            or (times and times[-1] >= head_time)
        ):
            return False
        times.append(now)
        return True

    async def recheck_chain_id(self, start_time: float) -> None:
        """A head is neither appended nor rolled back to until a check after it has passed."""
        try:
            await self._check_chain_id()
        except RpcError as error:
            self._id_retry_time = time.monotonic() + MIN_BURST_SECONDS
            self._listener.record_error(error)
        self._id_check_times.remove(start_time)

    async def _check_chain_id(self) -> None:
        """After a wrong id, one right one may come from another backend of the same URL."""
        source, start_time = self.source, time.monotonic()
        is_doubtful = not self.is_identified and source.other_id_time > -math.inf
        try:
            for _ in range(source.sample_count if is_doubtful else 1):
                await self._client.check_chain_id(self._index)
        except ChainIdMismatchError as error:
            self.is_identified, source.other_id_time = False, time.monotonic()
            source.clear_heads()
            reason = f"{error}. {WRONG_NETWORK_ADVICE}"
            self._guard.request_check(self._index)
            self._guard.set_head_conflict(self._index, reason.removeprefix(f"{source.label}: "))
            raise ChainIdMismatchError(reason) from None
        self.is_identified = True
        source.identified_time = max(source.identified_time, start_time)
