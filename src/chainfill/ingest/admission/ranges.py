"""Tests the logs that a task has fetched for one filter, before they are saved."""

import asyncio
import math
import random
import statistics
import time
from collections.abc import Awaitable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from chainfill.ingest.admission.evidence import Defect, Reading, may_have_events
from chainfill.ingest.admission.log_index import MAX_LAG_SECONDS
from chainfill.ingest.admission.missing_history import choose_compared_blocks, find_missing_history
from chainfill.ingest.admission.reader import WitnessReader
from chainfill.ingest.admission.reexamination import read_witnesses
from chainfill.ingest.admission.witnesses import (
    GAP_SPACINGS,
    MIN_WITNESS_BLOCK_COUNT,
    WIDTH_GROWTH,
    GapTracker,
    Query,
    draw_window,
    enlarge_shape,
    list_log_blocks,
    spread_windows,
    unite_logs,
)
from chainfill.ingest.admission.workarounds import check_shape, find_workaround, serves_known_log
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.findings import AdmissionReport, FilterShape, Finding, ReferenceLog
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, pack_addresses
from chainfill.rpc.reference_logs import build_reference_filter
from chainfill.rpc.validation import MIN_HIDDEN_CAP

TRUSTED_WIDTH = 64
"""Ranges of this many blocks are the reference for wider ones, if they are wide enough to show logs."""
WINDOW_LOG_COUNTS = 3, 200
"""The fewest and the most that a window should have."""
SPARSE_WINDOW_COUNT, DENSE_WINDOW_COUNT = 5, 3
DENSE_WIDTH_GROWTH = 1.5
LISTED_ADDRESS_COUNT = 100
LIST_RESPONSE_COUNT = 19
"""All of them miss a backend that gets 30% of the calls in 1 of 1,000 tests."""
GAP_RESPONSE_COUNT = 5
"""At any share of a faulty backend, 5 confirmations reach it and 5 tests miss it in 1 of 1,000."""
MAX_SHORT_GAP_LENGTH = 128
"""A backfill has so many ranges of this width that their proofs show such a backend's omissions."""
MIN_GAP_SHARE = 0.02
LONG_GAP_BLOCK_COUNT = 10_000
MAX_GAP_HEADER_COUNT = 192
EDGE_BLOCK_COUNT = 32
CATCH_UP_HEADER_COUNTS = 64, 1_024
"""With and without unfiltered windows."""
CATCH_UP_BLOCK_COUNT = 8


class ServedQuery(NamedTuple):
    endpoint_index: int
    query: Query
    is_sampled: bool


class ServedRange(NamedTuple):
    blocks: range
    logs: LogBatch
    """The sorted logs of the filter in `blocks`, which the range proof has accepted as complete."""
    queries: Sequence[ServedQuery]
    is_at_edge: bool
    """It is the first or one of the last ranges of its task, which may be too short for a random sample."""


class RangeAdmission:
    """Belongs to the stream of one filter."""

    def __init__(self, client: ChainClient, log_filter: LogFilter, first_block: int) -> None:
        self.witnesses = LogBatch.empty()
        """A response has lacked them, so the next ones are tested with them."""
        self._client = client
        self._log_filter = log_filter
        self._gaps = GapTracker(first_block)
        self._failure_time: float | None = None

    def stop_waiting(self, witnesses: LogBatch) -> None:
        """The log index has lacked `witnesses` for longer than it lags."""
        self.witnesses, self._failure_time = witnesses, -math.inf

    async def check_range(self, served: ServedRange) -> bool:
        """Return False if `served` has to be fetched again."""
        limits = self._client.limits
        queries = [
            entry
            for entry in served.queries
            if not limits[entry.endpoint_index].admission.workaround.reads_blocks
        ]
        if not queries:
            self._gaps.record_logs(served.logs)
            return len(queries) == len(served.queries)
        new_shapes = [
            entry for entry in queries if not limits[entry.endpoint_index].admission.covers(entry.query.shape)
        ]
        target = max(new_shapes or queries, key=lambda entry: (entry.is_sampled, len(entry.query.blocks)))
        target_limits = limits[target.endpoint_index]
        min_gap_length = min(MIN_GAP_SHARE * target_limits.lowest_head, LONG_GAP_BLOCK_COUNT)
        gap, spacing = self._gaps.find_gap(served.logs, served.blocks, min_gap_length)
        gap = (
            gap[: math.ceil(GAP_SPACINGS * spacing)]
            if GAP_SPACINGS * spacing <= MAX_GAP_HEADER_COUNT
            else range(0)
        )
        new_blocks = range(
            max(served.blocks.start, target_limits.admission.admitted_through + 1), served.blocks.stop
        )
        plan = _Plan(
            bool(new_shapes),
            any(entry.is_sampled for entry in queries),
            gap,
            new_blocks if served.is_at_edge else range(0),
            _list_omitted_logs(Query(self._log_filter, served.blocks), served.logs, target_limits),
        )
        if any(plan) or self.witnesses:
            may_wait = self._failure_time is None or time.monotonic() - self._failure_time < MAX_LAG_SECONDS
            with WitnessReader(
                self._client.select_endpoint(target.endpoint_index, 0), self._log_filter
            ) as reader:
                test = _RangeTest(reader, served, target.query, self.witnesses, may_wait)
                report = await test.run(plan)
            if reader.is_outdated:
                return False
            reader.client.report(admission=report)
            self.witnesses = test.missing_logs
            if report.finding is not None or test.missing_logs or test.lacks_evidence:
                self._failure_time = self._failure_time or time.monotonic()
                return False
        self._failure_time = None
        self._gaps.record_logs(served.logs)
        return True


