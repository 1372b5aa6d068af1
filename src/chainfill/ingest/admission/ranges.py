"""Tests the logs that a task has fetched for one filter, before they are saved."""

import asyncio
import math
import random
import time
from collections import defaultdict
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from chainfill.ingest.admission.claims import hold_claim
from chainfill.ingest.admission.evidence import Defect, Reading, may_have_events
from chainfill.ingest.admission.gap_evidence import get_gap_evidence
from chainfill.ingest.admission.log_index import MAX_LAG_SECONDS
from chainfill.ingest.admission.missing_history import choose_compared_blocks, find_missing_history
from chainfill.ingest.admission.reader import WitnessReader
from chainfill.ingest.admission.reexamination import read_witnesses
from chainfill.ingest.admission.shapes import DENSE_WINDOW_COUNT, MAX_WINDOW_LOG_COUNT, ShapeTest, WitnessSet
from chainfill.ingest.admission.witnesses import (
    GAP_SPACINGS,
    GapTracker,
    Query,
    draw_window,
    list_log_blocks,
    spread_windows,
)
from chainfill.ingest.admission.workarounds import check_shape, find_workaround, serves_known_log
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.findings import AdmissionReport, CheckAllowance, Finding, ReferenceLog
from chainfill.rpc.endpoints.observations import Omission
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_filter import UNFILTERED, LogFilter
from chainfill.rpc.reference_logs import build_reference_filter
from chainfill.rpc.validation import MIN_HIDDEN_CAP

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
        self._retested_endpoints: set[int] = set()
        """Their shape tests were inconclusive even for a range with logs."""

    def stop_waiting(self, witnesses: LogBatch) -> None:
        """The log index has lacked `witnesses` for longer than it lags."""
        self.witnesses, self._failure_time = witnesses, -math.inf

    async def check_range(self, served: ServedRange) -> bool:
        """Return False if `served` has to be fetched again."""
        limits, queries = self._client.limits, defaultdict[int, list[ServedQuery]](list)
        for entry in served.queries:
            queries[entry.endpoint_index].append(entry)
        if any(limits[index].admission.workaround.reads_blocks for index in queries):
            return False
        for index, entries in queries.items():
            if not await self._check_endpoint(index, served._replace(queries=entries)):
                return False
        if queries:
            self.witnesses, self._failure_time = LogBatch.empty(), None
        self._gaps.record_logs(served.logs)
        return True

    async def _check_endpoint(self, endpoint_index: int, served: ServedRange) -> bool:
        """`served` has only the queries of that endpoint."""
        plan_test = partial(self._plan_test, endpoint_index, served)
        if not (any(plan_test(self._client.limits[endpoint_index])) or self.witnesses):
            return True
        client = self._client.select_endpoint(endpoint_index, 0)
        with WitnessReader(client, self._log_filter) as reader:
            async with hold_claim(client, lambda limits: plan_test(limits).has_new_shape):
                plan = plan_test(client.limits)
                may_wait = (
                    self._failure_time is None or time.monotonic() - self._failure_time < MAX_LAG_SECONDS
                )
                test = _RangeTest(reader, served, plan, self.witnesses, may_wait)
                evidence = get_gap_evidence(self._client, endpoint_index)
                evidence.prepare_reader(reader, plan.gap)
                report = await test.run()
                if report.finding is None and not (test.missing_logs or test.lacks_evidence):
                    evidence.add_test(reader, plan.gap, test.readings)
                else:
                    evidence.clear()
                if reader.is_outdated:
                    return False
                client.report(replace(report, epoch=reader.epoch, check_weight=test.check_weight))
        if report.is_inconclusive and served.logs:
            self._retested_endpoints.add(endpoint_index)
        if report.finding is None and not (test.missing_logs or test.lacks_evidence):
            return True
        self.witnesses, self._failure_time = test.missing_logs, self._failure_time or time.monotonic()
        return False

    def _plan_test(self, endpoint_index: int, served: ServedRange, limits: EndpointLimits) -> "_Plan":
        is_sampled = any(entry.is_sampled for entry in served.queries)
        # Logs of the filter are witnesses that an inconclusive test may have lacked.
        is_due = is_sampled or (bool(served.logs) and endpoint_index not in self._retested_endpoints)
        allowance = CheckAllowance() if _is_distrusted(limits) else limits.check_allowance
        min_gap_length = min(MIN_GAP_SHARE * limits.lowest_head, LONG_GAP_BLOCK_COUNT)
        gap, spacing = self._gaps.find_gap(served.logs, served.blocks, min_gap_length)
        header_count = GAP_SPACINGS * spacing
        gap = gap[: math.ceil(header_count)] if header_count <= MAX_GAP_HEADER_COUNT else range(0)
        first_new_block = max(served.blocks.start, limits.admission.admitted_through + 1)
        return _Plan(
            not all(limits.admission.covers(entry.query.shape, not is_due) for entry in served.queries),
            is_sampled and allowance.allows_samples,
            gap,
            range(first_new_block, served.blocks.stop) if served.is_at_edge else range(0),
            _list_omitted_logs(Query(self._log_filter, served.blocks), served.logs, limits),
        )


