"""Chooses how many calls a batch has, and how many batches run at once. No I/O and no clock.

A gateway runs the calls of a batch in parallel, and a node runs them in turn. So batches grow while they are
quick, and shrink in favor of more requests where they are slow. See journal/contract-calls.md.
"""

INITIAL_BATCH_SIZE, MIN_BATCH_SIZE, MAX_BATCH_SIZE = 8, 4, 100
INITIAL_REQUEST_LIMIT, MAX_REQUEST_LIMIT = 64, 1_024
MAX_CALLS_IN_FLIGHT = 4_096
TARGET_SECONDS = 0.8
OVERLOAD_RATIO = 3.0
"""A call that takes this many times as long as the quickest ones has waited in the endpoint's queue."""


class BatchSizer:
    def __init__(self) -> None:
        self.batch_size = INITIAL_BATCH_SIZE
        self._request_limit = float(INITIAL_REQUEST_LIMIT)
        self._min_call_seconds = float("inf")

    @property
    def request_limit(self) -> int:
        return max(1, min(int(self._request_limit), MAX_CALLS_IN_FLIGHT // self.batch_size))

    def record_success(self, call_count: int, seconds: float) -> None:
        call_seconds = seconds / call_count
        self._min_call_seconds = min(self._min_call_seconds, call_seconds)
        fitting_count = int(TARGET_SECONDS / max(call_seconds, 1e-6))
        if seconds > TARGET_SECONDS:
            self.batch_size = min(self.batch_size, max(MIN_BATCH_SIZE, fitting_count))
        elif call_count >= self.batch_size:
            self.batch_size = min(MAX_BATCH_SIZE, 2 * call_count, fitting_count)
        is_queued = seconds > TARGET_SECONDS and call_seconds > OVERLOAD_RATIO * self._min_call_seconds
        if is_queued:
            self._request_limit = max(float(MIN_BATCH_SIZE), self.request_limit - 0.5)
            # The contracts may only have become slower.
            self._min_call_seconds *= 1 + 0.1 / self._request_limit
        else:
            self._request_limit = min(MAX_REQUEST_LIMIT, self._request_limit + 2)

    def record_failure(self, is_timeout: bool) -> None:
        self._request_limit = max(1.0, self.request_limit / 2)
        if is_timeout:
            self.batch_size = max(1, self.batch_size // 2)
