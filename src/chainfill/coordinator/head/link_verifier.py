"""Tells a parent hash that never links from a reorg in progress. No clock.

Some chains put another kind of hash into `parentHash`, at an upgrade or in every block. A load balancer with
a backend on an abandoned branch shows the same, but only for a moment. So a broken link is accepted only if

- both blocks keep their hashes when they are read by number again and again, also from the head's backend,
- the endpoint knows no other block with that parent hash, although it finds the child by hash, and
- it has lasted for `FIRST_BREAK_SECONDS`, unless the chain has had such a link before.

A hash above a broken link does not confirm the blocks below it, so each poll reads the last of those too.
"""

from chainfill.coordinator.head.block_search import confirm_ancestors, find_ancestor, require_header
from chainfill.coordinator.head.block_tree import BlockTree, get_block_id
from chainfill.coordinator.head.endpoint_reader import EndpointReader
from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.manifest import BlockId
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import ZERO_HASH, BlockHeader

FIRST_BREAK_SECONDS = 8.0
MAX_ROUNDS = 8
"""The more broken links a chain has had, the less likely the next is a reorg, so it gets fewer rounds."""

Break = tuple[BlockId, BlockHeader]


class BrokenLinkError(RpcError):
    def __init__(self, number: int) -> None:
        super().__init__(f"block {number} does not follow its parent")


class LinkVerifier:
    def __init__(self, state: ChainState, tree: BlockTree) -> None:
        self.accepted_count = 0
        self._state, self._tree = state, tree
        self._first_breaks: dict[EndpointReader, tuple[Break, float]] = {}
        self._last_parent: BlockId | None = None

    async def accept_links(
        self, reader: EndpointReader, breaks: list[Break], head: BlockHeader, now: float
    ) -> None:
        """Link each child of `breaks` to its parent by number, or raise `RpcError`."""
        if not self.accepted_count:
            first, first_time = self._first_breaks.setdefault(reader, (breaks[0], now))
            if now - first_time < FIRST_BREAK_SECONDS:
                raise BrokenLinkError(breaks[0][1].number)
            del self._first_breaks[reader]
            breaks = [first]
        error = BrokenLinkError(breaks[0][1].number)
        blocks = [
            *dict.fromkeys(block for parent, child in breaks for block in (parent, get_block_id(child)))
        ]
        parent_hashes = {child.parent_hash: parent.hash for parent, child in breaks}
        parent_hashes.pop(ZERO_HASH, None)
        for _ in range(max(1, MAX_ROUNDS // (1 + self.accepted_count))):
            headers = await reader.fetch_headers([block.number for block in blocks])
            if [header and get_block_id(header) for header in headers] != blocks:
                raise error
            hashes = [breaks[0][0].hash, breaks[0][1].hash, *parent_hashes]
            found_parent, found_child, *found = await reader.fetch_headers_by_hash(hashes)
            pairs = zip(found, parent_hashes.values(), strict=True)
            if (found_parent and not found_child) or any(
                item and item.hash != value for item, value in pairs
            ):
                raise error
        await confirm_ancestors(reader, blocks, head)
        self.accepted_count += len(breaks)
        self._last_parent = max(self._last_parent or blocks[0], breaks[-1][0], key=lambda block: block.number)
        for parent, child in breaks:
            self._tree.replace_parent(get_block_id(child), parent)

    def record_rollback(self) -> None:
        self._last_parent = None

    async def check_last_link(self, reader: EndpointReader, head: BlockHeader) -> None:
        """Mark `head` as a fork if the block below the last accepted link is no longer the stored one."""
        parent, state, epoch = self._last_parent, self._state, self._state.branch_epoch
        if parent is None or not (state.finalized_block or 0) < parent.number < head.number:
            return
        is_stored = state.get_block_hash(parent.number) == parent.hash
        if is_stored and (await require_header(reader, parent.number)).hash != parent.hash:
            ancestor = await find_ancestor(reader, state, parent.number - 1)
            if epoch == state.branch_epoch:
                self._tree.mark_fork(get_block_id(head), ancestor, is_final=True)
