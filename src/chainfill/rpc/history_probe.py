"""Finds where an endpoint's log history begins. A pruned node may answer `[]` instead of an error.

Headers outlive logs, so a block with a bloom or with transactions, but without logs or receipts, is pruned.
"""

from collections.abc import Sequence
from enum import Enum
from typing import NamedTuple

import numpy as np

from chainfill.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.exchange import Call, CallResult
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.permits import Canary, Outcome
from chainfill.rpc.validation import drop_stray_logs

SCAN_WIDTHS = (1, 32, 1_000)
SAMPLE_COUNT = 16
SURPRISING_BLOCK_COUNT = 8
"""A gap is suspect if the density after it would put this many blocks with logs into it."""
EXPECTED_BLOCK_COUNT = 12
MAX_HEADER_COUNT = 1_000
MAX_SEARCH_COUNT = 3
EMPTY_ANSWER_COUNT = 12
"""Answers that must agree before a block counts as pruned: some providers answer `[]` at random."""
PRUNED_ERROR_COUNT = 3
BISECTION_STEPS = 8

_UNFILTERED = LogFilter(None, None)
_ENDPOINT_FAILURES = (Outcome.RATE_LIMITED, Outcome.QUOTA_EXCEEDED, Outcome.UNAVAILABLE, Outcome.TIMEOUT)


class _Verdict(Enum):
    RETAINED = 1
    PRUNED = 2
    UNKNOWN = 3


class _VisibleLogs(NamedTuple):
    first_block: int
    density: float
    """The share of the blocks from `first_block` on that have logs."""
    logs: LogBatch | None


_NOTHING_VISIBLE = _VisibleLogs(0, 0.0, None)


async def find_history_start(client: EndpointClient, start_block: int, head_block: int) -> int:
    """Return 0 if no block from `start_block` on is found pruned, else a block above those that are.

    Raises `RpcError`.
    """
    if start_block > head_block:
        return 0
    pruned_block = await _find_pruned_block(client, start_block, head_block)
    if pruned_block is None:
        return 0
    retained_block = head_block + 1
    for _ in range(BISECTION_STEPS):
        middle = (pruned_block + retained_block) // 2
        if middle == pruned_block:
            break
        verdict, block = await _examine_blocks(client, list(range(middle, min(middle + 8, retained_block))))
        if verdict is _Verdict.RETAINED:
            retained_block = block
        else:
            pruned_block = middle
    return retained_block


