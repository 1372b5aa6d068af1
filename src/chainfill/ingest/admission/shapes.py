"""Admits the shape of a query: its list lengths and its width must return logs that narrow windows show."""

import asyncio
import math
import random
import statistics
from collections.abc import Sequence

from msgspec.structs import replace

from chainfill.ingest.admission.reader import WitnessReader
from chainfill.ingest.admission.witnesses import (
    LIST_GROWTH,
    MIN_WITNESS_BLOCK_COUNT,
    WIDTH_GROWTH,
    GapTracker,
    Query,
    draw_window,
    enlarge_shape,
    limit_lists,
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
LIST_LOG_COUNT = 4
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
    """Tests a larger shape than that of `query` where it can, so that one test admits a growing filter."""

    def __init__(self, witnesses: WitnessSet, query: Query, served_blocks: range, may_wait: bool) -> None:
        self._witnesses = witnesses
        self._reader = reader = witnesses.reader
        self._query = query
        self._may_wait = may_wait
        overlap = range(
            max(served_blocks.start, query.blocks.start), min(served_blocks.stop, query.blocks.stop)
        )
        self._blocks = overlap or served_blocks
        self._own_density = (len(witnesses.served_logs) + 1) / len(served_blocks)
        limits = reader.client.limits
        self._is_dense = 2 * WIDTH_GROWTH * self._own_density * len(query.blocks) >= limits.max_results
        has_factories = any(source.factories for source in reader.client.sources)
        address_growth = limits.max_addresses if has_factories else LIST_GROWTH
        self._shape = enlarge_shape(
            query.shape, 1 if self._is_dense else WIDTH_GROWTH, limits, address_growth
        )
        narrow = replace(query.shape, block_count=2)
        lists = next((shape for shape in reversed(reader.admission.shapes) if shape.covers(narrow)), None)
        self._has_new_lists = lists is None
        self._shape = replace(lists or self._shape, block_count=self._shape.block_count)
        self._span = self._widen_blocks(self._shape.block_count)
        """The blocks that are searched for witnesses."""
        self._log_density = max(reader.admission.median_log_density, self._own_density)
        gap_length = len(GapTracker.find_widest_gap(witnesses.served_logs, served_blocks))
        has_long_gap = MAX_SHORT_GAP_LENGTH < len(self._blocks) < 2 * gap_length
        self._response_count = GAP_RESPONSE_COUNT if has_long_gap or limits.has_omitted_logs else 1
        self._has_own_windows = False

    async def read_witnesses(self) -> None:
        """Wide windows may share a fault of the query's width, and unfiltered ones a fault of scans."""
        reader = self._reader
        # The filter's own logs are the only ones that are sure to fit a response of its width.
        is_rich = len(list_log_blocks(self._witnesses.served_logs)) >= 2 * MIN_WITNESS_BLOCK_COUNT
        needs_others = self._has_new_lists or reader.client.limits.has_omitted_logs or not is_rich
        await asyncio.gather(
            self._read_wider_windows() if needs_others else self._read_own_windows(),
            self._read_listed_window(self._witnesses.served_logs, self._blocks, self._own_density),
        )
        if not is_rich:
            # Few served blocks and a dense window cannot show that a scan omits some blocks.
            logs = self._witnesses.logs
            logs = logs.take(self._query.log_filter.match(logs)) or logs
            await self._read_listed_window(logs, self._span, MAX_WINDOW_LOG_COUNT / TRUSTED_WIDTH)

    async def run(self, served_witnesses: LogBatch) -> AdmissionReport:
        """The query itself has returned `served_witnesses`."""
        if not self._witnesses.logs:
            await self._read_known_logs()
        for attempt in range(MAX_ATTEMPT_COUNT if self._witnesses.logs else 0):
            await wait_before_retry(4 * attempt)
            shape = self._shape
            lists_result, result = await asyncio.gather(
                self._check_lists(shape), self._find_passing_width(limit_lists(shape), served_witnesses)
            )
            # The endpoint may refuse the longer lists.
            shorter = enlarge_shape(self._query.shape, 1, self._reader.client.limits, address_growth=2)
            for lists in dict.fromkeys([shorter, self._query.shape]):
                if not (lists_result or isinstance(result, Finding)):
                    shape = replace(lists, block_count=shape.block_count)
                    lists_result = await self._check_lists(shape)
                    result = result or await self._find_passing_width(limit_lists(shape), served_witnesses)
            if lists_result is not True and not isinstance(result, Finding):
                result = lists_result
            if isinstance(result, Finding):
                return AdmissionReport.from_finding(result)
            if result:
                # The result cap allows no wider range of a dense filter, so none can be tested.
                width = int(result * (DENSE_WIDTH_GROWTH if self._is_dense else 1))
                return AdmissionReport(shape=replace(shape, block_count=width))
        return AdmissionReport(shape=self._shape, is_inconclusive=True)

    async def _find_passing_width(self, shape: FilterShape, served_witnesses: LogBatch) -> Finding | int:
        """Return 0 if no test has a result."""
        query, witnesses, served_count = self._query, self._witnesses, len(list_log_blocks(served_witnesses))
        has_passed = served_count >= min(MIN_WITNESS_BLOCK_COUNT, len(query.blocks) / 2)
        if self._is_dense and has_passed:
            return len(query.blocks)
        width = max(shape.block_count, len(self._span))
        if result := await self._check_width(shape, witnesses.logs, width) or has_passed * len(query.blocks):
            return result
        # The events of other contracts may be too frequent for this width.
        if not self._has_own_windows:
            await self._read_own_windows()
            own_logs = witnesses.logs.take(query.log_filter.match(witnesses.logs))
            if own_logs and (result := await self._check_width(shape, own_logs, width)):
                return result
        if not query.select_logs(witnesses.logs) and (served := query.select_logs(witnesses.served_logs)):
            numbers = list_log_blocks(served)
            windows = place_ranges(numbers, self._choose_width(self._own_density), self._reader.client.limits)
            await witnesses.read_windows(windows[:2], query.log_filter)
        if own_logs := query.select_logs(witnesses.logs):
            result = await check_shape(
                self._reader, query, shape, own_logs, self._response_count, self._may_wait
            )
            return result if isinstance(result, Finding) else (result or served_count > 0) * len(query.blocks)
        return await self._check_width(shape, witnesses.logs, len(query.blocks))

    def _widen_blocks(self, width: int) -> range:
        blocks, limits = self._query.blocks, self._reader.client.limits
        stop = max(blocks.stop, min(blocks.start + width, limits.admission.admitted_through + 1))
        start = min(blocks.start, max(stop - width, limits.lowest_block))
        return limits.admission.workaround.clip_range(range(start, stop), blocks.start)

    async def _read_listed_window(self, logs: LogBatch, blocks: range, log_density: float) -> None:
        """Read by the addresses of `logs`, if the query is a scan."""
        reader, log_filter = self._reader, self._query.log_filter
        if logs and log_filter.addresses is None:
            listed = self._list_addresses(log_filter if log_filter.match(logs).any() else UNFILTERED, logs)
            width = reader.get_window_width(log_density, MAX_WINDOW_LOG_COUNT)
            await self._witnesses.read_windows([draw_window(blocks, width)], listed)

    def _list_addresses(self, log_filter: LogFilter, logs: LogBatch) -> LogFilter:
        addresses = pack_addresses(set(map(bytes, logs.address[:LISTED_ADDRESS_COUNT])))
        return LogFilter(log_filter.topics, addresses).partition(self._reader.client.limits)[0]

    @property
    def _trusted_width(self) -> int:
        return max([TRUSTED_WIDTH, *(shape.block_count for shape in self._reader.admission.shapes)])

    def _choose_width(self, log_density: float) -> int:
        return min(self._trusted_width, self._reader.get_window_width(log_density, MAX_WINDOW_LOG_COUNT))

    def _choose_windows(self, log_density: float) -> list[range]:
        width = self._choose_width(log_density)
        count = DENSE_WINDOW_COUNT if width * log_density > MIN_WITNESS_BLOCK_COUNT else SPARSE_WINDOW_COUNT
        return spread_windows(self._span, min(width, len(self._span) / 2), count)

    async def _read_own_windows(self) -> None:
        self._has_own_windows = True
        await self._witnesses.read_windows(
            self._choose_windows(2 * self._own_density), self._query.log_filter
        )

    async def _read_wider_windows(self) -> None:
        """Read with the widest filter. It may take several rounds to find enough logs."""
        reader, limits = self._reader, self._reader.client.limits
        windows = self._choose_windows(self._log_density)
        for round_number in range(1, MAX_ROUND_COUNT + 1):
            if not await self._witnesses.read_windows(windows):
                return
            batches = [Query(UNFILTERED, window).select_logs(self._witnesses.logs) for window in windows]
            read_count = sum(map(len, windows))
            self._log_density = (sum(map(len, batches)) or 0.5) / read_count
            # One window may lie in a burst, or near the head.
            counts = sorted(len(list_log_blocks(logs)) for logs in batches)
            witness_count = sum(counts[:-1]) + counts[max(0, len(counts) - 2)]
            is_dense = statistics.median_low(map(len, batches)) > MAX_WINDOW_LOG_COUNT / 8
            has_logs = self._witnesses.logs or limits.lowest_reference_log or limits.highest_reference_log
            if (
                witness_count >= MIN_WITNESS_BLOCK_COUNT
                or is_dense
                or not has_logs
                or round_number == MAX_ROUND_COUNT
            ):
                return
            growth = min(MAX_ROUND_GROWTH, 2 * MIN_WITNESS_BLOCK_COUNT / max(1, witness_count))
            span = self._widen_blocks(max(len(self._span), math.ceil(growth * read_count)))
            block_count = min(len(span), growth * read_count)
            width = math.ceil(max(min(self._trusted_width, block_count / 4), block_count / MAX_WINDOW_COUNT))
            count = min(MAX_WINDOW_COUNT, math.ceil(block_count / width))
            # Windows that are nearly as wide as the range cap could show no fault of the width.
            if min(count * width, len(span)) <= read_count or 2 * width > (reader.max_range or math.inf):
                return
            self._span, windows = span, spread_windows(span, width, count)

    async def _read_known_logs(self) -> None:
        limits = self._reader.client.limits
        for log in filter(None, dict.fromkeys([limits.lowest_reference_log, limits.highest_reference_log])):
            blocks = range(log.block_number, log.block_number + 1)
            await self._witnesses.read_windows([blocks], build_reference_filter(log))

    async def _check_width(self, shape: FilterShape, logs: LogBatch, width: int) -> Finding | int:
        """Return the width that has passed, which the history or a range cap may make less than `width`."""
        reader, span, response_count = self._reader, self._span, self._response_count
        width, ranges = min(width, reader.max_range or width), [span]
        if len(span) > width or not Query(UNFILTERED, span).select_logs(logs):
            ranges = place_ranges(list_log_blocks(logs), width, reader.client.limits)
        passed_width = 0
        for query in (Query(self._query.log_filter, blocks) for blocks in ranges):
            own_logs = query.select_logs(logs)
            # A list of one value may hold only a rare event.
            is_short = 1 in (shape.address_count, shape.topic_count) and 0 < len(own_logs) < len(logs)
            for witnesses in (logs, own_logs)[: 1 + (is_short and len(span) > shape.block_count)]:
                result = await check_shape(reader, query, shape, witnesses, response_count, self._may_wait)
                if isinstance(result, Finding):
                    return result
                passed_width = max(passed_width, len(query.blocks) * result)
            response_count = 1 if passed_width else response_count
        return passed_width and max(passed_width, len(self._query.blocks))

    async def _check_lists(self, shape: FilterShape) -> Finding | bool:
        """Neither a few omitted logs nor a backend that reads only a part of a list leave a gap."""
        reader, query, logs = self._reader, self._query, self._witnesses.logs
        if reader.admission.covers(replace(shape, block_count=2)):
            return True
        has_list = max(reader.log_filter.address_count, len(reader.log_filter.topics or ())) > 1
        is_longest = not any(
            other.address_count >= shape.address_count and other.topic_count >= shape.topic_count
            for other in reader.admission.shapes
        )
        numbers = sorted(logs.block_number.tolist())[-LIST_LOG_COUNT:]
        blocks = range(numbers[0], numbers[-1] + 1)[-min(TRUSTED_WIDTH, len(query.blocks)) :]
        query = query._replace(blocks=reader.admission.workaround.clip_range(blocks, blocks[-1]))
        checks = [self._check_frequent_events(shape)]
        if has_list and is_longest:
            checks.append(check_shape(reader, query, shape, logs, LIST_RESPONSE_COUNT, self._may_wait))
        results = await asyncio.gather(*checks)
        if finding := next((result for result in results if isinstance(result, Finding)), None):
            return finding
        if len(results) > 1 or results[0]:
            return results[-1]
        return await check_shape(reader, query, shape, logs, may_wait=self._may_wait)

    async def _check_frequent_events(self, shape: FilterShape) -> Finding | bool:
        """The rare events that fit a wide range are too few to show a fault of one log in twenty."""
        reader, logs = self._reader, self._witnesses.logs
        width = reader.get_window_width(self._log_density, MAX_WINDOW_LOG_COUNT)
        [blocks, *_] = place_ranges([random.choice(list_log_blocks(logs))], width, reader.client.limits)
        blocks, window_logs = await reader.read_window(blocks, keeps_end=True)
        query, witnesses = self._query._replace(blocks=blocks), unite_logs(window_logs, logs)
        if window_logs and not shape.address_count:  # An unfiltered window shares the faults of a scan.
            listed = self._list_addresses(UNFILTERED, window_logs)
            witnesses = unite_logs(witnesses, (await reader.read_window(blocks, listed)).logs)
        return await check_shape(reader, query, shape, witnesses, 1, self._may_wait, rank_frequent_events)
