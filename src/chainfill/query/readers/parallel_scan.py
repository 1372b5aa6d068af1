"""Runs one scan on many reader processes, and returns its partitions in order."""

import asyncio
from collections.abc import AsyncGenerator, Callable

from chainfill.query.positions import ScanRange
from chainfill.query.readers.partitions import PartitionPlanner
from chainfill.query.readers.reader_client import ReaderClient
from chainfill.query.readers.tasks import HolderTask, Partition, ScanTask
from chainfill.runtime.fairness.transfer_pacer import CHUNK_BYTES, find_contended_pacer

MAX_WINDOW = 32
"""Partitions in flight or waiting to be consumed, over all scans of a client. This bounds its memory."""
MIN_WINDOW = 2
WINDOW_GROWTH_FACTOR = 8


class ParallelScan:
    """The read-ahead grows only while the consumer waits, so a small LIMIT or a slow client reads little."""

    def __init__(
        self,
        task: ScanTask,
        readers: ReaderClient,
        wrap_task: Callable[[ScanTask], HolderTask[Partition]] | None = None,
    ) -> None:
        """`wrap_task` returns what to run for a partition in place of its plain scan."""
        self._wrap_task = wrap_task or (lambda task: task)
        self._task = task.narrow_range(task.scan_range.narrow_blocks())
        self._readers = readers
        self._planner = PartitionPlanner(self._task, readers.reader_count, readers.remote_reader_count > 0)
        self._pending_ranges = [self._task.scan_range]
        self._futures: dict[ScanRange, asyncio.Task[Partition]] = {}
        self._window = 1

    async def stream_partitions(self, may_stop_early: bool = False) -> AsyncGenerator[Partition]:
        """Yield at least one partition. Raises the `ChainfillError` of a reader."""
        self._readers.scan_count += 1
        try:
            if not may_stop_early:
                self._resize_window()
            while self._pending_ranges:
                await self._submit_window()
                yield self._take_partition()
        finally:
            self._readers.scan_count -= 1
            for future in self._futures.values():
                future.cancel()
            await asyncio.gather(*self._futures.values(), return_exceptions=True)

    def _submit_window(self) -> asyncio.Task[Partition]:
        """Return the future of the first pending range."""
        ranges = self._pending_ranges
        for index in range(self._window):
            if index < len(ranges) and ranges[index] not in self._futures:
                ranges[index : index + 1] = self._planner.split_range(ranges[index])
                task = self._wrap_task(self._task.narrow_range(ranges[index]))
                self._futures[ranges[index]] = asyncio.create_task(self._readers.run_task(task))
        return self._futures[ranges[0]]

    def _resize_window(self) -> None:
        next_future = self._futures.get(self._pending_ranges[0])
        if next_future is None or not next_future.done():
            self._window *= WINDOW_GROWTH_FACTOR
        elif 2 * sum(future.done() for future in self._futures.values()) > len(self._futures):
            self._window -= 1
        max_window = min(self._readers.max_window, MAX_WINDOW) // self._readers.scan_count
        self._window = max(min(self._window, max_window), MIN_WINDOW)

    def _take_partition(self) -> Partition:
        scan_range = self._pending_ranges.pop(0)
        partition = self._futures.pop(scan_range).result()
        self._planner.record_result(scan_range, partition)
        if partition.remainder is not None:
            self._pending_ranges.insert(0, partition.remainder)
        if sum(map(len, partition.buffers)) > CHUNK_BYTES and find_contended_pacer() is not None:
            self._window = MIN_WINDOW  # Further readers would only wait for their turn to send.
        elif self._pending_ranges:
            self._resize_window()
        return partition