async def examine_response(client: EndpointClient, query: Query, known: LogBatch) -> bool:
    """Return whether there is a persistent cause why `query` keeps lacking some of the `known` logs."""
    limits, blocks = client.limits, query.blocks
    if (
        blocks[-1] in known.block_number
        and blocks.stop <= limits.lowest_head
        and len(blocks) != limits.max_range
    ):
        # An endpoint that at times adds logs of the last block would make the omission look random.
        blocks = limits.admission.workaround.clip_range(range(blocks.start, blocks.stop + 1), blocks.start)
        query = query._replace(blocks=blocks)
    with WitnessReader(client, query.log_filter) as reader:
        served = (await reader.send_query(query)).logs
        if served is None or not (missing := reader.find_missing_logs(known, served)):
            return False
        if finding := await find_workaround(reader, query, known, missing):
            client.report(admission=AdmissionReport(finding, (0, finding.history_start - 1)))
    return finding is not None


async def examine_failed_check(client: EndpointClient, log: ReferenceLog, blocks: range) -> bool:
    """Return whether there is a persistent cause why a query of `blocks` for `log` keeps lacking it."""
    query = Query(build_reference_filter(log).apply_workaround(client.limits.admission.workaround), blocks)
    window = await WitnessReader(client, query.log_filter).read_window(
        range(log.block_number, log.block_number + 1)
    )
    known = query.select_logs(window.logs or LogBatch.empty())
    return bool(known) and await examine_response(client, query, known)


def _list_omitted_logs(query: Query, served: LogBatch, limits: EndpointLimits) -> list[ReferenceLog]:
    """Return the known logs of the endpoint that `served` should have, and lacks."""
    known_logs = [limits.lowest_reference_log, limits.highest_reference_log]
    known_logs += (finding.log for finding in limits.admission.findings)
    topics, addresses = query.log_filter.topics, query.log_filter.addresses
    return [
        log
        for log in known_logs
        if log is not None
        and log.block_number in query.blocks
        and (topics is None or log.topic in topics)
        and (addresses is None or log.address in map(bytes, addresses))
        and build_reference_filter(log).match(served.slice_blocks(log.block_number, log.block_number)).sum()
        < log.log_count
    ]


class _Plan(NamedTuple):
    has_new_shape: bool
    is_sampled: bool
    gap: range
    """The first blocks after the filter's logs have stopped abruptly."""
    new_blocks: range
    """Above the admitted history."""
    omitted_logs: list[ReferenceLog]


