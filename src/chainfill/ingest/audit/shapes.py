"""Tests a query that has more addresses, topics or blocks than those audited so far."""

import asyncio
import math
import random
from collections.abc import Sequence
from functools import partial, reduce

import numpy as np
from msgspec.structs import replace

from chainfill.ingest.audit.comparison import check_query_shape, read_checked_window
from chainfill.ingest.audit.onsets import intersect_ranges
from chainfill.ingest.audit.reader import WINDOW_LOG_COUNT, AuditReader, unite_logs
from chainfill.ingest.audit.sampling import (
    Query,
    divide_blocks,
    draw_window,
    enlarge_shape,
)
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.audit_findings import FilterShape, Omission
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, pack_addresses
from chainfill.rpc.reference_logs import build_reference_filter
from chainfill.rpc.validation import MIN_HIDDEN_CAP

TRUSTED_WIDTH = 64
"""Ranges of this many blocks are the reference for wider ones, until a wider shape has passed its audit."""
MAX_ADDED_WINDOW_COUNT = 4
TARGET_LOG_BLOCK_COUNT = 20
MIN_LOG_BLOCK_COUNT = 3
SAMPLE_ADDRESS_COUNT = 100
LIST_RESPONSE_COUNT = 19
"""With that of `ShapeAudit.check`, all miss a backend that gets 30% of the calls in under 1 of 1,000."""


