"""Finds where an endpoint's log history begins. A pruned node may answer `[]` instead of an error.

Pruning removes a prefix, so only the blocks below the lowest visible log are in doubt. Headers outlive logs,
so a block there with a bloom or with transactions, but without logs or receipts, is pruned.

See journal/pruned-history.md.
"""

import logging
import zlib
from collections.abc import Sequence
from enum import Enum
from itertools import islice

from chainfill.model.config.model import Source
from chainfill.model.logs import LogBatch
from chainfill.rpc.canary import build_reference_call, build_reference_log, has_canary
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.endpoints.permits import Outcome, ReferenceLog
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_scan import (
    EXPECTED_BLOCK_COUNT,
    UNFILTERED,
    WINDOW_BLOCKS,
    Scan,
    call_endpoint,
    find_lowest_log,
    is_visible_from,
    scan_blocks,
)
from chainfill.rpc.request_context import Call
from chainfill.rpc.state_probe import find_first_deployment, find_last_state_change

logger = logging.getLogger(__name__)

SAMPLE_COUNT = 16
MIN_HEADER_COUNT = 4
MAX_HEADER_COUNT = 280_000
SAMPLED_HEADER_COUNT = 12_000
"""Without unfiltered ranges the spacing of the logs is unknown, so at least this many headers are read."""
MAX_UNCHECKED_BLOCK_COUNT = 20_000
"""After this many blocks with transactions and no bloom, the headers are taken to have no blooms at all."""
MAX_HEADER_BATCH = 100
DEPLOYMENT_PROBE_CALLS = 64
EMPTY_ANSWER_COUNT = 12
"""Answers that must agree before a block counts as pruned: some providers answer `[]` at random."""
PRUNED_ERROR_COUNT = 3
BISECTION_STEPS = 8


class _ProbeResult(Enum):
    RETAINED = 1
    PRUNED = 2
    UNKNOWN = 3
    NO_RECEIPTS = 4


async def find_history_start(
    client: EndpointClient, sources: Sequence[Source], start_block: int, head_block: int
) -> int:
    """Return 0 if no block that `sources` need is found pruned, else a block above those that are.

    Raises `RpcError`.
    """
    start_block = max(start_block, 1)  # The genesis block has no transactions.
    if start_block > head_block:
        return 0
    if (canary := client.limits.canary) is not None:
        is_checked = client.limits.history_checksum == _compute_checksum(
            sources, start_block, canary.block_number
        )
        if is_checked and await _examine_canary(client, canary) is _ProbeResult.RETAINED:
            return 0
    scan = await scan_blocks(client, start_block, min(start_block + WINDOW_BLOCKS, head_block), width=1)
    if scan.logs is not None:
        status, block = await _examine_filtered(client, scan.logs), scan.blocks[0]
    else:
        block_count = head_block + 1 - start_block
        offsets = {int(block_count ** (index / SAMPLE_COUNT)) - 1 for index in range(SAMPLE_COUNT)}
        status, block = await _examine_blocks(client, sorted(start_block + offset for offset in offsets))
    if status is not _ProbeResult.PRUNED:
        lowest_block = head_block + 1 if block < 0 else block
        status, block = await _search_below(client, sources, scan, start_block, lowest_block, head_block)
    if status is _ProbeResult.UNKNOWN and scan.logs is None:
        logs = (await scan_blocks(client, max(start_block, block), head_block, width=1)).logs
        if logs is not None:
            status, block = await _examine_filtered(client, logs), int(logs.block_number.min())
    if status is _ProbeResult.PRUNED:
        return await _bisect_history_start(client, block, head_block)
    client.report(history_checksum=_compute_checksum(sources, start_block, block))
    return 0


def _compute_checksum(sources: Sequence[Source], start_block: int, lowest_log_block: int) -> int:
    """The headers below `lowest_log_block` need no second reading while the endpoint shows its logs."""
    fingerprints = sorted({source.fingerprint for source in sources})
    return zlib.crc32(f"{fingerprints} {start_block} {lowest_log_block}".encode())