class _RangeTest:
    def __init__(
        self, reader: WitnessReader, served: ServedRange, query: Query, witnesses: LogBatch, may_wait: bool
    ) -> None:
        self.missing_logs = LogBatch.empty()
        self.lacks_evidence = False
        self._reader = reader
        self._served = served
        self._query = query
        self._witnesses = witnesses
        self._may_wait = may_wait
        self._readings: list[Reading] = []
        self._has_widened_windows = False
        overlap = range(
            max(served.blocks.start, query.blocks.start), min(served.blocks.stop, query.blocks.stop)
        )
        self._blocks = overlap or served.blocks
        self._own_density = (len(served.logs) + 1) / len(served.blocks)

    async def run(self, plan: _Plan) -> AdmissionReport:
        reader, query, limits = self._reader, self._query, self._reader.client.limits
        unindexed = self._witnesses
        # The earlier test of the shape may have reached only sound backends.
        tests_shape = plan.has_new_shape or (plan.is_sampled and limits.has_omitted_logs)
        is_sparse = 2 * WIDTH_GROWTH * self._own_density * len(query.blocks) < limits.max_results
        shape = enlarge_shape(query.shape, WIDTH_GROWTH if is_sparse else 1, limits)
        wide_blocks = self._widen_blocks(shape.block_count)
        await asyncio.gather(
            *([self._read_shape_windows(wide_blocks)] if tests_shape else []),
            *([self._read_random_sample()] if plan.is_sampled else []),
            *([self._read_suspects(plan.gap, 2)] if plan.gap else []),
            *([self._read_new_blocks(plan.new_blocks)] if plan.new_blocks else []),
            *map(self._read_known_log, plan.omitted_logs),
        )
        own_logs = Query(reader.log_filter, self._served.blocks).select_logs(self._witnesses)
        if finding := await self._compare_logs(own_logs):
            return AdmissionReport(finding, (0, finding.history_start - 1))
        if self.missing_logs:
            return AdmissionReport()
        if report := await self._check_evidence():
            return report
        result: Finding | bool = True
        if unindexed and not Query(reader.log_filter, self._served.blocks).select_logs(unindexed):
            number = unindexed.block_number.item(0)
            result = await self._check_shape(query._replace(blocks=range(number, number + 1)), query.shape)
        elif tests_shape:
            result, shape = await self._admit_shape(shape, wide_blocks, bool(own_logs))
            if not is_sparse:  # The result cap allows no wider range, so none can be tested.
                shape = replace(shape, block_count=int(DENSE_WIDTH_GROWTH * shape.block_count))
        elif plan.is_sampled and not own_logs:
            result = await self._check_shape(query, query.shape)
        if isinstance(result, Finding):
            return AdmissionReport(result, (0, result.history_start - 1))
        return AdmissionReport(shape=shape if tests_shape and not unindexed else None)

    def _widen_blocks(self, width: int) -> range:
        blocks, limits = self._query.blocks, self._reader.client.limits
        stop = max(blocks.stop, min(blocks.start + width, limits.admission.admitted_through + 1))
        start = min(blocks.start, max(stop - width, limits.lowest_block))
        return limits.admission.workaround.clip_range(range(start, stop), blocks.start)

    async def _add_windows(self, windows: Sequence[range], log_filter: LogFilter | None = None) -> bool:
        """Return whether all have been answered."""
        is_answered = True
        for window in await asyncio.gather(*(self._reader.read_window(item, log_filter) for item in windows)):
            if (
                window.logs is not None
                and not window.logs
                and self._served.logs.slice_blocks(window.blocks[0], window.blocks[-1])
            ):
                window = await self._reader.read_window(
                    window.blocks, log_filter
                )  # It may be empty by chance.
                is_answered &= bool(window.logs)
            self._witnesses = unite_logs(self._witnesses, window.logs)
            is_answered &= window.logs is not None
        return is_answered

    async def _add_blocks(self, numbers: Sequence[int], reads_by_hash: bool = False) -> None:
        headers = [header for header in await self._reader.read_headers(numbers) if header.has_transactions]
        readings = await self._reader.read_blocks(headers, self._served.logs, reads_by_hash)
        self._readings += readings
        self._witnesses = unite_logs(self._witnesses, *(reading.logs for reading in readings))

    async def _read_shape_windows(self, blocks: range) -> None:
        """Wide windows may share a fault of the query's width, and unfiltered ones a fault of scans."""
        reader, served, limits = self._reader, self._served, self._reader.client.limits
        reads: list[Awaitable[object]] = [self._read_narrow_windows(blocks)]
        if served.logs and self._query.log_filter.addresses is None:
            addresses = pack_addresses(set(map(bytes, served.logs.address[:LISTED_ADDRESS_COUNT])))
            listed = LogFilter(self._query.log_filter.topics, addresses).partition(limits)[0]
            window = draw_window(
                self._blocks, reader.get_window_width(self._own_density, WINDOW_LOG_COUNTS[1])
            )
            reads.append(self._add_windows([window], listed))
        await asyncio.gather(*reads)

    async def _read_narrow_windows(self, blocks: range) -> None:
        """`log_density` is measured near the head, so windows of older blocks may have far too few logs."""
        windows = self._choose_windows(blocks, self._reader.admission.log_density)
        if not await self._add_windows(windows):
            return
        batches = [Query(UNFILTERED, window).select_logs(self._witnesses) for window in windows]
        if sum(len(list_log_blocks(logs)) for logs in batches) < MIN_WITNESS_BLOCK_COUNT:
            # The last window may lie near the head, which would distort a mean.
            log_count = statistics.median_low(map(len, batches))
            wider_windows = self._choose_windows(self._query.blocks, (log_count or 0.5) / len(windows[0]))
            if len(wider_windows[0]) >= 2 * len(windows[0]):
                self._has_widened_windows = True
                await self._add_windows(wider_windows)

    def _choose_windows(self, blocks: range, log_density: float) -> list[range]:
        reader, density = self._reader, max(log_density, self._own_density)
        min_width, max_width = (reader.get_window_width(density, count) for count in WINDOW_LOG_COUNTS)
        trusted_width = max([TRUSTED_WIDTH, *(shape.block_count for shape in reader.admission.shapes)])
        width = max(min_width, min(trusted_width, max_width))
        is_dense = width * density > WINDOW_LOG_COUNTS[1] / 4
        return spread_windows(
            blocks, min(width, len(blocks) / 2), DENSE_WINDOW_COUNT if is_dense else SPARSE_WINDOW_COUNT
        )

    async def _read_random_sample(self) -> None:
        density = max(self._reader.admission.log_density, self._own_density)
        # Each width may share a fault of the query, or show too few logs.
        width = self._reader.get_window_width(density, random.choice([MIN_HIDDEN_CAP, WINDOW_LOG_COUNTS[1]]))
        number = random.choice(
            random.choice([self._blocks, list_log_blocks(self._served.logs) or self._blocks])
        )
        await asyncio.gather(
            self._add_windows([draw_window(self._blocks, width)]), self._add_blocks([number], True)
        )

    async def _read_suspects(self, numbers: Sequence[int], max_count: int) -> None:
        suspects = await self._reader.find_suspects(
            numbers, self._served.logs, self._reader.log_filter, max_count
        )
        await self._add_blocks([header.number for header in suspects])

    async def _read_new_blocks(self, blocks: range) -> None:
        """A fault may have begun since the history was admitted."""
        reader = self._reader
        width = reader.get_window_width(max(reader.admission.log_density, self._own_density))
        is_answered = await self._add_windows(spread_windows(blocks, width, DENSE_WINDOW_COUNT + 1))
        has_scans = is_answered and reader.widest_filter is UNFILTERED
        count = min(len(blocks) // (8 if has_scans else 1), CATCH_UP_HEADER_COUNTS[not has_scans])
        last_log_block = int(self._served.logs.block_number.max(initial=blocks.start))
        edges = [*blocks[-EDGE_BLOCK_COUNT:], *range(blocks.start, last_log_block + 1)[-EDGE_BLOCK_COUNT:]]
        await self._read_suspects(
            [*dict.fromkeys([*edges, *random.sample(blocks, count)])], CATCH_UP_BLOCK_COUNT
        )
        # No header shows that a block with some logs lacks others.
        matches = [
            item.number
            for item in await reader.read_headers(edges)
            if may_have_events(item, reader.log_filter)
        ]
        matches = sorted(set(matches) - {reading.number for reading in self._readings})
        await self._add_blocks(matches[-CATCH_UP_BLOCK_COUNT // (2 if has_scans else 1) :])

    async def _read_known_log(self, log: ReferenceLog) -> None:
        if header := await self._reader.read_known_header(log.block_number):
            self._witnesses = unite_logs(self._witnesses, await read_witnesses(self._reader, header, log))

    async def _compare_logs(self, own_logs: LogBatch) -> Finding | None:
        reader, served = self._reader, self._served
        if not own_logs:
            return None
        compared = served.logs.slice_blocks(own_logs.block_number.min(), own_logs.block_number.max())
        if not (missing := reader.find_missing_logs(own_logs, compared)):
            return None
        number = int(sorted(missing.block_number)[len(missing) // 2])
        # The query for the block may have belonged to an earlier range.
        queries = (self._query, *(entry.query for entry in served.queries))
        query = next((item for item in queries if number in item.blocks), None)
        query = query or self._query._replace(blocks=range(number, number + 1))
        finding = await find_workaround(
            reader, query, own_logs, query.select_logs(missing), True, self._may_wait
        )
        self.missing_logs = reader.find_missing_logs(missing, LogBatch.empty())
        if finding is None and self.missing_logs and not reader.is_outdated:
            reader.client.report(omission_count=1)
        return finding

    async def _check_evidence(self) -> AdmissionReport | None:
        reader, limits = self._reader, self._reader.client.limits
        for reading in self._readings:
            defects = reading.defects & ~reader.usual_defects & ~Defect.NO_LOGS
            if not defects or (reading.logs and not defects & (Defect.ROOT | Defect.BLOOM)):
                continue
            blocks, control_blocks = choose_compared_blocks(reading.number, limits)
            finding = await find_missing_history(reader, reading, defects, blocks, control_blocks)
            if finding is None:
                return None
            if not await reader.find_later_log(finding.block_number):
                self.lacks_evidence = True  # The endpoint may only be syncing.
                return AdmissionReport()
            # A node that has since pruned its lowest known log had it when it served the earlier ranges.
            is_old_fault = await serves_known_log(reader, limits.lowest_reference_log)
            return AdmissionReport(
                finding, (blocks.start, finding.history_start - 1) if is_old_fault else None
            )
        return None

    async def _check_shape(self, query: Query, shape: FilterShape, response_count: int = 1) -> Finding | bool:
        return await check_shape(self._reader, query, shape, self._witnesses, response_count, self._may_wait)

    async def _admit_shape(
        self, shape: FilterShape, wide_blocks: range, has_own_logs: bool
    ) -> tuple[Finding | bool, FilterShape]:
        """Return the result, and the shape that has passed."""
        reader, query, limits = self._reader, self._query, self._reader.client.limits
        gap_length = len(GapTracker.find_widest_gap(self._served.logs, self._served.blocks))
        has_long_gap = MAX_SHORT_GAP_LENGTH < len(self._blocks) < 2 * gap_length
        response_count = GAP_RESPONSE_COUNT if has_long_gap or limits.has_omitted_logs else 1
        result = await self._check_shape(query._replace(blocks=wide_blocks), shape, response_count)
        if not result and len(wide_blocks) > len(query.blocks):
            shape = replace(shape, block_count=len(query.blocks))
            result = await self._check_shape(query, shape, response_count)
            wide_blocks = query.blocks
        if result is True and self._has_widened_windows:
            # A short list may have held only an event of one block near the head.
            wide_query = query._replace(blocks=wide_blocks)
            own_logs = wide_query.select_logs(self._witnesses)
            result = await check_shape(reader, wide_query, shape, own_logs, may_wait=self._may_wait) or True
        for log in (
            ()
            if result or has_own_logs
            else filter(None, (limits.lowest_reference_log, limits.highest_reference_log))
        ):
            # These blocks have shown no log, so a range of their width is placed at one that is known.
            await self._add_windows(
                [range(log.block_number, log.block_number + 1)], build_reference_filter(log)
            )
            start = min(log.block_number, max(limits.lowest_block, log.block_number + 1 - shape.block_count))
            stop = max(log.block_number, min(start + shape.block_count - 1, limits.lowest_head)) + 1
            blocks = limits.admission.workaround.clip_range(range(start, stop), log.block_number)
            if isinstance(
                result := await self._check_shape(query._replace(blocks=blocks), shape, response_count),
                Finding,
            ):
                break
        has_list = max(reader.log_filter.address_count, len(reader.log_filter.topics or ())) > 1
        if (
            has_list
            and self._witnesses
            and not isinstance(result, Finding)
            and not reader.admission.covers(replace(shape, block_count=2))
        ):
            # A backend that reads only a part of a list leaves no gap, so no range proof would notice it.
            numbers = sorted(self._witnesses.block_number.tolist())[1 - MIN_HIDDEN_CAP :]
            blocks = range(numbers[0], numbers[-1] + 1)[-min(TRUSTED_WIDTH, len(query.blocks)) :]
            blocks = limits.admission.workaround.clip_range(blocks, blocks[-1])
            result = await self._check_shape(query._replace(blocks=blocks), shape, LIST_RESPONSE_COUNT)
        return result, shape
