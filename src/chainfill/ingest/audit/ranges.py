"""Audits the logs that a task has fetched for one filter, before they are saved."""

import asyncio
import math
import random
from collections.abc import Sequence
from typing import NamedTuple

from chainfill.ingest.audit.block_samples import BlockSample
from chainfill.ingest.audit.comparison import Sample, check_query_shape, read_checked_window, read_sample
from chainfill.ingest.audit.diagnosis import diagnose_omission
from chainfill.ingest.audit.hidden_blocks import HiddenBlockSearch
from chainfill.ingest.audit.index_lag import may_have_events
from chainfill.ingest.audit.reader import WINDOW_LOG_COUNT, AuditReader, SampledHeader, Window, unite_logs
from chainfill.ingest.audit.sampling import (
    EDGE_SPACINGS,
    STRATUM_COUNT,
    SURPRISING_GAP_SPACINGS,
    GapTracker,
    Query,
    choose_edge_blocks,
    count_edge_headers,
    divide_blocks,
    draw_window,
    find_widest_gap,
)
from chainfill.ingest.audit.shapes import ShapeAudit, build_listed_filter
from chainfill.ingest.audit.verdicts import Verdict, find_missing_logs
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.audit_findings import AuditReport, FilterShape, Omission, ReferenceLog
from chainfill.rpc.endpoints.audit_ledger import SAMPLE_CALL_COUNT
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_filter import UNFILTERED, LogFilter
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log
from chainfill.rpc.stall_tracker import StallTracker

GAP_SHARE = 0.02
GAP_SHARE_WITHOUT_CREDIT = 0.04
LONG_GAP_BLOCK_COUNT = 10_000
MAX_EDGE_HEADER_COUNT = 32
CATCH_UP_BLOCK_COUNT = 16
"""Of the `tail_blocks` of a range, this many are compared with their receipts."""
BLOCKS_PER_RANDOM_HEADER = 8
MAX_RANDOM_HEADER_COUNT = 64
NARROW_WINDOW_LOG_COUNT = 12
GAP_RESPONSE_COUNT = 5
"""At any share of a faulty backend, 5 confirmations reach it and 5 audit queries miss it in 1 of 1,000."""
MAX_SHORT_GAP_LENGTH = 128
"""A backfill has so many ranges of this width that their proofs show such a backend's omissions."""


class ServedQuery(NamedTuple):
    endpoint_index: int
    query: Query
    is_sampled: bool
    """Its permit has paid for an audit."""


class ServedRange(NamedTuple):
    log_filter: LogFilter
    blocks: range
    logs: LogBatch
    """The sorted logs of `log_filter` in `blocks`, which a proof has accepted as complete."""
    queries: Sequence[ServedQuery]
    gaps: GapTracker
    unindexed_logs: LogBatch | None = None
    """Of a block that has lacked some of them for longer than a log index lags."""
    tail_blocks: Sequence[int] = ()
    """Those of `list_tail_blocks`, if the range ends above the audited history."""
    needs_windows: bool = False
    """It is the first or one of the last such ranges of its task, which may be too few for a sample."""


def list_tail_blocks(blocks: range, *last_blocks: int | None) -> list[int]:
    """Return those of `blocks` that lie at or shortly below one of `last_blocks`."""
    windows = (range(last + 1 - MAX_EDGE_HEADER_COUNT, last + 1) for last in last_blocks if last is not None)
    return sorted({number for window in windows for number in window if number in blocks})


