"""When to poll one endpoint for its head and its finalized block. No I/O and no clock."""

import math
from dataclasses import dataclass, field

from chainfill.coordinator.head.block_timer import LIVE_POLL_SECONDS, BlockTimer

URGENT_POLL_SECONDS = 0.3
"""Where a confirmation is about to expire: the endpoint is slow, or one of its backends lags."""
CONFIRMATION_POLL_SECONDS = 2.9
"""While no block is due. Readers accept a confirmation for 4 s, and overestimate its age by up to 0.5 s."""
MAX_LIVE_POLL_SECONDS = 0.9
"""With several endpoints each is polled less often, but one alone must still keep the head fresh."""
FINALITY_INTERVAL_SECONDS = 3.0
MAX_FINALITY_INTERVAL_SECONDS = 30.0
CALLS_PER_BACKFILL_POLL = 600
MIN_BACKFILL_POLL_SECONDS = 10.0
MAX_BACKFILL_POLL_SECONDS = 24.0
"""The status is `stalled` after 30 s without a poll, and after 12 s near the head."""
BACKFILL_POLLS_PER_FINALITY_CHECK = 3
CALLS_PER_FINALITY_CHECK = 30
SLOW_LATENCY_SECONDS = 0.25
"""From this latency on, polls overlap. In series, confirmations would expire before the next one arrives."""
ROUND_TRIPS_PER_POLL = 4
"""For the head, its ancestors, their logs, and the confirmation of an empty answer."""
MAX_PENDING_POLLS = 24
MAX_RATE_SHARE = 0.3
"""Polls must leave most of a rate limit to the headers and logs."""
MIN_FAILED_STEP_COUNT = 2
MAX_STEP_BACKOFF_SECONDS = 60.0


def get_backfill_interval(calls_per_second: float) -> float:
    """Return the seconds between polls while nobody can read the head."""
    seconds = CALLS_PER_BACKFILL_POLL / calls_per_second
    return min(max(seconds, MIN_BACKFILL_POLL_SECONDS), MAX_BACKFILL_POLL_SECONDS)


@dataclass
class PollSchedule:
    pending_count: int = 0
    start_time: float = -math.inf
    sequence: int = 0
    """Both as of the start of the newest poll."""
    ready_time: float = -math.inf
    """The start of the newest poll that is ready for the follower."""
    ready_block: int = -1
    """The head of that poll."""
    prefetching_heads: dict[float, int] = field(default_factory=dict)
    """By start time, the head of each poll that is not ready yet."""
    finality_time: float = -math.inf
    latency: float = 0.0
    failure_count: int = 0
    """Consecutive failed polls."""
    step_time: float = -math.inf
    """The end of the follower's last step with this endpoint."""
    answer_time: float = -math.inf
    """The end of the last such step that had a head."""
    is_behind: bool = False
    has_succeeded: bool = False
    """The last step has found the endpoint on the stored branch, without an error."""
    has_confirmed: bool = True
    """The last finished poll has confirmed the tip."""
    block_timer: BlockTimer = field(default_factory=BlockTimer)

    def get_live_interval(self, endpoint_count: int) -> float:
        interval = min(LIVE_POLL_SECONDS * endpoint_count, MAX_LIVE_POLL_SECONDS)
        is_lagging = not (self.has_confirmed or self.failure_count)
        if self.latency >= SLOW_LATENCY_SECONDS or (is_lagging and endpoint_count == 1):
            interval = URGENT_POLL_SECONDS
        idle_seconds = self.block_timer.due_time - self.start_time
        max_interval = CONFIRMATION_POLL_SECONDS - ROUND_TRIPS_PER_POLL * self.latency
        if (
            not self.has_confirmed
            or not self.block_timer.is_slow
            or min(idle_seconds, max_interval) <= interval
        ):
            return interval
        return max(interval, idle_seconds / math.ceil(idle_seconds / max_interval))

    def has_earlier_higher_poll(self, start_time: float, head_block: int) -> bool:
        """A lagging backend's poll has less to prefetch, and must not supersede the leading backend's."""
        return any(time < start_time and block > head_block for time, block in self.prefetching_heads.items())

    def is_step_due(self, now: float) -> bool:
        """Tell whether the backoff after failed steps has ended."""
        backoff_seconds = min(2 ** min(self.failure_count, 16), MAX_STEP_BACKOFF_SECONDS)
        return self.failure_count < MIN_FAILED_STEP_COUNT or now - self.step_time >= backoff_seconds

    def subtract_latency(self, seconds: float) -> float:
        """Return the part of a step's duration that fewer blocks would shorten."""
        return seconds - ROUND_TRIPS_PER_POLL * self.latency

    def get_next_time(self, interval: float, is_following: bool, calls_per_second: float) -> float:
        paced_interval = 1 / (MAX_RATE_SHARE * calls_per_second)
        if not self.pending_count:
            interval = max(interval, min(paced_interval, MAX_LIVE_POLL_SECONDS))
            return self.start_time + (0 if self.is_behind else interval)
        max_pending_count = min(ROUND_TRIPS_PER_POLL * self.latency / interval, MAX_PENDING_POLLS)
        may_overlap = is_following and not self.failure_count and self.latency >= SLOW_LATENCY_SECONDS
        if not may_overlap or self.pending_count >= max_pending_count:
            return math.inf
        return self.start_time + max(interval, paced_interval)

    def is_finality_due(self, is_following: bool, calls_per_second: float) -> bool:
        interval = BACKFILL_POLLS_PER_FINALITY_CHECK * get_backfill_interval(calls_per_second)
        if is_following:
            interval = min(
                MAX_FINALITY_INTERVAL_SECONDS,
                max(FINALITY_INTERVAL_SECONDS, 2 * self.block_timer.idle_seconds),
            )
        return self.start_time - self.finality_time >= max(
            interval, CALLS_PER_FINALITY_CHECK / calls_per_second
        )
