"""Audits the logs that a task has fetched for one filter, before they are saved."""

import asyncio
import math
import random
from collections.abc import Sequence
from functools import reduce
from typing import NamedTuple

import numpy as np

from chainfill.ingest.audit.comparison import Sample, check_query_shape, read_checked_window, read_sample
from chainfill.ingest.audit.diagnosis import diagnose_omission
from chainfill.ingest.audit.hidden_blocks import HiddenBlockSearch
from chainfill.ingest.audit.onsets import intersect_ranges
from chainfill.ingest.audit.reader import WINDOW_LOG_COUNT, AuditReader, unite_logs
from chainfill.ingest.audit.sampling import (
    SURPRISING_GAP_SPACINGS,
    GapTracker,
    Query,
    choose_edge_blocks,
    count_edge_headers,
    divide_blocks,
    draw_window,
    enlarge_shape,
    find_widest_gap,
)
from chainfill.ingest.audit.verdicts import Verdict, find_missing_logs
from chainfill.model.logs import LogBatch
from chainfill.rpc.client import ChainClient
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.audit_findings import AuditReport, FilterShape, Omission, ReferenceLog
from chainfill.rpc.endpoints.audit_ledger import SAMPLE_CALL_COUNT
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, pack_addresses
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log

MAX_GAP_COUNT = 50
"""A surprising gap is audited if at most this many of its length fit the history."""
MAX_EDGE_HEADER_COUNT = 32
SAMPLE_ADDRESS_COUNT = 100
NARROW_WINDOW_LOG_COUNT = 12
TRUSTED_WIDTH = 64
"""Ranges of this many blocks are the reference for wider ones, until a wider shape has passed its audit."""
MAX_TRUSTED_WINDOW_COUNT = 4
TRUSTED_LOG_BLOCK_COUNT = 12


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
    gap = served.gaps.find_gap(served.logs.block_number, served.blocks, history_length // MAX_GAP_COUNT)
    gap = gap if credit else range(0)
    # All range queries may share the hole, so that only the blooms show it.
    edge_blocks = edge_blocks or gap[: count_edge_headers(served.gaps.spacing, header_count)]
    if not (sample_count or new_shapes or edge_blocks or gap):
        return True

    audit = _RangeAudit(client, served, target)
    report = AuditReport(sample_count=sample_count)
    try:
        report.omission = await audit.run(edge_blocks, gap, sample_count > 0, bool(new_shapes))
        # Without its cause, the shape is neither trusted nor avoided, so the range is audited again.
        audit.has_missing_logs |= audit.reader.has_inner_omission
        report.shape = None if audit.has_missing_logs else audit.audited_shape
    finally:
        report.has_exact_blooms = audit.reader.has_exact_blooms
        report.call_count = sum(reader.client.call_count for reader in {audit.reader, audit.reference_reader})
        client.report(target.endpoint_index, audit=report)
    return report.omission is None and not audit.has_missing_logs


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
        omission = await diagnose_omission(reader, query, known, missing, is_proven=False)
    client.report(audit=AuditReport(client.call_count, omission=omission))
    return omission is not None


async def audit_failed_check(client: EndpointClient, log: ReferenceLog, blocks: range) -> bool:
    """Return whether there is a persistent cause why a query of `blocks` for `log` keeps lacking it."""
    query = Query(build_reference_filter(log).apply_workaround(client.limits.audit.workaround), blocks)
    block = range(log.block_number, log.block_number + 1)
    logs = (await AuditReader(client, query.log_filter).read_window(UNFILTERED, block)).logs
    known = query.select_logs(logs or LogBatch.empty())
    return bool(known) and await audit_contradiction(client, query, known)


class _Enlargement(NamedTuple):
    shape: FilterShape
    blocks: range


class _RangeAudit:
    def __init__(self, client: ChainClient, served: ServedRange, target: ServedQuery) -> None:
        self._served = served
        self._query = target.query
        self.has_missing_logs = False
        self.audited_shape: FilterShape | None = None
        self._start_block = min(source.start_block for source in client.chain.definition.sources)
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
        sample = Sample(self._blocks, LogBatch.empty(), [])
        if is_new_shape:
            sample = await self._read_shape_windows()
        if is_sampled or gap:
            known_logs, sample = sample.logs, await self._read_window(gap)
            if is_sampled:
                await asyncio.gather(sample.add_random_block(reader), sample.add_logs_by_hash(reader))
            expected_count = len(sample.blocks) * reader.client.limits.audit.log_density
            if gap and not sample.logs and expected_count > SURPRISING_GAP_SPACINGS:
                await self._search_empty_gap(sample)
                edge_blocks = range(0)
            sample.logs = unite_logs(sample.logs, known_logs)
        headers = await reader.read_headers(edge_blocks)
        for sampled in [
            sampled
            for sampled in headers
            if (bloom := sampled.header.logs_bloom) and served.log_filter.may_match_bloom(bloom)
        ][-1:]:
            await sample.add_block(reader, sampled)

        reference = Query(served.log_filter, served.blocks).select_logs(sample.logs)
        if reference:
            compared = served.logs.slice_blocks(reference.block_number.min(), reference.block_number.max())
            if missing := find_missing_logs(reference, compared):
                self.has_missing_logs = True
                query = self._find_query(missing.block_number.item(len(missing) // 2))
                omission = await diagnose_omission(reader, query, reference, missing, is_proven=True)
                is_explained = (
                    omission is not None or reader.client.limits.audit.workaround != reader.workaround
                )
                reader.client.report(omission_count=int(not is_explained))
                return omission
        for sampled, reading in sample.readings:
            if reader.judge_block(reading) in (Verdict.INCOMPLETE, Verdict.PRUNED):
                return await reader.search_region(sampled.header.number, served.blocks)
        result = await self._check_new_shape(sample.logs) if is_new_shape else True
        if is_sampled and not (is_new_shape or reference):
            result = await check_query_shape(reader, self._query, self._query.shape, sample.logs)
        return result if isinstance(result, Omission) else None

    async def _search_empty_gap(self, sample: Sample) -> None:
        """If the logs of all contracts stop at once, any bloom or change of state is evidence."""
        limits = self.reader.client.limits
        budget = min(max(limits.audit_credit, 2 * SAMPLE_CALL_COUNT), MAX_EDGE_HEADER_COUNT)
        search = HiddenBlockSearch(self.reader, UNFILTERED, sample.blocks, [sample], budget)
        for sampled in (await search.search_gap(sample.blocks, 1 / limits.audit.log_density))[:1]:
            await sample.add_block(self.reader, sampled)

    async def _read_shape_windows(self) -> Sample:
        """Read windows of an audited width, since wider ones may share a fault of the query's width."""
        reader, sent, served = self.reference_reader, self._query.log_filter, self._served
        limits = reader.client.limits
        log_filter = LogFilter(None, sent.addresses) if limits.requires_address else UNFILTERED
        max_width = max([TRUSTED_WIDTH, *(shape.block_count for shape in limits.audit.shapes)])
        own_blocks = served.logs.slice_blocks(self._blocks[0], self._blocks[-1]).block_number.tolist()
        own_density = (len(own_blocks) + 1) / len(self._blocks)
        width = min(max_width, reader.get_window_width(max(limits.audit.log_density, own_density)))
        blocks = self._enlarge_query().blocks
        near = self._blocks
        if own_blocks:
            block = random.choice(own_blocks)
            near = intersect_ranges(near, range(block + 1 - math.ceil(width), block + math.ceil(width)))
        queries = [
            Query(log_filter, draw_window(near, width)),
            Query(log_filter, blocks[-max(1, int(width)) :]),
        ]
        if own_blocks and (listed := self._list_served_addresses()) is not None:
            queries.append(Query(listed, draw_window(self._blocks, reader.get_window_width(own_density))))
        logs = await self._read_queries(queries)
        if (block_count := len(np.unique(logs.block_number))) < TRUSTED_LOG_BLOCK_COUNT and len(
            logs
        ) < WINDOW_LOG_COUNT / 4:
            density = (block_count + 1) / (2 * width)
            needed_width = (TRUSTED_LOG_BLOCK_COUNT - block_count) / density
            width = min(
                max_width,
                max(needed_width, reader.get_window_width((len(logs) + 1) / width) / 4),
                len(blocks),
            )
            count = min(math.ceil(min(needed_width, len(blocks)) / width), MAX_TRUSTED_WINDOW_COUNT)
            queries = [Query(log_filter, draw_window(part, width)) for part in divide_blocks(blocks, count)]
            if (
                count * width * min(density, max(own_density, limits.audit.log_density))
                < NARROW_WINDOW_LOG_COUNT / 4
            ):
                # No audited width shows enough logs of this chain, so the narrowest that does has to serve.
                width = NARROW_WINDOW_LOG_COUNT / 4 / max(own_density, limits.audit.log_density)
                queries = [
                    Query(log_filter, draw_window(part, width)) for part in divide_blocks(self._blocks, count)
                ]
            logs = unite_logs(logs, await self._read_queries(queries))
        return Sample(blocks, logs, [])

    async def _read_queries(self, queries: Sequence[Query]) -> LogBatch:
        reads = (read_checked_window(self.reference_reader, *query, self._served.logs) for query in queries)
        return reduce(
            unite_logs, [window.logs or LogBatch.empty() for window in await asyncio.gather(*reads)]
        )

    def _list_served_addresses(self) -> LogFilter | None:
        """Return a second route for a scan. The others have no address condition either."""
        if (sent := self._query.log_filter).addresses is not None:
            return None
        addresses = pack_addresses(set(map(bytes, self._served.logs.address[:SAMPLE_ADDRESS_COUNT])))
        return LogFilter(sent.topics, addresses).partition(self.reference_reader.client.limits)[0]

    def _enlarge_query(self) -> _Enlargement:
        query, limits = self._query, self.reader.client.limits
        shape = enlarge_shape(query.shape, len(self._served.logs), limits)
        stop = max(query.blocks.stop, min(query.blocks.start + shape.block_count, limits.lowest_head + 1))
        start = min(
            query.blocks.start, max(stop - shape.block_count, self._start_block, limits.history_start)
        )
        return _Enlargement(shape, limits.audit.workaround.clip_range(range(start, stop), query.blocks.start))

    def _find_query(self, block_number: int) -> Query:
        """Return a query for the block. An earlier audit may have taken the one that was sent."""
        queries = (self._query, *(entry.query for entry in self._served.queries))
        fallback = self._query._replace(blocks=range(block_number, block_number + 1))
        return next((query for query in queries if block_number in query.blocks), fallback)

    async def _check_new_shape(self, reference: LogBatch) -> Omission | bool:
        query, limits = self._query, self.reader.client.limits
        shape, blocks = self._enlarge_query()
        if result := await check_query_shape(self.reader, Query(query.log_filter, blocks), shape, reference):
            # A dense filter gets no wider range than its result cap allows, so none can be tested.
            self.audited_shape = enlarge_shape(query.shape, 0, limits)
            return result
        result = await check_query_shape(self.reader, query, query.shape, reference)
        known_logs = list(filter(None, (limits.lowest_reference_log, limits.highest_reference_log)))
        for known in () if result else known_logs:
            # These blocks have shown no log, so a range of their width is placed at one that is known.
            start = max(self._start_block, limits.history_start, known.block_number + 1 - len(query.blocks))
            stop = max(known.block_number, min(start + len(query.blocks) - 1, limits.lowest_head)) + 1
            blocks = limits.audit.workaround.clip_range(range(start, stop), known.block_number)
            block = range(known.block_number, known.block_number + 1)
            logs = (await self.reader.read_window(build_reference_filter(known), block)).logs
            result = await check_query_shape(
                self.reader, query._replace(blocks=blocks), query.shape, logs or reference
            )
            if isinstance(result, Omission):
                break
        self.audited_shape = query.shape if known_logs or not limits.audit_credit else None
        return result

    async def _read_window(self, hole: range) -> Sample:
        """Drop both conditions of the filter or, to cover more blocks with one response, one of them."""
        reader, blocks, sent = self.reference_reader, self._blocks, self._query.log_filter
        log_blocks = self._served.logs.slice_blocks(blocks[0], blocks[-1]).block_number
        own_density = (len(log_blocks) + 1) / len(blocks)
        routes = []
        if not reader.client.limits.requires_address:
            routes.append((UNFILTERED, max(reader.client.limits.audit.log_density, own_density)))
        if sent.topics is not None and sent.addresses is not None:
            if not routes:
                routes.append((LogFilter(None, sent.addresses), own_density))
            elif reader.get_window_width(routes[0][1]) < len(blocks):
                routes += [
                    (LogFilter(None, sent.addresses), own_density),
                    (LogFilter(sent.topics, None), own_density),
                ]
        if len(log_blocks) and (listed := self._list_served_addresses()) is not None:
            routes.append((listed, own_density))
        if len(log_blocks) >= 4 * NARROW_WINDOW_LOG_COUNT and not hole:
            # All other windows may be so wide that they share a fault of wide ranges.
            routes.append((sent, own_density * WINDOW_LOG_COUNT / NARROW_WINDOW_LOG_COUNT))
        if not routes:
            return Sample(blocks, LogBatch.empty(), [])
        gap = hole or find_widest_gap(log_blocks, blocks)
        self._blocks = hole or blocks
        chosen = routes if hole else [random.choice(routes)]
        samples = await asyncio.gather(*(self._read_route(*route, gap) for route in chosen))
        for other in samples[1:]:
            samples[0].logs = unite_logs(samples[0].logs, other.logs)
        return samples[0]

    async def _read_route(self, log_filter: LogFilter, density: float, gap: range) -> Sample:
        reader, blocks = self.reference_reader, self._blocks
        if len(gap) > len(blocks) // 4 and len(gap) * density > SURPRISING_GAP_SPACINGS:
            blocks = gap[1:] if gap.start == blocks.start and len(gap) > 1 else gap
        window = draw_window(blocks, reader.get_window_width(density))
        bounds = blocks if log_filter is UNFILTERED else range(0)
        return await read_sample(reader, log_filter, window, density, bounds, self._served.logs)
