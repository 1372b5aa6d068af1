"""A least-recently-used cache whose capacity is in bytes."""

from collections import OrderedDict
from collections.abc import Hashable
from typing import Generic, TypeVar

Value = TypeVar("Value")

_ENTRY_OVERHEAD_BYTES = 512


class LruCache(Generic[Value]):
    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._size = 0
        self._entries: OrderedDict[Hashable, tuple[Value, int]] = OrderedDict()

    def get(self, key: Hashable) -> Value | None:
        if (entry := self._entries.get(key)) is None:
            return None
        self._entries.move_to_end(key)
        return entry[0]

    def put(self, key: Hashable, value: Value, size: int) -> Value:
        if key not in self._entries:
            self._entries[key] = value, size + _ENTRY_OVERHEAD_BYTES
            self._size += size + _ENTRY_OVERHEAD_BYTES
        while self._size > self._capacity and len(self._entries) > 1:
            self._size -= self._entries.popitem(last=False)[1][1]
        return value

    def remove(self, key: Hashable) -> None:
        self._size -= self._entries.pop(key, (None, 0))[1]
