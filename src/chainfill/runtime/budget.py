"""A weighted semaphore that bounds memory."""

import asyncio
from collections import deque


class Budget:
    """Grants amounts in order of arrival. An amount above the capacity is granted when nothing is held."""

    def __init__(self, capacity: int) -> None:
        self.capacity = capacity
        self.used = 0
        self._waiters: deque[tuple[int, asyncio.Future[None]]] = deque()

    @property
    def has_waiters(self) -> bool:
        return bool(self._waiters)

    def try_acquire(self, amount: int) -> bool:
        if self._waiters or not self._fits(amount):
            return False
        self.used += amount
        return True

    async def acquire(self, amount: int) -> None:
        if self.try_acquire(amount):
            return
        future = asyncio.get_running_loop().create_future()
        self._waiters.append((amount, future))
        try:
            await future
        except asyncio.CancelledError:
            self.release(0 if future.cancelled() else amount)
            raise

    def release(self, amount: int) -> None:
        self.used -= amount
        while self._waiters and (self._waiters[0][1].cancelled() or self._fits(self._waiters[0][0])):
            amount, future = self._waiters.popleft()
            if not future.cancelled():
                self.used += amount
                future.set_result(None)

    def _fits(self, amount: int) -> bool:
        return self.used == 0 or self.used + amount <= self.capacity