async def audit_range(client: ChainClient, served: ServedRange) -> bool:
    """Audit `served` if that is due. Return False if it lacks logs, after telling the pool why."""
    if not served.queries:
        return True
    index = served.queries[-1].endpoint_index
    if served.logs and client.limits[index].audit.lacks_logs:
        log = build_reference_log(served.logs, 0)
        client.report(index, lowest_reference_log=log, audit=AuditReport(has_first_log=True))
        return False
    sample_count = sum(entry.is_sampled for entry in served.queries)
    new_shapes = [
        entry
        for entry in served.queries
        if not client.limits[entry.endpoint_index].audit.covers(entry.query.shape)
    ]
    target = max(new_shapes or served.queries, key=lambda entry: (entry.is_sampled, len(entry.query.blocks)))
    edge_blocks, credit = range(0), client.limits[target.endpoint_index].audit_credit
    header_count = max(0, min(credit - SAMPLE_CALL_COUNT, MAX_EDGE_HEADER_COUNT))
    if sample_count or new_shapes or not served.gaps.has_logs:
        edge_blocks = choose_edge_blocks(served.logs.block_number, served.blocks.start, header_count)
    history_length = client.limits[target.endpoint_index].lowest_head
    gap = served.gaps.find_gap(
        served.logs.block_number, served.blocks, _get_min_gap_length(history_length, credit)
    )
    if (
        len(gap) >= GAP_SHARE_WITHOUT_CREDIT * history_length
        and 2 * served.gaps.spacing <= MAX_EDGE_HEADER_COUNT
    ):
        edge_blocks = gap[
            : min(math.ceil(SURPRISING_GAP_SPACINGS * served.gaps.spacing), MAX_EDGE_HEADER_COUNT)
        ]
    # All range queries may share the hole, so that only the blooms show it.
    edge_blocks = edge_blocks or gap[: count_edge_headers(served.gaps.spacing, header_count)]
    if served.unindexed_logs:
        edge_blocks = gap = range(0)
    elif not (
        sample_count
        or new_shapes
        or edge_blocks
        or gap
        or served.tail_blocks
        or served.needs_windows
        or _list_omitted_reference_logs(served, client.limits[target.endpoint_index])
    ):
        return True

    audit = _RangeAudit(client, served, target)
    report = AuditReport(sample_count=sample_count)
    try:
        with StallTracker(client.report) as audit.reader.stall:
            report.omission = await audit.run(edge_blocks, gap, sample_count > 0, bool(new_shapes))
        # Without its cause, the shape is neither trusted nor avoided, so the range is audited again.
        audit.has_missing_logs |= audit.reader.has_inner_omission or audit.reader.client.has_skipped_calls
        report.shape = None if audit.has_missing_logs or audit.reader.is_outdated else audit.audited_shape
    finally:
        report.has_exact_blooms = audit.reader.has_exact_blooms
        report.call_count = sum(reader.client.call_count for reader in {audit.reader, audit.reference_reader})
        client.report(target.endpoint_index, audit=report)
    return report.omission is None and not audit.has_missing_logs


def _list_omitted_reference_logs(served: ServedRange, limits: EndpointLimits) -> list[ReferenceLog]:
    """Return the targets of the endpoint's checks that `served` should have, and whose blocks it lacks."""
    topics, addresses = served.log_filter.topics, served.log_filter.addresses
    return [
        log
        for log in (limits.lowest_reference_log, limits.highest_reference_log)
        if log is not None
        and log.block_number in served.blocks
        and (topics is None or log.topic in topics)
        and log.block_number not in served.logs.block_number
        and (addresses is None or log.address in map(bytes, addresses))
    ]


def _get_min_gap_length(history_length: int, credit: int) -> int:
    """Return the length from which a surprising gap is audited. Long ones are few, and may hide much."""
    length = int(history_length * (GAP_SHARE if credit else GAP_SHARE_WITHOUT_CREDIT))
    return min(length, LONG_GAP_BLOCK_COUNT) if credit else length


async def audit_contradiction(client: EndpointClient, query: Query, known: LogBatch) -> bool:
    """Return whether there is a persistent cause why `query` keeps lacking some of the `known` logs."""
    reader, omission = AuditReader(client, query.log_filter), None
    limits, blocks = client.limits, query.blocks
    if (
        blocks[-1] in known.block_number
        and blocks.stop <= limits.lowest_head
        and len(blocks) != limits.max_range
    ):
        # An endpoint that at times adds logs of the last block would make the omission look random.
        blocks = limits.audit.workaround.clip_range(range(blocks.start, blocks.stop + 1), blocks.start)
        query = query._replace(blocks=blocks)
    if (served := (await reader.send_query(query)).logs) is not None and (
        missing := find_missing_logs(known, served)
    ):
        omission = await diagnose_omission(reader, query, known, missing, is_proven=False, awaits_index=True)
    client.report(audit=AuditReport(client.call_count, omission=omission))
    return omission is not None


