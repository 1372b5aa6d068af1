"""Prepares the entries that do not continue the stored run of hashes: rollbacks and new bases. No clock."""

import contextlib
from collections.abc import Sequence
from dataclasses import replace

from chainfill.coordinator.head.block_search import (
    ChangedBlockError,
    UnavailableBlockError,
    confirm_ancestors,
    fetch_block_hash,
    find_first_header,
    require_header,
)
from chainfill.coordinator.head.block_tree import NO_ANCESTOR, get_block_id
from chainfill.coordinator.head.endpoint_reader import EndpointReader
from chainfill.coordinator.head.finality import Finality
from chainfill.coordinator.head.follower import get_end_block
from chainfill.coordinator.head.fork_choice import MAX_LAG_SECONDS, Candidate
from chainfill.coordinator.head.shown_heads import ShownHead
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.header_chain import RETAINED_HASH_COUNT
from chainfill.metastore.manifest import REORG_REASON, AddCheckpoint, BlockId, SetBase, SetEndBlock
from chainfill.metastore.operations import Operation, Reorg
from chainfill.metastore.preconditions.branch import WRONG_NETWORK_ADVICE, check_reorg, is_deep_reorg
from chainfill.model.config.model import DEFAULT_FINALITY_DEPTH
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader


async def check_majority(
    readers: Sequence[EndpointReader], head: ShownHead, heads: Sequence[ShownHead]
) -> None:
    """Raise `RpcError` unless most of `heads` share the history of `head`, on which an empty store starts."""
    agreeing_count, conflicts = 1, []
    for other in heads:
        if other is not head and head.first_time < other.first_time + MAX_LAG_SECONDS:
            number = max(0, min(head.header.number, other.header.number) - DEFAULT_FINALITY_DEPTH)
            with contextlib.suppress(RpcError):
                header = await require_header(readers[head.source.endpoint_index], number)
                if header.hash == (await require_header(readers[other.source.endpoint_index], number)).hash:
                    agreeing_count += 1
                else:
                    conflicts.append(f"its block {number} differs from that of {other.source.label}")
    if len(conflicts) >= agreeing_count:
        raise RpcError(f"{head.source.label}: {', and '.join(conflicts)}. {WRONG_NETWORK_ADVICE}")


async def prepare_base(
    reader: EndpointReader, state: ChainState, head: BlockHeader, finality: Finality
) -> tuple[BlockId, list[Operation]]:
    """Hand the blocks through `finality.backfill_end_block` to the workers, and start a new run there."""
    tip, finalized = state.tip, finality.finalized
    number = min(finality.backfill_end_block, get_end_block(*state.definitions))
    operations: list[Operation] = []
    blocks = [] if tip is None else [tip]
    [header] = await reader.fetch_headers([number])
    if header is not None:
        base = get_block_id(header)
        for checkpoint in filter(None, await reader.fetch_headers([max(0, number - RETAINED_HASH_COUNT)])):
            blocks.append(get_block_id(checkpoint))
            operations.append(AddCheckpoint(blocks[-1]))
    elif tip is None and not (finalized and finalized.hash and finalized.number == number):
        first = await find_first_header(reader, number, head)
        base = BlockId(first.number - 1, first.parent_hash)
    else:
        raise UnavailableBlockError(number)
    # No parent hash links the new run to the old one, so the branch must be the same afterwards.
    is_changed = finalized and finalized.number == base.number and finalized.hash not in (None, base.hash)
    if is_changed or (tip is not None and await fetch_block_hash(reader, tip.number) != tip.hash):
        raise ChangedBlockError(base.number)
    if finalized and finalized.hash and finalized.number != base.number:
        blocks.append(BlockId(finalized.number, finalized.hash))
    await confirm_ancestors(reader, [*blocks, base], head)
    return base, [*operations, SetBase(base, header is None or header.is_skipped)]


async def prepare_end_block(reader: EndpointReader, head: BlockHeader, number: int) -> SetEndBlock:
    """A lowered `end_block` may have no stored hash."""
    block = get_block_id(await require_header(reader, number))
    await confirm_ancestors(reader, [block], head)
    return SetEndBlock(block)


async def prepare_reorg(
    reader: EndpointReader,
    state: ChainState,
    target: Candidate,
    shared_row: BlockId | None,
    accepted_hash: bytes | None,
    unix_time: float,
) -> Reorg:
    """Raises `RpcError`, with the advice for the operator if the reorg is too deep.

    `shared_row` is a block above the ancestor of `target` that only its stored events show to be shared.
    """
    ancestor, head = shared_row or target.branch.ancestor or NO_ANCESTOR, target.head.header
    if not is_deep_reorg(state, ancestor.number):
        return Reorg(ancestor, REORG_REASON, unix_time)
    base_block, finalized_block = state.backfill_end_block or 0, state.finalized_block or 0
    branch_hash = (await require_header(reader, min(base_block, head.number))).hash
    is_accepted = branch_hash == accepted_hash
    if ancestor == NO_ANCESTOR:
        ancestor = BlockId(0, (await require_header(reader, 0)).hash if is_accepted else b"")
    reorg = Reorg(
        ancestor,
        REORG_REASON,
        unix_time,
        is_chain_id_checked=True,
        branch_hash=branch_hash,
        is_accepted=is_accepted,
        has_ancestor_rows=shared_row is not None,
    )
    if rejection := check_reorg(state, reorg):
        raise RpcError(f"{target.head.source.label}: {rejection.reason}")
    # The search may have reached a backend on a third branch, which leaves the stored one further down.
    number = min(max(finalized_block, base_block), head.number)
    if (number, state.get_block_hash(number)) in (await reader.fetch_branch_hashes([number], head)).items():
        raise ChangedBlockError(number)
    if ancestor.number >= finalized_block:
        return reorg
    cause = f"a reorg replaced finalized block {finalized_block}"
    return replace(reorg, reason=f"{cause}; the blocks from {ancestor.number + 1} on are fetched again")