async def _search_below(
    client: EndpointClient,
    sources: Sequence[Source],
    first_scan: Scan,
    start_block: int,
    lowest_block: int,
    head_block: int,
) -> tuple[_ProbeResult, int]:
    """Return `PRUNED` and such a block, or `UNKNOWN` and the lowest block that shows logs."""
    deployment_block = None
    accepts_scans = first_scan.next_block > start_block
    sample_count, longest_search = MAX_HEADER_COUNT if lowest_block > head_block else SAMPLED_HEADER_COUNT, 0
    while lowest_block > start_block:
        numbers: Sequence[int] = range(start_block, lowest_block)
        if not accepts_scans:
            numbers = _spread_blocks(numbers, sample_count)
        elif len(numbers) > MIN_HEADER_COUNT:
            lowest_block, spacing = await find_lowest_log(
                client, first_scan.next_block, lowest_block, head_block
            )
            header_count = min(EXPECTED_BLOCK_COUNT * spacing, MAX_HEADER_COUNT)
            numbers = range(max(start_block, lowest_block - header_count), lowest_block)[::-1]
        if len(numbers) > DEPLOYMENT_PROBE_CALLS and deployment_block is None:
            deployment_block = await find_first_deployment(client, sources, start_block, head_block)
            if deployment_block > start_block and not await is_visible_from(
                client, start_block, lowest_block
            ):
                deployment_block = start_block
        unproven = [number for number in numbers if number >= (deployment_block or 0)]
        if len(unproven) > DEPLOYMENT_PROBE_CALLS:
            changed_block = await find_last_state_change(client, start_block, lowest_block)
            unproven = [number for number in unproven if number <= changed_block]
        if len(unproven) > WINDOW_BLOCKS:
            logger.info(
                "%s shows no logs below block %d. Reading %d headers to rule out pruned history",
                client.endpoint.label,
                lowest_block,
                len(unproven),
            )
        needs_receipts = len(unproven) > MIN_HEADER_COUNT and not await _has_bloom(client, lowest_block)
        status, block = await _examine_blocks(client, unproven, len(unproven) if needs_receipts else 1)
        if status is _ProbeResult.PRUNED:
            return status, block
        if status is _ProbeResult.UNKNOWN:
            break
        lowest_block, longest_search = block, max(longest_search, numbers.index(block))
        sample_count = min(SAMPLED_HEADER_COUNT + 2 * EXPECTED_BLOCK_COUNT * longest_search, MAX_HEADER_COUNT)
    return _ProbeResult.UNKNOWN, lowest_block


def _spread_blocks(blocks: Sequence[int], count: int) -> list[int]:
    """Return up to `count` of `blocks`, in passes that each span all of them."""
    step = 1 + len(blocks) // SAMPLED_HEADER_COUNT
    return list(islice((block for offset in range(step) for block in blocks[offset::step]), count))


async def _bisect_history_start(client: EndpointClient, pruned_block: int, head_block: int) -> int:
    unproven_block, retained_block = pruned_block, head_block + 1
    for _ in range(BISECTION_STEPS):
        middle = (unproven_block + retained_block) // 2
        if middle == unproven_block:
            break
        status, block = await _examine_blocks(client, range(middle, min(middle + 8, retained_block)))
        if status is _ProbeResult.RETAINED:
            retained_block = block
        else:
            unproven_block, pruned_block = middle, max(pruned_block, block)
    if unproven_block > pruned_block:  # Too few blocks have logs for a bisection by headers.
        lowest_block, _ = await find_lowest_log(client, pruned_block, retained_block, head_block)
        if (
            lowest_block > pruned_block
            and (await _examine_blocks(client, [lowest_block]))[0] is _ProbeResult.RETAINED
        ):
            return lowest_block
    return retained_block


