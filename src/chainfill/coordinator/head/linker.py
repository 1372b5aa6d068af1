"""Fetches the headers that tie a shown head to the stored branch, one round at a time. No clock."""

import contextlib
from collections.abc import Sequence
from itertools import filterfalse, pairwise

from chainfill.coordinator.head.block_search import (
    ChangedBlockError,
    UnavailableBlockError,
    fetch_block_hash,
    find_ancestor,
    list_sparse_blocks,
    require_header,
)
from chainfill.coordinator.head.block_tree import NO_ANCESTOR, BlockTree, get_block_id
from chainfill.coordinator.head.endpoint_reader import EndpointReader
from chainfill.coordinator.head.fork_choice import Candidate, is_newer_than_higher_block
from chainfill.coordinator.head.link_planner import LinkRound
from chainfill.coordinator.head.link_verifier import BrokenLinkError, LinkVerifier
from chainfill.coordinator.head.read_planner import Read
from chainfill.coordinator.head.shown_heads import HeadSource
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId
from chainfill.metastore.preconditions.branch import is_deep_reorg
from chainfill.rpc.client import ANCHOR_ATTEMPTS
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import ZERO_HASH, BlockHeader

MAX_LINKED_BLOCKS = 128
"""A head that is farther above the known blocks gets a shortcut, so that a catch-up can start."""
SHALLOW_DEPTH = 8
"""Most reorgs are shallow, so one request yields all headers of the new branch. Deeper forks are searched."""
MAX_FORK_FAILURES = 8
"""After these, the result of a search stands without links."""
MAX_RELINK_ROUNDS = 16
SHARED_REQUEST_SECONDS = 1.5
"""How long a round leaves a number to another round's request."""


