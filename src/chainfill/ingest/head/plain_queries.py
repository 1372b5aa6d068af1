"""`eth_getLogs` without any check of completeness, for comparisons with receipts or with stored rows."""

import asyncio
from collections.abc import Sequence

from chainfill.ingest.blocks.block_query import query_block, request_block_logs, validate_block_logs
from chainfill.ingest.blocks.range_evidence import has_other_branch
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.errors import BlockHashMismatchError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.validation import drop_unrequested_logs, sort_logs
from chainfill.runtime.tasks import run_concurrently

CONCURRENT_RANGE_COUNT = 16


async def query_range(client: EndpointClient, blocks: range, log_filter: LogFilter) -> LogBatch:
    """Return the sorted logs of `blocks`, in as many calls as the known limits need. Raises `RpcError`."""
    size = client.limits.max_range or len(blocks)
    if len(blocks) <= size:
        parts = log_filter.apply_workaround(client.limits.admission.workaround).partition(client.limits)
        results = await client.call([part.build_range_call(blocks[0], blocks[-1]) for part in parts])
        if (failure := next((result.failure for result in results if result.failure), None)) is None:
            received = LogBatch.concatenate([result.logs or LogBatch.empty() for result in results])
            return sort_logs(drop_unrequested_logs(received, log_filter, blocks[0], blocks[-1]))
        if len(blocks) == 1 or failure.outcome not in (Outcome.TOO_MANY_RESULTS, Outcome.RANGE_TOO_WIDE):
            raise client.build_error(failure.message)
        size = (len(blocks) + 1) // 2
    ranges = [blocks[start : start + size] for start in range(0, len(blocks), size)]
    batches: list[LogBatch] = []
    for start in range(0, len(ranges), CONCURRENT_RANGE_COUNT):
        group = ranges[start : start + CONCURRENT_RANGE_COUNT]
        batches += await asyncio.gather(*(query_range(client, item, log_filter) for item in group))
    return LogBatch.concatenate(batches)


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
