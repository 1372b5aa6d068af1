"""Round-robin admission of work, so that one client cannot starve the others."""

import asyncio
import contextlib
import time
from collections import Counter, OrderedDict, deque
from collections.abc import AsyncIterator

from chainfill.query.errors import UnavailableError

STARTS_PER_ITERATION = 2
"""Between iterations the event loop reads the sockets. A backlog then waits here, where it can be
reordered and refused, and not in the kernel's buffers."""
MIN_SHED_LENGTH = 32
"""A shorter queue is a pause, not an overload."""
MAX_QUEUE_LENGTH = 512
OVERLOAD_MESSAGE = "The server is overloaded."


def decrement_count(counts: Counter[str], client: str) -> None:
    """Remove a count that reaches zero, so that `counts` does not grow with the number of past clients."""
    counts[client] -= 1
    if not counts[client]:
        del counts[client]


class FairQueue:
    def __init__(self, capacity: int, client_capacity: int, target_delay: float, max_delay: float) -> None:
        """A long queue refuses what has waited `target_delay` seconds, and any queue after `max_delay`."""
        self._capacity = capacity
        self._client_capacity = client_capacity
        self._target_delay = target_delay
        self._max_delay = max_delay
        self._queues: OrderedDict[str, deque[tuple[float, asyncio.Future[bool]]]] = OrderedDict()
        self._running_counts: Counter[str] = Counter()
        self._is_dispatch_scheduled = False
        self._timer: asyncio.TimerHandle | None = None
        self.running_count = 0
        self.waiting_count = 0

    def check_backlog(self, client: str) -> None:
        """Refuse a request on arrival if its client's queue is not draining.

        A rejection after parsing and queuing costs a third of an answer, which under heavy overload
        leaves no time for answers.
        """
        queue = self._queues.get(client)
        if queue and self.waiting_count > MIN_SHED_LENGTH:
            is_delayed = time.monotonic() - queue[0][0] > self._target_delay / 2
            if is_delayed or self.waiting_count >= MAX_QUEUE_LENGTH:
                raise UnavailableError(OVERLOAD_MESSAGE)

    @contextlib.asynccontextmanager
    async def acquire(self, client: str) -> AsyncIterator[None]:
        admission: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._queues.setdefault(client, deque()).append((time.monotonic(), admission))
        self.waiting_count += 1
        self._schedule_dispatch()
        try:
            if not await admission:
                raise UnavailableError(OVERLOAD_MESSAGE)
            yield
        finally:
            if admission.done() and not admission.cancelled() and admission.result():
                self._release(client)

    def _release(self, client: str) -> None:
        self.running_count -= 1
        decrement_count(self._running_counts, client)
        if self._queues:
            self._schedule_dispatch()

    def _schedule_dispatch(self) -> None:
        if not self._is_dispatch_scheduled:
            self._is_dispatch_scheduled = True
            asyncio.get_running_loop().call_soon(self._dispatch)

    def _shed(self, queue: deque[tuple[float, asyncio.Future[bool]]], now: float) -> None:
        while queue:
            delay = self._target_delay if self.waiting_count > MIN_SHED_LENGTH else self._max_delay
            arrival_time, admission = queue[0]
            if not admission.cancelled():
                if now - arrival_time < delay:
                    return
                admission.set_result(False)
            queue.popleft()
            self.waiting_count -= 1

    def _dispatch(self) -> None:
        self._is_dispatch_scheduled = False
        now = time.monotonic()
        start_count = skip_count = 0
        while skip_count < len(self._queues) and self.running_count < self._capacity:
            if start_count == STARTS_PER_ITERATION:
                self._schedule_dispatch()
                break
            client, queue = self._queues.popitem(last=False)
            self._shed(queue, now)
            if queue and self._running_counts[client] < self._client_capacity:
                queue.popleft()[1].set_result(True)
                self.waiting_count -= 1
                self.running_count += 1
                self._running_counts[client] += 1
                start_count, skip_count = start_count + 1, 0
            elif queue:
                skip_count += 1
            if queue:
                self._queues[client] = queue
        if self._queues and self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(self._target_delay / 2, self._expire)

    def _expire(self) -> None:
        """Refuse in time also while no running work ends."""
        self._timer = None
        now = time.monotonic()
        for client, queue in list(self._queues.items()):
            self._shed(queue, now)
            if not queue:
                del self._queues[client]
        self._schedule_dispatch()
