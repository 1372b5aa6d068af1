"""Repeats a request that takes far longer than similar ones, and takes the first answer."""

import asyncio
import statistics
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


class Hedger:
    """For one kind of request."""

    def __init__(self) -> None:
        self._latencies: deque[float] = deque(maxlen=MAX_SAMPLE_COUNT)

    async def run_request(
        self,
        request: Coroutine[Any, Any, Result],
        repeat_request: Callable[[], Coroutine[Any, Any, Result | None]],
    ) -> Result:
        """Return the result of `request`, or an earlier one of `repeat_request` that is not None."""

        async def run_hedge(timeout: asyncio.Timeout) -> Result | None:
            if len(self._latencies) < MIN_SAMPLE_COUNT:
                return None
            slow_latency = statistics.quantiles(self._latencies, n=10, method="inclusive")[-1]
            await asyncio.sleep(max(MIN_DELAY_SECONDS, DELAY_FACTOR * slow_latency))
            if (hedged_result := await repeat_request()) is not None:
                timeout.reschedule(0)
            return hedged_result

        start_time = time.monotonic()
        result: Result | None
        try:
            async with asyncio.timeout(None) as timeout:
                hedge = asyncio.create_task(run_hedge(timeout))
                result = await request
        except TimeoutError:
            if not timeout.expired():
                raise
            result = hedge.result()
        finally:
            hedge.cancel()
        self._latencies.append(time.monotonic() - start_time)
        assert result is not None
        return result
