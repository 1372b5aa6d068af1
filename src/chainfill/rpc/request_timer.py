"""Records when an operation of many calls has sent its last request."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar


class RequestTimer:
    def __init__(self) -> None:
        self.last_request_time = time.monotonic()

    @contextmanager
    def activate(self) -> Iterator[None]:
        """Apply to each `EndpointClient` request of the current task, and of all tasks that it starts."""
        token = _active_timer.set(self)
        try:
            yield
        finally:
            _active_timer.reset(token)


_active_timer: ContextVar[RequestTimer | None] = ContextVar("request_timer", default=None)


def record_request() -> None:
    if (timer := _active_timer.get()) is not None:
        timer.last_request_time = time.monotonic()
