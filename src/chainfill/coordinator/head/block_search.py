"""Searches through an endpoint's headers, as steps of the head follower."""

import contextlib
from collections.abc import Iterable, Sequence

from chainfill.coordinator.head.commands import (
    FetchBranchHashes,
    FetchHeaders,
    FetchHeadersByHash,
    InconsistentEndpointError,
    Steps,
)
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import ZERO_HASH, BlockHeader

SEARCH_FANOUT = 8
MAX_RELINK_ROUNDS = 16
MAX_RELINKED_EXTRA_BLOCKS = 64


class BlockUnchangedError(InconsistentEndpointError):
    """The endpoint has the stored block at the height of a supposed conflict."""


def find_ancestor(
    state: ChainState, head: BlockHeader, conflict: BlockId, has_grown: bool
) -> Steps[BlockId | None]:
    """Return the highest stored block that the endpoint has. It has shown `conflict` at a stored height.

    Any read by number may reach a backend that has stopped on the stored branch, so the parent hashes of the
    other branch overrule it. Nodes serve orphans by hash too, so at the height of `conflict` that needs
    `has_grown`: polls have shown a new block of that branch.
    """
    if head.number == conflict.number and state.get_block_hash(head.number - 1) == head.parent_hash:
        return BlockId(head.number - 1, head.parent_hash)
    headers = {head.hash: head}
    ancestor = yield from _search_stored_blocks(state, conflict.number, headers)
    if ancestor is not None and ancestor.number == conflict.number:
        if not (has_grown and (yield from is_ancestor_refuted(state, ancestor, conflict, headers))):
            raise BlockUnchangedError(f"block {conflict.number} changed during the poll")
        ancestor = yield from _search_stored_blocks(state, ancestor.number - 1, headers)
    while ancestor is not None and (child := _find_other_child(state, ancestor, headers)):
        if not (yield from is_ancestor_refuted(state, ancestor, child, headers)):
            break
        ancestor = yield from _search_stored_blocks(state, ancestor.number - 1, headers)
    return ancestor


def link_ancestor(state: ChainState, ancestor: BlockId | None, conflict: BlockId) -> Steps[BlockId | None]:
    """Lower `ancestor` until the parent hashes from `conflict` lead to it."""
    headers: dict[bytes, BlockHeader] = {}
    while ancestor is not None and ancestor.number >= state.lowest_ancestor:
        if not (yield from is_ancestor_refuted(state, ancestor, conflict, headers)):
            break
        ancestor = yield from _search_stored_blocks(state, ancestor.number - 1, headers)
    return ancestor


def is_ancestor_refuted(
    state: ChainState, ancestor: BlockId, block: BlockId, headers: dict[bytes, BlockHeader]
) -> Steps[bool]:
    """Tell whether the parent hashes from `block` lead to another header at the height of `ancestor`.

    `headers` are by hash, and receive those that are fetched. The parent hashes of some chains do not link,
    so a hash refutes nothing unless a backend serves its header.
    """
    stored, miss_count = headers.get(ancestor.hash), 0
    if stored and state.get_block_hash(stored.number - 1) not in (None, stored.parent_hash):
        return False
    while block.hash not in (ancestor.hash, ZERO_HASH) and miss_count < MAX_RELINK_ROUNDS:
        if (header := headers.get(block.hash)) is None or header.number > block.number:
            miss_count += 1
            numbers = range(ancestor.number, block.number + 1)[-MAX_RELINKED_EXTRA_BLOCKS:]
            _add_headers(headers, (yield FetchHeaders(numbers)))
            stored = headers.get(ancestor.hash)
            if stored and state.get_block_hash(stored.number - 1) not in (None, stored.parent_hash):
                return False
            if block.hash not in headers:
                with contextlib.suppress(RpcError):
                    _add_headers(headers, (yield FetchHeadersByHash([block.hash])))
        elif header.number > ancestor.number:
            block, miss_count = BlockId(header.number - 1, header.parent_hash), 0
        else:
            return True
    return False


def list_sparse_blocks(state: ChainState) -> list[BlockId]:
    """Return, in ascending order, the blocks below the hash-linked run whose hashes are stored."""
    hashes = {block.number: block.hash for block in state.header_chain.checkpoints} | {
        record.last_block: record.last_block_hash
        for record in state.records.values()
        if record.last_block_hash and record.id not in state.unverified_records
    }
    return [BlockId(*entry) for entry in sorted(hashes.items()) if entry[0] < state.blocks[0].number]


def find_first_header(missing_block: int, head: BlockHeader) -> Steps[BlockHeader]:
    """Return the lowest header of an endpoint whose blocks start above `missing_block`."""
    first = head
    while first.number > missing_block + 1:
        middle = (missing_block + first.number) // 2
        if header := (yield from fetch_retained_header(middle)):
            first = header
        else:
            missing_block = middle
    if (yield from fetch_retained_header(first.number - 1)):
        raise InconsistentEndpointError(f"block {missing_block} is not available on every backend")
    return first


