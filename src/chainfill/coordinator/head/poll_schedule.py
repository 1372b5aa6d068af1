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
FAST_BLOCK_SECONDS = 0.22
BLOCKS_PER_POLL = 3.75
MAX_FAST_POLL_SECONDS = 0.75
"""A poll that finds blocks costs a call for the chain id, which those of a fast chain share."""
FINALITY_INTERVAL_SECONDS = 3.0
FAST_FINALITY_INTERVAL_SECONDS = 8.0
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
RELAXED_POLL_SECONDS = 2.0
"""Beside a subscription, whose announcements the polls date."""
OVERLOADED_CPU_SHARE, RELAXED_CPU_SHARE = 0.85, 0.7
PACE_RISE_RATE, PACE_FALL_RATE = 0.6, 0.2
UNPACED_CHAIN_COUNT = 16
"""With so few, the polls are not what overloads a process."""
PACE_SECONDS_PER_CHAIN = 0.05
MAX_PACED_POLL_SECONDS = 1.25
"""A longer pause would cost a log entry before each poll."""


def get_backfill_interval(calls_per_second: float) -> float:
    """Return the seconds between polls while nobody can read the head."""
    seconds = CALLS_PER_BACKFILL_POLL / calls_per_second
    return min(max(seconds, MIN_BACKFILL_POLL_SECONDS), MAX_BACKFILL_POLL_SECONDS)


class PollPace:
    """Slows the polls of a process that has more chains than it can follow at their own intervals.

    Most of a chain's CPU time is spent for each poll, not for each block. And an overloaded process takes its
    own delays for latency, at which it would poll even more often.
    """

    def __init__(self) -> None:
        self.min_interval = 0.0

    def record_load(self, cpu_share: float, chain_count: int, seconds: float) -> None:
        """`cpu_share` is that of the last `seconds`."""
        if cpu_share > OVERLOADED_CPU_SHARE:
            self.min_interval = max(self.min_interval, URGENT_POLL_SECONDS) + PACE_RISE_RATE * seconds
        elif cpu_share < RELAXED_CPU_SHARE:
            self.min_interval = max(0.0, self.min_interval - PACE_FALL_RATE * seconds)
        max_interval = (chain_count - UNPACED_CHAIN_COUNT) * PACE_SECONDS_PER_CHAIN
        self.min_interval = max(0.0, min(self.min_interval, max_interval, MAX_PACED_POLL_SECONDS))


@dataclass
class PollSchedule:
    pending_count: int = 0
    start_time: float = -math.inf
    """Of the newest poll."""
    idle_time: float = -math.inf
    """The last start of a poll while none was running."""
    answer_time: float = -math.inf
    finality_time: float = -math.inf
    """Infinite while a check is running."""
    latency: float = 0.0
    has_failed: bool = False
    is_requested: bool = False
    """A poll is due at once, also beside a running one."""
    has_confirmed: bool = True
    """The last poll has shown the tip or a higher block."""
    block_timer: BlockTimer = field(default_factory=BlockTimer)

    def start_poll(self, now: float) -> None:
        self.idle_time = self.idle_time if self.pending_count else now
        self.start_time, self.pending_count, self.is_requested = now, self.pending_count + 1, False

    def get_live_interval(
        self, endpoint_count: int, is_relaxed: bool = False, is_contested: bool = False
    ) -> float:
        interval = min(LIVE_POLL_SECONDS * endpoint_count, MAX_LIVE_POLL_SECONDS)
        if is_contested:
            return interval
        if (seconds := self.block_timer.block_seconds) < FAST_BLOCK_SECONDS:
            interval = min(
                max(BLOCKS_PER_POLL * seconds, URGENT_POLL_SECONDS) * endpoint_count,
                max(interval, MAX_FAST_POLL_SECONDS),
            )
        is_lagging = not (self.has_confirmed or self.has_failed)
        if self.latency >= SLOW_LATENCY_SECONDS or (is_lagging and endpoint_count == 1):
            interval = URGENT_POLL_SECONDS
        if is_relaxed:
            return max(interval, RELAXED_POLL_SECONDS - ROUND_TRIPS_PER_POLL * self.latency)
        idle_seconds = self.block_timer.due_time - self.start_time
        max_interval = CONFIRMATION_POLL_SECONDS - ROUND_TRIPS_PER_POLL * self.latency
        if (
            not self.has_confirmed
            or not self.block_timer.is_slow
            or min(idle_seconds, max_interval) <= interval
        ):
            return interval
        return max(interval, idle_seconds / math.ceil(idle_seconds / max_interval))

    def get_next_time(self, interval: float, is_following: bool, calls_per_second: float) -> float:
        if self.is_requested:
            return -math.inf
        paced_interval = 1 / (MAX_RATE_SHARE * calls_per_second)
        if not self.pending_count:
            interval = max(interval, min(paced_interval, MAX_LIVE_POLL_SECONDS))
            return self.start_time + interval
        max_pending_count = min(ROUND_TRIPS_PER_POLL * self.latency / interval, MAX_PENDING_POLLS)
        may_overlap = is_following and not self.has_failed and self.latency >= SLOW_LATENCY_SECONDS
        if not may_overlap or self.pending_count >= max_pending_count:
            return math.inf
        return self.start_time + max(interval, paced_interval)

    def is_finality_due(self, is_following: bool, calls_per_second: float, now: float) -> bool:
        interval = BACKFILL_POLLS_PER_FINALITY_CHECK * get_backfill_interval(calls_per_second)
        if is_following:
            interval = min(
                MAX_FINALITY_INTERVAL_SECONDS,
                max(FINALITY_INTERVAL_SECONDS, 2 * self.block_timer.idle_seconds),
            )
            if self.block_timer.block_seconds < FAST_BLOCK_SECONDS:
                interval = FAST_FINALITY_INTERVAL_SECONDS
        return now - self.finality_time >= max(interval, CALLS_PER_FINALITY_CHECK / calls_per_second)
