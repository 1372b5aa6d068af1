"""Compares the logs of new blocks with their receipts before they are saved.

A node may serve a block's header while `eth_getLogs` has only some of its logs, and such a response looks
like any other. See journal/bug-partial-head-block.md.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from functools import partial
from typing import Any, NamedTuple, TypeVar

import numpy as np

from chainfill.ingest.blocks.block_logs import is_filter_allowed, renumber_receipt_logs
from chainfill.ingest.blocks.block_query import (
    MissingLogsError,
    build_receipts_call,
    fetch_block_receipts,
    fetch_transaction_logs,
    has_omitted_logs,
    has_partial_receipts,
    query_block,
    validate_block_logs,
    validate_receipt_logs,
)
from chainfill.ingest.blocks.range_evidence import may_have_logs
from chainfill.ingest.head.check_budget import CheckBudget
from chainfill.ingest.head.head_indexing import IndexedLogReader, has_last_transaction
from chainfill.ingest.head.head_refusals import NO_RECEIPTS, BlockEvidence, HeadRefusals
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_comparison import merge_responses, subtract_logs
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, compute_logs_bloom

BLOCKS_PER_BATCH = 8
MAX_CONCURRENT_REQUESTS = 16
MAX_EARLY_BLOCKS = 64
"""Their receipts are requested together with the logs. The others wait, since a step may prove too large."""
MAX_BLOOM_LOG_COUNT = 1_024
"""The bloom of a larger block is too full to show a missing log."""
EVIDENCE_TIMEOUT = 60.0
"""A block whose receipts fail, or whose bloom shows more logs, is refused for at least this many seconds."""
FIRST_EVIDENCE_TIMEOUT = 5.0
"""The same, if the endpoint has never served a receipt: a gateway may fail every such call."""
HEDGE_SECONDS = 0.75
"""While checks are suspended, the log index is examined too if receipts take longer than this."""
LATER_LOG_TIMEOUT = 3.0
"""A step waits this long for a later log, since a failure would shrink the next steps."""
OUTAGE_CHECK_SECONDS = 2.0
RECEIPT_METHODS = frozenset({"eth_getBlockReceipts", "eth_getTransactionReceipt"})
OLDER_BLOCK_DISTANCES = (range(64, 65), range(1, 33))
MIN_METHOD_BACKOFF = 2.0
MAX_METHOD_BACKOFF = 600.0

Result = TypeVar("Result")


class CheckedLogs(NamedTuple):
    logs: LogBatch
    unverified_blocks: set[int]
    """No receipts show that these are complete, so they need a recount."""


class ServedLogs(NamedTuple):
    logs: LogBatch
    indexed_blocks: set[int]
    """The response that had the logs of such a block also had a later log."""


class _BlockContent(NamedTuple):
    """What one response has of a whole block."""

    logs: LogBatch
    receipt_count: int = 0
    invalid_log_count: int = 0


class _ReceiptMethod:
    """Backs off from a method that the endpoint has never answered."""

    def __init__(self) -> None:
        self.has_answered = False
        self.has_failed = False
        """The last attempt drew an error, as opposed to `null` or a refusal of the method."""
        self._retry_time = -math.inf
        self._backoff = MIN_METHOD_BACKOFF

    async def fetch_result(self, fetch: Callable[[], Awaitable[Result | None]]) -> Result | None:
        if not self.has_answered and time.monotonic() < self._retry_time:
            return None
        try:
            result, self.has_failed = await fetch(), False
        except RpcError as error:
            result, self.has_failed = None, not isinstance(error, MissingLogsError)
        if result is not None:
            self.has_answered = True
            return result
        if time.monotonic() >= self._retry_time:
            self._retry_time = time.monotonic() + self._backoff
            self._backoff = min((4 if self.has_failed else 2) * self._backoff, MAX_METHOD_BACKOFF)
        return None


class ReceiptChecker:
    """Reads from one endpoint."""

    def __init__(self, client: EndpointClient) -> None:
        self._client = client
        self._slots = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)
        self._block_method, self._transaction_method = _ReceiptMethod(), _ReceiptMethod()
        self._has_exact_blooms = False
        self._refusals = HeadRefusals(client, self._read_evidence)
        self._budget = CheckBudget()
        self._indexed_logs = IndexedLogReader(client)
        self._verified_header: BlockHeader | None = None
        self._has_outage = False
        self._outage_check_time = -math.inf
        self._outage_lock = asyncio.Lock()
        client.unanswered_methods |= RECEIPT_METHODS

    async def fetch_checked_logs(
        self,
        headers: Sequence[BlockHeader],
        log_filter: LogFilter,
        fetch_logs: Callable[[], Awaitable[ServedLogs]],
    ) -> CheckedLogs:
        """Return the result of `fetch_logs`, with the logs that only the receipts have. Raises `RpcError`."""
        client, start_time = self._client, time.monotonic()
        if client.limits.lowest_head:
            self._budget.record_head(client.limits.lowest_head)
        has_omitted = has_omitted_logs(client)
        candidates = [
            header
            for header in headers
            if header.has_transactions and may_have_logs(header, log_filter, has_omitted)
        ]
        is_suspended = self._budget.is_suspended
        early = candidates[-1:] if is_suspended else candidates[:MAX_EARLY_BLOCKS]
        early_checks = asyncio.create_task(self._check_blocks(early, log_filter))

        async def finish_checks(blocks: Sequence[BlockHeader]) -> dict[int, CheckedLogs]:
            early_numbers = {header.number for header in early}
            later = [header for header in blocks if header.number not in early_numbers]
            early_results, results = await asyncio.gather(early_checks, self._check_blocks(later, log_filter))
            return early_results | results

        try:
            logs, indexed_blocks = await fetch_logs()
            self._refusals.start_due_checks()
            # A block may have logs although its bloom rules them out.
            numbers = {header.number for header in candidates} | set(np.unique(logs.block_number).tolist())
            blocks = [header for header in headers if header.number in numbers]
            # The node may still be indexing these, so their check is never suspended.
            required = [header for header in blocks if header.number not in indexed_blocks]
            if is_suspended:
                results = await finish_checks(required)
            else:
                checked = await self._budget.run_check(headers, finish_checks(blocks), start_time)
                results = await self._check_blocks(required, log_filter) if checked is None else checked
        finally:
            discard_task(early_checks)
        merged = merge_responses(logs, LogBatch.concatenate([results[key].logs for key in sorted(results)]))
        if len(merged) > len(logs):
            merged = await self._renumber_added_logs(headers, log_filter, logs, merged)
        verified = {number for number, result in results.items() if not result.unverified_blocks}
        unverified = {item.number for item in headers} if client.has_system_logs else numbers - verified
        return CheckedLogs(merged, unverified)

    async def _check_blocks(
        self, headers: Sequence[BlockHeader], log_filter: LogFilter
    ) -> dict[int, CheckedLogs]:
        """Return the evidence by block number. Raises the failure of the lowest block."""
        prefetch = asyncio.create_task(self._prefetch_receipts(headers, log_filter))

        async def check_receipts(header: BlockHeader) -> CheckedLogs:
            if (logs := (await asyncio.shield(prefetch)).get(header.number)) is not None:
                return CheckedLogs(logs, set())
            return await self._check_block(header, log_filter)

        async def check_log_index(header: BlockHeader) -> CheckedLogs:
            await asyncio.sleep(HEDGE_SECONDS)
            return CheckedLogs(await self._indexed_logs.wait_for_logs(header, log_filter), {header.number})

        checks = [check_receipts(header) for header in headers]
        if self._budget.is_suspended:
            checks = list(map(_run_until_first_result, checks, map(check_log_index, headers)))
        try:
            results = await asyncio.gather(*checks, return_exceptions=True)
        finally:
            prefetch.cancel()
        evidence = {}
        for header, result in zip(headers, results, strict=True):
            if isinstance(result, BaseException):
                raise result
            evidence[header.number] = result
        return evidence

    async def _renumber_added_logs(
        self, headers: Sequence[BlockHeader], log_filter: LogFilter, served: LogBatch, merged: LogBatch
    ) -> LogBatch:
        async def renumber_block(header: BlockHeader) -> LogBatch:
            logs = merged.slice_blocks(header.number, header.number)
            if len(logs) > len(served.slice_blocks(header.number, header.number)):
                async with self._slots:
                    with contextlib.suppress(RpcError):
                        return await renumber_receipt_logs(self._client, header, log_filter, logs)
            return logs

        return LogBatch.concatenate(await asyncio.gather(*map(renumber_block, headers)))

    async def _prefetch_receipts(
        self, headers: Sequence[BlockHeader], log_filter: LogFilter
    ) -> dict[int, LogBatch]:
        """Return the matching logs of the blocks whose receipts are unambiguous at the first attempt."""
        client, evidence = self._client, {}

        async def fetch_batch(batch: Sequence[BlockHeader]) -> None:
            async with self._slots:
                calls = [build_receipts_call(header.hash) for header in batch]
                results = await client.call(calls, is_conclusive)
            for header, result in zip(batch, results, strict=True):
                is_doubtful = result.is_empty_array or header.logs_bloom or has_omitted_logs(client)
                if result.logs is not None and (result.logs or not is_doubtful):
                    with contextlib.suppress(RpcError):
                        logs = validate_receipt_logs(client, result.logs, header)
                        content = _BlockContent(logs, result.receipt_count, result.invalid_log_count)
                        if not self._find_defect(header, content):
                            evidence[header.number] = logs.take(log_filter.match(logs))
                            self._record_verified_block(header)

        if self._block_method.has_answered and client.limits.supports_receipts:
            size = min(BLOCKS_PER_BATCH, client.limits.max_batch_size)
            starts = range(0, len(headers), size)
            await asyncio.gather(*(fetch_batch(headers[start : start + size]) for start in starts))
        return evidence

    async def _check_block(self, header: BlockHeader, log_filter: LogFilter) -> CheckedLogs:
        evidence = await self._read_evidence(header)
        has_outage = evidence.defect == NO_RECEIPTS and await self._detect_outage(header)
        if evidence.is_verified:
            self._record_verified_block(header)
        elif evidence.defect is not None and not has_outage:
            await self._refusals.check_defect(header, evidence, evidence.defect)
        if (has_outage or evidence.is_index_visible) and not has_last_transaction(header, evidence.logs):
            if (indexed := await self._wait_for_later_log(header, log_filter)) is not None:
                return CheckedLogs(indexed, {header.number})
            if evidence.is_index_visible:
                self._refusals.check_timeout(header, EVIDENCE_TIMEOUT)
            else:
                await self._refusals.check_defect(header, evidence, NO_RECEIPTS)
        logs = evidence.logs.take(log_filter.match(evidence.logs))
        return CheckedLogs(logs, set() if evidence.is_verified else {header.number})

    async def _wait_for_later_log(self, header: BlockHeader, log_filter: LogFilter) -> LogBatch | None:
        logs = await self._indexed_logs.fetch_logs(header, log_filter)
        if logs is None and not self._refusals.has_refused(header):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(LATER_LOG_TIMEOUT):
                    logs = await self._indexed_logs.wait_for_logs(header, log_filter)
        return logs

    def _record_verified_block(self, header: BlockHeader) -> None:
        self._verified_header, self._has_outage = header, False
        self._refusals.record_verified_block(header.number)

    async def _detect_outage(self, header: BlockHeader) -> bool:
        """Tell whether the receipts of an earlier block have gone too, so that `header` is not just new."""
        async with self._outage_lock:
            verified = self._verified_header
            is_due = time.monotonic() >= self._outage_check_time + OUTAGE_CHECK_SECONDS
            if is_due and verified is not None and verified.number < header.number:
                self._has_outage = (await self._read_evidence(verified)).defect == NO_RECEIPTS
                self._outage_check_time = time.monotonic()
                if self._has_outage:
                    self._client.unanswered_methods |= RECEIPT_METHODS
            return self._has_outage

    async def _read_evidence(self, header: BlockHeader) -> BlockEvidence:
        client = self._client
        async with self._slots:
            receipts = await self._block_method.fetch_result(partial(self._fetch_block_receipts, header))
            known = receipts or await self._fetch_unfiltered_logs(header)
            defect = self._find_defect(header, known) if known else None
            if receipts and not defect:
                return BlockEvidence(receipts.logs, is_verified=True)
            if receipts and (logs := await self._add_system_logs(header, receipts)):
                return BlockEvidence(logs)
            logs = known.logs if known else None
            may_skip_receipts = self._budget.is_suspended and not defect
            if may_skip_receipts and logs and logs.log_index[0] == 0 and has_last_transaction(header, logs):
                return BlockEvidence(logs)
            complete = await self._transaction_method.fetch_result(
                partial(self._fetch_trailing_receipts, header, None if defect else logs)
            )
        if complete is not None:
            return BlockEvidence(complete, is_verified=True)
        logs = logs or LogBatch.empty()
        if defect or not header.has_transactions:
            return BlockEvidence(logs, False, defect, EVIDENCE_TIMEOUT)
        is_index_visible = known is not None and bool(logs or header.logs_bloom)
        if self._transaction_method.has_answered or (
            self._block_method.has_answered and client.limits.supports_receipts
        ):
            return BlockEvidence(logs, False, NO_RECEIPTS, EVIDENCE_TIMEOUT, is_index_visible)
        if self._block_method.has_failed or self._transaction_method.has_failed:
            return BlockEvidence(logs, False, NO_RECEIPTS, FIRST_EVIDENCE_TIMEOUT, is_index_visible)
        return BlockEvidence(logs, is_index_visible=is_index_visible)

    async def _fetch_block_receipts(self, header: BlockHeader) -> _BlockContent | None:
        client = self._client
        if (result := await fetch_block_receipts(client, header)).logs is not None:
            return _BlockContent(result.logs, result.receipt_count, result.invalid_log_count)
        if client.limits.supports_receipts and not self._block_method.has_answered:
            known_log = client.limits.highest_reference_log
            older = None if known_log else await self._find_older_header(header)
            if block_hash := known_log.block_hash if known_log else older and older.hash:
                [result] = await client.call([build_receipts_call(block_hash)], is_conclusive)
                self._block_method.has_answered |= bool(result.logs or result.receipt_count)
        return None

    async def _find_older_header(self, header: BlockHeader) -> BlockHeader | None:
        """Its receipts tell receipts that trail the head from a method that always answers `null`."""
        known_log = self._client.limits.highest_reference_log or self._client.limits.lowest_reference_log
        known_distances = [header.number - known_log.block_number] if known_log else []
        without_bloom = None
        for distances in *OLDER_BLOCK_DISTANCES, known_distances:
            numbers = sorted(
                header.number - distance for distance in distances if 0 < distance < header.number
            )
            for older in await self._client.get_headers(numbers, raises_if_pruned=False) if numbers else ():
                if older is not None and older.logs_bloom is not None:
                    return older
                if older is not None and older.transaction_count:
                    without_bloom = without_bloom or older
        return without_bloom

    async def _add_system_logs(self, header: BlockHeader, receipts: _BlockContent) -> LogBatch | None:
        """Return all logs if `eth_getLogs` has those that `receipts` lack, as with system transactions."""
        if (unfiltered := await self._fetch_unfiltered_logs(header)) is None:
            return None
        added = subtract_logs(unfiltered.logs, receipts.logs)
        receipt_count = receipts.receipt_count + len(set(map(bytes, added.transaction_hash)))
        logs = merge_responses(unfiltered.logs, receipts.logs)
        return None if self._find_defect(header, _BlockContent(logs, receipt_count)) else logs

    async def _fetch_unfiltered_logs(self, header: BlockHeader) -> _BlockContent | None:
        """Return None unless the response may have all logs of the block."""
        if is_filter_allowed(self._client, UNFILTERED):
            with contextlib.suppress(RpcError):
                result = await query_block(self._client, header, UNFILTERED)
                if result.logs is not None and not result.invalid_log_count:
                    return _BlockContent(validate_block_logs(self._client, result.logs, header, UNFILTERED))
        return None

    async def _fetch_trailing_receipts(self, header: BlockHeader, known: LogBatch | None) -> LogBatch | None:
        """Like `_fetch_transaction_logs`, but find out whether missing receipts only trail the head."""
        try:
            logs = await self._fetch_transaction_logs(header, known)
        except MissingLogsError:
            await self._test_transaction_method(header)
            raise
        # Without a bloom, `null` raises no error until the endpoint has served a receipt.
        if logs is None and "eth_getTransactionReceipt" not in self._client.unanswered_methods:
            await self._test_transaction_method(header)
        return logs

    async def _test_transaction_method(self, header: BlockHeader) -> None:
        if not self._transaction_method.has_answered and (older := await self._find_older_header(header)):
            last_logs = await fetch_transaction_logs(self._client, older, older.transaction_count or 0)
            self._transaction_method.has_answered |= last_logs is not None

    async def _fetch_transaction_logs(self, header: BlockHeader, known: LogBatch | None) -> LogBatch | None:
        """If the `known` logs skip no index, only the transactions from their last one on can have more."""
        if known and np.array_equal(known.log_index, np.arange(len(known))):
            tail = await fetch_transaction_logs(self._client, header, int(known.transaction_index[-1]))
            if tail is None or not subtract_logs(tail, known):
                return None if tail is None else known
        return await fetch_transaction_logs(self._client, header)

    def _find_defect(self, header: BlockHeader, content: _BlockContent) -> str | None:
        """Return how `header` shows that `content` is incomplete."""
        if has_partial_receipts(header, content.receipt_count, content.logs):
            return "some of its transactions have no receipt"
        if not content.invalid_log_count and self._has_unexplained_bloom(header, content.logs):
            return "its bloom shows logs that are not served"
        return None

    def _has_unexplained_bloom(self, header: BlockHeader, logs: LogBatch) -> bool:
        """Tell whether the bloom shows more than the unfiltered `logs`, on a chain with exact blooms."""
        if header.logs_bloom is None or len(logs) > MAX_BLOOM_LOG_COUNT:
            return False
        bloom, rebuilt = int.from_bytes(header.logs_bloom), compute_logs_bloom(logs)
        self._has_exact_blooms |= bloom == rebuilt or self._client.limits.audit.has_exact_blooms
        return self._has_exact_blooms and bloom != rebuilt and not rebuilt & ~bloom


async def _run_until_first_result(*coroutines: Coroutine[Any, Any, Result]) -> Result:
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return min(done, key=tasks.index).result()
    finally:
        for task in tasks:
            discard_task(task)


def discard_task(task: asyncio.Task[Any]) -> None:
    if not task.cancel() and not task.cancelled():
        task.exception()  # Marks it as retrieved.
