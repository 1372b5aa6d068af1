"""Checks on the logs of one response."""

import numpy as np

from chainfill.logs import ConflictingLogsError, LogBatch
from chainfill.rpc.endpoint_trust import MIN_ANSWERS
from chainfill.rpc.errors import InvalidResponseError
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.permits import EndpointLimits

MIN_HIDDEN_CAP = 16
MAX_STRAY_LOG_COUNT = 8
SURPRISING_GAP_LOG_COUNT = 12


def drop_stray_logs(logs: LogBatch, log_filter: LogFilter, first_block: int, last_block: int) -> LogBatch:
    """Drop the logs that the request did not ask for, which must not serve as witnesses."""
    is_requested = (
        log_filter.match(logs) & (logs.block_number >= first_block) & (logs.block_number <= last_block)
    )
    return logs if is_requested.all() else logs.take(is_requested)


def sort_logs(*batches: LogBatch, drops_unmatched: bool = False) -> LogBatch:
    """Sort, and merge copies. Raises `InvalidResponseError` for conflicting copies or block hashes."""
    try:
        logs = LogBatch.merge(batches, drops_unmatched)
    except ConflictingLogsError as error:
        raise InvalidResponseError(str(error)) from None
    hashes = logs.block_hash.view(np.uint64)[:, 3]
    is_conflict = (logs.block_number[1:] == logs.block_number[:-1]) & (hashes[1:] != hashes[:-1])
    if is_conflict.any():
        raise InvalidResponseError(
            f"the logs of block {logs.block_number[is_conflict.argmax()]} have two hashes"
        )
    return logs


def is_sequential(received: LogBatch, requested: LogBatch, limits: EndpointLimits) -> bool:
    """Whether a response that was cut is still a run of consecutive logs. `requested` lacks its stray logs.

    An endpoint that adds logs from outside the request may also add one from beyond the cut.
    """
    if len(requested) < len(received) or limits.has_sent_stray_logs:
        return False
    blocks = requested.block_number
    if (blocks[1:] < blocks[:-1]).any():
        return False
    # Before the endpoint is known for that, such a log shows as one of a few after a long gap.
    body, tail = blocks[:-MAX_STRAY_LOG_COUNT], blocks[-MAX_STRAY_LOG_COUNT - 1 :]
    if len(body) < MIN_HIDDEN_CAP or limits.required_answers == MIN_ANSWERS:
        return True
    density = len(body) / (body[-1] - body[0] + 1)
    return bool((np.diff(tail).max() - 1) * density < SURPRISING_GAP_LOG_COUNT)


def is_possibly_truncated(log_count: int, limits: EndpointLimits, margin: float = 0.25) -> bool:
    """Whether a hidden cap may have cut a response of `log_count` logs.

    `margin` allows for duplicate and stray logs, which may or may not count against the cap.
    """
    is_near_maximum = log_count >= max(MIN_HIDDEN_CAP, (1 - margin) * limits.max_log_count)
    return is_near_maximum or is_suspicious_count(log_count, limits)


def is_suspicious_count(log_count: int, limits: EndpointLimits) -> bool:
    """Backends behind one URL may have different caps, so a count far below the maximum can be one too."""
    is_round = log_count >= 50 and (log_count % 50 == 0 or log_count.bit_count() == 1)
    return is_round or log_count == limits.truncation_count
