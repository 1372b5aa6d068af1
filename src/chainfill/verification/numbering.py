"""Decides which `transactionIndex` and `logIndex` the logs of a settled block get. No I/O and no clock.

No root commits to the indexes, and honest nodes differ in them. The rules:

1. All stored rows of a block have the numbering of one read.
2. A numbering that counts the block's transactions and logs beats any other. Next comes one on which a query
   and receipts agree, and then any that a read has.
3. The stored numbering is replaced only by a better one that a query serves.

See journal/verifying-log-indexes.md.
"""

from collections.abc import Sequence
from dataclasses import replace
from enum import IntEnum, auto

import numpy as np

from chainfill.model.logs import LogBatch
from chainfill.rpc.headers import BlockHeader, compute_checksums
from chainfill.rpc.log_comparison import find_renumbered, match_any_hash
from chainfill.verification.comparison import have_same_logs
from chainfill.verification.settlement import Reading

SYSTEMATIC_BLOCK_COUNT = 8
SYSTEMATIC_SHARE = 1 / 4
"""An endpoint that differs in the indexes of this many blocks, and this share, has a numbering of its own."""


class _Support(IntEnum):
    NONE = auto()
    ONE_ROUTE = auto()
    BOTH_ROUTES = auto()
    COUNTED = auto()


def count_positions(header: BlockHeader, receipt_logs: LogBatch) -> LogBatch | None:
    """Return all `receipt_logs` of a block, numbered from 0 in the order of the header's transactions.

    The result is None unless the header lists each of their transactions once.
    """
    listed = np.frombuffer(header.transaction_checksums or b"", np.uint32).tolist()
    indexes = {checksum: index for index, checksum in enumerate(listed)}
    checksums = compute_checksums(receipt_logs.transaction_hash.view(np.int64)).tolist()
    if not checksums or len(indexes) < len(listed) or not indexes.keys() >= set(checksums):
        return None
    transaction_index = np.array([indexes[checksum] for checksum in checksums], np.uint32)
    logs = replace(receipt_logs, transaction_index=transaction_index)
    logs = logs.take(transaction_index.argsort(kind="stable"))
    return replace(logs, log_index=np.arange(len(logs), dtype=np.uint32))


def choose_numbering(
    logs: LogBatch,
    stored: Sequence[LogBatch],
    readings: Sequence[Reading],
    counted: LogBatch | None,
    is_systematic: bool = False,
) -> LogBatch | None:
    """Return the settled `logs` with the indexes that must replace the stored ones, or None to keep those.

    `stored` has the block's events by partition, and `counted` is from `count_positions`. With
    `is_systematic`, an endpoint has another numbering in many blocks, as after a change of the provider.
    """
    versions = [item for item in readings if have_same_logs(item.logs, logs)]
    by_transaction = None if counted is None else _restart_in_transactions(counted)

    def get_support(parts: Sequence[LogBatch]) -> _Support:
        agreeing = [item for item in readings if _has_positions(item.logs, parts)]
        has_both_routes = len({item.verdict is None for item in agreeing}) > 1
        if _has_positions(counted, parts) or (
            _has_positions(by_transaction, parts) and (has_both_routes or is_systematic)
        ):
            return _Support.COUNTED
        if has_both_routes:
            return _Support.BOTH_ROUTES
        # Without receipts, nothing refutes the single response of an endpoint that has been replaced since.
        is_one_response = is_systematic and counted is None and sum(map(bool, parts)) == 1
        return _Support.ONE_ROUTE if agreeing or is_one_response else _Support.NONE

    queried = [item.logs for item in versions if item.verdict is None]
    best = max(queried, key=lambda item: get_support([item]), default=None)
    return best if best is not None and get_support([best]) > get_support(stored) else None


def _has_positions(reference: LogBatch | None, parts: Sequence[LogBatch]) -> bool:
    """Tell whether `reference` has every log of `parts` at the same position."""
    if reference is None:
        return False
    for logs in parts:
        matches = match_any_hash(logs, reference)
        if (matches < 0).any() or len(find_renumbered(logs, reference, matches)):
            return False
    return True


def _restart_in_transactions(logs: LogBatch) -> LogBatch:
    first_rows = logs.transaction_index.searchsorted(logs.transaction_index)
    return replace(logs, log_index=(np.arange(len(logs)) - first_rows).astype(np.uint32))


def has_own_numbering(renumbered_count: int, block_count: int) -> bool:
    """Of `block_count` compared blocks with events, an endpoint has other indexes in `renumbered_count`."""
    return renumbered_count >= max(SYSTEMATIC_BLOCK_COUNT, SYSTEMATIC_SHARE * block_count)
