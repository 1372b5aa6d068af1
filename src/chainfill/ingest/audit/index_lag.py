"""Finds blocks at the end of a task that an endpoint has finalized, but has not added to its log index.

Above the highest known log, a range proof checks only headers. See journal/bug-unchecked-catch-up.md.
"""

import asyncio
import contextlib
import math
import random
from typing import NamedTuple

from chainfill.ingest.audit.last_log import (
    list_last_active_block,
    read_headers_with_retries,
    skip_idle_blocks,
)
from chainfill.ingest.audit.reader import CONFIRMATION_COUNT, AuditReader, SampledHeader, unite_logs
from chainfill.ingest.audit.sampling import Query
from chainfill.ingest.audit.verdicts import Verdict, find_missing_logs
from chainfill.ingest.blocks.block_query import (
    fetch_block_receipts,
    fetch_transaction_logs,
    has_partial_receipts,
)
from chainfill.model.logs import LogBatch
from chainfill.rpc.calls import Call
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.endpoints.audit_findings import ReferenceLog
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import UNFILTERED, LogFilter
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log
from chainfill.rpc.stall_tracker import StallTracker

MAX_LAG_SECONDS = 60.0
"""A block that lacks known logs for longer is left to the audit, which looks for a persistent cause."""
STEP_BLOCK_COUNT = 32
OLD_TASK_BLOCK_COUNT = 8
"""Most tasks of a quiet history have no later log, so they go on only if these show an unserved one."""
MAX_RECENT_BLOCKS = 2_048
"""The search goes on for this distance below the end of a task, or below a log that the index lacks.

Above the audited history it has no limit."""


class UnindexedBlock(NamedTuple):
    number: int
    known_logs: LogBatch | None = None
    """From another route. Without them, only the header suggests some, or it can't be read."""


IndexResult = UnindexedBlock | ReferenceLog | None
"""A backend that serves the `ReferenceLog` has all logs of the query. None if no block has shown a log."""


class _BlockCheck(NamedTuple):
    logs: LogBatch
    """From the routes that need no log index."""
    is_suspect: bool
    """The header shows a log or a transaction that none of them has."""
    has_all_receipts: bool = False


async def check_log_index(client: EndpointClient, query: Query, reads_quiet_blocks: bool) -> IndexResult:
    """Find out whether the index has reached the end of `query`, so that later responses are complete."""
    search = _IndexSearch(client, query, None)
    block_count = MAX_RECENT_BLOCKS if reads_quiet_blocks else OLD_TASK_BLOCK_COUNT
    block_count = max(block_count, query.blocks[-1] - client.limits.audit.audited_through)
    return await search.find_later_log(query.blocks[-1]) or await search.search_blocks(block_count)


async def find_unindexed_block(
    client: EndpointClient, query: Query, logs: LogBatch, reads_quiet_blocks: bool = True
) -> UnindexedBlock | None:
    """Return one of the last blocks of `query` whose receipts or bloom show more than the sorted `logs`."""
    blocks = range(int(logs.block_number.max(initial=query.blocks.start)), query.blocks.stop)
    search = _IndexSearch(client, Query(query.log_filter, blocks), logs)
    result = await search.search_blocks(len(blocks) if reads_quiet_blocks else STEP_BLOCK_COUNT)
    return result if isinstance(result, UnindexedBlock) else None


async def is_filter_faulty(client: EndpointClient, query: Query, known: LogBatch) -> bool:
    """Tell whether `query` always lacks one of the `known` logs, and a query for only that log never does."""
    reader = AuditReader(client, query.log_filter)
    if (served := (await reader.send_query(query)).logs) is None or not (
        missing := find_missing_logs(known, served)
    ):
        return False
    narrow = query._replace(log_filter=build_reference_filter(build_reference_log(missing, 0)))
    expected = narrow.select_logs(known)
    for _ in range(CONFIRMATION_COUNT):
        # In a fixed order, a round-robin balancer could send each query to its own backend.
        for is_narrow in random.sample((True, False), 2):
            logs = (await reader.send_query(narrow if is_narrow else query)).logs
            if logs is None or bool(find_missing_logs(expected, logs)) == is_narrow:
                return False
    return True


async def has_any_receipts(client: EndpointClient, query: Query, served_logs: LogBatch) -> bool:
    return await _IndexSearch(client, query, served_logs).has_receipts(served_logs)


