"""Checks on the logs of one response."""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import ConflictingLogsError, LogBatch
from chainfill.rpc.endpoints.limits import is_round_count
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.errors import InvalidResponseError, PositionConflictError
from chainfill.rpc.log_filter import LogFilter
from chainfill.runtime.jit import kernel
from chainfill.runtime.memory import WORD_SIZE, compare_words, get_address

MAX_LOG_INDEX = 2**32 - 1
MIN_HIDDEN_CAP = 16
MAX_UNREQUESTED_LOG_COUNT = 8
SURPRISING_GAP_LOG_COUNT = 12


def drop_unrequested_logs(
    logs: LogBatch, log_filter: LogFilter, first_block: int, last_block: int
) -> LogBatch:
    """Drop the logs that the request did not ask for, which must not serve as witnesses."""
    is_requested, count = log_filter.match_range(logs, first_block, last_block)
    return logs if count == len(is_requested) else logs.take(is_requested)


def sort_logs(*batches: LogBatch, drops_unmatched: bool = False) -> LogBatch:
    """Sort, and merge copies. Raises `InvalidResponseError` for conflicting copies or block hashes."""
    try:
        logs = LogBatch.merge(batches, drops_unmatched)
    except ConflictingLogsError as error:
        raise PositionConflictError(str(error)) from None
    if (row := _find_hash_conflict(logs.block_number, logs.block_hash)) >= 0:
        raise InvalidResponseError(f"the logs of block {logs.block_number[row]} have two hashes")
    return logs


def list_ambiguous_blocks(logs: LogBatch) -> set[int]:
    """Return the blocks in which several of `logs` share a position."""
    positions = np.stack([logs.block_number, logs.transaction_index, logs.log_index], axis=1)
    positions, counts = np.unique(positions, axis=0, return_counts=True)
    return set(positions[counts > 1, 0].tolist())


def select_logs_lacking_topics(logs: LogBatch, log_filter: LogFilter) -> LogBatch:
    """Return the `logs` that fail `log_filter` only because they have no topic at all."""
    if log_filter.topics is None or logs.topic_count.all():
        return LogBatch.empty()
    logs = logs.take(logs.topic_count == 0)
    return logs.take(LogFilter(None, log_filter.addresses).match(logs))


def separate_positions(logs: LogBatch) -> LogBatch:
    """Raise each repeated `log_index` of one block's receipts to the next free one of its transaction."""
    logs = logs.take(np.lexsort((logs.log_index, logs.transaction_index)))
    log_index = logs.log_index.copy()
    for row in np.flatnonzero(logs.transaction_index[1:] == logs.transaction_index[:-1]):
        log_index[row + 1] = max(log_index[row + 1], min(int(log_index[row]) + 1, MAX_LOG_INDEX))
    return replace(logs, log_index=log_index)


@kernel
def _find_hash_conflict(block_number: NDArray[np.int64], block_hash: NDArray[np.uint8]) -> int:
    """Return the first row with the previous row's `block_number` and another `block_hash`, or -1."""
    for row in range(1, len(block_number)):
        word = get_address(block_hash) + WORD_SIZE * row
        if (block_number[row] == block_number[row - 1]) & (compare_words(word, word - WORD_SIZE) != 0):
            return row
    return -1


def is_sequential(received: LogBatch, requested: LogBatch, limits: EndpointLimits) -> bool:
    """Whether a response that was cut is still a run of consecutive logs. `requested` lacks its stray logs.

    An endpoint that adds logs from outside the request may also add one from beyond the cut.
    """
    if len(requested) < len(received) or limits.has_sent_unrequested_logs:
        return False
    blocks = requested.block_number
    if (blocks[1:] < blocks[:-1]).any():
        return False
    return not (
        (limits.is_new or limits.has_omitted_logs or limits.truncation_count) and has_outlying_tail(blocks)
    )


def has_outlying_tail(blocks: NDArray[np.int64]) -> bool:
    """Whether the last few of the sorted `blocks` follow a long gap, as stray logs from beyond a cut do."""
    body, tail = blocks[:-MAX_UNREQUESTED_LOG_COUNT], blocks[-MAX_UNREQUESTED_LOG_COUNT - 1 :]
    if len(body) < MIN_HIDDEN_CAP:
        return False
    density = len(body) / (body[-1] - body[0] + 1)
    return bool((np.diff(tail).max() - 1) * density >= SURPRISING_GAP_LOG_COUNT)


def is_possibly_truncated(log_count: int, limits: EndpointLimits, margin: float = 0.25) -> bool:
    """Whether a hidden cap may have cut a response of `log_count` logs.

    `margin` allows for duplicate and stray logs, which may or may not count against the cap.
    """
    is_near_maximum = log_count >= max(MIN_HIDDEN_CAP, (1 - margin) * limits.max_log_count)
    return is_near_maximum or is_suspicious_count(log_count, limits)


def may_equal_cap(log_count: int, limits: EndpointLimits) -> bool:
    """Whether `log_count` is the endpoint's largest count, a round one, or that of a truncated response."""
    return log_count >= MIN_HIDDEN_CAP and is_possibly_truncated(log_count, limits, margin=0)


def is_near_count(log_count: int, larger_count: int) -> bool:
    """Whether the counts differ, but too little to be the caps of two backends, such as 500 and 1,000."""
    return larger_count / 2 < log_count < larger_count


def is_suspicious_count(log_count: int, limits: EndpointLimits) -> bool:
    """Backends behind one URL may have different caps, so a count far below the maximum can be one too."""
    return is_round_count(log_count) or log_count == limits.truncation_count
