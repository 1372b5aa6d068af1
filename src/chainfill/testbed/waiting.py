"""Polling with a deadline."""

import time
from collections.abc import Callable
from typing import TypeVar

from chainfill.runtime.errors import ChainfillError

T = TypeVar("T")


class WaitTimeoutError(ChainfillError):
    """A condition did not become true before its timeout."""


def wait_until(
    condition: Callable[[], T | None], description: str, timeout: float = 60, interval: float = 0.05
) -> T:
    """Return the first truthy result of `condition`. A failed connection counts as a false result."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            result = condition()
        except (ConnectionError, TimeoutError) as error:
            outcome = repr(error)
        else:
            if result:
                return result
            outcome = repr(result)
        if time.monotonic() >= deadline:
            raise WaitTimeoutError(
                f"timeout of {timeout} s waiting for {description}; last result: {outcome}"
            )
        time.sleep(interval)
