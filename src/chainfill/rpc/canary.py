"""Requests a log that an endpoint has served before, to test whether it omits logs."""

from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.permits import ReferenceLog
from chainfill.rpc.log_filter import LogFilter, pack_addresses
from chainfill.rpc.request_context import Call


def build_reference_log(logs: LogBatch, row: int) -> ReferenceLog:
    return ReferenceLog(
        int(logs.block_number[row]),
        logs.address[row].tobytes(),
        next(iter(logs.get_topics(row)), None),
        logs.block_hash[row].tobytes(),
    )


def build_reference_call(canary: ReferenceLog) -> Call:
    log_filter = LogFilter((canary.topic,) if canary.topic else None, pack_addresses([canary.address]))
    return log_filter.build_range_call(canary.block_number, canary.block_number)


def has_canary(logs: LogBatch, canary: ReferenceLog) -> bool:
    return canary.block_number in logs.block_number
