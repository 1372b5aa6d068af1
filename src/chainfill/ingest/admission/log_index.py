"""Finds blocks at the end of a task that an endpoint has finalized, but has not added to its log index.

Above the highest known log, a range proof checks only headers. An index grows in block order, so the blocks
below its highest log are complete, and those above it are compared with their receipts.
"""

import contextlib
from functools import reduce
from operator import and_
from typing import NamedTuple

from chainfill.ingest.admission.evidence import Defect, Reading, may_have_events
from chainfill.ingest.admission.missing_history import get_vouched_block
from chainfill.ingest.admission.reader import LATER_BLOCK_COUNT, REPEAT_COUNT, WitnessReader
from chainfill.ingest.admission.witnesses import Query, select_block
from chainfill.ingest.admission.workarounds import RECENT_BLOCK_COUNT
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import UNFILTERED
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log
from chainfill.rpc.validation import MIN_HIDDEN_CAP

MAX_LAG_SECONDS = 60.0
"""An index that lacks known logs for longer counts as faulty."""
FIRST_STEP = 8
MAX_STEP = 256
NEW_TASK_DEPTH = 64
MAX_WINDOW_COUNT = 64


class UnindexedBlock(NamedTuple):
    number: int
    witnesses: LogBatch | None = None
    """Without them, only the header suggests logs, or it can't be read."""


IndexResult = UnindexedBlock | ReferenceLog | None
"""A backend that serves the `ReferenceLog` has all logs of the query. None if no block has shown a log."""


async def search_index_end(
    reader: WitnessReader, query: Query, depths: tuple[int, int], served: LogBatch | None = None
) -> IndexResult:
    """Read down to the highest log of the index, over `depths` blocks at the two ends of `query`.

    `served` are the sorted logs that a task has fetched. Without them, they are requested.
    """
    search, (lower_depth, upper_depth) = _IndexSearch(reader, query, served), depths
    if result := await search.check_blocks(query.blocks[-upper_depth:]):
        return result
    if not (lower_depth and (blocks := query.blocks[:-upper_depth])):
        return None
    if served is None and len(blocks) > lower_depth:
        blocks = range(await _find_last_log_block(reader, blocks), blocks.stop)
    return await search.check_blocks(blocks[:lower_depth])


async def _find_last_log_block(reader: WitnessReader, blocks: range) -> int:
    """Return the first of `blocks` if the last windows have no log."""
    for _ in range(MAX_WINDOW_COUNT):
        window = await reader.read_window(blocks, keeps_end=True)
        if window.logs:
            return window.logs.block_number.item(-1)
        if window.logs is None or window.blocks.start == blocks.start:
            break
        blocks = range(blocks.start, window.blocks.start)
    return blocks.start


