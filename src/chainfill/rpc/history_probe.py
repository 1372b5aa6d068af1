"""Finds where an endpoint's log history begins. A pruned node may answer `[]` instead of an error.

Headers outlive logs, so a block with a bloom or with transactions, but without logs or receipts, is pruned.
"""

from enum import Enum

from chainfill.logs import LogBatch
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.exchange import Call, CallResult
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.permits import Outcome

SCAN_WIDTHS = (1, 32, 1_000)
SAMPLE_COUNT = 24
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
    first_log_block = None
    for width in SCAN_WIDTHS:
        last_block = min(start_block + min(width, client.limits.max_range or width) - 1, head_block)
        result = await _get_logs(client, _UNFILTERED, start_block, last_block)
        if result.logs is not None and len(result.logs):
            if await _examine_filtered(client, result.logs) is _Verdict.PRUNED:
                return int(result.logs.block_number[0])
            first_log_block = max(start_block, int(result.logs.block_number.min()))
        if first_log_block is not None or result.failure is not None or last_block == head_block:
            break

    # Sample the blocks below the first visible log, the earliest most densely.
    block_count = (head_block + 1 if first_log_block is None else first_log_block) - start_block
    if first_log_block is None:
        offsets = {int(block_count ** (index / SAMPLE_COUNT)) - 1 for index in range(SAMPLE_COUNT)}
        offsets |= set(range(min(block_count, SAMPLE_COUNT)))
    else:
        offsets = set(range(max(0, block_count - SAMPLE_COUNT // 6), block_count))
    verdict, block = await _examine_blocks(client, sorted(start_block + offset for offset in offsets))
    return block if verdict is _Verdict.PRUNED else None


async def _examine_blocks(client: EndpointClient, numbers: list[int]) -> tuple[_Verdict, int]:
    """Return the verdict on the lowest of `numbers` that allows one."""
    has_tried_receipts = False
    for start in range(0, len(numbers), 4):
        for header in filter(None, await client.get_headers(numbers[start : start + 4])):
            verdict = _Verdict.UNKNOWN
            if header.logs_bloom is not None:
                verdict = await _examine_logs(client, header)
            elif not has_tried_receipts and (header.has_transactions or start == 0):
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
            client.report(omission_count=empty_count, lowest_log_block=block, log_count=1)
            return _Verdict.RETAINED
    return _Verdict.PRUNED


async def _get_logs(
    client: EndpointClient, log_filter: LogFilter, first_block: int, last_block: int
) -> CallResult:
    [result] = await client.call(
        [Call("eth_getLogs", (log_filter.build_range_query(first_block, last_block),))]
    )
    _check_endpoint_failure(client, result)
    return result


def _check_endpoint_failure(client: EndpointClient, result: CallResult) -> None:
    if result.failure is not None and result.failure.outcome in _ENDPOINT_FAILURES:
        raise client.build_error(result.failure.message)
