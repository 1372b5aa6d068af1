"""The response to one range query, and whether a hidden cap may have cut it."""

from typing import NamedTuple

from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoints.permits import EndpointLimits
from chainfill.rpc.validation import (
    MAX_STRAY_LOG_COUNT,
    MIN_HIDDEN_CAP,
    SURPRISING_GAP_LOG_COUNT,
    has_outlying_tail,
    is_possibly_truncated,
    is_suspicious_count,
)


class RangeResponse(NamedTuple):
    logs: LogBatch
    """Sorted, unique and within the request."""
    first_block: int
    last_block: int
    last_queried_block: int
    """Above `last_block` if the query reaches beyond the task."""
    endpoint_index: int
    raw_log_count: int
    is_sequential: bool
    has_unrequested_logs: bool
    """This response or an earlier one of the endpoint had logs that were not requested."""
    is_fallback: bool
    """No other healthy endpoint was left to ask."""
    anchor_block: int | None
    """The block of the last log that was proven when the response arrived."""


def drop_sparse_last_block(answer: RangeResponse) -> RangeResponse:
    """A few logs of the query's last block may be stray logs from beyond a cut."""
    logs = answer.logs.slice_blocks(0, answer.last_queried_block - 1)
    if len(logs) < MIN_HIDDEN_CAP or not 0 < len(answer.logs) - len(logs) <= MAX_STRAY_LOG_COUNT:
        return answer
    return answer._replace(logs=logs, last_block=min(answer.last_block, answer.last_queried_block - 1))


def find_inner_rows(answer: RangeResponse) -> range:
    """Return the rows of all logs but a few in the first and in the last block, which may be stray logs."""
    blocks = answer.logs.block_number
    start, stop = blocks.searchsorted([answer.first_block + 1, answer.last_queried_block]).tolist()
    # An endpoint's first stray logs may all match the filter, and be all that it sends for a range.
    has_only_ends = 0 < start == stop < len(blocks) and answer.last_queried_block > answer.first_block + 1
    if not (answer.has_unrequested_logs or has_only_ends):
        stop = len(blocks)
        if not _may_have_gap_after_first_block(answer, start):
            return range(stop)
    is_padding = answer.anchor_block is not None and answer.first_block < answer.anchor_block
    start = start if is_padding or start <= MAX_STRAY_LOG_COUNT else 0
    stop = stop if len(blocks) - stop <= MAX_STRAY_LOG_COUNT else len(blocks)
    return range(start, max(start, stop))


def _may_have_gap_after_first_block(answer: RangeResponse, first_count: int) -> bool:
    """An endpoint may cut the start of a response, and add logs of the range's first block."""
    blocks = answer.logs.block_number[first_count:]
    if len(blocks) < MIN_HIDDEN_CAP or not first_count:
        return False
    if answer.anchor_block != answer.first_block:
        return True
    expected_count = (blocks[0] - answer.first_block - 1) * len(blocks) / (blocks[-1] - blocks[0] + 1)
    return expected_count >= SURPRISING_GAP_LOG_COUNT or is_suspicious_count(len(blocks), EndpointLimits())


def may_be_truncated(answer: RangeResponse, limits: EndpointLimits) -> bool:
    blocks = answer.logs.block_number
    # A new cap shows when the next request resumes at the cut, unless one block has more logs than it allows.
    is_single_block = len(blocks) >= MIN_HIDDEN_CAP and blocks[0] == blocks[-1]
    return is_single_block or _has_suspect_count(answer, limits) or is_arbitrary_subset(answer, limits)


def may_lack_start(answer: RangeResponse, limits: EndpointLimits) -> bool:
    is_below_suffix_cap = (
        len(answer.logs) < 0.75 * limits.max_anchored_log_count and limits.truncation_count is None
    )
    return is_arbitrary_subset(answer, limits) or (
        _has_suspect_count(answer, limits) and not is_below_suffix_cap
    )


def _has_suspect_count(answer: RangeResponse, limits: EndpointLimits) -> bool:
    return any(is_possibly_truncated(count, limits) for count in (len(answer.logs), answer.raw_log_count))


def is_arbitrary_subset(answer: RangeResponse, limits: EndpointLimits) -> bool:
    """A response that is not sequential and was cut proves no span."""
    if answer.is_sequential:
        return False
    log_count = len(answer.logs)
    margin = max(0.02, MAX_STRAY_LOG_COUNT / max(limits.max_log_count, 1))
    if limits.truncation_count is not None and log_count >= limits.truncation_count - MAX_STRAY_LOG_COUNT > 0:
        return True
    return (
        is_possibly_truncated(log_count, limits, margin)
        or is_suspicious_count(answer.raw_log_count, limits)
        or has_outlying_tail(answer.logs)
    )
