"""The complete logs of single blocks, requested by hash: an unknown hash is an error, never `[]`."""

import asyncio
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from chainfill.logs import LogBatch
from chainfill.rpc.block_query import check_block_hash_support, may_have_logs, query_block
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.errors import OversizedBlockError, RpcError
from chainfill.rpc.exchange import Call, CallResult
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.permits import Outcome
from chainfill.rpc.validation import (
    drop_stray_logs,
    is_possibly_truncated,
    is_sequential,
    is_suspicious_count,
    sort_logs,
)

MAX_REPEATED_ANSWERS = 3
CONCURRENT_BLOCK_COUNT = 32
MIN_RANGE_QUERY_BLOCKS = 6

_ENDPOINT_FAILURES = frozenset(
    {
        Outcome.RATE_LIMITED,
        Outcome.QUOTA_EXCEEDED,
        Outcome.UNAVAILABLE,
        Outcome.TIMEOUT,
        Outcome.UNKNOWN_BLOCK,
        Outcome.PRUNED,
    }
)
"""Failures that another way of asking would not cure."""


async def fetch_block_logs(
    client: EndpointClient, headers: Sequence[BlockHeader], log_filter: LogFilter
) -> LogBatch:
    """Return the sorted logs of consecutive `headers`, with timestamps. Raises `RpcError`."""
    await check_block_hash_support(client)
    batches = [await _fetch_witnessed_blocks(client, headers, log_filter)]
    witnessed = batches[0].block_number
    if len(witnessed):
        # Its first and last blocks may be cut, so they are fetched again.
        headers = [header for header in headers if not witnessed[0] < header.number < witnessed[-1]]
    for start in range(0, len(headers), CONCURRENT_BLOCK_COUNT):
        group = headers[start : start + CONCURRENT_BLOCK_COUNT]
        results = await asyncio.gather(
            *(_fetch_confirmed(client, header, log_filter) for header in group), return_exceptions=True
        )
        for result in results:
            if isinstance(result, BaseException):
                raise result
            batches.append(result)
    return sort_logs(LogBatch.concatenate(batches))


async def fetch_receipt_logs(client: EndpointClient, header: BlockHeader) -> LogBatch | None:
    """Return all logs of a block, or None if the endpoint has no receipts for it. Raises `RpcError`."""
    if not client.limits.supports_receipts:
        return None
    [result] = await client.call([Call("eth_getBlockReceipts", (f"0x{header.hash.hex()}",))], _is_unsupported)
    is_always_refused = result.failure is not None and result.failure.outcome is Outcome.UNKNOWN_ERROR
    # Where only receipts can serve the head, a wrong guess would stall it.
    if _is_unsupported(result) or (is_always_refused and not client.limits.requires_address):
        assert result.failure is not None
        client.report(lacks_receipts=True, error_signature=result.failure.signature)
    _check_endpoint_failure(client, result)
    return None if result.logs is None else _validate_logs(client, result.logs, header, LogFilter(None, None))


async def _fetch_witnessed_blocks(
    client: EndpointClient, headers: Sequence[BlockHeader], log_filter: LogFilter
) -> LogBatch:
    """Try one range query for many blocks. Return no logs unless it proves all between its first and last.

    A log with the hash of its header shows that the node was on this branch up to that block.
    """
    block_count = min(len(headers), client.limits.max_range or len(headers))
    if block_count < MIN_RANGE_QUERY_BLOCKS or not _is_filter_allowed(client, log_filter):
        return LogBatch.empty()
    first_block, last_block = headers[0].number, headers[block_count - 1].number
    [result] = await client.call([log_filter.build_range_call(first_block, last_block)])
    received = result.logs or LogBatch.empty()
    requested = drop_stray_logs(received, log_filter, first_block, last_block)
    indexes = requested.block_number - first_block
    hashes = np.frombuffer(b"".join(header.hash for header in headers), np.uint8).reshape(-1, 32)
    if (
        not is_sequential(received, requested, client.limits)
        or (requested.block_hash != hashes[indexes]).any()
    ):
        return LogBatch.empty()
    timestamps = np.array([header.timestamp for header in headers], np.int64)
    return replace(requested, block_timestamp=timestamps[indexes])


