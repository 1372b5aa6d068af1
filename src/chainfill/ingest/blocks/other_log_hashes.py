"""Ties logs to a branch on chains, such as XDC, whose logs never have the hash of their header."""

from chainfill.ingest.blocks.block_query import has_hash
from chainfill.model.logs import LogBatch
from chainfill.rpc.calls import Call
from chainfill.rpc.endpoint_client import EndpointClient, is_conclusive
from chainfill.rpc.endpoints.findings import ReferenceLog
from chainfill.rpc.errors import RejectedLogsError
from chainfill.rpc.headers import BlockHeader, build_header_call
from chainfill.rpc.reference_logs import build_reference_filter, has_reference_log


async def detect_other_log_hashes(client: EndpointClient) -> bool:
    """Test the block of a known log. Raises `RpcError`."""
    log = client.limits.highest_reference_log or client.limits.lowest_reference_log
    if log is not None and not client.has_other_log_hashes:
        [header] = await client.get_headers([log.block_number])
        if header and header.hash != log.block_hash and await is_log_of_block(client, log, header.hash):
            client.has_other_log_hashes = True
    return client.has_other_log_hashes


async def is_log_of_block(client: EndpointClient, log: ReferenceLog, header_hash: bytes) -> bool:
    """Tell whether a request by `header_hash` returns `log`, which no other branch or network could do."""
    for call in (
        build_reference_filter(log).build_block_call(header_hash),
        Call("eth_getBlockReceipts", (f"0x{header_hash.hex()}",)),
    ):
        [result] = await client.call([call], is_conclusive)
        if result.logs is not None and has_reference_log(result.logs, log):
            return True
    return False


async def is_log_of_header(client: EndpointClient, log: ReferenceLog, header: BlockHeader) -> bool:
    return header.hash == log.block_hash or await is_log_of_block(client, log, header.hash)


async def check_branch_by_transactions(client: EndpointClient, header: BlockHeader, logs: LogBatch) -> None:
    """Raise `RpcError` unless `header` is still canonical, and lists the transaction of each of `logs`."""
    if header.is_skipped:
        return
    [block] = await client.call([build_header_call(header.number)])
    if not has_hash(block.value, "hash", header):
        raise client.build_error(f"block {header.number} changed while its logs were read")
    transactions = {str(value).lower() for value in block.value.get("transactions") or ()}
    if any(f"0x{value.tobytes().hex()}" not in transactions for value in logs.transaction_hash):
        cause = f"a log of block {header.number} is from a transaction that its header lacks"
        raise RejectedLogsError(f"{client.endpoint.label}: {cause}")
