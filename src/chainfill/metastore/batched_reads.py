"""Joins the reads of a process's log followers, since a call to etcd costs far more than a range in it."""

import asyncio
import contextlib
import math
import time
import weakref
from collections.abc import AsyncGenerator, Iterator, Mapping, Sequence

from chainfill.metastore.store import (
    MAX_RANGE_COUNT,
    STORE_ID_KEY,
    Items,
    KeyRange,
    MetadataStore,
    get_key_range,
)

INTERVAL_SECONDS_PER_FOLLOWER = 0.001
MAX_INTERVAL_SECONDS = 0.05
"""Between two batches. A single follower never waits."""
MAX_OVERLOAD_PAUSE_SECONDS = 0.25
"""A batch is followed by a pause as long as its delay by an overload, up to this time."""

_Batch = tuple[list[KeyRange], asyncio.Task[list[Items]]]


class _ReadOnlyView(MetadataStore):
    def __init__(self, store: MetadataStore) -> None:
        super().__init__()
        self._store = store

    async def transact(
        self,
        conditions: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[tuple[str, str]] = (),
    ) -> bool:
        raise TypeError("A view of the metadata store cannot write")

    def open_snapshot(self) -> contextlib.AbstractAsyncContextManager[MetadataStore]:
        return self._store.open_snapshot()

    def _follow_key(self, key: str) -> AsyncGenerator[bytes | None, None]:
        return self._store._follow_key(key)


class PacedReads(_ReadOnlyView):
    """For reads that may be large or fail, and so must not share a batch."""

    async def get_range(self, start: str, end: str, limit: int = 0) -> Items:
        async with self._store.pacer.reserve_read():
            return await self._store.get_range(start, end, limit)

    async def check_store_id(self) -> None:
        self._store.compare_store_id(await self.get(STORE_ID_KEY))


class BatchedReads(_ReadOnlyView):
    """Each read is linearizable, and includes `check_store_id`. A slow store gets fewer batches."""

    def __init__(self, store: MetadataStore) -> None:
        super().__init__(store)
        self._follower_count = 0
        self._ready_time = -math.inf
        self._send_lock = asyncio.Lock()
        self._open_batch: _Batch | None = None

    @contextlib.contextmanager
    def add_follower(self) -> Iterator[None]:
        self._follower_count += 1
        try:
            yield
        finally:
            self._follower_count -= 1

    async def get_range(self, start: str, end: str, limit: int = 0) -> Items:
        if self._open_batch is None or len(self._open_batch[0]) == MAX_RANGE_COUNT - 1:
            ranges: list[KeyRange] = []
            self._open_batch = ranges, asyncio.create_task(self._send_batch(ranges))
            self._open_batch[1].add_done_callback(lambda task: task.cancelled() or task.exception())
        ranges, task = self._open_batch
        index = len(ranges)
        ranges.append((start, end, limit))
        return (await asyncio.shield(task))[index]

    async def _send_batch(self, ranges: list[KeyRange]) -> list[Items]:
        async with self._send_lock:
            await asyncio.sleep(max(self._ready_time - time.monotonic(), 0))
            if self._open_batch is not None and self._open_batch[0] is ranges:
                self._open_batch = None
            start_time = time.monotonic()
            interval = min((self._follower_count - 1) * INTERVAL_SECONDS_PER_FOLLOWER, MAX_INTERVAL_SECONDS)
            self._ready_time = start_time + interval
            *results, id_items = await self._store.get_ranges([*ranges, (*get_key_range(STORE_ID_KEY), 0)])
            pause_seconds = min(
                self._store.pacer.measure_queue_seconds(start_time), MAX_OVERLOAD_PAUSE_SECONDS
            )
            if interval > 0:
                self._ready_time = max(self._ready_time, time.monotonic() + pause_seconds)
        self._store.compare_store_id(dict(id_items).get(STORE_ID_KEY))
        return results

    async def check_store_id(self) -> None:
        """Every read has done that."""


_views = weakref.WeakValueDictionary[MetadataStore, BatchedReads]()


def get_batched_reads(store: MetadataStore) -> BatchedReads:
    """Return the view that all followers of `store` share."""
    return _views.setdefault(store, BatchedReads(store))
