"""Proves by parent hashes that one head descends from another. No I/O and no clock.

Unlike a read beside an anchor, this proof holds whichever backend has served each header.
"""

from collections.abc import Iterator

from chainfill.coordinator.head.commands import FetchHeaders, Steps
from chainfill.metastore.manifest import BlockId
from chainfill.rpc.headers import BlockHeader

MAX_CACHED_LINKS = 4_096
MAX_FETCHED_DISTANCE = 128
MAX_FETCH_ROUNDS = 4
"""A lagging backend answers null. The next poll goes on with the links that are still missing."""


class ParentLinks:
    def __init__(self) -> None:
        self._headers: dict[BlockId, BlockHeader] = {}

    def add_header(self, header: BlockHeader) -> None:
        self._headers[BlockId(header.number, header.hash)] = header
        if len(self._headers) > MAX_CACHED_LINKS:
            del self._headers[next(iter(self._headers))]

    def get_header(self, block: BlockId) -> BlockHeader | None:
        return self._headers.get(block)

    def is_ancestor(self, ancestor: BlockHeader, head: BlockHeader) -> bool:
        """False also while a link between the two is missing."""
        return self.follow_links(head, ancestor.number) == BlockId(ancestor.number, ancestor.hash)

    def fetch_links(self, head: BlockHeader, first_block: int) -> Steps[None]:
        """Try to complete the links from `head` down to its ancestor with the number `first_block`."""
        for _ in range(MAX_FETCH_ROUNDS):
            lowest_block = self.follow_links(head, first_block).number
            if not first_block < lowest_block <= first_block + MAX_FETCHED_DISTANCE:
                return
            cached_numbers = {block.number for block in self._headers}
            numbers = sorted({*range(first_block + 1, lowest_block)} - cached_numbers)
            headers: list[BlockHeader | None] = yield FetchHeaders([*numbers, lowest_block])
            for header in filter(None, headers):
                self.add_header(header)

    def iterate_ancestors(self, head: BlockHeader) -> Iterator[BlockId]:
        """Yield `head` and its known ancestors, in descending order."""
        yield (block := BlockId(head.number, head.hash))
        while (header := self._headers.get(block)) is not None:
            yield (block := BlockId(block.number - 1, header.parent_hash))

    def follow_links(self, head: BlockHeader, first_block: int) -> BlockId:
        """Return the lowest known ancestor of `head` from `first_block` on, or `head` itself."""
        for block in self.iterate_ancestors(head):
            if block.number <= first_block:
                break
        return block
