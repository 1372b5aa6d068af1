"""What the readings of sampled blocks show about an endpoint. No I/O and no clock.

A bloom with bits that no log explains proves nothing alone: some chains add the logs of reverted
transactions to it, and some send the bloom of another block.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import Enum
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from chainfill.model.logs import LogBatch
from chainfill.rpc.headers import BlockHeader
from chainfill.rpc.log_comparison import match_any_hash
from chainfill.rpc.log_filter import LogFilter, compute_logs_bloom

MIN_INCOMPLETE_COUNT = 3
MIN_INCOMPLETE_SHARE = 0.2

EventKey = tuple[int, bytes, tuple[bytes, ...]]
"""The block number, the address and the topics of a log."""


class Verdict(Enum):
    UNKNOWN = 0
    COMPLETE = 1
    """The block has logs, and nothing suggests that it has more."""
    LACKS_RECEIPTS = 2
    """Its receipts are gone, but no bloom shows that a log is."""
    INCOMPLETE = 3
    """Its bloom has bits that neither its logs nor a reverted transaction explain."""
    PRUNED = 4
    """The same, and a transaction has no receipt, and the bloom matches the task's filter."""


@dataclass(frozen=True)
class BlockReading:
    header: BlockHeader
    logs: LogBatch
    """The union of all routes, in no particular order."""
    is_whole: bool
    """A route that returns all logs of a block has responded."""
    receipt_logs: LogBatch | None = None
    lacks_block_receipts: bool = False
    lacks_transaction_receipt: bool = False
    has_unexplained_transaction: bool = False
    """A transaction has no logs, and as far as the endpoint has receipts, none has reverted."""
    has_unexplained_gap: bool = False
    """A log index is skipped, no transaction has reverted, and only the bloom has a declared event."""

    @cached_property
    def rebuilt_bloom(self) -> int:
        return compute_logs_bloom(self.logs)

    @property
    def has_exact_bloom(self) -> bool:
        bloom = self.header.logs_bloom
        return bloom is not None and int.from_bytes(bloom) == self.rebuilt_bloom

    def has_unexplained_bloom(self, has_exact_blooms: bool) -> bool:
        """`has_exact_blooms` tells whether any bloom of the chain has equaled that of its logs."""
        bloom = self.header.logs_bloom
        if bloom is None or not self.header.has_transactions:
            return False
        if not len(self.logs):
            return True
        return has_exact_blooms and not (self.has_exact_bloom or self.rebuilt_bloom & ~int.from_bytes(bloom))


def judge_block(reading: BlockReading, log_filter: LogFilter, has_exact_blooms: bool) -> Verdict:
    if reading.is_whole and reading.has_unexplained_bloom(has_exact_blooms):
        may_match = not reading.logs or log_filter.may_match_bloom(reading.header.logs_bloom or b"")
        if reading.lacks_transaction_receipt and may_match:
            return Verdict.PRUNED
        if (
            reading.lacks_transaction_receipt
            or reading.has_unexplained_transaction
            or reading.has_unexplained_gap
        ):
            return Verdict.INCOMPLETE
    if reading.lacks_block_receipts:
        return Verdict.LACKS_RECEIPTS
    return Verdict.COMPLETE if reading.logs else Verdict.UNKNOWN


def find_pruned_block(verdicts: Sequence[tuple[int, Verdict]]) -> int | None:
    """Return the highest block that lacks logs, if the `verdicts` of adjacent blocks prove pruning."""
    incomplete = [block for block, verdict in verdicts if verdict in (Verdict.INCOMPLETE, Verdict.PRUNED)]
    # The blocks may reach beyond the pruned ones.
    span = range(min(incomplete, default=0), max(incomplete, default=0))
    judged_count = len(incomplete) + sum(
        verdict is Verdict.COMPLETE and block in span for block, verdict in verdicts
    )
    is_frequent = len(incomplete) >= max(MIN_INCOMPLETE_COUNT, MIN_INCOMPLETE_SHARE * judged_count)
    is_proven = is_frequent or any(verdict is Verdict.PRUNED for _, verdict in verdicts)
    return max(incomplete) if is_proven else None


def find_missing_logs(reference: LogBatch, served: LogBatch) -> LogBatch:
    """Return the logs of `reference` that `served` lacks.

    Clients derive the transaction hash of a system log in different ways, so a log that differs only in
    that hash is not missing. Nor is one whose data only `served` has, since `null` is read as empty.
    """
    missing = reference.take(match_any_hash(reference, served) < 0)
    if (is_complete := has_data(missing)).all():
        return missing
    keys = set(list_event_keys(served.take(has_data(served))))
    return missing.take(is_complete | [key not in keys for key in list_event_keys(missing)])


def has_data(logs: LogBatch) -> NDArray[np.bool_]:
    return np.diff(logs.data_offsets) > 0


def list_event_keys(logs: LogBatch) -> list[EventKey]:
    return [
        (logs.block_number.item(row), bytes(logs.address[row]), tuple(logs.get_topics(row)))
        for row in range(len(logs))
    ]
