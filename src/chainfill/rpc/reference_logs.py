"""Requests a log that is known to exist, to test whether an endpoint omits logs."""

from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.audit_findings import ReferenceLog
from chainfill.rpc.log_filter import LogFilter, pack_addresses


def build_reference_log(logs: LogBatch, row: int, log_count: int = 1) -> ReferenceLog:
    return ReferenceLog(
        int(logs.block_number[row]),
        logs.address[row].tobytes(),
        next(iter(logs.get_topics(row)), None),
        logs.block_hash[row].tobytes(),
        log_count,
    )


def build_reference_filter(log: ReferenceLog) -> LogFilter:
    return LogFilter((log.topic,) if log.topic else None, pack_addresses([log.address]))


def has_reference_log(logs: LogBatch, log: ReferenceLog) -> bool:
    return bool((logs.block_number == log.block_number).sum() >= log.log_count)
