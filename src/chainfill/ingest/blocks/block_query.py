"""One `eth_getLogs` answer for one block, which is empty only if the block has no such logs.

Any backend may ignore a `blockHash` filter, lag, or answer `[]` before it has indexed the block. So an empty
answer needs the header's bloom, other logs with the block's hash, or the receipts as proof.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from chainfill.ingest.blocks.stray_logs import list_unconfirmed_blocks
from chainfill.ingest.blocks.transaction_receipts import (
    ReceiptCollector,
    build_receipt_call,
    has_receipt,
    is_oversized,
)
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import BLOCK_INDEPENDENT_OUTCOMES, EndpointClient
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.endpoints.observations import AddressRequired, NonemptyResponses, ReceiptsRefused
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.errors import BlockHashMismatchError, PositionConflictError, RejectedLogsError, RpcError
from chainfill.rpc.headers import BlockHeader, build_header_call
from chainfill.rpc.invalid_logs import check_invalid_logs
from chainfill.rpc.log_comparison import merge_responses
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, pack_addresses
from chainfill.rpc.parser.receipts import BLOCK_HASH, BLOCK_NUMBER, Receipts
from chainfill.rpc.request_context import Call, CallResult
from chainfill.rpc.validation import (
    drop_unrequested_logs,
    is_possibly_truncated,
    select_logs_lacking_topics,
    separate_positions,
    sort_logs,
)

ANSWERS_WITHOUT_RECEIPTS = 5
RENUMBERING_ANSWERS = 3
ATTEMPTS_PER_ANSWER = 4
CONCURRENT_TOPIC_CHECKS = 32
RECEIPT_CALLS_PER_STEP = 1_000

_UNKNOWN_HASH = bytes(range(32))
_PARAMETER_REJECTIONS = (Outcome.UNKNOWN_ERROR, Outcome.UNSUPPORTED_METHOD, Outcome.RANGE_TOO_WIDE)
_BLOCK_FAILURES = (*BLOCK_INDEPENDENT_OUTCOMES, Outcome.UNAVAILABLE, Outcome.UNKNOWN_BLOCK, Outcome.PRUNED)
"""Failures that another way of asking would not avoid."""


class MissingLogsError(RejectedLogsError):
    """The endpoint has neither logs nor receipts for a block with transactions."""


async def check_block_hash_support(client: EndpointClient) -> None:
    """An endpoint that does not refuse an unknown hash is asked by number, which saves it calls."""
    if client.supports_block_hash is None:
        call = LogFilter(None, pack_addresses([bytes(20)])).build_block_call(_UNKNOWN_HASH)
        [result] = await client.call(
            [call], lambda result: _has_outcome(result, Outcome.UNKNOWN_BLOCK, *_PARAMETER_REJECTIONS)
        )
        client.supports_block_hash = result.logs is None


async def query_block(client: EndpointClient, header: BlockHeader, log_filter: LogFilter) -> CallResult:
    """Return logs for `validate_block_logs`, or a rejection of the filter. Raises `RpcError`."""
    if header.is_skipped:
        return CallResult(logs=LogBatch.empty())
    may_have_system_logs = client.has_system_logs or client.limits.admission.workaround.reads_blocks
    if may_have_system_logs and (result := await _query_system_logs(client, header, log_filter)):
        return result
    if header.logs_bloom is None and not header.has_transactions:
        # Some chains add logs outside of transactions, which neither the bloom nor receipts show.
        return await _repeat_query(
            client, header, log_filter, ANSWERS_WITHOUT_RECEIPTS if has_omitted_logs(client) else 1
        )
    result = await request_block_logs(client, header, log_filter)
    is_ruled_out = is_excluded_by_bloom(header, log_filter)
    if result.logs is None or is_ruled_out or len(_select_logs(result.logs, header, log_filter)):
        return result
    if await list_damaged_blocks(client, result.logs, log_filter, header.number, header.number):
        return result  # The unfiltered logs would lack their topics too, so the caller reads the receipts.
    if (all_logs := await _fetch_all_logs(client, header)) is not None:
        preferred = LogBatch.empty()
        if logs := validate_block_logs(client, all_logs, header, log_filter):
            # They may be from receipts. Other filters read the block in the numbering of `eth_getLogs`.
            with contextlib.suppress(RpcError):
                repeated = await _repeat_query(client, header, log_filter, RENUMBERING_ANSWERS)
                if _has_outcome(repeated, Outcome.TOO_MANY_RESULTS):
                    client.has_omitted_block_logs = True
                    return repeated  # The caller splits the filter.
                preferred = validate_block_logs(client, repeated.logs or LogBatch.empty(), header, log_filter)
                logs = merge_responses(preferred, logs)
        result = CallResult(logs=logs, numbering_reference=all_logs if len(logs) > len(preferred) else None)
    else:
        result = await _repeat_query(
            client, header, log_filter, ANSWERS_WITHOUT_RECEIPTS * (1 + has_omitted_logs(client))
        )
    client.has_omitted_block_logs |= bool(result.logs)
    return result


async def list_damaged_blocks(
    client: EndpointClient,
    logs: LogBatch,
    log_filter: LogFilter,
    first_block: int,
    last_block: int,
    known_log: ReferenceLog | None = None,
    intact_blocks: set[int] | None = None,
) -> set[int]:
    """Return the blocks of the range in which a log of the response `logs` may have lost its topics.

    `intact_blocks` gains the blocks whose bloom or receipts show that the log index has lost none.
    """
    intact_blocks = set() if intact_blocks is None else intact_blocks
    damaged = await list_unconfirmed_blocks(client, logs, log_filter, first_block, last_block, known_log)
    others = set(select_logs_lacking_topics(logs, log_filter).block_number.tolist()) - damaged
    numbers = sorted(number for number in others - intact_blocks if first_block <= number <= last_block)

    async def check_block(number: int) -> None:
        with contextlib.suppress(RpcError):
            [header] = await client.get_headers([number])
            if header is not None and await _has_all_matching_logs(client, header, log_filter, logs):
                intact_blocks.add(number)

    for start in range(0, len(numbers), CONCURRENT_TOPIC_CHECKS):
        await asyncio.gather(*map(check_block, numbers[start : start + CONCURRENT_TOPIC_CHECKS]))
    return damaged | (set(numbers) - intact_blocks)


async def _has_all_matching_logs(
    client: EndpointClient, header: BlockHeader, log_filter: LogFilter, logs: LogBatch
) -> bool:
    """Compare `logs` with the block's receipts, or with its bloom if it has none. Raises `RpcError`."""
    if is_excluded_by_bloom(header, log_filter):
        return True
    served = validate_block_logs(client, logs, header, log_filter)
    if receipt_logs := await fetch_receipt_logs(client, header) or await fetch_transaction_logs(
        client, header
    ):
        return len(_select_logs(receipt_logs, header, log_filter)) <= len(served)
    return bool(served) or header.logs_bloom is None


