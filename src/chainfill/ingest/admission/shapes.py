"""Admits the shape of a query: its list lengths and its width must return logs that narrow windows show."""

import asyncio
import math
import random
import statistics
from collections.abc import Sequence

from msgspec.structs import replace

from chainfill.ingest.admission.reader import WitnessReader
from chainfill.ingest.admission.witnesses import (
    MIN_WITNESS_BLOCK_COUNT,
    WIDTH_GROWTH,
    GapTracker,
    Query,
    draw_window,
    enlarge_shape,
    list_log_blocks,
    place_ranges,
    rank_frequent_events,
    spread_windows,
    unite_logs,
)
from chainfill.ingest.admission.workarounds import check_shape
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.findings import AdmissionReport, FilterShape, Finding
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, pack_addresses
from chainfill.rpc.reference_logs import build_reference_filter
from chainfill.rpc.request_context import wait_before_retry
from chainfill.rpc.validation import MIN_HIDDEN_CAP

TRUSTED_WIDTH = 64
"""Ranges of this many blocks are the reference for wider ones."""
MAX_WINDOW_LOG_COUNT = 200
SPARSE_WINDOW_COUNT, DENSE_WINDOW_COUNT = 5, 3
MAX_WINDOW_COUNT = 32
"""Of one round. If that many trusted windows would have too few logs, they are widened."""
MAX_ROUND_COUNT = 3
MAX_ROUND_GROWTH = 16
MAX_ATTEMPT_COUNT = 3
DENSE_WIDTH_GROWTH = 1.5
LISTED_ADDRESS_COUNT = 100
LIST_RESPONSE_COUNT = 19
"""All of them miss a backend that gets 30% of the calls in 1 of 1,000 tests."""
GAP_RESPONSE_COUNT = 5
"""At any share of a faulty backend, 5 confirmations reach it and 5 tests miss it in 1 of 1,000."""
MAX_SHORT_GAP_LENGTH = 128
"""A backfill has so many ranges of this width that their proofs show such a backend's omissions."""


class WitnessSet:
    """The logs that other routes have shown around a range, whose own response was `served_logs`."""

    def __init__(self, reader: WitnessReader, served_logs: LogBatch, logs: LogBatch) -> None:
        self.reader = reader
        self.served_logs = served_logs
        self.logs = logs

    def add_logs(self, *batches: LogBatch | None) -> None:
        self.logs = unite_logs(self.logs, *batches)

    async def read_windows(self, windows: Sequence[range], log_filter: LogFilter | None = None) -> bool:
        """Return whether all have been answered."""
        return all(await asyncio.gather(*(self._read_window(blocks, log_filter) for blocks in windows)))

    async def _read_window(self, blocks: range, log_filter: LogFilter | None) -> bool:
        blocks, logs = await self.reader.read_window(blocks, log_filter)
        has_served_logs = bool(self.served_logs.slice_blocks(blocks[0], blocks[-1]))
        if logs is not None and not logs and has_served_logs:  # It may be empty by chance.
            logs = (await self.reader.read_window(blocks, log_filter)).logs or None
        self.add_logs(logs)
        return logs is not None


