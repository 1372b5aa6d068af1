"""Time slices for the requests on an event loop.

The loop itself runs callbacks in order of arrival, so a client with a hundred long scans would get a hundred
times the CPU time of a client with one lookup. Here each step of a request's coroutine is timed and charged,
and a request that has used its time slice waits in a backlog for the next.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, NamedTuple, TypeVar

from chainfill.runtime.fairness.accounts import LOAD_WINDOW_SECONDS, Account, current_account, time_steps
from chainfill.runtime.fairness.backlog import Backlog, Entry, get_level
from chainfill.runtime.fairness.errors import OverloadedError
from chainfill.runtime.fairness.fair_queue import decrement_count

TIME_SLICE_SECONDS = 0.001
SHARED_SLICE_SECONDS = TIME_SLICE_SECONDS
"""Until requests have used this much together, the next one starts without a pause."""
SHORT_REQUEST_SECONDS = 0.006
"""A request is not preempted before it has used this much, so that few are half done. Beyond it, each
doubling lowers its priority as a doubling of its client's load does."""
MAX_DEMOTION = 8
WAITING_REQUEST_LOAD = SHORT_REQUEST_SECONDS / LOAD_WINDOW_SECONDS
IDLE_ITERATIONS = 3
"""Between time slices. A new request takes as many loop iterations from its socket to the scheduler."""
ENTRIES_PER_GRANT = 8
MAX_GRANTS = 16
"""A long backlog is served in batches, one time slice per client, since the work between them, such as
rejections, then finds its code in the CPU's cache."""
MAX_BATCH_PRIORITY_GAP = 2
"""A light client's next time slice must not wait for a batch of heavy ones."""
STARVATION_SECONDS = 0.1
STARVATION_INTERVAL = 4
"""One time slice in this many goes to the oldest entry, if that has waited `STARVATION_SECONDS`."""
MAX_START_DELAY_SECONDS = 0.5
"""A request that has not started by then is rejected if a new one would be."""

Result = TypeVar("Result")


class _Waiter(NamedTuple):
    client: str
    grant: asyncio.Future[bool]
    can_reject: bool