def is_excluded_by_bloom(header: BlockHeader, log_filter: LogFilter) -> bool:
    return header.logs_bloom is not None and not log_filter.may_match_bloom(header.logs_bloom)


def has_system_logs(logs: LogBatch, headers: Sequence[BlockHeader]) -> bool:
    """Return whether one of the sorted `logs` has a transaction index beyond its header's list."""
    blocks, indexes = logs.block_number, logs.transaction_index
    stops = blocks.searchsorted([header.number for header in headers], "right").tolist()
    return any(
        header.transaction_count is not None
        and stop > 0
        and blocks.item(stop - 1) == header.number
        and indexes.item(stop - 1) >= header.transaction_count
        for header, stop in zip(headers, stops, strict=True)
    )


async def _query_system_logs(
    client: EndpointClient, header: BlockHeader, log_filter: LogFilter
) -> CallResult | None:
    """Query until `eth_getLogs` shows a log of the block. Return None if it has none. Raises `RpcError`."""
    result = await request_block_logs(client, header, log_filter)
    if result.logs is None or _select_logs(result.logs, header, log_filter):
        return result
    query = log_filter if client.limits.requires_address else UNFILTERED
    is_doubtful = header.logs_bloom is not None or has_omitted_logs(client)
    result = await _repeat_query(client, header, query, 2 * ANSWERS_WITHOUT_RECEIPTS if is_doubtful else 1)
    if result.logs and not is_possibly_truncated(result.raw_log_count, client.limits):
        logs = _select_logs(validate_block_logs(client, result.logs, header, query), header, log_filter)
        client.has_omitted_block_logs |= bool(logs)
        return CallResult(logs=logs)
    if result.logs is None or result.logs:  # The block is too large to be read without a filter.
        result = await _repeat_query(
            client, header, log_filter, ANSWERS_WITHOUT_RECEIPTS if has_omitted_logs(client) else 1
        )
        return result if result.logs else None
    receipt_logs = await fetch_receipt_logs(client, header)
    if (
        receipt_logs
        and _select_logs(receipt_logs, header, query)
        and not client.limits.admission.workaround.reads_blocks
    ):
        client.has_omitted_block_logs = True
        raise MissingLogsError(f"{client.endpoint.label}: eth_getLogs has no logs of block {header.number}")
    return None