class ShapeTest:
    def __init__(self, witnesses: WitnessSet, query: Query, served_blocks: range, may_wait: bool) -> None:
        self._witnesses = witnesses
        self._reader = witnesses.reader
        self._query = query
        self._served_blocks = served_blocks
        self._may_wait = may_wait
        self._own_density = (len(witnesses.served_logs) + 1) / len(served_blocks)
        limits = self._reader.client.limits
        self._is_dense = 2 * WIDTH_GROWTH * self._own_density * len(query.blocks) >= limits.max_results
        self._shape = enlarge_shape(query.shape, 1 if self._is_dense else WIDTH_GROWTH, limits)
        self._span = self._widen_blocks(self._shape.block_count)
        """The blocks that are searched for witnesses."""
        self._windows: list[range] = []

    async def read_witnesses(self) -> None:
        """Wide windows may share a fault of the query's width, and unfiltered ones a fault of scans."""
        await asyncio.gather(self._read_narrow_windows(), self._read_listed_window())

    async def run(self, has_served_witnesses: bool) -> AdmissionReport:
        """With `has_served_witnesses`, the query itself has returned some, so its own shape has passed."""
        query = self._query
        if not self._witnesses.logs:
            await self._read_known_logs()
        width = max(self._shape.block_count, len(self._span))
        shapes = [
            replace(self._shape, block_count=min(width, self._reader.max_range or width)),
            replace(self._shape, block_count=len(query.blocks)),
            query.shape,
        ]
        for attempt in range(MAX_ATTEMPT_COUNT if self._witnesses.logs else 0):
            await wait_before_retry(4 * attempt)
            for shape in dict.fromkeys(shapes):
                is_served = has_served_witnesses and shape == query.shape
                result = await self._check_width(shape) or (shape if is_served else None)
                if isinstance(result, FilterShape):
                    result = await self._check_lists(result)
                if isinstance(result, Finding):
                    return AdmissionReport.from_finding(result)
                if result is not None:
                    # The result cap allows no wider range of a dense filter, so none can be tested.
                    growth = DENSE_WIDTH_GROWTH if self._is_dense else 1
                    return AdmissionReport(
                        shape=replace(result, block_count=int(growth * result.block_count))
                    )
        return AdmissionReport(shape=shapes[0], is_inconclusive=True)

    def _widen_blocks(self, width: int) -> range:
        blocks, limits = self._query.blocks, self._reader.client.limits
        stop = max(blocks.stop, min(blocks.start + width, limits.admission.admitted_through + 1))
        start = min(blocks.start, max(stop - width, limits.lowest_block))
        return limits.admission.workaround.clip_range(range(start, stop), blocks.start)

    async def _read_listed_window(self) -> None:
        reader, log_filter, logs = self._reader, self._query.log_filter, self._witnesses.served_logs
        if logs and log_filter.addresses is None:
            addresses = pack_addresses(set(map(bytes, logs.address[:LISTED_ADDRESS_COUNT])))
            listed = LogFilter(log_filter.topics, addresses).partition(reader.client.limits)[0]
            width = reader.get_window_width(self._own_density, MAX_WINDOW_LOG_COUNT)
            await self._witnesses.read_windows([draw_window(self._get_overlap(), width)], listed)

    def _get_overlap(self) -> range:
        served, blocks = self._served_blocks, self._query.blocks
        return range(max(served.start, blocks.start), min(served.stop, blocks.stop)) or served

    async def _read_narrow_windows(self) -> None:
        """`log_density` is measured near the head, so it may take further rounds to find enough logs."""
        reader, limits = self._reader, self._reader.client.limits
        density = max(reader.admission.log_density, self._own_density)
        trusted_width = max([TRUSTED_WIDTH, *(shape.block_count for shape in reader.admission.shapes)])
        width = min(trusted_width, reader.get_window_width(density, MAX_WINDOW_LOG_COUNT))
        count = DENSE_WINDOW_COUNT if width * density > MAX_WINDOW_LOG_COUNT / 4 else SPARSE_WINDOW_COUNT
        windows = spread_windows(self._span, min(width, len(self._span) / 2), count)
        for round_number in range(1, MAX_ROUND_COUNT + 1):
            self._windows = windows
            if not await self._witnesses.read_windows(windows) or round_number == MAX_ROUND_COUNT:
                return
            batches = [Query(UNFILTERED, window).select_logs(self._witnesses.logs) for window in windows]
            # One window may lie in a burst, or near the head.
            counts = sorted(len(list_log_blocks(logs)) for logs in batches)
            witness_count = sum(counts[:-1]) + counts[max(0, len(counts) - 2)]
            is_dense = statistics.median_low(map(len, batches)) > MAX_WINDOW_LOG_COUNT / 8
            has_logs = self._witnesses.logs or limits.lowest_reference_log or limits.highest_reference_log
            if witness_count >= MIN_WITNESS_BLOCK_COUNT or is_dense or not has_logs:
                return
            read_count = sum(map(len, windows))
            growth = min(MAX_ROUND_GROWTH, 2 * MIN_WITNESS_BLOCK_COUNT / max(1, witness_count))
            span = self._widen_blocks(max(len(self._span), math.ceil(growth * read_count)))
            block_count = min(len(span), growth * read_count)
            width = math.ceil(max(min(trusted_width, block_count / 4), block_count / MAX_WINDOW_COUNT))
            width = min(width, reader.max_range or width)
            count = min(MAX_WINDOW_COUNT, math.ceil(block_count / width))
            if count * width <= read_count or len(span) <= read_count:
                return
            self._span, windows = span, spread_windows(span, width, count)

    async def _read_known_logs(self) -> None:
        limits = self._reader.client.limits
        for log in {limits.lowest_reference_log, limits.highest_reference_log}:
            if log is not None:
                blocks = range(log.block_number, log.block_number + 1)
                await self._witnesses.read_windows([blocks], build_reference_filter(log))

    async def _check_width(self, shape: FilterShape) -> Finding | FilterShape | None:
        """Return the shape that has passed, which the history may have made narrower."""
        reader, query, limits = self._reader, self._query, self._reader.client.limits
        logs, served = self._witnesses.logs, self._witnesses.served_logs
        gap_length = len(GapTracker.find_widest_gap(served, self._served_blocks))
        has_long_gap = MAX_SHORT_GAP_LENGTH < len(self._get_overlap()) < 2 * gap_length
        response_count = GAP_RESPONSE_COUNT if has_long_gap or limits.has_omitted_logs else 1
        ranges = [self._span]
        if len(self._span) > shape.block_count or not Query(UNFILTERED, self._span).select_logs(logs):
            ranges = place_ranges(list_log_blocks(logs), shape.block_count, limits)
        passed_width = 0
        for blocks in ranges:
            own_logs = query._replace(blocks=blocks).select_logs(logs)
            # A list of one value may hold only a rare event.
            is_short = 1 in (shape.address_count, shape.topic_count) and 0 < len(own_logs) < len(logs)
            for witnesses in (logs, own_logs)[: 1 + (is_short and len(self._span) > self._shape.block_count)]:
                result = await check_shape(
                    reader, query._replace(blocks=blocks), shape, witnesses, response_count, self._may_wait
                )
                if isinstance(result, Finding):
                    return result
                passed_width = max(passed_width, len(blocks) * result)
            response_count = 1 if passed_width else response_count
        return replace(shape, block_count=max(passed_width, len(query.blocks))) if passed_width else None

    async def _check_lists(self, shape: FilterShape) -> Finding | FilterShape | None:
        """Neither a few omitted logs nor a backend that reads only a part of a list leave a gap."""
        reader, query = self._reader, self._query
        if reader.admission.covers(replace(shape, block_count=2)):
            return shape
        checks = [self._check_frequent_events(shape)]
        if max(reader.log_filter.address_count, len(reader.log_filter.topics or ())) > 1:
            logs = self._witnesses.logs
            numbers = sorted(logs.block_number.tolist())[1 - MIN_HIDDEN_CAP :]
            blocks = range(numbers[0], numbers[-1] + 1)[-min(TRUSTED_WIDTH, len(query.blocks)) :]
            query = query._replace(blocks=reader.admission.workaround.clip_range(blocks, blocks[-1]))
            checks.append(check_shape(reader, query, shape, logs, LIST_RESPONSE_COUNT, self._may_wait))
        results = await asyncio.gather(*checks)
        findings = (result for result in results if isinstance(result, Finding))
        return next(findings, shape if all(results) else None)

    async def _check_frequent_events(self, shape: FilterShape) -> Finding | bool:
        """The rare events that fit a wide range are too few to show a fault of one log in twenty."""
        reader, logs = self._reader, self._witnesses.logs
        density = sum(len(Query(UNFILTERED, item).select_logs(logs)) for item in self._windows) / sum(
            map(len, self._windows)
        )
        width = reader.get_window_width(density, MAX_WINDOW_LOG_COUNT)
        [blocks, *_] = place_ranges([random.choice(list_log_blocks(logs))], width, reader.client.limits)
        blocks, window_logs = await reader.read_window(blocks, keeps_end=True)
        query = self._query._replace(blocks=blocks)
        witnesses = unite_logs(window_logs, logs)
        result = await check_shape(reader, query, shape, witnesses, 1, self._may_wait, rank_frequent_events)
        return result or True
