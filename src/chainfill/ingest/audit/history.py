"""Audits the whole history of an endpoint before the pool lets it serve logs."""

import asyncio
import contextlib
import logging
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from chainfill.ingest.audit.comparison import (
    Sample,
    check_head_scan,
    check_query_shape,
    read_checked_window,
    read_sample,
)
from chainfill.ingest.audit.diagnosis import bisect_boundary, diagnose_omission
from chainfill.ingest.audit.hidden_blocks import HiddenBlockSearch
from chainfill.ingest.audit.pruning import find_history_start, find_pruning
from chainfill.ingest.audit.reader import CONFIRMATION_COUNT, AuditReader
from chainfill.ingest.audit.sampling import EDGE_SPACINGS, Query, choose_history_windows, draw_window
from chainfill.ingest.audit.verdicts import (
    Verdict,
    find_missing_logs,
)
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.audit_findings import (
    AuditReport,
    HistoryReport,
    Omission,
    ReferenceLog,
    Workaround,
)
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import ZERO_HASH
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, pack_addresses
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log, has_reference_log
from chainfill.rpc.validation import MIN_HIDDEN_CAP

logger = logging.getLogger(__name__)

RECENT_WINDOW_WIDTHS = (8, 256, 8_192)
MIN_RECENT_LOG_COUNT = 4
EMPTY_BLOCK_COUNT = 4
NARROW_WINDOW_WIDTH = 64
HISTORY_CALL_COUNT = 36


async def audit_history(
    client: EndpointClient,
    blocks: range,
    addresses: Sequence[bytes],
    log_filter: LogFilter,
) -> AuditReport:
    """`blocks` are the finalized ones that the sources need, and `addresses` some of their contracts.

    Raises `RpcError`.
    """
    audit = _HistoryAudit(client, blocks, addresses, log_filter)
    if blocks:
        await audit.run()
    audit.report.has_exact_blooms = audit.reader.has_exact_blooms
    return audit.report