def choose_depths(blocks: range, follows_log: bool, limits: EndpointLimits) -> tuple[int, int]:
    """An index ends near the head, or where the logs stop. Most tasks of a quiet chain have neither."""
    last_admitted = limits.admission.admitted_through
    is_at_start = follows_log or last_admitted + 1 in blocks or 0 < limits.admission.resumed_from in blocks
    is_at_end = (
        min(abs(blocks[-1] - last_admitted), (limits.lowest_head - blocks[-1]) // 4) < RECENT_BLOCK_COUNT
    )
    upper_depth = NEW_TASK_DEPTH if blocks[-1] > last_admitted else FIRST_STEP
    return RECENT_BLOCK_COUNT * is_at_start, RECENT_BLOCK_COUNT if is_at_end else upper_depth


def needs_index_checks(log: ReferenceLog, blocks: range, limits: EndpointLimits) -> bool:
    """Tell whether the gaps of `blocks` should be checked with `log`, at about 0.2 calls a range.

    Deep in the admitted history only a log from the end of the task or above it is worth that.
    """
    is_recent = blocks[-1] > min(limits.admission.admitted_through, limits.lowest_head) - RECENT_BLOCK_COUNT
    return is_recent or log.block_number >= blocks.stop - FIRST_STEP


class _IndexSearch:
    def __init__(self, reader: WitnessReader, query: Query, served: LogBatch | None) -> None:
        self._reader = reader
        self._query = query
        self._served = served
        self._has_controls = False
        self._has_final_blooms = False
        """A later block has no bloom because it has no logs, so the lower ones have all their bits."""

    async def check_blocks(self, blocks: range) -> IndexResult:
        step = FIRST_STEP
        while blocks:
            if result := await self._check_step(blocks[-step:]):
                return result
            blocks, step = blocks[:-step], min(2 * step, MAX_STEP)
        return None

    async def _check_step(self, blocks: range) -> IndexResult:
        reader = self._reader
        width = reader.get_window_width(reader.admission.log_density)
        known = await reader.read_any_logs(blocks[-width:], keeps_end=True)
        blocks = range(int(known.block_number.max(initial=blocks.start)), blocks.stop)
        indexed_log = build_reference_log(known, len(known) - 1) if known else None
        headers, absent = await self._read_headers(blocks)
        if absent and not await self._lacks_only_header(absent, known):
            if (indexed_log := await reader.find_later_log(absent[-1])) is None:
                with contextlib.suppress(RpcError):  # It tells the pool how far the head has fallen.
                    await reader.client.get_tagged_header("latest")
                return UnindexedBlock(absent[-1])
            if self._served is None:
                return indexed_log
        # The window may be too narrow, refused or always empty, so any block with logs is tested too.
        active = [header for header in headers if header.logs_bloom and header.has_transactions][-1:]
        candidates = [
            header for header in headers if self._may_match(header) or (header in active and not known)
        ]
        if candidates and not self._has_controls:
            await self._update_usual_defects()
        for reading in reversed(await reader.read_blocks(candidates, known)):
            if result := await self._check_reading(reading, known):
                return result
        return indexed_log

    async def _lacks_only_header(self, absent: list[int], known: LogBatch) -> bool:
        """Tell whether `absent` is one admitted block, which has indexed logs and no more in its receipts."""
        reader, logs = self._reader, select_block(known, absent[-1])
        if len(absent) > 1 or not logs or absent[-1] > reader.admission.admitted_through:
            return False
        receipt_logs = await reader.read_receipt_logs(bytes(logs.block_hash[0])) or LogBatch.empty()
        own_logs = self._query.select_logs(receipt_logs)
        served = logs if self._served is None else self._served
        return not reader.find_missing_logs(own_logs, served)

    def _may_match(self, header: BlockHeader) -> bool:
        is_final = header.logs_bloom is None and self._has_final_blooms
        return not is_final and may_have_events(header, self._query.log_filter)

    async def _read_headers(self, blocks: range) -> tuple[list[BlockHeader], list[int]]:
        """Also return the blocks without a header, unless the chain skips them or they may be pruned."""
        reader, limits = self._reader, self._reader.client.limits
        first_block = max(limits.lowest_block, limits.admission.workaround.first_block)
        if get_vouched_block(reader.client) < blocks.stop:
            first_block = max(first_block, limits.admission.admitted_through + 1)
        headers = {header.number: header for header in await reader.read_headers(blocks)}
        while absent := [number for number in blocks if number not in headers and number >= first_block]:
            header_count = len(headers)
            with contextlib.suppress(RpcError):
                resolved = await reader.client.get_headers(absent, raises_if_pruned=False)
                headers |= {header.number: header for header in resolved if header}
            if len(headers) == header_count:
                if (header := await reader.read_known_header(absent[-1])) is None:
                    break
                headers[header.number] = header
        return [headers[number] for number in sorted(headers)], absent

    async def _check_reading(self, reading: Reading, known: LogBatch) -> IndexResult:
        """Return None if the block says nothing about those below it."""
        reader, number = self._reader, reading.number
        if self._is_incomplete(reading):
            if not await self._is_below_end(reading.block.header):
                return UnindexedBlock(number)
            [reading] = await reader.read_blocks([reading.block.header])
        if not reading.logs:
            profile = reader.client.limits.profile
            has_blooms = profile is not None and profile.has_reliable_blooms
            self._has_final_blooms |= (
                has_blooms and reading.block.is_complete and not reading.block.header.logs_bloom
            )
            return None
        own_logs = self._query.select_logs(reading.logs)
        if own_logs and self._served is not None:
            missing = reader.find_missing_logs(own_logs, self._served.slice_blocks(number, number))
            if missing:
                await self._find_unserved_logs(own_logs)  # It shows whether the logs are unreadable.
            missing = reader.find_missing_logs(missing, LogBatch.empty())
        elif missing := reader.find_missing_logs(own_logs or reading.logs, select_block(known, number)):
            missing = await self._find_unserved_logs(own_logs or missing)
        if missing:
            return UnindexedBlock(number, own_logs or reading.logs)
        if self._served is not None and not known and not own_logs:
            return None  # The index may have passed the lower blocks only after the task's responses.
        logs = own_logs or reading.logs
        return build_reference_log(logs, len(logs) - 1)

    async def _update_usual_defects(self) -> None:
        """An endpoint may have stopped serving receipts since its admission."""
        reader, limits = self._reader, self._reader.client.limits
        self._has_controls = True
        logs = filter(None, (limits.lowest_reference_log, limits.highest_reference_log))
        numbers = sorted({log.block_number for log in logs if log.block_number < self._query.blocks.start})
        if readings := await reader.read_blocks(await reader.read_headers(numbers)):
            reader.usual_defects |= reduce(and_, (reading.defects for reading in readings))

    def _is_incomplete(self, reading: Reading) -> bool:
        defects = reading.defects & ~self._reader.usual_defects
        if reading.logs:
            defects &= ~Defect.NO_RECEIPTS  # They may be too large.
        return bool(defects) and Defect.NO_LOGS not in defects

    async def _is_below_end(self, header: BlockHeader) -> bool:
        """Tell whether the endpoint has passed the block, whose defect is then a trait of the chain."""
        reader = self._reader
        if await reader.find_later_log(header.number):
            return True
        blocks = range(header.number + 1, reader.client.limits.lowest_head + 1)
        later = await reader.read_headers(sorted({*blocks[:LATER_BLOCK_COUNT], *blocks[-LATER_BLOCK_COUNT:]}))
        later = [item for item in later if item.has_transactions]
        for other in dict.fromkeys(later[:1] + later[-1:]):
            if await self._has_passed(header, other):
                return True
        return False

    async def _has_passed(self, header: BlockHeader, later_header: BlockHeader) -> bool:
        """Receipts are stored in block order too. Both blocks are read in turn, since backends differ."""
        for _ in range(REPEAT_COUNT):
            [later] = await self._reader.read_blocks([later_header], LogBatch.empty())
            if not later.block.is_complete or self._is_incomplete(later):
                return False
            if not self._is_incomplete((await self._reader.read_blocks([header]))[0]):
                return False  # Another backend has more of it.
        return True

    async def _find_unserved_logs(self, logs: LogBatch) -> LogBatch:
        """Request `logs`, which are of one block, by the task's filter or else by the event of the last."""
        reader, log = self._reader, build_reference_log(logs, len(logs) - 1)
        log_filters = [build_reference_filter(log)]
        if self._query.select_logs(logs) and self._query.log_filter is not UNFILTERED:
            log_filters = [self._query.log_filter, *log_filters]
        for log_filter in log_filters:
            query = Query(
                log_filter.apply_workaround(reader.admission.workaround),
                range(log.block_number, log.block_number + 1),
            )
            if (served := (await reader.send_query(query)).logs) is not None:
                missing = reader.find_missing_logs(query.select_logs(logs), served)
                # A hidden cap may have cut the block, which the task then reads whole.
                return missing if len(served) < MIN_HIDDEN_CAP else LogBatch.empty()
        return LogBatch.empty()
