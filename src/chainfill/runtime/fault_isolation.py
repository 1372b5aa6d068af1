"""Confines an unexpected exception to one component, such as a chain, which restarts with backoff."""

import asyncio
import contextvars
import logging
import math
import time
import traceback
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from chainfill.runtime.errors import get_first_error

logger = logging.getLogger(__name__)

MIN_BACKOFF_SECONDS = 0.5
MAX_BACKOFF_SECONDS = 30.0
RECOVERY_SECONDS = 3.0
"""A failure is reported until the component has run this long again."""
MAX_REASON_LENGTH = 400

_spawned_tasks: set[asyncio.Task[None]] = set()
"""The event loop keeps only weak references."""


class FaultBoundary:
    def __init__(self, subject: str, redact: Callable[[str], str] = str) -> None:
        """`subject` starts the reason's sentence. `redact` removes secrets from one line of text."""
        self.last_failure: tuple[float, str] | None = None
        """Its Unix time and reason."""
        self._subject = subject
        self._redact = redact
        self._reason = ""
        self._backoff_seconds = 0.0
        self._retry_time = -math.inf

    @property
    def failure_reason(self) -> str | None:
        return self._reason if time.monotonic() < self._retry_time + RECOVERY_SECONDS else None

    @property
    def retry_seconds(self) -> float:
        """The rest of the current backoff."""
        return max(0.0, self._retry_time - time.monotonic())

    def record_failure(self, error: BaseException) -> str:
        """Log `error`, start the next backoff and return the reason. A backoff ignores later errors."""
        if (run_seconds := time.monotonic() - self._retry_time) >= 0:
            previous_seconds = self._backoff_seconds if run_seconds < 2 * MAX_BACKOFF_SECONDS else 0
            self._backoff_seconds = min(max(2 * previous_seconds, MIN_BACKOFF_SECONDS), MAX_BACKOFF_SECONDS)
            cause = get_first_error(error)
            reason = self._redact(f"{self._subject} failed and restarts: {type(cause).__name__}: {cause}")
            self.set_failure(reason[:MAX_REASON_LENGTH], self._backoff_seconds)
            self.last_failure = time.time(), self._reason
            lines = "".join(traceback.format_exception(error)).splitlines()
            logger.error(
                "%s (backoff %g s)\n%s", reason, self._backoff_seconds, "\n".join(map(self._redact, lines))
            )
        return self._reason

    def set_failure(self, reason: str, retry_seconds: float) -> None:
        self._reason, self._retry_time = reason, time.monotonic() + retry_seconds

    async def wait_for_retry(self) -> None:
        while self.retry_seconds:
            await asyncio.sleep(self.retry_seconds)

    async def run_with_restarts(
        self, run: Callable[[], Awaitable[None]], fatal_errors: tuple[type[Exception], ...] = ()
    ) -> None:
        """Call `run` until it returns, or raises one of `fatal_errors`, alone or in a group."""
        task = asyncio.current_task()
        assert task is not None
        while True:
            try:
                # In its own task, because a failing `TaskGroup` of Python 3.11 leaves its parent cancelling.
                return await asyncio.ensure_future(run())
            except Exception as error:
                if task.cancelling():
                    # An error in the cleanup of `run` has replaced the cancellation.
                    raise asyncio.CancelledError from error
                if ExceptionGroup("", [error]).subgroup(fatal_errors):
                    raise
                self.record_failure(error)
            await self.wait_for_retry()


def spawn_task(
    coroutine: Coroutine[Any, Any, None], boundary: FaultBoundary, context: contextvars.Context | None = None
) -> asyncio.Task[None]:
    """Start a task whose result nobody awaits. `boundary` records its exception.

    For a loop that must keep running, pass `boundary.run_with_restarts(run)` as `coroutine`.
    """

    def observe_task(task: asyncio.Task[None]) -> None:
        _spawned_tasks.discard(task)
        if not task.cancelled() and (error := task.exception()) is not None:
            boundary.record_failure(error)

    _spawned_tasks.add(task := asyncio.create_task(coroutine, context=context))
    task.add_done_callback(observe_task)
    return task
