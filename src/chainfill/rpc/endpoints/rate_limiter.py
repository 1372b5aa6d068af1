"""Paces the calls of one account and learns its rate limit from refusals. No I/O and no clock.

1. Slow start: the rate grows exponentially with each accepted call that had to wait.
2. A provider's token bucket is empty at each refusal, so the calls accepted between two refusals,
   divided by the time, estimate the limit. After a short pause the rate resumes just below that estimate.
3. From there it grows slowly, then faster, until the next refusal. That cycle lengthens while the
   estimates agree. If the refusal is overdue, the rate grows five times as fast. While `latest` is refused,
   the cycle takes seconds, since a refusal then costs less than a limit that has ended.
4. If nothing is accepted after a pause, the allowance of a fixed window is spent. The pause doubles, and
   the rate ramps up from a fraction of what it was.
5. Isolated refusals, and those that persist although the rate has fallen, are noise and are discounted.

Calls are counted by their weight, so the unit is one `eth_getLogs` call. Under a configured limit, which is
one of requests, each call counts as 1.

See journal/rate-learning.md.
"""

import math
from typing import NamedTuple

from chainfill.rpc.endpoints.call_window import CallWindow

INITIAL_RATE = 20.0
PROBE_BURST_CALLS = 32
RESTART_RATE = 4.0
MIN_RATE = 0.2
MAX_RATE = 1e6
SLOW_START_GAIN = 3.0
"""Calls per second added for each accepted call."""
FAST_START_GAIN = 9.0
"""It reaches 10,000 calls a second 1.5 s sooner, and doubles the refusals of a limit's first discovery."""
BURST_SECONDS = 0.05
IDLE_MEMORY_SECONDS = 0.5
MIN_PAUSE = 0.2
MAX_PAUSE = 4.0
MAX_RETRY_AFTER = 600.0
MAX_CHEAP_RETRY_AFTER = 1.0
"""A shorter delay is the time until the provider's bucket holds the refused calls, so it wastes no rate."""
PERIOD_RANGE = 16
PERIODS_PER_INTERVAL = 2
MAX_PROGRESS = 6.0
"""Periods without a refusal after which the limit has evidently risen, and slow start begins again."""
OVERDUE_PROGRESS = 0.4
OVERDUE_SPEEDUP = 5
"""Once a cycle has outlasted the previous two by `OVERDUE_PROGRESS`, the limit has probably risen."""
MAX_PERIOD = 10.0
MIN_CALLS_PER_PERIOD = 200
MAX_LOW_RATE_PERIOD = 25.0
"""It overrides `MIN_CALLS_PER_PERIOD`."""
URGENT_PERIOD = 1.5
MIN_NOISE_SHARE = 0.015
MAX_NOISE_SHARE = 0.3
NOISE_STREAK_LENGTH = 4


class Grant(NamedTuple):
    time: float
    rate: float
    was_paced: bool
    sequence: float
    """Calls granted before this one."""


