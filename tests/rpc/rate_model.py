"""A discrete-event model of clients that share one `RateLimiter` against a provider's limit."""

import heapq
import random
from dataclasses import dataclass


class TokenBucket:
    def __init__(self, rate, burst_seconds=1.0):
        self.rate, self.capacity = rate, max(1.0, rate * burst_seconds)
        self._tokens, self._time = self.capacity, 0.0

    def accept(self, now, call_count):
        self._tokens = min(self.capacity, self._tokens + (now - self._time) * self.rate)
        self._time = now
        is_accepted = self._tokens >= min(call_count, self.capacity)
        self._tokens -= call_count * is_accepted
        return is_accepted


class FixedWindow:
    def __init__(self, rate, window_seconds=1.0):
        self.rate, self.window_seconds = rate, window_seconds
        self._window, self._count = 0, 0

    def accept(self, now, call_count):
        if (window := int(now / self.window_seconds)) != self._window:
            self._window, self._count = window, 0
        self._count += call_count
        return self._count <= self.rate * self.window_seconds


@dataclass
class RateResult:
    accepted_count: int = 0
    refused_count: int = 0

    @property
    def refused_share(self):
        return self.refused_count / (self.accepted_count + self.refused_count)


def run_clients(
    limiter, provider, seconds, *, start=0.0, latency=0.1, retry_after=0.0, noise=0.0, batch_seconds=0, seed=1
):
    """Keep `limiter` saturated for `seconds`. `noise` is the share of calls that are refused at random.

    During the first `batch_seconds`, a third of the requests are batches, which are refused as a whole.
    """
    generator = random.Random(seed)
    result, events, now = RateResult(), [], start
    while now < start + seconds:
        ready_time = max(now, limiter.get_ready_time(is_head=False))
        if not events or ready_time < events[0][0]:
            now = ready_time
            arrival_time = now + latency * generator.uniform(0.2, 0.5)
            call_count = generator.choice([1, 1, 3]) if now < start + batch_seconds else 1
            grant = limiter.take(call_count, False, now)
            heapq.heappush(events, (arrival_time, "arrival", grant, call_count))
            continue
        now, kind, grant, call_count = heapq.heappop(events)
        if kind == "arrival":
            is_accepted = generator.random() >= noise and provider.accept(now, call_count)
            delay = latency * (generator.uniform(0.5, 1.5) if is_accepted else 0.35)
            heapq.heappush(events, (now + delay, "success" if is_accepted else "refusal", grant, call_count))
        elif kind == "success":
            result.accepted_count += call_count
            limiter.record_success(grant, call_count)
        else:
            result.refused_count += call_count
            limiter.record_refusal(grant, call_count, retry_after, now)
    return result
