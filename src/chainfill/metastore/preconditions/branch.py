"""The preconditions of the operations on the header chain: `Reorg` and `Finalize`."""

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import FinalityMode
from chainfill.metastore.operations import Finalize, Reorg
from chainfill.metastore.preconditions.pending_entry import PendingEntry, Rejection

WRONG_NETWORK_ADVICE = "Point the URL at the right network, or change rpc_urls with `chainfill apply`"


def is_deep_reorg(state: ChainState, ancestor_block: int) -> bool:
    """Tell whether a reorg replaces finalized blocks, or blocks old enough to be fetched by range."""
    return ancestor_block < max(state.finalized_block or 0, state.backfill_end_block or 0)


def has_declared_finality(state: ChainState) -> bool:
    """Tell whether the stored blocks owe their finality to the `finalized` tag or to `finality_depth`."""
    has_source = bool(state.finalized_block) or state.definitions[-1].finality_depth is not None
    mode = state.finality_mode
    return mode is FinalityMode.TAG or (has_source and mode is not FinalityMode.DEFAULT_DEPTH)


def check_reorg(state: ChainState, reorg: Reorg) -> Rejection | None:
    number = reorg.ancestor.number
    if state.tip is None or number >= state.tip.number:
        return Rejection(f"ancestor block {number} is not below the tip")
    stored_hash = state.get_block_hash(number)
    is_stored = stored_hash == reorg.ancestor.hash or (stored_hash is None and reorg.has_ancestor_rows)
    if is_stored and not is_deep_reorg(state, number):
        return None
    if not is_stored and number > 0:
        return Rejection(f"ancestor block {number} is not on the stored branch")
    if not reorg.is_chain_id_checked:
        return Rejection(f"a reorg to block {number} needs a new check of the chain id")
    if reorg.disagreeing_endpoints:
        return Rejection(
            f"its blocks above {number} differ from the stored ones, which "
            f"{', '.join(reorg.disagreeing_endpoints)} still has. {WRONG_NETWORK_ADVICE}",
            stalls_chain=True,
        )
    if not reorg.is_accepted and (not is_stored or number < state.lowest_ancestor):
        return Rejection(
            f"it shares no stored block from {max(0, state.lowest_ancestor)} on. {WRONG_NETWORK_ADVICE}. "
            "If the chain has really reorganized, "
            f"`chainfill accept-reorg {state.definitions[0].name} 0x{reorg.branch_hash.hex()}` "
            f"discards the events above block {number}",
            stalls_chain=True,
        )
    return None


def check_finalize(entry: PendingEntry, finalize: Finalize) -> Rejection | None:
    state, number = entry.state, finalize.block_number
    if state.finalized_block is not None and number < state.finalized_block:
        return Rejection(f"block {number} is below the stored finalized block {state.finalized_block}")
    if entry.tip_block is None or number > entry.tip_block:
        return Rejection(f"finalized block {number} is above the tip {entry.tip_block}")
    if finalize.block_hash is not None and entry.get_block_hash(number) not in (None, finalize.block_hash):
        return Rejection(f"finalized block {number} has another hash on the stored branch")
    depth = state.definitions[-1].finality_depth
    if (depth is not None) != (finalize.mode is FinalityMode.CONFIGURED_DEPTH):
        return Rejection(f"finality mode {finalize.mode.name} does not fit finality_depth {depth}")
    if finalize.mode is FinalityMode.DEFAULT_DEPTH:
        return Rejection("only the finalized tag and finality_depth finalize blocks")
    if depth is not None and number > max(finalize.head_block - depth, state.finalized_block or 0):
        return Rejection(f"block {number} is not {depth} blocks below the head {finalize.head_block}")
    return None