async def _fetch_confirmed(client: EndpointClient, header: BlockHeader, log_filter: LogFilter) -> LogBatch:
    """Check an empty answer, unless the header agrees with it."""
    empty_count = 0
    while True:
        is_by_number = client.supports_block_hash is False and _is_filter_allowed(client, log_filter)
        logs, is_split = await _fetch_untruncated(client, header, log_filter)
        # Each half has been checked already, and a check at every level would multiply the calls.
        if len(logs) or is_split:
            break
        empty_count += 1
        limits = client.limits
        if may_have_logs(header, log_filter):
            # A query by number has proven its empty answer already.
            needs_confirmation = not is_by_number
        else:
            needs_confirmation = header.logs_bloom is None and limits.has_omitted_logs
        if not needs_confirmation or empty_count >= limits.required_answers:
            return logs
        if empty_count == 1 and limits.required_answers > MAX_REPEATED_ANSWERS:
            # Receipts with any log at all are no random `[]`, so one call replaces many.
            receipt_logs = await fetch_receipt_logs(client, header)
            if receipt_logs is not None and len(receipt_logs):
                logs = drop_stray_logs(receipt_logs, log_filter, header.number, header.number)
                break
            if receipt_logs is not None and header.logs_bloom is None and not limits.has_omitted_logs:
                return logs
    if empty_count and len(logs):
        client.report(omission_count=empty_count)
    return replace(logs, block_timestamp=np.full(len(logs), header.timestamp, np.int64))


async def _fetch_untruncated(
    client: EndpointClient, header: BlockHeader, log_filter: LogFilter
) -> tuple[LogBatch, bool]:
    """Return the logs, and whether they come from the halves of the filter."""
    result = halves = None
    partial = LogBatch.empty()
    if _is_filter_allowed(client, log_filter):
        result = await _request_block_logs(client, header, log_filter)
        if result.logs is not None:
            partial = _validate_logs(client, result.logs, header, log_filter)
            if not any(is_possibly_truncated(len(logs), client.limits) for logs in (partial, result.logs)):
                client.report(log_count=len(partial))
                return partial, False

    receipt_logs = await fetch_receipt_logs(client, header)
    if receipt_logs is not None and (len(receipt_logs) or not len(partial)):
        parts = [drop_stray_logs(receipt_logs, log_filter, header.number, header.number)]
    elif halves := log_filter.split():
        parts = [await _fetch_confirmed(client, header, half) for half in halves]
    elif len(partial) and await _is_below_cap(client, header, log_filter, len(partial)):
        parts = []
    else:
        cause = (
            result.failure.message
            if result and result.failure
            else "eth_getLogs may be truncated or is refused"
        )
        raise OversizedBlockError(
            f"{client.endpoint.label}: block {header.number} has no receipts, and {cause}"
        )

    # Receipts lack the logs that some chains add outside of transactions, so keep those of both.
    logs = _validate_logs(client, LogBatch.concatenate([partial, *parts]), header, log_filter)
    if len(partial):
        client.report(
            log_count=len(partial), truncation_count=len(partial) if len(logs) > len(partial) else None
        )
    return logs, bool(halves)


async def _is_below_cap(
    client: EndpointClient, header: BlockHeader, log_filter: LogFilter, log_count: int
) -> bool:
    """Decide whether a response that can't be split or compared with receipts is whole."""
    wider = await _request_block_logs(client, header, LogFilter(None, log_filter.addresses))
    if wider.logs is not None and len(wider.logs) > log_count:
        return True
    # Being the largest response so far is no evidence of a cap by itself; a round or known count is.
    return not is_suspicious_count(log_count, client.limits)


async def _request_block_logs(
    client: EndpointClient, header: BlockHeader, log_filter: LogFilter
) -> CallResult:
    result = await query_block(client, header, log_filter)
    _check_endpoint_failure(client, result)
    if result.failure is None and result.logs is None:
        raise client.build_error(f"eth_getLogs returned no array for block {header.number}")
    if result.failure is not None and result.failure.outcome is Outcome.ADDRESS_REQUIRED:
        client.report(requires_address=True)
    return result


def _is_filter_allowed(client: EndpointClient, log_filter: LogFilter) -> bool:
    if log_filter.addresses is None:
        return not client.limits.requires_address
    return log_filter.address_count <= client.limits.max_addresses


def _is_unsupported(result: CallResult) -> bool:
    return result.failure is not None and result.failure.outcome is Outcome.UNSUPPORTED_METHOD


def _check_endpoint_failure(client: EndpointClient, result: CallResult) -> None:
    if result.failure is not None and result.failure.outcome in _ENDPOINT_FAILURES:
        if client.supports_block_hash and result.failure.outcome is not Outcome.UNKNOWN_BLOCK:
            client.supports_block_hash = None  # An outage refuses an unknown hash too.
        raise client.build_error(result.failure.message)


def _validate_logs(
    client: EndpointClient, logs: LogBatch, header: BlockHeader, log_filter: LogFilter
) -> LogBatch:
    try:
        logs = sort_logs(drop_stray_logs(logs, log_filter, header.number, header.number))
    except RpcError as error:
        raise client.build_error(str(error)) from None
    if len(logs) and logs.block_hash[0].tobytes() != header.hash:
        raise client.build_error(f"the logs of block {header.number} have another block hash than its header")
    return logs