async def _find_pruned_block(client: EndpointClient, start_block: int, head_block: int) -> int | None:
    blocks = await _scan_blocks(client, start_block, head_block)
    if blocks.logs is not None and await _examine_filtered(client, blocks.logs) is _Verdict.PRUNED:
        return blocks.first_block
    if (
        blocks.logs is not None
        and (blocks.first_block - start_block) * blocks.density < SURPRISING_BLOCK_COUNT
    ):
        sample = list(range(max(start_block, blocks.first_block - SAMPLE_COUNT // 4), blocks.first_block))
    else:
        block_count = head_block + 1 - start_block
        offsets = {int(block_count ** (index / SAMPLE_COUNT)) - 1 for index in range(SAMPLE_COUNT)}
        sample = sorted(start_block + offset for offset in offsets)
    verdict, block = await _examine_blocks(client, sample)
    if verdict is _Verdict.PRUNED:
        return block

    # Few blocks may have logs. Where the visible ones begin abruptly, look at enough blocks just below.
    end_block = block if verdict is _Verdict.RETAINED else head_block
    for _ in range(MAX_SEARCH_COUNT):
        visible = blocks if blocks.density else await _search_visible_logs(client, start_block, end_block)
        if (visible.first_block - start_block) * visible.density < SURPRISING_BLOCK_COUNT:
            break
        header_count = min(int(EXPECTED_BLOCK_COUNT / visible.density), MAX_HEADER_COUNT)
        lowest_block = max(start_block, visible.first_block - header_count)
        verdict, end_block = await _examine_blocks(client, list(range(lowest_block, visible.first_block)))
        if verdict is not _Verdict.RETAINED:
            return end_block if verdict is _Verdict.PRUNED else None
        blocks = _NOTHING_VISIBLE
    return None


async def _search_visible_logs(client: EndpointClient, start_block: int, end_block: int) -> _VisibleLogs:
    """Bisect for the lowest blocks that show logs."""
    lowest = _NOTHING_VISIBLE
    while start_block < end_block:
        middle = (start_block + end_block) // 2
        visible = await _scan_blocks(client, middle, end_block, SCAN_WIDTHS[-1:])
        if not visible.density:
            start_block = middle + SCAN_WIDTHS[-1]
            continue
        lowest = visible
        end_block = middle if middle - start_block > SCAN_WIDTHS[-1] // 8 else start_block
    return lowest


async def _scan_blocks(
    client: EndpointClient, first_block: int, end_block: int, widths: Sequence[int] = SCAN_WIDTHS
) -> _VisibleLogs:
    """Ask for all logs from `first_block` on, in ever wider ranges until there are some."""
    for width in widths:
        last_block = min(first_block + min(width, client.limits.max_range or width) - 1, end_block)
        result = await _get_logs(client, _UNFILTERED, first_block, last_block)
        if result.failure is not None:
            is_dense = result.failure.outcome is Outcome.TOO_MANY_RESULTS
            return _VisibleLogs(first_block, 1.0, None) if is_dense else _NOTHING_VISIBLE
        logs = drop_stray_logs(result.logs or LogBatch.empty(), _UNFILTERED, first_block, last_block)
        if len(logs):
            numbers = np.unique(logs.block_number)
            # The first block is no evidence of the density: the range was chosen to begin with it.
            density = max(len(numbers) - 1, 0.5) / max(last_block - int(numbers[0]), width // 4, 1)
            return _VisibleLogs(int(numbers[0]), density, logs)
        if last_block == end_block:
            break
    return _NOTHING_VISIBLE


async def _examine_blocks(client: EndpointClient, numbers: list[int]) -> tuple[_Verdict, int]:
    """Return the verdict on the lowest of `numbers` that allows one."""
    has_tried_receipts = False
    batch_size = max(4, len(numbers) // 10)
    for start in range(0, len(numbers), batch_size):
        for header in filter(None, await client.get_headers(numbers[start : start + batch_size])):
            verdict = _Verdict.UNKNOWN
            if header.logs_bloom is not None:
                verdict = await _examine_logs(client, header)
            elif not has_tried_receipts and (header.has_transactions or header.number in numbers[:2]):
                has_tried_receipts = header.has_transactions
                verdict = await _examine_receipts(client, header)
            if verdict is not _Verdict.UNKNOWN:
                return verdict, header.number
    return _Verdict.UNKNOWN, -1


async def _examine_logs(client: EndpointClient, header: BlockHeader) -> _Verdict:
    for empty_count in range(EMPTY_ANSWER_COUNT):
        result = await _get_logs(client, _UNFILTERED, header.number, header.number)
        if result.failure is not None and result.failure.outcome is not Outcome.PRUNED:
            return await _examine_receipts(client, header, has_logs=True)
        if result.logs is not None and len(result.logs):
            client.report(omission_count=empty_count)
            return await _examine_filtered(client, result.logs)
    return _Verdict.PRUNED


async def _examine_receipts(client: EndpointClient, header: BlockHeader, has_logs: bool = False) -> _Verdict:
    for attempt_count in range(1, EMPTY_ANSWER_COUNT + 1):
        [result] = await client.call([Call("eth_getBlockReceipts", (hex(header.number),))])
        _check_endpoint_failure(client, result)
        if result.failure is not None and result.failure.outcome is not Outcome.PRUNED:
            return _Verdict.UNKNOWN
        if result.logs is not None and len(result.logs):
            return await _examine_filtered(client, result.logs)
        if result.failure is not None and attempt_count >= PRUNED_ERROR_COUNT:
            break
        if result.logs is not None and not has_logs:
            return _Verdict.UNKNOWN
    is_conclusive = has_logs or header.has_transactions or result.failure is not None
    return _Verdict.PRUNED if is_conclusive else _Verdict.UNKNOWN


async def _examine_filtered(client: EndpointClient, logs: LogBatch) -> _Verdict:
    """Ask for a known log by its address and topic: a node may keep logs longer than their index."""
    block = int(logs.block_number.min())
    row = int(logs.block_number.argmin())
    log_filter = LogFilter(tuple(logs.get_topics(row)[:1]) or None, logs.address[row : row + 1])
    for empty_count in range(EMPTY_ANSWER_COUNT):
        result = await _get_logs(client, log_filter, block, block)
        if result.failure is not None and result.failure.outcome is not Outcome.PRUNED:
            return _Verdict.UNKNOWN
        if result.logs is not None and len(result.logs):
            client.report(
                omission_count=empty_count,
                lowest_log_block=block,
                log_count=1,
                canary=Canary(block, logs.address[row].tobytes()),
            )
            return _Verdict.RETAINED
    return _Verdict.PRUNED


async def _get_logs(
    client: EndpointClient, log_filter: LogFilter, first_block: int, last_block: int
) -> CallResult:
    [result] = await client.call([log_filter.build_range_call(first_block, last_block)])
    _check_endpoint_failure(client, result)
    return result


def _check_endpoint_failure(client: EndpointClient, result: CallResult) -> None:
    if result.failure is not None and result.failure.outcome in _ENDPOINT_FAILURES:
        raise client.build_error(result.failure.message)
