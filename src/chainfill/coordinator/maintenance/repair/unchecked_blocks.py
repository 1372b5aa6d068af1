"""The repairs of a source that has returned with `unchecked_blocks`. No I/O and no clock."""

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import SetUncheckedBlocks
from chainfill.metastore.repair_requests import RepairRequest
from chainfill.model.config.model import MAX_BLOCK


def list_check_requests(chain_key: str, state: ChainState) -> list[RepairRequest]:
    """Return a request for the lowest unchecked range of each source in use."""
    return [
        RepairRequest(chain_key, None, *ranges[0], fingerprint=fingerprint)
        for fingerprint, ranges in state.unchecked_blocks.items()
        if ranges[0][0] <= _get_last_used_block(state, fingerprint)
    ]


def clear_checked_blocks(state: ChainState, request: RepairRequest) -> list[SetUncheckedBlocks]:
    """Return the operation that clears the marks of the blocks which the complete `request` has fetched."""
    last_block = min(request.last_block, _get_last_used_block(state, request.fingerprint))
    if last_block < request.first_block:
        return []
    return [SetUncheckedBlocks((request.fingerprint,), request.first_block, last_block, is_unchecked=False)]


def _get_last_used_block(state: ChainState, fingerprint: str) -> int:
    """Return the highest `end_block` of the definitions that have the source, or -1 if none has it."""
    end_blocks = (
        MAX_BLOCK if definition.end_block is None else definition.end_block
        for definition in state.definitions
        if any(source.fingerprint == fingerprint for source in definition.sources)
    )
    return max(end_blocks, default=-1)
