"""`chainfill accept-reorg`."""

import re
from typing import TYPE_CHECKING, Annotated

import typer

from chainfill.cli.path_options import DEFAULT_DATA_DIRECTORY, DataDirectoryOption
from chainfill.cli.store_access import open_replica, run_on_store, wait_for_state
from chainfill.runtime.errors import ChainfillError

if TYPE_CHECKING:
    from chainfill.metastore.chain_state import ChainState
    from chainfill.metastore.store import MetadataStore


def accept_deep_reorg(
    chain: Annotated[str, typer.Argument(help="Name of the chain.")],
    block_hash: Annotated[str, typer.Argument(help="The hash that the chain's stall_reason gives.")],
    data_directory: DataDirectoryOption = DEFAULT_DATA_DIRECTORY,
) -> None:
    """Follow a reorg far below finality, and discard the stored events that it replaces."""
    if not re.fullmatch(r"0x[0-9a-f]{64}", block_hash):
        raise ChainfillError(f"BLOCK_HASH {block_hash!r} is not 0x and 64 lowercase hex digits")
    run_on_store(data_directory, lambda store: _accept_reorg(store, chain, block_hash))
    print(f"{chain}: the leader now follows the branch of block {block_hash}.")


async def _accept_reorg(store: "MetadataStore", chain_name: str, block_hash: str) -> None:
    from chainfill.metastore.accepted_reorgs import accept_reorg

    replica = await open_replica(store, chain_name)
    if block_hash not in (replica.state.stall_reason or ""):
        raise ChainfillError(f"The stall_reason of {chain_name} does not name block {block_hash}")
    await accept_reorg(store, replica.chain_key, bytes.fromhex(block_hash[2:]))
    epoch, sequence = replica.state.branch_epoch, replica.state.sequence
    base_block = max(replica.state.finalized_block or 0, replica.state.backfill_end_block or 0)

    def is_rolled_back(state: "ChainState") -> bool:
        return state.is_abandoned(epoch, base_block)

    def is_decided(state: "ChainState") -> bool:
        is_confirmed = state.confirmation is not None and state.confirmation.after_sequence >= sequence
        return is_rolled_back(state) or (is_confirmed and state.stall_reason is None)

    await wait_for_state(store, replica, is_decided, get_activity=lambda _: None, requires_config=True)
    if not is_rolled_back(replica.state):
        raise ChainfillError(f"{chain_name} was not rolled back: its endpoints show the stored branch again.")
