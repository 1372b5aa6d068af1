"""Compares the windows of a history audit with range queries of other shapes."""

from collections import Counter
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from chainfill.ingest.audit.comparison import (
    Sample,
    check_query_shape,
    fetch_nonempty_logs,
    read_checked_window,
)
from chainfill.ingest.audit.diagnosis import diagnose_omission
from chainfill.ingest.audit.reader import CONFIRMATION_COUNT, AuditReader
from chainfill.ingest.audit.sampling import Query, build_filter_for_logs, draw_window, is_beyond_logs
from chainfill.ingest.audit.verdicts import (
    find_missing_logs,
)
from chainfill.rpc.endpoints.audit_findings import (
    Omission,
    Workaround,
)
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, build_head_filter, pack_addresses
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.rpc.validation import MIN_HIDDEN_CAP

NARROW_WINDOW_WIDTH = 64
LISTED_ADDRESS_COUNT = 5


class QueryChecks:
    def __init__(self, reader: AuditReader, log_filter: LogFilter) -> None:
        self._reader = reader
        self._log_filter = log_filter

    async def check_filter(self, sample: Sample, is_suspect: bool = False) -> Omission | None:
        """Test the task's filter. With `is_suspect` it asks for the logs of `sample`, whatever they are."""
        workaround = self._reader.workaround
        is_scan_refused = workaround.requires_address and self._log_filter.addresses is None
        if not sample.logs or workaround.reads_blocks or is_scan_refused:
            return None
        query = Query(self._log_filter, sample.blocks)
        if is_suspect:
            counts = query.shape.address_count, query.shape.topic_count
            query = Query(build_filter_for_logs(self._log_filter, sample.logs, *counts), sample.blocks)
        result = await check_query_shape(self._reader, query, query.shape, sample.logs, prefers_own=True)
        if not isinstance(result, Omission):
            return None
        is_futile = result.workaround is not None and workaround.combine(result.workaround) == workaround
        return replace(result, workaround=Workaround(reads_blocks=True)) if is_futile else result

    async def check_width(self, sample: Sample, min_log_count: int) -> Omission | None:
        """Read a few blocks between the logs of a wide window, where no hidden cap would cut it."""
        blocks = sample.logs.block_number
        # A widened sample also has the logs of its first window, which may lie outside of `sample.blocks`.
        blocks = blocks[(blocks > sample.blocks.start) & (blocks < sample.blocks.stop)]
        inner = range(blocks.min() + 1, blocks.max()) if len(blocks) else range(0)
        if len(inner) <= NARROW_WINDOW_WIDTH or self._reader.workaround.reads_blocks:
            return None
        window = draw_window(inner, max(NARROW_WINDOW_WIDTH, min_log_count * len(inner) / len(blocks) / 2))
        logs = (await read_checked_window(self._reader, UNFILTERED, window, sample.logs)).logs
        if not logs or not (missing := find_missing_logs(logs, sample.logs)):
            return None
        # `sample` may unite several responses, so `window` may lie beyond the cut of the wide one.
        query, block = Query(UNFILTERED, sample.blocks), missing.block_number.item(len(missing) // 2)
        served, _ = await fetch_nonempty_logs(self._reader, query)
        if served and is_beyond_logs(block, served) and self._reader.may_be_capped(query, served, block):
            return None
        omission = await diagnose_omission(self._reader, query, logs, missing, is_proven=True)
        return omission if omission and omission.workaround else None

    async def check_scan_cap(self, largest: Sample, samples: Sequence[Sample]) -> Omission | None:
        """Find a cap on queries without an address that is so low that no response looks truncated."""
        if not 0 < len(largest.logs) < MIN_HIDDEN_CAP or self._reader.client.limits.requires_address:
            return None
        log = build_reference_log(largest.logs, 0)
        addresses = np.unique(np.vstack([sample.logs.address for sample in samples]), axis=0)
        listed = (await self._reader.send_query(Query(LogFilter(None, addresses), largest.blocks))).logs
        if listed is None or len(listed) <= len(largest.logs):
            return None
        for _ in range(CONFIRMATION_COUNT):
            scanned = (await self._reader.send_query(Query(UNFILTERED, largest.blocks))).logs
            if not scanned or len(scanned) > len(largest.logs):
                return None
        reason = f"eth_getLogs without an address returns at most {len(largest.logs)} logs"
        return Omission(log.block_number, reason, workaround=Workaround(requires_address=True))

    async def check_head_scan(self, sample: Sample) -> Omission | None:
        """Test a head filter without addresses on the logs that the unfiltered `sample` lacks.

        The backfill may list the addresses in all of its queries, so no other audit covers that filter.
        """
        reader = self._reader
        limits, head_filter = reader.client.limits, build_head_filter(reader.client.definition.sources)
        is_scan_avoided = limits.requires_address or reader.workaround.reads_blocks
        if head_filter.addresses is not None or is_scan_avoided or not sample.logs:
            return None
        address_count = min(LISTED_ADDRESS_COUNT, limits.max_addresses)
        addresses = dict(Counter(map(bytes, sample.logs.address)).most_common(address_count))
        query = Query(LogFilter(None, pack_addresses(addresses)), sample.blocks)
        listed, _ = await fetch_nonempty_logs(reader, query)
        if not listed or not (missing := find_missing_logs(listed, sample.logs)):
            return None
        # A hidden cap may have cut the sample. The rarest event is least likely to reach that cap.
        topics = list(map(bytes, missing.topics[:, 0]))
        topic, _ = Counter(topics).most_common()[-1]
        block = int(missing.block_number[topics.index(topic)])
        reference = Query(LogFilter((topic,), None), sample.blocks).select_logs(listed)
        log_filter = head_filter.apply_workaround(reader.workaround).partition(limits)[0]
        for margin in (1, 0):
            blocks = range(
                max(sample.blocks.start, block - margin), min(sample.blocks.stop, block + margin + 1)
            )
            query = Query(log_filter, blocks)
            if result := await check_query_shape(reader, query, query.shape, reference, prefers_own=True):
                break
        return result if isinstance(result, Omission) and result.workaround else None