class RateLimiter:
    def __init__(self, max_rate: float | None = None) -> None:
        self.max_rate = max_rate or MAX_RATE
        self.rate = max_rate or INITIAL_RATE
        self.window = CallWindow(max_rate)
        self.estimated_limit: float | None = None
        self._urgency_end_time = -math.inf
        self._urgent_period = URGENT_PERIOD
        self._initial_gain = SLOW_START_GAIN
        """Until the first pause."""
        self._next_time = self._next_head_time = -math.inf
        self._pause_time = self._resume_time = -math.inf
        self._idle_seconds = 0.0
        self._take_time = -math.inf
        self._pause = MIN_PAUSE
        self._period = MAX_PERIOD / PERIOD_RANGE
        self._progress = 0.0
        self._refusal_progress = (MAX_PROGRESS, MAX_PROGRESS)
        """At the last two decreases."""
        self._sequence = self._pause_sequence = 0.0
        self._paced_count = self._refused_count = 0.0
        """Since the last pause."""
        self._noise_share = MIN_NOISE_SHARE
        self._refusal_score = 0.0
        """A cumulative sum of the refusals beyond twice the noise share."""
        self._streak: list[tuple[float, float, float]] = []
        """(rate, accepted calls, refused calls) of consecutive decreases that did not stop the refusals."""

    @property
    def has_limit(self) -> bool:
        return self.estimated_limit is not None or self.max_rate < MAX_RATE

    @property
    def granted_weight(self) -> float:
        return self._sequence

    def get_ready_time(self, is_head: bool) -> float:
        """A head call does not wait for the debt of a backfill batch, but adds to it."""
        return max(self._resume_time, self._next_head_time if is_head else self._next_time)

    def get_pause_seconds(self, now: float) -> float:
        return max(0.0, self._resume_time - now)

    def get_probe_lead(self) -> float:
        """Return how far probes may run ahead of the rate. They are few, and a start waits for each."""
        return 0.0 if self.has_limit or self._resume_time > -math.inf else PROBE_BURST_CALLS / self.rate

    def get_idle_share(self, now: float) -> float:
        """Return the share of the rate that has recently gone unused."""
        earlier_seconds = self._idle_seconds * math.exp((self._take_time - now) / IDLE_MEMORY_SECONDS)
        current_seconds = max(0.0, now - BURST_SECONDS - self.get_ready_time(is_head=False))
        return min(1.0, (earlier_seconds + current_seconds) / IDLE_MEMORY_SECONDS)

    def take(self, call_count: int, is_head: bool, now: float, call_weight: float = 1.0) -> Grant:
        weight = call_count * call_weight
        self._idle_seconds, self._take_time = self.get_idle_share(now) * IDLE_MEMORY_SECONDS, now
        floor = max(now - BURST_SECONDS, self._resume_time)
        was_paced = max(self._next_time, self.get_ready_time(is_head)) >= now - BURST_SECONDS / 3
        grant = Grant(now, self.rate, was_paced, self._sequence)
        self.window.add_calls(call_count, now)
        self._sequence += weight
        self._paced_count += weight * grant.was_paced
        self._next_time = max(self._next_time, floor) + weight / self.rate
        if is_head:
            # The head gets at most 80% of the rate, so that it can't starve the backfill.
            head_floor = now - 4 * BURST_SECONDS
            self._next_head_time = max(self._next_head_time, head_floor) + 1.25 * weight / self.rate
        return grant

    def adjust(self, extra_weight: float) -> None:
        """Charge calls that were sent beyond a grant, or refund unused ones."""
        self._sequence += extra_weight
        self._next_time += extra_weight / self.rate

    def enable_fast_start(self) -> None:
        self._initial_gain = FAST_START_GAIN

    def shorten_period(self, end_time: float) -> None:
        """Test the learned limit within seconds, with the grants until `end_time`."""
        self._urgency_end_time = end_time

    def limit_rate(self, max_rate: float | None) -> None:
        """Apply a configured limit. The lowest one of an account holds."""
        if max_rate is not None and max_rate < self.max_rate:
            self.max_rate, self.window = max_rate, CallWindow(max_rate)
            self.rate = min(self.rate, max_rate)

    def set_lent_rate(self, max_rate: float) -> None:
        """Replace the configured limit with this process's share of it."""
        self.max_rate, self.window.call_limit = max_rate, math.floor(max_rate)
        self.rate = max_rate if self.estimated_limit is None else min(self.rate, max_rate)

    def restore(self, estimated_limit: float | None, rate: float) -> None:
        """Continue from an earlier leader's figures. Its slow start may have been ahead of the refusals."""
        if estimated_limit is None:
            self.rate = min(max(self.rate, rate / 4), self.max_rate)
        else:
            self.estimated_limit = self.rate = min(estimated_limit, self.max_rate)
            self._period = MAX_PERIOD / 4

    def discard_estimate(self) -> None:
        """Begin the slow start again, after refusals proved to be about the size of their requests."""
        self.rate = max(self.rate, INITIAL_RATE if self.max_rate == MAX_RATE else self.max_rate)
        self.estimated_limit, self._progress, self._pause = None, 0.0, MIN_PAUSE

    def record_success(self, grant: Grant, weight: float) -> None:
        if grant.time <= self._pause_time:
            return
        score = self._refusal_score - 2 * self._noise_share * weight
        if score <= 0 < self._refusal_score and self._noise_share == MIN_NOISE_SHARE:
            self._noise_share *= 1.1
        self._refusal_score = max(0.0, score)
        if not grant.was_paced:
            return
        has_paused = self._resume_time > -math.inf
        rate = self.rate + (SLOW_START_GAIN if has_paused or self.has_limit else self._initial_gain) * weight
        if self.estimated_limit is not None:
            is_overdue = self._progress > max(2.0, *self._refusal_progress) + OVERDUE_PROGRESS
            period = (
                self._period / OVERDUE_SPEEDUP if is_overdue and self._period >= MAX_PERIOD else self._period
            )
            if grant.time < self._urgency_end_time:
                period = min(period, self._urgent_period)
            self._progress += weight / max(self.rate, self.estimated_limit) / period
            excess = max(0.0, self._progress - 1)
            rate = min(rate, self.estimated_limit * (0.95 + 0.05 * self._progress + 0.02 * excess**3))
            if self._progress > MAX_PROGRESS:
                self.estimated_limit, self._progress = None, 0.0
        self.rate = min(rate, self.max_rate)

    def record_refusal(self, grant: Grant, weight: float, retry_after: float, now: float) -> None:
        if grant.time <= self._pause_time:
            return
        self._refused_count += weight
        self._refusal_score += weight
        has_noise = self._noise_share > MIN_NOISE_SHARE
        accepted_count = max(0, grant.sequence - self._pause_sequence - self._refused_count + weight)
        is_explicit = (retry_after > 0 or accepted_count == 0 or self._progress > 1) and not has_noise
        if self._refusal_score < (6.0 if has_noise else 2.5) and not is_explicit and retry_after <= 1:
            return
        if accepted_count == 0 and self._pause_sequence:
            if self._pause == MIN_PAUSE and self.estimated_limit is not None:
                self.estimated_limit *= 0.8
            self._pause = min(2 * self._pause, MAX_PAUSE)
            self.rate = min(self.rate, max(self.rate / 8, RESTART_RATE))
        else:
            self._pause = MIN_PAUSE
            if not self._detect_noise(grant.rate, accepted_count):
                self._decrease_rate(grant, accepted_count, retry_after)
        self._pause_time, self._pause_sequence = now, self._sequence
        self._resume_time = now + max(self._pause, min(retry_after, MAX_RETRY_AFTER))
        self._paced_count = self._refused_count = 0
        self._refusal_score = 0.0

    def _decrease_rate(self, grant: Grant, accepted_count: float, retry_after: float) -> None:
        previous = self.estimated_limit
        if previous is None or self._resume_time == -math.inf:
            # Slow start overshoots by the provider's burst allowance; a configured rate is nearly right.
            estimate = grant.rate * (0.4 if previous is None and grant.rate < self.max_rate else 0.9)
        else:
            refill_seconds = min(1.0, self._resume_time - self._pause_time)
            estimate = accepted_count / (grant.time - self._resume_time + refill_seconds)
            if self._paced_count < 0.8 * accepted_count:
                # The average is too low, since the callers were idle at times.
                estimate = max(estimate, 0.6 * grant.rate)
            elif self._progress > 1.5:
                # The average is too low if the provider's bucket is small, and overflowed.
                estimate = max(estimate, min(1.1 * previous, 0.92 * grant.rate))
                if grant.time - self._resume_time > MAX_PERIOD and self._progress > 3:
                    estimate = max(estimate, 0.8 * grant.rate)
            elif estimate < 0.2 * previous:
                self.estimated_limit, self.rate = None, max(estimate, min(RESTART_RATE, grant.rate))
                return
            elif accepted_count > 0.5 * previous:
                estimate = max(estimate, 0.7 * previous)
        estimate = max(min(estimate, grant.rate), MIN_RATE)
        retry_period = 10 * min(retry_after, 10)
        self._urgent_period = URGENT_PERIOD if retry_after < MAX_CHEAP_RETRY_AFTER else retry_period
        longest = max(MAX_PERIOD, min(MIN_CALLS_PER_PERIOD / estimate, MAX_LOW_RATE_PERIOD), retry_period)
        is_converging = previous is not None and 0.4 < estimate / previous < 2
        self._period = min(4 * self._period, longest) if is_converging else longest / PERIOD_RANGE
        if retry_after < MAX_CHEAP_RETRY_AFTER and self._noise_share < 2 * MIN_NOISE_SHARE:
            # A refusal costs little, so the imprecise estimate from a short interval is tested again soon.
            interval = max(grant.time - self._resume_time, MIN_PAUSE)
            self._period = min(self._period, PERIODS_PER_INTERVAL * interval)
        self.estimated_limit = estimate
        self.rate = 0.95 * estimate
        self._refusal_progress = self._refusal_progress[1], self._progress
        self._progress = 0.0

    def _detect_noise(self, rate: float, accepted_count: float) -> bool:
        if self.estimated_limit is None:
            self._streak = [(rate, 0, 0)]
            return False
        if self._progress > 2:
            self._streak.clear()
            self._noise_share = max(MIN_NOISE_SHARE, 0.8 * self._noise_share)
        self._streak.append((rate, accepted_count, self._refused_count))
        del self._streak[: -4 * NOISE_STREAK_LENGTH]
        # Under a real limit the rate stops falling, and refusals become rare.
        recent = self._streak[-NOISE_STREAK_LENGTH:]
        if len(self._streak) <= NOISE_STREAK_LENGTH or rate > 0.7 * recent[0][0]:
            return False
        refused_count = sum(entry[2] for entry in recent)
        share = refused_count / (refused_count + sum(entry[1] for entry in recent))
        self._noise_share = min(MAX_NOISE_SHARE, max(1.5 * self._noise_share, share))
        self.rate = max(recent[0][0], min(INITIAL_RATE, self.max_rate))
        self.estimated_limit = None
        self._streak.clear()
        return True
