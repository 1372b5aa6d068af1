"""Applies a fragment to all segments of a range, in groups, on all readers of the cluster."""

import asyncio
import time
from bisect import insort
from collections import deque
from collections.abc import AsyncGenerator, Sequence

from chainfill.metastore.manifest import RecordKind
from chainfill.query.bulk.frames import Buffer
from chainfill.query.bulk.reader_client import MIN_HEDGE_SECONDS, ReaderClient, count_work_units
from chainfill.query.bulk.tasks import ScanGroup, ScanTask
from chainfill.query.sql.tasks import GroupTask

MIN_GROUP_ROWS = 200_000
MAX_GROUP_ROWS = 8_000_000
"""Stored rows. A larger group gives fewer partial results, and keeps a reader longer from other queries."""
GROUPS_PER_READER = 1.25
MAX_PENDING_BYTES = 1 << 30
"""Of all results that a process has asked for and not yet passed on."""
HEDGE_FACTOR = 3
INITIAL_HEDGE_SECONDS = 5.0


class GroupScan:
    def __init__(self, readers: ReaderClient, task: ScanTask, fragment: bytes) -> None:
        self._readers = readers
        self._task = task
        self._fragment = fragment
        self._window = round(GROUPS_PER_READER * (readers.reader_count + readers.remote_reader_count))
        self._max_group_bytes = MAX_PENDING_BYTES // self._window
        """Rises when a result exceeds it, so that fewer groups run at once."""
        self._unit_seconds: list[float] = []
        """Of each finished group, sorted. The cost of a byte differs a hundredfold between queries."""
        self._waiting: deque[ScanGroup] = deque()
        self._running: set[asyncio.Task[Buffer]] = set()
        self._finished: asyncio.Queue[asyncio.Task[Buffer]] = asyncio.Queue()

    async def stream_results(self) -> AsyncGenerator[Sequence[Buffer]]:
        records = self._task.snapshot.get_records(RecordKind.EVENTS, *self._task.scan_range[:2])
        share = sum(record.row_count for record in records) / self._window
        group_rows = min(max(share, MIN_GROUP_ROWS), MAX_GROUP_ROWS)
        self._waiting += await self._readers.split_by_holder(self._task, group_rows)
        try:
            while self._waiting or self._running or not self._finished.empty():
                self._start_groups()
                if content := (await self._finished.get()).result():
                    yield [content]
        finally:
            self._waiting.clear()
            futures = [*self._running, *(self._finished.get_nowait() for _ in range(self._finished.qsize()))]
            for future in futures:
                future.remove_done_callback(self._finish_group)
                future.cancel()
            self._readers.group_counts.pop(self, None)
            await asyncio.gather(*futures, return_exceptions=True)

    def _start_groups(self) -> None:
        """A scan gets an equal share of the window, and what the others leave unused."""
        if not self._waiting:
            return
        counts = self._readers.group_counts
        counts.setdefault(self, 0)
        reserved_bytes = (len(self._running) + self._finished.qsize()) * self._max_group_bytes
        has_reader = min(sum(counts.values()), counts[self] * len(counts)) < self._window
        if has_reader and reserved_bytes * len(counts) < MAX_PENDING_BYTES:
            self._running.add(future := asyncio.create_task(self._run_group(self._waiting.popleft())))
            future.add_done_callback(self._finish_group)
            counts[self] += 1
            # One per iteration of the event loop, which also serves lookups.
            asyncio.get_running_loop().call_soon(self._start_groups)

    def _finish_group(self, future: asyncio.Task[Buffer]) -> None:
        if self in self._readers.group_counts:
            self._readers.group_counts[self] -= 1
            self._running.remove(future)
            self._finished.put_nowait(future)
            self._start_groups()

    async def _run_group(self, group: ScanGroup) -> Buffer:
        def get_hedge_seconds() -> float:
            if not samples:
                return INITIAL_HEDGE_SECONDS
            return MIN_HEDGE_SECONDS + HEDGE_FACTOR * samples[len(samples) // 2] * unit_count

        task, samples = GroupTask(self._fragment, group, self._max_group_bytes), self._unit_seconds
        unit_count, start_time = count_work_units(task), time.monotonic()
        result = await self._readers.run_task(task, get_hedge_seconds)
        insort(samples, (time.monotonic() - start_time) / unit_count)
        if not isinstance(result, int):
            return result
        self._max_group_bytes = max(self._max_group_bytes, result * 3 // 2)
        self._waiting.append(group)
        return b""
