"""Explains why the follower stalls, or why `latest` is refused although it advances. No I/O and no clock."""

import math
from collections import deque
from collections.abc import Sequence

from chainfill.coordinator.head.follower import MAX_FOLLOWER_LAG_BLOCKS, HeadFollower
from chainfill.coordinator.head.poll_schedule import PollSchedule
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.replica import MAX_REPORT_AGE_SECONDS
from chainfill.model.config.model import MAX_BLOCK

STALL_SECONDS = 5.0
LIVE_SILENCE_SECONDS = 10.0
BACKFILL_SILENCE_SECONDS = 28.0
"""Without a head for this long the leader names the cause, just before the API servers would guess it."""
MAX_READABLE_SECONDS = MAX_REPORT_AGE_SECONDS - 0.5
"""Readers overestimate the age of a poll."""
LOW_RATE = 20.0
"""Above so many calls a second, the rate limit is not named as the cause of a delay."""


class StallMonitor:
    def __init__(
        self, state: ChainState, follower: HeadFollower, schedules: Sequence[PollSchedule], now: float
    ) -> None:
        self.error: str | None = None
        """The last one since `_progress_time`."""
        self.report_time = now
        self._state, self._follower, self._schedules = state, follower, schedules
        self._start_time = self._progress_time = self._readable_time = now
        self._refusal_start_time = self._first_error_time = math.inf
        self._last_error = self._rollback_error = "", -math.inf
        self._reports: deque[tuple[float, int]] = deque(maxlen=64)
        """The start of the poll and the head of each recent report."""

    def record_start_of_following(self, now: float) -> None:
        self.report_time = max(self.report_time, now - STALL_SECONDS)
        self._progress_time = self._progress_time if self.error else now

    def record_error(self, error: str, now: float) -> None:
        self._first_error_time = self._first_error_time if self.error else now
        self.error = error
        self._last_error = error, now
        if "the rollback waits" in error:
            self._rollback_error = error, now

    def describe_waiting_rollback(self, now: float) -> str | None:
        """Other errors lie between its attempts, and follow from it."""
        error, error_time = self._rollback_error
        is_current = self._progress_time < error_time and now - error_time < LIVE_SILENCE_SECONDS
        return error if is_current and now - self._progress_time > STALL_SECONDS else None

    def record_report(self, now: float) -> None:
        self.report_time, report, poll = now, self._state.head_report, self._follower.choice.poll
        if report is not None and poll is not None:
            self._reports.append((poll.start_time, report.head_block))

    def record_progress(self, now: float) -> None:
        """A conflict is a stall in spite of progress, unless a catch-up is still far below it."""
        if self._follower.choice.last_shared_block == MAX_BLOCK or self._is_catching_up():
            self.error, self._progress_time = None, now

    def describe_stall(self, network_reason: str | None, now: float) -> str | None:
        follower, state = self._follower, self._state
        is_urgent = follower.is_following or state.tip is None or follower.choice.reason is not None
        is_urgent = is_urgent or all(schedule.has_failed for schedule in self._schedules)
        urgent_seconds = STALL_SECONDS
        if self._is_catching_up():
            # Its commits are rare, so the brief errors of a reorg would count until the next one.
            is_lasting = self._last_error[1] - self._first_error_time >= STALL_SECONDS
            urgent_seconds = LIVE_SILENCE_SECONDS if is_lasting else BACKFILL_SILENCE_SECONDS
        is_failing = now - self._progress_time > (urgent_seconds if is_urgent else BACKFILL_SILENCE_SECONDS)
        if is_failing and self.error and (network_reason is None or "accept-reorg" in self.error):
            return self.error
        if network_reason is None and state.first_disputed_block < MAX_BLOCK:
            cause = follower.choice.reason or "a node has shown other finalized blocks"
            return f"cannot follow the head: {cause}"
        return network_reason or self._describe_first_polls(now) or self._describe_silence(now)

    def describe_refusal(self, now: float) -> str | None:
        """Explain that each head expires before the watermark reaches it. Call at least once a second."""
        state, definition = self._state, self._state.definition
        watermark = state.get_watermark(definition) if definition else None
        if definition is None or watermark is None or not self._follower.is_following:
            self._readable_time = now
            return None
        tip_block = state.blocks[-1].number
        has_other_cause = (
            self._is_catching_up()
            or watermark < (state.backfill_end_block or 0)
            or state.get_first_incomplete_block(definition) <= tip_block
            or (definition.end_block is not None and definition.end_block <= watermark)
        )
        if has_other_cause or self._is_head_readable(now):
            self._readable_time = now
        if now - self._readable_time <= LIVE_SILENCE_SECONDS:
            return None
        if now - self._last_error[1] < LIVE_SILENCE_SECONDS:
            return self._last_error[0]  # Single steps succeed in between.
        stage = "second read" if watermark < tip_block else "read"
        symptom = f"each head is over {MAX_REPORT_AGE_SECONDS:.0f} s old when its {stage} has ended"
        return f"`latest` is refused, since {symptom}: {self._describe_endpoints()}. Use faster rpc_urls"

    def has_lasting_refusal(self, now: float) -> bool:
        """Whether the follower has had no readable head at any call of this method for `STALL_SECONDS`."""
        if not self._follower.is_following or self._is_head_readable(now):
            self._refusal_start_time = math.inf
        else:
            self._refusal_start_time = min(self._refusal_start_time, now)
        return now - self._refusal_start_time >= STALL_SECONDS

    def _is_head_readable(self, now: float) -> bool:
        definition = self._state.definition
        watermark = self._state.get_watermark(definition) if definition else None
        return watermark is not None and any(
            now - time < MAX_READABLE_SECONDS and number <= watermark for time, number in self._reports
        )

    def _is_catching_up(self) -> bool:
        numbers = (head.header.number for source in self._follower.sources if (head := source.last_head))
        tip = self._state.tip
        return tip is not None and max(numbers, default=0) - tip.number > MAX_FOLLOWER_LAG_BLOCKS

    def _describe_first_polls(self, now: float) -> str | None:
        labels = [source.label for source in self._follower.sources if source.is_awaited]
        is_blocking = self._follower.is_following or self._state.tip is None
        if not labels or not is_blocking or now - self._start_time <= STALL_SECONDS:
            return None
        cause = f"{' and '.join(labels)} has not answered its first poll, which may show another branch"
        return f"cannot confirm the head: {cause}. If that recurs, replace it in rpc_urls"

    def _describe_silence(self, now: float) -> str | None:
        follower, tip, seconds, causes = self._follower, self._state.tip, now - self.report_time, []
        if seconds <= (LIVE_SILENCE_SECONDS if follower.is_following else BACKFILL_SILENCE_SECONDS):
            return None
        for source, schedule in zip(follower.sources, self._schedules, strict=False):
            if schedule.pending_count and now - max(schedule.answer_time, schedule.idle_time) > STALL_SECONDS:
                causes.append(f"the polls of {source.label} do not finish: it or the leader's link is slow")
            elif (head := source.last_head) and tip is not None and head.header.number < tip.number:
                heights = f"block {head.header.number}, below the stored block {tip.number}"
                causes.append(f"the head of {source.label} has fallen to {heights}")
        for head, _ in follower.choice.unlinked if not self._is_catching_up() else ():
            if head.first_time == follower.choice.barrier_time:
                block = f"block {head.header.number} of {head.source.label}"
                causes.append(f"{block} may be on another branch, and its ancestors are not known yet")
        return f"no head was reported for {seconds:.0f} s: {'; '.join(causes)}" if causes else None

    def _describe_endpoints(self) -> str:
        """The figures are rounded, since each new text is a log entry."""
        descriptions = []
        for source, schedule in zip(self._follower.sources, self._schedules, strict=False):
            rate = f" and allows about {source.rate:.0f} calls a second" * (source.rate <= LOW_RATE)
            lag = self._state.blocks[-1].number - source.last_head.header.number if source.last_head else 0
            trail = " and trails the head" * (lag > 1)
            descriptions.append(f"{source.label} takes {schedule.latency:.1f} s for a call{rate}{trail}")
        return "; ".join(descriptions)