def build_receipts_call(block_hash: bytes) -> Call:
    return Call("eth_getBlockReceipts", (f"0x{block_hash.hex()}",))


async def fetch_receipt_logs(client: EndpointClient, header: BlockHeader) -> LogBatch | None:
    """Return the logs of a block's receipts, or None if the endpoint serves none. Raises `RpcError`."""
    return (await fetch_block_receipts(client, header)).logs


async def fetch_block_receipts(client: EndpointClient, header: BlockHeader) -> CallResult:
    if header.is_skipped:
        return CallResult(logs=LogBatch.empty())
    if not client.limits.supports_receipts:
        return CallResult()
    call = build_receipts_call(header.hash)
    # Asking again costs far less than a call for each transaction.
    for _ in range(ATTEMPTS_PER_ANSWER if client.has_served_receipts and header.has_transactions else 1):
        [result] = await _call_until_found(client, [call])
        if not result.is_empty_array:
            break
    # Where only receipts can serve the head, a wrong guess would stall it.
    if _is_unsupported(result) or (
        _has_outcome(result, Outcome.UNKNOWN_ERROR) and not client.limits.requires_address
    ):
        assert result.failure is not None
        client.report(ReceiptsRefused(result.failure.signature))
    _check_endpoint_failure(client, result)
    if (logs := result.logs) is None:
        return CallResult()
    client.has_served_receipts |= bool(logs)
    is_doubtful = result.is_empty_array or header.logs_bloom or has_omitted_logs(client)
    if not result.raw_log_count and header.has_transactions and is_doubtful:
        transaction_logs = await fetch_transaction_logs(client, header)
        if transaction_logs is None and result.is_empty_array:
            return CallResult()  # Like null, it says nothing about the block's transactions.
        logs = transaction_logs or logs
    return replace(result, logs=validate_receipt_logs(client, logs, header))


def validate_receipt_logs(client: EndpointClient, logs: LogBatch, header: BlockHeader) -> LogBatch:
    """Logs that share a position in the receipts all exist, and any filter can number them alike."""
    try:
        return validate_block_logs(client, logs, header, UNFILTERED)
    except PositionConflictError:
        logs = separate_positions(_select_logs(logs, header, UNFILTERED))
        return validate_block_logs(client, logs, header, UNFILTERED)


def validate_block_logs(
    client: EndpointClient, logs: LogBatch, header: BlockHeader, log_filter: LogFilter
) -> LogBatch:
    """Return the requested logs, sorted and unique. Raises `RpcError` for those of another branch."""
    try:
        logs = sort_logs(_select_logs(logs, header, log_filter))
    except RpcError as error:
        raise type(error)(f"{client.endpoint.label}: {error}") from None
    if len(logs) and logs.block_hash[0].tobytes() != header.hash and not client.has_other_log_hashes:
        cause = f"the logs of block {header.number} have another block hash than its header"
        raise BlockHashMismatchError(f"{client.endpoint.label}: {cause}")
    return logs