def _is_distrusted(limits: EndpointLimits) -> bool:
    """The budget holds only for an endpoint that has never omitted a log."""
    return limits.has_omitted_logs or any(finding.log for finding in limits.admission.findings)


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
            client.report(AdmissionReport.from_finding(finding))
    return finding is not None or reader.has_false_witness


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
    if query.log_filter.arguments:
        return []  # A known log does not say which arguments it has.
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
        self, reader: WitnessReader, served: ServedRange, plan: _Plan, witnesses: LogBatch, may_wait: bool
    ) -> None:
        query = max(
            served.queries,
            key=lambda entry: (entry.is_sampled and not plan.has_new_shape, len(entry.query.blocks)),
        ).query
        self._plan = plan
        self.missing_logs = LogBatch.empty()
        self.lacks_evidence = False
        self._reader = reader
        self._served = served
        self._query = query
        self._witnesses = WitnessSet(reader, served.logs, witnesses)
        self._may_wait = may_wait
        self.readings: list[Reading] = []
        overlap = range(
            max(served.blocks.start, query.blocks.start), min(served.blocks.stop, query.blocks.stop)
        )
        self._blocks = overlap or served.blocks
        self._own_density = (len(served.logs) + 1) / len(served.blocks)

    @property
    def check_weight(self) -> float:
        """Of the calls for a random sample. The others are a condition for serving the range."""
        client, plan = self._reader.client, self._plan
        is_required = plan.has_new_shape or plan.new_blocks or plan.gap
        return 0.0 if is_required or _is_distrusted(client.limits) else client.call_weight

    async def run(self) -> AdmissionReport:
        reader, query, plan, unindexed = self._reader, self._query, self._plan, self._witnesses.logs
        # The earlier test of the shape may have reached only sound backends.
        tests_shape = plan.has_new_shape or (plan.is_sampled and reader.client.limits.has_omitted_logs)
        shape_test = ShapeTest(self._witnesses, query, self._served.blocks, self._may_wait)
        await asyncio.gather(
            *([shape_test.read_witnesses()] if tests_shape else []),
            *([self._read_random_sample()] if plan.is_sampled else []),
            *([self._read_suspects(plan.gap, 2)] if plan.gap else []),
            *([self._read_new_blocks(plan.new_blocks)] if plan.new_blocks else []),
            *map(self._read_known_log, plan.omitted_logs),
        )
        own_logs = Query(reader.log_filter, self._served.blocks).select_logs(self._witnesses.logs)
        if finding := await self._compare_logs(own_logs):
            return AdmissionReport.from_finding(finding)
        if self.missing_logs:
            return AdmissionReport()
        if report := await self._check_evidence():
            return report
        if unindexed and not Query(reader.log_filter, self._served.blocks).select_logs(unindexed):
            number = unindexed.block_number.item(0)
            return await self._check_query(query._replace(blocks=range(number, number + 1)))
        if tests_shape:
            report = await shape_test.run(query.select_logs(own_logs))
            return replace(report, shape=None) if unindexed else report
        return await self._check_query(query) if plan.is_sampled and not own_logs else AdmissionReport()

    async def _check_query(self, query: Query) -> AdmissionReport:
        result = await check_shape(
            self._reader, query, self._query.shape, self._witnesses.logs, may_wait=self._may_wait
        )
        return AdmissionReport.from_finding(result) if isinstance(result, Finding) else AdmissionReport()

    async def _add_blocks(self, numbers: Sequence[int], reads_by_hash: bool = False) -> None:
        headers = [header for header in await self._reader.read_headers(numbers) if header.has_transactions]
        readings = await self._reader.read_blocks(headers, self._served.logs, reads_by_hash)
        self.readings += readings
        self._witnesses.add_logs(*(reading.logs for reading in readings))

    async def _read_random_sample(self) -> None:
        density = max(self._reader.admission.log_density, self._own_density)
        # Each width may share a fault of the query, or show too few logs.
        width = self._reader.get_window_width(density, random.choice([MIN_HIDDEN_CAP, MAX_WINDOW_LOG_COUNT]))
        number = random.choice(
            random.choice([self._blocks, list_log_blocks(self._served.logs) or self._blocks])
        )
        await asyncio.gather(
            self._witnesses.read_windows([draw_window(self._blocks, width)]), self._add_blocks([number], True)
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
        is_answered = await self._witnesses.read_windows(
            spread_windows(blocks, width, DENSE_WINDOW_COUNT + 1)
        )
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
        matches = sorted(set(matches) - {reading.number for reading in self.readings})
        await self._add_blocks(matches[-CATCH_UP_BLOCK_COUNT // (2 if has_scans else 1) :])

    async def _read_known_log(self, log: ReferenceLog) -> None:
        if header := await self._reader.read_known_header(log.block_number):
            self._witnesses.add_logs(await read_witnesses(self._reader, header, log))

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
            reader.client.report(Omission())
        return finding

    async def _check_evidence(self) -> AdmissionReport | None:
        reader, limits = self._reader, self._reader.client.limits
        for reading in self.readings:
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
