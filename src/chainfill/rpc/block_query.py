"""One `eth_getLogs` answer for one block that is tied to the block's hash, even if it is empty.

A `blockHash` filter does that by itself. Some endpoints refuse or ignore it, or answer `[]` for an unknown
hash. They are asked by number, and an empty answer then needs the header, a log or the receipts as proof.
"""

import msgspec

from chainfill.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.exchange import Call, CallResult
from chainfill.rpc.headers import BlockHeader, build_header_call
from chainfill.rpc.log_filter import LogFilter, pack_addresses
from chainfill.rpc.log_parser import MalformedResponseError, parse_response
from chainfill.rpc.log_scan import UNFILTERED
from chainfill.rpc.permits import Outcome
from chainfill.rpc.validation import drop_stray_logs, is_possibly_truncated

MIN_REFUSAL_COUNT = 3
"""A transient error looks like the refusal of an unknown hash, so one probe proves no support."""

_UNKNOWN_HASH = bytes(range(32))
_PARAMETER_REFUSALS = (Outcome.UNKNOWN_ERROR, Outcome.UNSUPPORTED_METHOD, Outcome.RANGE_TOO_WIDE)


async def check_block_hash_support(client: EndpointClient) -> None:
    """An endpoint that does not refuse an unknown hash ties no answer to a hash."""
    if client.supports_block_hash is None:
        client.supports_block_hash = await _probe_unknown_hash(client)


async def query_block(client: EndpointClient, header: BlockHeader, log_filter: LogFilter) -> CallResult:
    """The caller must check the block hash of the logs. Raises `RpcError`."""
    if client.supports_block_hash is not False:
        [result] = await client.call([log_filter.build_block_call(header.hash)])
        is_ignored = result.logs and header.number not in result.logs.block_number
        is_empty = result.logs is not None and not len(result.logs)
        if is_empty and client.hash_refusal_count < MIN_REFUSAL_COUNT and may_have_logs(header, log_filter):
            is_ignored = not await _probe_unknown_hash(client)
        if not is_ignored and (result.failure is None or result.failure.outcome not in _PARAMETER_REFUSALS):
            return result
    [result] = await client.call([log_filter.build_range_call(header.number, header.number)])
    if result.logs is None:
        return result
    client.supports_block_hash = False
    if len(drop_stray_logs(result.logs, log_filter, header.number, header.number)):
        return result
    logs = await _fetch_all_logs(client, header) if may_have_logs(header, log_filter) else LogBatch.empty()
    return CallResult(logs=drop_stray_logs(logs, log_filter, header.number, header.number))


def may_have_logs(header: BlockHeader, log_filter: LogFilter) -> bool:
    if header.logs_bloom is None:
        return header.has_transactions
    return log_filter.may_match_bloom(header.logs_bloom)


async def _probe_unknown_hash(client: EndpointClient) -> bool:
    """Return whether the call failed."""
    call = LogFilter(None, pack_addresses([bytes(20)])).build_block_call(_UNKNOWN_HASH)
    [result] = await client.call([call], _is_refusal)
    client.hash_refusal_count = client.hash_refusal_count + 1 if result.logs is None else 0
    return result.logs is None


def _is_refusal(result: CallResult) -> bool:
    return result.failure is not None and result.failure.outcome in (
        Outcome.UNKNOWN_BLOCK,
        *_PARAMETER_REFUSALS,
    )


async def _fetch_all_logs(client: EndpointClient, header: BlockHeader) -> LogBatch:
    if not client.limits.requires_address:
        [result] = await client.call([UNFILTERED.build_range_call(header.number, header.number)])
        logs = drop_stray_logs(result.logs or LogBatch.empty(), UNFILTERED, header.number, header.number)
        is_whole = not is_possibly_truncated(len(logs), client.limits)
        if is_whole and len(logs) and logs.block_hash[0].tobytes() == header.hash:
            return logs
    return await _fetch_transaction_logs(client, header)


async def _fetch_transaction_logs(client: EndpointClient, header: BlockHeader) -> LogBatch:
    block_hash = f"0x{header.hash.hex()}"
    [block] = await client.call([build_header_call(header.number)])
    try:
        if block.value["hash"].lower() == block_hash:
            calls = [Call("eth_getTransactionReceipt", (value,)) for value in block.value["transactions"]]
            receipts = [result.value for result in await client.call(calls)]
            if all(receipt["blockHash"].lower() == block_hash for receipt in receipts):
                [reply] = parse_response(msgspec.json.encode({"result": receipts}))
                if reply.logs is not None:
                    return reply.logs
    except (AttributeError, LookupError, MalformedResponseError, TypeError):
        client.supports_block_hash = None  # The refusal of the filter may have been transient.
    raise client.build_error(f"neither logs nor receipts show that block {header.number} has no events")
