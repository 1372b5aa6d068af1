"""Tells a block number that the chain has skipped from one that a node fails to serve.

For both, a node answers with an error, with null or with another block, so the answer decides nothing. Only
hashes do: a number is skipped if a block above it has a block below it as its parent.
"""

from bisect import bisect_right, insort
from collections.abc import Awaitable, Callable, Sequence

from chainfill.rpc.headers import ZERO_HASH, BlockHeader, BlockReference, build_skipped_header

MAX_HOLE_RETRIES = 8
"""A load balancer may send several requests in a row to a backend that lags."""
MAX_PARENT_LOOKUPS = 256
MIN_RETRIED_LAG_BLOCKS = 32
"""A smaller fall of the head may be a shorter reorg, which retries would only delay."""
MAX_LAG_RETRIES = 5
"""After a reorg that is that much shorter, they are all wasted."""

HeaderFetcher = Callable[[Sequence[BlockReference]], Awaitable[Sequence[BlockHeader]]]
"""Returns the headers that a node has sent for these blocks, whatever their numbers are."""


async def resolve_headers(
    numbers: Sequence[int], fetch: HeaderFetcher, recent_head_block: int = -1
) -> list[BlockHeader | None]:
    """Return for each number its header, one with `is_skipped`, or None if the node proves neither.

    Some backend has lately had the blocks through `recent_head_block`.
    """
    search = _HeaderSearch(fetch)
    await search.load_headers(numbers)
    if max(numbers, default=-1) > search.highest_block:
        heads = await search.load_headers(["latest"])
        if any(head.number <= recent_head_block - MIN_RETRIED_LAG_BLOCKS for head in heads):
            await search.retry_highest_blocks([number for number in numbers if number <= recent_head_block])
    holes = sorted(number for number in numbers if number < search.highest_block)
    for attempt in range(MAX_HOLE_RETRIES):
        if not (holes := [number for number in holes if search.find_header(number) is None]):
            break
        await search.load_headers(sorted({max(0, hole + offset) for hole in holes for offset in (-1, 0, 1)}))
        if attempt == 0:
            for hole in reversed(holes):
                if not await search.find_link(hole):
                    break
            # Far below the lowest header that the node has, retries are futile.
            holes = [number for number in holes if number >= search.lowest_block - MAX_HOLE_RETRIES]
    return [search.find_header(number) or search.find_before_genesis(number) for number in numbers]


class _HeaderSearch:
    def __init__(self, fetch: HeaderFetcher) -> None:
        self._fetch = fetch
        self._headers: dict[int, BlockHeader] = {}
        self._numbers: list[int] = []
        self._absent_probes: set[int] = set()

    @property
    def lowest_block(self) -> int:
        return self._numbers[0]

    @property
    def highest_block(self) -> int:
        return self._numbers[-1] if self._numbers else -1

    async def load_headers(self, blocks: Sequence[BlockReference]) -> Sequence[BlockHeader]:
        blocks = [block for block in blocks if block not in self._headers]
        headers = await self._fetch(blocks)
        for header in headers:
            if header.number not in self._headers:
                insort(self._numbers, header.number)
                self._headers[header.number] = header
        return headers

    async def retry_highest_blocks(self, numbers: Sequence[int]) -> None:
        for _ in range(MAX_LAG_RETRIES):
            if missing := [number for number in numbers if number > self.highest_block]:
                await self.load_headers(missing)

    def find_header(self, number: int) -> BlockHeader | None:
        if number in self._headers:
            return self._headers[number]
        index = bisect_right(self._numbers, number)
        if 0 < index < len(self._numbers):
            parent = self._headers[self._numbers[index - 1]]
            if self._get_successor(number).parent_hash == parent.hash:
                return build_skipped_header(number, parent.hash, parent.timestamp)
        return None

    def find_before_genesis(self, number: int) -> BlockHeader | None:
        """A zero parent hash marks the first block, provided that the chain fills in that field at all."""
        headers = [self._headers[block] for block in self._numbers[:3] if block > 0]
        if len(headers) < 2 or number > headers[0].number:
            return None
        is_genesis = headers[0].parent_hash == ZERO_HASH and headers[1].parent_hash != ZERO_HASH
        return build_skipped_header(number, ZERO_HASH, headers[0].timestamp) if is_genesis else None

    async def find_link(self, number: int) -> bool:
        """Load the blocks on both sides of `number`. Return False if the node lacks the lower one."""
        absent_parent_count = 0
        for _ in range(MAX_PARENT_LOOKUPS):
            # This may jump over blocks, into another run of skipped numbers. The parent then shows it.
            await self._find_successor(number)
            if self.find_header(number) is not None:
                return True
            successor = self._get_successor(number)
            has_parent = successor.parent_hash != ZERO_HASH
            await self.load_headers([successor.parent_hash if has_parent else successor.number + 1])
            parent = self._get_successor(number)
            # A gateway may refuse old blocks by number, and still serve each of them by hash.
            absent_parent_count = absent_parent_count + 1 if parent.number in self._absent_probes else 0
            if parent is successor or absent_parent_count >= MAX_HOLE_RETRIES:
                break
        return self.find_header(number) is not None

    async def _find_successor(self, number: int) -> None:
        absent_block = number
        while self.find_header(number) is None:
            if (upper := self._get_successor(number).number) <= absent_block + 1:
                return
            probe = min(2 * absent_block - number + 1, (absent_block + upper) // 2)
            if probe not in self._absent_probes:
                await self.load_headers([probe])
            if probe not in self._headers:
                self._absent_probes.add(absent_block := probe)

    def _get_successor(self, number: int) -> BlockHeader:
        return self._headers[self._numbers[bisect_right(self._numbers, number)]]