async def request_block_logs(
    client: EndpointClient, header: BlockHeader, log_filter: LogFilter
) -> CallResult:
    is_by_number = client.supports_block_hash is False
    if not is_by_number:
        hash_call = _apply_workaround(client, log_filter).build_block_call(header.hash)
        [result] = await client.call([hash_call])
        client.has_answered_block_hash |= result.logs is not None
        if not client.has_answered_block_hash and _has_outcome(result, Outcome.UNAVAILABLE):
            # An outage would also fail a call by number, or else end before the next call by hash.
            [by_number] = await client.call([_build_number_call(client, header, log_filter)])
            if by_number.logs is not None:
                [result] = await client.call([hash_call])
                is_by_number = _has_outcome(result, Outcome.UNAVAILABLE)
        is_by_number |= _has_other_blocks(result, header) or _has_outcome(result, *_PARAMETER_REJECTIONS)
    if is_by_number:
        [result] = await client.call([_build_number_call(client, header, log_filter)])
        if result.logs is not None:
            client.supports_block_hash = False
    _check_logs_result(client, result, header)
    return result


async def _fetch_all_logs(client: EndpointClient, header: BlockHeader) -> LogBatch | None:
    """Return None if the endpoint shows no log of the block and has no method for receipts."""
    # Logs cost less than receipts, but without a bloom there may be none.
    if not client.limits.requires_address and (header.logs_bloom or not client.limits.supports_receipts):
        result = await request_block_logs(client, header, UNFILTERED)
        logs = validate_block_logs(client, result.logs or LogBatch.empty(), header, UNFILTERED)
        if logs:
            client.report(NonemptyResponses())
        if logs and not any(
            is_possibly_truncated(count, client.limits) for count in (len(logs), result.raw_log_count)
        ):
            return logs
    receipt_logs = await fetch_receipt_logs(client, header)
    return await fetch_transaction_logs(client, header) if receipt_logs is None else receipt_logs


async def fetch_transaction_logs(
    client: EndpointClient, header: BlockHeader, first_index: int = 0
) -> LogBatch | None:
    """Unlike an empty `eth_getBlockReceipts` result, this shows that the transactions have no logs.

    Only the transactions from `first_index` on are read, and at least the last one.
    """
    if header.is_skipped:
        return LogBatch.empty()
    [block] = await _call_until_found(client, [build_header_call(header.number)])
    has_receipt_logs = False
    if has_hash(block.value, "hash", header):
        hashes = block.value.get("transactions")
        hashes = hashes[min(first_index, len(hashes) - 1) :] if isinstance(hashes, list) else []
        collector = ReceiptCollector()
        for start in range(0, len(hashes), RECEIPT_CALLS_PER_STEP):
            calls = list(map(build_receipt_call, hashes[start : start + RECEIPT_CALLS_PER_STEP]))
            await collector.add_results(
                range(start, start + len(calls)), await _call_until_found(client, calls)
            )
        receipts, failures = await collector.take_receipts(), collector.failures.values()
        client.has_served_receipts |= bool(collector.served_indexes)
        has_receipt_logs = bool(receipts.logs or receipts.invalid_logs)
        if not client.has_served_receipts and client.known_transaction_hash is not None:
            call = build_receipt_call(f"0x{client.known_transaction_hash.hex()}")
            [receipt] = await _call_until_found(client, [call])
            client.has_served_receipts |= has_receipt(receipt)
            client.known_transaction_hash = None
        # A gateway may answer null for a method that it lacks. Only a bloom shows that logs are missing.
        may_lack_method = not client.has_served_receipts and header.logs_bloom is None
        is_refused = sum(_has_outcome(result, *_PARAMETER_REJECTIONS) for result in failures) == len(hashes)
        if may_lack_method or is_refused or any(map(is_oversized, failures)):
            return None
        if not failures and _are_receipts_of(receipts, header):
            if failure := check_invalid_logs(receipts.invalid_logs, client.sources, build_receipt_call("")):
                raise client.build_error(failure.message)
            return receipts.logs and validate_receipt_logs(client, receipts.logs, header)
    raise MissingLogsError(
        f"{client.endpoint.label}: neither logs nor receipts show that block {header.number} has no events",
        # Some chains list transactions that have no receipt. Only a bloom shows that the block has logs.
        is_proven=header.logs_bloom is not None and not has_receipt_logs,
    )


