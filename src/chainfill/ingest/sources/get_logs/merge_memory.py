"""Divides a process's memory for responses among its tasks.

Each filter of a task holds one response until the other filters have passed its blocks.
"""

import asyncio
import time
from pathlib import Path
from typing import NamedTuple, Self

TYPICAL_LOG_BYTES = 350
MERGE_BUDGET_BYTES = 112_000_000
UNRESERVED_BYTES = 11_000 * TYPICAL_LOG_BYTES
"""Every task may hold one response under the most common result cap, so one filter never has to wait."""
MIN_TASK_COUNT = 4
"""A task that stalls keeps its share, so it leaves room for others that have yet to start."""
MAX_OVERDRAFT = 1.5


def get_filter_memory(available_byte_count: int, filter_count: int) -> int:
    """Filters that the provider's caps require get full responses, even if the task must wait for them."""
    filter_count = max(1, filter_count)
    max_byte_count = (MERGE_BUDGET_BYTES + UNRESERVED_BYTES) // filter_count
    return min(max(UNRESERVED_BYTES, available_byte_count // filter_count), max_byte_count)


class _Waiter(NamedTuple):
    byte_count: int
    arrival_time: float
    is_granted: asyncio.Event


class MergeBudget:
    """Chains are served in order of arrival. Within a chain the lowest block goes first."""

    def __init__(self, capacity: int = MERGE_BUDGET_BYTES, spill_directory: Path | None = None) -> None:
        """`spill_directory` defaults to the temporary directory of the system."""
        self.spill_directory = spill_directory
        self.capacity = capacity
        self.byte_counts: dict[MergeReservation, int] = {}
        """What each running task holds."""
        self._waiters: dict[MergeReservation, _Waiter] = {}

    @property
    def has_waiters(self) -> bool:
        return bool(self._waiters)

    @property
    def free_bytes(self) -> int:
        return self.capacity - sum(self.byte_counts.values())

    def set_byte_count(self, reservation: "MergeReservation", byte_count: int) -> None:
        self.byte_counts[reservation] = byte_count
        self._grant_waiters()

    async def acquire(self, reservation: "MergeReservation", byte_count: int) -> None:
        """Release what `reservation` holds, since tasks that wait while holding a part could deadlock."""
        waiter = self._waiters[reservation] = _Waiter(byte_count, time.monotonic(), asyncio.Event())
        self.set_byte_count(reservation, 0)
        try:
            await waiter.is_granted.wait()
        finally:
            if self._waiters.pop(reservation, None):
                self._grant_waiters()

    def is_blocking_lower_task(self, reservation: "MergeReservation", min_seconds: float) -> bool:
        """Whether a task of lower blocks has waited `min_seconds`, and only higher ones are in its way."""
        if not (self._waiters and self.byte_counts[reservation]):
            return False
        lower = self._choose_waiter()
        waiter = self._waiters[lower]
        higher_bytes = sum(count for holder, count in self.byte_counts.items() if lower.is_below(holder))
        return (
            lower.is_below(reservation)
            and time.monotonic() - waiter.arrival_time >= min_seconds
            and waiter.byte_count <= self.free_bytes + higher_bytes
        )

    def _choose_waiter(self) -> "MergeReservation":
        chain = next(iter(self._waiters)).chain
        candidates = (reservation for reservation in self._waiters if reservation.chain == chain)
        return min(candidates, key=lambda reservation: reservation.first_block)

    def _grant_waiters(self) -> None:
        while self._waiters:
            reservation = self._choose_waiter()
            if self._waiters[reservation].byte_count > self.free_bytes:
                break
            waiter = self._waiters.pop(reservation)
            self.byte_counts[reservation] = waiter.byte_count
            waiter.is_granted.set()


class MergeReservation:
    """One task's part of `budget`. The task counts as running inside the `with` block."""

    def __init__(self, budget: MergeBudget, chain: str, first_block: int) -> None:
        self.chain = chain
        self.first_block = first_block
        self.spill_directory = budget.spill_directory
        self._budget = budget

    def __enter__(self) -> Self:
        self._budget.set_byte_count(self, 0)
        return self

    def __exit__(self, *_: object) -> None:
        self.release()
        del self._budget.byte_counts[self]

    @property
    def byte_count(self) -> int:
        return self._budget.byte_counts.get(self, 0)

    def is_below(self, other: "MergeReservation") -> bool:
        return self.chain == other.chain and self.first_block < other.first_block

    def should_release(self, is_stalled: bool, timeout: float) -> bool:
        """A stalled task gives way to any waiter, and another to a lower one that has waited `timeout`."""
        if is_stalled:
            return self.byte_count > 0 and self._budget.has_waiters
        return self._budget.is_blocking_lower_task(self, timeout)

    def get_fair_bytes(self) -> int:
        return UNRESERVED_BYTES + self._budget.capacity // max(MIN_TASK_COUNT, len(self._budget.byte_counts))

    def get_window_bytes(self, has_rate_limit: bool) -> int:
        """A window shrinks when other tasks start, so where calls are scarce it leaves no room for them."""
        task_count = max(1, len(self._budget.byte_counts))
        return (
            UNRESERVED_BYTES + self._budget.capacity // task_count
            if has_rate_limit
            else self.get_fair_bytes()
        )

    def get_available_bytes(self) -> int:
        """Return what the task can hold without waiting, or making another task wait."""
        return min(self.get_fair_bytes(), UNRESERVED_BYTES + self._get_reservable_bytes())

    def release(self) -> None:
        self._budget.set_byte_count(self, 0)

    async def resize(self, byte_count: int) -> None:
        """Wait only if `byte_count` is far more than the task has, since it gives that up meanwhile."""
        reserved_bytes = min(max(0, byte_count - UNRESERVED_BYTES), self._budget.capacity)
        if reserved_bytes <= max(self.byte_count, self._get_reservable_bytes()):
            self._budget.set_byte_count(self, reserved_bytes)
        elif reserved_bytes > MAX_OVERDRAFT * self.byte_count:
            await self._budget.acquire(self, reserved_bytes)

    def _get_reservable_bytes(self) -> int:
        return 0 if self._budget.has_waiters else self._budget.free_bytes + self.byte_count
