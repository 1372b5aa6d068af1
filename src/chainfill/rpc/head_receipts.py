"""Compares the logs of new blocks with their receipts before they are saved.

A node may serve a block's header while `eth_getLogs` has only some of its logs, and such a response looks
like any other. See journal/bug-partial-head-block.md.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from chainfill.model.logs import LogBatch
from chainfill.rpc.block_logs import is_filter_allowed, renumber_receipt_logs
from chainfill.rpc.block_query import (
    MissingLogsError,
    build_receipts_call,
    fetch_receipt_logs,
    fetch_transaction_logs,
    has_omitted_logs,
    query_block,
    validate_block_logs,
    validate_receipt_logs,
)
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_comparison import merge_responses, subtract_logs
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, compute_logs_bloom
from chainfill.rpc.range_evidence import may_have_logs

BLOCKS_PER_BATCH = 8
MAX_CONCURRENT_REQUESTS = 16
MAX_BLOOM_LOG_COUNT = 1_024
"""The bloom of a larger block is too full to show a missing log."""
EVIDENCE_TIMEOUT = 60.0
"""A block whose receipts fail, or whose bloom shows more logs, is refused for this many seconds."""
FIRST_EVIDENCE_TIMEOUT = 5.0
"""The same, if the endpoint has never served a receipt: a gateway may fail every such call."""
MIN_METHOD_BACKOFF = 2.0
MAX_METHOD_BACKOFF = 600.0


class CheckedLogs(NamedTuple):
    logs: LogBatch
    unverified_blocks: set[int]
    """No receipts show that these are complete, so they need a recount."""


class _ReceiptMethod:
    """Backs off from a method that the endpoint has never answered."""

    def __init__(self) -> None:
        self.has_answered = False
        self.has_failed = False
        """The last attempt drew an error, as opposed to `null` or a refusal of the method."""
        self._retry_time = -math.inf
        self._backoff = MIN_METHOD_BACKOFF

    async def fetch_logs(self, fetch: Callable[[], Awaitable[LogBatch | None]]) -> LogBatch | None:
        if not self.has_answered and time.monotonic() < self._retry_time:
            return None
        try:
            logs, self.has_failed = await fetch(), False
        except RpcError as error:
            logs, self.has_failed = None, not isinstance(error, MissingLogsError)
        if logs is not None:
            self.has_answered = True
            return logs
        if time.monotonic() >= self._retry_time:
            self._retry_time = time.monotonic() + self._backoff
            self._backoff = min(2 * self._backoff, MAX_METHOD_BACKOFF)
        return None


class ReceiptChecker:
    """Reads from one endpoint."""

    def __init__(self, client: EndpointClient) -> None:
        self._client = client
        self._slots = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)
        self._block_method, self._transaction_method = _ReceiptMethod(), _ReceiptMethod()
        self._has_exact_blooms = False
        self._refusal_times: dict[bytes, float] = {}
        """By block hash, the first refusal."""
        self._expired_causes: set[str] = set()
        """Those that have outlasted their timeout. They delay no block until receipts have verified one."""

    async def fetch_checked_logs(
        self,
        headers: Sequence[BlockHeader],
        log_filter: LogFilter,
        fetch_logs: Callable[[], Awaitable[LogBatch]],
    ) -> CheckedLogs:
        """Return the result of `fetch_logs`, with the logs that only the receipts have. Raises `RpcError`."""
        client = self._client
        has_omitted = has_omitted_logs(client)
        candidates = [
            header
            for header in headers
            if header.has_transactions and may_have_logs(header, log_filter, has_omitted)
        ]
        prefetch = asyncio.create_task(self._prefetch_receipts(candidates, log_filter))
        try:
            logs = await fetch_logs()
            evidence = await prefetch
        finally:
            prefetch.cancel()
        # A block may have logs although its bloom rules them out.
        numbers = {header.number for header in candidates} | set(np.unique(logs.block_number).tolist())
        remaining = [item for item in headers if item.number in numbers and item.number not in evidence]
        results = await asyncio.gather(
            *(self._check_block(header, log_filter) for header in remaining), return_exceptions=True
        )
        unverified = {header.number for header in headers} if client.has_system_logs else set()
        for header, result in zip(remaining, results, strict=True):
            if isinstance(result, BaseException):
                raise result
            evidence[header.number] = result.logs
            unverified |= result.unverified_blocks
        merged = merge_responses(logs, LogBatch.concatenate([evidence[key] for key in sorted(evidence)]))
        if len(merged) > len(logs):
            merged = await self._renumber_added_logs(headers, log_filter, logs, merged)
        return CheckedLogs(merged, unverified)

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
                        if result.invalid_log_count or not self._has_unexplained_bloom(header, logs):
                            evidence[header.number] = self._accept_block(header, logs, log_filter).logs

        if self._block_method.has_answered and client.limits.supports_receipts:
            starts = range(0, len(headers), BLOCKS_PER_BATCH)
            await asyncio.gather(
                *(fetch_batch(headers[start : start + BLOCKS_PER_BATCH]) for start in starts)
            )
        return evidence

    async def _check_block(self, header: BlockHeader, log_filter: LogFilter) -> CheckedLogs:
        client = self._client
        async with self._slots:
            logs = await self._block_method.fetch_logs(partial(self._fetch_block_receipts, header))
            if logs is not None and not self._has_unexplained_bloom(header, logs):
                return self._accept_block(header, logs, log_filter)
            has_block_receipts = logs is not None
            logs = await self._fetch_unfiltered_logs(header) if logs is None else logs
            complete = await self._transaction_method.fetch_logs(
                partial(self._fetch_transaction_logs, header, logs)
            )
        if complete is not None:
            return self._accept_block(header, complete, log_filter)
        if logs is not None and self._has_unexplained_bloom(header, logs):
            self._refuse_block(header, "its bloom shows logs that are not served", EVIDENCE_TIMEOUT)
        elif has_block_receipts or not header.has_transactions:
            pass
        elif self._transaction_method.has_answered or (
            self._block_method.has_answered and client.limits.supports_receipts
        ):
            self._refuse_block(header, "its receipts are not available", EVIDENCE_TIMEOUT)
        elif self._block_method.has_failed or self._transaction_method.has_failed:
            self._refuse_block(header, "its receipts are not available", FIRST_EVIDENCE_TIMEOUT)
        logs = logs or LogBatch.empty()
        return CheckedLogs(logs.take(log_filter.match(logs)), {header.number})

    async def _fetch_block_receipts(self, header: BlockHeader) -> LogBatch | None:
        client = self._client
        logs = await fetch_receipt_logs(client, header)
        known_log = client.limits.highest_reference_log
        if (
            logs is None
            and known_log
            and client.limits.supports_receipts
            and not self._block_method.has_answered
        ):
            # An older block tells receipts that trail the head from a method that always answers `null`.
            [result] = await client.call([build_receipts_call(known_log.block_hash)], is_conclusive)
            self._block_method.has_answered |= bool(result.logs)
        return logs

    async def _fetch_unfiltered_logs(self, header: BlockHeader) -> LogBatch | None:
        """Return None unless the response may have all logs of the block."""
        if is_filter_allowed(self._client, UNFILTERED):
            with contextlib.suppress(RpcError):
                result = await query_block(self._client, header, UNFILTERED)
                if result.logs is not None and not result.invalid_log_count:
                    return validate_block_logs(self._client, result.logs, header, UNFILTERED)
        return None

    async def _fetch_transaction_logs(self, header: BlockHeader, known: LogBatch | None) -> LogBatch | None:
        """If the `known` logs skip no index, only the transactions from their last one on can have more."""
        is_gapless = known is not None and np.array_equal(known.log_index, np.arange(len(known)))
        if known and is_gapless and not self._has_unexplained_bloom(header, known):
            tail = await fetch_transaction_logs(self._client, header, int(known.transaction_index[-1]))
            if tail is None or not subtract_logs(tail, known):
                return None if tail is None else known
        return await fetch_transaction_logs(self._client, header)

    def _has_unexplained_bloom(self, header: BlockHeader, logs: LogBatch) -> bool:
        """Tell whether the bloom shows more than the unfiltered `logs`, on a chain with exact blooms."""
        if header.logs_bloom is None or len(logs) > MAX_BLOOM_LOG_COUNT:
            return False
        bloom, rebuilt = int.from_bytes(header.logs_bloom), compute_logs_bloom(logs)
        self._has_exact_blooms |= bloom == rebuilt or self._client.limits.audit.has_exact_blooms
        return self._has_exact_blooms and bloom != rebuilt and not rebuilt & ~bloom

    def _accept_block(self, header: BlockHeader, logs: LogBatch, log_filter: LogFilter) -> CheckedLogs:
        self._refusal_times.pop(header.hash, None)
        self._expired_causes.clear()
        return CheckedLogs(logs.take(log_filter.match(logs)), set())

    def _refuse_block(self, header: BlockHeader, cause: str, timeout: float) -> None:
        """Raise `MissingLogsError`, until the block has been refused for `timeout` seconds."""
        if cause in self._expired_causes:
            return
        now = time.monotonic()
        self._refusal_times = {
            key: start for key, start in self._refusal_times.items() if now - start < 10 * EVIDENCE_TIMEOUT
        }
        if now - self._refusal_times.setdefault(header.hash, now) < timeout:
            label = self._client.endpoint.label
            raise MissingLogsError(f"{label}: block {header.number} may lack logs, since {cause}")
        self._expired_causes.add(cause)
