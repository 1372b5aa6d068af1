"""Reads one block by every route of one endpoint."""

import asyncio
import contextlib
from collections.abc import Sequence
from typing import NamedTuple

from chainfill.ingest.blocks.old_forks import read_header
from chainfill.ingest.blocks.receipts_reader import VerifiedBlock, fetch_verified_blocks
from chainfill.model.logs import LogBatch
from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import UNFILTERED, LogFilter, compute_logs_bloom
from chainfill.rpc.validation import drop_unrequested_logs, is_possibly_truncated, sort_logs
from chainfill.verification.profiles import get_known_profile
from chainfill.verification.settlement import Reading, find_later_transactions
from chainfill.verification.verdicts import Mismatch, Unavailable

RECEIPT_ATTEMPTS = 4
"""Only some of the backends behind a URL may damage them."""
UNFILTERED_ATTEMPTS = 3


class QueriedLogs(NamedTuple):
    logs: LogBatch
    may_be_truncated: bool


class BlockRoutes(NamedTuple):
    """None stands for a failure of any kind."""

    header: BlockHeader | None
    by_range: QueriedLogs | None
    by_hash: QueriedLogs | None = None
    receipts: VerifiedBlock | None = None
    transaction_count: int = 0
    unfiltered_logs: LogBatch | None = None
    disputes_system_logs: bool = False
    """See `Reading` for these three."""


async def read_routes(client: EndpointClient, filters: Sequence[LogFilter], number: int) -> BlockRoutes:
    """The header comes first, since a node that gets the block later would answer the others with `[]`."""
    if (header := await read_header(client, number)) is None:
        return BlockRoutes(None, await query_by_range(client, filters, number))
    by_range, [by_hash], receipts = await asyncio.gather(
        query_by_range(client, filters, number),
        query_by_hash(client, filters, [header]),
        _read_receipts(client, header),
    )
    shown = [item.logs for item in (by_range, by_hash) if item is not None]
    is_system_chain = get_known_profile(client.definition.chain_id).has_logs_outside_root
    has_history = client.has_peers and client.limits.history_start <= number
    # Partial or wrong receipts show that the endpoint itself is faulty.
    verdict = receipts.verdict
    lacks_receipts = isinstance(verdict, Unavailable) and not (verdict.is_partial or verdict.has_receipts)
    needs_all_logs = has_history and shown and lacks_receipts
    return BlockRoutes(
        header,
        by_range,
        by_hash,
        receipts,
        await _count_transactions(client, header, shown),
        await _query_all_logs(client, header) if needs_all_logs else None,
        has_history and not is_system_chain,
    )


async def _read_receipts(client: EndpointClient, header: BlockHeader) -> VerifiedBlock:
    for _ in range(RECEIPT_ATTEMPTS):
        [receipts] = await fetch_verified_blocks(client, [header])
        if not isinstance(receipts.verdict, Mismatch):
            break
    return receipts


async def _query_all_logs(client: EndpointClient, header: BlockHeader) -> LogBatch | None:
    """Return None if the endpoint refuses the query, or if its response may lack a log."""
    queried = None
    for _ in range(0 if client.limits.requires_address else UNFILTERED_ATTEMPTS):
        queried = queried or await query_by_range(client, [UNFILTERED], header.number)
    if queried is None or queried.may_be_truncated:
        return None
    if header.logs_bloom is not None:
        is_complete = compute_logs_bloom(queried.logs) == int.from_bytes(header.logs_bloom)
    else:  # Without blooms, `[]` is also the response of a pruned node.
        is_complete = bool(queried.logs) or client.limits.admission.has_exact_blooms
    return queried.logs if is_complete else None


async def _count_transactions(client: EndpointClient, header: BlockHeader, shown: Sequence[LogBatch]) -> int:
    """The system transactions between the listed ones and a `shown` log may match none of the filters."""
    count = header.transaction_count
    if count is None or not any(find_later_transactions(logs, count).any() for logs in shown):
        return 0
    [unfiltered] = await query_by_hash(client, [UNFILTERED], [header])
    batches = [*shown, unfiltered.logs] if unfiltered else shown
    indexes = {index for logs in batches for index in logs.transaction_index.tolist()}
    while count in indexes:
        count += 1
    return count


def list_readings(endpoint_index: int, routes: BlockRoutes) -> list[Reading]:
    queries = (item for item in (routes.by_range, routes.by_hash) if item is not None)
    readings = [
        Reading(
            endpoint_index,
            item.logs,
            transaction_count=routes.transaction_count,
            unfiltered_logs=routes.unfiltered_logs,
            disputes_system_logs=routes.disputes_system_logs,
        )
        for item in queries
    ]
    if (receipts := routes.receipts) and (receipts.logs or not isinstance(receipts.verdict, Unavailable)):
        hashes = b"" if receipts.may_have_system_receipts else receipts.transaction_hashes
        logs = receipts.logs
        readings.append(Reading(endpoint_index, logs, receipts.verdict, hashes, log_indexes=logs.log_index))
    return readings


async def query_by_range(
    client: EndpointClient, filters: Sequence[LogFilter], number: int
) -> QueriedLogs | None:
    calls = [item.build_range_call(number, number) for item in _apply_workaround(client, filters)]
    results = await _send_calls(client, calls)
    return _merge_results(client, filters, results, number)


async def query_by_hash(
    client: EndpointClient, filters: Sequence[LogFilter], headers: Sequence[BlockHeader]
) -> list[QueriedLogs | None]:
    """Some nodes show system logs in no other way. Others refuse or ignore the hash."""
    sent_filters = _apply_workaround(client, filters)
    calls = [item.build_block_call(header.hash) for header in headers for item in sent_filters]
    results, count, blocks = await _send_calls(client, calls), len(filters), []
    for index, header in enumerate(headers):
        own_results = results[index * count : (index + 1) * count]
        is_ignored = any(
            item.logs and (item.logs.block_number != header.number).any() for item in own_results
        )
        blocks.append(None if is_ignored else _merge_results(client, filters, own_results, header.number))
    return blocks


def _apply_workaround(client: EndpointClient, filters: Sequence[LogFilter]) -> list[LogFilter]:
    return [item.apply_workaround(client.limits.admission.workaround) for item in filters]


async def _send_calls(client: EndpointClient, calls: Sequence[Call]) -> list[CallResult]:
    """A limit on addresses may stand for one on the size of a request, so long lists share no batch."""
    if any(len(call.params[0].get("address", b"")) > 4096 for call in calls):
        return [result for call in calls for result in await client.call([call], is_conclusive)]
    return await client.call(calls, is_conclusive)


def _merge_results(
    client: EndpointClient, filters: Sequence[LogFilter], results: Sequence[CallResult], number: int
) -> QueriedLogs | None:
    batches = []
    for log_filter, result in zip(filters, results, strict=True):
        if result.logs is None:
            return None
        batches.append(drop_unrequested_logs(result.logs, log_filter, number, number))
    may_be_truncated = any(is_possibly_truncated(item.raw_log_count, client.limits) for item in results)
    with contextlib.suppress(RpcError):
        return QueriedLogs(sort_logs(*batches), may_be_truncated)
    return None
