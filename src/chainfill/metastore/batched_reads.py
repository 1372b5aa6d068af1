"""Joins the reads of a process's log followers, since a call to etcd costs far more than a range in it."""

import asyncio
import contextlib
import math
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

_Batch = tuple[list[KeyRange], asyncio.Task[list[Items]]]


class BatchedReads(MetadataStore):
    """A read-only view of a store. Each read is linearizable, and includes `check_store_id`."""

    def __init__(self, store: MetadataStore) -> None:
        super().__init__()
        self._store = store
        self._follower_count = 0
        self._send_time = -math.inf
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
        loop = asyncio.get_running_loop()
        interval = min((self._follower_count - 1) * INTERVAL_SECONDS_PER_FOLLOWER, MAX_INTERVAL_SECONDS)
        await asyncio.sleep(max(self._send_time + interval - loop.time(), 0))
        if self._open_batch is not None and self._open_batch[0] is ranges:
            self._open_batch = None
        self._send_time = loop.time()
        *results, id_items = await self._store.get_ranges([*ranges, (*get_key_range(STORE_ID_KEY), 0)])
        self._store.compare_store_id(dict(id_items).get(STORE_ID_KEY))
        return results

    async def check_store_id(self) -> None:
        """Every read has done that."""

    async def transact(
        self,
        conditions: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        delete_ranges: Sequence[tuple[str, str]] = (),
    ) -> bool:
        raise TypeError("Batched reads cannot write")

    def open_snapshot(self) -> contextlib.AbstractAsyncContextManager[MetadataStore]:
        return self._store.open_snapshot()

    def _follow_key(self, key: str) -> AsyncGenerator[bytes | None, None]:
        return self._store._follow_key(key)


_views = weakref.WeakValueDictionary[MetadataStore, BatchedReads]()


def get_batched_reads(store: MetadataStore) -> BatchedReads:
    """Return the view that all followers of `store` share."""
    return _views.setdefault(store, BatchedReads(store))
