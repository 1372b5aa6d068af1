"""The order in which waiting work is served, and the decision to reject more. No I/O and no clock."""

import math
from collections import OrderedDict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Generic, TypeVar

LEVEL_COUNT = 24
MIN_LOAD = 2.0**-10
"""Lower loads are all at level 0. Each further level doubles the load."""
BURST_SECONDS = 1.0
"""A backlog that has not been empty for this long is an overload, not a burst or the end of a pause."""
MAX_BURST_WEIGHT = 512
MAX_OVERLOAD_WEIGHT = 128
MIN_OVERLOAD_WEIGHT = 32
TARGET_DELAY_SECONDS = 0.1
"""Between these two weights, an overloaded backlog is full if an entry has waited this long."""

Item = TypeVar("Item")


def get_level(load: float) -> int:
    return min(int(load / MIN_LOAD).bit_length(), LEVEL_COUNT - 1)


@dataclass(slots=True, eq=False)
class Entry(Generic[Item]):
    item: Item
    level: int
    """Of the client's load."""
    priority: int
    """The lowest is served first, and equal ones in order of arrival."""
    arrival_time: float

    @property
    def weight(self) -> int:
        """A request that was demoted for its CPU time is likely to need much more."""
        return 1 + self.priority - self.level


class Backlog(Generic[Item]):
    """A client sees only the entries at or below its level, so heavier clients never get it rejected."""

    def __init__(self) -> None:
        self._queues: dict[int, OrderedDict[Entry[Item], None]] = {}
        """By priority. None is empty."""
        self._level_weights: dict[int, int] = {}
        self._busy_times = [math.inf] * LEVEL_COUNT
        """By level, since when there has been an entry at or below it."""
        self.length = 0

    def __iter__(self) -> Iterator[Entry[Item]]:
        """Iterate in the order of service."""
        for priority in sorted(self._queues):
            yield from self._queues[priority]

    def __contains__(self, entry: Entry[Item]) -> bool:
        return entry in self._queues.get(entry.priority, ())

    def add(self, entry: Entry[Item]) -> None:
        for level in range(entry.level, min(self._level_weights, default=LEVEL_COUNT)):
            self._busy_times[level] = entry.arrival_time
        self._queues.setdefault(entry.priority, OrderedDict())[entry] = None
        self._level_weights[entry.level] = self._level_weights.get(entry.level, 0) + entry.weight
        self.length += 1

    def remove(self, entry: Entry[Item]) -> None:
        del self._queues[entry.priority][entry]
        if not self._queues[entry.priority]:
            del self._queues[entry.priority]
        self._level_weights[entry.level] -= entry.weight
        if not self._level_weights[entry.level]:
            del self._level_weights[entry.level]
        self.length -= 1

    def find_overdue(self, arrival_limit: float, max_priority: float = math.inf) -> Entry[Item] | None:
        """Return the oldest entry up to `max_priority`, if it arrived before `arrival_limit`."""
        oldest = None
        for priority, queue in self._queues.items():
            if priority <= max_priority and (head := next(iter(queue))).arrival_time < arrival_limit:
                oldest, arrival_limit = head, head.arrival_time
        return oldest

    def get_weight(self, level: int) -> int:
        """Return that of the entries at or below `level`."""
        total_weight = 0
        for other_level, weight in self._level_weights.items():
            if other_level <= level:
                total_weight += weight
        return total_weight

    def is_full(self, level: int, now: float) -> bool:
        total_weight = self.get_weight(level)
        if total_weight < MIN_OVERLOAD_WEIGHT or now - self._busy_times[level] < BURST_SECONDS:
            return total_weight >= MAX_BURST_WEIGHT
        return (
            total_weight >= MAX_OVERLOAD_WEIGHT
            or self.find_overdue(now - TARGET_DELAY_SECONDS, level) is not None
        )
