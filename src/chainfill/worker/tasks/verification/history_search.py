"""Finds the blocks that a recheck's endpoint has pruned since the backfill.

The pool is not told: only a fetch tests its findings again, and none may follow.
"""

import contextlib

from chainfill.ingest.admission.history import admit_endpoint
from chainfill.ingest.admission.reader import WitnessReader, bisect_boundary
from chainfill.ingest.admission.workarounds import serves_known_log
from chainfill.protocol import VerificationTask
from chainfill.rpc.endpoint_client import EndpointClient
from chainfill.rpc.log_filter import LogFilter
from chainfill.rpc.reference_logs import build_reference_log
from chainfill.worker.tasks.verification.stored_hashes import list_distinct_blocks
from chainfill.worker.tasks.verification.stored_rows import StoredRows


async def find_history_start(
    client: EndpointClient, task: VerificationTask, stored: StoredRows, log_filter: LogFilter
) -> int:
    """Return 0 if nothing shows pruning. The stored logs correct admission's estimate, which may be low."""
    blocks = range(task.first_block, max(task.last_block, client.limits.lowest_head) + 1)
    finding = (await admit_endpoint(client, blocks, (), log_filter)).finding
    estimate = finding.history_start if finding is not None and finding.log is None else 0
    if estimate > task.last_block:
        return estimate
    await client.refresh_limits()
    with WitnessReader(client, log_filter, is_awaited=False) as reader:
        return max(estimate, await _find_last_lost_block(reader, task, stored) + 1)


async def _find_last_lost_block(reader: WitnessReader, task: VerificationTask, stored: StoredRows) -> int:
    """Return the last block whose stored log the endpoint lacks, below all of its known logs, or else -1."""
    if (lowest := reader.client.limits.lowest_reference_log) is None:
        return -1
    last_block = min(task.last_block, lowest.block_number - 1)
    if last_block < task.first_block:
        return -1
    async with contextlib.aclosing(stored.iterate_rows(task.first_block, last_block)) as batches:
        parts = [list_distinct_blocks([logs.block_number]) async for _, logs in batches]
    numbers: list[int] = list_distinct_blocks(parts).tolist()

    async def is_lost(index: int) -> bool:
        rows = next(filter(None, await stored.read_rows(range(numbers[index], numbers[index] + 1))))
        return not await serves_known_log(reader, build_reference_log(rows, 0))

    if not numbers or not await is_lost(0):
        return -1
    index = await bisect_boundary(0, len(numbers), is_lost)
    # An outage would pass for pruning.
    return numbers[index] if await serves_known_log(reader, lowest) else -1