def may_have_events(header: BlockHeader, log_filter: LogFilter) -> bool:
    """A node that derives the bloom from its receipts sends a zero one until it has indexed them."""
    if header.logs_bloom is None:
        return header.has_transactions
    return log_filter.may_match_bloom(header.logs_bloom)


class _IndexSearch:
    def __init__(self, client: EndpointClient, query: Query, logs: LogBatch | None) -> None:
        """`logs` are those that the task has fetched. Without them, they are requested."""
        self._client = client
        self._reader = AuditReader(client, query.log_filter)
        self._query = query
        self._log_filter = query.log_filter.apply_workaround(self._reader.workaround)
        self._logs = logs
        self._has_tested_receipts = False
        self._has_example: bool | None = None
        self._example_lock = asyncio.Lock()

    async def search_blocks(self, quiet_block_count: int) -> IndexResult:
        """Read from the end down to the highest log that the index has."""
        with StallTracker(self._client.report) as stall:
            return await self._search_blocks(quiet_block_count, stall)

    async def _search_blocks(self, quiet_block_count: int, stall: StallTracker) -> IndexResult:
        client, reader, blocks = self._client, self._reader, self._query.blocks
        width = min(STEP_BLOCK_COUNT, math.ceil(reader.get_window_width(client.limits.audit.log_density)))
        lowest_block = blocks.stop - quiet_block_count
        while blocks and blocks.stop > lowest_block:
            known = await self._read_window(blocks[-width:], keeps_end=True)
            # An index grows in block order, so the blocks below its highest log are complete.
            first_block = int(
                known.block_number.max(initial=max(blocks[-STEP_BLOCK_COUNT:].start, lowest_block))
            )
            headers, absent = await self._read_headers(range(first_block, blocks.stop))
            later_log = await self._check_absent_blocks(absent) if absent else None
            if isinstance(later_log, UnindexedBlock):
                return later_log
            if not (headers or known or absent):
                break  # The endpoint has no lower header either.
            if result := await self._check_headers(headers, known, later_log):
                return result
            # The window may be too narrow, refused or always empty, so a log is also requested by address.
            for sampled in list_last_active_block(headers):
                logs = (await self._read_block(sampled, known)).logs
                if logs and not await self._find_unserved_logs(logs.slice(0, 1)):
                    return build_reference_log(logs, 0)
                if logs or (sampled.header.logs_bloom and await self.has_receipts()):
                    lowest_block = min(lowest_block, sampled.header.number - MAX_RECENT_BLOCKS)
            blocks = range(blocks.start, first_block)
            if lowest_block < first_block <= self._query.blocks.stop - MAX_RECENT_BLOCKS:
                cause = f"it serves no log from block {first_block} on, so each header is being checked"
                stall.record_failure(client.endpoint, blocks.start, self._query.blocks[-1], cause)
                blocks = await skip_idle_blocks(reader, blocks, headers)
        return None

    async def find_later_log(self, number: int) -> ReferenceLog | None:
        limits = self._client.limits
        blocks = range(number + 1, limits.lowest_head + 1)
        min_width = math.ceil(min(self._reader.get_window_width(limits.audit.log_density), len(blocks)))
        width = max(STEP_BLOCK_COUNT, min_width)
        keeps_ends = {blocks[-width:]: True, blocks[:width]: False, blocks[:min_width]: False}
        for window in reversed(keeps_ends) if blocks else ():
            if logs := await self._read_window(window, keeps_ends[window]):
                return build_reference_log(logs, 0)
        return None

    async def _read_window(self, blocks: range, keeps_end: bool) -> LogBatch:
        for log_filter in UNFILTERED, self._log_filter:
            if (logs := (await self._reader.read_window(log_filter, blocks, keeps_end)).logs) is not None:
                return logs
        return LogBatch.empty()

    async def _read_headers(self, blocks: range) -> tuple[list[SampledHeader], list[int]]:
        """Also return the blocks without a header, unless the chain skips them or the headers start above."""
        headers, absent = await read_headers_with_retries(self._reader, blocks)
        if absent:
            with contextlib.suppress(RpcError):
                resolved = await self._client.get_headers(absent, raises_if_pruned=False)
                headers |= {header.number: SampledHeader(header, []) for header in resolved if header}
                first_block = min([*headers, self._client.limits.audit.audited_through])
                absent = [number for number in absent if number not in headers and number > first_block]
        return [headers[number] for number in sorted(headers)], absent

    async def _check_absent_blocks(self, numbers: list[int]) -> IndexResult:
        """Without their headers, only a later log shows that the index has passed these blocks."""
        if (later_log := await self.find_later_log(numbers[-1])) is None:
            return UnindexedBlock(numbers[-1])
        if self._logs is None:
            return later_log
        for number in numbers:  # The index may have passed them only after the task's responses.
            blocks = range(number, number + 1)
            if (logs := (await self._reader.send_query(Query(self._log_filter, blocks))).logs) is None:
                return UnindexedBlock(number)
            if find_missing_logs(expected := self._query.select_logs(logs), self._logs):
                return UnindexedBlock(number, expected)
        return None

    async def _check_headers(
        self, headers: list[SampledHeader], known: LogBatch, indexed_log: ReferenceLog | None
    ) -> IndexResult:
        """Compare the blocks that may have events with the index, which has served the sorted `known`.

        The blocks below `indexed_log` need no comparison.
        """
        candidates = [sampled for sampled in headers if self._may_match(sampled.header)]
        if any(sampled.header.logs_bloom is None for sampled in candidates):
            await self.has_receipts(known or self._logs)
        checks = await asyncio.gather(*(self._check_block(sampled, known) for sampled in candidates))
        complete_stop = indexed_log.block_number if indexed_log else 0
        if known and indexed_log is None:
            indexed_log = build_reference_log(known, len(known) - 1)
        for sampled, check in zip(candidates, checks, strict=True):
            if (number := sampled.header.number) < complete_stop:
                continue
            # Some chains have transactions without receipts, and bloom bits without logs.
            later_log = await self.find_later_log(number) if check.is_suspect else None
            if later_log and self._logs is None:
                # It vouches only for the blocks below it. The index may still lack the later candidates.
                indexed_log, complete_stop = later_log, later_log.block_number
                continue
            if later_log:
                # The receipts may have caught up since the block was read.
                logs = (await self._read_block(sampled, known)).logs
                check = _BlockCheck(unite_logs(check.logs, logs), is_suspect=False)
            elif check.is_suspect and (later_header := await self._find_later_receipts(number)):
                check = await self._recheck_block(sampled, check.logs, later_header)
            expected = self._query.select_logs(check.logs)
            served = (known if self._logs is None else self._logs).slice_blocks(number, number)
            missing = find_missing_logs(expected, served)
            if missing and self._logs is None:
                missing = await self._find_unserved_logs(expected, self._log_filter)
            if missing:
                return UnindexedBlock(number, expected)
            if check.is_suspect:
                return UnindexedBlock(number)
            if expected:
                indexed_log = build_reference_log(expected, len(expected) - 1)
        return indexed_log

    async def _find_unserved_logs(self, logs: LogBatch, *log_filters: LogFilter) -> LogBatch:
        """Request `logs`, which are of one block, by `log_filters` or else by the address of the last."""
        log = build_reference_log(logs, len(logs) - 1)
        for log_filter in (*log_filters, build_reference_filter(log)):
            log_filter = log_filter.apply_workaround(self._reader.workaround)
            query = Query(log_filter, range(log.block_number, log.block_number + 1))
            result = await self._reader.send_query(query)
            if result.logs is not None:
                missing = find_missing_logs(query.select_logs(logs), result.logs)
                return self._reader.drop_malformed_logs(missing)
            if result.failure is not None and result.failure.outcome is Outcome.TOO_MANY_RESULTS:
                return LogBatch.empty()  # The index has logs of the block, which the task reads whole.
        return logs

    def _may_match(self, header: BlockHeader) -> bool:
        return may_have_events(header, self._query.log_filter)

    async def has_receipts(self, logs: LogBatch | None = None) -> bool:
        """The receipt of a served log tells receipts that trail their block from a gateway that has none."""
        client, limits = self._client, self._client.limits
        if client.has_served_receipts or self._has_tested_receipts:
            return client.has_served_receipts
        for log in filter(None, (limits.highest_reference_log, limits.lowest_reference_log)):
            blocks = range(log.block_number, log.block_number + 1)
            logs = logs or (await self._reader.read_window(build_reference_filter(log), blocks)).logs
        if logs:
            call = Call("eth_getTransactionReceipt", (f"0x{logs.transaction_hash[0].tobytes().hex()}",))
            [result] = await client.call([call], is_conclusive)
            client.has_served_receipts |= bool(result.value)
        self._has_tested_receipts = True
        return client.has_served_receipts

    async def _check_block(self, sampled: SampledHeader, known: LogBatch) -> _BlockCheck:
        check = await self._read_block(sampled, known)
        if check.is_suspect or check.has_all_receipts:
            return check
        return check._replace(is_suspect=await self._has_trailing_receipts(sampled, check.logs))

    async def _has_trailing_receipts(self, sampled: SampledHeader, logs: LogBatch) -> bool:
        """Tell whether the block lacks receipts although an older one has all, which no bloom need show."""
        hashes = {f"0x{value.tobytes().hex()}" for value in logs.transaction_hash}
        has_later_log = any(number > sampled.header.number for number in self._list_reference_blocks())
        if has_later_log or hashes.issuperset(sampled.transaction_hashes[-1:]) or self._has_example is False:
            return False
        return not await self._serves_receipts(sampled.header) and await self._has_complete_example()

    def _list_reference_blocks(self) -> list[int]:
        logs = self._client.limits.lowest_reference_log, self._client.limits.highest_reference_log
        return sorted({log.block_number for log in logs if log})

    async def _has_complete_example(self) -> bool:
        """Tell whether an indexed block has all receipts. On some chains, each block lacks one."""
        async with self._example_lock:
            if self._has_example is None:
                headers = await self._reader.read_headers(self._list_reference_blocks())
                self._has_example = any(
                    [await self._serves_receipts(item.header, needs_all=True) for item in headers]
                )
            return self._has_example

    async def _read_block(self, sampled: SampledHeader, known: LogBatch) -> _BlockCheck:
        client, reader, header = self._client, self._reader, sampled.header
        served, is_suspect = known.slice_blocks(header.number, header.number), False
        if header.logs_bloom is not None:
            reading = await reader.read_block(sampled, known)
            served = reading.logs
            is_suspect = reader.judge_block(reading) in (Verdict.INCOMPLETE, Verdict.PRUNED)
            # Without `eth_getBlockReceipts`, that has read only a sample of the transactions.
            if reading.receipt_logs or reading.has_exact_bloom or (served and not self._may_match(header)):
                return _BlockCheck(served, is_suspect)
        try:
            result = await fetch_block_receipts(client, header)
            has_all_receipts = result.receipt_count >= (header.transaction_count or 0)
            if (logs := result.logs) is None:
                logs = await fetch_transaction_logs(client, header)
                has_all_receipts = logs is not None
        except RpcError:
            is_unread = header.number not in known.block_number and await self.has_receipts()
            return _BlockCheck(served, is_suspect or is_unread)
        return _BlockCheck(unite_logs(served, logs or LogBatch.empty()), is_suspect, has_all_receipts)

    async def _find_later_receipts(self, number: int) -> BlockHeader | None:
        """A node stores receipts in block order too, so a later one shows that it has passed `number`."""
        blocks = range(number + 1, self._client.limits.lowest_head + 1)
        numbers = sorted({*blocks[:STEP_BLOCK_COUNT], *blocks[-STEP_BLOCK_COUNT:]})
        sampled_headers = await self._reader.read_headers(numbers) if numbers else []
        headers = [sampled.header for sampled in sampled_headers if sampled.header.has_transactions]
        for header in headers[:1] + headers[1:][-1:]:
            if await self._serves_receipts(header):
                return header
        return None

    async def _serves_receipts(self, header: BlockHeader, needs_all: bool = False) -> bool:
        """Without `needs_all`, some of them suffice on a chain whose indexed blocks lack receipts too."""
        with contextlib.suppress(RpcError):
            if (result := await fetch_block_receipts(self._client, header)).receipt_count:
                is_partial = has_partial_receipts(
                    header, result.receipt_count, result.logs or LogBatch.empty()
                )
                return not (is_partial and (needs_all or await self._has_complete_example()))
            last_index = header.transaction_count or 0
            return await fetch_transaction_logs(self._client, header, last_index) is not None
        return False

    async def _recheck_block(
        self, sampled: SampledHeader, logs: LogBatch, later_header: BlockHeader
    ) -> _BlockCheck:
        """Read a suspect block and the receipts of `later_header` in turn, since backends may differ.

        Whatever their shares, one backend is unlikely to get all reads of one and none of the other.
        """
        for _ in range(CONFIRMATION_COUNT):
            check = await self._check_block(sampled, logs)
            logs = unite_logs(logs, check.logs)
            if not check.is_suspect:
                break
            if not await self._serves_receipts(later_header):
                return _BlockCheck(logs, is_suspect=True)
        return _BlockCheck(logs, is_suspect=False)
