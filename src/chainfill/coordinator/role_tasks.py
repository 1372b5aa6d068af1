"""One task for each chain, which is replaced when the chain's role changes."""

import asyncio
from collections.abc import Callable, Coroutine, Mapping
from typing import Generic, TypeVar

from chainfill.runtime.errors import ChainfillError

CANCEL_INTERVAL_SECONDS = 5.0
"""A further cancellation interrupts a cleanup that hangs."""
MAX_CANCEL_COUNT = 6

Role = TypeVar("Role")


class RoleTasks(Generic[Role]):
    """A chain whose task is slow to end delays no other chain. All keys are chain keys."""

    def __init__(self, group: asyncio.TaskGroup, on_task_end: Callable[[], None]) -> None:
        self._group = group
        self._on_task_end = on_task_end
        self._running: dict[str, tuple[Role, asyncio.Task[None]]] = {}
        self._stopping_keys: set[str] = set()

    def stop_outdated_tasks(self, roles: Mapping[str, Role]) -> None:
        for key, (role, task) in list(self._running.items()):
            if roles.get(key) != role or task.done():
                del self._running[key]
                if task.cancel():
                    self._stopping_keys.add(key)
                    self._group.create_task(self._wait_for_end(key, task))

    def list_missing_roles(self, roles: Mapping[str, Role]) -> dict[str, Role]:
        """Return those of `roles` that can be started."""
        return {
            key: role
            for key, role in roles.items()
            if not (key in self._running or key in self._stopping_keys)
        }

    def start_task(self, key: str, role: Role, coroutine: Coroutine[None, None, None]) -> None:
        self._running[key] = role, (task := self._group.create_task(coroutine))
        task.add_done_callback(lambda _: self._on_task_end())

    async def _wait_for_end(self, key: str, task: asyncio.Task[None]) -> None:
        """Raise if it does not end, since this process would keep a chain that it cannot start."""
        for _ in range(MAX_CANCEL_COUNT):
            await asyncio.wait([task], timeout=CANCEL_INTERVAL_SECONDS)
            if not task.cancel():
                self._stopping_keys.remove(key)
                return self._on_task_end()
        raise ChainfillError(f"The task of chain {key} has ignored {MAX_CANCEL_COUNT} cancellations")
