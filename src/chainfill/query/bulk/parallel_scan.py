"""Runs one scan on many reader processes, and returns its partitions in order."""

import asyncio
import logging
import socket
from collections.abc import AsyncGenerator, Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager

from chainfill.query.bulk.partitions import PartitionPlanner
from chainfill.query.bulk.reader import request_partition
from chainfill.query.bulk.sockets import Role
from chainfill.query.bulk.tasks import Partition, ScanTask
from chainfill.query.errors import UnavailableError
from chainfill.query.positions import ScanRange

logger = logging.getLogger(__name__)

PARTITIONS_PER_READER = 2
"""In flight or waiting to be consumed, over all scans of a client. This bounds its memory."""
MIN_WINDOW = 2
WINDOW_GROWTH_FACTOR = 8


class ReaderClient:
    def __init__(self, connect: Callable[[Role], socket.socket], reader_count: int) -> None:
        self.reader_count = reader_count
        self._connect = connect
        self._executor = ThreadPoolExecutor(PARTITIONS_PER_READER * reader_count, "partition")
        self.scans: set[ParallelScan] = set()

    @property
    def max_window(self) -> int:
        return PARTITIONS_PER_READER * self.reader_count // len(self.scans)

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)

    def submit_task(self, task: ScanTask) -> Future[Partition]:
        return self._executor.submit(self._read_partition, task)

    def _read_partition(self, task: ScanTask) -> Partition:
        """The second attempt replaces a reader, or a whole service, that was killed."""
        for _ in range(2):
            try:
                with self._connect(Role.READER) as connection:
                    return request_partition(connection, task)
            except (EOFError, OSError) as error:
                logger.warning("A reader process did not answer: %r", error)
        raise UnavailableError("A reader process stopped. The server's log may have the cause.")


class ParallelScan:
    """The read-ahead grows only while the consumer waits, so a small LIMIT or a slow client reads little."""

    def __init__(self, task: ScanTask, readers: ReaderClient) -> None:
        self._task = task.narrow_range(task.scan_range.narrow_blocks())
        self._readers = readers
        self._planner = PartitionPlanner(self._task, readers.reader_count)
        self._pending_ranges = [self._task.scan_range]
        self._futures: dict[ScanRange, Future[Partition]] = {}
        self._window = 1

    def read_partitions(self) -> Iterator[Partition]:
        """Yield at least one partition. Raises the `ChainfillError` of a reader."""
        with self._register_scan():
            while self._pending_ranges:
                self._submit_window().result()
                yield self._take_partition()

    async def stream_partitions(self) -> AsyncGenerator[Partition]:
        """`read_partitions` for an event loop, and for a consumer that needs all of them."""
        with self._register_scan():
            self._resize_window()
            while self._pending_ranges:
                await asyncio.wrap_future(self._submit_window())
                yield self._take_partition()

    @contextmanager
    def _register_scan(self) -> Iterator[None]:
        self._readers.scans.add(self)
        try:
            yield
        finally:
            self._readers.scans.remove(self)
            for future in self._futures.values():
                future.cancel()

    def _submit_window(self) -> Future[Partition]:
        """Return the future of the first pending range."""
        ranges = self._pending_ranges
        for index in range(self._window):
            if index < len(ranges) and ranges[index] not in self._futures:
                ranges[index : index + 1] = self._planner.split_range(ranges[index])
                self._futures[ranges[index]] = self._readers.submit_task(
                    self._task.narrow_range(ranges[index])
                )
        return self._futures[ranges[0]]

    def _resize_window(self) -> None:
        next_future = self._futures.get(self._pending_ranges[0])
        if next_future is None or not next_future.done():
            self._window *= WINDOW_GROWTH_FACTOR
        elif 2 * sum(future.done() for future in self._futures.values()) > len(self._futures):
            self._window -= 1
        self._window = max(min(self._window, self._readers.max_window), MIN_WINDOW)

    def _take_partition(self) -> Partition:
        scan_range = self._pending_ranges.pop(0)
        partition = self._futures.pop(scan_range).result()
        self._planner.record_result(scan_range, partition)
        if partition.remainder is not None:
            self._pending_ranges.insert(0, partition.remainder)
        if self._pending_ranges:
            self._resize_window()
        return partition
