"""Which endpoints are known to serve the stored branch, and when to check them again. No I/O and no clock.

A URL may start to serve another network at any time, and a range of logs does not show which one it is from.
So what workers have fetched is committed only after each endpoint in use has shown a stored hash again.

Rules:

- An endpoint with another history is excluded, and all that is fetched but not committed is discarded,
  both then and when the endpoint returns.
- An endpoint that does not answer holds the commits up, unless another one has passed. Then it is excluded.
"""

import math
from dataclasses import dataclass

CALLS_PER_CHECK = 1_000
"""Bounds the calls that are wasted on another network while no commit asks for a check."""
MIN_INTERVAL_SECONDS = 0.25
IDLE_INTERVAL_SECONDS = 2.0
CALLS_PER_COMMIT = 1_000
MAX_COMMIT_DELAY_SECONDS = 20.0
"""While calls are scarce, commits share a check until one of these is reached. The delay starts lower."""
RETRY_SECONDS = 1.0
RESPONSE_TIMEOUT_SECONDS = 3.0
PASSES_AFTER_MISMATCH = 16
"""A load balancer may still have a backend on the other network."""


@dataclass
class EndpointCheckState:
    start_time: float = -math.inf
    call_count: int = 0
    """Both as of the start of the last check."""
    is_running: bool = False
    is_requested: bool = True
    verified_time: float = -math.inf
    """The start of the last check that passed."""
    mismatch: str | None = None
    pass_count: int = 0
    failure: str | None = None
    is_suspended: bool = False
    commit_delay: float = MIN_INTERVAL_SECONDS / 2

    @property
    def exclusion_reason(self) -> str | None:
        return self.mismatch or ((self.failure or "no response") if self.is_suspended else None)


class NetworkState:
    def __init__(self, endpoint_count: int) -> None:
        self.endpoints = [EndpointCheckState() for _ in range(endpoint_count)]
        self.awaited_time = -math.inf
        """A commit waits for checks that start at this time or later."""
        self.pending_discard_count = 0

    @property
    def verified_time(self) -> float:
        """All responses before this time came from the stored branch, or were discarded."""
        times = (state.verified_time for state in self.endpoints if state.exclusion_reason is None)
        return -math.inf if self.pending_discard_count else min(times, default=-math.inf)

    @property
    def is_idle(self) -> bool:
        """Whether only a new request, or `CALLS_PER_CHECK` further calls, can make a check due."""
        return self.awaited_time == -math.inf and not any(
            state.is_requested or state.is_running or state.failure or state.exclusion_reason
            for state in self.endpoints
        )

    def is_check_due(self, endpoint_index: int, call_count: int, has_spare_rate: bool, now: float) -> bool:
        state = self.endpoints[endpoint_index]
        seconds = now - state.start_time
        if state.mismatch and state.pass_count and not state.failure:
            return True
        if state.exclusion_reason or state.failure:
            return seconds >= RETRY_SECONDS
        is_overdue = seconds >= state.commit_delay or call_count - state.call_count >= CALLS_PER_COMMIT
        if state.verified_time < self.awaited_time and (has_spare_rate or is_overdue):
            return True
        if state.is_requested:
            return seconds >= RETRY_SECONDS
        return call_count - state.call_count >= CALLS_PER_CHECK and seconds >= MIN_INTERVAL_SECONDS

    def record_start(self, endpoint_index: int, call_count: int, now: float) -> None:
        state = self.endpoints[endpoint_index]
        state.start_time, state.call_count = now, call_count
        state.is_running, state.is_requested = True, False

    def is_last_required_pass(self, endpoint_index: int) -> bool:
        """Tell whether one more pass ends the exclusion of an endpoint that had another history."""
        state = self.endpoints[endpoint_index]
        return state.mismatch is not None and state.pass_count + 1 >= PASSES_AFTER_MISMATCH

    def record_pass(self, endpoint_index: int) -> None:
        state = self.endpoints[endpoint_index]
        state.is_running, state.is_suspended, state.failure = False, False, None
        state.verified_time = state.start_time
        state.pass_count += 1
        state.commit_delay = min(3 * state.commit_delay, MAX_COMMIT_DELAY_SECONDS)
        if state.pass_count >= PASSES_AFTER_MISMATCH:
            state.mismatch = None

    def record_mismatch(self, endpoint_index: int, reason: str) -> None:
        state = self.endpoints[endpoint_index]
        state.is_running, state.failure, state.mismatch, state.pass_count = False, None, reason, 0

    def record_failure(self, endpoint_index: int, cause: str) -> None:
        state = self.endpoints[endpoint_index]
        state.is_running, state.failure = False, cause

    def suspend_unresponsive(self, now: float) -> None:
        for state in self.endpoints:
            if state.failure or (state.is_running and now - state.start_time > RESPONSE_TIMEOUT_SECONDS):
                state.is_suspended |= state.verified_time < self.awaited_time and any(
                    other.verified_time >= self.awaited_time and not other.exclusion_reason
                    for other in self.endpoints
                )
