"""`asyncio.timeout` for blocks that are entered ten thousand times a second, and hardly ever time out."""

import asyncio
import time


class Interruption:
    """Lets other code cancel a block of the task that creates it."""

    __slots__ = ("_cancel_count", "_task", "is_requested")

    def __init__(self) -> None:
        task = asyncio.current_task()
        assert task is not None
        self._task = task
        self._cancel_count = task.cancelling()
        self.is_requested = False

    def request(self) -> None:
        """Call this only while the task is waiting inside the block."""
        if not self.is_requested:
            self.is_requested = True
            self._task.cancel()

    def finish(self, error: BaseException | None) -> bool:
        """Call this as the block ends with `error`. Return whether that is this cancellation and no other."""
        if not self.is_requested:
            return False
        return self._task.uncancel() <= self._cancel_count and isinstance(error, asyncio.CancelledError)


class TimeoutQueue:
    """Requests interruptions at ascending deadlines, with one timer for all of them."""

    def __init__(self) -> None:
        self._deadlines: dict[Interruption, float] = {}
        self._timer: asyncio.TimerHandle | None = None

    def add(self, interruption: Interruption, deadline: float) -> None:
        """`deadline` is of `time.monotonic`."""
        self._deadlines[interruption] = deadline
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(deadline - time.monotonic(), self._expire)

    def remove(self, interruption: Interruption) -> None:
        self._deadlines.pop(interruption, None)

    def _expire(self) -> None:
        self._timer = None
        for interruption, deadline in list(self._deadlines.items()):
            if deadline > time.monotonic():
                self.add(interruption, deadline)
                return
            self.remove(interruption)
            interruption.request()
