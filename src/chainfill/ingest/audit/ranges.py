"""Audits the logs that a task has fetched for one filter, before they are saved."""

import asyncio
import math
import random
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from chainfill.ingest.audit.comparison import Sample, check_query_shape, read_sample
from chainfill.ingest.audit.diagnosis import diagnose_omission
from chainfill.ingest.audit.reader import WINDOW_LOG_COUNT, AuditReader, unite_logs
from chainfill.ingest.audit.sampling import (
    EDGE_SPACINGS,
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
from chainfill.rpc.endpoints.audit_ledger import RESERVED_CALL_COUNT
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, pack_addresses
from chainfill.rpc.reference_logs import build_reference_filter

MAX_GAP_COUNT = 50
"""A surprising gap is audited even without credit, if at most this many of its length fit the history."""
EMPTY_GAP_HEADER_COUNT = 128
SAMPLE_ADDRESS_COUNT = 100
END_WINDOW_LOG_COUNT = 32
NARROW_WINDOW_LOG_COUNT = 12
TRUSTED_WIDTH = 64
"""Ranges of this many blocks are the reference for wider ones, until a wider shape has passed its audit."""
MAX_TRUSTED_WINDOW_COUNT = 6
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
    sample_count = sum(entry.is_sampled for entry in served.queries)
    new_shapes = [
        entry
        for entry in served.queries
        if not client.limits[entry.endpoint_index].audit.covers(entry.query.shape)
    ]
    target = max(new_shapes or served.queries, key=lambda entry: (entry.is_sampled, len(entry.query.blocks)))
    edge_blocks, credit = range(0), client.limits[target.endpoint_index].audit_credit
    credit = max(credit, RESERVED_CALL_COUNT) if new_shapes else credit
    if sample_count or new_shapes or not served.gaps.has_logs:
        edge_blocks = choose_edge_blocks(served.logs.block_number, served.blocks.start, credit)
    history_length = client.limits[target.endpoint_index].lowest_head
    gap = served.gaps.find_gap(served.logs.block_number, served.blocks, history_length // MAX_GAP_COUNT)
    # All range queries may share the hole, so that only the blooms show it.
    edge_blocks = edge_blocks or gap[: count_edge_headers(served.gaps.spacing, credit)]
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
            index: AuditReader(client.select_endpoint(index, self._blocks.start), served.log_filter)
            for index in {target.endpoint_index, *indexes}
        }
        self.reader = readers[target.endpoint_index]
        self.reference_reader = random.choice(list(readers.values()))

    async def run(
        self, edge_blocks: range, gap: range, is_sampled: bool, is_new_shape: bool
    ) -> Omission | None:
        served, reader = self._served, self.reader
        sample = Sample(self._blocks, LogBatch.empty(), [])
        if is_sampled or is_new_shape or gap:
            sample = await self._read_window(is_new_shape, gap)
        if is_sampled:
            await sample.add_random_block(reader)
        # If the logs of all contracts stop at once, any bloom is evidence.
        expected_count = len(sample.blocks) * reader.client.limits.audit.log_density
        is_empty_gap = (
            bool(gap)
            and expected_count > SURPRISING_GAP_SPACINGS * (len(sample.logs) + 1)
            and not reader.client.limits.requires_address
        )
        if is_empty_gap:
            # The density at the head may be far higher than the one before the gap.
            edge_blocks = gap[: min(math.ceil(EDGE_SPACINGS * served.gaps.spacing), EMPTY_GAP_HEADER_COUNT)]
        headers = [sampled for sampled in await reader.read_headers(edge_blocks) if sampled.header.logs_bloom]
        matching_headers = [
            sampled
            for sampled in headers
            if served.log_filter.may_match_bloom(sampled.header.logs_bloom or b"")
        ]
        for sampled in (headers if is_empty_gap and not matching_headers else matching_headers)[-1:]:
            await sample.add_block(reader, sampled)

        trusted_logs = await self._read_trusted_windows(sample) if is_new_shape else LogBatch.empty()
        sample.logs = unite_logs(sample.logs, trusted_logs)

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
        result = await check_query_shape(reader, self._query, self._query.shape, trusted_logs)
        if is_new_shape and not isinstance(result, Omission):
            result = await self._check_new_shape(sample.logs)
        if is_sampled and not (is_new_shape or reference):
            result = await check_query_shape(reader, self._query, self._query.shape, sample.logs)
        return result if isinstance(result, Omission) else None

    async def _read_trusted_windows(self, sample: Sample) -> LogBatch:
        """Return logs from ranges of an audited width, if `sample` may share a fault of the query's width."""
        reader, sent = self.reference_reader, self._query.log_filter
        limits = reader.client.limits
        max_width = max([TRUSTED_WIDTH, *(shape.block_count for shape in limits.audit.shapes)])
        logs, density = LogBatch.empty(), limits.audit.log_density
        if (
            len(self._query.blocks) <= max_width
            or (sample.logs and len(sample.blocks) <= max_width)
            or MAX_TRUSTED_WINDOW_COUNT * max_width * density < 1
        ):
            return logs
        log_filter = LogFilter(None, sent.addresses) if limits.requires_address else UNFILTERED
        width = min(max_width, reader.get_window_width(density))
        for part in divide_blocks(self._query.blocks, MAX_TRUSTED_WINDOW_COUNT)[::-1]:
            window = await reader.read_window(log_filter, draw_window(part, width))
            logs = unite_logs(logs, window.logs or LogBatch.empty())
            if len(np.unique(logs.block_number)) >= TRUSTED_LOG_BLOCK_COUNT:
                break
        return logs

    def _find_query(self, block_number: int) -> Query:
        """Return a query for the block. An earlier audit may have taken the one that was sent."""
        queries = (self._query, *(entry.query for entry in self._served.queries))
        fallback = self._query._replace(blocks=range(block_number, block_number + 1))
        return next((query for query in queries if block_number in query.blocks), fallback)

    async def _check_new_shape(self, reference: LogBatch) -> Omission | bool:
        query, limits = self._query, self.reader.client.limits
        shape = enlarge_shape(query.shape, len(self._served.logs), limits)
        stop = max(query.blocks.stop, min(query.blocks.start + shape.block_count, limits.lowest_head + 1))
        start = min(
            query.blocks.start, max(stop - shape.block_count, self._start_block, limits.history_start)
        )
        blocks = limits.audit.workaround.clip_range(range(start, stop), query.blocks.start)
        upper_half = blocks[len(blocks) // 2 :]
        if not (reference.block_number >= upper_half.start).any():
            density = limits.audit.log_density or 1.0
            window = upper_half[-math.ceil(END_WINDOW_LOG_COUNT / density) :]
            reference = unite_logs(
                reference, (await read_sample(self.reader, UNFILTERED, window, density)).logs
            )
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

    async def _read_window(self, is_new_shape: bool, hole: range) -> Sample:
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
            elif (hole or not is_new_shape) and reader.get_window_width(routes[0][1]) < len(blocks):
                routes += [
                    (LogFilter(None, sent.addresses), own_density),
                    (LogFilter(sent.topics, None), own_density),
                ]
        if sent.addresses is None and len(log_blocks):
            # The other routes have no address condition either, so they would share a fault of scans.
            addresses = pack_addresses(set(map(bytes, self._served.logs.address[:SAMPLE_ADDRESS_COUNT])))
            routes.append((LogFilter(sent.topics, addresses).partition(reader.client.limits)[0], own_density))
        if len(log_blocks) >= 4 * NARROW_WINDOW_LOG_COUNT and not hole:
            # All other windows may be so wide that they share a fault of wide ranges.
            routes.append((sent, own_density * WINDOW_LOG_COUNT / NARROW_WINDOW_LOG_COUNT))
        if not routes:
            return Sample(blocks, LogBatch.empty(), [])
        gap = hole or find_widest_gap(log_blocks, blocks)
        self._blocks = hole or blocks
        chosen = routes if is_new_shape or hole else [random.choice(routes)]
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