def fetch_retained_header(number: int) -> Steps[BlockHeader | None]:
    """Return None for a block below the chain's first one, or one that the node has pruned."""
    headers: list[BlockHeader | None] = yield FetchHeaders([number])
    return headers[0]


def fetch_block_hash(number: int) -> Steps[bytes | None]:
    if header := (yield from fetch_retained_header(number)):
        return header.hash
    # The parent of the first block that a node has is known only by this field.
    child = yield from fetch_retained_header(number + 1)
    return None if child is None else child.parent_hash


def fetch_branch_hashes(numbers: Sequence[int]) -> Steps[dict[int, bytes]]:
    """Return the hashes of the observed head's ancestors, without the skipped and the pruned ones."""
    hashes: dict[int, bytes] | None = yield FetchBranchHashes(numbers)
    if hashes is None:
        raise InconsistentEndpointError("the head block changed during the poll")
    return hashes


def confirm_ancestors(blocks: Sequence[BlockId]) -> Steps[None]:
    """Raise `InconsistentEndpointError` if one of `blocks` is not on the branch of the observed head."""
    hashes = yield from fetch_branch_hashes([block.number for block in blocks])
    for block in blocks:
        if hashes.get(block.number, block.hash) != block.hash:
            raise InconsistentEndpointError(f"block {block.number} is not the same on every backend")


def relink_headers(
    headers: list[BlockHeader | None], numbers: range, head: BlockHeader, stopped_block: int
) -> Steps[list[BlockHeader | None]]:
    """Replace those of `headers` that a backend with the head `stopped_block` has sent for another branch.

    The numbers are read again until they link to a block that this backend lacks. If they never do, the
    result is `headers`.
    """
    top_block = min(head.number, max(numbers[-1], stopped_block + 1))
    if top_block > numbers[-1] + MAX_RELINKED_EXTRA_BLOCKS:
        return headers
    known = {(header.number, header.hash): header for header in filter(None, headers)}
    tops = [header for header in (head, *known.values()) if header.number == top_block]
    linked = tops[:1]
    for _ in range(MAX_RELINK_ROUNDS):
        while linked and (parent := known.get((linked[-1].number - 1, linked[-1].parent_hash))):
            linked.append(parent)
        if not (missing := range(numbers[0], top_block + 1 - len(linked))):
            return [header for header in reversed(linked) if header.number in numbers]
        found: list[BlockHeader | None] = yield FetchHeaders(missing)
        known |= {(header.number, header.hash): header for header in filter(None, found)}
        linked = linked or [*filter(None, found[-1:])]
    return headers


def _add_headers(headers: dict[bytes, BlockHeader], found: Iterable[BlockHeader | None]) -> None:
    headers.update((header.hash, header) for header in found if header and not header.is_skipped)


def _find_other_child(state: ChainState, block: BlockId, headers: dict[bytes, BlockHeader]) -> BlockId | None:
    """Return a block of `headers` directly above `block` that is not stored, and has another parent hash."""
    number = block.number + 1
    stored_hash = state.get_block_hash(number)
    others = (item for item in headers.values() if item.number == number and item.hash != stored_hash)
    return next((BlockId(number, item.hash) for item in others if item.parent_hash != block.hash), None)


def _search_stored_blocks(
    state: ChainState, max_block: int, headers: dict[bytes, BlockHeader]
) -> Steps[BlockId | None]:
    candidates = [block for block in state.blocks if block.number <= max_block]
    if ancestor := (yield from _search_blocks(candidates, headers)):
        return ancestor
    candidates = [block for block in list_sparse_blocks(state) if block.number <= max_block]
    return (yield from _search_blocks(candidates, headers))


def _search_blocks(candidates: list[BlockId], known: dict[bytes, BlockHeader]) -> Steps[BlockId | None]:
    """Return the highest of the ascending `candidates` that the endpoint still has by number.

    `known` receives the fetched headers.
    """
    low, high = -1, len(candidates)
    # Most reorgs are shallow, so the first round also yields all headers of the new branch.
    depths = {*range(1, SEARCH_FANOUT), *(2**power for power in range(high.bit_length() + 1))}
    probes = sorted({max(0, high - depth) for depth in depths}) if candidates else []
    is_low_missing = True
    while probes:
        numbers = [candidates[index].number for index in probes]
        headers: list[BlockHeader | None] = yield FetchHeaders(numbers)
        _add_headers(known, headers)
        for index, header in zip(probes, headers, strict=True):
            if header is None and not is_low_missing:
                raise InconsistentEndpointError(f"block {candidates[index].number} is not available")
            if header is not None and header.hash != candidates[index].hash:
                high = index
                break
            low, is_low_missing = index, header is None
        probes = list(range(low + 1, high, max(1, (high - low) // SEARCH_FANOUT)))
    if low < 0:
        return None
    if is_low_missing and (yield from fetch_block_hash(candidates[low].number)) != candidates[low].hash:
        if high == len(candidates):
            raise InconsistentEndpointError(f"block {candidates[low].number} is not available")
        return None
    return candidates[low]
