"""Joins the commits of a process's chains, since a transaction costs etcd far more than a key in it."""

import asyncio
import math
import weakref
from collections.abc import Mapping
from dataclasses import dataclass, field

from chainfill.metastore.store import MetadataStore

INTERVAL_SECONDS_PER_WRITER = 0.002
MAX_INTERVAL_SECONDS = 0.04
"""Between two batches. A single writer never waits."""
WRITER_MEMORY_SECONDS = 3.0
MAX_KEY_COUNT = 128
MAX_BATCH_BYTES = 1 << 19
"""A larger write has its own transaction at once."""


@dataclass
class _Batch:
    conditions: dict[str, bytes | None] = field(default_factory=dict)
    puts: dict[str, bytes] = field(default_factory=dict)
    byte_count: int = 0
    write_count: int = 0

    def add_write(self, conditions: Mapping[str, bytes | None], puts: Mapping[str, bytes], size: int) -> bool:
        """Return False if the write does not fit, or depends on one in the batch."""
        if (
            self.byte_count + size > MAX_BATCH_BYTES
            or max(len(self.conditions) + len(conditions), len(self.puts) + len(puts)) > MAX_KEY_COUNT
            or any(key in self.puts for key in (*conditions, *puts))
            or any(self.conditions.get(key, value) != value for key, value in conditions.items())
        ):
            return False
        self.conditions.update(conditions)
        self.puts.update(puts)
        self.byte_count += size
        self.write_count += 1
        return True


class BatchedWrites:
    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._write_times: dict[str, float] = {}
        """By writer, in the order of their last writes."""
        self._send_time = -math.inf
        self._open_batch: tuple[_Batch, asyncio.Task[bool]] | None = None

    async def transact(
        self, writer: str, conditions: Mapping[str, bytes | None], puts: Mapping[str, bytes]
    ) -> bool:
        """Like `MetadataStore.transact`. A write that is cancelled may still be applied."""
        size, interval = sum(map(len, puts.values())), self._record_writer(writer)
        if interval and size <= MAX_BATCH_BYTES:
            if self._open_batch is None or not self._open_batch[0].add_write(conditions, puts, size):
                (batch := _Batch()).add_write(conditions, puts, size)
                self._open_batch = batch, asyncio.create_task(self._send_batch(batch, interval))
                self._open_batch[1].add_done_callback(lambda task: task.cancelled() or task.exception())
            batch, task = self._open_batch
            if (has_succeeded := await asyncio.shield(task)) or batch.write_count == 1:
                return has_succeeded
            # Nothing was applied, perhaps only because of another writer's condition.
        return await self._store.transact(conditions, puts)

    def _record_writer(self, writer: str) -> float:
        """Return the interval between batches."""
        now, times = asyncio.get_running_loop().time(), self._write_times
        times.pop(writer, None)
        times[writer] = now
        while now - times[oldest := next(iter(times))] > WRITER_MEMORY_SECONDS:
            del times[oldest]
        return min((len(times) - 1) * INTERVAL_SECONDS_PER_WRITER, MAX_INTERVAL_SECONDS)

    async def _send_batch(self, batch: _Batch, interval: float) -> bool:
        loop = asyncio.get_running_loop()
        await asyncio.sleep(max(self._send_time + interval - loop.time(), 0))
        if self._open_batch is not None and self._open_batch[0] is batch:
            self._open_batch = None
        self._send_time = loop.time()
        return await self._store.transact(batch.conditions, batch.puts)


_instances = weakref.WeakValueDictionary[MetadataStore, BatchedWrites]()


def get_batched_writes(store: MetadataStore) -> BatchedWrites:
    """Return the instance that all writers of `store` share."""
    return _instances.setdefault(store, BatchedWrites(store))
