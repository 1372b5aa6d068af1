"""Finds the blocks in which one endpoint shows any log, with unfiltered queries."""

import math
from typing import NamedTuple

import numpy as np

from chainfill.model.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.permits import Outcome
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.request_context import Call, CallResult
from chainfill.rpc.validation import drop_unrequested_logs

UNFILTERED = LogFilter(None, None)
WINDOW_BLOCKS = 1_024
WINDOW_GROWTH = 32
SPACINGS_PER_WINDOW = 4
MAX_SCAN_CALLS = 24
MIN_SCAN_BLOCKS = 16_384
"""Accepted calls for a scan's first blocks don't count: under any range cap they cost less than headers."""
SPACING_SAMPLE_COUNT = 16
EXPECTED_BLOCK_COUNT = 14
"""A range that should hold this many blocks with logs is not empty by chance."""

ENDPOINT_FAILURES = (Outcome.RATE_LIMITED, Outcome.QUOTA_EXCEEDED, Outcome.UNAVAILABLE, Outcome.TIMEOUT)
_FINAL_FAILURES = (Outcome.ADDRESS_REQUIRED, Outcome.PRUNED, Outcome.UNSUPPORTED_METHOD)


class Scan(NamedTuple):
    blocks: list[int]
    """The blocks with logs, in ascending order."""
    next_block: int
    logs: LogBatch | None
    """Of the first response that had any."""


async def call_endpoint(client: EndpointClient, call: Call) -> CallResult:
    """Raises `RpcError` for a failure that says nothing about the call."""
    [result] = await client.call([call])
    if result.failure is not None and result.failure.outcome in ENDPOINT_FAILURES:
        raise client.build_error(result.failure.message)
    return result


async def scan_blocks(
    client: EndpointClient, first_block: int, end_block: int, width: int, min_count: int = 1
) -> Scan:
    """Query growing windows up to `end_block`, until `min_count` blocks have shown logs."""
    blocks: list[int] = []
    first_logs = None
    growth = WINDOW_GROWTH
    call_count, counted_block = 0, first_block + MIN_SCAN_BLOCKS
    while call_count < MAX_SCAN_CALLS:
        width = min(width, client.limits.max_range or width, end_block + 1 - first_block)
        if width <= 0 or len(blocks) >= min_count:
            break
        last_block = first_block + width - 1
        call = UNFILTERED.build_range_call(first_block, last_block)
        if width > WINDOW_BLOCKS:
            # It may reach dense blocks, and then a timeout or a gateway error is about its size too.
            [result] = await client.call([call], is_conclusive)
        else:
            result = await call_endpoint(client, call)
        call_count += result.failure is not None or last_block >= counted_block
        if result.failure is None:
            logs = drop_unrequested_logs(result.logs or LogBatch.empty(), UNFILTERED, first_block, last_block)
            blocks += np.unique(logs.block_number).tolist()
            first_logs = first_logs or logs or None
            first_block, width = last_block + 1, width * growth
        elif result.failure.outcome in _FINAL_FAILURES:
            break
        elif width == 1 and result.failure.outcome is Outcome.TOO_MANY_RESULTS:
            blocks.append(first_block)
            first_block += 1
        elif result.failure.outcome is Outcome.RANGE_TOO_WIDE:
            range_cap = result.failure.stated_limit
            width, growth = range_cap if range_cap and range_cap < width else (width + 2) // 4, 1
        else:
            # Quiet blocks may follow the dense ones, but an unrecognized error may be a range cap.
            width = (width + 2) // 4
            growth = 2 if result.failure.outcome is Outcome.TOO_MANY_RESULTS else 1
    return Scan(blocks, first_block, first_logs)


async def find_lowest_log(
    client: EndpointClient, start_block: int, known_block: int, head_block: int
) -> tuple[int, int]:
    """Return the lowest block that shows logs, or any below `start_block`, and the spacing there."""
    spacing = WINDOW_BLOCKS // SPACINGS_PER_WINDOW
    while True:
        known_block = await _bisect_lowest_log(
            client, start_block, known_block, SPACINGS_PER_WINDOW * spacing
        )
        spacing = await _measure_spacing(client, known_block, head_block)
        block_count = min(EXPECTED_BLOCK_COUNT * spacing, known_block)
        scan = await scan_blocks(client, known_block - block_count, known_block - 1, block_count)
        known_block = min(scan.blocks, default=known_block)
        if not scan.blocks or known_block <= start_block:
            return known_block, spacing


async def _bisect_lowest_log(client: EndpointClient, start_block: int, known_block: int, width: int) -> int:
    """Return a low block with logs, or `known_block`. It misses those below an empty window."""
    end_block = known_block
    while start_block < end_block:
        middle = max(start_block, (start_block + end_block - width) // 2)
        scan = await scan_blocks(client, middle, min(middle + width, end_block) - 1, width)
        if scan.blocks:
            known_block, end_block = scan.blocks[0], middle
        else:
            start_block = middle + width
    return known_block


async def _measure_spacing(client: EndpointClient, log_block: int, head_block: int) -> int:
    """Return the mean distance from a block after `log_block` to the next log.

    Unlike the inverse of the density, a burst of logs hardly lowers it. From few logs it is overestimated.
    """
    scan = await scan_blocks(client, log_block + 1, head_block, WINDOW_BLOCKS, SPACING_SAMPLE_COUNT)
    gaps = np.diff([log_block, *scan.blocks, scan.next_block]).astype(float)
    spacing: int = math.ceil((gaps * (gaps + 1)).sum() / (2 * gaps.sum()))
    if len(scan.blocks) >= SPACING_SAMPLE_COUNT:
        return spacing
    return max(spacing, WINDOW_BLOCKS) * SPACING_SAMPLE_COUNT // len(gaps)


async def is_visible_from(client: EndpointClient, start_block: int, log_block: int) -> bool:
    """Whether the widest accepted query from `start_block` on shows the logs of `log_block`.

    Some nodes answer `[]` for a whole range that starts in pruned history.
    """
    refused_block, accepted_block, first_block = start_block - 1, log_block, start_block
    while first_block > refused_block:
        [result] = await client.call([UNFILTERED.build_range_call(first_block, log_block)])
        if result.failure is not None and result.failure.outcome is Outcome.RANGE_TOO_WIDE:
            refused_block = first_block
        elif result.logs:
            accepted_block = first_block
        else:
            return False
        first_block = (refused_block + accepted_block) // 2
    return True


def is_conclusive(result: CallResult) -> bool:
    """For calls that are expected to fail: the failure is neither retried nor held against the endpoint."""
    retried_outcomes = (Outcome.RATE_LIMITED, Outcome.QUOTA_EXCEEDED, Outcome.BATCH_TOO_LARGE)
    return result.failure is None or result.failure.outcome not in retried_outcomes
