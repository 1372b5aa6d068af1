"""The complete logs of one block with a known hash, whatever the endpoint's caps."""

import contextlib
import functools
import math
from collections.abc import Awaitable, Callable
from dataclasses import replace

import numpy as np

from chainfill.ingest.blocks.block_query import (
    MissingLogsError,
    fetch_receipt_logs,
    fetch_transaction_logs,
    is_excluded_by_bloom,
    list_damaged_blocks,
    query_block,
    validate_block_logs,
)
from chainfill.ingest.blocks.other_log_hashes import check_branch_by_transactions, detect_other_log_hashes
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.observations import NonemptyResponses, Truncation
from chainfill.rpc.errors import (
    BlockHashMismatchError,
    InvalidResponseError,
    OversizedBlockError,
    PositionConflictError,
)
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_comparison import (
    find_renumbered,
    match_logs,
    merge_responses,
    renumber_block,
    subtract_logs,
)
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.validation import (
    MIN_HIDDEN_CAP,
    drop_unrequested_logs,
    is_possibly_truncated,
    is_suspicious_count,
    select_logs_lacking_topics,
)

CAP_TEST_BLOCKS = 256

_Route = Callable[[EndpointClient, BlockHeader, LogFilter, LogBatch], Awaitable[LogBatch | None]]


async def fetch_whole_block(
    client: EndpointClient,
    header: BlockHeader,
    log_filter: LogFilter,
    suspect_count: float = math.inf,
    references: list[LogBatch] | None = None,
    receipts: list[LogBatch] | None = None,
) -> LogBatch:
    """Return the sorted logs of one block, with timestamps. Raises `RpcError`.

    A response with `suspect_count` logs or more counts as truncated, whatever earlier ones had.
    `references` collects the unfiltered logs of the block whose numbering the result may have, and `receipts`
    those of its receipts, if they were read.
    """
    references = [] if references is None else references
    had_other_hashes = client.has_other_log_hashes
    try:
        logs = await _fetch_untruncated(
            client, header, log_filter, suspect_count, [] if receipts is None else receipts, references
        )
    except BlockHashMismatchError:
        if had_other_hashes or not await detect_other_log_hashes(client):
            raise
        return await fetch_whole_block(client, header, log_filter, suspect_count, references, receipts)
    except PositionConflictError:
        if (confirmed := await _read_ambiguous_block(client, header, log_filter)) is None:
            raise
        logs = confirmed
    if client.has_other_log_hashes:
        await check_branch_by_transactions(client, header, logs)
    return replace(logs, block_timestamp=np.full(len(logs), header.timestamp, np.int64))


async def _read_ambiguous_block(
    client: EndpointClient, header: BlockHeader, log_filter: LogFilter
) -> LogBatch | None:
    """Return the logs of the receipts, if `eth_getLogs` shows no others."""
    receipt_logs = await fetch_receipt_logs(client, header) or await fetch_transaction_logs(client, header)
    if not receipt_logs:
        return None
    for part in log_filter.partition(client.limits):
        [result] = await client.call([part.build_range_call(header.number, header.number)])
        logs = drop_unrequested_logs(result.logs or LogBatch.empty(), part, header.number, header.number)
        if subtract_logs(logs, receipt_logs):
            return None
    return validate_block_logs(client, receipt_logs, header, log_filter)


async def _fetch_untruncated(
    client: EndpointClient,
    header: BlockHeader,
    log_filter: LogFilter,
    suspect_count: float,
    receipts: list[LogBatch] | None,
    references: list[LogBatch],
) -> LogBatch:
    """With None for `receipts`, only `eth_getLogs` is used."""
    partial = LogBatch.empty()
    cause = "eth_getLogs may be truncated or is refused"
    may_lack_topics = False
    if is_filter_allowed(client, log_filter):
        result = await query_block(client, header, log_filter)
        if result.numbering_reference is not None:
            references.append(result.numbering_reference)
        if result.failure is not None:
            cause = result.failure.message
        if result.logs is not None:
            partial = validate_block_logs(client, result.logs, header, log_filter)
            if select_logs_lacking_topics(result.logs, log_filter) and (
                await list_damaged_blocks(client, result.logs, log_filter, header.number, header.number)
                if partial
                else not is_excluded_by_bloom(header, log_filter)
            ):
                may_lack_topics, cause = True, "eth_getLogs returns a log without topics"
            is_suspect = len(partial) >= suspect_count or may_lack_topics
            counts = len(partial), result.raw_log_count
            if not (is_suspect or any(is_possibly_truncated(count, client.limits) for count in counts)):
                if partial:
                    client.report(NonemptyResponses())
                return partial

    read_narrower = functools.partial(_read_narrower, references=references)
    routes: list[_Route] = [] if receipts is None else [_read_receipts, _read_transactions]
    # A filter that is only too long costs less in partitions than the receipts do.
    is_too_long = log_filter.exceeds(client.limits) and not client.limits.admission.workaround.reads_blocks
    if not may_lack_topics:  # A narrower query would return the same log without its topics.
        routes.insert(0 if is_too_long else 1, read_narrower)
    for read_logs in routes:
        if (received := await read_logs(client, header, log_filter, partial)) is None:
            continue
        complete = validate_block_logs(client, received, header, log_filter)
        try:
            # Receipts lack the logs that some chains add outside of transactions.
            logs = merge_responses(partial, complete)
        except InvalidResponseError as error:
            cause = str(error)
            continue
        if receipts is not None and read_logs is _read_receipts:
            receipts.append(received)
        is_truncated = len(logs) > len(partial)
        if len(partial):
            client.report(NonemptyResponses())
            if is_truncated:
                client.report(Truncation(len(partial), has_single_block=True))
        if is_truncated and read_logs is not read_narrower:
            references.append(received)
            return await renumber_receipt_logs(client, header, log_filter, logs)
        return logs
    raise OversizedBlockError(f"{client.endpoint.label}: block {header.number} has no receipts, and {cause}")