async def _has_bloom(client: EndpointClient, block_number: int) -> bool:
    [header] = await client.get_headers([block_number])
    return header is not None and header.logs_bloom is not None


async def _examine_blocks(
    client: EndpointClient, numbers: Sequence[int], receipt_budget: int = 1
) -> tuple[_ProbeResult, int]:
    """Return the status of the first of `numbers` that shows one, or `UNKNOWN` and -1.

    At most `receipt_budget` blocks with transactions and without a bloom are judged by their receipts.
    """
    start = unchecked_count = 0
    while start < len(numbers) and unchecked_count < MAX_UNCHECKED_BLOCK_COUNT:
        stop = start + min(max(MIN_HEADER_COUNT, start // 4), MAX_HEADER_BATCH)
        for header in filter(None, await client.get_headers(numbers[start:stop])):
            status = _ProbeResult.UNKNOWN
            if header.logs_bloom is not None:
                status = await _examine_logs(client, header)
            elif receipt_budget and (header.has_transactions or header.number in numbers[:2]):
                status = await _examine_receipts(client, header)
                receipt_budget -= (
                    receipt_budget if status is _ProbeResult.NO_RECEIPTS else header.has_transactions
                )
            else:
                unchecked_count += header.has_transactions
            if status in (_ProbeResult.RETAINED, _ProbeResult.PRUNED):
                return status, header.number
            if status is _ProbeResult.NO_RECEIPTS and header.logs_bloom is not None and start > SAMPLE_COUNT:
                return _ProbeResult.UNKNOWN, -1  # The endpoint has no way to show all logs of a block.
        start = stop
    return _ProbeResult.UNKNOWN, -1


async def _examine_logs(client: EndpointClient, header: BlockHeader) -> _ProbeResult:
    for empty_count in range(EMPTY_ANSWER_COUNT):
        result = await call_endpoint(client, UNFILTERED.build_range_call(header.number, header.number))
        if result.failure is not None and result.failure.outcome is not Outcome.PRUNED:
            return await _examine_receipts(client, header, has_logs=True)
        if result.logs is not None and len(result.logs):
            client.report(omission_count=empty_count)
            return await _examine_filtered(client, result.logs)
    return _ProbeResult.PRUNED


async def _examine_receipts(
    client: EndpointClient, header: BlockHeader, has_logs: bool = False
) -> _ProbeResult:
    for attempt_count in range(1, EMPTY_ANSWER_COUNT + 1):
        result = await call_endpoint(client, Call("eth_getBlockReceipts", (hex(header.number),)))
        if result.failure is not None and result.failure.outcome is not Outcome.PRUNED:
            return _ProbeResult.NO_RECEIPTS
        if result.logs is not None and len(result.logs):
            return await _examine_filtered(client, result.logs)
        if result.failure is not None and attempt_count >= PRUNED_ERROR_COUNT:
            break
        if result.logs is not None and not has_logs:
            return _ProbeResult.UNKNOWN
    is_conclusive = has_logs or header.has_transactions or result.failure is not None
    return _ProbeResult.PRUNED if is_conclusive else _ProbeResult.UNKNOWN


async def _examine_filtered(client: EndpointClient, logs: LogBatch) -> _ProbeResult:
    """Ask for a known log by its address and topic: a node may keep logs longer than their index."""
    return await _examine_canary(client, build_reference_log(logs, int(logs.block_number.argmin())))


async def _examine_canary(client: EndpointClient, canary: ReferenceLog) -> _ProbeResult:
    for empty_count in range(EMPTY_ANSWER_COUNT):
        result = await call_endpoint(client, build_reference_call(canary))
        if result.failure is not None and result.failure.outcome is not Outcome.PRUNED:
            return _ProbeResult.UNKNOWN
        if result.logs is not None and has_canary(result.logs, canary):
            client.report(
                omission_count=empty_count,
                lowest_log_block=canary.block_number,
                canary_count=1,
                canary=canary,
            )
            return _ProbeResult.RETAINED
    return _ProbeResult.PRUNED
