"""`eth_getLogs` without any check of completeness, for comparisons with receipts or with stored rows."""

import asyncio
from collections.abc import Sequence

from chainfill.ingest.blocks.block_logs import fetch_whole_block
from chainfill.ingest.blocks.block_query import query_block, request_block_logs, validate_block_logs
from chainfill.ingest.blocks.range_evidence import has_other_branch
from chainfill.model.logs import LogBatch
from chainfill.rpc.anchored_calls import Anchor
from chainfill.rpc.calls import Call, CallResult
from chainfill.rpc.endpoint_client import MAX_ATTEMPTS, EndpointClient
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.errors import BlockHashMismatchError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.validation import drop_unrequested_logs, sort_logs
from chainfill.runtime.tasks import run_concurrently

CONCURRENT_RANGE_COUNT = 16


async def query_range(
    client: EndpointClient, blocks: range, log_filter: LogFilter, anchor: Anchor | None = None
) -> LogBatch:
    """Return the sorted logs of `blocks`, in as many calls as the known limits need. Raises `RpcError`.

    With an `anchor`, only the responses of a backend that has it count, and an oversized block is read whole.
    """
    size = client.limits.max_range or len(blocks)
    if len(blocks) <= size:
        parts = log_filter.apply_workaround(client.limits.admission.workaround).partition(client.limits)
        calls = [part.build_range_call(blocks[0], blocks[-1]) for part in parts]
        results = await (_call_beside_anchor(client, calls, anchor) if anchor else client.call(calls))
        if (failure := next((result.failure for result in results if result.failure), None)) is None:
            received = LogBatch.concatenate([result.logs or LogBatch.empty() for result in results])
            return sort_logs(drop_unrequested_logs(received, log_filter, blocks[0], blocks[-1]))
        is_too_large = failure.outcome in (Outcome.TOO_MANY_RESULTS, Outcome.RANGE_TOO_WIDE)
        if is_too_large and anchor and len(blocks) == 1 and (header := (await client.get_headers(blocks))[0]):
            return await fetch_whole_block(client, header, log_filter)
        if len(blocks) == 1 or not is_too_large:
            raise client.build_error(failure.message)
        size = (len(blocks) + 1) // 2
    ranges = [blocks[start : start + size] for start in range(0, len(blocks), size)]
    batches: list[LogBatch] = []
    for start in range(0, len(ranges), CONCURRENT_RANGE_COUNT):
        group = ranges[start : start + CONCURRENT_RANGE_COUNT]
        batches += await asyncio.gather(*(query_range(client, item, log_filter, anchor) for item in group))
    return LogBatch.concatenate(batches)


async def _call_beside_anchor(client: EndpointClient, calls: list[Call], anchor: Anchor) -> list[CallResult]:
    for _ in range(MAX_ATTEMPTS):
        # The header comes first, since a node may get the block between two calls.
        header_result, *results = await client.call([anchor.build_call(), *calls])
        if anchor.matches(header_result):
            return results
        if header_result.failure is not None:
            raise client.build_error(header_result.failure.message)
    raise client.build_error(f"it does not have block {anchor.number} of the stored branch")


async def query_blocks(
    client: EndpointClient, headers: Sequence[BlockHeader], log_filter: LogFilter
) -> LogBatch:
    """Like `query_range`, but check the branch. A single block is named by its hash."""
    header = headers[0]
    if len(headers) > 1:
        logs = await query_range(client, range(header.number, headers[-1].number + 1), log_filter)
        if has_other_branch(logs, headers):
            cause = f"the logs from block {header.number} on have another block hash than their headers"
            raise BlockHashMismatchError(f"{client.endpoint.label}: {cause}")
        return logs
    parts = [] if header.is_skipped else log_filter.partition(client.limits)
    # No receipts can show that a backend ignores the hash, so `query_block` also asks by number.
    request_logs = request_block_logs if header.has_transactions or header.logs_bloom else query_block
    results = await run_concurrently([request_logs(client, header, part) for part in parts])
    if failure := next((result.failure for result in results if result.failure), None):
        raise client.build_error(failure.message)
    received = LogBatch.concatenate([result.logs or LogBatch.empty() for result in results])
    return validate_block_logs(client, received, header, log_filter)
