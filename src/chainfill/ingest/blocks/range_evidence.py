"""Which blocks with known headers one response to a range query proves complete. No I/O and no clock.

Rules:

- A log with its header's hash shows that the node was on this branch, and had indexed it, up to that block.
- A block between two such logs is complete, unless it may have logs and an unfiltered response has none.
- Any other block without logs needs a header that rules them out. Above the last log it also needs the last
  header in the same batch, because a node that lags omits the logs that no bloom shows.
- If a block on one side of the logs is unproven, the response may be cut, so that whole side is too.
"""

from collections.abc import Sequence

import numpy as np

from chainfill.model.logs import LogBatch
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_filter import UNFILTERED, LogFilter


def has_other_branch(logs: LogBatch, headers: Sequence[BlockHeader]) -> bool:
    hashes = np.frombuffer(b"".join(header.hash for header in headers), np.int64).reshape(-1, 4)
    indexes = logs.block_number - headers[0].number
    is_different = logs.block_hash.view(np.int64) != hashes.take(np.maximum(indexes, 0), axis=0)
    return bool(is_different.any() and is_different[indexes >= 0].any())


def may_have_logs(header: BlockHeader, log_filter: LogFilter, has_omitted_logs: bool) -> bool:
    if has_omitted_logs or header.is_skipped:
        return not header.is_skipped
    if header.logs_bloom is not None:
        return log_filter.may_match_bloom(header.logs_bloom)
    return header.has_transactions


def find_unproven_blocks(
    headers: Sequence[BlockHeader],
    log_filter: LogFilter,
    logs: LogBatch,
    candidates: set[int],
    has_last_header: bool,
) -> set[int]:
    """`logs` are the sorted response to `log_filter`, and `candidates` the blocks that `may_have_logs`."""
    blocks = np.unique(logs.block_number).tolist()
    first_block, last_block = headers[0].number, headers[-1].number
    highest = max(blocks, default=first_block - 1)
    # An endpoint may cut the start of a response, and still add logs of the range's first block.
    lowest = next((number for number in blocks if number > first_block), highest)
    missing = candidates.difference(blocks)
    below = {number for number in missing if number < lowest}
    above = {
        number for number in range(highest + 1, last_block + 1) if number in missing or not has_last_header
    }
    unproven = below | above
    if below:
        unproven.update(range(first_block, lowest + 1))
    if above:
        unproven.update(range(max(first_block, highest), last_block + 1))
    if log_filter is UNFILTERED:
        unproven |= missing
    return unproven


def list_outer_blocks(headers: Sequence[BlockHeader], logs: LogBatch) -> set[int]:
    """Return the blocks that a cut at either end of the sorted `logs` may have affected."""
    blocks = logs.block_number[logs.block_number > headers[0].number]
    inner = range(blocks[0] + 1, blocks[-1]) if len(blocks) else range(0)
    return {header.number for header in headers if header.number not in inner}
