"""The preconditions of the operations on whole sources."""

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.operations import InvalidateSources
from chainfill.metastore.preconditions.pending_entry import Rejection


def check_invalidation(state: ChainState, invalidation: InvalidateSources) -> Rejection | None:
    if state.is_abandoned(invalidation.branch_epoch, invalidation.first_block):
        return Rejection(f"block {invalidation.first_block} was rolled back already")
    return None


def check_activation(state: ChainState) -> Rejection | None:
    """The switch must not lower the watermark, except to a new `end_block`."""
    active, pending = state.query_definition, state.pending_query_definition
    if active is None or pending is None:
        return Rejection("no config is pending")
    required, reached = state.get_watermark(active), state.get_watermark(pending)
    if required is None or (reached is not None and (reached >= required or reached == pending.end_block)):
        return None
    return Rejection(f"the pending config's watermark {reached} is below the active one's, {required}")