async def _repeat_query(
    client: EndpointClient, header: BlockHeader, log_filter: LogFilter, answer_count: int
) -> CallResult:
    """Ask by number until there are logs, or `answer_count` batches have also shown the block's hash."""
    for _ in range(ATTEMPTS_PER_ANSWER * answer_count):
        call = (
            _apply_workaround(client, log_filter).build_block_call(header.hash)
            if client.supports_block_hash
            else build_header_call(header.number)
        )
        result, other = await client.call([_build_number_call(client, header, log_filter), call])
        _check_logs_result(client, result, header)
        if result.logs is None or len(_select_logs(result.logs, header, log_filter)):
            return result
        if _has_other_blocks(other, header) or _has_outcome(other, *_PARAMETER_REJECTIONS):
            client.supports_block_hash = False
        elif other.logs and len(_select_logs(other.logs, header, log_filter)):
            return other
        elif other.logs is not None or has_hash(other.value, "hash", header):
            answer_count -= 1
        if not answer_count:
            return result
    raise client.build_error(f"it does not have block {header.number}")


async def _call_until_found(client: EndpointClient, calls: list[Call]) -> list[CallResult]:
    """Repeat the calls whose result is null, which may come from a backend that lags."""
    results = dict.fromkeys(range(len(calls)), CallResult())
    for attempt in range(ATTEMPTS_PER_ANSWER * len(calls).bit_length()):
        indexes = [index for index, result in results.items() if result == CallResult()]
        if attempt >= ATTEMPTS_PER_ANSWER and len(indexes) == len(calls):
            break
        results.update(
            zip(indexes, await client.call([calls[index] for index in indexes], _is_unsupported), strict=True)
        )
    return list(results.values())


def _build_number_call(client: EndpointClient, header: BlockHeader, log_filter: LogFilter) -> Call:
    return _apply_workaround(client, log_filter).build_range_call(header.number, header.number)


def _apply_workaround(client: EndpointClient, log_filter: LogFilter) -> LogFilter:
    return log_filter.apply_workaround(client.limits.admission.workaround)


def _check_logs_result(client: EndpointClient, result: CallResult, header: BlockHeader) -> None:
    _check_endpoint_failure(client, result)
    if result.failure is None and result.logs is None:
        raise client.build_error(f"eth_getLogs returned no array for block {header.number}")
    if _has_outcome(result, Outcome.ADDRESS_REQUIRED):
        client.report(AddressRequired())


def has_omitted_logs(client: EndpointClient) -> bool:
    return client.has_omitted_block_logs or client.limits.has_omitted_logs


def _has_other_blocks(result: CallResult, header: BlockHeader) -> bool:
    return result.logs is not None and bool((result.logs.block_number != header.number).any())


def _select_logs(logs: LogBatch, header: BlockHeader, log_filter: LogFilter) -> LogBatch:
    return drop_unrequested_logs(logs, log_filter, header.number, header.number)


def has_hash(value: object, key: str, header: BlockHeader) -> bool:
    return isinstance(value, dict) and str(value.get(key)).lower() == f"0x{header.hash.hex()}"


def _are_receipts_of(receipts: Receipts, header: BlockHeader) -> bool:
    hashes = receipts.table[:, BLOCK_HASH : BLOCK_HASH + 4]
    has_own_hash = (hashes == np.frombuffer(header.hash, np.int64)).all(axis=1)
    return bool(
        np.where(hashes.any(axis=1), has_own_hash, receipts.table[:, BLOCK_NUMBER] == header.number).all()
    )


def _has_outcome(result: CallResult, *outcomes: Outcome) -> bool:
    return result.failure is not None and result.failure.outcome in outcomes


def _is_unsupported(result: CallResult) -> bool:
    return _has_outcome(result, Outcome.UNSUPPORTED_METHOD)


def _check_endpoint_failure(client: EndpointClient, result: CallResult) -> None:
    if result.failure is not None and result.failure.outcome in _BLOCK_FAILURES:
        raise client.build_error(result.failure.message)
