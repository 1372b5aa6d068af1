"""Audits the whole history of an endpoint before the pool lets it serve logs."""

import asyncio
import contextlib
import logging
import math
import random
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from chainfill.ingest.audit.bloom_search import (
    MAX_HEADER_COUNT,
    find_unexplained_blooms,
    is_sparse,
    plan_bloom_searches,
)
from chainfill.ingest.audit.comparison import (
    Sample,
    check_head_scan,
    check_query_shape,
    read_checked_window,
    read_sample,
)
from chainfill.ingest.audit.diagnosis import bisect_boundary, diagnose_omission
from chainfill.ingest.audit.reader import CONFIRMATION_COUNT, REGION_BLOCK_COUNT, AuditReader, SampledHeader
from chainfill.ingest.audit.sampling import EDGE_SPACINGS, Query, divide_blocks, draw_window
from chainfill.ingest.audit.verdicts import (
    MIN_INCOMPLETE_COUNT,
    Verdict,
    find_missing_logs,
    find_pruned_block,
)
from chainfill.model.logs import LogBatch
from chainfill.rpc.calls import Call
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.endpoints.audit_findings import (
    AuditReport,
    HistoryReport,
    Omission,
    ReferenceLog,
    Workaround,
)
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import ZERO_HASH
from chainfill.rpc.log_filter import UNFILTERED, LogFilter
from chainfill.rpc.parser.values import parse_quantity
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log, has_reference_log
from chainfill.rpc.validation import MIN_HIDDEN_CAP

logger = logging.getLogger(__name__)

STRATUM_COUNT = 4
RECENT_WINDOW_WIDTHS = (8, 256, 8_192)
MIN_RECENT_LOG_COUNT = 4
EMPTY_BLOCK_COUNT = 4
NARROW_WINDOW_COUNT = 2
NARROW_WINDOW_WIDTH = 64
PREFIX_HEADER_COUNT = 10
SEARCHED_SPACINGS = 30
MAX_SEARCHED_HEADER_COUNT = 10_000
STATELESS_SPACINGS = 7
SPACING_ERROR_LOG_COUNT = 4
MAX_STATELESS_HEADER_COUNT = 4_096
BISECTION_STEPS = 12