class Linker:
    def __init__(
        self,
        state: ChainState,
        tree: BlockTree,
        sources: Sequence[HeadSource],
        readers: Sequence[EndpointReader],
    ) -> None:
        self.links = LinkVerifier(state, tree)
        self._state, self._tree, self._sources, self._readers = state, tree, sources, readers
        self._request_times: dict[int, float] = {}
        """By number, of the headers that are being fetched."""

    async def link_head(self, link_round: LinkRound) -> None:
        """Raises `RpcError`."""
        tip_block, (head, branch) = self._state.blocks[-1].number, link_round.item
        reader, block = self._readers[head.source.endpoint_index], branch.missing or branch.gap
        if block is None:
            if await self._is_on_other_branch(reader, link_round.item):
                await self._search_fork(reader, link_round.item, branch.number)
        elif block.number <= tip_block:
            await self._link_fork(reader, link_round, block)
        elif branch.missing and branch.gap:
            await self._fetch_parents(reader, link_round, block, tip_block + 1)
        else:
            # In a catch-up, a new head is linked to the one before it, and shares its shortcut.
            numbers = (other.header.number for other in head.source.heads.values() if not other.is_gone)
            floor = max([tip_block, *(number for number in numbers if number < block.number)])
            floor = max(floor, branch.linked_block if branch.gap else 0)
            is_needed = link_round.last_block >= block.number or (
                link_round.is_appending and branch.missing and floor > tip_block
            )
            max_count = head.source.call_budget if branch.gap else MAX_LINKED_BLOCKS
            if is_needed and block.number - floor <= max_count and not link_round.is_unavailable:
                # Another known block at that height shows a reorg, whose ancestor may be below the tip.
                is_reorg = self._tree.has_number(block.number) and not self._tree.has_broken_links
                await self._fetch_parents(reader, link_round, block, floor + 1 - SHALLOW_DEPTH * is_reorg)
            else:
                await self._add_shortcut(reader, link_round, block)

    async def _load_headers(
        self, reader: EndpointReader, numbers: list[int], now: float
    ) -> list[BlockHeader]:
        self._request_times |= dict.fromkeys(numbers, now)
        try:
            headers = list(filter(None, await reader.fetch_headers(numbers)))
        finally:
            for number in numbers:
                self._request_times.pop(number, None)
        self._tree.add_headers(headers)
        return headers

    async def _fetch_parents(
        self, reader: EndpointReader, link_round: LinkRound, block: BlockId, first_block: int
    ) -> None:
        """Fetch the header of `block`, and with it those from `first_block` on."""
        tree, stored, item, now = self._tree, self._state.header_chain, link_round.item, link_round.start_time
        count = _get_round_size(item.head.source, MAX_LINKED_BLOCKS)
        numbers = range(max(0, first_block, block.number + 1 - count), block.number)
        # After a header of another branch, the lower ones may be of that branch too.
        is_mixed, min_time = tree.has_number(block.number), now - SHARED_REQUEST_SECONDS
        missing = [
            number
            for number in numbers
            if is_mixed
            or not (tree.has_number(number) or self._request_times.get(number, min_time) > min_time)
        ]
        headers = await self._load_headers(reader, [*missing, block.number], now)
        for _ in range(ANCHOR_ATTEMPTS if item.head.source.is_gateway(now) else 0):
            if not tree.has_number(block.number):
                headers = await self._load_headers(
                    reader, [*filterfalse(tree.has_number, missing), block.number], now
                )
        if tree.get_parent(block) is None and block.hash != ZERO_HASH:
            with contextlib.suppress(RpcError):
                tree.add_headers(await reader.fetch_headers_by_hash([block.hash]))
        if tree.get_parent(block) is not None:
            return
        if not headers or headers[-1].number != block.number:
            raise UnavailableBlockError(block.number)
        link_round.has_mismatch = True
        child = await require_header(reader, block.number + 1)
        is_served = child.hash == item.branch.hashes.get(child.number)
        is_conflict = child.number <= stored.blocks[-1].number and item.branch.ancestor is None
        if is_conflict and not (is_served and headers[-1].hash == stored.get_hash(block.number)):
            await self._search_fork(reader, item, block.number - 1)
            return
        if not is_served:
            raise BrokenLinkError(child.number)
        breaks = [
            (get_block_id(parent), header)
            for parent, header in pairwise([*headers, child])
            if parent.number + 1 == header.number
            and tree.get_parent(get_block_id(header)) != get_block_id(parent)
            and header.hash != stored.get_hash(header.number)
        ]
        if breaks:
            await self.links.accept_links(reader, breaks, item.head.header, now)

    async def _add_shortcut(self, reader: EndpointReader, link_round: LinkRound, block: BlockId) -> None:
        """Fetch further headers above the tip, and lead `block` to the last, as the head's backend has it."""
        state, tree, (head, branch) = self._state, self._tree, link_round.item
        cached_block = tip_block = state.blocks[-1].number
        while cached_block < block.number - 1 and tree.has_number(cached_block + 1):
            cached_block += 1
        count = head.source.call_budget
        # The reads of logs and the polls wait for the round, so it is short.
        proof_count = max(count, _get_round_size(head.source, MAX_LINKED_BLOCKS // 2))
        count = min(count, MAX_LINKED_BLOCKS) if link_round.is_appending else proof_count
        count = max(1, count >> 3 * link_round.failure_count)
        if branch.gap is None and link_round.last_block > tip_block + 1:
            count = 0  # The tip is confirmed while the next round fetches headers.
        number = max(tip_block, min(link_round.last_block, block.number - 1, cached_block + count))
        if branch.gap and link_round.last_block > branch.linked_block == block.number - 1:
            await self._fetch_parents(reader, link_round, block, number + 1)
            return
        number = max(number, branch.linked_block if branch.gap else 0)
        numbers = list(range(cached_block + 1, number + 1))
        hashes = {
            item.number: item.hash
            for item in await self._load_headers(reader, numbers, link_round.start_time)
        }
        if absent := numbers - hashes.keys():
            number = min(absent) - 1
            if branch.gap and number <= branch.linked_block:
                raise UnavailableBlockError(number + 1)
        if head.is_gone:
            return  # No backend would serve it as an anchor. The next round reuses the headers.
        if number > tip_block + 1 or link_round.is_appending or not is_deep_reorg(state, tip_block - 1):
            hashes |= await reader.fetch_branch_hashes([number], head.header)
        tree.add_shortcut(
            block, BlockId(number, hashes.get(number) or await fetch_block_hash(reader, number))
        )

    async def _link_fork(self, reader: EndpointReader, link_round: LinkRound, block: BlockId) -> None:
        """A search comes first, since replaced blocks are readable until their dispute is committed."""
        blocks, branch = self._state.blocks, link_round.item.branch
        depth = min(branch.number, blocks[-1].number) - block.number
        # Links may have passed a stored block whose hash only a record has.
        sparse_blocks = list_sparse_blocks(self._state) if block.number < blocks[0].number else []
        shared = [item for item in sparse_blocks if branch.hashes.get(item.number) == item.hash]
        if shared and (child_hash := branch.hashes.get(shared[-1].number + 1)):
            self._tree.mark_fork(BlockId(shared[-1].number + 1, child_hash), shared[-1], is_final=False)
        elif branch.ancestor is None and (
            depth >= SHALLOW_DEPTH or (depth and block.number < blocks[0].number)
        ):
            await self._search_fork(reader, link_round.item, block.number - 1)
        elif branch.ancestor is None:
            count = 1 if self._tree.has_broken_links else SHALLOW_DEPTH
            await self._fetch_parents(reader, link_round, block, block.number + 1 - count)
        elif link_round.failure_count < MAX_FORK_FAILURES:
            await self._fetch_parents(reader, link_round, block, branch.ancestor.number + 1)
        else:
            self._tree.mark_fork(block, branch.ancestor, is_final=True)

    async def _search_fork(self, reader: EndpointReader, item: Candidate, max_block: int) -> None:
        state, source, epoch = self._state, item.head.source, self._state.branch_epoch
        ancestor = await find_ancestor(reader, state, max_block)
        source.has_other_genesis = False
        for other in self._list_stored_readers(source) if ancestor == NO_ANCESTOR else ():
            with contextlib.suppress(RpcError):
                headers = await require_header(reader, 0), await require_header(other, 0)
                is_known = not any(header.is_skipped for header in headers)
                source.has_other_genesis |= is_known and headers[0].hash != headers[1].hash
        block = item.branch.missing or get_block_id(item.head.header)
        if epoch == state.branch_epoch and ancestor.number < block.number:
            self._tree.mark_fork(block, ancestor, ancestor.number < max(0, state.lowest_ancestor))

    def _list_stored_readers(self, source: HeadSource) -> list[EndpointReader]:
        """Return those of the other endpoints whose last head is stored."""
        get_hash = self._state.header_chain.get_hash
        return [
            self._readers[other.endpoint_index]
            for other in self._sources
            if other.endpoint_index != source.endpoint_index
            and (head := other.last_head)
            and not other.is_subscription
            and get_hash(head.header.number) == head.header.hash
        ]

    async def _is_on_other_branch(self, reader: EndpointReader, item: Candidate) -> bool:
        """No hash is stored at the height of the head, which may be that of a node that syncs again."""
        state, header, first = self._state, item.head.header, self._state.blocks[0]
        heads = [head for source in self._sources for head in source.heads.values()]
        if is_newer_than_higher_block(state, heads, header):
            return True
        for other in self._list_stored_readers(item.head.source)[:1]:
            with contextlib.suppress(RpcError):
                served, anchor = await other.fetch_headers([header.number, first.number])
                if served and anchor and anchor.hash == first.hash:
                    return served.hash != header.hash
        blocks = [block for block in list_sparse_blocks(state) if block.number <= header.number]
        return await reader.has_replaced_rows(blocks[-1] if blocks else None, header.number)

    async def fetch_block_headers(self, read: Read) -> list[BlockHeader]:
        """Return the headers of the blocks, although a backend may answer for another branch."""
        reader = self._readers[read.endpoint_index]
        headers = {block: None if read.is_retry else self._tree.get_header(block) for block in read.blocks}
        for _ in range(MAX_RELINK_ROUNDS):
            if not (numbers := [block.number for block, header in headers.items() if header is None]):
                break
            if not (found := list(filter(None, await reader.fetch_headers(numbers)))):
                break
            fetched = {block: header for header in found if (block := get_block_id(header)) in headers}
            self._replace_headers(fetched)
            headers |= fetched
        # The backend that a retry has reached may lack the blocks, which says nothing against their headers.
        headers = {block: header or self._tree.get_header(block) for block, header in headers.items()}
        if numbers := [block.number for block, header in headers.items() if header is None]:
            raise RpcError(f"{self._sources[read.endpoint_index].label}: {UnavailableBlockError(numbers[0])}")
        return list(filter(None, headers.values()))

    def _replace_headers(self, headers: dict[BlockId, BlockHeader]) -> None:
        """Raises `ChangedBlockError` if that corrects a link, by which the blocks were chosen."""
        parents = {block: parent for block in headers if (parent := self._tree.get_parent(block))}
        self._tree.add_headers(headers[block] for block in parents)
        for block, parent in parents.items():
            if self._tree.get_parent(block) != parent:
                raise ChangedBlockError(block.number)


def _get_round_size(source: HeadSource, max_count: int) -> int:
    """Return the headers for about 2 s of the rate limit, since a round's results count only once it ends."""
    return min(4 * source.call_budget, max_count)
