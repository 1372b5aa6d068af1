"""Tells whether an endpoint's subscription and its polls reach nodes at the same height. No I/O, no clock."""

import math
from collections import deque

from chainfill.coordinator.head.fork_choice import ARRIVAL_SECONDS, MAX_LAG_SECONDS


class _HeightHistory:
    """The block numbers that one of the two has shown."""

    def __init__(self) -> None:
        self._items: deque[tuple[float, int]] = deque()

    def record_block(self, number: int, now: float) -> None:
        self._items.append((now, number))
        while self._items[0][0] < now - MAX_LAG_SECONDS:
            self._items.popleft()

    def has_reached(self, number: int, max_time: float) -> bool:
        return any(block >= number and shown_time < max_time for shown_time, block in self._items)


class SubscriptionMonitor:
    """A poll dates an announcement only if both are in step: else the reorg may have come before the poll."""

    def __init__(self) -> None:
        self._polled, self._announced = _HeightHistory(), _HeightHistory()
        self._late_time = self._early_time = -math.inf
        self._last_announced_block = -1

    def record_poll(self, number: int, request_time: float, now: float) -> None:
        self._polled.record_block(number, now)
        is_below = number < self._last_announced_block
        if is_below and self._announced.has_reached(number + 1, request_time - ARRIVAL_SECONDS):
            self._early_time = now

    def record_announcement(self, number: int, is_known: bool, now: float) -> None:
        """`is_known` tells a block that was polled or stored from the first block of a reorg."""
        if is_known and self._polled.has_reached(number, now - ARRIVAL_SECONDS):
            self._late_time = now
        if number < self._last_announced_block:
            self._announced = _HeightHistory()
        self._announced.record_block(number, now)
        self._last_announced_block = number

    def is_late(self, now: float) -> bool:
        """The polls show each head first, so the announcements add nothing."""
        return now - self._late_time < MAX_LAG_SECONDS

    def is_in_step(self, now: float) -> bool:
        return now - max(self._late_time, self._early_time) >= MAX_LAG_SECONDS
