"""Detects an endpoint that serves the logs outside of a block's transactions only for that block's hash."""

import contextlib

from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import MAX_ATTEMPTS, EndpointClient, is_conclusive
from chainfill.rpc.endpoints.findings import Contradiction
from chainfill.rpc.endpoints.observations import ObservedContradiction
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BLOOM_BYTES
from chainfill.rpc.log_comparison import subtract_logs
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.reference_logs import build_reference_filter, build_reference_log
from chainfill.rpc.validation import drop_unrequested_logs


async def check_system_logs(client: EndpointClient, number: int, log_filter: LogFilter) -> None:
    """Report a log of block `number` that is outside of its bloom, and that only its hash ever returns."""
    if client.limits.admission.workaround.reads_blocks:
        return
    [log_filter, *_] = log_filter.partition(client.limits)
    calls = [log_filter.build_range_call(number - 1, number + 1)] * MAX_ATTEMPTS
    with contextlib.suppress(RpcError):
        header, child = await client.get_headers([number, number + 1])
        if header is None or child is None:
            return
        by_hash, *by_range = await client.call(
            [log_filter.build_block_call(header.hash), *calls], is_conclusive
        )
        missing = drop_unrequested_logs(by_hash.logs or LogBatch.empty(), log_filter, number, number)
        for result in by_range:
            missing = LogBatch.empty() if result.logs is None else subtract_logs(missing, result.logs)
        for log in (build_reference_log(missing, row) for row in range(len(missing))):
            bloom = header.logs_bloom if header.has_transactions else bytes(BLOOM_BYTES)
            if bloom is not None and not build_reference_filter(log).may_match_bloom(bloom):
                reason = f"eth_getLogs returns a system log of block {number} only for that block's hash"
                client.report(ObservedContradiction(Contradiction(number, reason, log)))
                return
