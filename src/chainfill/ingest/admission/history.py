"""The probe that an endpoint passes before it serves ranges: its findings, then samples of its history."""

import asyncio
import logging
import math
import random
import statistics
from collections.abc import Sequence
from functools import reduce
from itertools import chain, islice
from operator import and_, or_

from chainfill.ingest.admission.evidence import Defect, Reading
from chainfill.ingest.admission.gap_search import MAX_SPARSE_SHARE, SHORT_HISTORY_BLOCK_COUNT, search_gaps
from chainfill.ingest.admission.log_index import UnindexedBlock, search_index_end
from chainfill.ingest.admission.missing_history import (
    find_first_header,
    find_missing_history,
    get_vouched_block,
)
from chainfill.ingest.admission.reader import Window, WitnessReader
from chainfill.ingest.admission.reexamination import examine_contradiction, has_expired, replace_block_reads
from chainfill.ingest.admission.witnesses import (
    GAP_SPACINGS,
    MIN_WITNESS_BLOCK_COUNT,
    SURPRISING_GAP_SPACINGS,
    Query,
    choose_epoch_block,
    list_log_blocks,
    sample_positions,
    spread_windows,
    unite_logs,
)
from chainfill.ingest.admission.workarounds import RECENT_BLOCK_COUNT, check_shape, serves_known_log
from chainfill.ingest.blocks.other_log_hashes import is_log_of_header
from chainfill.ingest.blocks.receipts_reader import get_profile
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import PAUSE_MESSAGE, EndpointClient
from chainfill.rpc.endpoints.findings import AdmissionReport, Finding, HistoryReport, ReferenceLog
from chainfill.rpc.endpoints.observations import AbandonedLog, HighestLog, LowestLog
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import UNFILTERED, LogFilter
from chainfill.rpc.reference_logs import build_reference_log

logger = logging.getLogger(__name__)

RECENT_WINDOW_WIDTHS = (8, 256, 8_192)
MIN_RECENT_LOG_COUNT = 4
WINDOW_COUNT = 5
WINDOW_GROWTH = 16
MAX_WIDENED_WINDOW_WIDTH = 256
MAX_TILE_COUNT = 64
"""A sparse history that takes at most this many windows is read whole."""
EMPTY_WINDOW_HEADER_COUNT = 4
OLD_LOG_COUNT = 12
"""The oldest headers that are compared with their logs should have this many of them."""
MAX_OLD_HEADER_COUNT = 256
MAX_PREFIX_HEADER_COUNT = 16_384
RANDOM_PREFIX_HEADER_COUNT = 32
MAX_OWN_SPACING = 64
"""A source with rarer events would need too many headers below its first one."""
NEWEST_BLOCK_DISTANCES = range(2, 34)


async def admit_endpoint(
    client: EndpointClient, blocks: range, due_findings: Sequence[Finding], log_filter: LogFilter
) -> AdmissionReport:
    """`blocks` are the finalized ones from the lowest that a task needs. Raises `RpcError`."""
    with WitnessReader(client, log_filter, is_awaited=False) as reader:
        report = AdmissionReport(examined_contradiction=reader.admission.contradiction, epoch=reader.epoch)
        if report.examined_contradiction is not None:
            report.finding = await examine_contradiction(reader, report.examined_contradiction)
            report.doubtful_blocks = (0, report.finding.history_start - 1)
        elif expired := [item for item in due_findings if await has_expired(reader, item, blocks.start)]:
            report.expired_findings = tuple(expired)
        elif replacement := await _replace_finding(reader, due_findings):
            report.expired_findings, report.finding = replacement[:1], replacement[1]
        else:
            probe = _HistoryProbe(reader, blocks)
            report.finding, report.history = await probe.find_fault(), probe.history
            probe.history.has_block_receipts = reader.has_block_receipts
            probe.history.has_exact_blooms = reader.has_exact_blooms
            report.lacks_timestamps = probe.lacks_timestamps
    if client.has_skipped_calls:
        raise client.build_error(PAUSE_MESSAGE)
    if (finding := report.finding) is not None and finding.history_start:
        logger.warning("%s lacks history: %s", client.endpoint.label, finding.reason)
    return report


async def _replace_finding(
    reader: WitnessReader, findings: Sequence[Finding]
) -> tuple[Finding, Finding] | None:
    """Return the first of `findings` that has a cheaper workaround by now, and the finding with that one."""
    for finding in findings:
        if replacement := await replace_block_reads(reader, finding):
            return finding, replacement
    return None


