"""Repeats a request that takes far longer than similar ones, and takes the first answer."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

Result = TypeVar("Result")

MIN_SAMPLE_COUNT = 8
MAX_SAMPLE_COUNT = 64
MIN_DELAY_SECONDS = 0.1
DELAY_FACTOR = 2
"""Times the 90th percentile of the latency, so that fewer than a tenth of the requests are repeated."""
MIN_UNMEASURED_DELAY_SECONDS = 2.0
"""With fewer than `MIN_SAMPLE_COUNT` latencies."""
MAX_BACKOFF_SECONDS = 1.0
"""Requests that were sent into an outage never answer, so only a new one can find its end."""
MAX_REFUSAL_COUNT = 3
"""Fewer would let a fast pruned backend always beat a slow archive behind the same URL."""
HANG_WEIGHT, MIN_HANG_SHARE = 1 / 32, 0.05
"""One hang alone stays below that share."""
MIN_HANG_DELAY_SECONDS, HANG_LATENCY_FACTOR = 0.25, 5
LATENCY_DECAY = 0.9


class RandomHangs:
    """Of requests whose latency varies with their size. A hang is random if a repetition is answered."""

    def __init__(self) -> None:
        self._share = 0.0
        self._latency = 0.0
        """A decaying maximum."""

    def record_response(self, latency: float, hang_count: int) -> None:
        self._share += HANG_WEIGHT * (hang_count - self._share)
        self._latency = max(latency, LATENCY_DECAY * self._latency)

    @property
    def are_frequent(self) -> bool:
        return self._share > MIN_HANG_SHARE

    @property
    def hedge_delay(self) -> float:
        return max(MIN_HANG_DELAY_SECONDS, HANG_LATENCY_FACTOR * self._latency) if self._latency else math.inf


class HedgedAttempts:
    """Starts an attempt whenever the newest one ends or is overdue. Earlier ones keep running."""

    def __init__(self, max_count: int) -> None:
        self._max_count = max_count
        self._tasks: list[asyncio.Task[None]] = []
        self._wakeup = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._is_overdue = False

    @property
    def running_count(self) -> int:
        return len(self._tasks)

    def set_hedge_delay(self, seconds: float | None) -> None:
        """The calling attempt is overdue after `seconds`. With None, as at its start, it never is.

        An attempt that already has a hedge gets no other one, so its call has no effect.
        """
        if [asyncio.current_task()] != self._tasks[-1:]:
            return
        self._cancel_timer()
        if seconds is not None:
            self._timer = asyncio.get_running_loop().call_later(seconds, self._mark_overdue)

    async def run_until(
        self, is_done: Callable[[], bool], make_attempt: Callable[[bool], Coroutine[Any, Any, None]]
    ) -> None:
        """`make_attempt` is told whether the attempt before it is overdue. Raises what an attempt raises."""
        try:
            while not is_done():
                if not self._tasks or self._tasks[-1].done() or self._is_overdue:
                    is_hedge = bool(self._tasks) and not self._tasks[-1].done()
                    self._tasks = [task for task in self._tasks if not task.done()]
                    if len(self._tasks) >= self._max_count:
                        self._tasks.pop(1).cancel()  # The oldest may be a slow one that is about to finish.
                    self._cancel_timer()
                    self._tasks.append(asyncio.create_task(make_attempt(is_hedge)))
                    self._tasks[-1].add_done_callback(lambda _: self._wakeup.set())
                await self._wakeup.wait()
                self._wakeup.clear()
                for task in self._tasks:
                    if task.done():
                        task.result()
        finally:
            self._cancel_timer()
            while self._tasks:
                self._tasks.pop().cancel()

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._is_overdue = None, False

    def _mark_overdue(self) -> None:
        self._is_overdue = True
        self._wakeup.set()


class Hedger:
    """Chooses the hedge delay for one kind of request from its latencies."""

    def __init__(self) -> None:
        self._latencies: deque[float] = deque(maxlen=MAX_SAMPLE_COUNT)

    async def run_request(
        self,
        request: Coroutine[Any, Any, Result],
        repeat_request: Callable[[], Coroutine[Any, Any, Result]],
        is_success: Callable[[Result], bool],
        is_refusal: Callable[[Result], bool] = lambda _: False,
    ) -> Result:
        """Return the result of `request`, or an earlier success or repeated refusal of `repeat_request`."""
        results: list[tuple[Result, float]] = []
        attempts, delay = HedgedAttempts(max_count=2), self._get_delay()
        refusal_count = 0

        async def make_attempt(is_hedge: bool) -> None:
            nonlocal delay, refusal_count
            delay = max(delay, min(2 * delay, MAX_BACKOFF_SECONDS)) if is_hedge else delay
            attempts.set_hedge_delay(delay)
            start_time = time.monotonic()
            result = await (repeat_request() if is_hedge else request)
            refusal_count += is_refusal(result)
            if is_hedge and not is_success(result) and refusal_count < MAX_REFUSAL_COUNT:
                await asyncio.Event().wait()  # Until the next hedge replaces this one.
            results.append((result, time.monotonic() - start_time))

        await attempts.run_until(lambda: bool(results), make_attempt)
        result, latency = results[0]
        if is_success(result):
            # With the wait for its hedge, each hanging request would double the delay of the next one.
            self._latencies.append(latency)
        return result

    def _get_delay(self) -> float:
        latencies = sorted(self._latencies) or [0.0]
        min_delay = MIN_DELAY_SECONDS if len(latencies) >= MIN_SAMPLE_COUNT else MIN_UNMEASURED_DELAY_SECONDS
        return max(min_delay, DELAY_FACTOR * latencies[int(0.9 * len(latencies))])
