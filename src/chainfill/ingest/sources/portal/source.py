"""`PortalSource`: the logs of a task's finalized blocks, from a portal's stream."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncGenerator
from functools import partial

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from chainfill.ingest.log_source import FetchedRange
from chainfill.ingest.source_filters import build_source_filters
from chainfill.ingest.sources.portal.client import (
    MissingBlocksError,
    PortalClient,
    PortalError,
    SilentPortalError,
)
from chainfill.ingest.sources.portal.messages import PortalAccess, PortalCounts, PortalReport
from chainfill.ingest.sources.portal.parser import PortalBlocks
from chainfill.ingest.sources.portal.sample_schedule import SampleSchedule
from chainfill.ingest.sources.portal.samples import ContradictionError, SampleReader
from chainfill.model.logs import LogBatch
from chainfill.model.matching import Matcher
from chainfill.rpc.client import ChainClient
from chainfill.rpc.headers import ZERO_HASH, BlockHeader
from chainfill.rpc.log_filter import LogFilter
from chainfill.storage.blob_store import gather_or_cancel

PROGRESS_SECONDS = 40.0
MIN_PROGRESS = 1_000
"""Blocks plus logs. A portal that gives fewer in `PROGRESS_SECONDS` of waiting counts as failing."""
MIN_MEASURED_SECONDS = 1.5
MAX_FAILURE_COUNT = 6
MAX_SKIPPED_BLOCKS = 32
REQUEST_SHRINKAGE = 8


class PortalHint(Struct):
    """A stream costs the endpoints next to no calls."""

    calls_per_block: float = 0.0
    calls_per_task: float = 1.0


class PortalSource:
    """A `LogSource` whose arguments and rows are as for `RangeFetcher`.

    Unlike the others it gives up, with a `PortalError`, so that the endpoints can take over. A range is
    yielded only after its samples, and its records are committed only if its last hash is the chain's.
    """

    discovery_gain = remaining_calls = 0.0
    needs_split = has_measured = False
    hint = PortalHint()

    def __init__(
        self,
        client: ChainClient,
        matcher: Matcher,
        source_mask: int,
        pending_discovery_mask: int,
        first_block: int,
        last_block: int,
        access: PortalAccess,
        *,
        creation_only: bool = False,
    ) -> None:
        self.last_block = last_block
        self._client = client
        self._matcher = matcher
        self._source_mask = source_mask
        self._pending_discovery_mask = pending_discovery_mask & source_mask
        self._first_block = self._next_block = first_block
        self._access = access
        self._max_request_blocks = last_block - first_block + 1
        items = build_source_filters(
            matcher, source_mask, self._pending_discovery_mask, last_block, creation_only
        )
        self._filters = [item.build_log_filter(matcher) for item in items]
        self._source_filters = items
        self._source_bits = [1 << item.source_index for item in items]
        self._counts = PortalCounts()
        self._error: PortalError | None = None
        self._samples = SampleReader(client, access.endpoint_indexes, self._counts)
        self._schedule = SampleSchedule(len(items), first_block, random.Random(random.random()))
        self._streamed_seconds, self._streamed_block_count = 0.0, 0
        """Between the lines of a response. Waiting for its start is no reason to send more requests."""
        self._waiting_seconds, self._progress = 0.0, 0
        """Since the portal has last delivered `MIN_PROGRESS`."""

    def __aiter__(self) -> AsyncGenerator[FetchedRange, None]:
        return self._fetch_ranges()

    @property
    def scanned_block(self) -> int:
        return self._next_block - 1

    def build_report(self) -> PortalReport:
        is_measured = self._streamed_seconds >= MIN_MEASURED_SECONDS
        seconds_per_block = is_measured * self._streamed_seconds / max(1, self._streamed_block_count)
        remaining_blocks = self.last_block - self.scanned_block
        contradiction = self._error.contradiction if isinstance(self._error, ContradictionError) else None
        return PortalReport(
            self._counts, seconds_per_block * remaining_blocks, self._error is not None, contradiction
        )

    def record_matches(self, logs: LogBatch, masks: NDArray[np.uint64]) -> None:
        """Its requests do not depend on the children."""

    def split(self, is_forced: bool = False) -> tuple[int, int] | None:
        """The open response goes on, and is closed at the new end."""
        if self._next_block >= self.last_block:
            return None
        upper_half = (self._next_block + self.last_block) // 2 + 1, self.last_block
        self.last_block = upper_half[0] - 1
        return upper_half

    async def _fetch_ranges(self) -> AsyncGenerator[FetchedRange, None]:
        try:
            async with contextlib.aclosing(self._read_responses()) as ranges:
                async for fetched in ranges:
                    yield fetched
                    del fetched
        except PortalError as error:
            self._error = error
            raise

    async def _read_responses(self) -> AsyncGenerator[FetchedRange, None]:
        failure_count = 0
        async with PortalClient(self._access.portal, self._counts) as portal:
            while self._next_block <= self.last_block:
                try:
                    async with contextlib.aclosing(self._read_response(portal)) as ranges:
                        async for fetched in ranges:
                            failure_count = 0
                            yield fetched
                            del fetched
                except MissingBlocksError:
                    first_block, last_block = self._next_block, self.last_block
                    await self._check_skipped_blocks(range(first_block, last_block + 1))
                    self._next_block = min(last_block, self.last_block) + 1
                    yield FetchedRange(LogBatch.empty(), first_block, self._next_block - 1, None)
                except PortalError as error:
                    if isinstance(error, SilentPortalError):
                        self._max_request_blocks = 1 + len(self._choose_request()) // REQUEST_SHRINKAGE
                    failure_count += not error.retry_after
                    delay = max(error.retry_after or 0, 0.05 * 2**failure_count) * random.uniform(1, 1.5)
                    self._waiting_seconds += delay
                    is_overdue = self._waiting_seconds > PROGRESS_SECONDS or failure_count > MAX_FAILURE_COUNT
                    if error.retry_after is None or is_overdue:
                        raise
                    await asyncio.sleep(delay)

    def _choose_request(self) -> range:
        return range(self._next_block, self.last_block + 1)[: self._max_request_blocks]

    async def _read_response(self, portal: PortalClient) -> AsyncGenerator[FetchedRange, None]:
        parent_hash, previous_time = None, 0.0
        blocks = self._choose_request()
        async with contextlib.aclosing(portal.stream_blocks(self._filters, blocks)) as stream:
            while self._next_block <= self.last_block and (lines := await self._wait_for_lines(stream)):
                if parent_hash is None:
                    await self._check_skipped_blocks(range(blocks.start, int(lines.numbers[0])))
                else:
                    self._streamed_seconds += time.monotonic() - previous_time
                    self._streamed_block_count += int(lines.numbers[-1]) - self.scanned_block
                # The response is one branch, so its highest hash stands for all of its lines.
                header = BlockHeader(
                    int(lines.numbers[-1]), lines.hashes[-1].tobytes(), parent_hash or ZERO_HASH, 0
                )
                self._client.hash_links.record_headers([header], self._next_block)
                parent_hash = header.hash
                fetched = await self._finish_range(lines.logs, header)
                previous_time = time.monotonic()
                del lines
                yield fetched
                del fetched

    async def _wait_for_lines(self, stream: AsyncGenerator[PortalBlocks, None]) -> PortalBlocks | None:
        start_time = time.monotonic()
        try:
            async with asyncio.timeout(PROGRESS_SECONDS - self._waiting_seconds):
                lines = await anext(stream, None)
        except TimeoutError:
            cause = f"it has sent fewer than {MIN_PROGRESS:,} blocks and logs in {PROGRESS_SECONDS:.0f} s"
            raise PortalError(cause, None) from None
        finally:
            self._waiting_seconds += time.monotonic() - start_time
        if lines is not None:
            self._progress += len(lines.logs) + int(lines.numbers[-1]) - self.scanned_block
            if self._progress >= MIN_PROGRESS:
                self._waiting_seconds, self._progress = 0.0, 0
        return lines

    async def _check_skipped_blocks(self, blocks: range) -> None:
        """A response begins with a line for its first block, unless the chain has no such block."""
        if len(blocks) > MAX_SKIPPED_BLOCKS or not all(
            header.is_skipped for header in await self._client.get_finalized_headers(blocks)
        ):
            raise PortalError(f"it lacks block {blocks.start}", None)

    def _select_rows(self, source_mask: int, logs: LogBatch) -> LogBatch:
        return logs.select(self._matcher.match_possible(logs, source_mask, self._pending_discovery_mask))

    async def _finish_range(self, logs: LogBatch, header: BlockHeader) -> FetchedRange:
        blocks = range(self._next_block, min(header.number, self.last_block) + 1)
        rows = self._select_rows(self._source_mask, logs.slice_blocks(blocks[0], blocks[-1]))
        await self._check_samples(rows, blocks)
        last_block = min(blocks[-1], self.last_block)  # The task may have been split meanwhile.
        self._next_block = last_block + 1
        block_hash = header.hash if header.number == last_block else None
        return FetchedRange(rows.slice_blocks(blocks.start, last_block), blocks.start, last_block, block_hash)

    def _get_sample_filter(self, index: int) -> LogFilter:
        if self._filters[index].addresses is None and self._samples.requires_address:
            return self._source_filters[index].build_log_filter(self._matcher, requires_address=True)
        return self._filters[index]

    async def _check_samples(self, rows: LogBatch, blocks: range) -> None:
        start_time = time.monotonic()
        log_blocks = [rows.block_number[rows.source_mask & np.uint64(bit) != 0] for bit in self._source_bits]
        samples = self._schedule.choose_samples(blocks, log_blocks, start_time)
        if not samples:
            return
        answers = await gather_or_cancel(
            self._samples.check_window(
                self._get_sample_filter(index),
                window[: self._access.max_range],
                rows,
                partial(self._select_rows, self._source_bits[index]),
            )
            for index, window in samples
        )
        self._schedule.record_sampling(start_time, time.monotonic())
        if not (any(answers) or self._counts.sample_count):
            raise PortalError(f"no endpoint serves the logs of block {blocks.start}, to compare them", None)