class _HistoryAudit:
    def __init__(
        self,
        client: EndpointClient,
        blocks: range,
        addresses: Sequence[bytes],
        log_filter: LogFilter,
    ) -> None:
        self._addresses = addresses
        self.reader = AuditReader(client, log_filter)
        self._client = client
        self._previous = client.limits
        self._history = HistoryReport()
        self.report = AuditReport(history=self._history)
        self._blocks = blocks
        self._log_filter = log_filter.apply_workaround(client.limits.audit.workaround).partition(
            client.limits
        )[0]
        self._log_density = 0.0
        self._lost_blocks: list[int] = []

    async def run(self) -> None:
        previous, history, start_block = self._previous, self._history, self._blocks.start
        recent = await self._read_recent_logs()
        if (omission := previous.audit.omission) is not None:
            history.is_cured = await self._is_cured(omission)
        if not history.is_cured:
            history.history_start = previous.history_start
        first_block = max(start_block, history.history_start, previous.audit.workaround.first_block)
        self._blocks = range(first_block, self._blocks.stop)
        if self._blocks and (history.is_cured or not await self._is_audited(start_block)):
            omission = self.report.omission = await self._check_first_header() or await self._check_samples(
                recent
            )
            if omission is not None and omission.workaround is None:
                if history.history_start <= omission.block_number:
                    blocks = range(omission.block_number, self._blocks.stop)
                    history.history_start = await find_history_start(self.reader, blocks, self._log_density)
                logger.warning(
                    "%s serves logs from about block %d: %s",
                    self._client.endpoint.label,
                    history.history_start,
                    omission.reason,
                )
        history.audited_from = start_block

    async def _read_recent_logs(self) -> Sample:
        """Measure the density, and find a log for the checks above a gap."""
        for width in RECENT_WINDOW_WIDTHS:
            window = await self.reader.read_window(UNFILTERED, self._blocks[-width:], keeps_end=True)
            if window.logs or width == RECENT_WINDOW_WIDTHS[0]:
                sample = Sample(window.blocks, window.logs or LogBatch.empty(), [])
            if window.logs is None or len(window.logs) >= MIN_RECENT_LOG_COUNT or len(window.blocks) < width:
                break
        self._log_density = (len(sample.logs) or 0.5) / len(sample.blocks if sample.logs else window.blocks)
        self.report.log_density = self._log_density
        headers = await self.reader.read_headers(
            self._blocks[-1:] if window.logs is not None else sample.blocks
        )
        for sampled in [sampled for sampled in headers if sampled.header.has_transactions][-1:]:
            await sample.add_block(self.reader, sampled)
            if self.reader.judge_block(sample.readings.pop()[1]) is Verdict.PRUNED:
                # A node that is syncing has headers before it has their logs.
                raise self._client.build_error(f"it lacks logs and receipts of block {sampled.header.number}")
        highest = (
            build_reference_log(sample.logs, int(sample.logs.block_number.argmax())) if sample.logs else None
        )
        known = self._previous.highest_reference_log
        if known is not None and (highest is None or highest.block_number < known.block_number):
            # Unless a reorg has removed it, the endpoint now omits that log.
            headers = await self.reader.read_headers([known.block_number])
            highest = (
                known if all(sampled.header.hash == known.block_hash for sampled in headers) else highest
            )
        self._history.highest_reference_log = highest
        self._client.report(highest_reference_log=highest)
        return sample

    async def _is_audited(self, start_block: int) -> bool:
        """Whether an earlier audit still holds. Pruning would have removed the lowest known log first."""
        audited_from, lowest = self._previous.audit.audited_from, self._previous.lowest_reference_log
        if audited_from is None or audited_from > start_block or lowest is None:
            return False
        self._lost_blocks = [] if await self._has_log(lowest) else [lowest.block_number]
        return not self._lost_blocks

    async def _is_cured(self, omission: Omission) -> bool:
        if omission.block_number not in self._blocks and omission.log is None:
            return True
        if (log := omission.log) is not None:
            if any(
                item.header.hash != log.block_hash
                for item in await self.reader.read_headers([log.block_number])
            ):
                return True  # The log was from another network, or from an abandoned branch.
            # The log may be omitted only if the query has other topics too.
            wider = LogFilter(None, build_reference_filter(log).addresses)
            return await self._has_log(log, first_block=omission.block_number) and await self._has_log(
                log, wider
            )
        if await self._check_refusal(omission.block_number):
            return False
        headers = await self.reader.read_headers([omission.block_number])
        verdicts = [await self.reader.judge_repeatedly(sampled, LogBatch.empty()) for sampled in headers]
        return Verdict.COMPLETE in verdicts or Verdict.UNKNOWN in verdicts

    async def _check_refusal(self, number: int) -> Omission | None:
        """Return an omission if every backend reports the logs of block `number` as pruned."""
        for _ in range(CONFIRMATION_COUNT):
            failure = (
                await self.reader.send_query(Query(self._log_filter, range(number, number + 1)))
            ).failure
            if failure is None or failure.outcome is not Outcome.PRUNED:
                return None
            reason = f"it refuses the logs of block {number}: {failure.message}"
        return Omission(number, reason)

    async def _has_log(
        self, log: ReferenceLog, log_filter: LogFilter | None = None, first_block: int = MAX_BLOCK
    ) -> bool:
        # A pruned node may still add the logs of a range's first block.
        blocks = range(
            min(first_block, log.block_number - (log.block_number > self._blocks.start)),
            log.block_number + 1 + (log.block_number + 1 in self._blocks),
        )
        query = Query(
            log_filter or build_reference_filter(log),
            self._previous.audit.workaround.clip_range(blocks, log.block_number),
        )
        query = query._replace(log_filter=query.log_filter.apply_workaround(self._previous.audit.workaround))
        omission_count = 0
        for _ in range(CONFIRMATION_COUNT):
            logs = (await self.reader.send_query(query)).logs
            if logs is not None and has_reference_log(logs, log):
                self._client.report(omission_count=omission_count, reference_log_count=1)
                return True
            omission_count += logs is not None
        return False

    async def _check_first_header(self) -> Omission | None:
        """Skip the numbers below the chain's first block, and report blocks that only the endpoint lacks."""
        first_block = max(1, self._blocks.start)
        numbers = [sampled.header.number for sampled in await self.reader.read_headers(self._blocks[:1])]
        if numbers and (self._blocks.start or first_block not in self._blocks):
            return None
        header = None
        with contextlib.suppress(RpcError):
            [header] = await self._client.get_headers([first_block])
        if header is None or header.hash == ZERO_HASH:

            async def has_header(number: int) -> bool:
                [found] = await self._client.get_headers([number], raises_if_pruned=False)
                return found is not None and found.hash != ZERO_HASH

            if not await has_header(self._blocks[-1]):
                raise self._client.build_error(f"it does not serve the header of block {self._blocks[-1]}")
            first_block = await bisect_boundary(self._blocks[-1], first_block, has_header)
            if header is None:
                self._history.history_start = first_block
                return Omission(first_block - 1, f"it has no header for block {first_block - 1}")
        elif numbers or self._blocks.start:
            return None
        self._history.first_block = first_block
        self._blocks = range(first_block, self._blocks.stop)
        return None

    async def _check_samples(self, recent: Sample) -> Omission | None:
        reader, blocks = self.reader, self._blocks
        width = max(1, int(min(reader.get_window_width(self._log_density), len(blocks))))
        windows = choose_history_windows(blocks, width)
        samples = await asyncio.gather(*(self._read_sample(*entry) for entry in windows))
        largest = max((*samples, recent), key=lambda sample: len(sample.logs))
        if reader.refused_blocks and (omission := await self._check_refusal(max(reader.refused_blocks))):
            return omission
        if omission := await self._check_scan_cap(largest):
            return omission
        logs = LogBatch.concatenate([sample.logs for sample in (*samples, recent)])
        prefix = range(blocks.start, int(logs.block_number.min(initial=blocks.stop)))
        omissions = await asyncio.gather(
            *map(self._check_filter, samples),
            *map(self._check_width, samples[::-1], (0, EDGE_SPACINGS)),
        )
        pruned = (entry for entry in omissions[::-1] if entry is not None and not entry.workaround)
        if omission := (
            next(pruned, None)
            or await find_pruning(reader, (*samples, recent), blocks, prefix)
            or next(filter(None, omissions), None)
            or await check_head_scan(reader, largest)
        ):
            return omission
        search = HiddenBlockSearch(reader, self._window_filter, blocks, samples, HISTORY_CALL_COUNT)
        async with contextlib.aclosing(search.find_suspects(self._lost_blocks)) as suspects:
            async for headers in suspects:
                last_block = max(sampled.header.number for sampled in headers)
                sample = Sample(range(blocks.start, last_block + 1)[-width:], LogBatch.empty(), [])
                for sampled in headers:
                    await sample.add_block(reader, sampled)
                if omission := await find_pruning(
                    reader, [sample], blocks, prefix
                ) or await self._check_filter(sample):
                    return omission
                logs = LogBatch.concatenate([logs, sample.logs])
        if logs := LogBatch.concatenate([logs, search.logs]):
            lowest = build_reference_log(logs, int(logs.block_number.argmin()))
            reader.client.report(lowest_reference_log=lowest, lowest_log_block=lowest.block_number)
        return None

    @property
    def _window_filter(self) -> LogFilter:
        if self._client.limits.requires_address and self._addresses:
            return LogFilter(None, pack_addresses(self._addresses[: self._client.limits.max_addresses]))
        return UNFILTERED

    async def _read_sample(self, blocks: range, bounds: range) -> Sample:
        sample = await read_sample(self.reader, self._window_filter, blocks, self._log_density, bounds)
        if blocks.stop < self._blocks.stop or blocks.start == self._blocks.start:
            # Pruning removes the oldest blocks first.
            await sample.add_random_block(
                self.reader, EMPTY_BLOCK_COUNT * (blocks.start == self._blocks.start)
            )
        return sample

    async def _check_filter(self, sample: Sample) -> Omission | None:
        workaround = self._previous.audit.workaround
        is_scan_refused = workaround.requires_address and self._log_filter.addresses is None
        if not sample.logs or workaround.reads_blocks or is_scan_refused:
            return None
        query = Query(self._log_filter, sample.blocks)
        result = await check_query_shape(self.reader, query, query.shape, sample.logs, prefers_own=True)
        if not isinstance(result, Omission):
            return None
        is_futile = result.workaround is not None and workaround.combine(result.workaround) == workaround
        return replace(result, workaround=Workaround(reads_blocks=True)) if is_futile else result

    async def _check_width(self, sample: Sample, min_log_count: int) -> Omission | None:
        """Read a few blocks between the logs of a wide window, where no hidden cap would cut it."""
        blocks = sample.logs.block_number
        # A widened sample also has the logs of its first window, which may lie outside of `sample.blocks`.
        blocks = blocks[(blocks > sample.blocks.start) & (blocks < sample.blocks.stop)]
        inner = range(blocks.min() + 1, blocks.max()) if len(blocks) else range(0)
        if len(inner) <= NARROW_WINDOW_WIDTH or self._previous.audit.workaround.reads_blocks:
            return None
        window = draw_window(inner, max(NARROW_WINDOW_WIDTH, min_log_count * len(inner) / len(blocks) / 2))
        logs = (await read_checked_window(self.reader, UNFILTERED, window, sample.logs)).logs
        if not logs or not (missing := find_missing_logs(logs, sample.logs)):
            return None
        omission = await diagnose_omission(
            self.reader, Query(UNFILTERED, sample.blocks), logs, missing, is_proven=True
        )
        return omission if omission and omission.workaround else None

    async def _check_scan_cap(self, largest: Sample) -> Omission | None:
        """Find a cap on queries without an address that is so low that no response looks truncated."""
        if not 0 < len(largest.logs) < MIN_HIDDEN_CAP or self._client.limits.requires_address:
            return None
        log = build_reference_log(largest.logs, 0)
        listed = (
            await self.reader.send_query(
                Query(LogFilter(None, np.unique(largest.logs.address, axis=0)), largest.blocks)
            )
        ).logs
        if listed is None or len(listed) <= len(largest.logs):
            return None
        for _ in range(CONFIRMATION_COUNT):
            scanned = (await self.reader.send_query(Query(UNFILTERED, largest.blocks))).logs
            if not scanned or len(scanned) > len(largest.logs):
                return None
        reason = f"eth_getLogs without an address returns at most {len(largest.logs)} logs"
        return Omission(log.block_number, reason, workaround=Workaround(requires_address=True))
