"""A least-recently-used cache whose capacity is in bytes."""

from collections import OrderedDict
from collections.abc import Hashable
from dataclasses import dataclass
from math import inf
from time import monotonic
from typing import Generic, TypeVar

Value = TypeVar("Value")

MAX_IDLE_SECONDS = 120.0
"""Or merges at the head would fill every cache with segments that no longer exist."""
_ENTRY_OVERHEAD_BYTES = 512


@dataclass(slots=True)
class _Entry(Generic[Value]):
    value: Value
    size: int
    use_time: float


class LruCache(Generic[Value]):
    def __init__(self, capacity: float = inf) -> None:
        """`put` evicts the entries that exceed `capacity`, and those that have been idle."""
        self._capacity = capacity
        self._size = 0
        self._entries: OrderedDict[Hashable, _Entry[Value]] = OrderedDict()

    def get(self, key: Hashable) -> Value | None:
        if (entry := self._entries.get(key)) is None:
            return None
        self._entries.move_to_end(key)
        entry.use_time = monotonic()
        return entry.value

    def put(self, key: Hashable, value: Value, size: int = 0) -> Value:
        now = monotonic()
        if key not in self._entries:
            self._entries[key] = _Entry(value, size + _ENTRY_OVERHEAD_BYTES, now)
            self._size += size + _ENTRY_OVERHEAD_BYTES
        while len(self._entries) > 1 and (
            self._size > self._capacity
            or now - next(iter(self._entries.values())).use_time > MAX_IDLE_SECONDS
        ):
            self._size -= self._entries.popitem(last=False)[1].size
        return value

    def remove(self, key: Hashable) -> None:
        if (entry := self._entries.pop(key, None)) is not None:
            self._size -= entry.size
