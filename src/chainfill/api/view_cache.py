"""Responses to reads of views, for as long as a read would be pinned to the same snapshot and block."""

import weakref
from typing import Any, NamedTuple

from chainfill.metastore.snapshot import Snapshot
from chainfill.query.errors import QueryError
from chainfill.query.filters import InvalidFilterError
from chainfill.query.selection import Selection
from chainfill.query.snapshots import BlockTag, ChainReader, PinnedRange, RangeRequest
from chainfill.storage.cache.lru import LruCache

CACHE_BYTES = 32 << 20
MAX_ENTRY_BYTES = 256 << 10
ENTRY_OVERHEAD_BYTES = 1024


class _Entry(NamedTuple):
    request: RangeRequest
    selection: Selection[Any]
    snapshot: "weakref.ref[Snapshot]"
    last_block: int
    body: bytes


class ViewCache:
    """A target is the path and the query of a request without a cursor."""

    def __init__(self) -> None:
        self._entries = LruCache[_Entry](CACHE_BYTES)

    async def find_body(self, reader: ChainReader, target: str) -> bytes | None:
        """The caller then sends it without awaiting."""
        if (entry := self._entries.get(target)) is None:
            return None
        try:
            pinned = await reader.pin(entry.request, entry.selection)
            if pinned.snapshot is entry.snapshot() and pinned.last_block == entry.last_block:
                return entry.body
        except (QueryError, InvalidFilterError):
            pass
        self._entries.remove(target)
        return None

    def add_body(self, target: str, to_block: int | BlockTag, pinned: PinnedRange, body: bytes) -> None:
        if (size := len(target) + len(body)) <= MAX_ENTRY_BYTES:
            request, snapshot = RangeRequest(to_block=to_block, timeout=0), weakref.ref(pinned.snapshot)
            entry = _Entry(
                request, pinned.selection.copy_for_new_request(), snapshot, pinned.last_block, body
            )
            self._entries.put(target, entry, size + ENTRY_OVERHEAD_BYTES)
