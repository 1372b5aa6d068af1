"""Repeats a request that takes far longer than similar ones, and takes the first answer."""

import asyncio
import contextlib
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


class Hedger:
    """For one kind of request."""

    def __init__(self) -> None:
        self._latencies: deque[float] = deque(maxlen=MAX_SAMPLE_COUNT)

    async def run_request(
        self,
        request: Coroutine[Any, Any, Result],
        repeat_request: Callable[[], Coroutine[Any, Any, Result]],
        is_success: Callable[[Result], bool],
    ) -> Result:
        """Return the result of `request`, or an earlier success of `repeat_request`."""

        async def run_hedges(request_timeout: asyncio.Timeout) -> Result:
            """Each hedge replaces the one before it."""
            delay = self._get_delay()
            await asyncio.sleep(delay)
            while True:
                delay = max(delay, min(2 * delay, MAX_BACKOFF_SECONDS))
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(delay):
                        if is_success(hedged_result := await repeat_request()):
                            request_timeout.reschedule(0)
                            return hedged_result
                        await asyncio.sleep(delay)

        start_time = time.monotonic()
        try:
            async with asyncio.timeout(None) as timeout:
                hedges = asyncio.create_task(run_hedges(timeout))
                result = await request
        except TimeoutError:
            if not timeout.expired():
                raise
            result = hedges.result()
        finally:
            hedges.cancel()
        if is_success(result):
            self._latencies.append(time.monotonic() - start_time)
        return result

    def _get_delay(self) -> float:
        latencies = sorted(self._latencies) or [0.0]
        min_delay = MIN_DELAY_SECONDS if len(latencies) >= MIN_SAMPLE_COUNT else MIN_UNMEASURED_DELAY_SECONDS
        return max(min_delay, DELAY_FACTOR * latencies[int(0.9 * len(latencies))])
