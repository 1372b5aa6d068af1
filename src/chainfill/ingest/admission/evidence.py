"""What a block's receipts and logs lack, and whether that is specific to some blocks. No I/O and no clock.

Honest chains show each defect too, so a defect counts only where other blocks of the endpoint do not have it.
"""

import math
from collections.abc import Sequence
from enum import IntFlag
from itertools import takewhile
from typing import NamedTuple

from chainfill.model.logs import LogBatch
from chainfill.rpc.headers import BLOOM_BYTES, BlockHeader
from chainfill.rpc.log_filter import LogFilter, compute_bloom_bits, compute_logs_bloom
from chainfill.verification.verdicts import Mismatch, Proven, Unavailable, VerifiedBlock

MAX_CHANCE = 0.001
MIN_SHARE_RATIO = 8


class Defect(IntFlag):
    """The values are stored."""

    ROOT = 1
    BLOOM = 2
    NO_RECEIPTS = 4
    MISSING_RECEIPTS = 8
    NO_LOGS = 16


_DESCRIPTIONS = {
    Defect.ROOT: "the receipts of block {} contradict its header",
    Defect.BLOOM: "the bloom of block {} shows logs that it does not serve",
    Defect.NO_RECEIPTS: "it serves no receipts of block {}",
    Defect.MISSING_RECEIPTS: "it lacks receipts of block {}",
    Defect.NO_LOGS: "it refuses the logs of block {}",
}


class Reading(NamedTuple):
    block: VerifiedBlock
    logs: LogBatch
    """The witnesses from all routes, in no particular order."""
    defects: Defect

    @property
    def number(self) -> int:
        return self.block.header.number


def describe_defect(defect: Defect, number: int) -> str:
    return _DESCRIPTIONS[defect].format(number)


def find_receipt_defects(block: VerifiedBlock) -> Defect:
    if isinstance(block.verdict, Mismatch):
        return Defect.ROOT
    if not isinstance(block.verdict, Unavailable):
        return Defect(0)
    if block.verdict.is_partial:
        return (
            Defect(0) if _has_log_of_each_transaction(block.header, block.logs) else Defect.MISSING_RECEIPTS
        )
    return Defect(0) if block.verdict.has_receipts else Defect.NO_RECEIPTS


def _has_log_of_each_transaction(header: BlockHeader, logs: LogBatch) -> bool:
    return len(set(map(bytes, logs.transaction_hash))) == header.transaction_count


def has_other_roots(readings: Sequence[Reading]) -> bool:
    """Tell whether all `readings` fail only by their roots, as those before a change of the encoding do."""
    return all(reading.defects == Defect.ROOT for reading in readings) and any(
        has_exact_bloom(reading.block.header, reading.logs) for reading in readings
    )


def has_exact_bloom(header: BlockHeader, logs: LogBatch) -> bool:
    return header.logs_bloom is not None and int.from_bytes(header.logs_bloom) == compute_logs_bloom(logs)


def may_lack_logs(block: VerifiedBlock, logs: LogBatch) -> bool:
    """Tell whether `logs`, which should be all of the block's, leave room for those that its bloom shows."""
    if isinstance(block.verdict, Proven) or not has_extra_bits(block.header, logs):
        return False
    has_index_gap = int(logs.log_index.max(initial=0)) >= len(logs)
    return has_index_gap or not _has_log_of_each_transaction(block.header, logs)


def has_extra_bits(header: BlockHeader, logs: LogBatch) -> bool:
    """A bloom that also lacks bits of `logs` is of other logs altogether."""
    if header.logs_bloom is None or not header.has_transactions:
        return False
    bloom, rebuilt = int.from_bytes(header.logs_bloom), compute_logs_bloom(logs)
    return bloom != rebuilt and not rebuilt & ~bloom


def shows_other_address(header: BlockHeader, log_filter: LogFilter, logs: LogBatch) -> bool:
    """Tell whether the bloom has an address of `log_filter` that `logs` lack, and hardly by chance."""
    if header.logs_bloom is None or log_filter.addresses is None:
        return False
    bloom, served = int.from_bytes(header.logs_bloom), set(map(bytes, logs.address))
    chance = log_filter.address_count * (bloom.bit_count() / (8 * BLOOM_BYTES)) ** 3
    addresses = (address for address in map(bytes, log_filter.addresses) if address not in served)
    return chance < MAX_CHANCE and any(not compute_bloom_bits(address) & ~bloom for address in addresses)


def may_have_events(header: BlockHeader, log_filter: LogFilter) -> bool:
    """A node that derives the bloom from its receipts sends a zero one until it has indexed them."""
    if header.logs_bloom is None:
        return header.has_transactions
    return log_filter.may_match_bloom(header.logs_bloom)


def count_defects(readings: Sequence[Reading], defect: Defect) -> int:
    return sum(defect in reading.defects for reading in readings)


def is_specific(defect: Defect, readings: Sequence[Reading], controls: Sequence[Reading]) -> bool:
    """Tell whether `readings` have `defect` far more often than `controls`, or than the first of them."""
    clean_run = list(takewhile(lambda reading: defect not in reading.defects, controls))
    return (
        _compute_chance(defect, readings, controls) < MAX_CHANCE
        or _compute_chance(defect, readings, clean_run) < MAX_CHANCE**2
    )


def _compute_chance(defect: Defect, readings: Sequence[Reading], controls: Sequence[Reading]) -> float:
    """Return the p-value of Fisher's exact test, or 1 if the shares are similar."""
    count, control_count = count_defects(readings, defect), count_defects(controls, defect)
    if count * len(controls) <= MIN_SHARE_RATIO * control_count * len(readings):
        return 1.0
    total = count + control_count
    outcomes = sum(
        math.comb(len(readings), total - other) * math.comb(len(controls), other)
        for other in range(control_count + 1)
    )
    return outcomes / math.comb(len(readings) + len(controls), total)
