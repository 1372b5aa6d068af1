"""Paces the calls of one account and learns its rate limit from refusals. No I/O and no clock.

1. Slow start: the rate grows exponentially with each accepted call that had to wait.
2. A provider's token bucket is empty at each refusal, so the calls accepted between two refusals,
   divided by the time, estimate the limit. The rate resumes just below that estimate.
3. From there it grows slowly, then faster, until the next refusal. The period of that cycle doubles
   while the estimates agree.
4. Refusals that persist although the rate has fallen are unrelated to it, and are discounted.

See journal/rate-learning.md.
"""

import math
from typing import NamedTuple

INITIAL_RATE = 16.0
MIN_RATE = 0.2
MAX_RATE = 1e6
SLOW_START_GAIN = 2.5
"""Calls per second added for each accepted call."""
BURST_SECONDS = 0.05
MIN_PAUSE = 0.2
MAX_PAUSE = 4.0
MAX_RETRY_AFTER = 600.0
MIN_PERIOD = 0.5
MAX_PERIOD = 8.0
MIN_CALLS_PER_PERIOD = 150
NOISE_SCORE_THRESHOLD = 6.0


class Grant(NamedTuple):
    time: float
    rate: float
    was_paced: bool


class RateLimiter:
    def __init__(self, max_rate: float | None = None) -> None:
        self.max_rate = max_rate or MAX_RATE
        self.rate = max_rate or INITIAL_RATE
        self.estimated_limit: float | None = None
        self._next_time = -math.inf
        self._next_head_time = -math.inf
        self._resume_time = -math.inf
        self._decrease_time = -math.inf
        self._pause = MIN_PAUSE
        self._period = MIN_PERIOD
        self._progress = 0.0
        self._accepted_count = 0
        self._noise_share = 0.0
        self._noise_score = 0.0
        self._streak: list[tuple[float, int]] = []
        """(rate, accepted calls) of consecutive decreases that did not stop the refusals."""

    def get_ready_time(self, is_head: bool) -> float:
        """A head call does not wait for the debt of a backfill batch, but adds to it."""
        return max(self._resume_time, self._next_head_time if is_head else self._next_time)

    def take(self, call_count: int, is_head: bool, now: float) -> Grant:
        floor = now - BURST_SECONDS
        grant = Grant(now, self.rate, self._next_time >= floor)
        self._next_time = max(self._next_time, floor) + call_count / self.rate
        if is_head:
            # The head gets at most 80% of the rate, so that it can't starve the backfill.
            head_floor = now - 4 * BURST_SECONDS
            self._next_head_time = max(self._next_head_time, head_floor) + 1.25 * call_count / self.rate
        return grant

    def adjust(self, extra_call_count: int) -> None:
        """Charge calls that were sent beyond a grant, or refund unused ones."""
        self._next_time += extra_call_count / self.rate

    def limit_rate(self, max_rate: float | None) -> None:
        """Apply a configured limit. The lowest one of an account holds."""
        if max_rate is not None and max_rate < self.max_rate:
            self.max_rate = max_rate
            self.rate = min(self.rate, max_rate)

    def restore(self, estimated_limit: float) -> None:
        self.estimated_limit = self.rate = min(estimated_limit, self.max_rate)
        self._period = MAX_PERIOD / 4

    def record_success(self, grant: Grant, call_count: int) -> None:
        self._noise_score = max(0.0, self._noise_score - 2 * self._noise_share * call_count)
        if grant.time < self._decrease_time:
            return
        self._accepted_count += call_count
        if not grant.was_paced:
            return
        if self.estimated_limit is None:
            rate = self.rate + SLOW_START_GAIN * call_count
        else:
            self._progress += call_count / self.rate / self._period
            excess = max(0.0, self._progress - 1)
            rate = self.estimated_limit * (0.95 + 0.05 * self._progress + 0.02 * excess**3)
        self.rate = min(rate, self.max_rate)

    def record_refusal(self, grant: Grant, call_count: int, retry_after: float, now: float) -> None:
        if grant.time < self._decrease_time:
            return
        if self._noise_share:
            self._noise_score += call_count
            if self._noise_score < NOISE_SCORE_THRESHOLD:
                return
            self._noise_score = 0.0
        if self._accepted_count == 0 and self.estimated_limit is not None:
            # The allowance of a fixed window is spent: waiting helps, a lower rate does not.
            self._pause = min(2 * self._pause, MAX_PAUSE)
        else:
            self._pause = max(MIN_PAUSE, self._pause / 4)
            self._decrease_rate(grant, retry_after)
        self._decrease_time = now
        self._resume_time = now + max(self._pause, min(retry_after, MAX_RETRY_AFTER))
        self._accepted_count = 0

    def _decrease_rate(self, grant: Grant, retry_after: float) -> None:
        previous = self.estimated_limit
        if previous is None:
            # Slow start overshoots by the provider's burst allowance; a configured rate is nearly right.
            estimate = grant.rate * (0.9 if grant.rate == self.max_rate else 0.4)
        else:
            # Calls granted before the refused one may still be in flight, so this can only be too low.
            measured = self._accepted_count / max(grant.time - self._resume_time, 1e-3)
            upper_bound = grant.rate * (0.7 if self._progress < 0.2 else 1.0)
            estimate = min(max(measured, 0.7 * grant.rate), upper_bound)
            if self._detect_noise(grant.rate, previous):
                return
        estimate = max(estimate, MIN_RATE)
        if previous is not None and 0.8 < estimate / previous < 1.25:
            longest = max(MAX_PERIOD, MIN_CALLS_PER_PERIOD / estimate, 10 * min(retry_after, 10))
            self._period = min(4 * self._period, longest)
        else:
            self._period = max(MIN_PERIOD, MIN_CALLS_PER_PERIOD / 10 / estimate)
        self.estimated_limit = estimate
        self.rate = 0.95 * estimate
        self._progress = 0.0

    def _detect_noise(self, rate: float, previous_estimate: float) -> bool:
        if rate > previous_estimate:
            self._streak.clear()
            self._noise_share *= 0.9
            return False
        self._streak.append((rate, self._accepted_count))
        if len(self._streak) < 5 or rate > 0.3 * self._streak[0][0]:
            return False
        accepted_count = sum(count for _, count in self._streak)
        self._noise_share = min(0.4, max(1.5 * self._noise_share, len(self._streak) / accepted_count))
        self.rate = max(self._streak[0][0], min(INITIAL_RATE, self.max_rate))
        self.estimated_limit = None
        self._streak.clear()
        return True
