"""Divides a process's memory for responses among its tasks. Amounts are in logs of the typical size.

Each filter of a task holds one response until the other filters have passed its blocks.
"""

from typing import Self

from chainfill.rpc.transport import MERGE_BUDGET_LOGS, RpcTransport

UNRESERVED_LOGS = 11_000
"""Every task may hold one response under the most common result cap, so one filter never has to wait."""
MIN_TASK_COUNT = 4
"""A task that stalls keeps its share, so it leaves room for others that have yet to start."""
MAX_OVERDRAFT = 1.5


def get_response_limit(available_log_count: int, filter_count: int) -> int:
    """Filters that the provider's caps require get full responses, even if the task must wait for them."""
    filter_count = max(1, filter_count)
    max_log_count = (MERGE_BUDGET_LOGS + UNRESERVED_LOGS) // filter_count
    return min(max(UNRESERVED_LOGS, available_log_count // filter_count), max_log_count)


class MergeReservation:
    """One task's part of the merge budget. The task counts as running inside the `with` block."""

    def __init__(self, transport: RpcTransport) -> None:
        self._transport = transport
        self._budget = transport.merge_budget
        self._log_count = 0

    def __enter__(self) -> Self:
        self._transport.fetcher_count += 1
        return self

    def __exit__(self, *_: object) -> None:
        self._transport.fetcher_count -= 1
        self.release()

    @property
    def is_contended(self) -> bool:
        return self._log_count > 0 and self._budget.has_waiters

    def get_fair_logs(self) -> int:
        return UNRESERVED_LOGS + self._budget.capacity // max(MIN_TASK_COUNT, self._transport.fetcher_count)

    def get_available_logs(self) -> int:
        """Return what the task can hold without waiting, or making another task wait."""
        budget = self._budget
        free_count = 0 if budget.has_waiters else budget.capacity - budget.used + self._log_count
        return min(self.get_fair_logs(), UNRESERVED_LOGS + free_count)

    def release(self) -> None:
        self._shrink(0)

    async def resize(self, log_count: int) -> None:
        """Wait only if `log_count` is far more than the task has, since it gives that up meanwhile."""
        reserved_count = min(max(0, log_count - UNRESERVED_LOGS), self._budget.capacity)
        if reserved_count <= self._log_count:
            self._shrink(reserved_count)
        elif self._budget.try_acquire(reserved_count - self._log_count):
            self._log_count = reserved_count
        elif reserved_count > MAX_OVERDRAFT * self._log_count:
            self.release()  # Tasks that wait while holding a part could deadlock.
            await self._budget.acquire(reserved_count)
            self._log_count = reserved_count

    def _shrink(self, log_count: int) -> None:
        self._budget.release(self._log_count - log_count)
        self._log_count = log_count