class ShapeAudit:
    def __init__(
        self, reader: AuditReader, reference_reader: AuditReader, query: Query, served_logs: LogBatch
    ) -> None:
        """`served_logs` are sorted. The windows are read by `reference_reader`."""
        self._reader = reader
        self._reference_reader = reference_reader
        self._query = query
        self._served_logs = served_logs
        self.audited_shape: FilterShape | None = None
        limits = reader.client.limits
        self._start_block = min(source.start_block for source in reader.client.sources)
        self._shape = enlarge_shape(query.shape, len(served_logs), limits)
        width = self._shape.block_count
        stop = max(query.blocks.stop, min(query.blocks.start + width, limits.lowest_head + 1))
        start = min(query.blocks.start, max(stop - width, self._start_block, limits.history_start))
        self._blocks = limits.audit.workaround.clip_range(range(start, stop), query.blocks.start)

    async def read_windows(self, served_blocks: range) -> LogBatch:
        """Read windows of an audited width, since wider ones may share a fault of the query's width."""
        reader, sent, blocks = self._reference_reader, self._query.log_filter, self._blocks
        limits = reader.client.limits
        log_filter = LogFilter(None, sent.addresses) if limits.requires_address else UNFILTERED
        max_width = max([TRUSTED_WIDTH, *(shape.block_count for shape in limits.audit.shapes)])
        own_blocks = self._served_logs.slice_blocks(served_blocks[0], served_blocks[-1]).block_number.tolist()
        own_density = (len(own_blocks) + 1) / len(served_blocks)
        max_density = max(limits.audit.log_density, own_density)
        width = math.ceil(min(max_width, reader.get_window_width(max_density), len(blocks)))
        center = random.choice(own_blocks or served_blocks)
        near = intersect_ranges(served_blocks, range(center + 1 - width, center + width))
        queries = [Query(log_filter, window) for window in {draw_window(near, width), blocks[-width:]}]
        listed = []
        if own_blocks and (route := build_listed_filter(sent, self._served_logs, limits)):
            listed.append(Query(route, draw_window(served_blocks, reader.get_window_width(own_density))))
        logs, listed_logs = await asyncio.gather(self._read_queries(queries), self._read_queries(listed))

        read_count, window_count = 2 * width, 0
        while (
            (block_count := len(np.unique(logs.block_number))) < TARGET_LOG_BLOCK_COUNT
            and 4 * len(logs) < WINDOW_LOG_COUNT
            and read_count < len(blocks)
            and window_count < MAX_ADDED_WINDOW_COUNT
        ):
            density = max(block_count, 1) / read_count
            # Aim high, since a window costs one call whatever its width.
            total_width = min(4 * TARGET_LOG_BLOCK_COUNT / density, len(blocks))
            width = math.ceil(min(max_width, total_width))
            count = min(
                math.ceil((TARGET_LOG_BLOCK_COUNT - block_count) / density / width),
                math.ceil(total_width / width),
                MAX_ADDED_WINDOW_COUNT - window_count,
            )
            if not window_count and count * width * min(density, max_density) < MIN_LOG_BLOCK_COUNT:
                # No audited width shows enough logs of this chain, so the narrowest that does has to serve.
                blocks, width = served_blocks, max(width, math.ceil(MIN_LOG_BLOCK_COUNT / max_density))
            queries = [Query(log_filter, draw_window(part, width)) for part in divide_blocks(blocks, count)]
            logs = unite_logs(logs, await self._read_queries(queries))
            read_count, window_count = read_count + count * width, window_count + count
        return unite_logs(logs, listed_logs)

    async def _read_queries(self, queries: Sequence[Query]) -> LogBatch:
        reads = (read_checked_window(self._reference_reader, *query, self._served_logs) for query in queries)
        return reduce(
            unite_logs,
            [window.logs or LogBatch.empty() for window in await asyncio.gather(*reads)],
            LogBatch.empty(),
        )

    async def check(self, reference: LogBatch, response_count: int) -> Omission | bool:
        """Return whether a query of the shape has returned logs of `reference`, or why it never does."""
        query, limits = self._query, self._reader.client.limits
        shape, blocks = self._shape, self._blocks
        check_shape = partial(check_query_shape, self._reader, response_count=response_count)
        if result := await check_shape(Query(query.log_filter, blocks), shape, reference):
            # A dense filter gets no wider range than its result cap allows, so none can be tested.
            self.audited_shape = enlarge_shape(query.shape, 0, limits)
            return result
        result = await check_shape(query, query.shape, reference)
        known_logs = list(filter(None, (limits.lowest_reference_log, limits.highest_reference_log)))
        for known in () if result else known_logs:
            # These blocks have shown no log, so a range of their width is placed at one that is known.
            start = max(self._start_block, limits.history_start, known.block_number + 1 - len(query.blocks))
            stop = max(known.block_number, min(start + len(query.blocks) - 1, limits.lowest_head)) + 1
            blocks = limits.audit.workaround.clip_range(range(start, stop), known.block_number)
            block = range(known.block_number, known.block_number + 1)
            logs = (await self._reader.read_window(build_reference_filter(known), block)).logs
            result = await check_shape(query._replace(blocks=blocks), query.shape, logs or reference)
            if isinstance(result, Omission):
                break
        self.audited_shape = query.shape if known_logs or not limits.audit_credit else None
        return result

    async def check_lists(self, reference: LogBatch) -> Omission | bool:
        """Repeat a narrow query if `audited_shape` has longer lists than any earlier one.

        A backend that reads only a part of a list leaves no gap, so no proof would notice it.
        """
        if (shape := self.audited_shape) is None or not reference:
            return False
        if self._reader.client.limits.audit.covers(replace(shape, block_count=2)):
            return True
        # A larger response could pass for a capped one.
        numbers = np.sort(reference.block_number)[1 - MIN_HIDDEN_CAP :].tolist()
        blocks = range(numbers[0], numbers[-1] + 1)[-min(TRUSTED_WIDTH, len(self._query.blocks)) :]
        query = self._query._replace(blocks=self._reader.workaround.clip_range(blocks, blocks[-1]))
        return await check_query_shape(
            self._reader, query, shape, reference, response_count=LIST_RESPONSE_COUNT
        )


def build_listed_filter(scan: LogFilter, logs: LogBatch, limits: EndpointLimits) -> LogFilter | None:
    """Return a second route for a filter without addresses. Wider filters would share a fault of scans."""
    if scan.addresses is not None:
        return None
    addresses = pack_addresses(set(map(bytes, logs.address[:SAMPLE_ADDRESS_COUNT])))
    return LogFilter(scan.topics, addresses).partition(limits)[0]
