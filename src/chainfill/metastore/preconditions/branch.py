"""The preconditions of the operations on the header chain: `Reorg` and `Finalize`."""

from chainfill.metastore.operations import Finalize, Reorg
from chainfill.metastore.preconditions.pending_entry import PendingEntry, Rejection


def check_reorg(entry: PendingEntry, reorg: Reorg) -> Rejection | None:
    if entry.tip_block is None or reorg.ancestor.number >= entry.tip_block:
        return Rejection(f"ancestor block {reorg.ancestor.number} is not below the tip {entry.tip_block}")
    return None


def check_finalize(entry: PendingEntry, finalize: Finalize) -> Rejection | None:
    number, stored = finalize.finalized_block, entry.state.finalized_block
    if stored is not None and number < stored:
        return Rejection(f"finalized block {number} is below the stored finalized block {stored}")
    if finalize.backfill_end is not None and finalize.backfill_end.number > number:
        return Rejection(f"backfill end {finalize.backfill_end.number} is above finalized block {number}")
    return None
