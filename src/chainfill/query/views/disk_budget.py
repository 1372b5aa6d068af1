"""Keeps the layers of a node's views within the capacity of its cache."""

import errno
from pathlib import Path

from chainfill.storage.cache.disk import SWEEPS_PER_CAPACITY, DiskCache, measure_directory

OPTIONAL_LAYER_SHARE = 7 / 8
"""Of the capacity. Merges and the reads of old blocks leave the rest to the layers of new blocks."""


class DiskBudget:
    def __init__(self, root: Path, cache: DiskCache) -> None:
        """`root` has the layers of all chains and API processes."""
        self._root = root
        self._cache = cache
        self._used_bytes = 0
        self._unmeasured_bytes = cache.capacity
        self._unreported_bytes = 0
        self._has_refused = False

    def has_room(self, byte_count: int, is_optional: bool) -> bool:
        capacity = self._cache.capacity
        limit = (OPTIONAL_LAYER_SHARE * capacity if is_optional else capacity) - byte_count
        if self._used_bytes > limit or self._unmeasured_bytes >= capacity // SWEEPS_PER_CAPACITY:
            self._used_bytes = sum(size for _, size, _ in measure_directory(self._root))
            self._unmeasured_bytes = 0
        self._has_refused |= self._used_bytes > limit
        return self._used_bytes <= limit

    def reserve_bytes(self, byte_count: int, is_optional: bool) -> None:
        """Raises `OSError`."""
        if not self.has_room(byte_count, is_optional):
            capacity = f"{self._cache.capacity / (1 << 30):.3g} GiB"
            raise OSError(errno.EDQUOT, f"the views would exceed the cache's {capacity}. Raise --cache-gib")
        self._used_bytes += byte_count
        self._unmeasured_bytes += byte_count
        self._unreported_bytes += byte_count

    def evict_objects(self) -> None:
        """Make room in the cache for what was written. This blocks on the disk."""
        byte_count, self._unreported_bytes = self._unreported_bytes, 0
        has_refused, self._has_refused = self._has_refused, False
        if has_refused:
            self._cache.evict()  # It also measures the capacity, which follows the disk's free space.
        elif byte_count:
            self._cache.record_write(byte_count)