async def audit_history(
    client: EndpointClient,
    blocks: range,
    addresses: Sequence[bytes],
    log_filter: LogFilter,
    has_all_addresses: bool = False,
) -> AuditReport:
    """`blocks` are the finalized ones that the sources need, and `addresses` some or all of their contracts.

    Raises `RpcError`.
    """
    audit = _HistoryAudit(client, blocks, addresses, log_filter, has_all_addresses)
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
        has_all_addresses: bool,
    ) -> None:
        self._has_all_addresses = has_all_addresses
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
        self._lost_block: int | None = None
        self._recent_state_root: str | None = None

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
                history.history_start = await self._find_history_start(omission)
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
        self._recent_state_root = headers[-1].header.state_root if headers else None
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
        self._lost_block = None if await self._has_log(lowest) else lowest.block_number
        return self._lost_block is None

    async def _is_cured(self, omission: Omission) -> bool:
        if omission.block_number not in self._blocks and omission.log is None:
            return True
        if (log := omission.log) is not None:
            # The log may be omitted only if the query has other topics too.
            wider = LogFilter(None, build_reference_filter(log).addresses)
            return await self._has_log(log) and await self._has_log(log, wider)
        headers = await self.reader.read_headers([omission.block_number])
        verdicts = [await self.reader.judge_repeatedly(sampled, LogBatch.empty()) for sampled in headers]
        return Verdict.COMPLETE in verdicts or Verdict.UNKNOWN in verdicts

    async def _has_log(self, log: ReferenceLog, log_filter: LogFilter | None = None) -> bool:
        # A pruned node may still add the logs of a range's first block.
        blocks = range(
            log.block_number - (log.block_number > self._blocks.start),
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
        reader, width = self.reader, self.reader.get_window_width(self._log_density)
        strata = divide_blocks(self._blocks, STRATUM_COUNT)
        windows = [strata[0][: max(1, int(min(width, len(strata[0]))))]]
        windows += [draw_window(stratum, width) for stratum in strata[1:]]
        samples = await asyncio.gather(*map(self._read_sample, windows, strata))
        largest = max((*samples, recent), key=lambda sample: len(sample.logs))
        if omission := await self._check_scan_cap(largest):
            return omission
        lowest_block = min(
            (int(sample.logs.block_number.min()) for sample in (*samples, recent) if sample.logs),
            default=self._blocks.stop,
        )
        prefix, *omissions = await asyncio.gather(
            self._read_prefix(range(max(1, self._blocks.start), lowest_block), samples),
            *map(self._check_filter, samples),
            *map(self._check_width, samples[-NARROW_WINDOW_COUNT:]),
        )
        assert isinstance(prefix, Sample)
        samples = [prefix, *samples, recent]
        pruned = (entry for entry in omissions[::-1] if isinstance(entry, Omission) and not entry.workaround)
        if omission := next(pruned, None) or await self._find_pruning(samples, lowest_block):
            return omission
        for omission in (*omissions, await self._check_filter(prefix)):  # type: ignore[assignment]
            if omission is not None:
                return omission
        if omission := await self._search_strata(strata, samples[1:-1], lowest_block):
            return omission
        if omission := await check_head_scan(reader, largest):
            return omission
        if logs := LogBatch.concatenate([sample.logs for sample in samples]):
            lowest = build_reference_log(logs, int(logs.block_number.argmin()))
            reader.client.report(lowest_reference_log=lowest, lowest_log_block=lowest.block_number)
        return None

    async def _search_strata(
        self, strata: list[range], samples: list[Sample], lowest_log_block: int
    ) -> Omission | None:
        """Compare blooms with logs in each stratum whose sample lacks the contracts of the others."""
        blooms = [
            reading.header.logs_bloom for sample in samples for _, reading in sample.readings if reading.logs
        ]
        lacks_blooms = bool(blooms) and not any(blooms)
        if lacks_blooms or not any(map(is_sparse, samples)):
            return None
        width = max(len(sample.blocks) for sample in samples)
        blocks, logs = await self.reader.read_window(UNFILTERED, self._blocks[-width:], keeps_end=True)
        newest = Sample(range(0), LogBatch.empty(), []) if logs is None else Sample(blocks, logs, [])
        for search in plan_bloom_searches(strata, [*samples, newest]):
            if search.blocks.stop <= lowest_log_block:
                continue  # `_read_prefix` has searched these blocks.
            for sampled in await find_unexplained_blooms(self.reader, search):
                number = sampled.header.number
                block = Sample(range(number, number + 1), LogBatch.empty(), [])
                await block.add_block(self.reader, sampled)
                if omission := await self._find_pruning([block], 0) or await self._check_filter(block):
                    return omission
        return None

    async def _read_sample(self, blocks: range, bounds: range = range(0)) -> Sample:
        sample = await read_sample(self.reader, UNFILTERED, blocks, self._log_density, bounds)
        # Pruning removes the oldest blocks first.
        await sample.add_random_block(self.reader, EMPTY_BLOCK_COUNT * (blocks.start == self._blocks.start))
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

    async def _check_width(self, sample: Sample) -> Omission | None:
        """Read a few blocks between the logs of a wide window, where no hidden cap would cut it."""
        blocks = sample.logs.block_number
        # A widened sample also has the logs of its first window, which may lie outside of `sample.blocks`.
        blocks = blocks[(blocks > sample.blocks.start) & (blocks < sample.blocks.stop)]
        inner = range(blocks.min() + 1, blocks.max()) if len(blocks) else range(0)
        if len(inner) <= NARROW_WINDOW_WIDTH or self._previous.audit.workaround.reads_blocks:
            return None
        window = draw_window(inner, NARROW_WINDOW_WIDTH)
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

    async def _read_prefix(self, blocks: range, samples: list[Sample]) -> Sample:
        """Read the first of `blocks`, in which no log has shown, and one with a transaction."""
        sample = Sample(blocks, LogBatch.empty(), [])
        headers = await self.reader.read_headers(sorted({*blocks[:1], *blocks[-1:]}))
        if not headers:
            return sample
        candidates = [sampled for sampled in headers[:1] if sampled.header.logs_bloom is not None]
        if not candidates and self._lost_block is not None and self._lost_block in blocks:
            candidates = await self.reader.read_headers([self._lost_block])
        if not candidates and headers[0].header.state_root != headers[-1].header.state_root:
            candidates = await self._find_state_change(headers[0], headers[-1])
        is_idle = headers[0].header.state_root == headers[-1].header.state_root != self._recent_state_root
        if not (candidates or is_idle) and len(blocks) > REGION_BLOCK_COUNT:
            is_idle = await self._are_contracts_undeployed(blocks[-1])
        if not (candidates or is_idle):
            candidates = await self._search_below_logs(blocks)
        if not (candidates or is_idle):
            # Near the start block, the blocks below it may be all that is missing.
            stops = [
                min(other.blocks.stop, blocks.stop)
                for other in samples
                if other is samples[0] or not other.logs
            ]
            inner = range(blocks.start + 1, max(stops))
            is_surprising = len(inner) > max(PREFIX_HEADER_COUNT, EDGE_SPACINGS / self._log_density)
            numbers = (
                random.sample(inner, PREFIX_HEADER_COUNT) if is_surprising else inner[:PREFIX_HEADER_COUNT]
            )
            drawn = await self.reader.read_headers(numbers)
            candidates = [sampled for sampled in (headers[0], *drawn) if sampled.header.has_transactions]
            candidates.sort(key=lambda sampled: sampled.header.logs_bloom is None)
        if not (candidates or is_idle):
            candidates = await self._search_blooms(_choose_stateless_blocks(blocks, samples))
        for sampled in {entry.header.number: entry for entry in (headers[0], *candidates[:1])}.values():
            await sample.add_block(self.reader, sampled)
        if sample.logs:
            last_block = int(sample.logs.block_number.max())
            sample.blocks = range(blocks.start, last_block + 1)[
                -int(self.reader.get_window_width(self._log_density)) :
            ]
        return sample

    async def _search_below_logs(self, blocks: range) -> list[SampledHeader]:
        """Read many headers, but only if a contract was deployed long before the chain's lowest log."""
        spacing = math.ceil(1 / self._log_density)
        if not (earlier := blocks[: -EDGE_SPACINGS * spacing]):
            return []
        deployments = await self._read_deployments(self._addresses, earlier[-1])
        deployed = [address for address, has_code in deployments.items() if has_code]
        if all((await self._read_deployments(deployed[:1], blocks.start)).values()):
            return []
        return await self._search_blooms(
            blocks[-min(SEARCHED_SPACINGS * spacing, MAX_SEARCHED_HEADER_COUNT) :]
        )

    async def _search_blooms(self, blocks: range) -> list[SampledHeader]:
        """Return some headers with a bloom, from the highest of `blocks` down."""
        for start in range(0, len(blocks), REGION_BLOCK_COUNT):
            headers = await self.reader.read_headers(blocks[::-1][start : start + REGION_BLOCK_COUNT])
            if candidates := [sampled for sampled in headers if sampled.header.logs_bloom]:
                return candidates
        return []

    async def _read_deployments(self, addresses: Sequence[bytes], block_number: int) -> dict[bytes, bool]:
        """Return whether each address has code, as far as the endpoint tells."""
        calls = [Call("eth_getCode", (f"0x{address.hex()}", hex(block_number))) for address in addresses]
        results = zip(addresses, await self._client.call(calls, is_conclusive), strict=True)
        return {address: result.value != "0x" for address, result in results if result.value}

    async def _are_contracts_undeployed(self, block_number: int) -> bool:
        """Whether the state at `block_number`, just below a log, rules out earlier logs of any source."""
        if not (self._has_all_addresses and self._addresses):
            return False
        deployments = await self._read_deployments(self._addresses, block_number)
        if any(deployments.get(address, True) for address in self._addresses):
            return False
        # Some nodes serve pruned state as zeros, so a sender of the next block must have a balance.
        [block] = await self._client.call(
            [Call("eth_getBlockByNumber", (hex(block_number + 1), True))], is_conclusive
        )
        try:
            call = Call("eth_getBalance", (block.value["transactions"][-1]["from"], hex(block_number)))
            [balance] = await self._client.call([call], is_conclusive)
            return parse_quantity(balance.value) > 0
        except (LookupError, TypeError, ValueError):
            return False

    async def _find_state_change(self, lower: SampledHeader, upper: SampledHeader) -> list[SampledHeader]:
        """Bisect for the first block with a transaction, if idle blocks keep their state root."""
        number = lower.header.number + 1
        while (
            number < upper.header.number and not upper.header.has_transactions | lower.header.has_transactions
        ):
            if not (headers := await self.reader.read_headers([number])):
                return []
            if headers[0].header.state_root == lower.header.state_root:
                lower = headers[0]
            else:
                upper = headers[0]
            number = (lower.header.number + upper.header.number + 1) // 2
        return [sampled for sampled in (lower, upper) if sampled.header.has_transactions]

    async def _find_pruning(self, samples: list[Sample], lowest_log_block: int) -> Omission | None:
        """Look closer at the lowest block that is not in order."""
        for sampled, reading in (entry for sample in samples for entry in sample.readings):
            number, verdict = sampled.header.number, self.reader.judge_block(reading)
            if verdict is Verdict.LACKS_RECEIPTS and not self._client.has_served_receipts:
                continue
            if verdict not in (Verdict.COMPLETE, Verdict.UNKNOWN):
                verdict = await self.reader.judge_repeatedly(sampled, reading.logs)
            if verdict is Verdict.LACKS_RECEIPTS and number < lowest_log_block and not reading.logs:
                return Omission(number, f"it has neither logs nor receipts for block {number}")
            if verdict not in (Verdict.COMPLETE, Verdict.UNKNOWN) and (
                omission := await self.reader.search_region(number, self._blocks)
            ):
                return omission
            if (
                verdict is Verdict.INCOMPLETE
                and number < lowest_log_block
                and await self._is_prefix_pruned(number)
            ):
                return Omission(
                    number, f"the bloom of block {number} and earlier ones show logs that it does not serve"
                )
        return None

    async def _is_prefix_pruned(self, incomplete_block: int) -> bool:
        """Judge the next lower blocks with a bloom, of which a sparse chain has too few in one region."""
        blocks = range(self._blocks.start, incomplete_block)[-MAX_STATELESS_HEADER_COUNT:]
        verdicts = [(incomplete_block, Verdict.INCOMPLETE)]
        while len(verdicts) < MIN_INCOMPLETE_COUNT and (headers := await self._search_blooms(blocks)):
            for sampled in headers[:MIN_INCOMPLETE_COUNT]:
                verdicts.append(
                    (sampled.header.number, await self.reader.judge_repeatedly(sampled, LogBatch.empty()))
                )
            blocks = range(blocks.start, verdicts[-1][0])
        return find_pruned_block(verdicts) is not None

    async def _find_history_start(self, omission: Omission) -> int:
        """Return a block from which the endpoint has shown its logs. The next audit starts there."""
        if self._history.history_start > omission.block_number:
            return self._history.history_start
        lower = omission.block_number
        history_start = upper = self._blocks.stop
        for _ in range(BISECTION_STEPS):
            if (middle := (lower + upper) // 2) == lower:
                break
            sample = await self._read_sample(
                range(middle, history_start)[
                    : max(
                        1,
                        int(
                            min(
                                self.reader.get_window_width(self._log_density),
                                2 * EDGE_SPACINGS / self._log_density,
                            )
                        ),
                    )
                ]
            )
            verdicts = {self.reader.judge_block(reading) for _, reading in sample.readings}
            if sample.logs and verdicts <= {Verdict.COMPLETE}:
                upper, history_start = middle, int(sample.logs.block_number.min())
            else:
                lower = middle
        return history_start


def _choose_stateless_blocks(blocks: range, samples: list[Sample]) -> range:
    """Return enough of `blocks` to hold a log if they are pruned, unless those are too many.

    Without state, only headers tell a chain that was idle from one that is pruned.
    """
    sampled_count = sum(
        len(range(max(blocks.stop, sample.blocks.start), sample.blocks.stop)) for sample in samples
    )
    log_block_count = sum(len(np.unique(sample.logs.block_number)) for sample in samples)
    spacing = sampled_count / log_block_count if log_block_count else math.inf
    count = min(len(blocks), STATELESS_SPACINGS * spacing)
    # Under a range cap the samples have few logs, so the true spacing may be much shorter.
    min_spacing = sampled_count / (log_block_count + SPACING_ERROR_LOG_COUNT)
    if log_block_count and STATELESS_SPACINGS * min_spacing <= MAX_STATELESS_HEADER_COUNT:
        count = min(count, MAX_STATELESS_HEADER_COUNT)
    if (
        MAX_HEADER_COUNT < len(blocks) < EDGE_SPACINGS * spacing
        or not 2 * PREFIX_HEADER_COUNT < count <= MAX_STATELESS_HEADER_COUNT
    ):
        return range(0)
    edge = blocks[-math.ceil(count) :]
    # Blocks that no window has covered may have logs that the endpoint serves.
    return edge if any(edge.start in sample.blocks for sample in samples) else blocks[: len(edge)]
