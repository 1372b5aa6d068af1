"""Applies a fragment to all segments of a range, in groups, on all readers of the cluster."""

import asyncio
import time
from bisect import insort
from collections import deque
from collections.abc import AsyncGenerator, Sequence

from chainfill.metastore.manifest import RecordKind
from chainfill.query.bulk.frames import Buffer
from chainfill.query.bulk.reader_client import MIN_HEDGE_SECONDS, ReaderClient, count_work_units
from chainfill.query.bulk.tasks import ScanTask
from chainfill.query.sql.tasks import GroupTask

MIN_GROUP_ROWS = 200_000
MAX_GROUP_ROWS = 8_000_000
"""Stored rows. A larger group gives fewer partial results, and keeps a reader longer from other queries."""
GROUPS_PER_READER = 1.5
HEDGE_FACTOR = 3
INITIAL_HEDGE_SECONDS = 5.0


class GroupScan:
    def __init__(self, readers: ReaderClient, task: ScanTask, fragment: bytes) -> None:
        self._readers = readers
        self._task = task
        self._fragment = fragment
        self._unit_seconds: list[float] = []
        """Of each finished group, sorted. The cost of a byte differs a hundredfold between queries."""

    async def stream_results(self) -> AsyncGenerator[Sequence[Buffer]]:
        readers, task = self._readers, self._task
        window = round(GROUPS_PER_READER * (readers.reader_count + readers.remote_reader_count))
        records = task.snapshot.get_records(RecordKind.EVENTS, *task.scan_range[:2])
        group_rows = min(
            max(sum(record.row_count for record in records) / window, MIN_GROUP_ROWS), MAX_GROUP_ROWS
        )
        groups = deque(await readers.split_by_holder(task, group_rows))
        running: set[asyncio.Task[Buffer]] = set()
        finished: asyncio.Queue[asyncio.Task[Buffer]] = asyncio.Queue()
        try:
            while groups or running:
                while groups and len(running) < window:
                    running.add(future := asyncio.create_task(self._run_group(groups.popleft())))
                    future.add_done_callback(finished.put_nowait)
                    await asyncio.sleep(0)
                running.remove(future := await finished.get())
                if content := future.result():
                    yield [content]
        finally:
            for future in running:
                future.cancel()
            await asyncio.gather(*running, return_exceptions=True)

    async def _run_group(self, scans: list[ScanTask]) -> Buffer:
        def get_hedge_seconds() -> float:
            if not samples:
                return INITIAL_HEDGE_SECONDS
            return MIN_HEDGE_SECONDS + HEDGE_FACTOR * samples[len(samples) // 2] * unit_count

        task, samples, start_time = GroupTask(self._fragment, scans), self._unit_seconds, time.monotonic()
        unit_count = count_work_units(task)
        content = await self._readers.run_task(task, get_hedge_seconds)
        insort(samples, (time.monotonic() - start_time) / unit_count)
        return content
