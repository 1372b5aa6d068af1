"""`ReceiptsSource`: the logs of a task's finalized blocks, from receipts that `verify_block` has accepted."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Sequence
from functools import cache

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from chainfill.ingest.log_source import FetchedRange
from chainfill.ingest.source_filters import build_source_filters
from chainfill.ingest.sources.receipts.links import LINK_DEPTH, Fork, LinkCheck
from chainfill.ingest.sources.receipts.windows import FinishedBlock, Window, WindowReader
from chainfill.model.assurance import AssuranceLevel
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Matcher
from chainfill.rpc.client import ChainClient
from chainfill.rpc.log_filter import LogFilter, unite_filters
from chainfill.rpc.request_context import wait_before_retry
from chainfill.rpc.stall_tracker import StallTracker

READ_AHEAD_BYTES = 48 << 20
MAX_READ_AHEAD_BLOCKS = 1_600
FIRST_READ_AHEAD_BLOCKS = 16
"""The size of a block is unknown at first. The read-ahead grows with the blocks that have been finished."""
WINDOW_COUNT = 16
MIN_WINDOW_BLOCKS = 4
MIN_SPLIT_BLOCKS = 256
SIZE_DECAY = 0.9
CALLS_PER_TASK = 4.0

_Reads = deque[tuple[Window, asyncio.Task[None]]]


class ReceiptsHint(Struct):
    calls_per_block: float
    calls_per_task: float = CALLS_PER_TASK


class ReceiptsSource:
    """A `LogSource` that costs a header for each block, and its receipts unless the header excludes a match.

    The arguments and the rows are as for `RangeFetcher`. It stalls at a block for which no endpoint gives
    `required_level`. With `FETCHED`, receipts that are only `Consistent` do. With None, so do receipts that
    may be incomplete if no root can tell, which is only for a caller that stores nothing.
    """

    discovery_gain = 0.0
    needs_split = False

    def __init__(
        self,
        client: ChainClient,
        matcher: Matcher,
        source_mask: int,
        pending_discovery_mask: int,
        first_block: int,
        last_block: int,
        *,
        creation_only: bool = False,
        required_level: AssuranceLevel | None = AssuranceLevel.PROVEN,
    ) -> None:
        self.last_block = last_block
        self._client = client
        self._matcher = matcher
        self._source_mask = source_mask
        self._pending_discovery_mask = pending_discovery_mask & source_mask
        self._first_block = self._next_block = self._next_window_block = first_block
        self._bytes_per_block = 0.0
        items = build_source_filters(
            matcher, source_mask, self._pending_discovery_mask, last_block, creation_only
        )
        filters = [item.build_log_filter(matcher) for item in items]

        @cache
        def build_listed_filter() -> LogFilter:
            return unite_filters([item.build_log_filter(matcher, requires_address=True) for item in items])

        self._topic_filter = LogFilter(unite_filters(filters).topics, None) if creation_only else None
        self._links = LinkCheck(client, first_block)
        self._reader = WindowReader(
            client, filters, self._select_rows, required_level, first_block, build_listed_filter
        )

    def __aiter__(self) -> AsyncGenerator[FetchedRange, None]:
        return self._fetch_ranges()

    @property
    def remaining_calls(self) -> float:
        return (self.last_block - self.scanned_block) * self.hint.calls_per_block

    @property
    def scanned_block(self) -> int:
        return min(self._next_window_block - 1, self.last_block)

    @property
    def hint(self) -> ReceiptsHint:
        block_count = self._next_window_block - self._first_block
        return ReceiptsHint(1 + self._reader.call_count / block_count if self.has_measured else 2.0)

    @property
    def has_measured(self) -> bool:
        return self._next_block > self._first_block

    def record_matches(self, logs: LogBatch, masks: NDArray[np.uint64]) -> None:
        """Its calls do not depend on the children."""

    def split(self, is_forced: bool = False) -> tuple[int, int] | None:
        first_block = self._next_block if is_forced else self._next_window_block
        if self.last_block - first_block + 1 < (2 if is_forced else MIN_SPLIT_BLOCKS):
            return None
        upper_half = (first_block + self.last_block) // 2 + 1, self.last_block
        self.last_block = upper_half[0] - 1
        return upper_half

    async def _fetch_ranges(self) -> AsyncGenerator[FetchedRange, None]:
        reads: _Reads = deque()
        try:
            with StallTracker(self._client.report_stall) as stall:
                while self._next_block <= self.last_block:
                    while numbers := self._choose_window():
                        window, self._next_window_block = Window(numbers), numbers.stop
                        reads.append((window, asyncio.create_task(self._reader.read_window(window))))
                    window, task = reads[0]
                    await asyncio.shield(task)
                    if fork := await self._find_fork(reads):
                        endpoint, number = self._client.chain.endpoints[fork.endpoint_index], fork.first_block
                        stall.record_failure(endpoint, number, number, fork.reason)
                        await _cancel_reads(reads)
                        self._next_window_block = self._next_block
                        self._links = LinkCheck(self._client, self._next_block)
                        await wait_before_retry(stall.failure_count)
                        continue
                    self._bytes_per_block = max(window.peak_bytes, SIZE_DECAY * self._bytes_per_block)
                    if blocks := window.take_finished_prefix(self.last_block):
                        stall.reset()
                        if not window.numbers:
                            reads.popleft()
                        yield self._finish_range(blocks)
                        del blocks
                        continue
                    assert window.failure is not None
                    endpoint, number = self._client.chain.endpoints[window.failure[0]], window.numbers[0]
                    stall.record_failure(endpoint, number, number, window.failure[1])
                    await wait_before_retry(stall.failure_count)
                    await self._reader.retry_window(window)
        finally:
            await _cancel_reads(reads)

    async def _find_fork(self, reads: _Reads) -> Fork | None:
        last_block, known = min(reads[0][0].numbers[-1], self.last_block), {}
        for window, task in reads:
            if window.numbers[0] <= last_block + LINK_DEPTH:
                await asyncio.shield(task)
                known.update(window.headers)
        # The end of the task is checked at once, since each read beyond the read-ahead costs a round trip.
        is_near_end = last_block + LINK_DEPTH > self.last_block
        return await self._links.find_fork(self.last_block if is_near_end else last_block, known)

    def _choose_window(self) -> range:
        """Return the next blocks to request, or none while the read-ahead is full."""
        read_ahead = min(
            FIRST_READ_AHEAD_BLOCKS + 2 * (self._next_block - self._first_block),
            MAX_READ_AHEAD_BLOCKS,
            1 + int(READ_AHEAD_BYTES / (1 + self._bytes_per_block)),
        )
        size = min(read_ahead, max(MIN_WINDOW_BLOCKS, read_ahead // WINDOW_COUNT))
        if self._next_window_block + size > self._next_block + read_ahead:
            return range(0)
        return range(self._next_window_block, self.last_block + 1)[:size]

    def _select_rows(self, logs: LogBatch) -> LogBatch:
        """The rows are copied, since a view would keep the whole response in memory."""
        masks = self._matcher.match_possible(logs, self._source_mask, self._pending_discovery_mask)
        if self._topic_filter is not None:
            masks *= self._topic_filter.match(logs)
        return logs.with_source_mask(masks).take(masks != 0)

    def _finish_range(self, blocks: Sequence[FinishedBlock]) -> FetchedRange:
        first_block, last_header = self._next_block, blocks[-1].header
        self._next_block = last_header.number + 1
        self._client.hash_links.record_headers([block.header for block in blocks], first_block)
        return FetchedRange(
            LogBatch.concatenate([block.logs for block in blocks]),
            first_block,
            last_header.number,
            None if last_header.is_skipped else last_header.hash,
            blocks[0].level,
        )


async def _cancel_reads(reads: _Reads) -> None:
    for _, task in reads:
        task.cancel()
    await asyncio.gather(*(task for _, task in reads), return_exceptions=True)
    reads.clear()
