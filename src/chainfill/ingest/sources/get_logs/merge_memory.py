"""Divides a process's memory for responses among its tasks. Amounts are in logs of the typical size.

Each filter of a task holds one response until the other filters have passed its blocks.
"""

import asyncio
import time
from pathlib import Path
from typing import NamedTuple, Self

MERGE_BUDGET_LOGS = 320_000
UNRESERVED_LOGS = 11_000
"""Every task may hold one response under the most common result cap, so one filter never has to wait."""
MIN_TASK_COUNT = 4
"""A task that stalls keeps its share, so it leaves room for others that have yet to start."""
MAX_OVERDRAFT = 1.5


def get_filter_memory(available_log_count: int, filter_count: int) -> int:
    """Filters that the provider's caps require get full responses, even if the task must wait for them."""
    filter_count = max(1, filter_count)
    max_log_count = (MERGE_BUDGET_LOGS + UNRESERVED_LOGS) // filter_count
    return min(max(UNRESERVED_LOGS, available_log_count // filter_count), max_log_count)


class _Waiter(NamedTuple):
    log_count: int
    arrival_time: float
    is_granted: asyncio.Event


class MergeBudget:
    """Chains are served in order of arrival. Within a chain the lowest block goes first."""

    def __init__(self, capacity: int = MERGE_BUDGET_LOGS, spill_directory: Path | None = None) -> None:
        """`spill_directory` defaults to the temporary directory of the system."""
        self.spill_directory = spill_directory
        self.capacity = capacity
        self.log_counts: dict[MergeReservation, int] = {}
        """What each running task holds."""
        self._waiters: dict[MergeReservation, _Waiter] = {}

    @property
    def has_waiters(self) -> bool:
        return bool(self._waiters)

    @property
    def free_count(self) -> int:
        return self.capacity - sum(self.log_counts.values())

    def set_log_count(self, reservation: "MergeReservation", log_count: int) -> None:
        self.log_counts[reservation] = log_count
        self._grant_waiters()

    async def acquire(self, reservation: "MergeReservation", log_count: int) -> None:
        """Release what `reservation` holds, since tasks that wait while holding a part could deadlock."""
        waiter = self._waiters[reservation] = _Waiter(log_count, time.monotonic(), asyncio.Event())
        self.set_log_count(reservation, 0)
        try:
            await waiter.is_granted.wait()
        finally:
            if self._waiters.pop(reservation, None):
                self._grant_waiters()

    def is_blocking_lower_task(self, reservation: "MergeReservation", min_seconds: float) -> bool:
        """Whether a task of lower blocks has waited `min_seconds`, and only higher ones are in its way."""
        if not (self._waiters and self.log_counts[reservation]):
            return False
        lower = self._choose_waiter()
        waiter = self._waiters[lower]
        higher_count = sum(count for holder, count in self.log_counts.items() if lower.is_below(holder))
        return (
            lower.is_below(reservation)
            and time.monotonic() - waiter.arrival_time >= min_seconds
            and waiter.log_count <= self.free_count + higher_count
        )

    def _choose_waiter(self) -> "MergeReservation":
        chain = next(iter(self._waiters)).chain
        candidates = (reservation for reservation in self._waiters if reservation.chain == chain)
        return min(candidates, key=lambda reservation: reservation.first_block)

    def _grant_waiters(self) -> None:
        while self._waiters:
            reservation = self._choose_waiter()
            if self._waiters[reservation].log_count > self.free_count:
                break
            waiter = self._waiters.pop(reservation)
            self.log_counts[reservation] = waiter.log_count
            waiter.is_granted.set()


class MergeReservation:
    """One task's part of `budget`. The task counts as running inside the `with` block."""

    def __init__(self, budget: MergeBudget, chain: str, first_block: int) -> None:
        self.chain = chain
        self.first_block = first_block
        self.spill_directory = budget.spill_directory
        self._budget = budget

    def __enter__(self) -> Self:
        self._budget.set_log_count(self, 0)
        return self

    def __exit__(self, *_: object) -> None:
        self.release()
        del self._budget.log_counts[self]

    @property
    def log_count(self) -> int:
        return self._budget.log_counts.get(self, 0)

    def is_below(self, other: "MergeReservation") -> bool:
        return self.chain == other.chain and self.first_block < other.first_block

    def should_release(self, is_stalled: bool, timeout: float) -> bool:
        """A stalled task gives way to any waiter, and another to a lower one that has waited `timeout`."""
        if is_stalled:
            return self.log_count > 0 and self._budget.has_waiters
        return self._budget.is_blocking_lower_task(self, timeout)

    def get_fair_logs(self) -> int:
        return UNRESERVED_LOGS + self._budget.capacity // max(MIN_TASK_COUNT, len(self._budget.log_counts))

    def get_available_logs(self) -> int:
        """Return what the task can hold without waiting, or making another task wait."""
        return min(self.get_fair_logs(), UNRESERVED_LOGS + self._get_reservable_logs())

    def release(self) -> None:
        self._budget.set_log_count(self, 0)

    async def resize(self, log_count: int) -> None:
        """Wait only if `log_count` is far more than the task has, since it gives that up meanwhile."""
        reserved_count = min(max(0, log_count - UNRESERVED_LOGS), self._budget.capacity)
        if reserved_count <= max(self.log_count, self._get_reservable_logs()):
            self._budget.set_log_count(self, reserved_count)
        elif reserved_count > MAX_OVERDRAFT * self.log_count:
            await self._budget.acquire(self, reserved_count)

    def _get_reservable_logs(self) -> int:
        return 0 if self._budget.has_waiters else self._budget.free_count + self.log_count