async def renumber_receipt_logs(
    client: EndpointClient, header: BlockHeader, log_filter: LogFilter, logs: LogBatch
) -> LogBatch:
    """Return `logs` as `eth_getLogs` numbers them, since other filters may have read the block that way."""
    if client.limits.admission.workaround.reads_blocks or client.limits.requires_address:
        return logs
    # Strings sort far faster than rows.
    keys = np.ascontiguousarray(logs.address).view(f"S{logs.address.shape[1]}").ravel()
    _, rows, counts = np.unique(keys, return_index=True, return_counts=True)
    row = int(rows[counts.argmin()])
    narrowest = LogFilter(tuple(logs.get_topics(row)[:1]) or None, logs.address[row : row + 1])
    sample = (await query_block(client, header, narrowest)).logs or LogBatch.empty()
    if len(find_renumbered(sample, logs, match_logs(sample, logs))):
        # The receipts have shown the addresses, by which the filter can be split further.
        with contextlib.suppress(OversizedBlockError, InvalidResponseError):
            by_address = LogFilter(log_filter.topics, logs.address[rows], log_filter.arguments)
            return merge_responses(
                await _fetch_untruncated(client, header, by_address, MIN_HIDDEN_CAP, None, []), logs
            )
    return logs


async def _read_receipts(
    client: EndpointClient, header: BlockHeader, log_filter: LogFilter, partial: LogBatch
) -> LogBatch | None:
    logs = await fetch_receipt_logs(client, header)
    if logs is None and log_filter.addresses is None and client.limits.requires_address:
        logs = await fetch_transaction_logs(client, header) if header.has_transactions else partial
    return logs if logs or not partial else None


async def _read_narrower(
    client: EndpointClient,
    header: BlockHeader,
    log_filter: LogFilter,
    partial: LogBatch,
    references: list[LogBatch],
) -> LogBatch | None:
    """Query the parts of the filter. If only the receipts have the logs of one, all get their numbering."""
    parts = log_filter.partition(client.limits) if log_filter.exceeds(client.limits) else log_filter.split()
    if not parts:
        return partial if partial and await _is_below_cap(client, header, log_filter, len(partial)) else None
    suspect_count = len(partial) or math.inf
    try:
        batches = [
            await _fetch_untruncated(client, header, part, suspect_count, None, references) for part in parts
        ]
    except OversizedBlockError:
        return None
    if references:
        batches = [renumber_block(logs, header.number, references[0]) for logs in batches]
    return LogBatch.concatenate(batches)


async def _read_transactions(
    client: EndpointClient, header: BlockHeader, log_filter: LogFilter, partial: LogBatch
) -> LogBatch | None:
    return await fetch_transaction_logs(client, header) or None


async def _is_below_cap(
    client: EndpointClient, header: BlockHeader, log_filter: LogFilter, log_count: int
) -> bool:
    """Decide whether a response that can't be split or compared with receipts is whole."""
    wider = await query_block(client, header, LogFilter(None, log_filter.addresses))
    if wider.logs is not None and len(wider.logs) > log_count:
        return True
    number, limits = header.number, client.limits
    max_distance = min(CAP_TEST_BLOCKS, limits.max_range or CAP_TEST_BLOCKS) - 1
    # The widest ranges may be refused for their size.
    for distance in sorted({max_distance, min(2, max_distance)}, reverse=True):
        upper_block = max(number, min(number + distance, limits.lowest_head))
        for first_block, last_block in (max(0, number - distance), number), (number, upper_block):
            [result] = await client.call([log_filter.build_range_call(first_block, last_block)])
            # An endpoint may add the logs of a range's first and last block to a response that it has cut.
            inner_blocks = min(first_block + 1, number), max(last_block - 1, number)
            blocks = drop_unrequested_logs(
                result.logs or LogBatch.empty(), log_filter, *inner_blocks
            ).block_number
            # Under a cap of `log_count`, the logs of other blocks would displace some of this block's.
            if len(blocks) > int((blocks == number).sum()) == log_count:
                return True
    # Being the largest response so far is no evidence of a cap by itself; a round or known count is.
    if is_suspicious_count(log_count, client.limits):
        return False
    receipt_logs = LogBatch.empty()
    with contextlib.suppress(MissingLogsError):
        receipt_logs = await fetch_transaction_logs(client, header) or receipt_logs
    return int(log_filter.match(receipt_logs).sum()) <= log_count


def is_filter_allowed(client: EndpointClient, log_filter: LogFilter) -> bool:
    is_scan_refused = log_filter.addresses is None and client.limits.requires_address
    return not (is_scan_refused or log_filter.exceeds(client.limits))