class CpuScheduler:
    def __init__(self) -> None:
        self._backlog: Backlog[_Waiter] = Backlog()
        self._waiting_counts: Counter[str] = Counter()
        self._is_dispatching = False
        self._idle_count = 0
        self._grant_count = 0
        self._unscheduled_seconds = 0.0
        """Since the last grant, of steps that used the rest of an earlier time slice."""
        self._slice_seconds = 0.0
        """Of all steps since the last pause."""

    @property
    def waiting_count(self) -> int:
        return self._backlog.length

    @property
    def has_time_left(self) -> bool:
        """Whether a new request would start at once."""
        is_slice_open = not self._backlog.length and self._slice_seconds < SHARED_SLICE_SECONDS
        return is_slice_open or not self._is_dispatching

    def run_step(self, account: Account, function: Callable[[], Result]) -> Result:
        """Call `function` on `account`, which needs no task. Only while `has_time_left`."""
        self._schedule_dispatch()
        start_time = time.thread_time()
        try:
            return function()
        finally:
            account.charge(seconds := time.thread_time() - start_time)
            self._slice_seconds += seconds

    def is_full(self, client: str, load: float) -> bool:
        return self._backlog.length > 0 and self._backlog.is_full(
            self._get_level(client, load), time.monotonic()
        )

    def _get_level(self, client: str, load: float) -> int:
        """Waiting requests count as load, or a new client's burst would be ahead of every known client."""
        return get_level(load + self._waiting_counts.get(client, 0) * WAITING_REQUEST_LOAD)

    async def run(
        self, account: Account, coroutine: Coroutine[Any, Any, Result], can_reject: bool = True
    ) -> Result:
        """Run `coroutine` on `account`. With `can_reject`, `OverloadedError` may be raised before it starts.

        Tasks that it creates see the account as the current one, but their steps are not timed.
        """
        token = current_account.set(account)
        try:
            arrival_time = time.monotonic()
            if self.has_time_left:
                self._schedule_dispatch()
            elif (can_reject and self.is_full(account.client, account.load)) or not await self._request_slice(
                account, can_reject
            ):
                raise OverloadedError
            account.spent_seconds = time.monotonic() - arrival_time if can_reject else None
            return await self._run_steps(account, coroutine)
        finally:
            coroutine.close()
            current_account.reset(token)

    def _run_steps(self, account: Account, coroutine: Coroutine[Any, Any, Result]) -> Awaitable[Result]:
        used_seconds = 0.0

        def record_step(seconds: float) -> None:
            nonlocal used_seconds
            account.charge(seconds)
            self._idle_count = 0
            self._slice_seconds += seconds
            self._unscheduled_seconds += seconds if used_seconds else 0.0
            used_seconds += seconds

        def wait_for_slice() -> Iterable[Any]:
            nonlocal used_seconds
            if used_seconds < TIME_SLICE_SECONDS or account.total_cpu_seconds < SHORT_REQUEST_SECONDS:
                return ()
            used_seconds = 0.0
            return self._request_slice(account, can_reject=False)

        return time_steps(coroutine, record_step, wait_for_slice)

    def _request_slice(self, account: Account, can_reject: bool) -> asyncio.Future[bool]:
        waiter = _Waiter(account.client, asyncio.get_running_loop().create_future(), can_reject)
        level = get_level(account.load)
        if can_reject:  # Any other entry would keep its raised level for as long as an overload lasts.
            level = self._get_level(account.client, account.load)
            self._waiting_counts[account.client] += 1
        demotion = min(int(account.total_cpu_seconds / SHORT_REQUEST_SECONDS).bit_length(), MAX_DEMOTION)
        self._backlog.add(Entry(waiter, level, level + demotion, time.monotonic()))
        self._schedule_dispatch()
        return waiter.grant

    def _schedule_dispatch(self) -> None:
        if not self._is_dispatching:
            self._is_dispatching = True
            asyncio.get_running_loop().call_soon(self._dispatch)

    def _dispatch(self) -> None:
        """Runs once per loop iteration. In between the loop reads its sockets, so a backlog builds up here,
        where it can be reordered and rejected, and not in the kernel's buffers."""
        self._is_dispatching = False
        if not self._backlog.length:
            self._slice_seconds = 0.0
            return
        self._idle_count += 1
        if self._idle_count > IDLE_ITERATIONS or self._unscheduled_seconds >= TIME_SLICE_SECONDS:
            self._idle_count, self._unscheduled_seconds, self._slice_seconds = 0, 0.0, 0.0
            self._grant_slices(time.monotonic())
        elif self._slice_seconds < SHARED_SLICE_SECONDS:
            self._grant_slices(time.monotonic())
        self._schedule_dispatch()

    def _grant_slices(self, now: float) -> None:
        batch_size = min(1 + self._backlog.length // ENTRIES_PER_GRANT, MAX_GRANTS)
        clients: set[str] = set()
        first_priority = next(iter(self._backlog)).priority
        while self._backlog.length and len(clients) < batch_size:
            entry = next(iter(self._backlog))
            if self._grant_count % STARVATION_INTERVAL == 0:
                entry = self._backlog.find_overdue(now - STARVATION_SECONDS) or entry
            client, grant, can_reject = entry.item
            if client in clients or (clients and entry.priority > first_priority + MAX_BATCH_PRIORITY_GAP):
                return
            self._backlog.remove(entry)
            decrement_count(self._waiting_counts, client, int(can_reject))
            if grant.cancelled():
                continue
            is_late = can_reject and now - entry.arrival_time > MAX_START_DELAY_SECONDS
            grant.set_result(not (is_late and self._backlog.is_full(entry.level, now)))
            if grant.result():
                self._grant_count += 1
                clients.add(client)
