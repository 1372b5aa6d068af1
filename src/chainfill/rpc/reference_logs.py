"""Requests a log that is known to exist, to test whether an endpoint omits logs."""

from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.findings import ReferenceLog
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
    """Another network may have the same event at the same height, so the block hash must match too."""
    hashes = logs.block_hash[logs.block_number == log.block_number]
    return len(hashes) >= log.log_count and log.block_hash in (b"", hashes[:1].tobytes())
