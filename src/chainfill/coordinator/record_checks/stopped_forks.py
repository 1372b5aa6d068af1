"""Finds the backends of one endpoint that have stopped on an abandoned branch, for the check of records.

A gateway may split batches, so an anchor does not keep such a backend from confirming its own logs. Its
head shows where that can happen: only the other backends have the blocks above it, so the parent hashes from
there lead down the followed branch. See journal/bug-split-batches-confirm-abandoned-logs.md.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Sequence

from chainfill.metastore.chain_state import ChainState
from chainfill.metastore.header_chain import RETAINED_HASH_COUNT
from chainfill.metastore.manifest import BlockId
from chainfill.rpc.anchored_calls import Anchor, read_header
from chainfill.rpc.client import ChainClient
from chainfill.rpc.errors import RpcError
from chainfill.rpc.headers import BlockHeader, build_header_call, is_block_missing

MAX_FORK_BLOCKS = 2 * RETAINED_HASH_COUNT
SAMPLE_INTERVAL_SECONDS = 300.0
DESCENDANT_COUNT = 16
"""The stopped backend may answer some of the numbers above its head, and the chain may skip some."""
MAX_RELINK_ROUNDS = 16
MAX_LAGGING_HEADS = 256
MIN_LAG_BLOCKS = 32
"""A backend that is this far below the highest one may have stopped."""
MAX_CACHED_HEADERS = 8 * MAX_FORK_BLOCKS


class UnlinkedHeaderError(RpcError):
    """No backend serves the block with a parent hash."""


class StoppedForks:
    def __init__(
        self, state: ChainState, client: ChainClient, endpoint_index: int, get_sample_count: Callable[[], int]
    ) -> None:
        self._state = state
        self._chain_client = client
        self._client = client.select_endpoint(endpoint_index, 0)
        self._endpoint_index = endpoint_index
        self._get_sample_count = get_sample_count
        self._lock = asyncio.Lock()
        self._expiry_time = -math.inf
        self._sampled_base = (-1, -1)
        """The branch epoch and the base at the last sample. A backend may have stopped above it since."""
        self._lagging_heads: list[BlockHeader] = []
        self._descendants: dict[bytes, BlockId | None] = {}
        """By hash of a lagging head, a higher block of the followed branch, or None if it is on no fork."""
        self._headers: dict[bytes, BlockHeader] = {}

    def expire_sample(self) -> None:
        self._expiry_time = -math.inf

    async def fetch_linked_hashes(self, numbers: Sequence[int], anchor: Anchor) -> dict[int, bytes]:
        """Return the followed branch's hashes for those `numbers` that a fork may have. Raises `RpcError`."""
        hashes: dict[int, bytes] = {}
        async with self._lock:
            await self._sample_heads(min(max(numbers), self._state.backfill_end_block or 0))
            for head in sorted(self._lagging_heads, key=lambda header: header.number):
                due = [number for number in numbers if head.number - MAX_FORK_BLOCKS < number <= head.number]
                if due and head.hash not in self._descendants:
                    self._descendants[head.hash] = await self._find_descendant(head, anchor)
                if due and (descendant := self._descendants[head.hash]):
                    # The highest head comes last, since its backend may serve the descendants of the others.
                    linked = await self._link_headers(descendant, min(due))
                    hashes |= {header.number: header.hash for header in linked if header.number in due}
        return hashes

    async def _sample_heads(self, last_block: int) -> None:
        state, (epoch, sampled_block) = self._state, self._sampled_base
        if (
            time.monotonic() < self._expiry_time
            and epoch == state.branch_epoch
            and last_block <= sampled_block
        ):
            return
        epoch, base_block = state.branch_epoch, state.backfill_end_block or 0
        calls = [build_header_call("latest")] * self._get_sample_count()
        results = await self._client.call(calls, is_block_missing)
        if not (heads := [head for result in results if (head := read_header(result, base_block))]):
            raise self._client.build_error("it has not shown its head")
        last_lagging_block = max(base_block - 1, max(head.number for head in heads) - MIN_LAG_BLOCKS)
        lagging = (head for head in heads if head.number <= last_lagging_block)
        self._lagging_heads = [*dict.fromkeys([*lagging, *self._lagging_heads])][:MAX_LAGGING_HEADS]
        self._descendants.clear()
        self._expiry_time, self._sampled_base = (
            time.monotonic() + SAMPLE_INTERVAL_SECONDS,
            (epoch, base_block),
        )

    async def _find_descendant(self, head: BlockHeader, anchor: Anchor) -> BlockId | None:
        """Return a block of the followed branch above the fork of `head`, or None if none is shown."""
        numbers = range(head.number + 1, head.number + 1 + DESCENDANT_COUNT)
        hashes = await self._chain_client.fetch_anchored_hashes(numbers, anchor, self._endpoint_index, 0)
        if hashes is None:
            raise self._client.build_error(f"it does not have block {anchor.number}")
        if not hashes:
            return None
        descendant = BlockId(*min(hashes.items()))
        try:
            linked = await self._link_headers(descendant, head.number)
        except UnlinkedHeaderError:
            return None  # The parent hashes of some chains never link.
        if linked[-1].hash == head.hash:
            return None
        base_block = self._state.backfill_end_block or 0
        if head.number < base_block:
            return descendant
        if head.number - base_block >= MAX_FORK_BLOCKS:
            return None
        # Above the base, the anchor may be shared, and `descendant` may be the one on the abandoned branch.
        linked = await self._link_headers(descendant, base_block)
        return descendant if linked[-1].hash == self._state.get_block_hash(base_block) else None

    async def _link_headers(self, block: BlockId, first_block: int) -> list[BlockHeader]:
        """Return the headers of `block` and its ancestors, through the first one not above `first_block`."""
        if len(self._headers) > MAX_CACHED_HEADERS:
            self._headers.clear()
        cached_numbers = {header.number for header in self._headers.values()}
        await self._load_headers(sorted({*range(first_block, block.number + 1)} - cached_numbers))
        linked = [await self._fetch_header(block)]
        while (child := linked[-1]).number > first_block:
            linked.append(await self._fetch_header(BlockId(child.number - 1, child.parent_hash)))
        return linked

    async def _fetch_header(self, block: BlockId) -> BlockHeader:
        """The result has a lower number than `block` if the chain has skipped that."""
        for _ in range(MAX_RELINK_ROUNDS):
            if block.hash not in self._headers:
                with contextlib.suppress(RpcError):
                    self._cache_headers(await self._client.get_headers_by_hash([block.hash]))
            if block.hash not in self._headers:
                await self._load_headers([block.number])
            if (header := self._headers.get(block.hash)) and header.number <= block.number:
                return header
        raise UnlinkedHeaderError(f"{self._client.endpoint.label}: block {block.number} does not link")

    async def _load_headers(self, numbers: list[int]) -> None:
        if numbers:
            self._cache_headers(await self._client.get_headers(numbers, raises_if_pruned=False))

    def _cache_headers(self, headers: list[BlockHeader | None]) -> None:
        self._headers |= {header.hash: header for header in headers if header and not header.is_skipped}
