"""Tells the pool why a caller that retries until cancelled makes no progress."""

import time
from collections.abc import Callable
from typing import Self

from chainfill.model.config.model import Endpoint
from chainfill.rpc.endpoints.observations import Stall
from chainfill.rpc.endpoints.permits import STALL_SECONDS

MIN_STALL_FAILURE_COUNT = 3


class StallTracker:
    """A context manager that withdraws its stall reason when it exits."""

    def __init__(self, report: Callable[[Stall], None]) -> None:
        self.failure_count = 0
        self._report = report
        self._start_time = 0.0
        self._reported_block: int | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.reset()

    def record_failure(self, endpoint: Endpoint, first_block: int, last_block: int, cause: str) -> None:
        if self.failure_count == 0:
            self._start_time = time.monotonic()
        self.failure_count += 1
        if (
            self.failure_count >= MIN_STALL_FAILURE_COUNT
            and time.monotonic() - self._start_time > STALL_SECONDS
        ):
            if self._reported_block is None:
                self._reported_block = first_block
            reason = f"{endpoint.label} does not serve blocks {first_block}-{last_block}: {cause}"
            reason += "" if "rpc_urls" in cause else ". If this lasts, add another endpoint to rpc_urls"
            self._report(Stall(self._reported_block, reason))

    def reset(self) -> None:
        self.failure_count = 0
        if self._reported_block is not None:
            self._report(Stall(self._reported_block))
            self._reported_block = None