def _choose_old_windows(blocks: range, width: int) -> list[range]:
    """The oldest blocks are pruned first, but may have few of the contracts."""
    oldest, others = blocks[: len(blocks) // 4], blocks[len(blocks) // 4 :]
    windows = spread_windows(oldest, width, 3)[:2]
    windows += spread_windows(others, width, WINDOW_COUNT - 1)[1:-1] or [others]
    return [window for window in windows if window]


def _is_sparse(windows: list[Window], block_count: int) -> bool:
    """Tell whether the searches of headers need all logs of a history of `block_count` blocks."""
    log_block_count = sum(len(list_log_blocks(window.logs)) for window in windows if window.logs)
    if block_count > SHORT_HISTORY_BLOCK_COUNT:
        return log_block_count < MIN_WITNESS_BLOCK_COUNT
    return log_block_count < MAX_SPARSE_SHARE * sum(len(window.blocks) for window in windows)


class _HistoryProbe:
    def __init__(self, reader: WitnessReader, blocks: range) -> None:
        limits = reader.client.limits
        self.history = HistoryReport(blocks.start, first_block=limits.admission.workaround.first_block)
        self._reader = reader
        self._blocks = range(max(blocks.start, limits.history_start, self.history.first_block), blocks.stop)
        self._windows: list[Window] = []
        self._logs = LogBatch.empty()
        """Of all `_windows`."""

    @property
    def lacks_timestamps(self) -> bool:
        return any(window.logs and not window.logs.block_timestamp.all() for window in self._windows)

    async def find_fault(self) -> Finding | None:
        reader, history, client = self._reader, self.history, self._reader.client
        admitted_from, lowest = reader.admission.admitted_from, client.limits.lowest_reference_log
        # Pruning would have removed the lowest known log first.
        has_lowest_log = reader.admission.workaround.reads_blocks or await serves_known_log(reader, lowest)
        is_admitted = admitted_from is not None and admitted_from <= history.admitted_from and has_lowest_log
        if not self._blocks:
            history.admitted_through = reader.admission.admitted_through
            return None
        if is_admitted:
            _, first_window = await asyncio.gather(
                self._read_recent_window(), reader.read_window(self._blocks[:1])
            )
            if first_window.logs is not None or self._windows[0].logs is None:
                return None
        *_, first_header = await asyncio.gather(
            self._read_recent_window(),
            get_profile(client),
            find_first_header(
                reader, range(self._blocks.start, max(self._blocks.stop, client.limits.lowest_head))
            ),
        )
        if first_header.starts_chain:
            history.first_block = first_header.number
            self._blocks = range(first_header.number, max(self._blocks.stop, first_header.number + 1))
        elif self._blocks.start < min(first_header.number, get_vouched_block(client)):
            number = min(first_header.number, get_vouched_block(client)) - 1
            return Finding(number, f"it has no header for block {number}", history_start=number + 1)
        history.admitted_through = self._blocks[-1]
        await self._read_windows()
        if lowest is not None and not has_lowest_log:
            client.report(AbandonedLog(lowest))
        if self._logs and not (
            has_lowest_log and lowest and lowest.block_number < self._logs.block_number[0]
        ):
            lowest = build_reference_log(self._logs, 0)
            client.report(LowestLog(lowest))
        readings = await self._read_samples()
        finding = await self._check_evidence(readings) or await self._check_queries(readings)
        if finding is None:
            await self._check_end()
        return finding

    async def _read_recent_window(self) -> None:
        """Measure the density, and find a log for the checks above a gap."""
        reader, logs = self._reader, LogBatch.empty()
        for width in RECENT_WINDOW_WIDTHS:
            window = await reader.read_window(self._blocks[-width:], keeps_end=True)
            if window.logs or not logs:
                self._windows, logs = [window], window.logs or logs
            if window.logs is None or len(logs) >= MIN_RECENT_LOG_COUNT or len(window.blocks) < width:
                break
        self.history.log_density = (len(logs) or 0.5) / len(self._windows[0].blocks)
        highest = build_reference_log(logs, len(logs) - 1) if logs else None
        known = reader.client.limits.highest_reference_log
        if known is not None and (highest is None or highest.block_number < known.block_number):
            # Unless a reorg has removed it, the endpoint now omits that log.
            highest = highest if await self._is_abandoned(known) else known
        self.history.highest_reference_log = highest
        if highest is not None:
            reader.client.report(HighestLog(highest))

    async def _is_abandoned(self, log: ReferenceLog) -> bool:
        headers = await self._reader.read_headers([log.block_number])
        return bool(headers) and not await is_log_of_header(self._reader.client, log, headers[0])

    async def _read_windows(self) -> None:
        reader, [recent] = self._reader, self._windows
        width = reader.get_window_width(self.history.log_density)
        blocks = range(self._blocks.start, max(self._blocks.start, recent.blocks.start))
        windows = await reader.read_windows(_choose_old_windows(blocks, width))
        # The history may be far sparser than the head, and empty windows give no block to verify.
        max_width = min(MAX_WIDENED_WINDOW_WIDTH, reader.get_window_width(0))
        while width < max_width and 2 * sum(
            window.logs is not None and not window.logs for window in windows
        ) > len(windows):
            width = min(WINDOW_GROWTH * width, max_width)
            windows = await reader.read_windows(_choose_old_windows(blocks, width))
        if _is_sparse([*windows, recent], len(blocks)):
            width = reader.get_window_width(self.history.log_density)
            if sum(len(window.blocks) for window in windows) < len(blocks) <= MAX_TILE_COUNT * width:
                windows = await reader.read_windows(spread_windows(blocks, width, MAX_TILE_COUNT))
        self._windows = [*windows, recent]
        self._logs = LogBatch.concatenate([window.logs or LogBatch.empty() for window in self._windows])
        densities = [len(window.logs or ()) / len(window.blocks) for window in self._windows]
        self.history.median_log_density = statistics.median_high(densities)
        self.history.positions = sample_positions(self._logs)

    async def _read_samples(self) -> list[Reading]:
        """Verify a block of each window, and those whose headers show more than the windows do."""
        reader, logs, widest = self._reader, self._logs, self._reader.widest_filter
        choices = [
            random.sample(list_log_blocks(window.logs), 1)
            if window.logs
            else window.blocks[-EMPTY_WINDOW_HEADER_COUNT:]
            for window in self._windows
        ]
        if logs:  # Whatever lies below the last log that is served should be complete.
            choices[-1:] = [*choices[-1:] * (len(choices) < 3), [logs.block_number.item(-1)]]
        epoch_block = choose_epoch_block(self._blocks)
        own_logs = logs.take(reader.source_filter.match(logs))
        _, *suspects = await asyncio.gather(
            reader.read_headers([*chain(*choices), epoch_block]),
            reader.find_suspects(self._choose_old_blocks(), logs, widest),
            reader.find_suspects(self._choose_prefix_blocks(logs, math.inf), logs, widest),
            reader.find_suspects(
                self._choose_prefix_blocks(own_logs, MAX_OWN_SPACING), own_logs, reader.source_filter
            ),
        )
        suspects.append(await search_gaps(reader, self._windows, self._blocks))
        headers: dict[int, BlockHeader] = {header.number: header for header in chain(*suspects)}
        for numbers in choices:
            active = [header for header in await reader.read_headers(numbers) if header.has_transactions]
            headers |= {header.number: header for header in active[-1:]}
        refused_blocks = [window.blocks[-1] for window in self._windows if window.logs is None]
        headers |= {header.number: header for header in await reader.read_headers(refused_blocks)}
        served_blocks = set(list_log_blocks(logs))
        readings = await asyncio.gather(
            reader.read_blocks(
                [header for number, header in headers.items() if number in served_blocks], logs
            ),
            reader.read_blocks([header for number, header in headers.items() if number not in served_blocks]),
            reader.read_blocks(
                await reader.read_headers([epoch_block]), LogBatch.empty(), reads_by_hash=True
            ),
        )
        return sorted(chain(*readings), key=lambda reading: reading.number)

    def _choose_old_blocks(self) -> list[int]:
        """A block that has kept a log is less likely to lack one, so these are chosen blindly."""
        windows = [window for window in self._windows[:-1] or self._windows if window.logs][:2]
        numbers = [number for window in windows for number in window.blocks[:MAX_PREFIX_HEADER_COUNT]]
        log_count = sum(len(window.logs or ()) for window in windows)
        count = math.ceil(OLD_LOG_COUNT * sum(len(window.blocks) for window in windows) / max(1, log_count))
        return random.sample(numbers, min(len(numbers), max(2, count), MAX_OLD_HEADER_COUNT))

    def _choose_prefix_blocks(self, logs: LogBatch, max_spacing: float) -> list[int]:
        """Return blocks below the first of `logs`: as many as would have a log, if those were only hidden."""
        log_blocks = list_log_blocks(logs)
        first_block = min(log_blocks, default=self._blocks.stop)
        lower = [range(item.blocks.start, min(item.blocks.stop, first_block)) for item in self._windows]
        lower_count = sum(map(len, lower))
        upper_count = sum(len(window.blocks) for window in self._windows) - lower_count
        spacing = upper_count / len(log_blocks) if log_blocks else RECENT_BLOCK_COUNT / GAP_SPACINGS
        if max_spacing < math.inf and not (
            spacing <= max_spacing and lower_count > SURPRISING_GAP_SPACINGS * spacing
        ):
            return []
        if 1 < len(log_blocks) < MIN_WITNESS_BLOCK_COUNT:  # So few may well understate it.
            spacing *= len(log_blocks) / (len(log_blocks) - math.sqrt(len(log_blocks) - 1))
        count = min(math.ceil(GAP_SPACINGS * spacing), MAX_PREFIX_HEADER_COUNT)
        prefix = range(self._blocks.start, first_block)
        # Older blocks may be far sparser.
        min_count = RANDOM_PREFIX_HEADER_COUNT * (max_spacing == math.inf and len(prefix) > count)
        numbers = list(islice(chain(*map(reversed, reversed(lower))), count if log_blocks else 0))
        return [
            *dict.fromkeys(
                [*numbers, *random.sample(prefix, min(len(prefix), max(count - len(numbers), min_count)))]
            )
        ]

    async def _check_evidence(self, readings: list[Reading]) -> Finding | None:
        reader, head = self._reader, self._reader.client.limits.lowest_head
        readings = [
            item for item in readings if item.block.header.has_transactions or Defect.NO_LOGS in item.defects
        ]
        if readings and reduce(and_, (reading.defects for reading in readings)):
            # A node may keep only the blocks that are not finalized yet.
            numbers = [
                head - distance
                for distance in NEWEST_BLOCK_DISTANCES
                if head - distance > readings[-1].number
            ]
            for part in numbers[:2], numbers:
                if active := [
                    header for header in await reader.read_headers(part) if header.has_transactions
                ]:
                    readings += await reader.read_blocks(active[:1])
                    break
        if any(reading.logs for reading in readings):
            self.history.usual_defects = int(reduce(and_, (reading.defects for reading in readings)))
        for defect in reduce(or_, (reading.defects for reading in readings), Defect(0)) & ~Defect(
            self.history.usual_defects
        ):
            # Above the last sound block, the endpoint may only be syncing.
            last_block = max((item.number for item in readings if defect not in item.defects), default=head)
            affected = [item for item in readings if defect in item.defects and item.number < last_block]
            if any(
                defect in item.defects and item.number > last_block and not item.logs for item in readings
            ):
                self._limit_admitted_blocks(last_block)
            elif all(item.number <= last_block for item in readings if defect in item.defects):
                last_block = max(last_block, self._blocks[-1])
            for reading in sorted(affected, key=lambda item: not reader.may_match(item))[:2]:
                middle = (reading.number + last_block) // 2
                blocks, control_blocks = range(self._blocks.start, middle + 1), range(last_block, middle, -1)
                if finding := await find_missing_history(reader, reading, defect, blocks, control_blocks):
                    return finding
        return None

    async def _check_queries(self, readings: list[Reading]) -> Finding | None:
        """Test the task's filter on each window, and on each block that has logs beyond the windows'."""
        reader, limits = self._reader, self._reader.client.limits
        log_filter = reader.log_filter.apply_workaround(limits.admission.workaround).partition(limits)[0]
        if log_filter.addresses is None and limits.requires_address:
            return None
        witnesses = unite_logs(self._logs, *(reading.logs for reading in readings))
        tests = [(window.blocks, witnesses) for window in self._windows if window.logs]
        for reading in readings:
            if missing := reader.find_missing_logs(reading.logs, self._logs):
                blocks = range(max(self._blocks.start, reading.number - 1), reading.number + 2)
                blocks = limits.admission.workaround.clip_range(blocks[: limits.max_range], reading.number)
                tests.append((range(blocks.start, min(blocks.stop, self._blocks.stop)) or blocks, missing))
        queries = [(Query(log_filter, blocks), logs) for blocks, logs in tests]
        results = await asyncio.gather(
            *(check_shape(reader, query, query.shape, logs) for query, logs in queries)
        )
        return next((result for result in results if isinstance(result, Finding)), None)

    async def _check_end(self) -> None:
        """Only the tasks above `admitted_through` search all their blocks for the end of the log index."""
        last_log_block = int(self._logs.block_number.max(initial=self._blocks.start - 1))
        if len(blocks := range(last_log_block + 1, self._blocks.stop)) > RECENT_BLOCK_COUNT:
            self._reader.usual_defects = Defect(self.history.usual_defects)
            result = await search_index_end(self._reader, Query(UNFILTERED, blocks), (0, RECENT_BLOCK_COUNT))
            if isinstance(result, UnindexedBlock):
                self._limit_admitted_blocks(last_log_block)
            elif result is not None:
                self.history.highest_reference_log = result

    def _limit_admitted_blocks(self, last_block: int) -> None:
        self.history.admitted_through = max(0, min(last_block, self.history.admitted_through or 0))