async def audit_failed_check(client: EndpointClient, log: ReferenceLog, blocks: range) -> bool:
    """Return whether there is a persistent cause why a query of `blocks` for `log` keeps lacking it."""
    query = Query(build_reference_filter(log).apply_workaround(client.limits.audit.workaround), blocks)
    block = range(log.block_number, log.block_number + 1)
    logs = (await AuditReader(client, query.log_filter).read_window(UNFILTERED, block)).logs
    known = query.select_logs(logs or LogBatch.empty())
    return bool(known) and await audit_contradiction(client, query, known)


class _RangeAudit:
    def __init__(self, client: ChainClient, served: ServedRange, target: ServedQuery) -> None:
        self._served = served
        self._query = target.query
        self.has_missing_logs = False
        self.audited_shape: FilterShape | None = None
        overlap = range(
            max(served.blocks.start, target.query.blocks.start),
            min(served.blocks.stop, target.query.blocks.stop),
        )
        self._blocks = overlap or served.blocks
        # Only endpoints that have served this task are known to be usable.
        indexes = [
            index for index, limits in client.limits.items() if limits.history_start <= self._blocks.start
        ]
        readers = {
            index: AuditReader(client.select_endpoint(index, priority=0), served.log_filter)
            for index in {target.endpoint_index, *indexes}
        }
        self.reader = readers[target.endpoint_index]
        self.reference_reader = random.choice(list(readers.values()))

    async def run(
        self, edge_blocks: range, gap: range, is_sampled: bool, is_new_shape: bool
    ) -> Omission | None:
        served, reader = self._served, self.reader
        sample = (
            await self._read_random_sample() if is_sampled else Sample(self._blocks, LogBatch.empty(), [])
        )
        if served.unindexed_logs:
            sample.logs = unite_logs(sample.logs, served.unindexed_logs)
        for log in _list_omitted_reference_logs(served, reader.client.limits):
            window = await reader.read_window(
                build_reference_filter(log), range(log.block_number, log.block_number + 1)
            )
            sample.logs = unite_logs(sample.logs, window.logs or LogBatch.empty())
        # The earlier audit of the shape may have reached only sound backends.
        has_omitted_logs = reader.client.limits.has_omitted_logs
        is_new_shape |= is_sampled and has_omitted_logs
        shape_audit = ShapeAudit(reader, self.reference_reader, self._query, served.logs)
        if is_new_shape:
            sample.logs = unite_logs(sample.logs, await shape_audit.read_windows(self._blocks))
        if gap and await self._read_gap(gap, sample):
            edge_blocks = range(0)
        headers = await reader.read_headers(edge_blocks)
        for sampled in [
            sampled
            for sampled in headers
            if (bloom := sampled.header.logs_bloom) and served.log_filter.may_match_bloom(bloom)
        ][-1:]:
            await sample.add_block(reader, sampled)
        if served.tail_blocks:
            await self._add_last_blocks(sample)
        if served.needs_windows and not await self._add_windows(sample):
            blocks = BlockSample(reader, Query(served.log_filter, served.blocks), served.logs)
            sample.logs = unite_logs(sample.logs, await blocks.read_logs())
            self.has_missing_logs = await blocks.is_inconclusive()
        elif served.needs_windows:
            await self._add_random_blocks(sample)

        reference = Query(served.log_filter, served.blocks).select_logs(sample.logs)
        if reference:
            compared = served.logs.slice_blocks(reference.block_number.min(), reference.block_number.max())
            if missing := await self._drop_malformed_logs(find_missing_logs(reference, compared)):
                self.has_missing_logs = True
                query = self._find_query(missing.block_number.item(len(missing) // 2))
                omission = await diagnose_omission(reader, query, reference, missing, is_proven=True)
                is_explained = omission is not None or reader.is_outdated
                reader.client.report(omission_count=int(not is_explained))
                return omission
        for sampled, reading in sample.readings:
            if reader.judge_block(reading) in (Verdict.INCOMPLETE, Verdict.PRUNED):
                return await reader.search_region(sampled.header.number, served.blocks)
        result: Omission | bool = True
        if is_new_shape:
            gap_length = len(find_widest_gap(served.logs.block_number, served.blocks))
            has_long_gap = MAX_SHORT_GAP_LENGTH < len(self._blocks) < 2 * gap_length
            response_count = GAP_RESPONSE_COUNT if has_long_gap or has_omitted_logs else 1
            result = await shape_audit.check(sample.logs, response_count)
            has_list = max(served.log_filter.address_count, len(served.log_filter.topics or ())) > 1
            if has_list and not isinstance(result, Omission):
                result = await shape_audit.check_lists(sample.logs)
            self.audited_shape = shape_audit.audited_shape
        elif is_sampled and not reference:
            result = await check_query_shape(reader, self._query, self._query.shape, sample.logs)
        return result if isinstance(result, Omission) else None

    async def _add_last_blocks(self, sample: Sample) -> None:
        """A fault that has begun since the history audit affects the newest blocks."""
        await self._add_blocks(sample, await self._read_matching_headers(self._served.tail_blocks))

    async def _add_random_blocks(self, sample: Sample) -> None:
        """Windows share a fault of all queries, and the last blocks of a sparse chain have too few logs."""
        blocks, log_blocks = self._served.blocks, self._served.logs.block_number
        count = min(len(blocks) // BLOCKS_PER_RANDOM_HEADER, MAX_RANDOM_HEADER_COUNT)
        headers = await self._read_matching_headers(sorted(random.sample(blocks, count)))
        await self._add_blocks(sample, sorted(headers, key=lambda item: item.header.number not in log_blocks))

    async def _read_matching_headers(self, numbers: Sequence[int]) -> list[SampledHeader]:
        headers = await self.reader.read_headers(numbers)
        return [sampled for sampled in headers if may_have_events(sampled.header, self._served.log_filter)]

    async def _add_blocks(self, sample: Sample, headers: Sequence[SampledHeader]) -> None:
        reads = (self.reader.read_block(sampled, sample.logs) for sampled in headers[-CATCH_UP_BLOCK_COUNT:])
        for reading in await asyncio.gather(*reads):
            sample.logs = unite_logs(sample.logs, reading.logs)

    async def _add_windows(self, sample: Sample) -> bool:
        """Read each part of the range with wider filters. Return whether each has an unfiltered window."""
        reader, blocks, is_covered = self.reference_reader, self._served.blocks, False
        for log_filter, density in self._list_routes((len(self._served.logs) + 1) / len(blocks), 0):
            width = reader.get_window_width(density)
            parts = divide_blocks(blocks, min(math.ceil(len(blocks) / width), STRATUM_COUNT))
            reads = (
                read_checked_window(reader, log_filter, draw_window(part, width), self._served.logs)
                for part in parts
            )
            windows = await asyncio.gather(*reads)
            for window in windows:
                sample.logs = unite_logs(sample.logs, window.logs or LogBatch.empty())
            is_covered |= log_filter is UNFILTERED and all(map(self._is_answered, windows))
        return is_covered

    def _is_answered(self, window: Window) -> bool:
        served_logs = self._served.logs.slice_blocks(window.blocks[0], window.blocks[-1])
        return window.logs is not None and bool(window.logs or not served_logs)

    async def _drop_malformed_logs(self, missing: LogBatch) -> LogBatch:
        if missing:
            await self.reader.send_query(self._find_query(missing.block_number.item(0)))
        return self.reader.drop_malformed_logs(missing)

    def _find_query(self, block_number: int) -> Query:
        """Return a query for the block. An earlier audit may have taken the one that was sent."""
        queries = (self._query, *(entry.query for entry in self._served.queries))
        fallback = self._query._replace(blocks=range(block_number, block_number + 1))
        return next((query for query in queries if block_number in query.blocks), fallback)

    def _list_routes(self, own_density: float, block_count: float) -> list[tuple[LogFilter, float]]:
        """Return wider filters and their densities. One that keeps a condition covers more blocks."""
        reader, sent = self.reference_reader, self._query.log_filter
        has_both = sent.topics is not None and sent.addresses is not None
        if reader.client.limits.requires_address:
            return [(LogFilter(None, sent.addresses), own_density)] * has_both
        routes = [(UNFILTERED, max(reader.client.limits.audit.log_density, own_density))]
        if has_both and reader.get_window_width(routes[0][1]) < block_count:
            routes += [
                (LogFilter(None, sent.addresses), own_density),
                (LogFilter(sent.topics, None), own_density),
            ]
        return routes

    async def _read_gap(self, gap: range, sample: Sample) -> bool:
        """Add the start of `gap` to `sample`. Return whether the logs of all contracts stop there."""
        reader, spacing = self.reference_reader, self._served.gaps.spacing
        # The first block of the gap may be its very cause.
        blocks = (gap[1:] or gap)[: math.ceil(SURPRISING_GAP_SPACINGS * spacing)]
        routes = self._list_routes(1 / spacing, EDGE_SPACINGS * spacing)
        windows = await asyncio.gather(
            *(
                reader.read_window(route, blocks[: math.ceil(reader.get_window_width(density))])
                for route, density in routes
            )
        )
        for window in windows:
            sample.logs = unite_logs(sample.logs, window.logs or LogBatch.empty())
        limits = self.reader.client.limits
        if reader.client.limits.requires_address or any(window.logs for window in windows):
            return False
        # Then any bloom, or any change of the state, is evidence.
        empty = Sample(windows[0].blocks, LogBatch.empty(), [])
        budget = self.reader.client.call_count + min(
            max(limits.audit_credit, SAMPLE_CALL_COUNT), MAX_EDGE_HEADER_COUNT
        )
        search = HiddenBlockSearch(self.reader, UNFILTERED, gap, [empty], budget)
        for sampled in (await search.search_gap(empty.blocks, spacing))[:1]:
            await sample.add_block(self.reader, sampled)
        return True

    async def _read_random_sample(self) -> Sample:
        reader, blocks, sent = self.reference_reader, self._blocks, self._query.log_filter
        log_blocks = self._served.logs.slice_blocks(blocks[0], blocks[-1]).block_number
        own_density = (len(log_blocks) + 1) / len(blocks)
        routes = self._list_routes(own_density, len(blocks))
        if len(log_blocks) and (listed := build_listed_filter(sent, self._served.logs, reader.client.limits)):
            routes.append((listed, own_density))
        if len(log_blocks) >= 4 * NARROW_WINDOW_LOG_COUNT:
            # All other windows may be so wide that they share a fault of wide ranges.
            routes.append((sent, own_density * WINDOW_LOG_COUNT / NARROW_WINDOW_LOG_COUNT))
        sample = Sample(blocks, LogBatch.empty(), [])
        if routes:
            log_filter, density = random.choice(routes)
            gap = find_widest_gap(log_blocks, blocks)
            if len(gap) > len(blocks) // 4 and len(gap) * density > SURPRISING_GAP_SPACINGS:
                blocks = gap[1:] if gap.start == blocks.start and len(gap) > 1 else gap
            window = draw_window(blocks, reader.get_window_width(density))
            bounds = blocks if log_filter is UNFILTERED else range(0)
            sample = await read_sample(reader, log_filter, window, density, bounds, self._served.logs)
        await asyncio.gather(sample.add_random_block(self.reader), sample.add_logs_by_hash(self.reader))
        return sample
