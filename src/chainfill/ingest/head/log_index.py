"""What `eth_getLogs` alone shows about the completeness of a new block.

A node indexes transactions in order, so a response is complete up to its last log.
"""

import contextlib

import numpy as np

from chainfill.ingest.blocks.block_logs import is_filter_allowed
from chainfill.ingest.blocks.block_query import query_block, validate_block_logs
from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import UNFILTERED, LogFilter
from chainfill.rpc.validation import drop_unrequested_logs

LATER_BLOCK_COUNTS = (1, 16, 256)
"""Each query reaches further, so a busy chain needs only the smallest."""


def has_last_transaction(header: BlockHeader, logs: LogBatch) -> bool:
    """Tell whether the sorted, unfiltered `logs` of a block skip no index and reach its last transaction."""
    if not logs or header.transaction_count is None:
        return False
    is_consecutive = np.diff(logs.log_index.astype(np.int64)).max(initial=0) <= 1
    return bool(is_consecutive and logs.transaction_index[-1] >= header.transaction_count - 1)


async def fetch_unfiltered_logs(client: EndpointClient, header: BlockHeader) -> LogBatch | None:
    """Return None unless the response may have all logs of the block."""
    if is_filter_allowed(client, UNFILTERED):
        with contextlib.suppress(RpcError):
            result = await query_block(client, header, UNFILTERED)
            if result.logs is not None and not result.invalid_log_count:
                return validate_block_logs(client, result.logs, header, UNFILTERED)
    return None


async def fetch_indexed_logs(
    client: EndpointClient, header: BlockHeader, log_filter: LogFilter
) -> LogBatch | None:
    """Return the block's logs, unfiltered where that is allowed, if one response also shows its end."""
    number, workaround = header.number, client.limits.admission.workaround
    query = UNFILTERED if is_filter_allowed(client, UNFILTERED) else log_filter
    if not is_filter_allowed(client, query) or workaround.reads_blocks:
        return None
    with contextlib.suppress(RpcError):
        head = await client.get_tagged_header("latest")
        max_count = max(0, head.number - number) if head else 0
        max_count = min(max_count, (client.limits.max_range or max_count + 1) - 1)
        for count in sorted({min(count, max_count) for count in LATER_BLOCK_COUNTS}):
            call = query.apply_workaround(workaround).build_range_call(number, number + count)
            [result] = await client.call([call], is_conclusive)
            if result.logs is None:
                break
            served = drop_unrequested_logs(result.logs, query, number, number + count)
            logs = validate_block_logs(client, served, header, query)
            if (served.block_number > number).any() or has_last_transaction(header, logs):
                return logs
    return None
