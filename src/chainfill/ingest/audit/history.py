"""Audits the whole history of an endpoint before the pool lets it serve logs."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Sequence

import numpy as np

from chainfill.ingest.audit import index_lag
from chainfill.ingest.audit.comparison import (
    Sample,
    read_sample,
)
from chainfill.ingest.audit.declared_contracts import find_pruned_contract
from chainfill.ingest.audit.diagnosis import TRIAL_ATTEMPT_COUNT
from chainfill.ingest.audit.first_header import (
    FirstHeader,
    find_first_header,
    has_declared_onset,
    resolve_header_below,
)
from chainfill.ingest.audit.hidden_blocks import HiddenBlockSearch
from chainfill.ingest.audit.last_log import build_sync_error, find_last_logs
from chainfill.ingest.audit.pruning import find_history_start, find_pruning
from chainfill.ingest.audit.query_checks import QueryChecks
from chainfill.ingest.audit.reader import CONFIRMATION_COUNT, REGION_BLOCK_COUNT, AuditReader, unite_logs
from chainfill.ingest.audit.sampling import (
    EDGE_SPACINGS,
    Query,
    choose_epoch_block,
    choose_history_windows,
    find_gapped_blocks,
    sample_positions,
)
from chainfill.ingest.audit.verdicts import (
    BlockReading,
    Verdict,
    find_missing_logs,
)
from chainfill.ingest.blocks.other_log_hashes import is_log_of_header
from chainfill.model.config.model import MAX_BLOCK
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import PAUSE_MESSAGE, EndpointClient
from chainfill.rpc.endpoints.audit_findings import (
    AuditReport,
    HistoryReport,
    Omission,
    ReferenceLog,
)
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.headers import ZERO_HASH
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, pack_addresses
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log, has_reference_log
from chainfill.rpc.validation import MIN_HIDDEN_CAP

logger = logging.getLogger(__name__)

RECENT_WINDOW_WIDTHS = (8, 256, 8_192)
MIN_RECENT_LOG_COUNT = 4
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
    if client.has_skipped_calls:
        raise client.build_error(PAUSE_MESSAGE)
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
        self._checks = QueryChecks(self.reader, self._log_filter)
        self._log_density = 0.0
        self._is_window_refused = False
        self._first_header = FirstHeader(blocks.start)
        self._lost_blocks: list[int] = []

    async def run(self) -> None:
        history, start_block = self._history, self._blocks.start
        recent, is_due = await asyncio.gather(self._read_recent_logs(self._blocks), self._choose_blocks())
        if is_due:
            history.audited_through = self._blocks[-1]
            omission = self.report.omission = await self._check_samples(recent)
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
        history.audited_from, history.has_state_roots = start_block, self.reader.has_state_roots

    async def _choose_blocks(self) -> bool:
        """Skip the blocks that the endpoint or the chain lacks. Return whether the rest needs an audit."""
        previous, history, start_block = self._previous, self._history, self._blocks.start
        if (omission := previous.audit.omission) is not None:
            history.is_cured = await self._is_cured(omission)
        else:
            # An audit that overlapped the cure has reported `history_start` again, and nothing can retest it.
            history.is_cured = previous.history_start > 0
        if not history.is_cured:
            history.history_start = previous.history_start
        first_block = max(start_block, history.history_start, previous.audit.workaround.first_block)
        self._blocks = range(first_block, self._blocks.stop)
        if not self._blocks or (not history.is_cured and await self._is_audited(start_block)):
            return False
        self._first_header = await find_first_header(self.reader, self._blocks)
        if self._first_header.starts_chain:
            history.first_block = self._first_header.number
            self._blocks = range(history.first_block, self._blocks.stop)
        return True

    async def _read_recent_window(self, blocks: range) -> Sample:
        """Measure the density."""
        for width in RECENT_WINDOW_WIDTHS:
            window = await self.reader.read_window(UNFILTERED, blocks[-width:], keeps_end=True)
            if window.logs or width == RECENT_WINDOW_WIDTHS[0]:
                sample = Sample(window.blocks, window.logs or LogBatch.empty(), [])
            if window.logs is None or len(window.logs) >= MIN_RECENT_LOG_COUNT or len(window.blocks) < width:
                break
        if len(sample.blocks) == 1 and len(sample.logs) >= MIN_HIDDEN_CAP:
            # A block without receipts gets a verdict only once a larger response has ruled out a hidden cap.
            await self.reader.read_window(UNFILTERED, blocks[-2:], keeps_end=True)
        self._log_density = (len(sample.logs) or 0.5) / len(sample.blocks if sample.logs else window.blocks)
        self.report.log_density = self._log_density
        self._is_window_refused = window.logs is None and not sample.logs
        return sample

    async def _read_recent_logs(self, blocks: range) -> Sample:
        """Find a log for the checks above a gap."""
        sample, headers = await asyncio.gather(
            self._read_recent_window(blocks), self.reader.read_headers(blocks[-1:])
        )
        if self._is_window_refused:
            headers = await self.reader.read_headers(sample.blocks)
        elif sample.logs:
            headers = self.reader.select_unexplained(headers, sample.logs)
        for sampled in [sampled for sampled in headers if sampled.header.has_transactions][-1:]:
            await sample.add_block(self.reader, sampled)
            if self.reader.judge_block(sample.readings.pop()[1]) is Verdict.PRUNED:
                raise build_sync_error(self.reader, sampled)
        highest = (
            build_reference_log(sample.logs, int(sample.logs.block_number.argmax())) if sample.logs else None
        )
        known = self._previous.highest_reference_log
        if known is not None and (highest is None or highest.block_number < known.block_number):
            # Unless a reorg has removed it, the endpoint now omits that log.
            highest = highest if await self._is_abandoned(known) else known
        self._history.highest_reference_log = highest
        self._client.report(highest_reference_log=highest)
        return sample

    async def _check_last_log(self, known_logs: LogBatch) -> Omission | None:
        """Only the tasks near the end of the history search for the end of the log index themselves."""
        blocks = range(
            int(known_logs.block_number.max(initial=self._blocks.start - 1)) + 1, self._blocks.stop
        )
        max_count = index_lag.MAX_RECENT_BLOCKS
        if len(blocks) <= max_count or not (logs := await find_last_logs(self.reader, blocks, max_count)):
            return None
        log = self._history.highest_reference_log = build_reference_log(logs, int(logs.block_number.argmax()))
        logs = logs.take(logs.block_number == log.block_number)
        sample = Sample(range(self._blocks.start, log.block_number + 1)[-2:], logs, [])
        return await self._checks.check_filter(sample, is_suspect=True)

    async def _is_abandoned(self, log: ReferenceLog) -> bool:
        """Whether `log` was from another network, or from a branch that a reorg has replaced."""
        headers = await self.reader.read_headers([log.block_number])
        return bool(headers) and not await is_log_of_header(self._client, log, headers[0].header)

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
            if await self._is_abandoned(log):
                return True
            if omission.block_number < log.block_number and await self._has_logs_below(
                omission.block_number + 1
            ):
                return True  # Only ranges across that block omit the log.
            # The log may be omitted only if the query has other topics too.
            wider = LogFilter(None, build_reference_filter(log).addresses)
            return await self._has_log(log, first_block=omission.block_number) and await self._has_log(
                log, wider
            )
        headers = await self.reader.read_headers([omission.block_number])
        header = None if headers else await resolve_header_below(self._client, omission.block_number + 1)
        if header is not None and header.hash == ZERO_HASH:
            return True  # The chain starts above that block. A failed call has hidden the proof.
        if await self._check_pruning_error(omission.block_number):
            return False
        if header is not None and header.is_skipped:
            return True
        if omission.lacks_header and not headers and omission.block_number >= self._blocks.start:
            return await self._has_logs_from_start(omission.block_number + 1)
        await self._read_numbering()
        verdicts = [await self.reader.judge_repeatedly(sampled, LogBatch.empty()) for sampled in headers]
        return Verdict.COMPLETE in verdicts or Verdict.UNKNOWN in verdicts

    async def _read_numbering(self) -> None:
        """A block that skips a log index counts as complete until `has_consecutive_indexes` is set."""
        max_width = self.reader.get_window_width(self._previous.audit.log_density)
        width = math.ceil(min(max_width, RECENT_WINDOW_WIDTHS[-1]))
        for _ in range(TRIAL_ATTEMPT_COUNT):  # A response may be empty at random.
            if self.reader.has_consecutive_indexes or not self._previous.audit.has_exact_blooms:
                return
            await self.reader.read_window(UNFILTERED, self._blocks[-width:], keeps_end=True)

    async def _has_logs_below(self, stop: int) -> bool:
        width = math.ceil(self.reader.get_window_width(self._previous.audit.log_density))
        if not (blocks := range(self._blocks.start, stop)[-max(width, RECENT_WINDOW_WIDTHS[1]) :]):
            return False
        blocks, logs = await self.reader.read_window(self._window_filter, blocks, keeps_end=True)
        # A pruned node may still add the logs of a range's first and last block.
        return logs is not None and any(number in blocks[1:-1] for number in logs.block_number.tolist())

    async def _check_pruning_error(self, number: int) -> Omission | None:
        """Return an omission if every backend reports the logs of block `number` as pruned."""
        for _ in range(CONFIRMATION_COUNT):
            failure = (
                await self.reader.send_query(Query(self._log_filter, range(number, number + 1)))
            ).failure
            if failure is None or failure.outcome is not Outcome.PRUNED:
                return None
            reason = f"it refuses the logs of block {number}: {failure.message}"
        return Omission(number, reason, is_refusal=True)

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

    async def _has_logs_from_start(self, stop: int) -> bool:
        """Without headers, only logs that are as dense at the start as after it show that none is pruned."""
        blocks = range(self._blocks.start, stop)
        density = self._log_density or self._previous.audit.log_density
        window = blocks[: max(1, int(min(self.reader.get_window_width(density), len(blocks))))]
        for _ in range(TRIAL_ATTEMPT_COUNT):  # A response may be empty at random.
            sample = await read_sample(self.reader, self._window_filter, window, density, blocks)
            log_blocks = np.unique(sample.logs.block_number)
            # A pruned node may add the logs of a range's first block, but not those of its second.
            if blocks.start + 1 in log_blocks or (
                len(log_blocks) > EDGE_SPACINGS
                and log_blocks[0] - blocks.start <= EDGE_SPACINGS * np.diff(log_blocks).mean()
            ):
                upper = range(stop, self._blocks.stop)
                return not await has_declared_onset(
                    self.reader, self._window_filter, blocks, upper, len(window)
                )
        return False

    async def _check_first_header(self) -> Omission | None:
        number = self._first_header.number
        if number <= self._blocks.start or await self._has_logs_from_start(number):
            return None
        self._history.history_start = number
        return Omission(number - 1, f"it has no header for block {number - 1}", lacks_header=True)

    async def _check_samples(self, recent: Sample) -> Omission | None:
        reader, blocks, checks = self.reader, self._blocks, self._checks
        width = max(1, int(min(reader.get_window_width(self._log_density), len(blocks))))
        if omission := await self._check_first_header():
            return omission
        windows = choose_history_windows(blocks, width)
        if (
            self._previous.audit.lacks_logs
            and (known := self._previous.lowest_reference_log)
            and known.block_number in blocks
        ):
            windows.insert(-1, (range(known.block_number, blocks.stop)[:width], range(0)))
        epoch, *samples = await asyncio.gather(
            self._read_epoch_block(),
            *(
                read_sample(reader, self._window_filter, window, self._log_density, stratum)
                for window, stratum in windows
            ),
        )
        largest = max((*samples, recent), key=lambda sample: len(sample.logs))
        self._history.positions = sample_positions(LogBatch.concatenate([sample.logs for sample in samples]))
        # The recent window may start below the blocks that an earlier audit has left.
        refused_block = max(reader.refused_blocks, default=-1)
        if refused_block >= blocks.start and (omission := await self._check_pruning_error(refused_block)):
            return omission
        if omission := await checks.check_scan_cap(largest, (*samples, recent)):
            return omission
        # Each block of a dense chain would show a pruned contract. Of a sparse one, only those with a gap do.
        first_with_logs = next((sample for sample in samples if sample.logs), None)
        omissions = await asyncio.gather(
            *(
                self._check_sample(sample, sample is first_with_logs or self._is_informative(sample))
                for sample in samples
            ),
            *map(checks.check_width, samples[::-1], (0, EDGE_SPACINGS)),
            checks.check_filter(epoch, is_suspect=True),
            checks.check_head_scan(largest),
        )
        logs = LogBatch.concatenate([sample.logs for sample in (*samples, recent)])
        prefix = range(blocks.start, int(logs.block_number.min(initial=blocks.stop)))
        pruned = (entry for entry in omissions[::-1] if entry is not None and not entry.workaround)
        if omission := (
            next(pruned, None)
            or await find_pruning(reader, samples, blocks, prefix)
            or next(filter(None, omissions), None)
            or await self._check_declared_contracts(blocks[: max(width, REGION_BLOCK_COUNT)])
        ):
            return omission
        search = HiddenBlockSearch(
            reader, self._window_filter, blocks, samples, HISTORY_CALL_COUNT, self._addresses
        )
        async with contextlib.aclosing(search.find_suspects(self._lost_blocks)) as suspects:
            async for headers in suspects:
                last_block = max(sampled.header.number for sampled in headers)
                sample = Sample(range(blocks.start, last_block + 1)[-width:], LogBatch.empty(), [])
                for sampled in headers:
                    await sample.add_block(reader, sampled)
                if omission := await find_pruning(
                    reader, [sample], blocks, prefix
                ) or await checks.check_filter(sample, is_suspect=True):
                    return omission
                logs = LogBatch.concatenate([logs, sample.logs])
        if logs := LogBatch.concatenate([logs, search.logs]):
            lowest = build_reference_log(logs, int(logs.block_number.argmin()))
            reader.client.report(lowest_reference_log=lowest, lowest_log_block=lowest.block_number)
        self._history.lacks_logs = not logs and self._previous.lowest_reference_log is None
        return await self._check_last_log(logs)

    async def _check_declared_contracts(self, blocks: range) -> Omission | None:
        """Windows with an address condition show nothing about the contracts that they do not list."""
        if (listed := self._window_filter.addresses) is None:
            return None
        declared = {address for source in self._client.sources for address in source.addresses}
        return await find_pruned_contract(self.reader, declared - set(map(bytes, listed)), blocks)

    @property
    def _window_filter(self) -> LogFilter:
        if self._client.limits.requires_address and self._addresses:
            return LogFilter(None, pack_addresses(self._addresses[: self._client.limits.max_addresses]))
        return UNFILTERED

    async def _read_epoch_block(self) -> Sample:
        """Read the block that is most likely to have system logs. Return its logs if it may have some."""
        number, logs = choose_epoch_block(self._blocks), LogBatch.empty()
        for sampled in await self.reader.read_headers([number]):
            logs = await self.reader.read_by_hash(number, sampled.header.hash)
            if BlockReading(sampled.header, logs, is_whole=True).has_exact_bloom:
                logs = LogBatch.empty()  # System logs are in no bloom.
        return Sample(self._blocks[max(0, number - 1 - self._blocks.start) :][:3], logs, [])

    def _is_informative(self, sample: Sample) -> bool:
        has_gap = self.reader.has_consecutive_indexes and find_gapped_blocks(
            sample.logs, sample.logs.log_index
        )
        return (
            bool(has_gap)
            or not sample.logs
            or not (sample.is_sparse or sample.blocks.stop == self._blocks.stop)
        )

    async def _check_sample(self, sample: Sample, reads_block: bool) -> Omission | None:
        """Test the task's filter on `sample`, and again if one of its blocks has further logs."""
        window = Sample(sample.blocks, sample.logs, [])
        reads = [sample.add_random_block(self.reader)] if reads_block else []
        if sample.blocks.stop == self._blocks.stop:
            reads.append(sample.add_logs_by_hash(self.reader))
        omission, _ = await asyncio.gather(self._checks.check_filter(window), asyncio.gather(*reads))
        if omission is None and (missing := find_missing_logs(sample.logs, window.logs)):
            logs = sample.logs.take(np.isin(sample.logs.block_number, missing.block_number))
            return await self._checks.check_filter(
                Sample(sample.blocks, unite_logs(missing, logs), []), is_suspect=True
            )
        return omission
